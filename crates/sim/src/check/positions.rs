//! An exact test of linearizability, in linear time, given the order that the servers applied.
//!
//! The order is a claim, and this tests it. Every line must be the doing of one request of its own.
//! Every answer must be what the model gives at some position, no earlier than that of any request
//! which had returned before this one was made. Choosing the earliest such position each time
//! leaves the most room for later requests, so no search is needed.

use shardwright_api::{Command, Condition, Position};

use super::model::{Model, Verdict};
use crate::history::{Answer, Operation, Request};

/// Returns, for each operation, whether it is a write that took effect.
pub fn check(model: &Model, history: &[Operation]) -> Result<Vec<bool>, String> {
    let floors = place_answers(model, history)?;
    let mut effective = vec![false; history.len()];
    for position in 1..=model.end() {
        let could_write = |number: usize| {
            let operation = &history[number];
            let Request::Write(command) = &operation.request else { return None };
            let acknowledged = operation.answer == Answer::Written(position);
            let possible = (acknowledged || operation.answer == Answer::Unknown)
                && !effective[number]
                && floors[number] < position
                && model.wrote(position, command);
            // A choosy request is of no use for other lines, so it goes before an undemanding one.
            possible.then(|| (!acknowledged, generality(command), number))
        };
        let Some((_, _, writer)) = (0..history.len()).filter_map(could_write).min() else {
            let op = model.op(position);
            return Err(format!("no request accounts for position {position}: {op:?}"));
        };
        effective[writer] = true;
    }
    for (operation, _) in history.iter().zip(&effective).filter(|(_, effective)| !**effective) {
        if matches!(operation.answer, Answer::Written(_)) && !is_repeatable(&operation.request) {
            return Err(format!("the order has no place for {operation:?}"));
        }
    }
    Ok(effective)
}

/// Returns each operation's floor: the furthest position known to a client when it was called.
fn place_answers(model: &Model, history: &[Operation]) -> Result<Vec<Position>, String> {
    // The history is in order of return, so these ascend.
    let mut reached: Vec<(u64, Position)> = vec![(0, 0)];
    let mut floors = Vec::new();
    for operation in history {
        let floor = reached[reached.partition_point(|&(turn, _)| turn <= operation.called) - 1].1;
        floors.push(floor);
        let place = match (&operation.request, &operation.answer) {
            (_, Answer::Declined | Answer::Unknown) => continue,
            (Request::Write(command), &Answer::Written(position)) => {
                let repeats =
                    |at: &Position| model.decide(*at, command) == Verdict::Repeats(position);
                (position > floor)
                    .then_some(position)
                    .or_else(|| Some(floor).filter(repeats))
                    .filter(|_| model.wrote(position, command))
            }
            (request, answer) => {
                (floor..=model.end()).find(|&at| model.allows(at, request, answer))
            }
        };
        let place =
            place.ok_or_else(|| format!("no position from {floor} on explains {operation:?}"))?;
        reached.push((operation.returned, place.max(reached[reached.len() - 1].1)));
    }
    Ok(floors)
}

fn generality(command: &Command) -> u8 {
    match command {
        Command::Delete { condition: Condition::Always, .. } => 2,
        Command::Delete { condition: Condition::Present | Condition::Absent, .. } => 1,
        _ => 0,
    }
}

fn is_repeatable(request: &Request) -> bool {
    matches!(request, Request::Write(Command::Append { idempotency_key: Some(_), .. }))
}
