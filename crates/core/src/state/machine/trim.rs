//! Removing trimmed appends, old history and old idempotency keys, a bounded amount in each record
//! so that none is slow to apply.

use shardwright_api::{Op, Position};

use super::Machine;
use crate::model::index::{IndexError, Result};
use crate::model::retained::Caps;
use crate::model::rows::{self, ByPosition, Value};
use crate::model::stored::Format;

/// The most rows that one record removes from each table. The leader proposes one such record at a
/// time, some 25 a second under load, and 1,000 gateways add 50,000 rows of history in a second.
const ROWS: usize = 8192;
/// One record stops freeing values after this many extents. An empty value counts as one.
pub(super) const EXTENTS: usize = 1024;
/// One record stops removing history after this many bytes. A single row can have a megabyte.
const HISTORY_BYTES: u64 = 4 << 20;

impl Machine {
    pub(super) fn trim(&mut self, caps: Caps) -> Result<()> {
        self.free_released()?;
        self.collect_parts()?;
        self.trim_appends()?;
        self.trim_history(caps.history_bytes)?;
        self.trim_points(ROWS)?;
        self.trim_idempotency_keys(caps.idempotency_keys)
    }

    fn trim_appends(&mut self) -> Result<()> {
        let (from, to) = (self.meta.retained.appends_from, self.meta.retained.trimmed_before);
        if from >= to {
            return Ok(());
        }
        let table = ByPosition::Appends;
        self.begin_notes(table, from)?;
        let mut seen = 0;
        for row in self.view().scan(&table.key(from), &table.key(to)) {
            let (key, row) = row?;
            let value: Value = rows::decode(&row)?;
            self.free_unless_held(&key, &value)?;
            self.buffer.remove(key.to_vec());
            self.note_removed(table, "", rows::position_in(&key)?);
            seen += value.extents.len().max(1);
            if seen >= EXTENTS {
                self.meta.retained.appends_from = rows::position_in(&key)? + 1;
                return Ok(());
            }
        }
        self.meta.retained.appends_from = to;
        Ok(())
    }

    fn trim_history(&mut self, cap_bytes: u64) -> Result<()> {
        let before = self.meta.retained;
        if before.history_from >= before.unwanted_before() && before.history_bytes <= cap_bytes {
            return Ok(());
        }
        let table = ByPosition::History;
        self.begin_notes(table, before.history_from)?;
        for row in self.view().scan(&table.key(before.history_from), &table.end()).take(ROWS) {
            let (key, row) = row?;
            let last = rows::position_in(&key)?;
            let mut ops: Vec<Op> = rows::decode(&row)?;
            let first = last.saturating_add(1).saturating_sub(ops.len() as u64);
            let retained = &mut self.meta.retained;
            if last > self.meta.position || row.len() as u64 > retained.history_bytes {
                return Err(miscounted());
            }
            if last >= retained.unwanted_before() && retained.history_bytes <= cap_bytes {
                // The trim may end inside this row. Then only the row's first lines are removed.
                let kept = match ops[..] {
                    // It may also end among the unused positions before a recovery's line.
                    [Op::Recover { .. } | Op::RecoverInDoubt { .. }] => 1,
                    _ => (last + 1 - retained.oldest()) as usize,
                };
                let first_kept = ops.len().checked_sub(kept).ok_or_else(miscounted)?;
                let rest = rows::encode(&ops.split_off(first_kept));
                retained.history_from = retained.oldest();
                retained.history_bytes -= (row.len() - rest.len()) as u64;
                self.buffer.put_bytes(key.into(), rest);
                self.note_removed_lines(first, &ops);
                break;
            }
            retained.history_from = last + 1;
            retained.history_bytes -= row.len() as u64;
            self.buffer.remove(key.into());
            self.note_removed_lines(first, &ops);
            if before.history_bytes - self.meta.retained.history_bytes >= HISTORY_BYTES {
                break;
            }
        }
        Ok(())
    }

    /// Nothing is known of what was removed before a table's first note.
    fn begin_notes(&mut self, table: ByPosition, left_from: Position) -> Result<()> {
        if self.buffer.get::<u64>(&table.last_removed(""))?.is_none() {
            self.note_removed(table, "", left_from.saturating_sub(1));
        }
        Ok(())
    }

    fn note_removed_lines(&mut self, first: Position, ops: &[Op]) {
        let mut next = first;
        for run in ops.chunk_by(|a, b| a.bucket() == b.bucket()) {
            next = next.saturating_add(run.len() as u64);
            match &run[run.len() - 1] {
                Op::DeleteBucket { bucket } if !self.meta.catalog.keyring.has_reader_of(bucket) => {
                    self.buffer.remove(ByPosition::History.last_removed(bucket));
                }
                op if let Some(bucket) = op.bucket() => {
                    self.note_removed(ByPosition::History, bucket, next.saturating_sub(1));
                }
                _ => {}
            }
        }
    }

    fn note_removed(&mut self, table: ByPosition, bucket: &str, position: Position) {
        if self.meta.format >= Format::V11 {
            self.buffer.put(table.last_removed(bucket), &position.0);
        }
    }

    fn trim_idempotency_keys(&mut self, cap: u64) -> Result<()> {
        let excess = self.meta.retained.idempotency_keys.saturating_sub(cap);
        if excess == 0 {
            return Ok(());
        }
        let table = ByPosition::IdempotencyKeys;
        let from = self.meta.retained.idempotency_from;
        for row in self.view().scan(&table.key(from), &table.end()).take(ROWS.min(excess as usize))
        {
            let (key, row) = row?;
            self.meta.retained.idempotency_from = rows::position_in(&key)?.saturating_add(1);
            self.meta.retained.idempotency_keys -= 1;
            self.buffer.remove(rows::idempotency(&rows::decode::<String>(&row)?));
            self.buffer.remove(key.into());
        }
        Ok(())
    }
}

fn miscounted() -> IndexError {
    IndexError::Invalid("history does not match its bounds".into())
}
