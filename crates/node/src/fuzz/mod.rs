//! Fuzzing what a server takes from its peers: [`frames`], [`snapshots`], and the records and rows
//! that make up its [`state`]. Sound examples are mutated, since random bytes seldom get past the
//! first field.
//!
//! `SHARDWRIGHT_FUZZ=N` makes each test N times as long.

mod frames;
mod snapshots;
mod state;

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering};

use rand::Rng;
use rand::seq::IndexedRandom;
use shardwright_env::MAX_FRAME_BYTES;

/// Numbers at the edges of every width, since postcard writes them all alike.
const EDGES: [u64; 10] = [0, 1, 127, 255, 65_535, 1 << 31, (1 << 32) - 1, 1 << 32, 1 << 63, !0];

fn scaled(rounds: u64) -> u64 {
    rounds * std::env::var("SHARDWRIGHT_FUZZ").map_or(1, |times| times.parse().expect("a number"))
}

fn mutate(random: &mut impl Rng, sound: &[u8]) -> Vec<u8> {
    let mut bytes = sound.to_vec();
    loop {
        // A long message is mostly payload, and its fields come first.
        let reach = if random.random() { bytes.len() } else { bytes.len().min(48) };
        let start = random.random_range(0..=reach);
        let number_len = bytes[start..].iter().position(|byte| byte & 0x80 == 0).map(|at| at + 1);
        let (len, new) = match random.random_range(0..16) {
            0 => (bytes.len(), (0..random.random_range(0..64)).map(|_| random.random()).collect()),
            1 => (random.random_range(1..8), Vec::new()),
            2 => (0, bytes[start..].iter().take(random.random_range(1..24)).copied().collect()),
            3..6 => (1, vec![random.random()]),
            6..10 => (1, vec![random.random_range(0..8)]),
            _ => (
                number_len.unwrap_or(0),
                postcard::to_stdvec(EDGES.choose(random).unwrap()).unwrap(),
            ),
        };
        bytes.splice(start..bytes.len().min(start + len), new);
        if random.random_bool(0.6) {
            return bytes;
        }
    }
}

/// No length that a peer claims may be believed before its bytes have come.
fn assert_no_wild_allocation() {
    let largest = ALLOCATOR.largest_bytes.load(Ordering::Relaxed);
    assert!(largest <= MAX_FRAME_BYTES, "{largest} bytes were allocated at once");
}

#[global_allocator]
static ALLOCATOR: Watchful = Watchful { largest_bytes: AtomicUsize::new(0) };

struct Watchful {
    largest_bytes: AtomicUsize,
}

// SAFETY: every call is passed on to the system's allocator as it is.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Watchful {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        self.largest_bytes.fetch_max(layout.size(), Ordering::Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}
