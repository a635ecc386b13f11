//! Stories of a small value that lies in every plain fragment, and so has a home.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Command, Condition, Key, Name};
use shardwright_env::Lane;
use shardwright_node::Settings;

use super::lasting::tell;
use crate::client::{Client, STEADY_BUCKET};
use crate::cluster::Cluster;
use crate::history::{Answer, Request, Value};
use crate::network::Link;

const SERVERS: usize = 7;

/// Writes a value, and waits until its gateway is no longer asked for it.
async fn write(cluster: &Arc<Cluster>) -> Name {
    let value = Value { seed: cluster.world.roll(|dice| dice.bits()), size: 20_000 };
    let key = Key { bucket: STEADY_BUCKET.into(), key: value.seed.to_string() };
    let (attributes, condition) = (value.attributes(), Condition::Always);
    let put = Request::Write(Command::Put { key: key.clone(), attributes, condition });
    Client::new(cluster).insist(0, || put.clone()).await;
    cluster.sleep(Duration::from_secs(3)).await;
    Name::Key(key)
}

/// Whether a read is answered promptly while the servers in `deaf` get no requests for bytes.
async fn is_read(cluster: &Arc<Cluster>, name: &Name, reader: usize, deaf: &[usize]) -> bool {
    let links_to = |&to| cluster.ids().map(move |from| Link { from, to, lane: Lane::Read });
    let links: Vec<_> = deaf.iter().flat_map(links_to).collect();
    cluster.wires.cut(&links);
    let get = Request::Get(name.clone(), None);
    let answer = Client::new(cluster).ask(reader, get, Duration::from_millis(900)).await;
    // A read that its client has given up must not go on to fill the cache.
    cluster.sleep(Duration::from_millis(Settings::default().request_timeout_ms)).await;
    cluster.wires.mend(&links);
    matches!(answer, Answer::Fetched(..))
}

#[test]
fn a_value_that_one_server_has_read_takes_another_one_request() {
    tell(SERVERS, Settings::default(), |cluster| async move {
        let name = write(&cluster).await;
        assert!(is_read(&cluster, &name, 0, &[]).await);
        // One of the two may be the home itself.
        for reader in [1, 2] {
            let mut was_read = false;
            for home in cluster.ids() {
                let deaf: Vec<_> = cluster.ids().filter(|&id| id != reader && id != home).collect();
                was_read |= is_read(&cluster, &name, reader, &deaf).await;
            }
            assert!(was_read, "no one server gave {reader} the value");
        }
    });
}

#[test]
fn a_read_does_not_wait_for_a_home_that_talks_but_cannot_hear() {
    tell(SERVERS, Settings { cache_bytes: 0, ..Settings::default() }, |cluster| async move {
        let name = write(&cluster).await;
        for deaf in cluster.ids() {
            assert!(is_read(&cluster, &name, (deaf + 1) % SERVERS, &[deaf]).await);
        }
    });
}
