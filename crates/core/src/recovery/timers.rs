//! The times that decide how long the voters may be without a leader, and their sum.

use std::time::Duration;

/// Promise 4: F+1 sound servers serve within this time.
pub const PROMISE: Duration = Duration::from_secs(20);

/// The default of `silence_limit_ms`. A voter that leaves a question unanswered for this long is
/// faulty. An [inquiry](super::inquiry) gives twice as long to one that pings.
pub const SILENCE_LIMIT: Duration = Duration::from_secs(5);
/// The default of `election_timeout_ms`, after which a silent leader is replaced.
pub const ELECTION_TIMEOUT: Duration = Duration::from_millis(600);
/// The time between one voter's turn to stand for election and the next one's.
pub const TURN: Duration = Duration::from_millis(40);
/// How long a [canvass](super::canvass) waits for the voters that a wide quorum does not need.
pub const GRACE: Duration = Duration::from_millis(60);
/// How long a leader waits for a follower that its quorum needs, before it
/// [looks for another quorum](crate::voting::renewal).
pub const LAG: Duration = Duration::from_millis(240);
/// How long a bare majority gives notice to the voters that it leaves out.
pub const NOTICE: Duration = Duration::from_millis(800);
/// A voter whose news of a majority is older than this [may have been left out](super::attendance).
pub const LEASE: Duration = Duration::from_millis(680);

/// The outage when the voters restart beside one that pings and never answers, each of `faults`
/// leaders in turn falls silent as it wins, and the bare majority that is left must be named.
pub const fn longest_outage(faults: u32) -> Duration {
    let failover = ELECTION_TIMEOUT.saturating_add(TURN).saturating_add(GRACE);
    let inquiry = SILENCE_LIMIT.saturating_mul(2);
    let naming = LAG.saturating_add(NOTICE);
    inquiry.saturating_add(failover.saturating_mul(faults)).saturating_add(naming)
}

const _: () = assert!(longest_outage(12).as_millis() < PROMISE.as_millis());
// The margin covers 50 ms of ticks that come early, and clocks whose rates differ by a tenth.
const _: () = assert!(LEASE.as_millis() * 11 / 10 + 50 <= NOTICE.as_millis());
