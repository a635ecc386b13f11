//! The audit trail: who changed access, configuration or the cluster, and how.
//!
//! Events come from applying a record, not from answering a request. So a change is logged even if
//! its client hangs up or its gateway dies, and every voter logs the same changes in the same
//! order.

use std::collections::BTreeSet;

use shardwright_api::{
    Author, BackupChange, BucketSetting, Change, Command, Grant, LifecycleRule, Lifetime, Terms,
    TokenSerial, WriteClass, token_id,
};

/// Lists are truncated to this length. A configuration can have 64 KiB, which is too much for a log
/// line.
const MAX_LIST_BYTES: usize = 512;

/// An administrative change that took effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// The Raft index of its record. An event that is logged again after a restart has the same
    /// index.
    pub index: u64,
    /// Who asked for it.
    pub author: Author,
    /// What they asked for, in one line that holds no secret.
    pub description: String,
}

pub(crate) fn describe_command(command: &Command) -> String {
    match command.plain() {
        Command::CreateBucket { bucket, is_public }
        | Command::CreateTaggedBucket { bucket, is_public, has_locks: false, .. } => {
            format!("create the bucket {bucket} with the ACL {}", acl(*is_public))
        }
        Command::CreateLockedBucket { bucket, is_public }
        | Command::CreateTaggedBucket { bucket, is_public, .. } => {
            format!("create the bucket {bucket} with Object Lock and the ACL {}", acl(*is_public))
        }
        Command::DeleteBucket { bucket } => format!("delete the bucket {bucket}"),
        Command::Trim { before } => format!("trim the log before position {before}"),
        _ => "write or delete a value".into(),
    }
}

/// `next_token` is the serial number that a new token would get.
pub(crate) fn describe_change(change: &Change, next_token: TokenSerial) -> String {
    match change {
        Change::Once { change, .. } => describe_change(change, next_token),
        Change::Drain { set } => format!("drain set {set}"),
        Change::Keep { set } => format!("stop draining set {set}"),
        Change::ReserveSet { set } => format!("reserve the id of set {set}"),
        Change::ReserveLastSet { sizes } => {
            format!("reserve the last of the sets of {sizes:?} servers")
        }
        Change::Raise { level, .. } => format!("upgrade the cluster to level {level}"),
        Change::Shrink { set } => format!("drain set {set}, even into smaller sets"),
        Change::MoveVoters { set } => format!("have set {set} vote"),
        Change::Reopen { set } => format!("reopen set {set}"),
        Change::GiveUpLostWrites => "give up the writes that a recovery lost".into(),
        Change::GiveUpAppend(was) => format!("give up the undecided append at position {was}"),
        Change::Confirm(it) if it.all => "confirm all that a recovery has suspended".into(),
        Change::Confirm(it) => format!(
            "confirm these credentials {}, and that these buckets are public {}",
            list(&it.ids),
            list(&it.buckets)
        ),
        Change::Issue(key) => {
            format!("issue the key {} with {}", key.id, describe_grant(&key.grant, key.class))
        }
        Change::IssueToken { token, .. } => {
            let Terms { grant, class, expires_ms } = &token.terms;
            let lifetime_s =
                expires_ms.map(|end_ms| end_ms.saturating_sub(token.created_ms) / 1000);
            let lifetime =
                lifetime_s.map(|s| format!(", expiring after {s} s")).unwrap_or_default();
            let id = token_id(next_token);
            let grant = describe_grant(grant, *class);
            format!("issue the token {id} with {grant}{lifetime}")
        }
        Change::RevokeToken(serial) => format!("revoke the credential {}", token_id(*serial)),
        Change::Revoke { id, .. } => format!("revoke the credential {id}"),
        Change::Configure { bucket, setting } => describe_setting(bucket, setting),
        Change::Backup { change, .. } => describe_backup(change),
    }
}

fn describe_backup(change: &BackupChange) -> String {
    match change {
        BackupChange::Take { .. } | BackupChange::Renew(_) | BackupChange::Release { .. } => {
            "hold or release a snapshot".into()
        }
        BackupChange::Open { .. } | BackupChange::Close(_) => "fence a restore".into(),
        BackupChange::Within(_, change) => describe_backup(change),
        BackupChange::KeepVersions { bucket, .. } => format!("restore the versioning of {bucket}"),
        BackupChange::Mark { bucket, .. } => format!("note the origin of {bucket}"),
        BackupChange::Skip(skipped) => format!("skip to position {}", skipped.end),
        BackupChange::EndTemporaryKeys(bucket) => format!("end the temporary keys for {bucket}"),
        BackupChange::ReserveSerials { last, .. } => format!("reserve {last} ids of tokens"),
        BackupChange::ReadSecrets => "read the secrets of all keys and tokens".into(),
        BackupChange::Begin { head, .. } => format!("begin to restore position {}", head.position),
        BackupChange::Configure { bucket, .. } => format!("restore the configuration of {bucket}"),
        BackupChange::Merge(access) => {
            let keys = list(access.keys.iter().map(|key| &key.id));
            format!("restore revocations, {} tokens and these keys {keys}", access.tokens.len())
        }
        BackupChange::Finish(head) => format!("finish restoring position {}", head.position),
    }
}

fn describe_grant(Grant { right, buckets, prefix }: &Grant, class: Option<WriteClass>) -> String {
    let buckets = match buckets {
        Some(buckets) => format!("these buckets {}", list(buckets)),
        None => "all buckets".into(),
    };
    let prefix = prefix.as_ref().map(|prefix| format!(", under {prefix:?}")).unwrap_or_default();
    let class = class.map(|class| format!(", for {} writes", class.name())).unwrap_or_default();
    format!("the right {right:?} over {buckets}{prefix}{class}")
}

fn describe_setting(bucket: &str, setting: &BucketSetting) -> String {
    match setting {
        BucketSetting::Public(is_public) => {
            format!("set the ACL of {bucket} to {}", acl(*is_public))
        }
        BucketSetting::Listable => format!("set the ACL of {bucket} to {}", acl(true)),
        BucketSetting::Wait(wait_s) => format!("have reads of {bucket} wait for up to {wait_s} s"),
        BucketSetting::Mode { prefix, mode } => format!("set {prefix:?} in {bucket} to {mode:?}"),
        BucketSetting::Versioning(state) => format!("set the versioning of {bucket} to {state:?}"),
        BucketSetting::QuotaOfBytes(most) => describe_quota(bucket, *most, "bytes"),
        BucketSetting::QuotaOfObjects(most) => describe_quota(bucket, *most, "objects"),
        BucketSetting::Quota(quota) => [(quota.bytes, "bytes"), (quota.objects, "objects")]
            .map(|(most, unit)| describe_quota(bucket, most, unit))
            .join(", and "),
        BucketSetting::Tags(tags) => format!("give {bucket} {} tags", tags.len()),
        BucketSetting::Notifications(rules) => {
            let queues = list(rules.iter().map(|rule| &rule.queue));
            format!("set the notification rules of {bucket} to announce to these queues {queues}")
        }
        BucketSetting::Modes(_) => format!("replace the modes of the prefixes of {bucket}"),
        BucketSetting::Policy(None) => format!("remove the policy of {bucket}"),
        BucketSetting::Policy(Some(policy)) => {
            let listing = if policy.listings.is_empty() { "" } else { "allow listing and " };
            let prefixes = list(&policy.prefixes);
            format!("set the policy of {bucket} to {listing}open these prefixes {prefixes}")
        }
        BucketSetting::Cors(rules) => {
            let origins = list(rules.iter().flat_map(|rule| &rule.origins));
            format!("set the CORS rules of {bucket} to allow these origins {origins}")
        }
        BucketSetting::Lifecycle(rules) | BucketSetting::Rules { lifecycle: rules, .. } => {
            let enabled = rules.iter().filter(|rule| rule.is_enabled);
            let rules = summarize(enabled.map(|rule| (&rule.prefix, describe_rule(rule))));
            format!("set the lifecycle rules of {bucket} to apply to these prefixes {rules}")
        }
    }
}

fn describe_quota(bucket: &str, most: Option<u64>, unit: &str) -> String {
    match most {
        Some(most) => format!("limit {bucket} to {most} {unit}"),
        None => format!("lift the limit on the {unit} of {bucket}"),
    }
}

fn describe_rule(rule: &LifecycleRule) -> String {
    let ends = |what: &str, lifetime| match lifetime {
        Lifetime::Days(days) => format!(" {what} expire after {days} d"),
        Lifetime::Seconds(seconds) => format!(" {what} expire after {seconds} s"),
        Lifetime::Until(end_ms) => format!(" {what} expire at Unix time {}", end_ms / 1000),
    };
    let objects = rule.objects.map(|lifetime| ends("objects", lifetime));
    let uploads = rule.uploads.map(|lifetime| ends("unfinished uploads", lifetime));
    let noncurrent = rule.noncurrent.map(|it| ends("noncurrent versions", it.lifetime));
    let markers = rule
        .markers
        .filter(|_| objects.is_none())
        .map(|_| " lone delete markers expire".to_owned());
    Vec::from_iter([objects, uploads, noncurrent, markers].into_iter().flatten()).join(" and")
        + if rule.tags.is_empty() { "" } else { " if they have its tags" }
}

fn acl(is_public: bool) -> &'static str {
    if is_public { "public-read" } else { "private" }
}

fn list<'a>(items: impl IntoIterator<Item = &'a String>) -> String {
    summarize(items.into_iter().map(|item| (item, String::new())))
}

/// The number of distinct items, and as many of them as fit, each followed by its note. They are
/// quoted, so that a client cannot forge a line, and sorted, so that the empty prefix (a whole
/// bucket) is never cut off.
fn summarize<'a>(items: impl Iterator<Item = (&'a String, String)>) -> String {
    let items = BTreeSet::from_iter(items);
    let items = Vec::from_iter(items.iter().map(|(item, note)| format!("{item:?}{note}")));
    let mut text = format!("({}): [{}]", items.len(), items.join(", "));
    if text.len() > MAX_LIST_BYTES {
        text.truncate(text.floor_char_boundary(MAX_LIST_BYTES));
        text.push('…');
    }
    text
}
