//! The client's side of [steering](shardwright_steering): the clock and the headers.

use std::sync::Arc;

use hyper::HeaderMap;
use shardwright_api::{REFERRAL_HEADER, Referral, Report, STEERING_HEADER};
use shardwright_steering::{Errand, Gauge, Job, Kind, Moment, Steering, Trip};
use tokio::time::{Instant, sleep};

/// A steering that goes by the runtime's clock.
pub fn new_steering() -> Steering {
    let began = Instant::now();
    Steering::new(move || began.elapsed())
}

/// Waits until a steering's clock says this.
pub async fn sleep_until(steering: &Steering, moment: Moment) {
    sleep(moment.saturating_sub(steering.now())).await;
}

/// Lets a trip hear the head of its answer, and takes out what only it is to know.
pub fn hear(trip: &Trip, status: u16, headers: &mut HeaderMap) -> Option<Referral> {
    let report = headers.remove(STEERING_HEADER);
    trip.hear(status, report.and_then(|it| it.to_str().ok()?.parse::<Report>().ok()));
    let referral = headers.remove(REFERRAL_HEADER).filter(|_| status == 421)?;
    Some(Referral::parse(referral.to_str().unwrap_or_default()))
}

/// Chooses among servers by key alone, with bounded load. All routers that know the same addresses, in
/// whatever order, agree on each key's server. Each counts only the load that it has routed itself.
pub struct KeyRouter {
    steering: Steering,
    gauges: Vec<Arc<Gauge>>,
}

/// A request that counts towards its server's load until this is dropped.
pub struct Routed {
    /// The server's index among the router's addresses.
    pub server: usize,
    _trip: Trip,
}

impl KeyRouter {
    /// A router for the servers at these addresses, each `host:port`.
    pub fn new<'a>(addresses: impl IntoIterator<Item = &'a str>) -> KeyRouter {
        let gauges = addresses.into_iter().map(|address| Gauge::new(address).into()).collect();
        KeyRouter { steering: new_steering(), gauges }
    }

    /// Chooses the server for a request, unless none is usable.
    pub fn route(&self, key: &str, is_usable: impl Fn(usize) -> bool) -> Option<Routed> {
        let offers = self.gauges.iter().enumerate().filter(|&(index, _)| is_usable(index));
        let trip = Errand::new(&self.steering, Job::new(key, Kind::Other)).begin(offers)?;
        Some(Routed { server: trip.server(), _trip: trip })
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
