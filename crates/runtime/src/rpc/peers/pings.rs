//! Which servers of this set seem to be alive, and how they are doing. That is only a guess, which
//! saves time and bytes. Safety depends only on the greeting and the warning that each ping carries.
//!
//! Voters ping each other in every interval, which is 250 ms by default. There are only N voters,
//! but the pings of the other sets grow with the cluster, and wake processes that have nothing else
//! to do. So a subscriber pings a healthy peer only in every fourth interval, unless its state has
//! changed.

use std::time::Duration;

use parking_lot::MutexGuard;
use shardwright_api::{NodeState, RoomFor};
use shardwright_core::model::ids::ServerId;
use shardwright_core::policy::health::{PeerHealth, SetHealth, Work};
use shardwright_core::policy::room::Purpose;
use shardwright_core::policy::slowness::max_slow_servers;
use shardwright_core::recovery::{Run, Stage};
use shardwright_env::{Lane, Moment};

use super::Peers;
use crate::rpc::message::{Body, Clock, Report, WriteClasses};

/// A server is taken to be down when its ping is overdue by this many intervals.
const OVERDUE_INTERVALS: u32 = 3;
/// The intervals between two pings from a subscriber whose state has not changed.
const SUBSCRIBER_INTERVALS: u32 = 4;

/// A peer that has not pinged for this long counts as down.
pub(super) fn ping_timeout(is_voter: bool, interval: Duration) -> Duration {
    interval * (intervals_between_pings(is_voter) + OVERDUE_INTERVALS)
}

fn intervals_between_pings(is_voter: bool) -> u32 {
    if is_voter { 1 } else { SUBSCRIBER_INTERVALS }
}

impl Report {
    /// Takes back the claim that the server holds all that it should.
    fn cast_doubt(&mut self) {
        if self.status.state == NodeState::Up {
            self.status.state = NodeState::Recovering;
        }
        (self.balanced_at, self.settled_at) = (None, None);
    }

    /// The fields whose changes peers must learn of at once. The others may be a second old.
    fn urgent_fields(&self) -> impl PartialEq + use<> {
        let Report { status, serving, leaving, headroom, settled_at, .. } = self;
        let room = (headroom.room(), headroom.admits(Purpose::Write));
        let state = (status.state, status.slow, status.has_lost_shares, self.is_label_unchecked);
        (state, *serving, *leaving, room, *settled_at, self.unheard.clone(), self.damage)
    }
}

/// How far this server has got with stopping.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    /// It has not been told to stop.
    Staying,
    /// It still answers, but should be given no work that another server can do.
    Leaving,
    /// It is about to exit, and should count as down.
    Gone,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Phase {
    run: Run,
    serving: bool,
    /// The peer has echoed a recent ping. One that can send but not receive counts as down, or
    /// every request would wait for it.
    hears_us: bool,
}

/// The last ping from one peer.
pub(super) struct LastPing {
    /// `None` once its connection has broken.
    at: Option<Moment>,
    /// Since when the peer has been alive without a break.
    since: Moment,
    /// The last ping by which it could take shares.
    served_at: Option<Moment>,
    /// When this changes, the peer is pinged back at once.
    phase: Phase,
    stage: Stage,
    sent_us: u64,
    round_trip: Option<Duration>,
    report: Report,
}

impl Peers {
    pub(super) fn ping_timeout(&self) -> Duration {
        ping_timeout(self.is_voter(), self.ping_interval)
    }

    /// Tells every peer how this server is doing.
    pub fn ping_all(&self, report: Report) {
        self.store_report(report);
        self.identity.peers().for_each(|peer| self.ping(peer));
    }

    /// Pings the peers whose turn it is. Call this once in every interval, with the number of the
    /// interval.
    pub fn ping_in_turn(&self, report: Report, interval: usize) {
        let has_changed = self.store_report(report);
        self.report_errands();
        self.forget_old_outlines();
        self.favour_recovery();
        let round_trip = self.round_trip();
        if !round_trip.is_zero() {
            self.distance.lock().note(self.env.now(), round_trip);
        }
        // An heir's peers may be voters already, and expect as many pings.
        let turns = intervals_between_pings(self.is_voter_or_heir()) as usize;
        for peer in self.identity.peers() {
            let is_due = self.identity.place_of(peer).index() % turns == interval % turns;
            if is_due || has_changed || !self.can_do(peer, Work::Necessary) {
                self.ping(peer);
            }
        }
    }

    /// Keeps a report for the next pings. Returns whether peers must learn of it at once.
    fn store_report(&self, mut report: Report) -> bool {
        let presence = self.presence.lock();
        report.leaving = *presence != Presence::Staying;
        if *presence == Presence::Gone {
            (report.serving, report.status.state) = (false, NodeState::Down);
        }
        let urgent_fields = report.urgent_fields();
        std::mem::replace(&mut *self.report.lock(), report).urgent_fields() != urgent_fields
    }

    /// Says in every ping from now on that this server is stopping, and pings at once.
    pub fn announce(&self, presence: Presence) {
        *self.presence.lock() = presence;
        let report = self.report.lock().clone();
        self.ping_all(report);
    }

    /// Whether this server has been told to stop.
    pub fn is_leaving(&self) -> bool {
        *self.presence.lock() != Presence::Staying
    }

    /// A server's last report, and whether it seems to be alive.
    pub fn report_of(&self, server: ServerId) -> (Report, bool) {
        let (mut report, alive) =
            self.with_report(server, |report, alive| (report.clone(), alive)).unwrap_or_default();
        report.status.slow = report.status.slow && self.may_count_as_slow(server);
        (report, alive)
    }

    /// Servers that fall behind together may all declare themselves slow before they hear of each other.
    /// Only the first few of them count as that.
    fn may_count_as_slow(&self, server: ServerId) -> bool {
        let is_slow = |report: &Report, alive: bool| alive && report.status.slow;
        let before = self.identity.servers().take_while(|&other| other != server);
        let slow = before.filter(|&other| self.with_report(other, is_slow) == Some(true));
        slow.count() < max_slow_servers(self.identity.shape)
    }

    /// Whether this server has declared itself slow, even if too many others have for that to count.
    pub fn has_declared_itself_slow(&self) -> bool {
        self.report.lock().status.slow
    }

    /// What a server of this set can be asked to do.
    pub(crate) fn health(&self, server: ServerId) -> PeerHealth {
        let is_slow = self.with_report(server, |report, _| report.status.slow) == Some(true)
            && self.may_count_as_slow(server);
        let health = |report: &Report, alive: bool| PeerHealth {
            is_serving: alive && report.serving,
            is_slow_or_leaving: is_slow || report.leaving,
            is_lagging: report.is_lagging,
            is_stranded: report.status.waits_for_room == Some(RoomFor::Snapshot),
            has_refused: report.has_refused,
            is_compactor_stalled: report.is_compactor_stalled,
            is_faulty: report.status.fault.is_some(),
            has_lost_shares: report.status.has_lost_shares,
            is_label_unchecked: report.is_label_unchecked,
            // It checks its label as it catches up. But it should not miss every pack while it copies an index.
            is_returning: report.is_label_unchecked && report.status.snapshot.is_none(),
            headroom: report.headroom,
            balanced_at: report.balanced_at,
        };
        self.with_report(server, health).unwrap_or_default()
    }

    /// What each server of this set can be asked to do. Each report is read once, so that no
    /// decision mixes two reports of the same server.
    pub fn set_health(&self) -> SetHealth {
        let servers = self.identity.servers();
        SetHealth::new(self.identity.shape, servers.map(|server| self.health(server)).collect())
    }

    /// Whether a peer is not serving now, but was within this time.
    pub fn has_just_lost_one(&self, within: Duration) -> bool {
        self.heard.lock().values().any(|heard| {
            !(self.is_alive(heard) && heard.phase.serving)
                && heard.served_at.is_some_and(|at| self.env.since(at) < within)
        })
    }

    /// Whether it is worth asking a server of this set, perhaps this one, to do this kind of work.
    pub fn can_do(&self, server: ServerId, work: Work) -> bool {
        self.health(server).can_do(work)
    }

    /// Whether a server of this set can do optional work, and has not declared itself slow, even in vain.
    pub fn is_quick(&self, server: ServerId) -> bool {
        self.can_do(server, Work::Optional)
            && self.with_report(server, |report, _| report.status.slow) == Some(false)
    }

    /// Whether this server is seconds behind in applying the log, and so slow to learn any outcome.
    pub fn is_self_lagging(&self) -> bool {
        self.health(self.identity.me).is_lagging
    }

    /// Whether writes do without this server, since it has yet to catch up after its start.
    pub fn is_returning(&self) -> bool {
        self.health(self.identity.me).is_returning
    }

    /// What each of the set's servers that is alive has been writing, this one included.
    pub fn write_classes(&self) -> Vec<WriteClasses> {
        let write_classes = |report: &Report, alive: bool| alive.then_some(report.write_classes);
        let servers = self.identity.servers();
        servers.filter_map(|server| self.with_report(server, write_classes)?).collect()
    }

    /// One of the peers that can do this kind of work, at random.
    pub fn any(&self, work: Work) -> Option<ServerId> {
        let found: Vec<_> = self.identity.peers().filter(|&peer| self.can_do(peer, work)).collect();
        found.get(self.env.random() as usize % found.len().max(1)).copied()
    }

    /// The median round trip to the peers. One slow peer does not move it; a slow self does.
    pub fn round_trip(&self) -> Duration {
        let times = self.round_trips();
        times.get(times.len() / 2).copied().unwrap_or_default()
    }

    /// The round trip to the farthest member of the nearest majority.
    pub fn round_trip_to_majority(&self) -> Duration {
        let nearest = self.round_trips().into_iter().take(self.identity.shape.faults().into());
        nearest.max().unwrap_or_default()
    }

    fn round_trips(&self) -> Vec<Duration> {
        let all = self.heard.lock();
        let mut times: Vec<_> =
            all.values().filter_map(|heard| heard.at.and(heard.round_trip)).collect();
        times.sort_unstable();
        times
    }

    /// The round trip to the peers when nothing queues on the way.
    pub fn least_round_trip(&self) -> Duration {
        self.distance.lock().round_trip()
    }

    /// Whether a voter asks the leader to append nothing for the moment, so that it can compact its
    /// index.
    pub fn wants_pause(&self, server: ServerId) -> bool {
        self.with_report(server, |report, alive| alive && report.index.wants_pause) == Some(true)
    }

    /// The last checkpoint that a voter has reported, and whether it is running and has room to
    /// catch up.
    pub fn checkpoint_of(&self, server: ServerId) -> Option<(u64, bool)> {
        self.with_report(server, |report, alive| {
            (report.checkpointed, alive && report.status.waits_for_room.is_none())
        })
    }

    /// One field from the report of each peer that is alive and has started.
    pub fn of_serving_peers<T>(&self, pick: impl Fn(&Report) -> T) -> Vec<T> {
        let pick = |report: &Report, alive: bool| (alive && report.serving).then(|| pick(report));
        self.identity.peers().filter_map(|peer| self.with_report(peer, pick)?).collect()
    }

    /// How many voters this one cannot reach, although a peer that it can reach says that they are
    /// alive.
    pub fn heard_only_by_others(&self) -> usize {
        self.identity.peers().filter(|&voter| self.is_heard_only_by_others(voter)).count()
    }

    /// Says in every ping from now on how far this server has got with starting, and pings at once
    /// if that has changed.
    pub fn set_stage(&self, stage: Stage) {
        if std::mem::replace(&mut *self.stage.lock(), stage) != stage {
            self.identity.peers().for_each(|peer| self.ping(peer));
        }
    }

    /// How far a server of this set has got with starting, if it seems to be alive.
    pub fn stage_of(&self, server: ServerId) -> Option<Stage> {
        if server == self.identity.me {
            return Some(*self.stage.lock());
        }
        let all = self.heard.lock();
        all.get(&server).filter(|heard| self.is_alive(heard)).map(|heard| heard.stage)
    }

    /// The time since a peer's last ping, unless its connection has broken.
    pub fn unheard_for(&self, peer: ServerId) -> Option<Duration> {
        Some(self.env.since(self.heard.lock().get(&peer)?.at?))
    }

    /// For how long a peer has been alive without a break, if it is alive and its report passes a
    /// test.
    pub fn heard_for(&self, peer: ServerId, passes: impl Fn(&Report) -> bool) -> Option<Duration> {
        let all = self.heard.lock();
        let heard = all.get(&peer).filter(|heard| self.is_alive(heard) && passes(&heard.report))?;
        Some(self.env.since(heard.since))
    }

    /// How many other voters are alive at such a stage, with no change of membership under way that
    /// concerns them.
    pub fn settled_voters(&self, counts: impl Fn(Stage) -> bool) -> usize {
        let is_settled_voter = |report: &Report, alive| alive && report.is_settled_voter;
        self.identity
            .peers()
            .filter(|&peer| self.stage_of(peer).is_some_and(&counts))
            .filter(|&peer| self.with_report(peer, is_settled_voter) == Some(true))
            .count()
    }

    pub(super) fn pinged(
        &self,
        from: ServerId,
        run: Run,
        stage: Stage,
        clock: Clock,
        mut report: Report,
    ) {
        let (mut to_ping, is_believed) = self.greeted(from, run, clock);
        if !is_believed {
            report.cast_doubt();
        }
        let phase = Phase { run, serving: report.serving, hears_us: clock.echo_us.is_some() };
        let now = self.env.now();
        let echo = clock.echo_us.filter(|&(run, _)| run == self.run);
        let sent_at = echo.map(|(_, us)| Duration::from_micros(us));
        self.attendance.lock().hear(now, (from, run), sent_at, clock.warning);
        let round_trip = sent_at.map(|at| now.saturating_sub(at));
        if let Some(round_trip) = round_trip {
            self.hear_clock(from, clock.wall_ms, round_trip);
        }
        let mut all = self.heard.lock();
        let since = all.get(&from).filter(|it| self.is_alive(it)).map_or(now, |it| it.since);
        let sent_us = clock.sent_us;
        let serves = phase.serving && phase.hears_us;
        let served_at = serves.then_some(now).or(all.get(&from).and_then(|it| it.served_at));
        let at = Some(now);
        let heard = LastPing { at, since, served_at, phase, stage, sent_us, round_trip, report };
        let before = all.insert(from, heard);
        drop(all);
        if before.is_none_or(|before| before.phase != phase) && !to_ping.contains(&from) {
            to_ping.push(from);
        }
        to_ping.into_iter().for_each(|peer| self.ping(peer));
    }

    pub(super) fn lost(&self, peer: ServerId) {
        if let Some(heard) = self.heard.lock().get_mut(&peer) {
            heard.at = None;
        }
    }

    pub(super) fn ping(&self, peer: ServerId) {
        let greeting = self.greet(peer);
        let choice = self.choice.lock().map(Box::new);
        let report = Report { choice, ..self.own_report().clone() };
        let echo = |heard: &LastPing| {
            let held =
                Some(self.env.since(heard.at?)).filter(|&held| held < self.ping_timeout())?;
            Some((heard.phase.run, heard.sent_us.checked_add(held.as_micros() as u64)?))
        };
        let echo_us = self.heard.lock().get(&peer).and_then(echo);
        let sent_us = self.env.now().as_micros() as u64;
        // The warning must be no older than the echo, by which the peer dates it.
        let warning = self.attendance.lock().warning_for(peer);
        let clock = Clock { sent_us, wall_ms: self.env.wall_ms(), echo_us, greeting, warning };
        let stage = *self.stage.lock();
        self.send(peer, Lane::Order, Body::Ping { stage, clock, report: Box::new(report) });
    }

    /// This server's last report, which does not call it `up` if it has doubted itself since.
    fn own_report(&self) -> MutexGuard<'_, Report> {
        let mut report = self.report.lock();
        if report.doubts != self.doubts() {
            report.cast_doubt();
        }
        report
    }

    fn is_alive(&self, heard: &LastPing) -> bool {
        heard.phase.hears_us && heard.at.is_some_and(|at| self.env.since(at) < self.ping_timeout())
    }

    pub(super) fn with_report<T>(
        &self,
        server: ServerId,
        at: impl FnOnce(&Report, bool) -> T,
    ) -> Option<T> {
        if server == self.identity.me {
            return Some(at(&self.own_report(), true));
        }
        let all = self.heard.lock();
        let heard = all.get(&server)?;
        Some(at(&heard.report, self.is_alive(heard)))
    }
}
