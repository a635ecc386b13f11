//! Values that have been read. A pack never changes, so nothing here can go stale, and readers who
//! want the same extent at the same time share one fetch.

use std::hash::{BuildHasherDefault, DefaultHasher};

use bytes::Bytes;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};
use shardwright_core::ids::PackId;
use shardwright_core::rows::Extent;

const ENTRY_OVERHEAD_BYTES: u64 = 256;
const TYPICAL_VALUE_BYTES: u64 = 16 << 10;
/// A fixed number, like the fixed hasher, so that a simulation replays on any machine.
const SHARDS: usize = 4;

type Key = (PackId, u32);

#[derive(Clone)]
struct ByLength;

impl Weighter<Key, Bytes> for ByLength {
    fn weight(&self, _: &Key, value: &Bytes) -> u64 {
        value.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

pub(super) struct Cache(
    quick_cache::sync::Cache<Key, Bytes, ByLength, BuildHasherDefault<DefaultHasher>>,
);

impl Cache {
    pub(super) fn new(bytes: u64) -> Cache {
        let mut options = OptionsBuilder::new();
        options.shards(SHARDS).weight_capacity(bytes);
        options.estimated_items_capacity((bytes / TYPICAL_VALUE_BYTES) as usize + 1);
        let options = options.build().expect("both capacities are given");
        Cache(quick_cache::sync::Cache::with_options(
            options,
            ByLength,
            Default::default(),
            DefaultLifecycle::default(),
        ))
    }

    pub(super) fn get(&self, extent: &Extent) -> Option<Bytes> {
        self.0.get(&(extent.pack, extent.offset))
    }

    /// If `fetch` fails or is dropped, the next reader in line tries its own.
    pub(super) async fn get_or_fetch<E>(
        &self,
        extent: &Extent,
        fetch: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Bytes, E> {
        self.0.get_or_insert_async(&(extent.pack, extent.offset), fetch).await
    }
}
