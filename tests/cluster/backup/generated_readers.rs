//! Who may read what at every moment of a restore, after random histories of buckets, against a model.
//!
//! Each bucket has a history of its own, in which it is opened, closed, given keys, and passed on to other owners.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use shardwright_client::{Client, Config, CredentialKind, Grant, NewCredential, Right};
use tokio::sync::Mutex;

use super::finishes;
use super::generated::interrupt;
use super::keeping::lose;
use crate::harness::{Cluster, Request, random};
use crate::mirror::proxy::serve;

const BUCKETS: usize = 16;
const KEYS: [&str; 2] = ["k1", "k2"];

/// One bucket, on one side. A value begins with its owner's number.
#[derive(Clone, Debug, Default)]
struct Bucket {
    name: String,
    owner: u64,
    is_open: bool,
    values: [Option<String>; 2],
    /// The owner, the id and the secret of every key that has been issued for this name.
    readers: BTreeSet<(u64, String, String)>,
    /// The values that anyone could read at some time.
    published: BTreeSet<String>,
    story: Vec<&'static str>,
}

impl Bucket {
    async fn change(&mut self, client: &Client, draw: u64, configures: bool) {
        let (name, at) = (&self.name, (draw / 8 % 2) as usize);
        self.story.push(match draw % 8 {
            0 => {
                for key in KEYS {
                    client.delete(name, key).await.unwrap();
                }
                client.delete_bucket(name).await.unwrap();
                client.create_bucket(name).await.unwrap();
                (self.owner, self.is_open, self.values) = (draw, false, [None, None]);
                "pass on"
            }
            1 | 2 => {
                let grant = Grant {
                    right: Right::Read,
                    buckets: Some([name.clone()].into()),
                    prefix: None,
                };
                let key = client
                    .create_credential(&NewCredential::new(CredentialKind::Key, grant))
                    .await
                    .unwrap();
                self.readers.insert((self.owner, key.id, key.secret.0));
                "issue"
            }
            3 if configures => {
                self.is_open = !self.is_open;
                match self.is_open {
                    true => client.open_bucket(name, &["k".into()]).await.unwrap(),
                    false => client.close_bucket(name).await.unwrap(),
                }
                "open or close"
            }
            4 => {
                client.delete(name, KEYS[at]).await.unwrap();
                self.values[at] = None;
                "delete"
            }
            _ => {
                let value = self.values[at].insert(format!("{} {draw}", self.owner));
                client.put(name, KEYS[at], value.clone()).await.unwrap();
                "put"
            }
        });
        self.published.extend(self.values.iter().flatten().filter(|_| self.is_open).cloned());
    }
}

async fn change(cluster: &Cluster, buckets: &mut [Bucket], most: usize, configures: bool) {
    let client = &cluster.client();
    join_all(buckets.iter_mut().map(|bucket| {
        let draws = Vec::from_iter((0..random::within(0..=most)).map(|_| random::any()));
        bucket.story.push("|");
        async move {
            for draw in draws {
                bucket.change(client, draw, configures).await;
            }
        }
    }))
    .await;
}

async fn get(
    server: &str,
    path: (&str, &str),
    reader: Option<&(u64, String, String)>,
) -> Option<String> {
    let mut request = Request::get(&format!("http://{server}/{}/{}", path.0, path.1));
    if let Some((_, id, secret)) = reader {
        request = request.signed(&Config::new(id, secret));
    }
    let (status, body) = request.send().await;
    (status == 200).then_some(body)
}

/// What somebody can read of a bucket, and must not.
async fn leaks(server: &str, (head, own): &(Bucket, Bucket)) -> Vec<String> {
    let mut found = Vec::new();
    for reader in head.readers.union(&own.readers).map(Some).chain([None]) {
        for key in KEYS {
            let Some(value) = get(server, (&own.name, key), reader).await else { continue };
            let is_of = |owner: u64| value.starts_with(&format!("{owner} "));
            let is_public = head.published.contains(&value) || own.is_open && is_of(own.owner);
            if !is_public && !reader.is_some_and(|it| is_of(it.0)) {
                found.push(format!("{reader:?} reads {value}\nhead {head:?}\nown  {own:?}"));
            }
        }
    }
    found
}

async fn check(is_trimmed: bool, configures: bool) {
    let (mut cluster, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let mut own = Vec::from_iter(
        (0..BUCKETS).map(|it| Bucket { name: format!("bucket-{it:02}"), ..<_>::default() }),
    );
    for bucket in &own {
        cluster.client().create_bucket(&bucket.name).await.unwrap();
    }
    change(&cluster, &mut own, 4, true).await;
    let mut head = own.clone();
    lose(&mut cluster, &store, async |it| change(it, &mut head, 6, true).await).await;
    change(&cluster, &mut own[BUCKETS / 4..], 4, configures).await;
    if is_trimmed {
        cluster.client().trim(u64::MAX).await.unwrap();
    }

    let pairs = Vec::from_iter(head.iter().cloned().zip(own));
    let shared = Arc::new((cluster.endpoint(0).to_owned(), pairs, Mutex::new(Vec::new())));
    let (server, pairs, found) = &*shared;
    let assert_no_leaks = async || {
        let now = join_all(pairs.iter().map(|pair| leaks(server, pair))).await.concat();
        let first = found.lock().await.iter().chain(&now).next().cloned();
        assert!(first.is_none(), "{}", first.unwrap());
    };
    if random::within(0..2) == 0 {
        interrupt(&cluster, &store, "--keep", true).await;
        assert_no_leaks().await;
    }
    let watched = shared.clone();
    let proxy = serve(move |request| {
        let watched = watched.clone();
        async move {
            let (server, pairs, found) = &*watched;
            let answer = request.send(server).await;
            for pair in pairs.iter().filter(|it| request.head.contains(&it.0.name)) {
                let leaks = leaks(server, pair).await;
                found.lock().await.extend(leaks);
            }
            answer
        }
    });
    finishes(&cluster, &store, &format!("restore --keep --endpoints {}", proxy.await), true).await;
    assert_no_leaks().await;

    for bucket in head[..BUCKETS / 4].iter().filter(|_| !is_trimmed && !configures) {
        let readers = bucket.readers.iter().filter(|it| it.0 == bucket.owner);
        for reader in readers.map(Some).chain(bucket.is_open.then_some(None)) {
            for (key, value) in KEYS.iter().zip(&bucket.values) {
                assert_eq!(
                    &get(server, (&bucket.name, key), reader).await,
                    value,
                    "{reader:?} in {bucket:?}"
                );
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_restores_let_in_the_heads_readers_and_never_a_stranger() {
    for (is_trimmed, configures) in [(false, false), (false, true), (true, true)] {
        check(is_trimmed, configures).await;
    }
}
