//! The course of one request: it waits for its turn, is sent, and is settled.
//!
//! This is a state machine with no I/O. It [hears](Course::hear) events, and says what to do [next](Course::next).
//! Three rules hold:
//!
//! - **A write is settled only when no copy can take effect any more.** One that is in doubt is called off first.
//! - **Only a write that has its turn may end, or take the spool's reserve.** Before that it is sent without its end,
//!   so that a server refuses a stranger's, streams a live one, and takes one that the spool cannot keep.
//! - **Every attempt passes one gate, [`Course::cargo`], and pays one [price](Course::price).**
//!
//! An attempt is not given up because its server seems to have failed: that may be an election, which all servers
//! are waiting for. Another is made beside it.

mod endings;
mod signals;

use std::mem::take;
use std::time::Duration;

use shardwright_steering::{Errand, Moment, Outcome, Steering, Trip};

pub use self::signals::*;
use crate::attempt::{Body, End};
use crate::facts::{Client, Facts, Fate, Health, Repeat, Sighting};
use crate::flaws::Flaw;
use crate::jobs::Terms;
use crate::reply::Reply;
use crate::servers::Offers;

/// How often a request that has no answer looks at its servers' health.
pub const TICK: Duration = Duration::from_millis(100);
/// A write is slow once it has made no progress for this long, and for twice as long as others lately have.
const SLOW_WRITE: Duration = Duration::from_secs(1);
/// An attempt at a write is given up once it has made no progress for this long.
const STUCK_WRITE: Duration = Duration::from_secs(30);
/// Any attempt is given up once its server has been silent for this long.
pub const SILENT_SERVER: Duration = Duration::from_secs(10);
const MAX_PARALLEL: usize = 3;
/// The longest pause between rounds of failed attempts.
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// No further attempt begins once a request that is not spooled has been failing for this long.
const PASSING_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Earlier writes come first.
    Waiting,
    /// They are settled, but no copy may end yet.
    Due,
    Sent,
}

pub struct Course<'a> {
    steering: &'a Steering,
    terms: Terms,
    phase: Phase,
    copies: Vec<Copy>,
    tries: Tries,
    /// What has happened since the last action, and must be judged by the facts after it.
    dropped: Option<Copy>,
    ended: Option<(Copy, End)>,
    /// The latest failure, or the refusal that stands once the other copies have been called off.
    failure: Option<Reply>,
    /// A client that has only just left may mean its write to be stored, so that gets one attempt.
    has_grace: bool,
    may_go_early: bool,
    tick_at: Option<Moment>,
    /// What each tick allows once.
    may_leave: bool,
    may_add: bool,
    lacks_room: bool,
    /// No server was healthy, and the budget had nothing for another.
    is_blocked: bool,
}

/// An attempt that is under way.
struct Copy {
    trip: Trip,
    cargo: Cargo,
    began: Moment,
    is_early: bool,
    /// The tape has been left to another.
    is_spare: bool,
    server: Sighting,
}

/// What is known of the attempts under one write id.
#[derive(Default)]
struct Tries {
    errand: Option<Errand>,
    failures: u32,
    answers: u32,
    first_failed_at: Option<Moment>,
    paused_until: Moment,
    /// When a server said `SlowDown`, unless a ticket has come since.
    slowed_at: Option<Moment>,
    /// Nothing but a call-off may follow.
    is_over: bool,
    /// No copy with this id can take effect, and the request is to begin anew.
    is_spent: bool,
}

impl<'a> Course<'a> {
    pub fn new(steering: &'a Steering, terms: Terms) -> Self {
        Course {
            steering,
            terms,
            phase: Phase::Waiting,
            copies: Vec::new(),
            tries: Tries::default(),
            dropped: None,
            ended: None,
            failure: None,
            has_grace: true,
            may_go_early: true,
            tick_at: None,
            may_leave: false,
            may_add: false,
            lacks_room: false,
            is_blocked: false,
        }
    }

    /// Whether attempts that have lost should be heard out.
    pub fn hears_losers_out(&self) -> bool {
        self.tries.errand.as_ref().is_some_and(Errand::hears_losers_out)
    }

    pub fn may_be_long(&self) -> bool {
        self.terms.may_be_long
    }

    /// Takes note of an event. One that needs no facts to settle the request does so at once.
    pub fn hear(&mut self, event: Event) -> Option<Settled> {
        match event {
            Event::Turn => self.phase = Phase::Due,
            Event::Paid => self.tries.slowed_at = None,
            Event::Tick { servers, lacks_room } => {
                self.copies.iter_mut().zip(servers).for_each(|(copy, seen)| copy.server = seen);
                (self.tick_at, self.lacks_room) = (None, lacks_room);
                (self.may_leave, self.may_add) = (true, true);
            }
            Event::Left(to) => {
                self.copies.iter_mut().enumerate().for_each(|(at, it)| it.is_spare = at != to)
            }
            Event::NotSent(Reason::Alone) => self.is_blocked = true,
            Event::NotSent(reason) => {
                let now = self.steering.now();
                // Steering has put the hedge off, unless there was no server to offer it.
                if reason == Reason::Late && self.errand().hedge_at().is_some_and(|at| at <= now) {
                    self.errand().stop_hedging();
                }
            }
            Event::Ended(at, end) => {
                let copy = self.copies.remove(at);
                let is_plain = copy.cargo == Cargo::Request && !copy.is_early;
                let reply = match end {
                    End::Streams(reply) => reply.map(Body::Arriving),
                    End::Answered(it) if is_plain && it.status.is_success() => it.map(Body::Whole),
                    end => {
                        self.ended = Some((copy, end));
                        return None;
                    }
                };
                self.errand().judge(&copy.trip, Outcome::Final);
                return Some(Settled { fate: Fate::Stored, reply });
            }
        }
        None
    }

    /// The next thing to do. It is asked again, with new facts, until it says to wait.
    pub fn next(&mut self, facts: &Facts) -> Action {
        // A copy that has lost its tape before that could end never takes effect.
        if let Some(copy) = self.dropped.take() {
            self.errand().abandon(&copy.trip, facts.can_end);
        }
        if let Some(at) = self.copies.iter().position(|it| self.is_useless(it, facts)) {
            self.dropped = Some(self.copies.remove(at));
            return Action::Drop(at);
        }
        if let Some(action) = self.ended.take().and_then(|(copy, end)| self.judge(copy, end, facts))
        {
            return action;
        }
        if let Some(at) = self.copies.iter().position(|it| self.is_hopeless(it, facts)) {
            return Action::Fail(at);
        }
        match (self.phase, self.copies.is_empty()) {
            _ if self.tries.is_spent => self.forget(),
            (Phase::Due, true) if self.tries.errand.is_some() => self.forget(),
            (Phase::Due, has_none) => {
                (self.phase, self.has_grace) = (Phase::Sent, has_none);
                Action::GiveTurn
            }
            (_, true) => self.alone(facts),
            (_, false) => self.beside(facts),
        }
    }

    /// Begins the attempt that [`Action::Send`] has asked for, if steering and the budget agree.
    pub fn begin(
        &mut self,
        (cargo, reason): (Cargo, Reason),
        (health, offers): (Health, Offers),
        pay: impl FnOnce(Price) -> bool,
    ) -> Option<Trip> {
        let price = self.price(reason, health);
        let trip = match reason {
            Reason::Late => self.errand().hedge(offers, || pay(price))?,
            _ => pay(price).then(|| self.errand().begin(offers))??,
        };
        let (began, is_early) = (self.steering.now(), self.phase != Phase::Sent);
        let (is_spare, server) = Default::default();
        self.copies.push(Copy { trip: trip.clone(), cargo, began, is_early, is_spare, server });
        self.has_grace = false;
        Some(trip)
    }

    /// What a further attempt would carry, if one may begin at all.
    fn cargo(&self, facts: &Facts) -> Option<Cargo> {
        let is_in_doubt = self.is_in_doubt(facts);
        let is_wanted = match facts.client {
            Client::Waits => true,
            _ if Flaw::MissHangUp.is_planted() && facts.is_held_back => true,
            Client::JustLeft if self.has_grace => true,
            // Its client may be repeating it under that id, and settles it itself.
            _ => self.terms.has_own_id && is_in_doubt,
        };
        let can_call_off = self.terms.repeat.has_id()
            && !self.terms.has_own_id
            && (facts.has_start || self.terms.can_be_proven)
            && (facts.has_start || !Flaw::FreeKeyInDoubt.is_planted());
        match is_wanted && facts.has_start && !self.tries.is_over {
            true => Some(Cargo::Request),
            false => (is_in_doubt && can_call_off).then_some(Cargo::CallOff),
        }
    }

    /// Moving on from a server that has failed to a healthy one adds no load. Any other further attempt does.
    fn price(&self, reason: Reason, health: Health) -> Price {
        let is_further = self.tries.failures > 0 || !self.copies.is_empty();
        match reason {
            Reason::Late => Price::Hedge,
            Reason::Slow => Price::Tickets(10),
            _ if is_further && health != Health::Good && self.persists() => Price::Tickets(1),
            _ => Price::Free,
        }
    }

    /// Whether it is sent for as long as that takes.
    fn persists(&self) -> bool {
        self.terms.repeat == Repeat::UntilJudged || self.tries.is_over
    }

    fn has_lost_copy(&self) -> bool {
        self.tries.errand.as_ref().is_some_and(Errand::has_lost_copy)
    }

    fn is_in_doubt(&self, facts: &Facts) -> bool {
        self.has_lost_copy() || !self.copies.is_empty() && facts.can_end
    }

    fn errand(&mut self) -> &mut Errand {
        self.tries.errand.get_or_insert_with(|| self.terms.errand(self.steering))
    }

    /// Starts afresh. No copy with the old id can take effect.
    fn forget(&mut self) -> Action {
        self.tries = Tries::default();
        Action::Forget
    }

    fn wait(&mut self, facts: &Facts, until: Option<Moment>, for_ticket: bool) -> Action {
        let tick_at = Some(*self.tick_at.get_or_insert(facts.now + TICK));
        Action::Wait { tick_at, until, for_ticket }
    }

    /// With no attempt under way.
    fn alone(&mut self, facts: &Facts) -> Action {
        let is_early = self.phase == Phase::Waiting && facts.has_start;
        let cargo = self.cargo(facts).filter(|_| !is_early || self.is_of_use_early(facts));
        let Some(cargo) = cargo else {
            let may_be_of_use = self.needs_proof(facts) || self.is_arriving(facts);
            return match is_early {
                false => self.give_up(),
                true if self.tries.errand.is_some() => self.forget(),
                true if may_be_of_use && self.may_go_early => self.wait(facts, None, false),
                true => Action::Wait { tick_at: None, until: None, for_ticket: false },
            };
        };
        // A write with no body would take effect at once, though its tape may still be cut.
        if self.terms.repeat.has_id() && !self.terms.has_body && !facts.can_end {
            return Action::Wait { tick_at: None, until: None, for_ticket: false };
        }
        if facts.now < self.tries.paused_until {
            let until = Some(self.tries.paused_until);
            return Action::Wait { tick_at: None, until, for_ticket: false };
        }
        if let Some(slowed_at) = self.tries.slowed_at {
            // An S3 client repeats a write itself, so one that is kept here for long comes twice.
            let until = match self.persists() {
                true if self.has_lost_copy() || !self.terms.is_s3_clients => None,
                true => Some(slowed_at.max(self.tries.paused_until) + LONGEST_PAUSE),
                false => self.tries.first_failed_at.map(|at| at + PASSING_TIMEOUT),
            };
            if until.is_none_or(|at| facts.now < at) {
                return Action::Wait { tick_at: None, until, for_ticket: true };
            }
            self.may_go_early = false;
            return if is_early { self.forget() } else { self.give_up() };
        }
        match is_early {
            true if take(&mut self.may_add) => Action::Send(cargo, Reason::Early),
            true => self.wait(facts, None, false),
            false if take(&mut self.is_blocked) => self.wait(facts, None, true),
            false => {
                (self.tick_at, self.may_add) = (None, false);
                Action::Send(cargo, Reason::Alone)
            }
        }
    }

    /// With some under way.
    fn beside(&mut self, facts: &Facts) -> Action {
        // The spool may have to leave the body to one attempt. Before its turn, only a slow client can make it do so.
        let is_taken = facts.is_proven || !self.terms.can_be_proven;
        if take(&mut self.may_leave)
            && is_taken
            && (self.phase == Phase::Sent || facts.follows_slow_client)
            && let Some(at) = self.copies.iter().position(|it| it.server.takes_all())
        {
            return Action::Leave(at);
        }
        if facts.can_end {
            self.errand().note_whole(facts.bytes);
        }
        // The only attempt at a write that cannot be repeated is not called off for being slow.
        // A tape that has been left to it goes on only as that plays it.
        let is_left = self.terms.has_body && !facts.has_room && !facts.is_whole;
        let can_repeat = self.terms.repeat.allows_copies() && facts.has_start && !is_left;
        let cargo =
            self.cargo(facts).filter(|_| can_repeat || facts.is_whole && self.has_lost_copy());
        if cargo != Some(Cargo::Request) {
            self.errand().stop_hedging();
        }
        let hedge_at = self.errand().hedge_at();
        let reason = match take(&mut self.may_add) {
            _ if hedge_at.is_some_and(|at| at <= facts.now) => Some(Reason::Late),
            true => self.reason_to_stand_in(facts),
            false => None,
        };
        match cargo.zip(reason) {
            Some((cargo, reason)) => Action::Send(cargo, reason),
            None => self.wait(facts, hedge_at, false),
        }
    }

    fn reason_to_stand_in(&self, facts: &Facts) -> Option<Reason> {
        let slow = SLOW_WRITE.max(2 * facts.usual_stall);
        let all = |holds: &dyn Fn(&Copy) -> bool| self.copies.iter().all(holds);
        // Many servers may freeze together, so attempts at silent ones do not count.
        let live = self.copies.iter().filter(|it| it.server.silent_for < TICK).count();
        match &self.copies[..] {
            _ if live >= MAX_PARALLEL => None,
            [only] if only.server.health == Health::Silent => Some(Reason::Silent),
            _ if all(&|it| it.server.health != Health::Good) => Some(Reason::Unhealthy),
            _ => all(&|it| self.stall_of(it, facts) >= slow).then_some(Reason::Slow),
        }
    }

    /// For how long a whole write has been waiting for this copy, with no byte moving.
    fn stall_of(&self, copy: &Copy, facts: &Facts) -> Duration {
        match self.persists() && facts.can_end {
            true => facts.still_for.min(facts.now.saturating_sub(copy.began)),
            false => Duration::ZERO,
        }
    }

    fn needs_proof(&self, facts: &Facts) -> bool {
        !facts.is_proven && self.terms.can_be_proven
    }

    fn is_arriving(&self, facts: &Facts) -> bool {
        self.terms.may_be_long && !facts.is_whole
    }

    fn is_of_use_early(&self, facts: &Facts) -> bool {
        let can_go_on = !facts.is_held_back || facts.follows_slow_client;
        self.may_go_early && (self.needs_proof(facts) || self.is_arriving(facts) && can_go_on)
    }

    fn is_useless(&self, copy: &Copy, facts: &Facts) -> bool {
        let is_refused = |(_, end): &(Copy, End)| self.outcome_of(end) == Outcome::Refused;
        let is_recent = self.terms.may_be_long && facts.still_for < 2 * SLOW_WRITE;
        let is_too_early = match self.phase {
            Phase::Waiting => facts.has_room && !self.is_of_use_early(facts) && !is_recent,
            // The date in a playlist's id says which version is the newest, so it must be that of its turn.
            Phase::Due => self.terms.is_playlist || facts.client == Client::LongGone,
            Phase::Sent => false,
        };
        // One that began before its server recovered may be about to fail, so the body is not left to that.
        let may_be_doomed = self.lacks_room && copy.server.is_sound && !copy.server.takes_all();
        copy.is_spare
            || self.tries.is_spent
            || is_too_early
            || may_be_doomed && facts.has_start && !facts.is_whole
            || !facts.can_end && self.ended.as_ref().is_some_and(is_refused)
    }

    fn is_hopeless(&self, copy: &Copy, facts: &Facts) -> bool {
        // Its bytes may not have left yet, and must not once its client has.
        let is_unwanted = copy.cargo == Cargo::Request
            && copy.server.is_late
            && facts.client != Client::Waits
            && !self.terms.has_own_id;
        let silence = copy.server.silent_for.min(facts.now.saturating_sub(copy.began));
        is_unwanted || silence >= SILENT_SERVER || self.stall_of(copy, facts) >= STUCK_WRITE
    }
}
