//! A server is resumed from a snapshot with its memory, after the very same run had gone on.
//!
//! A process cannot be copied, but a seed can be played twice. The first time, the server carries
//! out a delete, and all that it sends is recorded. The second time, it is paused at that moment,
//! and its peers are sent the recording. Then it runs on, and is given another delete.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, select};
use parking_lot::Mutex;
use shardwright_api::{Command, Condition, Name, Service};
use shardwright_core::model::ids::ServerId;
use shardwright_core::recovery::continuity::Origin;
use shardwright_env::{Inbox, Lane};
use shardwright_node::Settings;
use shardwright_runtime::rpc::message::{Body, Envelope, Notice};

use super::lasting::{end_disk_stalls, follower, run_on_sizes};
use super::old_disks::{key, last_answer, write};
use super::slow_failovers::delete_long_keys;
use super::until;
use crate::check;
use crate::client::Client;
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request};
use crate::network::{Link, Tape, both_ways, one_way};
use crate::world::Pid;

const SIZES: [(usize, u64); 2] = [(3, 8), (5, 8)];

/// Takes the frames that the resumed server must know nothing of, and notes how far each peer has got.
#[derive(Default)]
struct LaterSelf(Mutex<BTreeMap<usize, Origin>>);

impl LaterSelf {
    /// A peer may ping less often in the second play. If it saw the echo of a ping that it had not
    /// sent, it would rightly conclude that it had gone back itself.
    fn adapt(&self, to: usize, frame: Bytes) -> Bytes {
        let Some(mut envelope) = Envelope::decode(&frame) else { return frame };
        let heard = self.0.lock().get(&to).copied();
        let (Body::Ping { clock, .. }, Some(heard)) = (&mut envelope.body, heard) else {
            return frame;
        };
        clock.greeting = clock.greeting.having_heard_at_most(heard);
        envelope.encode().concat().into()
    }
}

impl Inbox for LaterSelf {
    fn receive(&self, from: ServerId, _: Lane, frame: Bytes) {
        if let Some(Envelope { origin, body: Body::Ping { .. }, .. }) = Envelope::decode(&frame) {
            self.0.lock().insert(from.0 as usize, origin);
        }
    }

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
    let later = Later { lasts, ..Later::HEARD };
    go_back_together(&SIZES, alone, later, move |cluster, ids| sequel(cluster, ids[0]));
}

/// What happens between a snapshot and the return to it.
#[derive(Clone, Copy)]
struct Later {
    /// The links that are held up meanwhile.
    stalls: fn(&Cluster) -> Vec<Link>,
    /// Whether a server gets what the later selves have sent.
    hears: fn(&Cluster, usize) -> bool,
    /// How long they go on after the delete.
    lasts: Duration,
}

impl Later {
    const HEARD: Later =
        Later { stalls: |_| Vec::new(), hears: |_, _| true, lasts: Duration::ZERO };
}

/// The same for several servers, the first of which makes the delete.
fn go_back_together<F: Future<Output = ()> + Send + 'static>(
    sizes: &[(usize, u64)],
    chosen: impl Fn(&Cluster) -> Vec<usize> + Copy + Send + 'static,
    Later { stalls, hears, lasts }: Later,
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
        let stalls = stalls(&cluster);
        cluster.network.stall(&stalls);
        let Some(mut tape) = tapes.lock().remove(&moment) else {
            let later_self = async {
                Client::prompt(&cluster).retry(ids[0], || delete("first")).await;
                cluster.sleep(lasts).await;
            };
            let tape = cluster.network.record(&ids, later_self).await;
            tapes.lock().insert(moment, tape);
            return;
        };
        tape.retain(|(_, link, frame)| {
            hears(&cluster, link.to) && !stalls.contains(link) && !is_echo(frame)
        });
        // The peers' pings may be later or fewer this time, and none may be echoed before it is sent.
        let slack = lasts.clamp(Duration::from_millis(20), cluster.settings.ping_interval());
        // It also runs a little slow, so that a wait which one frame begins has ended before the next.
        let began = cluster.world.now();
        tape.iter_mut().for_each(|(at, ..)| *at += slack + (*at - began) / 100);
        let processes = Vec::from_iter(ids.iter().map(|&id| cluster.process(id).expect("it runs")));
        let later_self = Arc::new(LaterSelf::default());
        for (&id, &(pid, _)) in ids.iter().zip(&processes) {
            cluster.server(id).may_rejoin = true;
            cluster.world.pause(pid);
            cluster.network.listen(id, Pid::HARNESS, later_self.clone());
        }
        cluster.network.replay(tape, |to, frame| later_self.adapt(to, frame)).await;
        cluster.sleep(Duration::from_millis(50)).await;
        for (&id, (pid, node)) in ids.iter().zip(processes) {
            cluster.network.listen(id, pid, node);
        }
        cluster.network.stall(&[]);
        sequel(cluster, ids).await;
    };
    (0..2).for_each(|_| run_on_sizes(sizes, Settings::default(), scenario));
    assert!(tapes.lock().is_empty(), "a seed has not played the same twice");
}

/// How often a server's Raft log names the key `first`.
fn mentions(cluster: &Cluster, id: usize) -> usize {
    let disk = cluster.disk(id);
    let logs = disk.files().into_iter().filter(|(path, _)| path.starts_with("raft/"));
    let count = |log: &[u8]| log.windows(5).filter(|it| it == b"first").count();
    logs.filter_map(|(path, _)| Some(count(&disk.contents(&path)?))).sum()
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
    go_back_together(&[(5, 8)], pair, Later::HEARD, |cluster, ids| async move {
        let links = both_ways(&ids, &Vec::from_iter(cluster.ids().filter(|id| !ids.contains(id))));
        cluster.network.cut(&links);
        ids.iter().for_each(|&id| resume(&cluster, id));
        Client::prompt(&cluster).ask(ids[0], delete("second"), Duration::from_secs(5)).await;
        cluster.network.heal(&links);
        assert_deleted(&cluster, "first").await;
    });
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

/// F followers hear nothing while the later self commits a delete with the other F. The resumed self
/// then reaches only those, and the messages of the others are held up for three more seconds.
#[test]
fn a_leader_that_goes_back_for_a_moment_unheard_by_half_of_its_followers_loses_nothing() {
    fn halves(cluster: &Cluster, leader: usize) -> (Vec<usize>, Vec<usize>) {
        let mut holders = others(cluster, leader);
        (holders.split_off(holders.len() / 2), holders)
    }
    let cut_off_half = |cluster: &Cluster| {
        let (unaware, holders) = halves(cluster, leader(cluster));
        both_ways(&unaware, &[holders, vec![leader(cluster)]].concat())
    };
    let later = Later { stalls: cut_off_half, ..Later::HEARD };
    let alone = |cluster: &Cluster| vec![leader(cluster)];
    go_back_together(&SIZES, alone, later, |cluster, ids| async move {
        let (unaware, holders) = halves(&cluster, ids[0]);
        let has_more = |&id: &usize| mentions(&cluster, id) > mentions(&cluster, unaware[0]);
        assert!(holders.iter().all(has_more), "the delete has not come");
        let links = both_ways(&ids, &holders);
        cluster.network.cut(&links);
        cluster.network.stall(&both_ways(&unaware, &holders));
        resume(&cluster, ids[0]);
        let (mut client, delay) = (Client::prompt(&cluster), Duration::from_secs(3));
        join(client.ask(ids[0], delete("second"), delay), cluster.sleep(delay)).await;
        cluster.network.stall(&[]);
        check::writes_within(&cluster, &unaware, check::MAJORITY_LIMIT).await;
        cluster.network.heal(&links);
        assert_deleted(&cluster, "first").await;
    });
}

#[cfg(feature = "flaws")]
#[test]
fn overlooking_a_lapse_or_skipping_the_canvass_is_caught() {
    let scenario =
        a_leader_that_goes_back_for_a_moment_unheard_by_half_of_its_followers_loses_nothing;
    super::fails_with(crate::Flaw::OverlookLapse, "history has diverged", scenario);
    super::fails_with(crate::Flaw::SkipCanvass, "history has diverged", scenario);
}

/// Two wide quorums of five share three voters, and those all go back. Of the other two, one hears
/// only their later selves, and one only the resumed ones.
#[test]
fn two_entries_with_one_term_and_index_halt_the_voters() {
    let three = |cluster: &Cluster| Vec::from_iter((0..3).map(|step| (leader(cluster) + step) % 5));
    let later = Later { hears: |cluster, id| id == (leader(cluster) + 3) % 5, ..Later::HEARD };
    go_back_together(&[(5, 8)], three, later, |cluster, ids| async move {
        cluster.oracle.lock().is_forked = true;
        let links = both_ways(&ids, &[(ids[0] + 3) % 5]);
        cluster.network.cut(&links);
        ids.iter().for_each(|&id| resume(&cluster, id));
        Client::prompt(&cluster).ask(ids[0], delete("second"), Duration::from_millis(100)).await;
        cluster.network.heal(&links);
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
/// Returns whether the client was told of the delete.
///
/// The later self is not played twice here: it answers the leader just as the other follower does.
async fn forget_a_delete(
    cluster: &Arc<Cluster>,
    roles: [usize; 5],
    leave_out: impl Future<Output = ()>,
    meanwhile: impl Future,
) -> bool {
    let [leader, holder, resumed, ..] = roles;
    let sent = cluster.network.record(&[resumed], leave_out).await;
    let (.., echo) = sent.iter().rfind(|(.., frame)| is_echo(frame)).expect("it follows");
    let Some(Envelope { body: Body::Notice(Notice::Raft(own)), .. }) = Envelope::decode(echo)
    else {
        unreachable!()
    };
    let origin = Envelope::decode(&sent[sent.len() - 1].2).expect("it is a frame").origin;

    let (pid, node) = cluster.process(resumed).expect("it runs");
    cluster.world.pause(pid);
    cluster.network.listen(resumed, Pid::HARNESS, Arc::new(LaterSelf::default()));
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
            cluster.network.replay(tape, |_, frame| frame).await;
        }
    };
    let (mut client, mut is_acknowledged) = (Client::prompt(cluster), false);
    let deletion = async {
        client.ask(leader, delete("first"), Duration::from_millis(300)).await;
        is_acknowledged = matches!(last_answer(cluster), Answer::Written(_));
    };
    select(pin!(join(later_self, meanwhile)), pin!(deletion)).await;

    cluster.network.stall(&one_way(&[leader], &roles[1..]));
    cluster.network.listen(resumed, pid, node);
    resume(cluster, resumed);
    cluster.stop(leader, End::Kill);
    is_acknowledged
}

/// Writes the key that will be deleted, and lists five servers with their leader first.
async fn cast_five(cluster: &Arc<Cluster>) -> [usize; 5] {
    end_disk_stalls(cluster);
    let leader = leader(cluster);
    write(cluster, leader, "first").await;
    check::recovers(cluster).await;
    [0, 1, 2, 3, 4].map(|step| (leader + step) % 5)
}

async fn is_deleted(cluster: &Arc<Cluster>, gateway: usize) -> bool {
    Client::new(cluster).retry(gateway, || Request::Get(Name::Key(key("first")), None)).await;
    matches!(last_answer(cluster), Answer::Refused(_))
}

/// For `delay` after the leader's death, the messages of the other holder are held up.
async fn forget_an_acknowledgement(cluster: Arc<Cluster>, delay: Duration) {
    let roles @ [leader, holder, ..] = cast_five(&cluster).await;
    let leave_out = async {
        cluster.sleep(Duration::from_secs(3)).await;
        cluster.network.stall(&one_way(&[leader], &roles[3..]));
    };
    let is_acknowledged = forget_a_delete(&cluster, roles, leave_out, async {}).await;
    let from = |ids: &[usize]| one_way(ids, &roles[1..]);
    if !delay.is_zero() {
        cluster.network.stall(&from(&[leader, holder]));
        cluster.sleep(delay).await;
        cluster.network.stall(&from(&[leader]));
    }
    assert!(is_deleted(&cluster, holder).await || !is_acknowledged, "the deleted key is back");
    assert!(!is_acknowledged, "three of five have committed without notice to the other two");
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
    let delay = Duration::from_millis(1900);
    run_on_sizes(&[(5, 8)], Settings::default(), move |it| forget_an_acknowledgement(it, delay));
}

/// The three have been named, so the delete is acknowledged. The holder is `late` by less than the 5 s that
/// it may take, and then by up to 120 ms each way, as on a busy link. Its tail has one of these `sizes`, in kB.
fn forget_beside_a_large_tail(
    acknowledged: &'static AtomicUsize,
    late: Duration,
    sizes: &'static [usize],
) {
    run_on_sizes(&[(5, 8)], Settings::default(), move |cluster: Arc<Cluster>| async move {
        let roles @ [leader, holder, ..] = cast_five(&cluster).await;
        let leave_out = async {
            cluster.network.stall(&one_way(&roles[..3], &roles[3..]));
            Client::new(&cluster).retry(leader, || delete("absent")).await;
        };
        // The holder is sent all of the writes, and hears of no commit.
        let hide_commits = async {
            cluster.server(holder).timing.lock().disk_delay = Duration::from_millis(30);
            cluster.sleep(Duration::from_millis(25)).await;
            let links = [one_way(&roles[..3], &roles[3..]), one_way(&[leader], &[holder])];
            cluster.network.stall(&links.concat());
        };
        let keys = cluster.world.with_rng(|rng| rng.pick(sizes));
        let meanwhile = join(hide_commits, delete_long_keys(&cluster, leader, keys));
        let is_acknowledged = forget_a_delete(&cluster, roles, leave_out, meanwhile).await;
        acknowledged.fetch_add(is_acknowledged.into(), Relaxed);
        let from_holder = one_way(&[leader, holder], &roles[1..]);
        let to_holder = [one_way(&[leader], &roles[2..]), one_way(&roles, &[holder])].concat();
        cluster.network.stall(&from_holder);
        cluster.sleep(late).await;
        for links in [&to_holder, &from_holder].repeat(16) {
            cluster.network.stall(links);
            cluster.sleep(Duration::from_millis(120)).await;
        }
        cluster.network.stall(&one_way(&[leader], &roles[1..]));
        assert!(is_deleted(&cluster, holder).await || !is_acknowledged, "the deleted key is back");
    });
    assert!(acknowledged.load(Relaxed) > 0, "no run had anything to lose");
}

#[test]
fn a_follower_that_goes_back_for_a_moment_loses_nothing_though_a_late_holder_has_a_large_tail() {
    static ACKNOWLEDGED: AtomicUsize = AtomicUsize::new(0);
    forget_beside_a_large_tail(&ACKNOWLEDGED, Duration::from_millis(3200), &[100, 400]);
}

/// A whole tail would just be in time.
#[test]
fn the_round_trips_for_pieces_do_not_count_against_a_late_holder() {
    static ACKNOWLEDGED: AtomicUsize = AtomicUsize::new(0);
    forget_beside_a_large_tail(&ACKNOWLEDGED, Duration::from_millis(4400), &[400]);
}

#[cfg(feature = "flaws")]
#[test]
fn rushing_pieces_is_caught() {
    let scenario = the_round_trips_for_pieces_do_not_count_against_a_late_holder;
    super::fails_with(crate::Flaw::RushPieces, "is back", scenario);
}

#[cfg(feature = "flaws")]
#[test]
fn trusting_a_bare_majority_is_caught() {
    let scenario =
        a_follower_that_goes_back_for_a_moment_loses_nothing_though_the_other_holders_are_late;
    super::fails_with(crate::Flaw::TrustBareMajority, "is back", scenario);
}
