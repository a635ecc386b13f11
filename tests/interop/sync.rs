//! Tools that mirror a directory: the AWS CLI, rclone and s3cmd. Each sends a tree through one
//! server and fetches it through another, before and after the tree changes.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::aws::{configured, require, url};
use crate::harness::{BUCKET, Cluster, KIB, MIB, Request, Value, fails, succeeds};

/// The largest is over every tool's threshold for uploading in parts.
const FILES: [(&str, usize); 6] = [
    ("empty", 0),
    ("list.m3u8", 300),
    ("720p/a segment.ts", 500 * KIB),
    ("720p/é + & 100%.ts", KIB),
    ("old/one.ts", KIB),
    ("film", 17 * MIB),
];

fn tree(root: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let (mut files, mut paths) = (BTreeMap::new(), vec![root.to_owned()]);
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else {
            files.insert(path.strip_prefix(root).unwrap().into(), fs::read(&path).unwrap());
        }
    }
    files
}

/// `send` mirrors the directory `up` to the bucket `video`, and `fetch` mirrors that to `down`.
pub async fn mirror(
    cluster: &Cluster,
    send: impl AsyncFn() -> String,
    fetch: impl AsyncFn() -> String,
) {
    let (up, down) = (cluster.site.path("up"), cluster.site.path("down"));
    let write = |name, size| {
        fs::create_dir_all(up.join(name).parent().unwrap()).unwrap();
        fs::write(up.join(name), Value::fresh(size).bytes()).unwrap();
    };
    let round = async || {
        send().await;
        fetch().await;
        let (sent, fetched) = (tree(&up), tree(&down));
        assert!(sent == fetched, "{:?} came back as {:?}", sent.keys(), fetched.keys());
    };
    fs::create_dir(&down).unwrap();
    FILES.into_iter().for_each(|(name, size)| write(name, size));
    round().await;

    fs::remove_dir_all(up.join("old")).unwrap();
    write("list.m3u8", 400);
    write("720p/new.ts", 2 * KIB);
    round().await;

    let position = async || cluster.client().append(Value::fresh(1).bytes()).await.unwrap();
    let before = position().await;
    send().await;
    assert_eq!(position().await, before + 1, "an unchanged tree was sent again");
}

#[tokio::test]
async fn the_aws_cli_syncs_both_ways() {
    require("the AWS CLI", "aws", &["--version"]);
    let cluster = Cluster::new(3).await;
    let aws = async |id, arguments: &str| {
        let mut command = configured(&cluster, "aws");
        command.args(["--endpoint-url", &url(&cluster, id), "s3"]);
        succeeds(command.args(arguments.split(' '))).await
    };
    aws(0, "mb s3://video").await;
    let send = async || aws(0, "sync --delete up s3://video").await;
    mirror(&cluster, send, async || aws(1, "sync --delete s3://video down").await).await;

    let presigned = aws(1, "presign s3://video/list.m3u8").await;
    let mut curl = configured(&cluster, "curl");
    succeeds(curl.args(["--fail", "--output", "fetched", presigned.trim()])).await;
    let read = |name| fs::read(cluster.site.path(name)).unwrap();
    assert_eq!(read("fetched"), read("up/list.m3u8"));
    aws(2, "rb --force s3://video").await;
    assert_eq!(cluster.client().buckets().await.unwrap(), [BUCKET]);
}

/// An rclone command, for which the remote `it:` is one server.
pub fn rclone(cluster: &Cluster, id: usize, arguments: &str) -> Command {
    let remote = "[it]\ntype = s3\nprovider = Other\nenv_auth = true\n";
    fs::write(cluster.site.path("rclone.conf"), remote).unwrap();
    let mut command = configured(cluster, "rclone");
    command.args(["--config=rclone.conf", "--retries=1", "--s3-upload-cutoff=8M"]);
    command.args(["--s3-endpoint", &url(cluster, id)]).args(arguments.split(' '));
    command
}

/// Before it uploads, rclone sends CreateBucket with the ACL that was asked for the file.
#[tokio::test]
async fn rclone_copying_one_public_file_does_not_open_a_private_bucket() {
    require("rclone", "rclone", &["version"]);
    let cluster = Cluster::new(3).await;
    cluster.client().put(BUCKET, "secret", "private").await.unwrap();
    fs::write(cluster.site.path("poster"), "public").unwrap();
    let copy =
        |bucket| rclone(&cluster, 0, &format!("copy --s3-acl public-read poster it:{bucket}"));
    let anonymously =
        async |path: &str| Request::get(&format!("{}/{path}", url(&cluster, 0))).send().await;

    assert!(fails(&mut copy(BUCKET)).await.contains("NotImplemented"));
    assert_eq!(anonymously(&format!("{BUCKET}/secret")).await.0, 403);
    assert_eq!(anonymously(BUCKET).await.0, 403);

    assert!(fails(&mut copy("posters")).await.contains("shardwright bucket open"));
    cluster.client().open_bucket("posters", &[String::new()]).await.unwrap();
    succeeds(&mut copy("posters")).await;
    assert_eq!(anonymously("posters/poster").await, (200, "public".into()));
}

#[tokio::test]
async fn rclone_syncs_and_checks() {
    require("rclone", "rclone", &["version"]);
    let cluster = Cluster::new(3).await;
    let rclone = async |id, arguments: &str| succeeds(&mut rclone(&cluster, id, arguments)).await;
    rclone(0, "mkdir it:video").await;
    let send = async || rclone(0, "sync up it:video").await;
    mirror(&cluster, send, async || rclone(1, "sync it:video down").await).await;

    rclone(2, "check up it:video").await;
    rclone(2, "moveto it:video/list.m3u8 it:video/moved.m3u8").await;
    fs::rename(cluster.site.path("up/list.m3u8"), cluster.site.path("up/moved.m3u8")).unwrap();
    rclone(0, "check --download up it:video").await;
    rclone(2, "purge it:video").await;
    assert_eq!(cluster.client().buckets().await.unwrap(), [BUCKET]);
}

#[tokio::test]
async fn s3cmd_syncs_both_ways() {
    require("s3cmd", "s3cmd", &["--version"]);
    let cluster = Cluster::new(3).await;
    let settings = "[default]\nuse_https = False\nbucket_location = us-east-1\nencoding = UTF-8\n\
        access_key = $AWS_ACCESS_KEY_ID\nsecret_key = $AWS_SECRET_ACCESS_KEY\n";
    fs::write(cluster.site.path("s3cfg"), settings).unwrap();
    let s3cmd = async |id, arguments: &str| {
        let (mut command, host) = (configured(&cluster, "s3cmd"), cluster.endpoint(id));
        command.args(["--config=s3cfg", "--stop-on-error", "--host", host, "--host-bucket", host]);
        succeeds(command.args(arguments.split(' '))).await
    };
    s3cmd(0, "mb s3://video").await;
    let send = async || s3cmd(0, "sync --delete-removed up/ s3://video/").await;
    mirror(&cluster, send, async || s3cmd(1, "sync --delete-removed s3://video/ down/").await)
        .await;

    assert!(s3cmd(2, "info s3://video/list.m3u8").await.contains("shardwright: FULL_CONTROL"));
    s3cmd(2, "mv s3://video/list.m3u8 s3://video/moved.m3u8").await;
    assert!(s3cmd(0, "ls s3://video").await.contains("moved.m3u8"));
    s3cmd(2, "rb --recursive --force s3://video").await;
    assert_eq!(cluster.client().buckets().await.unwrap(), [BUCKET]);
}
