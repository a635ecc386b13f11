//! Headers that a presigner has moved ("hoisted") into the query, so that whoever uses the URL need
//! not send them.
//!
//! They are made into headers again as the request arrives, before it is authorised. So a
//! `x-amz-copy-source` in the query is judged exactly as one in a header is.

use base64_simd::STANDARD as BASE64;
use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};
use hyper::http::request::Parts;
use s3s::{S3Result, s3_error};

use super::query;
use crate::body::checksum::Algorithm;

/// The most headers in a query. This bounds the work that an unauthenticated request can cause.
const MAX_HOISTED: usize = 100;

/// The headers that were in a request's query.
#[derive(Clone)]
struct Hoisted(HeaderMap);

/// Adds the `x-amz-*` parameters of the query to the headers.
pub fn restore(head: &mut Parts) -> S3Result<()> {
    let Some(raw) = head.uri.query() else { return Ok(()) };
    let mut hoisted = HeaderMap::new();
    for (name, value) in form_urlencoded::parse(raw.as_bytes()) {
        if !query::is_header(&name) {
            continue;
        }
        let (Ok(header), Ok(value)) =
            (HeaderName::try_from(&*name), HeaderValue::from_bytes(value.as_bytes()))
        else {
            return Err(s3_error!(InvalidArgument, "{name:?} is not valid as a header"));
        };
        if is_placeholder(&header, &value) {
            continue;
        }
        if head.headers.get_all(&header).iter().any(|sent| *sent != value) {
            return Err(s3_error!(InvalidArgument, "the query and a header differ on {header}"));
        }
        if hoisted.len() == MAX_HOISTED {
            return Err(s3_error!(InvalidArgument, "the query has over {MAX_HOISTED} headers"));
        }
        head.headers.insert(&header, value.clone());
        hoisted.insert(header, value);
    }
    if !hoisted.is_empty() {
        head.extensions.insert(Hoisted(hoisted));
    }
    Ok(())
}

/// Whether a header was in the query, where any signature covers it.
pub fn contains(head: &Parts, name: &str) -> bool {
    head.extensions.get().is_some_and(|Hoisted(headers)| headers.contains_key(name))
}

/// The JavaScript SDK presigns a PUT without its body, and by default adds the checksum of that
/// empty body to the URL. S3 takes any body at such a URL, so this one value must not be enforced.
///
/// That goes only for a CRC or an xxHash, which never keeps a URL's holder from choosing the body. The
/// others are meant to.
fn is_placeholder(name: &HeaderName, value: &HeaderValue) -> bool {
    Algorithm::all()
        .filter(|it| it.header() == name && !it.is_cryptographic())
        .any(|it| *value == BASE64.encode_to_string(it.digest(&[])))
}
