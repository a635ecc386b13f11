//! A leader is in office, but some servers do only a part of their job. The sound ones must serve.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::{Key, Name};
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::{end_disk_stalls, run, run_on_sizes};
use crate::check::{self, MAJORITY_LIMIT};
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::faults::{ActiveGrayFaults, GrayFault, Symptom};
use crate::history::{Answer, Request, Value};
use crate::network::{both_ways, one_way};

/// The leader, and then its followers.
async fn by_role(cluster: &Arc<Cluster>) -> Vec<usize> {
    check::recovers(cluster).await;
    let (leader, mut voters) = (cluster.leader(), Vec::from_iter(cluster.members(0)));
    voters.sort_by_key(|&id| Some(id) != leader);
    voters
}

/// Uploads pile up while a gateway has no leader, and each holds some memory while it queues.
#[test]
fn bulk_writes_that_hold_most_of_the_memory_do_not_wait_for_each_other() {
    let settings = Settings { pack_bytes: 64, write_memory_bytes: 5128, ..Settings::default() };
    run(3, settings, |cluster| async move {
        check::recovers(&cluster).await;
        let began = cluster.world.now();
        let writes = (0..2).map(|seed| put(&cluster, 0, Value { seed, size: 1000 }, true));
        assert!(join_all(writes).await.iter().any(Result::is_ok));
        assert!(cluster.world.now() - began < MAJORITY_LIMIT);
    });
}

#[test]
fn a_write_outlasts_a_fan_out_source_that_only_its_gateway_reaches() {
    let settings = Settings { fan_out_bytes: 0, request_timeout_ms: 1000, ..Settings::default() };
    run(3, settings, |cluster| async move {
        let servers = by_role(&cluster).await;
        let links = both_ways(&servers[1..2], &servers[2..]);
        cluster.network.stall(&links);
        check::writes_within(&cluster, &servers[..1], MAJORITY_LIMIT).await;
    });
}

/// If each pack waited for its fan-out to fail, a modest load would queue until all of it timed out.
#[test]
fn a_fan_out_leaves_out_a_source_that_is_known_to_have_a_broken_link() {
    run(3, Settings { fan_out_bytes: 0, ..Settings::default() }, |cluster| async move {
        end_disk_stalls(&cluster);
        let servers = by_role(&cluster).await;
        cluster.network.stall(&both_ways(&servers[1..2], &servers[2..]));
        cluster.sleep(Duration::from_secs(3)).await;
        let began = cluster.world.now();
        put(&cluster, servers[0], Value { seed: 0, size: 1000 }, false).await.unwrap();
        let took = cluster.world.now() - began;
        assert!(took < Duration::from_millis(500), "a write takes {took:?}");
    });
}

/// Each write has two packs, which go one at a time, and each of them must do without the slow disks.
#[test]
fn the_wait_for_slow_disks_leaves_time_for_a_write_with_a_short_timeout() {
    let settings = Settings {
        request_timeout_ms: 1000,
        straggler_wait_ms: 30,
        pack_bytes: 64,
        dispersal_bytes: 1,
        ..Settings::default()
    };
    for down in [11, 0] {
        run_on_sizes(&[(25, 1)], settings.clone(), move |cluster| async move {
            end_disk_stalls(&cluster);
            let servers = by_role(&cluster).await;
            let (sound, faulty) = servers.split_at(cluster.shape.threshold());
            let mut symptoms = vec![Symptom::Down(End::Kill); down];
            symptoms.resize(faulty.len(), Symptom::SlowDisk(Duration::from_secs(6)));
            let cases = faulty.iter().copied().zip(symptoms.into_iter().map(GrayFault::lasting));
            let _ailing = ActiveGrayFaults::new(&cluster, cases);
            cluster.sleep(Duration::from_secs(2)).await;
            for seed in 0..3 {
                let written = put(&cluster, sound[1], Value { seed, size: 100 }, false).await;
                assert!(written.is_ok(), "with {down} down, a write got {written:?}");
            }
        });
    }
}

#[test]
fn a_full_leader_that_reaches_a_bare_majority_does_not_take_all_voters_for_full() {
    run_on_sizes(&[(3, 10), (5, 10)], Settings::default(), async |cluster: Arc<Cluster>| {
        let servers = by_role(&cluster).await;
        let links = both_ways(&servers[..1], &servers[cluster.shape.threshold()..]);
        let symptoms = [Symptom::FullDisk, Symptom::Cut(links)];
        let active = ActiveGrayFaults::new(
            &cluster,
            symptoms.map(|it| (servers[0], GrayFault::lasting(it))),
        );
        cluster.sleep(Duration::from_secs(2)).await;
        check::writes_within(&cluster, &servers[1..], MAJORITY_LIMIT).await;
        active.heal().await;
    });
}

/// Every read has to wait for a silent server, so that comes to be the usual wait.
#[test]
fn reads_go_on_being_served_while_f_disks_hang() {
    let settings = Settings { cache_bytes: 0, recent_bytes: 0, ..Settings::default() };
    run_on_sizes(&[(5, 5), (25, 1)], settings, async |cluster: Arc<Cluster>| {
        let servers = by_role(&cluster).await;
        let (sound, faulty) = servers.split_at(cluster.shape.threshold());
        let mut names = Vec::new();
        for seed in 0..5 {
            put(&cluster, sound[1], Value { seed, size: 300_000 }, false).await.unwrap();
            names.push(Name::Key(Key { bucket: PERMANENT_BUCKET.into(), key: seed.to_string() }));
        }
        let hang = GrayFault::lasting(Symptom::SlowDisk(Duration::from_secs(600)));
        let _ailing = ActiveGrayFaults::new(&cluster, faulty.iter().map(|&id| (id, hang.clone())));
        let mut client = Client::prompt(&cluster);
        for name in names.iter().cycle().take(150) {
            let get = Request::Get(name.clone(), None);
            let answer = client.ask(sound[1], get, MAJORITY_LIMIT).await;
            assert!(matches!(answer, Answer::Fetched(..)), "a read got {answer:?}");
        }
    });
}

/// The mute follower answers the leader through the only server that hears it.
#[test]
fn a_leader_does_not_stay_in_office_on_answers_that_come_by_a_detour() {
    run_on_sizes(&[(5, 10)], Settings::default(), async |cluster: Arc<Cluster>| {
        let servers = by_role(&cluster).await;
        let (leader, mute, unreached) = (&servers[..1], &servers[1..2], &servers[3..]);
        let links = [both_ways(leader, unreached), one_way(mute, leader), one_way(mute, unreached)];
        cluster.network.cut(&links.concat());
        check::writes_within(&cluster, &servers[2..], MAJORITY_LIMIT).await;
    });
}
