//! A second opinion, from `porcupine-rs`: is each key a linearizable register? It is given hints
//! to keep its search short, but none that could make a wrong history pass.

use std::collections::BTreeMap;
use std::time::Duration;

use porcupine_rs::{CheckResult, check_operations_timeout};
use shardwright_api::{Command, Condition, Etag, Key, Name, Refusal};

use super::model::holds;
use super::positions::Effect;
use crate::client::PERMANENT_BUCKET;
use crate::history::{Answer, Operation, Request};

/// Running out of time is a failure, not a pass.
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
enum Step {
    Read(Option<Etag>),
    /// A put or a delete, and how many writes of its key precede it in the order.
    Write(Condition, Option<Etag>, usize),
    Refused(Condition),
}

#[derive(Clone)]
struct Register;

impl porcupine_rs::Model for Register {
    /// What the key holds, and how many [`Step::Write`]s it has seen.
    type State = (Option<Etag>, usize);
    type Op = Step;
    type Metadata = ();

    fn init() -> Self::State {
        (None, 0)
    }

    fn step(&(held, writes): &Self::State, step: &Step) -> (bool, Self::State) {
        match step {
            Step::Read(seen) => (*seen == held, (held, writes)),
            Step::Write(condition, new, earlier) => {
                (*earlier == writes && holds(condition, held), (*new, writes + 1))
            }
            Step::Refused(condition) => (!holds(condition, held), (held, writes)),
        }
    }
}

/// Checks every key's history. Each unanswered write would double the search, so it is left out if
/// it had no effect, and otherwise must take effect by the turn given in `effects`. Overlapping
/// writes would too, so they must keep the order of their positions. These hints only narrow what
/// may pass.
pub fn check(history: &[Operation], effects: &[Option<Effect>]) -> Result<(), String> {
    let mut registers = BTreeMap::<&Key, Vec<porcupine_rs::Operation<Register>>>::new();
    let mut writes = BTreeMap::<&Key, usize>::new();
    let mut operations: Vec<_> = history.iter().zip(effects).collect();
    operations.sort_by_key(|(_, effect)| effect.map(|effect| effect.position));
    for (operation, effect) in operations {
        let Some((key, mut op)) = step(operation, effect.is_some()) else { continue };
        if let Step::Write(.., earlier) = &mut op {
            let count = writes.entry(key).or_default();
            *earlier = *count;
            *count += 1;
        }
        let unanswered = effect.filter(|_| !operation.answer.is_definite());
        let returned = unanswered.map_or(operation.returned, |effect| effect.by_turn);
        registers.entry(key).or_default().push(porcupine_rs::Operation {
            client_id: None,
            call_time: operation.called as i64,
            return_time: returned.try_into().unwrap_or(i64::MAX),
            op,
            metadata: None,
        });
    }
    for (key, steps) in registers.iter().filter(|(key, _)| key.bucket == PERMANENT_BUCKET) {
        let result = check_operations_timeout(steps, TIMEOUT);
        if result != CheckResult::Ok {
            return Err(format!("porcupine says {result:?} of {key:?}"));
        }
    }
    Ok(())
}

fn step(operation: &Operation, effective: bool) -> Option<(&Key, Step)> {
    let (key, condition, new) = match &operation.request {
        Request::Write(Command::Put { key, attributes, condition }) => {
            (key, condition, Some(attributes.etag))
        }
        Request::Write(Command::Delete { key, condition }) => (key, condition, None),
        Request::Head(Name::Key(key)) | Request::Get(Name::Key(key), _) => {
            let seen = match operation.answer {
                Answer::Described((_, value)) | Answer::Fetched((_, value), _) => {
                    Some(value.etag())
                }
                Answer::Refused(Refusal::NoSuchKey) => None,
                _ => return None,
            };
            return Some((key, Step::Read(seen)));
        }
        _ => return None,
    };
    match operation.answer {
        Answer::Refused(Refusal::ConditionFailed | Refusal::NoSuchKey) => {
            Some((key, Step::Refused(condition.clone())))
        }
        _ => effective.then(|| (key, Step::Write(condition.clone(), new, 0))),
    }
}

#[cfg(test)]
mod tests {
    use shardwright_api::Position;

    use super::*;
    use crate::history::Value;

    const VALUE: Value = Value { seed: 1, size: 1 };

    /// The verdict on a put, sixty deletes that stay unanswered, and reads that find the value or not.
    fn verdict(reads: [bool; 2]) -> Result<(), String> {
        let key = Key { bucket: PERMANENT_BUCKET.into(), key: "k".into() };
        let (attributes, condition) = (VALUE.attributes(), Condition::Always);
        let put = Command::Put { key: key.clone(), attributes, condition: condition.clone() };
        let delete = Command::Delete { key: key.clone(), condition };
        let mut steps = vec![(Request::Write(put), Answer::Written(Position(1)))];
        steps.extend((0..60).map(|_| (Request::Write(delete.clone()), Answer::Unknown)));
        let mut effects: Vec<_> = (1..=61)
            .map(Position)
            .map(|position| Some(Effect { position, by_turn: u64::MAX }))
            .collect();
        for found in reads {
            let answer = match found {
                true => Answer::Described((Position(1), VALUE)),
                false => Answer::Refused(Refusal::NoSuchKey),
            };
            steps.push((Request::Head(Name::Key(key.clone())), answer));
            effects.push(None);
        }
        let at = |((request, answer), called)| Operation {
            request,
            called,
            answer,
            returned: called + 1,
        };
        check(&steps.into_iter().zip((0..).step_by(2)).map(at).collect::<Vec<_>>(), &effects)
    }

    #[test]
    fn a_history_with_many_overlapping_deletes_is_decided() {
        assert_eq!(verdict([true, false]), Ok(()));
        assert!(verdict([false, true]).is_err_and(|why| why.contains("Illegal")));
    }
}
