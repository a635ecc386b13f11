//! Deciding the [replays](crate::model::replays) of a recovery, and applying clients' writes while some
//! are undecided.
//!
//! Every replay is older than every write since the recovery. So a write whose result depends on one is
//! refused for now, and a write that replaces its value cancels it.

use shardwright_api::{
    Command, Condition, Grantee, Key, Name, Op, Pending, Position, Receipt, Refusal, Step,
    VersionChange, VersionId, Versioning, Writer,
};

use super::quotas::Growth;
use super::tail::Note;
use super::writes::Incoming;
use super::{Machine, dates};
use crate::flaws::Flaw;
use crate::model::index::Result;
use crate::model::migration::Old;
use crate::model::record::Action;
use crate::model::replays::{self, Decision, Replay};
use crate::model::rows::{self, ByKey, Value};
use crate::model::stamps::Stamps;
use crate::state::read::Answer;
use crate::state::undecided::replays_under;
use shardwright_api::Date;

/// What becomes of a replay.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Replayed,
    /// It is as if it had never been made, so a repeat of it is carried out.
    Dropped,
    /// A newer write has taken its place, which no late copy of it may overwrite.
    Superseded,
}

impl Machine {
    pub(super) fn apply_decisions(&mut self, decisions: Vec<Decision>) -> Result<()> {
        for Decision { name, number, is_readable } in decisions {
            self.decide(&name, number, if is_readable { Fate::Replayed } else { Fate::Dropped })?;
        }
        Ok(())
    }

    /// Drops an undecided append on an operator's word, and returns whether there was one. A trim does
    /// not do that, since readers trim as a matter of course, and have yet to see this append.
    pub(super) fn give_up_append(&mut self, was: Position) -> Answer<bool> {
        if let Some(Some(position)) = self.buffer.get(&replays::new_position(was))? {
            return Ok(Err(Refusal::Renumbered { position }));
        }
        let name = Name::Position(was);
        let Some(replay) = self.replays_of(&name)?.pop() else { return Ok(Ok(false)) };
        self.decide(&name, replay.number, Fate::Dropped)?;
        Ok(Ok(true))
    }

    /// Applies a write as usual, unless there are undecided replays.
    pub(super) fn apply_beside_replays(
        &mut self,
        action: Action,
        incoming: &mut Incoming,
        ops: &mut Vec<Op>,
    ) -> Answer<Receipt> {
        let mut superseded = Vec::new();
        if self.meta.losses.replays > 0
            && let Some(command) = action.command()
            && !matches!(command.plain(), Command::Disown { .. } | Command::Measure { .. })
            && !self.is_remembered(command)?
            && !Flaw::ReplayOverNewerWrite.is_planted()
        {
            // No write replaces a version, and each must know which one it follows.
            let versioning = command.bucket().map(|it| self.meta.catalog.versioning(it));
            let has_versions = versioning.is_some_and(|it| it != Versioning::Off);
            let needs_versions = has_versions && command.condition().is_some()
                || matches!(command.plain(), Command::Version { .. });
            let nulls = if has_versions { self.null_versions_ended_by(command)? } else { None };
            if self.depends_on_replay(command, needs_versions && nulls.is_none())? {
                return Ok(Err(Refusal::InDoubt));
            }
            superseded = nulls.map_or_else(|| self.superseded_by(command), Ok)?;
        }
        let result = self.apply_action(action, incoming, ops)?;
        // The version that was to be deleted may have existed only as a replay.
        let is_done = matches!(result, Ok(_) | Err(Refusal::NoSuchVersion));
        for replay in superseded.iter().filter(|_| is_done) {
            self.decide(&replay.name(), replay.number, Fate::Superseded)?;
        }
        Ok(result)
    }

    /// The replays that concern a key's null version, if this write ends that version whatever it is, and
    /// depends on no other replay.
    fn null_versions_ended_by(&self, command: &Command) -> Result<Option<Vec<Replay>>> {
        let replays = self.replays_beside(command)?.into_iter().filter(Replay::changes_object);
        let is_change = |it: &Replay| matches!(it.command.plain(), Command::Version { .. });
        let (nulls, others): (Vec<_>, Vec<_>) = replays.partition(|it| match it.command.plain() {
            Command::Version { id, .. } => matches!(id, None | Some(VersionId::Null)),
            _ => !it.versioning.is_enabled(),
        });
        let ends_it = match command.plain() {
            Command::Put { key, condition: Condition::Always, .. }
            | Command::Delete { key, condition: Condition::Always } => {
                self.meta.catalog.versioning(&key.bucket) == Versioning::Suspended
                    && !matches!(command, Command::Limited { by, .. } if by.as_restorer().is_some())
                    && others.iter().all(is_change)
            }
            Command::Version { id: Some(VersionId::Null), change, .. } => {
                matches!(change, VersionChange::Delete { condition: Condition::Always, .. })
            }
            _ => false,
        };
        Ok((ends_it && !self.meta.follows(Old::UndecidedWritesAreIgnored)).then_some(nulls))
    }

    /// Replays the undecided versions that an unconditional write is about to follow, or to delete. That
    /// frees nothing, and a version whose bytes prove to be gone is then a lost value like any other.
    pub(super) fn replay_versions_before(&mut self, command: &Command) -> Result<()> {
        let mut replays = self.replays_beside(command)?;
        // A null version would take the place of one that may be sound.
        replays.truncate(replays.iter().take_while(|it| it.versioning.is_enabled()).count());
        let is_wanted = match command.plain() {
            Command::Put { condition, .. } | Command::Delete { condition, .. } => {
                *condition == Condition::Always
            }
            Command::Version { id: Some(VersionId::Value(was)), change, .. } => {
                matches!(change, VersionChange::Delete { condition: Condition::Always, .. })
                    && replays.iter().any(|it| it.positions.contains(was))
            }
            _ => false,
        };
        if self.meta.follows(Old::UndecidedWritesAreIgnored)
            || !is_wanted
            || self.depends_on_replay(command, false)?
        {
            return Ok(());
        }
        let steps = Vec::from_iter(replays.iter().filter_map(Replay::step));
        replays.retain(|it| it.step().is_none_or(|(upload, _)| steps.contains(&(upload, None))));
        let is_batch_timed = self.is_batch_timed;
        for replay in replays {
            self.decide(&replay.name(), replay.number, Fate::Replayed)?;
        }
        self.is_batch_timed = is_batch_timed;
        Ok(())
    }

    /// Whether a key may hold a value that is yet to be replayed.
    pub(super) fn may_hold_undecided(&self, key: &Key) -> Result<bool> {
        Ok(!self.meta.follows(Old::UndecidedWritesAreIgnored)
            && self.replays_of(&Name::Key(key.clone()))?.iter().any(Replay::changes_object))
    }

    /// A write's growth, with all that its bucket's undecided writes may add to the same counts.
    pub(super) fn with_undecided(&mut self, bucket: &str, growth: Growth) -> Result<Growth> {
        let mut total = growth;
        if self.meta.losses.replays > 0 && !self.meta.follows(Old::UndecidedWritesAreIgnored) {
            for replay in self.replays_under(&ByKey::Objects.start(bucket, ""))? {
                let Some(held) = self.buffer.get::<Value>(&replay.held_row())? else { continue };
                total.objects += u64::from(growth.objects > 0 && replay.changes_object());
                total.bytes += if growth.bytes > 0 { held.info.size } else { 0 };
            }
        }
        Ok(total)
    }

    fn depends_on_replay(&mut self, command: &Command, needs_versions: bool) -> Result<bool> {
        if let Some(row) = replays::idempotency(command) {
            return Ok(self.buffer.get::<()>(&row)?.is_some());
        }
        if let Command::DeleteBucket { bucket } = command.plain() {
            let first = replays::row(&ByKey::Objects.start(bucket, ""));
            return Ok(self.view().scan(&first, &rows::after_all(&first)).next().is_some());
        }
        let looks_at_object = needs_versions
            || !matches!(
                command.condition(),
                None | Some(Condition::Always | Condition::Leased(_))
            );
        let depends_on = |replay: &Replay| {
            let is_copy_or_older = match (command.id(), replay.command.id()) {
                (Some(id), Some(theirs)) => {
                    let is_in_series = id.series.is_some() && id.series == theirs.series;
                    id.digest == theirs.digest || is_in_series && theirs.sent.is_after(id.sent)
                }
                _ => false,
            };
            let meets_in_upload =
                command.step().zip(replay.step()).is_some_and(|(step, theirs)| {
                    let either_completes =
                        theirs.1.is_none() || matches!(step, Step::Complete { .. });
                    step.upload() == Some(theirs.0) && either_completes
                });
            is_copy_or_older || meets_in_upload || looks_at_object && replay.changes_object()
        };
        Ok(self.replays_beside(command)?.iter().any(depends_on))
    }

    /// The replays that are no longer wanted if this write takes effect.
    pub(super) fn superseded_by(&self, command: &Command) -> Result<Vec<Replay>> {
        let mut replays = self.replays_beside(command)?;
        replays.retain(|replay| match command.step() {
            None | Some(Step::Complete { .. }) => replay.changes_object(),
            Some(&Step::Part { upload, number, .. }) => {
                replay.step() == Some((upload, Some(number)))
            }
            Some(&Step::Abort { upload }) => replay.step().is_some_and(|(of, _)| of == upload),
            Some(Step::Begin { .. }) => false,
        });
        Ok(replays)
    }

    /// Does nothing if the replay has been decided before.
    pub(super) fn decide(&mut self, name: &Name, number: u64, fate: Fate) -> Result<()> {
        self.take_replay(name, number)?.map_or(Ok(()), |replay| self.conclude(replay, fate))
    }

    /// Carries out a write of a tail, or frees what it would have stored.
    pub(super) fn conclude(&mut self, replay: Replay, fate: Fate) -> Result<()> {
        let held: Option<Value> = self.buffer.get(&replay.held_row())?;
        self.buffer.remove(replay.held_row());
        let date = dates::not_before(Date::from_bits(replay.time_ms), self.meta.passed_ms);
        let mut incoming = Incoming {
            extents: held.map(|value| value.extents).unwrap_or_default(),
            gateway: replay.gateway,
            replayed_under: Some(replay.versioning),
            date,
            ..Incoming::without_value(date.latest_ms())
        };
        match fate {
            Fate::Replayed => self.replay(&replay, &mut incoming)?,
            Fate::Superseded => self.remember(&replay.command, Err(Refusal::Overtaken))?,
            Fate::Dropped => self.drop_replay(&replay)?,
        }
        // A completion that was acknowledged will never be sent again, and nor will an abort.
        if let (Some(key), Some((upload, None))) = (replay.command.key(), replay.step()) {
            let abort =
                Command::Multipart { key: key.clone(), step: Step::Abort { upload }.into() };
            for part in self.superseded_by(&abort)? {
                self.decide(&part.name(), part.number, Fate::Superseded)?;
            }
            self.apply_command(abort, &mut incoming)?;
        }
        self.free(&incoming.extents)
    }

    fn replay(&mut self, replay: &Replay, incoming: &mut Incoming) -> Result<()> {
        let mut command = replay.command.plain().clone();
        if let Command::Multipart { key, step } = &mut command
            && let Step::Complete { layout, replaced, .. } = &mut **step
            && let Some(pending) = self.buffer.get::<Pending>(&rows::upload(key, layout.upload))?
        {
            // A part that it does not name may have been dropped.
            *replaced = pending.replaced;
        }
        self.is_batch_timed = true;
        let mut ops = Vec::new();
        let sender = replay.command.writer();
        let action = match replay.author.clone() {
            Some(author) => Action::Administer(author, Box::new(command)),
            // Its sender is named, but not checked again.
            None if let Writer::Key(id) = sender => {
                Action::Client(command.by(Some(Grantee::Unlimited(id.into()))))
            }
            None => Action::Client(command),
        };
        let writer = replay.author.as_ref().map_or(sender, |author| Writer::Key(author.id()));
        let result = self.apply_action(action, incoming, &mut ops)?;
        self.remember(&replay.command, result)?;
        if let (Ok(Receipt { position: new, .. }), Some(was)) = (result, replay.positions.first()) {
            for &old in &replay.positions {
                self.buffer.put(replays::new_position(old), &Some(new));
            }
            if !ops.is_empty() {
                self.buffer.put(replays::old_position(new), was);
                self.note(|| Note::Replayed(replay.name(), replay.number, new));
            }
        }
        self.add_history(&ops, Some(Stamps::of(writer, incoming.date)));
        self.last_writes.append(&mut ops);
        Ok(())
    }

    fn drop_replay(&mut self, dropped: &Replay) -> Result<()> {
        let mut later = self.replays_beside(&dropped.command)?;
        later.retain(|it| it.number > dropped.number);
        let replaces_it = |it: &Replay| match dropped.changes_object() {
            true => it.changes_object(),
            false => it.step() == dropped.step(),
        };
        if later.iter().any(replaces_it) {
            self.remember(&dropped.command, Err(Refusal::Overtaken))?;
        } else if let Some((upload, Some(number))) = dropped.step() {
            for it in later {
                if let Some(Step::Complete { layout, .. }) = it.command.step()
                    && layout.upload == upload
                    && layout.contains(number)
                {
                    self.decide(&it.name(), it.number, Fate::Dropped)?;
                }
            }
        }
        Ok(())
    }

    /// Removes a replay's rows, apart from that of its value.
    pub(super) fn take_replay(&mut self, name: &Name, number: u64) -> Result<Option<Replay>> {
        let mut all = self.replays_of(name)?;
        let Some(at) = all.iter().position(|it| it.number == number) else { return Ok(None) };
        let replay = all.remove(at);
        let row = replays::row(&rows::value(name));
        match all.is_empty() {
            true => self.buffer.remove(row),
            false => self.buffer.put(row, &all),
        }
        let positions = replay.positions.iter().map(|&old| replays::new_position(old));
        for row in positions.chain(replays::idempotency(&replay.command)) {
            self.buffer.remove(row);
        }
        let losses = self.losses();
        losses.replays = losses.replays.saturating_sub(1);
        Ok(Some(replay))
    }

    pub(super) fn replays_of(&self, name: &Name) -> Result<Vec<Replay>> {
        if self.meta.losses.replays == 0 {
            return Ok(Vec::new());
        }
        Ok(self.buffer.get(&replays::row(&rows::value(name)))?.unwrap_or_default())
    }

    /// The replays that concern the same key as a command.
    fn replays_beside(&self, command: &Command) -> Result<Vec<Replay>> {
        command.key().map_or(Ok(Vec::new()), |key| self.replays_of(&Name::Key(key.clone())))
    }

    pub(super) fn replays_under(&mut self, prefix: &[u8]) -> Result<Vec<Replay>> {
        replays_under(&*self.view(), prefix)
    }
}
