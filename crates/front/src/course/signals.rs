//! What a [course](super::Course) is told, and what it asks for.

use std::time::Duration;

use shardwright_steering::Moment;

use crate::attempt::{Body, End};
use crate::reply::Reply;
use crate::servers::Health;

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

/// Attempts are numbered in the order of their beginning, among those under way.
pub enum Event {
    /// The earlier writes are settled.
    Turn,
    Tick {
        servers: Vec<Sighting>,
        lacks_room: bool,
    },
    /// The ticket has come.
    Paid,
    /// There was no server for an attempt, or nothing to pay it with.
    NotSent(Reason),
    /// The tape has been left to this attempt.
    Left(usize),
    Ended(usize, End),
}

pub enum Action {
    Send(Cargo, Reason),
    /// End this attempt, which is of no use.
    Drop(usize),
    /// End this attempt, and report that it has failed.
    Fail(usize),
    /// Keep away from the server of the attempt that has just ended.
    Avoid,
    /// Leave the tape to this attempt, if it cannot keep its room.
    Leave(usize),
    /// Let attempts play the tape to its end.
    GiveTurn,
    /// Give the next attempt a new id.
    Forget,
    Wait {
        tick_at: Option<Moment>,
        until: Option<Moment>,
        for_ticket: bool,
    },
    Settle(Settled),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cargo {
    Request,
    /// It asks that the write never take effect, unless it has.
    CallOff,
}

/// Why an attempt begins.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reason {
    /// None is under way.
    Alone,
    /// The same, before its turn. It is sent only while the cluster serves.
    Early,
    /// The only one is late.
    Late,
    /// Those under way make no progress, though a server of theirs is healthy.
    Slow,
    /// No server of theirs is.
    Unhealthy,
    /// The only one's server is silent. In an election the live servers may seem so too. A second attempt is then ready
    /// at one of them when the election ends, even if the first is at the frozen leader.
    Silent,
}

/// What an attempt takes from the budget. Tickets are given back if it is served.
#[derive(Clone, Copy)]
pub enum Price {
    Free,
    Hedge,
    Tickets(u32),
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

pub struct Settled {
    pub fate: Fate,
    pub reply: Reply<Body>,
}
