//! What all of one client's requests share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use crate::Moment;
use crate::job::CLASSES;
use crate::keys::Keys;
use crate::usual::Usual;

/// One client's knowledge of its requests. Clones share it.
#[derive(Clone)]
pub struct Steering(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    clock: Box<dyn Fn() -> Moment + Send + Sync>,
    pub usual: [Usual; CLASSES],
    pub keys: Keys,
    pub in_flight: AtomicUsize,
    pub counts: Counts,
}

/// What has happened since the start.
#[derive(Default)]
pub struct Counts {
    /// Attempts of any kind.
    pub trips: AtomicU64,
    /// Reads that a server has referred to their value's keeper, and puts that it was too busy for.
    pub referrals: AtomicU64,
    /// Requests that passed their key's server by, since that was late.
    pub detours: AtomicU64,
    /// Second attempts at late requests.
    pub hedges: AtomicU64,
    /// Those whose answer came first.
    pub won_hedges: AtomicU64,
}

impl Steering {
    /// The clock must never go back.
    pub fn new(clock: impl Fn() -> Moment + Send + Sync + 'static) -> Steering {
        let (usual, in_flight, counts) = Default::default();
        let (clock, keys) = (Box::new(clock), Keys::new());
        Steering(Arc::new(Shared { clock, usual, keys, in_flight, counts }))
    }

    /// What its clock says.
    pub fn now(&self) -> Moment {
        (self.0.clock)()
    }

    /// For metrics.
    pub fn counts(&self) -> &Counts {
        &self.0.counts
    }
}

/// Returns the count before.
pub(crate) fn count(counter: &AtomicU64) -> u64 {
    counter.fetch_add(1, Ordering::Relaxed)
}
