//! The settings of a bucket that S3 lacks: `?wait` and `?stream` set them, and `?modes` shows those of its
//! prefixes. A prefix that an earlier release has made redundant can only be undone, by `?redundant=false`.

use hyper::StatusCode;
use s3s::{S3Result, s3_error};
use shardwright_api::{
    BucketConfig, BucketSetting, Change, Grantee, Mode, OWN_DIRECTORIES, Service,
};

use crate::bucket::config;
use crate::query::Query;
use crate::reply::error::from_service;
use crate::reply::{self, Reply};
use crate::writer::Admin;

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
pub async fn check_write(
    service: &dyn Service,
    sender: Option<&Grantee>,
    bucket: &str,
    key: &str,
) -> S3Result<()> {
    let is_redundant = |config: &BucketConfig| config.modes.is_redundant(key);
    if matches!(sender, Some(Grantee::Token(_)))
        && service.bucket(bucket).is_some_and(|config| is_redundant(&config))
        && is_redundant(&*Box::pin(config::current(service, bucket)).await?)
    {
        return Err(s3_error!(
            OperationAborted,
            "this key is under a redundant prefix, and takes no token's write: {OWN_DIRECTORIES}. \
             Then run `shardwright bucket ingest BUCKET PREFIX --off`"
        ));
    }
    Ok(())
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
