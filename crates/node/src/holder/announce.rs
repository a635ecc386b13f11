//! Telling the other servers, through the log, what this one holds.
//!
//! Its *watermarks* say which packs it holds at their floors, and the state machine lowers the
//! floors by them. A *retraction* withdraws its acknowledgements of packs that are not yet
//! committed.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardwright_api::NodeState;
use shardwright_consensus::order::Order;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::effect::Effect;
use shardwright_core::model::record::Record;
use shardwright_core::model::watermarks::Watermarks;
use shardwright_core::prune::planner::PrunePlanner;
use shardwright_runtime::stop::Stop;

use super::{Holder, Stores};

const PINGS_PER_ANNOUNCEMENT: u32 = 2;
const RETRACT_INTERVAL: Duration = Duration::from_millis(250);

impl Holder {
    /// This server's watermarks, if they differ from those in the replicated state.
    pub(super) fn unannounced(&self, planner: &PrunePlanner<Stores>) -> Option<Watermarks> {
        let watermarks = if self.may_vouch() { planner.watermarks() } else { Default::default() };
        let me = planner.set_view().member(self.context.identity.me);
        (me.incarnation != self.incarnation || me.watermarks != watermarks).then_some(watermarks)
    }

    /// A mount may yet hide all that a server without a [label](super::label) holds. So the others may
    /// prune on its word only while there can be no more than F like it.
    fn may_vouch(&self) -> bool {
        self.label.is_there() || self.context.peers.set_health().has_labelled_majority()
    }

    /// Calls for a retraction if this run has doubted its memory since the last call, since a later
    /// self may have acknowledged shares. Returns the number of doubts so far.
    pub(super) fn pass_on_doubts(&self, planner: &mut PrunePlanner<Stores>) -> u64 {
        let doubts = self.context.peers.doubts();
        let is_excused = !self.context.peers.is_voter() && Flaw::TrustOldShares.is_planted();
        if self.doubts.swap(doubts, Ordering::Relaxed) != doubts && !is_excused {
            planner.doubt_acknowledgements();
        }
        doubts
    }

    /// Whether writes should do without this server, which has been out of contact. One that counted on
    /// it now would have to be ordered a second time, after the retraction. But if many have been out of
    /// contact together, their refusals would only have every pack sent again and again.
    pub(super) fn is_best_left_out(&self) -> bool {
        let (identity, peers) = (self.context.identity, &self.context.peers);
        if peers.doubts() <= self.retracted_doubts.load(Ordering::Relaxed) {
            return false;
        }
        let others = peers.of_serving_peers(|report| report.status.state);
        let recovering = others.iter().filter(|&&state| state != NodeState::Up).count();
        others.len() >= identity.shape.threshold()
            && recovering <= usize::from(identity.shape.faults() / 3).max(1)
    }

    /// The Raft index of this incarnation's last retraction, unless it has been superseded.
    fn retracted_at(&self) -> Option<u64> {
        let planner = self.planner.lock();
        let me = planner.set_view().member(self.context.identity.me);
        (me.incarnation == self.incarnation).then_some(me.since)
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
///
/// A retraction that it has not made shows that another machine has run with its id, and has taken
/// shares. So it retracts too. If the other then does so again, that one is still running.
pub(super) async fn retract(holder: Arc<Holder>, order: Order) -> Result<(), Stop> {
    let (server, incarnation) = (holder.context.identity.me, holder.incarnation);
    let (mut own, mut has_met_twin) = (None, false);
    loop {
        if own.is_some() && holder.retracted_at() > own && !Flaw::TrustResumedRun.is_planted() {
            if std::mem::replace(&mut has_met_twin, true) {
                return Err(Stop::Twin);
            }
            tracing::warn!("another machine has run as this server, which may lack its shares");
            holder.planner.lock().doubt_acknowledgements();
        }
        let doubts = holder.pass_on_doubts(&mut holder.planner.lock());
        if holder.planner.lock().begin_retraction() {
            let record =
                Record::Retract { server, incarnation, seen: order.current().await.applied };
            while order.propose(record.clone()).await != Effect::Retracted {
                holder.env().sleep(RETRACT_INTERVAL).await;
            }
            holder.retracted_doubts.store(doubts, Ordering::Relaxed);
            holder.await_table(order.current().await.applied).await;
            own = holder.retracted_at();
            holder.planner.lock().end_retraction();
        }
        holder.env().tick(RETRACT_INTERVAL).await;
    }
}
