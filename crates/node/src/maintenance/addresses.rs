//! Address discovery. Each server announces its address in a record, and all learn it from the
//! catalog.
//!
//! A configuration file names only the server's own set and the voters. That is enough to join, so
//! neither a new set nor a machine at a new address needs any other server to be reconfigured.
//! Changed addresses are also saved on disk, since a subscriber must find a voter before it has a
//! catalog.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shardwright_consensus::order::Order;
use shardwright_core::model::catalog::Address;
use shardwright_core::model::ids::{Incarnation, ServerId, SetId};
use shardwright_core::model::record::Record;
use shardwright_runtime::context::Context;
use shardwright_runtime::notes;
use shardwright_runtime::stop::Stop;

const INTERVAL: Duration = Duration::from_millis(500);
pub(crate) const MOVES: &str = "addresses";

/// The servers that may not be where the configuration says.
pub(crate) type Moves = BTreeMap<ServerId, Address>;

/// Gives the network the addresses that earlier runs have saved. It blocks on the disk.
pub(crate) fn recall(context: &Context) -> Result<Moves, Stop> {
    let moves: Moves = notes::recall(context, MOVES)?.unwrap_or_default();
    moves.iter().for_each(|(&peer, address)| direct(context, peer, address));
    Ok(moves)
}

pub(crate) async fn learn(
    context: Arc<Context>,
    order: Order,
    mut saved: Moves,
) -> Result<(), Stop> {
    let context = &context;
    let mut moves = saved.clone();
    let mut known = None;
    loop {
        order.wait(|set_view| Some(set_view.catalog.changed_at) != known).await;
        let catalog = order.set_view().catalog;
        for (&peer, address) in &catalog.addresses {
            // A voter that is catching up passes through catalogs that are older than its note.
            if moves.get(&peer).is_some_and(|noted| noted.cert_version > address.cert_version) {
                continue;
            }
            // Prefer a configured address unless the server has moved: it may be a better route
            // than the one the server announces.
            let is_configured =
                [SetId::FIRST, context.identity.set()].contains(&peer.set(context.identity.shape));
            if address.has_moved || !is_configured {
                direct(context, peer, address);
            }
            if address.has_moved {
                moves.insert(peer, address.clone());
            }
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

fn direct(context: &Context, peer: ServerId, address: &Address) {
    context.network.supersede(peer, address.cert_version);
    context.network.locate(peer, &address.at);
}

pub(crate) async fn announce(context: Arc<Context>, order: Order, incarnation: Incarnation) {
    let me = context.identity.me;
    let at = &context.address;
    let cert_version = context.network.cert_version();
    loop {
        let catalog = order.set_view().catalog;
        let is_known = catalog
            .addresses
            .get(&me)
            .is_some_and(|known| (&known.at, known.cert_version) == (at, cert_version));
        if !is_known {
            order.propose_once(Record::SetAddress(me, incarnation, at.clone(), cert_version));
        }
        context.env.tick(if is_known { INTERVAL } else { INTERVAL / 4 }).await;
    }
}
