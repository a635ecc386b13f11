//! A running server's part in [a move of the voters](shardwright_core::model::seat).
//!
//! A server is a subscriber, then a voter, and then a subscriber again, or some part of that. Its
//! gateway, holder and reader go on throughout, and their requests are repeated in the new role.
//!
//! - [`roles`] starts the work that only a voter does.
//! - [`hand_over`] is the leader's decision that the heirs are ready.
//! - [`news`] tells the other servers, also those that were down.
//! - [`files`] is what all this does to the data directory.

pub(crate) mod files;
mod hand_over;
pub(crate) mod news;
pub(crate) mod roles;

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::RoomFor;
use shardwright_consensus::order::Role;
use shardwright_consensus::pack_table::Tap;
use shardwright_consensus::subscriber::Subscriber;
use shardwright_consensus::voter::{Heir, Voter, VoterStorage};
use shardwright_core::model::ids::Incarnation;
use shardwright_core::recovery::Stage;
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::stop::Stop;

use crate::server::Server;

/// A former voter keeps its entries for slow heirs, and its files, for this long.
const GRACE: Duration = Duration::from_secs(30);
const ROOM_WAIT: Duration = Duration::from_secs(2);

/// Changes the server's role whenever that is due. `tap` feeds the holder in its present one.
pub(crate) async fn run(server: Arc<Server>, mut tap: Arc<Tap>) -> Result<(), Stop> {
    let context = &server.context;
    let own = context.identity.set();
    loop {
        tap = match server.order.role() {
            Role::Subscriber(subscriber) => {
                let storage = await_inheritance(&server).await?;
                subscriber.retire();
                check_is_ahead(context, Some(&storage), tap).await?;
                let tap = Tap::new(server.holder.clone());
                let voter = Voter::start(context, server.incarnation, storage, tap.clone());
                roles::serve_as_voter(&server, &voter);
                server.order.assume(Role::Voter(voter));
                tap
            }
            Role::Voter(voter) => {
                context.peers.await_seat(|seat| !seat.lets_vote(own)).await;
                let tap = retire(&server, voter, tap).await?;
                context.env.sleep(GRACE).await;
                server.estate.set(None);
                tap
            }
        };
    }
}

/// Follows the log whenever this set is the heir, until the server can vote. At other times it removes
/// what an earlier role, or a move that was called off, has left.
async fn await_inheritance(server: &Server) -> Result<VoterStorage, Stop> {
    let Server { context, order, heir, incarnation, .. } = server;
    let own = context.identity.set();
    let is_wanted =
        || order.set_view().catalog.voting.needs(own) || context.peers.seat().lets_vote(own);
    let mut named_at = 0;
    loop {
        tokio::select! {
            biased;
            () = context.peers.await_seat(|seat| seat.lets_vote(own)) => {}
            () = order.wait(|view| view.catalog.voting.named_at != named_at) => {}
        }
        named_at = order.set_view().catalog.voting.named_at;
        if !is_wanted() {
            let _turn = server.saving_signpost.lock().await;
            on_disk(context, files::remove_voters_files).await?;
        } else if let Some(storage) = inherit(context, heir, *incarnation, &is_wanted).await? {
            return Ok(storage);
        }
    }
}

/// Gives the directory an index, and a Raft log if this set is given the role.
pub(crate) async fn inherit(
    context: &Arc<Context>,
    heir: &Heir,
    incarnation: Incarnation,
    is_wanted: &(dyn Fn() -> bool + Sync),
) -> Result<Option<VoterStorage>, Stop> {
    let attempt = async || {
        let index = heir.follow(is_wanted).await?;
        if !context.peers.seat().lets_vote(context.identity.set()) {
            return Ok(None);
        }
        let storage = on_disk(context, move |it| files::found(it, incarnation, index)).await?;
        tracing::info!(index = storage.applied(), "this server is now a voter");
        context.peers.set_stage(Stage::Restarted);
        Ok(Some(storage))
    };
    context.peers.set_is_heir(true);
    let mut wait = None;
    let outcome = loop {
        match attempt().await {
            Err(Stop::Full) if is_wanted() => {
                wait.get_or_insert_with(|| context.room_waits.begin(RoomFor::Checkpoint));
                context.env.sleep(ROOM_WAIT).await;
            }
            Err(Stop::Full) => break Ok(None),
            outcome => break outcome,
        }
    };
    context.peers.set_is_heir(false);
    outcome
}

/// Closes a subscriber's tap. A server's state never goes back within one run, so it restarts if its
/// index lacks anything that it has seen.
pub(crate) async fn check_is_ahead(
    context: &Context,
    storage: Option<&VoterStorage>,
    tap: Arc<Tap>,
) -> Result<(), Stop> {
    let shown = context.env.blocking(move || tap.close()).await;
    match storage.is_none_or(|storage| storage.applied() >= shown) {
        true => Ok(()),
        false => Err(Stop::Restart("this server's set has begun to vote without it".into())),
    }
}

async fn retire(server: &Server, voter: Arc<Voter>, tap: Arc<Tap>) -> Result<Arc<Tap>, Stop> {
    let context = &server.context;
    tracing::info!(set = %context.peers.seat().set, "another set votes now");
    voter.retire();
    server.relay.set(None);
    context.env.blocking(move || tap.close()).await;
    *context.followed.lock() = server.order.set_view().lineage();
    let tap = Tap::new(server.holder.clone());
    let (subscriber, feed) = Subscriber::connect(context, tap.clone()).await?;
    subscriber.start(server.incarnation, feed);
    server.order.assume(Role::Subscriber(subscriber));
    context.peers.set_stage(Stage::Running);
    Ok(tap)
}
