//! A running server's files are replaced by copies of themselves, as rsync does it.
//!
//! Each cluster has one server, so that no repair can hide a loss.

use std::fs;
use std::io::Write;
use std::path::PathBuf;

use rustix::process::Signal;

use crate::harness::{BUCKET, Cluster, KIB, Shim, UNCACHED, Values, eventually, files};

const SIZES: [usize; 8] = [20 * KIB; 8];

async fn with_values() -> (Cluster, Values) {
    let mut cluster =
        Cluster::tuned(1, &[&[("scrub_bytes_per_s", 0)], &UNCACHED[..]].concat()).await;
    let values = Values::write(&cluster.client(), SIZES).await;
    cluster.settled().await;
    (cluster, values)
}

/// The files in one part of the data directory.
fn copy(cluster: &mut Cluster, part: &str) -> Vec<(PathBuf, Vec<u8>)> {
    cluster.pause(&[0]);
    let copies = files::contents(&cluster.data_dir(0).join(part));
    cluster.resume(&[0]);
    copies
}

fn put_back(cluster: &mut Cluster, copies: &[(PathBuf, Vec<u8>)]) {
    cluster.pause(&[0]);
    copies.iter().for_each(|(path, bytes)| files::replace(path, bytes));
    cluster.resume(&[0]);
}

async fn check_after_start(mut cluster: Cluster, values: Values) {
    cluster.start(&[0]);
    cluster.serving().await;
    values.check(&cluster.client()).await;
}

async fn write_after_replacing(part: &str) {
    let (mut cluster, mut values) = with_values().await;
    let copies = copy(&mut cluster, part);
    put_back(&mut cluster, &copies);
    values.write_more(&cluster.client(), SIZES).await;
    cluster.kill(&[0]);
    check_after_start(cluster, values).await;
}

#[tokio::test]
async fn no_write_is_acknowledged_into_a_segment_that_has_lost_its_name() {
    write_after_replacing("shares").await;
}

#[tokio::test]
async fn no_write_is_acknowledged_into_a_raft_log_that_has_lost_its_name() {
    write_after_replacing("raft").await;
}

#[tokio::test]
async fn writes_outlast_an_older_copy_that_is_renamed_just_before_the_server_stops() {
    for part in ["shares", "raft"] {
        let (mut cluster, mut values) = with_values().await;
        let copies = copy(&mut cluster, part);
        values.write_more(&cluster.client(), SIZES).await;
        put_back(&mut cluster, &copies);
        assert!(cluster.release(&[0]).remove(0).stop(Signal::TERM).await.success());
        check_after_start(cluster, values).await;
    }
}

#[tokio::test]
async fn writes_outlast_an_older_copy_on_a_disk_that_has_no_room_for_a_second() {
    for part in ["shares", "raft"] {
        let (mut cluster, shim) = Shim::cluster(1, &[("scrub_bytes_per_s", 0)]).await;
        let mut values = Values::write(&cluster.client(), SIZES).await;
        cluster.settled().await;
        let largest = copy(&mut cluster, part).into_iter().max_by_key(|(_, bytes)| bytes.len());
        values.write_more(&cluster.client(), SIZES).await;
        shim.fill_but_for_deleted(0, part);
        put_back(&mut cluster, largest.as_slice());
        assert!(cluster.release(&[0]).remove(0).stop(Signal::TERM).await.success());
        check_after_start(cluster, values).await;
    }
}

/// Puts an older copy over a file, on a disk that takes no byte.
async fn replaced_without_room(part: &str) -> (Cluster, Shim, Values) {
    let (mut cluster, shim) = Shim::cluster(1, &[("scrub_bytes_per_s", 0)]).await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    cluster.settled().await;
    let largest = copy(&mut cluster, part).into_iter().max_by_key(|(_, bytes)| bytes.len());
    values.write_more(&cluster.client(), SIZES).await;
    cluster.settled().await;
    shim.fill(0, part);
    put_back(&mut cluster, largest.as_slice());
    (cluster, shim, values)
}

async fn until_logged(cluster: &Cluster, texts: &[&str]) {
    eventually(texts[0], async || {
        anyhow::ensure!(texts.iter().any(|text| cluster.log(0).contains(text)));
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_server_does_not_restart_itself_while_a_replaced_file_waits_for_room() {
    let (mut cluster, shim, values) = replaced_without_room("raft").await;
    // The shim does not outlast a restart, so the next run is started by hand.
    let (client, server) = (cluster.at(0), cluster.release(&[0]));
    let refused = async {
        assert!(client.put(BUCKET, "new", "value").await.is_err());
        std::future::pending().await
    };
    tokio::select! {
        () = refused => {}
        () = until_logged(&cluster, &["file_unsaved", "will restart"]) => {}
    }
    shim.make_room(0);
    until_logged(&cluster, &["will restart"]).await;
    drop(server);
    check_after_start(cluster, values).await;
}

#[tokio::test]
async fn a_server_that_is_told_to_stop_waits_for_room_for_a_replaced_file() {
    let (mut cluster, shim, values) = replaced_without_room("shares").await;
    let mut server = cluster.release(&[0]).remove(0);
    tokio::select! {
        biased;
        _ = server.stop(Signal::TERM) => {}
        () = until_logged(&cluster, &["file_unsaved"]) => {}
    }
    shim.make_room(0);
    assert!(server.exit().await.success());
    check_after_start(cluster, values).await;
}

#[tokio::test]
async fn an_idle_server_soon_saves_the_writes_that_an_older_copy_lacks() {
    let (mut cluster, mut values) = with_values().await;
    let copies = copy(&mut cluster, "shares");
    values.write_more(&cluster.client(), SIZES).await;
    let (path, _) = copies.iter().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    let whole = fs::read(path).unwrap();
    put_back(&mut cluster, &copies);
    eventually("the file to be whole again", async || {
        anyhow::ensure!(fs::read(path)?.starts_with(&whole));
        Ok(())
    })
    .await;
    cluster.kill(&[0]);
    check_after_start(cluster, values).await;
}

#[tokio::test]
async fn a_segment_that_is_put_back_over_an_older_copy_of_itself_is_read_again() {
    let (mut cluster, mut values) = with_values().await;
    let old = copy(&mut cluster, "shares");
    values.write_more(&cluster.client(), SIZES).await;
    cluster.kill(&[0]);
    let real = files::contents(&cluster.data_dir(0).join("shares"));
    old.iter().for_each(|(path, bytes)| files::replace(path, bytes));
    cluster.start(&[0]);
    cluster.until(0, "the loss", |status| status.lost_packs > 0).await;
    put_back(&mut cluster, &real);
    cluster.settled().await;
    cluster.kill(&[0]);
    check_after_start(cluster, values).await;
}

/// This is how `mv` from another file system does it, after which there is no other copy.
#[tokio::test]
async fn a_segment_that_is_put_back_slowly_over_an_older_copy_of_itself_is_kept() {
    let (mut cluster, mut values) = with_values().await;
    let old = copy(&mut cluster, "shares");
    values.write_more(&cluster.client(), SIZES).await;
    cluster.kill(&[0]);
    let (path, _) = old.iter().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    let real = fs::read(path).unwrap();
    old.iter().for_each(|(path, bytes)| files::replace(path, bytes));
    cluster.start(&[0]);
    cluster.until(0, "the loss", |status| status.lost_packs > 0).await;

    cluster.pause(&[0]);
    fs::remove_file(path).unwrap();
    let mut file = fs::File::create_new(path).unwrap();
    file.write_all(&real[..KIB]).unwrap();
    cluster.resume(&[0]);
    until_logged(&cluster, &["file_rescued"]).await;
    file.write_all(&real[KIB..]).unwrap();
    cluster.until(0, "the loss to end", |status| status.lost_packs == 0).await;
    cluster.settled().await;
    cluster.kill(&[0]);
    check_after_start(cluster, values).await;
}

/// One more byte makes the server check a file again, as does the new ctime that an overlay gives it.
#[tokio::test]
async fn sound_shares_in_a_file_that_has_changed_do_not_count_as_damaged() {
    let (mut cluster, values) = with_values().await;
    cluster.kill(&[0]);
    let segments = files::segments(cluster.data_dir(0));
    cluster.start(&[0]);
    cluster.recovered().await;
    for path in &segments {
        fs::File::options().append(true).open(path).unwrap().write_all(&[0]).unwrap();
    }
    cluster.printed(&[0], "is not as it was").await;
    assert_eq!(cluster.settled().await.nodes[0].damaged_shares, 0);
    values.check(&cluster.client()).await;
}
