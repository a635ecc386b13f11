//! Deciding what a restore does, before it changes anything.
//!
//! What the cluster has not touched since the fork becomes as it is in the head. What it has touched, or
//! may have, and differs from the head, is a *conflict*. The one exception is a cluster that has been recovered, which
//! keeps its own write if the head has none since the fork, or if it was made after the recovery.
//! An expiry is no such write, since old disks have old dates and old rules.
//!
//! The current values are planned [part](super::parts) by part. What that has seen decides the buckets and the
//! appends' positions. The parts are then gone through again, for their versions and for the buckets that are closed.

mod appends;
mod buckets;
mod objects;
mod owners;
mod passes;
mod versions;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardwright_api::{Key, Position, Version, Versioning};

pub use self::appends::Renumbering;
use self::buckets::Seen;
pub use self::passes::Work;
use super::archive::{Archive, Stack};
use super::credentials::Holders;
use super::history::Changed;
use super::notes::{Notes, Subject};
use super::survey::Cluster;
use super::traces::Act;
use super::values::Guard;
use super::versions::Retag;
use super::{Resolution, RestoreOptions};
use crate::format::{Entry, Manifest, Slot};

/// What is decided for the buckets and the log.
#[derive(Default)]
pub struct Plan {
    /// If the cluster is to skip to the head's position: its next one.
    pub skip_from: Option<Position>,
    /// If its log is to be trimmed, as the head's was.
    pub trim_before: Option<Position>,
    pub new_buckets: BTreeSet<String>,
    /// The buckets that it has, and that get the head's configuration.
    pub configured: BTreeSet<String>,
    /// Those that it has, and that are not known to be the head's.
    pub others: BTreeSet<String>,
    /// Those that it has, and that stand for the head's from now on, although they are others.
    pub adopted: BTreeSet<String>,
    /// The head's buckets for which none of the cluster's will stand.
    pub foreign: BTreeSet<String>,
    /// Those that are left out only because the cluster may have deleted them.
    pub doubtful: BTreeSet<String>,
    pub old_buckets: Vec<String>,
    /// The buckets that keep their configuration, but get the versioning that the head's versions need.
    pub versioned: Vec<(String, Versioning)>,
    /// The buckets that get none of the head's values.
    pub closed: BTreeSet<String>,
    seen: Seen,
}

/// What is decided for the keys of one part.
#[derive(Default, Serialize, Deserialize)]
struct Steps {
    /// The objects to put if they are still as they were seen. Keys with versions are not here in the end.
    writes: Vec<(Entry, Guard)>,
    deletes: Vec<(Key, Guard)>,
    retags: Vec<Retag>,
    /// What stays as the cluster has it, although the head differs.
    kept: Notes,
    conflicts: Vec<String>,
    /// The values that neither the head nor the cluster can give.
    lacking: Vec<Slot>,
    /// As in [`Restored`](super::Restored).
    left_out: usize,
}

/// What the history says of something that differs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// The cluster is only behind.
    Behind,
    /// The cluster has a later write.
    Ahead,
    Unknown,
}

struct Planner<'a> {
    head: &'a Manifest,
    cluster: &'a Cluster,
    holders: &'a Holders,
    /// Whether all that the head has is known. If not, nothing is deleted for not being in it.
    is_whole: bool,
    options: &'a RestoreOptions,
    plan: &'a mut Plan,
    steps: Steps,
}

impl Planner<'_> {
    /// Whether the head's side replaces the cluster's. If not, this notes why.
    fn replaces(&mut self, standing: Standing, subject: impl Into<Subject>, what: &str) -> bool {
        match (standing, self.options.resolution) {
            (Standing::Behind, _) | (_, Some(Resolution::Overwrite)) => return true,
            (Standing::Ahead, _) | (_, Some(Resolution::Keep)) => {
                self.steps.kept.add(subject, what)
            }
            (Standing::Unknown, None) => {
                self.steps.conflicts.push(format!("{} {what}", subject.into()))
            }
        }
        false
    }

    /// Notes that one of the head's values stays out, although no write of the cluster's is known to replace it.
    fn leave_out(&mut self, version: &Version) {
        let bucket = version.key.as_ref().map(|it| &*it.bucket);
        self.steps.left_out += usize::from(
            !version.is_marker() && !self.cluster.relation.has_held(bucket, version.position),
        );
    }

    /// Whether an object that only the cluster has is deleted. If not, this notes why.
    fn deletes(&mut self, is_behind: bool, slot: &Slot) -> bool {
        if self.is_whole && (is_behind || self.options.deletes_extra) {
            return true;
        }
        let what = "is only in the cluster";
        let is_ahead = self.own_change() == Standing::Ahead
            && !self.cluster.relation.is_untraced(self.cluster.values[slot].position);
        match self.options.resolution.is_some() || is_ahead {
            _ if !self.is_whole => self.steps.kept.add(slot, "may be in the head's damaged part"),
            true => self.steps.kept.add(slot, what),
            false => self.steps.conflicts.push(format!("{slot} {what}")),
        }
        false
    }

    /// The standing of a change to something that the head has not written since the fork.
    fn own_change(&self) -> Standing {
        self.cluster.relation.recovered_at.map_or(Standing::Unknown, |_| Standing::Ahead)
    }

    /// The standing of something that differs, given whether the cluster has changed it.
    fn standing(&self, changed: Changed) -> Standing {
        match changed {
            _ if self.cluster.relation.includes_head => self.own_change(),
            Changed::No => Standing::Behind,
            Changed::Yes { .. } => self.own_change(),
            Changed::Unknown => Standing::Unknown,
        }
    }
}
