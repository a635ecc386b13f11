//! Carrying out the core's [`takeover`] from a stalled leader, and its judgement of a
//! [late](shardwright_core::voting::lateness) one.

use std::time::Duration;

use shardwright_core::model::ids::ServerId;
use shardwright_core::model::stored::Format;
use shardwright_core::policy::health::Work;
use shardwright_core::policy::slowness::max_slow_servers;
use shardwright_core::recovery::timers::ELECTION_TIMEOUT;
use shardwright_core::voting::lateness::{Lateness, Tenure};
use shardwright_core::voting::raft::RaftView;
use shardwright_core::voting::takeover::{self, Complaint, Message, Step, Takeover, Usual};
use shardwright_env::Moment;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Notice, RaftMessage};

use super::Driver;
use super::election::{self, TICK};

/// An append of this size takes 12 ms to reach 24 followers at 1 Gbit/s.
const BULK_BYTES: usize = 64 << 10;

pub(super) fn is_bulk(append: &RaftMessage) -> bool {
    let plain = append.entries.iter().map(|(.., data)| data);
    plain.chain(&append.compressed).map(|it| it.len()).sum::<usize>() >= BULK_BYTES
}

#[derive(Default)]
pub(super) struct Oversight {
    pub(super) takeover: Takeover,
    /// It is `None` where leaders are not judged.
    usual: Option<Usual>,
    lateness: Lateness,
    /// While this voter leads, its term and its judgement of itself.
    tenure: Option<(u64, Tenure)>,
}

impl Oversight {
    pub(super) fn tenure(&self) -> Option<&Tenure> {
        self.tenure.as_ref().map(|(_, tenure)| tenure)
    }

    fn lateness_us(&self) -> u32 {
        self.lateness.mean().as_micros() as u32
    }
}

impl Driver {
    pub(super) fn tick_oversight(&mut self, due: Moment) {
        let Context { env, identity, peers, settings, .. } = &*self.shared.context;
        let Oversight { usual, lateness, tenure, .. } = &mut self.oversight;
        lateness.tick(TICK, due, env.now());
        let is_on = peers.level() >= Format::V13
            && max_slow_servers(identity.shape) > 0
            && !settings.slow_leader_stays;
        let timeout = TICK * self.raft.election_timeout() as u32;
        let syncs = TICK * 2 * self.persistence.sync_ticks() as u32;
        // A heartbeat may wait behind a fragment, which is not split. The leader's link is taken to be like this one.
        let fragment_bytes = settings.pack_bytes as f64 / identity.shape.threshold() as f64;
        let on_link = |rate| Duration::from_secs_f64(fragment_bytes / rate as f64);
        let fragment_time = peers.outbound.bytes_per_s().map_or(Duration::ZERO, on_link);
        *usual = is_on.then(|| Usual {
            round_trip: peers.round_trip_to_majority(),
            added: syncs + timeout.saturating_sub(ELECTION_TIMEOUT),
            allowance: lateness.allowance() + fragment_time,
        });
        tenure.take_if(|(term, _)| *term != self.raft.term() || !self.raft.is_leader());
        if is_on && self.raft.is_leader() && tenure.is_none() {
            *tenure = Some((self.raft.term(), Tenure::new(env.now(), lateness.mean())));
        }
        if self.raft.is_leader() && self.rationing.is_in_use() {
            self.excuse_bulk();
        }
    }

    /// Has a leader compare its lateness with its followers'.
    pub(super) fn judge_tenure(&mut self) {
        let Context { env, identity, .. } = &*self.shared.context;
        let own = self.oversight.lateness.mean();
        if let Some((_, tenure)) = &mut self.oversight.tenure
            && tenure.judge(env.now(), own, identity.shape.faults().into())
        {
            identity.peers().for_each(|peer| self.tell(peer, Message::HowLate));
        }
    }

    /// Call this while heartbeats may wait behind many entries, and before those leave.
    pub(super) fn excuse_bulk(&mut self) {
        let Context { env, identity, .. } = &*self.shared.context;
        if self.oversight.usual.is_some() && self.oversight.takeover.needs_excuse(env.now()) {
            self.oversight.takeover.excuse(env.now());
            identity.peers().for_each(|peer| self.tell(peer, Message::Excuse));
        }
    }

    /// When [`Driver::watch_leader`] has its next step to take.
    pub(super) fn takeover_due(&self) -> Option<Moment> {
        let usual = self.oversight.usual.filter(|_| self.may_complain())?;
        self.oversight.takeover.due(usual, self.shared.is_leader_awaited())
    }

    pub(super) fn watch_leader(&mut self) {
        let Context { env, identity, peers, .. } = &*self.shared.context;
        let (now, term, leader) = (env.now(), self.raft.term(), self.raft.leader());
        self.oversight.takeover.enter(term, now);
        if self.takeover_due().is_none_or(|due| now < due) {
            return;
        }
        let Step::Complain(attempt) = self.oversight.takeover.step(now) else {
            return leader.into_iter().for_each(|leader| self.tell(leader, Message::Ask));
        };
        let is_fit = |&voter: &_| Some(voter) != leader && peers.can_do(voter, Work::Optional);
        let arbiters = takeover::arbiters(term, identity.servers().filter(is_fit));
        if let Some(&arbiter) = arbiters.get(attempt) {
            let is_fit = self.can_take_over() && peers.can_do(identity.me, Work::UpToDate);
            let lateness_us = match peers.can_do(identity.me, Work::Optional) {
                true => self.oversight.lateness_us(),
                false => u32::MAX,
            };
            let end = self.recovery.held(self.raft.recovery_state());
            let complaint = Complaint { end, lateness_us: is_fit.then_some(lateness_us) };
            self.tell(arbiter, Message::Complain(complaint));
        }
    }

    pub(super) fn receive_takeover(&mut self, from: ServerId, term: u64, message: Message) {
        let Context { env, identity, .. } = &*self.shared.context;
        let Some(usual) = self.oversight.usual.filter(|_| term == self.raft.term()) else { return };
        self.oversight.takeover.enter(term, env.now());
        match message {
            Message::Ask if self.raft.is_leader() => self.raft.send_heartbeats_to(from),
            Message::Complain(complaint) if self.may_complain() => {
                if self.oversight.takeover.record(from, complaint) {
                    identity.servers().for_each(|voter| self.tell(voter, Message::Alarm));
                }
                if let Some(successor) = self.oversight.takeover.appoint(identity.shape) {
                    self.tell(successor, Message::Appoint);
                }
            }
            Message::Excuse => self.oversight.takeover.excuse(env.now()),
            Message::Alarm => self.oversight.takeover.alarm(),
            Message::Appoint
                if self.may_complain()
                    && self.can_take_over()
                    && self.oversight.takeover.accepts(usual, env.now()) =>
            {
                tracing::info!("no leader has answered most voters, so this one stands");
                self.raft.stand_again();
            }
            Message::HowLate => self.tell(from, Message::Lateness(self.oversight.lateness_us())),
            Message::Lateness(us) if let Some((_, tenure)) = &mut self.oversight.tenure => {
                tenure.record(from, Duration::from_micros(us.into()))
            }
            _ => {}
        }
    }

    /// The second half of the election timeout is left to the ordinary election, so the two never meet.
    fn may_complain(&self) -> bool {
        self.raft.is_follower()
            && self.raft.is_voter()
            && 2 * self.raft.election_elapsed() < self.raft.election_timeout()
            && self.recovery.takes_part()
            && !self.recovery.awaits_election(self.raft.recovery_state())
    }

    fn can_take_over(&self) -> bool {
        election::is_able(&self.raft)
            && !self.election.holds_back()
            && self.recovery.may_stand(self.raft.recovery_state())
            && !self.history.is_abandoned(&self.raft)
    }

    fn tell(&self, voter: ServerId, message: Message) {
        self.shared.context.peers.notify(voter, Notice::Takeover(self.raft.term(), message));
    }
}
