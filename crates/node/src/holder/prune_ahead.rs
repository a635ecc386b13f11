//! Pruning by a peer's pack table, on a voter that has fallen behind and is too full to catch up.
//!
//! A voter learns from its own index which of its shares are dead. If it has no room for a snapshot or
//! for the Raft log, that index stands still, and dead shares may be just what takes the room. So it
//! reads the pack table from another voter, a page at a time, and drops what that table allows.
//!
//! This is as safe as it is for a subscriber, which never has an index: the other voter answers from
//! committed entries, and only if they continue this voter's own history.

use std::sync::Arc;
use std::time::Duration;

use shardwright_consensus::order::Order;
use shardwright_core::model::ids::PackId;
use shardwright_core::model::rows::PackPage;
use shardwright_core::model::set::SetView;
use shardwright_core::policy::health::Work;
use shardwright_core::prune::planner::LocalShares;
use shardwright_env::Lane;
use shardwright_runtime::rpc::message::{RelayReply, RelayRequest, Reply, Request};

use super::Holder;

/// The pause between two passes over the table, and after a request that has failed.
const INTERVAL: Duration = Duration::from_secs(1);
/// Each page is followed by a pause this many times as long as it took, to limit the load on the
/// other voters.
const PAUSE_FACTOR: u32 = 3;

pub(super) async fn run(holder: &Arc<Holder>, order: &Order) {
    let context = &holder.context;
    let env = holder.env();
    loop {
        context.room_waits.any().await;
        env.sleep(INTERVAL).await;
        let mut from = PackId::FIRST;
        while from < PackId::END
            && context.peers.is_voter()
            && context.room_waits.most_urgent().is_some()
            && context.peers.is_self_lagging()
        {
            let began = env.now();
            match prune_page(holder, order, from).await {
                Some(next) => {
                    from = next;
                    env.sleep(env.since(began) * PAUSE_FACTOR).await;
                }
                None => env.sleep(INTERVAL).await,
            }
        }
    }
}

/// Returns the id at which the next page begins.
async fn prune_page(holder: &Arc<Holder>, order: &Order, from: PackId) -> Option<PackId> {
    let Some(mut from) = holder.shares.packs_from(from, 1).pop() else {
        return Some(PackId::END);
    };
    let (later, page) = fetch_page(holder, order, from).await?;
    *holder.ahead.lock() = Some(later.lineage());
    let shared = holder.clone();
    let prune = move || {
        loop {
            from = shared.planner.lock().prune_ahead(&later, &page, from).ok()?;
            if from == page.ids.end {
                return Some(from);
            }
        }
    };
    holder.env().blocking(prune).await
}

async fn fetch_page(
    holder: &Holder,
    order: &Order,
    from: PackId,
) -> Option<(Box<SetView>, PackPage)> {
    let (context, shape) = (&holder.context, holder.context.identity.shape);
    let peer = context.peers.any(Work::UpToDate)?;
    let followed = order.set_view().lineage();
    let request = Request::Relay(RelayRequest::PackTable { from, followed });
    let reply = context.peers.call(peer, Lane::Background, request);
    let reply = context.env.timeout(context.settings.request_timeout(), reply).await?;
    let Reply::Relay(RelayReply::PackTable(later, page)) = reply else { return None };
    let is_valid =
        later.span == context.identity.span() && later.set.is_valid(shape, later.applied);
    (is_valid && page.is_valid()).then_some((later, page))
}
