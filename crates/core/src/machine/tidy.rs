//! Removing what is trimmed or over its cap, a little at a time so that no entry is slow to apply.

use shardwright_api::{Op, Position};

use super::Machine;
use crate::index::{Result, Row};
use crate::record::Caps;
use crate::rows::{self, ByPosition, Value};

/// The most rows that one record removes from each table.
const ROWS: usize = 1024;

impl Machine {
    pub(super) fn tidy(&mut self, caps: Caps) -> Result<()> {
        self.sweep()?;
        self.tidy_appends()?;
        self.tidy_history(caps.history_bytes)?;
        self.tidy_idempotency_keys(caps.idempotency_keys)
    }

    fn tidy_appends(&mut self) -> Result<()> {
        let (from, to) = (self.head.retained.appends_from, self.head.retained.trimmed_before);
        if from >= to {
            return Ok(());
        }
        let table = ByPosition::Appends;
        let trimmed = self.draft.scan(&*self.index, &table.key(from), &table.key(to), ROWS)?;
        self.head.retained.appends_from = match trimmed.get(ROWS - 1) {
            Some((last, _)) => rows::position_in(last)? + 1,
            None => to,
        };
        for (key, row) in trimmed {
            self.free(&rows::decode::<Value>(&row)?.extents)?;
            self.draft.remove(key.into());
        }
        Ok(())
    }

    fn tidy_history(&mut self, cap_bytes: u64) -> Result<()> {
        for (key, row) in self.oldest(ByPosition::History, self.head.retained.history_from)? {
            let (last, retained) = (rows::position_in(&key)?, &mut self.head.retained);
            if last >= retained.trimmed_before && retained.history_bytes <= cap_bytes {
                // The trim may end inside this row. Then only the row's front goes.
                let mut ops: Vec<Op> = rows::decode(&row)?;
                let kept = (last + 1 - retained.oldest()) as usize;
                let rest = rows::encode(&ops.split_off(ops.len() - kept));
                retained.history_from = retained.oldest();
                retained.history_bytes -= (row.len() - rest.len()) as u64;
                self.draft.put_bytes(key.into(), rest);
                break;
            }
            retained.history_from = last + 1;
            retained.history_bytes -= row.len() as u64;
            self.draft.remove(key.into());
        }
        Ok(())
    }

    fn tidy_idempotency_keys(&mut self, cap: u64) -> Result<()> {
        let excess = self.head.retained.idempotency_keys.saturating_sub(cap);
        if excess == 0 {
            return Ok(());
        }
        let oldest =
            self.oldest(ByPosition::IdempotencyKeys, self.head.retained.idempotency_from)?;
        for (key, row) in oldest.into_iter().take(excess as usize) {
            self.head.retained.idempotency_from = rows::position_in(&key)? + 1;
            self.head.retained.idempotency_keys -= 1;
            self.draft.remove(rows::idempotency(&rows::decode::<String>(&row)?));
            self.draft.remove(key.into());
        }
        Ok(())
    }

    fn oldest(&mut self, table: ByPosition, from: Position) -> Result<Vec<Row>> {
        self.draft.scan(&*self.index, &table.key(from), &table.end(), ROWS)
    }
}
