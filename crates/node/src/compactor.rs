//! Rewriting the live values of sparse packs, so that those packs can die.
//!
//! The servers that are up divide the packs among them. Each reads its victims' values, writes them
//! again through the ordinary path, and proposes *moves*. A move takes effect only if the value
//! still lies where it was read from, so a crash, an overwrite or two servers at the same pack can
//! only waste work. Nothing maps packs back to keys: a round finds them by reading the index, which
//! costs nothing on the path of a write.
//!
//! A set is drained in the same way. Every pack is then a victim, and the copies go to other sets.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use shardwright_api::Phase;
use shardwright_code::Level;
use shardwright_core::compaction;
use shardwright_core::ids::PackId;
use shardwright_core::query::Owned;
use shardwright_core::question::{ExtentsIn, InPlace};
use shardwright_core::rows::Pack;

use crate::message::{Purpose, Room};
use crate::server::Server;

const INTERVAL: Duration = Duration::from_secs(1);
/// With millions of keys, planning a round takes a while. The next waits this many times as long.
const PLANNING_REST: u32 = 4;
/// But no longer than this, since a pause or a jump of the clock looks like slow planning.
const LONGEST_REST: Duration = Duration::from_secs(20);
/// The most live bytes and values that one round takes on.
const ROUND_BYTES: u64 = 1 << 30;
const ROUND_VALUES: usize = 1 << 17;
/// A subscriber is sent their names in one message.
const RELAYED_VALUES: usize = 1 << 14;
const READS_IN_FLIGHT: usize = 16;
/// While clients write, this many times as long is spent resting as copying.
const COPYING_REST: u32 = 2;

struct Round {
    /// Emptiest first.
    victims: Vec<PackId>,
    /// Space matters more now than the clients' latency.
    is_urgent: bool,
}

pub(crate) async fn run(server: Arc<Server>) {
    let (host, order) = (&server.context.host, &server.order);
    let limit = if order.voter().is_some() { ROUND_VALUES } else { RELAYED_VALUES };
    order.current().await;
    loop {
        let (started, Round { victims, is_urgent }) = (host.now(), server.plan());
        let survivors = match victims.is_empty() {
            true => Vec::new(),
            false => order.ask(ExtentsIn { packs: victims, limit }).await.unwrap_or_default(),
        };
        let planning = host.since(started);
        if let Err(error) = server.rewrite(&survivors, is_urgent).await {
            tracing::debug!(%error, "a round of compaction was cut short");
        }
        host.sleep((planning * PLANNING_REST).clamp(INTERVAL, LONGEST_REST)).await;
    }
}

impl Server {
    /// This server's part of the work. Servers that disagree on who is up may both take a pack, or
    /// both leave it, for a round.
    fn plan(&self) -> Round {
        let (seat, peers, settings) =
            (self.context.seat, &self.context.peers, &self.context.settings);
        let up: Vec<_> = seat.peers().filter(|&peer| peers.is_serving(peer)).collect();
        let rank = up.iter().filter(|&&peer| peer < seat.me).count() as u64;
        let ranks = up.len() as u64 + 1;
        let absent = (seat.shape.servers() as u64 - ranks) as Level;
        let rooms = up.iter().chain([&seat.me]).map(|&server| peers.report_of(server).0.room);
        let room = rooms.max().unwrap_or_default();

        let excerpt = self.order.excerpt();
        if excerpt.catalog.is(seat.set(), Phase::Draining) {
            // The first set stays in this phase once it is empty, and must then count as settled.
            self.holder.set_compaction_due(excerpt.applied, 0);
            let packs = self.holder.oldest(|pack| pack.serial % ranks == rank, RELAYED_VALUES);
            return Round { victims: fitting(packs.into_iter()), is_urgent: false };
        }
        let census = self.holder.census(|sparse| {
            sparse.pack.serial % ranks == rank && sparse.is_worth_moving(seat.shape, absent)
        });
        let live_bytes = census.live_bytes / ranks;
        let per_mille = compaction::allowance_per_mille(seat.shape, absent, room != Room::Plenty);
        let allowed_bytes = live_bytes.saturating_mul(per_mille) / 1000;
        let choose =
            |packs| compaction::victims(packs, allowed_bytes, settings.compaction_slack_bytes);

        let due = choose([&census.calm[..], &census.changing].concat());
        let due_bytes: u64 = due.iter().map(|sparse| sparse.pack.dead_bytes()).sum();
        self.holder.set_compaction_due(census.applied, due_bytes);
        // A pack that is losing values may well lose the rest, as a stream's old segments do.
        Round {
            victims: fitting(
                choose(census.calm).into_iter().map(|sparse| (sparse.id, sparse.pack)),
            ),
            is_urgent: !room.admits(Purpose::Write) || due_bytes > live_bytes / 2,
        }
    }

    async fn rewrite(&self, mut rest: &[Owned], is_urgent: bool) -> shardwright_api::Result<()> {
        let host = &self.context.host;
        while !rest.is_empty() {
            let (started, position) = (host.now(), self.order.excerpt().position);
            let count = self.gateway.fitting(rest.iter().map(|(_, extent)| extent.len as usize));
            assert!(count > 0, "every pack takes at least one value, so a round ends");
            self.copy(&rest[..count]).await?;
            rest = &rest[count..];
            if !is_urgent && self.order.excerpt().position != position {
                host.sleep((host.since(started) * COPYING_REST).min(INTERVAL)).await;
            }
        }
        Ok(())
    }

    /// Moves these values into one new pack. One that cannot be read has probably just died.
    async fn copy(&self, survivors: &[Owned]) -> shardwright_api::Result<()> {
        // A round can take minutes, and a dead value's copy would be a hole in the new pack.
        let survivors = self.order.ask(InPlace(survivors.to_vec())).await?;

        let read = async |(name, extent): Owned| {
            Some((name, extent, self.reader.read_in_background(&extent).await?))
        };
        let reads = stream::iter(survivors).map(read).buffered(READS_IN_FLIGHT);
        let values: Vec<_> = reads.filter_map(std::future::ready).collect().await;
        if !values.is_empty() {
            let bytes = values.iter().map(|(_, extent, _)| u64::from(extent.len)).sum();
            self.gateway.relocate(values).await?;
            self.holder.count_compacted(bytes);
        }
        Ok(())
    }
}

/// As many of these packs as one round takes on.
fn fitting(packs: impl Iterator<Item = (PackId, Pack)>) -> Vec<PackId> {
    let mut taken_bytes = 0;
    let fits = |(_, pack): &(PackId, Pack)| {
        taken_bytes += u64::from(pack.live_bytes);
        taken_bytes <= ROUND_BYTES
    };
    packs.take_while(fits).map(|(id, _)| id).collect()
}
