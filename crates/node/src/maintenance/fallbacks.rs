//! After `cluster recover`: keeping each write of the source's uncommitted tail whose bytes can be
//! read, and undoing each whose bytes are gone. While servers are absent that may be neither, and the
//! write then waits. `shardwright_core::model::losses` says why. Bytes may be gone only because they
//! were moved, so no write is undone before the [rescue](super::rescue) has looked for them.

use std::time::Duration;

use shardwright_api::Loss;
use shardwright_core::model::losses::Settlement;
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::record::Record;

use super::rescue::Rescue;

const INTERVAL: Duration = Duration::from_millis(250);
/// The most fallbacks that one record settles.
const RECORD_FALLBACKS: usize = 256;

/// Runs on every voter, and works on the leader.
pub(crate) async fn run(rescue: &Rescue) {
    let Rescue { search, voter, .. } = rescue;
    let env = &search.context.env;
    loop {
        voter.wait(|meta| (meta.additions.losses.fallbacks > 0).then_some(())).await;
        if voter.is_leader() {
            settle(rescue).await;
        }
        env.sleep(INTERVAL).await;
    }
}

async fn settle(Rescue { search, voter, progress, .. }: &Rescue) -> Option<()> {
    // This is taken first, so that the state has every move that the search has made.
    let searched = progress.searched();
    let state = voter.current().await;
    let meta = state.meta.clone();
    let doubtful = voter.read(move || state.doubtful_writes()).await.ok()?;
    for writes in doubtful.chunks(RECORD_FALLBACKS) {
        let packs = writes.iter().flat_map(|write| &write.packs).collect();
        let lost = search.lost_among_sets(packs).await.ok()?;
        let mut settlements = Vec::new();
        for write in writes {
            let loss = write.packs.iter().filter_map(|(_, pack)| Some(lost.get(pack)?.loss)).max();
            if loss == Some(Loss::Gone) {
                let packs = write.packs.iter().map(|&(_, pack)| pack);
                let missing: Vec<_> = packs.filter(|pack| lost.contains_key(pack)).collect();
                if !searched.rules_out(&missing, &meta) {
                    continue;
                }
                let name = &write.name;
                tracing::warn!(
                    event = "write_undone",
                    "the bytes of a doubtful write are gone: {name:?}"
                );
            }
            if loss != Some(Loss::Unreachable) {
                settlements.push(Settlement { number: write.number, is_gone: loss.is_some() });
            }
        }
        if !settlements.is_empty() {
            let before = voter.state().meta.additions.losses.fallbacks;
            let has_shrunk =
                |meta: &ClusterMeta| (meta.additions.losses.fallbacks < before).then_some(());
            let record = Record::Settle(settlements);
            let limit = search.context.settings.request_timeout();
            search.context.env.timeout(limit, voter.propose(&record, has_shrunk)).await?;
        }
    }
    Some(())
}
