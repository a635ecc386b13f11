//! Passing the voters' role to another set. [`crate::model::seat`] has the whole protocol.

use std::sync::Arc;

use shardwright_api::{Phase, Refusal};

use super::Machine;
use crate::model::ids::SetId;
use crate::model::membership::Membership;
use crate::model::meta::ClusterMeta;
use crate::model::seat::Seat;

impl ClusterMeta {
    /// What this state shows of the voters' role.
    pub fn seat(&self) -> Seat {
        self.catalog.voting.seat(self.generation(), self.applied)
    }

    /// Whether a hand-over to the heir that was named at this index would take effect now. A voter that
    /// has been overruled may have acknowledged writes in its log, and only as a voter can it save them.
    pub fn may_hand_over(&self, named_at: u64) -> bool {
        let voting = self.catalog.voting;
        voting.heir.is_some() && voting.named_at == named_at && self.losses.overruled.is_empty()
    }
}

impl Machine {
    /// The cluster metadata after the last entry applied.
    pub fn meta(&self) -> &ClusterMeta {
        &self.meta
    }

    /// Names the heir, and returns whether that is a change. Naming the voters calls a move off.
    pub(super) fn name_heir(&mut self, set: SetId) -> Result<bool, Refusal> {
        self.meta.sets.get(&set).ok_or(Refusal::NoSuchSet)?;
        let (voting, applied) = (self.meta.catalog.voting, self.meta.applied);
        let heir = Some(set).filter(|&set| set != voting.set);
        if heir == voting.heir {
            return Ok(false);
        }
        if set < voting.set || heir.is_some() && !self.meta.catalog.is(set, Phase::Active) {
            return Err(Refusal::CannotVote);
        }
        let voting = &mut self.catalog().voting;
        (voting.heir, voting.named_at) = (heir, applied);
        Ok(true)
    }

    /// Makes the heir's servers the voters. Only they ever apply this with any effect.
    pub(super) fn hand_over(&mut self, named_at: u64) {
        if self.meta.may_hand_over(named_at) {
            self.catalog().voting = self.meta.catalog.voting.handed_over(self.meta.applied);
            let mut voters = self.meta.newest_voters();
            voters.sort_unstable();
            self.meta.membership = Arc::new(Membership { voters, ..Membership::default() });
        }
    }
}
