//! `shardwright backup` and `mirror` to a store that is not ours, and restores from there.

use std::fs;
use std::process::Command;

use shardwright_client::{Client, Config};

use crate::aws::installed;
use crate::aws::{configured, require, url};
use crate::harness::drill::drill;
use crate::harness::mirror::{
    assert_same, caught_up, command, put_with_headers, start, write_every_kind,
};
use crate::harness::{BUCKET, Cluster, Load, PATIENCE, Process, Site, eventually, succeeds};

/// Starts moto on a port after the site's first `used`. Returns it with its URL and a key.
async fn moto(site: &Site, used: usize) -> (Process, String, Config) {
    let port = site.more_ports(used, 1);
    let mut moto = Command::new(installed("moto/bin/moto_server"));
    let moto = Process::logged(moto.args(["--port", &port.to_string()]), &site.path("moto.log"));
    let (endpoint, key) =
        (format!("http://127.0.0.1:{port}"), Config::new("any", "any").with_timeout(PATIENCE));
    let client = Client::new(&[&endpoint], &key).unwrap();
    eventually("moto to listen", async || Ok(client.buckets().await?)).await;
    (moto, endpoint, key)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_drill_with_a_backup_in_moto_ends_with_the_newest_value_of_every_key() {
    let source = Cluster::formatted_sets(2, 3).await;
    let (_moto, endpoint, key) = moto(&source.site, 12).await;
    drill(source, (&endpoint, &key)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_in_moto_outlives_a_killed_mirror_and_restores_a_new_cluster() {
    require("rclone", "rclone", &["version"]);
    let source = Cluster::new(3).await;
    let (_moto, endpoint, key) = moto(&source.site, 6).await;
    let copy = Client::new(&[&endpoint], &key).unwrap();

    write_every_kind(&source, "before/").await;
    let mut command = command(&source, (&endpoint, &key), "--parallel 8");
    let mirror = start(&source, &mut command);
    caught_up(&source).await;
    let mut load = Load::start(&source).await;
    drop(mirror);
    load.advance(100).await;
    let _mirror = start(&source, &mut command);
    load.finish().await;
    write_every_kind(&source, "after/").await;
    put_with_headers(&source, "before/headers", "2").await;
    source.client().delete(BUCKET, "before/film").await.unwrap();
    caught_up(&source).await;
    assert_same((&source.client(), BUCKET), (&copy, BUCKET)).await;

    let filled = Cluster::new(1).await;
    succeeds(&mut crate::harness::mirror::command(&filled, (&endpoint, &key), "--fill")).await;
    assert_same((&source.client(), BUCKET), (&filled.client(), BUCKET)).await;

    // docs/mirror.md gives these commands for filling a new cluster without the mirror.
    let restored = Cluster::new(3).await;
    let remotes = format!(
        "[copy]\ntype = s3\nprovider = Other\nenv_auth = true\nendpoint = {endpoint}\n\
         [new]\ntype = s3\nprovider = Other\nenv_auth = true\nendpoint = {}\n",
        url(&restored, 0)
    );
    fs::write(restored.site.path("rclone.conf"), remotes).unwrap();
    for verb in ["copy --metadata --ignore-existing", "check --download"] {
        let arguments = format!("--config=rclone.conf {verb} copy:{BUCKET} new:{BUCKET}");
        succeeds(configured(&restored, "rclone").args(arguments.split(' '))).await;
    }
    let client = restored.client();
    for key in ["after/film", "before/headers"] {
        let original = source.client().get(BUCKET, key).await.unwrap().unwrap();
        let found = client.get(BUCKET, key).await.unwrap().unwrap();
        assert!(
            found.bytes == original.bytes && found.info.content_type == original.info.content_type
        );
    }
    let (_, headers) = client.head_with_metadata(BUCKET, "before/headers").await.unwrap().unwrap();
    assert_eq!(
        ["x-amz-meta-take", "cache-control"].map(|it| headers.get(it)),
        [Some("2"), Some("max-age=5")]
    );
}
