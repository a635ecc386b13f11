//! The recipes of docs/recipes.md.

use std::fs;

use anyhow::ensure;

use crate::aws::{configured, require, url};
use crate::cache::{EXAMPLE, start_cache};
use crate::harness::{BUCKET, Cluster, Process, Request, eventually, fails, shardwright, succeeds};

const RECIPES: &str = include_str!("../../docs/recipes.md");

#[tokio::test]
async fn only_the_cdn_reads_a_private_origin_and_only_its_streams() {
    let cluster = Cluster::new(1).await;
    let (client, origin, mut token) = (cluster.client(), cluster.endpoint(0), String::new());
    for command in RECIPES.lines().filter_map(|it| it.strip_prefix("shardwright ")) {
        token = succeeds(shardwright(command).arg("--cluster").arg(cluster.site.dir())).await;
    }
    for key in ["live/1.ts", "masters/film"] {
        client.put("video", key, "bytes").await.unwrap();
    }
    let line = RECIPES.lines().find(|it| it.starts_with("proxy_set_header")).unwrap();
    let config = EXAMPLE
        .replace("proxy_set_header Authorization \"\";", &line.replace("TOKEN", token.trim()));
    let (_nginx, cdn) =
        start_cache(&cluster.site, cluster.site.more_ports(2, 1), origin, &config).await;

    let ask = async |method, host: &str, key| {
        Request::new(method, &format!("http://{host}/video/{key}")).send().await
    };
    assert_eq!(ask("GET", &cdn, "live/1.ts?viewer=1").await, (200, "bytes".into()));
    assert_eq!(ask("GET", origin, "live/1.ts").await.0, 403);
    for (method, key) in [
        ("GET", "masters/film"),
        ("GET", "live/../masters/film"),
        ("GET", ""),
        ("DELETE", "live/1.ts"),
    ] {
        assert_eq!(ask(method, &cdn, key).await.0, 403, "{method} {key}");
    }
    client.delete("video", "live/1.ts").await.unwrap();
    assert_eq!(ask("GET", &cdn, "live/1.ts?viewer=2").await.0, 200, "it is not cached");
}

#[tokio::test]
async fn python_follows_the_log_through_kills_and_stops_at_a_gap() {
    require("boto3", "python3", &["-c", "import boto3"]);
    let mut cluster = Cluster::new(3).await;
    let (client, output) = (cluster.client(), cluster.site.path("follow.log"));
    let mut script = configured(&cluster, "python3");
    script.args([concat!(env!("CARGO_MANIFEST_DIR"), "/examples/follow.py"), BUCKET, "position"]);
    script.args((0..3).map(|id| url(&cluster, id)));
    let mut expected = Vec::new();
    let mut put_and_see = async |key: &str| {
        let position = client.put(BUCKET, key, "").await.unwrap().position.unwrap();
        expected.push(format!("{position} put \"{key}\""));
        eventually(key, async || {
            let text = fs::read_to_string(&output)?;
            let mut lines = Vec::from_iter(text.lines().filter(|it| it.contains(" put ")));
            lines.dedup();
            ensure!(lines == expected, "{text}");
            Ok(())
        })
        .await;
    };
    let follower = Process::logged(&mut script, &output);
    put_and_see("a").await;
    cluster.kill(&[0]);
    put_and_see("b").await;
    drop(follower);
    let follower = Process::logged(&mut script, &output);
    put_and_see("c").await;
    drop(follower);

    client.put(BUCKET, "unread", "").await.unwrap();
    client.trim(u64::MAX >> 1).await.unwrap();
    assert!(fails(&mut script).await.contains("410: "));
}
