//! Choosing a server by an object's key, with bounded load.
//!
//! Any server answers any request, but the one that took a PUT has the value in memory, and saves a
//! GET the trip to other servers. So each key ranks the servers by rendezvous hashing, and a request
//! goes to the first that is usable and not too busy. The bound spreads the requests for a popular
//! key over the next servers in its ranking (Mirrokni, Thorup and Zadimoghaddam, 2016).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A server may have up to 150% of the average number of requests in flight.
const BOUND_PERCENT: usize = 150;
/// A server may always have this many requests in flight. Otherwise, under a light load, any two
/// requests that overlap would be sent to different servers.
const MIN_BOUND: usize = 8;

/// Chooses among servers by key. All routers that know the same addresses, in whatever order, agree
/// on each key's server. Each counts only the load that it has routed itself.
pub struct KeyRouter {
    servers: Vec<Server>,
}

struct Server {
    address_hash: u64,
    in_flight: Arc<AtomicUsize>,
}

/// A request that counts towards its server's load until this is dropped.
pub struct Routed {
    /// The server's index among the router's addresses.
    pub server: usize,
    in_flight: Arc<AtomicUsize>,
}

impl KeyRouter {
    /// A router for the servers at these addresses, each `host:port`.
    pub fn new<'a>(addresses: impl IntoIterator<Item = &'a str>) -> KeyRouter {
        let server = |address: &str| Server {
            address_hash: xxh3_64(address.as_bytes()),
            in_flight: Arc::default(),
        };
        KeyRouter { servers: addresses.into_iter().map(server).collect() }
    }

    /// Chooses the server for a request, unless none is usable.
    pub fn route(&self, key: &str, is_usable: impl Fn(usize) -> bool) -> Option<Routed> {
        let load = |server: &Server| server.in_flight.load(Ordering::Relaxed);
        let usable = self.servers.iter().enumerate().filter(|&(index, _)| is_usable(index));
        let (count, total) = (usable.clone())
            .fold((0, 0), |(count, total), (_, server)| (count + 1, total + load(server)));
        let bound = MIN_BOUND.max(((total + 1) * BOUND_PERCENT).div_ceil(100 * count.max(1)));
        let key_hash = xxh3_64(key.as_bytes()).to_le_bytes();
        let (index, server) = usable.max_by_key(|(_, server)| {
            (load(server) < bound, xxh3_64_with_seed(&key_hash, server.address_hash))
        })?;
        server.in_flight.fetch_add(1, Ordering::Relaxed);
        Some(Routed { server: index, in_flight: server.in_flight.clone() })
    }
}

impl Drop for Routed {
    fn drop(&mut self) {
        self.in_flight.fetch_sub(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn addresses() -> Vec<String> {
        (0..25).map(|id| format!("10.0.0.{id}:9000")).collect()
    }

    #[test]
    fn keys_spread_evenly_and_only_those_of_a_failed_server_move() {
        let addresses = addresses();
        let router = KeyRouter::new(addresses.iter().map(String::as_str));
        let reversed = KeyRouter::new(addresses.iter().rev().map(String::as_str));
        let mut counts = [0; 25];
        for key in (0..25_000).map(|number| format!("live/{number}.ts")) {
            let server = router.route(&key, |_| true).unwrap().server;
            counts[server] += 1;
            assert_eq!(reversed.route(&key, |_| true).unwrap().server, 24 - server);
            let without_7 = router.route(&key, |server| server != 7).unwrap().server;
            assert_eq!(without_7 == server, server != 7);
        }
        assert!(counts.iter().all(|count| (850..1150).contains(count)), "{counts:?}");
        assert!(router.route("key", |_| false).is_none());
    }

    #[test]
    fn a_crowd_on_one_key_is_spread_and_the_key_returns_afterwards() {
        let router = KeyRouter::new(addresses().iter().map(String::as_str));
        let route = || router.route("final.m3u8", |_| true).unwrap();
        let usual = route().server;
        let crowd: Vec<_> = (0..1000).map(|_| route()).collect();
        let load = |server| crowd.iter().filter(|routed| routed.server == server).count();
        assert_eq!((0..25).map(load).max(), Some(60));
        drop(crowd);
        assert_eq!(route().server, usual);
    }
}
