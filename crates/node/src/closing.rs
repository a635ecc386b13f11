//! The last phase of a drain, in which the set's servers finish with their clients.
//!
//! Once a set is removed, no write of its servers can commit, even to another set. So the leader first
//! tells each of them to close. Such a server fails its health checks, closes its port, finishes its
//! requests, and then says so. If the drain is called off, it opens the port again.
//!
//! Nothing of this is in the log. A new leader, or a restarted server, just asks or is asked again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::Phase;
use shardwright_consensus::order::Order;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_env::Lane;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Reply, Request};

/// The leader asks again after each of its intervals of half a second, and waits this long.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
/// A server that has not answered so many times in a row is taken for dead.
const SILENT_ROUNDS: u32 = 8;
/// One that still has requests after so many, which take ten minutes, is not waited for any longer.
const BUSY_ROUNDS: u32 = 1200;

/// On the leader, how often each server has been told to close, and has lately not answered.
#[derive(Default)]
pub(crate) struct Closings(BTreeMap<ServerId, (u32, u32)>);

impl Closings {
    /// Tells a set's servers to close, and returns whether it may be removed.
    pub(crate) async fn are_over(&mut self, context: &Context, set: SetId) -> bool {
        let ask = async |server| {
            let reply = context.peers.call(server, Lane::Read, Request::Close);
            (server, context.env.timeout(ANSWER_TIMEOUT, reply).await)
        };
        let mut are_over = true;
        for (server, reply) in join_all(context.peers.span(set).servers().map(ask)).await {
            let (rounds, silent_rounds) = self.0.entry(server).or_default();
            *rounds += 1;
            *silent_rounds += 1;
            are_over &= match reply {
                Some(Reply::Close(has_closed)) => {
                    *silent_rounds = 0;
                    has_closed || *rounds >= BUSY_ROUNDS
                }
                _ => *silent_rounds >= SILENT_ROUNDS,
            };
        }
        are_over || Flaw::RemoveUnclosed.is_planted()
    }

    /// Forgets the servers that are no longer leaving.
    pub(crate) fn retain(&mut self, is_leaving: impl Fn(ServerId) -> bool) {
        self.0.retain(|&server, _| is_leaving(server));
    }
}

/// Begins to close, if this server knows that its set is leaving. Returns whether it has closed.
pub(crate) fn close(context: &Arc<Context>, order: &Order) -> bool {
    let set = context.identity.set();
    if !order.set_view().catalog.is_leaving(set) {
        return false;
    }
    let mut was_closing = false;
    context.is_closing.update(|is_closing| was_closing = std::mem::replace(is_closing, true));
    if !was_closing {
        tracing::info!("this server's set is drained, so it takes no more requests");
        let (env, context, order) = (&context.env, context.clone(), order.clone());
        env.spawn(async move {
            order.wait(|view| view.catalog.is(set, Phase::Active)).await;
            context.is_closing.set(false);
        });
    }
    !context.has_clients.get()
}
