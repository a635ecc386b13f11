//! Which writes a bucket's rules announce. This is a stored format: add variants at the end.
//!
//! The voters only write a [`Notice`] beside the write's line in the log. So the rules that count are those that
//! held at the write's own position, however late its line is read, and nothing in a server waits for a receiver.

use serde::{Deserialize, Serialize};

use crate::{BucketConfig, Op, Versioning};

/// What has happened to an object, as far as the log tells it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`name` has S3's name for each")]
pub enum ObjectEvent {
    Put,
    Completion,
    Delete,
    Marker,
    Expiry,
    ExpiryMarker,
}

impl ObjectEvent {
    /// Every one.
    pub const ALL: [ObjectEvent; 6] = {
        use ObjectEvent::*;
        [Put, Completion, Delete, Marker, Expiry, ExpiryMarker]
    };

    /// Its `eventName`.
    pub fn name(self) -> &'static str {
        match self {
            ObjectEvent::Put => "ObjectCreated:Put",
            ObjectEvent::Completion => "ObjectCreated:CompleteMultipartUpload",
            ObjectEvent::Delete => "ObjectRemoved:Delete",
            ObjectEvent::Marker => "ObjectRemoved:DeleteMarkerCreated",
            ObjectEvent::Expiry => "LifecycleExpiration:Delete",
            ObjectEvent::ExpiryMarker => "LifecycleExpiration:DeleteMarkerCreated",
        }
    }

    /// Whether it is among what a rule means by a word such as `s3:ObjectCreated:*`.
    pub fn is_meant_by(self, word: &str) -> bool {
        word.strip_prefix("s3:").is_some_and(|word| match word.strip_suffix(":*") {
            Some(family) => self.name().split(':').next() == Some(family),
            None => self.name() == word,
        })
    }
}

/// Which events of which keys go to one queue.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotificationRule {
    /// Its author's name for it.
    pub id: String,
    /// The last word of the queue's ARN.
    pub queue: String,
    /// As its author wrote them.
    pub events: Vec<String>,
    /// It concerns the keys that start with this.
    pub prefix: Option<String>,
    /// And that end with this.
    pub suffix: Option<String>,
}

impl NotificationRule {
    /// What a queue's ARN has before its name.
    pub const ARN_PREFIX: &str = "arn:shardwright:sqs:::";

    /// Whether a queue can have this name.
    pub fn is_queue(name: &str) -> bool {
        (1..=80).contains(&name.len())
            && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it))
    }

    /// Its prefix and its suffix.
    pub fn ends(&self) -> (&str, &str) {
        (self.prefix.as_deref().unwrap_or_default(), self.suffix.as_deref().unwrap_or_default())
    }

    /// Whether it names this event.
    pub fn names(&self, event: ObjectEvent) -> bool {
        self.events.iter().any(|word| event.is_meant_by(word))
    }

    /// Whether it announces this event of this key.
    pub fn selects(&self, event: ObjectEvent, key: &str) -> bool {
        let (prefix, suffix) = self.ends();
        key.starts_with(prefix) && key.ends_with(suffix) && self.names(event)
    }
}

/// That a rule announces a write. No two rules of a bucket select the same one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Notice<Text = String> {
    /// What has happened.
    pub event: ObjectEvent,
    /// The rule's queue.
    pub queue: Text,
    /// The rule's id.
    pub rule: Text,
    /// If the bucket had versions: whether each new one got an id of its own.
    pub has_own_id: Option<bool>,
}

impl Notice<&str> {
    /// The same, with texts of its own.
    pub fn to_owned(&self) -> Notice {
        let Notice { event, queue, rule, has_own_id } = *self;
        Notice { event, queue: queue.into(), rule: rule.into(), has_own_id }
    }
}

impl BucketConfig {
    /// The notice of a write that has just been made in this bucket.
    pub fn notice(&self, op: &Op, is_expiry: bool) -> Option<Notice<&str>> {
        let has_versions = self.versioning != Versioning::Off;
        let (event, key) = match (op, is_expiry) {
            (Op::Put { key, etag, .. }, _) if etag.parts > 0 => (ObjectEvent::Completion, key),
            (Op::Put { key, .. }, _) => (ObjectEvent::Put, key),
            (Op::Delete { key }, false) if has_versions => (ObjectEvent::Marker, key),
            (Op::Delete { key }, true) if has_versions => (ObjectEvent::ExpiryMarker, key),
            (Op::Delete { key } | Op::DeleteVersion { key, .. }, false) => {
                (ObjectEvent::Delete, key)
            }
            (Op::Delete { key } | Op::DeleteVersion { key, .. }, true) => {
                (ObjectEvent::Expiry, key)
            }
            _ => return None,
        };
        let rule = self.notifications.iter().find(|it| it.selects(event, &key.key))?;
        let has_own_id = has_versions.then(|| self.versioning.is_enabled());
        Some(Notice { event, queue: &rule.queue, rule: &rule.id, has_own_id })
    }
}
