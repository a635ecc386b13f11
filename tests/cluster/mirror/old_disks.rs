//! A cluster whose disks are all old copies has its id and its addresses, and may have trimmed the log
//! that would give it away.

use std::fs;
use std::time::Duration;

use anyhow::ensure;
use futures::future::try_join_all;
use rustix::process::Signal;
use shardwright_client::{Client, History, Mark};

use super::proxy::{Withheld, disguised, refusal, serve, withholding};
use super::{
    assert_copied, assert_holds, command, command_through, go_back, keep_disk, put, restart, value,
};
use crate::harness::mirror::{caught_up, progress, start};
use crate::harness::{BUCKET, Cluster, Shim, eventually, fails, files, succeeds};

const PIN: &str = "POST /shardwright/history";

/// A source with a copy of its disk, and a mirror's copy that has a write from after that.
async fn source_with_an_old_disk() -> (Cluster, Cluster) {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "unchanged overwritten", "old").await;
    keep_disk(&mut source).await;
    put(&source, "fresh fresh", "new").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    (source, copy)
}

async fn write_and_trim(source: &Cluster) {
    put(source, "later later later later later", "new").await;
    source.client().trim(u64::MAX).await.unwrap();
}

/// Leaves the state as a version that took no marks would have.
fn forget_marks(source: &Cluster) {
    fs::remove_file(source.site.path("mirror/mark")).unwrap();
}

#[tokio::test]
async fn a_mirror_stops_for_old_copies_of_the_disks_although_their_log_has_been_trimmed_since() {
    let (mut source, copy) = source_with_an_old_disk().await;
    go_back(&mut source).await;
    write_and_trim(&source).await;
    for has_marks in [true, false] {
        if !has_marks {
            forget_marks(&source);
        }
        let outcome = command(&source, &copy, "--once").output().unwrap();
        assert_holds(&copy, "fresh=new later").await;
        assert!(!outcome.status.success());
    }
}

/// Returns the ends of the lost history, and of the longer one that has taken its place.
async fn grow_another_history(source: &mut Cluster) -> [Mark; 2] {
    let lost = source.client().history(None).await.unwrap().mark;
    go_back(source).await;
    let mut end = Mark::default();
    while end.index <= lost.index {
        write_and_trim(source).await;
        end = source.client().history(None).await.unwrap().mark;
    }
    [lost, end]
}

/// Passes on a request for a pin.
async fn assert_continues(source: &Cluster, pin: &Withheld, continues: bool) {
    let history: History = eventually("an answer to the pin", async || {
        let answer = String::from_utf8(pin.request.send(source.endpoint(0)).await)?;
        Ok(serde_json::from_str(answer.rsplit("\r\n\r\n").next().unwrap())?)
    })
    .await;
    assert_eq!(history.continues, Some(continues));
}

/// No test can take a process back with its memory. But a mirror could tell that from old disks only
/// by the cluster's new leader, so its mark is given that leader.
async fn resume(source: &mut Cluster) {
    let marks = grow_another_history(source).await;
    let path = source.site.path("mirror/mark");
    let [old, new] = marks.map(|mark| format!("{:016x}", mark.epoch));
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(&old, &new)).unwrap();
}

#[tokio::test]
async fn a_mirror_stops_for_a_source_that_has_gone_back_and_kept_its_leader() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "overwritten", "old").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    keep_disk(&mut source).await;
    put(&source, "fresh overwritten", "new").await;
    succeeds(&mut command(&source, &copy, "--once")).await;

    resume(&mut source).await;
    let outcome = command(&source, &copy, "--once").output().unwrap();
    assert_holds(&copy, "fresh=new overwritten=new later").await;
    assert!(!outcome.status.success());
}

/// The request is from before the snapshot, so the resumed server may carry it out.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pin_that_is_made_again_after_a_resumption_vouches_for_no_lost_write() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "first", "old").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    put(&source, "second", "old").await;
    let (proxy, mut withheld) = withholding(&source, PIN.into(), |answer| answer).await;
    let mut mirror = start(&source, &mut command(&source, &copy, &format!("--endpoints {proxy}")));
    let pin = withheld.recv().await.unwrap();
    mirror.signal(Signal::KILL);
    mirror.exit().await;
    keep_disk(&mut source).await;
    put(&source, "fresh", "new").await;
    succeeds(&mut command(&source, &copy, "--once")).await;

    resume(&mut source).await;
    assert_continues(&source, &pin, true).await;
    let outcome = command(&source, &copy, "--once").output().unwrap();
    assert_holds(&copy, "fresh=new later").await;
    assert!(!outcome.status.success());
    let complaint = String::from_utf8_lossy(&outcome.stderr);
    assert!(complaint.contains("does not have the history"), "{complaint}");
}

#[tokio::test]
async fn a_mark_of_another_history_is_not_pinned() {
    let (mut source, _) = source_with_an_old_disk().await;
    let (proxy, mut withheld) = withholding(&source, PIN.into(), |answer| answer).await;
    let client = Client::new(&[proxy], &source.credentials()).unwrap();
    let pin = tokio::select! {
        pin = withheld.recv() => pin.unwrap(),
        history = client.pin_history(None) => panic!("{history:?}"),
    };
    grow_another_history(&mut source).await;
    assert_continues(&source, &pin, false).await;
}

#[tokio::test]
async fn a_pinned_mark_is_renewed_by_a_write_and_by_nothing_else() {
    let mut source = Cluster::new(1).await;
    let first = source.client().pin_history(None).await.unwrap().mark;
    source.kill(&[0]);
    restart(&mut source).await;
    let idle = source.client().pin_history(Some(first)).await.unwrap();
    assert_eq!((idle.mark, idle.continues), (first, Some(true)));

    let position = source.client().append("").await.unwrap();
    let later = source.client().pin_history(Some(first)).await.unwrap().mark;
    assert!(later.position >= position && later.index > first.index);
    assert_eq!(later.reader, first.reader);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_is_on_its_way_when_the_disks_go_back_does_not_go_back_in_the_copy() {
    let (mut source, copy) = source_with_an_old_disk().await;
    let read = format!("GET /{BUCKET}/overwritten");
    put(&source, "overwritten", "new").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    let (proxy, mut withheld) = withholding(&source, read, |answer| answer).await;
    let endpoints = format!("--endpoints {proxy}");
    let mut mirror = start(&source, &mut command(&source, &copy, &endpoints));
    put(&source, "overwritten", "newest").await;
    let read = withheld.recv().await.unwrap();

    mirror.signal(Signal::STOP);
    go_back(&mut source).await;
    write_and_trim(&source).await;
    _ = read.answer.send(read.request.send(source.endpoint(0)).await);
    mirror.signal(Signal::CONT);
    assert_eq!(mirror.exit().await.code(), Some(1));
    assert_holds(&copy, "overwritten=new fresh=new later").await;
}

#[tokio::test]
async fn a_killed_mirror_resumes_across_restarts_and_a_trim_and_so_does_one_without_marks() {
    let (mut source, copy) = source_with_an_old_disk().await;
    forget_marks(&source);
    source.client().delete(BUCKET, "unchanged").await.unwrap();
    write_and_trim(&source).await;
    let mirror = start(&source, &mut command(&source, &copy, ""));
    caught_up(&source).await;
    drop(mirror);
    source.kill(&[0]);
    restart(&mut source).await;
    source.client().delete(BUCKET, "fresh").await.unwrap();
    write_and_trim(&source).await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    assert_copied(&source, &copy).await;
}

#[tokio::test]
async fn a_mirror_that_was_given_other_buckets_and_had_nothing_to_copy_resumes_across_a_trim() {
    let (source, copy) = source_with_an_old_disk().await;
    let mut command = command(&source, &copy, &format!("{BUCKET} --once"));
    succeeds(&mut command).await;
    source.client().delete(BUCKET, "fresh").await.unwrap();
    put(&source, "overwritten", "newer").await;
    write_and_trim(&source).await;
    succeeds(&mut command).await;
    assert_holds(&copy, "overwritten=newer later=new").await;
}

#[tokio::test]
async fn a_copy_whose_own_disks_are_old_is_not_called_complete() {
    let (source, mut copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "kept deleted", "value").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    keep_disk(&mut copy).await;
    source.client().delete(BUCKET, "deleted").await.unwrap();
    succeeds(&mut command(&source, &copy, "--once")).await;

    go_back(&mut copy).await;
    let complaint = fails(&mut command(&source, &copy, "--once")).await;
    assert!(complaint.contains("the destination has lost writes"), "{complaint}");
    succeeds(&mut command(&source, &copy, "--once --start-over --delete-extra")).await;
    assert_copied(&source, &copy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_written_to_the_copy_until_a_mark_that_covers_it_is_on_disk() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let shim = Shim::new(&source).await;
    let (proxy, mut withheld) = withholding(&source, format!("GET /{BUCKET}/key"), |it| it).await;
    let mut command = command(&source, &copy, &format!("--endpoints {proxy}"));
    let _mirror = start(&source, shim.preload(&mut command, 0));
    caught_up(&source).await;
    put(&source, "key", "value").await;
    let read = withheld.recv().await.unwrap();

    let stall = shim.stall(&[0], "mirror");
    put(&source, "key", "newer").await;
    _ = read.answer.send(read.request.send(source.endpoint(0)).await);
    eventually("the mark to be written", async || {
        ensure!(source.site.path("mirror/mark.new").exists());
        Ok(())
    })
    .await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(value(&copy, "key").await, None);
    drop(stall);
    caught_up(&source).await;
    assert_copied(&source, &copy).await;
}

#[tokio::test]
async fn a_state_from_before_the_marks_in_the_copy_is_refused() {
    let (source, copy) = source_with_an_old_disk().await;
    let mark = fs::read_to_string(source.site.path("mirror/mark")).unwrap();
    forget_marks(&source);
    fs::write(
        source.site.path("mirror/trail"),
        format!("{{\"reach\":0}}\n{mark}\n{{\"reach\":5}}\n"),
    )
    .unwrap();
    source.client().delete(BUCKET, "fresh").await.unwrap();
    let complaint = fails(&mut command(&source, &copy, "--once")).await;
    assert!(complaint.contains("from a release before ef3e5266"), "{complaint}");
    assert!(value(&copy, "fresh").await.is_some());
}

#[tokio::test]
async fn a_mirror_whose_state_has_gone_back_with_the_disks_destroys_no_lost_write() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "first").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    put(&source, "key", "older").await;
    let (state, old_state) = (source.site.path("mirror"), source.site.path("old-state"));
    files::copy(&state, &old_state);
    keep_disk(&mut source).await;
    put(&source, "key", "lost").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    go_back(&mut source).await;
    fs::remove_dir_all(&state).unwrap();
    fs::rename(old_state, state).unwrap();

    let complaint = fails(&mut command(&source, &copy, "--once")).await;
    assert!(complaint.contains("does not have the history"), "{complaint}");
    assert_holds(&copy, "key=lost").await;
}

/// Copies the source's disk and the mirror's state, with a write of `key` that is yet to be copied.
async fn keep_both(source: &mut Cluster) {
    put(source, "key", "older").await;
    files::copy(&source.site.path("mirror"), &source.site.path("old-state"));
    keep_disk(source).await;
}

async fn take_both_back(source: &mut Cluster) {
    go_back(source).await;
    fs::remove_dir_all(source.site.path("mirror")).unwrap();
    fs::rename(source.site.path("old-state"), source.site.path("mirror")).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_state_hides_no_repeated_value_in_another_kind_of_store_even_in_a_gap() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let (store, _) = withholding(&copy, "nothing".into(), disguised).await;
    let mut once = command_through(&source, (&store, &copy), "--once");
    put(&source, "key", "repeated").await;
    succeeds(&mut once).await;
    keep_both(&mut source).await;
    put(&source, "key", "repeated").await;
    succeeds(&mut once).await;
    take_both_back(&mut source).await;
    write_and_trim(&source).await;

    for _ in 0..2 {
        assert!(fails(&mut once).await.contains("does not have the history"));
        assert_holds(&copy, "key=repeated later").await;
    }
    let afresh = "--once --start-over --overwrite";
    succeeds(&mut command_through(&source, (&store, &copy), afresh)).await;
    succeeds(&mut once).await;
    assert_copied(&source, &copy).await;
}

#[tokio::test]
async fn an_aborted_mark_stops_the_mirror_only_if_its_state_is_old() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let copy_and_abort = async |source: &Cluster, value| {
        put(source, "key", value).await;
        succeeds(&mut command(source, &copy, "--once")).await;
        abort_marks(&copy).await;
    };
    copy_and_abort(&source, "first").await;
    copy_and_abort(&source, "second").await;
    keep_both(&mut source).await;
    let date = async || {
        let (client, key) = (copy.client(), "clock");
        client.begin_upload(BUCKET, key, None).await.unwrap();
        client.unfinished(BUCKET, key).await.unwrap().into_iter().map(|it| it.initiated).max()
    };
    let kept_at = date().await;
    eventually("the store's next second", async || {
        ensure!(date().await > kept_at);
        Ok(())
    })
    .await;
    copy_and_abort(&source, "lost").await;
    take_both_back(&mut source).await;
    assert!(fails(&mut command(&source, &copy, "--once")).await.contains("has been aborted"));
    assert_holds(&copy, "key=lost").await;
}

/// The state is given the date of the last mark, as if all had happened within one second.
#[tokio::test]
async fn an_aborted_mark_hides_no_lost_write_of_its_own_second() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "first", "value").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    keep_both(&mut source).await;
    put(&source, "lost", "acknowledged").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    let listed = copy.client().list(BUCKET, &Default::default()).await.unwrap().objects;
    let date = listed.into_iter().find(|it| it.key == "lost").unwrap().last_modified;
    abort_marks(&copy).await;
    take_both_back(&mut source).await;
    let mut state = progress(&source).unwrap();
    *state["marked"].get_mut(BUCKET).unwrap() = date.into();
    fs::write(source.site.path("mirror/progress.json"), state.to_string()).unwrap();
    write_and_trim(&source).await;
    assert!(fails(&mut command(&source, &copy, "--once")).await.contains("has been aborted"));
    assert_holds(&copy, "lost=acknowledged").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_another_kind_of_store_gets_after_a_run_is_dated_later_than_the_mark() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let (store, _) = withholding(&copy, "nothing".into(), disguised).await;
    for _ in 0..3 {
        put(&source, "key", "value").await;
        succeeds(&mut command_through(&source, (&store, &copy), "--once")).await;
        put(&copy, "next", "value").await;
        let next = copy.client().list_all(BUCKET, "next").await.unwrap().remove(0).last_modified;
        let (state, second) = (progress(&source).unwrap(), .."2000-01-01T00:00:00".len());
        assert!(next[second] > state["marked"][BUCKET].as_str().unwrap()[second]);
    }
}

async fn abort_marks(copy: &Cluster) {
    let marks = copy.client().unfinished(BUCKET, ".shardwright-mark").await.unwrap();
    assert!(!marks.is_empty());
    for mark in marks {
        copy.client().abort_upload(&mark.upload).await.unwrap();
    }
}

/// The key lies beyond the pages that any run samples.
#[tokio::test]
async fn an_aborted_mark_hides_no_lost_delete() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let (client, keys) = (source.client(), Vec::from_iter((0..4001).map(|it| format!("{it:04}"))));
    for keys in keys.chunks(100) {
        try_join_all(keys.iter().map(|key| client.put(BUCKET, key, ""))).await.unwrap();
    }
    succeeds(&mut command(&source, &copy, "--once")).await;
    keep_both(&mut source).await;
    for key in ["4000", "key"] {
        source.client().delete(BUCKET, key).await.unwrap();
    }
    succeeds(&mut command(&source, &copy, "--once")).await;
    abort_marks(&copy).await;
    take_both_back(&mut source).await;
    let complaint = fails(&mut command(&source, &copy, "--once")).await;
    assert!(complaint.contains("lacks \"4000\""), "{complaint}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_state_is_noticed_in_a_store_that_refuses_to_begin_list_or_abort_uploads() {
    for method in ["POST", "GET", "DELETE"] {
        let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
        let server = copy.endpoint(0).to_owned();
        let store =
            serve(move |request| {
                let (server, line) = (server.clone(), request.head.lines().next().unwrap());
                let is_refused = line.starts_with(method) && line.contains("upload");
                async move {
                    if is_refused { refusal(403) } else { disguised(request.send(&server).await) }
                }
            })
            .await;
        let mut once = command_through(&source, (&store, &copy), "--once");
        for value in ["first", "second"] {
            put(&source, "key", value).await;
            succeeds(&mut once).await;
        }
        keep_both(&mut source).await;
        put(&source, "key", "lost").await;
        succeeds(&mut once).await;
        assert_copied(&source, &copy).await;
        take_both_back(&mut source).await;
        assert!(fails(&mut once).await.contains("--start-over"), "{method}");
        assert_holds(&copy, "key=lost").await;
        let uploads = copy.client().unfinished(BUCKET, ".shardwright-mark").await.unwrap();
        assert!(uploads.len() <= 6, "{method}: {uploads:?}");
    }
}
