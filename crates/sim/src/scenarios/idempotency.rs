//! The cap on idempotency keys. A real server refuses one that is small enough to be reached soon.

use std::time::Duration;

use shardwright_api::{Command, Name, Position, Service};
use shardwright_node::Settings;

use super::{lasting, until};
use crate::client::Client;
use crate::history::{Answer, Request, Value};

const PATIENCE: Duration = Duration::from_secs(10);
const KEYS: u64 = 20;

#[test]
fn only_the_newest_idempotency_keys_are_remembered() {
    let settings = Settings { idempotency_keys: KEYS, ..Settings::default() };
    lasting::run(3, settings, |cluster| async move {
        let mut client = Client::prompt(&cluster);
        let mut append = async |seed: u64| {
            let attributes = Value { seed, size: 10 }.attributes();
            let command = Command::Append { attributes, idempotency_key: Some(seed.to_string()) };
            client.ask(0, Request::Write(command), PATIENCE).await
        };
        let mut answers = Vec::new();
        for seed in 0..2 * KEYS {
            answers.push(append(seed).await);
            assert!(matches!(answers.last(), Some(Answer::Written(_))));
        }
        until(&cluster, || cluster.process(0).expect("it runs").1.status().settled).await;
        for seed in KEYS..2 * KEYS {
            assert_eq!(append(seed).await, answers[seed as usize]);
        }
        assert_eq!(cluster.meta().expect("a voter runs").retained.idempotency_keys, KEYS);

        // The oldest key is free again, so it takes another value.
        let attributes = Value { seed: 2 * KEYS, size: 10 }.attributes();
        let command = Command::Append { attributes, idempotency_key: Some(0.to_string()) };
        let answer = client.ask(0, Request::Write(command), PATIENCE).await;
        let Some(&Answer::Written(newest)) = answers.last() else { unreachable!() };
        assert_eq!(answer, Answer::Written(Position(newest.0 + 1)), "the repeats took no position");

        // The value outlives its key.
        let Answer::Written(oldest) = answers[0] else { unreachable!() };
        let answer = client.ask(0, Request::Get(Name::Position(oldest), None), PATIENCE).await;
        assert_eq!(answer, Answer::Fetched((oldest, Value { seed: 0, size: 10 }), 0..10));
    });
}
