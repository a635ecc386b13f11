//! Applying clients' writes: checking their conditions, giving them positions, and counting each
//! pack's live bytes.

use shardwright_api::{
    Attributes, Command, Condition, Date, Digest, Etag, Grantee, Info, Key, LEASE_KEY, Name, Op,
    Pending, Position, Receipt, Refusal, Right, VersionId, VersionState, Versioning,
};

use super::Machine;
use super::tail::Note;
use crate::flaws::Flaw;
use crate::model::ids::{PackId, ServerId, SetId};
use crate::model::index::{IndexError, Result};
use crate::model::migration::Old;
use crate::model::migration::contest::{Bid, Contest};
use crate::model::record::{Action, Batch, Slice};
use crate::model::rows::{self, ByPosition, Extent, Pack, Unlisted, Value};
use crate::model::set::Set;
use crate::model::stamps::Stamps;
use crate::model::versions;
use crate::state::read::Answer;

/// The result of one write.
pub(super) enum Verdict {
    /// It takes the next position.
    New(Op),
    /// It takes no position, and is answered with that of the write that it repeats, moves or
    /// follows.
    Done(Position),
    /// It takes no position, and is answered with the id of the upload or the token that it
    /// created.
    Created(u64),
    /// It is a copy of the write that got this answer.
    Repeated(Receipt),
    Refused(Refusal),
}

/// A write's value, before it has a position.
pub(super) struct Incoming {
    pub(super) extents: Vec<Extent>,
    /// The latest time that it can be.
    pub(super) time_ms: u64,
    /// The date that it gets, if its name has had no other value.
    pub(super) date: Date,
    pub(super) gateway: ServerId,
    /// What it competes with, if it is a redundant encoder's.
    pub(super) bid: Option<Bid>,
    /// Whether its sender is limited to some buckets.
    pub(super) is_limited: bool,
    /// Whether its sender may free no value.
    pub(super) may_only_add: bool,
    /// Whether a restore has sent it.
    pub(super) is_restored: bool,
    /// What that has [seen](shardwright_api::Fence::seen).
    pub(super) seen: Option<Digest>,
    /// If a recovery is replaying it: its bucket's versioning when it was first made.
    pub(super) replayed_under: Option<Versioning>,
    /// The id of its sender, if that is a key for all buckets.
    pub(super) appender: Option<Box<str>>,
    /// Whether its sender is a token.
    pub(super) has_token: bool,
    /// The [version](Receipt::version) to tell its sender, once it has been decided.
    pub(super) version: Option<VersionId>,
}

impl Incoming {
    pub(super) fn new(
        batch: &Batch,
        slices: &[Slice],
        time_ms: u64,
        gateway: ServerId,
    ) -> Incoming {
        let extents = slices.iter().map(|slice| batch.extent(slice)).collect();
        Incoming { extents, gateway, ..Incoming::without_value(time_ms) }
    }

    pub(super) fn bytes(&self) -> u64 {
        self.extents.iter().map(|extent| u64::from(extent.len)).sum()
    }

    pub(super) fn without_value(time_ms: u64) -> Incoming {
        Incoming {
            extents: Vec::new(),
            time_ms,
            date: time_ms.into(),
            gateway: ServerId(0),
            bid: None,
            is_limited: false,
            may_only_add: false,
            is_restored: false,
            seen: None,
            replayed_under: None,
            appender: None,
            has_token: false,
            version: None,
        }
    }
}

impl Machine {
    pub(super) fn apply_writes(
        &mut self,
        batch: &mut Batch,
        gateway: ServerId,
    ) -> Result<Vec<std::result::Result<Receipt, Refusal>>> {
        if let Some(time) = batch.ordered {
            batch.time_ms = self.advance_time(time, batch.writes.len())?;
            self.forget_write_ids(batch.writes.len())?;
        }
        if self.meta.losses.replays > 0 {
            for command in batch.writes.iter().filter_map(|write| write.action.command()) {
                self.replay_versions_before(command)?;
            }
        }
        // Each pack enters the table as if all its values were live. The values of refused writes
        // are then freed like deleted ones.
        let first_position = self.meta.position;
        self.add_packs(batch, batch.time_ms);
        self.note(|| Note::Packs(batch.clone()));
        let mut results = Vec::with_capacity(batch.writes.len());
        let date = self.date_of_entry(batch.time_ms, batch.ordered);
        let (mut ops, mut stamps) = (Vec::new(), Stamps::at(self.line_date(date, batch.ordered)));
        for write in std::mem::take(&mut batch.writes) {
            stamps.attribute_from(ops.len(), write.action.writer());
            let incoming =
                Incoming { date, ..Incoming::new(batch, &write.slices, batch.time_ms, gateway) };
            results.push(self.apply_write(write.action, incoming, &mut ops)?);
            // The next write may change the rules.
            stamps.judge(&ops, &self.meta.catalog);
        }
        let taken = self.meta.position - first_position;
        assert_eq!(
            taken,
            ops.len() as u64,
            "each position that is given out has a line in history"
        );
        self.add_history(&ops, Some(stamps));
        self.last_writes = ops;
        Ok(results)
    }

    /// Applies one write of a batch, and frees its value unless that has been stored.
    pub(super) fn apply_write(
        &mut self,
        action: Action,
        mut incoming: Incoming,
        ops: &mut Vec<Op>,
    ) -> Answer<Receipt> {
        let result = match self.tail {
            None => self.apply_beside_replays(action, &mut incoming, ops)?,
            Some(_) => self.rehearse(action, &mut incoming, ops)?,
        };
        self.free(&incoming.extents)?;
        Ok(result)
    }

    /// Applies one write. If it takes a position, it is added to `ops`.
    pub(super) fn apply_action(
        &mut self,
        action: Action,
        incoming: &mut Incoming,
        ops: &mut Vec<Op>,
    ) -> Answer<Receipt> {
        let verdict = match action {
            Action::Client(command) => self.apply_command(command, incoming)?,
            Action::Move { name, pack, offset } => {
                self.relocate(&name, (pack, offset), incoming)?
            }
            Action::Pin { reader, from, to } => self.pin(reader, from, to)?,
            Action::NoRoom => Verdict::Refused(Refusal::IndexFull),
            Action::Change(author, change) => self.apply_change(author, change, incoming)?,
            Action::Administer(author, command) => self.administer(author, *command, incoming)?,
        };
        let result = self.receipt(&verdict, incoming);
        if let Verdict::New(op) = verdict {
            ops.push(op);
            self.meta.position += 1;
        }
        Ok(result)
    }

    /// The answer to the write that has just been decided, before it takes its position.
    pub(super) fn receipt(
        &self,
        verdict: &Verdict,
        incoming: &Incoming,
    ) -> std::result::Result<Receipt, Refusal> {
        let position = match *verdict {
            Verdict::New(_) => self.meta.position + 1,
            Verdict::Done(position) => position,
            // A stored outcome has one number for each write, which is usually a position.
            Verdict::Created(id) => Position(id),
            Verdict::Repeated(receipt) => return Ok(receipt),
            Verdict::Refused(refusal) => return Err(refusal),
        };
        Ok(Receipt {
            position,
            version: incoming.version.filter(|_| !self.meta.follows(Old::AnswersAreBrief)),
        })
    }

    /// Adds to history the writes that took the last positions.
    pub(super) fn add_history(&mut self, ops: &Vec<Op>, stamps: Option<Stamps>) {
        if !ops.is_empty() {
            let mut row = rows::encode(ops);
            self.absorb(&row);
            if let Some(mut stamps) = stamps.filter(|_| !self.meta.follows(Old::LinesHaveNoStamps))
            {
                stamps.judge(ops, &self.meta.catalog);
                row.extend(stamps.finish(ops.len()));
            }
            self.meta.retained.history_bytes += row.len() as u64;
            self.buffer.put_bytes(ByPosition::History.key(self.meta.position), row);
        }
    }

    /// Applies a client's write. If its value is stored, the extents are taken out of `incoming`.
    /// The caller frees any that are left.
    pub(super) fn apply_command(
        &mut self,
        command: Command,
        incoming: &mut Incoming,
    ) -> Result<Verdict> {
        let seal = command.seal();
        match command {
            Command::CreateBucket { .. }
            | Command::CreateLockedBucket { .. }
            | Command::CreateTaggedBucket { .. } => {
                Ok(self.create_bucket(command, incoming.time_ms, None))
            }
            Command::Version { key, id, change } => self.change_version(key, id, change, incoming),
            Command::DeleteBucket { bucket } => self.delete_bucket(bucket, None),
            Command::Put { key, attributes, condition } => {
                self.replace(key, &condition, Some(attributes), incoming)
            }
            Command::Delete { key, condition } => self.replace(key, &condition, None, incoming),
            Command::Append { attributes, idempotency_key } => {
                self.append(attributes, idempotency_key, incoming.appender.take(), incoming)
            }
            Command::Trim { before } => {
                let before = before.min(self.meta.position + 1);
                let trimmed = &mut self.meta.retained.trimmed_before;
                *trimmed = before.max(*trimmed);
                Ok(Verdict::New(Op::Trim { before }))
            }
            Command::Multipart { key, step } => self.step(key, *step, incoming),
            Command::Limited { by: Grantee::Unlimited(id), command } => {
                incoming.appender = Some(id.into());
                self.apply_command(*command, incoming)
            }
            Command::Limited { ref by, command } if let Some((key, fence)) = by.as_restorer() => {
                let command = command.by(Some(Grantee::Unlimited(key.into())));
                self.apply_within(fence, command, incoming)
            }
            Command::Limited { by, command } => {
                incoming.is_limited = true;
                incoming.has_token =
                    matches!(by, Grantee::Token(_) | Grantee::Encoder(..) | Grantee::Temporary(_));
                incoming.bid = self.bid_of(&by, &command);
                let keyring = &self.meta.catalog.keyring;
                if let Some(author) = by.key() {
                    let key = keyring.credentials.get(author.id());
                    incoming.may_only_add = key.is_some_and(|key| key.grant.right == Right::Put);
                }
                match command.bucket().is_some_and(|it| self.meta.catalog.still_grants(&by, it)) {
                    true => self.apply_command(*command, incoming),
                    false => Ok(Verdict::Refused(Refusal::Revoked)),
                }
            }
            Command::Place { position, attributes } => self.place(position, attributes, incoming),
            Command::Measure { key, duration_ms, is_short, .. } => {
                self.measure(&key, duration_ms, is_short, incoming)
            }
            Command::Disown { key } => self.disown(&key, incoming),
            Command::Once { id, command } | Command::Sealed { id, command, .. } => {
                self.apply_once((id, command.etag(), seal), incoming, |machine, incoming| {
                    machine.apply_command(*command, incoming)
                })
            }
            Command::Refuse { refusal, etag, idempotency_key, .. } => {
                let repeat =
                    idempotency_key.zip(etag).map(|(key, etag)| self.repeated_append(&key, etag));
                Ok(repeat.transpose()?.flatten().unwrap_or(Verdict::Refused(refusal)))
            }
        }
    }

    /// Gives a key a new value, or none.
    pub(super) fn replace(
        &mut self,
        key: Key,
        condition: &Condition,
        mut new: Option<Attributes>,
        incoming: &mut Incoming,
    ) -> Result<Verdict> {
        if !self.meta.catalog.buckets.contains_key(&key.bucket) {
            return Ok(Verdict::Refused(Refusal::NoSuchBucket));
        }
        let row = rows::object(&key);
        let etag = new.as_ref().map(|it| it.etag);
        let contest = match self.hold_contest((&key, &row), condition, etag, incoming)? {
            Ok(contest) => contest,
            Err(refusal) => return self.keep_spare(&key, refusal, new, incoming),
        };
        if new.is_some()
            && let Some(refusal) = self.refusal_for_quota((&key, &row), condition, incoming)?
        {
            return Ok(Verdict::Refused(refusal));
        }
        let with_spares = self.detach_spares(&row, incoming)?;
        let opening = match self.make_way((&key, &row), condition, new.as_mut(), incoming)? {
            Ok(opening) => opening,
            Err(refusal) => {
                if let Some(held) = with_spares {
                    self.buffer.put(row, &held);
                }
                return Ok(Verdict::Refused(refusal));
            }
        };
        Ok(Verdict::New(match new {
            Some(attributes) => {
                let date = self.date_object(&row, incoming.date, opening.replaced_ms)?;
                let (size, etag) = self.store_dated(
                    row,
                    attributes,
                    date,
                    (contest, opening.version),
                    None,
                    incoming,
                );
                self.count_added(&key.bucket, size);
                Op::Put { key, size, etag }
            }
            None if opening.version.is_some() => {
                self.add_marker(&key, opening, incoming)?;
                Op::Delete { key }
            }
            None => {
                if let Some(date_ms) = opening.replaced_ms {
                    self.leave_tombstone(&row, date_ms)?;
                    self.buffer.remove(row);
                }
                Op::Delete { key }
            }
        }))
    }

    /// Frees the object in a row if `condition` holds, and returns its date if there was one. The
    /// caller must then overwrite or remove the row.
    pub(super) fn free_object(
        &mut self,
        bucket: &str,
        row: &[u8],
        condition: &Condition,
    ) -> Answer<Option<u64>> {
        let old: Option<Value> = self.buffer.get(row)?;
        if let Some(refusal) = self.refusal(bucket, condition, old.as_ref().map(|old| &old.info))? {
            return Ok(Err(refusal));
        }
        let Some(old) = old else { return Ok(Ok(None)) };
        self.count_removed(bucket, old.info.size);
        self.free_unless_held(row, &old)?;
        Ok(Ok(Some(self.held_ms(&old.info))))
    }

    /// Why a condition, which may be a lease, does not hold of this value.
    pub(super) fn refusal(
        &self,
        bucket: &str,
        condition: &Condition,
        held: Option<&Info>,
    ) -> Result<Option<Refusal>> {
        if let Condition::Leased(upload) = *condition {
            let lease = Key { bucket: bucket.into(), key: LEASE_KEY.into() };
            if self.buffer.get::<Pending>(&rows::upload(&lease, upload))?.is_none() {
                return Ok(Some(Refusal::ConditionFailed));
            }
        }
        Ok(condition.refusal(held))
    }

    /// Frees a value that is being deleted or replaced, with its parts.
    pub(super) fn free_value(&mut self, value: &Value) -> Result<()> {
        self.discard(value)?;
        value.layout.iter().for_each(|layout| self.free_parts(layout.upload));
        Ok(())
    }

    fn append(
        &mut self,
        attributes: Attributes,
        idempotency_key: Option<String>,
        appender: Option<Box<str>>,
        incoming: &mut Incoming,
    ) -> Result<Verdict> {
        let position = self.meta.position + 1;
        if let Some(sealed) = idempotency_key {
            if let Some(verdict) = self.repeated_append(&sealed, attributes.etag)? {
                return Ok(verdict);
            }
            if let Some(refusal) = self.admit_key(incoming)? {
                return Ok(Verdict::Refused(refusal));
            }
            let (key, seal) = shardwright_api::unseal(&sealed);
            self.record_idempotency_key(key.into(), seal.unwrap_or(attributes.etag));
        }
        let (size, etag) =
            self.store_value(ByPosition::Appends.key(position), attributes, appender, incoming);
        Ok(Verdict::New(Op::Append { size, etag }))
    }

    /// The answer to an append whose idempotency key has been used before.
    fn repeated_append(&mut self, sealed_key: &str, etag: Etag) -> Result<Option<Verdict>> {
        let (key, seal) = shardwright_api::unseal(sealed_key);
        let Some((first, tag)) = self.find_idempotency_key(key)? else { return Ok(None) };
        // An earlier release may have stored the first, by its MD5.
        match Some(tag) == seal || tag == etag {
            true => self.answer_repeat(first).map(Some),
            false => Ok(Some(Verdict::Refused(Refusal::IdempotencyMismatch))),
        }
    }

    /// The position and tag of the write that used an idempotency key.
    pub(super) fn find_idempotency_key(&self, key: &str) -> Result<Option<(Position, Etag)>> {
        if let Some(short) = rows::abridged(key)
            && let Some(found) = self.buffer.get(&rows::idempotency(&short))?
        {
            return Ok(Some(found));
        }
        self.buffer.get(&rows::idempotency(key))
    }

    /// Gives an idempotency key to the write that is about to get the next position.
    pub(super) fn record_idempotency_key(&mut self, key: String, etag: Etag) {
        let position = self.meta.position + 1;
        let key = rows::abridged(&key)
            .filter(|_| !self.meta.follows(Old::IdempotencyKeysAreWhole))
            .unwrap_or(key);
        self.buffer.put(rows::idempotency(&key), &(position, etag));
        self.buffer.put(ByPosition::IdempotencyKeys.key(position), &key);
        self.meta.retained.idempotency_keys += 1;
    }

    /// Applies a move: swaps an extent for its copy, if the value still has that extent. The old
    /// extent is left in `incoming`, for the caller to free.
    fn relocate(
        &mut self,
        name: &Name,
        from: (PackId, u32),
        incoming: &mut Incoming,
    ) -> Result<Verdict> {
        let is_original = |old: &Extent, copy: &Extent| {
            (old.pack, old.offset) == from
                && (old.len, old.checksum) == (copy.len, copy.checksum)
                && old.hash.is_none_or(|hash| copy.hash == Some(hash))
                || Flaw::MoveBlindly.is_planted()
        };
        if let (Some((row, mut value)), [copy]) =
            (versions::locate(&self.buffer, name)?, &mut incoming.extents[..])
            && let Some(old) = value.extents.iter_mut().find(|old| is_original(old, copy))
        {
            std::mem::swap(old, copy);
            self.buffer.put(row, &value);
            return Ok(Verdict::Done(value.info.position));
        }
        Ok(Verdict::Refused(Refusal::Gone))
    }

    /// Stores the value of the write that is about to get the next position.
    pub(super) fn store_value(
        &mut self,
        row: Vec<u8>,
        attributes: Attributes,
        appender: Option<Box<str>>,
        incoming: &mut Incoming,
    ) -> (u64, Etag) {
        self.store_dated(row, attributes, (incoming.date, false), (None, None), appender, incoming)
    }

    fn store_dated(
        &mut self,
        row: Vec<u8>,
        attributes: Attributes,
        (modified, shares_second): (Date, bool),
        (contest, version): (Option<Box<Contest>>, Option<Box<VersionState>>),
        appender: Option<Box<str>>,
        incoming: &mut Incoming,
    ) -> (u64, Etag) {
        let (size, etag) = (incoming.bytes(), attributes.etag);
        let extents = std::mem::take(&mut incoming.extents);
        let position = self.meta.position + 1;
        let info = Info { position, size, modified, shares_second, attributes, version };
        let value =
            Value { info, extents, layout: None, gateway: incoming.gateway, contest, appender };
        self.absorb_value(&value);
        self.buffer.put(row, &value);
        (size, etag)
    }

    pub(super) fn add_packs(&mut self, batch: &Batch, time_ms: u64) {
        let mut used = vec![0u32; batch.packs.len()];
        for slice in batch.writes.iter().flat_map(|write| &write.slices) {
            used[slice.number as usize] += slice.len;
        }
        let shape = self.meta.numbering.shape(batch.set);
        let first_position = self.meta.position + 1;
        let born_s = u32::try_from(time_ms.div_ceil(1000)).unwrap_or(u32::MAX);
        for ((new, live_bytes), number) in batch.packs.iter().zip(used).zip(0..) {
            let set = self.set(batch.set).expect("the batch's session is in it");
            set.last_serial.0 += 1;
            let pack = Pack {
                serial: set.last_serial,
                len: new.len,
                checksum: new.checksum,
                level: new.cover.level,
                live_bytes,
                value_bytes: live_bytes,
                born_s,
                is_volume: new.is_volume,
            };
            assert!(live_bytes == 0 || pack.is_valid(shape), "only a valid pack enters the table");
            set.size.live_bytes += u64::from(live_bytes);
            set.size.packs += u64::from(live_bytes > 0);
            let rules = (&*self.meta.catalog, self.meta.format);
            let unlisted = Unlisted::of(&pack, &batch.writes, first_position, rules);
            self.put_pack(batch.set, PackId { batch: batch.id, number }, (pack, unlisted));
        }
    }

    /// Counts these extents as dead. A pack leaves the table when its last live byte does.
    pub(super) fn free(&mut self, extents: &[Extent]) -> Result<()> {
        self.freed_extents += extents.len();
        if let Some(deferred) = &mut self.deferred {
            deferred.freed.extend(extents);
            return Ok(());
        }
        for extent in extents {
            let row = self.buffer.get::<(Pack, Unlisted)>(&rows::pack(extent.set, extent.pack))?;
            let row = row.filter(|(pack, _)| pack.live_bytes >= extent.len);
            let counts_it =
                |set: &&mut Set| set.size.packs > 0 && set.size.live_bytes >= extent.len.into();
            let (Some((mut pack, unlisted)), Some(set)) =
                (row, self.set(extent.set).filter(counts_it))
            else {
                return Err(IndexError::Invalid(format!("pack {} is miscounted", extent.pack)));
            };
            pack.live_bytes -= extent.len;
            set.size.live_bytes -= u64::from(extent.len);
            set.size.packs -= u64::from(pack.live_bytes == 0);
            self.forget_damage(extent);
            self.put_pack(extent.set, extent.pack, (pack, unlisted));
        }
        Ok(())
    }

    fn put_pack(&mut self, set: SetId, id: PackId, (pack, unlisted): (Pack, Unlisted)) {
        let live = (pack.live_bytes > 0).then_some(pack);
        match live {
            Some(pack) => self.buffer.put(rows::pack(set, id), &(pack, unlisted)),
            None => self.buffer.remove(rows::pack(set, id)),
        }
        self.packs.insert((set, id), live);
    }
}
