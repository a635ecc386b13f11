//! Conditional headers and ranges (RFC 9110, sections 13 and 14).
//!
//! A write's condition is only parsed here; the state machine evaluates it when it applies the
//! write. A read's conditions are evaluated here, against the same version that is returned.

use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use hyper::HeaderMap;
use s3s::{S3Result, s3_error};
use shardwright_api::{
    Condition, Etag, ExpectedFields, Info, LEASE_HEADER, Refusal, Span, parse_upload_id,
};

use crate::reply;
use crate::reply::error::from_service;
use crate::request::date;
use crate::request::head::header;

/// The most entity tags in a write's condition. They go into its Raft record, so they are bounded.
const MAX_TAGS: usize = 16;

pub fn of_write(headers: &HeaderMap) -> S3Result<Condition> {
    let of_tags = of_tags(header(headers, "if-match")?, header(headers, "if-none-match")?)?;
    match header(headers, LEASE_HEADER)?.map(parse_upload_id) {
        None => Ok(of_tags),
        Some(Some(upload)) if of_tags == Condition::Always => Ok(Condition::Leased(upload)),
        Some(_) => Err(s3_error!(
            InvalidArgument,
            "{LEASE_HEADER} takes an upload's id, and goes with no other condition"
        )),
    }
}

pub fn of_tags(if_match: Option<&str>, if_none_match: Option<&str>) -> S3Result<Condition> {
    match (if_match, if_none_match) {
        (None, None) => Ok(Condition::Always),
        (None, Some("*")) => Ok(Condition::Absent),
        (Some("*"), None) => Ok(Condition::Present),
        (Some(list), None) if tags(list).count() <= MAX_TAGS => {
            Ok(Condition::Matches(tags(list).filter_map(parse_tag).collect()))
        }
        (None, Some(list)) if tags(list).count() <= MAX_TAGS => {
            let strong = tags(list).map(|tag| tag.trim_start_matches("W/"));
            // A tag that matches nothing lets the write overwrite, so it must not be a mistake.
            if !strong.clone().all(|tag| parse_tag(tag).is_some() || is_foreign_tag(tag)) {
                return Err(s3_error!(InvalidArgument, "If-None-Match takes * or entity tags"));
            }
            Ok(Condition::Differs(strong.filter_map(parse_tag).collect()))
        }
        _ => Err(s3_error!(
            NotImplemented,
            "a write takes either If-Match or If-None-Match, with up to {MAX_TAGS} tags"
        )),
    }
}

pub fn of_delete(headers: &HeaderMap) -> S3Result<Condition> {
    let size = header(headers, "x-amz-if-match-size")?.map(str::parse).transpose();
    let modified = header(headers, "x-amz-if-match-last-modified-time")?;
    match (size, modified.map(|text| date::parse(text).ok_or(())).transpose()) {
        (Ok(size), Ok(modified)) => narrowed(of_write(headers)?, size, modified),
        _ => Err(s3_error!(InvalidArgument, "the size or the time to match is not valid")),
    }
}

/// Adds the size and the time that a delete may demand of its value.
pub fn narrowed(
    condition: Condition,
    size: Option<u64>,
    modified: Option<SystemTime>,
) -> S3Result<Condition> {
    let tags = match condition {
        _ if size.is_none() && modified.is_none() => return Ok(condition),
        Condition::Always => None,
        Condition::Matches(tags) => Some(tags),
        _ => {
            return Err(s3_error!(
                NotImplemented,
                "only a tag to match goes with a size or a time"
            ));
        }
    };
    let seconds = |time: SystemTime| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    Ok(Condition::MatchesFields(Box::new(ExpectedFields {
        tags,
        size,
        modified_s: modified.map(seconds),
    })))
}

/// Whether a delete succeeds if its key does not exist. As in S3, one that names only a size or a
/// time does. One that names a tag fails, so that only one of several racing deletes succeeds.
pub fn allows_missing_key(condition: &Condition) -> bool {
    matches!(condition, Condition::MatchesFields(expected) if expected.tags.is_none())
}

/// The conditions and the range of a GET or HEAD.
pub struct Read<'a> {
    if_match: Option<&'a str>,
    if_none_match: Option<&'a str>,
    if_modified_since: Option<SystemTime>,
    if_unmodified_since: Option<SystemTime>,
    if_range: Option<&'a str>,
    pub span: Option<Span>,
}

impl<'a> Read<'a> {
    /// As HTTP requires, a date or a range that makes no sense counts as absent.
    pub fn of(headers: &'a HeaderMap) -> S3Result<Read<'a>> {
        Ok(Read {
            if_match: header(headers, "if-match")?,
            if_none_match: header(headers, "if-none-match")?,
            if_modified_since: header(headers, "if-modified-since")?.and_then(date::parse),
            if_unmodified_since: header(headers, "if-unmodified-since")?.and_then(date::parse),
            if_range: header(headers, "if-range")?,
            span: header(headers, "range")?.and_then(parse_span),
        })
    }

    /// Whether the client has this version already. Fails if it demanded another.
    pub fn is_cached(&self, info: &Info) -> S3Result<bool> {
        let modified = reply::time(info.modified.later_ms());
        let is_unchanged = |since| modified < since || modified == since && info.owns_its_second();
        let matches = |tag: &str| tag == "*" || parse_tag(tag) == Some(info.attributes.etag);
        let acceptable = match self.if_match {
            Some(list) => tags(list).any(matches),
            None => self.if_unmodified_since.is_none_or(is_unchanged),
        };
        if !acceptable {
            return Err(from_service(Refusal::ConditionFailed.into()));
        }
        Ok(match self.if_none_match {
            Some(list) => tags(list).any(|tag| matches(tag.trim_start_matches("W/"))),
            None => self.if_modified_since.is_some_and(is_unchanged),
        })
    }

    /// The part of this version to send, or `None` for all of it. A date in `If-Range` never
    /// matches, since a key can be written twice within a second.
    pub fn range_of(&self, info: &Info) -> S3Result<Option<Range<u64>>> {
        let same = self.if_range.is_none_or(|tag| parse_tag(tag) == Some(info.attributes.etag));
        // The last bytes of an empty value are all of it, and HTTP has no empty range.
        let is_all = |span: &Span| info.size == 0 && matches!(span, Span::Suffix { length: 1.. });
        let range =
            self.span.filter(|span| same && !is_all(span)).map(|span| span.within(info.size));
        range.transpose().map_err(|refusal| from_service(refusal.into()))
    }

    /// The bytes of this version that the answer will carry. A 304 or an error carries none.
    pub fn select(&self, info: &Info) -> Range<u64> {
        match (self.is_cached(info), self.range_of(info)) {
            (Ok(false), Ok(range)) => range.unwrap_or(0..info.size),
            _ => 0..0,
        }
    }
}

fn tags(list: &str) -> impl Iterator<Item = &str> + Clone {
    list.split(',').map(str::trim)
}

/// Whether this could be some other store's tag, which S3 also takes without its quotes. `""` and
/// `"*"` are taken for mistakes of quoting, and `true` for a mistake about the header.
fn is_foreign_tag(tag: &str) -> bool {
    let inner = tag.strip_prefix('"').and_then(|tag| tag.strip_suffix('"')).unwrap_or(tag);
    !inner.is_empty() && !inner.contains(['"', '*', ' ', '\\']) && !tag.eq_ignore_ascii_case("true")
}

/// `None` for a tag that is weak or not one of ours, which matches nothing.
pub fn parse_tag(tag: &str) -> Option<Etag> {
    let tag = tag.trim_matches('"');
    let (md5, parts) = match tag.split_once('-') {
        Some((md5, parts)) => (md5, parts.parse().ok().filter(|&parts| parts > 0)?),
        None => (tag, 0),
    };
    Some(Etag { md5: hex_simd::decode_to_vec(md5).ok()?.try_into().ok()?, parts })
}

fn parse_span(range: &str) -> Option<Span> {
    let number = |text: &str| match text.parse::<u64>() {
        Err(_) if !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit()) => Some(u64::MAX),
        parsed => parsed.ok(),
    };
    match range.strip_prefix("bytes=")?.split_once('-')? {
        ("", length) => Some(Span::Suffix { length: number(length)? }),
        (first, "") => Some(Span::From { first: number(first)?, last: None }),
        (first, last) => {
            let first = number(first)?;
            let last = number(last)?;
            (first <= last).then_some(Span::From { first, last: Some(last) })
        }
    }
}
