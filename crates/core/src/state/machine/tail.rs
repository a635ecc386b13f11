//! Carrying the tail of a recovery's source into the new generation. See [`crate::model::replays`].
//!
//! The tail is first *rehearsed*: applied as usual, only to learn which of its writes took effect, and
//! at which positions. The state then goes back to the commit index, and the positions skip ahead.
//!
//! - Puts, deletes, appends, parts and completions become replays.
//! - Buckets' creations and deletions, trims, aborts and administrative changes need no bytes, and are
//!   made again at once. So no bucket and no revocation is ever undecided.
//! - Tokens are forgotten, since the lost history may have given their serial numbers to others. So are
//!   uploads that were only begun. One that has a further step was committed, as a client knew its id.
//! - Moves are forgotten. If they were committed, the search for moved values finds their bytes.
//! - So are the steps of backups and restores, which are run again.

use std::collections::BTreeSet;

use shardwright_api::{
    Change, Command, Condition, Name, Op, Position, Receipt, Refusal, Step, UploadId,
    VersionChange, VersionId, Versioning,
};

use super::Machine;
use super::replays::Fate;
use super::writes::Incoming;
use crate::flaws::Flaw;
use crate::model::ids::ServerId;
use crate::model::ids::SetId;
use crate::model::index::Result;
use crate::model::meta::ClusterMeta;
use crate::model::record::{Action, Batch, Record};
use crate::model::replays::{self, Replay};
use crate::model::rows::{self, ByKey, Extent, Value};
use crate::state::read::Answer;

/// A rehearsal that is under way.
pub(super) struct Tail {
    committed: ClusterMeta,
    notes: Vec<Note>,
}

/// Something that happened in a rehearsal.
pub(super) enum Note {
    /// A set was added.
    Set(Record),
    /// This batch's packs entered the pack table.
    Packs(Batch),
    /// These bytes belong to no write that will be replayed.
    Unused(Vec<Extent>),
    /// A client's write took effect, and stored this value.
    Write(Box<(Replay, Option<Value>)>),
    Begun(UploadId, Command),
    /// A write with an id was refused, and so must its copies be.
    Refused(Command, Refusal),
    /// An action that takes no position and has no value.
    Other(Action),
    /// A replay of an earlier recovery took this position.
    Replayed(Name, u64, Position),
}

impl Machine {
    /// Only rehearses the entries from now on, which must be followed by
    /// [`Machine::begin_generation`] or by nothing.
    pub fn doubt_further_entries(&mut self) {
        if self.tail.is_none() && !Flaw::KeepDoubtfulPositions.is_planted() {
            self.view();
            self.buffer.mark();
            self.tail = Some(Box::new(Tail { committed: self.meta.clone(), notes: Vec::new() }));
        }
    }

    /// The last position that is known to be committed.
    pub fn committed_position(&self) -> Position {
        self.tail.as_ref().map_or(self.meta.position, |tail| tail.committed.position)
    }

    pub(super) fn note(&mut self, note: impl FnOnce() -> Note) {
        if let Some(tail) = &mut self.tail {
            tail.notes.push(note());
        }
    }

    /// Notes the delete by which a key or a version has just expired.
    pub(super) fn note_expiry(&mut self, op: &Op, time_ms: u64) {
        let condition = Condition::Always;
        let command = match op {
            _ if self.tail.is_none() => return,
            Op::Delete { key } => Command::Delete { key: key.clone(), condition },
            Op::DeleteVersion { key, id, .. } => {
                let change = VersionChange::Delete { condition, may_bypass: false };
                Command::Version { key: key.clone(), id: Some(*id), change }
            }
            _ => return,
        };
        let replay = self.replay_of(command, Some(self.meta.position), time_ms);
        self.note(|| Note::Write(Box::new((replay, None))));
    }

    fn replay_of(&self, command: Command, position: Option<Position>, time_ms: u64) -> Replay {
        let versioning = self.meta.catalog.versioning(command.bucket().unwrap_or_default());
        let (positions, gateway) = (Vec::from_iter(position), ServerId(0));
        Replay { number: 0, positions, command, author: None, time_ms, gateway, versioning }
    }

    pub(super) fn rehearse(
        &mut self,
        action: Action,
        incoming: &mut Incoming,
        ops: &mut Vec<Op>,
    ) -> Answer<Receipt> {
        let (time_ms, gateway) = (incoming.date.to_bits(), incoming.gateway);
        let mut unused = incoming.extents.clone();
        let before = self.meta.position;
        let is_copy = action.command().map_or(Ok(false), |it| self.is_remembered(it))?;
        let result = self.apply_beside_replays(action.clone(), incoming, ops)?;
        let position = (self.meta.position > before).then_some(self.meta.position);
        match (action.command().cloned(), result) {
            _ if is_copy => {}
            (Some(command), Ok(receipt)) => match command.step() {
                Some(Step::Begin { .. }) => self.note(|| Note::Begun(receipt.position.0, command)),
                // It has repeated an append or a completion.
                None | Some(Step::Complete { .. }) if position.is_none() => {}
                _ => {
                    let value = self.stored_by(&command)?;
                    unused.retain(|_| value.is_none());
                    let command = unconditional(command, ops.last());
                    let author =
                        if let Action::Administer(by, _) = action { Some(by) } else { None };
                    let replay =
                        Replay { author, gateway, ..self.replay_of(command, position, time_ms) };
                    self.note(|| Note::Write(Box::new((replay, value))));
                }
            },
            (Some(command), Err(refusal)) if self.is_remembered(&command)? => {
                self.note(|| Note::Refused(command, refusal))
            }
            (None, Ok(_)) => match action {
                Action::Move { .. } => {}
                Action::Change(_, ref change)
                    if matches!(
                        change.plain(),
                        Change::IssueToken { .. }
                            | Change::Reopen { .. }
                            | Change::GiveUpLostWrites
                            | Change::GiveUpAppend(_)
                            | Change::Backup { .. },
                    ) => {}
                action => self.note(|| Note::Other(action)),
            },
            (_, Err(_)) => {}
        }
        self.note(|| Note::Unused(unused));
        Ok(result)
    }

    /// The value that a write has just stored, if it carries one.
    fn stored_by(&self, command: &Command) -> Result<Option<Value>> {
        let name = match (command.plain(), command.step()) {
            (Command::Put { key, .. }, _) => Name::Key(key.clone()),
            (Command::Append { .. }, _) => Name::Position(self.meta.position),
            (_, Some(&Step::Part { upload, number, .. })) => Name::Part { upload, number },
            _ => return Ok(None),
        };
        self.buffer.get(&rows::value(&name))
    }

    /// Goes back to the commit index, and returns what had happened since.
    pub(super) fn end_rehearsal(&mut self) -> Result<Vec<Note>> {
        let Some(tail) = self.tail.take() else { return Ok(Vec::new()) };
        self.view();
        self.buffer.return_to_mark()?;
        self.view();
        *self = Machine::open(self.index.clone(), self.meta.numbering.shape(SetId::FIRST))?;
        self.meta = tail.committed;
        Ok(tail.notes)
    }

    /// Does what the notes call for, once the positions from `lost_from` on have been skipped.
    pub(super) fn carry_over(&mut self, notes: Vec<Note>, lost_from: Position) -> Result<()> {
        let continued: BTreeSet<UploadId> = notes.iter().filter_map(Note::upload).collect();
        for note in notes {
            match note {
                Note::Set(record) => self.apply_record(record)?,
                Note::Packs(batch) => self.add_packs(&batch, batch.time_ms),
                Note::Unused(extents) => self.free(&extents)?,
                Note::Write(write) => self.carry_write(write.0, write.1, lost_from)?,
                Note::Begun(upload, command) if continued.contains(&upload) => {
                    self.meta.last_upload = upload - 1;
                    self.apply_without_value(Action::Client(command))?;
                }
                Note::Begun(..) => {}
                Note::Refused(command, refusal) => self.remember(&command, Err(refusal))?,
                Note::Other(action) => self.apply_without_value(action)?,
                Note::Replayed(name, number, position) => {
                    if let Some(mut replay) = self.take_replay(&name, number)? {
                        replay.positions.push(position);
                        self.add_replay(replay)?;
                    }
                }
            }
        }
        self.save_usage()
    }

    fn carry_write(
        &mut self,
        mut replay: Replay,
        value: Option<Value>,
        lost_from: Position,
    ) -> Result<()> {
        self.losses().replays_made += 1;
        replay.number = self.losses().replays_made;
        // The writes whose values this one has removed, with their bucket or their lines.
        let earlier = match replay.command.plain() {
            Command::CreateBucket { .. }
            | Command::CreateLockedBucket { .. }
            | Command::CreateTaggedBucket { .. } => Vec::new(),
            Command::DeleteBucket { bucket } => {
                self.replays_under(&ByKey::Objects.start(bucket, ""))?
            }
            &Command::Trim { before } => {
                let mut appends = self.replays_under(b"a")?;
                appends.retain(|it| it.positions.iter().any(|at| (lost_from..before).contains(at)));
                appends
            }
            command if matches!(command.step(), Some(Step::Abort { .. })) => {
                self.superseded_by(command)?
            }
            _ => {
                value.iter().for_each(|value| self.buffer.put(replay.held_row(), value));
                return self.add_replay(replay);
            }
        };
        for it in earlier {
            let is_delete =
                matches!(it.command.plain(), Command::Delete { .. } | Command::Version { .. });
            // With versions, the deletes that follow a put count on what it has replaced.
            let fate = if is_delete || it.versioning != Versioning::Off && it.changes_object() {
                Fate::Replayed
            } else {
                Fate::Superseded
            };
            self.decide(&it.name(), it.number, fate)?;
        }
        // A trim beyond the end of the log must not reach the new positions.
        if let (Command::Trim { before }, &[own]) = (&mut replay.command, &replay.positions[..]) {
            *before = own.min(*before);
        }
        self.conclude(replay, Fate::Replayed)
    }

    fn apply_without_value(&mut self, action: Action) -> Result<()> {
        let mut incoming = Incoming::without_value(self.meta.passed_ms);
        // It has taken effect once, so no quota may refuse it.
        incoming.replayed_under = Some(Default::default());
        self.apply_action(action, &mut incoming, &mut Vec::new()).map(drop)
    }

    fn add_replay(&mut self, replay: Replay) -> Result<()> {
        self.losses().replays += 1;
        for &position in &replay.positions {
            self.buffer.put(replays::new_position(position), &None::<Position>);
        }
        if let Some(row) = replays::idempotency(&replay.command) {
            self.buffer.put(row, &());
        }
        let name = replay.name();
        let mut all = self.replays_of(&name)?;
        all.insert(all.partition_point(|it| it.number < replay.number), replay);
        self.buffer.put(replays::row(&rows::value(&name)), &all);
        Ok(())
    }
}

impl Note {
    fn upload(&self) -> Option<UploadId> {
        if let Note::Write(write) = self { write.0.command.step()?.upload() } else { None }
    }
}

/// A command that has taken effect, and whose line is `op` if it has one, in the form in which it is replayed.
fn unconditional(mut command: Command, op: Option<&Op>) -> Command {
    match command.plain_mut() {
        Command::Version { id, change, .. } => {
            // If the latest version is dropped, its lock must not pass to the one before it.
            if let Some(&Op::ChangeVersion { written_at, .. }) = op {
                *id = Some(VersionId::Value(written_at));
            }
            if let VersionChange::Delete { condition, .. } = change {
                *condition = Condition::Always;
            }
        }
        Command::Put { condition, .. } | Command::Delete { condition, .. } => {
            *condition = Condition::Always
        }
        Command::Multipart { step, .. } => {
            if let Step::Complete { condition, .. } = &mut **step {
                *condition = Condition::Always;
            }
        }
        _ => {}
    }
    command
}
