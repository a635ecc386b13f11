//! One disk is old, and the only other holder of its last writes is late to start.
//!
//! The old disk and the server that was away are a majority that knows nothing of those writes. They
//! must not go on by themselves wherever there is a way to know better.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use shardwright_client::Status;
use shardwright_store::births;
use tokio::time::sleep;

use super::doubtful_writes::log_without_committing;
use super::{SIZES, write_in_turn};
use crate::harness::{
    BUCKET, Cluster, KIB, SHARES, Shim, UNCACHED, Value, Values, eventually, fails, files,
    shardwright, succeeds, within,
};

/// The voters give up on a silent peer after 1 s, and on one that they hear after 2 s.
const IMPATIENT: [(&str, usize); 1] = [("silence_limit_ms", 1000)];
const LATENESS: Duration = Duration::from_secs(5);
const AWAY: usize = 0;
const OLD: usize = 1;
const HOLDER: usize = 2;

/// A cluster whose servers are all dead. The copy of [`OLD`] lacks the last writes.
async fn crashed() -> (Cluster, Values) {
    crash(Cluster::tuned(3, &[&IMPATIENT[..], &UNCACHED].concat()).await).await
}

/// A cluster that runs this release, and may still go back to the last.
async fn at_the_earlier_level() -> Cluster {
    let mut cluster = Cluster::formatted(3).await;
    cluster.tune(&cluster.all(), &[&IMPATIENT[..], &UNCACHED].concat());
    for id in cluster.all() {
        let mut command = cluster.command("node", id);
        cluster.start_with(id, command.env("SHARDWRIGHT_TEST_AS_PREVIOUS_RELEASE", "1"));
    }
    cluster.client().create_bucket(BUCKET).await.unwrap();
    cluster.settled().await;
    cluster.kill(&cluster.all());
    cluster.start(&cluster.all());
    cluster
}

async fn crash(mut cluster: Cluster) -> (Cluster, Values) {
    let mut values = Values::write(&cluster.client(), SIZES).await;
    cluster.settled().await;
    cluster.kill(&[AWAY]);
    let note = cluster.data_dir(OLD).join(births::NOTE);
    // The note is made at once, unless the binary is too old to know of it.
    _ = within(LATENESS, async || Ok(fs::metadata(&note)?)).await;
    cluster.pause(&[OLD]);
    cluster.back_up(OLD);
    _ = fs::copy(cluster.site.bookmark(OLD).unwrap(), cluster.site.path("old-bookmark"));
    cluster.resume(&[OLD]);
    write_in_turn(&cluster, HOLDER, &mut values, 3).await;
    cluster.kill(&[OLD, HOLDER]);
    (cluster, values)
}

/// Starts the two that lack the writes, and reads through them while `arrive` is put off.
async fn loses_nothing(cluster: &mut Cluster, values: &Values, arrive: impl FnOnce(&mut Cluster)) {
    cluster.start(&[AWAY, OLD]);
    let client = cluster.client_of(&[AWAY]);
    tokio::join!(values.check(&client), async {
        sleep(LATENESS).await;
        arrive(cluster);
    });
    cluster.settled().await;
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn a_holder_whose_shares_are_slow_to_open_is_not_overruled() {
    let (mut cluster, values) = crashed().await;
    cluster.restore(OLD);
    cluster.site.remove_bookmark(OLD);
    let shim = Shim::new(&cluster).await;
    let stall = shim.stall(&[HOLDER], SHARES);
    shim.start_stallable(&mut cluster, &[HOLDER]);
    cluster.until(HOLDER, "the holder to listen", |status| status.problem.is_some()).await;
    loses_nothing(&mut cluster, &values, |_| drop(stall)).await;
}

#[tokio::test]
async fn a_directory_that_was_copied_back_waits_for_the_holder_until_it_has_caught_up() {
    let (mut cluster, mut values) = crashed().await;
    cluster.restore_files(OLD);
    cluster.site.remove_bookmark(OLD);
    loses_nothing(&mut cluster, &values, |cluster| cluster.start(&[HOLDER])).await;

    let dir = cluster.data_dir(OLD).to_owned();
    let note = dir.join(births::NOTE);
    let restored = fs::read(cluster.backup_dir(OLD).join(births::NOTE)).unwrap();
    eventually("a new note", async || {
        anyhow::ensure!(fs::read(&note)? != restored, "it is still the restored one");
        Ok(())
    })
    .await;
    cluster.kill(&cluster.all());
    // This changes every file's ctime, as a change of owner does.
    let permit = |file| fs::set_permissions(file, fs::Permissions::from_mode(0o640)).unwrap();
    files::under(&dir).into_iter().for_each(permit);
    cluster.start(&[AWAY, OLD]);
    values.write_more(&cluster.client(), [KIB]).await;
}

#[tokio::test]
async fn a_raft_log_that_was_copied_back_by_itself_waits_for_the_holder() {
    let (mut cluster, values) = crashed().await;
    for part in ["raft", "index"] {
        files::remove(cluster.data_dir(OLD).join(part));
        files::copy(&cluster.backup_dir(OLD).join(part), &cluster.data_dir(OLD).join(part));
    }
    loses_nothing(&mut cluster, &values, |cluster| cluster.start(&[HOLDER])).await;
}

#[tokio::test]
async fn a_raft_log_that_was_copied_into_its_own_files_waits_for_the_holder() {
    let (mut cluster, mut values) = crashed().await;
    cluster.start(&[OLD, HOLDER]);
    let note = cluster.data_dir(OLD).join(births::NOTE);
    // The second of two new notes is surely newer than the copy.
    for _ in 0..2 {
        let before = fs::read(&note).unwrap();
        write_in_turn(&cluster, HOLDER, &mut values, 1).await;
        eventually("a new note", async || {
            anyhow::ensure!(fs::read(&note)? != before);
            Ok(())
        })
        .await;
    }
    cluster.kill(&[OLD, HOLDER]);
    let [copy, dir] = [&*cluster.backup_dir(OLD), cluster.data_dir(OLD)].map(Path::to_owned);
    files::copy(&copy.join("raft"), &dir.join("raft"));
    files::remove(dir.join("index"));
    files::copy(&copy.join("index"), &dir.join("index"));
    loses_nothing(&mut cluster, &values, |cluster| cluster.start(&[HOLDER])).await;
}

#[tokio::test]
async fn a_copied_log_says_why_it_waits_and_goes_on_at_an_operators_word() {
    let (mut cluster, _) = crashed().await;
    cluster.restore_files(OLD);
    cluster.site.remove_bookmark(OLD);
    cluster.start(&[AWAY, OLD]);
    let explains = |status: &Status| {
        let problem = status.problem.as_deref().unwrap_or("");
        problem.contains("waits for server 2") && problem.contains("cluster go-on")
    };
    cluster.until(OLD, "an explanation", explains).await;
    succeeds(&mut cluster.command("cluster go-on --yes", OLD)).await;
    Values::write(&cluster.client(), [KIB]).await;
    let warns = |id| cluster.log(id).contains("going on without an answer from server 2");
    assert!(warns(AWAY) || warns(OLD));
}

#[tokio::test]
async fn an_old_snapshot_loses_nothing_to_a_holder_that_boots_late() {
    let (mut cluster, values) = crashed().await;
    cluster.cut_power();
    cluster.restore(OLD);
    loses_nothing(&mut cluster, &values, |cluster| cluster.start(&[HOLDER])).await;
}

#[tokio::test]
async fn an_old_snapshot_on_a_machine_that_stayed_up_waits_for_the_holder() {
    let (mut cluster, values) = crashed().await;
    cluster.restore(OLD);
    loses_nothing(&mut cluster, &values, |cluster| cluster.start(&[HOLDER])).await;
}

#[tokio::test]
async fn a_bare_majority_restarts_by_itself_at_the_earlier_level_too() {
    let (mut cluster, values) = crash(at_the_earlier_level().await).await;
    cluster.start(&[OLD, HOLDER]);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn after_a_power_cut_a_bare_majority_says_whom_it_waits_for_and_goes_on_at_a_command() {
    let (mut cluster, mut values) = crashed().await;
    cluster.cut_power();
    cluster.start(&[OLD, HOLDER]);
    let explains = |status: &Status| {
        let problem = status.problem.as_deref().unwrap_or("");
        problem.contains("waits for server 0;") && problem.contains("cluster go-on")
    };
    for id in [OLD, HOLDER] {
        cluster.until(id, "an explanation", explains).await;
    }
    let refusal = fails(shardwright("cluster go-on --dir").arg(cluster.site.dir())).await;
    assert!(refusal.contains("--yes"), "{refusal}");
    sleep(LATENESS).await;
    assert!(explains(&cluster.at(OLD).status().await.unwrap()));
    succeeds(shardwright("cluster go-on --yes --dir").arg(cluster.site.dir())).await;
    values.write_more(&cluster.client(), [KIB]).await;

    // A restart of their processes needs no second command.
    cluster.kill(&[OLD, HOLDER]);
    cluster.start(&[OLD, HOLDER]);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn a_voter_with_a_full_disk_answers_the_command_to_go_on() {
    let mut cluster = Cluster::uncached(3).await;
    let values = Values::write(&cluster.client(), SIZES).await;
    cluster.settled().await;
    cluster.cut_power();
    let shim = Shim::new(&cluster).await;
    shim.fill(0, "go-on");
    shim.start_server(&mut cluster, 0);
    cluster.start(&[1]);
    let waits = |status: &Status| status.problem.as_ref().is_some_and(|it| it.contains("go-on"));
    for id in [0, 1] {
        cluster.until(id, "the voter to wait", waits).await;
    }
    for (id, answer) in [(0, "goes on"), (1, "goes on"), (0, "does not doubt")] {
        let said = succeeds(&mut cluster.command("cluster go-on --yes", id)).await;
        assert!(said.contains(answer), "{said}");
    }
    cluster.serving().await;
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn the_command_to_go_on_reaches_voters_that_are_still_starting() {
    let (mut cluster, values) = crashed().await;
    cluster.cut_power();
    let mut first = shardwright("cluster go-on --yes --dir");
    first.arg(cluster.site.dir());
    let start = async {
        let is_given = async || Ok(fs::metadata(cluster.data_dir(HOLDER).join("go-on"))?);
        eventually("the word", is_given).await;
        cluster.start(&[OLD, HOLDER]);
    };
    let (said, ()) = tokio::join!(succeeds(&mut first), start);
    for id in [OLD, HOLDER] {
        assert!(said.contains(&format!("Server {id} goes on")), "{said}");
    }
    values.check(&cluster.client()).await;
    assert!(said.contains(&format!("Server {AWAY} is not running")), "{said}");

    let said = succeeds(&mut cluster.command("cluster go-on --yes", OLD)).await;
    assert_eq!(said, format!("Server {OLD} does not doubt its disk.\n"));
    let complaint = fails(&mut cluster.command("cluster go-on --yes", AWAY)).await;
    assert!(complaint.contains("has not answered"), "{complaint}");
}

#[tokio::test]
async fn voters_that_are_set_to_trust_their_disks_need_no_command_after_a_power_cut() {
    let (mut cluster, values) = crashed().await;
    cluster.cut_power();
    cluster.trust_disks();
    cluster.start(&[OLD, HOLDER]);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn voters_that_are_set_to_wait_for_all_lose_nothing_to_an_old_snapshot() {
    let (mut cluster, values) = crashed().await;
    cluster.restore(OLD);
    for id in cluster.all() {
        let config = fs::read_to_string(cluster.config(id)).unwrap();
        let config = config.replace("[tuning]", "[tuning]\nwait_for_all_voters = true");
        fs::write(cluster.config(id), config).unwrap();
    }
    loses_nothing(&mut cluster, &values, |cluster| cluster.start(&[HOLDER])).await;
}

/// These disks are the same as if a follower had logged the write too, so that it was acknowledged, and
/// had then gone back to a snapshot.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_only_an_overruled_voter_has_logged_is_saved_and_reported() {
    let mut cluster = Cluster::uncached(3).await;
    let value = Value::fresh(1400 * KIB).bytes();
    let late = log_without_committing(&mut cluster, "the key", &value).await;
    cluster.start(&cluster.all_but(&[late]));
    cluster.settled().await;
    cluster.start(&[late]);
    cluster.settled().await;

    let saved = cluster.data_dir(late).join("unapplied");
    let contents = Vec::from_iter(files::contents(&saved).into_iter().map(|(_, bytes)| bytes));
    let [text, bytes] = &contents[..] else { panic!("{:?}", files::under(&saved)) };
    let text = String::from_utf8_lossy(text);
    let time_ms = text
        .strip_prefix("put test/the key\norder: batch 0, write 0, at ")
        .and_then(|rest| rest.strip_suffix(" ms since 1970\n"));
    assert!(time_ms.is_some_and(|it| it.parse::<u64>().is_ok()), "it says {text:?}");
    assert!(*bytes == value);
    assert!(cluster.log(late).contains("put test/the key"));
    let status = succeeds(shardwright("status --dir").arg(cluster.site.dir())).await;
    assert!(status.contains("WRITES MAY BE LOST: 1 in"), "{status}");
    eventually("the shares to be freed", async || {
        let shares = |id| files::allocated_bytes(&cluster.data_dir(id).join("shares"));
        anyhow::ensure!(cluster.all().into_iter().all(|id| shares(id) < 100 * KIB as u64));
        Ok(())
    })
    .await;
    files::remove(saved);
    cluster.until(late, "the note to go", |status| status.nodes[late].unapplied_writes == 0).await;
}

#[tokio::test]
async fn a_voter_without_a_disk_names_the_command_that_the_others_wait_for() {
    let (mut cluster, values) = crashed().await;
    cluster.cut_power();
    cluster.wipe(&[AWAY]);
    cluster.start(&cluster.all());
    let explains = |it: &Status| it.problem.as_ref().is_some_and(|it| it.contains("cluster go-on"));
    for id in cluster.all() {
        cluster.until(id, "an explanation", explains).await;
    }
    succeeds(shardwright("cluster go-on --yes --dir").arg(cluster.site.dir())).await;
    values.check(&cluster.client()).await;
}
