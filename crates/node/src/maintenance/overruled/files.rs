//! The directory `unapplied/`: writes that a restart has dropped, as plain files for an operator.
//!
//! Each has a `.txt` that says what it was, and a `.value` with its bytes if it had any. The server
//! never reads or removes them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shardwright_api::{Attributes, Command, Condition, Tags, unseal};
use shardwright_consensus::voter::Voter;
use shardwright_core::model::record::{Action, Batch};
use shardwright_core::model::rows::Extent;
use shardwright_env::{Class, Rank};
use shardwright_runtime::context::{Context, on_disk};

use crate::server::Server;

const DIR: &str = "unapplied";
const RETRY: Duration = Duration::from_secs(1);
/// A value is gone if this many reads have failed while all the servers of its set were running.
const READ_ATTEMPTS: u32 = 5;

/// What a write would have done, unless it was the cluster's own.
pub(super) fn describe(action: &Action) -> Option<String> {
    let command = match action {
        Action::Client(command) => command.plain(),
        Action::Administer(_, command) => command.plain(),
        Action::Change(_, change) => return Some(format!("{change:?}")),
        _ => return None,
    };
    Some(match command {
        Command::Put { key, .. } => format!("put {}/{}", key.bucket, key.key),
        Command::Delete { key, .. } => format!("delete {}/{}", key.bucket, key.key),
        Command::Append { .. } => "append".into(),
        other => format!("{other:?}"),
    })
}

/// What else somebody must know to repeat a write, a line for each fact.
fn particulars(action: &Action) -> Vec<String> {
    let (attributes, condition, idempotency_key) = match action.command().map(Command::plain) {
        Some(Command::Put { attributes, condition, .. }) => {
            (Some(attributes), Some(condition), None)
        }
        Some(Command::Delete { condition, .. }) => (None, Some(condition), None),
        Some(Command::Append { attributes, idempotency_key }) => {
            (Some(attributes), None, idempotency_key.as_deref())
        }
        _ => (None, None, None),
    };
    let condition = condition.filter(|it| **it != Condition::Always);
    let mut lines =
        Vec::from_iter(condition.map(|it| format!("condition, which may have failed: {it:?}")));
    lines.extend(idempotency_key.map(|key| format!("idempotency key: {:?}", unseal(key).0)));
    if let Some(Attributes { headers, lock, tags, .. }) = attributes {
        lines.extend((!headers.is_empty()).then(|| format!("headers: {}", headers.escape_ascii())));
        lines.extend(lock.as_ref().map(|lock| format!("lock: {lock:?}")));
        lines.extend((*tags != Tags::default()).then(|| format!("tags: {tags:?}")));
    }
    lines
}

/// Reports a batch's writes, and returns once their files are durable. It waits for room, and for
/// servers that may have the shares. `place` counts the dropped batches in the order of the log.
pub(super) async fn save(server: &Server, voter: &Voter, batch: &Batch, place: usize) {
    for (number, write) in batch.writes.iter().enumerate() {
        let Some(what) = describe(&write.action) else { continue };
        let path = format!("{DIR}/{}-{}-{number}", batch.id.session.0, batch.id.sequence);
        tracing::error!(
            event = "write_unapplied",
            write = what,
            path,
            "a restart went on without this voter, and dropped a write that it had logged; if \
             another voter's disk was an old snapshot, that write may have been acknowledged"
        );
        let extents: Vec<_> = write.slices.iter().map(|slice| batch.extent(slice)).collect();
        let order =
            format!("order: batch {place}, write {number}, at {} ms since 1970", batch.time_ms);
        let what = [vec![what], particulars(&write.action), vec![order]].concat().join("\n");
        while let Err(error) = save_write(server, voter, &path, &what, &extents).await {
            tracing::debug!(%error, "a dropped write cannot be saved yet");
            server.context.env.sleep(RETRY).await;
        }
    }
}

async fn save_write(
    server: &Server,
    voter: &Voter,
    path: &str,
    what: &str,
    extents: &[Extent],
) -> std::io::Result<()> {
    let context = &server.context;
    let [text, draft, value] = ["txt", "partial", "value"].map(|end| format!("{path}.{end}"));
    write(context, text, 0, vec![format!("{what}\n").into()]).await?;
    recount(server).await;
    let space = on_disk(context, |context| context.disk.space()).await?;
    let spare_bytes = space.free_bytes.saturating_sub(context.settings.reserve(space.total_bytes));
    if extents.iter().map(|extent| u64::from(extent.len)).sum::<u64>() > spare_bytes {
        return Err(std::io::ErrorKind::StorageFull.into());
    }
    let mut offset = 0;
    for extent in extents {
        let Some(bytes) = read(server, voter, extent).await else { return Ok(()) };
        write(context, draft.clone(), offset, bytes).await?;
        offset += u64::from(extent.len);
    }
    let finish = move |it: &Context| it.disk.rename(&draft, &value).and(it.disk.sync_dir(DIR));
    if extents.is_empty() { Ok(()) } else { on_disk(context, finish).await }
}

async fn read(server: &Server, voter: &Voter, extent: &Extent) -> Option<Vec<Bytes>> {
    let Context { env, peers, settings, .. } = &*server.context;
    let mut failures = 0;
    while failures < READ_ATTEMPTS && extent.is_valid() {
        let rank = Rank { class: Class::Bulk, began: env.now(), bytes: extent.len.into() };
        let fetch = server.reader.fetch_from_set(extent, 0..extent.len as usize, rank);
        if let Some(Ok(Some(bytes))) = env.timeout(settings.request_timeout(), fetch).await {
            return Some(bytes);
        }
        let set = voter.state().meta.sets.get(&extent.set)?.clone();
        let all_run = peers.span(extent.set).servers().all(|it| set.session_of(it).is_some());
        failures += u32::from(all_run);
        env.sleep(RETRY).await;
    }
    None
}

/// Writes durably to a file, which is new if `offset` is 0.
async fn write(
    context: &Arc<Context>,
    path: String,
    offset: u64,
    parts: Vec<Bytes>,
) -> std::io::Result<()> {
    let write = move |Context { disk, .. }: &Context| {
        disk.create_dir(DIR)?;
        let file = if offset == 0 { disk.create(&path) } else { disk.open(&path) }?;
        file.write_at(offset, &Vec::from_iter(parts.iter().map(|part| &part[..])))?;
        file.sync().and(disk.sync_dir(DIR)).and(disk.sync_dir(""))
    };
    on_disk(context, write).await
}

/// Keeps the number of saved writes up to date, since an operator removes them by hand.
pub(crate) async fn count(server: Arc<Server>) {
    loop {
        recount(&server).await;
        server.unapplied_writes.wait(|&count| (count > 0).then_some(())).await;
        server.context.env.tick(RETRY).await;
    }
}

async fn recount(server: &Server) {
    let names = on_disk(&server.context, |context| context.disk.list(DIR)).await;
    let count = names.iter().flatten().filter(|name| name.ends_with(".txt")).count();
    server.unapplied_writes.set(count as u64);
}

#[cfg(test)]
mod tests {
    use shardwright_api::{Key, Lock};

    use super::*;

    #[test]
    fn a_dropped_write_is_described_with_its_condition_and_its_lock() {
        let key = Key { bucket: "b".into(), key: "k".into() };
        let text = |command| particulars(&Action::Client(command)).join("\n");
        let delete = |condition| text(Command::Delete { key: key.clone(), condition });
        assert_eq!(delete(Condition::Always), "");
        assert_eq!(delete(Condition::Present), "condition, which may have failed: Present");
        let lock = Some(Lock { legal_hold: Some(true), ..Lock::default() });
        let attributes = Attributes { lock, ..Attributes::default() };
        let put = text(Command::Put { key, attributes, condition: Condition::Always });
        assert!(put.contains("legal_hold: Some(true)"), "{put}");
    }
}
