//! What a [course](super::Course) is told, and what it asks for.

use shardwright_steering::Moment;

use crate::attempt::{Body, End};
use crate::facts::{Fate, Sighting};
use crate::reply::Reply;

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

pub struct Settled {
    pub fate: Fate,
    pub reply: Reply<Body>,
}
