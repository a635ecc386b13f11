//! Whole packs that are decoded once, and kept for a moment for others who need them too.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_core::model::rows::Extent;
use shardwright_env::Env;
use shardwright_runtime::budget::{Budget, Reservation};
use tokio::sync::OnceCell;

/// A pack that nobody has used for this long is dropped, within as long again.
const KEPT: Duration = Duration::from_secs(1);
const MAX_PACKS: u64 = 512;

pub(crate) struct Decodings {
    env: Env,
    memory: Budget,
    /// The oldest comes first. One that has no other owner is idle.
    all: Mutex<Vec<Arc<Decoding>>>,
}

pub(crate) struct Decoding {
    pub(crate) whole: Extent,
    /// Whoever needs them first reads them. If it gives up, the next does.
    pub(crate) bytes: OnceCell<Option<Bytes>>,
    was_used: AtomicBool,
    _memory: Reservation,
}

impl Decodings {
    pub(crate) fn new(env: &Env, bytes: u64) -> Arc<Decodings> {
        let memory = Budget::new(env.clone(), bytes);
        Arc::new(Decodings { env: env.clone(), memory, all: Mutex::default() })
    }

    pub(crate) fn find(&self, whole: &Extent) -> Option<Arc<Decoding>> {
        let found = self.all.lock().iter().find(|it| it.whole == *whole)?.clone();
        found.was_used.store(true, Ordering::Relaxed);
        Some(found)
    }

    /// Makes room for a pack, unless all the memory is in use.
    pub(crate) fn begin(self: &Arc<Self>, whole: Extent) -> Option<Arc<Decoding>> {
        let bytes = u64::from(whole.len).max(self.memory.total_bytes() / MAX_PACKS);
        let mut all = self.all.lock();
        let _memory = loop {
            if let Some(memory) = self.memory.try_reserve(bytes) {
                break memory;
            }
            let idle = all.iter().position(|it| Arc::strong_count(it) == 1)?;
            all.remove(idle);
        };
        let decoding =
            Arc::new(Decoding { whole, bytes: OnceCell::new(), was_used: false.into(), _memory });
        all.push(decoding.clone());
        drop(all);
        let (decodings, kept) = (self.clone(), Arc::downgrade(&decoding));
        self.env.spawn(async move {
            loop {
                decodings.env.sleep(KEPT).await;
                let is_in_use = kept.strong_count() > 1;
                let Some(decoding) = kept.upgrade() else { return };
                if !decoding.was_used.swap(is_in_use, Ordering::Relaxed) && !is_in_use {
                    return decodings.forget(&decoding);
                }
            }
        });
        Some(decoding)
    }

    /// Lets nobody else find a pack. Its memory is free once its users are done.
    pub(crate) fn forget(&self, decoding: &Arc<Decoding>) {
        self.all.lock().retain(|it| !Arc::ptr_eq(it, decoding));
    }
}
