//! Every random draw of the tests, from one seed.
//!
//! A test that fails shows the seed, and `SHARDWRIGHT_SEED` repeats it. The servers' timing is not
//! repeated, so tasks that race for draws may still get them in another order.

use std::cell::RefCell;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{env, thread};

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::distr::{Distribution, StandardUniform};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

static SEED: LazyLock<u64> = LazyLock::new(|| match env::var("SHARDWRIGHT_SEED") {
    Ok(seed) => seed.parse().expect("SHARDWRIGHT_SEED must be a number"),
    Err(_) => rand::random::<u32>().into(),
});
static WORKERS: AtomicU64 = AtomicU64::new(1);

thread_local! {
    static STREAM: RefCell<SmallRng> = RefCell::new(new_stream());
}

/// A test's own thread always gets the same stream, whichever tests run beside it.
fn new_stream() -> SmallRng {
    let is_worker = thread::current().name().is_none_or(|name| name.starts_with("tokio"));
    let stream = if is_worker { WORKERS.fetch_add(1, Ordering::Relaxed) } else { 0 };
    eprintln!("SHARDWRIGHT_SEED={}", *SEED);
    SmallRng::seed_from_u64(*SEED ^ (stream << 32))
}

/// The current thread's stream, for `shuffle` and `choose`.
pub struct Seeded;

impl RngCore for Seeded {
    fn next_u32(&mut self) -> u32 {
        STREAM.with_borrow_mut(SmallRng::next_u32)
    }

    fn next_u64(&mut self) -> u64 {
        STREAM.with_borrow_mut(SmallRng::next_u64)
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        STREAM.with_borrow_mut(|stream| stream.fill_bytes(bytes));
    }
}

pub fn any<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    Seeded.random()
}

pub fn within<T: SampleUniform>(range: impl SampleRange<T>) -> T {
    Seeded.random_range(range)
}

pub fn chance(probability: f64) -> bool {
    Seeded.random_bool(probability)
}
