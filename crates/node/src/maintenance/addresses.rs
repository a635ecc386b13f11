//! Address discovery. Each server announces its address in a record, and all learn it from the
//! catalog.
//!
//! A configuration file names only the server's own set and the voters. That is enough to join, so
//! neither a new set nor a machine at a new address needs any other server to be reconfigured.
//! Moves are also saved on disk, and told to servers that are not up, since a server must find its
//! peers before it has a catalog.
//!
//! A copy of a cluster has the original's addresses in those notes and in its catalog, and must never
//! dial them. So a server believes either only if it has the server's own address right. And when a
//! server announces another address than the catalog had, all others become unconfirmed there, until
//! their servers announce them again. In a copy, the original's servers never do. A voter that is
//! still where it was shows that this is no copy, so it confirms the subscribers that are down too.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::NodeState;
use shardwright_consensus::order::Order;
use shardwright_core::model::catalog::{Address, Catalog, Standing};
use shardwright_core::model::ids::{Incarnation, ServerId};
use shardwright_core::model::record::Record;
use shardwright_runtime::context::Context;
use shardwright_runtime::identity::Identity;
use shardwright_runtime::notes;
pub(crate) use shardwright_runtime::rpc::message::Moves;
use shardwright_runtime::stop::Stop;

const INTERVAL: Duration = Duration::from_millis(500);
pub(crate) const MOVES: &str = "addresses";

/// Gives the network the addresses that earlier runs have saved. It blocks on the disk.
pub(crate) fn recall(context: &Context) -> Result<Moves, Stop> {
    let moves: Moves = notes::recall(context, MOVES)?.unwrap_or_default();
    let is_ours = is_of_this_machine(context, moves.get(&context.identity.me));
    for (&peer, address) in &moves {
        context.peers.note_move(peer, &address.clone().doubted_unless(is_ours), false);
    }
    Ok(moves)
}

fn is_of_this_machine(context: &Context, own: Option<&Address>) -> bool {
    own.is_some_and(|own| own.at == context.address)
}

fn own_address(context: &Context) -> Address {
    let cert_version = context.network.cert_version();
    Address { at: context.address.clone(), standing: Standing::Moved, cert_version }
}

pub(crate) async fn learn(
    context: Arc<Context>,
    order: Order,
    incarnation: Incarnation,
    mut saved: Moves,
) -> Result<(), Stop> {
    let context = &context;
    if !saved.is_empty() || incarnation > Incarnation::FIRST {
        // A copy may have been given addresses that the original once had, so an old catalog could
        // seem to be its own.
        adopt(context, &order.set_view().catalog, false);
        order.current().await;
    }
    let mut known = None;
    loop {
        order.wait(|set_view| Some(set_view.catalog.changed_at) != known).await;
        let catalog = order.set_view().catalog;
        adopt(
            context,
            &catalog,
            is_of_this_machine(context, catalog.addresses.get(&context.identity.me)),
        );
        let mut moves = context.peers.moves();
        if !moves.is_empty() {
            moves.insert(context.identity.me, own_address(context));
        }
        if moves != saved {
            match notes::save_note(context, MOVES, moves.clone()).await? {
                true => saved = moves.clone(),
                false => context.env.sleep(INTERVAL).await,
            }
        }
        known = (moves == saved).then_some(catalog.changed_at);
        context.env.sleep(INTERVAL / 10).await;
    }
}

fn adopt(context: &Context, catalog: &Catalog, is_ours: bool) {
    for (&peer, address) in &catalog.addresses {
        let address = address.clone().doubted_unless(is_ours);
        // Prefer a configured address unless the server has moved: it may be a better route than the
        // one the server announces.
        if address.standing.has_moved() {
            context.peers.note_move(peer, &address, true);
        } else if address.standing.is_confirmed() && !context.peers.is_configured(peer) {
            context.network.locate(peer, &address.at);
        }
    }
}

pub(crate) async fn announce(context: Arc<Context>, order: Order, incarnation: Incarnation) {
    let (me, own) = (context.identity.me, own_address(&context));
    loop {
        let catalog = order.set_view().catalog;
        let known = catalog.addresses.get(&me);
        let is_known = known.is_some_and(|known| {
            (&known.at, known.cert_version) == (&own.at, own.cert_version)
                && known.standing.is_confirmed()
        });
        if !is_known {
            order.propose_once(Record::Locate(me, incarnation, own.at.clone(), own.cert_version));
        }
        let has_moved = own.cert_version > 0 || known.is_some_and(|it| it.standing.has_moved());
        for to in may_be_lost(&context, &catalog, has_moved) {
            let own = Address { standing: Standing::of(has_moved, true), ..own.clone() };
            let is_heard = context.peers.report_of(to).1;
            context.peers.tell_of_moves(to, (has_moved || is_heard).then_some(own));
        }
        context.env.tick(if is_known { INTERVAL } else { INTERVAL / 4 }).await;
    }
}

/// The servers that may not know where to find the others: those of this set that are not up. A
/// voter that has moved hears nothing of other sets, so it tells the servers whose counterpart it is.
fn may_be_lost(context: &Context, catalog: &Catalog, has_moved: bool) -> Vec<ServerId> {
    let identity = context.identity;
    let is_up = |peer| {
        let (report, alive) = context.peers.report_of(peer);
        alive && report.status.state == NodeState::Up
    };
    let mut servers: Vec<_> = identity.peers().filter(|&peer| !is_up(peer)).collect();
    if has_moved && context.peers.is_voter() {
        servers.extend(counterparts(identity, catalog));
    }
    servers
}

/// The servers of other sets that turn to this one first.
pub(crate) fn counterparts(
    identity: Identity,
    catalog: &Catalog,
) -> impl Iterator<Item = ServerId> {
    catalog.addresses.keys().copied().filter(move |&server| {
        identity.is_foreign(server) && identity.span().counterpart(server) == identity.me
    })
}
