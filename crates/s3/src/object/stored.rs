//! The headers that are kept with a value, and their stored format.
//!
//! Every voter stores these bytes, so the format is compact: a value of the default media type
//! takes none, and one of a common type takes three. The format is a version byte, and then
//! [`Field`]s in postcard.

use hyper::HeaderMap;
use hyper::header::{
    HeaderName, HeaderValue, {self},
};
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};
use shardwright_api::{Attributes, MAX_STORED_HEADERS};

use crate::body::checksum::{Algorithm, Checksum, Verified};
use crate::request::head;

const VERSION: u8 = 1;
pub const METADATA_PREFIX: &str = "x-amz-meta-";
const MAX_METADATA_BYTES: usize = 2048;
const MAX_STORED_BYTES: usize = 8192;
const DEFAULT_TYPE: &str = "application/octet-stream";

/// The standard headers that are kept. An entry's index is stored, so add new ones at the end.
pub const STANDARD: [HeaderName; 6] = [
    header::CONTENT_TYPE,
    header::CACHE_CONTROL,
    header::CONTENT_DISPOSITION,
    header::CONTENT_ENCODING,
    header::CONTENT_LANGUAGE,
    header::EXPIRES,
];

/// Media types that are stored as their index in this list, so add new ones at the end.
const COMMON_TYPES: [&str; 14] = [
    "video/mp4",
    "video/mp2t",
    "video/MP2T",
    "video/iso.segment",
    "audio/mp4",
    "application/vnd.apple.mpegurl",
    "application/x-mpegURL",
    "application/dash+xml",
    "application/json",
    "application/x-www-form-urlencoded",
    "binary/octet-stream",
    "text/plain",
    "image/jpeg",
    "image/png",
];

#[derive(Serialize, Deserialize)]
enum Field<'a> {
    CommonType { index: u8 },
    Standard { index: u8, value: &'a [u8] },
    Metadata { name: &'a str, value: &'a [u8] },
    Checksum { index: u8, digest: &'a [u8] },
    Composite { index: u8, digest: &'a [u8], parts: u16 },
}

/// Picks out and encodes those of a request's headers that are kept.
pub fn encode(headers: &HeaderMap) -> S3Result<Vec<u8>> {
    let mut stored = Vec::new();
    let (mut fields, mut metadata_bytes) = (0, 0);
    for (name, value) in headers {
        let Some(field) = Field::of(name, value.as_bytes()) else { continue };
        if let Field::Metadata { name, value } = field {
            metadata_bytes += name.len() + value.len();
        }
        field.add_to(&mut stored);
        fields += 1;
    }
    if fields > MAX_STORED_HEADERS {
        return Err(s3_error!(MetadataTooLarge, "the limit is {MAX_STORED_HEADERS} headers"));
    }
    if metadata_bytes > MAX_METADATA_BYTES {
        return Err(s3_error!(MetadataTooLarge, "the limit is {MAX_METADATA_BYTES} bytes"));
    }
    if stored.len() > MAX_STORED_BYTES {
        return Err(s3_error!(MetadataTooLarge, "headers may total {MAX_STORED_BYTES} bytes"));
    }
    Ok(stored)
}

/// All that is kept with a value, given its encoded headers.
pub fn attributes(mut headers: Vec<u8>, verified: &Verified) -> Attributes {
    add_checksums(&mut headers, &verified.checksums);
    Attributes { etag: verified.etag, headers, ..Attributes::default() }
}

/// Keeps a value's checksums with its headers.
pub fn add_checksums(stored: &mut Vec<u8>, checksums: &[Checksum]) {
    for Checksum { algorithm, digest, parts } in checksums {
        let index = algorithm.index();
        match *parts {
            None => Field::Checksum { index, digest }.add_to(stored),
            Some(parts) => Field::Composite { index, digest, parts }.add_to(stored),
        }
    }
}

/// Adds the stored headers, but not the checksums, to an answer's.
pub fn decode(stored: &[u8], headers: &mut HeaderMap) -> S3Result<()> {
    for_each_field(stored, |field| {
        if !matches!(field, Field::Checksum { .. } | Field::Composite { .. }) {
            let (name, value) = field.header()?;
            // A request may have had several lines of a header that can have only one value.
            match head::is_list(name.as_str()) {
                true => _ = headers.append(name, value),
                false => _ = headers.insert(name, value),
            }
        }
        Some(())
    })?;
    headers.entry(header::CONTENT_TYPE).or_insert(HeaderValue::from_static(DEFAULT_TYPE));
    Ok(())
}

/// The stored headers without their checksums, for a copy that computes its own.
pub fn without_checksums(stored: &[u8]) -> S3Result<Vec<u8>> {
    let mut kept = Vec::new();
    for_each_field(stored, |field| {
        if !matches!(field, Field::Checksum { .. } | Field::Composite { .. }) {
            field.add_to(&mut kept);
        }
        Some(())
    })?;
    Ok(kept)
}

pub fn checksums(stored: &[u8]) -> S3Result<Vec<Checksum>> {
    let mut checksums = Vec::new();
    for_each_field(stored, |field| {
        let (index, digest, parts) = match field {
            Field::Checksum { index, digest } => (index, digest, None),
            Field::Composite { index, digest, parts } => (index, digest, Some(parts)),
            _ => return Some(()),
        };
        let algorithm = Algorithm::all().nth(index.into())?;
        checksums.push(Checksum { algorithm, digest: digest.to_vec(), parts });
        Some(())
    })?;
    Ok(checksums)
}

/// `visit` returns `None` for a field that it cannot read.
fn for_each_field(stored: &[u8], mut visit: impl FnMut(Field) -> Option<()>) -> S3Result<()> {
    let unreadable = || s3_error!(InternalError, "this version cannot read the value's headers");
    let mut rest = match stored {
        [] => stored,
        [VERSION, fields @ ..] => fields,
        _ => return Err(unreadable()),
    };
    while !rest.is_empty() {
        let field;
        (field, rest) = postcard::take_from_bytes(rest).map_err(|_| unreadable())?;
        visit(field).ok_or_else(unreadable)?;
    }
    Ok(())
}

impl<'a> Field<'a> {
    fn add_to(&self, stored: &mut Vec<u8>) {
        stored.extend(stored.is_empty().then_some(VERSION));
        *stored = postcard::to_extend(self, std::mem::take(stored)).expect("a vector has room");
    }

    fn of(name: &'a HeaderName, mut value: &'a [u8]) -> Option<Field<'a>> {
        if let Some(name) = name.as_str().strip_prefix(METADATA_PREFIX) {
            return Some(Field::Metadata { name, value });
        }
        let index = STANDARD.iter().position(|standard| standard == name)? as u8;
        if name == header::CONTENT_TYPE {
            if value == DEFAULT_TYPE.as_bytes() {
                return None;
            }
            if let Some(index) = COMMON_TYPES.iter().position(|common| common.as_bytes() == value) {
                return Some(Field::CommonType { index: index as u8 });
            }
        }
        if name == header::CONTENT_ENCODING {
            value = without_framing(value);
        }
        (!value.is_empty()).then_some(Field::Standard { index, value })
    }

    fn header(&self) -> Option<(HeaderName, HeaderValue)> {
        Some(match *self {
            Field::CommonType { index } => {
                let common = COMMON_TYPES.get(usize::from(index))?;
                (header::CONTENT_TYPE, HeaderValue::from_static(common))
            }
            Field::Standard { index, value } => {
                (STANDARD.get(usize::from(index))?.clone(), value.try_into().ok()?)
            }
            Field::Metadata { name, value } => {
                (format!("{METADATA_PREFIX}{name}").try_into().ok()?, value.try_into().ok()?)
            }
            Field::Checksum { .. } | Field::Composite { .. } => return None,
        })
    }
}

/// `aws-chunked`, which clients list first or last, describes the request and not the value.
fn without_framing(mut encodings: &[u8]) -> &[u8] {
    const FRAMING: &[u8] = b"aws-chunked";
    while let Some(rest) = encodings.strip_prefix(FRAMING).or(encodings.strip_suffix(FRAMING)) {
        let rest = rest.trim_ascii();
        encodings =
            rest.strip_prefix(b",").or(rest.strip_suffix(b",")).unwrap_or(rest).trim_ascii();
    }
    encodings
}

#[cfg(test)]
mod tests {
    use super::*;

    fn headers(pairs: &[(&'static str, &str)]) -> HeaderMap {
        pairs.iter().map(|(n, v)| (HeaderName::from_static(n), v.parse().unwrap())).collect()
    }

    #[test]
    fn the_format_is_pinned() {
        let kept =
            headers(&[("content-type", "video/mp2t"), ("expires", "0"), ("x-amz-meta-a", "bc")]);
        let stored = b"\x01\x00\x01\x01\x05\x010\x02\x01a\x02bc";
        assert_eq!(encode(&kept).unwrap(), stored);
        let mut decoded = HeaderMap::new();
        decode(stored, &mut decoded).unwrap();
        assert_eq!(decoded, kept);
    }

    #[test]
    fn a_header_that_is_no_list_is_served_with_its_last_value_alone() {
        for name in ["content-type", "content-disposition", "expires"] {
            let stored = encode(&headers(&[(name, "a/a"), (name, "a/b"), (name, "a/b")])).unwrap();
            let mut decoded = HeaderMap::new();
            decode(&stored, &mut decoded).unwrap();
            assert_eq!(Vec::from_iter(decoded.get_all(name)), ["a/b"]);
        }
    }

    #[test]
    fn the_format_of_checksums_is_pinned() {
        let algorithm = Algorithm::all().find(|known| known.name() == "CRC32C").unwrap();
        let kept =
            [None, Some(9)].map(|parts| Checksum { algorithm, digest: b"wxyz".into(), parts });
        let mut stored = Vec::new();
        add_checksums(&mut stored, &kept);
        assert_eq!(stored, b"\x01\x03\x01\x04wxyz\x04\x01\x04wxyz\x09");
        assert_eq!(checksums(&stored).unwrap(), kept);
    }

    #[test]
    fn a_plain_value_costs_nothing() {
        let plain =
            [("content-type", DEFAULT_TYPE), ("content-encoding", "aws-chunked"), ("host", "h")];
        assert_eq!(encode(&headers(&plain)).unwrap(), b"");
    }

    #[test]
    fn framing_is_not_kept() {
        for encodings in ["gzip", "gzip,aws-chunked", "aws-chunked, gzip", "gzip, aws-chunked"] {
            assert_eq!(without_framing(encodings.as_bytes()), b"gzip");
        }
    }

    #[test]
    fn unknown_formats_are_errors() {
        for stored in [&b"\x02"[..], b"\x01\x7f", b"\x01\x00\xff", b"\x01\x01\x00\x05a"] {
            assert!(decode(stored, &mut HeaderMap::new()).is_err());
        }
    }
}
