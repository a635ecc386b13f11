//! Finishing a recovery that a build of format 10 began. Such a build applied its source's tail at once,
//! and left a [`Fallback`] for each write. Nothing makes those any more, but its Raft entries must have
//! the same effect as ever, and its directories may have some that are not settled.

use shardwright_api::{Pending, Position, Refusal};

use crate::model::index::Result;
use crate::model::losses::{Fallback, Settlement};
use crate::model::rows::{self, ByPosition, Value};
use crate::state::machine::Machine;
use crate::state::machine::writes::Verdict;

impl Machine {
    /// The answer to a repeat of the append or the completion that has this position. Its client
    /// will take that to mean that the bytes are safe, so it must wait while they are in doubt.
    pub(in super::super) fn answer_repeat(&mut self, first: Position) -> Result<Verdict> {
        if self.meta.losses.fallbacks > 0 {
            for row in self.view().scan(b"b", b"c") {
                if let Fallback::Receipt { written, .. } = rows::decode(&row?.1)?
                    && written.info.position == first
                {
                    return Ok(Verdict::Refused(Refusal::InDoubt));
                }
            }
        }
        Ok(Verdict::Done(first))
    }

    /// Removes a fallback, and frees whichever side of it is not wanted. A write is undone only if
    /// nothing has replaced it since. That takes no position: the write is as if it had been lost.
    pub(in super::super) fn settle(
        &mut self,
        Settlement { number, is_gone }: Settlement,
    ) -> Result<()> {
        let Some(fallback) = self.buffer.get::<Fallback>(&rows::fallback(number))? else {
            return Ok(());
        };
        self.buffer.remove(rows::fallback(number));
        let losses = self.losses();
        losses.fallbacks = losses.fallbacks.saturating_sub(1);
        let row = fallback.row();
        let undone =
            self.buffer.get::<Value>(&row)?.filter(|it| is_gone && fallback.applies_to(it));
        match (fallback, undone) {
            (Fallback::Object { previous, .. }, None) => {
                previous.iter().try_for_each(|previous| self.free_value(previous))
            }
            (Fallback::Object { key, previous, .. }, Some(written)) => {
                self.count_removed(&key.bucket, written.info.size);
                match previous {
                    Some(previous) => {
                        self.count_added(&key.bucket, previous.info.size);
                        self.buffer.put(row, &previous);
                    }
                    None => self.buffer.remove(row),
                }
                self.free_value(&written)
            }
            (Fallback::Part { key, upload, previous, .. }, written) => {
                // Once the upload is complete, the object's size and tag depend on this very part.
                let upload_row = rows::upload(&key, upload);
                let pending = self.buffer.get::<Pending>(&upload_row)?;
                let Some((written, mut pending)) = written.zip(pending) else {
                    return self.free_value(&previous);
                };
                pending.replaced = pending.replaced.wrapping_add(1);
                self.buffer.put(upload_row, &pending);
                self.buffer.put(row, &previous);
                self.free_value(&written)
            }
            (Fallback::Move { original, .. }, None) => self.free(&[original]),
            (Fallback::Move { original, copy, .. }, Some(mut value)) => {
                value.extents.iter_mut().filter(|it| **it == copy).for_each(|it| *it = original);
                self.buffer.put(row, &value);
                self.free(&[copy])
            }
            (Fallback::NewPart { .. } | Fallback::Receipt { .. }, None) => Ok(()),
            (Fallback::NewPart { key, upload, .. }, Some(written)) => {
                let upload_row = rows::upload(&key, upload);
                let Some(mut pending) = self.buffer.get::<Pending>(&upload_row)? else {
                    return Ok(());
                };
                pending.parts = pending.parts.saturating_sub(1);
                pending.replaced = pending.replaced.wrapping_add(1);
                self.buffer.put(upload_row, &pending);
                self.buffer.remove(row);
                self.free_value(&written)
            }
            // An append's line cannot be taken out of the log, so `lost` goes on listing it.
            (Fallback::Receipt { .. }, Some(written)) => {
                let by_position = ByPosition::IdempotencyKeys.key(written.info.position);
                if let Some(key) = self.buffer.get::<String>(&by_position)? {
                    self.buffer.remove(rows::idempotency(&key));
                    self.buffer.remove(by_position);
                    self.meta.retained.idempotency_keys -= 1;
                }
                Ok(())
            }
        }
    }
}
