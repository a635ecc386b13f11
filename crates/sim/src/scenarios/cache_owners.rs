//! Scenarios of a small value that lies in every plain fragment, and so has a cache owner.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Command, Condition, Key, Name};
use shardwright_env::Lane;
use shardwright_node::Settings;

use super::lasting::run;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::Cluster;
use crate::history::{Answer, Request, Value};
use crate::network::Link;

const SERVERS: usize = 7;

/// Writes a value, and waits until its gateway is no longer asked for it.
async fn write(cluster: &Arc<Cluster>) -> Name {
    let value = Value { seed: cluster.world.with_rng(|rng| rng.bits()), size: 20_000 };
    let key = Key { bucket: PERMANENT_BUCKET.into(), key: value.seed.to_string() };
    let (attributes, condition) = (value.attributes(), Condition::Always);
    let put = Request::Write(Command::Put { key: key.clone(), attributes, condition });
    Client::new(cluster).retry(0, || put.clone()).await;
    cluster.sleep(Duration::from_secs(3)).await;
    Name::Key(key)
}

/// Whether a read is answered promptly while the servers in `deaf` get no requests for bytes.
async fn is_read(cluster: &Arc<Cluster>, name: &Name, reader: usize, deaf: &[usize]) -> bool {
    let links_to = |&to| cluster.ids().map(move |from| Link { from, to, lane: Lane::Read });
    let links: Vec<_> = deaf.iter().flat_map(links_to).collect();
    cluster.network.cut(&links);
    let get = Request::Get(name.clone(), None);
    let answer = Client::new(cluster).ask(reader, get, Duration::from_millis(900)).await;
    // A read that its client has given up must not go on to fill the cache.
    cluster.sleep(Duration::from_millis(Settings::default().request_timeout_ms)).await;
    cluster.network.heal(&links);
    matches!(answer, Answer::Fetched(..))
}

#[test]
fn a_value_that_one_server_has_read_takes_another_one_request() {
    run(SERVERS, Settings::default(), |cluster| async move {
        let name = write(&cluster).await;
        assert!(is_read(&cluster, &name, 0, &[]).await);
        // One of the two may be the cache owner itself.
        for reader in [1, 2] {
            let mut was_read = false;
            for cache_owner in cluster.ids() {
                let deaf: Vec<_> =
                    cluster.ids().filter(|&id| id != reader && id != cache_owner).collect();
                was_read |= is_read(&cluster, &name, reader, &deaf).await;
            }
            assert!(was_read, "no one server gave {reader} the value");
        }
    });
}

#[test]
fn a_read_does_not_wait_for_a_cache_owner_that_talks_but_cannot_hear() {
    run(SERVERS, Settings { cache_bytes: 0, ..Settings::default() }, |cluster| async move {
        let name = write(&cluster).await;
        for deaf in cluster.ids() {
            assert!(is_read(&cluster, &name, (deaf + 1) % SERVERS, &[deaf]).await);
        }
    });
}
