//! Reading single facts from a request's head: its method, its path, or one header.

use hyper::header::{CONTENT_TYPE, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method};
use s3s::{S3Result, s3_error};

/// The bucket name under which our own routes live.
pub const RESERVED: &str = "shardwright";
/// Temporary credentials have this header. Some clients send it empty with any other key.
pub const SESSION_TOKEN: &str = "x-amz-security-token";
/// What our own begin with.
pub const SESSION_TOKEN_PREFIX: &str = "sws_";
/// The headers that are read here, and whose values are lists.
const LISTS: &[&str] = &[
    "access-control-request-headers",
    "cache-control",
    "content-encoding",
    "content-language",
    "if-match",
    "if-none-match",
    "prefer",
    "x-amz-copy-source-if-match",
    "x-amz-copy-source-if-none-match",
    "x-amz-object-attributes",
    "x-amz-trailer",
];
/// HTTP's headers that are read or stored here, and have one value.
const SINGLES: &[&str] = &[
    "content-disposition",
    "content-md5",
    "content-range",
    "content-type",
    "expires",
    "host",
    "if-modified-since",
    "if-range",
    "if-unmodified-since",
    "origin",
    "range",
];

/// Whether a request is a GET or a HEAD.
pub fn reads(head: &Parts) -> bool {
    matches!(head.method, Method::GET | Method::HEAD)
}

pub fn is_form(headers: &HeaderMap) -> bool {
    let mut types = headers.get_all(CONTENT_TYPE).iter();
    types.any(|given| given.as_bytes().to_ascii_lowercase().starts_with(b"multipart/form-data"))
}

/// Whether a request for this decoded path is for STS.
pub fn is_sts(head: &Parts, path: &str) -> bool {
    head.method == Method::POST && path == "/"
}

/// The bucket and the key in a path. Either may be empty.
pub fn split(path: &str) -> (&str, &str) {
    let path = path.strip_prefix('/').unwrap_or(path);
    path.split_once('/').unwrap_or((path, ""))
}

/// A header that must be text, and may be repeated only with the same value. `name` is in lower case.
///
/// A request has a handful of headers, and we look up about twenty, most of them absent. Comparing
/// names costs far less than having the map parse and hash each.
pub fn header<'a>(headers: &'a HeaderMap, name: &str) -> S3Result<Option<&'a str>> {
    let Some(found) = headers.keys().find(|known| known.as_str() == name) else { return Ok(None) };
    let mut values = headers.get_all(found).iter();
    match values.next().map(HeaderValue::to_str) {
        Some(Ok(text)) if values.all(|value| value == text) => Ok(Some(text)),
        _ => Err(s3_error!(InvalidArgument, "the header {name} must have one value, in ASCII")),
    }
}

/// About how much memory a head takes, with its query parsed.
pub fn parsed_bytes(head: &Parts) -> usize {
    const ENTRY_BYTES: usize = 128;
    let target = head.uri.path_and_query().map_or("", |target| target.as_str());
    let headers = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
    let entries = head.headers.len() + target.matches('&').count();
    target.len() + headers.sum::<usize>() + entries * ENTRY_BYTES
}

/// Whether a header that is a list has this word, in any case.
pub fn says(headers: &HeaderMap, name: HeaderName, word: &str) -> bool {
    let lines = headers.get_all(name).into_iter();
    let mut words = lines.flat_map(|line| line.as_bytes().split(|&byte| byte == b','));
    words.any(|given| given.trim_ascii().eq_ignore_ascii_case(word.as_bytes()))
}

pub fn is_list(name: &str) -> bool {
    LISTS.contains(&name) || name.starts_with("x-amz-meta-")
}

/// Joins the lines of each header that is a list with commas, which to HTTP and to a signature means
/// the same. S3 does that to metadata too.
pub fn join_lists(headers: &mut HeaderMap) {
    if headers.len() == headers.keys_len() {
        return;
    }
    for name in Vec::from_iter(headers.keys().filter(|name| is_list(name.as_str())).cloned()) {
        let lines = Vec::from_iter(headers.get_all(&name).iter().map(HeaderValue::as_bytes));
        let joined = lines.join(&b',').try_into().expect("each line is a valid value");
        headers.insert(name, joined);
    }
}

/// Refuses a header that has one value, if its lines differ. The lists must have been joined. A header
/// that is not known here may be a list, and is ignored.
pub fn check_singles(headers: &HeaderMap) -> S3Result<()> {
    if headers.len() == headers.keys_len() {
        return Ok(());
    }
    let is_single = |name: &str| {
        SINGLES.contains(&name) || name.starts_with("x-amz-") || name.starts_with("x-shardwright-")
    };
    match headers.iter().find(|(name, line)| is_single(name.as_str()) && headers[*name] != line) {
        Some((name, _)) => Err(s3_error!(InvalidArgument, "the header {name} must have one value")),
        None => Ok(()),
    }
}

/// What `Authorization` gives under a scheme such as `bearer`.
pub fn credentials<'a>(headers: &'a HeaderMap, scheme: &str) -> Option<&'a str> {
    let (given, rest) = header(headers, "authorization").ok()??.split_once(' ')?;
    given.eq_ignore_ascii_case(scheme).then(|| rest.trim())
}
