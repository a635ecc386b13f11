//! The data directories of earlier releases, as those left them when all their servers were killed.
//! `tests/fixtures/make-directories` says what they hold.

use std::fs;
use std::os::unix::fs::FileExt;

use serde::Deserialize;
use shardwright_api::Key;
use shardwright_client::{Client, Config, LogOp, LogQuery, Span};
use shardwright_core::model::stored::Format;
use shardwright_store::{OsDisk, note};

use crate::harness::{
    BUCKET, Cluster, KIB, Request, UNCACHED, Values, eventually, files, refusal, shardwright,
    succeeds,
};
use crate::hashes::forge_shares;
use crate::lost_values::forge;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const BUCKETS: [&str; 2] = ["indexed", "logged"];

pub(super) async fn on_old_directories(version: impl std::fmt::Display) -> Cluster {
    with_old_directories(Cluster::formatted_sets(2, 3).await, version)
}

pub(super) fn with_old_directories(cluster: Cluster, version: impl std::fmt::Display) -> Cluster {
    cluster.take_old_directories(version);
    cluster.tune(&cluster.all(), &UNCACHED);
    cluster
}

pub(super) async fn check_old_data(client: &Client, version: u8) {
    let get = async |bucket, key: &str| client.get(bucket, key).await.unwrap().map(|it| it.bytes);
    for bucket in BUCKETS {
        for (id, len) in [0, 3].into_iter().flat_map(|id| [0, 1, 20_000].map(|len| (id, len))) {
            let key = format!("key-{id}-{len}");
            let expected = Vec::from_iter(format!("{key}\n").bytes().cycle().take(len));
            assert!(get(bucket, &key).await.unwrap() == expected, "{bucket}/{key} differs");
        }
        assert_eq!(get(bucket, "replaced").await.unwrap(), "new\n");
        assert_eq!(get(bucket, "deleted").await, None);
    }
    let lines = client.read_log(LogQuery::from(1)).await.unwrap();
    let appends = Vec::from_iter(lines.iter().filter(|line| line.op == LogOp::Append));
    assert_eq!(appends.len(), BUCKETS.len());
    for (line, bucket) in appends.into_iter().zip(BUCKETS) {
        assert_eq!(client.value_at(line.position).await.unwrap(), bucket);
        assert_eq!(client.append_once(bucket, bucket).await.unwrap(), line.position);
    }
    // The founding key and a token for each bucket; later also an admin, and a reader for each.
    assert_eq!(client.credentials().await.unwrap().len(), if version < 10 { 3 } else { 6 });
}

/// What the earlier release answered to a GET. `who` is a key's id, a token, or empty.
#[derive(Deserialize)]
struct Answer {
    who: String,
    path: String,
    status: u16,
    body: String,
}

async fn check_answers(cluster: &Cluster, version: u8, id: usize) {
    for line in
        fs::read_to_string(format!("{FIXTURES}/version-{version}/answers.jsonl")).unwrap().lines()
    {
        let Answer { who, path, status, body } = serde_json::from_str(line).unwrap();
        let request = Request::get(&format!("http://{}{path}", cluster.endpoint(id)));
        let (access_key, secret_key) = (who.clone(), format!("{who}-secret"));
        let request = match &*who {
            "" => request,
            token if token.starts_with("swt_") => {
                request.header(&format!("Authorization: Bearer {token}"))
            }
            _ => request.signed(&Config { access_key, secret_key, ..cluster.credentials() }),
        };
        let answer = request.send().await;
        assert_eq!(answer.0, status, "{path} for {who:?} at server {id}: {}", answer.1);
        if status == 200 {
            assert_eq!(answer.1, body, "{path} at server {id}");
        }
    }
}

/// Has a cluster at this release's lowest level go to its highest.
pub(super) async fn raise(cluster: &Cluster) {
    let client = cluster.client();
    assert_eq!(client.status().await.unwrap().level, Format::BASE.0);
    eventually("the raise", async || Ok(client.raise_level(Format::CURRENT.0, false).await?)).await;
    for id in cluster.running() {
        eventually("the level", async || {
            anyhow::ensure!(cluster.at(id).status().await?.nodes[id].level == Format::CURRENT.0);
            Ok(())
        })
        .await;
    }
}

/// Voter 2 lacks the second bucket, which the others have only in their Raft logs. It is sent those
/// old entries, or else a snapshot that has rows of both formats.
async fn lagging_voter_catches_up(version: u8, by_snapshot: bool) -> Cluster {
    let mut cluster = on_old_directories(version).await;
    if by_snapshot {
        cluster.tune(&cluster.all(), &[("log_keep_bytes", 1), ("checkpoint_bytes", 1)]);
        cluster.trust_disks();
        cluster.start(&cluster.all_but(&[2]));
        cluster.serving().await;
        // These take no position, and the voters drop their old entries as they make checkpoints.
        for seconds in (0..20).rev() {
            cluster.client_of(&[0, 1]).set_wait("indexed", seconds).await.unwrap();
        }
        cluster.start(&[2]);
    } else {
        cluster.start(&cluster.all());
    }
    assert_eq!(cluster.settled().await.nodes[2].incarnation, 1);
    for id in cluster.all() {
        check_answers(&cluster, version, id).await;
    }
    assert_eq!(cluster.log(2).contains("installed a snapshot"), by_snapshot);
    raise(&cluster).await;
    check_answers(&cluster, version, 2).await;
    cluster
}

#[tokio::test]
async fn a_voter_that_was_behind_at_the_upgrade_answers_as_before_once_it_has_the_old_entries() {
    let cluster = lagging_voter_catches_up(10, false).await;
    // Its rows are in another format than the others', and are equal all the same.
    cluster.compared().await;
}

#[tokio::test]
async fn a_voter_that_was_behind_at_the_upgrade_answers_as_before_once_it_has_a_snapshot() {
    lagging_voter_catches_up(10, true).await;
}

#[tokio::test]
async fn versions_locks_tags_and_quotas_of_format_11_are_all_there_and_still_bind() {
    versions_still_bind(11).await;
}

#[tokio::test]
async fn versions_locks_tags_and_quotas_of_format_12_are_all_there_and_still_bind() {
    versions_still_bind(12).await;
}

async fn versions_still_bind(version: u8) {
    let cluster = lagging_voter_catches_up(version, false).await;
    let client = cluster.client();
    for bucket in &BUCKETS.map(|bucket| format!("{bucket}-archive")) {
        assert!(client.put(bucket, "more", "").await.unwrap_err().has_code("QuotaExceeded"));
        for key in ["film", "held"] {
            let versions = client.list_all_versions(bucket, key).await.unwrap();
            let id = &versions.iter().find(|it| !it.is_marker).unwrap().version_id;
            assert_eq!(refusal(client.delete_version(bucket, key, id, true).await), 403);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_directories_of_the_first_release_with_levels_are_adopted_with_all_that_they_hold() {
    versions_are_adopted(11).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_directories_of_format_12_are_adopted_with_all_that_they_hold() {
    versions_are_adopted(12).await;
}

async fn versions_are_adopted(version: u8) {
    let cluster = directories_are_adopted(version).await;
    for bucket in &BUCKETS.map(|bucket| format!("{bucket}-archive")) {
        let mut values = Vec::new();
        for it in cluster.client().list_all_versions(bucket, "").await.unwrap() {
            if !it.is_marker {
                let object = cluster.client().get_version(bucket, &it.key, &it.version_id).await;
                values.push(object.unwrap().unwrap().bytes);
            }
        }
        assert_eq!(values, ["complying", "unlocked", "null", "held"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_directories_of_the_last_release_without_marks_are_adopted_with_all_that_they_hold() {
    directories_are_adopted(10).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_directories_of_the_previous_release_are_adopted_with_all_that_they_hold() {
    directories_are_adopted(9).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_directories_of_the_first_release_with_labels_are_adopted_with_all_that_they_hold() {
    directories_are_adopted(8).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_directories_of_the_release_without_labels_are_adopted_with_all_that_they_hold() {
    directories_are_adopted(7).await;
}

/// Version 10 has been recovered from a leader that alone had logged an overwrite of `key`. The second
/// set, which has its bytes, has been down since. So that write is applied, and still in doubt.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_that_the_previous_release_began_is_finished() {
    let mut cluster = on_old_directories("10-recovering").await;
    cluster.start(&cluster.all());
    assert!(cluster.settled().await.keeps_lost_writes);
    assert_eq!(cluster.client().get(BUCKET, "key").await.unwrap().unwrap().bytes, "doubtful");
}

async fn directories_are_adopted(version: u8) -> Cluster {
    let mut cluster = on_old_directories(version).await;
    cluster.start(&cluster.all());
    let status = cluster.settled().await;
    assert!(status.nodes.iter().all(|node| node.incarnation == 1), "a server has rejoined");
    check_old_data(&cluster.client(), version).await;
    cluster.client().create_bucket(BUCKET).await.unwrap();
    let mut values = Values::default();
    for id in cluster.all() {
        values.write_more(&cluster.client_of(&[id]), [20 * KIB]).await;
    }

    // The previous release would refuse them now, and this one repairs the old values from them.
    cluster.settled().await;
    cluster.kill(&cluster.all());
    let disk = OsDisk::open(cluster.data_dir(1)).unwrap();
    assert_eq!(note::load(&disk, cluster.owner(1), "version"), Ok(Some(Format::BASE.0)));
    drop(disk);
    cluster.wipe(&[0, 3]);
    cluster.start(&cluster.all());
    cluster.settled().await;
    raise(&cluster).await;
    cluster.kill(&[1, 4]);
    check_old_data(&cluster.client(), version).await;
    values.check(&cluster.client()).await;
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_old_value_that_is_lost_takes_its_own_bytes_and_no_others() {
    let mut cluster = with_old_directories(Cluster::formatted(1).await, "10-lost");
    cluster.start(&[0]);
    cluster.reopen(0).await;
    let (client, key) = (cluster.client(), Key { bucket: "videos".into(), key: "film".into() });
    let film = Vec::from_iter((1..).flat_map(|it| format!("{it}\n").into_bytes()).take(65 << 20));
    let mut forged = film.clone();
    forge(&mut forged);
    assert_eq!(refusal(client.mend(&key, 2, 1, forged.into()).await), 412);
    client.mend(&key, 2, 1, film.clone().into()).await.unwrap();
    assert!(client.get(&key.bucket, &key.key).await.unwrap().unwrap().bytes == film);
    assert_eq!(cluster.settled().await.lost_packs, 0);
}

/// Such a value has no hash. One of its shares is changed in a way that no checksum shows.
#[tokio::test]
async fn an_old_value_is_moved_from_the_shares_that_give_its_etag() {
    let mut cluster = on_old_directories(10).await;
    let start = "key-3-20000\n".repeat(10);
    let mut changed = 0;
    for (path, mut bytes) in files::contents(&cluster.data_dir(5).join("shares")) {
        let mut from = 0;
        while let Some(at) =
            bytes[from..].windows(start.len()).position(|it| it == start.as_bytes())
        {
            forge(&mut bytes[from + at..]);
            from = bytes.len().min(from + at + 10_000);
            changed += 1;
        }
        files::edit(&path).write_all_at(&bytes, 0).unwrap();
    }
    assert!(changed > 0);
    cluster.start(&cluster.all());
    cluster.recovered().await;

    // Nor does a restore get such bytes into one.
    let (client, key) =
        (cluster.client(), Key { bucket: "logged".into(), key: "key-0-20000".into() });
    let object = client.get(&key.bucket, &key.key).await.unwrap().unwrap();
    let (position, mut forged) = (object.info.position.unwrap(), object.bytes.to_vec());
    forge(&mut forged);
    assert_eq!(refusal(client.mend(&key, position, 1, forged.into()).await), 412);
    client.mend(&key, position, 1, object.bytes.into()).await.unwrap();

    cluster.client_of(&[0]).drain_set(1).await.unwrap();
    for mut server in cluster.release(&cluster.set(1)) {
        assert!(server.exit().await.success());
    }
    check_old_data(&cluster.client(), 10).await;
}

/// The same change, in one server's shares of a whole value and of a part.
#[tokio::test]
async fn an_old_value_is_served_only_from_the_shares_that_give_its_etag() {
    let mut cluster = on_old_directories(10).await;
    let starts = [("key-3-20000", "key-3-20000\nkey-"), ("completed", "a part of")];
    for ((key, start), set) in starts.into_iter().zip([&[3, 4, 5], &[0, 1, 2]]) {
        let is_changed = |&id: &usize| forge_shares(&cluster, id, start.as_bytes()) > 0;
        assert!(set.iter().any(is_changed), "no share has the start of {key}");
    }
    cluster.start(&cluster.all());
    cluster.recovered().await;
    for (id, bucket) in cluster.all().into_iter().flat_map(|id| BUCKETS.map(|it| (id, it))) {
        let client = cluster.client_of(&[id]);
        let get = async |key, first| {
            let span = Span::From { first, last: None };
            client.get_range(bucket, key, span).await.unwrap().unwrap().bytes
        };
        assert_eq!(get("completed", 1).await, " part of completed");
        assert!(get("key-3-20000", 12).await == "key-3-20000\n".repeat(1700)[12..20_000]);
    }
}

/// See `tests/fixtures/make-reused-name`.
#[tokio::test]
async fn a_name_that_was_reused_in_format_10_is_closed_to_its_former_owner() {
    let mut cluster = with_old_directories(Cluster::formatted(1).await, "10-reused");
    cluster.start(&[0]);
    let url = format!("http://{}/acme/private", cluster.endpoint(0));
    let status = async |who: &str| {
        let (access_key, secret_key) = (who.into(), format!("{who}-secret"));
        let key = Config { access_key, secret_key, ..cluster.credentials() };
        eventually("an answer", async || {
            tokio::net::TcpStream::connect(cluster.endpoint(0)).await?;
            let (status, text) = Request::get(&url).signed(&key).send().await;
            anyhow::ensure!(status < 500, "{text}");
            Ok(status)
        })
        .await
    };
    assert_eq!([status("former").await, status("present").await], [403, 200]);
    let run = async |words| succeeds(shardwright(words).arg(cluster.site.dir())).await;
    let said = run("status --cluster").await;
    assert!(said.contains("suspended: former;") && said.contains("at level 12"), "{said}");
    run("key confirm former --cluster").await;
    assert_eq!(status("former").await, 200);
}
