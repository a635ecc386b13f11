//! Passing a slow gateway's packs, or a busy leader's, to a peer, which codes them and sends the shares.
//!
//! The gateway then sends each byte once, where it would send 2.3 to 3.3, and handles two messages for a pack
//! where it would handle fifty. It still orders the batch itself, with the peer's cover. A cover says as of
//! which state it holds, so it does not matter who has made it: a gateway of another set relies on the same.

use std::time::Duration;

use shardwright_api::Checksummed;
use shardwright_core::model::ids::PackId;
use shardwright_core::model::record::Cover;
use shardwright_core::policy::health::Work;
use shardwright_core::policy::slowness::max_slow_servers;
use shardwright_env::{Class, Lane};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Reply, Request};

use super::Gateway;

/// A peer gets at least this long, before a second is asked too.
const LEAST_HEDGE: Duration = Duration::from_millis(150);

impl Gateway {
    /// Has a peer disperse a pack, if this server is slow or a busy leader. Without a cover, the caller
    /// disperses it after all.
    pub(super) async fn pass_on(
        &self,
        pack: PackId,
        bytes: &Checksummed,
        class: Class,
    ) -> Option<Cover> {
        let Context { env, peers, identity, settings, counters, .. } = &*self.context;
        let leader = self.order.leader();
        // A bulk pack would no longer give way to live ones.
        let spares_leader = class == Class::Live && self.leads_behind_a_queue(bytes.bytes.len());
        if !peers.has_declared_itself_slow() && !spares_leader {
            return None;
        }
        // A cover that is made in an old state is void.
        let is_fit = |&peer: &_| {
            Some(peer) != leader && peers.is_quick(peer) && peers.can_do(peer, Work::UpToDate)
        };
        let mut helpers = Vec::from_iter(identity.peers().filter(is_fit));
        let first = (env.random() as usize).checked_rem(helpers.len())?;
        helpers.rotate_left(first);
        self.admission.fit_cost(1.0, 1);
        let request =
            || Request::Disperse { pack, bytes: bytes.bytes.clone(), checksum: bytes.checksum };
        let take = |reply| if let Reply::Disperse(cover) = reply { Some(cover) } else { None };
        // The peer is not late while the pack is in this server's own queue, and a second would lengthen that.
        let hedge = LEAST_HEDGE + (self.passing_wait.get() + peers.outbound.queue_delay()) * 2;
        let hedge = hedge.min(settings.request_timeout() / 8);
        let started = env.now();
        let asked = peers.ask_any(helpers, (Lane::Write, request), hedge, take);
        let cover = env.timeout(hedge * 2, asked).await.flatten();
        self.passing_wait.add(env.since(started), 1.0 / 4.0);
        counters.passed_packs.inc_by(cover.is_some().into());
        cover
    }

    /// Whether this server leads a large set, and the pack would wait longer for its link than the detour
    /// takes. That link carries the log too, so it fills first, and every request then waits for it.
    /// A burst on an idle link is not worth the further bytes.
    fn leads_behind_a_queue(&self, pack_bytes: usize) -> bool {
        let Context { env, peers, identity, .. } = &*self.context;
        let is_dear = || {
            let (busy_time, mut stragglers) = (peers.outbound.busy_time(), self.stragglers.lock());
            stragglers.note_link(env.now(), busy_time);
            stragglers.is_link_dear()
        };
        let is_queued = |rate: u64| {
            peers.outbound.queue_delay().as_secs_f64() > pack_bytes as f64 / rate as f64
        };
        max_slow_servers(identity.shape) > 0
            && self.order.leader() == Some(identity.me)
            && peers.outbound.bytes_per_s().is_some_and(is_queued)
            && is_dear()
    }
}
