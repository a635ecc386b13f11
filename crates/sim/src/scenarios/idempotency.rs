//! The cap on idempotency keys. A real server refuses one that is small enough to be reached soon.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Command, Name, Position, Service};
use shardwright_node::Settings;

use super::{lasting, until};
use crate::check;
use crate::client::Client;
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request, Value};

const PATIENCE: Duration = Duration::from_secs(10);
const KEYS: u64 = 20;
const PROMISED: Duration = Duration::from_secs(600);

/// Writes every few seconds, and keeps setting the clock of one server ahead or behind.
async fn serve_until(cluster: &Arc<Cluster>, end: Duration) {
    let mut client = Client::prompt(cluster);
    let true_ms = cluster.server(0).timing.lock().wall_origin_ms;
    while cluster.world.now() < end {
        let wrong_ms = cluster.world.with_rng(|rng| rng.spread(true_ms / 2..=2 * true_ms));
        cluster.server(2).timing.lock().wall_origin_ms = wrong_ms;
        client.retry(0, || check::put(cluster)).await;
        cluster.sleep(Duration::from_secs(5)).await;
    }
}

#[cfg(feature = "flaws")]
#[test]
fn forgetting_keys_by_their_number_is_caught() {
    let scenario =
        an_idempotency_key_is_remembered_for_ten_minutes_and_while_it_is_among_the_newest;
    super::fails_with(crate::Flaw::ForgetKeysByCount, "a repeat was appended", scenario);
}

#[test]
fn an_idempotency_key_is_remembered_for_ten_minutes_and_while_it_is_among_the_newest() {
    let settings = Settings { idempotency_keys: KEYS, ..Settings::default() };
    lasting::run(3, settings, |cluster| async move {
        cluster.ids().for_each(|id| cluster.server(id).timing.lock().wall_origin_ms = 1 << 40);
        cluster.sleep(Duration::from_secs(5)).await;
        let (mut client, began) = (Client::prompt(&cluster), cluster.world.now());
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
        let is_settled = || cluster.process(0).expect("it runs").1.status().settled;
        until(&cluster, is_settled).await;
        cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
        cluster.ids().for_each(|id| cluster.start(id));
        serve_until(&cluster, began + PROMISED).await;
        for seed in 0..2 * KEYS {
            assert_eq!(append(seed).await, answers[seed as usize], "a repeat was appended");
        }

        serve_until(&cluster, began + PROMISED + Duration::from_secs(150)).await;
        until(&cluster, is_settled).await;
        let newest = cluster.meta().expect("a voter runs").position;
        for seed in KEYS..2 * KEYS {
            assert_eq!(append(seed).await, answers[seed as usize]);
        }
        assert_eq!(cluster.meta().expect("a voter runs").retained.idempotency_keys, KEYS);

        // The oldest key is free again, so it takes another value.
        let attributes = Value { seed: 2 * KEYS, size: 10 }.attributes();
        let command = Command::Append { attributes, idempotency_key: Some(0.to_string()) };
        let answer = client.ask(0, Request::Write(command), PATIENCE).await;
        assert_eq!(answer, Answer::Written(Position(newest.0 + 1)), "the repeats took no position");

        // The value outlives its key.
        let Answer::Written(oldest) = answers[0] else { unreachable!() };
        let answer = client.ask(0, Request::Get(Name::Position(oldest), None), PATIENCE).await;
        assert_eq!(answer, Answer::Fetched((oldest, Value { seed: 0, size: 10 }), 0..10));
    });
}
