//! What the beginning of a format does, at the same entry on every voter.

use shardwright_api::{Op, Pending};

use super::Machine;
use crate::model::index::{IndexError, Result};
use crate::model::rows::{self, ByPosition};
use crate::model::stored::Format;
use crate::policy::upgrade;

/// The most lines of history that are searched. All writes wait meanwhile.
pub(super) const SEARCHED_LINES: u64 = 2_000_000;
/// Likewise, the most rows of unfinished uploads and their parts.
const COUNTED_ROWS: usize = 1_000_000;

impl Machine {
    /// Puts a format's rules in force, unless they are.
    pub(super) fn enter_format(&mut self, format: Format) -> Result<()> {
        let before = self.meta.format;
        self.meta.format = before.max(format);
        if before < Format::V11 && format >= Format::V11 {
            self.identify_buckets()?;
            self.count_old_uploads()?;
            self.catalog().config_bytes = Some(self.meta.catalog.measure_configs());
        }
        if before < Format::V12 && format >= Format::V12 {
            self.list_old_tokens()?;
            self.suspend_former_owners()?;
        }
        if before < Format::V13 && format >= Format::V13 {
            self.end_contests()?;
        }
        Ok(())
    }

    /// Raises the level, and returns whether that is a change. Nothing after a level that this program
    /// does not know may be applied, since the rules may differ even where the records do not.
    pub(super) fn raise(&mut self, level: Format) -> Result<bool> {
        if level > Format::CURRENT {
            return Err(IndexError::Unsupported(upgrade::too_old(level, Format::CURRENT)));
        }
        let is_higher = level > self.meta.format;
        self.enter_format(level)?;
        Ok(is_higher)
    }

    /// Adds the unfinished uploads to their buckets' usage. One that is beyond the limit counts from its
    /// next part on.
    fn count_old_uploads(&mut self) -> Result<()> {
        let (view, mut seen) = (self.view(), 0);
        for row in view.scan(b"u", b"v") {
            let (row, pending) = row?;
            let Some(key) = rows::pending_key_in(&row).filter(|_| seen < COUNTED_ROWS) else {
                break;
            };
            let mut pending: Pending = rows::decode(&pending)?;
            let mut bytes = 0u64;
            for part in
                view.scan(&rows::part(pending.upload, 0), &rows::after_parts(pending.upload))
            {
                bytes = bytes.saturating_add(rows::info_in(&part?.1)?.size);
            }
            seen += 1 + pending.parts as usize;
            self.count_upload(&key.bucket, &mut pending, Some(bytes))?;
            self.buffer.put(row, &pending);
        }
        Ok(())
    }

    /// Gives each bucket the position of its creation, if recent history shows it. That hides the lines
    /// of an earlier bucket of its name from its keys.
    fn identify_buckets(&mut self) -> Result<()> {
        let table = ByPosition::History;
        let from =
            self.meta.position.saturating_sub(SEARCHED_LINES).max(self.meta.retained.history_from);
        for row in self.view().scan(&table.key(from), &table.end()) {
            let (key, row) = row?;
            let ops: Vec<Op> = rows::decode(&row)?;
            let first = (rows::position_in(&key)?.min(self.meta.position) + 1)
                .saturating_sub(ops.len() as u64);
            for (position, op) in first.onwards().zip(ops) {
                if let Op::CreateBucket { bucket } = op
                    && let Some(entry) = self.catalog().buckets.get_mut(&bucket)
                {
                    entry.created_at = position;
                }
            }
        }
        Ok(())
    }
}
