//! How a client that cannot sign presents a token: as a bearer token, or as the password of Basic
//! authentication. An encoder that can set no header makes the latter from `http://user:TOKEN@host/`.

use std::borrow::Cow;

use hyper::header::{AUTHORIZATION, EXPECT, HeaderValue, TRANSFER_ENCODING, WWW_AUTHENTICATE};
use hyper::http::request::Parts;
use hyper::{HeaderMap, StatusCode};

use crate::reply::Reply;
use crate::request::credentials;

/// The token that a request presents, genuine or not.
pub fn presented(headers: &HeaderMap) -> Option<Cow<'_, str>> {
    credentials(headers, "bearer").map(Cow::from).or_else(|| password(headers).map(Cow::from))
}

/// The password of Basic authentication. The user's name means nothing.
pub fn password(headers: &HeaderMap) -> Option<String> {
    let pair = base64_simd::STANDARD.decode_to_vec(credentials(headers, "basic")?).ok()?;
    Some(String::from_utf8(pair).ok()?.split_once(':')?.1.to_owned())
}

/// Turns a 403 into a 401 if its client may have a password that it sends only when challenged.
///
/// ffmpeg is such a client. It begins each write without the password, as a chunked request with
/// `Expect: 100-continue`, and gives up at a 403. S3 clients must still get S3's 403. They differ in
/// that they state a body's length or `x-amz-content-sha256`. A browser cannot send `Expect`, so no
/// viewer is ever asked for a password.
pub fn challenge(head: &Parts, reply: &mut Reply) {
    let has = |name: &str| head.headers.contains_key(name);
    if reply.status() == StatusCode::FORBIDDEN
        && has(EXPECT.as_str())
        && has(TRANSFER_ENCODING.as_str())
        && !has(AUTHORIZATION.as_str())
        && !has("x-amz-content-sha256")
        && head.uri.query().is_none()
    {
        *reply.status_mut() = StatusCode::UNAUTHORIZED;
        let scheme = HeaderValue::from_static("Basic realm=\"Shardwright token\"");
        reply.headers_mut().insert(WWW_AUTHENTICATE, scheme);
    }
}
