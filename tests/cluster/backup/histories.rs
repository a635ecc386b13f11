//! Restoring into a cluster that has a history of its own. A wrong guess would put an older value over a
//! newer one, or pass over a lost write.

use std::fs;

use bytes::Bytes;
use shardwright_api::BackupChange;

use super::{heads, leaves_out, ok, refused};
use crate::harness::backup::{appends, assert_same_objects, empty_cluster};
use crate::harness::drill::drill;
use crate::harness::{BUCKET, Clocks, Cluster, colliding, files};
use crate::mirror::{assert_holds, go_back, keep_disk, put, recover, with_dedicated_voters};
use crate::recovery::doubtful_writes::{log_without_committing, recover_from};

/// A cluster whose keys are `old` in the first head, and on a copy of its disk.
pub async fn backed_up(keys: &str) -> (Cluster, Cluster) {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, keys, "old").await;
    ok(&source, &store, "run").await;
    keep_disk(&mut source).await;
    (source, store)
}

async fn delete(cluster: &Cluster, key: &str) {
    cluster.client().delete(BUCKET, key).await.unwrap();
}

/// Panics unless a restore names just these keys as conflicts, and changes nothing.
pub async fn assert_conflicts(cluster: &Cluster, store: &Cluster, options: &str, keys: &str) {
    let end = cluster.client().log_end().await.unwrap();
    let complaint = refused(cluster, store, &format!("restore {options}")).await;
    let start = format!("conflict: {BUCKET}/");
    let named = complaint.lines().filter_map(|line| line.strip_prefix(&start)?.split(' ').next());
    let mut named = Vec::from_iter(named);
    named.sort();
    assert_eq!(named.join(" "), keys, "{complaint}");
    assert_eq!(cluster.client().log_end().await.unwrap(), end);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_drill_with_a_backup_in_another_cluster_ends_with_the_newest_value_of_every_key() {
    let source = Cluster::formatted_sets(2, 3).await;
    let store = Cluster::new(1).await;
    drill(source, (store.endpoint(0), &store.credentials())).await;
}

#[tokio::test]
async fn a_cluster_that_has_gone_back_to_between_two_heads_is_brought_up_to_the_later() {
    for is_recovered in [false, true] {
        let (mut source, store) = backed_up("unchanged deleted revived switch").await;
        let client = source.client();
        put(&source, "switch brief", "off").await;
        delete(&source, "revived").await;
        client.put(BUCKET, "md5", colliding('A')).await.unwrap();
        client.create_bucket("doomed").await.unwrap();
        client.append("kept").await.unwrap();
        keep_disk(&mut source).await;
        // These values are those that the keys have had before, or have their MD5.
        put(&source, "revived switch fresh", "old").await;
        client.put(BUCKET, "md5", colliding('E')).await.unwrap();
        delete(&source, "deleted").await;
        delete(&source, "brief").await;
        client.delete_bucket("doomed").await.unwrap();
        client.create_bucket("later").await.unwrap();
        client.put("later", "key", "lost").await.unwrap();
        for _ in 0..2 {
            client.append("lost").await.unwrap();
        }
        let appended = appends(&client, 1).await;
        ok(&source, &store, "run").await;

        go_back(&mut source).await;
        if is_recovered {
            recover(&mut source).await;
        }
        for _ in 0..2 {
            ok(&source, &store, "restore").await;
        }
        assert_holds(&source, "unchanged=old revived=old switch=old fresh=old deleted brief").await;
        assert_eq!(client.get(BUCKET, "md5").await.unwrap().unwrap().bytes, colliding('E'));
        let new = empty_cluster().await;
        ok(&new, &store, "restore").await;
        assert_same_objects(&source, &new).await;
        let restored = appends(&client, 1).await;
        assert!(restored.values().eq(appended.values()), "{restored:?}");
        assert_eq!(restored == appended, !is_recovered);
        assert!(ok(&source, &store, "run").await.contains("on branch 1"));
    }
}

#[tokio::test]
async fn last_nights_head_leaves_a_recovered_cluster_its_newer_writes() {
    let (mut source, store) = backed_up("unchanged overwritten deleted").await;
    put(&source, "overwritten fresh", "today").await;
    delete(&source, "deleted").await;
    source.client().trim(u64::MAX).await.unwrap();
    keep_disk(&mut source).await;
    recover(&mut source).await;
    let report = ok(&source, &store, "restore").await;
    assert!(report.contains(&format!("kept: {BUCKET}/deleted")), "{report}");
    assert_holds(&source, "unchanged=old overwritten=today fresh=today deleted").await;
}

#[tokio::test]
async fn a_mistake_is_undone_only_when_the_restore_is_told_to_overwrite() {
    let (source, store) = backed_up("overwritten deleted").await;
    put(&source, "overwritten fresh", "new").await;
    delete(&source, "deleted").await;
    ok(&source, &store, "run").await;
    assert_conflicts(&source, &store, "--head 1", "deleted fresh overwritten").await;
    ok(&source, &store, "restore --head 1 --overwrite").await;
    assert_holds(&source, "overwritten=old deleted=old fresh=new").await;
    ok(&source, &store, "restore --head 1 --delete-extra").await;
    assert_holds(&source, "fresh").await;
}

#[tokio::test]
async fn a_source_that_has_gone_back_begins_a_branch_and_the_lost_writes_stay() {
    for is_trimmed in [false, true] {
        let (mut source, store) = backed_up("switch").await;
        put(&source, "switch", "off").await;
        keep_disk(&mut source).await;
        put(&source, "switch lost", "old").await;
        ok(&source, &store, "run").await;
        go_back(&mut source).await;
        // This history is just as long as the lost one.
        put(&source, "later later", "new").await;
        if is_trimmed {
            source.client().trim(u64::MAX).await.unwrap();
        }
        ok(&source, &store, "run").await;
        assert!(matches!(heads(&store).await[..], [(1, 1, _), (2, 1, _), (3, 2, _)]));

        let new = empty_cluster().await;
        assert!(refused(&new, &store, "restore").await.contains("several branches"));
        ok(&new, &store, "restore --head 2").await;
        assert_holds(&new, "switch=old lost=old later").await;
        let conflicts = if is_trimmed { "later lost" } else { "later" };
        assert_conflicts(&source, &store, "--head 2", conflicts).await;
        let option = if is_trimmed { "--overwrite" } else { "--keep" };
        ok(&source, &store, &format!("restore --head 2 {option}")).await;
        assert_holds(&source, "switch=old lost=old later=new").await;
    }
}

/// A backup reads no name of a leader, so voters that are resumed with their memory are like these.
#[tokio::test]
async fn a_restore_keeps_the_writes_of_voters_that_went_back_and_were_then_recovered() {
    for is_trimmed in [false, true] {
        let (mut source, store) = backed_up("key").await;
        put(&source, "other key key key key", "value").await;
        if is_trimmed {
            source.client().trim(u64::MAX).await.unwrap();
        }
        ok(&source, &store, "run").await;
        go_back(&mut source).await;
        put(&source, "key more", "newer").await;
        if is_trimmed {
            source.client().trim(u64::MAX).await.unwrap();
        }
        recover(&mut source).await;
        assert_conflicts(&source, &store, "", if is_trimmed { "key other" } else { "key" }).await;
        match is_trimmed {
            true => leaves_out(&source, &store, "restore --keep").await,
            false => ok(&source, &store, "restore --keep").await,
        };
        assert_holds(&source, "key=newer more=newer").await;
        assert_holds(&source, if is_trimmed { "other" } else { "other=value" }).await;
    }
}

#[tokio::test]
async fn a_restore_keeps_the_newer_writes_of_a_better_disk_that_was_found_after_a_recovery() {
    let (mut source, store) = backed_up("key both").await;
    put(&source, "key both", "newer").await;
    source.kill(&[0]);
    let better = source.site.path("better-disk");
    files::copy(source.data_dir(0), &better);
    go_back(&mut source).await;
    recover(&mut source).await;
    put(&source, "meanwhile both", "new").await;
    ok(&source, &store, "run").await;

    fs::remove_dir_all(source.backup_dir(0)).unwrap();
    fs::rename(better, source.backup_dir(0)).unwrap();
    source.kill(&[0]);
    source.restore(0);
    recover(&mut source).await;
    assert_conflicts(&source, &store, "", "both").await;
    ok(&source, &store, "restore --keep").await;
    assert_holds(&source, "key=newer both=newer meanwhile=new").await;
}

#[tokio::test]
async fn old_disks_are_not_taken_for_a_cluster_that_has_just_been_recovered() {
    let (mut source, store) = backed_up("ancient").await;
    recover(&mut source).await;
    put(&source, "key", "old").await;
    keep_disk(&mut source).await;
    put(&source, "key fresh", "lost").await;
    ok(&source, &store, "run").await;
    go_back(&mut source).await;
    ok(&source, &store, "restore").await;
    assert_holds(&source, "key=lost fresh=lost").await;
}

#[tokio::test]
async fn disks_from_before_the_first_head_prove_nothing_so_no_value_of_theirs_is_replaced() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key same", "old").await;
    source.client().put(BUCKET, "md5", colliding('A')).await.unwrap();
    keep_disk(&mut source).await;
    put(&source, "key fresh", "lost").await;
    source.client().put(BUCKET, "md5", colliding('E')).await.unwrap();
    ok(&source, &store, "run").await;
    go_back(&mut source).await;
    assert_conflicts(&source, &store, "", "key md5").await;
}

#[tokio::test]
async fn an_earlier_cluster_is_not_taken_for_a_new_one_although_its_clock_was_ahead() {
    let (mut earlier, later, store) =
        (Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await);
    let clocks = Clocks::new(&earlier.site).await;
    clocks.set(0, 600);
    earlier.kill(&[0]);
    let mut server = earlier.command("node", 0);
    clocks.give(0, &mut server);
    earlier.start_with(0, &mut server);
    earlier.serving().await;
    put(&earlier, "key own", "old").await;
    put(&later, "key other", "newer").await;
    ok(&later, &store, "run").await;
    assert_conflicts(&earlier, &store, "", "key own").await;
    ok(&earlier, &store, "restore --keep").await;
    assert_holds(&earlier, "key=old own=old other=newer").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_brings_back_a_write_in_whose_place_the_survivor_had_another() {
    let (mut source, store) = (with_dedicated_voters().await, Cluster::new(1).await);
    put(&source, "key", "old").await;
    ok(&source, &store, "run").await;
    let survivor =
        log_without_committing(&mut source, "key", &Bytes::from("never committed")).await;
    source.start(&[(survivor + 1) % 3, (survivor + 2) % 3]);
    source.serving().await;
    put(&source, "acknowledged", "precious").await;
    ok(&source, &store, "run").await;

    recover_from(&mut source, survivor).await;
    source.settled().await;
    let report = ok(&source, &store, "restore").await;
    assert!(report.contains(&format!("kept: {BUCKET}/key")), "{report}");
    assert_holds(&source, "acknowledged=precious").await;
    ok(&source, &store, "restore --overwrite").await;
    assert_holds(&source, "acknowledged=precious key=old").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_brings_back_a_write_that_the_recovery_has_given_up() {
    let (mut source, store) = (with_dedicated_voters().await, Cluster::new(1).await);
    ok(&source, &store, "run").await;
    // The survivor's disk has the write, and does not know that it was committed.
    let survivor = log_without_committing(&mut source, "last", &"precious".into()).await;
    source.back_up(survivor);
    source.start(&[survivor, (survivor + 1) % 3]);
    source.serving().await;
    assert_holds(&source, "last=precious").await;
    ok(&source, &store, "run").await;

    source.kill(&source.running());
    source.restore(survivor);
    source.wipe(&source.set(1));
    source.start(&source.set(1));
    recover_from(&mut source, survivor).await;
    // After a recovery, empty disks may merely be late. No pack counts as lost until the set is reopened.
    source
        .until(0, "the set to have lost its shares", |it| {
            let emptied = it.nodes.iter().filter(|node| node.set == 1 && node.has_lost_shares);
            emptied.count() == 3
                && it.sets.iter().any(|set| set.unreachable_packs > 0)
                && it.lost_packs == 0
        })
        .await;
    source.reopen(1).await;
    crate::harness::eventually("the write to be given up", async || {
        anyhow::ensure!(source.client().head(BUCKET, "last").await?.is_none());
        Ok(())
    })
    .await;
    ok(&source, &store, "restore").await;
    assert_holds(&source, "last=precious other=value").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replayed_write_that_the_heads_history_had_gives_way_to_the_heads_later_one() {
    let (mut source, store) = (with_dedicated_voters().await, Cluster::new(1).await);
    ok(&source, &store, "run").await;
    let survivor = log_without_committing(&mut source, "playlist", &"replayed".into()).await;
    source.back_up(survivor);
    source.start(&[survivor, (survivor + 1) % 3]);
    source.serving().await;
    assert_holds(&source, "playlist=replayed").await;
    // This snapshot keeps the value's shares, so that the recovery can replay it.
    let take = BackupChange::Take { id: 1, parent: None, after: Default::default() };
    source.client().change_for_backup(&take).await.unwrap();
    put(&source, "playlist", "newest").await;
    ok(&source, &store, "run").await;

    source.kill(&source.running_in(0));
    source.restore(survivor);
    recover_from(&mut source, survivor).await;
    assert_holds(&source, "playlist=replayed").await;
    ok(&source, &store, "restore").await;
    assert_holds(&source, "playlist=newest").await;
}
