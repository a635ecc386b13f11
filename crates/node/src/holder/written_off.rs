//! Packs that are gone, and whose values nobody may delete.
//!
//! A loss usually ends when its values are deleted. A lock in compliance mode can refuse that for years,
//! and no server of the set could be stopped meanwhile. So `cluster reopen` also *writes off* the packs that
//! are gone by then, if only such values are left. That changes only what this server reports. Nothing is
//! freed, repair goes on trying, and `lost` still lists the values.

use std::collections::BTreeSet;

use shardwright_api::{Key, Loss, Name, Position, RetentionMode, ValueName, VersionId};
use shardwright_core::model::ids::Serial;
use shardwright_core::model::set::SetView;
use shardwright_runtime::context::on_disk;
use shardwright_runtime::notes;
use shardwright_runtime::stop::Stop;

use super::lost::LossSearch;

const NOTE: &str = "written-off";

pub(crate) async fn run(search: LossSearch) -> Result<(), Stop> {
    let LossSearch { context, order, holder } = &search;
    let reopened_at =
        |view: &SetView| view.losses.reopened_at.get(&context.identity.set()).copied();
    let mut last = reopened_at(&order.set_view());
    let saved = on_disk(context, |it| notes::recall::<BTreeSet<Serial>>(it, NOTE)).await?;
    *holder.written_off.lock() = saved.unwrap_or_default();
    loop {
        order.wait(|view| reopened_at(view) != last).await;
        last = reopened_at(&order.set_view());
        let gone = holder.planner.lock().gone_serials();
        if !gone.is_empty() && is_all_locked(&search).await.unwrap_or(false) {
            tracing::warn!(packs = gone.len(), "packs of locked values are written off as lost");
            holder.written_off.lock().extend(gone);
            let all = holder.written_off.lock().clone();
            notes::save_note(context, NOTE, all).await?;
        }
    }
}

/// Whether every lost value is gone, and in compliance mode.
async fn is_all_locked(search: &LossSearch) -> shardwright_api::Result<bool> {
    let mut after = None;
    loop {
        let page = search.lost_values(after.as_deref()).await?;
        for value in page.values {
            let (ValueName::Object { bucket, key, position }
            | ValueName::Version { bucket, key, position }) = value.name
            else {
                return Ok(false);
            };
            let name = Name::of(Key { bucket, key }, Some(VersionId::Value(Position(position))));
            let lock = search.order.ask(name).await?.info.attributes.lock;
            let mode = lock.and_then(|it| it.retention).map(|it| it.mode);
            if value.state != Loss::Gone || mode != Some(RetentionMode::Compliance) {
                return Ok(false);
            }
        }
        after = page.next;
        if after.is_none() {
            return Ok(true);
        }
    }
}
