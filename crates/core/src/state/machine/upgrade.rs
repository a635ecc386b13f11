//! What the beginning of a format does, at the same entry on every voter.

use shardwright_api::Op;

use super::Machine;
use crate::model::index::{IndexError, Result};
use crate::model::rows::{self, ByPosition};
use crate::model::stored::Format;
use crate::policy::upgrade;

/// The most lines of history that are searched. All writes wait meanwhile.
const SEARCHED_LINES: u64 = 2_000_000;

impl Machine {
    /// Puts a format's rules in force, unless they are.
    pub(super) fn enter_format(&mut self, format: Format) -> Result<()> {
        let before = self.meta.format;
        self.meta.format = before.max(format);
        if before < Format::V11 && format >= Format::V11 {
            self.identify_buckets()?;
            self.catalog().config_bytes = Some(self.meta.catalog.measure_configs());
        }
        Ok(())
    }

    /// Raises the level, and returns whether that is a change. Nothing after a level that this program
    /// does not know may be applied, since the rules may differ even where the records do not.
    pub(super) fn raise(&mut self, level: Format) -> Result<bool> {
        if level > Format::CURRENT && level != Format::REHEARSAL {
            return Err(IndexError::Unsupported(upgrade::too_old(level, Format::CURRENT)));
        }
        let is_higher = level > self.meta.format;
        self.enter_format(level)?;
        Ok(is_higher)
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
