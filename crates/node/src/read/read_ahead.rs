//! Read-ahead buffers: where fetched bytes wait until their client reads them.
//!
//! The bytes can be fetched again, so when memory runs low the least recently used buffers are
//! evicted.
//!
//! Bytes that have been handed to a connection cannot be evicted, and a slice keeps its whole
//! buffer alive. Handing over a buffer without a copy therefore *pins* it, and at most a quarter of
//! the memory may be pinned. Beyond that, clients are handed small copies, one at a time. Those
//! have a budget too, and once stalled clients have spent that, copies are smaller still.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use shardwright_api::{Client, Result, UNCOUNTED_PIECE_BYTES};
use shardwright_runtime::budget::{Budget, Reservation};
use shardwright_runtime::context::Context;

/// The size of a copy, while the budget for copies has room.
const COPY_BYTES: u64 = 32 << 10;
/// How much one principal may have of the memory that the others have left. It is above the two
/// thirds at which eviction begins, so idle buffers never keep a principal at its limit.
const PRINCIPAL_PERCENT: u64 = 70;

pub(crate) struct ReadAhead {
    /// The budget for all downloads' bytes: those being fetched, those buffered here, and those
    /// pinned.
    pub(super) memory: Budget,
    pins: Budget,
    copies: Budget,
    copy_bytes: usize,
    entries: Mutex<Lru>,
}

#[derive(Default)]
struct Lru {
    /// The buffers, least recently used first. Each gets a new key whenever it is used.
    by_use: BTreeMap<u64, Entry>,
    count: u64,
    bytes: u64,
}

/// The unread bytes of one fetch.
struct Entry {
    pieces: VecDeque<Bytes>,
    /// The reservation for the whole fetch, since the unread bytes keep its buffers alive.
    memory: Reservation,
}

/// A download's handle on the bytes of one fetch. Dropping it frees them.
pub(crate) struct BufferHandle {
    /// A fetch of one step is copied at once, as far as a copy goes. That is never evicted, so a slow
    /// download always makes progress.
    copied: Option<Bytes>,
    /// The other bytes, and their key among the buffers.
    buffered: Option<(Arc<ReadAhead>, u64)>,
}

pub(crate) enum Taken {
    Pieces(Vec<Bytes>),
    /// All the bytes have been taken already.
    Exhausted,
    Evicted,
}

/// Bytes that count against the budgets until the client has been sent them.
struct Counted<R> {
    bytes: Bytes,
    _memory: R,
}

impl<R> AsRef<[u8]> for Counted<R> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl ReadAhead {
    pub(super) fn new(Context { env, settings, .. }: &Context) -> Arc<ReadAhead> {
        Arc::new(ReadAhead {
            memory: Budget::with_principal_threshold(
                env.clone(),
                settings.read_memory_bytes,
                PRINCIPAL_PERCENT,
            ),
            pins: Budget::new(env.clone(), settings.read_memory_bytes / 4),
            copies: Budget::new(env.clone(), settings.read_memory_bytes / 4),
            copy_bytes: COPY_BYTES.min(settings.pack_bytes / 4) as usize,
            entries: Mutex::default(),
        })
    }

    pub(crate) fn copy_bytes(&self) -> usize {
        self.copy_bytes
    }

    /// Reserves the memory for a fetch. Idle buffers are evicted, but a fetch keeps its memory for
    /// as long as it takes, so no principal may have all of it.
    pub(super) async fn reserve(&self, client: Client, bytes: u64) -> Result<Reservation> {
        self.make_room(bytes);
        self.memory.reserve_for(client, bytes).await
    }

    pub(super) fn put(self: &Arc<Self>, pieces: Vec<Bytes>, memory: Reservation) -> BufferHandle {
        let mut entry = Entry { pieces: pieces.into(), memory };
        let bytes = entry.left_bytes();
        // More may have been fetched, in order to verify these.
        entry.memory.resize(entry.bytes().min(bytes as u64));
        let copied = (bytes <= self.copy_bytes).then(|| self.copy_from(&mut entry));
        let buffered = self.keep(entry);
        if buffered.is_some() {
            self.make_room(0);
        }
        BufferHandle { copied, buffered }
    }

    fn keep(self: &Arc<Self>, entry: Entry) -> Option<(Arc<ReadAhead>, u64)> {
        (entry.left_bytes() > 0).then(|| (self.clone(), self.entries.lock().add(entry)))
    }

    /// Takes an entry's first bytes, as a copy. Only one that is very small is not counted.
    fn copy_from(&self, entry: &mut Entry) -> Bytes {
        let bytes = entry.left_bytes().min(self.copy_bytes);
        if bytes > UNCOUNTED_PIECE_BYTES
            && let Some(memory) = self.copies.try_reserve(bytes as u64)
        {
            return Bytes::from_owner(Counted { bytes: entry.copy(bytes), _memory: memory });
        }
        entry.copy(bytes.min(UNCOUNTED_PIECE_BYTES))
    }

    /// A range of a small buffer, for a connection that may keep it for long. If the budget for
    /// copies is spent, it is only the start of that range.
    pub(crate) fn lend(&self, buffer: Bytes, range: Range<usize>) -> Bytes {
        let bytes = buffer.slice(range);
        if buffer.len() <= UNCOUNTED_PIECE_BYTES {
            return bytes;
        }
        match self.copies.try_reserve(buffer.len() as u64) {
            Some(memory) => Bytes::from_owner(Counted { bytes, _memory: memory }),
            None => Bytes::copy_from_slice(&bytes[..bytes.len().min(UNCOUNTED_PIECE_BYTES)]),
        }
    }

    /// Evicts until a third of the memory is free, besides `bytes`. Buffers of up to a quarter of
    /// the memory are kept regardless, or in a burst of fetches even the fastest client would lose
    /// its bytes before it could read them.
    fn make_room(&self, bytes: u64) {
        let total_bytes = self.memory.total_bytes();
        while self.memory.used_bytes() + bytes > total_bytes * 2 / 3 {
            let Some(_evicted) = self.entries.lock().oldest_beyond(total_bytes / 4) else { break };
        }
    }

    fn pin_for(&self, entry: &Entry) -> Option<Reservation> {
        let fits = entry.bytes() <= self.pins.total_bytes();
        fits.then(|| self.pins.try_reserve(entry.bytes()))?
    }
}

impl BufferHandle {
    /// The next bytes: all that are left if the client `may_pin` them and there is room, and
    /// otherwise a copy of the first few.
    pub(crate) fn take(&mut self, may_pin: bool) -> Taken {
        if let Some(bytes) = self.copied.take() {
            return Taken::Pieces(vec![bytes]);
        }
        let Some((read_ahead, number)) = self.buffered.take() else { return Taken::Exhausted };
        let Some(mut entry) = read_ahead.entries.lock().remove(number) else {
            return Taken::Evicted;
        };
        if may_pin && let Some(pin) = read_ahead.pin_for(&entry) {
            return Taken::Pieces(entry.hand_over(pin));
        }
        let copy = read_ahead.copy_from(&mut entry);
        self.buffered = read_ahead.keep(entry);
        Taken::Pieces(vec![copy])
    }
}

impl Drop for BufferHandle {
    fn drop(&mut self) {
        if let Some((read_ahead, number)) = &self.buffered {
            let _freed_outside_the_lock = read_ahead.entries.lock().remove(*number);
        }
    }
}

impl Entry {
    fn bytes(&self) -> u64 {
        self.memory.bytes()
    }

    fn left_bytes(&self) -> usize {
        self.pieces.iter().map(Bytes::len).sum()
    }

    fn copy(&mut self, max_bytes: usize) -> Bytes {
        let mut copy = Vec::with_capacity(max_bytes);
        while copy.len() < max_bytes
            && let Some(piece) = self.pieces.front_mut()
        {
            let len = piece.len().min(max_bytes - copy.len());
            copy.extend_from_slice(&piece[..len]);
            piece.advance(len);
            self.pieces.pop_front_if(|piece| piece.is_empty());
        }
        copy.into()
    }

    fn hand_over(mut self, pin: Reservation) -> Vec<Bytes> {
        let bytes = self.pieces.pop_back().expect("an empty stock is not kept");
        self.pieces.push_back(Bytes::from_owner(Counted { bytes, _memory: [self.memory, pin] }));
        self.pieces.into()
    }
}

impl Lru {
    fn add(&mut self, entry: Entry) -> u64 {
        self.count += 1;
        self.bytes += entry.bytes();
        self.by_use.insert(self.count, entry);
        self.count
    }

    fn remove(&mut self, number: u64) -> Option<Entry> {
        self.by_use.remove(&number).inspect(|entry| self.bytes -= entry.bytes())
    }

    fn oldest_beyond(&mut self, kept_bytes: u64) -> Option<Entry> {
        let oldest = *self.by_use.keys().next().filter(|_| self.bytes > kept_bytes)?;
        self.remove(oldest)
    }
}
