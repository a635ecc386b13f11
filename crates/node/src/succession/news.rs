//! Telling other servers which set votes.
//!
//! A server that was down may know only of voters that no longer exist, so it has to be told: by its own
//! set, and by its counterpart among the voters in case all of its set was down.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::NodeState;
use shardwright_core::model::ids::SetId;
use shardwright_core::model::seat::Seat;
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::stop::Stop;

use super::files;
use crate::maintenance::addresses::counterparts;
use crate::server::Server;

const INTERVAL: Duration = Duration::from_millis(500);
const OTHER_SETS_INTERVAL: Duration = Duration::from_secs(2);

/// Returns the seat once it is not the `last`, or has stayed so for an interval. In a cluster whose
/// voters have never moved, it never returns.
async fn next_seat(context: &Context, last: Option<Seat>, interval: Duration) -> Seat {
    let peers = &context.peers;
    peers.await_seat(|seat| seat.set != SetId::FIRST).await;
    context.env.timeout(interval, peers.await_seat(|seat| Some(seat) != last)).await;
    peers.seat()
}

/// Tells this server's set, and during a hand-over the other set too. It needs no data directory.
pub(crate) async fn tell_peers(context: Arc<Context>) {
    let Context { identity, peers, .. } = &*context;
    let mut last = None;
    loop {
        let seat = next_seat(&context, last, INTERVAL).await;
        let is_news = last.replace(seat) != Some(seat);
        let is_up = |peer| {
            let (report, is_alive) = peers.report_of(peer);
            is_alive && report.status.state == NodeState::Up
        };
        let mut servers = Vec::from_iter(identity.peers().filter(|&it| is_news || !is_up(it)));
        if !seat.is_established && seat.lets_vote(identity.set()) {
            let other = if seat.set == identity.set() { seat.in_charge() } else { seat.set };
            servers.extend(peers.span(other).servers());
        } else if is_news && seat.set == identity.set() {
            servers.extend(seat.former.into_iter().flat_map(|set| peers.span(set).servers()));
        }
        servers.into_iter().for_each(|server| peers.show_signpost(server));
    }
}

/// Keeps the signpost on disk, and on a voter tells its counterparts in the other sets.
pub(crate) async fn keep(server: Arc<Server>) -> Result<(), Stop> {
    let Server { context, order, saving_signpost, .. } = &*server;
    let Context { identity, peers, .. } = &**context;
    let (mut last, mut saved) = (None, None);
    loop {
        let seat = *last.insert(next_seat(context, last, OTHER_SETS_INTERVAL).await);
        let view = order.set_view();
        // A seat that came from the configuration has no addresses yet.
        context.note_seat(seat, &view.numbering, &view.catalog);
        if seat.in_charge() == identity.set() {
            counterparts(*identity, &view.catalog).for_each(|server| peers.show_signpost(server));
        }
        let signpost = Some(peers.signpost());
        if signpost != saved {
            let _turn = saving_signpost.lock().await;
            match on_disk(context, files::save_signpost).await {
                Err(Stop::Full) => {}
                outcome => saved = outcome.map(|()| signpost)?,
            }
        }
    }
}
