//! Where fetched bytes wait for their client.
//!
//! They can be fetched again, so no client has a right to them. When memory runs low, those that
//! have lain untouched for longest are *reclaimed*.
//!
//! What a client has been handed cannot be reclaimed, and a slice keeps its whole buffer. So only a
//! quarter of the memory is ever *pinned* so, which costs no copy. While that is all taken,
//! clients are handed small copies, one at a time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use shardwright_api::{Client, Result};
use shardwright_runtime::budget::{Budget, Reservation};
use shardwright_runtime::context::Context;

/// The size of a copy. A connection that has stalled holds two at most, which no budget counts.
const COPY_BYTES: u64 = 32 << 10;

pub(crate) struct Shelf {
    /// For all bytes on their way out: being fetched, lying here, or pinned.
    pub(super) memory: Budget,
    pins: Budget,
    copy_bytes: usize,
    stocks: Mutex<Stocks>,
}

#[derive(Default)]
struct Stocks {
    /// Numbered anew whenever they are touched.
    by_use: BTreeMap<u64, Stock>,
    count: u64,
    bytes: u64,
}

/// What is left of one fetch.
struct Stock {
    pieces: VecDeque<Bytes>,
    /// For all that was fetched.
    memory: Reservation,
}

/// A download's hold on the bytes of one fetch. Dropping it frees them.
pub(crate) struct Claim {
    state: State,
}

enum State {
    /// They are no more than a copy. So a download that asks for so little always gets on.
    Copied(Bytes),
    Shelved(Arc<Shelf>, u64),
    Spent,
}

pub(crate) enum Taken {
    Pieces(Vec<Bytes>),
    /// All have been taken already.
    Spent,
    Reclaimed,
}

/// Bytes that count against the budgets until the client has been sent them.
struct Pinned {
    bytes: Bytes,
    _memory: [Reservation; 2],
}

impl AsRef<[u8]> for Pinned {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Shelf {
    pub(super) fn new(Context { env, settings, .. }: &Context) -> Arc<Shelf> {
        Arc::new(Shelf {
            memory: Budget::new(env.clone(), settings.read_memory_bytes),
            pins: Budget::new(env.clone(), settings.read_memory_bytes / 4),
            copy_bytes: COPY_BYTES.min(settings.pack_bytes / 4) as usize,
            stocks: Mutex::default(),
        })
    }

    pub(crate) fn copy_bytes(&self) -> usize {
        self.copy_bytes
    }

    /// The memory for a fetch. Taking turns is fair enough, since no client can keep it.
    pub(super) async fn reserve(&self, client: Client, bytes: u64) -> Result<Reservation> {
        self.make_room(bytes);
        self.memory.reserve_for(client, bytes).await
    }

    pub(super) fn put(self: &Arc<Self>, pieces: Vec<Bytes>, memory: Reservation) -> Claim {
        let mut stock = Stock { pieces: pieces.into(), memory };
        if stock.pieces.iter().map(Bytes::len).sum::<usize>() <= self.copy_bytes {
            return Claim { state: State::Copied(stock.copy(self.copy_bytes)) };
        }
        let number = self.stocks.lock().add(stock);
        self.make_room(0);
        Claim { state: State::Shelved(self.clone(), number) }
    }

    /// Reclaims until a third of the memory is free, besides `bytes`. But a quarter may stay, or in
    /// a rush of fetches even the fastest client would lose its bytes before it could take them.
    fn make_room(&self, bytes: u64) {
        let total_bytes = self.memory.total_bytes();
        while self.memory.used_bytes() + bytes > total_bytes * 2 / 3 {
            let Some(_reclaimed) = self.stocks.lock().oldest_beyond(total_bytes / 4) else { break };
        }
    }

    fn pin_for(&self, stock: &Stock) -> Option<Reservation> {
        let fits = stock.bytes() <= self.pins.total_bytes();
        fits.then(|| self.pins.try_reserve(stock.bytes()))?
    }
}

impl Claim {
    /// The next bytes: all that are left if the client `may_pin` them and there is room, and
    /// otherwise a copy of the first few.
    pub(crate) fn take(&mut self, may_pin: bool) -> Taken {
        let (shelf, number) = match std::mem::replace(&mut self.state, State::Spent) {
            State::Copied(bytes) => return Taken::Pieces(vec![bytes]),
            State::Spent => return Taken::Spent,
            State::Shelved(shelf, number) => (shelf, number),
        };
        let Some(mut stock) = shelf.stocks.lock().remove(number) else { return Taken::Reclaimed };
        if may_pin && let Some(pin) = shelf.pin_for(&stock) {
            return Taken::Pieces(stock.hand_over(pin));
        }
        let copy = stock.copy(shelf.copy_bytes);
        if !stock.pieces.is_empty() {
            let number = shelf.stocks.lock().add(stock);
            self.state = State::Shelved(shelf, number);
        }
        Taken::Pieces(vec![copy])
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if let State::Shelved(shelf, number) = &self.state {
            let _freed_outside_the_lock = shelf.stocks.lock().remove(*number);
        }
    }
}

impl Stock {
    fn bytes(&self) -> u64 {
        self.memory.bytes()
    }

    fn copy(&mut self, most_bytes: usize) -> Bytes {
        let left_bytes = self.pieces.iter().map(Bytes::len).sum();
        let mut copy = Vec::with_capacity(most_bytes.min(left_bytes));
        while copy.len() < most_bytes
            && let Some(piece) = self.pieces.front_mut()
        {
            let len = piece.len().min(most_bytes - copy.len());
            copy.extend_from_slice(&piece[..len]);
            piece.advance(len);
            self.pieces.pop_front_if(|piece| piece.is_empty());
        }
        copy.into()
    }

    fn hand_over(mut self, pin: Reservation) -> Vec<Bytes> {
        let bytes = self.pieces.pop_back().expect("an empty stock is not kept");
        self.pieces.push_back(Bytes::from_owner(Pinned { bytes, _memory: [self.memory, pin] }));
        self.pieces.into()
    }
}

impl Stocks {
    fn add(&mut self, stock: Stock) -> u64 {
        self.count += 1;
        self.bytes += stock.bytes();
        self.by_use.insert(self.count, stock);
        self.count
    }

    fn remove(&mut self, number: u64) -> Option<Stock> {
        self.by_use.remove(&number).inspect(|stock| self.bytes -= stock.bytes())
    }

    fn oldest_beyond(&mut self, kept_bytes: u64) -> Option<Stock> {
        let oldest = *self.by_use.keys().next().filter(|_| self.bytes > kept_bytes)?;
        self.remove(oldest)
    }
}
