//! Backups and restores that are overtaken, interrupted, or given damaged objects.

use std::convert::identity;

use anyhow::ensure;
use rustix::process::Signal;
use shardwright_api::BackupChange;
use shardwright_client::LogQuery;

use super::{command, command_through, heads, objects, ok, refused, start};
use crate::harness::backup::{PLACE, appends, assert_same_objects, empty_cluster};
use crate::harness::mirror::tags;
use crate::harness::{BUCKET, Cluster, KIB, MIB, Value, Values, eventually};
use crate::lost_values::{listed_as_gone, lose_shares};
use crate::mirror::proxy::{Withheld, disguised, serve, withholding};
use crate::mirror::{assert_holds, go_back, keep_disk, put, put_in_one_part, value};

pub const READ: &str = "GET /shardwright/backup/value";

async fn await_live_bytes(cluster: &mut Cluster, bytes: u64) {
    cluster.until(0, "the kept values to be freed", |status| status.live_bytes == bytes).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_head_has_the_values_that_died_before_they_were_copied_and_then_they_are_freed() {
    let (mut source, store) = (Cluster::uncached(1).await, Cluster::new(1).await);
    let client = source.client();
    put(&source, "playlist segment", "old").await;
    put_in_one_part(&source, "film", "old").await;
    let appended = client.append("old").await.unwrap();
    client.create_bucket("doomed").await.unwrap();
    client.put("doomed", "key", "old").await.unwrap();
    let (proxy, mut withheld) = withholding(&source, READ.into(), identity).await;
    let arguments = format!("run --parallel 1 --endpoints {proxy}");
    let mut run = start(&source, command(&source, &store, &arguments));
    let Withheld { request, answer } = withheld.recv().await.unwrap();

    run.pause();
    put(&source, "playlist film later", "new").await;
    client.delete(BUCKET, "segment").await.unwrap();
    client.delete("doomed", "key").await.unwrap();
    client.delete_bucket("doomed").await.unwrap();
    client.trim(u64::MAX).await.unwrap();
    source.settled().await;
    _ = answer.send(request.send(source.endpoint(0)).await);
    run.signal(Signal::CONT);
    assert!(run.exit().await.success());
    await_live_bytes(&mut source, 9).await;

    let new = empty_cluster().await;
    ok(&new, &store, "restore").await;
    assert_holds(&new, "playlist=old segment=old film=old later").await;
    assert_eq!(new.client().get("doomed", "key").await.unwrap().unwrap().bytes, "old");
    assert_eq!(new.client().value_at(appended).await.unwrap(), "old");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_reaches_another_store_after_later_heads_changes_no_restore() {
    for folder in ["data", "heads"] {
        let (source, store, new) =
            (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
        put(&source, "deleted overwritten", "late").await;
        let (proxy, mut withheld) =
            withholding(&store, format!("PUT /{PLACE}/{folder}"), disguised).await;
        let run = start(&source, command_through(&source, (&proxy, &store), "run"));
        let late = withheld.recv().await.unwrap();
        drop(run);
        source.client().delete(BUCKET, "deleted").await.unwrap();
        put(&source, "overwritten", "newer").await;
        ok(&source, &store, "run").await;

        assert!(late.request.send(store.endpoint(0)).await.starts_with(b"HTTP/1.1 200"));
        ok(&source, &store, "verify").await;
        ok(&new, &store, "restore").await;
        assert_holds(&new, "deleted overwritten=newer").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_interrupted_run_makes_no_head_and_the_next_copies_only_the_rest() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let mut values = Values::write(&source.client(), [KIB; 20]).await;
    let large = source.client().put(BUCKET, "large", Value::fresh(9 * MIB).bytes()).await.unwrap();
    let (server, stuck) =
        (source.endpoint(0).to_owned(), format!("{READ}/{}?", large.position.unwrap()));
    let proxy = serve(move |request| {
        let (server, is_stuck) = (server.clone(), request.head.starts_with(&stuck));
        async move { if is_stuck { std::future::pending().await } else { request.send(&server).await } }
    });
    let mut run =
        start(&source, command(&source, &store, &format!("run --endpoints {}", proxy.await)));
    eventually("a page and a line of progress", async || {
        let log = std::fs::read_to_string(source.site.path("backup.log"))?;
        ensure!(
            !objects(&store, "pages/").await.is_empty() && log.contains("copying: 20 of 21"),
            log
        );
        Ok(())
    })
    .await;
    assert_eq!(run.stop(Signal::TERM).await.code(), Some(1));
    assert!(refused(&source, &store, "list").await.contains("there is no backup"));

    assert!(ok(&source, &store, "run").await.contains("copied 1 values"));
    let new = empty_cluster().await;
    ok(&new, &store, "restore").await;
    assert_same_objects(&source, &new).await;
    values.delete_all(&source.client()).await;
    await_live_bytes(&mut source, 9 * MIB as u64).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_killed_restore_resumes_and_until_then_no_reader_passes_over_an_append() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    let first = source.client().append("first").await.unwrap();
    put(&source, "a b", "value").await;
    let last = source.client().append("last").await.unwrap();
    ok(&source, &store, "run").await;
    let (proxy, mut withheld) = withholding(&new, format!("PUT /{BUCKET}/b"), identity).await;
    let restore = start(&new, command(&new, &store, &format!("restore --endpoints {proxy}")));
    let late = withheld.recv().await.unwrap();
    drop(restore);

    let query = LogQuery { appends_only: true, ..LogQuery::from(first) };
    assert!(new.at(0).read_log(query).await.unwrap_err().to_string().contains("a restore"));
    assert!(refused(&new, &store, "run").await.contains("unfinished"));
    ok(&new, &store, "restore").await;
    assert_same_objects(&source, &new).await;
    assert_eq!(
        appends(&new.client(), 1).await,
        [(first, "first".into()), (last, "last".into())].into()
    );

    put(&new, "b", "newer").await;
    late.request.send(new.endpoint(0)).await;
    assert_holds(&new, "b=newer").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_does_not_succeed_without_a_value_if_the_cluster_goes_back_meanwhile() {
    for is_from_its_own_time in [false, true] {
        let (source, store, mut new) =
            (Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await);
        put(&source, "key", "precious").await;
        ok(&source, &store, "run").await;
        keep_disk(&mut new).await;
        let (proxy, mut withheld) = withholding(&new, format!("PUT /{BUCKET}/key"), identity).await;
        let mut restore =
            start(&new, command(&new, &store, &format!("restore --endpoints {proxy}")));
        let write = withheld.recv().await.unwrap();

        restore.pause();
        if is_from_its_own_time {
            keep_disk(&mut new).await;
        }
        let answer = write.request.send(new.endpoint(0)).await;
        go_back(&mut new).await;
        _ = write.answer.send(answer);
        restore.signal(Signal::CONT);
        // On a slow machine it has given that write up, and makes it again.
        assert!(!restore.exit().await.success() || value(&new, "key").await.is_some());
        ok(&new, &store, "restore").await;
        assert_holds(&new, "key=precious").await;
    }
}

#[tokio::test]
async fn verify_names_any_object_that_is_missing_altered_or_cut_short() {
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    for value in ["old", "new"] {
        put(&source, &format!("key {value}"), value).await;
        ok(&source, &store, "run").await;
    }
    let client = store.client();
    for name in objects(&store, "").await.iter().filter(|name| !name.starts_with("receipts/")) {
        let sound = client.get(PLACE, name).await.unwrap().unwrap().bytes;
        let mut flipped = sound.to_vec();
        flipped[sound.len() / 2] ^= 1;
        for damaged in [None, Some(flipped), Some(sound[..sound.len() - 1].into())] {
            match damaged {
                Some(bytes) => drop(client.put(PLACE, name, bytes).await.unwrap()),
                None => drop(client.delete(PLACE, name).await.unwrap()),
            }
            let complaint = refused(&source, &store, "verify").await;
            assert!(complaint.contains(name), "{name}: {complaint}");
        }
        client.put(PLACE, name, sound).await.unwrap();
    }
    ok(&source, &store, "verify").await;
}

#[tokio::test]
async fn a_restore_takes_no_damaged_byte_and_falls_back_on_no_older_head() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "sound spoilt", "old").await;
    ok(&source, &store, "run").await;
    put(&source, "spoilt", "newest").await;
    put_in_one_part(&source, "short", "whole").await;
    ok(&source, &store, "run").await;
    let client = store.client();
    let read = async |name: &str| client.get(PLACE, name).await.unwrap().unwrap().bytes;
    for folder in ["heads/", "pages/"] {
        let name = objects(&store, folder).await.pop().unwrap();
        let bytes = read(&name).await;
        client.delete(PLACE, &name).await.unwrap();
        assert!(refused(&new, &store, "restore").await.contains(&name));
        assert_eq!(new.client().log_end().await.unwrap(), 0);
        client.put(PLACE, &name, bytes).await.unwrap();
    }
    for name in objects(&store, "data/").await {
        if read(&name).await == "newestwhole" {
            client.put(PLACE, &name, "nEwestwho").await.unwrap();
        }
    }
    let complaint = refused(&new, &store, "restore").await;
    for key in ["spoilt", "short"] {
        assert!(complaint.contains(&format!("missing: {BUCKET}/{key}")), "{complaint}");
    }
    ok(&new, &store, "restore --allow-missing").await;
    assert_holds(&new, "sound=old spoilt short").await;

    ok(&source, &store, "run --full").await;
    ok(&source, &store, "verify --head 3").await;
    ok(&new, &store, "restore").await;
    assert_same_objects(&source, &new).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_value_that_was_misread_does_not_become_part_of_a_head() {
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "value").await;
    let server = source.endpoint(0).to_owned();
    let rotting = serve(move |request| {
        let server = server.clone();
        async move {
            let mut answer = request.send(&server).await;
            *answer.last_mut().unwrap() ^= u8::from(request.head.starts_with(READ));
            answer
        }
    });
    let complaint = refused(&source, &store, &format!("run --endpoints {}", rotting.await)).await;
    assert!(complaint.contains("do not match its ETag"), "{complaint}");
    assert!(objects(&store, "heads/").await.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_mends_lost_values_and_a_head_names_those_that_it_lacks() {
    let (mut source, store) = (Cluster::uncached(3).await, Cluster::new(1).await);
    let values = Values::write(&source.client(), [KIB; 3]).await;
    let appended = Value::fresh(KIB).bytes();
    let position = source.client().append(appended.clone()).await.unwrap();
    put(&source, "unsaved", "older").await;
    ok(&source, &store, "run").await;
    source.client().put(BUCKET, "unsaved", Value::fresh(KIB).bytes()).await.unwrap();
    source.settled().await;
    lose_shares(&mut source, &[0, 1]);
    source.reopen(0).await;
    put(&source, "later", "new").await;
    listed_as_gone(&source).await;

    let lacks = format!("lacks: {BUCKET}/unsaved");
    assert!(refused(&source, &store, "run").await.contains(&lacks));
    assert!(refused(&source, &store, "verify").await.contains(&lacks));
    let new = empty_cluster().await;
    for cluster in [&new, &source] {
        let complaint = refused(cluster, &store, "restore").await;
        assert!(complaint.contains(&format!("missing: {BUCKET}/unsaved")), "{complaint}");
        values.check(&cluster.client()).await;
        assert_eq!(cluster.client().value_at(position).await.unwrap(), appended);
    }
    assert_holds(&new, "later=new unsaved").await;

    ok(&source, &store, "restore --allow-missing").await;
    source.client().delete(BUCKET, "unsaved").await.unwrap();
    ok(&source, &store, "run").await;
    assert_eq!((heads(&store).await.len(), tags(&source.client(), BUCKET).await.len()), (3, 4));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deletes_make_room_in_a_full_cluster_although_a_run_needs_their_values() {
    fill_during_a_run(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deletes_make_room_in_several_full_sets_although_a_run_needs_their_values() {
    fill_during_a_run(2).await;
}

async fn fill_during_a_run(sets: usize) {
    let mut source = Cluster::formatted_sets(sets, 1).await;
    source.tune(&source.all(), &[("capacity_bytes", 8 * MIB)]);
    source.open().await;
    let (store, client) = (Cluster::new(1).await, source.client());
    let write = async |key: &str| client.put(BUCKET, key, Value::fresh(MIB).bytes()).await;
    for key in ["a", "b", "c"] {
        write(key).await.unwrap();
    }
    let (proxy, mut withheld) = withholding(&store, format!("PUT /{PLACE}/data"), identity).await;
    let mut run = start(&source, command_through(&source, (&proxy, &store), "run"));
    let Withheld { request, answer } = withheld.recv().await.unwrap();
    run.pause();
    // This one is renewed, as that of a run which is merely slow would be.
    let take = BackupChange::Take { id: 1, parent: None, after: Default::default() };
    client.change_for_backup(&take).await.unwrap();
    for number in 0.. {
        if let Err(error) = write(&number.to_string()).await {
            assert_eq!(error.status(), Some(507), "{error}");
            break;
        }
    }
    source.settled().await;
    client.change_for_backup(&BackupChange::Renew(1)).await.expect("it keeps nothing yet");

    for key in ["a", "b", "c"] {
        client.delete(BUCKET, key).await.unwrap();
    }
    eventually("the snapshots to end", async || {
        _ = write("more").await;
        let renewed = client.change_for_backup(&BackupChange::Renew(1)).await;
        ensure!(renewed.is_err_and(|error| error.has_code("NoSuchSnapshot")));
        Ok(())
    })
    .await;
    eventually("room", async || Ok(write("later").await?)).await;
    _ = answer.send(request.send(store.endpoint(0)).await);
    run.signal(Signal::CONT);
    assert_eq!(run.exit().await.code(), Some(1));
    assert!(objects(&store, "heads/").await.is_empty());
    ok(&source, &store, "run").await;
    ok(&source, &store, "verify").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_resumed_restore_leaves_no_unfinished_upload() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put_in_one_part(&source, "film", "1").await;
    ok(&source, &store, "run").await;
    let (proxy, mut withheld) = withholding(&new, format!("PUT /{BUCKET}/film"), identity).await;
    let restore = start(&new, command(&new, &store, &format!("restore --endpoints {proxy}")));
    let _part = withheld.recv().await.unwrap();
    drop(restore);

    ok(&new, &store, "restore").await;
    assert_holds(&new, "film=1").await;
    assert_eq!(new.client().usage(BUCKET).await.unwrap().uploads, 0);
}
