//! Winning a term together with its quorum, and standing again when another quorum is needed.

use std::time::Duration;

use itertools::Itertools;
use shardwright_core::model::membership::{RaftId, server_of};
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::Stage;
use shardwright_core::recovery::attendance::Silence;
use shardwright_core::recovery::canvass::{Bid, longest_wait};
use shardwright_core::recovery::election::VoteCheck;
use shardwright_core::recovery::restart::Message;
use shardwright_core::recovery::timers::NOTICE;
use shardwright_core::voting::raft::RaftView;
use shardwright_core::voting::renewal::Sight;

use super::election::TICK;
use super::{Driver, RECOVERY_TICKS};

/// For how long, in one term, this voter has belonged to a quorum that was being named.
#[derive(Default)]
pub(super) struct Pledge {
    term: u64,
    lasted: Duration,
    /// The first bid of that term that named it. Any other must still be answered, as a rival.
    bid: Option<Bid>,
}

impl Driver {
    /// Whether to drop a fellow member's canvass, which would keep this voter from other elections. A
    /// sound member has finished by now. One that is often paused counts its time too slowly.
    pub(super) fn is_naming_overdue(&mut self, bid: Bid) -> bool {
        let longest = longest_wait(self.shared.context.settings.silence_limit()) + NOTICE;
        bid.term == self.pledge.term
            && bid.quorum.names(self.shared.context.identity.me)
            && *self.pledge.bid.get_or_insert(bid) == bid
            && self.pledge.lasted > longest
    }

    /// Asks the voters whether they remember their votes, once those make a majority.
    pub(super) fn check_votes(&mut self) {
        let checks = self.votes.checks(&self.raft);
        self.send_checks(checks);
        self.votes.win_if_elected(&mut self.raft);
    }

    /// Lets a tick pass for the canvass, and now and then repeats what has not been answered.
    pub(super) fn tick_canvass(&mut self) {
        let state = self.raft.recovery_state();
        if self.pledge.term != state.term {
            self.pledge = Pledge { term: state.term, ..Pledge::default() };
        }
        if self.recovery.is_being_named(state) {
            self.pledge.lasted += TICK;
        }
        self.continue_canvass(TICK);
        if self.ticks % RECOVERY_TICKS == 1 {
            let checks = self.votes.unanswered(&self.raft);
            self.send_checks(checks);
            self.carry_out(self.recovery.repeat_canvass());
        }
    }

    /// Lets this much time pass for the canvass. An answer may end it too, and no tick is waited for then.
    pub(super) fn continue_canvass(&mut self, elapsed: Duration) {
        let is_wide = self.recovery.canvassing().is_some_and(|bid| bid.quorum == Quorum::Wide);
        if elapsed.is_zero() && !is_wide {
            return;
        }
        let (state, peers) = (self.raft.recovery_state(), &self.shared.context.peers);
        let silence_of = |voter| match peers.silence_of(voter, state.committed.term) {
            Silence::Suspect if self.tails.collector.collects_from(voter) => Silence::Sending,
            silence => silence,
        };
        let actions = self.recovery.tick_canvass(state, elapsed, silence_of);
        self.carry_out(actions);
    }

    /// If a majority has entries on disk that the quorum is not known to have, asks the others what
    /// they have in memory. A slow disk then holds up no commit for more than a tick.
    pub(super) fn ask_for_receipts(&mut self) {
        let raft = &mut self.raft;
        let durable = raft.durable();
        if durable > raft.committed() {
            let lacking = Vec::from_iter(raft.replicas().filter(|it| it.received < durable));
            lacking.into_iter().for_each(|follower| raft.send_heartbeat(follower.id));
        }
    }

    pub(super) fn tick_renewal(&mut self) {
        let context = &self.shared.context;
        let stragglers = self.confirmation.stragglers(&self.raft);
        let is_absent = |server| context.peers.silence_of(server, 0) == Silence::Absent;
        let sight_of = |id| match context.peers.stage_of(server_of(id)) {
            Some(Stage::Electing | Stage::Running) if stragglers.contains(&id) => Sight::Awaited,
            Some(Stage::Electing | Stage::Running) => Sight::Present,
            None if is_absent(server_of(id)) => Sight::Gone,
            _ => Sight::Missing,
        };
        let round_trip = context.peers.round_trip_to_majority();
        let Some(quorum) = self.renewal.tick(&self.raft, TICK, round_trip, sight_of) else {
            return;
        };
        if self.raft.is_transferring_leadership() {
            return;
        }
        if quorum == Quorum::Wide {
            tracing::info!("more than a bare majority keeps up, so this leader stands again");
        } else {
            let voters = context.identity.servers();
            let without = voters.filter(|&voter| quorum.leaves_out(voter)).join(", ");
            tracing::info!(without, "only a bare majority keeps up, so this leader stands again");
        }
        self.votes.renew(&mut self.raft, quorum);
    }

    fn send_checks(&mut self, checks: Vec<(RaftId, VoteCheck)>) {
        for (voter, check) in checks {
            self.send_recovery(server_of(voter), Message::CheckVote(check));
        }
    }
}
