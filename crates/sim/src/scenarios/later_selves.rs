//! A server is resumed from a snapshot with its memory, after the very same run had gone on.
//!
//! A process cannot be copied, but a seed can be played twice. The first time, the server carries
//! out a delete, and all that it sends is recorded. The second time, it is paused at that moment,
//! and its peers are sent the recording. Then it runs on, and is given another delete.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select;
use parking_lot::Mutex;
use shardwright_api::{Command, Condition, Name, Service};
use shardwright_core::model::ids::ServerId;
use shardwright_env::{Inbox, Lane};
use shardwright_node::Settings;
use shardwright_runtime::rpc::message::{Body, Envelope, Notice};

use super::lasting::{end_disk_stalls, follower, run_on_sizes};
use super::old_disks::{key, last_answer, write};
use super::{expect_failure, until};
use crate::check;
use crate::client::Client;
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request};
use crate::network::{Link, Tape, both_ways, one_way};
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

/// Whether a frame answers a leader. That leader's rounds are not the same in the second play.
fn is_echo(frame: &Bytes) -> bool {
    const ANSWERS: [u8; 2] = [4, 9];
    let body = Envelope::decode(frame).map(|envelope| envelope.body);
    matches!(body, Some(Body::Notice(Notice::Raft(it))) if ANSWERS.contains(&it.kind))
}

/// Has the server that is `chosen` delete the key `first`, and go on for `lasts`. Then takes it back
/// to before that, and plays the `sequel`, which must resume it.
fn go_back<F: Future<Output = ()> + Send + 'static>(
    chosen: fn(&Cluster) -> usize,
    lasts: Duration,
    sequel: fn(Arc<Cluster>, usize) -> F,
) {
    let alone = move |cluster: &Cluster| vec![chosen(cluster)];
    go_back_together(
        &SIZES,
        alone,
        |_, _| true,
        lasts,
        move |cluster, ids| sequel(cluster, ids[0]),
    );
}

/// The same for several servers, the first of which makes the delete. What they send meanwhile
/// reaches only those that `hear` it.
fn go_back_together<F: Future<Output = ()> + Send + 'static>(
    sizes: &[(usize, u64)],
    chosen: impl Fn(&Cluster) -> Vec<usize> + Copy + Send + 'static,
    hear: fn(&Cluster, usize) -> bool,
    lasts: Duration,
    sequel: impl Fn(Arc<Cluster>, Vec<usize>) -> F + Copy + Send + 'static,
) {
    let tapes: &Mutex<BTreeMap<u64, Tape>> = Box::leak(Box::default());
    let scenario = move |cluster: Arc<Cluster>| async move {
        end_disk_stalls(&cluster);
        let ids = chosen(&cluster);
        for name in ["first", "second"] {
            write(&cluster, ids[0], name).await;
        }
        check::recovers(&cluster).await;
        cluster.sleep(Duration::from_secs(3)).await;
        let moment = cluster.world.fingerprint();
        let Some(mut tape) = tapes.lock().remove(&moment) else {
            let later_self = async {
                Client::prompt(&cluster).retry(ids[0], || delete("first")).await;
                cluster.sleep(lasts).await;
            };
            let tape = cluster.network.record(&ids, later_self).await;
            tapes.lock().insert(moment, tape);
            return;
        };
        tape.retain(|(_, link, frame)| hear(&cluster, link.to) && !is_echo(frame));
        let processes = Vec::from_iter(ids.iter().map(|&id| cluster.process(id).expect("it runs")));
        for (&id, &(pid, _)) in ids.iter().zip(&processes) {
            cluster.server(id).may_rejoin = true;
            cluster.world.pause(pid);
            cluster.network.listen(id, Pid::HARNESS, Arc::new(LaterSelf));
        }
        cluster.network.replay(tape).await;
        cluster.sleep(Duration::from_millis(50)).await;
        for (&id, (pid, node)) in ids.iter().zip(processes) {
            cluster.network.listen(id, pid, node);
        }
        sequel(cluster, ids).await;
    };
    (0..2).for_each(|_| run_on_sizes(sizes, Settings::default(), scenario));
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

#[cfg(feature = "flaws")]
#[test]
fn a_resumed_gateway_that_repeats_an_id_is_stopped_by_its_digest_alone() {
    let scenario = a_resumed_gateway_does_not_take_its_later_selfs_batch_for_its_own;
    shardwright_core::flaws::close_gaps(true);
    scenario();
    super::fails_with(crate::Flaw::TakeRivalsOutcome, "second is back", scenario);
}

/// The leader is given a delete for the place where its later self had put another, before it hears anybody.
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
fn a_resumed_leader_that_hears_nobody_contradicts_nothing() {
    go_back(leader, Duration::ZERO, |cluster, id| async move {
        let links = lead_on(&cluster, id).await;
        cluster.sleep(Duration::from_secs(5)).await;
        cluster.network.heal(&links);
        assert_deleted(&cluster, "first").await;
    });
}

#[test]
fn a_resumed_leader_that_hears_its_successor_first_contradicts_nothing() {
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
fn a_resumed_leader_that_is_told_so_contradicts_nothing() {
    go_back(leader, Duration::from_secs(3), |cluster, id| async move {
        let links = lead_on(&cluster, id).await;
        cluster.network.heal(&links);
        assert_deleted(&cluster, "first").await;
    });
}

#[test]
fn a_resumed_leader_that_is_killed_at_once_contradicts_nothing() {
    go_back(leader, Duration::ZERO, |cluster, id| async move {
        let links = lead_on(&cluster, id).await;
        cluster.stop(id, End::Kill);
        cluster.network.heal(&links);
        cluster.start(id);
        assert_deleted(&cluster, "first").await;
    });
}

#[test]
fn a_leader_and_a_follower_that_are_resumed_together_contradict_nothing() {
    let pair = |cluster: &Cluster| vec![leader(cluster), follower(cluster)];
    go_back_together(
        &[(5, 8)],
        pair,
        |_, _| true,
        Duration::ZERO,
        |cluster, ids| async move {
            let links =
                both_ways(&ids, &Vec::from_iter(cluster.ids().filter(|id| !ids.contains(id))));
            cluster.network.cut(&links);
            ids.iter().for_each(|&id| resume(&cluster, id));
            Client::prompt(&cluster).ask(ids[0], delete("second"), Duration::from_secs(5)).await;
            cluster.network.heal(&links);
            assert_deleted(&cluster, "first").await;
        },
    );
}

/// It has gone back by less than a ping, and all its links work.
#[test]
fn a_leader_that_is_resumed_without_a_break_contradicts_nothing() {
    go_back(leader, Duration::ZERO, |cluster, id| async move {
        resume(&cluster, id);
        Client::prompt(&cluster).retry(id, || delete("second")).await;
        for name in ["first", "second"] {
            assert_deleted(&cluster, name).await;
        }
    });
}

#[cfg(feature = "flaws")]
#[test]
fn appending_without_confirmation_is_caught() {
    let scenario = a_resumed_leader_that_is_killed_at_once_contradicts_nothing;
    super::fails_with(crate::Flaw::AppendUnconfirmed, "history has diverged", scenario);
}

/// One follower hears the later self commit a delete. The other hears only the resumed self, a moment
/// later, and helps it to commit another in the same place.
fn split_between_selves<F: Future<Output = ()> + Send + 'static>(
    is_fork_allowed: bool,
    sequel: impl Fn(Arc<Cluster>) -> F + Copy + Send + 'static,
) {
    let alone = |cluster: &Cluster| vec![leader(cluster)];
    let hears = |cluster: &Cluster, id| id == follower(cluster);
    go_back_together(&[(3, 8)], alone, hears, Duration::ZERO, move |cluster, ids| async move {
        cluster.oracle.lock().is_forked = is_fork_allowed;
        let links = both_ways(&ids, &[follower(&cluster)]);
        cluster.network.cut(&links);
        resume(&cluster, ids[0]);
        Client::prompt(&cluster).ask(ids[0], delete("second"), Duration::from_millis(100)).await;
        cluster.network.heal(&links);
        sequel(cluster).await;
    });
}

#[test]
fn a_leader_that_goes_back_for_a_moment_unheard_by_half_of_its_followers_loses_nothing() {
    expect_failure("brief-resumption-forks", "two orders", || {
        split_between_selves(false, async |cluster: Arc<Cluster>| {
            assert_deleted(&cluster, "first").await
        })
    });
}

#[test]
fn two_entries_with_one_term_and_index_halt_the_voters() {
    split_between_selves(true, async |cluster: Arc<Cluster>| {
        let problem = |id| cluster.process(id).and_then(|(_, node)| node.status().problem);
        let has_halted = |id| problem(id).is_some_and(|problem| problem.contains("diverged"));
        cluster.sleep(Duration::from_secs(10)).await;
        assert!(cluster.ids().all(has_halted), "unreported fork");
    });
}

#[cfg(feature = "flaws")]
#[test]
fn ignoring_two_entries_with_one_term_and_index_is_caught() {
    let scenario = two_entries_with_one_term_and_index_halt_the_voters;
    super::fails_with(crate::Flaw::IgnoreDivergence, "unreported fork", scenario);
}

/// A follower's later self acknowledges a delete, which only it and one other follower are sent. The
/// follower is then resumed from before that, and the leader dies. Only those two are ever faulty.
/// For `delay` after that, the messages of the other holder are held up.
///
/// The later self is not played twice here: it answers the leader just as the other follower does.
async fn forget_an_acknowledgement(cluster: Arc<Cluster>, delay: Duration) {
    end_disk_stalls(&cluster);
    let leader = leader(&cluster);
    let [holder, resumed, unaware @ ..] = [1, 2, 3, 4].map(|step| (leader + step) % 5);
    write(&cluster, leader, "first").await;
    check::recovers(&cluster).await;
    let sent = cluster.network.record(&[resumed], cluster.sleep(Duration::from_secs(3))).await;
    let (.., echo) = sent.iter().rfind(|(.., frame)| is_echo(frame)).expect("it follows");
    let Some(Envelope { body: Body::Notice(Notice::Raft(own)), .. }) = Envelope::decode(echo)
    else {
        unreachable!()
    };
    let origin = Envelope::decode(&sent[sent.len() - 1].2).expect("it is a frame").origin;

    let (pid, node) = cluster.process(resumed).expect("it runs");
    cluster.world.pause(pid);
    cluster.network.listen(resumed, Pid::HARNESS, Arc::new(LaterSelf));
    cluster.network.stall(&one_way(&[leader], &unaware));
    let later_self = async {
        loop {
            let moment = cluster.sleep(Duration::from_micros(100));
            let mut tape = cluster.network.record(&[holder], moment).await;
            tape.retain(|(.., frame)| is_echo(frame));
            for (_, link, frame) in &mut tape {
                let mut envelope = Envelope::decode(frame).expect("it is an echo");
                if let Body::Notice(Notice::Raft(message)) = &mut envelope.body {
                    message.from = own.from;
                }
                let forged = Envelope { origin, ..envelope }.encode();
                (link.from, *frame) = (resumed, forged.concat().into());
            }
            cluster.network.replay(tape).await;
        }
    };
    let mut client = Client::prompt(&cluster);
    let deletion = client.ask(leader, delete("first"), Duration::from_millis(300));
    select(pin!(later_self), pin!(deletion)).await;
    assert!(matches!(last_answer(&cluster), Answer::Written(_)), "it is not as scripted");

    let from = |ids: &[usize]| one_way(ids, &[holder, resumed, unaware[0], unaware[1]]);
    cluster.network.stall(&from(&[leader]));
    cluster.network.listen(resumed, pid, node);
    resume(&cluster, resumed);
    cluster.stop(leader, End::Kill);
    if !delay.is_zero() {
        cluster.network.stall(&from(&[leader, holder]));
        cluster.sleep(delay).await;
        cluster.network.stall(&from(&[leader]));
    }
    Client::new(&cluster).retry(holder, || Request::Get(Name::Key(key("first")), None)).await;
    assert!(matches!(last_answer(&cluster), Answer::Refused(_)), "the deleted key is back");
}

#[test]
fn a_follower_that_goes_back_for_a_moment_as_its_leader_dies_loses_nothing() {
    for delay in [0, 400].map(Duration::from_millis) {
        run_on_sizes(&[(5, 20)], Settings::default(), move |it| {
            forget_an_acknowledgement(it, delay)
        });
    }
}

#[test]
fn a_follower_that_goes_back_for_a_moment_loses_nothing_though_the_other_holders_are_late() {
    expect_failure("brief-resumption-forks", "is back", || {
        let delay = Duration::from_millis(1900);
        run_on_sizes(&[(5, 8)], Settings::default(), move |it| forget_an_acknowledgement(it, delay))
    });
}

#[cfg(feature = "flaws")]
#[test]
fn skipping_the_canvass_is_caught() {
    let scenario = a_follower_that_goes_back_for_a_moment_as_its_leader_dies_loses_nothing;
    super::fails_with(crate::Flaw::SkipCanvass, "is back", scenario);
}
