//! The headers that are kept with a value, and their stored format.
//!
//! Every voter keeps these bytes, so they are few: none at all for a value of the default type,
//! and three for a common type. Otherwise they are a version byte and then [`Field`]s in postcard.

use hyper::HeaderMap;
use hyper::header::{self, HeaderName, HeaderValue};
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

const VERSION: u8 = 1;
pub const METADATA_PREFIX: &str = "x-amz-meta-";
const MAX_METADATA_BYTES: usize = 2048;
const MAX_STORED_BYTES: usize = 8192;
const DEFAULT_TYPE: &str = "application/octet-stream";

/// The standard headers that are kept. Indexes are stored: add at the end.
pub const STANDARD: [HeaderName; 6] = [
    header::CONTENT_TYPE,
    header::CACHE_CONTROL,
    header::CONTENT_DISPOSITION,
    header::CONTENT_ENCODING,
    header::CONTENT_LANGUAGE,
    header::EXPIRES,
];

/// Indexes are stored: add at the end.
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
}

/// Picks out and encodes those of a request's headers that are kept.
pub fn encode(headers: &HeaderMap) -> S3Result<Vec<u8>> {
    let mut stored = Vec::new();
    let mut metadata_bytes = 0;
    for (name, value) in headers {
        let Some(field) = Field::of(name, value.as_bytes()) else { continue };
        if let Field::Metadata { name, value } = field {
            metadata_bytes += name.len() + value.len();
        }
        stored.extend(stored.is_empty().then_some(VERSION));
        stored = postcard::to_extend(&field, stored).expect("a vector has room");
    }
    if metadata_bytes > MAX_METADATA_BYTES {
        return Err(s3_error!(MetadataTooLarge, "the limit is {MAX_METADATA_BYTES} bytes"));
    }
    if stored.len() > MAX_STORED_BYTES {
        return Err(s3_error!(MetadataTooLarge, "headers may total {MAX_STORED_BYTES} bytes"));
    }
    Ok(stored)
}

/// Adds the stored headers to an answer's.
pub fn decode(stored: &[u8], headers: &mut HeaderMap) -> S3Result<()> {
    let unreadable = || s3_error!(InternalError, "this version cannot read the value's headers");
    let mut rest = match stored {
        [] => stored,
        [VERSION, fields @ ..] => fields,
        _ => return Err(unreadable()),
    };
    while !rest.is_empty() {
        let field: Field;
        (field, rest) = postcard::take_from_bytes(rest).map_err(|_| unreadable())?;
        let (name, value) = field.header().ok_or_else(unreadable)?;
        headers.append(name, value);
    }
    headers.entry(header::CONTENT_TYPE).or_insert(HeaderValue::from_static(DEFAULT_TYPE));
    Ok(())
}

impl<'a> Field<'a> {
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
        for stored in [&b"\x02"[..], b"\x01\x03", b"\x01\x00\xff", b"\x01\x01\x00\x05a"] {
            assert!(decode(stored, &mut HeaderMap::new()).is_err());
        }
    }
}
