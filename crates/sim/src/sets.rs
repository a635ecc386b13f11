//! The sets of a run: their members, and how far each is in being drained or removed.

use std::ops::Range;
use std::sync::Arc;

use shardwright_api::Phase;
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_core::model::meta::ClusterMeta;

use crate::cluster::Cluster;

/// What the operator knows of a set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// It is not being drained.
    Kept,
    /// It is being drained.
    Draining,
    /// A request to drain it got no answer, and may still take effect after any later one.
    Doubtful,
    /// Some server knows that it has been removed.
    Removed,
}

impl Cluster {
    pub fn set_of(&self, id: usize) -> usize {
        self.sizes.set_of(ServerId(id as u16)).0.into()
    }

    pub fn members(&self, set: usize) -> Range<usize> {
        let span = self.sizes.span(SetId(set as u16));
        span.first.0.into()..usize::from(span.first.0) + span.shape.servers()
    }

    /// Makes the next set part of the run, and returns it. Its servers have yet to be started.
    pub fn add_set(&self) -> usize {
        let mut stages = self.stages.lock();
        stages.push(Stage::Kept);
        stages.len() - 1
    }

    /// The sets that have been added, and not removed.
    pub fn sets(&self) -> Vec<usize> {
        (0..self.set_of(self.size())).filter(|&set| !self.is_removed(set)).collect()
    }

    /// The servers of the sets that have been added and not removed.
    pub fn present(&self) -> Vec<usize> {
        self.sets().into_iter().flat_map(|set| self.members(set)).collect()
    }

    pub fn is_removed(&self, set: usize) -> bool {
        let is_gone = |meta: Arc<ClusterMeta>| meta.catalog.is(SetId(set as u16), Phase::Removed);
        let stage = self.stages.lock()[set];
        if matches!(stage, Stage::Draining | Stage::Doubtful) && self.meta().is_some_and(is_gone) {
            self.stages.lock()[set] = Stage::Removed;
        }
        self.stages.lock()[set] == Stage::Removed
    }

    /// The last set in which any running server is a voter.
    pub fn voting_set(&self) -> usize {
        self.meta().map_or(0, |meta| meta.catalog.voting.set.0.into())
    }

    /// The latest cluster metadata that any running voter has.
    pub fn meta(&self) -> Option<Arc<ClusterMeta>> {
        let metas = self.ids().filter_map(|id| self.process(id)?.1.applied_meta());
        metas.max_by_key(|meta| meta.applied)
    }
}
