//! Applying the entries that a recovery's source did not know to be committed, so that each write can
//! still be undone. See [`Fallback`].

use shardwright_api::{Command, Key, Name, Op, Pending, Position, Refusal, Step, UploadId};

use super::Machine;
use super::writes::{Incoming, Verdict};
use crate::model::index::Result;
use crate::model::losses::{Fallback, Settlement};
use crate::model::record::Action;
use crate::model::rows::{self, ByPosition, Value};
use crate::state::read::Answer;

/// Whether the entries that are being applied are known to be committed.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Certainty {
    #[default]
    Committed,
    Doubtful,
    /// They are not, and the write that is being applied must not free the value that it replaces.
    Replacing,
}

impl Machine {
    /// Leaves a [`Fallback`] for each write of a value from now on. Only `cluster recover` does this.
    pub fn doubt_further_entries(&mut self) {
        self.certainty = Certainty::Doubtful;
        self.doubtful_from.get_or_insert(self.meta.position + 1);
    }

    pub(super) fn apply_doubtful(
        &mut self,
        action: Action,
        incoming: &mut Incoming,
        ops: &mut Vec<Op>,
    ) -> Answer<Position> {
        let (key, part) = match &action {
            Action::Move { name, .. } => {
                let (name, copy) = (name.clone(), incoming.extents.first().copied());
                let result = self.apply_action(action, incoming, ops)?;
                // The move has left the original in `incoming`, to be freed.
                if let Some(copy) = copy.filter(|_| result.is_ok())
                    && let Some(original) = incoming.extents.pop()
                {
                    self.add_fallback(&Fallback::Move { name, original, copy });
                }
                return Ok(result);
            }
            Action::Client(Command::Append { idempotency_key: Some(_), .. }) => {
                let name = Name::Position(self.meta.position + 1);
                let result = self.apply_action(action, incoming, ops)?;
                if let Some(written) = self.buffer.get(&rows::value(&name))? {
                    self.add_fallback(&Fallback::Receipt { name, written });
                }
                return Ok(result);
            }
            Action::Client(command) => match target_of(command) {
                Some(target) => target,
                None => return self.apply_action(action, incoming, ops),
            },
            Action::NoRoom | Action::Change(..) | Action::Administer(..) | Action::Pin { .. } => {
                return self.apply_action(action, incoming, ops);
            }
        };
        let row = part.map_or_else(|| rows::object(&key), |(id, number)| rows::part(id, number));
        let previous: Option<Value> = self.buffer.get(&row)?;
        self.certainty = Certainty::Replacing;
        let result = self.apply_action(action, incoming, ops)?;
        self.certainty = Certainty::Doubtful;
        let written = self.buffer.get::<Value>(&row)?.filter(|now| Some(now) != previous.as_ref());
        match (written, part, previous) {
            (Some(written), None, previous) => {
                let name = Name::Key(key.clone());
                self.add_fallback(&Fallback::Object { key, written: written.clone(), previous });
                if written.layout.is_some() {
                    self.add_fallback(&Fallback::Receipt { name, written });
                }
            }
            (Some(written), Some((upload, number)), Some(previous)) => {
                self.add_fallback(&Fallback::Part { key, upload, number, written, previous })
            }
            (Some(written), Some((upload, number)), None) => {
                self.add_fallback(&Fallback::NewPart { key, upload, number, written })
            }
            (None, ..) => {}
        }
        Ok(result)
    }

    /// The answer to a repeat of the append or the completion that has this position. Its client
    /// will take that to mean that the bytes are safe, so it must wait while they are in doubt.
    pub(super) fn answer_repeat(&mut self, first: Position) -> Result<Verdict> {
        if self.meta.additions.losses.fallbacks > 0 {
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

    fn add_fallback(&mut self, fallback: &Fallback) {
        let losses = self.losses();
        losses.fallbacks += 1;
        losses.fallbacks_made += 1;
        let number = losses.fallbacks_made;
        self.buffer.put(rows::fallback(number), fallback);
    }

    /// Removes a fallback, and frees whichever side of it is not wanted. A write is undone only if
    /// nothing has replaced it since. That takes no position: the write is as if it had been lost.
    pub(super) fn settle(&mut self, Settlement { number, is_gone }: Settlement) -> Result<()> {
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

/// The key that a command may write a value to, and the part if it is that.
fn target_of(command: &Command) -> Option<(Key, Option<(UploadId, u16)>)> {
    match command {
        Command::Put { key, .. } => Some((key.clone(), None)),
        Command::Multipart { key, step } => match **step {
            Step::Part { upload, number, .. } => Some((key.clone(), Some((upload, number)))),
            Step::Complete { .. } => Some((key.clone(), None)),
            Step::Begin { .. } | Step::Abort { .. } => None,
        },
        Command::Once { command, .. } | Command::Limited { command, .. } => target_of(command),
        Command::CreateBucket { .. }
        | Command::DeleteBucket { .. }
        | Command::Delete { .. }
        | Command::Append { .. }
        | Command::Place { .. }
        | Command::Trim { .. } => None,
    }
}
