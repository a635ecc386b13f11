//! The last step of starting: wiring the parts of a server together.

use std::sync::{Arc, Weak};

use shardwright_consensus::isolation;
use shardwright_consensus::order::{Order, Role};
use shardwright_consensus::pack_table::Tap;
use shardwright_consensus::subscriber::Subscriber;
use shardwright_consensus::voter::{Heir, Voter, VoterStorage};
use shardwright_core::model::ids::Incarnation;
use shardwright_runtime::context::Context;
use shardwright_runtime::link_rate;
use shardwright_runtime::rpc::peers::Handler;
use shardwright_runtime::stop::Stop;
use shardwright_runtime::watch::Watch;

use super::directory::{Contents, retry_while_full};
use super::{level, newcomer, redundant};
use crate::holder::{Holder, label};
use crate::keyring::KeyringCache;
use crate::lessees::Lessees;
use crate::maintenance::addresses::{self, Moves};
use crate::maintenance::{compactor, cross_check, miscoded, tasks};
use crate::read::{Reader, Waiting};
use crate::repair::Repairer;
use crate::server::Server;
use crate::stream::Streaming;
use crate::succession::{self, news, roles};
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
    let heir = Heir::new(context);
    let (order, tap) =
        take_role(context, &holder, &heir, incarnation, durable, is_newcomer).await?;
    holder.start(&order);
    let reader = Arc::new(Reader::new(context.clone(), order.clone(), holder.recent.clone()));
    let server = Arc::new(Server {
        context: context.clone(),
        incarnation,
        relay: Watch::new(None),
        estate: Watch::new(None),
        heir,
        saving_signpost: Default::default(),
        lessees: Lessees::new(context, &order, &holder, &reader),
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
    server.order.voter().iter().for_each(|voter| roles::serve_as_voter(&server, voter));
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
    context.spawn_vital(succession::run(server.clone(), tap));
    context.spawn_vital(crate::holder::written_off::run(server.loss_search()));
    // A former voter still has the writes that it saved.
    context.env.spawn(crate::maintenance::overruled::count(server.clone()));
    context.spawn_vital(news::keep(server.clone()));
    context.env.spawn(news::ask_around(context.clone(), server.order.clone()));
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

/// Starts a voter if the directory is one's, or can be made one's, and otherwise a subscriber.
async fn take_role(
    context: &Arc<Context>,
    holder: &Arc<Holder>,
    heir: &Heir,
    incarnation: Incarnation,
    mut durable: Option<VoterStorage>,
    is_newcomer: bool,
) -> Result<(Order, Arc<Tap>), Stop> {
    let own = context.identity.set();
    loop {
        let tap = Tap::new(holder.clone());
        if let Some(storage) = durable {
            holder.doubt_label();
            let voter = Voter::start(context, incarnation, storage, tap.clone());
            return Ok((Order::new(Role::Voter(voter)), tap));
        }
        // After a hand-over nobody answers a subscriber, and its set may need its vote.
        let connected = tokio::select! {
            biased;
            () = context.peers.await_seat(|seat| seat.lets_vote(own)) => None,
            connected = Subscriber::connect(context, tap.clone()) => Some(connected?),
        };
        if let Some((subscriber, feed)) = connected {
            let order = Order::new(Role::Subscriber(subscriber.clone()));
            redundant::check(context, &order.set_view().catalog)?;
            if is_newcomer {
                // Once it has started, it might find itself superseded, and rejoin in the other's place.
                newcomer::check(context, &order.set_view().catalog).await?;
            }
            subscriber.start(incarnation, feed);
            if is_newcomer {
                newcomer::admit(context, &order, incarnation).await?;
            }
            return Ok((order, tap));
        }
        if is_newcomer {
            newcomer::check_among_voters(context).await?;
        }
        let is_wanted = || context.peers.seat().lets_vote(own);
        durable = succession::inherit(context, heir, incarnation, &is_wanted).await?;
        succession::check_is_ahead(context, durable.as_ref(), tap).await?;
    }
}
