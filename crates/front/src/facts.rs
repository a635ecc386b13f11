//! What is known of a request, of its client and of its servers.

use std::time::Duration;

use shardwright_steering::Moment;

/// When a request may be sent again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Repeat {
    /// It is a write with an id, and is sent until a server has judged it.
    UntilJudged,
    /// It is a read.
    Freely,
    /// A second copy might do something else, as a copy of a key would. Its id serves to call it off.
    Once,
    /// It has no id, and might take effect twice.
    IfUnsent,
}

impl Repeat {
    pub fn has_id(self) -> bool {
        matches!(self, Repeat::UntilJudged | Repeat::Once)
    }

    pub fn allows_copies(self) -> bool {
        matches!(self, Repeat::UntilJudged | Repeat::Freely)
    }
}

/// An encoder and a reader always count as waiting.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Client {
    Waits,
    JustLeft,
    /// It may have gone on to other writes.
    LongGone,
}

/// How things stand at one moment.
pub struct Facts {
    pub now: Moment,
    pub client: Client,
    /// How long others' writes have lately waited for their answers, with no byte moving.
    pub usual_stall: Duration,
    /// The oldest earlier write of its key is waiting for its client, who may be blocked on this one.
    pub follows_slow_client: bool,
    pub is_whole: bool,
    /// It is whole and has its turn, so an attempt may have played it to its end.
    pub can_end: bool,
    /// None of the body has been dropped, so another attempt can begin.
    pub has_start: bool,
    pub has_room: bool,
    pub is_held_back: bool,
    pub is_proven: bool,
    pub bytes: u64,
    /// The time since a piece was last recorded or played.
    pub still_for: Duration,
}

/// What is known of an attempt's server.
#[derive(Default)]
pub struct Sighting {
    pub health: Health,
    pub silent_for: Duration,
    pub is_late: bool,
    pub is_sound: bool,
    /// It had recovered from its last failure when the attempt began.
    pub had_recovered: bool,
}

impl Sighting {
    /// Whether it can be trusted with a body of which there is no other copy.
    pub fn takes_all(&self) -> bool {
        self.is_sound && self.had_recovered
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    #[default]
    Good,
    /// It says that it cannot serve, as all do in an election.
    Unready,
    Silent,
}

/// Why a write's key is free again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Stored,
    /// No copy has taken effect, nor will.
    Refused,
    CalledOff,
    /// The servers refuse its call-off, as they do once its credential has expired, or only its client can make one.
    Unknowable,
}
