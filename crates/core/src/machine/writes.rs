//! Clients' writes: their conditions, their positions, and the life and death of packs.

use std::sync::Arc;

use shardwright_api::{
    Attributes, Command, Condition, Etag, Info, Key, Name, Op, Position, Refusal,
};

use super::Machine;
use crate::flaws::Flaw;
use crate::ids::{PackId, SetId};
use crate::index::{IndexError, Result};
use crate::record::{Action, Batch, Slice};
use crate::rows::{self, ByPosition, Extent, Pack, Value};

/// What a write comes to.
enum Effect {
    /// It takes the next position.
    New(Op),
    /// It concerns the write at this position: it retries that append, or moves that value.
    Earlier(Position),
    Refused(Refusal),
}

/// A write's value, before it has a position.
struct Incoming {
    extents: Vec<Extent>,
    time_ms: u64,
}

impl Machine {
    pub(super) fn apply_writes(
        &mut self,
        batch: Batch,
    ) -> Result<Vec<std::result::Result<Position, Refusal>>> {
        // Each pack enters the table as if all its values were live. The refused ones then leave
        // it as a deleted value would.
        let extent = |slice: &Slice| {
            let (pack, Slice { part, offset, len, checksum }) =
                (&batch.packs[slice.part as usize], *slice);
            let id = PackId { batch: batch.id, part };
            Extent { set: pack.set, pack: id, pack_len: pack.len, offset, len, checksum }
        };
        self.add_packs(&batch);
        let (mut results, mut ops) = (Vec::with_capacity(batch.writes.len()), Vec::new());
        for write in batch.writes {
            let extents = write.slices.iter().map(extent).collect();
            let mut incoming = Incoming { extents, time_ms: batch.time_ms };
            let effect = match write.action {
                Action::Client(command) => self.apply_command(command, &mut incoming)?,
                Action::Move { name, pack, offset } => {
                    self.relocate(&name, (pack, offset), &mut incoming)?
                }
            };
            results.push(match effect {
                Effect::New(op) => {
                    ops.push(op);
                    self.head.position += 1;
                    Ok(self.head.position)
                }
                Effect::Earlier(position) => Ok(position),
                Effect::Refused(refusal) => Err(refusal),
            });
            self.free(&incoming.extents)?;
        }
        if !ops.is_empty() {
            let row = rows::encode(&ops);
            self.head.retained.history_bytes += row.len() as u64;
            self.draft.put_bytes(ByPosition::History.key(self.head.position), row);
        }
        Ok(results)
    }

    /// Applies a client's write. If it keeps its value, it takes the extents out of `incoming`.
    fn apply_command(&mut self, command: Command, incoming: &mut Incoming) -> Result<Effect> {
        match command {
            Command::CreateBucket { bucket } => Ok(self.create_bucket(bucket, incoming.time_ms)),
            Command::DeleteBucket { bucket } => self.delete_bucket(bucket),
            Command::Put { key, attributes, condition } => {
                self.replace(key, &condition, Some((attributes, incoming)))
            }
            Command::Delete { key, condition } => self.replace(key, &condition, None),
            Command::Append { attributes, idempotency_key } => {
                self.append(attributes, idempotency_key, incoming)
            }
            Command::Trim { before } => {
                let before = before.min(self.head.position + 1);
                let trimmed = &mut self.head.retained.trimmed_before;
                *trimmed = before.max(*trimmed);
                Ok(Effect::New(Op::Trim { before }))
            }
        }
    }

    fn create_bucket(&mut self, bucket: String, time_ms: u64) -> Effect {
        if self.head.buckets.contains_key(&bucket) {
            return Effect::Refused(Refusal::BucketExists);
        }
        Arc::make_mut(&mut self.head.buckets).insert(bucket.clone(), time_ms);
        Effect::New(Op::CreateBucket { bucket })
    }

    fn delete_bucket(&mut self, bucket: String) -> Result<Effect> {
        if !self.head.buckets.contains_key(&bucket) {
            return Ok(Effect::Refused(Refusal::NoSuchBucket));
        }
        let first = rows::object(&bucket, "");
        if !self.draft.scan(&*self.index, &first, &rows::after_all(&first), 1)?.is_empty() {
            return Ok(Effect::Refused(Refusal::BucketNotEmpty));
        }
        Arc::make_mut(&mut self.head.buckets).remove(&bucket);
        Ok(Effect::New(Op::DeleteBucket { bucket }))
    }

    /// Gives a key a new value, or none.
    fn replace(
        &mut self,
        key: Key,
        condition: &Condition,
        new: Option<(Attributes, &mut Incoming)>,
    ) -> Result<Effect> {
        if !self.head.buckets.contains_key(&key.bucket) {
            return Ok(Effect::Refused(Refusal::NoSuchBucket));
        }
        let row = rows::object(&key.bucket, &key.key);
        let old: Option<Value> = self.draft.get(&row)?;
        if let Some(refusal) = refusal(condition, old.as_ref().map(|old| old.info.attributes.etag))
        {
            return Ok(Effect::Refused(refusal));
        }
        if let Some(old) = &old {
            self.free(&old.extents)?;
        }
        Ok(Effect::New(match new {
            Some((attributes, incoming)) => {
                let (size, etag) = self.keep(row, attributes, incoming);
                Op::Put { key, size, etag }
            }
            None => {
                if old.is_some() {
                    self.draft.remove(row);
                }
                Op::Delete { key }
            }
        }))
    }

    fn append(
        &mut self,
        attributes: Attributes,
        idempotency_key: Option<String>,
        incoming: &mut Incoming,
    ) -> Result<Effect> {
        let position = self.head.position + 1;
        if let Some(key) = idempotency_key {
            let row = rows::idempotency(&key);
            match self.draft.get::<(Position, Etag)>(&row)? {
                Some((first, etag)) if etag == attributes.etag => {
                    return Ok(Effect::Earlier(first));
                }
                Some(_) => return Ok(Effect::Refused(Refusal::IdempotencyMismatch)),
                None => self.draft.put(row, &(position, attributes.etag)),
            }
            self.draft.put(ByPosition::IdempotencyKeys.key(position), &key);
            self.head.retained.idempotency_keys += 1;
        }
        let (size, etag) = self.keep(ByPosition::Appends.key(position), attributes, incoming);
        Ok(Effect::New(Op::Append { size, etag }))
    }

    /// Swaps an extent for its copy, so that the old one is what `incoming` is left to free.
    fn relocate(
        &mut self,
        name: &Name,
        from: (PackId, u32),
        incoming: &mut Incoming,
    ) -> Result<Effect> {
        let row = rows::value(name);
        let is_original = |old: &Extent, copy: &Extent| {
            (old.pack, old.offset) == from && (old.len, old.checksum) == (copy.len, copy.checksum)
                || Flaw::MoveBlindly.is_planted()
        };
        if let (Some(mut value), [copy]) =
            (self.draft.get::<Value>(&row)?, &mut incoming.extents[..])
            && let Some(old) = value.extents.iter_mut().find(|old| is_original(old, copy))
        {
            std::mem::swap(old, copy);
            self.draft.put(row, &value);
            return Ok(Effect::Earlier(value.info.position));
        }
        Ok(Effect::Refused(Refusal::Gone))
    }

    /// Stores the value of the write that is about to get the next position.
    fn keep(
        &mut self,
        row: Vec<u8>,
        attributes: Attributes,
        incoming: &mut Incoming,
    ) -> (u64, Etag) {
        let extents = std::mem::take(&mut incoming.extents);
        let (size, etag) =
            (extents.iter().map(|extent| u64::from(extent.len)).sum(), attributes.etag);
        let position = self.head.position + 1;
        let info = Info { position, size, modified_ms: incoming.time_ms, attributes };
        self.draft.put(row, &Value { info, extents });
        (size, etag)
    }

    fn add_packs(&mut self, batch: &Batch) {
        let mut used = vec![0u32; batch.packs.len()];
        for slice in batch.writes.iter().flat_map(|write| &write.slices) {
            used[slice.part as usize] += slice.len;
        }
        for ((new, live_bytes), part) in batch.packs.iter().zip(used).zip(0..) {
            let set = &mut self.head.sets[usize::from(new.set.0)];
            set.last_serial += 1;
            let (serial, level) = (set.last_serial, new.cover.level);
            let pack = Pack { serial, len: new.len, checksum: new.checksum, level, live_bytes };
            self.head.live_bytes += u64::from(live_bytes);
            self.put_pack(new.set, PackId { batch: batch.id, part }, pack);
        }
    }

    /// Counts these extents as dead.
    pub(super) fn free(&mut self, extents: &[Extent]) -> Result<()> {
        for extent in extents {
            let pack = match self.packs.get(&(extent.set, extent.pack)) {
                Some(&changed) => changed,
                None => self.draft.get(&rows::pack(extent.set, extent.pack))?,
            };
            let Some(mut pack) = pack.filter(|pack| pack.live_bytes >= extent.len) else {
                return Err(IndexError::Invalid(format!("pack {} is miscounted", extent.pack)));
            };
            pack.live_bytes -= extent.len;
            self.head.live_bytes -= u64::from(extent.len);
            self.put_pack(extent.set, extent.pack, pack);
        }
        Ok(())
    }

    fn put_pack(&mut self, set: SetId, id: PackId, pack: Pack) {
        let live = (pack.live_bytes > 0).then_some(pack);
        match live {
            Some(pack) => self.draft.put(rows::pack(set, id), &pack),
            None => self.draft.remove(rows::pack(set, id)),
        }
        self.packs.insert((set, id), live);
    }
}

/// Why a write may not go ahead, given the tag of what its key holds.
fn refusal(condition: &Condition, held: Option<Etag>) -> Option<Refusal> {
    match (condition, held) {
        (Condition::Present | Condition::Matches(_), None) => Some(Refusal::NoSuchKey),
        (Condition::Absent, Some(_)) => Some(Refusal::ConditionFailed),
        (Condition::Matches(tags), Some(tag)) if !tags.contains(&tag) => {
            Some(Refusal::ConditionFailed)
        }
        _ => None,
    }
}
