//! The text of a token, and how a client presents it: as a bearer token, or as the password of Basic
//! authentication. An encoder that can set no header makes the latter from `http://user:TOKEN@host/`.
//!
//! The text is `swt_ID_TERMS_MAC`. TERMS is postcard, and MAC is the HMAC-SHA256 of all that comes
//! before it. Both are in hexadecimal, so a token is one word that needs no escaping anywhere.
//! Encoders keep tokens for years, so this format must never change.

use std::borrow::Cow;

use hmac::{Hmac, KeyInit, Mac};
use hyper::header::{AUTHORIZATION, EXPECT, HeaderValue, TRANSFER_ENCODING, WWW_AUTHENTICATE};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, StatusCode};
use s3s::{S3Error, s3_error};
use sha2::Sha256;
use shardwright_api::{Keyring, Secret, Terms, TokenSerial, token_id, token_serial};
use subtle::ConstantTimeEq;

use crate::reply::Reply;
use crate::request::head::{credentials, is_form};

/// Every token starts with this. Scanners for leaked secrets look for such prefixes.
pub const PREFIX: &str = crate::request::redact::TOKEN_PREFIX;
/// What a 401 asks for.
pub const CHALLENGE: &str = "Basic realm=\"Shardwright token\"";
const MAC_BYTES: usize = 20;

/// A token that this cluster has signed. It may since have expired, or been revoked.
pub struct Token {
    pub id: String,
    pub serial: TokenSerial,
    pub terms: Terms,
    /// The key that it was signed with.
    pub(super) key: Secret,
}

impl Token {
    /// Whether it has not been revoked. One that was forged with a leaked key can have any serial
    /// number, so it ends only with that key.
    pub fn stands_in(&self, keyring: &Keyring) -> bool {
        keyring.token_key_for(self.serial) == Some(&self.key)
            && !keyring.revoked_tokens.contains(self.serial)
    }
}

/// The token's text, which the client is given.
pub fn sign(serial: TokenSerial, terms: &Terms, key: &Secret) -> String {
    let terms = postcard::to_extend(terms, Vec::new()).expect("terms serialize");
    let signed = format!("{PREFIX}{}_{}", token_id(serial), hex(&terms));
    format!("{signed}_{}", mac(&signed, key))
}

/// The reverse of [`sign`]. The terms are not decoded until the signature has been checked.
pub fn verify(text: &str, keyring: &Keyring) -> Option<Token> {
    let (signed, given) = text.rsplit_once('_')?;
    let (id, terms) = signed.strip_prefix(PREFIX)?.split_once('_')?;
    let serial = token_serial(id)?;
    let key = keyring.token_key_for(serial)?;
    let expected = mac(signed, key);
    if !bool::from(expected.as_bytes().ct_eq(given.as_bytes())) {
        return None;
    }
    let terms = postcard::from_bytes(&hex_simd::decode_to_vec(terms).ok()?).ok()?;
    Some(Token { id: id.into(), serial, terms, key: key.clone() })
}

fn mac(signed: &str, key: &Secret) -> String {
    let mac = Hmac::<Sha256>::new_from_slice(key.0.as_bytes()).expect("HMAC takes any key");
    let mac = mac.chain_update(signed).finalize().into_bytes();
    hex(&mac[..MAC_BYTES])
}

fn hex(bytes: &[u8]) -> String {
    hex_simd::encode_to_string(bytes, hex_simd::AsciiCase::Lower)
}

/// The token that a request presents. It has not been verified yet.
pub fn presented(headers: &HeaderMap) -> Option<Cow<'_, str>> {
    credentials(headers, "bearer").map(Cow::from).or_else(|| password(headers).map(Cow::from))
}

/// The password of Basic authentication. The user's name means nothing.
pub fn password(headers: &HeaderMap) -> Option<String> {
    let pair = base64_simd::STANDARD.decode_to_vec(credentials(headers, "basic")?).ok()?;
    Some(String::from_utf8(pair).ok()?.split_once(':')?.1.to_owned())
}

/// Whether a request's client may have a password that it sends only when it is challenged.
///
/// Such encoders give up at a 403, which S3 clients must still get. ffmpeg and GStreamer's
/// `curlhttpsink` begin each write with `Expect: 100-continue`, and either chunks or a POST, whereas
/// S3 clients put a stated length or `x-amz-content-sha256`. A browser sends no `Expect`, so no viewer
/// is ever asked for a password.
pub fn awaits_challenge(head: &Parts) -> bool {
    let has = |name: &str| head.headers.contains_key(name);
    let asks_first =
        has(EXPECT.as_str()) && (has(TRANSFER_ENCODING.as_str()) || head.method == Method::POST);
    asks_first
        && !has(AUTHORIZATION.as_str())
        && !has("x-amz-content-sha256")
        && head.uri.query().is_none()
        && !is_form(&head.headers)
}

/// The refusal of a request that [awaits its challenge](awaits_challenge).
pub fn missing() -> S3Error {
    s3_error!(AccessDenied, "the request must have a token")
}

/// Turns a 403 into a 401 if its client [may be waiting for that](awaits_challenge).
pub fn challenge(head: &Parts, reply: &mut Reply) {
    if reply.status() == StatusCode::FORBIDDEN && awaits_challenge(head) {
        *reply.status_mut() = StatusCode::UNAUTHORIZED;
        reply.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static(CHALLENGE));
    }
}

#[cfg(test)]
mod tests {
    use shardwright_api::{Grant, Right};

    use super::*;

    #[test]
    fn a_tokens_text_is_as_it_always_was_and_no_character_of_it_can_be_changed() {
        let (buckets, prefix) = (Some(["b".into()].into()), Some("p".into()));
        let grant = Grant { right: Right::Write, buckets, prefix };
        let terms = Terms { grant, class: None, expires_ms: Some(9) };
        let text = sign(7, &terms, &Secret("key".into()));
        assert_eq!(
            text,
            "swt_TOKEN000000000000007_0201010162010170000109_ef63e31938b9f06ea55822ec3f3421fec9b67e2e"
        );

        let with =
            |key: &str| Keyring { token_key: Some(Secret(key.into())), ..Keyring::default() };
        let token = verify(&text, &with("key")).unwrap();
        assert_eq!((token.serial, token.terms), (7, terms));
        assert!(verify(&text, &with("other")).is_none());
        assert!(verify(&text, &Keyring::default()).is_none());
        for at in 0..text.len() {
            let mut altered = text.clone().into_bytes();
            altered[at] ^= 1;
            assert!(verify(str::from_utf8(&altered).unwrap(), &with("key")).is_none());
            assert!(verify(&text[..at], &with("key")).is_none());
        }
    }
}
