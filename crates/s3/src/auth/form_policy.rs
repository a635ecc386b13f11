//! The signed policy of a form, which says what its fields may be and until when.
//!
//! Version 2's signature is accepted here, unlike anywhere else. It covers just what version 4's does.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use hmac::{Hmac, KeyInit, Mac};
use s3s::{S3Error, S3Result, s3_error};
use serde::Deserialize;
use serde_json::Value;
use sha1::Sha1;
use shardwright_api::{Present, Secret};
use subtle::ConstantTimeEq;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use super::{expiry, sigv4};
use crate::body::form::Fields;
use crate::request::aliases;

/// The fields that no policy need allow. A checksum can only get its own file refused.
const FREE_FIELDS: [&str; 4] = ["awsaccesskeyid", "policy", "signature", "x-amz-signature"];
const FREE_PREFIXES: [&str; 2] = ["x-ignore-", "x-amz-checksum-"];

/// A policy and its signature, as a form presents them.
pub struct SignedPolicy<'a> {
    pub access_key: &'a str,
    pub signature: &'a str,
    /// Version 2 has none.
    scope: Option<&'a str>,
    encoded: &'a str,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Policy {
    expiration: String,
    conditions: Vec<Value>,
}

impl<'a> SignedPolicy<'a> {
    /// It is `None` for an anonymous form.
    pub fn find(fields: &'a Fields) -> S3Result<Option<SignedPolicy<'a>>> {
        let field = |name: &str| {
            let value = fields.get(name).map(String::as_str);
            value.ok_or_else(|| s3_error!(InvalidArgument, "the form lacks the field {name}"))
        };
        if !FREE_FIELDS.iter().any(|name| fields.contains_key(*name)) {
            return Ok(None);
        }
        let encoded = field("policy")?;
        if let Ok(access_key) = field("awsaccesskeyid") {
            let signature = field("signature")?;
            return Ok(Some(SignedPolicy { access_key, signature, scope: None, encoded }));
        }
        let is_known = field("x-amz-algorithm")? == sigv4::ALGORITHM;
        let (access_key, scope) = sigv4::split_credential(field("x-amz-credential")?)
            .filter(|(_, scope)| is_known && scope.ends_with("/s3/aws4_request"))
            .ok_or_else(|| s3_error!(InvalidArgument, "x-amz-algorithm or -credential is wrong"))?;
        let signature = field("x-amz-signature")?;
        Ok(Some(SignedPolicy { access_key, signature, scope: Some(scope), encoded }))
    }

    pub fn verify(&self, secret: &Secret) -> S3Result<()> {
        let is_right = match self.scope {
            Some(scope) => {
                sigv4::signs(&sigv4::derive(secret, scope), &[self.encoded], self.signature)
            }
            None => {
                let mac = Hmac::<Sha1>::new_from_slice(secret.0.as_bytes());
                let mac = mac.expect("HMAC takes any key").chain_update(self.encoded).finalize();
                let expected = base64_simd::STANDARD.encode_to_string(mac.into_bytes());
                expected.as_bytes().ct_eq(self.signature.as_bytes()).into()
            }
        };
        let why = "the signature does not match the policy and the secret key";
        is_right.then_some(()).ok_or_else(|| s3_error!(SignatureDoesNotMatch, "{why}"))
    }

    /// Succeeds if it allows these fields, which include `bucket`. It returns the sizes that the file may have.
    pub fn check(&self, fields: &Fields, now: Present) -> S3Result<RangeInclusive<u64>> {
        let json = base64_simd::forgiving_decode_to_vec(self.encoded.as_bytes());
        let json = json.map_err(|_| invalid("it is not base64"))?;
        let policy: Policy = serde_json::from_slice(&as_strict_json(&json)).map_err(invalid)?;
        let end = OffsetDateTime::parse(&policy.expiration, &Rfc3339).ok();
        let end = end.filter(|_| policy.expiration.contains('T'));
        let end =
            end.ok_or_else(|| invalid("its expiration must look like 2027-01-31T23:59:59Z"))?;
        let (mut tests, mut least, mut most) = (Vec::new(), 0, u64::MAX);
        for condition in &policy.conditions {
            match Condition::of(condition)
                .ok_or_else(|| invalid(format!("{condition} is no condition")))?
            {
                Condition::Length(from, to) => (least, most) = (least.max(from), most.min(to)),
                Condition::Field(test) => tests.push(test),
            }
        }
        expiry::check("form", (end.unix_timestamp_nanos() / 1_000_000).max(0) as u64, now)?;
        let value = |name: &str| fields.get(name).map_or("", String::as_str);
        if let Some(Test { name, .. }) = tests.iter().find(|it| !it.passes(value(&it.name))) {
            return Err(s3_error!(AccessDenied, "the form's {name} breaks its policy's condition"));
        }
        let tested = BTreeSet::from_iter(tests.iter().map(|test| &test.name));
        let is_free = |name: &str| {
            FREE_FIELDS.contains(&name) || FREE_PREFIXES.iter().any(|it| name.starts_with(it))
        };
        match fields.keys().find(|name| !tested.contains(name) && !is_free(name)) {
            Some(name) => Err(s3_error!(AccessDenied, "the policy has no condition for {name}")),
            None => Ok(least..=most),
        }
    }
}

/// S3's policies have two more escapes than JSON.
fn as_strict_json(policy: &[u8]) -> Vec<u8> {
    let (mut json, mut bytes) = (Vec::with_capacity(policy.len()), policy.iter().copied());
    while let Some(byte) = bytes.next() {
        match (byte == b'\\').then(|| bytes.next()).flatten() {
            None => json.push(byte),
            Some(b'$') => json.push(b'$'),
            Some(b'v') => json.extend(br"\u000b"),
            Some(escaped) => json.extend([byte, escaped]),
        }
    }
    json
}

enum Condition<'a> {
    Length(u64, u64),
    Field(Test<'a>),
}

struct Test<'a> {
    name: String,
    wanted: &'a str,
    is_prefix: bool,
}

impl Condition<'_> {
    fn of(json: &Value) -> Option<Condition<'_>> {
        let (name, wanted, is_prefix) = match json {
            Value::Object(one) if one.len() == 1 => {
                one.iter().next().map(|(name, wanted)| (&**name, wanted, false))?
            }
            _ => {
                let [operator, first, second] = &json.as_array()?[..] else { return None };
                let number = |it: &Value| it.as_u64().or_else(|| it.as_str()?.parse().ok());
                let is_prefix = match &*operator.as_str()?.to_ascii_lowercase() {
                    "content-length-range" => {
                        return Some(Condition::Length(number(first)?, number(second)?));
                    }
                    "starts-with" => true,
                    "eq" => false,
                    _ => return None,
                };
                (first.as_str()?.strip_prefix('$')?, second, is_prefix)
            }
        };
        let name = name.to_ascii_lowercase();
        Some(Condition::Field(Test { name, wanted: wanted.as_str()?, is_prefix }))
    }
}

impl Test<'_> {
    fn passes(&self, value: &str) -> bool {
        let starts = |text: &str| text.starts_with(self.wanted);
        match &*self.name {
            _ if !self.is_prefix => value == self.wanted,
            // A browser goes by the last of several types.
            "content-type" => value.split(',').map(str::trim_start).all(starts),
            "key" => starts(value) && aliases::stays_under(value, self.wanted),
            _ => starts(value),
        }
    }
}

fn invalid(why: impl std::fmt::Display) -> S3Error {
    s3_error!(InvalidPolicyDocument, "the policy is not valid: {why}")
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use shardwright_api::{Author, Time};

    use super::*;
    use crate::auth::scope::Scope;
    use crate::auth::temporary::Terms;

    const FORMS: &str = r#"{"expiration": "2999-01-01T00:00:00Z", "conditions": [{"bucket": "pail"},
        ["starts-with", "\$key", "\\$\v/"], ["content-length-range", 1, "9"]]}"#;
    const KEYS: &str = r#"{"Statement": [{"Effect": "Allow", "Action": ["s3:Get*", "s3:ListBucket"],
        "Resource": ["arn:aws:s3:::pail", "arn:aws:s3:::pail/p*"]}]}"#;

    fn check(policy: &[u8], key: &str) -> S3Result<RangeInclusive<u64>> {
        let encoded = &base64_simd::STANDARD.encode_to_string(policy);
        let fields =
            [("bucket", "pail"), ("key", key)].map(|(name, value)| (name.into(), value.into()));
        let policy = SignedPolicy { access_key: "", signature: "", scope: None, encoded };
        policy.check(&fields.into(), Time::exactly(0).into())
    }

    /// Overwrites, removes or repeats some of the bytes.
    fn damaged(original: &[u8], rng: &mut StdRng) -> Vec<u8> {
        let start = rng.random_range(0..original.len());
        let end = original.len().min(start + rng.random_range(1..30));
        let middle = match rng.random_range(0..4) {
            0 => [&[rng.random()], &original[start + 1..end]].concat(),
            1 => vec![0xff; end - start],
            2 => Vec::new(),
            _ => original[start..end].repeat(1 << rng.random_range(1..10)),
        };
        [&original[..start], &middle, &original[end..]].concat()
    }

    #[test]
    fn a_policy_may_have_all_the_escapes_that_s3_allows() {
        assert_eq!(check(FORMS.as_bytes(), "\\$\x0b/a").unwrap(), 1..=9);
        assert!(check(FORMS.as_bytes(), "$\x0b/a").is_err());
    }

    #[test]
    fn damaged_policies_and_session_tokens_are_refused_or_keep_no_more_than_they_bring() {
        let (parent, scope) = (Author::FoundingKey("key".into()), Scope::parse(KEYS).ok());
        let terms =
            postcard::to_stdvec(&Terms { id: "id".into(), parent, expires_ms: 9, scope }).unwrap();
        let is_clients_fault =
            |error: S3Error| error.status_code().is_some_and(|it| it.is_client_error());
        for seed in 0..5000 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let form = check(&damaged(FORMS.as_bytes(), rng), "other");
            assert!(form.err().is_none_or(is_clients_fault), "seed {seed}");

            let policy = String::from_utf8_lossy(&damaged(KEYS.as_bytes(), rng)).into_owned();
            let kept =
                Scope::parse(&policy).map(|scope| postcard::to_stdvec(&scope).unwrap().len());
            assert!(
                kept.map_or_else(is_clients_fault, |bytes| bytes <= policy.len()),
                "seed {seed}"
            );

            let token = format!(
                "sws_{}",
                base64_simd::URL_SAFE_NO_PAD.encode_to_string(damaged(&terms, rng))
            );
            let kept = Terms::decode(&token, "id").map(|terms| terms.session_token().len());
            assert!(
                kept.map_or_else(is_clients_fault, |bytes| bytes <= token.len()),
                "seed {seed}"
            );
        }
    }
}
