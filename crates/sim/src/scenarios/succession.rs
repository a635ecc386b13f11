//! Scenarios in which the voters' role passes from set to set.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select};
use parking_lot::Mutex;
use shardwright_api::{Change, Key, Name, Service};
use shardwright_erasure::Shape;
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, play_on_sizes};
use super::seeds::{each_seed, passes};
use super::{until, wipe};
use crate::client::{Client, PERMANENT_BUCKET, Workload};
use crate::cluster::{Cluster, End};
use crate::faults::{Backup, lose_voters_and_recover};
use crate::history::Request;
use crate::network::{Conditions, both_ways};
use crate::plan::{create_cluster, keep_auditing};
use crate::rng::SimRng;
use crate::trace::counted;
use crate::{Options, check, operator};

const HANDED_OVER: &str = "server: this voter has handed over";

fn run<F: Future<Output = ()> + Send + 'static>(sizes: &[u8], scenario: fn(Arc<Cluster>) -> F) {
    each_seed(3, |seed| {
        play_on_sizes(seed, sizes, Settings::default(), move |cluster| async move {
            end_disk_stalls(&cluster);
            check::recovers(&cluster).await;
            scenario(cluster).await;
        });
    });
}

/// Repeats a request at one server after another, until it is known to have been carried out.
async fn insist(cluster: &Cluster, change: Change) {
    for id in cluster.present().into_iter().cycle().take(200) {
        if operator::change(cluster, id, change.clone()).await {
            return;
        }
        cluster.sleep(Duration::from_millis(300)).await;
    }
    panic!("no progress: {change:?} is never carried out");
}

async fn move_to(cluster: &Cluster, set: u16) {
    insist(cluster, Change::MoveVoters { set }).await;
    until(cluster, || cluster.voting_set() == usize::from(set) && cluster.leader().is_some()).await;
}

async fn remove(cluster: &Cluster, set: u16) {
    insist(cluster, Change::Drain { set }).await;
    until(cluster, || cluster.is_removed(set.into())).await;
}

async fn conclude(cluster: &Arc<Cluster>) {
    check::recovers(cluster).await;
    check::linearizable(cluster);
}

fn has_index(cluster: &Cluster, id: usize) -> bool {
    cluster.disk(id).files().iter().any(|(path, _)| path.starts_with("index/"))
}

#[test]
fn two_moves_fail_no_request_delay_none_by_two_seconds_and_keep_every_session() {
    run(&[3, 5, 9], |cluster| async move {
        let sessions = || {
            let sets = cluster.meta().unwrap().sets.clone();
            Vec::from_iter(sets.values().flat_map(|set| set.sessions.keys().copied()))
        };
        let (before, cluster) = (sessions(), &cluster);
        let use_server = async |id| {
            while cluster.process(id).unwrap().1.status().voting_set < 2 {
                for request in [check::put(cluster), Request::Get(last_key(), None)] {
                    let answer =
                        Client::prompt(cluster).ask(id, request, Duration::from_secs(2)).await;
                    assert!(answer.is_definite(), "server {id} has answered {answer:?}");
                }
                cluster.sleep(Duration::from_millis(200)).await;
            }
        };
        let moves = async {
            move_to(cluster, 1).await;
            move_to(cluster, 2).await;
        };
        futures::join!(join_all(cluster.ids().map(use_server)), moves);
        assert_eq!(sessions(), before);
        until(cluster, || !(0..8).any(|id| has_index(cluster, id))).await;
        remove(cluster, 0).await;
        remove(cluster, 1).await;
        conclude(cluster).await;
        (8..12).for_each(|id| cluster.stop(id, End::Kill));
        check::serves(cluster, &[12, 13, 14, 15, 16]).await;
    });
}

#[test]
fn new_voters_that_are_set_to_wait_for_all_do_not_wait_for_one_that_dies_in_the_hand_over() {
    let settings = Settings { wait_for_all_voters: true, ..Settings::default() };
    let scenario = |cluster: Arc<Cluster>| async move {
        check::recovers(&cluster).await;
        insist(&cluster, Change::MoveVoters { set: 1 }).await;
        let deadline = cluster.world.now() + Duration::from_secs(60);
        while counted(HANDED_OVER) == 0 {
            assert!(cluster.world.now() < deadline, "no progress: the voters never hand over");
            cluster.sleep(Duration::from_millis(1)).await;
        }
        cluster.stop(7, End::PowerCut);
        check::writes_within(&cluster, &[3, 4, 5, 6], check::MAJORITY_LIMIT).await;
    };
    each_seed(1, |seed| play_on_sizes(seed, &[3, 5], settings.clone(), scenario));
}

fn last_key() -> Name {
    Name::Key(Key { bucket: PERMANENT_BUCKET.into(), key: "last".into() })
}

#[test]
fn old_voters_that_never_hear_of_the_new_ones_answer_nothing() {
    run(&[3, 3], |cluster| async move {
        insist(&cluster, Change::MoveVoters { set: 1 }).await;
        let votes = |id| cluster.process(id).unwrap().1.applied_meta().is_some();
        until(&cluster, || (3..6).all(votes)).await;
        let links = both_ways(&[0, 1, 2], &[3, 4, 5]);
        cluster.network.cut(&links);
        check::writes_within(&cluster, &[3, 4, 5], check::MAJORITY_LIMIT).await;
        for id in 0..3 {
            let request = Request::Head(last_key());
            let answer = Client::prompt(&cluster).ask(id, request, Duration::from_secs(3)).await;
            assert!(!answer.is_definite(), "stale answer: server {id} says {answer:?}");
        }
        cluster.network.heal(&links);
        conclude(&cluster).await;
    });
}

#[cfg(feature = "flaws")]
#[test]
fn old_voters_that_apply_the_hand_over_are_caught() {
    let scenario = old_voters_that_never_hear_of_the_new_ones_answer_nothing;
    super::fails_with(crate::Flaw::AnswerAfterHandOver, "stale answer", scenario);
}

#[test]
fn a_set_that_was_down_finds_the_voters_though_all_that_it_knew_are_gone() {
    run(&[3, 3, 5], |cluster| async move {
        [0, 3, 4, 5].into_iter().for_each(|id| cluster.stop(id, End::PowerCut));
        move_to(&cluster, 2).await;
        remove(&cluster, 0).await;
        until(&cluster, || (1..3).all(|id| cluster.server(id).retired)).await;
        [0, 3, 4].into_iter().for_each(|id| cluster.start(id));
        [5, 6].into_iter().for_each(|id| wipe(&cluster, id));
        conclude(&cluster).await;
    });
}

/// Replaces set 0 without its first server, and starts that once `meanwhile` is over.
async fn miss_the_removal(cluster: &Arc<Cluster>, meanwhile: impl Future<Output = ()>) {
    cluster.stop(0, End::PowerCut);
    move_to(cluster, 1).await;
    remove(cluster, 0).await;
    until(cluster, || (1..3).all(|id| cluster.server(id).retired)).await;
    meanwhile.await;
    cluster.start(0);
    until(cluster, || cluster.server(0).retired).await;
    conclude(cluster).await;
}

#[test]
fn a_voter_that_was_down_until_its_set_was_removed_exits_though_the_others_have_forgotten_it() {
    // A voter that replays its log would come across that server again.
    let settings = Settings { checkpoint_bytes: 1, ..Settings::default() };
    each_seed(3, |seed| {
        play_on_sizes(seed, &[3, 3], settings.clone(), |cluster| async move {
            end_disk_stalls(&cluster);
            check::recovers(&cluster).await;
            let restart = async {
                cluster.sleep(Duration::from_secs(60)).await;
                (3..6).for_each(|id| cluster.stop(id, End::Kill));
                (3..6).for_each(|id| cluster.start(id));
            };
            miss_the_removal(&cluster, restart).await;
        });
    });
}

#[test]
fn a_voter_that_was_down_until_its_set_was_removed_exits_though_it_knows_no_other_set() {
    each_seed(3, |seed| {
        let options = Options { shape: Shape::new(3).ok(), sets: Some(2), ..Options::default() };
        passes(seed, options, async move |_, cluster| {
            create_cluster(cluster.clone()).await;
            end_disk_stalls(&cluster);
            check::recovers(&cluster).await;
            cluster.stop(0, End::PowerCut);
            cluster.members(cluster.add_set()).for_each(|id| cluster.start(id));
            miss_the_removal(&cluster, cluster.sleep(Duration::from_secs(60))).await;
        });
    });
}

#[test]
fn former_voters_on_disks_from_before_the_move_answer_nothing() {
    run(&[3, 3], |cluster| async move {
        let images = [0, 1, 2].map(|id| (id, cluster.disk(id).image()));
        move_to(&cluster, 1).await;
        until(&cluster, || !(0..3).any(|id| has_index(&cluster, id))).await;
        let links = both_ways(&[0, 1, 2], &[3, 4, 5]);
        cluster.network.cut(&links);
        for (id, image) in images {
            cluster.stop(id, End::PowerCut);
            cluster.note_rollback(id);
            cluster.disk(id).restore(&image);
            cluster.start(id);
        }
        check::writes_within(&cluster, &[3, 4, 5], check::MAJORITY_LIMIT).await;
        cluster.sleep(Duration::from_secs(30)).await;
        assert!(!(0..3).any(|id| cluster.leads(id)), "stale answer: the old set has a leader");
        cluster.network.heal(&links);
        conclude(&cluster).await;
    });
}

#[test]
fn a_move_waits_for_every_heir_and_leaves_nothing_behind_if_it_is_called_off() {
    run(&[1, 3], |cluster| async move {
        cluster.stop(3, End::Kill);
        insist(&cluster, Change::MoveVoters { set: 1 }).await;
        cluster.sleep(Duration::from_secs(20)).await;
        assert_eq!((cluster.voting_set(), has_index(&cluster, 1)), (0, true));
        insist(&cluster, Change::MoveVoters { set: 0 }).await;
        cluster.start(3);
        cluster.sleep(Duration::from_secs(20)).await;
        assert_eq!((cluster.voting_set(), has_index(&cluster, 1)), (0, false));
        move_to(&cluster, 1).await;
        conclude(&cluster).await;
    });
}

#[test]
fn the_new_voters_are_recovered_from_one_of_their_disks() {
    run(&[3, 5], |cluster| async move {
        move_to(&cluster, 1).await;
        conclude(&cluster).await;
        lose_voters_and_recover(&cluster).await;
    });
}

#[test]
fn a_recovery_keeps_a_set_that_only_the_lost_history_added() {
    each_seed(8, |seed| {
        let options = Options { shape: Shape::new(3).ok(), sets: Some(2), ..Options::default() };
        passes(seed, options, async move |_, cluster| {
            create_cluster(cluster.clone()).await;
            end_disk_stalls(&cluster);
            check::recovers(&cluster).await;
            lose_voters_and_recover(&cluster).await;
            assert_eq!(cluster.present().len(), 6);
        });
    });
}

/// Moves the voters twice under a random workload, and has `strike` act within a moment of each
/// request for a move, and of each hand-over.
fn move_under<F>(strike: fn(Arc<Cluster>, Arc<Minorities>) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    each_seed(12, |seed| {
        let shape = Shape::new(if seed % 4 == 3 { 5 } else { 3 }).ok();
        let options = Options { shape, sets: Some(3), ..Options::default() };
        passes(seed, options, async move |plan, cluster| {
            (1..3).for_each(|_| _ = cluster.add_set());
            create_cluster(cluster.clone()).await;
            check::recovers(&cluster).await;
            let moves = move_twice(&cluster, plan.workload, strike);
            select(Box::pin(moves), Box::pin(keep_auditing(&cluster))).await;
        });
    });
}

async fn move_twice<F: Future<Output = ()>>(
    cluster: &Arc<Cluster>,
    workload: Workload,
    strike: fn(Arc<Cluster>, Arc<Minorities>) -> F,
) {
    let mut rng = cluster.world.with_rng(SimRng::fork);
    let faults = cluster.shape.faults().into();
    let ids =
        Vec::from_iter((0..3).flat_map(|set| rng.sample(cluster.members(set).collect(), faults)));
    let backups = Mutex::new(ids.iter().map(|&id| (id, Backup::take(cluster, id))).collect());
    let minorities = Arc::new(Minorities { ids, backups });
    let mut clients = Vec::new();
    for set in [1, 2] {
        let (hand_overs, end) =
            (counted(HANDED_OVER), cluster.world.now() + Duration::from_secs(15));
        let client = |_| cluster.world.launch(Client::new(cluster).work(workload.clone(), end));
        clients.extend((0..workload.clients).map(client));
        insist(cluster, Change::MoveVoters { set }).await;
        cluster.sleep(rng.millis(1..=1000)).await;
        if rng.chance(0.5) {
            strike(cluster.clone(), minorities.clone()).await;
        }
        until(cluster, || counted(HANDED_OVER) > hand_overs).await;
        for _ in 0..rng.within(1..=2) {
            cluster.sleep(Duration::from_millis(rng.spread(0..=1000))).await;
            strike(cluster.clone(), minorities.clone()).await;
        }
        until(cluster, || cluster.voting_set() == usize::from(set)).await;
    }
    remove(cluster, rng.pick(&[0, 1])).await;
    join_all(clients).await;
    conclude(cluster).await;
}

/// As many servers of each set as may be faulty, and old copies of their disks.
struct Minorities {
    ids: Vec<usize>,
    backups: Mutex<Vec<(usize, Backup)>>,
}

#[test]
fn a_move_outlasts_any_crashes_and_partitions() {
    move_under(|cluster, _| async move {
        let mut rng = cluster.world.with_rng(SimRng::fork);
        let [stopped, apart] = [(); 2].map(|()| {
            let chance = rng.pick(&[0.0, 0.2, 0.5, 1.0]);
            Vec::from_iter(cluster.ids().filter(|_| rng.chance(chance)))
        });
        let links =
            both_ways(&apart, &Vec::from_iter(cluster.ids().filter(|id| !apart.contains(id))));
        stopped.iter().for_each(|&id| cluster.stop(id, rng.pick(&[End::Kill, End::PowerCut])));
        cluster.network.cut(&links);
        cluster.network.set_conditions(Conditions::random(&mut rng));
        cluster.sleep(rng.millis(1..=4000)).await;
        stopped.iter().for_each(|&id| cluster.start(id));
        cluster.sleep(rng.millis(1..=8000)).await;
        cluster.network.heal(&links);
        cluster.network.set_conditions(Conditions::FAIR);
    });
}

#[test]
fn bare_majorities_serve_throughout_a_move_while_the_rest_are_down_wiped_or_on_old_disks() {
    move_under(|cluster, faulty| async move {
        let mut rng = cluster.world.with_rng(SimRng::fork);
        for &id in &faulty.ids {
            let mut backups = faulty.backups.lock();
            backups.push((id, Backup::take(&cluster, id)));
            cluster.stop(id, rng.pick(&[End::Kill, End::PowerCut]));
            match rng.below(3) {
                0 => wipe(&cluster, id),
                1 => {
                    rng.pick(&Vec::from_iter(backups.iter().filter(|it| it.0 == id)))
                        .1
                        .restore(&cluster);
                    cluster.start(id);
                }
                _ => {}
            }
        }
        let sound =
            rng.sample(cluster.ids().filter(|id| !faulty.ids.contains(id)).collect(), usize::MAX);
        if rng.chance(0.3) {
            sound.iter().for_each(|&id| cluster.stop(id, End::PowerCut));
            sound.iter().for_each(|&id| cluster.start(id));
        }
        check::writes_within(&cluster, &sound, check::MAJORITY_LIMIT).await;
        faulty.ids.iter().for_each(|&id| cluster.start(id));
    });
}
