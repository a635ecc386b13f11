//! From an extent back to its bytes.
//!
//! The code is systematic, so that is a plain read from the one or few servers whose fragments the
//! extent lies in. If one of them is slow or away, the same columns are read from K others. If fewer
//! than K servers hold the pack at all, whole shares are decoded, as they are if a value fails its
//! checksum. Servers are always asked side by side, never one after another.
//!
//! A whole value may have a *shortcut*: one server that probably has it in memory. That is its gateway
//! while it is new, and otherwise its home. If the shortcut is late, the fragments are read as well.

use std::ops::{Range, RangeInclusive};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use shardwright_api::Result;
use shardwright_code::Level;
use shardwright_core::contents::MAX_TABLE_BYTES;
use shardwright_core::ids::{PackId, ServerId};
use shardwright_core::rows::{Extent, MAX_PACK_BYTES, Pack};
use shardwright_core::seal::{checksum_of, seal_layers};
use shardwright_host::Lane;

use super::cache::Cache;
use super::home::HitRate;
use super::recent::Chunks;
use super::shelf::{Claim, Shelf};
use super::strip::{self, Strip};
use crate::admission::{Budget, Limiter, Reservation};
use crate::context::Context;
use crate::message::Reply;
use crate::order::Order;
use crate::peers::Responder;

/// The least time for which a server that has been asked is waited for, when nobody is left to ask.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);
/// The memory for packs that are being decoded from whole shares.
const DECODE_BYTES: u64 = 64 << 20;
const RETRY_WAIT: Duration = Duration::from_millis(100);
/// The memory for packs that are being decoded for other servers' repairs.
const REBUILD_BYTES: u64 = 64 << 20;
const _: () = assert!(REBUILD_BYTES >= MAX_PACK_BYTES as u64);

pub(crate) struct Reader {
    pub(super) context: Arc<Context>,
    pub(super) order: Order,
    pub(super) cache: Cache,
    pub(super) homes: HitRate,
    pub(super) limiter: Arc<Limiter>,
    pub(crate) shelf: Arc<Shelf>,
    rebuilds: Budget,
    pub(super) decodes: Budget,
    /// A moving average of the time that a fragment takes to come, in microseconds.
    usual_us: AtomicU64,
}

/// Some bytes, end to end; or `None` if too few servers gave their fragments.
pub(super) type Fetched = Result<Option<Vec<Bytes>>>;

/// What an extent is, which decides how best to read it.
#[derive(Clone, Copy)]
pub(super) enum Source {
    /// A whole value, which is worth caching. If it is new, its `gateway` still has it in memory.
    Value { gateway: Option<ServerId> },
    /// Anything less.
    Portion,
}

impl Reader {
    pub(crate) fn new(context: Arc<Context>, order: Order) -> Reader {
        Reader {
            cache: Cache::new(context.settings.cache_bytes),
            homes: HitRate::default(),
            limiter: Limiter::new(
                &context.host,
                context.settings.backlog(),
                context.settings.read_memory_bytes,
            ),
            shelf: Shelf::new(&context),
            rebuilds: Budget::new(context.host.clone(), REBUILD_BYTES),
            decodes: Budget::new(context.host.clone(), DECODE_BYTES),
            usual_us: AtomicU64::new(0),
            context,
            order,
        }
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.shelf.memory.used_bytes()
    }

    pub(crate) fn cache_bytes(&self) -> u64 {
        self.cache.bytes()
    }

    /// A range of an extent, for a client. `None` if too few servers gave their fragments.
    pub(super) async fn read(
        self: &Arc<Self>,
        extent: &Extent,
        range: Range<usize>,
        source: Source,
    ) -> Result<Option<Claim>> {
        assert!(extent.is_sound(self.context.seat.shape), "an extent is checked before it is read");
        assert!(range.end <= extent.len as usize, "a read stays inside its extent");
        let memory = self.shelf.reserve(range.len() as u64).await?;
        if let Some(value) = self.cache.get(extent) {
            self.context.counters.cache_hits.inc();
            // A short slice would keep the whole value, uncounted, after the cache has let go.
            let is_short = range.len() < value.len() / 2;
            let bytes = value.slice(range);
            let bytes = if is_short { Bytes::copy_from_slice(&bytes) } else { bytes };
            return Ok(Some(self.shelf.put(vec![bytes], memory)));
        }
        self.context.counters.cache_misses.inc();
        // Boxed, so that a hit does not carry this large future around.
        Box::pin(self.read_uncached(extent, range, source, memory)).await
    }

    async fn read_uncached(
        self: &Arc<Self>,
        extent: &Extent,
        range: Range<usize>,
        source: Source,
        memory: Reservation,
    ) -> Result<Option<Claim>> {
        let len = range.len();
        let permit = self.limiter.admit(len).await?.start();
        let pieces = match source {
            Source::Portion => self.fetch_from_set(extent, range).await?,
            Source::Value { gateway } if self.is_worth_caching(extent, gateway) => {
                let fetch = self.fetch_value(extent, gateway);
                self.cache.get_or_fetch(extent, fetch).await?.map(|value| vec![value])
            }
            Source::Value { gateway: Some(gateway) }
                if self.is_worth_streaming(extent, gateway) =>
            {
                return self.stream(Chunks::ask(self, extent, gateway), memory, permit).await;
            }
            Source::Value { gateway } => self.fetch_value(extent, gateway).await?,
        };
        let Some(pieces) = pieces else { return Ok(None) };
        let read_bytes: usize = pieces.iter().map(Bytes::len).sum();
        assert_eq!(read_bytes, len, "a read gives as many bytes as it was asked for");
        Ok(Some(self.shelf.put(pieces, memory)))
    }

    /// Most values are read only once through any one server, and keeping those would push the
    /// popular ones out. So a value is cached at its second miss, or by its home for the others.
    fn is_worth_caching(&self, extent: &Extent, gateway: Option<ServerId>) -> bool {
        self.cache.was_missed_lately(extent) || gateway.is_none() && self.is_home_of(extent)
    }

    /// A whole value, by its shortcut if it has one.
    async fn fetch_value(&self, extent: &Extent, gateway: Option<ServerId>) -> Fetched {
        if let Some(gateway) = gateway {
            self.take_shortcut(self.ask_gateway(gateway, extent), extent).await
        } else if let Some(home) = self.home(extent) {
            self.take_shortcut(self.ask_home(home, extent), extent).await
        } else {
            self.fetch_from_set(extent, 0..extent.len as usize).await
        }
    }

    /// The bytes that `shortcut` gives. If it fails, or is late and then slower, the whole extent.
    pub(super) async fn take_shortcut(
        &self,
        shortcut: impl Future<Output = Option<Bytes>>,
        extent: &Extent,
    ) -> Fetched {
        let (host, mut shortcut) = (&self.context.host, pin!(shortcut));
        let started = host.now();
        let answer = host.timeout(self.hedge_after(), shortcut.as_mut()).await;
        self.observe(host.since(started));
        let long_way = || Box::pin(self.fetch_from_set(extent, 0..extent.len as usize));
        match answer {
            Some(Some(bytes)) => Ok(Some(vec![bytes])),
            Some(None) => long_way().await,
            None => {
                self.context.counters.hedges.inc();
                tokio::select! {
                    biased;
                    Some(bytes) = shortcut => Ok(Some(vec![bytes])),
                    fetched = long_way() => fetched,
                }
            }
        }
    }

    /// A range of an extent, from the servers that store it.
    pub(super) async fn fetch_from_set(&self, extent: &Extent, range: Range<usize>) -> Fetched {
        if extent.set == self.context.seat.set() {
            Ok(self.fetch(extent, range, Lane::Read).await)
        } else {
            Ok(self.ask_foreign_set(extent, range).await?.map(|bytes| vec![bytes]))
        }
    }

    /// A whole extent, for repair or compaction. A peer may have named it.
    pub(crate) async fn read_in_background(&self, extent: &Extent) -> Option<Bytes> {
        if !extent.is_sound(self.context.seat.shape) {
            return None;
        }
        Some(self.fetch(extent, 0..extent.len as usize, Lane::Background).await?.concat().into())
    }

    /// The table of contents of a pack in this set, if it has one and that can be read.
    pub(crate) async fn read_contents(&self, id: PackId, pack: &Pack) -> Option<Vec<u8>> {
        let range = pack.value_bytes as usize..pack.len as usize;
        if !(1..=MAX_TABLE_BYTES as usize).contains(&range.len()) {
            return None;
        }
        let extent = pack.extent(self.context.seat.set(), id);
        Some(self.fetch(&extent, range, Lane::Background).await?.concat())
    }

    /// Waits a little before a read is tried again.
    pub(crate) async fn back_off(&self) {
        self.context.host.sleep(RETRY_WAIT).await;
    }

    /// Decodes a pack, and answers with some layers of the asker's share of it.
    pub(crate) fn rebuild_for(
        self: &Arc<Self>,
        id: PackId,
        pack: Pack,
        layers: RangeInclusive<Level>,
        responder: Responder,
    ) {
        let (reader, shape, server) = (self.clone(), self.context.seat.shape, responder.asker);
        let sane = pack.is_sound(shape) && !layers.is_empty() && *layers.end() <= shape.faults();
        self.context.host.spawn(async move {
            let rebuild = async {
                let _memory =
                    reader.rebuilds.reserve(sane.then_some(pack.len.into())?).await.ok()?;
                let extent = pack.extent(server.set(shape), id);
                let bytes = reader.read_in_background(&extent).await?;
                let row = id.row(shape, server.place(shape));
                let share = reader.context.code.encode_row(&bytes, row, *layers.end());
                Some(Reply::Rebuild(seal_layers(
                    id,
                    reader.context.seat.owner_of(server),
                    &share,
                    layers,
                )))
            };
            responder.reply(rebuild.await.unwrap_or(Reply::Refused));
        });
    }

    pub(super) async fn fetch(
        &self,
        extent: &Extent,
        range: Range<usize>,
        lane: Lane,
    ) -> Option<Vec<Bytes>> {
        let start = extent.offset as usize + range.start;
        let in_pack = start..start + range.len();
        let strips = Strip::across(self, extent, in_pack.clone(), lane);
        let pieces = match futures::future::try_join_all(strips.into_iter().map(Strip::read)).await
        {
            Ok(strips) => strips.concat(),
            Err(strip::TooFew) => {
                self.context.counters.share_decodes.inc();
                vec![Bytes::copy_from_slice(&self.decode_shares(extent, lane).await?[in_pack])]
            }
        };
        // Every block has been checked already, so a share was wrong before it was sealed.
        if range.len() == extent.len as usize && checksum_of(&pieces) != extent.checksum {
            tracing::error!(pack = %extent.pack, "intact fragments gave the wrong bytes; trying others");
            return Some(vec![self.search_shares(extent, lane).await?]);
        }
        Some(pieces)
    }

    /// How long to wait for a fragment before asking others. It follows the usual wait, or a busy
    /// cluster would answer slowness with K times the load.
    pub(super) fn hedge_after(&self) -> Duration {
        let usual = Duration::from_micros(self.usual_us.load(Ordering::Relaxed));
        (usual * 4).max(Duration::from_millis(self.context.settings.hedge_ms))
    }

    pub(super) fn patience(&self) -> Duration {
        LEAST_PATIENCE.max(self.hedge_after() * 2)
    }

    /// One slow answer counts as no more than twice the hedge, so the average rises only if most are.
    pub(super) fn observe(&self, waited: Duration) {
        let waited =
            waited.min(self.hedge_after() * 2).min(self.context.settings.request_timeout() / 4);
        let usual = self.usual_us.load(Ordering::Relaxed);
        self.usual_us.store((usual * 31 + waited.as_micros() as u64) / 32, Ordering::Relaxed);
    }
}
