//! What level 13 does to redundant prefixes: it makes them ordinary, and frees their hidden uploads.
//!
//! A hidden upload holds a [contest](crate::model::migration::contest)'s spare. It is the only kind that has
//! no headers. Its prefix may have been made ordinary long ago, and its object's row may no longer name it,
//! so all uploads are searched. Each record searches one page. The rest waits in the queue of part GC,
//! which the leader works off anyway.

use std::sync::Arc;

use shardwright_api::{BucketConfig, BucketSetting, Key, Mode, Pending, UploadId};

use super::Machine;
use crate::flaws::Flaw;
use crate::model::index::{IndexError, Result};
use crate::model::rows;
use crate::model::stored::Format;

/// The task of part GC for this id, which no upload has, stands for the next page.
pub(super) const NEXT_PAGE: UploadId = 0;
const PAGE_ROWS: usize = 1024;

impl Machine {
    pub(super) fn end_contests(&mut self) -> Result<()> {
        let catalog = Arc::clone(&self.meta.catalog);
        for (bucket, config) in catalog.configs.iter() {
            if !config.modes.redundant.is_empty() {
                let mut config = BucketConfig::clone(config);
                config.modes.redundant.clear();
                self.catalog().set_config(bucket, config);
            }
        }
        self.free_hidden_uploads()
    }

    /// Frees those of the next page, and queues the one after it.
    pub(super) fn free_hidden_uploads(&mut self) -> Result<()> {
        let next = self.buffer.get::<(Key, UploadId)>(rows::NEXT_HIDDEN_UPLOAD)?;
        let from = next.as_ref().map_or(b"u".into(), |(key, upload)| rows::upload(key, *upload));
        for (seen, row) in self.view().scan(&from, b"v").enumerate() {
            let (row, pending) = row?;
            let malformed = || IndexError::Invalid("an upload's row has no key".into());
            let key = rows::pending_key_in(&row).ok_or_else(malformed)?;
            let pending: Pending = rows::decode(&pending)?;
            if seen == PAGE_ROWS {
                self.buffer.put(rows::NEXT_HIDDEN_UPLOAD, &(key, pending.upload));
                self.free_parts(NEXT_PAGE);
                return Ok(());
            }
            if pending.headers.is_empty() || Flaw::FreeEveryUpload.is_planted() {
                self.abort(&key.bucket, row.to_vec(), pending)?;
            }
        }
        if next.is_some() {
            self.buffer.remove(rows::NEXT_HIDDEN_UPLOAD);
        }
        Ok(())
    }

    /// A server of the previous release may have proposed a redundant prefix just before it met the raise.
    pub(super) fn without_redundancy(&self, mut setting: BucketSetting) -> BucketSetting {
        match &mut setting {
            _ if self.meta.format < Format::V13 => {}
            BucketSetting::Mode { mode: Mode::Redundant(is_on), .. } => *is_on = false,
            BucketSetting::Modes(modes) => modes.redundant.clear(),
            _ => {}
        }
        setting
    }
}
