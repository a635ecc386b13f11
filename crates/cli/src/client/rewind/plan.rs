//! Deciding what a rewind changes.
//!
//! The listing shows each key's newest version from before the position. That was its current one only if no
//! newer has gone since, which the log shows.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use sha2::{Digest, Sha256};
use shardwright_api::VersionId;
use shardwright_client::{
    Client, Error, ListedVersion, LogOp, LogQuery, LogScope, Position, Refusal, VersionsOptions,
};

use crate::progress::bar;

#[derive(Default)]
pub struct Plan {
    pub changes: Vec<Change>,
    /// The keys whose version at the position may have gone.
    pub missing: Vec<String>,
    /// Whether the log still has every line since the position.
    pub is_checked: bool,
}

pub struct Change {
    pub key: String,
    /// What becomes current. If there is none, the key is deleted.
    pub version: Option<ListedVersion>,
    /// The ETag of the value that is current now.
    pub replaced: Option<String>,
}

/// What the log says of a key since the position.
#[derive(Default)]
struct Since {
    /// How many later versions it should have.
    added: i64,
    /// The newest of its earlier versions that may have been removed.
    removed: Option<Position>,
}

/// What the listing has of a key.
struct Found {
    latest: ListedVersion,
    later: i64,
    /// Whether the null version may be a later one, which may have replaced another.
    has_later_null: bool,
    /// Its newest earlier version, and the least that its position can be.
    earlier: Option<(ListedVersion, Position)>,
}

impl Plan {
    /// `end` is the log's last position.
    pub async fn make(
        client: &Client,
        (bucket, prefix): (&str, &str),
        position: Position,
        end: Position,
    ) -> Result<Plan> {
        let scope = LogScope { bucket: Some(bucket.into()), prefix: Some(prefix.into()) };
        let log = read_log(client, &scope, position, end).await?;
        let mut plan = Plan { is_checked: log.is_some(), ..Plan::default() };
        let mut log = log.unwrap_or_default();

        let bar = bar("{pos} versions", 0).with_prefix("Listing");
        let mut options = VersionsOptions { prefix: prefix.into(), ..VersionsOptions::default() };
        let mut found: Option<Found> = None;
        loop {
            let listing = client.list_versions(bucket, &options).await?;
            bar.inc(listing.versions.len() as u64);
            for version in listing.versions {
                if let Some(done) = found.take_if(|it| it.latest.key != version.key) {
                    plan.decide(client, bucket, done, &mut log).await?;
                }
                let found = found.get_or_insert_with(|| Found {
                    latest: version.clone(),
                    later: 0,
                    has_later_null: false,
                    earlier: None,
                });
                let written_at = match position_in(&version.version_id) {
                    _ if found.earlier.is_some() => continue,
                    Some(at) => at,
                    None if plan.is_checked && !log.contains_key(&version.key) => 0,
                    // A marker cannot be asked for its position. If it is later, the log has a line too many.
                    None if version.is_marker => {
                        found.has_later_null = !plan.is_checked;
                        0
                    }
                    None => {
                        let (info, _) =
                            client.version_with_metadata(bucket, &version.key, "null").await?;
                        found.has_later_null = info.position > Some(position);
                        info.position.context("the store gives no positions")?
                    }
                };
                match written_at > position {
                    true => found.later += i64::from(written_at <= end),
                    false => found.earlier = Some((version, written_at)),
                }
            }
            options.after = listing.next;
            if options.after.is_none() {
                break;
            }
        }
        if let Some(done) = found {
            plan.decide(client, bucket, done, &mut log).await?;
        }
        let gone = log.into_iter().filter(|(_, since)| since.added > 0 || since.removed.is_some());
        plan.missing.extend(gone.map(|(key, _)| key));
        Ok(plan)
    }

    async fn decide(
        &mut self,
        client: &Client,
        bucket: &str,
        found: Found,
        log: &mut BTreeMap<String, Since>,
    ) -> Result<()> {
        let Found { latest, later, has_later_null, earlier } = found;
        let (since, (version, written_at)) =
            (log.remove(&latest.key).unwrap_or_default(), earlier.unzip());
        if has_later_null || since.added > later || since.removed > written_at {
            self.missing.push(latest.key);
            return Ok(());
        }
        let version = version.filter(|it| !it.is_marker);
        let headers = async |it: &ListedVersion| {
            client.version_with_metadata(bucket, &it.key, &it.version_id).await
        };
        let is_right = match &version {
            None => latest.is_marker,
            Some(it) if it.version_id == latest.version_id => true,
            Some(it) => {
                (&it.etag, it.size) == (&latest.etag, latest.size)
                    && headers(it).await?.1 == headers(&latest).await?.1
                    && sha256(client, bucket, it).await? == sha256(client, bucket, &latest).await?
            }
        };
        let replaced = (!latest.is_marker).then_some(latest.etag);
        self.changes.extend((!is_right).then_some(Change { key: latest.key, version, replaced }));
        Ok(())
    }
}

/// Two values can be made to have one MD5, so only their bytes show that they are the same.
async fn sha256(client: &Client, bucket: &str, version: &ListedVersion) -> Result<[u8; 32]> {
    let download = client.download_version(bucket, &version.key, &version.version_id, None).await?;
    let mut download = download.context("a version was removed while it was being compared")?;
    let mut hash = Sha256::new();
    while let Some(bytes) = download.chunk().await? {
        hash.update(bytes);
    }
    Ok(hash.finalize().into())
}

fn position_in(id: &str) -> Option<Position> {
    match id.parse().ok()? {
        VersionId::Null => None,
        VersionId::Value(position) | VersionId::Marker(position) => Some(position.0),
    }
}

/// It is `None` if some of the lines have been trimmed.
async fn read_log(
    client: &Client,
    scope: &LogScope,
    position: Position,
    end: Position,
) -> Result<Option<BTreeMap<String, Since>>> {
    let (mut keys, mut last) = (BTreeMap::<_, Since>::new(), position);
    let bar = bar("{percent}%", end - position).with_prefix("Reading the log");
    while last < end {
        let lines = match client.read_log_within(LogQuery::from(last + 1), scope).await {
            Err(Error::Refused(Refusal { oldest: Some(_), .. })) => return Ok(None),
            lines => lines.context("cannot read the log")?,
        };
        last = lines.last().map_or(end, |line| line.position);
        bar.set_position(last - position);
        for line in lines.into_iter().filter(|line| line.position <= end) {
            let Some(since) = line.key.map(|key| keys.entry(key).or_default()) else { continue };
            match (line.op, line.version_id.as_deref().and_then(position_in)) {
                (LogOp::Put | LogOp::Delete, _) => since.added += 1,
                (LogOp::DeleteVersion, Some(at)) if at > position => since.added -= 1,
                (LogOp::DeleteVersion, at) => {
                    since.removed = since.removed.max(at.or(Some(position)))
                }
                _ => {}
            }
        }
    }
    Ok(Some(keys))
}
