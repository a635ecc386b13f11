//! The routes that create, list and revoke access keys and tokens.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use hyper::StatusCode;
use hyper::header::{CACHE_CONTROL, HeaderValue};
use rand::distr::{Alphanumeric, SampleString};
use s3s::path::check_bucket_name;
use s3s::{S3Result, s3_error};
use shardwright_api::{
    Author, Change, Credential, CredentialKind, Grant, IssuedCredential, ListedCredential,
    NewCredential, Proof, Refusal, Right, Secret, Service,
};

use crate::auth::caller::{TOKEN_MARK, hash_token};
use crate::reply::error::from_service;
use crate::reply::{self, Reply};

const ID_CHARACTERS: usize = 20;
/// 238 bits.
const SECRET_CHARACTERS: usize = 40;
const MOST_BUCKETS: usize = 32;
const MAX_LABEL_BYTES: usize = 200;
const MAX_PREFIX_BYTES: usize = 1024;

pub enum KeyOperation {
    Create,
    List,
    Revoke(String),
}

pub async fn answer(
    service: &dyn Service,
    founder: &Credential,
    author: Author,
    operation: KeyOperation,
    document: &[u8],
) -> S3Result<Reply> {
    match operation {
        KeyOperation::Create => create(service, founder, author, document).await,
        KeyOperation::List => list(service, founder, &author).await,
        KeyOperation::Revoke(id) => {
            let change = Change::Revoke { id, founder: founder.id.clone() };
            service.change(author, change).await.map_err(from_service)?;
            Ok(reply::empty(StatusCode::NO_CONTENT))
        }
    }
}

async fn create(
    service: &dyn Service,
    founder: &Credential,
    author: Author,
    document: &[u8],
) -> S3Result<Reply> {
    let asked = serde_json::from_slice(document);
    let asked: NewCredential = asked.map_err(|error| s3_error!(InvalidArgument, "{error}"))?;
    check(&asked).map_err(|why| s3_error!(InvalidArgument, "{why}"))?;
    let NewCredential { kind, label, grant, class, import } = asked;

    let random = |length| Alphanumeric.sample_string(&mut rand::rng(), length);
    let (id, secret) = match import {
        Some(IssuedCredential { id, secret }) => (id, secret.0),
        None => (random(ID_CHARACTERS).to_uppercase(), random(SECRET_CHARACTERS)),
    };
    if id == founder.id {
        return Err(from_service(Refusal::CredentialExists.into()));
    }
    let (proof, secret) = match kind {
        CredentialKind::Key => (Proof::Key(Secret(secret.clone())), secret),
        CredentialKind::Token => {
            let token = format!("{TOKEN_MARK}{id}_{secret}");
            (Proof::Token(hash_token(&token)), token)
        }
    };
    let created_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let issuer = Some(author.id().to_owned());
    let credential = Credential { id: id.clone(), label, created_ms, issuer, grant, class, proof };
    service.change(author, Change::Issue(Arc::new(credential))).await.map_err(from_service)?;

    let mut reply = reply::json(&IssuedCredential { id, secret: Secret(secret) });
    reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Ok(reply)
}

/// An id appears unquoted in signatures, URLs and logs. The lower bounds are MinIO's.
fn check_import(IssuedCredential { id, secret }: &IssuedCredential) -> Result<(), &'static str> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.@+".contains(&byte);
    if !(3..=128).contains(&id.len()) || !id.bytes().all(is_plain) {
        return Err("an access key's id has 3 to 128 letters, digits, or characters out of -_.@+");
    }
    if !(8..=128).contains(&secret.0.len()) || secret.0.contains(char::is_control) {
        return Err("a secret key is one line of 8 to 128 bytes");
    }
    Ok(())
}

fn check(
    NewCredential { kind, label, grant, class, import }: &NewCredential,
) -> Result<(), String> {
    match (kind, import) {
        (CredentialKind::Key, Some(import)) => check_import(import)?,
        (CredentialKind::Token, Some(_)) => return Err("a token cannot be imported".into()),
        (_, None) => {}
    }
    let Grant { right, buckets, prefix } = grant;
    if label.len() > MAX_LABEL_BYTES || label.contains(char::is_control) {
        return Err(format!("a label is one line of at most {MAX_LABEL_BYTES} bytes"));
    }
    if prefix.as_ref().is_some_and(|prefix| prefix.len() > MAX_PREFIX_BYTES) {
        return Err(format!("a prefix has at most {MAX_PREFIX_BYTES} bytes"));
    }
    if let Some(name) = buckets.iter().flatten().find(|name| !check_bucket_name(name)) {
        return Err(format!("{name:?} is not a bucket's name"));
    }
    if class.is_some() && *right < Right::Write {
        return Err("a class is for writes, which this right does not allow".into());
    }
    let buckets = buckets.as_ref().map(|buckets| buckets.len());
    match (kind, right, buckets, prefix) {
        (_, Right::Watch, None, None) => Ok(()),
        (_, Right::Watch, ..) => Err("the right to watch is not about buckets".into()),
        (CredentialKind::Key, _, None | Some(1..=MOST_BUCKETS), None) => Ok(()),
        (CredentialKind::Key, ..) => {
            Err(format!("a key is for all buckets, or for 1 to {MOST_BUCKETS} whole ones"))
        }
        (CredentialKind::Token, Right::Read | Right::Write, Some(1), Some(_)) => Ok(()),
        (CredentialKind::Token, ..) => {
            Err("a token reads or writes under one prefix of one bucket, or watches".into())
        }
    }
}

async fn list(service: &dyn Service, founder: &Credential, author: &Author) -> S3Result<Reply> {
    let keyring = service.current_keyring().await.map_err(from_service)?;
    keyring.check(author).map_err(|refusal| from_service(refusal.into()))?;
    let describe = |credential: &Credential, created_ms| ListedCredential {
        id: credential.id.clone(),
        kind: match credential.proof {
            Proof::Key(_) => CredentialKind::Key,
            Proof::Token(_) => CredentialKind::Token,
        },
        label: credential.label.clone(),
        created_ms,
        issuer: credential.issuer.clone(),
        grant: credential.grant.clone(),
        class: credential.class,
    };
    let issued = keyring.credentials.values().map(|one| describe(one, Some(one.created_ms)));
    let founder = (!keyring.retired.contains(&founder.id)).then(|| describe(founder, None));
    let mut all: Vec<_> = issued.chain(founder).collect();
    all.sort_by_key(|listed| listed.created_ms);
    Ok(reply::json(&all))
}
