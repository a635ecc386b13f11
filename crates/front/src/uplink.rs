//! How long the front's own queues keep any request, on its link or in its runtime.
//!
//! A health check waits in those too. If the front took that for its servers' silence, it would send each write to
//! further servers, and so keep the queue full. So a late check counts only against what others answer at that moment.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::RwLock;
use rand::seq::IndexedRandom;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::outside::{Endpoint, rng};

/// No path is like this, so a server refuses it at once, even in an election.
const ECHO: &str = "/%ff";
/// So many servers are asked in each period, until one answers.
const ASKED: usize = 3;
const PERIOD: Duration = Duration::from_millis(500);
/// No queue is deeper than this. If none has answered by then, all are silent.
const LONGEST: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct Uplink {
    pub servers: RwLock<Vec<Endpoint>>,
    /// When the last measurement ended, and what it found.
    last: Mutex<Option<(Instant, Duration)>>,
}

impl Uplink {
    /// The time that the quickest of some servers takes to answer now, or none if nobody answers.
    pub async fn round_trip(&self) -> Duration {
        let asked_at = Instant::now();
        let mut last = self.last.lock().await;
        if let Some((_, trip)) = last.filter(|&(at, _)| at >= asked_at) {
            return trip;
        }
        let trip = timeout(LONGEST, self.measure()).await.unwrap_or_default();
        last.insert((Instant::now(), trip)).1
    }

    async fn measure(&self) -> Duration {
        let mut echoes = FuturesUnordered::new();
        loop {
            echoes
                .extend(self.servers.read().choose_multiple(&mut rng(), ASKED).cloned().map(echo));
            if let Ok(trip) = timeout(PERIOD, echoes.next()).await {
                return trip.unwrap_or_default();
            }
        }
    }
}

/// A refused connection has come through the queue too.
async fn echo(server: Endpoint) -> Duration {
    let (began, request) = (Instant::now(), http::Request::get(ECHO).body(None));
    if let Ok(mut answer) = server.forward(request.expect("it is valid")).await {
        _ = answer.bytes().await;
    }
    began.elapsed()
}
