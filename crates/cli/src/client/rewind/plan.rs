//! Deciding what a rewind changes.
//!
//! The listing shows each key's newest version from before the position. That was its current one only if no
//! newer has gone since, which the log shows.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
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
    /// For each key that has changed, the position of the version that is taken for its one of then.
    chosen: BTreeMap<String, Option<Position>>,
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
    /// It concerns those keys under the prefix for which `is_meant` holds. `end` is the log's last position.
    pub async fn make(
        client: &Client,
        (bucket, prefix): (&str, &str),
        is_meant: impl Fn(&str) -> bool,
        position: Position,
        end: Position,
    ) -> Result<Plan> {
        let scope = LogScope {
            bucket: Some(bucket.into()),
            prefix: Some(prefix.into()),
            ..LogScope::STORED
        };
        let log = read_log(client, &scope, position, (position, end)).await?;
        let mut plan = Plan { is_checked: log.is_some(), ..Plan::default() };
        let mut log = log.unwrap_or_default();
        log.retain(|key, _| is_meant(key));
        let mut has_others = false;

        let bar = bar("{pos} versions", 0).with_prefix("Listing");
        let mut options = VersionsOptions { prefix: prefix.into(), ..VersionsOptions::default() };
        let mut found: Option<Found> = None;
        loop {
            let listing = client.list_versions(bucket, &options).await?;
            bar.inc(listing.versions.len() as u64);
            for version in listing.versions {
                if !is_meant(&version.key) {
                    has_others = true;
                    continue;
                }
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
        ensure!(
            found.is_some() || !log.is_empty() || !has_others,
            "{bucket}/{prefix} is neither an object nor a directory; to rewind the keys that only start like it, add --prefix"
        );
        if let Some(done) = found {
            plan.decide(client, bucket, done, &mut log).await?;
        }
        let gone = log.into_iter().filter(|(_, since)| since.added > 0 || since.removed.is_some());
        plan.missing.extend(gone.map(|(key, _)| key));

        // What was removed during the listing may be neither in that nor in the lines above.
        let now = client.history(None).await?.mark.position.max(end);
        let meanwhile = read_log(client, &scope, position, (end, now)).await?;
        plan.is_checked &= meanwhile.is_some();
        let unknown = |key: &String| (key.clone(), Since { added: 0, removed: Some(0) });
        let seem_new = plan.chosen.iter().filter(|(_, chosen)| chosen.is_none());
        let mut lacking =
            meanwhile.unwrap_or_else(|| seem_new.map(|(key, _)| unknown(key)).collect());
        lacking.retain(|key, Since { removed, .. }| {
            removed.is_some() && plan.chosen.get(key).is_some_and(|chosen| *removed >= *chosen)
        });
        plan.changes.retain(|change| !lacking.contains_key(&change.key));
        plan.missing.extend(lacking.into_keys());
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
        // Without the log, a key whose earlier versions have expired looks like a new one.
        let may_have_expired = !self.is_checked && version.is_none() && !latest.is_marker;
        if may_have_expired || has_later_null || since.added > later || since.removed > written_at {
            self.missing.push(latest.key);
            return Ok(());
        }
        if version.as_ref() != Some(&latest) {
            self.chosen.insert(latest.key.clone(), written_at);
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

/// Reads the lines after `start`, up to `end`. It is `None` if some of them have been trimmed.
async fn read_log(
    client: &Client,
    scope: &LogScope,
    position: Position,
    (start, end): (Position, Position),
) -> Result<Option<BTreeMap<String, Since>>> {
    let (mut keys, mut last) = (BTreeMap::<_, Since>::new(), start);
    let bar = bar("{percent}%", end - start).with_prefix("Reading the log");
    while last < end {
        let lines = match client.read_log_within(LogQuery::from(last + 1), scope).await {
            Err(Error::Refused(Refusal { oldest: Some(_), .. })) => return Ok(None),
            lines => lines.context("cannot read the log")?,
        };
        last = lines.last().map_or(end, |line| line.position);
        bar.set_position(last - start);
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
