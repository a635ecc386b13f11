//! Deletes by a lifecycle rule. The checkers treat each as a request that was never answered.

use shardwright_api::{Command, Condition, Key, Op, Position};

use super::Oracle;
use crate::history::{Answer, Operation, Request};
use crate::trace::count;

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
        count("check: deletes that may be expiries");
        // Nobody can have seen this position before an earlier write was asked for.
        let called = written().filter(|&(at, _)| at < position).map(|(_, called)| called).max();
        let delete = Command::Delete { key: key.clone(), condition: Condition::Present };
        let (request, called) = (Request::Write(delete), called.unwrap_or(0));
        Some(Operation { request, called, answer: Answer::Unknown, returned: u64::MAX })
    };
    oracle.order.iter().zip(Position::FIRST.onwards()).filter_map(request).collect()
}
