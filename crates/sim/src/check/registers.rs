//! A second opinion, from `porcupine-rs`: is each key a linearizable register? It is given hints
//! to keep its search short, but none that could make a wrong history pass.

use std::collections::BTreeMap;
use std::time::Duration;

use porcupine_rs::{CheckResult, check_operations_timeout};
use shardwright_api::{Command, Condition, Etag, Key, Name, Refusal};

use super::model::holds;
use super::positions::Effect;
use crate::client::STEADY_BUCKET;
use crate::history::{Answer, Operation, Request};

/// Running out of time is a failure, not a pass.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
enum Step {
    Read(Option<Etag>),
    Write(Condition, Option<Etag>),
    /// A put without a condition, and how many such puts of its key precede it in the order.
    Put(Etag, usize),
    Refused(Condition),
}

#[derive(Clone)]
struct Register;

impl porcupine_rs::Model for Register {
    /// What the key holds, and how many [`Step::Put`]s it has seen.
    type State = (Option<Etag>, usize);
    type Op = Step;
    type Metadata = ();

    fn init() -> Self::State {
        (None, 0)
    }

    fn step(&(held, puts): &Self::State, step: &Step) -> (bool, Self::State) {
        match step {
            Step::Read(seen) => (*seen == held, (held, puts)),
            Step::Write(condition, new) => (holds(condition, held), (*new, puts)),
            Step::Put(new, earlier) => (*earlier == puts, (Some(*new), puts + 1)),
            Step::Refused(condition) => (!holds(condition, held), (held, puts)),
        }
    }
}

/// Each unanswered write would double the search. So it is left out if it had no effect, and
/// otherwise must have had it by the turn given in `effects`. So would each put of a burst, so
/// those must keep the order of their positions. All this only narrows what may pass.
pub fn check(history: &[Operation], effects: &[Option<Effect>]) -> Result<(), String> {
    let mut registers = BTreeMap::<&Key, Vec<porcupine_rs::Operation<Register>>>::new();
    let mut puts = BTreeMap::<&Key, usize>::new();
    let mut operations: Vec<_> = history.iter().zip(effects).collect();
    operations.sort_by_key(|(_, effect)| effect.map(|effect| effect.position));
    for (operation, effect) in operations {
        let Some((key, mut op)) = step(operation, effect.is_some()) else { continue };
        if let Step::Write(Condition::Always, Some(new)) = op {
            let earlier = puts.entry(key).or_default();
            op = Step::Put(new, *earlier);
            *earlier += 1;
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
    for (key, steps) in registers.iter().filter(|(key, _)| key.bucket == STEADY_BUCKET) {
        let result = check_operations_timeout(steps, PATIENCE);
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
        _ => effective.then(|| (key, Step::Write(condition.clone(), new))),
    }
}
