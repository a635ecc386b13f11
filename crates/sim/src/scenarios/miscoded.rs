//! Scenarios of shares that pass their checksums but are wrong.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::{Command, Condition, Key, Loss, Name, NodeState, Service, Span};
use shardwright_core::model::ids::PackId;
use shardwright_core::model::seal::Sealed;
use shardwright_erasure::{Code, CodeRow};
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::run_on_sizes;
use super::seeds::also_on;
use super::{until, wipe};
use crate::check::{self, open_shares};
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::faults::{miscode, miscode_by, unseen_errors};
use crate::history::{Request, Value};

const VALUE: Value = Value { seed: 1, size: 100_000 };

fn settings() -> Settings {
    Settings { cache_bytes: 0, recent_bytes: 0, ..Settings::default() }
}

/// Writes the value, and returns its pack and that pack's holders, by row.
async fn write(cluster: &Arc<Cluster>) -> (PackId, Vec<usize>) {
    check::recovers(cluster).await;
    put(cluster, 0, VALUE, false).await.unwrap();
    cluster.sleep(Duration::from_secs(10)).await;
    pack_of_value(cluster)
}

fn pack_of_value(cluster: &Cluster) -> (PackId, Vec<usize>) {
    let oracle = cluster.oracle.lock();
    let pack = oracle.extents.values().flatten().max_by_key(|it| it.len).expect("it is there").pack;
    let holder = |row| usize::from(pack.place(cluster.shape, CodeRow(row)).0);
    (pack, (0..cluster.shape.servers()).map(holder).collect())
}

/// Reads a range. The client checks its bytes.
async fn read(cluster: &Arc<Cluster>, through: usize, first: u64, last: u64) {
    let key = Key { bucket: PERMANENT_BUCKET.into(), key: VALUE.seed.to_string() };
    let get = || Request::Get(Name::Key(key.clone()), Some(Span::From { first, last: Some(last) }));
    Client::new(cluster).retry(through, get).await;
}

fn fragments(cluster: &Cluster, pack: PackId) -> Vec<Option<Sealed>> {
    let durable = |id| open_shares(cluster.disk(id).durable_copy(), id);
    cluster.ids().map(|id| durable(id).read(pack, 0, 0..usize::MAX)).collect()
}

async fn are_replaced(cluster: &Arc<Cluster>, pack: PackId, right: &[Option<Sealed>]) {
    for _ in 0..60 {
        if fragments(cluster, pack) == right {
            return;
        }
        cluster.sleep(Duration::from_secs(1)).await;
    }
    panic!("a miscoded share has not been replaced");
}

#[test]
fn as_many_miscoded_shares_as_a_set_tolerates_are_read_around_and_replaced() {
    run_on_sizes(&[(3, 5), (5, 10), (25, 2)], settings(), |cluster| async move {
        let (pack, holders) = write(&cluster).await;
        let right = fragments(&cluster, pack);
        read(&cluster, 0, 0, 50).await;
        for (number, &id) in holders.iter().step_by(2).take(holders.len() / 2).enumerate() {
            miscode(&cluster, id, pack, 0, number / 2);
        }
        read(&cluster, 0, 0, 50).await;
        are_replaced(&cluster, pack, &right).await;
        check::recovers(&cluster).await;
    });
}

#[test]
fn miscoded_parity_is_replaced_once_a_read_has_decoded_from_it() {
    run_on_sizes(&[(5, 10)], settings(), |cluster| async move {
        let (pack, holders) = write(&cluster).await;
        let right = fragments(&cluster, pack);
        miscode(&cluster, holders[3], pack, 0, 7);
        cluster.stop(holders[0], End::Kill);
        cluster.server(holders[0]).holds += 1;
        read(&cluster, holders[1], 0, 50).await;
        are_replaced(&cluster, pack, &right).await;
    });
}

#[test]
fn the_holder_of_a_miscoded_share_is_not_up_until_it_is_replaced_even_after_a_restart() {
    run_on_sizes(&[(5, 10)], settings(), |cluster| async move {
        let (pack, holders) = write(&cluster).await;
        let (right, holder) = (fragments(&cluster, pack), holders[0]);
        let is_up = || {
            let status = cluster.process(holder).map(|(_, node)| node.status());
            status.is_some_and(|status| status.nodes[holder].state == NodeState::Up)
        };
        miscode(&cluster, holder, pack, 0, 7);
        read(&cluster, holders[1], 0, 50).await;
        let is_noted = || cluster.disk(holder).durable_copy().contents("miscoded").is_some();
        until(&cluster, || !is_up() && is_noted()).await;

        cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));
        cluster.ids().for_each(|id| cluster.start(id));
        until(&cluster, is_up).await;
        assert!(fragments(&cluster, pack) == right, "it is up too soon");
    });
}

async fn is_read(cluster: &Arc<Cluster>, through: usize) -> bool {
    let key = Key { bucket: PERMANENT_BUCKET.into(), key: VALUE.seed.to_string() };
    let get = Request::Get(Name::Key(key), None);
    Client::new(cluster).ask(through, get, Duration::from_secs(10)).await.is_definite()
}

/// Fails to read the value through one server, and waits for another to report that.
async fn is_reported(cluster: &Arc<Cluster>, reader: usize, witness: usize) {
    let node = |id| cluster.process(id).expect("it runs").1;
    assert!(!is_read(cluster, reader).await, "the value was read");
    until(cluster, || node(witness).status().spare_failures < 0).await;
    assert!(!node(witness).status().settled);
    let lost = node(witness).lost(None).await.unwrap().values;
    assert!(lost.iter().any(|it| it.size == VALUE.size && it.state == Loss::Unreachable));
}

#[test]
fn a_value_that_miscoded_shares_keep_from_being_read_is_reported_and_listed() {
    run_on_sizes(&[(25, 1)], settings(), |cluster| async move {
        let (pack, holders) = write(&cluster).await;
        holders.iter().step_by(2).for_each(|&id| miscode(&cluster, id, pack, 0, 0));
        is_reported(&cluster, holders[1], holders[3]).await;
    });
}

#[test]
fn the_report_of_a_miscoded_value_ends_once_it_can_be_read() {
    run_on_sizes(&[(5, 5)], settings(), |cluster| async move {
        let (pack, holders) = write(&cluster).await;
        let right = fragments(&cluster, pack);
        miscode(&cluster, holders[0], pack, 0, 0);
        for &id in &holders[3..] {
            cluster.stop(id, End::Kill);
            cluster.server(id).holds += 1;
        }
        is_reported(&cluster, holders[1], holders[2]).await;

        for &id in &holders[3..] {
            cluster.server(id).holds -= 1;
            cluster.start(id);
        }
        are_replaced(&cluster, pack, &right).await;
        check::recovers(&cluster).await;
        let node = cluster.process(holders[2]).expect("it runs").1;
        assert_eq!(node.lost(None).await.unwrap(), Default::default());
    });
}

/// Only the 13 right shares of the 19 give the value, and nothing but its checksum tells which they are.
#[test]
fn six_shares_that_are_wrong_in_one_column_are_read_around_with_six_servers_down() {
    run_on_sizes(&[(25, 1)], settings(), |cluster| async move {
        let (pack, holders) = write(&cluster).await;
        holders[..12].iter().step_by(2).for_each(|&id| miscode(&cluster, id, pack, 0, 0));
        holders[19..].iter().for_each(|&id| cluster.stop(id, End::Kill));
        read(&cluster, holders[1], 0, 50).await;
    })
}

#[test]
fn twelve_shares_that_are_wrong_in_one_bit_are_read_around_and_replaced() {
    run_on_sizes(&[(25, 1)], settings(), |cluster| async move {
        let (pack, holders) = write(&cluster).await;
        let right = fragments(&cluster, pack);
        holders[..24].iter().step_by(2).for_each(|&id| miscode(&cluster, id, pack, 0, 0));
        read(&cluster, holders[1], 0, 50).await;
        are_replaced(&cluster, pack, &right).await;
    })
}

#[test]
fn a_miscoded_share_that_keeps_the_checksum_does_not_have_the_right_ones_replaced() {
    let settings = Settings { scrub_bytes_per_s: 32 << 20, ..settings() };
    run_on_sizes(&[(3, 2), (5, 2), (9, 1)], settings, |cluster| async move {
        let (pack, holders) = write(&cluster).await;
        let right = fragments(&cluster, pack);
        miscode_by(&cluster, holders[0], pack, 0, 0, &unseen_errors());
        are_replaced(&cluster, pack, &right).await;
        check::recovers(&cluster).await;
    });
}

/// The first row is wrong. The first parity row is too, in just such a way that the other plain rows
/// and it decode to wrong bytes that have the value's checksum.
fn forge_a_match(cluster: &Cluster, pack: PackId, holders: &[usize]) {
    let threshold = cluster.shape.threshold();
    let mut unseen = unseen_errors();
    unseen.resize(5 * threshold, 0);
    let errors = Code::new(cluster.shape).encode_row(&unseen.into(), CodeRow(threshold), 0);
    miscode(cluster, holders[0], pack, 0, 0);
    miscode_by(cluster, holders[threshold], pack, 0, 0, &errors[0]);
}

#[test]
fn a_choice_of_shares_that_matches_the_checksum_by_chance_is_not_served_or_written() {
    also_on(&[1021]);
    run_on_sizes(&[(9, 1), (25, 1)], settings(), |cluster| async move {
        let (pack, holders) = write(&cluster).await;
        let (right, threshold) = (fragments(&cluster, pack), cluster.shape.threshold());
        forge_a_match(&cluster, pack, &holders);
        // With 25 servers, that is too many for a vote.
        let others = &holders[threshold + 1..][..threshold / 2 - 1];
        others.iter().for_each(|&id| miscode(&cluster, id, pack, 0, 0));
        read(&cluster, holders[1], 0, 50).await;
        are_replaced(&cluster, pack, &right).await;
    })
}

/// One choice of 5.2 million is right. A checksum of 32 bits cannot vouch for it, but the hash can.
#[test]
fn twelve_shares_that_are_garbled_in_one_column_are_read_around() {
    run_on_sizes(&[(25, 1)], settings(), |cluster| async move {
        let (pack, holders) = write(&cluster).await;
        let right = fragments(&cluster, pack);
        for (&id, error) in holders[..24].iter().step_by(2).zip(0x51..) {
            miscode_by(&cluster, id, pack, 0, 0, &[error]);
        }
        assert!(is_read(&cluster, holders[1]).await, "the value was not read");
        are_replaced(&cluster, pack, &right).await;
    })
}

#[test]
fn damage_is_reported_by_value_through_restarts_until_the_value_is_deleted() {
    run_on_sizes(&[(3, 3), (5, 2)], settings(), |cluster| async move {
        let node = |id| cluster.process(id).expect("it runs").1;
        check::recovers(&cluster).await;
        let neighbours = (2..6).map(|seed| Value { seed, size: 100 });
        let values = neighbours.chain([VALUE]).map(|value| put(&cluster, 0, value, false));
        assert!(join_all(values).await.iter().all(Result::is_ok));
        cluster.sleep(Duration::from_secs(10)).await;
        let (pack, holders) = pack_of_value(&cluster);
        let extents = || {
            cluster.oracle.lock().extents.values().flatten().filter(|it| it.pack == pack).count()
        };
        assert!(extents() > 1, "the value has its pack to itself");
        holders.iter().for_each(|&id| miscode(&cluster, id, pack, 0, 1000));
        is_reported(&cluster, 0, 1).await;
        // The others are moved to a pack that can be repaired.
        until(&cluster, || extents() == 1).await;

        cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));
        cluster.ids().for_each(|id| cluster.start(id));
        cluster.sleep(Duration::from_secs(15)).await;
        for _ in 0..2 {
            let status = node(1).cluster_status().await;
            assert!(status.spare_failures < 0 && !status.settled);
            assert_eq!(status.sets[0].damaged_values, 1);
            let lost = node(2).lost(None).await.unwrap().values;
            assert_eq!(Vec::from_iter(lost.iter().map(|it| it.size)), [VALUE.size]);
            // The report does not depend on the server that made it.
            wipe(&cluster, 0);
            cluster.sleep(Duration::from_secs(15)).await;
        }

        let key = Key { bucket: PERMANENT_BUCKET.into(), key: VALUE.seed.to_string() };
        node(1).execute(Command::Delete { key, condition: Condition::Always }).await.unwrap();
        check::recovers(&cluster).await;
        until(&cluster, || node(1).status().spare_failures > 0).await;
        assert_eq!(node(2).lost(None).await.unwrap(), Default::default());
    });
}

#[test]
fn a_miscoded_share_that_nobody_reads_is_found_and_replaced() {
    let settings = Settings { scrub_bytes_per_s: 32 << 20, ..settings() };
    run_on_sizes(&[(3, 2), (5, 2)], settings, |cluster| async move {
        let (pack, holders) = write(&cluster).await;
        let right = fragments(&cluster, pack);
        for id in holders {
            miscode(&cluster, id, pack, 0, 7);
            are_replaced(&cluster, pack, &right).await;
        }
    });
}

#[test]
fn a_large_set_reads_around_all_but_one_of_the_garbled_shares_that_it_tolerates() {
    run_on_sizes(&[(37, 1)], settings(), |cluster| async move {
        let (pack, holders) = write(&cluster).await;
        let right = fragments(&cluster, pack);
        for (&id, seed) in holders[..34].iter().step_by(2).zip(2..) {
            miscode_by(&cluster, id, pack, 0, 0, &Value { seed, size: 512 }.bytes());
        }
        assert!(is_read(&cluster, holders[1]).await, "the value was not read");
        are_replaced(&cluster, pack, &right).await;
    })
}

#[test]
fn a_large_set_reads_around_eighteen_shares_that_are_wrong_in_one_byte() {
    super::expect_failure("many-miscoded-shares-of-one-pack", "the value was not read", || {
        run_on_sizes(&[(37, 1)], settings(), |cluster| async move {
            let (pack, holders) = write(&cluster).await;
            for (&id, error) in holders[..36].iter().step_by(2).zip(0x51..) {
                miscode_by(&cluster, id, pack, 0, 0, &[error]);
            }
            assert!(is_read(&cluster, holders[1]).await, "the value was not read");
        })
    });
}
