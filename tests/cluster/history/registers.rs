//! A second opinion, from `porcupine-rs`, which is told nothing of positions: is each key a
//! linearizable register?

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use porcupine_rs::{CheckResult, check_operations, check_operations_timeout};
use shardwright_client::Condition;

use super::{Answer, Digest, Name, Operation, Request, holds};

/// A key with fewer operations is checked with no time limit, since a limit costs a thread.
const SHORT: usize = 8;
/// Running out of time is a failure, not a pass.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
enum Step {
    Read(Option<Digest>),
    Write(Condition, Option<Digest>),
    Refused(Condition),
}

#[derive(Clone)]
struct Register;

impl porcupine_rs::Model for Register {
    type State = Option<Digest>;
    type Op = Step;
    type Metadata = ();

    fn init() -> Option<Digest> {
        None
    }

    fn step(held: &Option<Digest>, step: &Step) -> (bool, Option<Digest>) {
        match step {
            Step::Read(seen) => (seen == held, held.clone()),
            Step::Write(condition, new) => (holds(condition, held.as_ref()), new.clone()),
            Step::Refused(condition) => (!holds(condition, held.as_ref()), held.clone()),
        }
    }
}

/// Each unanswered write doubles the search, so only the `effective` ones are kept. A wrong choice
/// there can fail a good history, but never pass a bad one.
pub fn check(history: &[Operation], effective: &[bool]) -> Result<()> {
    let mut registers = HashMap::<&str, Vec<porcupine_rs::Operation<Register>>>::new();
    for (operation, &effective) in history.iter().zip(effective) {
        let Some((key, op)) = step(operation, effective) else { continue };
        registers.entry(key).or_default().push(porcupine_rs::Operation {
            client_id: None,
            call_time: operation.called.as_nanos() as i64,
            return_time: match operation.answer {
                Answer::Unknown => i64::MAX,
                _ => operation.returned.as_nanos() as i64,
            },
            op,
            metadata: None,
        });
    }
    for (key, steps) in registers {
        let verdict = match steps.len() {
            ..SHORT if check_operations(&steps) => CheckResult::Ok,
            _ => check_operations_timeout(&steps, PATIENCE),
        };
        ensure!(verdict == CheckResult::Ok, "porcupine says {verdict:?} of {key}");
    }
    Ok(())
}

fn step(operation: &Operation, effective: bool) -> Option<(&str, Step)> {
    let happened =
        operation.is_acknowledged_write() || (effective && operation.answer == Answer::Unknown);
    Some(match (&operation.request, &operation.answer) {
        (Request::Get(Name::Key(key)), Answer::Missing) => (key, Step::Read(None)),
        (Request::Get(Name::Key(key)), Answer::Found(_, value)) => {
            (key, Step::Read(Some(value.clone())))
        }
        (Request::Put { key, condition, .. }, Answer::ConditionFailed) => {
            (key, Step::Refused(condition.clone()))
        }
        (Request::Put { key, value, condition }, _) if happened => {
            (key, Step::Write(condition.clone(), Some(value.clone())))
        }
        (Request::Delete { key }, _) if happened => (key, Step::Write(Condition::Always, None)),
        _ => return None,
    })
}
