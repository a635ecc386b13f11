//! Moving a cluster's position past those that the head's history has used.
//!
//! That history may have gone on after the head, and its clients have seen those positions: as the ids of versions, as
//! places in the log, and as the sequencers of events. None may come again, nor one that another restore has given out.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use shardwright_api::{BackupChange, Position};

use super::Restore;

/// More positions than a history is taken to have used after its last head. A recovery skips as many.
const LEAST_GAP: u64 = 1_000_000_000_000;

impl Restore<'_> {
    pub(super) async fn skip(&self, from: Position) -> Result<()> {
        let head = self.head.point;
        let now_us = SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros() as u64;
        if !self
            .change_from_level_14(BackupChange::Skip(from..unused(head.position, now_us)))
            .await?
            && from <= head.position
        {
            self.change(BackupChange::Begin { head, skip_from: Some(from) }).await?;
        }
        Ok(())
    }
}

/// No cluster takes a position in each microsecond, so the time is ahead of every earlier restore's history.
fn unused(head: Position, now_us: u64) -> Position {
    Position(if now_us > head.0 { now_us.max(LEAST_GAP) } else { head.0 + LEAST_GAP })
}
