//! The bytes of one upload so far, and then its outcome. One task records them, and never waits for
//! those that play them.

use bytes::Bytes;
use parking_lot::RwLock;
use prometheus::IntCounter;
use shardwright_api::Checksummed;
use shardwright_api::fair::Permit;
use shardwright_core::model::seal::extend_checksum;
use shardwright_runtime::rpc::message::{StreamEnd, StreamId, StreamPart};
use tokio::sync::Notify;

/// Each block is an allocation of its own, so a stalled reader keeps no more than it was handed.
const BLOCK_BYTES: usize = 32 << 10;
/// What a block costs beside its bytes.
const BLOCK_OVERHEAD_BYTES: usize = 128;
/// What a tape costs beside its blocks: its key, its task and usual headers.
const TAPE_OVERHEAD_BYTES: u64 = 2 << 10;
/// A part for another server ends with the block that takes it to this size.
const PART_BYTES: u64 = 1 << 20;

pub(super) struct Tape {
    pub(super) id: StreamId,
    most_bytes: u64,
    overflows: IntCounter,
    state: RwLock<State>,
    changed: Notify,
}

pub(super) struct State {
    pub(super) headers: Vec<u8>,
    /// Each block, after its offset.
    blocks: Vec<(u64, Checksummed)>,
    /// How many bytes have been recorded.
    pub(super) len: u64,
    memory: Permit,
    /// The blocks have been dropped, and no more are recorded.
    pub(super) is_evicted: bool,
    /// The gateway has had the last byte. A replica does not know that.
    pub(super) is_whole: bool,
    pub(super) end: Option<StreamEnd>,
}

impl State {
    pub(super) fn is_open(&self) -> bool {
        !self.is_evicted && self.end.is_none()
    }

    /// The block that has the byte at `offset`, and those after it.
    pub(super) fn blocks_from(&self, offset: u64) -> &[(u64, Checksummed)] {
        let passed = self.blocks.partition_point(|(at, it)| at + it.bytes.len() as u64 <= offset);
        &self.blocks[passed..]
    }

    fn evict(&mut self) {
        self.is_evicted = true;
        self.blocks = Vec::new();
        self.headers = Vec::new();
        self.memory.resize(TAPE_OVERHEAD_BYTES);
    }
}

impl Tape {
    /// A tape of at most `most_bytes`. `overflows` counts it if it runs out of memory, now or later.
    pub(super) fn new(
        id: StreamId,
        mut memory: Permit,
        most_bytes: u64,
        overflows: IntCounter,
    ) -> Option<Tape> {
        if !memory.try_grow(TAPE_OVERHEAD_BYTES) {
            overflows.inc();
            return None;
        }
        let (headers, blocks) = (Vec::new(), Vec::new());
        let state = State {
            headers,
            blocks,
            len: 0,
            memory,
            is_evicted: false,
            is_whole: false,
            end: None,
        };
        Some(Tape { id, most_bytes, overflows, state: RwLock::new(state), changed: Notify::new() })
    }

    /// Whether more bytes may be recorded.
    pub(super) fn is_open(&self) -> bool {
        self.peek(State::is_open)
    }

    pub(super) fn peek<R>(&self, look: impl FnOnce(&State) -> R) -> R {
        look(&self.state.read())
    }

    /// Waits until `find` finds something.
    pub(super) async fn wait<R>(&self, find: impl Fn(&State) -> Option<R>) -> R {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = self.peek(&find) {
                return found;
            }
            changed.await;
        }
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.write());
        self.changed.notify_waiters();
    }

    pub(super) fn set_headers(&self, headers: Vec<u8>) {
        self.state.write().headers = headers;
    }

    /// Adds a copy of the next bytes. The tape is evicted if they do not fit, or are not intact.
    pub(super) fn record(&self, arrived: &Checksummed) {
        if arrived.bytes.is_empty() || !self.is_open() {
            return;
        }
        let copy = |block| Checksummed::new(Bytes::copy_from_slice(block));
        let blocks = Vec::from_iter(arrived.bytes.chunks(BLOCK_BYTES).map(copy));
        if joined_checksum(&blocks) != arrived.checksum {
            return self.evict();
        }
        let cost_bytes = arrived.bytes.len() + blocks.len() * BLOCK_OVERHEAD_BYTES;
        self.change(|state| {
            if state.is_evicted {
                return;
            }
            let is_too_long = state.len + arrived.bytes.len() as u64 > self.most_bytes;
            if is_too_long || !state.memory.try_grow(cost_bytes as u64) {
                self.overflows.inc();
                return state.evict();
            }
            for block in blocks {
                let offset = state.len;
                state.len += block.bytes.len() as u64;
                state.blocks.push((offset, block));
            }
        });
    }

    pub(super) fn set_whole(&self) {
        self.state.write().is_whole = true;
    }

    pub(super) fn evict(&self) {
        self.change(State::evict);
    }

    /// Gives back the rest of an evicted tape's memory. What a stalled reader keeps of it is small, and
    /// bounded by the limit on connections.
    pub(super) fn release(&self) {
        self.state.write().memory.resize(0);
    }

    /// Notes the upload's outcome. Only the first counts.
    pub(super) fn end(&self, end: StreamEnd) {
        self.change(|state| _ = state.end.get_or_insert(end));
    }

    /// What the tape has from an offset on, for another server. It is `None` unless an earlier part
    /// could have ended there.
    pub(super) fn part(&self, offset: u64) -> Option<StreamPart> {
        let state = self.state.read();
        let rest = state.blocks_from(offset);
        if !state.is_evicted && rest.first().map_or(state.len, |(at, _)| *at) != offset {
            return None;
        }
        let taken = rest.iter().take_while(|(at, _)| at - offset < PART_BYTES);
        let blocks = Vec::from_iter(taken.map(|(_, block)| block.clone()));
        let headers = if offset == 0 { state.headers.clone() } else { Vec::new() };
        let end = state.end.filter(|_| blocks.len() == rest.len());
        let is_evicted = state.is_evicted;
        drop(state);
        let bytes = match &blocks[..] {
            [only] => only.bytes.clone(),
            _ => Vec::from_iter(blocks.iter().map(|block| &block.bytes[..])).concat().into(),
        };
        Some(StreamPart { headers, bytes, checksum: joined_checksum(&blocks), is_evicted, end })
    }
}

fn joined_checksum(blocks: &[Checksummed]) -> u32 {
    blocks.iter().fold(0, |sum, it| extend_checksum(sum, it.checksum, it.bytes.len() as u32))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use shardwright_api::Client;
    use shardwright_api::fair::{Semaphore, Sharing};
    use shardwright_core::model::ids::ServerId;

    use super::*;

    fn tape(memory_bytes: u64, most_bytes: u64) -> (Tape, Arc<Semaphore>) {
        let memory = Semaphore::new(memory_bytes, Sharing::Turns);
        let id = StreamId { gateway: ServerId(0), random: 0 };
        let overflows = IntCounter::new("overflows", "help").unwrap();
        (Tape::new(id, memory.permit(Client::default()), most_bytes, overflows).unwrap(), memory)
    }

    fn counting(len: usize) -> Checksummed {
        Checksummed::new((0..len).map(|at| (at % 251) as u8).collect())
    }

    #[test]
    fn parts_add_up_to_the_value_and_only_the_last_has_the_outcome() {
        let (tape, _) = tape(8 << 20, 8 << 20);
        let value = counting(2_500_000);
        tape.record(&value);
        tape.end(StreamEnd::Broken);
        let mut joined = Vec::new();
        while joined.len() < value.bytes.len() {
            let StreamPart { bytes, checksum, end, .. } = tape.part(joined.len() as u64).unwrap();
            joined.extend_from_slice(&bytes);
            assert!(Checksummed { bytes, checksum }.is_intact());
            assert_eq!(end.is_some(), joined.len() == value.bytes.len());
        }
        assert!(joined == value.bytes);
        assert!(tape.part(1).is_none() && tape.part(u64::MAX).is_none());
    }

    #[test]
    fn bytes_that_are_too_many_or_have_changed_evict_the_tape_and_free_its_memory() {
        let changed = Checksummed { checksum: 1, ..counting(10) };
        for (memory_bytes, most_bytes, next) in
            [(9000, 99_000, counting(5000)), (99_000, 9000, counting(5000)), (9000, 9000, changed)]
        {
            let (tape, memory) = tape(memory_bytes, most_bytes);
            tape.record(&counting(5000));
            assert!(tape.is_open());
            tape.record(&next);
            tape.record(&counting(1));
            assert!(tape.peek(|state| state.is_evicted && state.blocks.is_empty()));
            assert_eq!(memory.used_bytes(), TAPE_OVERHEAD_BYTES);
        }
    }
}
