//! The whole drill of `docs/backups.md`: backups under faults, a lost first set, and a restore.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use bytes::Bytes;
use shardwright_client::{Client, Condition, Config, Metadata};

use super::backup::command;
use super::mirror::{put_with_headers, tags, write_odd_objects};
use super::{
    BUCKET, Cluster, KIB, Load, MIB, Process, Value, Values, binary, eventually, shardwright,
    succeeds,
};

/// Runs the commands of "Restoring", with the test's names in place of the example's.
async fn restore_as_documented(cluster: &Cluster, (endpoint, key): (&str, &Config)) {
    let (_, section) = include_str!("../../docs/backups.md").split_once("## Restoring").unwrap();
    let script = (section.split("```sh").nth(1).unwrap().split("```").next().unwrap())
        .replace("shardwright backup", &format!("{} backup", binary().display()))
        .replace(" --bucket acme-backup", "")
        .replace("https://s3.eu-west-1.amazonaws.com", endpoint);
    let mut shell = Command::new("sh");
    shell.args(["-ec", &script]).env("SHARDWRIGHT_CLUSTER", cluster.site.dir());
    shell.env("MIRROR_ACCESS_KEY_ID", &key.access_key).env("TOKIO_WORKER_THREADS", "2");
    shell.env("BACKUP_PASSPHRASE", "sesame");
    succeeds(shell.env("MIRROR_SECRET_ACCESS_KEY", &key.secret_key)).await;
}

/// Panics unless every key ends with the last value that was acknowledged for it.
/// The cluster must have two sets of three, which have not been started.
pub async fn drill(mut source: Cluster, destination: (&str, &Config)) {
    source.open().await;
    let mut values = back_up_under_faults(&mut source, destination).await;

    // Both sets take values, so some that the survivor knows will have lost their bytes.
    let keys = |names: &'static str| names.split(' ').map(|name| (name.to_owned(), KIB));
    values.overwrite(&source.client(), keys("overwritten deleted rewritten")).await;
    write_odd_objects(&source, "kept/").await;
    put_in_parts(&source, "kept/film").await;
    put_with_headers(&source, "headers", "1").await;
    let end = source.client().append("").await.unwrap();
    source.until(0, "voter 0 to have every write", |status| status.position >= end).await;
    source.kill(&[0]);

    // These are acknowledged and copied, and then lost with the other two voters.
    values.overwrite(&source.client(), keys("overwritten rewritten fresh")).await;
    source.client().delete(BUCKET, "deleted").await.unwrap();
    values.acknowledged("deleted", None);
    write_odd_objects(&source, "lost/").await;
    put_in_parts(&source, "lost/film").await;
    put_with_headers(&source, "headers", "2").await;
    succeeds(&mut command(&source, destination, "run")).await;
    let mut acknowledged = contents(&source.client()).await;

    source.kill(&source.running());
    source.wipe(&[1, 2]);
    run_runbook(&source, "**On one machine,** as with `cluster up`", "cluster recover").await;
    source.start(&source.all());
    source.serving().await;

    // A writer gets in before the restore.
    values.overwrite(&source.client(), keys("rewritten")).await;
    acknowledged.insert("rewritten".into(), read(&source.client(), "rewritten").await);
    restore_as_documented(&source, destination).await;
    values.check(&source.client()).await;
    let restored = contents(&source.client()).await;
    assert_eq!(Vec::from_iter(restored.keys()), Vec::from_iter(acknowledged.keys()));
    for (key, object) in acknowledged {
        assert!(restored[&key] == object, "{key:?} has {:?}, not {:?}", restored[&key].0, object.0);
    }

    // Nothing that was restored rests on the shares that are now freed, and the backups go on.
    run_runbook(&source, "**Afterwards,** in either case", "shardwright").await;
    succeeds(shardwright("cluster give-up --yes --dir").arg(source.site.dir())).await;
    values.overwrite(&source.client(), keys("overwritten deleted")).await;
    let report = succeeds(&mut command(&source, destination, "run")).await;
    assert!(report.contains("on branch 1"), "{report}");
    succeeds(&mut command(&source, destination, "verify")).await;
    values.check(&source.client()).await;
}

/// Runs those commands of a block in "The first set is lost" that have `word` in them.
async fn run_runbook(cluster: &Cluster, before_block: &str, word: &str) {
    let runbook = include_str!("../../docs/runbooks/disaster.md");
    let (_, rest) = runbook.split_once(before_block).unwrap();
    let block = rest.split("```").nth(1).unwrap();
    let lines = Vec::from_iter(block.lines().filter(|line| line.contains(word)));
    assert!(!lines.is_empty(), "the runbook has changed");
    let script = (lines.join("\n"))
        .replace("shardwright-data", cluster.site.dir().to_str().unwrap())
        .replace("shardwright ", &format!("{} ", binary().display()));
    let mut shell = Command::new("sh");
    succeeds(shell.args(["-ec", &script]).env("SHARDWRIGHT_CLUSTER", cluster.site.dir())).await;
}

/// Kills the source's leader and a running backup under load. Returns what was acknowledged.
async fn back_up_under_faults(source: &mut Cluster, destination: (&str, &Config)) -> Values {
    let log = source.site.path("backup.log");
    let backup = Process::logged(&mut command(source, destination, "run --every 1"), &log);
    eventually("the first head", async || {
        anyhow::ensure!(fs::read_to_string(&log)?.contains("head 1"));
        Ok(())
    })
    .await;
    let mut load = Load::start(source).await;
    let leader = source.leader().await;
    source.kill(&[leader]);
    load.advance(100).await;
    drop(backup);
    load.advance(50).await;
    let values = load.finish().await;
    // A write that the load gave up may still be on its way, and must not race the comparisons.
    source.kill(&source.running());
    source.start(&source.all());
    source.recovered().await;
    values
}

/// The last part is empty, which not every store can say in HTTP.
async fn put_in_parts(cluster: &Cluster, key: &str) {
    let client = cluster.client();
    let upload = client.begin_upload(BUCKET, key, Some("video/mp4".into())).await.unwrap();
    let mut parts = Vec::new();
    for (size, number) in [5 * MIB, 5 * MIB + 1, 0].into_iter().zip(1..) {
        parts.push(client.put_part(&upload, number, Value::fresh(size).bytes()).await.unwrap());
    }
    client.complete_upload(&upload, &parts, Condition::Always).await.unwrap();
}

/// An object's ETag and headers, and its bytes.
type Object = ((String, Metadata), Bytes);

async fn read(store: &Client, key: &str) -> Object {
    let (info, headers) = store.head_with_metadata(BUCKET, key).await.unwrap().unwrap();
    ((info.etag, headers), store.get(BUCKET, key).await.unwrap().unwrap().bytes)
}

async fn contents(store: &Client) -> BTreeMap<String, Object> {
    let mut objects = BTreeMap::new();
    for key in tags(store, BUCKET).await.into_keys() {
        let object = read(store, &key).await;
        objects.insert(key, object);
    }
    objects
}
