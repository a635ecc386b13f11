//! One faulty server tries to fork the history after a crash of all.
//!
//! F servers are away while writes are acknowledged, and then all crash. One holder of those writes
//! comes back on an old disk, and has no link to the other F holders. The other 2F servers are sound
//! and reach each other, but the holders start two seconds after the rest. So the old disk and those
//! that were away are a majority that lacks the writes. Only one server is faulty, and promise 1
//! allows F, so nothing may be lost.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Command, Condition, Key, Name, Position};
use shardwright_node::Settings;

use super::lasting::{EVERY_SIZE, run_on_sizes, with_and_without_trust};
use crate::check;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::faults::Backup;
use crate::history::{Answer, Request, Value};
use crate::network::both_ways;
use crate::rng::SimRng;

const HOLDERS_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
enum Rollback {
    /// The copy is seconds old, and the crash comes seconds after the last write. So the peers have
    /// had time to save whatever they know of the disk.
    Long,
    /// The same, and a client writes before the holders start. A fork would give that write a used position.
    LongAndWrittenTo,
    /// The copy is seconds old, and the crash follows the last write at once.
    LongAndCrashAtOnce,
    /// The copy lacks only the last write, which the crash follows at once. Nothing that a peer has
    /// saved at intervals can show a rollback of a few milliseconds.
    Brief,
}

pub(super) fn key(name: &str) -> Key {
    Key { bucket: PERMANENT_BUCKET.into(), key: name.into() }
}

fn put(value: Value, name: &str) -> Command {
    Command::Put { key: key(name), attributes: value.attributes(), condition: Condition::Always }
}

pub(super) async fn write(cluster: &Arc<Cluster>, gateway: usize, name: &str) -> (Value, Position) {
    let value = Value { seed: cluster.world.with_rng(SimRng::bits), size: 100 };
    Client::prompt(cluster).retry(gateway, || Request::Write(put(value, name))).await;
    let Answer::Written(position) = last_answer(cluster) else { panic!("{name} was refused") };
    (value, position)
}

pub(super) fn last_answer(cluster: &Cluster) -> Answer {
    cluster.history.lock().last().expect("a request has been made").answer.clone()
}

async fn loses_nothing(cluster: Arc<Cluster>, rollback: Rollback) {
    let mut rng = cluster.world.with_rng(SimRng::fork);
    let mut holders = rng.sample(cluster.ids().collect(), usize::MAX);
    let away = holders.split_off(cluster.shape.threshold());
    let (faulty, sound_holders) = (holders[0], &holders[1..]);
    write(&cluster, faulty, "overwritten").await;
    check::recovers(&cluster).await;

    let mut backup = Backup::take(&cluster, faulty);
    away.iter().for_each(|&id| cluster.stop(id, End::Kill));
    let gateway = rng.pick(&holders);
    let (created, _) = write(&cluster, gateway, "created").await;
    cluster.sleep(Duration::from_secs(3)).await;
    if rollback == Rollback::Brief {
        backup = Backup::take(&cluster, faulty);
    }
    let (overwritten, last) = write(&cluster, gateway, "overwritten").await;
    if matches!(rollback, Rollback::Long | Rollback::LongAndWrittenTo) {
        cluster.sleep(Duration::from_secs(3)).await;
    }
    let end = rng.pick(&[End::Kill, End::PowerCut]);
    holders.iter().for_each(|&id| cluster.stop(id, end));

    backup.restore(&cluster);
    let cut = both_ways(&[faulty], sound_holders);
    cluster.network.cut(&cut);
    away.iter().chain([&faulty]).for_each(|&id| cluster.start(id));
    let holders_start = cluster.world.now() + HOLDERS_DELAY;
    while rollback == Rollback::LongAndWrittenTo && cluster.world.now() < holders_start {
        let put = put(Value { seed: rng.bits(), size: 100 }, "early");
        Client::prompt(&cluster).ask(away[0], Request::Write(put), HOLDERS_DELAY / 4).await;
        cluster.sleep(Duration::from_millis(10)).await;
    }
    cluster.sleep(holders_start.saturating_sub(cluster.world.now())).await;
    sound_holders.iter().for_each(|&id| cluster.start(id));

    check::writes_within(&cluster, &away[..1], check::MAJORITY_LIMIT).await;
    for (name, value) in [("created", created), ("overwritten", overwritten)] {
        Client::new(&cluster).retry(away[0], || Request::Get(Name::Key(key(name)), None)).await;
        let answer = last_answer(&cluster);
        let is_there = matches!(answer, Answer::Fetched((_, found), _) if found == value);
        assert!(is_there, "an acknowledged write is lost: `{name}` gives {answer:?}");
    }
    let (_, next) = write(&cluster, away[0], "next").await;
    assert!(next > last, "position {next} was given out after position {last}");

    cluster.network.heal(&cut);
    check::recovers(&cluster).await;
    check::linearizable(&cluster);
}

fn play(sizes: &[(usize, u64)], rollback: Rollback) {
    for settings in with_and_without_trust(Settings::default()) {
        run_on_sizes(sizes, settings, move |cluster| loses_nothing(cluster, rollback));
    }
}

#[test]
fn an_old_disk_that_hears_no_holder_loses_nothing() {
    play(&EVERY_SIZE, Rollback::Long);
}

#[test]
fn an_old_disk_loses_no_write_that_a_crash_follows_at_once() {
    play(&EVERY_SIZE, Rollback::LongAndCrashAtOnce);
}

#[test]
fn a_disk_that_is_milliseconds_old_loses_nothing() {
    play(&EVERY_SIZE, Rollback::Brief);
}

#[test]
fn an_old_disk_takes_no_write_before_the_holders_start() {
    play(&[(3, 20), (5, 20)], Rollback::LongAndWrittenTo);
}

#[cfg(feature = "flaws")]
#[test]
fn trusting_an_old_disk_is_caught() {
    let scenario = an_old_disk_takes_no_write_before_the_holders_start;
    super::fails_with(crate::Flaw::SkipRecovery, "two orders", scenario);
}
