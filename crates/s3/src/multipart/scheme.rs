//! Computes a multipart object's checksum from those of its parts, without reading its bytes.
//!
//! A *composite* checksum is the checksum of the parts' checksums. A *full-object* checksum is the
//! CRC of the whole object, which can be derived from the parts' CRCs and lengths.

use crc_fast::CrcAlgorithm;
use hyper::HeaderMap;
use hyper::header::HeaderValue;
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

use crate::body::checksum::{Algorithm, Checksum};
use crate::reply::document::Document;
use crate::request::head::header;

pub const TYPE: &str = "x-amz-checksum-type";

/// How an upload's checksum is computed. This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scheme {
    pub algorithm: Algorithm,
    pub is_composite: bool,
}

impl Scheme {
    pub fn asked_by(request: &HeaderMap) -> S3Result<Option<Scheme>> {
        match (Algorithm::asked_by(request)?, header(request, TYPE)?) {
            (None, None) => Ok(None),
            (None, Some(_)) => Err(s3_error!(InvalidRequest, "{TYPE} needs an algorithm")),
            (Some(algorithm), kind) => Scheme::new(algorithm, kind).map(Some),
        }
    }

    pub fn new(algorithm: Algorithm, kind: Option<&str>) -> S3Result<Scheme> {
        let may_be_composite = algorithm != Algorithm::CRC64NVME;
        let is_composite = match kind {
            None => may_be_composite,
            Some("COMPOSITE") if may_be_composite => true,
            Some("FULL_OBJECT") if crc(algorithm).is_some() => false,
            Some(kind) => {
                let name = algorithm.name();
                return Err(s3_error!(InvalidRequest, "a {name} cannot be of the type {kind}"));
            }
        };
        Ok(Scheme { algorithm, is_composite })
    }

    pub fn kind(self) -> &'static str {
        if self.is_composite { "COMPOSITE" } else { "FULL_OBJECT" }
    }

    pub fn announce(self, headers: &mut HeaderMap) {
        headers.insert("x-amz-checksum-algorithm", HeaderValue::from_static(self.algorithm.name()));
        headers.insert(TYPE, HeaderValue::from_static(self.kind()));
    }

    pub fn describe(scheme: Option<Scheme>, document: Document) -> Document {
        document
            .text_if("ChecksumAlgorithm", scheme.map(|scheme| scheme.algorithm.name()))
            .text_if("ChecksumType", scheme.map(Scheme::kind))
    }

    /// The checksum of parts with these digests and lengths.
    pub fn combine(self, parts: &[(&[u8], u64)]) -> Checksum {
        let algorithm = self.algorithm;
        let Some((crc, width)) = crc(algorithm).filter(|_| !self.is_composite) else {
            let digests: Vec<_> = parts.iter().map(|&(digest, _)| digest).collect();
            let digest = algorithm.digest(&digests.concat());
            return Checksum { algorithm, digest, parts: Some(parts.len() as u16) };
        };
        let append = |whole, &(digest, len): &(&[u8], u64)| {
            let part = digest.iter().fold(0, |part, &byte| part << 8 | u64::from(byte));
            crc_fast::checksum_combine(crc, whole, part, len)
        };
        let digest = parts.iter().fold(0, append).to_be_bytes()[8 - width..].to_vec();
        Checksum { algorithm, digest, parts: None }
    }
}

/// The CRC that an algorithm is, if any, and its width in bytes.
fn crc(algorithm: Algorithm) -> Option<(CrcAlgorithm, usize)> {
    match algorithm {
        Algorithm::CRC32 => Some((CrcAlgorithm::Crc32IsoHdlc, 4)),
        Algorithm::CRC32C => Some((CrcAlgorithm::Crc32Iscsi, 4)),
        Algorithm::CRC64NVME => Some((CrcAlgorithm::Crc64Nvme, 8)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_checksum_is_that_of_the_whole_object() {
        let parts: [&[u8]; 4] = [b"the first part", b"2", &[3; 5000], b""];
        for algorithm in [Algorithm::CRC32, Algorithm::CRC32C, Algorithm::CRC64NVME] {
            let digests = parts.map(|part| algorithm.digest(part));
            let sized = digests.iter().zip(parts).map(|(sum, part)| (&sum[..], part.len() as u64));
            let sum = Scheme { algorithm, is_composite: false }.combine(&sized.collect::<Vec<_>>());
            assert_eq!(sum.digest, algorithm.digest(&parts.concat()), "{algorithm:?}");
        }
    }
}
