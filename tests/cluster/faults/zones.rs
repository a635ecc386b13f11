//! The zone with the leader is cut off from the other two, under load, and later comes back.

use std::fs;
use std::time::Duration;

use anyhow::ensure;
use shardwright_client::{Condition, DomainKind, NodeState, Status};

use super::proxy::{Proxy, both_ways};
use super::{SERVERS, allow_open_files, conclude};
use crate::harness::{Cluster, KIB, PATIENCE, UNCACHED, eventually, fails, shardwright};
use crate::history::{Answer, Mix, Recorder, Traffic};

const ZONES: usize = 3;
const MIX: Mix = Mix {
    clients: 16,
    pause: Duration::from_millis(5),
    segment_bytes: 128 * KIB,
    segments_kept: 20,
    segment_share: 0.5,
};

#[tokio::test(flavor = "multi_thread")]
async fn two_zones_go_on_when_the_leaders_zone_is_cut_off() {
    allow_open_files(10_000);
    let mut cluster = Cluster::formatted(SERVERS).await;
    label_zones(&cluster);
    cluster.tune(&cluster.all(), &UNCACHED);
    let proxy = Proxy::new(&cluster).await;
    cluster.open().await;
    cluster.until(0, "one zone and three servers to spare", |it| zones(it) == Some((1, 3))).await;
    let recorder = Recorder::new(&cluster, PATIENCE);
    let traffic = Traffic::start(&recorder, MIX);
    recorder.advance(300).await;

    let zone = cluster.leader().await % ZONES;
    let (inside, outside): (Vec<_>, Vec<_>) = (0..SERVERS).partition(|id| id % ZONES == zone);
    proxy.cut(both_ways(&inside, &outside));
    let cut_at = recorder.now();
    let has_moved_on = |status: &Status| {
        let is_inside = |id: u16| inside.contains(&id.into());
        let expected = |id| if is_inside(id) { NodeState::Down } else { NodeState::Up };
        status.leader.is_some_and(|id| !is_inside(id))
            && status.nodes.iter().all(|node| node.state == expected(node.id))
    };
    let status = cluster.until(outside[0], "a leader outside the zone", has_moved_on).await;
    assert_eq!(zones(&status), Some((0, 12 - inside.len() as u16)));
    recorder.advance(300).await;

    // The zone that is away counts as failed already, and no other may follow it.
    let may_stop = |zone: usize| {
        let mut command = shardwright(&format!("may-stop --zone z{zone} --cluster"));
        command.arg(cluster.site.dir());
        command
    };
    eventually("leave to stop the zone that is away", async || {
        let output = tokio::process::Command::from(may_stop(zone)).output().await?;
        ensure!(output.status.success(), "{output:?}");
        Ok(())
    })
    .await;
    fails(&mut may_stop((zone + 1) % ZONES)).await;

    // The two zones hold everything by themselves, and the third acknowledges nothing.
    recorder.read_everything(&outside).await;
    let write = |&id: &usize| recorder.put(id, "from-the-minority", KIB, Condition::Always);
    futures::future::join_all(inside.iter().map(write)).await;
    for operation in recorder.history() {
        let is_cut_off = operation.called > cut_at && inside.contains(&operation.server);
        let is_served = matches!(operation.answer, Answer::Written(_) | Answer::Found(..));
        assert!(!(is_cut_off && is_served), "the zone that is cut off served {operation:?}");
    }

    proxy.cut([]);
    recorder.advance(300).await;
    traffic.finish().await;
    println!("{}", conclude(&mut cluster, &recorder).await);
    cluster.until(0, "the zone to be spare again", |it| zones(it) == Some((1, 3))).await;
}

fn label_zones(cluster: &Cluster) {
    let labels: Vec<_> = (0..SERVERS).map(|id| format!("zone=z{}", id % ZONES)).collect();
    for path in cluster.all().into_iter().map(|id| cluster.config(id)) {
        let mut config: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
        config.insert("peer_labels".into(), labels.clone().into());
        fs::write(path, config.to_string()).unwrap();
    }
}

/// How many zones may be lost, and how many servers after that.
fn zones(status: &Status) -> Option<(u16, u16)> {
    let tolerance = status.tolerance.iter().find(|it| it.kind == DomainKind::Zone)?;
    Some((tolerance.count, tolerance.more_servers))
}
