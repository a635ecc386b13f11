//! Asking the relay for a reply that may be large, and so take any time on a slow link.
//!
//! A late reply counts, even from a relay that has since been left. A request is given up only when a
//! probe that was sent behind it has been answered, which shows that no reply is on the way.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use shardwright_core::model::ids::ServerId;
use shardwright_env::Lane;
use shardwright_runtime::rpc::message::{RelayReply, RelayRequest};

use super::{Uplink, lengthen};

impl Uplink {
    /// Like [`Uplink::try_once`], on the background lane.
    pub(in crate::subscriber) async fn fetch(
        &self,
        request: impl Fn() -> RelayRequest,
        timeout: &mut Duration,
    ) -> Option<RelayReply> {
        let (mut calls, mut asked, mut timeouts) = (FuturesUnordered::new(), BTreeSet::new(), 0);
        loop {
            let relay = self.relay();
            if asked.insert(relay) {
                let call = self.call(relay, Lane::Background, request(), *timeout);
                calls.push(call.map(move |reply| (relay, reply)));
            }
            tokio::select! {
                biased;
                Some((from, reply)) = calls.next() => match reply {
                    Some(reply) => return Some(reply),
                    None if from == relay => break self.refused_by(relay).await,
                    None => _ = asked.remove(&from),
                },
                () = self.left(relay) => {}
                () = self.overtaken(relay, timeout, &mut timeouts) => break,
            }
        }
        None
    }

    /// Probes the relay at each timeout, until a probe is answered. It is suspected ever more rarely,
    /// since each change of relay puts one more copy of the reply on this server's link.
    async fn overtaken(&self, relay: ServerId, timeout: &mut Duration, timeouts: &mut u32) {
        let mut probes = FuturesUnordered::new();
        self.context.env.sleep(*timeout).await;
        loop {
            *timeouts += 1;
            if timeouts.is_power_of_two() {
                self.suspect(relay);
            }
            lengthen(timeout);
            probes.push(self.probe_on(relay, Lane::Background));
            if self.context.env.timeout(*timeout, probes.next()).await.is_some() {
                return;
            }
        }
    }
}
