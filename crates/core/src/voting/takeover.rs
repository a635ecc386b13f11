//! Replacing a leader that has stalled, long before the election timeout.
//!
//! A leader whose host takes its processors away holds up every request, and can do nothing about that
//! until it runs again. So its followers judge it, and only while somebody waits for it.
//!
//! 1. A follower that has heard nothing for longer than rounds are apart *asks* for a heartbeat.
//! 2. If that is late too, it *complains* to an *arbiter*, which all followers pick alike. The arbiter
//!    has the others ask as well, in case nobody waits there.
//! 3. Once a wide quorum has complained, the arbiter *appoints* the least [late](super::lateness) of
//!    those with the fullest log. That one stands as if it had been handed the lead.
//!
//! The complaints take the place of pre-votes. They change no state, so a follower that is itself slow
//! disturbs nobody, and there is one candidate, so no vote is split. An election that comes to nothing
//! is followed by another in the same way. Safety does not depend on any of this: a voter may stand at
//! any time.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_erasure::Shape;

use super::renewal::ROUND_TRIPS;
use crate::model::ids::ServerId;
use crate::model::seal::checksum;
use crate::recovery::tail::LogEnd;

/// A busy leader's messages may be this much further apart than two round trips.
const QUIET: Duration = Duration::from_millis(20);
/// Its heartbeat may take this long, besides the round trips. An election takes about as long.
const PATIENCE: Duration = Duration::from_millis(15);
/// Each new term doubles that for this long, so leaders that all seem slow are not changed for ever.
const WARY_FOR: Duration = Duration::from_secs(3);
const MOST_DOUBLINGS: u32 = 5;
/// A leader that sends much is left alone for this long. Its successor would have to send the same.
const EXCUSED_FOR: Duration = Duration::from_secs(1);

/// What voters say to each other about a leader's delays, from level 13. Any may be lost or late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// To the leader: send a heartbeat.
    Ask,
    /// To the arbiter: no leader has answered.
    Complain(Complaint),
    /// From the arbiter: somebody waits for the leader.
    Alarm,
    /// From the arbiter: stand for election.
    Appoint,
    /// From the leader: its messages may wait behind many entries for a while.
    Excuse,
    /// From the leader: how late are you?
    HowLate,
    /// The answer, in microseconds.
    Lateness(u32),
}

/// What a follower that complains says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Complaint {
    /// The end of its log. Nobody can win with a shorter one.
    pub end: LogEnd,
    /// How late it is, in microseconds, if it can stand.
    pub lateness_us: Option<u32>,
}

/// The delays that are usual at present.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usual {
    /// The round trip to a majority.
    pub round_trip: Duration,
    /// What else makes an election worth avoiding, such as slow syncs.
    pub added: Duration,
    /// How much longer a heartbeat may take, since all voters may be [overloaded](super::lateness).
    pub allowance: Duration,
}

/// What a follower must do now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Send [`Message::Ask`] to the leader, if there is one.
    Ask,
    /// Complain to the [arbiter](arbiters) of this number.
    Complain(usize),
}

/// One voter's part in this, as a follower and as an arbiter.
#[derive(Debug, Default)]
pub struct Takeover {
    term: u64,
    /// When the last of the doublings ends.
    wary_until: Duration,
    excused_until: Duration,
    silence: Silence,
}

/// All that has happened since the leader was last heard, or the term began.
#[derive(Debug, Default)]
struct Silence {
    /// When it began, or this voter took its last step.
    since: Duration,
    steps: usize,
    is_alarmed: bool,
    complaints: BTreeMap<ServerId, Complaint>,
    has_appointed: bool,
}

/// The order in which these voters are arbiters in a term. It has no pattern, since neighbours often
/// fail together.
pub fn arbiters(term: u64, voters: impl Iterator<Item = ServerId>) -> Vec<ServerId> {
    let mut voters = Vec::from_iter(voters);
    voters.sort_by_cached_key(|voter| {
        let seed = checksum(&[term.to_le_bytes(), u64::from(voter.0).to_le_bytes()].concat());
        seed.wrapping_mul(0x9e37_79b1)
    });
    voters
}

impl Takeover {
    /// Call this before all else, whenever the term may have changed.
    pub fn enter(&mut self, term: u64, now: Duration) {
        if std::mem::replace(&mut self.term, term) != term {
            let longest = now + WARY_FOR * MOST_DOUBLINGS;
            self.wary_until = longest.min(self.wary_until.max(now) + WARY_FOR);
            self.excused_until = now;
            self.hear_leader(now);
        }
    }

    /// Notes a message from this term's leader.
    pub fn hear_leader(&mut self, now: Duration) {
        self.silence = Silence { since: now, ..Silence::default() };
    }

    /// Notes the leader's [`Message::Excuse`].
    pub fn excuse(&mut self, now: Duration) {
        self.excused_until = now + EXCUSED_FOR;
    }

    /// Whether a leader that is about to send much must excuse itself first.
    pub fn needs_excuse(&self, now: Duration) -> bool {
        self.excused_until <= now + EXCUSED_FOR * 3 / 4
    }

    /// Notes that somebody waits for the leader at another voter.
    pub fn alarm(&mut self) {
        self.silence.is_alarmed = true;
    }

    /// When the next step is due, if this or another voter `is_waiting`.
    pub fn due(&self, usual: Usual, is_waiting: bool) -> Option<Duration> {
        let wait = match self.silence.steps {
            0 => QUIET + usual.round_trip * 2 + usual.added,
            1 => self.patience(usual) + usual.allowance,
            _ => self.patience(usual),
        };
        let due = self.excused_until.max(self.silence.since + wait);
        (is_waiting || self.silence.is_alarmed).then_some(due)
    }

    /// Takes that step.
    pub fn step(&mut self, now: Duration) -> Step {
        let Silence { since, steps, .. } = &mut self.silence;
        (*since, *steps) = (now, *steps + 1);
        steps.checked_sub(2).map_or(Step::Ask, Step::Complain)
    }

    /// Takes a complaint. Returns whether it is the first, so that the others need an alarm.
    pub fn record(&mut self, from: ServerId, complaint: Complaint) -> bool {
        let is_first = self.silence.complaints.is_empty();
        self.silence.complaints.insert(from, complaint);
        is_first
    }

    /// The voter to appoint, once. With less than a wide quorum the election would
    /// [give notice](crate::recovery::canvass), which takes longer than a stall.
    pub fn appoint(&mut self, shape: Shape) -> Option<ServerId> {
        let Silence { complaints, has_appointed, .. } = &mut self.silence;
        if *has_appointed || complaints.len() <= shape.threshold() {
            return None;
        }
        let end = complaints.values().map(|it| it.end).max()?;
        let fullest = complaints.iter().filter(|(_, it)| it.end == end);
        let (_, voter) = fullest.filter_map(|(&id, it)| Some((it.lateness_us?, id))).min()?;
        *has_appointed = true;
        Some(voter)
    }

    /// Whether to take an appointment. A voter that has stalled since it complained may not have read the
    /// leader's messages yet.
    pub fn accepts(&self, usual: Usual, now: Duration) -> bool {
        self.silence.steps > 1 && now < self.silence.since + self.patience(usual) * 2
    }

    fn patience(&self, usual: Usual) -> Duration {
        let wary_for = self.wary_until.saturating_sub(self.silence.since);
        let doublings = wary_for.as_millis().div_ceil(WARY_FOR.as_millis()) as u32;
        (PATIENCE + usual.round_trip * ROUND_TRIPS) * (1 << doublings.min(MOST_DOUBLINGS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    const USUAL: Usual = Usual { round_trip: ms(2), added: ms(0), allowance: ms(0) };

    /// How long after its last message a leader is first complained of.
    fn first_complaint(takeover: &mut Takeover, heard: Duration) -> Duration {
        takeover.hear_leader(heard);
        assert_eq!(takeover.step(takeover.due(USUAL, true).unwrap()), Step::Ask);
        let due = takeover.due(USUAL, true).unwrap();
        assert_eq!(takeover.step(due), Step::Complain(0));
        due - heard
    }

    #[test]
    fn a_leader_is_judged_only_while_somebody_waits_and_more_slowly_after_each_change() {
        let mut takeover = Takeover::default();
        assert_eq!(takeover.due(USUAL, false), None);
        takeover.alarm();
        assert_eq!(takeover.due(USUAL, false), Some(ms(24)));
        assert_eq!(first_complaint(&mut takeover, ms(1000)), ms(47));
        (1..=3).for_each(|term| takeover.enter(term, ms(2000)));
        let waits = [2000, 5000, 8000, 11_000].map(|at| first_complaint(&mut takeover, ms(at)));
        assert_eq!(waits, [208, 116, 70, 47].map(ms));
        takeover.excuse(ms(12_000));
        assert_eq!(first_complaint(&mut takeover, ms(12_000)), ms(1023));
    }

    #[test]
    fn a_late_voter_gives_the_heartbeat_longer_however_long_the_leader_was_idle() {
        let (mut takeover, usual) = (Takeover::default(), Usual { allowance: ms(80), ..USUAL });
        assert_eq!(takeover.step(ms(1000)), Step::Ask);
        assert_eq!(takeover.due(usual, true), Some(ms(1103)));
    }

    #[test]
    fn a_wide_quorum_of_complaints_appoints_the_least_late_of_the_fullest_logs_once() {
        let (mut takeover, shape) = (Takeover::default(), Shape::new(9).unwrap());
        let complaints = [(7, Some(1)), (8, Some(9)), (8, None), (8, Some(5)), (7, None)];
        let appointed = complaints.into_iter().chain([(7, Some(0)); 2]).zip(0..).map(
            |((index, lateness_us), id)| {
                let end = LogEnd { term: 1, index };
                assert_eq!(takeover.record(ServerId(id), Complaint { end, lateness_us }), id == 0);
                takeover.appoint(shape).map(|it| it.0)
            },
        );
        assert_eq!(Vec::from_iter(appointed), [None, None, None, None, None, Some(3), None]);
    }

    #[test]
    fn an_appointment_is_refused_if_it_is_late_or_the_leader_has_been_heard_since() {
        let accepts = |delay, is_heard| {
            let mut takeover = Takeover::default();
            let now = first_complaint(&mut takeover, ms(0));
            if is_heard {
                takeover.hear_leader(now);
            }
            takeover.accepts(USUAL, now + ms(delay))
        };
        assert!(accepts(10, false) && !accepts(50, false) && !accepts(10, true));
    }
}
