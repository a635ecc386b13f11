//! The settings of a bucket that S3 lacks: `?wait` and `?stream` set them, and `?modes` shows those of its
//! prefixes. A prefix that an earlier release has made redundant can only be undone, by `?redundant=false`.

use hyper::StatusCode;
use s3s::{S3Result, s3_error};
use shardwright_api::{
    BucketConfig, BucketSetting, Change, Error, Grantee, Key, Mode, OWN_DIRECTORIES, Refusal,
    Service,
};

use super::config;
use crate::body::payload::Payload;
use crate::reply::error::from_service;
use crate::reply::{
    Reply, {self},
};
use crate::request::Request;
use crate::request::query::Query;
use crate::write::writer::Admin;

const MAX_PREFIX_BYTES: usize = 1024;

/// Answers `GET /BUCKET?wait` and `GET /BUCKET?modes`.
pub async fn get(service: &dyn Service, bucket: &str, query: &Query<'_>) -> S3Result<Reply> {
    let config = config::current(service, bucket).await?;
    Ok(match query.has("wait") {
        true => reply::json(&serde_json::json!({ "seconds": config.wait_s })),
        false => reply::json(&config.modes),
    })
}

/// Refuses a token's write under a redundant prefix, where the voters might keep other bytes than its own.
///
/// An old server may have had another copy of a write with an id, or may yet. So the log calls such a write
/// off first. If it has been decided already, it goes on, and gets that answer.
pub async fn check_write(
    service: &dyn Service,
    request: &Request<'_>,
    payload: &mut Payload<'_>,
) -> S3Result<()> {
    let &Request { bucket, key, .. } = request;
    let is_redundant = |config: &BucketConfig| config.modes.is_redundant(key);
    let is_refused = matches!(payload.grantee, Some(Grantee::Token(_)))
        && !request.reads()
        && service.bucket(bucket).is_some_and(|config| is_redundant(&config))
        && is_redundant(&*Box::pin(config::current(service, bucket)).await?);
    if !is_refused {
        return Ok(());
    }
    let (writer, key) = (payload.writer(), Key { bucket: bucket.into(), key: key.into() });
    match Box::pin(writer.refuse_unless_made(service, key, Refusal::CalledOff)).await {
        Err(Error::Refused(Refusal::CalledOff)) => {
            let mut refusal = Err(s3_error!(
                OperationAborted,
                "this key is under a redundant prefix, and takes no token's write: {OWN_DIRECTORIES}. \
                 Then run `shardwright bucket ingest BUCKET PREFIX --off`"
            ));
            payload.once.iter().for_each(|once| once.announce(&mut refusal));
            refusal.map(drop)
        }
        Err(error) if !matches!(error, Error::Refused(_)) => Err(from_service(error)),
        _ => Ok(()),
    }
}

/// Answers a PUT with one of the settings.
pub async fn put(
    service: &dyn Service,
    admin: Admin,
    bucket: String,
    query: &Query<'_>,
) -> S3Result<Reply> {
    let setting = match (query.get("prefix"), mode(query)?) {
        (None, Mode::Wait(wait_s)) => BucketSetting::Wait(wait_s.unwrap_or(0)),
        (Some(prefix), mode) if prefix.len() <= MAX_PREFIX_BYTES => {
            BucketSetting::Mode { prefix: prefix.into(), mode }
        }
        _ => {
            return Err(s3_error!(
                InvalidArgument,
                "give a prefix of 0 to {MAX_PREFIX_BYTES} bytes"
            ));
        }
    };
    admin.change(service, Change::Configure { bucket, setting }).await.map_err(from_service)?;
    Ok(reply::empty(StatusCode::NO_CONTENT))
}

fn mode(query: &Query) -> S3Result<Mode> {
    if let Some(is_on) = query.parsed("stream")? {
        return Ok(Mode::Streamed(is_on));
    }
    match query.parsed("redundant")? {
        Some(true) => {
            return Err(s3_error!(
                InvalidArgument,
                "no prefix can be redundant: {OWN_DIRECTORIES}"
            ));
        }
        Some(false) => return Ok(Mode::Redundant(false)),
        None => {}
    }
    if query.get("wait") == Some("default") {
        return Ok(Mode::Wait(None));
    }
    let most = BucketConfig::MAX_WAIT_S;
    match query.parsed("wait")?.filter(|&wait_s| wait_s <= most) {
        None => Err(s3_error!(InvalidArgument, "a read can wait for {most} seconds at most")),
        wait_s => Ok(Mode::Wait(wait_s)),
    }
}
