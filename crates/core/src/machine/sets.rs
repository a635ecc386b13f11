//! The life of a set: it enlists, may be drained, and is removed once it holds nothing.

use std::sync::Arc;

use shardwright_api::{Change, Phase, Refusal};

use super::Machine;
use crate::catalog::Address;
use crate::flaws::Flaw;
use crate::ids::{Incarnation, ServerId, SetId};
use crate::set::Set;

impl Machine {
    pub(super) fn enlist(&mut self, set: SetId) {
        let shape = self.head.shape;
        if set.exists_in(shape) && !self.head.catalog.phases.contains_key(&set) {
            self.head.sets.insert(set, Arc::new(Set::founded(shape)));
            self.catalog().phases.insert(set, Phase::Active);
        }
    }

    pub(super) fn change(&mut self, change: Change) -> Result<(), Refusal> {
        match change {
            Change::Drain { set } if SetId(set) == SetId::FIRST => Err(Refusal::FirstSet),
            Change::Drain { set } => self.enter(SetId(set), Phase::Draining),
            Change::Keep { set } => self.enter(SetId(set), Phase::Active),
            Change::Issue(credential) => {
                Arc::make_mut(&mut self.catalog().keyring).issue(credential)
            }
            Change::Revoke { id, founder } => {
                Arc::make_mut(&mut self.catalog().keyring).revoke(&id, &founder)
            }
            Change::Configure { bucket, setting } => self.configure(bucket, setting),
        }
    }

    fn enter(&mut self, set: SetId, phase: Phase) -> Result<(), Refusal> {
        self.head.sets.get(&set).ok_or(Refusal::NoSuchSet)?;
        self.catalog().phases.insert(set, phase);
        Ok(())
    }

    /// Its sessions go with it, so no pack that is still on its way can commit there.
    pub(super) fn remove(&mut self, set: SetId) {
        let is_empty = |set: &Arc<Set>| set.size.packs == 0 || Flaw::RemoveUnemptied.is_planted();
        if !self.head.catalog.is(set, Phase::Draining) || !is_empty(&self.head.sets[&set]) {
            return;
        }
        self.head.sets.remove(&set);
        self.catalog().phases.insert(set, Phase::Removed);
        for server in set.servers(self.head.shape) {
            self.catalog().addresses.remove(&server);
            self.close_guest_sessions(server);
        }
    }

    pub(super) fn locate(
        &mut self,
        server: ServerId,
        incarnation: Incarnation,
        at: String,
        tenure: u64,
    ) {
        let is_seated = self.head.member(server).is_some_and(|is| is.incarnation == incarnation);
        let known = self.head.catalog.addresses.get(&server);
        let is_news =
            |known: &Address| tenure > known.tenure || tenure == known.tenure && known.at != at;
        if is_seated && known.is_none_or(is_news) {
            let has_moved = known.is_some() || incarnation > Incarnation::FIRST || tenure > 0;
            self.catalog().addresses.insert(server, Address { at, has_moved, tenure });
        }
    }
}
