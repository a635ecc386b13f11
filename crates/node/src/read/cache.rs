//! A cache of the values that are read repeatedly. A pack never changes, so no entry can go stale.
//! Readers that want the same extent at the same time share one fetch.

use std::hash::{BuildHasherDefault, DefaultHasher};
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};
use shardwright_api::Result;
use shardwright_core::model::ids::PackId;
use shardwright_core::model::rows::Extent;

use super::fetch::Fetched;

const ENTRY_OVERHEAD_BYTES: u64 = 256;
const TYPICAL_VALUE_BYTES: u64 = 16 << 10;
/// A fixed number, like the fixed hasher, so that a simulation replays on any machine.
const SHARDS: usize = 4;
/// A miss is remembered for about as long as a value of this size would have stayed in the cache.
const BYTES_PER_MISS: u64 = 64 << 10;

/// An extent's pack, offset, length and checksum. With all four in the key, a peer's wrong request
/// cannot poison the entry for a correct one.
pub(super) type Key = (PackId, u32, u32, u32);

pub(super) fn key(extent: &Extent) -> Key {
    (extent.pack, extent.offset, extent.len, extent.checksum)
}

#[derive(Clone)]
struct ByLength;

impl Weighter<Key, Bytes> for ByLength {
    fn weight(&self, _: &Key, value: &Bytes) -> u64 {
        value.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

pub(super) struct Cache {
    values: quick_cache::sync::Cache<Key, Bytes, ByLength, BuildHasherDefault<DefaultHasher>>,
    /// The checksums of values that were missed. Each has one slot, and displaces what was there.
    missed: Box<[AtomicU32]>,
}

impl Cache {
    pub(super) fn new(bytes: u64) -> Cache {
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
        Cache { values, missed: (0..=bytes / BYTES_PER_MISS).map(|_| AtomicU32::new(0)).collect() }
    }

    pub(super) fn get(&self, extent: &Extent) -> Option<Bytes> {
        self.values.get(&key(extent))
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
            Ok(value) => return Ok(Some(value)),
            Err(place) => place,
        };
        let Some(pieces) = fetch.await? else { return Ok(None) };
        // Even a single piece is copied, since it would keep a larger buffer alive, uncounted.
        let value = Bytes::from(pieces.concat());
        assert_eq!(value.len(), extent.len as usize, "only whole extents are cached");
        place.insert(value.clone()).ok();
        Ok(Some(value))
    }
}
