//! The mirror, fills and backups with MinIO and SeaweedFS, whose listings and names differ from ours.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::ensure;
use futures::{StreamExt, stream};
use shardwright_client::{Client, Config};

use crate::harness::backup::{self, assert_same_objects, empty_cluster};
use crate::harness::mirror::{self, tags};
use crate::harness::{
    BUCKET, Cluster, PATIENCE, Process, Site, eventually, expect_failure, fails, succeeds,
};

struct Other {
    client: Client,
    endpoint: String,
    key: Config,
    _process: Process,
}

impl Other {
    /// The site must be that of a cluster of one server.
    async fn minio(site: &Site) -> Other {
        let (mut minio, port) = (program("minio"), site.more_ports(2, 1));
        minio.args(["server", "--address", &format!("127.0.0.1:{port}"), "data"]);
        minio.env("MINIO_ROOT_USER", "admin").env("MINIO_ROOT_PASSWORD", "password");
        minio.env("MINIO_BROWSER", "off").env("MINIO_UPDATE", "off");
        Other::start(site, minio, port).await
    }

    async fn seaweed(site: &Site) -> Other {
        let (mut weed, first) = (program("weed"), site.more_ports(2, 8));
        let options = "-logtostderr server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -s3 \
            -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=100 \
            -s3.port.iceberg=0 -filer.localSocket=filer.sock -s3.localSocket=s3.sock";
        weed.args(options.split_whitespace());
        for (part, port) in ["s3", "master", "volume", "filer"].iter().zip((first..).step_by(2)) {
            weed.args([format!("-{part}.port={port}"), format!("-{part}.port.grpc={}", port + 1)]);
        }
        weed.env("AWS_ACCESS_KEY_ID", "admin").env("AWS_SECRET_ACCESS_KEY", "password");
        Other::start(site, weed, first).await
    }

    async fn start(site: &Site, mut command: Command, port: u16) -> Other {
        let dir = site.path("other");
        fs::create_dir(&dir).unwrap();
        let process =
            Process::logged(command.current_dir(&dir).env("HOME", &dir), &site.path("other.log"));
        let endpoint = format!("http://127.0.0.1:{port}");
        let key = Config::new("admin", "password").with_timeout(PATIENCE);
        let client = Client::new(&[&endpoint], &key).unwrap();
        eventually("the store to serve", async || Ok(client.buckets().await?)).await;
        client.create_bucket(BUCKET).await.unwrap();
        Other { client, endpoint, key, _process: process }
    }

    fn mirror(&self, cluster: &Cluster, options: &str) -> Command {
        mirror::command(
            cluster,
            (&self.endpoint, &self.key),
            &format!("{BUCKET} --parallel 8 {options}"),
        )
    }
}

fn program(name: &str) -> Command {
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join("../stores/bin").join(name);
    assert!(path.exists(), "{name} is missing: run `scripts/test install`");
    Command::new(path)
}

async fn text(store: &Client, bucket: &str, key: &str) -> String {
    String::from_utf8(store.get(bucket, key).await.unwrap().expect(key).bytes.into()).unwrap()
}

async fn resumes_and_keeps_keys_apart(source: &Cluster, other: Other) {
    let (client, copy) = (source.client(), &other.client);
    copy.create_bucket("bank").await.unwrap();
    copy.put("bank", "a", "second").await.unwrap();
    for value in ["first", "second"] {
        for key in ["a", "d/e"] {
            client.put(BUCKET, key, value).await.unwrap();
        }
        succeeds(&mut other.mirror(source, "--once")).await;
    }
    let strays = ["/a", "d//e", "d/./e", "d\\e", "d/../a", "d/../../bank/a"];
    for key in strays {
        client.put(BUCKET, key, "stray").await.unwrap();
    }
    let said = fails(&mut other.mirror(source, "--once")).await;
    for key in strays {
        assert!(said.contains(&format!("cannot copy {key:?}")), "{said}");
        client.delete(BUCKET, key).await.unwrap();
    }
    succeeds(&mut other.mirror(source, "--once")).await;
    for (bucket, key) in [(BUCKET, "a"), (BUCKET, "d/e"), ("bank", "a")] {
        assert_eq!(text(copy, bucket, key).await, "second");
    }

    let (new, store) = (empty_cluster().await, (other.endpoint.as_str(), &other.key));
    for (cluster, verb) in [(source, "run"), (source, "verify"), (&new, "restore")] {
        succeeds(&mut backup::command(cluster, store, verb)).await;
    }
    assert_same_objects(source, &new).await;
}

#[tokio::test]
async fn minio_takes_a_backup_and_a_mirror_that_resumes_and_keeps_keys_apart() {
    let source = Cluster::new(1).await;
    resumes_and_keeps_keys_apart(&source, Other::minio(&source.site).await).await;
}

#[tokio::test]
async fn seaweedfs_takes_a_backup_and_a_mirror_that_resumes_and_keeps_keys_apart() {
    let source = Cluster::new(1).await;
    resumes_and_keeps_keys_apart(&source, Other::seaweed(&source.site).await).await;
}

#[tokio::test]
async fn a_listing_by_directories_hides_no_key_from_a_fill_or_a_new_mirror() {
    let cluster = Cluster::new(1).await;
    let other = &Other::seaweed(&cluster.site).await;
    let keys = (0..1050).map(|n| format!("ch1/{n}")).chain(["ch1-hd/0".into(), "ch1.m3u8".into()]);
    // The first write to a bucket makes its volumes, and others beside it may get 500.
    eventually("a volume", async || Ok(other.client.put(BUCKET, "ch1/0", "newer").await?)).await;
    let put = async |key: String| _ = other.client.put(BUCKET, &key, "newer").await.unwrap();
    stream::iter(keys).for_each_concurrent(8, put).await;
    succeeds(&mut other.mirror(&cluster, "--fill")).await;
    assert_eq!(tags(&cluster.client(), BUCKET).await.len(), 1052);

    cluster.client().put(BUCKET, "ch1.m3u8", "older").await.unwrap();
    assert!(fails(&mut other.mirror(&cluster, "--once")).await.contains("\"ch1.m3u8\""));
    assert_eq!(text(&other.client, BUCKET, "ch1.m3u8").await, "newer");
}

#[tokio::test]
async fn keys_that_minio_does_not_list_are_filled_in_or_named() {
    let (source, new) = (Cluster::new(1).await, empty_cluster().await);
    let other = Other::minio(&source.site).await;
    for key in ["show", "show/1"] {
        source.client().put(BUCKET, key, "value").await.unwrap();
        let outcome = other.mirror(&source, "--once").output().unwrap();
        if !outcome.status.success() {
            return assert!(String::from_utf8_lossy(&outcome.stderr).contains("\"show/1\""));
        }
    }
    succeeds(&mut other.mirror(&new, "--fill")).await;
    let keys = tags(&new.client(), BUCKET).await;
    let verdict = || {
        ensure!(keys.contains_key("show/1"), "the fill has left out show/1");
        Ok(())
    };
    expect_failure("fill-misses-keys-that-minio-hides", "has left out", verdict());
}
