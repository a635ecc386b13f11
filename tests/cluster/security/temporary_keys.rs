//! Temporary keys through a server's failure, and beside the log, quotas, expiry, backups and the mirror.

use std::cell::Cell;
use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use futures::FutureExt;
use futures::future::{join, join_all};
use shardwright_api::Versioning;
use shardwright_client::{Config, CredentialKind, Grant, NewCredential, Right};

use crate::harness::backup::{self, assert_same_objects, empty_cluster};
use crate::harness::front::Front;
use crate::harness::{BUCKET, Cluster, Request, eventually, mirror, random, shardwright, succeeds};

const PREFIXES: [&str; 3] = ["ch1/", "ch10/", "ch2/"];
const TURNS: usize = 60;

pub struct Temporary {
    pub key: Config,
    pub token: String,
}

impl Temporary {
    pub async fn new(cluster: &Cluster, parent: &Config, action: &str, prefix: &str) -> Temporary {
        let resource = format!("arn:aws:s3:::{BUCKET}/{prefix}*");
        let policy = serde_json::json!({ "Statement": { "Effect": "Allow", "Action": action, "Resource": resource } });
        Temporary::with(cluster, parent, &format!("Policy={policy}")).await
    }

    async fn with(cluster: &Cluster, parent: &Config, parameters: &str) -> Temporary {
        let (status, xml) = assume_role(cluster, parameters).signed(parent).send().await;
        assert_eq!(status, 200, "{xml}");
        let field = |name: &str| xml.split(&format!("<{name}>")).nth(1)?.split('<').next();
        let [access_key, secret_key, token] =
            ["AccessKeyId", "SecretAccessKey", "SessionToken"].map(|it| field(it).unwrap().into());
        Temporary { key: Config { access_key, secret_key, ..parent.clone() }, token }
    }

    pub async fn send(&self, request: Request) -> (u16, String) {
        let token = format!("x-amz-security-token: {}", self.token);
        request.header(&token).signed(&self.key).send().await
    }

    async fn put(&self, cluster: &Cluster, id: usize, key: &str) -> (u16, String) {
        self.send(Request::new("PUT", &at(cluster, id, key)).chunked("value")).await
    }
}

fn assume_role(cluster: &Cluster, parameters: &str) -> Request {
    Request::new("POST", &url(cluster, 0, "")).chunked(format!("Action=AssumeRole&{parameters}"))
}

fn url(cluster: &Cluster, id: usize, path: &str) -> String {
    format!("http://{}/{path}", cluster.endpoint(id))
}

pub fn at(cluster: &Cluster, id: usize, key: &str) -> String {
    url(cluster, id, &format!("{BUCKET}/{key}"))
}

async fn run(cluster: &Cluster, arguments: &str) -> String {
    succeeds(shardwright(arguments).arg("--cluster").arg(cluster.site.dir())).await
}

/// A customer's key.
pub async fn parent(cluster: &Cluster) -> Config {
    let output = run(cluster, &format!("key create --right admin --bucket {BUCKET}")).await;
    let value = |name| output.lines().find_map(|line| line.strip_prefix(name)).unwrap().into();
    let (access_key, secret_key) = (value("AWS_ACCESS_KEY_ID="), value("AWS_SECRET_ACCESS_KEY="));
    Config { access_key, secret_key, ..cluster.credentials() }
}

/// Puts, gets and deletes under all the prefixes, and checks each answer. `None` is a missing key.
async fn stream(key: &Temporary, own: &str, buckets: &[String], turns: &Cell<usize>) {
    let mut known = BTreeMap::<String, (Option<String>, Vec<Option<String>>)>::new();
    for turn in 0..TURNS {
        let prefix = if random::chance(0.7) { own } else { PREFIXES[random::within(0..3)] };
        let name = format!("{prefix}{}", random::within(0..3));
        let url = format!("{}/{name}", buckets[random::within(0..buckets.len())]);
        let method = ["PUT", "PUT", "GET", "GET", "DELETE"][random::within(0..5)];
        let value = (method == "PUT").then(|| format!("{own}{turn}"));
        let request = value.iter().cloned().fold(Request::new(method, &url), Request::chunked);
        let (status, body) = key.send(request).await;
        turns.update(|count| count + 1);
        let (acknowledged, doubtful) = known.entry(name).or_default();
        match (method, status) {
            _ if prefix != own => assert!(matches!(status, 403 | 503), "{own} {url}: {status}"),
            ("GET", 200 | 404) => {
                let read = (status == 200).then_some(body);
                assert!(read == *acknowledged || doubtful.contains(&read), "{url} has {read:?}");
            }
            ("GET", 503) => {}
            (_, 200 | 204) => *acknowledged = value,
            (_, 503) => doubtful.push(value),
            _ => panic!("{method} {url}: {status} {body}"),
        }
    }
}

#[tokio::test]
async fn each_keeps_to_its_prefix_through_a_failure_and_ends_with_its_parent() {
    let mut cluster = Cluster::new(3).await;
    if random::chance(0.5) {
        cluster.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    }
    let (front, parent) = (Front::start(&cluster.site, "").await, parent(&cluster).await);
    let keys = join_all(PREFIXES.map(|it| Temporary::new(&cluster, &parent, "s3:*", it))).await;
    let victim = if random::chance(0.7) { cluster.leader().await } else { random::within(0..3) };
    let others = cluster.all_but(&[victim]);
    let mut buckets = Vec::from_iter(others.iter().map(|&id| url(&cluster, id, BUCKET)));
    buckets.push(front.url(&format!("/{BUCKET}")));

    let (turns, moment) = (Cell::new(0), random::within(0..TURNS));
    let streams = keys.iter().zip(PREFIXES).map(|(key, own)| stream(key, own, &buckets, &turns));
    let failure = async {
        eventually("the moment", async || {
            ensure!(turns.get() >= moment);
            Ok(())
        })
        .await;
        cluster.kill(&[victim]);
    };
    join(join_all(streams), failure).await;
    cluster.serving().await;
    eventually("a write", async || {
        let (status, body) = keys[0].put(&cluster, others[0], "ch1/last").await;
        ensure!(status == 200, "{body}");
        Ok(())
    })
    .await;

    let log = Request::get(&url(&cluster, others[0], "shardwright/log?from=1&limit=1000"));
    let (_, log) = log.signed(&parent).send().await;
    let writes = Vec::from_iter(log.lines().filter(|line| line.contains(r#""key":"ch"#)));
    let author = format!(r#""author":"{}""#, parent.access_key);
    assert!(!writes.is_empty() && writes.iter().all(|line| line.contains(&author)), "{log}");

    // The server that was away has not heard of the revocation, and must never act on what it knew.
    run(&cluster, &format!("key revoke {}", parent.access_key)).await;
    cluster.start(&[victim]);
    cluster.serving().await;
    for (key, id) in keys.iter().zip([victim, others[0], others[1]]) {
        eventually("the key's end", async || {
            let (status, body) = key.send(Request::get(&at(&cluster, id, "ch1/last"))).await;
            assert!(id != victim || status != 200);
            ensure!(body.contains("InvalidAccessKeyId"), "{status} {body}");
            Ok(())
        })
        .await;
    }
}

#[tokio::test]
async fn quotas_and_expiry_apply_and_neither_a_mirror_nor_a_restore_carries_it() {
    let (cluster, store) = join(Cluster::new(1), Cluster::new(1)).await;
    let (parent, room) = (parent(&cluster).await, random::within(2..6));
    let key = Temporary::new(&cluster, &parent, "s3:*", "ch1/").await;
    run(&cluster, &format!("bucket quota {BUCKET} --objects {room}")).await;
    for number in 0..room {
        assert_eq!(key.put(&cluster, 0, &format!("ch1/{number}")).await.0, 200);
    }
    assert!(key.put(&cluster, 0, "ch1/more").await.1.contains("QuotaExceeded"));
    run(&cluster, &format!("bucket expire {BUCKET} ch1/0=1s")).await;
    eventually("room", async || {
        ensure!(key.put(&cluster, 0, "ch1/more").await.0 == 200);
        Ok(())
    })
    .await;
    assert_eq!(key.send(Request::get(&at(&cluster, 0, "ch1/0"))).await.0, 404);

    // The other site has the same parent, by import.
    let place = (store.endpoint(0), &store.credentials());
    let import = serde_json::json!({ "kind": "key", "grant": { "right": "write" },
        "import": { "id": parent.access_key, "secret": parent.secret_key } });
    let import =
        Request::new("POST", &url(&store, 0, "shardwright/keys")).chunked(import.to_string());
    assert_eq!(import.signed(place.1).send().await.0, 200);
    let mirroring = mirror::start(&cluster, &mut mirror::command(&cluster, place, BUCKET));
    mirror::caught_up(&cluster).await;
    drop(mirroring);
    let read = |site| Request::get(&at(site, 0, "ch1/more"));
    assert_eq!(read(&store).signed(&parent).send().await, (200, "value".into()));
    assert_eq!(key.send(read(&store)).await.0, 403);

    let new = empty_cluster().await;
    succeeds(&mut backup::command(&cluster, place, "run")).await;
    succeeds(&mut backup::command(&new, place, "restore")).await;
    assert_same_objects(&cluster, &new).await;
    let (status, body) = key.send(read(&new)).await;
    assert!(status == 403 && body.contains("suspended"), "{body}");
    // The restored bucket is a later one of its name.
    run(&new, "key confirm --all").await;
    assert_eq!(key.send(read(&new)).await.0, 403);
    let renewed = Temporary::new(&new, &parent, "s3:GetObject", "ch1/").await;
    assert_eq!(renewed.send(read(&new)).await, (200, "value".into()));
}

#[tokio::test]
async fn a_key_that_only_writes_cannot_test_a_guess_at_a_value() {
    let cluster = Cluster::new(1).await;
    let key = Temporary::new(&cluster, &parent(&cluster).await, "s3:PutObject", "").await;
    assert_eq!(key.put(&cluster, 0, "pin").await.0, 200);
    let etag = &mirror::tags(&cluster.client(), BUCKET).await["pin"];
    for (condition, status) in [
        (format!("if-match: \"{etag}\""), 403),
        (format!("if-none-match: \"{etag}\""), 403),
        ("if-none-match: *".into(), 412),
    ] {
        let put = Request::new("PUT", &at(&cluster, 0, "pin")).header(&condition).chunked("other");
        assert_eq!(key.send(put).await.0, status, "{condition}");
    }
}

#[tokio::test]
async fn an_expired_one_is_called_so_and_a_restore_gets_none() {
    let cluster = &Cluster::new(1).await;
    let key = Temporary::with(cluster, &cluster.credentials(), "DurationSeconds=1").await;
    let (status, body) = eventually("its end", async || {
        Some(key.put(cluster, 0, "a").await)
            .filter(|it| (400..500).contains(&it.0))
            .context("it lasts")
    })
    .await;
    assert!(status == 400 && body.contains("<Code>ExpiredToken<"), "{status} {body}");

    let ask = assume_role(cluster, "").header("x-shardwright-restore: 1");
    assert_eq!(ask.signed(&cluster.credentials()).send().await.0, 400);
}

#[tokio::test]
async fn a_restore_lets_none_into_the_next_bucket_of_its_name() {
    let (cluster, store) = join(Cluster::new(1), Cluster::new(1)).await;
    let (place, client) = ((store.endpoint(0), &store.credentials()), cluster.client());
    let grant = Grant::everywhere(Right::Write);
    let made =
        client.create_credential(&NewCredential::new(CredentialKind::Key, grant)).await.unwrap();
    let parent = Config { access_key: made.id, secret_key: made.secret.0, ..cluster.credentials() };
    let first_owners = Temporary::new(&cluster, &parent, "s3:*", "").await;
    client.delete_bucket(BUCKET).await.unwrap();
    client.create_bucket(BUCKET).await.unwrap();
    client.put(BUCKET, "secret", "the next owner's").await.unwrap();
    succeeds(&mut backup::command(&cluster, place, "run")).await;

    // This one's bucket is at the position of the first owner's, and is made to stand for the next one's.
    let new = Cluster::new(1).await;
    let adopted = Temporary::new(&new, &new.credentials(), "s3:*", "").await;
    succeeds(&mut backup::command(&new, place, "restore")).await;
    run(&new, "key confirm --all").await;
    let read = || Request::get(&at(&new, 0, "secret"));
    for key in [first_owners, adopted] {
        assert_eq!([key.send(read()).await.0, key.put(&new, 0, "secret").await.0], [403; 2]);
    }
    let renewed = Temporary::new(&new, &parent, "s3:*", "").await;
    assert_eq!(renewed.send(read()).await, (200, "the next owner's".into()));
}

#[tokio::test]
async fn none_reads_what_a_restore_is_putting_into_its_bucket_from_another() {
    let (cluster, store) = join(Cluster::new(1), Cluster::new(1)).await;
    let (place, client) = ((store.endpoint(0), &store.credentials()), cluster.client());
    let names = Vec::from_iter((0..300).map(|number| format!("{number:03}")));
    for put in join_all(names.iter().map(|name| client.put(BUCKET, name, "secret"))).await {
        put.unwrap();
    }
    succeeds(&mut backup::command(&cluster, place, "run")).await;

    let new = Cluster::new(1).await;
    let key = Temporary::new(&new, &new.credentials(), "s3:GetObject", "").await;
    let (mut restore, has_ended) = (backup::command(&new, place, "restore"), Cell::new(false));
    let reads = async {
        while !has_ended.get() {
            let (status, _) = key.send(Request::get(&at(&new, 0, &names[0]))).await;
            ensure!(status != 200, "the key has read the other bucket's object");
        }
        Ok(())
    };
    let (_, verdict) = join(succeeds(&mut restore).map(|_| has_ended.set(true)), reads).await;
    verdict.unwrap();
    assert_eq!(new.client().list_all(BUCKET, "").await.unwrap().len(), names.len());
}
