//! The checksums that a client sends with a body, in headers or trailers, and the MD5 that
//! becomes its entity tag. All are computed in one pass as the bytes arrive.

use std::fmt;

use base64_simd::STANDARD as BASE64;
use hyper::HeaderMap;
use hyper::header::HeaderValue;
use md5_many::Md5State;
use s3s::crypto::{
    Crc32, Crc32c, Crc64Nvme, Md5, Sha1, Sha256, {self},
};
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha512};
use shardwright_api::{Etag, Service};
use xxhash_rust::xxh3::Xxh3;
use xxhash_rust::xxh64::Xxh64;

use crate::reply;
use crate::reply::error::from_service;
use crate::request::head::header;

type NewHasher = fn() -> Box<dyn Hasher>;

/// Each algorithm's name, header and hasher. An entry's index is stored with objects, so add new
/// ones at the end.
const ALGORITHMS: [(&str, &str, NewHasher); 10] = [
    ("CRC32", "x-amz-checksum-crc32", boxed::<Crc32>),
    ("CRC32C", "x-amz-checksum-crc32c", boxed::<Crc32c>),
    ("CRC64NVME", "x-amz-checksum-crc64nvme", boxed::<Crc64Nvme>),
    ("SHA1", "x-amz-checksum-sha1", boxed::<Sha1>),
    ("SHA256", "x-amz-checksum-sha256", boxed::<Sha256>),
    ("SHA512", "x-amz-checksum-sha512", || {
        by(Sha512::new(), |it, bytes| it.update(bytes), Sha512::finalize)
    }),
    ("MD5", "x-amz-checksum-md5", boxed::<Md5>),
    ("XXHASH64", "x-amz-checksum-xxhash64", || {
        by(Xxh64::new(0), Xxh64::update, |it| it.digest().to_be_bytes())
    }),
    ("XXHASH3", "x-amz-checksum-xxhash3", || {
        by(Xxh3::new(), Xxh3::update, |it| it.digest().to_be_bytes())
    }),
    ("XXHASH128", "x-amz-checksum-xxhash128", || {
        by(Xxh3::new(), Xxh3::update, |it| it.digest128().to_be_bytes())
    }),
];
/// The level from which the algorithms after SHA256 may be stored. Earlier servers cannot read them.
const TEN_ALGORITHMS_LEVEL: u8 = 13;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Algorithm(u8);

impl From<Algorithm> for u8 {
    fn from(algorithm: Algorithm) -> u8 {
        algorithm.index()
    }
}

impl TryFrom<u8> for Algorithm {
    type Error = &'static str;

    fn try_from(index: u8) -> Result<Algorithm, Self::Error> {
        Algorithm::all().nth(index.into()).ok_or("an unknown algorithm")
    }
}

impl Algorithm {
    pub const CRC32: Algorithm = Algorithm(0);
    pub const CRC32C: Algorithm = Algorithm(1);
    pub const CRC64NVME: Algorithm = Algorithm(2);
    const SHA256: Algorithm = Algorithm(4);

    /// The algorithm that a copy or a multipart upload asks the server to compute.
    pub fn asked_by(request: &HeaderMap) -> S3Result<Option<Algorithm>> {
        let find = |name: &str| {
            let known = Algorithm::all().find(|known| known.name().eq_ignore_ascii_case(name));
            known.ok_or_else(|| s3_error!(NotImplemented, "the algorithm {name} is not supported"))
        };
        header(request, "x-amz-checksum-algorithm")?.map(find).transpose()
    }

    pub fn digest(self, bytes: &[u8]) -> Vec<u8> {
        let mut hasher = self.hasher();
        hasher.update(bytes);
        hasher.digest()
    }

    pub fn all() -> impl Iterator<Item = Algorithm> {
        (0..ALGORITHMS.len() as u8).map(Algorithm)
    }

    pub fn index(self) -> u8 {
        self.0
    }

    pub fn name(self) -> &'static str {
        ALGORITHMS[usize::from(self.0)].0
    }

    pub fn header(self) -> &'static str {
        ALGORITHMS[usize::from(self.0)].1
    }

    /// Whether it is meant to keep a sender from choosing other bytes with the same digest.
    pub fn is_cryptographic(self) -> bool {
        self.name().starts_with("SHA") || self.name() == "MD5"
    }

    fn hasher(self) -> Box<dyn Hasher> {
        ALGORITHMS[usize::from(self.0)].2()
    }
}

/// A checksum that has been verified. It displays as S3 writes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checksum {
    pub algorithm: Algorithm,
    pub digest: Vec<u8>,
    /// For a composite checksum, which is computed over the parts' digests, the number of parts.
    pub parts: Option<u16>,
}

impl Checksum {
    pub fn kind(&self) -> &'static str {
        if self.parts.is_some() { "COMPOSITE" } else { "FULL_OBJECT" }
    }
}

impl fmt::Display for Checksum {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&BASE64.encode_to_string(&self.digest))?;
        self.parts.map_or(Ok(()), |parts| write!(f, "-{parts}"))
    }
}

/// Whether a read asks to be told the checksum.
pub fn is_wanted(request: &HeaderMap) -> bool {
    matches!(header(request, "x-amz-checksum-mode"), Ok(Some("ENABLED")))
}

/// Adds checksums to an answer's headers.
pub fn announce(checksums: &[Checksum], headers: &mut HeaderMap) {
    for checksum in checksums {
        headers.insert(checksum.algorithm.header(), reply::text(checksum.to_string()));
        headers.insert("x-amz-checksum-type", HeaderValue::from_static(checksum.kind()));
    }
}

/// Whether a header of this name carries a checksum that is verified here.
pub fn is_verified(name: &str) -> bool {
    Algorithm::all().any(|algorithm| algorithm.header() == name)
}

/// Refuses a request that names an algorithm which some server may not know yet.
pub async fn check_level(service: &dyn Service, request: &HeaderMap) -> S3Result<()> {
    if service.level().proves(TEN_ALGORITHMS_LEVEL) {
        return Ok(());
    }
    let has = |name, value: &str| {
        request.get_all(name).iter().any(|it| it.as_bytes().eq_ignore_ascii_case(value.as_bytes()))
    };
    let mut newer = Algorithm::all().filter(|it| it.index() > Algorithm::SHA256.index());
    match newer.find(|it| {
        request.contains_key(it.header())
            || has("x-amz-trailer", it.header())
            || has("x-amz-checksum-algorithm", it.name())
    }) {
        Some(algorithm)
            if !service.has_level(TEN_ALGORITHMS_LEVEL).await.map_err(from_service)? =>
        {
            Err(s3_error!(
                NotImplemented,
                "the checksum {} needs level {TEN_ALGORITHMS_LEVEL}: run `shardwright cluster upgrade`",
                algorithm.name()
            ))
        }
        _ => Ok(()),
    }
}

trait Hasher: Send {
    fn update(&mut self, bytes: &[u8]);
    fn digest(self: Box<Self>) -> Vec<u8>;
}

/// A library's hash, with its two functions.
struct Adapted<State, Digest> {
    state: State,
    update: fn(&mut State, &[u8]),
    finish: fn(State) -> Digest,
}

impl<State: Send, Digest: AsRef<[u8]>> Hasher for Adapted<State, Digest> {
    fn update(&mut self, bytes: &[u8]) {
        (self.update)(&mut self.state, bytes);
    }

    fn digest(self: Box<Self>) -> Vec<u8> {
        (self.finish)(self.state).as_ref().to_vec()
    }
}

fn by<State: Send + 'static, Digest: AsRef<[u8]> + 'static>(
    state: State,
    update: fn(&mut State, &[u8]),
    finish: fn(State) -> Digest,
) -> Box<dyn Hasher> {
    Box::new(Adapted { state, update, finish })
}

fn boxed<C: crypto::Checksum + Send + 'static>() -> Box<dyn Hasher> {
    by(C::new(), C::update, C::finalize)
}

/// A checksum that the client gave in a header, or else promised as a trailer.
struct Expected {
    algorithm: Algorithm,
    hasher: Box<dyn Hasher>,
    in_header: Option<String>,
    /// Whether the client stated this checksum. If not, the server computes it only to store it.
    is_stated: bool,
}

/// The checksums of a body that has passed every check.
pub struct Verified {
    pub etag: Etag,
    /// The client's `x-amz-checksum-*` values, which are kept with the value.
    pub checksums: Vec<Checksum>,
}

#[derive(Default)]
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
        for algorithm in Algorithm::all() {
            let name = algorithm.header();
            let in_header = header(headers, name)?.map(str::to_owned);
            if in_header.is_some() || promised.as_deref() == Some(name) {
                expected.push(Expected {
                    algorithm,
                    hasher: algorithm.hasher(),
                    in_header,
                    is_stated: true,
                });
            }
        }
        let content_md5 = header(headers, "content-md5")?.map(parse_md5).transpose()?;
        Ok(Checksums { md5: Md5State::new(), content_md5, expected })
    }

    /// Computes this checksum whether or not the client states it.
    pub fn also_compute(&mut self, algorithm: Option<Algorithm>) {
        let is_new = |new: &Algorithm| self.expected.iter().all(|known| known.algorithm != *new);
        if let Some(algorithm) = algorithm.filter(is_new) {
            let hasher = algorithm.hasher();
            self.expected.push(Expected { algorithm, hasher, in_header: None, is_stated: false });
        }
    }

    /// Ignores the checksums in the headers. In CompleteMultipartUpload they describe the object,
    /// not the request's body.
    pub fn forget_stated(&mut self) {
        self.expected.retain(|checksum| checksum.in_header.is_none());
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
        if let Some((name, _)) = trailers
            .iter()
            .find(|(name, _)| self.expected.iter().all(|known| known.algorithm.header() != name))
        {
            return Err(s3_error!(InvalidRequest, "x-amz-trailer did not announce {name:?}"));
        }
        let checksums = self.expected.into_iter().map(|checksum| checksum.verify(trailers));
        Ok(Verified { etag, checksums: checksums.collect::<S3Result<_>>()? })
    }
}

impl Expected {
    fn verify(self, trailers: &[(String, String)]) -> S3Result<Checksum> {
        let checksum =
            Checksum { algorithm: self.algorithm, digest: self.hasher.digest(), parts: None };
        let name = self.algorithm.header();
        let actual = BASE64.encode_to_string(&checksum.digest);
        let in_trailers = trailers.iter().filter(|trailer| trailer.0 == name).map(|t| &t.1);
        let mut given = self.in_header.iter().chain(in_trailers).peekable();
        if self.is_stated && given.peek().is_none() {
            return Err(s3_error!(IncompleteBody, "the promised trailer {name} is missing"));
        }
        if given.any(|value| *value != actual) {
            return Err(s3_error!(BadDigest, "{name} does not match the body"));
        }
        Ok(checksum)
    }
}

fn parse_md5(base64: &str) -> S3Result<[u8; 16]> {
    let md5 = BASE64.decode_to_vec(base64).ok().and_then(|bytes| bytes.try_into().ok());
    md5.ok_or_else(|| s3_error!(InvalidDigest, "Content-MD5 must be 16 bytes in base64"))
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use s3s::crypto::Checksum as _;

    use super::*;

    /// Our MD5 crate is new, and has different code for each kind of processor.
    #[test]
    fn the_etag_agrees_with_another_md5_however_the_bytes_arrive() {
        let rng = &mut StdRng::seed_from_u64(0);
        for length in (0..1000).chain([65_535, 1 << 20]) {
            let value: Vec<u8> = rng.random_iter().take(length).collect();
            let mut checksums = Checksums::default();
            value.chunks(rng.random_range(1..=length + 1)).for_each(|part| checksums.update(part));
            assert_eq!(checksums.verify(&[]).unwrap().etag.md5, s3s::crypto::Md5::checksum(&value));
        }
    }
}
