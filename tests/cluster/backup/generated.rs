//! Restores after random histories, against a model.
//!
//! Each key has a history of its own, so that one restore decides some hundred cases: changes that both
//! sides share, then those of the head alone, and then those of the cluster alone.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use futures::future::join_all;
use shardwright_api::{TAGS_HEADER, Versioning};
use shardwright_client::Client;

use super::stalled::Stalled;
use super::{LEFT_OUT, command, finishes, objects, ok, start};
use crate::harness::backup::{PLACE, empty_cluster};
use crate::harness::{Cluster, random};
use crate::mirror::proxy::{Request, serve};
use crate::mirror::{go_back, keep_disk, recover};

const PLAIN: &str = "plain";
const VERSIONED: &str = "versioned";
const KEYS: usize = 50;

/// A bucket and a key.
type Name = (&'static str, String);

#[derive(Clone, Debug, PartialEq)]
struct Version {
    /// No two puts have the same, and a marker has none.
    value: Option<String>,
    tags: String,
}

/// A key's versions, newest first.
#[derive(Clone, Debug, Default, PartialEq)]
struct Stack(Vec<Version>);

impl Stack {
    fn current(&self) -> Option<&Version> {
        self.0.first().filter(|it| it.value.is_some())
    }

    fn value(&self) -> Option<&String> {
        self.current()?.value.as_ref()
    }

    fn values(&self) -> impl Iterator<Item = &Version> {
        self.0.iter().filter(|it| it.value.is_some())
    }

    fn find(&self, wanted: &Version) -> Option<&Version> {
        self.values().find(|it| it.value == wanted.value)
    }
}

fn names() -> impl Iterator<Item = Name> {
    [PLAIN, VERSIONED]
        .into_iter()
        .flat_map(|it| (0..KEYS).map(move |key| (it, format!("{key:02}"))))
}

async fn read(cluster: &Cluster) -> State {
    let client = &cluster.client();
    let read = async |(bucket, key): Name| {
        let mut stack = Stack::default();
        for it in client.list_all_versions(bucket, &key).await.unwrap() {
            let mut version = Version { value: None, tags: String::new() };
            if !it.is_marker {
                let found = client.version_with_metadata(bucket, &key, &it.version_id).await;
                version.tags = found.unwrap().1.get(TAGS_HEADER).unwrap_or_default().into();
                version.value = Some(it.etag);
            }
            stack.0.push(version);
        }
        ((bucket, key), stack)
    };
    join_all(names().map(read)).await.into_iter().collect()
}

/// Makes up to `most` changes to each key, and returns how many.
async fn change(cluster: &Cluster, most: usize) -> BTreeMap<Name, usize> {
    let draw = |name| (name, Vec::from_iter((0..random::within(0..=most)).map(|_| random::any())));
    let (client, plans) = (&cluster.client(), Vec::from_iter(names().map(draw)));
    join_all(plans.iter().map(async |(name, draws)| {
        for &draw in draws {
            change_once(client, name, draw).await;
        }
    }))
    .await;
    plans.into_iter().map(|(name, draws)| (name, draws.len())).collect()
}

async fn change_once(client: &Client, (bucket, key): &Name, draw: u64) {
    let all = client.list_all_versions(bucket, key).await.unwrap();
    match (draw % 5, all.get((draw / 5) as usize % all.len().max(1))) {
        (0, Some(_)) => _ = client.delete(bucket, key).await.unwrap(),
        (1, Some(it)) => {
            _ = client.delete_version(bucket, key, &it.version_id, false).await.unwrap()
        }
        (2, Some(it)) if !it.is_marker => {
            client.set_tags(bucket, key, &it.version_id, &format!("t={draw}")).await.unwrap();
        }
        _ => _ = client.put(bucket, key, draw.to_string()).await.unwrap(),
    }
}

/// Kills a restore at one of its first writes, if it makes so many. Returns the requests that were on their way.
pub async fn interrupt(
    cluster: &Cluster,
    store: &Cluster,
    options: &str,
    may_leave_out: bool,
) -> Vec<Request> {
    let (late, (sender, mut stalled)) =
        (Arc::new(Mutex::new(Vec::new())), tokio::sync::watch::channel(()));
    let (server, held) = (cluster.endpoint(0).to_owned(), late.clone());
    let (passed, most) = (AtomicU64::new(0), random::within(0..40));
    let proxy = serve(move |request| {
        let is_write = ["PUT ", "DELETE "].iter().any(|it| request.head.starts_with(it));
        let stalls = is_write && passed.fetch_add(1, Ordering::Relaxed) >= most;
        let (server, held, sender) = (server.clone(), held.clone(), sender.clone());
        async move {
            if !stalls {
                return request.send(&server).await;
            }
            held.lock().unwrap().push(request);
            sender.send_replace(());
            std::future::pending().await
        }
    })
    .await;
    let mut restore =
        start(cluster, command(cluster, store, &format!("restore {options} --endpoints {proxy}")));
    tokio::select! {
        _ = stalled.changed() => {}
        status = restore.exit() => {
            let log = std::fs::read_to_string(cluster.site.path("backup.log")).unwrap();
            let has_left_out = log.lines().last().is_some_and(|it| it.contains(LEFT_OUT));
            assert!(status.success() || has_left_out && may_leave_out, "{log}");
        }
    }
    drop(restore);
    std::mem::take(&mut late.lock().unwrap())
}

/// Restores in up to three runs, and returns the result, which no late write may change.
/// The log is trimmed between them if it `trims`.
async fn restore(cluster: &Cluster, store: &Cluster, options: &str, trims: bool) -> State {
    restore_reporting(cluster, store, options, trims).await.0
}

/// The same with `--keep`. While the log is whole, it must leave out just the values whose keys keep a stale one.
async fn keep(cluster: &Cluster, store: &Cluster, [base, head]: [&State; 2], trims: bool) -> State {
    let (now, report) = restore_reporting(cluster, store, "--keep", trims).await;
    let is_stale = |name: &Name| {
        let [base, head, now] = [base, head, &now].map(|it| it[name].value());
        name.0 == PLAIN && now.is_some() && now == base && head.is_some() && head != base
    };
    let is_told = match names().filter(is_stale).count() {
        0 => !report.contains(LEFT_OUT),
        count => report.contains(&format!("error: {count} of the things")),
    };
    assert!(is_told || trims, "{report}");
    now
}

async fn restore_reporting(
    cluster: &Cluster,
    store: &Cluster,
    options: &str,
    trims: bool,
) -> (State, String) {
    let (mut late, may_leave_out) = (Vec::new(), options == "--keep");
    for _ in 0..random::within(0..3) {
        late.extend(interrupt(cluster, store, options, may_leave_out).await);
        if trims && random::within(0..2) == 0 {
            cluster.client().trim(u64::MAX).await.unwrap();
        }
    }
    let report = finishes(cluster, store, &format!("restore {options}"), may_leave_out).await;
    let end = cluster.client().log_end().await.unwrap();
    join_all(late.iter().map(|request| request.send(cluster.endpoint(0)))).await;
    assert_eq!(cluster.client().log_end().await.unwrap(), end, "a late write has taken effect");
    (read(cluster).await, report)
}

/// What the cluster that is restored into has been through.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    GoneOn,
    OldDisks,
    Recovered,
}

type State = BTreeMap<Name, Stack>;

/// A cluster that has met its fate, its backup, what it has, and what the last head has.
async fn parted(fate: Fate) -> (Cluster, Cluster, State, State) {
    let (mut cluster, store) = (empty_cluster().await, Cluster::new(1).await);
    for bucket in [PLAIN, VERSIONED] {
        cluster.client().create_bucket(bucket).await.unwrap();
    }
    change(&cluster, 1).await;
    cluster.client().set_versioning(VERSIONED, Versioning::Enabled).await.unwrap();
    change(&cluster, 4).await;
    ok(&cluster, &store, "run").await;
    let base = read(&cluster).await;
    let mut head = base.clone();
    if fate != Fate::GoneOn {
        keep_disk(&mut cluster).await;
        change(&cluster, 3).await;
        ok(&cluster, &store, "run").await;
        head = read(&cluster).await;
        go_back(&mut cluster).await;
    }
    if fate == Fate::Recovered {
        recover(&mut cluster).await;
    }
    (cluster, store, base, head)
}

async fn check(fate: Fate, is_trimmed: bool) {
    let (cluster, store, base, head) = parted(fate).await;
    let changes = change(&cluster, 2).await;
    if is_trimmed {
        cluster.client().trim(u64::MAX).await.unwrap();
    }
    let own = read(&cluster).await;

    let kept = keep(&cluster, &store, [&base, &head], is_trimmed).await;
    for name in names() {
        let [base, head, own, now] = [&base, &head, &own, &kept].map(|it| &it[&name]);
        let case = format!("{name:?}\nbase {base:?}\nhead {head:?}\nown  {own:?}\nnow  {now:?}");
        if changes[&name] == 0 && !is_trimmed {
            assert_eq!(now.current(), head.current(), "{case}");
            assert!(head.values().all(|it| now.0.contains(it)), "{case}");
            assert!(now.values().all(|it| head.0.contains(it)), "{case}");
        }
        assert!(
            now == own || fate != Fate::GoneOn && (name.0 == VERSIONED || own == base),
            "{case}"
        );
        assert!(now.value() == own.value() || own.value() == base.value(), "{case}");
        assert!([own.value(), head.value()].contains(&now.value()), "{case}");
        let mut removed = base.values().filter(|it| own.find(it).is_none());
        assert!(removed.all(|it| now.find(it).is_none()), "{case}");
        assert!(own.values().all(|it| base.0.contains(it) || now.0.contains(it)), "{case}");
    }

    let overwritten = restore(&cluster, &store, "--overwrite --delete-extra", is_trimmed).await;
    for name in names() {
        let [base, head, own, now] = [&base, &head, &kept, &overwritten].map(|it| &it[&name]);
        let case = format!("{name:?}\nbase {base:?}\nhead {head:?}\nown  {own:?}\nnow  {now:?}");
        assert_eq!(now.current(), head.current(), "{case}");
        assert!(head.values().all(|it| now.0.contains(it)), "{case}");
        let mut added = own.values().filter(|it| base.find(it).is_none());
        assert!(name.0 == PLAIN || added.all(|it| now.find(it).is_some()), "{case}");
    }
    if fate == Fate::OldDisks && !is_trimmed {
        assert_eq!(restore(&empty_cluster().await, &store, "--parallel 8", false).await, head);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_restores_into_a_cluster_that_has_gone_on_agree_with_the_model() {
    check(Fate::GoneOn, false).await;
    check(Fate::GoneOn, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_restores_into_old_disks_and_a_new_cluster_agree_with_the_model() {
    check(Fate::OldDisks, false).await;
    check(Fate::OldDisks, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_restores_into_a_recovered_cluster_agree_with_the_model() {
    check(Fate::Recovered, false).await;
    check(Fate::Recovered, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_restores_with_a_damaged_page_give_what_is_sure_and_take_nothing() {
    let (cluster, store, base, head) = parted(Fate::OldDisks).await;
    let pages = objects(&store, "pages/0000000001").await;
    store.client().delete(PLACE, &pages[random::within(0..pages.len())]).await.unwrap();
    let nothing = State::from_iter(names().map(|it| (it, Stack::default())));
    for (cluster, own) in [(cluster, base.clone()), (empty_cluster().await, nothing)] {
        let restored = restore(&cluster, &store, "--allow-missing", false).await;
        for name in names() {
            let [base, head, own, now] = [&base, &head, &own, &restored].map(|it| &it[&name]);
            let case =
                format!("{name:?}\nbase {base:?}\nhead {head:?}\nown  {own:?}\nnow  {now:?}");
            let is_sure = head.current().is_some_and(|it| base.find(it).is_none());
            assert!(
                now.value() == head.value() || !is_sure && now.value() == own.value(),
                "{case}"
            );
            assert!(name.0 == PLAIN || own.values().all(|it| now.find(it).is_some()), "{case}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_restores_keep_the_tags_that_clients_set_meanwhile() {
    let (cluster, store, base, head) = parted(Fate::OldDisks).await;
    let first = Stalled::by_source((&cluster, &store), "restore --keep --parallel 4", "PUT ").await;
    let (client, mut tagged) = (cluster.client(), Vec::new());
    for (name, draw) in Vec::from_iter(names().step_by(2).map(|it| (it, random::within(0..60)))) {
        let all = client.list_all_versions(name.0, &name.1).await.unwrap();
        // It may be a marker, or one of the restore's last requests may remove it.
        if let Some(it) = all.get(draw % all.len().max(1))
            && client.set_tags(name.0, &name.1, &it.version_id, "by=client").await.is_ok()
        {
            tagged.push(name);
        }
    }
    assert!(!tagged.is_empty());
    if !first.succeeds().await {
        keep(&cluster, &store, [&base, &head], false).await;
    }
    for (name, now) in read(&cluster).await {
        match tagged.contains(&name) {
            true => assert!(now.values().any(|it| it.tags == "by=client"), "{name:?} {now:?}"),
            false => assert_eq!(now.current(), head[&name].current(), "{name:?}"),
        }
    }
}
