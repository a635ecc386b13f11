//! The limit on the dead values that are kept for backups: they may have any room that writes do not need.

use std::time::Duration;

use shardwright_api::Phase;
use shardwright_consensus::voter::Voter;
use shardwright_core::model::ids::SetId;
use shardwright_core::model::record::Record;
use shardwright_core::policy::room::Room;
use shardwright_env::Lane;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Reply, Request};
use shardwright_runtime::set_report;

const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
const HEDGE: Duration = Duration::from_millis(100);

/// On the leader, ends the oldest snapshot if values are kept for it while the cluster can take no write.
pub(super) async fn make_room(context: &Context, voter: &Voter) {
    let meta = voter.state().meta;
    let oldest = meta.backups.holds.first().filter(|it| it.kept_from < meta.retained.kept_to);
    let Some(hold) = oldest else { return };
    if voter.disk_budget().room() < Room::Reserve
        || context.peers.set_health().will_drives_free_the_reserve()
    {
        for set in meta.catalog.sets(Phase::Active) {
            if !is_full(context, set).await {
                return;
            }
        }
    }
    tracing::warn!(
        "a backup's snapshot is ended, since writes need the room of its deleted values"
    );
    voter.propose_once(Record::Abandon(hold.id, hold.renewed_at));
}

async fn is_full(context: &Context, set: SetId) -> bool {
    let peers = &context.peers;
    if set == context.identity.set() {
        return set_report::gather(context).is_full;
    }
    let answer = |reply| if let Reply::SetReport(it) = reply { Some(it.is_full) } else { None };
    let request = (Lane::Background, || Request::SetReport);
    let asked = peers.ask_any(peers.contacts(set, None, None), request, HEDGE, answer);
    context.env.timeout(ANSWER_TIMEOUT, asked).await.flatten() == Some(true)
}
