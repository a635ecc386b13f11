//! The part of scrubbing that no holder can do alone: checking that shares belong together.
//!
//! Each pack is the duty of one server that is alive. That server goes round its packs, and compares
//! the fingerprints of their shares. It also keeps trying to read their damaged extents, since a server
//! that returns may bring the share that was needed.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use shardwright_core::model::ids::{PackId, Serial};
use shardwright_core::model::record::Record;
use shardwright_core::model::rows::Pack;
use shardwright_core::model::stored::Format;
use shardwright_core::policy::health::Work;
use shardwright_core::state::query::LiveExtentsIn;
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::notes;

use crate::read::Judgement;
use crate::server::Server;

/// The note that says where the round has got to. A round may outlast many restarts.
const NOTE: &str = "cross-checked";
const NOTE_INTERVAL: Duration = Duration::from_secs(600);
/// A round takes this many times as long as one of the scrub.
const SLOWNESS: u32 = 2;
/// What a share counts beside its bytes, for its seek and its messages.
const SHARE_OVERHEAD_BYTES: usize = 128 << 10;
/// Before each round comes a rest as long as the scrub takes for this much, so that a server with
/// few packs is not kept busy.
const REST_BYTES: usize = 256 << 20;
const MIN_REST: Duration = Duration::from_secs(1);
const MIN_PAUSE: Duration = Duration::from_millis(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(4);

pub(crate) async fn run(server: Arc<Server>) {
    join(go_round(&server), retry_damaged(&server)).await;
}

async fn go_round(server: &Server) {
    let (context, env) = (&server.context, &server.context.env);
    if context.settings.scrub_bytes_per_s == 0 {
        return;
    }
    let recalled = on_disk(context, |context| notes::recall::<Serial>(context, NOTE)).await;
    let mut from = recalled.ok().flatten().unwrap_or_default();
    loop {
        env.sleep(scrub_time(context, REST_BYTES).max(MIN_REST)).await;
        let mut noted_at = env.now();
        let last = server.order.set_view().set.last_serial;
        while let Some((id, pack)) = server.holder.next_pack(from).filter(|it| it.1.serial <= last)
        {
            if is_responsible(context, id) {
                check(server, id, &pack).await;
            }
            from = pack.serial + 1;
            env.sleep(pause_after(server, &pack)).await;
            if env.since(noted_at) >= NOTE_INTERVAL {
                noted_at = env.now();
                notes::save_note(context, NOTE, from).await.ok();
            }
        }
        from = Serial(0);
    }
}

fn scrub_time(context: &Context, bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / context.settings.scrub_bytes_per_s as f64)
}

/// Like the scrub, a round goes faster than its least rate if it must.
fn pause_after(Server { context, order, .. }: &Server, pack: &Pack) -> Duration {
    let share_bytes = context.code.share_len(pack.len as usize, 0) + SHARE_OVERHEAD_BYTES;
    let round = Duration::from_secs(context.settings.scrub_round_days * 86_400);
    let longest = round.div_f64(order.set_view().set.size.packs.max(1) as f64);
    (scrub_time(context, share_bytes).min(longest) * SLOWNESS).max(MIN_PAUSE)
}

/// Whether this server has the first of a pack's rows whose holder is alive.
fn is_responsible(Context { identity, peers, .. }: &Context, id: PackId) -> bool {
    let shape = identity.shape;
    let mut holders = shape.rows().map(|row| identity.server(id.place(shape, row)));
    holders.find(|&server| peers.can_do(server, Work::Necessary)) == Some(identity.me)
}

async fn check(Server { context, reader, .. }: &Server, id: PackId, pack: &Pack) {
    let set = context.identity.set();
    if reader.has_wrong_share(&pack.extent(set, id)).await {
        tracing::error!(pack = %id, "a share is miscoded: the fingerprints of a pack contradict each other");
        reader.suspect(id);
    }
    // Before format 11 values got no hashes, and a pack's checksum did not vouch for them.
    let table = reader.read_contents(id, pack).await;
    if table.origins.is_none() {
        let found = reader.look_up(LiveExtentsIn { set, tables: vec![(id, table.entries)] }).await;
        for live in found.into_iter().flatten().next().unwrap_or_default().found {
            // Until hashes can be recorded, a large value would be checked once for each of its packs.
            let is_due = live.origin.start == 0 || context.peers.level() >= Format::V13;
            if live.extent.hash.is_none() && is_due {
                reader.give_hashes(&live).await;
            }
        }
    }
    context.counters.cross_checked_packs.inc();
}

async fn retry_damaged(Server { context, order, reader, .. }: &Server) {
    let env = &context.env;
    loop {
        env.tick(RETRY_INTERVAL).await;
        let damaged =
            Vec::from_iter(order.set_view().catalog.damage.in_set(context.identity.set()));
        for extent in damaged {
            let started = env.now();
            if is_responsible(context, extent.pack)
                && let Some(bytes) = reader.read_in_background(&extent).await
                && (extent.hash.is_some()
                    || reader.judge(&extent, &bytes).await == Judgement::Right)
            {
                tracing::info!(event = "value_mended", pack = %extent.pack, "a damaged value can be read again");
                order.propose_once(Record::Mended(extent));
            }
            env.sleep(env.since(started) * SLOWNESS).await;
        }
    }
}
