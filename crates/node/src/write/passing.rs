//! Passing a slow gateway's packs to a peer, which codes them and sends the shares.
//!
//! The gateway then sends each byte once, where it would send 2.3 to 3.3, and handles two messages for a pack
//! where it would handle fifty. It still orders the batch itself, with the peer's cover. A cover says as of
//! which state it holds, so it does not matter who has made it: a gateway of another set relies on the same.

use std::time::Duration;

use shardwright_api::Checksummed;
use shardwright_core::model::ids::PackId;
use shardwright_core::model::record::Cover;
use shardwright_env::Lane;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Reply, Request};

use super::Gateway;

/// A peer gets at least this long, before a second is asked too.
const LEAST_HEDGE: Duration = Duration::from_millis(150);

impl Gateway {
    /// Has a peer disperse a pack, if this server is slow. Without a cover, the caller disperses it after all.
    pub(super) async fn pass_on(&self, pack: PackId, bytes: &Checksummed) -> Option<Cover> {
        let Context { env, peers, identity, settings, counters, .. } = &*self.context;
        if !peers.has_declared_itself_slow() {
            return None;
        }
        let leader = self.order.leader();
        let is_fit = |&peer: &_| Some(peer) != leader && peers.is_quick(peer);
        let mut helpers = Vec::from_iter(identity.peers().filter(is_fit));
        let first = (env.random() as usize).checked_rem(helpers.len())?;
        helpers.rotate_left(first);
        self.admission.fit_cost(1.0, 1);
        let request =
            || Request::Disperse { pack, bytes: bytes.bytes.clone(), checksum: bytes.checksum };
        let take = |reply| if let Reply::Disperse(cover) = reply { Some(cover) } else { None };
        let hedge = (LEAST_HEDGE + self.passing_wait.get() * 2).min(settings.request_timeout() / 8);
        let started = env.now();
        let asked = peers.ask_any(helpers, (Lane::Write, request), hedge, take);
        let cover = env.timeout(hedge * 2, asked).await.flatten();
        self.passing_wait.add(env.since(started), 1.0 / 4.0);
        counters.passed_packs.inc_by(cover.is_some().into());
        cover
    }
}
