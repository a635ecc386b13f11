//! The routes that create, list and revoke access keys and tokens.

use std::sync::Arc;

use hyper::StatusCode;
use hyper::header::{CACHE_CONTROL, HeaderValue};
use rand::distr::{Alphanumeric, SampleString};
use s3s::path::check_bucket_name;
use s3s::{S3Result, s3_error};
use shardwright_api::{
    Author, Change, Credential, CredentialKind, Grant, IssuedCredential, ListedCredential,
    NewCredential, Refusal, Right, Secret, Service, Terms, TokenRecord, TokenSerial, token_id,
    token_serial,
};

use super::caller::Caller;
use super::{access, expiry, issuers, token};
use crate::options::BeforeRevoking;
use crate::reply::error::from_service;
use crate::reply::{
    Reply, {self},
};
use crate::request::Request;

const ID_CHARACTERS: usize = 20;
/// Forty letters and digits hold 238 random bits.
const SECRET_CHARACTERS: usize = 40;
const MAX_BUCKETS: usize = 32;
const MAX_LABEL_BYTES: usize = 200;
const MAX_PREFIX_BYTES: usize = 1024;

pub enum KeyOperation {
    Create,
    List,
    Revoke(String),
    ListSuspended,
    Confirm,
}

/// Must succeed before any change that may revoke these keys is proposed.
pub async fn announce(before_revoking: &BeforeRevoking, ids: Vec<String>) -> S3Result<()> {
    let note = before_revoking.clone();
    let noted = tokio::task::spawn_blocking(move || note(&ids)).await;
    noted.unwrap_or_else(|panic| Err(panic.into())).map_err(|error| {
        s3_error!(ServiceUnavailable, "this server cannot record the revocation: {error}")
    })
}

pub async fn answer(
    service: &dyn Service,
    founder: &Credential,
    before_revoking: &BeforeRevoking,
    caller: &Caller,
    operation: KeyOperation,
    request: &Request<'_>,
    document: &[u8],
) -> S3Result<Reply> {
    let author = caller.author()?;
    match operation {
        KeyOperation::Create => create(service, founder, caller, document).await,
        KeyOperation::List => list(service, founder, caller, request.query.get("after")).await,
        KeyOperation::ListSuspended => {
            let keyring = service.current_keyring().await.map_err(from_service)?;
            keyring.check(&author).map_err(|refusal| from_service(refusal.into()))?;
            Ok(reply::json(&Vec::from_iter(keyring.suspended.buckets.keys())))
        }
        KeyOperation::Confirm => {
            let asked = serde_json::from_slice(document);
            let asked = asked.map_err(|error| s3_error!(InvalidArgument, "{error}"))?;
            service.change(author, Change::Confirm(asked)).await.map_err(from_service)?;
            Ok(reply::empty(StatusCode::NO_CONTENT))
        }
        KeyOperation::Revoke(id) => {
            let change = match token_serial(&id) {
                Some(serial) => Change::RevokeToken(serial),
                None => {
                    announce(before_revoking, vec![id.clone()]).await?;
                    Change::Revoke { id, founder: founder.id.clone() }
                }
            };
            service.change(author, change).await.map_err(from_service)?;
            Ok(reply::empty(StatusCode::NO_CONTENT))
        }
    }
}

async fn create(
    service: &dyn Service,
    founder: &Credential,
    caller: &Caller,
    document: &[u8],
) -> S3Result<Reply> {
    let asked = serde_json::from_slice(document);
    let mut asked: NewCredential = asked.map_err(|error| s3_error!(InvalidArgument, "{error}"))?;
    access::authorise_issue(caller, &mut asked)?;
    let author = caller.author()?;
    check(&asked).map_err(|why| s3_error!(InvalidArgument, "{why}"))?;
    let now = service.known_time().await.map_err(from_service)?;
    let created_ms = now.latest_ms;
    let expires_ms = asked.expires_in_s.map(|seconds| expiry::after(seconds, now)).transpose()?;
    let issued = match asked.kind {
        CredentialKind::Key => issue_key(service, founder, author, created_ms, asked).await,
        CredentialKind::Token => issue_token(service, author, created_ms, expires_ms, asked).await,
    };
    let mut reply = reply::json(&issued.map_err(from_service)?);
    reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Ok(reply)
}

async fn issue_key(
    service: &dyn Service,
    founder: &Credential,
    author: Author,
    created_ms: u64,
    NewCredential { label, grant, class, import, .. }: NewCredential,
) -> shardwright_api::Result<IssuedCredential> {
    let issued = import.unwrap_or_else(|| IssuedCredential {
        id: random_text(ID_CHARACTERS).to_uppercase(),
        secret: Secret(random_text(SECRET_CHARACTERS)),
    });
    if issued.id == founder.id {
        return Err(Refusal::CredentialExists.into());
    }
    let IssuedCredential { id, secret } = issued.clone();
    let issuer = Some(author.id().to_owned());
    let key = Credential { id, label, created_ms, issuer, grant, class, secret };
    service.change(author, Change::Issue(Arc::new(key))).await?;
    Ok(issued)
}

async fn issue_token(
    service: &dyn Service,
    author: Author,
    created_ms: u64,
    expires_ms: Option<u64>,
    NewCredential { label, grant, class, .. }: NewCredential,
) -> shardwright_api::Result<IssuedCredential> {
    let terms = Terms { grant, class, expires_ms };
    let record =
        TokenRecord { label, created_ms, issuer: author.id().into(), terms: terms.clone() };
    let offered_key = Secret::for_one_term(&random_text(SECRET_CHARACTERS));
    let serial = service.issue_token(author, record, offered_key).await?;
    // The signing key is absent only if every token, including this one, has been revoked
    // meanwhile.
    let keyring = service.keyring().keyring;
    let key = keyring.token_key_for(serial).ok_or(Refusal::NoSuchCredential)?;
    Ok(IssuedCredential { id: token_id(serial), secret: Secret(token::sign(serial, &terms, key)) })
}

pub fn random_text(characters: usize) -> String {
    Alphanumeric.sample_string(&mut rand::rng(), characters)
}

/// Checks an imported key. Its id appears unquoted in signatures, URLs and logs, so few characters
/// are allowed. The minimum lengths are MinIO's.
fn check_import(IssuedCredential { id, secret }: &IssuedCredential) -> Result<(), &'static str> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.@+".contains(&byte);
    if !(3..=128).contains(&id.len()) || !id.bytes().all(is_plain) {
        return Err("an access key's id has 3 to 128 letters, digits, or characters out of -_.@+");
    }
    if token_serial(id).is_some() {
        return Err("that id has the form of a token's");
    }
    if !(8..=128).contains(&secret.0.len()) || secret.0.contains(char::is_control) {
        return Err("a secret key is one line of 8 to 128 bytes");
    }
    Ok(())
}

/// Checks a key from a backup as if it were being imported.
pub fn check_restored(key: &Credential) -> Result<(), String> {
    let Credential { id, secret, label, mut grant, class, .. } = key.clone();
    // All its buckets may have been deleted.
    grant.buckets.take_if(|buckets| buckets.is_empty());
    let import = Some(IssuedCredential { id, secret });
    check(&NewCredential { label, class, import, ..NewCredential::new(CredentialKind::Key, grant) })
}

fn check(
    NewCredential { kind, label, grant, class, expires_in_s, import }: &NewCredential,
) -> Result<(), String> {
    match (kind, import) {
        (CredentialKind::Key, Some(import)) => check_import(import)?,
        (CredentialKind::Token, Some(_)) => return Err("a token cannot be imported".into()),
        (_, None) => {}
    }
    match (kind, expires_in_s) {
        (CredentialKind::Key, Some(_)) => return Err("only a token can expire".into()),
        (_, Some(0)) => return Err("a token works for at least a second".into()),
        _ => {}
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
    if class.is_some() && *right < Right::Put {
        return Err("a class is for writes, which this right does not allow".into());
    }
    let buckets = buckets.as_ref().map(|buckets| buckets.len());
    match (kind, right, buckets, prefix) {
        (_, Right::Watch, None, None) => Ok(()),
        (_, Right::Watch, ..) => Err("the right to watch is not about buckets".into()),
        (CredentialKind::Key, _, None | Some(1..=MAX_BUCKETS), None) => Ok(()),
        (CredentialKind::Key, ..) => {
            Err(format!("a key is for all buckets, or for 1 to {MAX_BUCKETS} whole ones"))
        }
        (CredentialKind::Token, Right::Read | Right::Write, Some(1), Some(_)) => Ok(()),
        (CredentialKind::Token, ..) => {
            Err("a token reads or writes under one prefix of one bucket, or watches".into())
        }
    }
}

/// The first page has all keys and the oldest tokens. Later pages have only tokens. A bucket's admin is
/// shown only its buckets' tokens.
async fn list(
    service: &dyn Service,
    founder: &Credential,
    caller: &Caller,
    after: Option<&str>,
) -> S3Result<Reply> {
    let after = after.map(|id| {
        token_serial(id).ok_or_else(|| s3_error!(InvalidArgument, "`after` must be a token's id"))
    });
    let after = after.transpose()?;
    let (author, from) = (&caller.author()?, after.unwrap_or(0));
    let buckets = caller.grant().and_then(|grant| grant.buckets.as_ref());
    let tokens = match buckets {
        Some(buckets) => service.tokens_for(Vec::from_iter(buckets.iter().cloned()), from).await,
        None => service.tokens_after(from).await,
    };
    let tokens = tokens.map_err(from_service)?;
    // Check for revocation after reading the tokens, so that a revoked key never sees one that was
    // issued after its revocation.
    let keyring = service.current_keyring().await.map_err(from_service)?;
    keyring.check(author).map_err(|refusal| from_service(refusal.into()))?;
    // One of its buckets may have given way to somebody else's since it was authorised.
    if !buckets.into_iter().flatten().all(|it| keyring.still_grants_key(author, it)) {
        return Err(s3_error!(
            ServiceUnavailable,
            "one of this key's buckets has just been deleted"
        ));
    }

    let mut listed = Vec::new();
    if after.is_none() && buckets.is_none() {
        listed.extend((!keyring.retired.contains(&founder.id)).then(|| listed_key(founder)));
        listed.extend(keyring.credentials.values().map(|key| listed_key(key)));
        listed.sort_by_key(|key| key.created_ms);
    }
    listed.extend(tokens.into_iter().map(listed_token));
    let now = service.known_time().await.map_err(from_service)?;
    for it in &mut listed {
        it.created_ms = it.created_ms.map(|ms| now.at_most(ms));
        it.suspended = match token_serial(&it.id) {
            Some(serial) => keyring.suspended.tokens.contains(serial),
            None => keyring.suspended.keys.contains(&it.id),
        };
    }
    Ok(reply::json(&listed))
}

fn listed_key(key: &Credential) -> ListedCredential {
    let (issuer, restorers) = key.issuer.as_deref().map(issuers::split).unzip();
    ListedCredential {
        id: key.id.clone(),
        kind: CredentialKind::Key,
        label: key.label.clone(),
        // Nobody issued the founding key, and its age is not known.
        created_ms: key.issuer.is_some().then_some(key.created_ms),
        expires_ms: None,
        issuer,
        restored_by: restorers.unwrap_or_default(),
        grant: key.grant.clone(),
        class: key.class,
        suspended: false,
    }
}

fn listed_token((serial, token): (TokenSerial, TokenRecord)) -> ListedCredential {
    let (issuer, restored_by) = issuers::split(&token.issuer);
    ListedCredential {
        id: token_id(serial),
        kind: CredentialKind::Token,
        label: token.label,
        created_ms: Some(token.created_ms),
        expires_ms: token.terms.expires_ms,
        issuer: Some(issuer),
        restored_by,
        grant: token.terms.grant,
        class: token.terms.class,
        suspended: false,
    }
}
