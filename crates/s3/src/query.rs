//! A request's query string, decoded once.

use std::borrow::Cow;
use std::str::FromStr;

use hyper::Uri;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str};
use s3s::{S3Result, s3_error};

use crate::auth::sigv4;

/// What S3 escapes in a parameter.
pub const ESCAPED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
/// What S3 escapes in a path or a listed key.
pub const ESCAPED_IN_PATH: &AsciiSet = &ESCAPED.remove(b'/');

/// Parameters by name, each name once.
pub struct Query<'a>(Vec<(Cow<'a, str>, Cow<'a, str>)>);

impl<'a> Query<'a> {
    pub fn parse(uri: &'a Uri) -> S3Result<Query<'a>> {
        let raw = uri.query().unwrap_or_default();
        decode(raw)?;
        let mut pairs: Vec<_> = form_urlencoded::parse(raw.as_bytes()).collect();
        pairs.sort();
        match pairs.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            Some(pair) => Err(s3_error!(InvalidArgument, "{:?} is given twice", pair[0].0)),
            None => Ok(Query(pairs)),
        }
    }

    /// Names and values, sorted by name.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(name, value)| (&**name, &**value))
    }

    pub fn get(&self, wanted: &str) -> Option<&str> {
        self.iter().find(|(name, _)| *name == wanted).map(|(_, value)| value)
    }

    pub fn has(&self, name: &str) -> bool {
        self.get(name).is_some()
    }

    /// A parameter that is none of `known`, nor one that any request may have. Some SDKs repeat the
    /// operation's name in `x-id`.
    pub fn beyond(&self, known: &[&str]) -> Option<&str> {
        let mut names = self.iter().map(|(name, _)| name);
        names.find(|n| *n != "x-id" && !known.contains(n) && !sigv4::PARAMETERS.contains(n))
    }

    pub fn parsed<T: FromStr>(&self, name: &str) -> S3Result<Option<T>> {
        let invalid = |value| s3_error!(InvalidArgument, "{value:?} is not a valid {name}");
        self.get(name).map(|value| value.parse().map_err(|_| invalid(value))).transpose()
    }
}

/// Undoes percent-encoding.
pub fn decode(raw: &str) -> S3Result<Cow<'_, str>> {
    percent_decode_str(raw).decode_utf8().map_err(|_| s3_error!(InvalidURI, "the URI is not UTF-8"))
}
