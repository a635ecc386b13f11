//! Virtual hosts: `BUCKET.DOMAIN/KEY` is another way to write `DOMAIN/BUCKET/KEY`.
//!
//! Such a request is rewritten as it arrives, so that only its signature need know. The two forms
//! differ in one way: to a browser, a virtual host is an origin of its own.

use hyper::HeaderMap;
use hyper::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE, HOST, HeaderValue};
use hyper::http::request::Parts;
use s3s::path::check_bucket_name;
use s3s::{S3Result, s3_error};

use super::head::RESERVED;

/// The content security policy of a stored page: its scripts run, but it belongs to no origin.
const SANDBOX: &str = "sandbox allow-scripts allow-forms allow-popups allow-modals allow-downloads";

/// How many bytes at the start of a request's path came from its host.
#[derive(Clone, Copy)]
struct Inserted(usize);

/// Moves the bucket, if the host names one, to the start of the path.
pub fn rewrite(head: &mut Parts, domains: &[String]) -> S3Result<()> {
    let Some(bucket) = bucket_of(&head.headers, domains) else { return Ok(()) };
    let bucket = bucket.to_ascii_lowercase();
    if bucket == RESERVED {
        return Ok(());
    }
    if !check_bucket_name(&bucket) {
        return Err(s3_error!(InvalidBucketName, "the host does not begin with a bucket's name"));
    }
    let target = head.uri.path_and_query().map(|target| target.as_str());
    let uri = target.filter(|target| target.starts_with('/'));
    let uri = uri.and_then(|target| format!("/{bucket}{target}").parse().ok());
    head.uri = uri.ok_or_else(|| s3_error!(InvalidURI, "the path must be /KEY"))?;
    head.extensions.insert(Inserted(1 + bucket.len()));
    Ok(())
}

/// The bucket that a request's host names, if any.
pub fn bucket_of<'a>(headers: &'a HeaderMap, domains: &[String]) -> Option<&'a str> {
    bucket_in(headers.get(HOST)?.to_str().ok()?, domains)
}

/// A request's path, decoded or not, as its client sent it.
pub fn as_sent<'a>(head: &Parts, path: &'a str) -> &'a str {
    head.extensions.get().map_or(path, |&Inserted(bytes)| &path[bytes..])
}

/// Sandboxes an answer that a browser might run as a page. Outside a virtual host it would share
/// its origin with the status page, so its scripts could read the cluster's status as the visitor.
pub fn sandbox(request: &Parts, answer: &mut HeaderMap) {
    let is_inert = answer.get_all(CONTENT_TYPE).iter().all(|kind| is_inert(kind.as_bytes()));
    if !is_inert && request.extensions.get::<Inserted>().is_none() {
        answer.insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static(SANDBOX));
    }
}

/// Whether no browser would run this media type as a page. A type that does not parse is not inert,
/// since browsers then guess. Inert types get no sandbox because it would disable the browser's own
/// viewers.
fn is_inert(kind: &[u8]) -> bool {
    let is_plain = |subtype: &[u8]| {
        !subtype.is_empty()
            && subtype.iter().all(|b| b.is_ascii_alphanumeric() || b"-.".contains(b))
    };
    let mut media = [&b"video/"[..], b"audio/", b"image/"].into_iter();
    matches!(
        kind,
        b"application/octet-stream" | b"application/pdf" | b"application/vnd.apple.mpegurl"
    ) || media.any(|start| kind.strip_prefix(start).is_some_and(is_plain))
}

/// What precedes the longest domain that the host is in.
fn bucket_in<'a>(host: &'a str, domains: &[String]) -> Option<&'a str> {
    let host = host.rsplit_once(':').map_or(host, |(name, _port)| name);
    // A fully qualified name. Otherwise the start of its keys would be taken for a bucket.
    let host = host.strip_suffix('.').unwrap_or(host);
    let before = |domain: &String| {
        let (before, end) = host.split_at_checked(host.len().checked_sub(domain.len())?)?;
        let is_whole_labels = before.is_empty() || before.ends_with('.');
        (is_whole_labels && end.eq_ignore_ascii_case(domain)).then_some(before)
    };
    domains.iter().filter_map(before).min_by_key(|before| before.len())?.strip_suffix('.')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_domain_decides() {
        let domains = ["example.com", "s3.example.com"].map(String::from);
        for (host, bucket) in [
            ("live.example.com", Some("live")),
            ("a.b.S3.Example.com:9000", Some("a.b")),
            ("s3.example.com", None),
            ("example.com:9000", None),
            ("live.notexample.com", None),
            ("[::1]:9000", None),
        ] {
            assert_eq!(bucket_in(host, &domains), bucket, "{host}");
        }
    }
}
