//! Replacing miscoded shares: those that pass their checksums, but were wrong before those were made.
//!
//! 1. A read meets one (`read/miscoded.rs`). If it cannot tell whose it is, its server audits the
//!    whole pack. So does a server whose [cross-check](super::cross_check) of a pack has failed.
//! 2. That server tells the holder, until the holder has answered. The holder notes the accusation
//!    on its disk, and is `recovering` from then on (`holder/miscoded.rs`).
//! 3. The holder takes nobody's word. It audits the pack itself, and so has its share coded from
//!    bytes that match the pack's checksum. It stores the layers that differ from those it holds.
//! 4. It is cleared only by an audit that finds nothing to replace, since its own coding may fail.
//!
//! So a faulty server can spoil no share but its own, and the wrong share, most of which may be
//! right, stays in use until its replacement is durable.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join3};
use shardwright_core::model::ids::{PackId, ServerId};
use shardwright_env::{Lane, Moment};
use shardwright_runtime::rpc::message::{Reply, Request};

use crate::server::Server;

const INTERVAL: Duration = Duration::from_millis(500);
/// How many of the holders that have yet to answer are told in one round.
const ROUND_SHARES: usize = 256;
/// The wait after an audit that has settled nothing doubles up to this, if the share is this
/// server's own.
const MAX_URGENT_WAIT: Duration = Duration::from_secs(8);
/// Otherwise the audit may be waiting for a server that is gone for long.
const MAX_WAIT: Duration = Duration::from_secs(512);

pub(crate) async fn run(server: Arc<Server>) {
    let search = server.reader.finish_searches(|pack| server.holder.is_dead(pack));
    join3(tell_holders(&server), audit_packs(&server), search).await;
}

async fn tell_holders(server: &Server) {
    let (env, suspicions) = (&server.context.env, &server.reader.suspicions);
    let tell = async |share @ (pack, holder): (PackId, ServerId)| {
        let reply = server.context.peers.call(holder, Lane::Read, Request::Miscoded(pack));
        let is_told = matches!(env.timeout(INTERVAL * 4, reply).await, Some(Reply::Miscoded));
        if is_told || server.holder.is_dead(pack) {
            suspicions.shares.lock().remove(&share);
        }
    };
    loop {
        let mut shares = Vec::from_iter(suspicions.shares.lock().iter().copied());
        if shares.is_empty() {
            suspicions.has_culprit.notified().await;
            continue;
        }
        shares.sort_by_cached_key(|_| env.random());
        join_all(shares.into_iter().take(ROUND_SHARES).map(tell)).await;
        env.timeout(INTERVAL, suspicions.has_culprit.notified()).await;
    }
}

async fn audit_packs(server: &Server) {
    let env = &server.context.env;
    // When each pack was last audited in vain, and how long to wait after that.
    let mut failures: BTreeMap<PackId, (Moment, Duration)> = BTreeMap::new();
    loop {
        env.tick(INTERVAL).await;
        let urgent = server.holder.accused();
        let packs: BTreeSet<_> = &urgent | &*server.reader.suspicions.packs.lock();
        failures.retain(|id, _| packs.contains(id));
        for id in packs {
            let longest = if urgent.contains(&id) { MAX_URGENT_WAIT } else { MAX_WAIT };
            let failure = failures.get(&id).map(|&(at, wait)| (at, wait.min(longest)));
            if failure.is_none_or(|(at, wait)| env.since(at) >= wait) {
                audit(server, id).await;
                failures
                    .insert(id, (env.now(), failure.map_or(INTERVAL / 2, |(_, wait)| wait * 2)));
            }
        }
    }
}

async fn audit(server: &Server, id: PackId) {
    let (holder, suspected) = (&server.holder, &server.reader.suspicions.packs);
    let Some(pack) = holder.pack(id) else {
        // A pack that has yet to commit is audited when it has.
        if holder.is_dead(id) || !holder.has_share(id) {
            suspected.lock().remove(&id);
            holder.acquit(id).await;
        }
        return;
    };
    let Some(audit) = server.reader.audit(id, &pack).await else { return };
    if audit.is_conclusive {
        suspected.lock().remove(&id);
    }
    if holder.correct(id, audit.own_layers).await {
        holder.acquit(id).await;
    }
}
