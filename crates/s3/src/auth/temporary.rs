//! Temporary keys, which are derived from an access key, their *parent*, and are stored nowhere.
//!
//! The session token is `sws_` and the key's [`Terms`], as postcard in base64. The secret is an HMAC of
//! that text under the parent's secret. So whoever changes the terms no longer has the secret, and any
//! server that knows the parent can check a signature.

use std::sync::Arc;

use base64_simd::URL_SAFE_NO_PAD as BASE64;
use hmac::{Hmac, KeyInit, Mac};
use hyper::{HeaderMap, StatusCode};
use s3s::{S3Error, S3Result};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use shardwright_api::{Author, Credential, Delegate, Grant, Right, Secret};

use super::caller::Caller;
use super::scope::Scope;
use crate::reply::error::custom;
use crate::request::head::{SESSION_TOKEN, SESSION_TOKEN_PREFIX, header};

/// The first level at which every server knows temporary keys, and the tokens of a bucket's admin.
pub const DELEGATION_LEVEL: u8 = 13;
/// In base64 these make 40 characters, like any other secret key.
const SECRET_BYTES: usize = 30;

/// What a session token says.
#[derive(Serialize, Deserialize)]
pub struct Terms {
    /// The key's own id.
    pub id: String,
    pub parent: Author,
    pub expires_ms: u64,
    pub scope: Option<Scope>,
}

impl Terms {
    pub fn session_token(&self) -> String {
        let mut encoded = postcard::to_extend(self, Vec::new()).expect("terms serialize");
        encoded.extend(self.scope.iter().flat_map(|it| it.created_ms).flat_map(u64::to_be_bytes));
        format!("{SESSION_TOKEN_PREFIX}{}", BASE64.encode_to_string(encoded))
    }

    /// The reverse, for the key that claims to have signed. Nothing in it has been verified yet.
    pub fn decode(session_token: &str, id: &str) -> S3Result<Terms> {
        let encoded = session_token.strip_prefix(SESSION_TOKEN_PREFIX);
        let encoded = encoded.and_then(|text| BASE64.decode_to_vec(text).ok());
        let terms = encoded.and_then(|bytes| {
            let (mut terms, rest) = postcard::take_from_bytes::<Terms>(&bytes).ok()?;
            if let Some(scope) = &mut terms.scope {
                scope.created_ms = rest.first_chunk().copied().map(u64::from_be_bytes);
            }
            Some(terms)
        });
        let why = "the session token is damaged, or is another key's";
        terms
            .filter(|terms| terms.id == id && terms.scope.as_ref().is_none_or(Scope::fits_a_policy))
            .ok_or_else(|| custom(StatusCode::BAD_REQUEST, "InvalidToken", why))
    }
}

/// The session token of a request, if it is one of ours.
pub fn presented(headers: &HeaderMap) -> S3Result<Option<&str>> {
    Ok(header(headers, SESSION_TOKEN)?.filter(|text| text.starts_with(SESSION_TOKEN_PREFIX)))
}

pub fn secret(parent: &Secret, session_token: &str) -> Secret {
    // SigV4's keys begin with `AWS4`, so none of them gives this away.
    let key = format!("temporary key {}", parent.0);
    let mac = Hmac::<Sha256>::new_from_slice(key.as_bytes()).expect("HMAC takes any key");
    let mac = mac.chain_update(session_token).finalize().into_bytes();
    Secret(base64_simd::STANDARD.encode_to_string(&mac[..SECRET_BYTES]))
}

/// A temporary key whose signature has been verified.
pub struct Temporary {
    pub terms: Terms,
    pub parent: Caller,
    /// What its parent may do now, short of administering.
    pub ceiling: Grant,
    /// The part of that which is in its scope. It does not say which actions are allowed there.
    pub grant: Grant,
}

impl Temporary {
    pub fn new(terms: Terms, parent: Caller, key: &Credential) -> Arc<Temporary> {
        let ceiling = Grant { right: key.grant.right.min(Right::Write), ..key.grant.clone() };
        let mut grant = ceiling.clone();
        if let Some(Scope { bucket, prefix, .. }) = &terms.scope {
            let shared = ceiling.allows_bucket(Right::Read, bucket).then(|| bucket.clone());
            grant.buckets = Some(shared.into_iter().collect());
            grant.prefix = Some(prefix.clone().unwrap_or_default());
        }
        Arc::new(Temporary { terms, parent, ceiling, grant })
    }

    /// The key, as its writes name it.
    pub fn delegate(&self) -> Delegate {
        let bucket_created_at = self.terms.scope.as_ref().map(|scope| scope.created_at);
        Delegate { parent: self.terms.parent.clone(), bucket_created_at }
    }
}

/// The refusal of a feature that some server may not know yet.
pub fn needs_upgrade(what: &str) -> S3Error {
    s3s::s3_error!(
        NotImplemented,
        "{what} needs level {DELEGATION_LEVEL}: run `shardwright cluster upgrade`"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_token_and_its_secret_are_as_they_always_were() {
        let policy = r#"{"Statement": {"Effect": "Allow", "Action": ["s3:PutObject", "s3:ListBucket"],
            "Resource": ["arn:aws:s3:::pail", "arn:aws:s3:::pail/p*"]}}"#;
        let (parent, scope) = (Author::FoundingKey("key".into()), Scope::parse(policy).ok());
        let token = Terms { id: "id".into(), parent, expires_ms: 9, scope }.session_token();
        assert_eq!(
            (&*token, &*secret(&Secret("secret".into()), &token).0),
            ("sws_AmlkAANrZXkJAQRwYWlsAAEBcAILAQEBAA", "CROvigjElh+wKPqtY2oRQ+v0yPUaDi6OK7KmUv13")
        );
        assert_eq!(Terms::decode(&token, "id").unwrap().session_token(), token);
        assert!(Terms::decode(&token, "other").is_err());

        let mut forged = BASE64.decode_to_vec(&token[SESSION_TOKEN_PREFIX.len()..]).unwrap();
        let pattern = forged.split_off(forged.len() - 2);
        for (count, is_taken) in [(512_u16, true), (513, false)] {
            let count_bytes = postcard::to_extend(&count, Vec::new()).unwrap();
            let all = [&forged[..forged.len() - 1], &count_bytes, &pattern.repeat(count.into())];
            let token = format!("{SESSION_TOKEN_PREFIX}{}", BASE64.encode_to_string(all.concat()));
            assert_eq!(Terms::decode(&token, "id").is_ok(), is_taken, "{count} patterns");
        }

        let mut terms = Terms::decode(&token, "id").unwrap();
        terms.scope.as_mut().unwrap().created_ms = Some(1);
        let dated = terms.session_token();
        assert_eq!(dated, format!("{token}AAAAAAAAAB"));
        assert_eq!(Terms::decode(&dated, "id").unwrap().session_token(), dated);
    }
}
