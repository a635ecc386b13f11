//! Clients that other people wrote: boto3, the AWS CLI and curl. They must be installed.

use std::fs;
use std::path::Path;
use std::process::Command;

use shardwright_client::Config;

use crate::harness::{
    BUCKET, Clocks, Cluster, KIB, MIB, Site, Up, Value, eventually, fails, succeeds,
};

pub fn require(what: &str, program: &str, arguments: &[&str]) {
    let works =
        Command::new(program).args(arguments).output().is_ok_and(|ran| ran.status.success());
    assert!(works, "this test needs {what}; `scripts/test install` installs it");
}

/// The path of something that `scripts/test install` puts in Cargo's target directory.
pub fn installed(name: &str) -> String {
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name(name).display().to_string();
    assert!(
        fs::exists(&path).unwrap(),
        "this test needs {path}; `scripts/test install` installs it"
    );
    path
}

/// A program that finds the cluster, and nothing of its user's own AWS settings.
pub fn configured(cluster: &Cluster, program: &str) -> Command {
    configured_at(&cluster.site, cluster.credentials(), program)
}

fn configured_at(site: &Site, credentials: Config, program: &str) -> Command {
    let config = site.path("aws-config");
    fs::write(&config, "[default]\nregion = us-east-1\ns3 =\n  signature_version = s3v4\n")
        .unwrap();
    let mut command = Command::new(program);
    for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("AWS_")) {
        command.env_remove(name);
    }
    command
        .current_dir(site.dir())
        .env("AWS_CONFIG_FILE", config)
        .env("AWS_ACCESS_KEY_ID", credentials.access_key)
        .env("AWS_SECRET_ACCESS_KEY", credentials.secret_key)
        .env("NO_PROXY", "127.0.0.1")
        .env("no_proxy", "127.0.0.1");
    command
}

pub fn url(cluster: &Cluster, id: usize) -> String {
    format!("http://{}", cluster.endpoint(id))
}

#[tokio::test]
async fn boto3_works() {
    require("boto3", "python3", &["-c", "import boto3"]);
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.open().await;
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/interop/boto3_client.py");
    let (voter, subscriber) = (url(&cluster, 0), url(&cluster, 4));
    for (writer, reader) in [(&voter, &subscriber), (&subscriber, &voter)] {
        succeeds(configured(&cluster, "python3").args([script, writer, reader])).await;
    }
}

#[tokio::test]
async fn boto3_uploads_in_parts_and_copies_through_servers_of_two_sets() {
    require("boto3", "python3", &["-c", "import boto3"]);
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.open().await;
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/interop/boto3_multipart.py");
    let urls = [0, 4, 5].map(|id| url(&cluster, id));
    succeeds(configured(&cluster, "python3").arg(script).args(urls)).await;
    assert_eq!(cluster.settled().await.live_bytes, 0);
}

#[tokio::test]
async fn boto3_configures_buckets_through_servers_of_any_set() {
    require("boto3", "python3", &["-c", "import boto3"]);
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.open().await;
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/interop/buckets_client.py");
    let urls = [3, 4, 0, 1].map(|id| url(&cluster, id));
    succeeds(configured(&cluster, "python3").arg(script).args(urls)).await;
}

#[tokio::test]
async fn the_aws_cli_uploads_and_then_downloads_with_twelve_servers_killed() {
    require("the AWS CLI", "aws", &["--version"]);
    let mut cluster = Cluster::new(25).await;
    let aws = async |cluster: &Cluster, arguments: &str| {
        let mut command = configured(cluster, "aws");
        command.args(["--endpoint-url", &url(cluster, cluster.running()[0])]);
        succeeds(command.args(arguments.split(' '))).await
    };
    let files = [("empty", 0), ("list.m3u8", 300), ("a segment.ts", 500 * KIB), ("film", 20 * MIB)];
    let files = files.map(|(name, size)| (name, Value::fresh(size).bytes()));
    let (up, down) = (cluster.site.path("up"), cluster.site.path("down"));
    fs::create_dir(&up).unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(up.join(name), bytes).unwrap());

    aws(&cluster, "s3 mb s3://video").await;
    aws(&cluster, "s3 sync up s3://video/live").await;
    assert_eq!(aws(&cluster, "s3 ls s3://video/live/").await.lines().count(), files.len());
    let doomed = cluster.leader_and_others(12).await;
    cluster.kill(&doomed);
    aws(&cluster, "s3 cp --recursive s3://video/live s3://video/kept").await;
    aws(&cluster, "s3 cp --recursive s3://video/kept down").await;
    for (name, bytes) in files {
        assert!(fs::read(down.join(name)).unwrap() == bytes, "{name} differs");
    }
    aws(&cluster, "s3 rb --force s3://video").await;
    assert_eq!(cluster.client().buckets().await.unwrap(), [BUCKET]);
}

#[tokio::test]
async fn the_aws_cli_syncs_a_changed_file_that_it_first_sent_beside_a_fast_clock() {
    require("the AWS CLI", "aws", &["--version"]);
    let mut cluster = Cluster::formatted_sets(1, 3).await;
    let clocks = Clocks::open(&mut cluster).await;
    let (client, up) = (cluster.client_of(&[1]), cluster.site.path("up"));
    let sync = async |cluster: &Cluster| {
        let mut command = configured(cluster, "aws");
        command.args(["--endpoint-url", &url(cluster, 1), "s3", "sync", "up"]);
        succeeds(command.arg(format!("s3://{BUCKET}"))).await
    };
    fs::create_dir(&up).unwrap();
    fs::write(up.join("film"), "one").unwrap();
    clocks.put_in_doubt(&mut cluster, 400 * 86_400).await;
    eventually("a put", async || Ok(client.put(BUCKET, "other", "").await?)).await;
    sync(&cluster).await;

    // The file changes before the clocks agree again, and keeps its size.
    fs::write(up.join("film"), "two").unwrap();
    clocks.set(0, 0);
    cluster.start(&[2]);
    cluster.recovered().await;
    assert!(sync(&cluster).await.contains("upload: up/film"), "the file was skipped");
    assert_eq!(sync(&cluster).await, "", "the file was sent once more");
}

#[tokio::test]
async fn curl_appends_to_the_log_and_reads_it() {
    require("curl", "curl", &["--version"]);
    let cluster = Cluster::new(3).await;
    let curl = async |route: &str, arguments: &[&str]| {
        let (mut command, keys) = (configured(&cluster, "curl"), cluster.credentials());
        command.args(["--fail-with-body", "--silent", "--aws-sigv4", "aws:amz:us-east-1:s3"]);
        command.args(["--user", &format!("{}:{}", keys.access_key, keys.secret_key)]);
        succeeds(command.arg(format!("{}/shardwright/{route}", url(&cluster, 0))).args(arguments))
            .await
    };
    assert_eq!(curl("log", &["--data-binary", "hello"]).await.trim(), r#"{"position":2}"#);
    assert_eq!(curl("log/2", &[]).await, "hello");
    assert!(curl("log?from=2", &[]).await.starts_with(r#"{"position":2,"op":"append","size":5"#));
    assert!(curl("status", &[]).await.contains(r#""position":2"#));
}

#[tokio::test]
async fn the_aws_cli_and_curl_speak_https() {
    let up = Up::new(1, "--https").await;
    let program = |name| {
        let mut command = configured_at(&up.site, up.founding_key(), name);
        let ca = up.file.ca.as_ref().unwrap();
        command.env("AWS_CA_BUNDLE", ca).env("CURL_CA_BUNDLE", ca);
        command
    };
    let (film, object) = (Value::fresh(3 * MIB).bytes(), format!("s3://{BUCKET}/film"));
    fs::write(up.site.path("film"), &film).unwrap();
    for (id, from, to) in [(0, "film", &*object), (1, &object, "copy")] {
        let url = up.url(id, "");
        succeeds(program("aws").args(["--endpoint-url", &url, "s3", "cp", from, to])).await;
    }
    assert!(fs::read(up.site.path("copy")).unwrap() == film);

    let health = up.url(2, "/shardwright/health");
    succeeds(program("curl").args(["--fail", "--tls-max", "1.2", &health])).await;
    fails(program("curl").args(["--fail", &health.replace("https", "http")])).await;
}
