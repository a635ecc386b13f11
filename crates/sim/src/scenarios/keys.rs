//! Scenarios of the keyring.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use shardwright_api::Service;

use super::run;
use crate::trace::counted;

/// A request with an id that its server does not know asks for the current keyring.
#[test]
fn many_unknown_key_ids_cost_twenty_reads_a_second_at_most() {
    const CLIENTS: u64 = 200;
    run(async |cluster| {
        let (pid, node) = cluster.process(1).expect("it runs");
        let (answers, reads) =
            (Arc::new(AtomicU64::new(0)), || counted("server: confirmed the keyring"));
        let before = reads();
        for _ in 0..CLIENTS {
            let (node, answers) = (node.clone(), answers.clone());
            cluster.world.spawn(pid, async move {
                while node.current_keyring().await.is_ok() {
                    answers.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        cluster.sleep(Duration::from_secs(2)).await;
        let (reads, answers) = (reads() - before, answers.load(Ordering::Relaxed));
        assert!((1..=41).contains(&reads), "{reads} reads in two seconds");
        assert!(answers >= CLIENTS, "only {answers} answers");
    });
}
