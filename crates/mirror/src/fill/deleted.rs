//! What a cluster has deleted, none of which a fill may bring back. Its clients may have deleted what an earlier
//! fill added. And if nothing says whose copy a bucket is, the cluster may be its source.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result, ensure};
use shardwright_client::{Client, Error, LogOp, LogQuery, LogScope, Refusal};

use super::added::Added;

pub struct Deleted {
    pub added: Added,
    is_trimmed: bool,
    /// Each with its bucket.
    keys: HashSet<(String, String)>,
    /// If it may be the source, and the log has been trimmed: the date of the oldest bucket, or nothing if there is none.
    unknown_since: Option<String>,
}

impl Deleted {
    pub async fn read(
        cluster: &Client,
        buckets: &BTreeMap<String, String>,
        (added, may_be_source): (Added, bool),
    ) -> Result<Deleted> {
        let (mut deleted, mut from, mut is_trimmed) = (HashSet::new(), 1, false);
        let end = cluster.history(None).await?.mark.position;
        while from <= end {
            let lines = match cluster.read_log_within(LogQuery::from(from), &LogScope::STORED).await
            {
                Err(Error::Refused(Refusal { oldest: Some(oldest), .. })) if oldest > from => {
                    (from, is_trimmed) = (oldest, true);
                    continue;
                }
                lines => lines?,
            };
            from = lines.last().context("it has gone back")?.position + 1;
            let deletes = lines
                .into_iter()
                .filter(|it| matches!(it.op, LogOp::Delete | LogOp::DeleteVersion));
            let keys = deletes.filter_map(|it| it.bucket.zip(it.key));
            deleted.extend(keys.filter(|(bucket, _)| buckets.contains_key(bucket)));
        }
        let mut unknown_since = None;
        if is_trimmed && may_be_source {
            let dates = cluster.dated_buckets().await?.into_iter().filter_map(|(_, date)| date);
            unknown_since = Some(dates.min().unwrap_or_default());
        }
        Ok(Deleted { added, is_trimmed, keys: deleted, unknown_since })
    }

    /// Fails if the cluster may have had an object that was copied at this date. Only whole seconds count.
    pub fn check(&self, bucket: &str, key: &str, copied: &str) -> Result<()> {
        let second = crate::witness::second_of;
        let is_unknown = self.unknown_since.as_ref().is_some_and(|it| second(it) <= second(copied));
        let is_deleted = self.keys.contains(&(bucket.into(), key.into()));
        if is_deleted {
            self.added.insert(bucket, key)?;
        }
        ensure!(!is_deleted, "it has been deleted from this cluster, and stays so");
        ensure!(
            !(self.is_trimmed && self.added.contains(bucket, key)),
            "it has been deleted from this cluster since an earlier fill, and stays so while there is {}",
            self.added.path.display()
        );
        ensure!(
            !is_unknown,
            "this cluster may be the copy's source, and have deleted it. Fill a new cluster, or give the mirror's --state"
        );
        Ok(())
    }
}
