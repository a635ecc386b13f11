//! More than F servers start before their disks are mounted, and the others have theirs.
//!
//! No disk is lost, so whatever is acknowledged meanwhile must be there after the mounts.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::{Command, Condition, Name};
use shardwright_env::DiskImage;
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, run, run_on_sizes};
use super::old_disks::{key, last_answer, write};
use crate::check;
use crate::client::Client;
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request, Value};
use crate::network::both_ways;
use crate::rng::SimRng;

const SIZES: [(usize, u64); 2] = [(3, 10), (5, 10)];

/// The F+1 servers whose disks are late. Server 0 is not among them.
fn late(cluster: &Cluster) -> Vec<usize> {
    cluster.ids().skip(cluster.shape.faults().into()).collect()
}

/// Stops all servers, and puts these images in place of the late disks. Returns what was there.
fn swap(cluster: &Cluster, images: Vec<DiskImage>) -> Vec<DiskImage> {
    cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
    let swap = |(id, image)| {
        let was = cluster.disk(id).image();
        cluster.disk(id).restore(&image);
        was
    };
    late(cluster).into_iter().zip(images).map(swap).collect()
}

pub(super) async fn assert_reads(cluster: &Arc<Cluster>, name: &str, value: Value) {
    assert_reads_at(cluster, 0, name, value).await;
}

pub(super) async fn assert_reads_at(cluster: &Arc<Cluster>, id: usize, name: &str, value: Value) {
    let get = Request::Get(Name::Key(key(name)), None);
    let is_over = {
        let deadline = cluster.world.now() + check::MAJORITY_LIMIT;
        move || cluster.world.now() > deadline
    };
    Client::prompt(cluster).retry_unless(id, || get.clone(), is_over).await;
    let answer = last_answer(cluster);
    let is_there = matches!(answer, Answer::Fetched((_, found), _) if found == value);
    assert!(is_there, "an acknowledged write is lost: `{name}` gives {answer:?}");
}

/// Tries one write through server 0, and returns it if it is acknowledged.
async fn try_write(cluster: &Arc<Cluster>, number: u64) -> Option<(String, Value)> {
    cluster.sleep(Duration::from_millis(50 * number)).await;
    let name = number.to_string();
    let value = Value { seed: cluster.world.with_rng(SimRng::bits), size: 100 };
    let (attributes, condition) = (value.attributes(), Condition::Always);
    let put = Request::Write(Command::Put { key: key(&name), attributes, condition });
    let answer = Client::prompt(cluster).ask(0, put, Duration::from_secs(10)).await;
    matches!(answer, Answer::Written(_)).then_some((name, value))
}

/// Beneath each mount point is the directory that was copied to the disk, with its own old state.
#[test]
fn voters_on_old_directories_lose_no_values_although_they_do_not_hear_each_other() {
    run_on_sizes(&SIZES, Settings::default(), |cluster| async move {
        check::recovers(&cluster).await;
        cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
        let late = late(&cluster);
        let originals = late.iter().map(|&id| cluster.disk(id).image()).collect();
        cluster.ids().for_each(|id| cluster.start(id));
        check::recovers(&cluster).await;

        let disks = swap(&cluster, originals);
        let cut = both_ways(&late[..1], &late[1..]);
        cluster.network.cut(&cut);
        cluster.ids().for_each(|id| cluster.start(id));
        let taken = join_all((0..100).map(|number| try_write(&cluster, number))).await;

        swap(&cluster, disks);
        cluster.network.heal(&cut);
        cluster.ids().for_each(|id| cluster.start(id));
        for (name, value) in taken.into_iter().flatten() {
            assert_reads(&cluster, &name, value).await;
        }
    });
}

/// The value is taken while only F of them run. The last then repairs its share, so that all hold one.
#[test]
fn no_floor_falls_on_the_word_of_more_servers_without_labels_than_may_fail() {
    run_on_sizes(&SIZES, Settings::default(), |cluster| async move {
        check::recovers(&cluster).await;
        let (late, last) = (late(&cluster), cluster.size() - 1);
        cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
        late.iter().for_each(|&id| assert!(cluster.disk(id).move_entry("shares", "late")));
        (0..last).for_each(|id| cluster.start(id));
        let (value, _) = write(&cluster, 0, "taken").await;
        cluster.start(last);
        cluster.sleep(Duration::from_secs(20)).await;

        cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
        late.iter().for_each(|&id| assert!(cluster.disk(id).move_entry("late", "shares")));
        cluster.ids().for_each(|id| cluster.start(id));
        assert_reads(&cluster, "taken", value).await;
    });
}

/// A voter may have tens of millions of packs, and loads its table of them while it serves.
#[test]
fn voters_that_restart_together_take_values_before_they_have_loaded_their_pack_tables() {
    run(3, Settings { upkeep_packs: 1, ..Settings::default() }, |cluster| async move {
        end_disk_stalls(&cluster);
        for number in 0..400 {
            write(&cluster, 0, &number.to_string()).await;
        }
        cluster.sleep(Duration::from_secs(6)).await;
        for id in cluster.ids() {
            cluster.stop(id, End::Kill);
            cluster.server(id).timing.lock().disk_delay = Duration::from_millis(100);
        }
        cluster.ids().for_each(|id| cluster.start(id));
        check::writes_within(&cluster, &[0], check::MAJORITY_LIMIT).await;
    });
}

/// Each of three without labels takes a share while one of the others is cut off. Then one restarts, so
/// the gateway asks all what they hold.
#[test]
fn no_renewed_cover_counts_more_servers_without_labels_than_may_fail() {
    let settings = Settings {
        slack: 0,
        pack_bytes: 4096,
        straggler_wait_ms: 300,
        request_timeout_ms: 60_000,
        ..Settings::default()
    };
    run_on_sizes(&[(5, 20)], settings, |cluster| async move {
        let pause = |ms| cluster.sleep(Duration::from_millis(ms));
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let Some(leader) = cluster.leader() else { return };
        let [gateway, first, steady, last] = [1, 2, 3, 4].map(|step| (leader + step) % 5);
        let late = [first, steady, last];
        late.iter().for_each(|&id| assert!(cluster.disk(id).move_entry("shares", "late")));
        for id in late {
            pause(3000).await;
            cluster.stop(id, End::Kill);
            cluster.start(id);
        }
        pause(3000).await;
        let [around_first, around_last] = [first, last]
            .map(|id| both_ways(&[id], &Vec::from_iter(cluster.ids().filter(|&it| it != id))));
        cluster.network.cut(&around_last);
        write(&cluster, gateway, "opening").await;

        let to_leader = &both_ways(&[gateway], &[leader]);
        cluster.network.cut(to_leader);
        let faults = async {
            pause(100).await;
            cluster.network.cut(&around_first);
            cluster.network.heal(&around_last);
            pause(3000).await;
            cluster.network.heal(&around_first);
            cluster.stop(steady, End::Kill);
            cluster.start(steady);
            pause(1000).await;
            cluster.network.heal(to_leader);
        };
        let value = Value { seed: 1, size: 8192 };
        let (attributes, condition) = (value.attributes(), Condition::Always);
        let put = Request::Write(Command::Put { key: key("taken"), attributes, condition });
        let mut client = Client::prompt(&cluster);
        let (answer, ()) =
            futures::join!(client.ask(gateway, put, Duration::from_secs(10)), faults);
        cluster.stop(leader, End::Kill);
        pause(20_000).await;

        cluster.ids().filter(|&id| id != leader).for_each(|id| cluster.stop(id, End::Kill));
        late.iter().for_each(|&id| assert!(cluster.disk(id).move_entry("late", "shares")));
        cluster.ids().for_each(|id| cluster.start(id));
        if matches!(answer, Answer::Written(_)) {
            assert_reads(&cluster, "taken", value).await;
        }
    });
}
