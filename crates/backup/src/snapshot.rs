//! Reading a cluster as it was at one point, while its writers go on.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use shardwright_api::{
    Ancestry, BackupAnswer, BackupChange, BackupQuery, BucketOrigin, ClusterIdentity, Item, Key,
    LostValue, Point, Position, RESTORE_SERIES, Series, Snapshot, SnapshotId, Tags, ValueName,
    Version,
};
use shardwright_client::Client;
use tokio::time::{sleep, timeout};

use crate::format::Slot;
use crate::progress::{Amount, Progress};
use crate::tasks::spawned;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// If a snapshot cannot be released in this time, the cluster ends it a little later by itself.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);
pub const UNEXPECTED: &str = "the cluster has answered another question";

/// What a snapshot has in a slot, with its tags. `None` stands for a delete.
pub type Content = Option<(Version, Tags)>;

/// A snapshot that the cluster is holding.
pub struct Held<'a> {
    client: &'a Client,
    id: SnapshotId,
    pub cluster: ClusterIdentity,
    pub snapshot: Snapshot,
}

/// Which snapshot to take.
pub struct Wanted {
    /// Whether it is to become a head.
    pub is_head: bool,
    /// The point of that head's parent.
    pub parent: Option<Point>,
    /// Only the values written after this position are needed.
    pub after: Position,
    /// That of the head.
    pub series: Series,
}

impl Wanted {
    /// All of the cluster, for a restore. Nothing expires while it is held.
    pub const BY_RESTORE: Wanted =
        Wanted { is_head: false, parent: None, after: Position(0), series: RESTORE_SERIES };
}

/// Takes a snapshot, and holds it until `work` is done, or `stop` gives an error.
pub async fn holding<T>(
    client: &Client,
    Wanted { is_head, parent, after, series }: Wanted,
    stop: impl Future<Output = anyhow::Error>,
    work: impl AsyncFnOnce(&Held) -> Result<T>,
) -> Result<T> {
    let id = SnapshotId::from(series) << Series::BITS | SnapshotId::from(rand::random::<u32>());
    // The work may compute for longer than a snapshot lasts.
    let renewer = client.clone();
    let keep_renewing = spawned(async move {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            // If the snapshot has ended, the work finds that out.
            let _ = renewer.change_for_backup(&BackupChange::Renew(id)).await;
        }
    });
    let work = async {
        let taken = client.change_for_backup(&BackupChange::Take { id, parent, after }).await;
        taken.context("cannot take a snapshot of the cluster")?;
        let cluster = client.identity().await?.context("the cluster does not say which it is")?;
        work(&Held { client, id, cluster, snapshot: describe(client, id).await? }).await
    };
    let outcome = tokio::select! {
        outcome = work => outcome,
        error = stop => Err(error),
        ended = keep_renewing => ended.map(|never: Infallible| match never {}),
    };
    let release = BackupChange::Release { id, is_head };
    let _ = timeout(RELEASE_TIMEOUT, client.change_for_backup(&release)).await;
    outcome
}

async fn describe(client: &Client, id: SnapshotId) -> Result<Snapshot> {
    match client.ask_for_backup(&BackupQuery::Snapshot(id)).await {
        Ok(BackupAnswer::Snapshot(mut snapshot)) => {
            crate::format::show_open_acls(&mut snapshot.buckets);
            Ok(snapshot)
        }
        Ok(_) => bail!(UNEXPECTED),
        Err(error) if error.has_code("NoSuchSnapshot") => {
            Err(error).context("the cluster may have been full, or out of reach: run this again")
        }
        Err(error) => Err(error.into()),
    }
}

impl Held<'_> {
    /// Succeeds if the cluster still has the snapshot, so that all that was read so far is of it.
    pub async fn confirm(&self) -> Result<()> {
        let point = describe(self.client, self.id).await?.point;
        ensure!(point == self.snapshot.point, "the cluster has gone back to before the snapshot");
        Ok(())
    }

    /// The origins of its buckets, other than those that have been deleted since.
    pub async fn origins(&self) -> Result<BTreeMap<String, BucketOrigin>> {
        match self.client.ask_for_backup(&BackupQuery::Origins).await {
            Ok(BackupAnswer::Origins(mut origins)) => {
                origins.retain(|_, it| it.created_at <= self.snapshot.point.position);
                Ok(origins)
            }
            Ok(_) => bail!(UNEXPECTED),
            Err(error) => Err(error.into()),
        }
    }

    /// Passes all its values to `note`; or, if `since` is given, the writes after that position. A slot may
    /// come several times, and the last counts.
    pub async fn list(
        &self,
        since: Option<Position>,
        progress: &Progress,
        mut note: impl AsyncFnMut(Slot, Content) -> Result<()>,
    ) -> Result<()> {
        progress.begin("listing the cluster", Amount::default());
        let ask = |from| {
            let query = BackupQuery::Tagged { id: self.id, from, only_writes: since.is_some() };
            let client = self.client.clone();
            spawned(async move { Ok(client.ask_for_backup(&query).await?) })
        };
        let mut next = Some(ask(since.map_or(Vec::new(), |it| (it.0 + 1).to_be_bytes().into())));
        while let Some(page) = next {
            let BackupAnswer::Tagged(items, tags, from) = page.await? else { bail!(UNEXPECTED) };
            next = from.map(ask);
            progress.advance(items.len(), 0);
            let tags = BTreeMap::from_iter(tags);
            for item in items {
                match item {
                    Item::Value(version) => {
                        let tags = tags.get(&version.position).cloned().unwrap_or_default();
                        note(Slot::of(&version), Some((version, tags))).await?
                    }
                    Item::Removed(key, id) => note(Slot::Version(key, id), None).await?,
                    Item::Deleted(key) => note(Slot::Object(key), None).await?,
                }
            }
        }
        Ok(())
    }
}

pub async fn ancestry(client: &Client) -> Result<Ancestry> {
    match client.ask_for_backup(&BackupQuery::Ancestry).await {
        Ok(BackupAnswer::Ancestry(ancestry)) => Ok(ancestry),
        Ok(_) => bail!(UNEXPECTED),
        Err(error) if error.has_code("AccessDenied") => {
            Err(error).context("backups need an admin key for the whole cluster")
        }
        Err(error) => Err(error).context("cannot read the cluster's history"),
    }
}

/// The mark of the restore that is unfinished.
pub async fn restoring(client: &Client) -> Result<Option<Point>> {
    let answer = client.ask_for_backup(&BackupQuery::Restoring).await?;
    let BackupAnswer::Restoring(mark) = answer else { bail!(UNEXPECTED) };
    Ok(mark)
}

/// The first of those points that the cluster still has, and at least `count` if there are so many.
pub async fn first_points(
    client: &Client,
    mut serials: Range<u64>,
    count: usize,
) -> Result<Vec<Point>> {
    let mut points = Vec::new();
    while !serials.is_empty() && points.len() < count {
        let page = client.ask_for_backup(&BackupQuery::Points(serials.clone())).await?;
        let BackupAnswer::Points(page) = page else { bail!(UNEXPECTED) };
        serials.start = page.last().map_or(serials.end, |last| last.serial + 1);
        points.extend(page);
    }
    Ok(points)
}

/// Those of these points that the cluster still has.
pub async fn points(client: &Client, serials: Range<u64>) -> Result<Vec<Point>> {
    first_points(client, serials, usize::MAX).await
}

/// Passes to `note` the key and the position of each value whose bytes the cluster cannot rebuild.
pub async fn lost(
    client: &Client,
    mut note: impl AsyncFnMut(Option<Key>, Position) -> Result<()>,
) -> Result<()> {
    let mut lost = pin!(client.lost_values());
    while let Some(LostValue { name, .. }) =
        lost.try_next().await.context("cannot list the cluster's lost values")?
    {
        match name {
            ValueName::Object { bucket, key, position }
            | ValueName::Version { bucket, key, position } => {
                note(Some(Key { bucket, key }), Position(position)).await?
            }
            ValueName::Append { position } => note(None, Position(position)).await?,
            ValueName::Part { .. } => {}
        }
    }
    Ok(())
}
