//! What only an old Raft log makes the state machine do: the steps from one early format to the next, and
//! the parts of [the old rules](Old) that need more than a line.

mod old_recovery;
mod remnants;
mod reused_names;

use std::borrow::Cow;

use shardwright_api::{BucketConfig, Op, Pending, TokenSerial};

use super::Machine;
use crate::model::catalog::Catalog;
use crate::model::index::Result;
use crate::model::migration::Old;
use crate::model::rows::{self, ByPosition};
use crate::model::stored::Format;

/// The most lines of history that are searched. All writes wait meanwhile.
const SEARCHED_LINES: u64 = 2_000_000;
/// Likewise, the most rows of unfinished uploads and their parts.
const COUNTED_ROWS: usize = 1_000_000;

impl Machine {
    /// Converts what earlier formats have left, as far as the format has just risen.
    pub(super) fn end_old_formats(&mut self, before: Format) -> Result<()> {
        let format = self.meta.format;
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
            self.end_remnants();
        }
        Ok(())
    }

    /// The catalog by which a bucket's objects expire. Before format 11 a rule's id stated no suffix, and
    /// the records of that time must be replayed as they were applied.
    pub(super) fn rules_of(&self, bucket: &str) -> Cow<'_, Catalog> {
        let mut catalog = Cow::Borrowed(&*self.meta.catalog);
        if self.meta.follows(Old::RulesHaveNoSuffix)
            && let Some(config) = self.meta.catalog.configs.get(bucket)
        {
            let mut config = BucketConfig::clone(config);
            config.lifecycle.iter_mut().for_each(|rule| rule.id.clear());
            catalog.to_mut().configs.insert(bucket.into(), config.into());
        }
        catalog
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

    /// Lists the tokens from before level 12 under their buckets.
    fn list_old_tokens(&mut self) -> Result<()> {
        for row in self.view().scan(&rows::token(0), &rows::token(TokenSerial::MAX)) {
            let (key, row) = row?;
            self.list_token(rows::token_in(&key)?, &rows::decode(&row)?);
        }
        Ok(())
    }
}
