//! Lifecycle rules, as S3 writes them. Only expiry by prefix, suffix, tags and age is understood.
//!
//! S3 counts in days, but live video expires in seconds. So in a rule whose ID starts with
//! `seconds:`, the numbers of days are seconds. Any S3 client can write such a rule and read it
//! back. A store that does not know the convention only keeps objects longer.

use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use hyper::HeaderMap;
use hyper::header::LAST_MODIFIED;
use md5_many::Md5State;
use percent_encoding::utf8_percent_encode;
use s3s::dto::{
    AbortIncompleteMultipartUpload, ExpirationStatus, LifecycleExpiration,
    LifecycleRuleAndOperator, LifecycleRuleFilter, NoncurrentVersionExpiration,
    TransitionDefaultMinimumObjectSize as MinimumSize, {self},
};
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{BucketConfig, Etag, LifecycleRule, Lifetime, NoncurrentRule, Present, Tags};
use time::{OffsetDateTime, Time, UtcOffset};

use crate::object::tags;
use crate::reply;
use crate::request::date;
use crate::request::query::ESCAPED;

const IN_SECONDS: &str = "seconds:";
const MAX_RULES: usize = 1000;
const MAX_ID_BYTES: usize = 255;

/// Adds `x-amz-expiration` to an answer about an object that will expire. An answer without
/// `Last-Modified` is to the PUT itself, so the object's age counts from now.
pub fn announce(
    config: &BucketConfig,
    (key, tags): (&str, &Tags),
    now: Present,
    answer: &mut HeaderMap,
) {
    if config.rules_for(key).next().is_none() {
        return;
    }
    let modified = answer.get(LAST_MODIFIED).and_then(|date| date.to_str().ok());
    let modified = modified.and_then(date::parse);
    let now = || Some(reply::time(now.known().ok()?.earliest_ms));
    let Some(modified) = modified.or_else(now) else { return };
    let since_1970 = modified.duration_since(UNIX_EPOCH);
    let modified_ms = since_1970.unwrap_or_default().as_millis() as u64;
    if let Some((end_ms, rule)) = config.expiry_with(tags, key, modified_ms) {
        let date = date::format(reply::time(end_ms));
        let id = utf8_percent_encode(&rule.id, ESCAPED);
        let text = format!("expiry-date=\"{date}\", rule-id=\"{id}\"");
        answer.insert("x-amz-expiration", reply::text(text));
    }
}

/// Names these rules in the condition of a write that replaces them.
pub fn etag(rules: &[LifecycleRule]) -> Etag {
    let mut md5 = Md5State::new();
    md5.update(&postcard::to_stdvec(rules).expect("a vector has room"));
    Etag { md5: md5.finalize(), parts: 0 }
}

pub fn minimum_size(varies_by_class: bool) -> MinimumSize {
    MinimumSize::from_static(match varies_by_class {
        true => MinimumSize::VARIES_BY_STORAGE_CLASS,
        false => MinimumSize::ALL_STORAGE_CLASSES_128K,
    })
}

/// The reverse of [`minimum_size`].
pub fn varies_by_class(size: Option<MinimumSize>) -> S3Result<bool> {
    let Some(size) = size else { return Ok(false) };
    let found = [false, true].into_iter().find(|&varies| minimum_size(varies) == size);
    found.ok_or_else(|| s3_error!(InvalidRequest, "that is no minimum size for transitions"))
}

pub fn from_xml(rules: Vec<dto::LifecycleRule>) -> S3Result<Vec<LifecycleRule>> {
    if !(1..=MAX_RULES).contains(&rules.len()) {
        return Err(s3_error!(MalformedXML, "there must be 1 to {MAX_RULES} rules"));
    }
    let rules: Vec<_> = rules.into_iter().zip(1..).map(rule_from_xml).collect::<S3Result<_>>()?;
    let mut ids = BTreeSet::new();
    if let Some(rule) = rules.iter().find(|r| r.id.len() > MAX_ID_BYTES || !ids.insert(&r.id)) {
        return Err(s3_error!(InvalidArgument, "the ID {:?} is too long, or used twice", rule.id));
    }
    Ok(rules)
}

fn rule_from_xml((rule, number): (dto::LifecycleRule, u32)) -> S3Result<LifecycleRule> {
    if rule.transitions.is_some() || rule.noncurrent_version_transitions.is_some() {
        return Err(unsupported("transitions"));
    }
    let id = rule.id.filter(|id| !id.is_empty()).unwrap_or_else(|| format!("rule-{number}"));
    let is_enabled = match rule.status.as_str() {
        ExpirationStatus::ENABLED => true,
        ExpirationStatus::DISABLED => false,
        _ => return Err(s3_error!(MalformedXML, "a rule's Status is Enabled or Disabled")),
    };
    let has_bare_prefix = rule.prefix.is_some();
    let (prefix, tags) = match (rule.prefix, rule.filter) {
        (Some(prefix), None) => (prefix, Tags::new()),
        (None, Some(filter)) => filter_from_xml(filter)?,
        _ => return Err(s3_error!(MalformedXML, "a rule has either a Filter or a Prefix")),
    };
    let noncurrent =
        rule.noncurrent_version_expiration.map(|it| noncurrent_of(&id, it)).transpose()?;
    let (objects, markers) = match rule.expiration {
        None => (None, None),
        Some(LifecycleExpiration {
            days: None,
            date: None,
            expired_object_delete_marker: Some(is_on),
        }) => {
            // They go at the next midnight, unless the rule counts in seconds.
            let seconds = noncurrent.map_or(Lifetime::Seconds(1), |it| it.lifetime);
            let lifetime = if id.starts_with(IN_SECONDS) { seconds } else { Lifetime::Days(0) };
            (None, is_on.then_some(lifetime))
        }
        // Unless the rule states it, the voters leave a short lifetime's markers until midnight.
        Some(expiration) => {
            let lifetime = lifetime_of(&id, expiration)?;
            let is_short = matches!(lifetime, Lifetime::Seconds(..86_400));
            (Some(lifetime), (is_short && tags.is_empty()).then_some(lifetime))
        }
    };
    let uploads = rule.abort_incomplete_multipart_upload;
    let uploads = uploads.map(|abort| age(&id, abort.days_after_initiation)).transpose()?;
    if objects.or(uploads).or(markers).is_none() && noncurrent.is_none() {
        return Err(s3_error!(InvalidRequest, "the rule {id:?} does nothing"));
    }
    if !tags.is_empty() && uploads.or(markers).is_some() {
        return Err(s3_error!(
            InvalidRequest,
            "a rule with tags cannot abort uploads or expire markers"
        ));
    }
    let suffix = LifecycleRule::suffix_in(&id);
    if id.contains(LifecycleRule::SUFFIX_MARK) && (suffix.is_empty() || uploads.is_some()) {
        return Err(s3_error!(
            InvalidRequest,
            "a suffix must not be empty, and its rule can only expire objects"
        ));
    }
    Ok(LifecycleRule {
        id,
        prefix,
        has_bare_prefix,
        is_enabled,
        objects,
        uploads,
        noncurrent,
        markers,
        tags,
    })
}

fn noncurrent_of(id: &str, rule: NoncurrentVersionExpiration) -> S3Result<NoncurrentRule> {
    match rule.newer_noncurrent_versions.unwrap_or(0) {
        newer @ 0..=100 => {
            Ok(NoncurrentRule { lifetime: age(id, rule.noncurrent_days)?, newer: newer as u8 })
        }
        _ => Err(s3_error!(InvalidArgument, "NewerNoncurrentVersions may be up to 100")),
    }
}

fn filter_from_xml(filter: LifecycleRuleFilter) -> S3Result<(String, Tags)> {
    let LifecycleRuleFilter { prefix, and, tag, object_size_greater_than, object_size_less_than } =
        filter;
    let sizes =
        and.as_ref().and_then(|and| and.object_size_greater_than.or(and.object_size_less_than));
    if object_size_greater_than.or(object_size_less_than).or(sizes).is_some() {
        return Err(unsupported("sizes in a filter"));
    }
    let (prefix, tags) = match (prefix, tag, and) {
        (prefix, None, None) => (prefix, None),
        (None, Some(tag), None) => (None, Some(vec![tag])),
        (None, None, Some(and)) => (and.prefix, and.tags),
        _ => return Err(s3_error!(MalformedXML, "a Filter joins several conditions with And")),
    };
    Ok((
        prefix.unwrap_or_default(),
        tags::from_xml(tags.unwrap_or_default(), tags::MOST_ON_OBJECT)?,
    ))
}

fn filter_to_xml(rule: &LifecycleRule) -> LifecycleRuleFilter {
    let (mut filter, mut tags) = (LifecycleRuleFilter::default(), tags::to_xml(&rule.tags));
    match (Some(rule.prefix.clone()).filter(|it| !it.is_empty()), tags.len()) {
        (_, 0) => filter.prefix = Some(rule.prefix.clone()),
        (None, 1) => filter.tag = tags.pop(),
        (prefix, _) => {
            filter.and =
                Some(LifecycleRuleAndOperator { prefix, tags: Some(tags), ..Default::default() });
        }
    }
    filter
}

fn lifetime_of(id: &str, expiration: LifecycleExpiration) -> S3Result<Lifetime> {
    if expiration.expired_object_delete_marker == Some(true) {
        return Err(s3_error!(
            MalformedXML,
            "ExpiredObjectDeleteMarker goes with no Days and no Date"
        ));
    }
    match (expiration.days, expiration.date.map(OffsetDateTime::from)) {
        (days, None) => age(id, days),
        (None, Some(date)) => {
            let is_midnight =
                date.checked_to_offset(UtcOffset::UTC).is_some_and(|t| t.time() == Time::MIDNIGHT);
            match u64::try_from(date.unix_timestamp()) {
                Ok(seconds) if is_midnight => Ok(Lifetime::Until(seconds * 1000)),
                _ => Err(s3_error!(InvalidArgument, "a Date is a midnight in UTC, since 1970")),
            }
        }
        _ => Err(s3_error!(MalformedXML, "an Expiration has either Days or a Date")),
    }
}

fn age(id: &str, days: Option<i32>) -> S3Result<Lifetime> {
    match days {
        Some(count @ 1..) if id.starts_with(IN_SECONDS) => Ok(Lifetime::Seconds(count as u32)),
        Some(count @ 1..) => Ok(Lifetime::Days(count as u32)),
        _ => Err(s3_error!(InvalidArgument, "an age must be 1 or more")),
    }
}

fn unsupported(what: &str) -> S3Error {
    s3_error!(NotImplemented, "lifecycle rules do not support {what}")
}

pub fn to_xml(rule: &LifecycleRule) -> dto::LifecycleRule {
    let split = |lifetime| match lifetime {
        Lifetime::Days(count) | Lifetime::Seconds(count) => (count.try_into().ok(), None),
        Lifetime::Until(end_ms) => (None, Some(reply::time(end_ms).into())),
    };
    let status =
        if rule.is_enabled { ExpirationStatus::ENABLED } else { ExpirationStatus::DISABLED };
    dto::LifecycleRule {
        id: Some(rule.id.clone()),
        status: ExpirationStatus::from_static(status),
        prefix: rule.has_bare_prefix.then(|| rule.prefix.clone()),
        filter: (!rule.has_bare_prefix).then(|| filter_to_xml(rule)),
        expiration: (rule.objects.map(split))
            .map(|(days, date)| LifecycleExpiration { days, date, ..Default::default() })
            .or(rule.markers.map(|_| LifecycleExpiration {
                expired_object_delete_marker: Some(true),
                ..Default::default()
            })),
        abort_incomplete_multipart_upload: (rule.uploads.map(split))
            .map(|(days, _)| AbortIncompleteMultipartUpload { days_after_initiation: days }),
        transitions: None,
        noncurrent_version_expiration: rule.noncurrent.map(|it| NoncurrentVersionExpiration {
            noncurrent_days: split(it.lifetime).0,
            newer_noncurrent_versions: (it.newer > 0).then_some(it.newer.into()),
        }),
        noncurrent_version_transitions: None,
    }
}
