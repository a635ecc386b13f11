//! The files in `deploy/`, with a real Prometheus.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value as Json;

use crate::aws::require;
use crate::harness::front::Front;
use crate::harness::monitoring::{two_sets_of_three, watch};
use crate::harness::{
    BUCKET, Cluster, KIB, Process, Request, Value, backup, eventually, mirror, succeeds,
};

fn path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(name)
}

fn read(name: &str) -> String {
    fs::read_to_string(path(name)).unwrap()
}

/// The metrics that a text names, with each histogram under its own name.
fn metrics_in(text: &str) -> BTreeSet<&str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    let names =
        words.filter(|word| word.starts_with("shardwright_") || word.starts_with("process_"));
    names.map(|name| name.trim_end_matches("_bucket")).collect()
}

struct Prometheus {
    address: String,
    _process: Process,
}

impl Prometheus {
    /// Starts Prometheus with the files that we ship, but with shorter intervals.
    async fn watch(cluster: &Cluster) -> Prometheus {
        require("Prometheus", "prometheus", &["--version"]);
        let site = &cluster.site;
        let config = read("deploy/prometheus/prometheus.yml").replace("10s", "2s");
        fs::write(site.path("prometheus.yml"), config).unwrap();
        fs::write(site.path("alerts.yml"), read("deploy/prometheus/alerts.yml")).unwrap();
        let address = format!("127.0.0.1:{}", site.port() + 2 * cluster.all().len() as u16);
        let mut command = Command::new("prometheus");
        command.current_dir(site.dir()).arg(format!("--web.listen-address={address}"));
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"]);
        let process = Process::logged(&mut command, &site.path("prometheus.log"));
        let is_ready = async || {
            ensure!(fs::read_to_string(site.path("prometheus.log"))?.contains("Server is ready"));
            Ok(())
        };
        eventually("Prometheus", is_ready).await;
        Prometheus { address, _process: process }
    }

    /// The values of the series that a query finds. It must be valid.
    async fn query(&self, query: &str) -> Vec<f64> {
        let escaped: String = query.bytes().map(|byte| format!("%{byte:02X}")).collect();
        let url = format!("http://{}/api/v1/query?query={escaped}", self.address);
        let (status, body) = Request::get(&url).send().await;
        assert_eq!(status, 200, "{query}: {body}");
        let answer: Json = serde_json::from_str(&body).unwrap();
        let value = |series: &Json| series["value"][1].as_str().unwrap().parse().unwrap();
        answer["data"]["result"].as_array().unwrap().iter().map(value).collect()
    }

    async fn comes_to(&self, query: &str, wanted: usize) {
        let check = async || -> Result<()> {
            let found = self.query(query).await;
            ensure!(found == [wanted as f64], "it is {found:?}");
            Ok(())
        };
        eventually(&format!("{query} to be {wanted}"), check).await;
    }
}

#[tokio::test]
async fn the_alerts_pass_their_tests_and_each_names_a_runbook() {
    require("promtool, from Prometheus", "promtool", &["--version"]);
    for arguments in [["check", "rules", "alerts.yml"], ["test", "rules", "alerts.test.yml"]] {
        succeeds(Command::new("promtool").current_dir(path("deploy/prometheus")).args(arguments))
            .await;
    }
    let (tests, manual) = (read("deploy/prometheus/alerts.test.yml"), read("docs/monitoring.md"));
    for rule in read("deploy/prometheus/alerts.yml").split("- alert: ").skip(1) {
        let name = rule.lines().next().unwrap();
        assert!(tests.contains(&format!("- alertname: {name}\n")), "{name} fires in no test");
        assert!(manual.contains(name), "{name} is not documented");
        let (_, link) = rule.split_once("runbook: ").expect(name);
        let (page, anchor) = link.split_once('#').expect(name);
        let runbooks = read(page).to_lowercase().replace(' ', "-");
        let heading = format!("#-{}\n", anchor.lines().next().unwrap());
        assert!(runbooks.contains(&heading), "{name} names a runbook that does not exist");
    }
}

#[tokio::test]
async fn prometheus_counts_right_draws_the_dashboard_and_alerts_when_servers_die() {
    let mut cluster = two_sets_of_three().await;
    let prometheus = Prometheus::watch(&cluster).await;
    prometheus.comes_to("sum(up)", 6).await;
    for id in cluster.all() {
        cluster.at(id).put(BUCKET, "key", Value::fresh(50 * KIB).bytes()).await.unwrap();
    }
    for _ in 0..3 {
        cluster.at(4).get(BUCKET, "key").await.unwrap();
    }
    assert!(cluster.at(1).get(BUCKET, "absent").await.unwrap().is_none());
    for (query, wanted) in [
        (r#"sum(shardwright_requests_total{operation="put",status="200"})"#, 6),
        (r#"shardwright_requests_total{operation="get",status="404",server="1",set="0"}"#, 1),
        (r#"sum(shardwright_request_seconds_count{operation="get"})"#, 3),
        ("sum(shardwright_received_bytes_total)", 300 * KIB),
        ("sum(shardwright_sent_bytes_total)", 150 * KIB),
        (r#"sum(shardwright_write_stage_seconds_count{stage="cover"})"#, 6),
        // A value is cached at its second miss.
        (r#"sum(shardwright_cache_lookups_total{result="hit"})"#, 1),
        ("sum(max by (set) (shardwright_set_live_bytes))", 50 * KIB),
        ("sum(shardwright_is_leader)", 1),
        ("count(shardwright_term) + 10 * count(shardwright_relay)", 33),
        ("min(shardwright_set_spare_failures)", 1),
    ] {
        prometheus.comes_to(query, wanted).await;
    }

    // Only a bucket with a quota and an upload has all the metrics that the manual lists.
    cluster.client().set_quota(BUCKET, Some(Some(1 << 30)), None).await.unwrap();
    cluster.client().begin_upload(BUCKET, "begun", None).await.unwrap();
    for name in ["quota_used_ratio", "upload_bytes"] {
        prometheus.comes_to(&format!("count(max(shardwright_bucket_{name}))"), 1).await;
    }
    check_names(&cluster).await;
    let dashboard: Json = serde_json::from_str(&read("deploy/grafana/shardwright.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    for targets in panels.iter().filter_map(|panel| panel["targets"].as_array()) {
        let filled = |target: &Json| {
            let query = target["expr"].as_str().unwrap().replace("$job", "shardwright");
            query.replace("$set", ".*").replace("$__rate_interval", "5m")
        };
        eventually("a panel to show something", async || {
            let mut series = 0;
            for target in targets {
                series += prometheus.query(&filled(target)).await.len();
            }
            ensure!(series > 0, "{targets:?}");
            Ok(())
        })
        .await;
    }

    assert_eq!(prometheus.query(r#"ALERTS{alertstate="firing",severity="page"}"#).await, [0.; 0]);
    cluster.kill(&[0, 4, 5]);
    for (alert, set) in [("FewSpareFailures", 0), ("MajorityLost", 1)] {
        let labels = format!(r#"alertname="Shardwright{alert}",alertstate="firing""#);
        prometheus.comes_to(&format!(r#"ALERTS{{{labels},set="{set}"}}"#), 1).await;
    }
    prometheus.comes_to(r#"count(ALERTS{alertname="ShardwrightServersDown"})"#, 2).await;
}

/// The metrics of a front, a mirror and a backup, and of a server that a token has written to.
async fn other_metrics(cluster: &Cluster) -> String {
    let (store, front) = (Cluster::new(1).await, Front::start(&cluster.site, "").await);
    let mut text = Request::get(&front.url("/shardwright/front/metrics")).send().await.1;
    let (to, option) = ((store.endpoint(0), &store.credentials()), "--metrics 127.0.0.1:0");
    let run = backup::command(cluster, to, &format!("run --every 1 {option}"));
    let copy = mirror::command(cluster, to, &format!("{BUCKET}=copy {option}"));
    for mut command in [run, copy] {
        let log = store.site.path(&format!("copier-{}.log", text.len()));
        let _process = Process::logged(&mut command, &log);
        // A copier that has never caught up is as far behind as it is old.
        let mut earlier_lag_s = 0.0;
        text += &eventually("the lag to fall", async || {
            let log = fs::read_to_string(&log)?;
            let (_, rest) = log.split_once("serving metrics on ").context(log.clone())?;
            let url = format!("http://{}/metrics", rest.split_once('\n').context("cut short")?.0);
            let text = Request::get(&url).send().await.1;
            let lag_s: f64 = text.split_whitespace().last().context("it is empty")?.parse()?;
            ensure!(lag_s < std::mem::replace(&mut earlier_lag_s, lag_s), "{text}");
            Ok(text)
        })
        .await;
    }
    let mut create = crate::harness::shardwright("token create --prefix live/ --bucket");
    let token = succeeds(create.args([BUCKET, "--cluster"]).arg(store.site.dir())).await;
    let put = Request::new("PUT", &format!("http://{}/{BUCKET}/live/1", store.endpoint(0)));
    let put = put.header(&format!("Authorization: Bearer {}", token.trim()));
    assert_eq!(put.chunked("frames").send().await.0, 200);
    text + &watch(&store, 0, "metrics").await
}

/// Every metric that the rules, the dashboard or the manual names must exist, and the manual must
/// name every metric.
async fn check_names(cluster: &Cluster) {
    let mut described = String::new();
    // The leader has metrics of its own, and so has a subscriber.
    for id in [0, 1, 2, 3] {
        let text = watch(cluster, id, "metrics").await;
        let file = cluster.site.path("metrics");
        fs::write(&file, &text).unwrap();
        succeeds(Command::new("sh").args(["-c", r#"promtool check metrics <"$0""#]).arg(file))
            .await;
        described.extend(text.split_inclusive('\n').filter(|line| line.starts_with("# TYPE")));
    }
    let mut exported = metrics_in(&described);
    // Only Linux has these.
    exported.insert("process_resident_memory_bytes");
    let others = other_metrics(cluster).await;
    let all = &exported | &metrics_in(&others);
    for file in ["deploy/prometheus/alerts.yml", "deploy/grafana/shardwright.json"] {
        let text = read(file);
        assert_eq!(&metrics_in(&text) - &all, BTreeSet::new(), "in {file}");
    }
    let manual = read("docs/metrics.md");
    let cells = manual.lines().filter_map(|row| row.strip_prefix("| ")?.split('|').next());
    let documented = cells.flat_map(|cell| cell.split('`').skip(1).step_by(2));
    let documented: BTreeSet<_> = documented.filter_map(|name| name.split('{').next()).collect();
    let ours = exported.iter().filter_map(|name| name.strip_prefix("shardwright_")).collect();
    assert_eq!(documented, ours);
}
