//! `put` and `get` beside faults, signals and odd files.

use std::convert::identity;
use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use anyhow::ensure;
use futures::future::join_all;
use rustix::process::Signal;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

use super::client;
use crate::harness::{BUCKET, Cluster, MIB, Process, Request, Value, eventually, fails, succeeds};
use crate::mirror::proxy::withholding;

/// The same command, once a shell has run `before`.
fn after(before: &str, command: &Command) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("{before}; exec \"$@\""), "sh"]).arg(command.get_program());
    shell.args(command.get_args()).current_dir(command.get_current_dir().unwrap());
    shell.env("SHARDWRIGHT_CLUSTER", ".");
    shell
}

/// A command meets two frozen servers in a row one time in seven.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_get_finds_a_server_beside_frozen_ones() {
    let mut cluster = Cluster::new(7).await;
    cluster.client().put(BUCKET, "film", "frames").await.unwrap();
    cluster.pause(&[4, 5, 6]);
    cluster.serving().await;
    let get = async |_| succeeds(&mut client(&cluster, &format!("get {BUCKET}/film"))).await;
    assert_eq!(join_all((0..40).map(get)).await, ["frames"; 40]);
}

#[tokio::test]
async fn a_key_that_its_bucket_waits_long_for_is_said_not_to_exist() {
    let cluster = Cluster::new(1).await;
    cluster.client().set_wait(BUCKET, 300).await.unwrap();
    let said = fails(&mut client(&cluster, &format!("get {BUCKET}/film"))).await;
    assert!(said.contains("does not exist"), "{said}");
}

#[tokio::test]
async fn a_get_resumes_although_its_version_has_been_locked_meanwhile() {
    let cluster = &Cluster::new(1).await;
    let create = Request::new("PUT", &format!("http://{}/vault", cluster.endpoint(0)));
    let create = create.header("x-amz-bucket-object-lock-enabled: true");
    assert_eq!(create.signed(&cluster.credentials()).send().await.0, 200);
    let id = cluster.client().put("vault", "film", "frames").await.unwrap().version_id.unwrap();
    let (proxy, mut withheld) = withholding(cluster, "GET /vault/film".into(), identity).await;
    let mut get = client(cluster, &format!("get vault/film --endpoints {proxy}"));
    let cut_short = async {
        let read = withheld.recv().await.unwrap();
        let mut answer = read.request.send(cluster.endpoint(0)).await;
        cluster.client().set_legal_hold("vault", "film", &id, true).await.unwrap();
        answer.truncate(answer.len() - 3);
        read.answer.send(answer).unwrap();
    };
    assert_eq!(tokio::join!(succeeds(&mut get), cut_short).0, "frames");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_interrupted_put_leaves_no_upload() {
    let cluster = &Cluster::new(1).await;
    File::create(cluster.site.path("film")).unwrap().set_len(64 << 30).unwrap();
    let mut put = Process::spawn(&mut client(cluster, &format!("put {BUCKET}/film film")));
    let has_upload = async || {
        let list = Request::get(&format!("http://{}/{BUCKET}?uploads", cluster.endpoint(0)));
        let (status, text) = list.signed(&cluster.credentials()).send().await;
        ensure!(status == 200, "{text}");
        Ok(text.contains("<Upload>"))
    };
    eventually("the upload", async || {
        ensure!(has_upload().await?);
        Ok(())
    })
    .await;
    assert_eq!(put.stop(Signal::TERM).await.signal(), Some(Signal::TERM.as_raw()));
    assert!(!eventually("a listing", has_upload).await);
}

#[tokio::test]
async fn an_interrupted_get_leaves_no_file() {
    let cluster = &Cluster::new(1).await;
    let dir = cluster.site.path("downloads");
    fs::create_dir(&dir).unwrap();
    let stalling = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let get = format!("get b/film downloads/film --endpoints {}", stalling.local_addr().unwrap());
    let mut get = Process::spawn(&mut client(cluster, &get));
    let (mut connection, _) = stalling.accept().await.unwrap();
    connection.peek(&mut [0]).await.unwrap();
    let half = b"HTTP/1.1 200 OK\r\netag: \"1\"\r\ncontent-length: 6\r\n\r\nfra";
    connection.write_all(half).await.unwrap();
    eventually("the partial file", async || {
        ensure!(fs::read_dir(&dir)?.count() == 1);
        Ok(())
    })
    .await;
    assert_eq!(get.stop(Signal::TERM).await.signal(), Some(Signal::TERM.as_raw()));
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
}

#[tokio::test]
async fn get_keeps_a_files_mode_appends_where_it_is_told_to_and_names_a_file_that_it_cannot_write()
{
    let cluster = &Cluster::new(1).await;
    cluster.client().put(BUCKET, "film", "frames").await.unwrap();
    cluster.client().put(BUCKET, "empty", "").await.unwrap();
    cluster.client().put(BUCKET, "large", Value::fresh(MIB).bytes()).await.unwrap();
    let (file, get) =
        (cluster.site.path("file"), |rest| client(cluster, &format!("get {BUCKET}/{rest}")));
    fs::write(&file, "old").unwrap();
    fs::set_permissions(&file, fs::Permissions::from_mode(0o664)).unwrap();
    succeeds(&mut after("umask 077", &get("film file"))).await;
    assert_eq!(file.metadata().unwrap().mode() & 0o777, 0o664);

    succeeds(&mut after("exec >> file", &get("film /dev/stdout"))).await;
    let said = fails(&mut after("trap '' XFSZ; ulimit -f 16", &get("large file"))).await;
    assert!(said.contains("cannot write file"), "{said}");
    assert_eq!(fs::read_to_string(&file).unwrap(), "framesframes");
    assert_eq!(succeeds(&mut get("empty --range -5")).await, "");
}

#[tokio::test]
async fn a_file_that_cannot_be_read_to_its_end_is_no_servers_fault() {
    let cluster = &Cluster::new(1).await;
    let path = cluster.site.path("film");
    fs::write(&path, Value::fresh(MIB).bytes()).unwrap();
    let payload = shardwright_client::Payload::file(File::open(&path).unwrap()).unwrap();
    fs::write(&path, "").unwrap();
    let error = cluster.client().put(BUCKET, "film", payload).await.unwrap_err();
    assert!(!error.may_have_happened() && error.to_string().contains("cannot read"), "{error}");
}
