//! The checksums that a client sends with a body, in headers or trailers, and the MD5 that
//! becomes its entity tag. All are computed in one pass as the bytes arrive.

use base64_simd::STANDARD as BASE64;
use hyper::HeaderMap;
use hyper::header::HeaderValue;
use md5_many::Md5State;
use s3s::crypto::{Checksum, Crc32, Crc32c, Crc64Nvme, Sha1, Sha256};
use s3s::{S3Result, s3_error};
use shardwright_api::Etag;

use crate::query::header;

type NewHasher = fn() -> Box<dyn Hasher>;

const ALGORITHMS: [(&str, NewHasher); 5] = [
    ("x-amz-checksum-crc32", boxed::<Crc32>),
    ("x-amz-checksum-crc32c", boxed::<Crc32c>),
    ("x-amz-checksum-crc64nvme", boxed::<Crc64Nvme>),
    ("x-amz-checksum-sha1", boxed::<Sha1>),
    ("x-amz-checksum-sha256", boxed::<Sha256>),
];

/// Whether a header of this name carries a checksum that is verified here.
pub fn is_verified(name: &str) -> bool {
    ALGORITHMS.iter().any(|(known, _)| *known == name)
}

trait Hasher: Send {
    fn update(&mut self, bytes: &[u8]);
    fn base64(self: Box<Self>) -> String;
}

impl<C: Checksum + Send> Hasher for C {
    fn update(&mut self, bytes: &[u8]) {
        Checksum::update(self, bytes);
    }

    fn base64(self: Box<Self>) -> String {
        BASE64.encode_to_string(self.finalize().as_ref())
    }
}

fn boxed<C: Checksum + Send + 'static>() -> Box<dyn Hasher> {
    Box::new(C::new())
}

/// A checksum that the client gave in a header, or else promised as a trailer.
struct Expected {
    name: &'static str,
    hasher: Box<dyn Hasher>,
    in_header: Option<String>,
}

/// The checksums of a body that has passed every check.
pub struct Verified {
    pub etag: Etag,
    /// The client's `x-amz-checksum-*` values, which the answer repeats.
    pub checksums: Vec<(&'static str, HeaderValue)>,
}

pub struct Checksums {
    md5: Md5State,
    content_md5: Option<[u8; 16]>,
    expected: Vec<Expected>,
}

impl Checksums {
    pub fn expected_by(headers: &HeaderMap) -> S3Result<Checksums> {
        let promised = header(headers, "x-amz-trailer")?.map(str::to_ascii_lowercase);
        if let Some(name) = promised.as_ref().filter(|name| !is_verified(name)) {
            return Err(s3_error!(NotImplemented, "the trailer {name} is not supported"));
        }
        let mut expected = Vec::new();
        for (name, new_hasher) in ALGORITHMS {
            let in_header = header(headers, name)?.map(str::to_owned);
            if in_header.is_some() || promised.as_deref() == Some(name) {
                expected.push(Expected { name, hasher: new_hasher(), in_header });
            }
        }
        let content_md5 = header(headers, "content-md5")?.map(parse_md5).transpose()?;
        Ok(Checksums { md5: Md5State::new(), content_md5, expected })
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.md5.update(bytes);
        self.expected.iter_mut().for_each(|checksum| checksum.hasher.update(bytes));
    }

    pub fn verify(self, trailers: &[(String, String)]) -> S3Result<Verified> {
        let etag = Etag::of(self.md5.finalize());
        if self.content_md5.is_some_and(|md5| md5 != etag.md5) {
            return Err(s3_error!(BadDigest, "Content-MD5 does not match the body"));
        }
        if let Some((name, _)) =
            trailers.iter().find(|(name, _)| self.expected.iter().all(|known| known.name != name))
        {
            return Err(s3_error!(InvalidRequest, "x-amz-trailer did not announce {name:?}"));
        }
        let checksums = self.expected.into_iter().map(|checksum| checksum.verify(trailers));
        Ok(Verified { etag, checksums: checksums.collect::<S3Result<_>>()? })
    }
}

impl Expected {
    fn verify(self, trailers: &[(String, String)]) -> S3Result<(&'static str, HeaderValue)> {
        let (name, actual) = (self.name, self.hasher.base64());
        let in_trailers = trailers.iter().filter(|trailer| trailer.0 == name).map(|t| &t.1);
        let mut given = self.in_header.iter().chain(in_trailers).peekable();
        if given.peek().is_none() {
            return Err(s3_error!(IncompleteBody, "the promised trailer {name} is missing"));
        }
        if given.any(|value| *value != actual) {
            return Err(s3_error!(BadDigest, "{name} does not match the body"));
        }
        Ok((name, actual.try_into().expect("base64 is valid in a header")))
    }
}

fn parse_md5(base64: &str) -> S3Result<[u8; 16]> {
    let md5 = BASE64.decode_to_vec(base64).ok().and_then(|bytes| bytes.try_into().ok());
    md5.ok_or_else(|| s3_error!(InvalidDigest, "Content-MD5 must be 16 bytes in base64"))
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// The MD5 in use is young, and picks its code by the processor that it finds.
    #[test]
    fn the_etag_agrees_with_another_md5_however_the_bytes_arrive() {
        let rng = &mut StdRng::seed_from_u64(0);
        for length in (0..1000).chain([65_535, 1 << 20]) {
            let value: Vec<u8> = rng.random_iter().take(length).collect();
            let mut checksums = Checksums::expected_by(&HeaderMap::new()).unwrap();
            value.chunks(rng.random_range(1..=length + 1)).for_each(|part| checksums.update(part));
            assert_eq!(checksums.verify(&[]).unwrap().etag.md5, s3s::crypto::Md5::checksum(&value));
        }
    }
}
