//! A second opinion, from `porcupine-rs`, which knows nothing of positions: is each key a
//! linearizable register?

use std::collections::BTreeMap;
use std::time::Duration;

use porcupine_rs::{CheckResult, check_operations_timeout};
use shardwright_api::{Command, Condition, Etag, Key, Name, Refusal};

use super::model::holds;
use crate::client::STEADY_BUCKET;
use crate::history::{Answer, Operation, Request};

/// Running out of time is a failure, not a pass.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
enum Step {
    Read(Option<Etag>),
    Write(Condition, Option<Etag>),
    Refused(Condition),
}

#[derive(Clone)]
struct Register;

impl porcupine_rs::Model for Register {
    type State = Option<Etag>;
    type Op = Step;
    type Metadata = ();

    fn init() -> Option<Etag> {
        None
    }

    fn step(&held: &Option<Etag>, step: &Step) -> (bool, Option<Etag>) {
        match step {
            Step::Read(seen) => (*seen == held, held),
            Step::Write(condition, new) => (holds(condition, held), *new),
            Step::Refused(condition) => (!holds(condition, held), held),
        }
    }
}

/// Each unanswered write would double the search. So it is left out if it had no effect, and
/// otherwise must have had it by the turn given in `effects`. Both only narrow what may pass.
pub fn check(history: &[Operation], effects: &[Option<u64>]) -> Result<(), String> {
    let mut registers = BTreeMap::<&Key, Vec<porcupine_rs::Operation<Register>>>::new();
    for (operation, effect) in history.iter().zip(effects) {
        let Some((key, op)) = step(operation, effect.is_some()) else { continue };
        let returned =
            effect.filter(|_| !operation.answer.is_definite()).unwrap_or(operation.returned);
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
