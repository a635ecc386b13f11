//! Recording how far each reader has seen this history, so that it can tell later whether a cluster
//! still has that.
//!
//! Two histories that part within one leader's time have the same
//! [lineage](crate::model::lineage). But a pin moves only from where its reader left it. So a history
//! that has gone back to before a pin never gets it again, however long it grows.

use std::cmp::Reverse;

use shardwright_api::Refusal;

use super::Machine;
use super::writes::Verdict;
use crate::model::index::{Result, Row};
use crate::model::rows::{self, MOST_PINS, READER_BITS};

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

    /// If there are too many readers, forgets one of the key that has the most: that which is furthest
    /// behind. So no key can drive out the readers of others.
    fn make_room_for_pin(&mut self) -> Result<()> {
        let decode = |(key, row): Row| Ok((rows::decode::<u64>(&row)?, rows::pin_in(&key)?));
        let view = self.view();
        let pins = view.scan(b"n", b"o").map(|row| decode(row?)).collect::<Result<Vec<_>>>()?;
        let of_keys = pins.chunk_by(|a, b| a.1 >> READER_BITS == b.1 >> READER_BITS);
        let first =
            of_keys.filter_map(|pins| Some((Reverse(pins.len()), pins.iter().min()?))).min();
        if let Some((_, &(_, reader))) = first.filter(|_| pins.len() >= MOST_PINS) {
            self.buffer.remove(rows::pin(reader));
        }
        Ok(())
    }
}
