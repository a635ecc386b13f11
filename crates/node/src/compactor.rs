//! Rewriting the live values of sparse packs, so that those packs can die.
//!
//! The servers that are up divide the packs among them. Each reads its victims' values, writes them
//! again through the ordinary path, and proposes *moves*. A move takes effect only if the value
//! still lies where it was read from, so a crash, an overwrite or two servers at the same pack can
//! only waste work. Nothing maps packs back to keys: a round finds them by reading the index, which
//! costs far less than the copying, and nothing at all on the path of a write.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};

use shardwright_core::compaction;
use shardwright_core::ids::PackId;
use shardwright_core::query::Owned;
use shardwright_core::rows::Pack;

use crate::context::Stop;
use crate::server::Server;

const INTERVAL: Duration = Duration::from_secs(1);
/// The most live bytes that one round takes on, and the most values that it lists at a time.
const ROUND_BYTES: u64 = 1 << 30;
const LISTED_VALUES: usize = 16_384;
/// Values read at once.
const READS_IN_FLIGHT: usize = 16;
/// While clients write, this many times as long is spent resting as copying.
const REST: u32 = 2;

pub(crate) async fn run(server: Arc<Server>) -> Result<(), Stop> {
    let host = &server.context.host;
    server.voter.current().await;
    loop {
        let started = host.now();
        let (victims, is_behind) = server.choose_victims();
        let planning = host.since(started);
        if !victims.is_empty() {
            server.rewrite(victims, is_behind).await?;
        }
        // With millions of packs, choosing holds the ledger for a while.
        host.sleep(INTERVAL.max(planning * 100).min(INTERVAL * 30)).await;
    }
}

impl Server {
    /// This server's part of the work, and whether dead bytes are piling up faster than they go.
    fn choose_victims(&self) -> (BTreeSet<PackId>, bool) {
        let (seat, peers, settings) =
            (self.context.seat, &self.context.peers, &self.context.settings);
        let up: Vec<_> = seat.peers().filter(|&peer| peers.is_serving(peer)).collect();
        let (rank, ranks) =
            (up.iter().filter(|&&peer| peer < seat.me).count() as u64, up.len() as u64 + 1);
        let allowance = compaction::allowance_per_mille(
            seat.shape,
            (seat.shape.servers() as u64 - ranks) as u8,
        );
        let survey = self.holder.survey(|pack| pack.serial % ranks == rank);
        let choose = |packs| {
            compaction::victims(
                packs,
                survey.live_bytes,
                allowance,
                settings.compaction_slack_bytes,
            )
        };

        let due = choose([&survey.calm[..], &survey.changing].concat());
        let due_bytes: u64 = due.iter().map(|(_, pack)| pack.dead_bytes()).sum();
        self.holder.set_compaction_due(survey.applied, due_bytes);
        // A pack that is losing values may well lose the rest, as a stream's old segments do.
        let mut taken = 0;
        let fits = |(_, pack): &(PackId, Pack)| {
            taken += u64::from(pack.live_bytes);
            taken <= ROUND_BYTES
        };
        let victims = choose(survey.calm).into_iter().take_while(fits).map(|(id, _)| id).collect();
        (victims, due_bytes > survey.live_bytes / 2)
    }

    async fn rewrite(&self, victims: BTreeSet<PackId>, is_behind: bool) -> Result<(), Stop> {
        let (host, victims) = (&self.context.host, Arc::new(victims));
        let mut from = Some(Vec::new());
        while let Some(key) = from {
            let (state, victims) = (self.voter.state(), victims.clone());
            let mut survivors;
            (survivors, from) =
                host.blocking(move || state.extents_in(&victims, &key, LISTED_VALUES)).await?;
            // Finish one pack before the next, so that space comes free all along.
            survivors.sort_by_key(|(_, extent)| (extent.pack, extent.offset));
            let mut rest = &survivors[..];
            while !rest.is_empty() {
                let (started, position) = (host.now(), self.voter.state().head.position);
                let pack;
                (pack, rest) = rest.split_at(
                    self.gateway.fitting(rest.iter().map(|(_, extent)| extent.len as usize)),
                );
                if self.copy(pack).await.is_none() {
                    return Ok(());
                }
                if !is_behind && self.voter.state().head.position != position {
                    host.sleep((host.since(started) * REST).min(INTERVAL)).await;
                }
            }
        }
        Ok(())
    }

    /// Moves these values into one new pack. One that cannot be read has probably just died.
    async fn copy(&self, survivors: &[Owned]) -> Option<()> {
        let read = async |(name, extent): Owned| {
            Some((name, extent, self.reader.read_in_background(&extent).await?))
        };
        let reads = stream::iter(survivors.to_vec()).map(read).buffered(READS_IN_FLIGHT);
        let values: Vec<_> = reads.filter_map(std::future::ready).collect().await;
        if values.is_empty() {
            return Some(());
        }
        self.gateway.relocate(values).await.ok()
    }
}
