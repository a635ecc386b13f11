//! The document of `?notification`, and which of S3's rules can be honoured.

use md5_many::Md5State;
use s3s::dto::*;
use s3s::{S3Result, s3_error};
use shardwright_api::{Etag, NotificationRule, ObjectEvent, Service};

use crate::reply::error::from_service;

const LEVEL: u8 = 13;
const MOST_RULES: usize = 100;
const MOST_EVENTS: usize = 16;
const MOST_ID_BYTES: usize = 255;
const MOST_FILTER_BYTES: usize = 1024;
/// The log does not tell these from puts.
const LIKE_PUTS: [&str; 2] = ["s3:ObjectCreated:Copy", "s3:ObjectCreated:Post"];
/// How S3's names for the events begin that are never sent.
const UNSENT: [&str; 7] = [
    "IntelligentTiering",
    "LifecycleTransition",
    "ObjectAcl:",
    "ObjectRestore:",
    "ObjectTagging:",
    "ReducedRedundancyLostObject",
    "Replication:",
];

pub async fn check_level(service: &dyn Service) -> S3Result<()> {
    match service.has_level(LEVEL).await.map_err(from_service)? {
        true => Ok(()),
        false => Err(s3_error!(
            NotImplemented,
            "notifications need level {LEVEL}: run `shardwright cluster upgrade`"
        )),
    }
}

pub fn from_xml(document: NotificationConfiguration) -> S3Result<Vec<NotificationRule>> {
    if document.event_bridge_configuration.is_some()
        || document.lambda_function_configurations.is_some_and(|it| !it.is_empty())
        || document.topic_configurations.is_some_and(|it| !it.is_empty())
    {
        return Err(s3_error!(NotImplemented, "only a QueueConfiguration is supported"));
    }
    let queues = document.queue_configurations.unwrap_or_default();
    if queues.len() > MOST_RULES {
        return Err(s3_error!(
            InvalidArgument,
            "a bucket has at most {MOST_RULES} notification rules"
        ));
    }
    let rules = queues.into_iter().map(rule).collect::<S3Result<Vec<_>>>()?;
    let earlier = |(at, one)| rules[..at].iter().map(move |other| (other, one));
    for (one, other) in rules.iter().enumerate().flat_map(earlier) {
        if overlap(one, other) {
            return Err(s3_error!(
                InvalidArgument,
                "Configuration is ambiguously defined: the rules {:?} and {:?} select the same event of some keys",
                one.id,
                other.id
            ));
        }
        if one.id == other.id {
            return Err(s3_error!(InvalidArgument, "two rules have the id {:?}", one.id));
        }
    }
    Ok(rules)
}

fn rule(xml: QueueConfiguration) -> S3Result<NotificationRule> {
    let queue = xml.queue_arn.strip_prefix(NotificationRule::ARN_PREFIX);
    let Some(queue) = queue.filter(|it| NotificationRule::is_queue(it)) else {
        return Err(s3_error!(
            InvalidArgument,
            "a queue's ARN is {}NAME, with up to 80 letters, digits, dots, hyphens and underscores",
            NotificationRule::ARN_PREFIX
        ));
    };
    let events = xml.events.into_iter().map(String::from).collect();
    let mut rule = NotificationRule { queue: queue.into(), events, ..NotificationRule::default() };
    check_events(&rule)?;
    let filters = xml.filter.and_then(|it| it.key?.filter_rules).unwrap_or_default();
    for FilterRule { name, value } in filters {
        let end = match name.map(|it| it.as_str().to_ascii_lowercase()).as_deref() {
            Some("prefix") => &mut rule.prefix,
            Some("suffix") => &mut rule.suffix,
            _ => return Err(s3_error!(InvalidArgument, "a filter's name is prefix or suffix")),
        };
        let value = value.unwrap_or_default();
        if value.len() > MOST_FILTER_BYTES {
            return Err(s3_error!(
                InvalidArgument,
                "a filter has at most {MOST_FILTER_BYTES} bytes"
            ));
        }
        if end.replace(value).is_some() {
            return Err(s3_error!(InvalidArgument, "a rule has at most one prefix and one suffix"));
        }
    }
    // A repeat of the request must give the same id.
    rule.id = xml.id.filter(|it| !it.is_empty()).unwrap_or_else(|| {
        let mut md5 = Md5State::new();
        md5.update(&postcard::to_stdvec(&rule).expect("a vector has room"));
        Etag::of(md5.finalize()).to_string()
    });
    match rule.id.len() > MOST_ID_BYTES {
        true => Err(s3_error!(InvalidArgument, "a rule's id has at most {MOST_ID_BYTES} bytes")),
        false => Ok(rule),
    }
}

fn check_events(rule: &NotificationRule) -> S3Result<()> {
    if !(1..=MOST_EVENTS).contains(&rule.events.len()) {
        return Err(s3_error!(MalformedXML, "a rule has from 1 to {MOST_EVENTS} events"));
    }
    for word in &rule.events {
        let is_unsent =
            |start: &&str| word.strip_prefix("s3:").is_some_and(|it| it.starts_with(start));
        if LIKE_PUTS.contains(&&**word) {
            if !rule.names(ObjectEvent::Put) {
                return Err(s3_error!(
                    NotImplemented,
                    "{word} is announced as s3:ObjectCreated:Put, so name that too"
                ));
            }
        } else if UNSENT.iter().any(is_unsent) {
            return Err(s3_error!(
                NotImplemented,
                "only ObjectCreated, ObjectRemoved and LifecycleExpiration are announced"
            ));
        } else if !ObjectEvent::ALL.iter().any(|it| it.is_meant_by(word)) {
            return Err(s3_error!(
                InvalidArgument,
                "{word:.100} is not an event, as s3:ObjectCreated:* is"
            ));
        }
    }
    Ok(())
}

fn overlap(one: &NotificationRule, other: &NotificationRule) -> bool {
    let (ours, theirs) = (one.ends(), other.ends());
    (ours.0.starts_with(theirs.0) || theirs.0.starts_with(ours.0))
        && (ours.1.ends_with(theirs.1) || theirs.1.ends_with(ours.1))
        && ObjectEvent::ALL.iter().any(|&it| one.names(it) && other.names(it))
}

pub fn to_xml(rules: &[NotificationRule]) -> GetBucketNotificationConfigurationOutput {
    let queue = |rule: &NotificationRule| {
        // S3 takes these names in any case, and gives them back in this one.
        let ends = [("Prefix", &rule.prefix), ("Suffix", &rule.suffix)].into_iter();
        let filters = Vec::from_iter(ends.filter(|it| it.1.is_some()).map(|(name, value)| {
            FilterRule { name: Some(FilterRuleName::from_static(name)), value: value.clone() }
        }));
        let key = (!filters.is_empty()).then_some(S3KeyFilter { filter_rules: Some(filters) });
        QueueConfiguration {
            events: rule.events.iter().cloned().map(Event::from).collect(),
            filter: key.map(|key| NotificationConfigurationFilter { key: Some(key) }),
            id: Some(rule.id.clone()),
            queue_arn: format!("{}{}", NotificationRule::ARN_PREFIX, rule.queue),
        }
    };
    let queue_configurations = Some(rules.iter().map(queue).collect());
    GetBucketNotificationConfigurationOutput { queue_configurations, ..Default::default() }
}
