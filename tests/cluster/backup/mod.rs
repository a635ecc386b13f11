//! `shardwright backup`, with another cluster as its store.

mod answers;
mod appended;
mod attempts;
mod changed_versions;
mod credentials;
mod curing;
mod earlier;
mod exact;
mod expiry;
mod faults;
mod generated;
mod generated_readers;
mod growing;
mod harmless;
mod histories;
mod keeping;
mod left_out;
mod many;
mod only;
mod pruning;
mod readers;
mod sizes;
mod staged;
mod stalled;
mod versions;
mod whole;

use std::collections::BTreeMap;
use std::process::Command;

use anyhow::ensure;
use futures::future::try_join_all;
use rustix::process::Signal;
use shardwright_client::{Expiry, LogOp, LogQuery, Mode, Position};

use crate::harness::backup::{self, PLACE, appends, assert_same_objects, empty_cluster};
use crate::harness::mirror::{put_with_headers, tags, write_every_kind, write_odd_objects};
use crate::harness::{
    BUCKET, Cluster, Load, Process, Request, eventually, fails, refusal, run, succeeds,
};
use crate::mirror::{assert_holds, put};

fn command(cluster: &Cluster, store: &Cluster, arguments: &str) -> Command {
    command_through(cluster, (store.endpoint(0), store), arguments)
}

/// The same, with the store at another address, such as a proxy's.
fn command_through(cluster: &Cluster, (to, store): (&str, &Cluster), arguments: &str) -> Command {
    backup::command(cluster, (to, &store.credentials()), arguments)
}

fn start(cluster: &Cluster, mut command: Command) -> Process {
    Process::logged(&mut command, &cluster.site.path("backup.log"))
}

async fn ok(cluster: &Cluster, store: &Cluster, arguments: &str) -> String {
    succeeds(&mut command(cluster, store, arguments)).await
}

/// All that a command prints, which must fail.
async fn refused(cluster: &Cluster, store: &Cluster, arguments: &str) -> String {
    let (status, stdout, stderr) = run(&mut command(cluster, store, arguments)).await;
    assert_eq!(status.code(), Some(1), "backup {arguments}:\n{stdout}{stderr}");
    stdout + &stderr
}

/// How a restore ends that has done all else, but has left out what the cluster may never have had.
const LEFT_OUT: &str = "were left out, although the cluster may never have had them";

/// All that a restore prints, which must end so.
async fn leaves_out(cluster: &Cluster, store: &Cluster, arguments: &str) -> String {
    let report = refused(cluster, store, arguments).await;
    assert!(report.contains(LEFT_OUT), "{report}");
    report
}

/// Runs a restore, which must succeed, or else end so if it `may_leave_out`.
async fn finishes(
    cluster: &Cluster,
    store: &Cluster,
    arguments: &str,
    may_leave_out: bool,
) -> String {
    let (status, stdout, stderr) = run(&mut command(cluster, store, arguments)).await;
    let has_left_out = status.code() == Some(1) && stderr.contains(LEFT_OUT);
    // A key whose tags are in doubt keeps its value.
    let has_cause =
        [" may have been ", " is left out", " another value"].iter().any(|it| stdout.contains(it));
    assert!(has_cause || !has_left_out, "{arguments}:\n{stdout}{stderr}");
    assert!(status.success() || may_leave_out && has_left_out, "{arguments}:\n{stdout}{stderr}");
    stdout + &stderr
}

/// The number, the branch and the position of each head.
async fn heads(store: &Cluster) -> Vec<(u64, u64, Position)> {
    let listed = ok(store, store, "list").await;
    let head = |line: &str| {
        let mut numbers = line.split_whitespace().map(|word| word.parse().unwrap());
        [(); 3].map(|()| numbers.next().unwrap()).into()
    };
    listed.lines().skip(1).map(head).collect()
}

/// The names of the backup's objects that start so.
async fn objects(store: &Cluster, prefix: &str) -> Vec<String> {
    let listed = store.client().list_all(PLACE, prefix).await.unwrap_or_default();
    listed.into_iter().map(|listed| listed.key).collect()
}

async fn signed(cluster: &Cluster, request: impl FnOnce(&str) -> Request) -> (u16, String) {
    request(&format!("http://{}", cluster.endpoint(0))).signed(&cluster.credentials()).send().await
}

/// The ETag of each key at a position, according to the log.
async fn tags_at(cluster: &Cluster, position: Position) -> BTreeMap<String, String> {
    let query = LogQuery { limit: Some(position as usize), ..LogQuery::from(1) };
    let mut tags = BTreeMap::new();
    for line in cluster.client().read_log(query).await.unwrap() {
        match line.op {
            LogOp::Put => tags.insert(line.key.unwrap(), line.etag.unwrap()),
            LogOp::Delete => tags.remove(&line.key.unwrap()),
            _ => None,
        };
    }
    tags
}

/// Writes two objects with checksums, of which one has parts.
async fn put_with_checksums(cluster: &Cluster) {
    let crc = "x-amz-checksum-crc32: y/Q5Jg==";
    let send = async |method, target: &str, header: &str, body: String| {
        let request = |at: &str| Request::new(method, &format!("{at}/{BUCKET}/{target}"));
        let (status, answer) = signed(cluster, |at| request(at).header(header).chunked(body)).await;
        assert_eq!(status, 200, "{answer}");
        answer
    };
    send("PUT", "summed", crc, "123456789".into()).await;
    let begun =
        send("POST", "summed-parts?uploads", "x-amz-checksum-algorithm: CRC32", "".into()).await;
    let id = begun.split("<UploadId>").nth(1).unwrap().split('<').next().unwrap();
    send("PUT", &format!("summed-parts?partNumber=1&uploadId={id}"), crc, "123456789".into()).await;
    let parts = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ChecksumCRC32>y/Q5Jg==\
        </ChecksumCRC32><ETag>25f9e794323b453885f5181f1b624d0b</ETag></Part></CompleteMultipartUpload>";
    send("POST", &format!("summed-parts?uploadId={id}"), "content-type: text/xml", parts.into())
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_cluster_gets_every_object_append_and_setting_and_nothing_is_overwritten() {
    let (source, store, new) =
        (Cluster::new(3).await, Cluster::new(1).await, empty_cluster().await);
    let client = source.client();
    let trimmed = client.append("trimmed").await.unwrap();
    client.append("first").await.unwrap();
    write_every_kind(&source, "").await;
    put(&source, "deleted", "old").await;
    client.create_bucket("doomed").await.unwrap();
    ok(&source, &store, "run").await;

    write_odd_objects(&source, "odd/").await;
    put_with_checksums(&source).await;
    put_with_headers(&source, "headers", "2").await;
    client.delete(BUCKET, "deleted").await.unwrap();
    client.delete_bucket("doomed").await.unwrap();
    client.create_bucket("empty").await.unwrap();
    client.trim(trimmed + 1).await.unwrap();
    // These fill more than one page of a snapshot's listing.
    for _ in 0..11 {
        try_join_all((0..100).map(|number| client.append(number.to_string()))).await.unwrap();
    }
    client.open_bucket(BUCKET, &["odd/".into()]).await.unwrap();
    client.set_expiries(BUCKET, &[Expiry { prefix: "a/".into(), after_s: 9999 }]).await.unwrap();
    client.set_wait("empty", 7).await.unwrap();
    for mode in [Mode::Streamed(true), Mode::Wait(Some(2))] {
        client.set_mode("empty", "live/", mode).await.unwrap();
    }
    assert!(ok(&source, &store, "run").await.contains("copied 1110 values"));
    assert!(ok(&source, &store, "run").await.contains("nothing has changed"));
    assert!(objects(&store, "data/").await.len() < 30, "small values are not batched");
    ok(&source, &store, "verify").await;

    ok(&new, &store, "restore").await;
    assert_same_objects(&source, &new).await;
    assert!(appends(&new.client(), trimmed + 1).await == appends(&client, trimmed + 1).await);
    let from_start = LogQuery { appends_only: true, ..LogQuery::from(1) };
    assert_eq!(refusal(new.client().read_log(from_start).await), 410);
    let settings = ["policy", "lifecycle"].map(|it| format!("{BUCKET}?{it}"));
    let sums = ["summed", "summed-parts"].map(|it| format!("{BUCKET}/{it}?attributes"));
    for target in [&settings[..], &sums, &["empty?wait".into(), "empty?modes".into()]].concat() {
        let get = |at: &str| match Request::get(&format!("{at}/{target}")) {
            get if sums.contains(&target) => get.header("x-amz-object-attributes: Checksum"),
            get => get,
        };
        assert_eq!(signed(&new, get).await, (200, signed(&source, get).await.1), "{target}");
    }
    assert!(ok(&new, &store, "restore").await.contains("wrote 0 values"));

    // The new cluster has all of the head, so its own heads are on the same branch.
    ok(&new, &store, "run").await;
    assert!(matches!(heads(&store).await[..], [(1, 1, _), (2, 1, _), (3, 1, _)]));
    let lines = store.client().read_log(LogQuery::from(1)).await.unwrap();
    let writes = lines.iter().filter(|line| line.key.is_some());
    assert_eq!(writes.count(), objects(&store, "").await.len(), "a name was written twice");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_head_is_a_snapshot_although_two_runs_race_under_load_and_the_leader_dies() {
    let (mut source, store) = (Cluster::new(3).await, Cluster::new(1).await);
    let mut load = Load::start(&source).await;
    let mut runs = [(); 2].map(|()| start(&source, command(&source, &store, "run --every 1")));
    let await_heads = async |more| {
        let goal = objects(&store, "heads/").await.len() + more;
        eventually("more heads", async || {
            ensure!(objects(&store, "heads/").await.len() >= goal);
            Ok(())
        })
        .await
    };
    await_heads(3).await;
    let leader = source.leader().await;
    source.kill(&[leader]);
    load.advance(50).await;
    await_heads(2).await;
    let values = load.finish().await;
    for run in &mut runs {
        assert!(run.stop(Signal::TERM).await.success());
    }
    ok(&source, &store, "run").await;
    ok(&source, &store, "verify").await;

    let new = empty_cluster().await;
    let names = objects(&store, "heads/").await;
    for name in names.iter().step_by(names.len().div_ceil(6)) {
        let name = name.strip_prefix("heads/").unwrap();
        let [branch, position]: [u64; 2] =
            [1, 2].map(|at| name.split('-').nth(at).unwrap().parse().unwrap());
        ok(&new, &store, &format!("restore --head {name} --overwrite --delete-extra")).await;
        assert_eq!(branch, 1);
        assert_eq!(tags(&new.client(), BUCKET).await, tags_at(&source, position).await, "{name}");
    }
    ok(&new, &store, "restore --overwrite --delete-extra").await;
    values.check(&new.client()).await;
}

#[tokio::test]
async fn after_a_gap_in_the_log_only_what_is_new_is_copied_and_the_branch_goes_on() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "same changed deleted", "old").await;
    ok(&source, &store, "run").await;
    put(&source, "changed fresh", "new").await;
    source.client().delete(BUCKET, "deleted").await.unwrap();
    source.client().trim(u64::MAX).await.unwrap();
    let report = ok(&source, &store, "run").await;
    assert!(report.contains("on branch 1") && report.contains("copied 2 values"), "{report}");
    ok(&new, &store, "restore").await;
    assert_holds(&new, "same=old changed=new fresh=new deleted").await;
}

#[tokio::test]
async fn a_mistaken_command_changes_nothing_and_says_why() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "key", "value").await;
    assert!(refused(&source, &source, "run").await.contains("the cluster itself"));
    let elsewhere = format!("restore --bucket {BUCKET}/prefix");
    assert!(refused(&new, &store, &elsewhere).await.contains("there is no backup"));
    ok(&source, &store, "run").await;
    assert!(refused(&new, &store, "run").await.contains("`backup restore`"));
    assert!(refused(&new, &store, "restore --head 9").await.contains("no head 9"));
    fails(&mut command(&source, &store, "prune --keep 0")).await;
    assert_eq!((heads(&store).await.len(), new.client().log_end().await.unwrap()), (1, 0));
}

#[tokio::test]
async fn a_restore_into_the_store_itself_does_not_delete_the_backup() {
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "value").await;
    ok(&source, &store, "run").await;
    let complaint = refused(&store, &store, "restore --overwrite --delete-extra").await;
    assert!(complaint.contains("the backup itself"), "{complaint}");
    ok(&store, &store, "restore --keep").await;
    assert_holds(&store, "key=value").await;
    ok(&store, &store, "verify").await;
}

#[tokio::test]
async fn a_head_that_vanishes_with_its_receipt_is_not_passed_over_in_silence() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    for value in ["old", "new"] {
        put(&source, "key", value).await;
        ok(&source, &store, "run").await;
    }
    let warns = async |arguments| {
        let (status, _, stderr) = run(&mut command(&new, &store, arguments)).await;
        assert!(status.success(), "{stderr}");
        stderr.contains("was begun")
    };
    assert!(!warns("verify").await);
    for folder in ["heads/", "spares/", "receipts/"] {
        let newest = objects(&store, folder).await.pop().unwrap();
        store.client().delete(PLACE, &newest).await.unwrap();
    }
    assert!(warns("verify").await);
    assert!(refused(&new, &store, "restore").await.contains("was begun"));
    ok(&new, &store, "restore --head 1").await;
    assert_holds(&new, "key=old").await;
}
