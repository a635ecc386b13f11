//! A state machine of five servers with one open session, and short ways to feed it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use shardwright_api::{Attributes, Command, Condition, Etag, Key, Name, Position, Refusal, Step};
use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{BatchId, PackId, ServerId, SessionId, SetId};
use shardwright_core::model::index::{Change, Exported, Index, Result, Row, Staged, View};
use shardwright_core::model::record::{Action, Batch, Cover, NewPack, Record, Slice, Write};
use shardwright_core::model::rows::Extent;
use shardwright_core::model::session::{Outcome, Release};
use shardwright_core::model::set::SetView;
use shardwright_core::state::machine::{Machine, PackChanges, Payload};
use shardwright_core::state::read::State;
use shardwright_erasure::{Level, Shape};

pub const VALUE_BYTES: u32 = 100;

thread_local! {
    /// The bytes of the rows that this test's scans have yielded.
    pub static SCANNED_BYTES: Cell<usize> = const { Cell::new(0) };
}

#[derive(Clone, Default)]
struct Rows(BTreeMap<Vec<u8>, Bytes>);

impl View for Rows {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.0.get(key).cloned())
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_> {
        let rows = self.0.range(from.to_vec()..to.to_vec());
        let rows = rows.inspect(|(_, value)| SCANNED_BYTES.set(SCANNED_BYTES.get() + value.len()));
        Box::new(rows.map(|(key, value)| Ok((key.clone().into(), value.clone()))))
    }
}

#[derive(Default)]
struct Map(Mutex<Arc<Rows>>);

impl Index for Map {
    fn view(&self) -> Arc<dyn View> {
        self.0.lock().unwrap().clone()
    }

    fn write(&self, changes: Vec<Change>) {
        let mut rows = self.0.lock().unwrap();
        for (key, value) in changes {
            match value {
                Some(value) => Arc::make_mut(&mut rows).0.insert(key, value.into()),
                None => Arc::make_mut(&mut rows).0.remove(&key),
            };
        }
    }

    fn seal(&self) {}

    fn flush(&self) -> Result<bool> {
        Ok(true)
    }

    fn must_compact_first(&self) -> Result<bool> {
        Ok(false)
    }

    fn compact(&self) -> Result<bool> {
        Ok(false)
    }

    fn remove_replaced(&self) -> Result<()> {
        Ok(())
    }

    fn export(&self) -> Result<Arc<dyn Exported>> {
        unreachable!("the state machine never exports")
    }

    fn stage(&self) -> Arc<dyn Staged> {
        unreachable!("the state machine never stages")
    }

    fn discard_copies(&self) {}

    fn scrub(&self, _: u64) -> Result<()> {
        Ok(())
    }

    fn stored_bytes(&self) -> u64 {
        0
    }

    fn disk_bytes(&self) -> u64 {
        0
    }
}

pub struct Story {
    pub machine: Machine,
    pub state: State,
    pub changes: PackChanges,
    pub set: SetId,
    pub session: SessionId,
    sequence: u64,
}

impl Story {
    /// Entry 1 opens a session, and entry 2 creates the bucket `b` at position 1.
    pub fn new() -> Story {
        let mut machine = Machine::open(Arc::new(Map::default()), Shape::new(5).unwrap()).unwrap();
        let (state, changes) = machine.publish();
        let mut story = Story {
            machine,
            state,
            changes,
            set: SetId::FIRST,
            session: SessionId(1),
            sequence: 0,
        };
        story.apply(Record::OpenSession {
            set: SetId::FIRST,
            server: ServerId(0),
            nonce: 7,
            seen: 0,
        });
        assert_eq!(
            story.write([Command::CreateBucket { bucket: "b".into(), is_public: false }]),
            [Ok(1)]
        );
        story
    }

    pub fn apply(&mut self, record: Record) {
        let record = Record::decode(&record.encode()).unwrap();
        self.machine.apply(self.state.meta.applied + 1, 1, Payload::Record(record)).unwrap();
        (self.state, self.changes) = self.machine.publish();
    }

    /// The next batch, whose one pack all five servers have acknowledged at `level`.
    pub fn batch(&mut self, level: Level, commands: impl IntoIterator<Item = Command>) -> Batch {
        let mut len = 0;
        let mut write = |command: Command| {
            let has_value = matches!(command, Command::Put { .. } | Command::Append { .. })
                || matches!(&command, Command::Multipart { step, .. } if matches!(**step, Step::Part { .. }));
            let slice = Slice { number: 0, offset: len, len: VALUE_BYTES, checksum: 0 };
            len += VALUE_BYTES * u32::from(has_value);
            Write {
                action: Action::Client(command),
                slices: has_value.then_some(slice).into_iter().collect(),
            }
        };
        let writes = commands.into_iter().map(&mut write).collect();
        let cover = Cover { level, absent: Vec::new(), as_of: self.state.meta.applied };
        let pack = (len > 0).then_some(NewPack { len, checksum: 0, cover, is_volume: false });
        self.sequence += 1;
        let id = BatchId { session: self.session, sequence: self.sequence };
        Batch {
            id,
            set: self.set,
            release: Release::default(),
            time_ms: 9,
            packs: pack.into_iter().collect(),
            writes,
        }
    }

    /// Writes a value that lies in this many packs.
    pub fn write_large(&mut self, command: Command, packs: u32) {
        let mut batch = self.batch(1, [command]);
        let slice = batch.writes[0].slices[0];
        batch.packs = vec![batch.packs[0].clone(); packs as usize];
        batch.writes[0].slices = (0..packs).map(|number| Slice { number, ..slice }).collect();
        assert!(matches!(self.outcome(&batch), Some(Outcome::Applied(_))));
    }

    pub fn outcome(&mut self, batch: &Batch) -> Option<Outcome> {
        let record = Record::Batch(batch.clone());
        self.apply(record.clone());
        match record.effect(&self.state.meta)? {
            Effect::Decided(outcome) => Some(outcome),
            _ => None,
        }
    }

    pub fn write(
        &mut self,
        commands: impl IntoIterator<Item = Command>,
    ) -> Vec<std::result::Result<Position, Refusal>> {
        let batch = self.batch(1, commands);
        let Some(Outcome::Applied(results)) = self.outcome(&batch) else { panic!("not applied") };
        results.to_vec()
    }

    pub fn set_view(&self) -> SetView {
        self.state.meta.set_view(self.set).unwrap()
    }

    /// Every live extent and its value's name, in the order in which they were written.
    pub fn extents(&self) -> Vec<(Name, Extent)> {
        let (found, _) = self.state.search(&self.live_packs().into_iter().collect(), b"").unwrap();
        let mut found: Vec<_> = found.into_iter().map(|it| (it.name, it.extent)).collect();
        found.sort_by_key(|(_, extent)| (extent.pack, extent.offset));
        found
    }

    pub fn live_packs(&self) -> Vec<PackId> {
        self.state.packs(self.set).unwrap().into_iter().map(|(id, _)| id).collect()
    }
}

pub fn key(key: &str) -> Key {
    Key { bucket: "b".into(), key: key.into() }
}

fn tagged(tag: u8) -> Attributes {
    Attributes { etag: Etag::of([tag; 16]), headers: Vec::new() }
}

pub fn put_if(name: &str, tag: u8, condition: Condition) -> Command {
    Command::Put { key: key(name), attributes: tagged(tag), condition }
}

pub fn put(name: &str) -> Command {
    put_if(name, 0, Condition::Always)
}

pub fn delete(name: &str) -> Command {
    Command::Delete { key: key(name), condition: Condition::Always }
}

pub fn append(tag: u8, idempotency_key: Option<&str>) -> Command {
    Command::Append { attributes: tagged(tag), idempotency_key: idempotency_key.map(Into::into) }
}
