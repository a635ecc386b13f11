//! How a server follows the cluster to a higher level, or stops if it cannot. [`upgrade`] says why.

use std::sync::Arc;
use std::time::Duration;

use shardwright_consensus::order::Order;
use shardwright_core::model::stored::Format;
use shardwright_core::policy::upgrade;
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::stop::Stop;

use super::directory;

/// Waiting for the state instead would wake the task after every round of writes.
const INTERVAL: Duration = Duration::from_millis(500);

/// Waits until the cluster is at a level at which this program serves. Its first leader sees to that.
pub(crate) async fn reached(order: &Order) {
    order.wait(|view| view.level >= Format::BASE).await;
}

/// Stamps the directory whenever the level has risen. Until then the server uses the earlier formats.
pub(super) async fn follow(context: Arc<Context>, order: Order) -> Result<(), Stop> {
    let peers = &context.peers;
    // A new cluster's level is followed at once.
    reached(&order).await;
    loop {
        let level = order.set_view().level;
        if level > peers.highest_level() {
            return Err(Stop::Fatal(upgrade::too_old(level, peers.highest_level())));
        }
        if level > peers.level() {
            enter(&context, level).await?;
        } else if let Some(level) = missed_level(&context, &order).await {
            enter(&context, level).await?;
        }
        context.env.tick(INTERVAL).await;
    }
}

/// The leader's level, if this voter is too far behind to wait for the raise. It needs the level to catch
/// up in time. A current state has the last word, since a recovery may lose a raise and leave its stamp.
async fn missed_level(context: &Context, order: &Order) -> Option<Format> {
    let peers = &context.peers;
    let level = Format(peers.report_of(order.voter().and(order.leader())?).0.status.level);
    let is_higher = peers.level() < level && level <= peers.highest_level();
    (is_higher && context.env.timeout(INTERVAL, order.current()).await.is_none()).then_some(level)
}

async fn enter(context: &Arc<Context>, level: Format) -> Result<(), Stop> {
    let stamp = move |it: &Context| directory::stamp(it.identity, &*it.disk, level);
    match on_disk(context, stamp).await {
        Err(Stop::Full) => {}
        stamped => {
            stamped?;
            context.peers.enter_level(level);
            tracing::info!("the cluster is at level {}", level.0);
        }
    }
    Ok(())
}

/// Stops a server that has missed a raise beyond its release, as soon as it hears from any other.
pub(crate) async fn stop_when_outdated(context: Arc<Context>) -> Result<(), Stop> {
    let level = context.peers.unknown_level().await;
    Err(Stop::Fatal(upgrade::too_old(level, context.peers.highest_level())))
}
