//! Proposing a rejoin record for a server that has no usable disk, and so cannot propose it itself.
//!
//! The core's [`sponsor`](mod@sponsor) decides whether to.

use std::sync::Arc;

use shardwright_core::model::effect::Effect;
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::record::{Record, Rejoin};
use shardwright_core::recovery::sponsor::{self, Decision};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::Reply;
use shardwright_runtime::rpc::peers::Responder;

use crate::order::Order;

/// Proposes a rejoin record for a server that cannot, and tells it the outcome.
pub fn sponsor(
    context: &Arc<Context>,
    order: &Order,
    rejoin: Rejoin,
    sizes: Numbering,
    responder: Responder,
) {
    let env = &context.env;
    let context = context.clone();
    let order = order.clone();
    env.spawn(async move {
        let outcome = async {
            let current = order.current().await;
            match sponsor::decide(&current, rejoin.server, context.peers.stage_of(rejoin.server)) {
                Decision::Propose => Reply::Rejoin(order.propose(Record::Rejoin(rejoin)).await),
                Decision::Refuse => Reply::Refused,
                Decision::AddSetFirst => {
                    order.propose_once(context.settings.add_set_record(sizes));
                    Reply::Refused
                }
                Decision::SetRemoved => Reply::Rejoin(Effect::Superseded),
            }
        };
        let reply = context.env.timeout(context.settings.request_timeout(), outcome).await;
        responder.reply(reply.unwrap_or(Reply::Refused));
    });
}
