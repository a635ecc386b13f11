//! The status page, in Chromium.

use std::fs;
use std::process::Command;

use anyhow::ensure;
use shardwright_client::{
    BucketUsage, IndexSpace, NodeState, NodeStatus, Phase, SetStatus, Status,
};

use crate::aws::require;
use crate::harness::monitoring::{ELSEWHERE, token, watch};
use crate::harness::{BUCKET, Cluster, KIB, Values, eventually, succeeds};

/// What a page shows when it has had time to refresh itself twice.
async fn browse(cluster: &Cluster, url: &str) -> String {
    require("Chromium", "chromium", &["--version"]);
    let mut browser = Command::new("chromium");
    // No other name resolves, so the browser reaches nothing but the cluster.
    let names = format!("MAP {ELSEWHERE} 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    browser
        .args(["--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server", "--dump-dom"])
        .arg("--virtual-time-budget=5000")
        .arg(format!("--host-resolver-rules={names}"))
        .arg(format!("--user-data-dir={}", cluster.site.path("browser").display()));
    let document = succeeds(browser.arg(url)).await;
    document.split("<style>").next().unwrap().to_owned()
}

async fn shows(cluster: &Cluster, url: &str, parts: &[&str]) {
    eventually("the page", async || {
        let page = browse(cluster, url).await;
        parts.iter().try_for_each(|part| {
            ensure!(page.contains(part), "{part:?} is not in {page}");
            Ok(())
        })
    })
    .await
}

#[tokio::test]
async fn a_browser_with_the_token_sees_the_cluster_as_it_fails() {
    let mut cluster = Cluster::new(5).await;
    Values::write(&cluster.client(), [100 * KIB; 10]).await;
    cluster.settled().await;
    let address = cluster.endpoint(0).replace("127.0.0.1", ELSEWHERE);
    assert!(
        !browse(&cluster, &format!("http://{address}/shardwright/")).await.contains("servers up")
    );

    let url = format!("http://me:{}@{address}/shardwright/", token(&cluster));
    // A graph's third point proves that the token also served for the refreshes.
    let healthy = ["survives 2 more failures", "5 of 5 servers up", "1.0 MB", "Settled", " 2,"];
    shows(&cluster, &url, &[&healthy[..], &[r#"class="cell up leader""#]].concat()).await;
    shows(&cluster, &url, &[&format!(">{BUCKET}</td><td>10</td><td>1.0 MB<")]).await;
    cluster.kill(&[4]);
    shows(&cluster, &url, &["survives 1 more failure<", "1 down", "server 4: down"]).await;
    shows(&cluster, &url, &["Degraded", "host 127.0.0.1 would leave too few", ">127.0.0.1</td>"])
        .await;
    cluster.kill(&[2, 3]);
    shows(&cluster, &url, &["Too many servers have failed", "no majority", "no leader"]).await;
}

#[tokio::test]
async fn forty_sets_fit_and_a_page_that_cannot_refresh_says_so() {
    let node = |id| {
        let state = if (425..428).contains(&id) { NodeState::Down } else { NodeState::Up };
        NodeStatus { id, set: id / 25, state, ..NodeStatus::default() }
    };
    let set = |id| SetStatus {
        id,
        phase: match id {
            0 => Phase::Voting,
            30 => Phase::Draining,
            _ => Phase::Active,
        },
        live_bytes: 7_000_000_000,
        spare_failures: if id == 17 { 9 } else { 12 },
        ..SetStatus::default()
    };
    let (sets, nodes) = ((0..40).map(set).collect(), (0..1000).map(node).collect());
    let problem = Some("<b>not markup</b>".into());
    let index = Some(IndexSpace { seconds_left: Some(20 * 86_400), ..IndexSpace::default() });
    let mut status = Status { spare_failures: 9, index, problem, sets, nodes, ..Status::default() };
    (status.live_bytes, status.index_bytes) = (280_000_000_000, 70_000_000_000);
    let bucket =
        |n| BucketUsage { name: format!("b{n}"), objects: n, bytes: n * 1000, ..<_>::default() };
    let mut buckets = Vec::from_iter((0..13).map(bucket));
    (buckets[0].uploads, buckets[0].upload_bytes, buckets[0].quota.bytes) =
        (2, 50_000, Some(200_000));
    (buckets[1].versions, buckets[1].version_bytes, buckets[1].quota.objects) = (8, 80, Some(10));
    status.buckets = Some(buckets);

    let cluster = Cluster::new(1).await;
    let page = watch(&cluster, 0, "").await;
    let (page, _) = page.rsplit_once("<script>").unwrap();
    let (file, status) = (cluster.site.path("page.html"), serde_json::to_string(&status).unwrap());
    fs::write(&file, format!("{page}<script>start({status})</script>")).unwrap();

    let page = browse(&cluster, &format!("file://{}", file.display())).await;
    let wanted = ["9 more failures in set 17", "997 of 1,000", "drain of set 30", "7.0 GB left"];
    for part in wanted.into_iter().chain([
        "holds no values",
        "full in 20 days",
        "70.0 GB (0.25×)",
        ">b0</td><td>0</td><td>0 B</td><td>–</td><td>50.0 kB in 2</td><td><span>25% of 200.0 kB<",
        r#">80 B in 8</td><td>–</td><td><span class="warn">90% of 10 objects<"#,
        ">2 smaller buckets</td><td>5</td><td>5.0 kB<",
        "&lt;b&gt;not markup",
        "has not answered since",
    ]) {
        assert!(page.contains(part), "{part:?} is not in {page}");
    }
    assert_eq!(page.matches("title=\"server ").count(), 1000);
    assert_eq!(
        page.matches("<tr").count(),
        (1 + 40) + (1 + 12) + (1 + 3),
        "only the unwell are listed"
    );
}
