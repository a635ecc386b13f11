//! The servers for the clients of a program that runs for long, as the cluster's [`membership`] changes.
//!
//! A client takes a whole timeout to give up on an address that it has no route to. So it is given the
//! spares only once one of them has answered, and the preferred servers have not.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;

use crate::membership::{self, Addresses, Members, Reported, bare};
use crate::{Config, Endpoint, Result};

/// So many of the preferred servers are asked, before as many spares are.
const ASKED: usize = 3;

/// The addresses that clients use just now. See [`Config::roster`].
#[derive(Clone)]
pub struct Roster {
    shared: Arc<Shared>,
    /// The task that keeps them current ends with the last clone.
    _following: Arc<JoinSet<()>>,
}

struct Shared {
    config: Config,
    /// The preferred addresses, and the spares.
    tiers: Mutex<[Vec<String>; 2]>,
    /// Whether a server has ever answered at the address that it knows itself by. Until then they may
    /// all be behind a proxy, which is not to be bypassed.
    is_direct: AtomicBool,
    in_use: Mutex<Arc<[String]>>,
}

impl Roster {
    /// Begins with `listed`, and follows the `listing` and the cluster's status. It needs a runtime.
    pub fn follow(listed: &[String], listing: Addresses, config: &Config) -> Roster {
        let shared = Arc::new(Shared {
            config: config.clone(),
            tiers: Mutex::new([listed.into(), Vec::new()]),
            is_direct: false.into(),
            in_use: Mutex::new(listed.into()),
        });
        let following =
            JoinSet::from_iter([membership::follow(shared.clone(), listing, listed.into())]);
        Roster { shared, _following: Arc::new(following) }
    }

    /// It gives the same allocation for as long as they stay the same.
    pub fn addresses(&self) -> Arc<[String]> {
        self.shared.in_use.lock().clone()
    }
}

impl Shared {
    fn adopt(&self, addresses: &[String]) {
        let mut in_use = self.in_use.lock();
        if **in_use != *addresses {
            tracing::info!(servers = addresses.len(), "the list of servers has changed");
            *in_use = addresses.into();
        }
    }
}

impl Members for Shared {
    async fn ask(&self) -> Option<Result<Vec<Reported>>> {
        let tiers = self.tiers.lock().clone();
        let usable = if self.is_direct.load(Ordering::Relaxed) { 2 } else { 1 };
        for tier in 0..usable {
            let asked = Vec::from_iter(tiers[tier].choose_multiple(&mut rand::rng(), ASKED));
            for address in asked {
                match membership::reported_by(&Endpoint::new(address, &self.config).ok()?).await {
                    Some(Ok(reported)) => {
                        let is_direct = reported.iter().any(|(it, _)| bare(it) == bare(address));
                        self.is_direct.fetch_or(is_direct, Ordering::Relaxed);
                        self.adopt(&tiers[..=tier].concat());
                        return Some(Ok(reported));
                    }
                    // A spare's address may be somebody else's by now.
                    Some(Err(error)) if tier == 0 && !error.is_transient() => {
                        return Some(Err(error));
                    }
                    _ => {}
                }
            }
        }
        None
    }

    fn replace(&self, preferred: &[String], spares: &[String]) -> Result<()> {
        for address in preferred.iter().chain(spares) {
            Endpoint::new(address, &self.config)?;
        }
        *self.tiers.lock() = [preferred.into(), spares.into()];
        Ok(())
    }
}
