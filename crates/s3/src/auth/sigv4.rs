//! AWS Signature Version 4, in the `Authorization` header or in a presigned URL.
//!
//! A signature covers the request's head and one claim about its body. This module checks the
//! signature and returns the claim; `payload` checks the body against it. Every `x-amz-*` header
//! must be signed, and version 2, whose signatures can be replayed with another body, is refused.

use std::borrow::Cow;
use std::collections::HashMap;

use hex_simd::{AsOut, AsciiCase};
use hmac::{Hmac, KeyInit, Mac};
use hyper::HeaderMap;
use hyper::header::AUTHORIZATION;
use hyper::http::request::Parts;
use parking_lot::RwLock;
use percent_encoding::utf8_percent_encode as escape;
use s3s::{S3Error, S3Result, s3_error};
use sha2::{Digest, Sha256};
use shardwright_api::{Present, Secret, Time};
use subtle::ConstantTimeEq;
use time::format_description::BorrowedFormatItem;
use time::format_description::well_known::Rfc2822;
use time::macros::format_description;
use time::{Duration, OffsetDateTime, PrimitiveDateTime};

use super::{expiry, hops};
use crate::body::form::FilePart;
use crate::body::raw::RawBody;
use crate::reply;
use crate::reply::error::from_service;
use crate::request::head::{SESSION_TOKEN, header, is_sts};
use crate::request::query::{ESCAPED, ESCAPED_IN_PATH, Query};
use crate::request::virtual_hosts::as_sent;
use crate::request::{Request, hoisted};

pub const ALGORITHM: &str = "AWS4-HMAC-SHA256";
const UNSIGNED: &str = "UNSIGNED-PAYLOAD";
const TIME_FORMAT: &[BorrowedFormatItem] =
    format_description!("[year][month][day]T[hour][minute][second]Z");
/// A scope is cached before its signature is checked, and is hashed again for each chunk.
const MAX_SCOPE_BYTES: usize = 256;
const MAX_SKEW: Duration = Duration::minutes(15);
const MAX_LIFETIME: Duration = Duration::days(7);

pub type SigningKey = Hmac<Sha256>;

/// What remains to be checked of an authenticated request's body.
pub enum Claim {
    /// Nothing: the body is unsigned, or has been checked already.
    Nothing,
    /// The body must have this SHA-256.
    Hash([u8; 32]),
    /// The body is aws-chunked. If there is a chain, each chunk is signed.
    Chunks(Option<Box<Chain>>),
    /// The rest of the body is a form's file.
    Form(Box<FilePart>),
}

impl Claim {
    /// What a request without a signature says of its body.
    pub fn unsigned(head: &Parts) -> S3Result<Claim> {
        Claim::declared(header(&head.headers, "x-amz-content-sha256")?.unwrap_or(UNSIGNED))
    }

    fn declared(declared: &str) -> S3Result<Claim> {
        match declared {
            UNSIGNED => Ok(Claim::Nothing),
            "STREAMING-UNSIGNED-PAYLOAD-TRAILER" => Ok(Claim::Chunks(None)),
            _ => {
                let hash = hex_simd::decode_to_vec(declared).ok().and_then(|h| h.try_into().ok());
                hash.map(Claim::Hash)
                    .ok_or_else(|| s3_error!(InvalidArgument, "x-amz-content-sha256 is not valid"))
            }
        }
    }
}

#[derive(Default)]
pub struct Verifier {
    derived: RwLock<Derived>,
}

/// A cache of derived signing keys. Deriving one takes four HMACs, and it stays valid for a day.
/// The cache is emptied whenever the keyring changes, so it never holds a revoked secret.
#[derive(Default)]
struct Derived {
    revision: u64,
    /// The latest scope of each access key, and its signing key there.
    keys: HashMap<String, (String, SigningKey)>,
}

impl Verifier {
    /// Checks all of a signature but [its time](Signature::check_time).
    pub async fn verify(
        &self,
        signature: &Signature<'_>,
        key: SigningKey,
        request: &Request<'_>,
        raw_body: &mut RawBody,
    ) -> S3Result<Claim> {
        let Request { head, query, .. } = request;
        signature.check_coverage(head)?;
        let check = |payload: &str| signature.covers(&key, request, payload);

        let declared = header(&head.headers, "x-amz-content-sha256")?;
        match (declared, signature.lifetime) {
            (Some(declared), None) if check(declared) => signature.claim(declared, key),
            (_, Some(_)) if check(UNSIGNED) => {
                let declared = declared.or(query.get("X-Amz-Content-Sha256"));
                signature.claim(declared.unwrap_or(UNSIGNED), key)
            }
            // Generic signers, older curl among them, sign the body's hash without declaring it.
            (None, None) => match check(&hex(&Box::pin(raw_body.hold()).await?)) {
                true => Ok(Claim::Nothing),
                false => Err(s3_error!(
                    SignatureDoesNotMatch,
                    "the signature does not match the request, its body and the secret key \
                     (with curl -T, add the header x-amz-content-sha256: UNSIGNED-PAYLOAD)"
                )),
            },
            _ => Err(mismatch()),
        }
    }

    /// The signing key to check a signature with. `secret` comes from the keyring at `revision`.
    pub fn key(&self, signature: &Signature, secret: &Secret, revision: u64) -> SigningKey {
        let Signature { access_key, scope, .. } = *signature;
        if let derived = self.derived.read()
            && derived.revision == revision
            && let Some((_, key)) = derived.keys.get(access_key).filter(|known| known.0 == scope)
        {
            return key.clone();
        }
        let key = signature.key(secret);
        let mut derived = self.derived.write();
        if derived.revision != revision {
            *derived = Derived { revision, keys: HashMap::new() };
        }
        derived.keys.insert(access_key.to_owned(), (scope.to_owned(), key.clone()));
        key
    }
}

/// A signature as the client presented it.
pub struct Signature<'a> {
    pub access_key: &'a str,
    /// `DAY/REGION/s3/aws4_request`. Any region will do: the secret is what authenticates.
    scope: &'a str,
    time: Cow<'a, str>,
    /// For how long a presigned URL is good.
    lifetime: Option<Duration>,
    signed_headers: &'a str,
    hex: &'a str,
}

impl<'a> Signature<'a> {
    pub fn find(head: &'a Parts, query: &'a Query<'_>) -> S3Result<Option<Signature<'a>>> {
        let authorization = header(&head.headers, "authorization")?;
        let (algorithm, found) = match (authorization, query.get("X-Amz-Algorithm")) {
            (Some(value), None) => {
                let (algorithm, fields) = value.split_once(' ').unwrap_or((value, ""));
                (algorithm, Self::in_header(fields, signing_time(&head.headers)?))
            }
            (None, Some(algorithm)) => (algorithm, Self::in_query(query)),
            (Some(_), Some(_)) => return Err(s3_error!(InvalidArgument, "signed in two ways")),
            (None, None) if is_version_2(query) => ("AWS", None),
            (None, None) => return Ok(None),
        };
        if algorithm != ALGORITHM {
            return Err(s3_error!(InvalidRequest, "sign with version 4: {ALGORITHM}"));
        }
        found
            .map(Some)
            .ok_or_else(|| malformed("a part of the signature, or x-amz-date, is missing"))
    }

    fn in_header(fields: &'a str, time: Option<Cow<'a, str>>) -> Option<Signature<'a>> {
        let (mut credential, mut signed_headers, mut hex) = (None, None, None);
        for (name, value) in fields.split(',').filter_map(|field| field.trim().split_once('=')) {
            match name {
                "Credential" => credential.get_or_insert(value),
                "SignedHeaders" => signed_headers.get_or_insert(value),
                "Signature" => hex.get_or_insert(value),
                _ => continue,
            };
        }
        let (access_key, scope) = split_credential(credential?)?;
        let signed_headers = signed_headers?;
        let hex = hex?;
        Some(Signature { access_key, scope, time: time?, lifetime: None, signed_headers, hex })
    }

    fn in_query(query: &'a Query<'_>) -> Option<Signature<'a>> {
        let (access_key, scope) = split_credential(query.get("X-Amz-Credential")?)?;
        let seconds: i32 = query.get("X-Amz-Expires")?.parse().ok()?;
        Some(Signature {
            access_key,
            scope,
            time: query.get("X-Amz-Date")?.into(),
            lifetime: Some(Duration::seconds(seconds.into())),
            signed_headers: query.get("X-Amz-SignedHeaders")?,
            hex: query.get("X-Amz-Signature")?,
        })
    }

    /// The signing key to check it with, made anew.
    pub fn key(&self, secret: &Secret) -> SigningKey {
        derive(secret, self.scope)
    }

    /// The first moment at which a presigned URL is no longer good.
    fn end_ms(&self) -> Option<u64> {
        let lifetime_s = self.lifetime?.whole_seconds();
        let signed = PrimitiveDateTime::parse(&self.time, TIME_FORMAT).ok()?.assume_utc();
        Some(u64::try_from(signed.unix_timestamp() + lifetime_s).unwrap_or(0) * 1000 + 1)
    }

    /// Checks its date, its scope and its lifetime.
    pub fn check_time(&self, now: Present, request: &Request) -> S3Result<()> {
        let is_sts = is_sts(request.head, request.path);
        let signed = PrimitiveDateTime::parse(&self.time, TIME_FORMAT)
            .map_err(|_| malformed("x-amz-date must look like 20270131T235959Z"))?;
        let day = self.scope.split('/').next();
        let has_service = self.scope.ends_with("/s3/aws4_request")
            || is_sts && self.scope.ends_with("/sts/aws4_request");
        if day != self.time.get(..8) || !has_service {
            return Err(malformed("the scope must be DAY/REGION/s3/aws4_request"));
        }
        if self.lifetime.is_some_and(|lifetime| lifetime > MAX_LIFETIME) {
            return Err(s3_error!(AccessDenied, "a URL lasts 7 days at most"));
        }
        UrlExpiry(self.end_ms()).check(now)?;
        // While the time is in doubt, the client's clock gets the benefit.
        let signed = signed.assume_utc();
        let skewed = |now: Time| {
            let [earliest, latest] = [now.earliest_ms, now.latest_ms].map(|ms| {
                OffsetDateTime::from(reply::time(ms)) + Duration::milliseconds((ms % 1000) as i64)
            });
            let now = signed.max(earliest).min(latest);
            let age = now - signed;
            (age < -MAX_SKEW || self.lifetime.is_none() && age > MAX_SKEW).then_some(now)
        };
        match now.finds_fault(skewed).map_err(from_service)? {
            Some(now) => Err(s3_error!(RequestTimeTooSkewed, "the cluster's clocks say {now}")),
            None => Ok(()),
        }
    }

    fn check_coverage(&self, head: &Parts) -> S3Result<()> {
        // Any order will do, since older curl sorts `a-b` before `a`. A repeated name would let an
        // attacker have one long header hashed many times.
        let mut signed: Vec<_> = self.signed_headers.split(';').collect();
        // Each name is looked up again for every way in which a proxy may have changed the request.
        if signed.len() > head.headers.len() + hops::COPIES.len() {
            return Err(malformed("the signature lists more headers than the request has"));
        }
        signed.sort_unstable();
        if signed.windows(2).any(|pair| pair[0] == pair[1])
            || self.signed_headers.bytes().any(|byte| byte.is_ascii_uppercase())
        {
            return Err(malformed("the signed headers must be distinct and in lower case"));
        }
        let is_exempt = |name: &str| match name {
            // These are covered by the signature even when they are not listed.
            "x-amz-content-sha256" | "x-amz-date" if self.lifetime.is_none() => true,
            // CloudFront adds this to what it forwards, and nothing here reads it.
            "x-amz-cf-id" => true,
            SESSION_TOKEN if head.headers.get_all(name).iter().all(|it| it.is_empty()) => true,
            _ => hoisted::contains(head, name),
        };
        let names = head.headers.keys().map(|name| name.as_str());
        let mut needed = names.filter(|n| n.starts_with("x-amz-") && !is_exempt(n)).chain(["host"]);
        match needed.find(|name| signed.binary_search(name).is_err()) {
            Some(name) => Err(s3_error!(AccessDenied, "the header {name} must be signed")),
            None => Ok(()),
        }
    }

    /// Older curl signs the path and the query as they were typed, not in their canonical form.
    /// Both forms decode to the same request, so either is accepted.
    fn covers(&self, key: &SigningKey, request: &Request, body: &str) -> bool {
        let Request { head, path, query, .. } = request;
        let covers_target = |path: &str, query: &str| {
            hops::holds_as_sent(&head.headers, self.signed_headers, |headers| {
                let hash = self.hash_request([head.method.as_str(), path, query], headers, body);
                signs(
                    key,
                    &[ALGORITHM, &self.time, self.scope, hex_in(&mut [0; 64], &hash)],
                    self.hex,
                )
            })
        };
        let escaped = |text| Cow::from(escape(text, ESCAPED));
        let mut pairs: Vec<_> = query
            .as_sent()
            .filter(|(name, _)| *name != "X-Amz-Signature")
            .map(|(name, value)| (escaped(name), escaped(value)))
            .collect();
        pairs.sort();
        let pairs: Vec<_> = pairs.iter().map(|(name, value)| format!("{name}={value}")).collect();
        let path = Cow::from(escape(as_sent(head, path), ESCAPED_IN_PATH));
        covers_target(&path, &pairs.join("&"))
            || covers_target(as_sent(head, head.uri.path()), head.uri.query().unwrap_or_default())
    }

    fn hash_request(&self, first_lines: [&str; 3], headers: &HeaderMap, body: &str) -> [u8; 32] {
        let mut text = Vec::with_capacity(512);
        for line in first_lines {
            text.extend_from_slice(line.as_bytes());
            text.push(b'\n');
        }
        for name in self.signed_headers.split(';') {
            text.extend_from_slice(name.as_bytes());
            text.push(b':');
            for (index, value) in headers.get_all(name).iter().enumerate() {
                text.extend((index > 0).then_some(b','));
                let words = value.as_bytes().split(u8::is_ascii_whitespace);
                for (index, word) in words.filter(|word| !word.is_empty()).enumerate() {
                    text.extend((index > 0).then_some(b' '));
                    text.extend_from_slice(word);
                }
            }
            text.push(b'\n');
        }
        for part in ["\n", self.signed_headers, "\n", body] {
            text.extend_from_slice(part.as_bytes());
        }
        Sha256::digest(text).into()
    }

    fn claim(&self, declared: &str, key: SigningKey) -> S3Result<Claim> {
        match declared {
            "STREAMING-AWS4-HMAC-SHA256-PAYLOAD" | "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER" => {
                let context = format!("{}\n{}", self.time, self.scope);
                let chain = Chain { key, context, previous: self.hex.to_owned() };
                Ok(Claim::Chunks(Some(Box::new(chain))))
            }
            _ => Claim::declared(declared),
        }
    }
}

/// When a request's presigned URL expires, if it has one. It is for reads that go on finding new data.
#[derive(Clone, Copy)]
pub struct UrlExpiry(Option<u64>);

impl UrlExpiry {
    pub fn of(request: &Request) -> UrlExpiry {
        let is_presigned = !request.head.headers.contains_key(AUTHORIZATION);
        UrlExpiry(
            Signature::in_query(&request.query).filter(|_| is_presigned).and_then(|it| it.end_ms()),
        )
    }

    pub fn check(self, now: Present) -> S3Result<()> {
        self.0.map_or(Ok(()), |end_ms| expiry::check("URL", end_ms, now))
    }
}

/// The signatures of an aws-chunked body, each of which covers the one before.
pub struct Chain {
    key: SigningKey,
    context: String,
    previous: String,
}

impl Chain {
    pub fn check_chunk(&mut self, hash: &[u8], signature: &str) -> S3Result<()> {
        const NO_HEADERS: &str = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
        self.check("AWS4-HMAC-SHA256-PAYLOAD", &format!("{NO_HEADERS}\n{}", hex(hash)), signature)
    }

    pub fn check_trailers(&mut self, hash: &[u8], signature: &str) -> S3Result<()> {
        self.check("AWS4-HMAC-SHA256-TRAILER", &hex(hash), signature)
    }

    fn check(&mut self, kind: &str, hashes: &str, signature: &str) -> S3Result<()> {
        if !signs(&self.key, &[kind, &self.context, &self.previous, hashes], signature) {
            return Err(mismatch());
        }
        signature.clone_into(&mut self.previous);
        Ok(())
    }
}

/// Whether a URL is signed with version 2. The parameter `Signature` is no proof, since
/// CloudFront's signed URLs have one too.
fn is_version_2(query: &Query) -> bool {
    query.as_sent().any(|(name, _)| name == "AWSAccessKeyId")
}

pub fn derive(secret: &Secret, scope: &str) -> SigningKey {
    let keyed = |key: &[u8]| SigningKey::new_from_slice(key).expect("HMAC takes any key");
    let root = keyed(format!("AWS4{}", secret.0).as_bytes());
    scope.split('/').fold(root, |key, part| keyed(&key.chain_update(part).finalize().into_bytes()))
}

pub fn signs(key: &SigningKey, lines: &[&str], signature: &str) -> bool {
    let first = key.clone().chain_update(lines[0]);
    let mac = lines[1..].iter().fold(first, |mac, line| mac.chain_update("\n").chain_update(line));
    let digits = &mut [0; 64];
    let expected = hex_in(digits, &mac.finalize().into_bytes());
    expected.as_bytes().ct_eq(signature.as_bytes()).into()
}

/// When a request was signed, in the form that is signed. `Date` may stand in for `x-amz-date`.
fn signing_time(headers: &HeaderMap) -> S3Result<Option<Cow<'_, str>>> {
    if let Some(time) = header(headers, "x-amz-date")? {
        return Ok(Some(time.into()));
    }
    let date = header(headers, "date")?.and_then(|date| OffsetDateTime::parse(date, &Rfc2822).ok());
    let date = date.filter(|date| date.offset().is_utc());
    Ok(date.and_then(|date| date.format(TIME_FORMAT).ok()).map(Cow::from))
}

/// Splits `KEY/SCOPE` from the right, since a key may contain slashes.
pub fn split_credential(credential: &str) -> Option<(&str, &str)> {
    let (slash, _) = credential.rmatch_indices('/').nth(3)?;
    let scope = &credential[slash + 1..];
    (scope.len() <= MAX_SCOPE_BYTES).then(|| (&credential[..slash], scope))
}

fn hex(bytes: &[u8]) -> String {
    hex_simd::encode_to_string(bytes, AsciiCase::Lower)
}

fn hex_in<'a>(digits: &'a mut [u8], bytes: &[u8]) -> &'a str {
    hex_simd::encode_as_str(bytes, digits.as_out(), AsciiCase::Lower)
}

fn mismatch() -> S3Error {
    s3_error!(SignatureDoesNotMatch, "the signature does not match the request and the secret key")
}

fn malformed(why: &str) -> S3Error {
    s3_error!(AuthorizationHeaderMalformed, "{why}")
}
