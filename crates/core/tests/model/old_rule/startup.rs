//! From a data directory to a server that may take part in Raft.
//!
//! ```text
//!            sound                       peers have answered
//! Load ───────────────────────▶ Listen ──────────────────────▶ Serve
//!  ▲ ▲ │ unusable
//!  │ │ ▼            admitted
//!  │ AskToRejoin ─────────────▶ Create
//!  └──────────────────────────────┘
//! ```
//!
//! A directory that cannot be used may only be late to mount, so it is loaded again every second
//! while the server asks to rejoin. Nothing in it is touched until a rejoin record has committed.
//! A majority has committed that record without this server, so it holds all that is then given up.
//!
//! A directory that can be used may still be an old copy, which has forgotten a later term. Its
//! server would then help a deposed leader to commit. So it first learns its peers' terms.

use std::collections::BTreeMap;
use std::time::Duration;

use shardwright_code::Shape;

use super::Flaw;
use super::attendance::{Attendance, Stage};
use shardwright_core::effect::Effect;
use shardwright_core::ids::{COUNTER_LIMIT, Incarnation, ServerId};
use shardwright_core::record::Rejoin;

/// How long a server asks to rejoin before it looks at its directory again.
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// The same, when the last run stopped because it met damage. Rejoining is then preferred, because
/// checking every byte of the directory may take longer, and may not show the damage again.
const SUSPECT_RELOAD_INTERVAL: Duration = Duration::from_secs(5);

/// What the server must do next. Each action but the last two is answered by one [`Event`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Read the data directory, and change nothing if it cannot be used.
    Load,
    /// Ask a voter to propose this record.
    AskToRejoin(Rejoin),
    /// Replace the Raft log, the index and the identity by empty ones of this incarnation.
    Create(Incarnation),
    /// Wait for a moment, and report what the peers' pings say.
    Listen,
    /// Start the server, in this Raft term unless it has reached a later one.
    Serve {
        /// The latest term of any peer.
        term: u64,
    },
    /// Stop for good, because the server's set has been removed.
    Leave,
}

/// What came of an [`Action`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The directory is sound.
    Loaded,
    /// The directory is missing a part, is damaged, or is known to be an old copy.
    Unusable,
    /// What came of the rejoin record, if the voter said.
    Sponsored(Option<Effect>),
    /// The new directory is durable.
    Created,
    /// The peers that can be heard.
    Heard(BTreeMap<ServerId, Ping>),
}

/// What a peer's last ping said.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ping {
    /// How far the peer has got with starting.
    pub stage: Stage,
    /// Its Raft term.
    pub term: u64,
    /// The peer sent it after hearing from this run, and has no evidence that the disk is old.
    pub is_answer: bool,
}

/// One start of one server.
#[derive(Clone, Debug)]
pub struct Startup {
    shape: Shape,
    rejoin: Rejoin,
    /// How much longer to ask to rejoin before loading the directory again.
    until_reload: Duration,
    attendance: Attendance,
    answers: BTreeMap<ServerId, Ping>,
}

impl Startup {
    /// Returns the first action too. `nonce` is random. `is_suspect` says that the last run stopped
    /// because it met damage.
    pub fn new(
        shape: Shape,
        me: ServerId,
        silence_limit: Duration,
        nonce: u64,
        is_suspect: bool,
    ) -> (Startup, Action) {
        let rejoin = Rejoin { server: me, nonce, replaces: Incarnation::FIRST };
        let startup = Startup {
            shape,
            rejoin,
            until_reload: SUSPECT_RELOAD_INTERVAL,
            attendance: Attendance::new(shape, me, silence_limit),
            answers: BTreeMap::new(),
        };
        (startup, if is_suspect { Action::AskToRejoin(rejoin) } else { Action::Load })
    }

    /// Takes the outcome of the last action, which took `elapsed`, and returns the next.
    pub fn step(&mut self, elapsed: Duration, event: Event) -> Action {
        match event {
            Event::Loaded if Flaw::SkipStartupCheck.is_planted() => Action::Serve { term: 0 },
            Event::Loaded => Action::Listen,
            Event::Unusable if Flaw::VoteAsFormerSelf.is_planted() => {
                Action::Create(Incarnation::FIRST)
            }
            Event::Unusable => {
                // Loading a large directory takes a while, and must not crowd out the asking.
                self.until_reload = RELOAD_INTERVAL.max(elapsed);
                Action::AskToRejoin(self.rejoin)
            }
            Event::Sponsored(effect) => self.sponsored(elapsed, effect),
            Event::Created => Action::Load,
            Event::Heard(pings) => self.heard(elapsed, pings),
        }
    }

    /// The peers whose answers are still missing.
    pub fn awaited(&self) -> impl Iterator<Item = ServerId> {
        let expected = self.attendance.expected().map(|(peer, _)| peer);
        expected
            .filter(|&peer| !self.answers.contains_key(&peer) && !self.attendance.is_overdue(peer))
    }

    /// What is known of the peers, so that the first election need not wait for them all over again.
    pub fn into_attendance(self) -> Attendance {
        self.attendance
    }

    fn sponsored(&mut self, elapsed: Duration, effect: Option<Effect>) -> Action {
        match effect {
            Some(Effect::Seated { incarnation, is_ours: true }) => {
                // If the new directory is lost too, the next request must not pass for this one.
                self.rejoin.replaces = incarnation;
                self.rejoin.nonce = self.rejoin.nonce.wrapping_add(1);
                return Action::Create(incarnation);
            }
            Some(Effect::Seated { incarnation, .. }) => {
                self.rejoin.replaces = self.rejoin.replaces.max(incarnation);
            }
            Some(Effect::Overtaken) => return Action::Leave,
            _ => {}
        }
        self.until_reload = self.until_reload.saturating_sub(elapsed);
        if self.until_reload.is_zero() { Action::Load } else { Action::AskToRejoin(self.rejoin) }
    }

    fn heard(&mut self, elapsed: Duration, pings: BTreeMap<ServerId, Ping>) -> Action {
        self.attendance.tick(elapsed, |peer| pings.get(&peer).map(|ping| ping.stage));
        let answers = pings.into_iter().filter(|(_, ping)| ping.is_answer && ping.stage.has_disk());
        // No sound peer has such a term, and counting on from it would overflow.
        self.answers.extend(answers.filter(|(_, ping)| ping.term < COUNTER_LIMIT));

        // F+1 peers include a member of every quorum that this server was in. That is enough if they
        // have passed this check themselves. If not, that member might have an old disk as well.
        let checked = self.answers.values().filter(|ping| ping.stage.is_checked()).count();
        let has_heard_enough = checked >= self.shape.threshold();
        let has_majority = self.answers.len() + 1 >= self.shape.threshold();
        if has_heard_enough || has_majority && self.awaited().next().is_none() {
            let term = self.answers.values().map(|ping| ping.term).max().unwrap_or(0);
            return Action::Serve { term };
        }
        Action::Listen
    }
}

/// Whether a voter whose seat has passed to a later incarnation should stop, and rejoin.
///
/// Its disk is sound, and Raft may still count it as a voter: the rejoin record may be one that it
/// asked for before the disk was found. So it goes on voting until `seated_peers`, the other voters
/// that are running and have their seats, are a majority without it.
pub fn should_retire(shape: Shape, seated_peers: usize) -> bool {
    seated_peers >= shape.threshold() || Flaw::DeposeFoundDisk.is_planted()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_impossible_term_is_no_answer() {
        let second = Duration::from_secs(1);
        let (mut startup, _) =
            Startup::new(Shape::new(3).unwrap(), ServerId(0), 5 * second, 0, false);
        let mut hear = |terms: [u64; 2]| {
            let pings = terms.map(|term| Ping { stage: Stage::Voting, term, is_answer: true });
            startup.step(second, Event::Heard((1..).map(ServerId).zip(pings).collect()))
        };
        assert_eq!(hear([3, u64::MAX]), Action::Listen);
        assert_eq!(hear([3, 4]), Action::Serve { term: 4 });
    }
}
