//! After `cluster recover`: replaying each write of the source's tail whose bytes can be read, and
//! dropping each whose bytes are gone. While servers are absent that may be neither, and the write then
//! waits. `shardwright_core::model::replays` says why. Bytes may be missing only because they were
//! moved, so a write that still matters is not dropped before the [rescue](super::rescue) has looked.

use std::time::Duration;

use shardwright_api::Loss;
use shardwright_consensus::order::Order;
use shardwright_core::model::losses::Settlement;
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::record::Record;
use shardwright_core::model::rows::Extent;
use shardwright_core::state::undecided::{self, Finding};
use shardwright_runtime::context::Context;

use super::rescue::{Rescue, Searched};

const INTERVAL: Duration = Duration::from_millis(250);
/// Every server restarts after a recovery. For this long, a replay waits for all those before it.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long a server that has started keeps its clients waiting for the replays.
const CLIENTS_WAIT: Duration = Duration::from_secs(5);
/// The most replays that one record decides.
const RECORD_REPLAYS: usize = 256;

/// Returns when a server of a recovered cluster should begin to serve. As a rule the replays are over
/// by then, so no request is refused for their sake, and they come before all new writes.
pub(crate) async fn awaited(context: &Context, order: &Order) {
    order.current().await;
    context.env.timeout(CLIENTS_WAIT, order.wait(|view| view.losses.replays == 0)).await;
}

/// Runs on every voter, and works on the leader.
pub(crate) async fn run(rescue: &Rescue) {
    let Rescue { search, voter, .. } = rescue;
    let env = &search.context.env;
    let mut began = None;
    loop {
        voter.wait(|meta| (meta.losses.undecided() > 0).then_some(())).await;
        if voter.is_leader() {
            let is_patient = env.since(*began.get_or_insert(env.now())) < PATIENCE;
            decide(rescue, is_patient).await;
        }
        env.sleep(INTERVAL).await;
    }
}

async fn decide(rescue: &Rescue, is_patient: bool) -> Option<()> {
    // This is taken first, so that the state has every move that the search has made.
    let searched = rescue.progress.searched();
    let state = rescue.voter.current().await;
    let meta = state.meta.clone();
    // What an earlier release's recovery has applied in doubt is older than any replay.
    if meta.losses.fallbacks > 0 {
        let writes = rescue.voter.read(move || state.fallbacks()).await.ok()?;
        let mut findings = look_for(rescue, writes, &searched, &meta).await?;
        findings.retain(|(_, finding)| matches!(finding, Finding::Readable | Finding::Gone));
        let settle = |(number, finding)| Settlement { number, is_gone: finding == Finding::Gone };
        return propose(rescue, findings.into_iter().map(settle).collect(), Record::Settle).await;
    }
    let writes = rescue.voter.read(move || state.replays()).await.ok()?;
    let findings = look_for(rescue, writes, &searched, &meta).await?;
    let decisions = undecided::decide(&findings, is_patient);
    for name in decisions.iter().filter(|it| !it.is_readable).map(|it| &it.name) {
        tracing::warn!(event = "write_undone", "the bytes of a doubtful write are gone: {name:?}");
    }
    propose(rescue, decisions, Record::Replay).await
}

async fn look_for<W>(
    Rescue { search, .. }: &Rescue,
    writes: Vec<(W, Vec<Extent>)>,
    searched: &Searched,
    meta: &ClusterMeta,
) -> Option<Vec<(W, Finding)>> {
    let extents = writes.iter().flat_map(|(_, extents)| extents);
    let packs: Vec<_> = extents.map(|extent| (extent.set, extent.pack)).collect();
    let lost = search.lost_among_sets(packs.iter().collect()).await.ok()?;
    let loss_of =
        |extent: &Extent| lost.get(&extent.pack)?.loss_of(meta.numbering.shape(extent.set), extent);
    let judge = |extents: &[Extent]| {
        let gone =
            extents.iter().filter(|it| loss_of(it) == Some(Loss::Gone)).map(|it| (it.set, it.pack));
        match extents.iter().filter_map(loss_of).max() {
            None => Finding::Readable,
            Some(Loss::Unreachable) => Finding::Unreachable,
            Some(_) if searched.rules_out(&Vec::from_iter(gone), meta) => Finding::Gone,
            Some(_) => Finding::Missing,
        }
    };
    Some(writes.into_iter().map(|(write, extents)| (write, judge(&extents))).collect())
}

async fn propose<D: Clone>(
    Rescue { search, voter, .. }: &Rescue,
    decisions: Vec<D>,
    record: fn(Vec<D>) -> Record,
) -> Option<()> {
    for decisions in decisions.chunks(RECORD_REPLAYS) {
        let before = voter.state().meta.losses.undecided();
        let has_shrunk =
            |meta: &ClusterMeta| (meta.losses.undecided() < before.max(1)).then_some(());
        let record = record(decisions.to_vec());
        let limit = search.context.settings.request_timeout();
        search.context.env.timeout(limit, voter.propose(&record, has_shrunk)).await?;
    }
    Some(())
}
