//! The mirror, fills and backups with MinIO and SeaweedFS, whose listings and names differ from ours.

use std::fs;
use std::process::Command;

use futures::{StreamExt, stream};
use md5::{Digest, Md5};
use shardwright_api::Versioning;
use shardwright_client::{Client, Condition, Config, Payload};

use crate::aws::installed;
use crate::harness::backup::{self, assert_same_objects, empty_cluster};
use crate::harness::mirror::{self, tags};
use crate::harness::{BUCKET, Cluster, PATIENCE, Process, Site, eventually, fails, succeeds};

pub struct Other {
    pub client: Client,
    pub endpoint: String,
    pub key: Config,
    writers: usize,
    _processes: Vec<Process>,
}

impl Other {
    /// The site must be that of a cluster of one server.
    pub async fn minio(site: &Site) -> Other {
        let (mut minio, port) = (program("minio"), site.more_ports(2, 1));
        minio.args(["server", "--address", &format!("127.0.0.1:{port}"), "data"]);
        minio.env("MINIO_ROOT_USER", "admin").env("MINIO_ROOT_PASSWORD", "password");
        minio.env("MINIO_BROWSER", "off").env("MINIO_UPDATE", "off");
        minio.env("MINIO_CALLHOME_ENABLE", "off");
        Other::start(site, vec![minio], port).await
    }

    /// As one process, its parts would talk through sockets in `/tmp`, which other tests share.
    async fn seaweed(site: &Site) -> Other {
        let first = site.more_ports(2, 8);
        let address =
            |part: u16| format!("127.0.0.1:{}.{}", first + 2 * part, first + 2 * part + 1);
        let parts = [
            "master -mdir=. -peers=none -telemetry=false -volumeSizeLimitMB=64".to_owned(),
            format!("volume -dir=. -max=100 -minFreeSpace=0 -master={}", address(0)),
            format!("filer -localSocket=filer.sock -master={}", address(0)),
            format!("s3 -localSocket=s3.sock -port.iceberg=0 -filer={}", address(2)),
        ];
        let commands = parts.iter().zip((first..).step_by(2)).map(|(part, port)| {
            let mut weed = program("weed");
            weed.arg("-logtostderr").args(part.split_whitespace());
            weed.arg("-ip.bind=127.0.0.1")
                .args((!part.starts_with("s3")).then_some("-ip=127.0.0.1"));
            weed.args([format!("-port={port}"), format!("-port.grpc={}", port + 1)]);
            weed.env("AWS_ACCESS_KEY_ID", "admin").env("AWS_SECRET_ACCESS_KEY", "password");
            weed
        });
        // It answers some concurrent writes with 500, and the mirror waits 30 s after each.
        Other { writers: 1, ..Other::start(site, commands.collect(), first + 6).await }
    }

    async fn start(site: &Site, commands: Vec<Command>, port: u16) -> Other {
        let dir = site.path("other");
        fs::create_dir(&dir).unwrap();
        let start = |(n, mut command): (usize, Command)| {
            let log = site.path(&format!("other-{n}.log"));
            Process::logged(command.current_dir(&dir).env("HOME", &dir), &log)
        };
        let processes = commands.into_iter().enumerate().map(start).collect();
        let endpoint = format!("http://127.0.0.1:{port}");
        let key = Config::new("admin", "password").with_timeout(PATIENCE);
        let client = Client::new(&[&endpoint], &key).unwrap();
        eventually("the store to serve", async || Ok(client.buckets().await?)).await;
        // SeaweedFS answers before it has a volume to write to.
        eventually("a bucket", async || Ok(client.create_bucket(BUCKET).await?)).await;
        eventually("a write", async || Ok(client.put(BUCKET, "first", "value").await?)).await;
        client.delete(BUCKET, "first").await.unwrap();
        Other { client, endpoint, key, writers: 8, _processes: processes }
    }

    fn mirror(&self, cluster: &Cluster, options: &str) -> Command {
        mirror::command(
            cluster,
            (&self.endpoint, &self.key),
            &format!("{BUCKET} --parallel {} {options}", self.writers),
        )
    }
}

fn program(name: &str) -> Command {
    Command::new(installed(&format!("stores/bin/{name}")))
}

async fn text(store: &Client, bucket: &str, key: &str) -> String {
    String::from_utf8(store.get(bucket, key).await.unwrap().expect(key).bytes.into()).unwrap()
}

async fn resumes_and_keeps_keys_apart(source: &Cluster, other: Other, keeps_backslash: bool) {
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
        match keeps_backslash && key.contains('\\') {
            true => assert_eq!(text(copy, BUCKET, key).await, "stray"),
            false => assert!(said.contains(&format!("cannot copy {key:?}")), "{said}"),
        }
        client.delete(BUCKET, key).await.unwrap();
    }
    succeeds(&mut other.mirror(source, "--once")).await;
    for (bucket, key) in [(BUCKET, "a"), (BUCKET, "d/e"), ("bank", "a")] {
        assert_eq!(text(copy, bucket, key).await, "second");
    }
    assert_eq!(tags(copy, BUCKET).await, tags(&client, BUCKET).await);

    fs::remove_dir_all(source.site.path("mirror")).unwrap();
    assert!(fails(&mut other.mirror(source, "--fill")).await.contains("a copy of this one"));

    let (new, store) = (empty_cluster().await, (other.endpoint.as_str(), &other.key));
    for (cluster, verb) in [(source, "run"), (source, "verify"), (&new, "restore")] {
        succeeds(&mut backup::command(cluster, store, verb)).await;
    }
    assert_same_objects(source, &new).await;
}

#[tokio::test]
async fn minio_takes_a_backup_and_a_mirror_that_resumes_and_keeps_keys_apart() {
    let source = Cluster::new(1).await;
    resumes_and_keeps_keys_apart(&source, Other::minio(&source.site).await, true).await;
}

#[tokio::test]
async fn seaweedfs_takes_a_backup_and_a_mirror_that_resumes_and_keeps_keys_apart() {
    let source = Cluster::new(1).await;
    resumes_and_keeps_keys_apart(&source, Other::seaweed(&source.site).await, false).await;
}

#[tokio::test]
async fn a_listing_by_directories_hides_no_key_from_a_fill_or_a_new_mirror() {
    let cluster = Cluster::new(1).await;
    let other = &Other::seaweed(&cluster.site).await;
    let keys = (0..1050).map(|n| format!("ch1/{n}")).chain(["ch1-hd/0".into(), "ch1.m3u8".into()]);
    let put = async |key: String| {
        eventually("a write", async || Ok(other.client.put(BUCKET, &key, "newer").await?)).await;
    };
    stream::iter(keys).for_each_concurrent(8, put).await;
    succeeds(&mut other.mirror(&cluster, "--fill")).await;
    assert_eq!(tags(&cluster.client(), BUCKET).await.len(), 1052);

    cluster.client().put(BUCKET, "ch1.m3u8", "older").await.unwrap();
    assert!(fails(&mut other.mirror(&cluster, "--once")).await.contains("\"ch1.m3u8\""));
    assert_eq!(text(&other.client, BUCKET, "ch1.m3u8").await, "newer");

    cluster.client().delete(BUCKET, "ch1-hd/0").await.unwrap();
    cluster.client().trim(u64::MAX).await.unwrap();
    succeeds(&mut other.mirror(&cluster, "--once --overwrite --delete-extra")).await;
    assert_eq!(tags(&other.client, BUCKET).await, tags(&cluster.client(), BUCKET).await);
}

/// Of each pair, the store cannot hold the second key, or not beside the first.
async fn is_complete_only_if_a_fill_finds_all(source: &Cluster, other: Other, pairs: &[[&str; 2]]) {
    let client = source.client();
    for [first, _] in pairs {
        client.put(BUCKET, first, "first").await.unwrap();
    }
    succeeds(&mut other.mirror(source, "--once")).await;
    let firsts = tags(&client, BUCKET).await;
    for [_, second] in pairs {
        client.put(BUCKET, second, "second").await.unwrap();
    }
    let said = fails(&mut other.mirror(source, "--once")).await;
    assert_eq!(tags(&other.client, BUCKET).await, firsts);
    for [_, second] in pairs {
        assert!(said.contains(&format!("cannot copy {second:?}")), "{said}");
    }
    for key in pairs[1..].iter().map(|[_, second]| second).chain([&pairs[0][0]]) {
        client.delete(BUCKET, key).await.unwrap();
    }
    succeeds(&mut other.mirror(source, "--once")).await;
    let new = empty_cluster().await;
    succeeds(&mut other.mirror(&new, "--fill")).await;
    assert_eq!(tags(&new.client(), BUCKET).await, tags(&client, BUCKET).await);
}

#[tokio::test]
async fn no_key_is_sent_that_minio_would_hide_or_that_would_hide_others() {
    let source = Cluster::new(1).await;
    let pairs =
        [["show", "show/1"], ["film/a/1", "film"], ["d/e", "d/e/f/g"], ["a/", "a__XLDIR__"]];
    is_complete_only_if_a_fill_finds_all(&source, Other::minio(&source.site).await, &pairs).await;
}

#[tokio::test]
async fn no_key_is_sent_that_seaweedfs_would_hide_or_that_would_spoil_others() {
    let source = Cluster::new(1).await;
    let pairs = [
        ["show", "show/1"],
        ["film/a/1", "film"],
        ["a", "a/"],
        ["d/d", "d/"],
        ["b", ".uploads/b"],
        ["c", "c.versions/1"],
        ["e", ".uploads"],
    ];
    is_complete_only_if_a_fill_finds_all(&source, Other::seaweed(&source.site).await, &pairs).await;
}

async fn put_with_header(client: &Client, key: &str, (name, text): (&str, &str)) {
    let headers = serde_json::from_value(serde_json::json!({ name: [text] })).unwrap();
    let value = (Payload::from(""), Md5::digest("").into());
    client.put_with_metadata(BUCKET, key, value, &headers, Condition::Always).await.unwrap();
}

#[tokio::test]
async fn a_copy_in_seaweedfs_is_complete_only_if_it_has_the_same_headers() {
    let source = Cluster::new(1).await;
    let (client, other) = (source.client(), Other::seaweed(&source.site).await);
    let put = async |key, header| put_with_header(&client, key, header).await;
    put("bare/", ("content-type", "application/x-directory")).await;
    put("folder/", ("x-amz-meta-mode", "493")).await;
    let said = fails(&mut other.mirror(&source, "--once")).await;
    assert!(said.contains("cannot copy \"folder/\"") && !said.contains("bare/"), "{said}");

    client.delete(BUCKET, "folder/").await.unwrap();
    let plain = "application/octet-stream";
    for key in ["a.html", "b", "c.unheardof"] {
        client.put(BUCKET, key, "<html>").await.unwrap();
    }
    let upload = client.begin_upload(BUCKET, "d.html", None).await.unwrap();
    let part = client.put_part(&upload, 1, "<html>").await.unwrap();
    client.complete_upload(&upload, &[part], Condition::Always).await.unwrap();
    // A new mirror finds no difference.
    for _ in 0..2 {
        succeeds(&mut other.mirror(&source, "--once")).await;
        fs::remove_dir_all(source.site.path("mirror")).unwrap();
    }
    let new = empty_cluster().await;
    succeeds(&mut other.mirror(&new, "--fill")).await;
    for key in ["a.html", "b", "c.unheardof", "d.html"] {
        let served = async |store: &Client| {
            store.head(BUCKET, key).await.unwrap().unwrap().content_type.unwrap()
        };
        let copy = served(&other.client).await;
        assert!(
            copy == plain || key.ends_with("html") && copy.eq_ignore_ascii_case(plain),
            "{key} is {copy}"
        );
        assert_eq!(served(&new.client()).await, plain, "{key}");
    }
}

#[tokio::test]
async fn a_copy_in_minio_is_complete_only_if_it_has_the_same_headers() {
    let source = Cluster::new(1).await;
    let (client, other) = (source.client(), Other::minio(&source.site).await);
    let dated = "Thu, 01 Dec 2033 16:00:00 GMT";
    // The first run lists the source, and the second follows its log.
    for key in ["listed", "logged"] {
        put_with_header(&client, key, ("expires", "0")).await;
        let complaint = fails(&mut other.mirror(&source, "--once")).await;
        assert!(complaint.contains(&format!("cannot copy {key:?}")), "{complaint}");
        assert!(complaint.contains("has not kept its expires"), "{complaint}");
        let complaint = fails(&mut other.mirror(&source, "--once")).await;
        assert!(complaint.contains(&format!("cannot copy {key:?}")), "{complaint}");

        put_with_header(&client, key, ("expires", dated)).await;
        succeeds(&mut other.mirror(&source, "--once")).await;
        let (_, headers) = other.client.head_with_metadata(BUCKET, key).await.unwrap().unwrap();
        assert_eq!(headers.get("expires"), Some(dated));
    }
}

#[tokio::test]
async fn a_header_that_seaweedfs_drops_is_named() {
    let source = Cluster::new(1).await;
    let (client, other) = (source.client(), Other::seaweed(&source.site).await);
    put_with_header(&client, "tagged", ("x-amz-tagging", "z=1&a=2&m=3&b=4&y=")).await;
    for header in ["content-disposition", "content-language", "cache-control", "x-amz-meta-a_b"] {
        put_with_header(&client, header, (header, "inline")).await;
    }
    client.put(BUCKET, "folder/", "").await.unwrap();
    succeeds(&mut other.mirror(&source, "--once")).await;
    put_with_header(&client, "empty", ("x-amz-meta-note", "")).await;
    let complaint = fails(&mut other.mirror(&source, "--once")).await;
    assert!(complaint.contains("has not kept its x-amz-meta-note"), "{complaint}");
}

#[tokio::test]
async fn a_fill_does_not_succeed_if_another_writer_may_have_hidden_keys_in_minio() {
    let cluster = Cluster::new(1).await;
    let other = Other::minio(&cluster.site).await;
    for key in ["show/1", "show"] {
        other.client.put(BUCKET, key, "value").await.unwrap();
    }
    assert!(fails(&mut other.mirror(&cluster, "--fill")).await.contains("this store hides"));
    assert_eq!(text(&cluster.client(), BUCKET, "show").await, "value");
    assert_eq!(text(&other.client, BUCKET, "show/1").await, "value");
    assert_eq!(other.client.list_all(BUCKET, "").await.unwrap().len(), 1);
}

#[tokio::test]
async fn no_key_is_left_behind_a_delete_marker_in_minio() {
    let source = Cluster::new(1).await;
    let (client, other) = (source.client(), Other::minio(&source.site).await);
    other.client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    for key in ["show", "film/1"] {
        client.put(BUCKET, key, "value").await.unwrap();
    }
    succeeds(&mut other.mirror(&source, "--once")).await;
    client.put(BUCKET, "film", "value").await.unwrap();
    for key in ["show", "film"] {
        client.delete(BUCKET, key).await.unwrap();
    }
    succeeds(&mut other.mirror(&source, "--once")).await;
    client.put(BUCKET, "show/1", "value").await.unwrap();
    assert!(fails(&mut other.mirror(&source, "--once")).await.contains("cannot copy \"show/1\""));
    for it in other.client.list_all_versions(BUCKET, "show").await.unwrap() {
        other.client.delete_version(BUCKET, &it.key, &it.version_id, false).await.unwrap();
    }
    succeeds(&mut other.mirror(&source, "--once")).await;
    let new = empty_cluster().await;
    succeeds(&mut other.mirror(&new, "--fill")).await;
    assert_eq!(tags(&new.client(), BUCKET).await, tags(&client, BUCKET).await);
}

#[tokio::test]
async fn a_fill_gets_every_folder_of_a_bucket_with_versions_in_seaweedfs() {
    let cluster = Cluster::new(1).await;
    let other = &Other::seaweed(&cluster.site).await;
    other.client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    // The first page ends within a folder, in which some keys are deleted.
    let keys = (0..1050).map(|n| format!("ch/{n:04}")).chain((0..20).map(|n| format!("ch-{n}")));
    let put = async |key: String| {
        eventually("a write", async || Ok(other.client.put(BUCKET, &key, "").await?)).await;
    };
    stream::iter(keys).for_each_concurrent(8, put).await;
    for n in 0..5 {
        other.client.delete(BUCKET, &format!("ch/{n:04}")).await.unwrap();
    }
    succeeds(&mut other.mirror(&cluster, "--fill")).await;
    assert_eq!(tags(&cluster.client(), BUCKET).await.len(), 1065);
}

#[tokio::test]
async fn a_deleted_folder_key_leaves_a_bucket_with_versions_in_seaweedfs() {
    let source = Cluster::new(1).await;
    let (client, other) = (source.client(), Other::seaweed(&source.site).await);
    other.client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    for key in ["empty/", "full/", "full/a"] {
        client.put(BUCKET, key, "").await.unwrap();
    }
    succeeds(&mut other.mirror(&source, "--once")).await;
    for key in ["empty/", "full/"] {
        client.delete(BUCKET, key).await.unwrap();
    }
    succeeds(&mut other.mirror(&source, "--once")).await;
    assert_eq!(tags(&other.client, BUCKET).await, tags(&client, BUCKET).await);
}

/// The same command, with the program of the last release.
fn with_last_release(command: &Command) -> Command {
    let mut earlier = Command::new(crate::harness::last_release());
    earlier.args(command.get_args());
    earlier.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    earlier
}

#[tokio::test]
async fn a_mirror_resumes_from_the_state_of_the_last_release() {
    let (source, cluster) = (Cluster::new(1).await, Cluster::new(1).await);
    let (client, minio) = (source.client(), Other::minio(&source.site).await);
    let stores =
        [(minio.endpoint.as_str(), &minio.key), (cluster.endpoint(0), &cluster.credentials())];
    for store in stores {
        let mut once = mirror::command(&source, store, &format!("{BUCKET} --once"));
        for key in ["kept", "changed", "deleted"] {
            client.put(BUCKET, key, "old").await.unwrap();
        }
        succeeds(&mut with_last_release(&once)).await;
        client.delete(BUCKET, "deleted").await.unwrap();
        for value in ["new", "newer"] {
            client.put(BUCKET, "changed", value).await.unwrap();
            succeeds(&mut once).await;
            let copy = Client::new(&[store.0], store.1).unwrap();
            mirror::assert_same((&client, BUCKET), (&copy, BUCKET)).await;
            assert_eq!(mirror::progress(&source).unwrap()["totals"]["copied_objects"], 1);
        }
        fs::remove_dir_all(source.site.path("mirror")).unwrap();
    }
}

#[tokio::test]
async fn keys_that_a_copy_in_minio_holds_but_does_not_list_are_named() {
    let source = Cluster::new(1).await;
    let (client, other) = (source.client(), Other::minio(&source.site).await);
    // Another tool has made the copy, and has not noticed that MinIO hides two of these.
    for key in ["show", "show/a/1", "/slash"] {
        client.put(BUCKET, key, "value").await.unwrap();
        other.client.put(BUCKET, key, "value").await.unwrap();
    }
    let mut once = other.mirror(&source, "--once --overwrite");
    for _ in 0..2 {
        let said = fails(&mut once).await;
        assert!(said.contains("copy \"show/a/1\"") && said.contains("copy \"/slash\""), "{said}");
    }
    for key in ["show", "/slash"] {
        client.delete(BUCKET, key).await.unwrap();
    }
    succeeds(&mut once).await;
    assert!(tags(&other.client, BUCKET).await.contains_key("show/a/1"));
}

#[tokio::test]
async fn a_listing_after_a_gap_finds_every_deleted_key_in_minio() {
    let source = Cluster::new(1).await;
    let (client, other) = (source.client(), Other::minio(&source.site).await);
    let keys = || (0..1100).flat_map(|n| [format!("ch1/{n:04}"), format!("ch1-hd/{n:04}")]);
    let put = async |key: String| _ = client.put(BUCKET, &key, "value").await.unwrap();
    stream::iter(keys()).for_each_concurrent(32, put).await;
    succeeds(&mut other.mirror(&source, "--once")).await;
    let delete = async |key: String| _ = client.delete(BUCKET, &key).await.unwrap();
    stream::iter(keys().step_by(19)).for_each_concurrent(32, delete).await;
    client.trim(u64::MAX).await.unwrap();
    succeeds(&mut other.mirror(&source, "--once")).await;
    assert_eq!(tags(&other.client, BUCKET).await, tags(&client, BUCKET).await);
}

#[tokio::test]
async fn of_two_keys_that_clash_in_minio_one_is_copied_although_both_come_at_once() {
    let source = Cluster::new(1).await;
    let (client, other) = (source.client(), Other::minio(&source.site).await);
    for key in (0..20).flat_map(|n| [format!("{n}"), format!("{n}/below")]) {
        client.put(BUCKET, &key, "value").await.unwrap();
    }
    assert!(fails(&mut other.mirror(&source, "--once")).await.contains("why 20 of its keys"));
    assert_eq!(tags(&other.client, BUCKET).await.len(), 20);
}
