//! From a data directory to a running server.
//!
//! ```text
//!            sound
//!    ┌─────▶ Load ──────────────────────▶ Serve
//!    │        │ unusable
//!    │        ├───────────────┬────────────────────────┐
//!    │        ▼ at first      ▼ for long               ▼ and admitted
//!    │      Wait        AskToRejoin                 Create
//!    └────────┴───────────────┴────────────────────────┘
//! ```
//!
//! A missing file says nothing about the bytes: the disk may be late to mount, or out of sight
//! for a moment. A rejoin costs the server its vote until it has caught up, and so makes it one of
//! the F failures. So the server gives up its directory only after it has looked at it again and
//! again, the last time just before it replaces it. By then a rejoin record has committed without
//! this server, so a majority holds all that is given up.

use std::time::Duration;

use shardwright_erasure::Shape;

use crate::flaws::Flaw;
use crate::model::effect::Effect;
use crate::model::ids::{Incarnation, ServerId};
use crate::model::record::Rejoin;

/// How often a directory that cannot be used is loaded again.
const RELOAD_INTERVAL: Duration = Duration::from_millis(500);
/// How long a superseded voter runs before it tries to rejoin again, if the others could not admit
/// it without its vote. That is longer than the 20 s that a sound majority may take to elect a
/// leader.
const RETIREMENT_RETRY: Duration = Duration::from_secs(25);

/// What the server must do next. Each action but the last two is answered by one [`Event`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Read the data directory, and change nothing if it cannot be used.
    Load,
    /// Do nothing for this long.
    Wait(Duration),
    /// Ask a voter to propose this record.
    AskToRejoin(Rejoin),
    /// Give the directory an identity and an empty Raft log of this incarnation.
    Create(Incarnation),
    /// Start the server.
    Serve,
    /// Stop for good, because the server's set has been removed.
    Leave,
}

/// What came of an [`Action`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The directory is sound.
    Loaded,
    /// The directory is missing a part, or is damaged.
    Unusable,
    /// The wait is over.
    Waited,
    /// The result of the rejoin record, if the voter that proposed it has answered.
    Sponsored(Option<Effect>),
    /// The new directory is durable.
    Created,
}

/// One start of one server.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Startup {
    rejoin: Rejoin,
    /// How much longer the directory must stay unusable before the server asks to rejoin.
    until_rejoin: Duration,
    /// How much longer to ask to rejoin before loading the directory again.
    until_reload: Duration,
    /// The incarnation that a rejoin record has given this server, until its directory is made.
    admitted: Option<Incarnation>,
    /// The directory is known to be that of a former incarnation, so loading it again would change
    /// nothing.
    is_superseded: bool,
    /// The last run stopped in order to rejoin, and no new directory has been made since.
    has_retired: bool,
}

impl Startup {
    /// Begins a start, and returns its first action. `timeout` is how long a directory may be
    /// unusable without being given up, and `nonce` is random.
    ///
    /// `is_superseded` says that the last run stopped because this server had a later incarnation.
    /// If the other voters then turn out to have no majority without it, it runs as before.
    pub fn new(
        me: ServerId,
        timeout: Duration,
        nonce: u64,
        is_superseded: bool,
    ) -> (Startup, Action) {
        let rejoin = Rejoin { server: me, nonce, replaces: Incarnation::FIRST };
        let startup = Startup {
            rejoin,
            until_rejoin: if Flaw::RejoinInHaste.is_planted() { Duration::ZERO } else { timeout },
            until_reload: timeout,
            admitted: None,
            is_superseded,
            has_retired: is_superseded,
        };
        (startup, if is_superseded { Action::AskToRejoin(rejoin) } else { Action::Load })
    }

    /// Takes the outcome of the last action, which took `elapsed`, and returns the next.
    pub fn step(&mut self, elapsed: Duration, event: Event) -> Action {
        self.is_superseded &= matches!(event, Event::Sponsored(_));
        self.has_retired &= event != Event::Created;
        match event {
            Event::Loaded => Action::Serve,
            Event::Unusable if Flaw::VoteAsFormerSelf.is_planted() => {
                Action::Create(Incarnation::FIRST)
            }
            Event::Unusable if !self.until_rejoin.is_zero() => {
                self.until_rejoin = self.until_rejoin.saturating_sub(RELOAD_INTERVAL + elapsed);
                Action::Wait(RELOAD_INTERVAL)
            }
            Event::Unusable => {
                // Loading a large directory takes a while, and must not crowd out the asking.
                self.until_reload = RELOAD_INTERVAL.max(elapsed);
                self.admitted.take().map_or(Action::AskToRejoin(self.rejoin), Action::Create)
            }
            Event::Sponsored(effect) => self.sponsored(elapsed, effect),
            Event::Waited | Event::Created => Action::Load,
        }
    }

    /// How long the server must run, after [`Action::Serve`], before it acts on [`should_retire`].
    ///
    /// Peers can be running and still be too faulty to commit. If this voter has just stopped to
    /// rejoin and nobody admitted it, its vote is probably needed. It would never get as far as
    /// voting if it stopped again at once.
    pub fn retirement_delay(&self) -> Duration {
        let must_wait = self.has_retired && !Flaw::DeposeFoundDisk.is_planted();
        if must_wait { RETIREMENT_RETRY } else { Duration::ZERO }
    }

    fn sponsored(&mut self, elapsed: Duration, effect: Option<Effect>) -> Action {
        match effect {
            Some(Effect::Rejoined { incarnation, is_ours: true }) => {
                // If the new directory is lost too, the next request must not be mistaken for this
                // one.
                self.rejoin.replaces = incarnation;
                self.rejoin.nonce = self.rejoin.nonce.wrapping_add(1);
                if std::mem::take(&mut self.is_superseded) {
                    return Action::Create(incarnation);
                }
                self.admitted = Some(incarnation);
                return Action::Load;
            }
            Some(Effect::Rejoined { incarnation, .. }) => {
                self.rejoin.replaces = self.rejoin.replaces.max(incarnation);
            }
            Some(Effect::Superseded) => return Action::Leave,
            _ => {}
        }
        self.until_reload = self.until_reload.saturating_sub(elapsed);
        if self.until_reload.is_zero() { Action::Load } else { Action::AskToRejoin(self.rejoin) }
    }
}

/// Whether a voter that has been superseded by a later incarnation should stop, and rejoin.
///
/// Its disk is sound, and Raft may still count it as a voter: it may have asked to rejoin before
/// its disk turned up again. So it keeps voting until `current_peers`, the other voters that are
/// not superseded and have a leader, are a majority without it.
pub fn should_retire(shape: Shape, current_peers: usize) -> bool {
    current_peers >= shape.threshold() || Flaw::DeposeFoundDisk.is_planted()
}
