//! The last step of starting: wiring the parts of a server together.

use std::sync::{Arc, Weak};

use shardwright_consensus::isolation;
use shardwright_consensus::order::Order;
use shardwright_consensus::relay::Relay;
use shardwright_consensus::subscriber::Subscriber;
use shardwright_consensus::voter::Voter;
use shardwright_runtime::context::Context;
use shardwright_runtime::link_rate;
use shardwright_runtime::rpc::peers::Handler;
use shardwright_runtime::stop::Stop;
use shardwright_runtime::watch::Watch;

use super::directory::{Contents, retry_while_full};
use super::{level, newcomer};
use crate::holder::{Holder, label};
use crate::keyring::KeyringCache;
use crate::maintenance::addresses::{self, Moves};
use crate::maintenance::rescue::Rescue;
use crate::maintenance::{compactor, cross_check, expiry, miscoded, overruled, replays, tasks};
use crate::read::{Reader, Waiting};
use crate::repair::Repairer;
use crate::server::Server;
use crate::stream::Streaming;
use crate::telemetry::heartbeat;
use crate::write::Gateway;

/// A server that has loaded its data directory.
pub(crate) struct Loaded {
    pub(crate) contents: Contents,
    pub(crate) moves: Moves,
}

/// Makes the parts of a server from what it has loaded, and starts their tasks.
pub(crate) async fn launch(
    context: &Arc<Context>,
    keyring_cache: &Arc<KeyringCache>,
    loaded: Loaded,
) -> Result<Arc<Server>, Stop> {
    let Loaded { contents, moves } = loaded;
    let Contents { incarnation, durable, shares, is_newcomer } = contents;
    let label = retry_while_full(context, label::examine).await?;
    let holder = Holder::new(context, incarnation, shares, label);
    holder.recall_accusations().await?;
    holder.open_drives().await;
    let order = match durable {
        Some(durable) => {
            let voter = Voter::start(context, incarnation, durable, holder.clone());
            context.env.spawn(tasks::trim(context.clone(), voter.clone()));
            context.env.spawn(tasks::hold_history(context.clone(), voter.clone()));
            context.env.spawn(expiry::run(context.clone(), voter.clone()));
            Order::Voter(voter)
        }
        None => {
            let (subscriber, feed) = Subscriber::connect(context, holder.clone()).await?;
            let order = Order::Subscriber(subscriber.clone());
            if is_newcomer {
                // Once it has started, it might find itself superseded, and rejoin in the other's place.
                newcomer::check(context, &order.set_view().catalog).await?;
            }
            subscriber.start(incarnation, feed);
            if is_newcomer {
                newcomer::admit(context, &order, incarnation).await?;
            }
            order
        }
    };
    holder.start(&order);
    let reader = Arc::new(Reader::new(context.clone(), order.clone()));
    let server = Arc::new(Server {
        context: context.clone(),
        incarnation,
        relay: order.voter().map(|voter| Relay::new(context, voter)),
        repairer: Repairer::start(context, &order, &holder, &reader),
        holder,
        gateway: Gateway::start(context, &order, &reader),
        streaming: Streaming::start(context, &order, &reader, keyring_cache),
        reader,
        waiting: Waiting::start(context, &order, keyring_cache),
        links: Default::default(),
        rescue: Arc::default(),
        unapplied_writes: Watch::new(0),
        order,
    });
    context.peers.serve(Arc::downgrade(&server) as Weak<dyn Handler>);
    context.env.spawn_urgent(Box::pin(heartbeat::run(server.clone())));
    context.env.spawn(isolation::watch(context.clone(), server.order.clone()));
    match context.settings.link_mbit {
        0 if context.network.is_loopback() => {}
        0 => context.env.spawn(link_rate::estimate(context.clone())),
        mbit => context.peers.set_link_rate(Some(link_rate::bytes_per_s(mbit))),
    }
    context.env.spawn(compactor::run(
        context.clone(),
        server.order.clone(),
        server.holder.clone(),
        server.reader.clone(),
        server.gateway.clone(),
    ));
    if let Some(voter) = server.order.voter() {
        context.spawn_vital(overruled::run(server.clone(), voter.clone()));
        let rescue = Rescue {
            search: server.loss_search(),
            voter: voter.clone(),
            reader: server.reader.clone(),
            gateway: server.gateway.clone(),
            progress: server.rescue.clone(),
        };
        context.env.spawn(async move {
            futures::future::join(replays::run(&rescue), rescue.run()).await;
        });
    }
    context.env.spawn(server.reader.clone().renew_leases());
    context.env.spawn(miscoded::run(server.clone()));
    context.env.spawn(cross_check::run(server.clone()));
    context.spawn_vital(level::follow(context.clone(), server.order.clone()));
    context.env.spawn(tasks::fence(context.clone(), server.order.clone()));
    context.spawn_vital(addresses::learn(
        context.clone(),
        server.order.clone(),
        incarnation,
        moves,
    ));
    context.env.spawn(addresses::announce(context.clone(), server.order.clone(), incarnation));
    Ok(server)
}
