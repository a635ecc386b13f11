//! MinIO's client, `mc`, with the commands of `docs/from-minio.md`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use anyhow::ensure;
use serde_json::{Value, json};

use crate::aws::{configured, installed, url};
use crate::harness::{BUCKET, Cluster, MIB, Request, SHARES, Shim, eventually, fails, succeeds};
use crate::other_stores::Other;
use crate::sync::mirror;

/// An `mc` command, for which the aliases `s0`, `s1` and `s2` are the servers.
fn mc(cluster: &Cluster, arguments: &str) -> Command {
    let key = cluster.credentials();
    let mut command = configured(cluster, &installed("go/mc"));
    for id in cluster.all() {
        let host = format!("http://{}:{}@{}", key.access_key, key.secret_key, cluster.endpoint(id));
        command.env(format!("MC_HOST_s{id}"), host);
    }
    command.env("MC_CONFIG_DIR", cluster.site.path("mc")).args(arguments.split(' '));
    command
}

#[tokio::test]
async fn mc_mirrors_with_attributes() {
    let cluster = Cluster::new(3).await;
    let run = async |arguments: &str| succeeds(&mut mc(&cluster, arguments)).await;
    run("mb s0/video s0/copy").await;
    let send = async || run("mirror -a --overwrite --remove up s0/video").await;
    let fetch = async || run("mirror -a --overwrite --remove s1/video down").await;
    mirror(&cluster, send, fetch).await;

    // Between two aliases `mc` reads and writes each object, as it does when it moves a store.
    let script = cluster.site.path("up/script");
    fs::write(&script, "#!/bin/sh").unwrap();
    fs::set_permissions(script, fs::Permissions::from_mode(0o751)).unwrap();
    run("mirror -a up s0/video").await;
    run("mirror -a s1/video s2/copy").await;
    assert_eq!(run("diff s1/video s2/copy").await, "");
    run("cp -a s0/copy/script fetched").await;
    let fetched = fs::metadata(cluster.site.path("fetched")).unwrap();
    assert_eq!(fetched.permissions().mode() & 0o777, 0o751);
}

/// The copy gets its status 200 after 5 s, and fails after 8.
#[tokio::test]
async fn mc_keeps_the_source_of_a_move_whose_copy_fails_late() {
    let (cluster, shim) = Shim::cluster(3, &[]).await;
    let (client, value) = (cluster.client(), vec![7; MIB]);
    client.put(BUCKET, "source", value.clone()).await.unwrap();

    let stall = shim.stall(&[0, 1, 2], SHARES);
    fails(&mut mc(&cluster, &format!("mv s0/{BUCKET}/source s0/{BUCKET}/target"))).await;
    drop(stall);
    let source = eventually("a read", async || Ok(client.get(BUCKET, "source").await?)).await;
    assert!(source.is_some_and(|source| source.bytes == value));
}

#[tokio::test]
async fn mc_opens_a_prefix_or_a_bucket_for_download_and_closes_it() {
    let cluster = Cluster::new(3).await;
    let run = async |arguments: String| succeeds(&mut mc(&cluster, &arguments)).await;
    for key in ["live/a", "secret"] {
        cluster.client().put(BUCKET, key, "value").await.unwrap();
    }
    let bucket = format!("{}/{BUCKET}", url(&cluster, 2));
    let strangers_get = async |expected: [u16; 4]| {
        eventually("the policy to reach another server", async || {
            let targets = ["/live/a", "?list-type=2&prefix=live/", "/secret", "?list-type=2"];
            for (target, expected) in targets.into_iter().zip(expected) {
                let (status, _) = Request::get(&format!("{bucket}{target}")).send().await;
                ensure!(status == expected, "{target} got {status}");
            }
            Ok(())
        })
        .await
    };

    run(format!("anonymous set download s0/{BUCKET}/live/")).await;
    strangers_get([200, 200, 403, 403]).await;

    run(format!("anonymous set download s0/{BUCKET}")).await;
    strangers_get([200; 4]).await;
    assert!(run(format!("anonymous get s1/{BUCKET}")).await.contains("is `download`"));
    let mut stranger = mc(&cluster, &format!("ls --recursive stranger/{BUCKET}"));
    assert!(succeeds(stranger.env("MC_HOST_stranger", url(&cluster, 2))).await.contains("live/a"));

    let writable = fails(&mut mc(&cluster, &format!("anonymous set public s0/{BUCKET}"))).await;
    assert!(writable.contains("a policy can only"), "{writable}");

    run(format!("anonymous set none s0/{BUCKET}/live/")).await;
    run(format!("anonymous set none s0/{BUCKET}")).await;
    strangers_get([403; 4]).await;
}

#[tokio::test]
async fn mc_manages_lifecycle_rules() {
    let cluster = Cluster::new(3).await;
    let rule = async |arguments: &str| {
        succeeds(&mut mc(&cluster, &format!("ilm rule {arguments} s0/{BUCKET}"))).await
    };
    let export = async || serde_json::from_str::<Value>(&rule("export").await).unwrap();

    rule("add --expire-days 3 --prefix live/").await;
    rule("add --expire-days 30").await;
    let id = export().await["Rules"][0]["ID"].as_str().unwrap().to_owned();
    rule(&format!("edit --id {id} --expire-days 7")).await;
    assert!(rule("ls").await.contains(&id));
    let exported = export().await;
    let (filter, expiration) = (json!({ "Prefix": "live/" }), json!({ "Days": 7 }));
    let first =
        json!({ "ID": id, "Status": "Enabled", "Filter": filter, "Expiration": expiration });
    assert_eq!(exported["Rules"][0], first);
    assert_eq!(exported["Rules"][1]["Expiration"]["Days"], 30);

    rule("rm --all --force").await;
    fails(&mut mc(&cluster, &format!("ilm rule export s1/{BUCKET}"))).await;
    fs::write(cluster.site.path("rules.json"), exported.to_string()).unwrap();
    let rules = fs::File::open(cluster.site.path("rules.json")).unwrap();
    succeeds(mc(&cluster, &format!("ilm rule import s1/{BUCKET}")).stdin(rules)).await;
    assert_eq!(export().await, exported);
}

/// The commands that `docs/from-minio.md` prints for a step.
fn step(number: u8) -> &'static str {
    let page = include_str!("../../docs/from-minio.md");
    let (_, rest) = page.split_once(&format!("\n**{number}. ")).unwrap();
    rest.split("```").nth(1).unwrap().strip_prefix("sh").unwrap()
}

/// Runs `before`, step 2, `meanwhile`, and the steps that end the move. Returns what `mc` says of the bucket.
async fn move_in(cluster: &Cluster, before: &str, meanwhile: &str) -> Value {
    let (old, key) = (Other::minio(&cluster.site).await, cluster.credentials());
    fs::write(cluster.site.path("film"), vec![7; 20 * MIB]).unwrap();
    let mut shell = configured(cluster, "bash");
    for (alias, key, url) in [("old", &old.key, &old.endpoint), ("new", &key, &url(cluster, 0))] {
        let signed = url.replace("//", &format!("//{}:{}@", key.access_key, key.secret_key));
        shell.env(format!("MC_HOST_{alias}"), signed);
        let remote = [
            ("TYPE", "s3"),
            ("PROVIDER", if alias == "old" { "Minio" } else { "Other" }),
            ("ENDPOINT", url),
            ("ACCESS_KEY_ID", &key.access_key),
            ("SECRET_ACCESS_KEY", &key.secret_key),
        ];
        for (name, value) in remote {
            shell.env(format!("RCLONE_CONFIG_{}_{name}", alias.to_uppercase()), value);
        }
    }
    shell.env("MC_CONFIG_DIR", cluster.site.path("mc"));
    shell.env("PATH", format!("{}:{}", installed("go"), std::env::var("PATH").unwrap()));
    let script = [
        before,
        step(2),
        meanwhile,
        step(5),
        step(6),
        step(7),
        step(8),
        "mc stat --json new/video",
    ];
    let said = succeeds(shell.args(["-e", "-o", "pipefail", "-c", &script.join("\n")])).await;
    serde_json::from_str(said.lines().last().unwrap()).unwrap()
}

async fn stat(cluster: &Cluster, key: &str) -> String {
    succeeds(mc(cluster, "stat --json").arg(format!("s0/video/{key}"))).await
}

#[tokio::test]
async fn the_move_from_minio_keeps_versioning_and_expires_only_what_minio_would() {
    let cluster = Cluster::new(1).await;
    let before = "mc mb old/video; mc version enable old/video
        for key in 'kept/a b%+é' untagged due; do mc cp film \"old/video/$key\" --tags keep=no; done
        mc ilm rule add old/video --expire-days 1 --tags keep=no";
    let meanwhile = "mc tag set 'old/video/kept/a b%+é' keep=yes; mc tag remove old/video/untagged";
    let bucket = move_in(&cluster, before, meanwhile).await;
    assert_eq!(bucket["Versioning"]["status"], "Enabled");
    assert_ne!(bucket["ObjectLock"]["enabled"], "Enabled");
    for (key, expires) in [("kept/a b%+é", false), ("untagged", false), ("due", true)] {
        let said = stat(&cluster, key).await;
        assert_eq!(said.contains("expiration"), expires, "{said}");
    }
}

#[tokio::test]
async fn the_move_from_minio_keeps_an_overwrite_of_the_same_size_during_the_copy() {
    let cluster = Cluster::new(1).await;
    let before = "mc mb old/video; printf stale > stale; printf fresh > fresh
        for key in 'a b%+é' retyped; do mc cp stale \"old/video/$key\"; done; mc cp film old/video/film
        mc ilm rule add old/video --expire-days 9";
    // The copy has read the old values, and writes them after a client has overwritten those.
    let meanwhile = "mc cp fresh 'old/video/a b%+é' --tags keep=yes
        mc cp stale old/video/retyped --attr Cache-Control=no-store
        sleep 1; mc cp stale 'new/video/a b%+é' --tags keep=yes; mc cp stale new/video/retyped
        test -z \"$(mc diff old/video new/video)\"";
    move_in(&cluster, before, meanwhile).await;
    let client = cluster.client();
    assert_eq!(client.get("video", "a b%+é").await.unwrap().unwrap().bytes, "fresh");
    let headers = async |key| client.head_with_metadata("video", key).await.unwrap().unwrap().1;
    assert_eq!(headers("a b%+é").await.get("x-amz-tagging"), Some("keep=yes"));
    assert_eq!(headers("retyped").await.get("cache-control"), Some("no-store"));
}

#[tokio::test]
async fn the_move_from_minio_names_an_object_whose_expires_it_has_dropped() {
    let cluster = Cluster::new(1).await;
    // The empty directory is the last that `mc` lists.
    let before = "mc mb old/video old/video/z/; mc ilm rule add old/video --expire-days 9
        put() { curl -fsS --aws-sigv4 aws:amz:us-east-1:s3 -u admin:password -X PUT -d '' \
            -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \"$@\" $RCLONE_CONFIG_OLD_ENDPOINT/video/dated; }
        put -H 'Expires: Wed, 21 Oct 2037 07:28:00 GMT'";
    let meanwhile = format!("({}) > said && exit 1; grep -q 'dated.*2037' said; put", step(6));
    move_in(&cluster, before, &meanwhile).await;
}

#[tokio::test]
async fn the_move_from_minio_keeps_locks() {
    let cluster = Cluster::new(1).await;
    let before = "mc mb --with-lock old/video; echo frames > film
        for key in early late held free; do mc cp film old/video/$key; done
        mc retention set compliance 2d old/video/early; mc ilm rule add old/video --expire-days 9";
    let meanwhile = "mc retention set compliance 2d old/video/late; mc legalhold set old/video/held
        mc retention set --default governance 3d old/video";
    let bucket = move_in(&cluster, before, meanwhile).await;
    assert_eq!(bucket["ObjectLock"]["validity"], "3DAYS");
    for (key, lock) in [("early", "COMPLIANCE"), ("late", "COMPLIANCE"), ("held", "Hold\":\"ON")] {
        assert!(stat(&cluster, key).await.contains(lock), "{key}");
    }
    assert!(!stat(&cluster, "free").await.contains("Object-Lock"));
}

#[tokio::test]
async fn an_anonymous_mc_reads_an_open_bucket_that_has_versions() {
    let cluster = Cluster::new(1).await;
    succeeds(&mut mc(&cluster, &format!("version enable s0/{BUCKET}"))).await;
    succeeds(&mut mc(&cluster, &format!("anonymous set download s0/{BUCKET}"))).await;
    for value in ["old", "new"] {
        cluster.client().put(BUCKET, "film", value).await.unwrap();
    }
    let mut cat = mc(&cluster, &format!("cat stranger/{BUCKET}/film"));
    assert_eq!(succeeds(cat.env("MC_HOST_stranger", url(&cluster, 0))).await, "new");
}
