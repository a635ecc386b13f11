//! Getting the shares that this server lacks.
//!
//! Rebuilding a share reads K times what it yields, which would swamp one link. So the server asks
//! its peers in turn to do the decoding, and receives only finished shares.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, stream};
use shardwright_code::Code;
use shardwright_core::ids::PackId;
use shardwright_core::ledger::Want;
use shardwright_host::Lane;
use shardwright_store::Delivery;
use tokio::sync::oneshot;

use super::Holder;
use crate::message::{Purpose, Reply, Request};

/// The time between looks at the ledger. A pack is repaired only if it was committed by the last
/// look, since a straggler's share is usually just about to arrive.
const INTERVAL: Duration = Duration::from_millis(500);
const REBUILD_WAIT: Duration = Duration::from_secs(3);
/// The most packs taken on from one look.
const PACKS_PER_ROUND: usize = 8192;

pub(super) fn bytes_wanted(code: &Code, want: &Want) -> u64 {
    let share = |level| code.share_len(want.pack.len as usize, level) as u64;
    share(want.level) - want.held.map_or(0, share)
}

pub(super) async fn run(holder: Arc<Holder>) {
    let (host, in_flight) = (holder.host(), holder.context.settings.repairs_in_flight);
    loop {
        let known = holder.ledger.lock().head().set(holder.context.seat.set()).last_serial;
        host.sleep(INTERVAL).await;
        let mut failed = BTreeSet::new();
        loop {
            let absent = holder.absent();
            let due = |want: &Want| want.pack.serial <= known && !failed.contains(&want.id);
            let wants: Vec<_> =
                holder.ledger.lock().wants(absent).filter(due).take(PACKS_PER_ROUND).collect();
            if wants.is_empty() || !holder.intake.room().admits(Purpose::Upkeep) {
                break;
            }
            let repairs =
                stream::iter(wants).map(|want| holder.repair(want)).buffer_unordered(in_flight);
            failed.extend(repairs.filter_map(std::future::ready).collect::<Vec<_>>().await);
        }
    }
}

impl Holder {
    /// Returns the pack's id if it is still short.
    async fn repair(&self, want: Want) -> Option<PackId> {
        self.try_repair(want).await.is_none().then_some(want.id)
    }

    async fn try_repair(&self, want: Want) -> Option<()> {
        let (context, Want { id, pack, held, level }) = (&self.context, want);
        if !self.ledger.lock().is_short(id) {
            return Some(());
        }
        let helpers: Vec<_> =
            context.seat.peers().filter(|&peer| context.peers.is_serving(peer)).collect();
        let helper = *helpers.get(context.host.random() as usize % helpers.len().max(1))?;
        let first_layer = held.map_or(0, |held| held + 1);
        let reply = context.peers.call(
            helper,
            Lane::Background,
            Request::Rebuild { id, pack, first_layer, level },
        );
        let Reply::Rebuild(layers) = context.host.timeout(REBUILD_WAIT, reply).await? else {
            return None;
        };

        let (done, stored) = oneshot::channel();
        self.take_in(Delivery { pack: id, first_layer, layers }, Purpose::Upkeep, |reply| {
            drop(done.send(reply))
        });
        let Ok(Reply::Store(now)) = stored.await else { return None };
        self.repaired_bytes.fetch_add(bytes_wanted(&context.code, &want), Ordering::Relaxed);
        (now > held).then_some(())
    }
}
