//! Telling the other servers, through the log, what this one holds.
//!
//! Its *watermarks* say which packs it holds at their floors, and the state machine lowers the
//! floors by them. A *retraction* withdraws its acknowledgements of packs that are not yet
//! committed.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardwright_consensus::order::Order;
use shardwright_core::model::effect::Effect;
use shardwright_core::model::record::Record;
use shardwright_core::model::watermarks::Watermarks;
use shardwright_core::prune::planner::PrunePlanner;

use super::{Holder, Stores};

const PINGS_PER_ANNOUNCEMENT: u32 = 2;
const RETRACT_INTERVAL: Duration = Duration::from_millis(250);

impl Holder {
    /// This server's watermarks, if they differ from those in the replicated state.
    pub(super) fn unannounced(&self, planner: &PrunePlanner<Stores>) -> Option<Watermarks> {
        let watermarks = planner.watermarks();
        let me = planner.set_view().member(self.context.identity.me);
        (me.incarnation != self.incarnation || me.watermarks != watermarks).then_some(watermarks)
    }
}

pub(super) async fn run(holder: Arc<Holder>, order: Order) {
    let has_caught_up = holder.caught_up.load(Ordering::Relaxed);
    assert!(has_caught_up, "a server vouches for nothing until it knows what it owes");
    loop {
        let watermarks = holder.unannounced(&holder.planner.lock());
        if let Some(watermarks) = watermarks {
            order.propose_once(Record::Watermarks(
                holder.context.identity.me,
                holder.incarnation,
                watermarks,
            ));
        }
        holder.env().tick(holder.context.settings.ping_interval() * PINGS_PER_ANNOUNCEMENT).await;
    }
}

/// Retracts this server's acknowledgements whenever it may have lost the share of an uncommitted
/// pack. That takes one record, so the server never waits for a slow upload to end.
pub(super) async fn retract(holder: Arc<Holder>, order: Order) {
    let (server, incarnation) = (holder.context.identity.me, holder.incarnation);
    loop {
        if holder.planner.lock().begin_retraction() {
            let record =
                Record::Retract { server, incarnation, seen: order.current().await.applied };
            while order.propose(record.clone()).await != Effect::Retracted {
                holder.env().sleep(RETRACT_INTERVAL).await;
            }
            holder.await_table(order.current().await.applied).await;
            holder.planner.lock().end_retraction();
        }
        holder.env().tick(RETRACT_INTERVAL).await;
    }
}
