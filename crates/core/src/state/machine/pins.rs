//! Recording how far each reader has seen this history, so that it can tell later whether a cluster
//! still has that.
//!
//! Two histories that part within one leader's time have the same
//! [lineage](crate::model::lineage). But a pin moves only from where its reader left it. So a history
//! that has gone back to before a pin never gets it again, however long it grows.

use shardwright_api::Refusal;

use super::Machine;
use super::writes::Verdict;
use crate::model::index::{Result, Row};
use crate::model::rows::{self, MOST_PINS};

impl Machine {
    pub(super) fn pin(&mut self, reader: u64, from: u64, to: u64) -> Result<Verdict> {
        let pinned = self.buffer.get::<u64>(&rows::pin(reader))?;
        if pinned.unwrap_or(0) < from || to >= self.meta.applied {
            return Ok(Verdict::Refused(Refusal::ConditionFailed));
        }
        if pinned.is_none() {
            self.make_room_for_pin()?;
        }
        self.buffer.put(rows::pin(reader), &to.max(pinned.unwrap_or(0)));
        Ok(Verdict::Done(self.meta.position))
    }

    /// Forgets the reader that is furthest behind, if there are too many.
    fn make_room_for_pin(&mut self) -> Result<()> {
        let decode = |(key, row): Row| Ok((rows::decode::<u64>(&row)?, key));
        let view = self.view();
        let pins = view.scan(b"n", b"o").map(|row| decode(row?)).collect::<Result<Vec<_>>>()?;
        if let Some((_, key)) = pins.iter().min().filter(|_| pins.len() >= MOST_PINS) {
            self.buffer.remove(key.to_vec());
        }
        Ok(())
    }
}
