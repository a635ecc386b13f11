//! The routes that `shardwright backup` uses. All need an admin of the whole cluster.

use std::num::NonZero;

use futures::future::try_join_all;
use hyper::header::{AUTHORIZATION, HeaderName, HeaderValue};
use hyper::{HeaderMap, StatusCode};
use s3s::{S3Error, S3Result, s3_error};
use serde::de::DeserializeOwned;
use shardwright_api::{
    Author, BackupAnswer, BackupChange, BackupQuery, Change, Client, Command, Credential, Key,
    MAX_HEADS_AT_ONCE, Name, Position, RESTORE_HEADER, Right, Service,
};

use crate::auth::caller::Caller;
use crate::auth::{issuers, keys};
use crate::body::payload::Payload;
use crate::object::{self, stored};
use crate::options::BeforeRevoking;
use crate::reply::error::from_service;
use crate::reply::{
    Reply, {self},
};
use crate::request::head::header;
use crate::request::query::Query;

pub async fn ask(
    service: &dyn Service,
    founder: &Credential,
    author: Author,
    document: &[u8],
) -> S3Result<Reply> {
    let query = parse(document)?;
    let has_secrets = matches!(query, BackupQuery::Access { with_secrets: true, .. });
    let answer = service.backup(query).await.map_err(from_service)?;
    if has_secrets && matches!(answer, BackupAnswer::Access(_, None)) {
        // This comes after the read, so a revoked key never sees a secret that is newer than its end.
        commit(service, founder, author, Box::new(BackupChange::ReadSecrets)).await?;
    }
    Ok(reply::json(&answer))
}

/// Answers what a HEAD of each of some values would, with each byte of a header as one character.
pub async fn headers(service: &dyn Service, query: &Query<'_>, document: &[u8]) -> S3Result<Reply> {
    let values: Vec<(Option<Key>, Position)> = parse(document)?;
    if values.len() > MAX_HEADS_AT_ONCE {
        return Err(s3_error!(InvalidArgument, "name at most {MAX_HEADS_AT_ONCE} values"));
    }
    let head = hyper::Request::head("/").header("x-amz-checksum-mode", "ENABLED").body(());
    let (head, ()) = head.expect("it is well formed").into_parts();
    let look_up = async |(key, position)| {
        let name = Name::Version { key, position };
        let reply = object::read(service, Client::default(), name, &head, query).await?;
        let text = |(name, value): (&HeaderName, &HeaderValue)| {
            (name.to_string(), String::from_iter(value.as_bytes().iter().copied().map(char::from)))
        };
        Ok::<_, S3Error>(Vec::from_iter(reply.headers().iter().map(text)))
    };
    Ok(reply::json(&try_join_all(values.into_iter().map(look_up)).await?))
}

pub async fn change(
    service: &dyn Service,
    founder: &Credential,
    before_revoking: &BeforeRevoking,
    author: Author,
    document: &[u8],
) -> S3Result<Reply> {
    let mut change: Box<BackupChange> = parse(document)?;
    if matches!(unfenced(&mut change), BackupChange::Configure { config, .. } if !config.modes.redundant.is_empty())
    {
        let why = "no prefix can be redundant: restore with this release's program, which makes it ordinary";
        return Err(s3_error!(InvalidArgument, "{why}"));
    }
    if matches!(unfenced(&mut change), BackupChange::Configure { config, .. } if config.needs_level_13())
    {
        crate::bucket::notification::check_level(service).await?;
    }
    if matches!(
        unfenced(&mut change),
        BackupChange::Skip(_)
            | BackupChange::EndTemporaryKeys(_)
            | BackupChange::ReserveSerials { .. }
    ) && !service.has_level(14).await.map_err(from_service)?
    {
        return Err(s3_error!(NotImplemented, "this step of a restore needs level 14"));
    }
    if let BackupChange::Merge(access) = unfenced(&mut change) {
        access.keys.retain(|key| key.id != founder.id);
        for key in access.keys.iter().filter(|key| !key.secret.0.is_empty()) {
            keys::check_restored(key).map_err(|why| s3_error!(InvalidArgument, "{why}"))?;
        }
        for key in access.keys.iter_mut().map(std::sync::Arc::make_mut) {
            let claimed = key.issuer.as_deref().unwrap_or(author.id());
            key.issuer = Some(issuers::restored(claimed, author.id()));
        }
        for (_, token) in &mut access.tokens {
            token.issuer = issuers::restored(&token.issuer, author.id());
        }
        let revoked = access.revoked_keys.iter().map(|key| &key.id).chain(&access.retired);
        keys::announce(before_revoking, revoked.cloned().collect()).await?;
    }
    commit(service, founder, author, change).await?;
    Ok(reply::empty(StatusCode::NO_CONTENT))
}

fn unfenced(change: &mut BackupChange) -> &mut BackupChange {
    match change {
        BackupChange::Within(_, inner) => unfenced(inner),
        change => change,
    }
}

/// The caller, with the attempt at a restore that its request names, if it names one.
pub fn as_restorer(caller: Caller, request: &HeaderMap) -> S3Result<Caller> {
    let Some(fence) = header(request, RESTORE_HEADER)? else { return Ok(caller) };
    // Whoever holds a presigned URL could add the header.
    let is_admin = request.contains_key(AUTHORIZATION)
        && caller.author().is_ok()
        && caller.grant().is_some_and(|grant| grant.allows_everywhere(Right::Admin));
    if !is_admin {
        return Err(s3_error!(AccessDenied, "only an admin of the whole cluster may restore"));
    }
    let fence =
        fence.parse().map_err(|_| s3_error!(InvalidArgument, "{RESTORE_HEADER} is malformed"))?;
    Ok(Caller::Restore(Box::new(caller), fence))
}

async fn commit(
    service: &dyn Service,
    founder: &Credential,
    author: Author,
    change: Box<BackupChange>,
) -> S3Result<()> {
    let change = Change::Backup { change, founder: founder.id.clone() };
    service.change(author, change).await.map_err(from_service)
}

/// Gives an append back its old position.
pub async fn place(
    service: &dyn Service,
    caller: &Caller,
    position: Position,
    request: &HeaderMap,
    payload: &mut Payload<'_>,
) -> S3Result<Reply> {
    let headers = stored::encode(request)?;
    let (upload, verified) = payload.upload(service).await?;
    let attributes = stored::attributes(headers, &verified);
    let place = Command::Place { position, attributes }.by(caller.restorer());
    upload.finish(place).await.map_err(from_service)?;
    Ok(reply::at(position, reply::empty(StatusCode::NO_CONTENT)))
}

/// Gives a version, or one of its parts, its own bytes again.
pub async fn mend(
    service: &dyn Service,
    (key, position): (Key, Position),
    query: &Query<'_>,
    payload: &mut Payload<'_>,
) -> S3Result<Reply> {
    let part = query.parsed("part")?.map_or(0, |part: NonZero<usize>| part.get() - 1);
    let mending = service.mend(key, position, part).await.map_err(from_service)?;
    payload.mend(mending).await?;
    Ok(reply::at(position, reply::empty(StatusCode::NO_CONTENT)))
}

/// The key that a request names, unless it is about an append.
pub fn key(query: &Query) -> S3Result<Option<Key>> {
    match (query.get("bucket"), query.get("key")) {
        (Some(bucket), Some(key)) => Ok(Some(Key { bucket: bucket.into(), key: key.into() })),
        (None, None) => Ok(None),
        _ => Err(s3_error!(InvalidArgument, "give both a bucket and a key, or neither")),
    }
}

/// The parser's message is left out, since it could quote a secret.
fn parse<T: DeserializeOwned>(document: &[u8]) -> S3Result<T> {
    serde_json::from_slice(document).map_err(|error| {
        s3_error!(InvalidArgument, "the body is not understood at its byte {}", error.column())
    })
}
