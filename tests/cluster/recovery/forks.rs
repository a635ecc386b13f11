//! One disk loses its latest writes while the F other servers that hold them are cut off.
//!
//! That is F+1 failures, and no protocol can tell it from a restart: the rest elect a leader and
//! write a second history. When the sides meet, they must stop and say so, and keep both histories.

use std::fs;
use std::time::Duration;

use anyhow::anyhow;
use shardwright_client::Status;

use super::access::{admin_key, is_refused};
use super::{DiskRollback, SIZES, two_sets_with_values_in_the_second, write_in_turn};
use crate::faults::proxy::{Proxy, both_ways};
use crate::harness::monitoring::watch;
use crate::harness::{
    BUCKET, Cluster, KIB, UNCACHED, Value, Values, eventually, fails, files, shardwright, succeeds,
};
use crate::lost_disks::assert_all_refuse;

/// These servers miss the first history, and write the second with the damaged server.
const AWAY: [usize; 2] = [0, 1];
const HARMED: usize = 2;
/// These servers write the first history with the damaged server, and are then cut off.
const HOLDERS: [usize; 2] = [3, 4];
const SECOND_SIDE: [usize; 3] = [0, 1, 2];

/// With these settings, a few hundred writes trim the log past the point where the histories part.
const SHORT_LOG: [(&str, usize); 3] =
    [("log_keep_ms", 0), ("log_keep_bytes", 4 * KIB), ("checkpoint_bytes", KIB)];

#[derive(Clone, Copy)]
struct Plan {
    sets: usize,
    rollback: DiskRollback,
    /// The number of writes in each history. With more than a few, the servers use [`SHORT_LOG`].
    writes: [usize; 2],
    /// Whether the holders are dead while the second history is written, or run behind a partition.
    holders_are_dead: bool,
    /// Whether the other sets follow the first history and are then paused, or are dead throughout.
    is_first_followed: bool,
}

const FEW: usize = 10;
const MANY: usize = 400;
const USUAL: Plan = Plan {
    sets: 1,
    rollback: DiskRollback::OldCopy,
    writes: [FEW, FEW],
    holders_are_dead: false,
    is_first_followed: false,
};

/// A cluster with two histories.
struct Fork {
    cluster: Cluster,
    proxy: Proxy,
    /// What was acknowledged before the histories parted, in the first alone, and in the second alone.
    earlier: Values,
    first: Values,
    second: Values,
}

pub(super) fn has_diverged(status: &Status) -> bool {
    status.problem.as_ref().is_some_and(|problem| problem.contains("diverged"))
}

impl Fork {
    /// Writes the first history, rolls the disk back, and starts the second side.
    async fn prepare(plan: Plan) -> Fork {
        Fork::prepare_after(plan, async |_| {}).await
    }

    /// The same, with more to do before the histories part.
    async fn prepare_after(plan: Plan, set_up: impl AsyncFnOnce(&Cluster)) -> Fork {
        let mut cluster = Cluster::formatted_sets(plan.sets, 5).await;
        cluster.tune(&cluster.all(), &UNCACHED);
        if plan.writes.contains(&MANY) {
            cluster.tune(&cluster.all(), &SHORT_LOG);
        }
        cluster.trust_disks();
        let proxy = Proxy::new(&cluster).await;
        cluster.open().await;
        set_up(&cluster).await;
        let mut first = Values::default();
        let earlier = Values::write(&cluster.client(), SIZES).await;
        cluster.settled().await;

        // If the leader is among those that are paused, the damaged server forgets an election too,
        // and both histories may have the same term.
        cluster.pause(&AWAY);
        let prepared = plan.rollback.prepare(&mut cluster, HARMED);
        let subscribers = cluster.all_but(&cluster.set(0));
        if !plan.is_first_followed {
            cluster.kill(&subscribers);
        }
        cluster.kill(&AWAY);
        write_in_turn(&cluster, HOLDERS[0], &mut first, plan.writes[0]).await;
        if plan.is_first_followed {
            for &id in &subscribers {
                write_in_turn(&cluster, id, &mut first, 1).await;
            }
            cluster.settled().await;
            cluster.pause(&subscribers);
        }
        proxy.cut(both_ways(&HOLDERS, &cluster.all_but(&HOLDERS)));
        cluster.kill(&[HARMED]);
        if plan.holders_are_dead {
            cluster.kill(&HOLDERS);
        }
        prepared.inflict(&cluster);

        cluster.start(&SECOND_SIDE);
        Fork { cluster, proxy, earlier, first, second: Values::default() }
    }

    fn meet(&mut self) {
        self.proxy.cut([]);
        self.cluster.start(&self.cluster.all_but(&self.cluster.running()));
    }

    async fn assert_reported(&mut self) {
        let cluster = &mut self.cluster;
        for id in cluster.set(0) {
            assert!(!cluster.until(id, "the fork to be reported", has_diverged).await.settled);
            assert!(cluster.at(id).health().await.is_err(), "server {id} is healthy");
            let metrics = watch(cluster, id, "metrics").await;
            assert!(metrics.lines().any(|line| line == "shardwright_history_diverged 1"));
            let position = metrics.lines().find_map(|it| it.strip_prefix("shardwright_position "));
            assert!(position.is_some_and(|it| it != "0"), "server {id} hides its position");
        }
        let key = self.first.keys().next().unwrap();
        // A subscriber may know only that it can reach no voter, and not why.
        let has_subscribers = cluster.all() != cluster.set(0);
        assert_all_refuse(cluster, key, if has_subscribers { "" } else { "diverged" }).await;
    }

    /// Follows the runbook, with every server dead. The `helper` is a voter of the other side that
    /// gives up its history, and keeps its vote.
    async fn keep(&mut self, kept: &[usize], helper: Option<usize>) {
        self.choose(kept, helper).await;
        self.cluster.start(&self.cluster.all());
    }

    /// The same, but it starts no server.
    async fn choose(&mut self, kept: &[usize], helper: Option<usize>) {
        let cluster = &mut self.cluster;
        for id in cluster.all() {
            let is_unwanted = |name: &str| match id {
                _ if cluster.set_of(id) > 0 => name == "followed",
                _ if kept.contains(&id) => name == "diverged",
                _ if helper == Some(id) => ["raft", "index"].contains(&name),
                _ => name != "shares",
            };
            for entry in fs::read_dir(cluster.data_dir(id)).unwrap().map(Result::unwrap) {
                if is_unwanted(entry.file_name().to_str().unwrap()) {
                    files::remove(entry.path());
                }
            }
        }
        if let Some(id) = helper {
            succeeds(cluster.command("format", id).arg("--abandon-history")).await;
        }
    }

    /// Whether the second side accepts a write within several times the silence limit.
    async fn takes_a_write(&mut self) -> bool {
        let value = Value::fresh(KIB);
        let client = self.cluster.client_of(&AWAY);
        let put = tokio::time::timeout(
            Duration::from_secs(20),
            client.put(BUCKET, "second", value.bytes()),
        );
        let is_taken = matches!(put.await, Ok(Ok(_)));
        match is_taken {
            true => self.second.acknowledged("second", Some(value)),
            false => self.second.doubtful("second", Some(value)),
        }
        is_taken
    }

    async fn assert_nothing_is_lost(&mut self) {
        self.cluster.settled().await;
        self.earlier.check(&self.cluster.client()).await;
        self.first.check(&self.cluster.client()).await;
        self.second.check(&self.cluster.client()).await;
    }
}

async fn is_reported_and_both_histories_are_kept(plan: Plan) {
    let mut fork = Fork::prepare(plan).await;
    write_in_turn(&fork.cluster, AWAY[0], &mut fork.second, plan.writes[1]).await;
    fork.cluster.start(&fork.cluster.all_but(&fork.cluster.set(0)));
    fork.meet();
    assert_reported_and_kept(fork).await;
}

async fn assert_reported_and_kept(mut fork: Fork) {
    let all = fork.cluster.all();
    fork.assert_reported().await;

    // Each side remembers the divergence across a restart, without hearing from the other.
    fork.cluster.kill(&all);
    fork.proxy.cut(both_ways(&HOLDERS, &fork.cluster.all_but(&HOLDERS)));
    fork.cluster.start(&all);
    fork.assert_reported().await;
    fork.cluster.kill(&all);
    fork.proxy.cut([]);
    all.iter().for_each(|&id| fork.cluster.back_up(id));

    fork.keep(&SECOND_SIDE, None).await;
    fork.cluster.settled().await;
    fork.cluster.kill(&AWAY);
    fork.second.write_more(&fork.cluster.client(), SIZES).await;
    fork.second.check(&fork.cluster.client()).await;
    fork.earlier.check(&fork.cluster.client()).await;

    // The holders are one short of a majority. The voter that helps has none of their shares.
    fork.cluster.kill(&fork.cluster.running());
    all.iter().for_each(|&id| fork.cluster.restore(id));
    fork.keep(&HOLDERS, Some(AWAY[0])).await;
    fork.cluster.settled().await;
    fork.first.check(&fork.cluster.client()).await;
    fork.earlier.check(&fork.cluster.client()).await;
}

/// The Raft log's format shows that a file has been truncated, so this fork is prevented.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_voter_with_a_truncated_log_helps_no_second_history() {
    let mut fork = Fork::prepare(Plan { rollback: DiskRollback::TruncatedLog, ..USUAL }).await;
    assert!(!fork.takes_a_write().await, "the second side took a write");
    fork.meet();
    fork.assert_nothing_is_lost().await;
}

/// The server notices the zeros only if it has lately saved some other sign of the lost writes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fork_from_a_zeroed_tail_is_prevented_or_reported() {
    let mut fork = Fork::prepare(Plan { rollback: DiskRollback::ZeroedTail, ..USUAL }).await;
    let has_taken_a_write = fork.takes_a_write().await;
    fork.meet();
    let has_concluded = |status: &Status| {
        has_diverged(status) || status.settled && status.spare_failures == HOLDERS.len() as i16
    };
    let status = fork.cluster.until(HOLDERS[0], "the sides to meet", has_concluded).await;
    match has_taken_a_write && has_diverged(&status) {
        true => assert_reported_and_kept(fork).await,
        false => fork.assert_nothing_is_lost().await,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_recover_keeps_the_side_of_a_fork_that_it_is_told_to() {
    let mut fork = Fork::prepare(USUAL).await;
    write_in_turn(&fork.cluster, AWAY[0], &mut fork.second, FEW).await;
    fork.meet();
    fork.assert_reported().await;
    fork.cluster.kill(&fork.cluster.all());

    let mut recover = shardwright("cluster recover --yes --dir");
    assert!(fails(recover.arg(fork.cluster.site.dir())).await.contains("--from"));
    succeeds(recover.args(["--from", &HOLDERS[0].to_string()])).await;
    fork.cluster.start(&fork.cluster.all());
    fork.cluster.settled().await;
    fork.first.check(&fork.cluster.client()).await;
    fork.earlier.check(&fork.cluster.client()).await;
}

/// The second history is the shorter one, so the other set takes its sessions for closed ones.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voters_halt_on_meeting_a_set_that_followed_a_longer_history_and_lose_no_value_to_it() {
    let plan = Plan { sets: 2, writes: [MANY, FEW], holders_are_dead: true, ..USUAL };
    let mut fork = Fork::prepare(Plan { is_first_followed: true, ..plan }).await;
    write_in_turn(&fork.cluster, AWAY[0], &mut fork.second, FEW).await;
    fork.cluster.resume(&fork.cluster.set(1));
    for number in 0..FEW {
        let (key, value) = (format!("late-{number}"), Value::fresh(100 * KIB));
        let Ok(_) = fork.cluster.at(AWAY[0]).put(BUCKET, &key, value.bytes()).await else { break };
        fork.second.acknowledged(&key, Some(value));
    }
    for id in SECOND_SIDE {
        fork.cluster.until(id, "the fork to be reported", has_diverged).await;
    }

    fork.cluster.kill(&fork.cluster.running());
    fork.proxy.cut([]);
    fork.keep(&SECOND_SIDE, None).await;
    fork.cluster.serving().await;
    fork.second.check(&fork.cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_was_away_when_its_history_was_given_up_does_not_halt_the_voters() {
    let plan = Plan { sets: 2, holders_are_dead: true, is_first_followed: true, ..USUAL };
    let mut fork = Fork::prepare(plan).await;
    write_in_turn(&fork.cluster, AWAY[0], &mut fork.second, FEW).await;
    fork.cluster.resume(&fork.cluster.set(1));
    for id in SECOND_SIDE {
        fork.cluster.until(id, "the fork to be reported", has_diverged).await;
    }
    let absent = fork.cluster.set(1)[0];
    let note = fork.cluster.data_dir(absent).join("followed");
    // The note is saved once a second.
    tokio::time::sleep(Duration::from_secs(2)).await;
    fork.cluster.kill(&fork.cluster.running());
    let followed = fs::read(&note).unwrap();
    fork.proxy.cut([]);
    fork.keep(&SECOND_SIDE, None).await;
    let cluster = &mut fork.cluster;
    cluster.serving().await;

    cluster.kill(&[absent]);
    fs::write(note, followed).unwrap();
    cluster.start(&[absent]);
    let verdict = eventually("the server to serve, or the voters to halt", async || {
        if has_diverged(&cluster.at(AWAY[0]).status().await?) {
            return Ok(Err(anyhow!("the voters have halted again")));
        }
        cluster.at(absent).health().await?;
        Ok(Ok(()))
    });
    verdict.await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_voter_that_was_away_when_its_history_was_given_up_halts_alone() {
    let mut fork = Fork::prepare(USUAL).await;
    write_in_turn(&fork.cluster, AWAY[0], &mut fork.second, FEW).await;
    let [absent, _] = HOLDERS;
    fork.cluster.kill(&[absent]);
    fork.cluster.back_up(absent);
    fork.proxy.cut([]);
    fork.cluster.halted(&SECOND_SIDE, SECOND_SIDE.len()).await;
    fork.cluster.kill(&fork.cluster.running());
    fork.choose(&SECOND_SIDE, None).await;
    fork.cluster.start(&fork.cluster.all_but(&[absent]));
    fork.cluster.recovered().await;

    fork.cluster.restore(absent);
    fork.cluster.start(&[absent]);
    for id in fork.cluster.all() {
        fork.cluster.until(id, "the voter's halt to be reported", has_diverged).await;
    }
    assert!(fork.cluster.at(absent).health().await.is_err());
    for id in fork.cluster.all_but(&[absent]) {
        write_in_turn(&fork.cluster, id, &mut fork.second, 1).await;
        assert!(!fork.cluster.data_dir(id).join("diverged").exists(), "server {id} has halted");
    }

    fork.cluster.kill(&[absent]);
    fork.cluster.wipe(&[absent]);
    fork.cluster.start(&[absent]);
    fork.cluster.settled().await;
    fork.second.check(&fork.cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voters_that_were_formatted_by_mistake_halt_on_meeting_a_set_that_has_data() {
    let (mut cluster, mut values) = two_sets_with_values_in_the_second(3).await;
    write_in_turn(&cluster, 3, &mut values, MANY).await;
    let voters = cluster.set(0);
    cluster.kill(&voters);
    // Their machines are installed afresh, in the cluster's first week.
    cluster.stubs().into_iter().for_each(files::remove);
    for &id in &voters {
        cluster.back_up(id);
        cluster.wipe(&[id]);
        cluster.site.remove_bookmark(id);
        succeeds(&mut cluster.command("format", id)).await;
    }
    cluster.start(&voters);
    let answer = cluster.at(3).get(BUCKET, values.keys().next().unwrap()).await;
    assert!(answer.is_err_and(|error| error.is_transient()), "the empty cluster has answered");
    for &id in &voters {
        cluster.until(id, "the fork to be reported", has_diverged).await;
    }

    cluster.kill(&voters);
    voters.iter().for_each(|&id| cluster.restore(id));
    cluster.start(&voters);
    cluster.settled().await;
    values.check(&cluster.client()).await;
}

/// Each row makes a test.
macro_rules! forks {
    ($($name:ident: $plan:expr;)*) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $name() {
            is_reported_and_both_histories_are_kept($plan).await;
        }
    )*};
}

forks! {
    a_fork_is_reported_when_a_partition_heals: USUAL;
    a_fork_is_reported_when_its_other_side_starts: Plan { holders_are_dead: true, ..USUAL };
    a_short_history_is_not_overwritten_by_a_snapshot: Plan { writes: [FEW, MANY], ..USUAL };
    a_long_history_is_not_overwritten_by_a_short_one: Plan { writes: [MANY, FEW], ..USUAL };
    a_fork_is_reported_though_both_logs_have_been_compacted:
        Plan { writes: [MANY, MANY], holders_are_dead: true, ..USUAL };
    a_fork_stops_a_second_set_too: Plan { sets: 2, ..USUAL };
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_the_abandoned_history_revoked_stays_revoked() {
    let mut key = None;
    let issue = async |cluster: &Cluster| key = Some(admin_key(cluster).await);
    let mut fork = Fork::prepare_after(Plan { holders_are_dead: true, ..USUAL }, issue).await;
    let key = key.unwrap();
    write_in_turn(&fork.cluster, AWAY[0], &mut fork.second, 1).await;
    fork.cluster.client_of(&AWAY).revoke_credential(&key.access_key).await.unwrap();
    fork.meet();
    fork.assert_reported().await;

    fork.cluster.kill(&fork.cluster.all());
    fork.keep(&HOLDERS, Some(AWAY[0])).await;
    fork.cluster.settled().await;
    is_refused(&fork.cluster, &key).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_founding_key_that_the_abandoned_history_revoked_stays_revoked() {
    let issue = async |cluster: &Cluster| drop(admin_key(cluster).await);
    let mut fork = Fork::prepare_after(Plan { holders_are_dead: true, ..USUAL }, issue).await;
    let founder = fork.cluster.credentials();
    write_in_turn(&fork.cluster, AWAY[0], &mut fork.second, 1).await;
    fork.cluster.client_of(&AWAY).revoke_credential(&founder.access_key).await.unwrap();
    fork.meet();
    fork.cluster.halted(&HOLDERS, HOLDERS.len()).await;
    fork.cluster.kill(&fork.cluster.all());

    fork.choose(&HOLDERS, None).await;
    let cluster = &mut fork.cluster;
    // An operator may tidy away whatever else the halt has left, short of the new era itself.
    for name in ["halted", "choice"] {
        _ = fs::remove_file(cluster.data_dir(HOLDERS[0]).join(name));
    }
    let refusal = fails(&mut cluster.command("node", HOLDERS[0])).await;
    assert!(refusal.contains("cluster recover --from"), "{refusal}");
    let options = format!("--yes --from {}", HOLDERS[0]);
    succeeds(&mut super::disaster::recover(cluster, &options)).await;
    cluster.start(&cluster.all());
    cluster.serving().await;
    is_refused(cluster, &founder).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_asks_which_of_two_histories_to_keep_and_tells_the_others_readers() {
    let plan = Plan { holders_are_dead: true, writes: [3, FEW], ..USUAL };
    let Fork { cluster, second, .. } = &mut Fork::prepare(plan).await;
    let first_disputed = write_in_turn(cluster, AWAY[0], second, 1).await;
    write_in_turn(cluster, AWAY[0], second, FEW).await;
    cluster.kill(&SECOND_SIDE);
    cluster.wipe(&[AWAY[1], HARMED, HOLDERS[1]]);
    let refusal = fails(&mut super::disaster::recover(cluster, "--yes")).await;
    assert!(refusal.contains("the history has diverged"), "{refusal}");

    succeeds(&mut super::disaster::recover(cluster, "--yes --from 0")).await;
    cluster.start(&cluster.all());
    let lines = cluster.client().read_log(shardwright_client::LogQuery::from(1)).await.unwrap();
    let lost_from = lines.iter().find_map(|line| line.lost_from).unwrap();
    assert_eq!(lost_from, first_disputed);
}
