//! Files of shares that cannot be read for a while lose no data, even if that hits every server at
//! once.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use shardwright_client::{NodeState, Status};
use tokio::time::sleep;

use crate::harness::{Cluster, KIB, Shim, Values, files};

const SERVERS: usize = 5;
/// Ample time for a server to free the shares that it cannot read, if it wrongly did so.
const OUTAGE: Duration = Duration::from_secs(3);

/// A cluster that has been pruned, so that no share is redundant.
async fn pruned(tuning: &[(&str, usize)]) -> (Cluster, Shim, Values) {
    let (mut cluster, shim) = Shim::cluster(SERVERS, tuning).await;
    let values = Values::write(&cluster.client(), [100 * KIB; 40]).await;
    cluster.settled().await;
    (cluster, shim, values)
}

fn shares(cluster: &Cluster, id: usize) -> PathBuf {
    cluster.data_dir(id).join("shares")
}

/// Waits until no server vouches for its shares any more, and then lets the fault last.
async fn endure(cluster: &mut Cluster) {
    let all_know =
        |status: &Status| status.nodes.iter().all(|node| node.state == NodeState::Recovering);
    cluster.serving().await;
    cluster.until(0, "every server to miss its shares", all_know).await;
    sleep(OUTAGE).await;
}

/// Checks that every server has all its shares again, and has them on its disk.
async fn assert_whole(mut cluster: Cluster, values: Values) {
    values.check(&cluster.client()).await;
    cluster.settled().await;
    cluster.kill(&cluster.all());
    cluster.start(&[0, 2, 4]);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn reads_that_fail_on_every_server_lose_nothing() {
    let (mut cluster, shim, values) = pruned(&[]).await;
    (0..SERVERS).for_each(|id| shim.fail_reads(id, "shares"));
    let key = values.keys().next().unwrap();
    values.read(&cluster.at(0), key).await.unwrap_err();
    endure(&mut cluster).await;
    (0..SERVERS).for_each(|id| shim.restore_reads(id));
    assert_whole(cluster, values).await;
}

#[tokio::test]
async fn reads_that_fail_while_every_server_starts_lose_nothing() {
    let (mut cluster, shim, values) = pruned(&[]).await;
    cluster.kill(&cluster.all());
    for id in 0..SERVERS {
        shim.fail_reads(id, "shares");
        shim.start_server(&mut cluster, id);
    }
    endure(&mut cluster).await;
    (0..SERVERS).for_each(|id| shim.restore_reads(id));
    assert_whole(cluster, values).await;
}

#[tokio::test]
async fn wrong_permissions_on_every_server_lose_nothing() {
    let (mut cluster, _, values) = pruned(&[]).await;
    let chmod = |cluster: &Cluster, mode| {
        for file in (0..SERVERS).flat_map(|id| files::under(&shares(cluster, id))) {
            if file.extension() == Some("segment".as_ref()) {
                fs::set_permissions(file, Permissions::from_mode(mode)).unwrap();
            }
        }
    };
    chmod(&cluster, 0o400);
    endure(&mut cluster).await;
    chmod(&cluster, 0o600);
    assert_whole(cluster, values).await;
}

/// The label stays. Without it the disk would seem to be unmounted, and the set would take no writes.
fn move_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in files::under(from).into_iter().filter(|it| it.extension().unwrap() != "label") {
        fs::rename(&file, to.join(file.file_name().unwrap())).unwrap();
    }
}

#[tokio::test]
async fn files_that_vanish_from_every_server_are_taken_back_when_they_return() {
    for restarts in [false, true] {
        let (mut cluster, _, mut values) = pruned(&[]).await;
        let away = |cluster: &Cluster, id| cluster.data_dir(id).with_extension("away");
        (0..SERVERS).for_each(|id| move_files(&shares(&cluster, id), &away(&cluster, id)));
        if restarts {
            cluster.kill(&cluster.all());
            cluster.start(&cluster.all());
        }
        endure(&mut cluster).await;
        // The files of these writes must not be given the names of the files that are missing.
        values.write_more(&cluster.client(), [100 * KIB; 10]).await;
        (0..SERVERS).for_each(|id| move_files(&away(&cluster, id), &shares(&cluster, id)));
        assert_whole(cluster, values).await;
    }
}

#[tokio::test]
async fn a_file_that_can_never_be_read_is_replaced_from_the_other_servers() {
    let (mut cluster, shim, values) = pruned(&[]).await;
    let bad = files::under(&shares(&cluster, 0)).into_iter().max_by_key(|it| files::len(it));
    let bad = bad.unwrap();
    shim.fail_reads(0, &bad);
    cluster.until(0, "the scrub", |status| status.nodes[0].damaged_shares > 0).await;
    let is_repaired = |status: &Status| status.settled && status.nodes[0].unreadable_files == 0;
    cluster.until(0, "the repair", is_repaired).await;
    assert!(!bad.exists());
    assert_whole(cluster, values).await;
}

#[tokio::test]
async fn a_server_with_many_unreadable_files_stops_and_keeps_them() {
    let (mut cluster, shim) = Shim::cluster(1, &[("segment_bytes", 16 * KIB)]).await;
    let mut values = Values::default();
    for _ in 0..40 {
        values.write_more(&cluster.client(), [20 * KIB]).await;
    }
    cluster.settled().await;
    let mut before = files::contents(&shares(&cluster, 0));
    // The mark follows the log, and holds no share.
    before.retain(|(path, _)| path.extension() != Some("history".as_ref()));
    shim.fail_reads(0, "shares");
    // The server stops while it runs, and again when it is restarted.
    for _ in 0..2 {
        assert_eq!(cluster.exit(0).await.code(), Some(1));
        let log = cluster.log(0);
        assert!(log.lines().last().unwrap().contains("cannot be read; none was removed"), "{log}");
        assert!(before.iter().all(|(path, bytes)| fs::read(path).unwrap() == *bytes));
        shim.start_server(&mut cluster, 0);
    }
    cluster.exit(0).await;
    cluster.start(&[0]);
    values.check(&cluster.client()).await;
}
