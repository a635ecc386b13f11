//! The events in a server's log.

use std::fs;

use anyhow::{Context, ensure};
use serde_json::{Value, json};

use crate::harness::monitoring::token;
use crate::harness::{Cluster, KIB, Values, eventually};

/// Every whole line of a log, each of which must be JSON.
fn lines(log: &str) -> impl Iterator<Item = Value> {
    let whole = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(line).expect(line))
}

/// Waits for a line that has all these fields.
async fn logged(cluster: &Cluster, id: usize, fields: Value) -> Value {
    let has_fields = |line: &Value| fields.as_object().unwrap().iter().all(|(k, v)| line[k] == *v);
    eventually(&format!("server {id} to log {fields}"), async || {
        let log = cluster.log(id);
        lines(&log).find(has_fields).context(log.clone())
    })
    .await
}

/// Waits until the log of voter `id` shows the true state of every voter, and checks the last such
/// line. Earlier lines prove nothing, since a server that is slow for a moment counts as down.
async fn logged_states(cluster: &Cluster, id: usize, spare_failures: i16) {
    let last = eventually(&format!("server {id} to log who is up"), async || {
        let log = cluster.log(id);
        let changes: Vec<_> = lines(&log).filter(|line| line["servers"].is_string()).collect();
        for voter in cluster.set(0) {
            let names_it = |line: &&Value| {
                line["servers"].as_str().unwrap().split(',').any(|it| it == voter.to_string())
            };
            let latest = changes.iter().rfind(names_it).context(log.clone())?;
            let (event, level) = match cluster.running().contains(&voter) {
                true => ("servers_up", "INFO"),
                false => ("servers_down", "WARN"),
            };
            ensure!(latest["event"] == event && latest["level"] == level, "{log}");
        }
        Ok(changes.last().unwrap().clone())
    })
    .await;
    assert_eq!(last["spare_failures"], spare_failures);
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
    let observer = (old + 1) % 3;
    logged_states(&cluster, observer, 1).await;
    cluster.kill(&[old]);
    logged_states(&cluster, observer, 0).await;
    let new = cluster.leader().await;
    logged(&cluster, observer, json!({"event": "leader", "leader": new})).await;

    cluster.wipe(&[old]);
    cluster.start(&[old]);
    logged(&cluster, old, json!({"event": "repair_began"})).await;
    let ended = logged(&cluster, old, json!({"event": "repair_ended"})).await;
    assert!(ended["bytes"].as_u64() > Some(0), "{ended}");

    assert_eq!(cluster.log(5), "");
    let _leaving = cluster.release(&cluster.set(1));
    cluster.client().drain_set(1).await.unwrap();
    logged(&cluster, observer, json!({"event": "set_phase", "set": 1, "phase": "removed"})).await;
    // A client whose first attempt got no answer sends its request again, and may be this late.
    cluster.client().drain_set(1).await.unwrap();

    for log in cluster.all().into_iter().map(|id| cluster.log(id)) {
        assert!(log.lines().count() < 200, "{log}");
        assert!(
            !log.contains(&token(&cluster)) && !log.contains(&cluster.credentials().secret_key)
        );
    }
}
