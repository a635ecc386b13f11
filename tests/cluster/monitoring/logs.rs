//! The events in a server's log.

use std::fs;

use anyhow::Context;
use serde_json::{Value, json};

use crate::harness::monitoring::token;
use crate::harness::{Cluster, KIB, Values, eventually};

/// Waits for a line that has all these fields. Every whole line must be JSON.
async fn logged(cluster: &Cluster, id: usize, fields: Value) -> Value {
    let has_fields = |line: &Value| fields.as_object().unwrap().iter().all(|(k, v)| line[k] == *v);
    eventually(&format!("server {id} to log {fields}"), async || {
        let log = cluster.log(id);
        let lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        lines
            .map(|line| serde_json::from_str(line).expect(line))
            .find(has_fields)
            .context(log.clone())
    })
    .await
}

#[tokio::test]
async fn a_json_log_tells_of_leaders_failures_repairs_and_sets_but_not_of_requests_or_secrets() {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    for id in cluster.all() {
        let level = if id == 5 { "error" } else { "info" };
        let rest = fs::read_to_string(cluster.config(id)).unwrap();
        let mut config: toml::Table = rest.parse().unwrap();
        config.insert("log_format".into(), "json".into());
        config.insert("log_level".into(), level.into());
        fs::write(cluster.config(id), config.to_string()).unwrap();
    }
    cluster.open().await;
    Values::write(&cluster.client_of(&[0]), [20 * KIB; 500]).await;

    let old = cluster.leader().await;
    let witness = (old + 1) % 3;
    logged(&cluster, witness, json!({"event": "servers_up", "spare_failures": 1})).await;
    cluster.kill(&[old]);
    let down = json!({"event": "servers_down", "level": "WARN", "servers": old.to_string()});
    assert_eq!(logged(&cluster, witness, down).await["spare_failures"], 0);
    let new = cluster.leader().await;
    logged(&cluster, witness, json!({"event": "leader", "leader": new})).await;

    cluster.wipe(&[old]);
    cluster.start(&[old]);
    logged(&cluster, old, json!({"event": "repair_began"})).await;
    let ended = logged(&cluster, old, json!({"event": "repair_ended"})).await;
    assert!(ended["bytes"].as_u64() > Some(0), "{ended}");

    assert_eq!(cluster.log(5), "");
    let _leaving = cluster.release(&cluster.set(1));
    cluster.client().drain_set(1).await.unwrap();
    logged(&cluster, witness, json!({"event": "set_phase", "set": 1, "phase": "removed"})).await;

    for log in cluster.all().into_iter().map(|id| cluster.log(id)) {
        assert!(log.lines().count() < 200, "{log}");
        assert!(
            !log.contains(&token(&cluster)) && !log.contains(&cluster.credentials().secret_key)
        );
    }
}
