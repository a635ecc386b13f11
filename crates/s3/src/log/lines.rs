//! The log's lines, as JSON.

use serde::Serialize;
use shardwright_api::{Line, Notice, Op, Position, VersionId, Writer, token_id};

use crate::request::date;

#[derive(Serialize)]
pub struct JsonLine<'a> {
    position: Position,
    #[serde(flatten)]
    op: JsonOp<'a>,
    #[serde(skip_serializing_if = "Option::is_none")]
    was: Option<Position>,
    #[serde(skip_serializing_if = "Option::is_none")]
    time: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    earliest: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    doubt_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    author: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cause: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    notification: Option<JsonNotice<'a>>,
}

#[derive(Serialize)]
struct JsonNotice<'a> {
    queue: &'a str,
    rule: &'a str,
    event: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    version_id: Option<String>,
}

impl<'a> JsonNotice<'a> {
    fn of(line: &'a Line) -> Option<JsonNotice<'a>> {
        let Notice { event, queue, rule, has_own_id } = line.stamp.as_ref()?.notice.as_ref()?;
        let version = has_own_id.map(|has_own_id| match line.op {
            Op::DeleteVersion { id, .. } => id,
            _ if !has_own_id => VersionId::Null,
            Op::Delete { .. } => VersionId::Marker(line.position),
            _ => VersionId::Value(line.position),
        });
        Some(JsonNotice {
            queue,
            rule,
            event: event.name(),
            version_id: version.map(|it| it.to_string()),
        })
    }
}

#[derive(Serialize)]
#[serde(tag = "op", rename_all = "snake_case")]
enum JsonOp<'a> {
    CreateBucket {
        bucket: &'a str,
    },
    DeleteBucket {
        bucket: &'a str,
    },
    Put {
        bucket: &'a str,
        key: &'a str,
        size: u64,
        etag: String,
    },
    Delete {
        bucket: &'a str,
        key: &'a str,
    },
    DeleteVersion {
        bucket: &'a str,
        key: &'a str,
        version_id: String,
        was_latest: bool,
    },
    ChangeVersion {
        bucket: &'a str,
        key: &'a str,
        version_id: String,
    },
    Append {
        size: u64,
        etag: String,
    },
    Trim {
        before: Position,
    },
    Recover {
        lost_from: Position,
    },
    #[serde(rename = "recover")]
    RecoverInDoubt {
        lost_from: Position,
        doubtful_from: Position,
    },
}

impl<'a> JsonLine<'a> {
    pub fn of(line: &'a Line) -> JsonLine<'a> {
        let op = match line.op {
            Op::CreateBucket { ref bucket } => JsonOp::CreateBucket { bucket },
            Op::DeleteBucket { ref bucket } => JsonOp::DeleteBucket { bucket },
            Op::Put { ref key, size, etag } => {
                JsonOp::Put { bucket: &key.bucket, key: &key.key, size, etag: etag.to_string() }
            }
            Op::Delete { ref key } => JsonOp::Delete { bucket: &key.bucket, key: &key.key },
            Op::DeleteVersion { ref key, id, was_latest, .. } => JsonOp::DeleteVersion {
                bucket: &key.bucket,
                key: &key.key,
                version_id: id.to_string(),
                was_latest,
            },
            Op::ChangeVersion { ref key, id, .. } => JsonOp::ChangeVersion {
                bucket: &key.bucket,
                key: &key.key,
                version_id: id.to_string(),
            },
            Op::Append { size, etag } => JsonOp::Append { size, etag: etag.to_string() },
            Op::Trim { before } => JsonOp::Trim { before },
            Op::Recover { lost_from } => JsonOp::Recover { lost_from },
            Op::RecoverInDoubt { lost_from, doubtful_from } => {
                JsonOp::RecoverInDoubt { lost_from, doubtful_from }
            }
        };
        let writer = line.stamp.as_ref().map(|stamp| &stamp.writer);
        let author = match writer {
            Some(Writer::Key(id)) => Some(id.clone()),
            Some(&Writer::Token(serial)) => Some(token_id(serial)),
            _ => None,
        };
        let cause = writer.map(|writer| match writer {
            _ if line.was.is_some() => "replay",
            Writer::Expiry => "expiry",
            _ => "request",
        });
        let date = line.stamp.as_ref().map(|stamp| stamp.time);
        let time = date.map(|date| date::rfc3339(date.earliest_ms()));
        let unsure = date.filter(|date| date.is_in_doubt());
        let doubt_ms = unsure.map(|date| date.latest_ms().saturating_sub(date.earliest_ms()));
        let earliest = time.clone().filter(|_| unsure.is_some());
        let Line { position, was, .. } = *line;
        let notification = JsonNotice::of(line);
        JsonLine { position, op, was, time, earliest, doubt_ms, author, cause, notification }
    }
}

/// The line which says that a reader has had all that it is shown, up to a position.
pub fn heartbeat(position: Position) -> String {
    format!("{{\"position\":{position},\"op\":\"heartbeat\"}}\n")
}
