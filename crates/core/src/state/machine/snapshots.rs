//! The running hash of the history, and the snapshots that backups read.
//!
//! Taking a snapshot copies nothing. A value in it that dies is moved to a table of *kept* values,
//! where it counts as live, and compaction moves it like any other. Kept values are freed in the order
//! of their deaths, once every snapshot that was taken before that death has ended. The same goes for
//! the tags and the locks that are replaced.
//!
//! The hash begins at a cluster's first snapshot, so one that has no backups pays nothing. It covers
//! rows as they are encoded, so a release that encodes them differently must begin it anew.

use std::sync::Arc;

use shardwright_api::{
    Attributes, Digest, Key, Name, Point, Position, Refusal, Snapshot, SnapshotId, VersionId,
    series_of,
};

use super::{Machine, trim};
use crate::flaws::Flaw;
use crate::model::backups::{Former, Hold, Landmark, Table};
use crate::model::index::{IndexError, Result};
use crate::model::migration::Old;
use crate::model::rows::{self, Value};
use crate::model::stored;
use crate::state::read::Answer;

const MOST_SNAPSHOTS: usize = 64;
const MOST_LANDMARKS: usize = 64;
/// From level 12 on, this many of a series' snapshots are remembered, beside those that have not ended.
const LANDMARKS_PER_SERIES: usize = 4;
/// This many points are kept even if their lines are not.
const LEAST_POINTS: u64 = 1024;
/// Administrative changes add points but no lines, so the cap on history does not bound them.
const MOST_POINTS: u64 = 1 << 24;

impl Machine {
    /// Adds these bytes to what the running hash will cover of this entry.
    pub(super) fn absorb(&mut self, bytes: &[u8]) {
        if self.meta.backups.point.is_some() {
            self.absorbed.extend((bytes.len() as u64).to_le_bytes());
            self.absorbed.extend(bytes);
        }
    }

    pub(super) fn absorb_value(&mut self, value: &Value) {
        if self.meta.backups.point.is_some() {
            value.describe_to(&mut self.absorbed);
        }
    }

    /// Ends an entry. If it changed anything that a backup has, the history gets a new point, and this
    /// returns true.
    pub(super) fn add_point(&mut self) -> bool {
        let Some(last) = self.meta.backups.point.filter(|_| !self.absorbed.is_empty()) else {
            return false;
        };
        self.absorbed.extend(last.digest.0);
        let digest = Digest::of(&self.absorbed);
        self.absorbed.clear();
        let point = Point { serial: last.serial + 1, position: self.meta.position, digest };
        self.buffer.put(Table::Points.key(point.serial), &point);
        self.meta.backups.point = Some(point);
        true
    }

    pub(super) fn take_snapshot(
        &mut self,
        id: SnapshotId,
        parent: Option<Point>,
        after: Position,
    ) -> Answer<()> {
        if self.meta.backups.hold(id).is_some() {
            return Ok(Ok(()));
        }
        if let Some(parent) = parent
            && !self.meta.backups.landmarks.iter().flat_map(Landmark::points).any(|it| it == parent)
            && self.buffer.get(&Table::Points.key(parent.serial))? != Some(parent)
        {
            return Ok(Err(Refusal::ConditionFailed));
        }
        if self.meta.backups.holds.len() >= MOST_SNAPSHOTS {
            let stalest = self.meta.backups.holds.iter().min_by_key(|hold| hold.renewed_at);
            self.end_snapshot(stalest.expect("there are many").id);
        }
        if self.meta.backups.point.is_none() {
            // No earlier write is hashed, so the random id keeps this history apart from all others.
            self.meta.backups.point = Some(Point::default());
            let epoch = self.meta.lineage.current().id();
            self.absorb(&stored::unmarked(&(id, self.meta.applied, epoch)));
        }
        self.add_point();
        let (backups, catalog) = (&self.meta.backups, &self.meta.catalog);
        let point = backups.point.expect("it was begun above");
        let with_config = |name: &String| {
            let mut config = catalog.configs.get(name).cloned().unwrap_or_default();
            for setting in catalog.keyring.suspended.buckets.get(name).into_iter().flatten() {
                Arc::make_mut(&mut config).set(setting.clone());
            }
            (name.clone(), config)
        };
        let snapshot = Snapshot {
            point,
            trimmed_before: self.meta.retained.trimmed_before,
            buckets: catalog.buckets.keys().map(with_config).collect(),
            configured_at: backups.configured_at,
            skipped: backups.skipped.clone(),
            skipped_before: self.meta.retained.skipped_before,
            suspended: catalog.keyring.suspended.buckets.keys().cloned().collect(),
            restoring: backups.restoring,
        };
        self.buffer.put(Table::Snapshots.key(id), &snapshot);
        let hold = Hold {
            id,
            positions: after.saturating_add(1)..self.meta.position + 1,
            kept_from: self.meta.retained.kept_to,
            renewed_at: self.meta.applied,
        };
        Arc::make_mut(&mut self.meta.backups.holds).push(hold);
        self.add_landmark(id, point, parent);
        Ok(Ok(()))
    }

    /// Remembers a snapshot. Any of a series' last few may be its head, since runs overlap and are killed.
    /// One of no known series takes the place of its parent.
    fn add_landmark(&mut self, id: SnapshotId, point: Point, parent: Option<Point>) {
        let (backups, has_series) =
            (&self.meta.backups, !self.meta.follows(Old::SnapshotsHaveNoSeries));
        let series = Some(series_of(id)).filter(|&it| it != 0 && has_series);
        let all = || backups.landmarks.iter().enumerate();
        let kin = || all().filter(|(_, it)| Some(series_of(it.id)) == series);
        let ended = kin().rev().filter(|(_, it)| backups.hold(it.id).is_none());
        let mut replaced = Vec::from_iter(ended.skip(LANDMARKS_PER_SERIES - 1).map(|(at, _)| at));
        if kin().next().is_none() {
            let known = all().position(|(_, it)| Some(it.point) == parent);
            let sibling = || all().position(|(_, it)| it.parent.is_some() && it.parent == parent);
            replaced.extend(known.or_else(sibling));
        }
        let landmarks = Arc::make_mut(&mut self.meta.backups.landmarks);
        replaced.into_iter().for_each(|at| _ = landmarks.remove(at));
        if landmarks.len() >= MOST_LANDMARKS * if has_series { LANDMARKS_PER_SERIES } else { 1 } {
            landmarks.remove(0);
        }
        landmarks.push(Landmark { id, point, parent });
    }

    pub(super) fn renew_snapshot(&mut self, id: SnapshotId) -> Answer<()> {
        let holds = Arc::make_mut(&mut self.meta.backups.holds);
        let hold = holds.iter_mut().find(|hold| hold.id == id);
        Ok(hold.map(|hold| hold.renewed_at = self.meta.applied).ok_or(Refusal::NoSuchSnapshot))
    }

    /// Ends a snapshot, unless it has been renewed since the leader found it abandoned.
    pub(super) fn abandon_snapshot(&mut self, id: SnapshotId, renewed_at: u64) {
        if self.meta.backups.hold(id).is_some_and(|hold| hold.renewed_at == renewed_at) {
            self.end_snapshot(id);
        }
    }

    pub(super) fn release_snapshot(&mut self, id: SnapshotId, is_head: bool) {
        self.end_snapshot(id);
        if !is_head {
            let landmarks = Arc::make_mut(&mut self.meta.backups.landmarks);
            landmarks.retain(|landmark| landmark.id != id || landmark.parent.is_some());
        }
    }

    fn end_snapshot(&mut self, id: SnapshotId) {
        self.buffer.remove(Table::Snapshots.key(id));
        if !self.meta.follows(Old::SnapshotsHaveNoSeries) && self.meta.backups.hold(id).is_some() {
            // The head of a long run is as new as its end.
            Arc::make_mut(&mut self.meta.backups.landmarks).sort_by_key(|it| it.id == id);
        }
        let holds = Arc::make_mut(&mut self.meta.backups.holds);
        holds.retain(|hold| hold.id != id);
        let retained = &mut self.meta.retained;
        retained.released_before = holds.first().map_or(retained.kept_to, |hold| hold.kept_from);
    }

    /// Frees the object or the append that is being removed from `row`, unless a snapshot has it.
    pub(super) fn free_unless_held(&mut self, row: &[u8], value: &Value) -> Result<()> {
        self.free_spares(row, value)?;
        let position = value.info.position;
        if !self.is_held(position) || Flaw::FreeHeldValues.is_planted() {
            return self.free_value(value);
        }
        let kept = rows::kept(row, position);
        self.buffer.put(Table::Queue.key(self.meta.retained.kept_to), &rows::name_in(&kept)?);
        self.buffer.put(kept, value);
        self.meta.retained.kept_to += 1;
        Ok(())
    }

    fn is_held(&self, position: Position) -> bool {
        self.meta.backups.holds.iter().any(|hold| hold.positions.contains(&position))
    }

    /// Queues the name of a version that changes tables, since a scan of a snapshot could miss it in both.
    pub(super) fn note_move_if_held(&mut self, key: &Key, position: Position) {
        if self.is_held(position) {
            self.queue_version(key, position);
        }
    }

    fn queue_version(&mut self, key: &Key, position: Position) {
        let name = Name::of(key.clone(), Some(VersionId::Value(position)));
        self.buffer.put(Table::Queue.key(self.meta.retained.kept_to), &name);
        self.meta.retained.kept_to += 1;
    }

    /// Keeps the tags and the lock that the next write replaces, if a snapshot has them. A snapshot of the
    /// latest writes has those of older values too, since one of these writes may have changed them.
    pub(super) fn keep_former(
        &mut self,
        key: &Key,
        written_at: Position,
        Attributes { tags, lock, .. }: Attributes,
    ) -> Result<()> {
        let Some(newest) = self.meta.backups.holds.last() else { return Ok(()) };
        if written_at >= newest.positions.end || self.meta.follows(Old::SnapshotsShowLaterTags) {
            return Ok(());
        }
        let row = Table::Former.key(written_at.0);
        let mut states: Vec<Former> = self.buffer.get(&row)?.unwrap_or_default();
        if newest.state_among(&states).is_none() {
            states.push(Former { changed_at: self.meta.position + 1, tags, lock });
            self.store_former(row, states);
            self.queue_version(key, written_at);
        }
        Ok(())
    }

    /// Stores those of a value's former states that a snapshot still has.
    fn store_former(&mut self, row: Vec<u8>, states: Vec<Former>) {
        let holds = self.meta.backups.holds.iter();
        let mut needed = Vec::from_iter(holds.filter_map(|it| it.state_among(&states)));
        needed.dedup();
        match Vec::from_iter(needed.into_iter().map(|at| states[at].clone())) {
            states if states.is_empty() => self.buffer.remove(row),
            states => self.buffer.put(row, &states),
        }
    }

    /// Frees a bounded number of the kept values that no snapshot needs any more.
    pub(super) fn free_released(&mut self) -> Result<()> {
        let missing = || IndexError::Invalid("a kept value is missing".into());
        let mut seen = 0;
        while self.meta.retained.has_released() && seen < trim::EXTENTS {
            let queued = Table::Queue.key(self.meta.retained.kept_from);
            let mut extents = 0;
            match self.buffer.get(&queued)?.ok_or_else(missing)? {
                name @ Name::Version { .. } => {
                    let row = rows::value(&name);
                    let value: Value = self.buffer.get(&row)?.ok_or_else(missing)?;
                    self.free_value(&value)?;
                    self.buffer.remove(row);
                    extents = value.extents.len();
                }
                Name::Versioned { id: Some(VersionId::Value(position)), .. } => {
                    let row = Table::Former.key(position.0);
                    if let Some(states) = self.buffer.get(&row)? {
                        self.store_former(row, states);
                    }
                }
                _ => {}
            }
            self.buffer.remove(queued);
            self.meta.retained.kept_from += 1;
            seen += extents.max(1);
        }
        Ok(())
    }

    /// Removes up to `most` of the points whose lines have been trimmed.
    pub(super) fn trim_points(&mut self, most: usize) -> Result<()> {
        let Some(Point { serial: last, .. }) = self.meta.backups.point else { return Ok(()) };
        let old = self.meta.backups.forgotten_points + 1..last.saturating_sub(LEAST_POINTS);
        for serial in old.take(most) {
            let row = Table::Points.key(serial);
            let is_wanted = |point: Point| point.position >= self.meta.retained.oldest();
            if last - serial < MOST_POINTS && self.buffer.get(&row)?.is_some_and(is_wanted) {
                break;
            }
            self.buffer.remove(row);
            self.meta.backups.forgotten_points = serial;
        }
        Ok(())
    }
}
