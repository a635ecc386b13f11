//! The restore, where the mirror's state is not simply of the cluster's past. A wrong guess either puts
//! an older value over a newer one, or lets the guide's second command do that to the copy.

use std::fs;

use anyhow::anyhow;

use super::lost_history::{go_back, keep_disk, put_disk_back};
use super::proxy::{disguised, withholding};
use super::restore::assert_holds;
use super::{command, command_through, put, value};
use crate::harness::drill::restore_as_documented;
use crate::harness::{
    BUCKET, Clocks, Cluster, expect_failure, fails, files, shardwright, succeeds,
};

async fn back_up_disk(source: &mut Cluster) {
    source.kill(&[0]);
    keep_disk(source, 0);
    source.start(&[0]);
    source.serving().await;
}

async fn recover(source: &mut Cluster) {
    source.kill(&source.running());
    succeeds(shardwright("cluster recover --from 0 --yes --dir").arg(source.site.dir())).await;
    source.start(&[0]);
    source.serving().await;
}

async fn assert_cannot_tell(source: &Cluster, copy: &Cluster, keys: &str) {
    let complaint = fails(&mut command(source, copy, "--restore --delete-extra")).await;
    let named = complaint.lines().filter(|line| line.contains("either may be newer"));
    let mut named = Vec::from_iter(named.filter_map(|line| line.split('"').nth(1)));
    named.sort();
    assert_eq!(named.join(" "), keys, "{complaint}");
}

#[tokio::test]
async fn a_restore_keeps_the_newer_writes_of_a_better_disk_that_was_found_after_a_recovery() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "old").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    back_up_disk(&mut source).await;
    put(&source, "key", "newer").await;
    source.kill(&[0]);
    let better = source.site.path("better-disk");
    files::copy(source.data_dir(0), &better);
    put_disk_back(&mut source, 0);
    recover(&mut source).await;
    restore_as_documented(&source, (copy.endpoint(0), &copy.credentials())).await;
    put(&source, "meanwhile", "new").await;
    succeeds(&mut command(&source, &copy, "--once")).await;

    fs::rename(better, source.site.path("old-disk")).unwrap();
    put_disk_back(&mut source, 0);
    recover(&mut source).await;
    assert_cannot_tell(&source, &copy, "key").await;
    assert_holds(&source, "key=newer meanwhile=new").await;
}

#[tokio::test]
async fn a_restore_does_not_take_what_others_have_put_into_the_copy_for_lost_writes() {
    for has_lost_writes in [false, true] {
        let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
        put(&source, "deleted kept lost", "newer").await;
        succeeds(&mut command(&source, &copy, "--once")).await;
        source.client().delete(BUCKET, "deleted").await.unwrap();
        succeeds(&mut command(&source, &copy, "--once")).await;
        back_up_disk(&mut source).await;
        if has_lost_writes {
            put(&source, "lost", "newest").await;
            succeeds(&mut command(&source, &copy, "--once")).await;
        }
        put(&copy, "deleted kept", "older").await;
        put_disk_back(&mut source, 0);
        recover(&mut source).await;
        assert_cannot_tell(&source, &copy, "deleted kept").await;
        let lost = if has_lost_writes { "newest" } else { "newer" };
        assert_holds(&source, &format!("deleted kept=newer lost={lost}")).await;
    }
}

/// The mirror copies each group of `followed` keys. The source goes back to before them, gives `key` a
/// newer value, and is then recovered.
async fn recovered_from_another_history(followed: &[&str]) -> (Cluster, Cluster) {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "old").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    back_up_disk(&mut source).await;
    for keys in followed {
        put(&source, keys, "value").await;
        succeeds(&mut command(&source, &copy, "--once")).await;
    }
    go_back(&mut source).await;
    put(&source, "key more more more", "newer").await;
    recover(&mut source).await;
    (source, copy)
}

/// No test can take a process back with its memory. That differs from old disks by electing no leader,
/// so the mirror is made to know every leader that the source has had. It forgets the lines that it has
/// read if it `had_a_gap`.
async fn pretend_to_have_resumed(source: &Cluster, had_a_gap: bool) {
    let epochs = source.client().history(None).await.unwrap().epochs;
    fs::write(source.site.path("mirror/epochs"), epochs.join("\n")).unwrap();
    let path = source.site.path("mirror/trail");
    let trail = fs::read_to_string(&path).unwrap();
    let lines = trail.lines().filter(|line| !(had_a_gap && line.starts_with("{\"read\"")));
    fs::write(path, Vec::from_iter(lines).join("\n")).unwrap();
}

#[tokio::test]
async fn a_restore_keeps_the_writes_of_a_recovered_history_that_the_mirror_never_followed() {
    // The first shows by a mark that the cluster lacks, and the second by a key that was not copied.
    for followed in [&["other", "key key key key"][..], &["other other other other other"]] {
        let (source, copy) = recovered_from_another_history(followed).await;
        pretend_to_have_resumed(&source, true).await;
        assert_cannot_tell(&source, &copy, "key").await;
        assert_holds(&source, "key=newer other=value").await;
    }
}

/// The same histories, with the mirror's state as it is. In the second, the log has the copy's value.
#[tokio::test]
async fn a_restore_keeps_those_writes_when_the_other_history_has_had_its_own_leader() {
    let (source, copy) = recovered_from_another_history(&["other", "key key key key"]).await;
    assert_cannot_tell(&source, &copy, "key").await;
    assert_holds(&source, "key=newer other=value more=newer").await;

    let (source, copy) = recovered_from_another_history(&["other other other other other"]).await;
    succeeds(&mut command(&source, &copy, "--restore --delete-extra")).await;
    assert_holds(&source, "key=newer other=value more=newer").await;
}

#[tokio::test]
async fn a_restore_keeps_such_a_write_although_the_mirror_noted_nothing_where_the_histories_differ()
{
    let (source, copy) = recovered_from_another_history(&["key key key key key"]).await;
    command(&source, &copy, "--restore").output().unwrap();
    assert_holds(&source, "key=newer").await;
    source.client().trim(u64::MAX).await.unwrap();
    assert_cannot_tell(&source, &copy, "key").await;
}

#[tokio::test]
async fn a_restore_keeps_the_writes_of_voters_that_were_resumed_and_then_recovered() {
    let (source, copy) = recovered_from_another_history(&["key key key key key"]).await;
    pretend_to_have_resumed(&source, false).await;
    assert_cannot_tell(&source, &copy, "key").await;

    pretend_to_have_resumed(&source, true).await;
    command(&source, &copy, "--restore").output().unwrap();
    let held = value(&source, "key").await.unwrap();
    let verdict = if held == "newer" { Ok(()) } else { Err(anyhow!("the key has {held:?}")) };
    expect_failure("restore-misses-a-resumed-source", "the key has", verdict);
}

#[tokio::test]
async fn a_restore_decides_although_the_survivors_leader_came_and_went_between_two_runs() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "old").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    source.kill(&[0]);
    source.start(&[0]);
    source.serving().await;
    put(&source, "key", "survives").await;
    back_up_disk(&mut source).await;
    put(&source, "key", "lost").await;
    source.client().trim(u64::MAX).await.unwrap();
    succeeds(&mut command(&source, &copy, "--once")).await;
    put_disk_back(&mut source, 0);
    recover(&mut source).await;
    restore_as_documented(&source, (copy.endpoint(0), &copy.credentials())).await;
    assert_holds(&source, "key=lost").await;
}

#[tokio::test]
async fn a_restore_does_not_take_a_lost_write_for_an_old_one_because_old_disks_once_had_its_value()
{
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "deleted switch", "on").await;
    source.client().delete(BUCKET, "deleted").await.unwrap();
    put(&source, "switch", "off").await;
    back_up_disk(&mut source).await;
    put(&source, "deleted switch", "on").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    go_back(&mut source).await;
    assert_cannot_tell(&source, &copy, "deleted switch").await;
    fs::remove_dir_all(source.site.path("mirror")).unwrap();
    assert_cannot_tell(&source, &copy, "deleted switch").await;
}

#[tokio::test]
async fn a_restore_does_not_pass_over_lost_writes_because_its_state_has_gone_back_with_the_disks() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "before after kept", "old").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    put(&source, "after kept", "later").await;
    let (state, old_state) = (source.site.path("mirror"), source.site.path("old-state"));
    files::copy(&state, &old_state);
    back_up_disk(&mut source).await;
    put(&source, "before after fresh", "lost").await;
    succeeds(&mut command(&source, &copy, "--once")).await;

    go_back(&mut source).await;
    fs::remove_dir_all(&state).unwrap();
    fs::rename(old_state, state).unwrap();
    assert_cannot_tell(&source, &copy, "after before fresh").await;
    source.client().trim(u64::MAX).await.unwrap();
    assert_cannot_tell(&source, &copy, "after before fresh").await;
}

/// The source's disk and the mirror's state are backed up when `switch` is `off`, and its copy is still
/// `on`. Both are put back after a key has been given a `lost` value, which is copied `to` an address.
pub(super) async fn go_back_with_the_state(
    source: &mut Cluster,
    to: (&str, &Cluster),
    lost_write: (&str, &'static str),
) {
    put(source, "switch kept", "on").await;
    succeeds(&mut command_through(source, to, "--once")).await;
    put(source, "switch", "off").await;
    go_back_after(source, to, lost_write).await;
}

/// Backs up the source's disk and the mirror's state, has one more write copied, and puts both back.
pub(super) async fn go_back_after(
    source: &mut Cluster,
    to: (&str, &Cluster),
    (key, lost): (&str, &'static str),
) {
    let (state, old_state) = (source.site.path("mirror"), source.site.path("old-state"));
    files::copy(&state, &old_state);
    back_up_disk(source).await;
    put(source, key, lost).await;
    succeeds(&mut command_through(source, to, "--once")).await;
    go_back(source).await;
    fs::remove_dir_all(&state).unwrap();
    fs::rename(old_state, state).unwrap();
}

#[tokio::test]
async fn an_old_state_makes_neither_the_restore_nor_the_mirror_give_up_a_repeated_value() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    go_back_with_the_state(&mut source, (copy.endpoint(0), &copy), ("switch", "on")).await;
    assert_cannot_tell(&source, &copy, "switch").await;
    let complaint = fails(&mut command(&source, &copy, "--once")).await;
    assert!(complaint.contains("\"switch\"") && complaint.contains("--restore"), "{complaint}");
    assert_holds(&copy, "switch=on").await;
    succeeds(&mut command(&source, &copy, "--restore --overwrite")).await;
    restore_as_documented(&source, (copy.endpoint(0), &copy.credentials())).await;
    assert_holds(&source, "switch=on").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mirror_whose_state_has_gone_back_with_the_disks_destroys_no_lost_write_in_a_gap() {
    for key in ["fresh", "switch"] {
        let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
        let (proxy, _) = withholding(&copy, "nothing".into(), disguised).await;
        go_back_with_the_state(&mut source, (&proxy, &copy), (key, "lost")).await;
        source.client().trim(u64::MAX).await.unwrap();
        let mirror = |options| command_through(&source, (&proxy, &copy), options);
        let outcome = mirror("--once").output().unwrap();
        assert_holds(&copy, &format!("{key}=lost")).await;
        assert!(!outcome.status.success());
        assert!(fails(&mut mirror("--restore")).await.contains(&format!("{key:?}")));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mirror_with_an_old_state_replaces_no_repeated_value_in_another_kind_of_store() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let (proxy, _) = withholding(&copy, "nothing".into(), disguised).await;
    go_back_with_the_state(&mut source, (&proxy, &copy), ("switch", "on")).await;
    command_through(&source, (&proxy, &copy), "--once").output().unwrap();
    let held = value(&copy, "switch").await.unwrap();
    let verdict = if held == "on" { Ok(()) } else { Err(anyhow!("the copy has {held:?}")) };
    expect_failure("mirror-old-state-hides-a-write", "the copy has", verdict);
}

#[tokio::test]
async fn starting_over_for_one_bucket_after_a_recovery_does_not_give_up_the_copy_of_another() {
    start_over_for_one_bucket(async |source| {
        put_disk_back(source, 0);
        recover(source).await;
    })
    .await;
}

#[tokio::test]
async fn starting_over_for_one_bucket_on_old_disks_does_not_give_up_the_copy_of_another() {
    start_over_for_one_bucket(go_back).await;
}

async fn start_over_for_one_bucket(lose_writes: impl AsyncFnOnce(&mut Cluster)) {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    source.client().create_bucket("first").await.unwrap();
    back_up_disk(&mut source).await;
    put(&source, "lost", "value").await;
    let both = format!("first {BUCKET} --once --delete-extra");
    succeeds(&mut command(&source, &copy, &both)).await;
    lose_writes(&mut source).await;
    succeeds(&mut command(&source, &copy, "first --restore")).await;
    succeeds(&mut command(&source, &copy, "first --once --start-over")).await;

    let outcome = command(&source, &copy, &both).output().unwrap();
    assert_holds(&copy, "lost=value").await;
    assert!(!outcome.status.success());
    succeeds(&mut command(&source, &copy, &format!("{both} --start-over"))).await;
}

#[tokio::test]
async fn a_restore_without_its_state_does_not_take_old_disks_for_a_cluster_just_recovered() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "ancient", "value").await;
    recover(&mut source).await;
    put(&source, "key unchanged", "old").await;
    back_up_disk(&mut source).await;
    put(&source, "key fresh", "lost").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    go_back(&mut source).await;
    fs::remove_dir_all(source.site.path("mirror")).unwrap();
    assert_cannot_tell(&source, &copy, "key").await;
    assert_holds(&source, "key=old fresh=lost").await;
}

#[tokio::test]
async fn a_restore_does_not_trust_a_state_that_was_begun_again_on_old_disks() {
    for was_recovered in [false, true] {
        let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
        put(&source, "switch", "on").await;
        if was_recovered {
            recover(&mut source).await;
        }
        put(&source, "switch", "off").await;
        back_up_disk(&mut source).await;
        put(&source, "switch", "on").await;
        succeeds(&mut command(&source, &copy, "--once")).await;
        go_back(&mut source).await;
        fs::remove_dir_all(source.site.path("mirror")).unwrap();
        let complaint = fails(&mut command(&source, &copy, "--once --start-over")).await;
        assert!(complaint.contains("\"switch\""), "{complaint}");
        assert_cannot_tell(&source, &copy, "switch").await;
    }
}

/// Restarts a cluster of one server with its clock this far ahead. Signatures allow for 900 s.
async fn shift_clock(cluster: &mut Cluster, seconds: i64) {
    let clocks = Clocks::new(&cluster.site).await;
    clocks.set(0, seconds);
    cluster.kill(&[0]);
    let mut server = cluster.command("node", 0);
    clocks.give(0, &mut server);
    cluster.start_with(0, &mut server);
    cluster.serving().await;
}

#[tokio::test]
async fn a_restore_does_not_take_an_earlier_cluster_that_has_come_back_for_a_new_one() {
    let (earlier, later) = (Cluster::new(1).await, Cluster::new(1).await);
    let mut copy = Cluster::new(1).await;
    put(&earlier, "key", "old").await;
    // Ten minutes pass.
    shift_clock(&mut copy, 600).await;
    put(&later, "key", "newer").await;
    succeeds(&mut command(&later, &copy, "--once")).await;
    fs::rename(later.site.path("mirror"), earlier.site.path("mirror")).unwrap();
    assert_cannot_tell(&earlier, &copy, "key").await;
}

#[tokio::test]
async fn a_restore_without_its_state_passes_over_no_lost_write_although_the_clocks_are_wrong() {
    let (mut source, mut copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "ancient", "value").await;
    recover(&mut source).await;
    shift_clock(&mut source, 800).await;
    shift_clock(&mut copy, -800).await;
    put(&source, "key", "old").await;
    back_up_disk(&mut source).await;
    put(&source, "key", "lost").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    go_back(&mut source).await;
    fs::remove_dir_all(source.site.path("mirror")).unwrap();
    assert_cannot_tell(&source, &copy, "key").await;
}

#[tokio::test]
async fn a_restore_does_not_take_an_earlier_cluster_for_a_new_one_although_its_clock_was_ahead() {
    let (mut earlier, later) = (Cluster::new(1).await, Cluster::new(1).await);
    let copy = Cluster::new(1).await;
    shift_clock(&mut earlier, 600).await;
    put(&earlier, "key", "old").await;
    put(&later, "key", "newer").await;
    succeeds(&mut command(&later, &copy, "--once")).await;
    fs::rename(later.site.path("mirror"), earlier.site.path("mirror")).unwrap();
    let has_failed = !command(&earlier, &copy, "--restore").output().unwrap().status.success();
    let verdict = if has_failed { Ok(()) } else { Err(anyhow!("the key is not named")) };
    expect_failure("restore-trusts-clocks", "is not named", verdict);
}

#[tokio::test]
async fn a_restore_does_not_pass_over_a_bucket_that_its_old_state_does_not_know() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "old").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    let (state, old_state) = (source.site.path("mirror"), source.site.path("old-state"));
    files::copy(&state, &old_state);
    source.client().create_bucket("later").await.unwrap();
    back_up_disk(&mut source).await;
    source.client().put("later", "key", "lost").await.unwrap();
    succeeds(&mut command(&source, &copy, "--once")).await;
    put_disk_back(&mut source, 0);
    recover(&mut source).await;
    fs::remove_dir_all(&state).unwrap();
    fs::rename(old_state, state).unwrap();

    let outcome = command(&source, &copy, "--restore").output().unwrap();
    let complaint = String::from_utf8_lossy(&outcome.stderr);
    let is_named = !outcome.status.success() && complaint.contains("\"key\" of bucket later");
    let is_restored = source.client().head("later", "key").await.unwrap().is_some();
    assert!(is_named || is_restored, "{complaint}");
}
