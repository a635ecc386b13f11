//! Proposing a rejoin record for a server that has no usable disk, and so cannot propose it itself.

use std::sync::Arc;

use shardwright_api::Phase;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::effect::Effect;
use shardwright_core::model::record::{Record, Rejoin};
use shardwright_core::recovery::Stage;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::Reply;
use shardwright_runtime::rpc::peers::Responder;

use crate::order::Order;

/// Proposes a rejoin record for a server that cannot, and tells it the outcome.
pub fn sponsor(context: &Arc<Context>, order: &Order, rejoin: Rejoin, responder: Responder) {
    let env = &context.env;
    let (context, order) = (context.clone(), order.clone());
    env.spawn(async move {
        // Without a majority the record would lie in a log until a lost disk is found. That
        // may be the asker's own, and then it no longer wants a new incarnation.
        let outcome = async {
            let set_view = order.current().await;
            let has_disk = context.peers.stage_of(rejoin.server).is_some_and(Stage::has_disk);
            match set_view.catalog.phases.get(&rejoin.server.set(set_view.shape)) {
                _ if has_disk && !Flaw::DeposeFoundDisk.is_planted() => Reply::Refused,
                None => {
                    // The set may have enlisted in a history that a recovery has given up.
                    if !set_view.catalog.recoveries.is_empty() {
                        let set = rejoin.server.set(set_view.shape);
                        order.propose_once(context.settings.add_set_record(set));
                    }
                    Reply::Refused
                }
                Some(Phase::Removed) => Reply::Rejoin(Effect::Superseded),
                Some(_) => Reply::Rejoin(order.propose(Record::Rejoin(rejoin)).await),
            }
        };
        let reply = context.env.timeout(context.settings.request_timeout(), outcome).await;
        responder.reply(reply.unwrap_or(Reply::Refused));
    });
}
