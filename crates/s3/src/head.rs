//! Reading single facts from a request's head: its method, its path, or one header.

use hyper::http::request::Parts;
use hyper::{HeaderMap, Method};
use s3s::{S3Result, s3_error};

/// The bucket name under which our own routes live.
pub const RESERVED: &str = "shardwright";

/// Whether a request is a GET or a HEAD.
pub fn reads(head: &Parts) -> bool {
    matches!(head.method, Method::GET | Method::HEAD)
}

/// The bucket and the key in a path. Either may be empty.
pub fn split(path: &str) -> (&str, &str) {
    let path = path.strip_prefix('/').unwrap_or(path);
    path.split_once('/').unwrap_or((path, ""))
}

/// A header that must be text and may appear once. `name` is in lower case.
///
/// A request has a handful of headers, and we look up about twenty, most of them absent. Comparing
/// names costs far less than having the map parse and hash each.
pub fn header<'a>(headers: &'a HeaderMap, name: &str) -> S3Result<Option<&'a str>> {
    let Some(found) = headers.keys().find(|known| known.as_str() == name) else { return Ok(None) };
    let mut values = headers.get_all(found).iter();
    match (values.next().map(|value| value.to_str()), values.next()) {
        (Some(Ok(value)), None) => Ok(Some(value)),
        _ => Err(s3_error!(InvalidArgument, "the header {name} must be ASCII and appear once")),
    }
}

/// What `Authorization` gives under a scheme such as `bearer`.
pub fn credentials<'a>(headers: &'a HeaderMap, scheme: &str) -> Option<&'a str> {
    let (given, rest) = header(headers, "authorization").ok()??.split_once(' ')?;
    given.eq_ignore_ascii_case(scheme).then(|| rest.trim())
}
