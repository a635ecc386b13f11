//! Giving versions the head's locks.
//!
//! A version ends with its own retention or with the head's, and never with a mixture: compliance mode
//! until the other side's date is a lock that nobody chose, and that nobody can undo. If neither is the
//! stronger, the plan has added a copy for the head's.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use shardwright_api::{Key, Lock, Retention, RetentionMode, Version};
use shardwright_client::Error;

use super::history::Changed;
use super::survey::Survey;
use super::traces::Act;
use super::values::{Damaged, Writer, is_unacceptable, unless_overtaken};
use crate::format::Slot;

/// A signed request is refused if its clock is further than this from the cluster's.
const CLOCK_SKEW: Duration = Duration::from_secs(15 * 60);
/// The last second of the year 9999. A later date was rounded up from it, and cannot be written.
const LAST_DATE_MS: u64 = 253_402_300_799_000;

impl Writer {
    /// Gives each version's counterpart a lock at least as strong as its own. Returns those whose own lock
    /// refuses, and those whose lock the cluster will not take.
    pub async fn lock_all(
        &self,
        Survey { archive, cluster, .. }: &Survey,
    ) -> Result<(Vec<String>, Damaged)> {
        let lock =
            async |(slot, own, lock): (Slot, &Version, Lock)| match self.lock(own, lock).await {
                Err(error) if is_unacceptable(&error) => {
                    Ok(Some(Err((slot, format!("the cluster refuses its lock: {error}")))))
                }
                locked => Ok(unless_locked(own, locked)?.map(Ok)),
            };
        let repeats = archive.values().filter_map(|stack| {
            // A current value that had to be written once more is as locked as the first.
            let (entry, top) = stack.head.last().zip(stack.own.last())?;
            let is_repeat = cluster.relation.restorer(top.position).is_some()
                && !stack.counterparts.contains(&Some(top.position))
                && cluster.readings.get(&top.position)?.equals(entry);
            is_repeat.then_some((entry, Some(top)))
        });
        let pairs = archive.values().flat_map(|stack| stack.pairs()).chain(repeats);
        let locks = pairs
            .filter_map(|(it, own)| Some((Slot::of(&it.version), own?, it.version.kept?.lock)));
        let (mut kept, mut refused) = (Vec::new(), Damaged::new());
        for outcome in self.collect(locks.map(lock)).await? {
            outcome.map_or_else(|it| refused.push(it), |it| kept.push(it));
        }
        Ok((kept, refused))
    }

    async fn lock(&self, version: &Version, wanted: Lock) -> Result<(), Error> {
        let (Some(Key { bucket, key }), Some(kept)) = (&version.key, version.kept) else {
            return Ok(());
        };
        let (id, own) = (kept.id.to_string(), kept.lock);
        if let Some(is_on) = wanted.legal_hold.filter(|&it| Some(it) > own.legal_hold) {
            self.client.set_legal_hold(bucket, key, &id, is_on).await?;
        }
        let Some(retention) = wanted.retention.map(clamped) else { return Ok(()) };
        let strength = |it: Retention| (it.until_ms, it.mode == RetentionMode::Compliance);
        let yields = |own| strength(retention) > strength(own);
        if !own.retention.map(clamped).is_none_or(yields) {
            return Ok(());
        }
        let until = SystemTime::UNIX_EPOCH + Duration::from_millis(retention.until_ms);
        // Even a stricter mode takes the bypass.
        let bypasses = retention.mode == RetentionMode::Compliance;
        match self.client.set_retention(bucket, key, &id, Some(retention), bypasses).await {
            // The cluster takes no date that has passed.
            Err(error) if error.status() == Some(400) && until < SystemTime::now() + CLOCK_SKEW => {
                Ok(())
            }
            retained => retained,
        }
    }
}

/// The versions whose lock the cluster may have lifted or shortened since the histories parted.
pub fn lifted(Survey { archive, cluster, .. }: &Survey) -> impl Iterator<Item = Slot> {
    archive.values().flat_map(|stack| stack.pairs()).filter_map(|(entry, own)| {
        let (own, wanted, relation) = (own?, entry.version.kept?.lock, &cluster.relation);
        let (lock, end) = (own.kept?.lock, |it: Lock| Some(it.retention?.until_ms));
        let is_weaker = wanted.legal_hold == Some(true) && lock.legal_hold == Some(false)
            || end(wanted) > end(lock) && relation.restorer(own.position).is_none();
        let changed = relation.changed(Act::retag(own.key.as_ref()?, own));
        (is_weaker && changed != Changed::No).then(|| Slot::of(own))
    })
}

/// Whether the cluster's version can get the mode of the head's only with an earlier date.
pub fn would_be_shortened(own: &Version, wanted: &Version) -> bool {
    let [own, wanted] = [own, wanted].map(|it| it.kept?.lock.retention.map(clamped));
    wanted.zip(own).is_some_and(|(wanted, own)| is_stricter_but_shorter(wanted, own))
}

fn is_stricter_but_shorter(one: Retention, other: Retention) -> bool {
    (one.mode, other.mode) == (RetentionMode::Compliance, RetentionMode::Governance)
        && one.until_ms < other.until_ms
        && SystemTime::UNIX_EPOCH + Duration::from_millis(one.until_ms) > SystemTime::now()
}

fn clamped(retention: Retention) -> Retention {
    Retention { until_ms: retention.until_ms.min(LAST_DATE_MS), ..retention }
}

pub fn unless_locked(version: &Version, changed: Result<(), Error>) -> Result<Option<String>> {
    let slot = Slot::of(version);
    match changed {
        Ok(()) => Ok(None),
        Err(error) if error.has_code("AccessDenied") => {
            Ok(Some(format!("{slot} has another lock in the cluster")))
        }
        Err(error) => unless_overtaken(Err(error)).with_context(|| format!("cannot change {slot}")),
    }
}
