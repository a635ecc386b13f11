//! A server is resumed from a snapshot with its memory, after the very same run had gone on.
//!
//! A process cannot be copied, but a seed can be played twice. The first time, the server carries
//! out a delete, and all that it sends is recorded. The second time, it is paused at that moment,
//! and its peers are sent the recording. Then it runs on, and is given another delete.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_api::{Command, Condition, Name};
use shardwright_core::model::ids::ServerId;
use shardwright_env::{Inbox, Lane};
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, follower, run_on_sizes};
use super::old_disks::{key, last_answer, write};
use super::{expect_failure, until};
use crate::check;
use crate::client::Client;
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request};
use crate::network::{Link, Tape, both_ways};
use crate::world::Pid;

const SIZES: [(usize, u64); 2] = [(3, 8), (5, 8)];

/// Takes the frames that the resumed server must know nothing of.
struct LaterSelf;

impl Inbox for LaterSelf {
    fn receive(&self, _: ServerId, _: Lane, _: Bytes) {}

    fn broken(&self, _: ServerId, _: Lane) {}
}

fn delete(name: &str) -> Request {
    Request::Write(Command::Delete { key: key(name), condition: Condition::Always })
}

/// Has the server that is `chosen` delete the key `first`, and go on for `lasts`. Then takes it back
/// to before that, and plays the `sequel`, which must resume it.
fn go_back<F: Future<Output = ()> + Send + 'static>(
    chosen: fn(&Cluster) -> usize,
    lasts: Duration,
    sequel: fn(Arc<Cluster>, usize) -> F,
) {
    let tapes: &Mutex<BTreeMap<u64, Tape>> = Box::leak(Box::default());
    let scenario = move |cluster: Arc<Cluster>| async move {
        end_disk_stalls(&cluster);
        let id = chosen(&cluster);
        for name in ["first", "second"] {
            write(&cluster, id, name).await;
        }
        check::recovers(&cluster).await;
        cluster.sleep(Duration::from_secs(3)).await;
        let moment = cluster.world.fingerprint();
        let Some(tape) = tapes.lock().remove(&moment) else {
            let later_self = async {
                Client::prompt(&cluster).retry(id, || delete("first")).await;
                cluster.sleep(lasts).await;
            };
            let tape = cluster.network.record(id, later_self).await;
            tapes.lock().insert(moment, tape);
            return;
        };
        cluster.server(id).may_rejoin = true;
        let (pid, node) = cluster.process(id).expect("it runs");
        cluster.world.pause(pid);
        cluster.network.listen(id, Pid::HARNESS, Arc::new(LaterSelf));
        cluster.network.replay(tape).await;
        cluster.sleep(Duration::from_millis(50)).await;
        cluster.network.listen(id, pid, node);
        sequel(cluster, id).await;
    };
    (0..2).for_each(|_| run_on_sizes(&SIZES, Settings::default(), scenario));
    assert!(tapes.lock().is_empty(), "a seed has not played the same twice");
}

fn others(cluster: &Cluster, id: usize) -> Vec<usize> {
    cluster.ids().filter(|&other| other != id).collect()
}

fn resume(cluster: &Cluster, id: usize) {
    cluster.world.resume(cluster.process(id).expect("it is only paused").0);
}

async fn assert_deleted(cluster: &Arc<Cluster>, name: &str) {
    check::recovers(cluster).await;
    for id in cluster.ids() {
        Client::new(cluster).retry(id, || Request::Get(Name::Key(key(name)), None)).await;
        let answer = last_answer(cluster);
        assert!(matches!(answer, Answer::Refused(_)), "{name} is back on server {id}: {answer:?}");
    }
}

#[test]
fn a_resumed_gateway_does_not_take_its_later_selfs_batch_for_its_own() {
    go_back(follower, Duration::ZERO, |cluster, id| async move {
        resume(&cluster, id);
        Client::prompt(&cluster).retry(id, || delete("second")).await;
        assert_deleted(&cluster, "second").await;
    });
}

/// The leader appends a delete where its later self had put another, before it hears anybody.
async fn lead_on(cluster: &Arc<Cluster>, id: usize) -> Vec<Link> {
    let links = both_ways(&[id], &others(cluster, id));
    cluster.network.cut(&links);
    resume(cluster, id);
    Client::prompt(cluster).ask(id, delete("second"), Duration::from_millis(50)).await;
    links
}

fn leader(cluster: &Cluster) -> usize {
    cluster.leader().expect("a scenario begins with a leader")
}

#[test]
fn a_resumed_leader_that_hears_nobody_takes_back_what_it_has_appended() {
    go_back(leader, Duration::ZERO, |cluster, id| async move {
        let links = lead_on(&cluster, id).await;
        cluster.sleep(Duration::from_secs(5)).await;
        cluster.network.heal(&links);
        assert_deleted(&cluster, "first").await;
    });
}

#[test]
fn a_resumed_leader_that_hears_its_successor_first_takes_back_what_it_has_appended() {
    go_back(leader, Duration::ZERO, |cluster, id| async move {
        let rest = others(&cluster, id);
        let links = both_ways(&[id], &rest);
        cluster.network.cut(&links);
        until(&cluster, || rest.iter().any(|&other| cluster.leads(other))).await;
        cluster.network.heal(&links);
        let links = lead_on(&cluster, id).await;
        cluster.network.heal(&links);
        assert_deleted(&cluster, "first").await;
    });
}

#[test]
fn a_resumed_leader_that_is_told_so_takes_back_what_it_has_appended_before_it_restarts() {
    go_back(leader, Duration::from_secs(3), |cluster, id| async move {
        let links = lead_on(&cluster, id).await;
        cluster.network.heal(&links);
        assert_deleted(&cluster, "first").await;
    });
}

#[test]
fn a_resumed_leader_that_is_killed_at_once_takes_back_what_it_has_appended() {
    let scenario = || {
        go_back(leader, Duration::ZERO, |cluster, id| async move {
            let links = lead_on(&cluster, id).await;
            cluster.stop(id, End::Kill);
            cluster.network.heal(&links);
            cluster.start(id);
            assert_deleted(&cluster, "first").await;
        })
    };
    expect_failure("resumed-leader-killed-at-once", "two orders", scenario);
}
