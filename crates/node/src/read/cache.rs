//! A cache of the values that are read repeatedly. A pack never changes, so no entry can go stale.
//! Readers that want the same extent at the same time share one fetch.
//!
//! A value may stay in memory for days, so the bytes of each hit are checked again.

use std::hash::{BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, UnitWeighter, Weighter};
use shardwright_api::Result;
use shardwright_core::bit_flips::Site;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::PackId;
use shardwright_core::model::rows::{Extent, Hash};
use shardwright_core::model::seal::{checksum, extend_checksum};
use shardwright_runtime::context::Context;
use shardwright_runtime::settings::Settings;

use super::fetch::Fetched;

const ENTRY_OVERHEAD_BYTES: u64 = 256;
const TYPICAL_VALUE_BYTES: u64 = 16 << 10;
/// A fixed number, like the fixed hasher, so that a simulation replays on any machine.
const SHARDS: usize = 4;
/// A miss is remembered for about as long as a value of this size would have stayed in the cache.
const BYTES_PER_MISS: u64 = 64 << 10;
/// The bytes under one checksum, so that a short range is checked without the whole value.
const STEP_BYTES: usize = 64 << 10;

/// The cache leaves an eighth of the server's memory free for bursts. But it keeps an eighth of its own
/// size in any case, since a crowd on one key would take more memory without it.
const SPARE_DIVISOR: u64 = 8;

/// An extent's pack, offset, length, checksum and hash. With all these in the key, neither a peer's wrong
/// request nor one without a hash can poison the entry for a correct one.
pub(super) type Key = (PackId, u32, u32, u32, Option<Hash>);

pub(super) fn key(extent: &Extent) -> Key {
    (extent.pack, extent.offset, extent.len, extent.checksum, extent.hash)
}

/// A small cache of what a reader has found out.
pub(super) type Memo<K, V, W = UnitWeighter> =
    quick_cache::sync::Cache<K, V, W, BuildHasherDefault<DefaultHasher>>;

/// One that holds about so many items, and at most this weight.
pub(super) fn memo<K: Eq + std::hash::Hash, V: Clone, W: Weighter<K, V> + Clone>(
    items: usize,
    weight: u64,
    weighter: W,
) -> Memo<K, V, W> {
    let mut options = OptionsBuilder::new();
    options.shards(1).weight_capacity(weight).estimated_items_capacity(items);
    let options = options.build().expect("both capacities are given");
    Memo::with_options(options, weighter, Default::default(), DefaultLifecycle::default())
}

#[derive(Clone)]
struct Entry {
    bytes: Bytes,
    /// The checksum of each step.
    sums: Arc<[u32]>,
}

impl Entry {
    /// Returns `None` unless these are the extent's bytes.
    fn new(extent: &Extent, bytes: Bytes) -> Option<Entry> {
        let sums: Arc<[u32]> = bytes.chunks(STEP_BYTES).map(checksum).collect();
        let steps = sums.iter().zip(bytes.chunks(STEP_BYTES));
        let sum = steps.fold(0, |sum, (&next, step)| extend_checksum(sum, next, step.len() as u32));
        (sum == extent.checksum).then(|| Entry { bytes: Site::Cache.expose(bytes), sums })
    }

    fn is_intact(&self, range: &Range<usize>) -> bool {
        let steps = self.bytes.chunks(STEP_BYTES).zip(&*self.sums);
        let mut steps = steps.take(range.end.div_ceil(STEP_BYTES)).skip(range.start / STEP_BYTES);
        steps.all(|(step, &sum)| checksum(step) == sum) || Flaw::TrustCachedValue.is_planted()
    }
}

#[derive(Clone)]
struct ByLength;

impl Weighter<Key, Entry> for ByLength {
    fn weight(&self, _: &Key, entry: &Entry) -> u64 {
        entry.bytes.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

pub(crate) struct Cache {
    context: Arc<Context>,
    values: quick_cache::sync::Cache<Key, Entry, ByLength, BuildHasherDefault<DefaultHasher>>,
    /// The checksums of values that were missed. Each has one slot, and displaces what was there.
    missed: Box<[AtomicU32]>,
}

impl Cache {
    pub(super) fn new(context: Arc<Context>) -> Cache {
        let bytes = context.settings.cache_bytes;
        let mut options = OptionsBuilder::new();
        options.shards(SHARDS).weight_capacity(bytes);
        options.estimated_items_capacity((bytes / TYPICAL_VALUE_BYTES) as usize + 1);
        let options = options.build().expect("both capacities are given");
        let values = quick_cache::sync::Cache::with_options(
            options,
            ByLength,
            Default::default(),
            DefaultLifecycle::default(),
        );
        Cache {
            context,
            values,
            missed: (0..=bytes / BYTES_PER_MISS).map(|_| AtomicU32::new(0)).collect(),
        }
    }

    /// A range of a cached value.
    pub(super) fn get(&self, extent: &Extent, range: Range<usize>) -> Option<Bytes> {
        self.checked(extent, self.values.get(&key(extent))?, range)
    }

    /// A range of an entry, unless it has changed. The entry is then evicted.
    fn checked(&self, extent: &Extent, entry: Entry, range: Range<usize>) -> Option<Bytes> {
        if entry.is_intact(&range) {
            return Some(entry.bytes.slice(range));
        }
        self.context.report_memory_error("a cached value");
        self.values.remove(&key(extent));
        None
    }

    /// Shrinks or grows to what the rest of a process of this size leaves.
    pub(crate) fn fit(&self, resident_bytes: u64) {
        let Settings { memory_bytes, cache_bytes, .. } = self.context.settings;
        let others_bytes = resident_bytes.saturating_sub(self.bytes());
        let left_bytes = memory_bytes.saturating_sub(others_bytes + memory_bytes / SPARE_DIVISOR);
        let bytes = left_bytes.clamp(cache_bytes / SPARE_DIVISOR, cache_bytes);
        if bytes.next_multiple_of(SHARDS as u64) != self.values.capacity() {
            self.values.set_capacity(bytes);
        }
    }

    pub(super) fn bytes(&self) -> u64 {
        self.values.weight()
    }

    /// Records a miss, and returns whether this value has probably missed recently too.
    pub(super) fn was_missed_lately(&self, extent: &Extent) -> bool {
        let slot = &self.missed[extent.checksum as usize % self.missed.len()];
        slot.swap(extent.checksum, Ordering::Relaxed) == extent.checksum
    }

    /// Returns the cached value, or fetches and caches it. If `fetch` fails or is dropped, the next
    /// waiting reader runs its own.
    pub(super) async fn get_or_fetch(
        &self,
        extent: &Extent,
        fetch: impl Future<Output = Fetched>,
    ) -> Result<Option<Bytes>> {
        let place = match self.values.get_value_or_guard_async(&key(extent)).await {
            Ok(entry) => return Ok(self.checked(extent, entry, 0..extent.len as usize)),
            Err(place) => place,
        };
        let Some(pieces) = fetch.await? else { return Ok(None) };
        // Even a single piece is copied, since it would keep a larger buffer alive, uncounted.
        let value = Bytes::from(pieces.concat());
        assert_eq!(value.len(), extent.len as usize, "only whole extents are cached");
        let Some(entry) = Entry::new(extent, value.clone()) else {
            self.context.report_memory_error("a value that was being cached");
            return Ok(None);
        };
        place.insert(entry).ok();
        Ok(Some(value))
    }
}
