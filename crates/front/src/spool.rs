//! The memory for writes that no server has acknowledged. A write that finds it full is read no
//! further until there is room, so TCP holds its encoder back.
//!
//! Half-received bodies could fill a plain pool, and then none would ever end. So a part is kept in
//! reserve, for one body that has its turn to finish with. Playlists have a reserve of their own, since one
//! may hold it while it waits for a segment.
//!
//! That body may be a recording of hours, or its encoder may be blocked on another connection. The
//! spool is then *jammed*: nothing in it is about to be stored. So the largest upload that a healthy
//! server is taking gives up its room.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::unconstrained;
use tokio::time::Instant;

/// The smallest spool.
pub const MIN_SPOOL_BYTES: usize = 1 << 20;
const MAX_BODY_BYTES: usize = 256 << 20;
const MAX_PLAYLIST_BYTES: usize = 16 << 20;
/// The most for all the writes whose credentials no server has accepted.
const MAX_UNPROVEN_BYTES: usize = 64 << 20;
/// A full spool is jammed once nothing has moved in it for this long.
pub const JAM: Duration = Duration::from_millis(500);
const WARNING_PERIOD: Duration = Duration::from_secs(5);

pub struct Spool {
    pub limit_bytes: usize,
    common: Arc<Semaphore>,
    /// An unproven write needs these permits as well as the common ones.
    for_unproven: Arc<Semaphore>,
    for_segments: Reserve,
    for_playlists: Reserve,
    ledger: Mutex<Ledger>,
}

struct Reserve {
    bytes: usize,
    turn: Arc<Semaphore>,
}

struct Ledger {
    rooms: HashMap<u64, Holding>,
    last_room: u64,
    used_bytes: usize,
    held_back: usize,
    /// How many of those are due. The others wait for something else too, and cause no jam.
    due_held_back: usize,
    /// When room for segments was last freed, or their reserve taken.
    moved_at: Instant,
    warned_at: Option<Instant>,
}

#[derive(Default)]
struct Holding {
    bytes: usize,
    common: Option<OwnedSemaphorePermit>,
    unproven: Option<OwnedSemaphorePermit>,
    reserve: Option<OwnedSemaphorePermit>,
    is_for_playlist: bool,
    /// Its write is whole, and waits for nothing but the servers.
    is_leaving: bool,
    /// When its write last offered to give it up.
    offered_at: Option<Instant>,
    /// It was then held back before its turn, which may never come unless it goes on.
    is_stuck: bool,
}

/// Which memory a write may use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// No server has accepted its credential.
    Unproven,
    /// It waits for writes that may need its reserve.
    Waiting,
    Due,
}

/// One write's part of the spool, until it is released or dropped.
pub struct Room {
    spool: Arc<Spool>,
    number: u64,
    pub is_for_playlist: bool,
}

impl Spool {
    pub fn new(limit_bytes: usize) -> Arc<Spool> {
        let permits = |count: usize| Arc::new(Semaphore::new(count.min(Semaphore::MAX_PERMITS)));
        let reserve = |bytes| Reserve { bytes, turn: permits(1) };
        let for_segments = reserve(MAX_BODY_BYTES.min(limit_bytes / 2));
        let for_playlists = reserve(MAX_PLAYLIST_BYTES.min(limit_bytes / 8));
        let common_bytes = limit_bytes - for_segments.bytes - for_playlists.bytes;
        Arc::new(Spool {
            limit_bytes,
            common: permits(common_bytes),
            for_unproven: permits(MAX_UNPROVEN_BYTES.min(common_bytes / 2)),
            for_segments,
            for_playlists,
            ledger: Mutex::new(Ledger {
                rooms: HashMap::new(),
                last_room: 0,
                used_bytes: 0,
                held_back: 0,
                due_held_back: 0,
                moved_at: Instant::now(),
                warned_at: None,
            }),
        })
    }

    /// An empty room.
    pub fn room(self: &Arc<Self>, is_for_playlist: bool) -> Room {
        let mut ledger = self.ledger.lock();
        ledger.last_room += 1;
        let number = ledger.last_room;
        ledger.rooms.insert(number, Holding { is_for_playlist, ..Holding::default() });
        Room { spool: self.clone(), number, is_for_playlist }
    }

    pub fn used_bytes(&self) -> usize {
        self.ledger.lock().used_bytes
    }

    /// How many writes are waiting for room.
    pub fn held_back(&self) -> usize {
        self.ledger.lock().held_back
    }

    /// Whether writes are waiting for room that is being freed, or has been within `period`.
    pub fn is_catching_up(&self, period: Duration) -> bool {
        let ledger = self.ledger.lock();
        ledger.held_back > 0 && ledger.is_moving(period)
    }
}

impl Ledger {
    fn is_jammed(&self) -> bool {
        let is_stuck = |room: &Holding| room.is_stuck && is_recent(room.offered_at);
        self.due_held_back > 0 && !self.is_moving(JAM)
            || self.held_back > 0 && self.rooms.values().any(is_stuck)
    }

    fn is_moving(&self, period: Duration) -> bool {
        self.moved_at.elapsed() < period
            || self.rooms.values().any(|room| room.is_leaving && room.has_room_for_segments())
    }
}

impl Holding {
    fn has_room_for_segments(&self) -> bool {
        self.common.is_some() || self.reserve.is_some() && !self.is_for_playlist
    }
}

impl Room {
    /// The most that it may grow to.
    pub fn limit_bytes(&self) -> usize {
        self.reserve().bytes
    }

    fn reserve(&self) -> &Reserve {
        if self.is_for_playlist { &self.spool.for_playlists } else { &self.spool.for_segments }
    }

    fn with<T>(&self, change: impl FnOnce(&mut Holding) -> T) -> Option<T> {
        self.spool.ledger.lock().rooms.get_mut(&self.number).map(change)
    }

    /// Waits until it has so many bytes, which is for ever if they are beyond its limit.
    pub async fn grow_to(&self, bytes: usize, standing: Standing) {
        if unconstrained(self.acquire(bytes, standing)).now_or_never().is_none() {
            let _counted = HeldBack::new(&self.spool, standing);
            self.acquire(bytes, standing).await;
        }
    }

    async fn acquire(&self, bytes: usize, standing: Standing) {
        if bytes > self.limit_bytes() {
            return std::future::pending().await;
        }
        let lack = self.with(|own| (bytes.saturating_sub(own.bytes), own.reserve.is_some()));
        let Some((more_bytes @ 1.., has_reserve)) = lack else { return };
        let take = async |pool: &Arc<Semaphore>, count: usize| {
            let count = u32::try_from(count).expect("a room has at most 256 MiB");
            pool.clone().acquire_many_owned(count).await.ok()
        };
        let pooled = async {
            let unproven = match standing {
                Standing::Unproven => take(&self.spool.for_unproven, more_bytes).await,
                _ => None,
            };
            (unproven, take(&self.spool.common, more_bytes).await, None)
        };
        let (unproven, common, reserve) = tokio::select! {
            biased;
            () = async {}, if has_reserve => (None, None, None),
            permits = pooled => permits,
            turn = take(&self.reserve().turn, 1), if standing == Standing::Due => (None, None, turn),
        };
        let Ledger { rooms, used_bytes, moved_at, .. } = &mut *self.spool.ledger.lock();
        let Some(own) = rooms.get_mut(&self.number) else { return };
        own.bytes += more_bytes;
        *used_bytes += more_bytes;
        merge(&mut own.unproven, unproven);
        merge(&mut own.common, common);
        if reserve.is_some() {
            own.reserve = reserve;
            own.common = None;
            if own.has_room_for_segments() {
                *moved_at = Instant::now();
            }
        }
    }

    /// Notes that a server has accepted the write's credential.
    pub fn note_proven(&self) {
        self.with(|own| own.unproven = None);
    }

    /// Notes that the write is whole, and waits for nothing but the servers.
    pub fn note_leaving(&self) {
        self.with(|own| own.is_leaving = true);
    }

    /// Notes that the write could do without its room, and says whether it must. A first offer is
    /// never taken, so that larger uploads have time to make theirs. One that `is_stuck` is a jam by itself.
    pub fn offer(&self, is_stuck: bool) -> bool {
        let note = |own: &mut Holding| {
            own.is_stuck = is_stuck;
            own.offered_at.replace(Instant::now())
        };
        if !is_recent(self.with(note).flatten()) {
            return false;
        }
        let ledger = self.spool.ledger.lock();
        if !ledger.is_jammed() {
            return false;
        }
        let offered = ledger.rooms.iter().filter(|(_, room)| is_recent(room.offered_at));
        let largest = offered.map(|(&number, room)| (room.bytes, number)).max();
        largest.is_some_and(|(_, number)| number == self.number)
    }

    pub fn is_spool_full(&self) -> bool {
        self.spool.held_back() > 0
    }

    pub fn is_spool_jammed(&self) -> bool {
        self.spool.ledger.lock().is_jammed()
    }

    pub fn release(&self) {
        let mut ledger = self.spool.ledger.lock();
        let Some(own) = ledger.rooms.remove(&self.number) else { return };
        ledger.used_bytes -= own.bytes;
        if own.is_leaving && own.has_room_for_segments() {
            ledger.moved_at = Instant::now();
        }
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.release();
    }
}

fn is_recent(offered_at: Option<Instant>) -> bool {
    offered_at.is_some_and(|at| at.elapsed() < JAM)
}

fn merge(held: &mut Option<OwnedSemaphorePermit>, more: Option<OwnedSemaphorePermit>) {
    match (held.as_mut(), more) {
        (Some(held), Some(more)) => held.merge(more),
        (None, more) => *held = more,
        (_, None) => {}
    }
}

struct HeldBack<'a>(&'a Spool, Standing);

impl HeldBack<'_> {
    fn new(spool: &Spool, standing: Standing) -> HeldBack<'_> {
        let mut ledger = spool.ledger.lock();
        ledger.held_back += 1;
        ledger.due_held_back += usize::from(standing == Standing::Due);
        if ledger.warned_at.is_none_or(|at| at.elapsed() >= WARNING_PERIOD) {
            ledger.warned_at = Some(Instant::now());
            tracing::warn!(
                event = "spool_full",
                used_bytes = ledger.used_bytes,
                limit_bytes = spool.limit_bytes,
                "the spool is full, so encoders must wait until the servers have taken some of it"
            );
        }
        HeldBack(spool, standing)
    }
}

impl Drop for HeldBack<'_> {
    fn drop(&mut self) {
        let mut ledger = self.0.ledger.lock();
        ledger.held_back -= 1;
        ledger.due_held_back -= usize::from(self.1 == Standing::Due);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grows(room: &Room, bytes: usize, standing: Standing) -> bool {
        room.grow_to(bytes, standing).now_or_never().is_some()
    }

    #[tokio::test]
    async fn one_body_can_finish_though_halves_of_others_fill_the_spool() {
        let spool = Spool::new(8000);
        let grows = |room: &Room, bytes| grows(room, bytes, Standing::Due);
        let [first, second, playlist] = [false, false, true].map(|it| spool.room(it));
        assert!(grows(&first, 1500) && grows(&second, 1500));
        assert!(grows(&playlist, 1000) && grows(&first, 4000));
        assert!(grows(&second, 3000) && !grows(&second, 3001));
        drop(first);
        assert!(grows(&second, 4000));
        assert_eq!((spool.used_bytes(), spool.held_back()), (5000, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_jam_makes_the_largest_upload_give_up_its_room() {
        let spool = Spool::new(8000);
        let [large, small, stranger] = [(); 3].map(|()| spool.room(false));
        assert!(grows(&large, 4000, Standing::Due) && grows(&small, 1000, Standing::Due));
        let mut unproven = Box::pin(stranger.grow_to(1501, Standing::Unproven));
        assert!((&mut unproven).now_or_never().is_none());
        tokio::time::advance(JAM).await;
        assert!(!large.offer(false) && !large.offer(false), "a stranger has jammed the spool");

        let mut waiting = Box::pin(small.grow_to(3001, Standing::Due));
        assert!((&mut waiting).now_or_never().is_none());
        assert!(!small.offer(false) && large.offer(false));
        large.note_leaving();
        assert!(!small.offer(false) && !large.offer(false));
    }
}
