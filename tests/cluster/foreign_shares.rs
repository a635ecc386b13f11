//! A share that has valid checksums but the wrong bytes is never served.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use shardwright_core::model::seal::checksum;

use crate::harness::{BUCKET, Cluster, KIB, Value, Values, fails, files};

async fn used_cluster() -> (Cluster, Values) {
    let mut cluster = Cluster::uncached(3).await;
    let values = Values::write(&cluster.client(), [100 * KIB; 8]).await;
    cluster.settled().await;
    (cluster, values)
}

#[tokio::test]
async fn the_files_of_another_cluster_or_server_are_refused_and_left_alone() {
    let (mut cluster, values) = used_cluster().await;
    let (mut other, _) = used_cluster().await;
    other.kill(&[0]);
    cluster.kill(&[0, 1]);
    let (dir, real) = (cluster.data_dir(0).to_owned(), cluster.site.path("real"));
    fs::rename(&dir, &real).unwrap();

    let strangers = [(other.data_dir(0), other.owner(0)), (cluster.data_dir(1), cluster.owner(1))];
    for (theirs, owner) in strangers {
        for (part, is_alone) in
            [("shares", true), ("shares", false), ("raft", false), ("index", false)]
        {
            if !is_alone {
                files::copy(&real, &dir);
                fs::remove_dir_all(dir.join(part)).unwrap();
            }
            files::copy(&theirs.join(part), &dir.join(part));
            let before = files::contents(&dir.join(part));
            let complaint = fails(&mut cluster.command("node", 0)).await;
            assert!(complaint.contains(&format!("belongs to {owner}")), "{part}: {complaint}");
            assert!(files::contents(&dir.join(part)) == before, "{part} was changed");
            fs::remove_dir_all(&dir).unwrap();
        }
    }

    fs::rename(&real, &dir).unwrap();
    cluster.start(&[0]);
    assert_eq!(cluster.settled().await.nodes[0].incarnation, 1);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn a_server_stops_if_foreign_shares_are_mounted_while_it_runs() {
    let (mut cluster, values) = used_cluster().await;
    let (mut other, _) = used_cluster().await;
    other.kill(&[0]);
    let (shares, real) = (cluster.data_dir(0).join("shares"), cluster.site.path("real"));
    cluster.pause(&[0]);
    fs::rename(&shares, &real).unwrap();
    fs::rename(other.data_dir(0).join("shares"), &shares).unwrap();
    let before = files::contents(&shares);
    cluster.resume(&[0]);

    assert_eq!(cluster.exit(0).await.code(), Some(1));
    assert!(cluster.log(0).contains(&format!("belongs to {}", other.owner(0))));
    assert!(before.iter().all(|(path, bytes)| fs::read(path).unwrap() == *bytes));
    values.check(&cluster.client()).await;
}

/// Changes a stored fragment of one block, and its checksum to match. The checksum is salted only
/// by an exclusive or, so the salt need not be known. Returns whether the fragment was found.
fn miscode(data_dir: &Path, fragment: &[u8]) -> bool {
    let wrong: Vec<u8> = fragment.iter().map(|byte| !byte).collect();
    let change = |(path, bytes): &(_, Vec<u8>)| {
        let start = bytes.windows(fragment.len()).position(|window| window == fragment)? - 4;
        let sum = u32::from_le_bytes(*bytes[start..].first_chunk()?);
        let sum = sum ^ checksum(fragment) ^ checksum(&wrong);
        let forged = [&sum.to_le_bytes(), &wrong[..]].concat();
        files::edit(Path::new(path)).write_all_at(&forged, start as u64).ok()
    };
    files::contents(&data_dir.join("shares")).iter().filter_map(change).count() > 0
}

#[tokio::test]
async fn a_value_that_fails_its_checksum_is_read_from_other_shares() {
    const FRAGMENT_BYTES: usize = 3000;
    let mut cluster = Cluster::uncached(5).await;
    let value = Value::fresh(3 * FRAGMENT_BYTES).bytes();
    cluster.client().put(BUCKET, "key", value.clone()).await.unwrap();
    cluster.settled().await;
    for fragment in value.chunks(FRAGMENT_BYTES).take(2) {
        assert!((0..5).any(|id| miscode(cluster.data_dir(id), fragment)));
        let found = cluster.client().get(BUCKET, "key").await.unwrap();
        assert!(found.unwrap().bytes == value);
    }
}
