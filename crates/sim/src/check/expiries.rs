//! Deletes by a lifecycle rule. The checkers treat each as a request that was never answered.
//!
//! A delete counts as an expiry only if its object was old enough by the true time, whatever the
//! servers' clocks said.

use std::collections::BTreeSet;
use std::time::Duration;

use shardwright_api::{Command, Condition, Key, Op, Position, VersionChange};
use shardwright_erasure::Shape;

use super::Oracle;
use crate::history::{Answer, Operation, Request};
use crate::trace::count;

/// Servers count whole milliseconds.
const ROUNDING: Duration = Duration::from_millis(3);

/// What is needed to tell an object's true age.
#[derive(Default)]
pub struct Ages {
    /// The shortest lifetime that the rule has had.
    pub lifetime: Option<Duration>,
    /// The voters whose clocks have ever been wrong.
    wrong_clocks: BTreeSet<usize>,
    /// When more than F of them first had been. From then on objects may expire early.
    beyond_bound_at: Option<Duration>,
    /// Some of the world's turns, and the time of each.
    turns: Vec<(u64, Duration)>,
    /// When each position had first been applied, at the latest.
    applied_at: Vec<Duration>,
}

impl Ages {
    /// Notes that a fault sets a server's clock.
    pub fn note_wrong_clock(&mut self, server: usize, shape: Shape, now: Duration) {
        self.wrong_clocks.extend(Some(server).filter(|&server| server < shape.servers()));
        if self.wrong_clocks.len() > shape.faults().into() {
            self.beyond_bound_at.get_or_insert(now);
        }
    }
}

impl Oracle {
    /// Notes the true time, after a server may have applied entries.
    pub fn note_time(&mut self, turn: u64, now: Duration) {
        if self.expiring.is_some() {
            self.ages.turns.push((turn, now));
            self.ages.applied_at.resize(self.order.len(), now);
        }
    }

    /// Whether the object that this position deleted was surely too young to expire. Its age counts
    /// from when its client began to put it.
    fn is_early(&self, history: &[Operation], key: &Key, position: Position) -> bool {
        let Ages { lifetime, beyond_bound_at, turns, applied_at, .. } = &self.ages;
        let earlier = position.0 as usize - 1;
        let (Some(lifetime), Some(&deleted_at)) = (*lifetime, applied_at.get(earlier)) else {
            return false;
        };
        if beyond_bound_at.is_some_and(|at| at <= deleted_at) {
            return false;
        }
        let etag = self.order[..earlier].iter().rev().find_map(|op| match op {
            Op::Put { key: put, etag, .. } if put == key => Some(*etag),
            _ => None,
        });
        let puts = history.iter().filter(|operation| match &operation.request {
            Request::Write(Command::Put { key: put, attributes, .. }) => {
                put == key && Some(attributes.etag) == etag
            }
            _ => false,
        });
        let Some(called) = puts.map(|put| put.called).min() else { return false };
        count("check: deletes judged by the true time");
        let before = turns[..turns.partition_point(|&(turn, _)| turn <= called)].last();
        deleted_at + ROUNDING < before.map_or(Duration::ZERO, |&(_, at)| at) + lifetime
    }
}

/// One request for each delete that a lifecycle rule may have caused. Any other delete must still
/// be accounted for by a client.
pub fn requests(oracle: &Oracle, history: &[Operation]) -> Vec<Operation> {
    let Some(Key { bucket, key: prefix }) = &oracle.expiring else { return Vec::new() };
    let request = |(op, position): (&Op, Position)| {
        let Op::Delete { key } = op else { return None };
        // A retried append gets the original's position, which may be from before the retry was
        // called.
        let written = || {
            history.iter().filter_map(|operation| match operation.answer {
                Answer::Written(at) if !operation.request.is_repeatable() => {
                    Some((at, operation.called))
                }
                _ => None,
            })
        };
        let is_under_rule = key.bucket == *bucket && key.key.starts_with(prefix);
        if !is_under_rule || written().any(|(at, _)| at == position) {
            return None;
        }
        if oracle.is_early(history, key, position) {
            return None;
        }
        count("check: deletes that may be expiries");
        // Nobody can have seen this position before an earlier write was asked for.
        let called = written().filter(|&(at, _)| at < position).map(|(_, called)| called).max();
        let delete = Command::Delete { key: key.clone(), condition: Condition::Present };
        let (request, called) = (Request::Write(delete), called.unwrap_or(0));
        Some(Operation { request, called, answer: Answer::Unknown, returned: u64::MAX })
    };
    oracle.order.iter().zip(Position::FIRST.onwards()).filter_map(request).collect()
}

/// The same for noncurrent versions. Such a request overrides no lock, so it explains no locked one's loss.
pub fn of_versions(oracle: &Oracle) -> impl Iterator<Item = Operation> {
    oracle.order.iter().filter_map(|op| {
        let Op::DeleteVersion { key, id, was_latest: false, .. } = op.clone() else { return None };
        count("check: noncurrent versions removed");
        let change = VersionChange::Delete { condition: Condition::Always, may_bypass: false };
        let request = Request::Write(Command::Version { key, id: Some(id), change });
        Some(Operation { request, called: 0, answer: Answer::Unknown, returned: u64::MAX })
    })
}
