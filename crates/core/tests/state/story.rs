//! A state machine of five servers with one open session, and short ways to feed it.

use std::sync::Arc;

use bytes::Bytes;
use shardwright_api::{
    Attributes, Author, Change, Command, Condition, Etag, Key, Name, Position, Refusal, Step, Time,
};
use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{BatchId, PackId, ServerId, SessionId, SetId};
use shardwright_core::model::record::{Action, Batch, Cover, NewPack, Record, Slice, Write};
use shardwright_core::model::rows::Extent;
use shardwright_core::model::session::{Outcome, Release};
use shardwright_core::model::set::SetView;
use shardwright_core::model::stored::Format;
use shardwright_core::state::machine::{Machine, PackChanges, Payload};
use shardwright_core::state::read::State;
use shardwright_erasure::{Level, Shape};

use crate::index::MemoryIndex;

pub const VALUE_BYTES: u32 = 100;

pub struct Story {
    pub index: Arc<MemoryIndex>,
    pub machine: Machine,
    pub state: State,
    pub changes: PackChanges,
    /// The entries so far.
    pub log: Vec<Bytes>,
    pub set: SetId,
    pub session: SessionId,
    sequence: u64,
}

impl Story {
    pub fn new() -> Story {
        Story::at(crate::LEVEL)
    }

    /// Entry 1 opens a session. Entry 2 raises the level, and creates the bucket `b` at position 1.
    pub fn at(level: Format) -> Story {
        let index = Arc::new(MemoryIndex::default());
        let mut machine = Machine::open(index.clone(), Shape::new(5).unwrap()).unwrap();
        let (state, changes) = machine.publish();
        let mut story = Story {
            index,
            machine,
            state,
            changes,
            log: Vec::new(),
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
        let mut batch =
            story.batch(1, [Command::CreateBucket { bucket: "b".into(), is_public: false }]);
        if level > Format::V11 {
            batch.writes.insert(0, raise(level));
        }
        assert_eq!(story.positions(&batch).pop(), Some(Ok(Position(1))));
        assert_eq!(story.state.meta.format, level);
        story.machine.take_audit_events();
        story
    }

    pub fn apply(&mut self, record: Record) {
        self.log.push(record.encode().into());
        let record = Record::decode(&record.encode()).unwrap();
        self.machine
            .apply(
                self.state.meta.applied + 1,
                self.state.meta.term.max(1),
                Payload::Record(record),
            )
            .unwrap();
        (self.state, self.changes) = self.machine.publish();
    }

    /// The next batch, whose one pack all five servers have acknowledged at `level`.
    pub fn batch(&mut self, level: Level, commands: impl IntoIterator<Item = Command>) -> Batch {
        let mut len = 0;
        let mut write = |command: Command| {
            let has_value = matches!(command.plain(), Command::Put { .. } | Command::Append { .. })
                || matches!(&command, Command::Multipart { step, .. } if matches!(**step, Step::Part { .. }));
            let slice = Slice { number: 0, offset: len, len: VALUE_BYTES, checksum: 0, hash: None };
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
            ordered: None,
            digest: Default::default(),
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
    ) -> Vec<Result<Position, Refusal>> {
        let batch = self.batch(1, commands);
        self.positions(&batch)
    }

    pub fn positions(&mut self, batch: &Batch) -> Vec<Result<Position, Refusal>> {
        let results = self.outcome(batch).and_then(|it| it.results()).expect("it is applied");
        results.iter().map(|result| result.map(|it| it.position)).collect()
    }

    /// Applies one write that the leader has ordered at this time.
    pub fn write_dated(&mut self, time: Time, command: Command) -> Result<Position, Refusal> {
        let batch = Batch { ordered: Some(time), ..self.batch(1, [command]) };
        self.positions(&batch)[0]
    }

    /// Has the cluster take a write every ten seconds before this time, since a leap ages no write id.
    pub fn serve_until(&mut self, time_ms: u64) -> Time {
        for at_ms in (self.state.meta.passed_ms..time_ms).step_by(10_000).skip(1) {
            let mut batch = self.batch(1, [Command::DeleteBucket { bucket: "none".into() }]);
            (batch.ordered, batch.release.below) = (Some(Time::exactly(at_ms)), batch.id.sequence);
            self.outcome(&batch).unwrap();
        }
        Time::exactly(time_ms)
    }

    /// How many rows the tables with these letters have.
    pub fn rows_in(&self, tables: &[u8]) -> usize {
        self.state.all_rows().unwrap().iter().filter(|(key, _)| tables.contains(&key[0])).count()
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

pub fn raise(Format(level): Format) -> Write {
    let change = Change::Raise { level, ignores_down: false };
    let action = Action::Change(Author::FoundingKey("founder".into()), change);
    Write { action, slices: Vec::new() }
}

pub fn key(key: &str) -> Key {
    Key { bucket: "b".into(), key: key.into() }
}

fn tagged(tag: u8) -> Attributes {
    Attributes { etag: Etag::of([tag; 16]), headers: Vec::new(), ..Attributes::default() }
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
