//! Failures as HTTP answers: XML for S3, and JSON with the same codes for our own routes.

use hyper::header::{CONTENT_RANGE, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use s3s::S3Error;
use serde_json::json;
use shardwright_api::Refusal;

use super::Reply;
use super::document::{Document, STS_NAMESPACE, xml_carries};
use crate::object::version;
use crate::reply::{self};
use crate::request::COPY_SOURCE;
use crate::request::head::{
    RESERVED, {self},
};
use crate::request::redact::without_secrets;

/// A message may quote a request, and must not make an answer or a log line as long as that.
const MAX_QUOTED_BYTES: usize = 1024;
const KEYS_PATH: &str = "/shardwright/keys";

fn refusal(error: &S3Error) -> Option<Refusal> {
    error.source()?.downcast_ref().copied()
}

/// Logs a failure under a new request id, and formats it: as JSON for our own routes, else as XML.
pub fn answer(request: &Parts, path: &str, mut failure: S3Error) -> Reply {
    let id = reply::new_request_id();
    failure.set_request_id(&id);
    if let Some(message) = failure.message().filter(|message| quotable(message) != *message) {
        failure.set_message(format!("{}…", quotable(message)));
    }
    // A secret key has no mark, but it is in requests about keys that somebody may put one.
    let (logged_path, reason) = match path.starts_with(KEYS_PATH) {
        true => (KEYS_PATH, None),
        false => (quotable(path), failure.message()),
    };
    let (method, error) = (quotable(request.method.as_str()), failure.code().as_str());
    tracing::debug!(id, method, path = logged_path, error, reason, "refused");

    let refusal = refusal(&failure);
    let mut reply = match head::split(path) {
        (RESERVED, route) if !route.is_empty() => as_json(&failure, refusal),
        _ if head::is_sts(request, path) => as_sts(&failure),
        target => as_xml(&failure, refusal, request, target),
    };
    *reply.status_mut() = failure.status_code().unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    reply.headers_mut().insert(reply::REQUEST_ID, reply::text(id));
    let headers = reply.headers_mut();
    headers.extend(failure.headers().cloned().unwrap_or_default());
    match refusal {
        Some(Refusal::BadRange { size }) => {
            headers.insert(CONTENT_RANGE, reply::text(format!("bytes */{size}")));
        }
        Some(Refusal::DeleteMarker { id }) => version::announce_marker(id, headers),
        // The answer to a HEAD has no body in which to say more.
        Some(Refusal::NoSuchKey)
            if request.method == Method::HEAD && request.uri.query().is_none() =>
        {
            headers.insert(version::IS_MARKER, HeaderValue::from_static("false"));
        }
        _ => {}
    }
    reply
}

fn quotable(text: &str) -> &str {
    without_secrets(&text[..text.floor_char_boundary(MAX_QUOTED_BYTES)])
}

fn as_xml(
    error: &S3Error,
    refusal: Option<Refusal>,
    request: &Parts,
    (bucket, key): (&str, &str),
) -> Reply {
    let document =
        Document::default().text("Code", error.code().as_str()).text_if("Message", error.message());
    // A name that XML cannot carry is left out, since a client could then not even read the code.
    let name = |text| Some(quotable(text)).filter(|text| text.chars().all(xml_carries));
    let range = head::header(&request.headers, "range").ok().flatten();
    let document = match refusal {
        // It may be the source that is missing.
        _ if request.headers.contains_key(COPY_SOURCE) => document,
        Some(Refusal::NoSuchKey | Refusal::NoSuchVersion | Refusal::DeleteMarker { .. }) => {
            document.text_if("Key", name(key))
        }
        Some(Refusal::NoSuchBucket | Refusal::BucketNotEmpty | Refusal::BucketExists) => {
            document.text_if("BucketName", name(bucket))
        }
        // Clients that download in ranges recognise an empty object by this.
        Some(Refusal::BadRange { size }) => {
            document.text_if("RangeRequested", range.and_then(name)).text("ActualObjectSize", size)
        }
        _ => document,
    };
    document.text_if("RequestId", error.request_id()).error()
}

fn as_sts(error: &S3Error) -> Reply {
    let is_ours = error.status_code().is_none_or(|status| status.is_server_error());
    let fields = Document::default()
        .text("Type", if is_ours { "Receiver" } else { "Sender" })
        .text("Code", error.code().as_str())
        .text_if("Message", error.message());
    let document = Document::default().each("Error", [fields]);
    document.text_if("RequestId", error.request_id()).reply_in(STS_NAMESPACE, "ErrorResponse")
}

fn as_json(error: &S3Error, refusal: Option<Refusal>) -> Reply {
    let mut body = json!({ "code": error.code().as_str(), "message": error.message() });
    if let Some(Refusal::Trimmed { oldest }) = refusal {
        body["oldest"] = oldest.0.into();
    }
    if let Some(Refusal::Renumbered { position }) = refusal {
        body["position"] = position.0.into();
    }
    reply::json(&body)
}
