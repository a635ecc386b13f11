//! An exact test of linearizability, in linear time, given the order that the servers applied.
//!
//! The servers' order is not trusted. Every line of it must be caused by a distinct request. Every
//! answer must be what the model gives at some position, no earlier than that of any request which
//! had returned before this one was made. Choosing the earliest such position each time leaves the
//! most room for later requests, so no search is needed.

use shardwright_api::{Command, Condition, Position};

use super::model::{Model, Verdict};
use crate::history::{Answer, Operation, Request};

/// The furthest position that any client had been shown, as time went on.
struct Frontier(Vec<(u64, Position)>);

impl Frontier {
    fn at(&self, turn: u64) -> Position {
        self.0[self.0.partition_point(|&(since, _)| since <= turn) - 1].1
    }

    fn reached(&self, position: Position) -> u64 {
        self.0.iter().find(|step| step.1 >= position).map_or(u64::MAX, |step| step.0)
    }
}

/// Where a write took effect, and the turn by which it is known to have.
#[derive(Clone, Copy)]
pub struct Effect {
    pub position: Position,
    pub by_turn: u64,
}

/// Returns the effect of each request that had one.
pub fn check(model: &Model, history: &[Operation]) -> Result<Vec<Option<Effect>>, String> {
    let frontier = place_answers(model, history)?;
    let mut effects = vec![None; history.len()];
    for position in (1..=model.end().0).map(Position) {
        let could_write = |(number, operation): (usize, &Operation)| {
            let Request::Write(command) = &operation.request else { return None };
            let acknowledged = operation.answer == Answer::Written(position);
            let possible = (acknowledged || operation.answer == Answer::Unknown)
                && effects[number].is_none()
                && frontier.at(operation.called) < position
                && model.wrote(position, command);
            // Prefer the request with the strictest condition, since it could explain the fewest
            // other lines.
            possible.then(|| (!acknowledged, generality(command), operation.called, number))
        };
        let Some((.., writer)) = history.iter().enumerate().filter_map(could_write).min() else {
            let op = model.op(position);
            return Err(format!("no request accounts for position {position}: {op:?}"));
        };
        effects[writer] = Some(Effect { position, by_turn: frontier.reached(position) });
    }
    for (operation, _) in history.iter().zip(&effects).filter(|(_, effect)| effect.is_none()) {
        if matches!(operation.answer, Answer::Written(_)) && !operation.request.is_repeatable() {
            return Err(format!("the order has no place for {operation:?}"));
        }
    }
    Ok(effects)
}

/// Finds a position for each answer. The history is in order of return.
fn place_answers(model: &Model, history: &[Operation]) -> Result<Frontier, String> {
    let mut frontier = Frontier(vec![(0, Position(0))]);
    for operation in history.iter().filter(|operation| operation.answer.is_definite()) {
        let earliest = frontier.at(operation.called);
        let place = match (&operation.request, &operation.answer) {
            (Request::Write(command), &Answer::Written(position)) => {
                let in_time = position > earliest
                    || model.decide(earliest, command) == Verdict::Repeats(position);
                (in_time && model.wrote(position, command)).then_some(position)
            }
            (request, answer) => (earliest.0..=model.end().0)
                .map(Position)
                .find(|&at| model.allows(at, request, answer)),
        };
        let place = place
            .ok_or_else(|| format!("no position from {earliest} on explains {operation:?}"))?;
        frontier.0.push((operation.returned, place.max(frontier.at(operation.returned))));
    }
    Ok(frontier)
}

fn generality(command: &Command) -> u8 {
    match command {
        Command::Delete { condition: Condition::Always, .. } => 3,
        Command::Delete { condition: Condition::Present | Condition::Absent, .. } => 2,
        Command::Delete { condition: Condition::MatchesFields(like), .. }
            if like.tags.is_none() =>
        {
            1
        }
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use shardwright_api::{Key, Name, Op, Refusal};

    use super::*;
    use crate::check::registers;
    use crate::client::PERMANENT_BUCKET;
    use crate::history::Value;

    const VALUE: Value = Value { seed: 1, size: 1 };

    /// Both checkers' verdicts on a put that is called at turn 10, and on reads of its key.
    fn verdicts(put: Answer, reads: &[(u64, bool)]) -> (bool, bool) {
        let (bucket, key) = (PERMANENT_BUCKET.to_string(), "k".to_string());
        let key = Key { bucket: bucket.clone(), key };
        let order = [
            Op::CreateBucket { bucket: bucket.clone() },
            Op::Put { key: key.clone(), size: 1, etag: VALUE.etag() },
        ];
        let command = Command::Put {
            key: key.clone(),
            attributes: VALUE.attributes(),
            condition: Condition::Always,
        };
        let at =
            |called, request, answer| Operation { request, called, answer, returned: called + 1 };
        let mut history = vec![
            at(
                1,
                Request::Write(Command::CreateBucket { bucket, is_public: false }),
                Answer::Written(Position(1)),
            ),
            at(10, Request::Write(command), put),
        ];
        for &(called, found) in reads {
            let answer = if found {
                Answer::Described((Position(2), VALUE))
            } else {
                Answer::Refused(Refusal::NoSuchKey)
            };
            history.push(at(called, Request::Head(Name::Key(key.clone())), answer));
        }
        history.sort_by_key(|operation| operation.returned);
        let effects =
            vec![Some(Effect { position: Position(2), by_turn: u64::MAX }); history.len()];
        (
            check(&Model::replay(&order, Position(0)), &history).is_ok(),
            registers::check(&history, &effects).is_ok(),
        )
    }

    #[test]
    fn both_checkers_tell_good_histories_from_bad() {
        assert_eq!(verdicts(Answer::Written(Position(2)), &[(5, false), (20, true)]), (true, true));
        assert_eq!(verdicts(Answer::Unknown, &[(20, false), (30, true)]), (true, true));
        assert_eq!(
            verdicts(Answer::Written(Position(2)), &[(20, false)]),
            (false, false),
            "a stale read"
        );
        assert_eq!(verdicts(Answer::Unknown, &[(5, true)]), (false, false), "a read of the future");
        assert_eq!(
            verdicts(Answer::Unknown, &[(20, true), (30, false)]),
            (false, false),
            "a write undone"
        );
        assert!(!verdicts(Answer::Declined, &[]).0, "a declined write took effect");
    }
}
