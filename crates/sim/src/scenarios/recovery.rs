//! `cluster recover` from a voter that died in the middle of writing, so that its log has a tail.
//!
//! Either all voters die at once, and no acknowledged write may be lost; or the others go on first, give
//! the tail's positions to other writes, and withdraw some access. The set that has the bytes may be away
//! at first, and a second recovery may strike at any moment of the first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use shardwright_api::{
    Author, BucketSetting, Change, Command, Condition, Credential, Grant, Key, LogRequest, Name,
    Op, Position, Refusal, Right, Secret, Service,
};
use shardwright_erasure::Shape;

use super::seeds::{each_seed, passes};
use super::until;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::faults::{history_on, recover};
use crate::history::{Answer, Operation, Request, Value};
use crate::operator::author;
use crate::plan::create_cluster;
use crate::rng::SimRng;
use crate::trace::count;
use crate::{Counts, Options, check};

const KEYS: usize = 6;
const WRITERS: usize = 8;
const PATIENCE: Duration = Duration::from_secs(10);

#[test]
fn a_recovery_gives_no_position_twice_loses_nothing_that_it_has_and_revives_no_access() {
    let expected =
        ["check: renumbered appends", "check: reads in doubt", "check: replays in a tail"];
    let run = |seed: u64| {
        let shape = Shape::new(3 + seed as usize % 2 * 2).ok();
        #[cfg(feature = "flaws")]
        let flaw = crate::Flaw::ALL.into_iter().find(|flaw| flaw.is_planted());
        #[cfg(not(feature = "flaws"))]
        let flaw = None;
        let options = Options { shape, sets: Some(2), flaw, ..Options::default() };
        passes(seed, options, async |_, cluster| play(&cluster).await)
    };
    let mut counts = Counts::new();
    each_seed(25, |seed| counts.extend(run(seed)));
    let mut further = 25..1000;
    while let Some(what) = expected.iter().find(|&&what| !counts.contains_key(what)) {
        counts.extend(run(further.next().unwrap_or_else(|| panic!("no run reached `{what}`"))));
    }
}

#[cfg(feature = "flaws")]
#[test]
fn each_flaw_of_a_recovery_is_caught() {
    use crate::Flaw;
    let scenario =
        a_recovery_gives_no_position_twice_loses_nothing_that_it_has_and_revives_no_access;
    super::fails_with(Flaw::KeepDoubtfulPositions, "two orders", scenario);
    super::fails_with(Flaw::ReadPastReplay, "lost in recovery", scenario);
    super::fails_with(Flaw::ReplayOverNewerWrite, "lost in recovery", scenario);
    super::fails_with(Flaw::TrustRecoveredKeys, "revived", scenario);
}

async fn play(cluster: &Arc<Cluster>) {
    cluster.add_set();
    create_cluster(cluster.clone()).await;
    check::recovers(cluster).await;
    let mut rng = cluster.world.with_rng(SimRng::fork);
    let (voters, holders) =
        (Vec::from_iter(cluster.members(0)), Vec::from_iter(cluster.members(1)));
    administer(cluster, holders[0], Change::Issue(leaked_key())).await;
    administer(cluster, holders[0], opening(true)).await;
    cluster.sleep(Duration::from_secs(2)).await;

    let first_dead = rng.chance(0.5).then(|| cluster.leader().expect("it has settled"));
    write_until_death(cluster, &first_dead.map_or(voters.clone(), |id| vec![id])).await;
    if first_dead.is_some() {
        let revocation =
            Change::Revoke { id: leaked_key().id.clone(), founder: author().id().into() };
        administer(cluster, holders[0], revocation).await;
        administer(cluster, holders[0], opening(false)).await;
        write_until_death(cluster, &voters).await;
    }
    let is_whole = first_dead.is_none();
    cluster.oracle.lock().is_forked = true;
    let disaster = cluster.world.turns();
    let kept_from = if is_whole { 0 } else { disaster };
    let are_holders_away = rng.chance(0.5);
    if are_holders_away {
        holders.iter().for_each(|&id| cluster.stop(id, End::Kill));
    }
    recover_from(cluster, &mut rng, first_dead);
    if are_holders_away {
        for number in 0..KEYS {
            check_key(cluster, number, kept_from, disaster).await;
            if rng.chance(0.4) {
                ask(cluster, Request::Write(put(&mut rng, number))).await;
            }
        }
        holders.iter().for_each(|&id| cluster.start(id));
    }
    let undecided = || cluster.meta().filter(|it| it.applied > 0).map(|it| it.losses.replays);
    if rng.chance(0.4) {
        match rng.chance(0.5) {
            true => until(cluster, || undecided() == Some(0)).await,
            false => cluster.sleep(rng.millis(1..=4000)).await,
        }
        voters.iter().for_each(|&id| cluster.stop(id, End::Kill));
        if recover_from(cluster, &mut rng, None) && !are_holders_away {
            count("check: replays in a tail");
        }
    }
    until(cluster, || undecided() == Some(0)).await;

    for number in 0..KEYS {
        let answer = check_key(cluster, number, kept_from, disaster).await;
        assert_ne!(answer, Answer::Refused(Refusal::InDoubt), "no progress: after the replays");
    }
    if is_whole {
        check_appends(cluster).await;
    }
    check_positions(cluster).await;
    let (_, node) = cluster.process(0).expect("it runs");
    let leaked = Author::Key { id: leaked_key().id.clone(), created_ms: 0 };
    let keyring = cluster.meta().expect("voters run").catalog.keyring.clone();
    let is_open = node.bucket(PERMANENT_BUCKET).is_some_and(|config| config.is_open(""));
    assert!(is_whole || keyring.check(&leaked).is_err() && !is_open, "revived: {keyring:?}");
    assert_eq!(keyring.check(&author()), Ok(()), "no progress: the operator is locked out");
}

/// Writes through the second set, and kills these voters in the middle of that.
async fn write_until_death(cluster: &Arc<Cluster>, voters: &[usize]) {
    let death = cluster.world.now() + cluster.world.with_rng(|rng| rng.millis(200..=900));
    let write = |_| async {
        let (mut client, mut rng) = (Client::prompt(cluster), cluster.world.with_rng(SimRng::fork));
        while cluster.world.now() < death {
            let number = rng.below(KEYS);
            let command = match rng.below(5) {
                0 => Command::Delete { key: key(number), condition: Condition::Always },
                1 | 2 => Command::Append {
                    attributes: value(&mut rng).attributes(),
                    idempotency_key: None,
                },
                _ => put(&mut rng, number),
            };
            let gateway = rng.pick(&Vec::from_iter(cluster.members(1)));
            client.ask(gateway, Request::Write(command), PATIENCE).await;
            cluster.sleep(rng.millis(1..=10)).await;
        }
    };
    let kill = async {
        cluster.sleep(death - cluster.world.now()).await;
        // Its last entries reach nobody.
        let links = crate::network::one_way(voters, &Vec::from_iter(cluster.members(0)));
        cluster.network.cut(&links);
        cluster.sleep(Duration::from_millis(5)).await;
        voters.iter().for_each(|&id| cluster.stop(id, End::Kill));
        cluster.network.heal(&links);
    };
    join(join_all((0..WRITERS).map(write)), kill).await;
}

/// All stopped voters but one lose their logs and indexes, and are recovered and started. By default
/// that one has the best log. Returns whether it had writes in its tail.
fn recover_from(cluster: &Arc<Cluster>, rng: &mut SimRng, survivor: Option<usize>) -> bool {
    let rank = |&id: &usize| history_on(cluster, id).map(|it| (it.generation, it.term, it.index));
    let survivor = survivor.or(cluster.members(0).max_by_key(rank)).expect("there are voters");
    let history = history_on(cluster, survivor).expect("it has survived");
    let mut voters = vec![survivor];
    for id in cluster.members(0).filter(|&id| id != survivor) {
        for name in ["raft", "index"] {
            cluster.disk(id).move_entry(name, &format!("lost-{name}-{}", history.generation));
        }
        voters.push(id);
    }
    recover(cluster, rng, &voters);
    cluster.ids().for_each(|id| cluster.server(id).may_rejoin = true);
    voters.iter().for_each(|&id| cluster.start(id));
    history.committed < history.position
}

/// A key holds its last acknowledged write, if that was made since `kept_from`; or, unless that was after
/// the disaster, one that got no answer. A value that has been replayed can be read.
async fn check_key(cluster: &Arc<Cluster>, number: usize, kept_from: u64, disaster: u64) -> Answer {
    let answer = ask(cluster, Request::Head(Name::Key(key(number)))).await;
    let held = match answer {
        Answer::Described((_, value)) => Some(value),
        Answer::Refused(Refusal::InDoubt) => {
            count("check: reads in doubt");
            return answer;
        }
        _ => None,
    };
    let mut writes = writes(cluster);
    writes.retain(|(command, _)| command.key() == Some(&key(number)));
    let position =
        |it: &Operation| if let Answer::Written(at) = it.answer { Some(at) } else { None };
    if let Some((command, last)) = writes.iter().max_by_key(|(_, it)| position(it))
        && position(last).is_some()
        && last.called >= kept_from
    {
        let mut unanswered = writes.iter().filter(|(_, it)| it.answer == Answer::Unknown);
        let is_right = held == Value::carried_by(command)
            || last.called < disaster && unanswered.any(|(it, _)| held == Value::carried_by(it));
        assert!(is_right, "lost in recovery: {last:?} is answered with {answer:?}");
    }
    let recoveries = cluster.meta().expect("voters run").catalog.recoveries.clone();
    if let Answer::Described(version) = answer
        && recoveries.last().is_some_and(|it| it.position < version.0)
    {
        let read = ask(cluster, Request::Get(Name::Key(key(number)), None)).await;
        assert!(matches!(read, Answer::Fetched(it, _) if it == version), "altered: {read:?}");
    }
    answer
}

/// Every acknowledged append is at its position, or at the one that a read of that names.
async fn check_appends(cluster: &Arc<Cluster>) {
    let mut appends: Vec<_> = writes(cluster)
        .into_iter()
        .filter_map(|(command, it)| match it.answer {
            Answer::Written(at) if command.key().is_none() => {
                Some((at, Value::carried_by(&command)?))
            }
            _ => None,
        })
        .collect();
    appends.sort_by_key(|&(at, _)| at);
    let mut previous = Position(0);
    for (was, value) in appends {
        let read = async |at| ask(cluster, Request::Get(Name::Position(at), None)).await;
        let mut answer = read(was).await;
        if let Answer::Refused(Refusal::Renumbered { position }) = answer {
            count("check: renumbered appends");
            let request = LogRequest { from: position, limit: 1, appends_only: true };
            let line = ask(cluster, Request::Log(request)).await;
            let is_marked = matches!(&line, Answer::Lines(it) if it[0].was == Some(was));
            assert!(is_marked, "altered: the append at {was} has become {line:?}");
            answer = read(position).await;
        }
        let Answer::Fetched((position, found), _) = answer else {
            panic!("lost in recovery: the append at {was} is answered with {answer:?}");
        };
        assert!(found == value && position > previous, "altered: {answer:?} was at {was}");
        previous = position;
    }
}

/// Whatever the recovered log has at a position of the lost one is what that had there.
async fn check_positions(cluster: &Arc<Cluster>) {
    let given = writes(cluster).into_iter().filter_map(|(command, it)| match it.answer {
        Answer::Written(at) => Some((at, Value::carried_by(&command).map(Value::etag))),
        _ => None,
    });
    let given: BTreeMap<_, _> = given.collect();
    for appends_only in [false, true] {
        let mut request = LogRequest { from: Position::FIRST, limit: usize::MAX, appends_only };
        let lines = loop {
            match ask(cluster, Request::Log(request)).await {
                Answer::Refused(Refusal::Trimmed { oldest }) => request.from = oldest,
                Answer::Lines(lines) => break lines,
                answer => panic!("lost in recovery: the log is answered with {answer:?}"),
            }
        };
        let shows_recovery = lines.iter().any(|line| matches!(line.op, Op::Recover { .. }));
        assert!(shows_recovery || !appends_only, "unfenced: a reader of appends is not told");
        for line in lines {
            let etag = match line.op {
                Op::Put { etag, .. } | Op::Append { etag, .. } => Some(etag),
                _ => None,
            };
            let is_same = given.get(&line.position).is_none_or(|first| *first == etag);
            assert!(is_same, "two orders: {line:?} has the position of another write");
        }
    }
}

fn writes(cluster: &Cluster) -> Vec<(Command, Operation)> {
    let write = |it: &Operation| match &it.request {
        Request::Write(command) => Some((command.clone(), it.clone())),
        _ => None,
    };
    cluster.history.lock().iter().filter_map(write).collect()
}

async fn ask(cluster: &Arc<Cluster>, request: Request) -> Answer {
    crate::faults::ask(cluster, 0, request).await
}

async fn administer(cluster: &Cluster, server: usize, change: Change) {
    loop {
        let ((pid, node), change) = (cluster.process(server).expect("it runs"), change.clone());
        match cluster.world.call(pid, async move { node.change(author(), change).await }).await {
            Some(Ok(()) | Err(shardwright_api::Error::Refused(_))) => return,
            _ => cluster.sleep(Duration::from_millis(250)).await,
        }
    }
}

fn leaked_key() -> Arc<Credential> {
    Arc::new(Credential {
        id: "leaked".into(),
        label: String::new(),
        created_ms: 0,
        issuer: None,
        grant: Grant::everywhere(Right::Admin),
        class: None,
        secret: Secret(String::new()),
    })
}

fn opening(is_open: bool) -> Change {
    Change::Configure { bucket: PERMANENT_BUCKET.into(), setting: BucketSetting::Public(is_open) }
}

fn key(number: usize) -> Key {
    Key { bucket: PERMANENT_BUCKET.into(), key: format!("recovery-{number}") }
}

fn value(rng: &mut SimRng) -> Value {
    Value { seed: rng.bits(), size: rng.within(0..=300) }
}

fn put(rng: &mut SimRng, number: usize) -> Command {
    Command::Put {
        key: key(number),
        attributes: value(rng).attributes(),
        condition: Condition::Always,
    }
}
