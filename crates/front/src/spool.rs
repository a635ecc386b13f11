//! The memory for writes that no server has acknowledged. A write that finds it full is not read
//! until there is room, so TCP holds its encoder back.
//!
//! Half-received bodies could fill a plain pool, and then none would ever end. So a part is kept in
//! reserve, for one body at a time to finish with. Playlists have a reserve of their own, since one
//! may hold it while it waits for a segment.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::unconstrained;

/// The smallest spool.
pub const MIN_SPOOL_BYTES: usize = 1 << 20;
const MAX_BODY_BYTES: usize = 256 << 20;
const MAX_PLAYLIST_BYTES: usize = 16 << 20;
const WARNING_PERIOD: Duration = Duration::from_secs(5);

pub struct Spool {
    pub limit_bytes: usize,
    used_bytes: AtomicUsize,
    common: Arc<Semaphore>,
    for_segments: Reserve,
    for_playlists: Reserve,
    held_back: AtomicUsize,
    warned_at: Mutex<Option<Instant>>,
}

#[derive(Clone)]
struct Reserve {
    bytes: usize,
    turn: Arc<Semaphore>,
}

/// One write's part of the spool, until it is dropped.
pub struct Room {
    spool: Arc<Spool>,
    reserve: Reserve,
    bytes: usize,
    common: Option<OwnedSemaphorePermit>,
    reserve_turn: Option<OwnedSemaphorePermit>,
}

impl Spool {
    pub fn new(limit_bytes: usize) -> Arc<Spool> {
        let reserve = |bytes| Reserve { bytes, turn: Arc::new(Semaphore::new(1)) };
        let for_segments = reserve(MAX_BODY_BYTES.min(limit_bytes / 2));
        let for_playlists = reserve(MAX_PLAYLIST_BYTES.min(limit_bytes / 8));
        let common_bytes = limit_bytes - for_segments.bytes - for_playlists.bytes;
        Arc::new(Spool {
            limit_bytes,
            used_bytes: AtomicUsize::new(0),
            common: Arc::new(Semaphore::new(common_bytes.min(Semaphore::MAX_PERMITS))),
            for_segments,
            for_playlists,
            held_back: AtomicUsize::new(0),
            warned_at: Mutex::new(None),
        })
    }

    /// An empty room.
    pub fn room(self: &Arc<Self>, is_for_playlist: bool) -> Room {
        let reserve = if is_for_playlist { &self.for_playlists } else { &self.for_segments };
        let reserve = reserve.clone();
        Room { spool: self.clone(), reserve, bytes: 0, common: None, reserve_turn: None }
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// How many writes are waiting for room.
    pub fn held_back(&self) -> usize {
        self.held_back.load(Ordering::Relaxed)
    }

    fn warn_of_fullness(&self) {
        let mut warned_at = self.warned_at.lock();
        if warned_at.is_none_or(|at| at.elapsed() >= WARNING_PERIOD) {
            *warned_at = Some(Instant::now());
            tracing::warn!(
                event = "spool_full",
                used_bytes = self.used_bytes(),
                limit_bytes = self.limit_bytes,
                "the spool is full, so encoders must wait until the servers have taken some of it"
            );
        }
    }
}

impl Room {
    /// The most that it may grow to.
    pub fn limit_bytes(&self) -> usize {
        self.reserve.bytes
    }

    pub async fn grow_to(&mut self, bytes: usize) {
        let more_bytes = bytes.saturating_sub(self.bytes);
        if self.reserve_turn.is_none()
            && unconstrained(self.acquire(more_bytes)).now_or_never().is_none()
        {
            let _counted = HeldBack::new(self.spool.clone());
            self.acquire(more_bytes).await;
        }
        self.bytes += more_bytes;
        self.spool.used_bytes.fetch_add(more_bytes, Ordering::Relaxed);
    }

    async fn acquire(&mut self, bytes: usize) {
        let permits = u32::try_from(bytes).expect("a room grows by one read at a time");
        tokio::select! {
            biased;
            Ok(more) = self.spool.common.clone().acquire_many_owned(permits) => {
                match &mut self.common {
                    Some(common) => common.merge(more),
                    None => self.common = Some(more),
                }
            }
            Ok(turn) = self.reserve.turn.clone().acquire_owned() => self.reserve_turn = Some(turn),
        }
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.spool.used_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

struct HeldBack(Arc<Spool>);

impl HeldBack {
    fn new(spool: Arc<Spool>) -> HeldBack {
        spool.warn_of_fullness();
        spool.held_back.fetch_add(1, Ordering::Relaxed);
        HeldBack(spool)
    }
}

impl Drop for HeldBack {
    fn drop(&mut self) {
        self.0.held_back.fetch_sub(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn one_body_can_finish_though_halves_of_others_fill_the_spool() {
        let spool = Spool::new(8000);
        let grows = |room: &mut Room, bytes| room.grow_to(bytes).now_or_never().is_some();
        let [mut first, mut second, mut playlist] = [false, false, true].map(|it| spool.room(it));
        assert!(grows(&mut first, 1500) && grows(&mut second, 1500));
        assert!(grows(&mut playlist, 1000) && grows(&mut first, 4000));
        assert!(!grows(&mut second, 1501));
        drop(first);
        assert!(grows(&mut second, 4000));
        assert_eq!((spool.used_bytes(), spool.held_back()), (5000, 0));
    }
}
