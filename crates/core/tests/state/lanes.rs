//! Whatever its lanes, its rounds and its restarts, a voter has the rows of one that applies an entry at a time.

use std::sync::Arc;
use std::thread;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use shardwright_api::{
    Author, BackupChange, BucketSetting, Change, Command, Condition, LifecycleRule, Lifetime, Line,
    LogRequest, Name, NotificationRule, Op, Position, Sent, Stamp, Time, Versioning, WriteId,
    Writer,
};
use shardwright_core::lanes::{Helpers, Lanes};
use shardwright_core::model::record::{Action, Batch, Expiry, Record, Slice};
use shardwright_core::model::retained::Caps;
use shardwright_core::model::schedule::{ExpiryRule, ExpiryTarget};
use shardwright_core::model::session::Release;
use shardwright_core::state::machine::{Committed, Machine};

use crate::backups;
use crate::index::MemoryIndex;
use crate::sets::change;
use crate::story::{Story, append, delete, key, put, put_if};
use crate::tokens::issue;
use crate::versions::delete_version;

/// The id of a restore's snapshot.
const RESTORES: u64 = (shardwright_api::RESTORE_SERIES as u64) << 32;

struct NewThreads;

impl Helpers for NewThreads {
    fn beside(&self, helpers: usize, help: &(dyn Fn() + Sync), own: &mut dyn FnMut()) {
        thread::scope(|scope| {
            (0..helpers).for_each(|_| drop(scope.spawn(help)));
            own();
        });
    }
}

/// There are few keys and ids, so that the writes of a round depend on each other.
fn command(rng: &mut StdRng, now_ms: u64, position: Position) -> Command {
    let number = rng.random_range(0..8u8);
    let name = number.to_string();
    let plain = match rng.random_range(0..200) {
        0..50 => delete(&name),
        50..70 => put_if(&name, 0, Condition::Present),
        70..90 => put_if(&name, 0, Condition::Absent),
        90..120 => {
            put_if(&name, 0, Condition::Unchanged(position.saturating_sub(rng.random_range(0..3))))
        }
        120 => append(0, Some(&name)),
        121 => Command::Trim { before: position.saturating_sub(number.into()) },
        122 => Command::CreateBucket { bucket: "c".into(), is_public: false },
        123 => Command::DeleteBucket { bucket: "c".into() },
        _ => put_if(&name, 0, Condition::Always),
    };
    let id = WriteId {
        token: rng.random_range(1..5),
        sent: Sent { ms: now_ms - rng.random_range(0..800_000), sender: 0, count: 0 },
        digest: rng.random_range(0..1000u128).to_le_bytes(),
        series: (number < 4).then_some([number; 16]),
    };
    plain.once(rng.random::<bool>().then_some(id))
}

const LIFETIME: Lifetime = Lifetime::Until(0);

pub fn record(story: &mut Story, rng: &mut StdRng, now_ms: u64) -> Record {
    let (position, extents) = (story.state.meta.position, story.extents());
    let batch = match rng.random_range(0..40) {
        0 => return Record::Trim(Caps { history_bytes: 500, idempotency_keys: 2 }),
        1 | 2 => return Record::decode(&story.log[story.log.len() - 2]).unwrap(),
        3 | 4 => {
            let held = |name: &str| story.state.value(&Name::Key(key(name))).unwrap();
            let keys =
                ["0", "3", "6"].map(|it| (it.into(), held(it).map_or(0, |it| it.info.position.0)));
            let (bucket, target) = ("b".into(), ExpiryTarget::Object);
            let rule = ExpiryRule { bucket, prefix: String::new(), target, lifetime: LIFETIME };
            let (keys, scanned) = (keys.into(), Vec::new());
            return Record::Expire(Expiry {
                nonce: now_ms,
                time_ms: now_ms,
                ordered: Some(Time::exactly(now_ms + 7)),
                rule,
                keys,
                scanned,
            });
        }
        5..9 if let Some((name, old)) = extents.last().cloned() => {
            let mut batch = story.batch(1, [put("")]);
            batch.writes[0].action = Action::Move { name, pack: old.pack, offset: old.offset };
            batch.writes[0].slices[0] =
                Slice { checksum: rng.random_range(0..2), ..batch.writes[0].slices[0] };
            batch
        }
        kind => {
            let commands = (0..1 + kind % 5).map(|_| command(rng, now_ms, position));
            story.batch(if kind == 9 { 3 } else { 1 }, commands)
        }
    };
    let release = Release { below: batch.id.sequence.saturating_sub(3), except: Vec::new() };
    Record::Batch(Batch { ordered: Some(Time::exactly(now_ms)), release, ..batch })
}

#[test]
fn every_row_is_the_same_with_any_lanes_rounds_and_restarts() {
    compare_lanes(20, record);
}

#[test]
fn so_are_the_rows_of_versions() {
    compare_lanes(20, |story, rng, now_ms| {
        let mut batch = match rng.random_range(0..40) {
            0 => story.batch(1, [delete("")]),
            1..10 => {
                let versions = story.list_versions("", 1000);
                let chosen = versions.choose_multiple(rng, 4);
                let batch = story
                    .batch(1, chosen.map(|(name, id)| delete_version(name, id.unwrap(), false)));
                return Record::Batch(Batch { ordered: Some(Time::exactly(now_ms)), ..batch });
            }
            _ => return record(story, rng, now_ms),
        };
        let state =
            if rng.random_ratio(1, 3) { Versioning::Suspended } else { Versioning::Enabled };
        let change =
            Change::Configure { bucket: "b".into(), setting: BucketSetting::Versioning(state) };
        batch.writes[0].action = Action::Change(Author::FoundingKey("operator".into()), change);
        Record::Batch(batch)
    });
}

#[test]
fn so_are_the_notices_and_each_line_keeps_its_own_through_trims() {
    compare_lanes(20, |story, rng, now_ms| {
        let rule = |(queue, event): (&str, &str)| NotificationRule {
            id: queue.into(),
            queue: queue.into(),
            events: vec![format!("s3:{event}:*")],
            prefix: Some(queue.into()),
            suffix: None,
        };
        let rules = [("0", "ObjectCreated"), ("1", "ObjectRemoved"), ("3", "LifecycleExpiration")]
            .map(rule);
        if story.state.meta.catalog.configs.get("b").unwrap().notifications.is_empty() {
            let (bucket, setting) = ("b".into(), BucketSetting::Notifications(rules.to_vec()));
            let (mut batch, author) =
                (story.batch(1, [delete("")]), Author::FoundingKey("operator".into()));
            batch.writes[0].action = Action::Change(author, Change::Configure { bucket, setting });
            return Record::Batch(batch);
        }
        let from = story.state.meta.retained.oldest();
        let lines = story.state.log(LogRequest { from, limit: 1000, appends_only: false });
        for Line { op, stamp, .. } in lines.unwrap().unwrap_or_default() {
            let Stamp { writer, notice, .. } = stamp.unwrap();
            let queue = match (&op, writer) {
                (Op::Put { .. }, _) => "0",
                (_, Writer::Expiry) => "3",
                _ => "1",
            };
            let expected = op.key().filter(|it| it.key == queue).map(|_| queue);
            assert_eq!(notice.as_ref().map(|it| &*it.queue), expected, "{op:?}");
        }
        record(story, rng, now_ms)
    });
}

pub fn compare_lanes(seeds: u64, record: fn(&mut Story, &mut StdRng, u64) -> Record) {
    let mut steps_in_lanes = 0;
    for seed in 0..seeds {
        let (mut story, mut rng) = (Story::new(), StdRng::seed_from_u64(seed));
        (0..3).for_each(|_| _ = issue(&mut story, 0, None));
        let rule = LifecycleRule { is_enabled: true, objects: Some(LIFETIME), ..<_>::default() };
        let setting = BucketSetting::Lifecycle(vec![rule]);
        change(&mut story, Change::Configure { bucket: "b".into(), setting }).unwrap();
        let (first, mut states, mut now_ms) = (story.log.len(), Vec::new(), 1 << 40);
        for number in 0..400 {
            now_ms += *[300, 300, 1500, 200_000].get(rng.random_range(0..40)).unwrap_or(&5);
            match number {
                300 => {
                    story.configure("b", BucketSetting::QuotaOfObjects(Some(4 + seed % 8))).unwrap()
                }
                350 => story
                    .configure("b", BucketSetting::QuotaOfBytes(Some(100 * (seed % 7))))
                    .unwrap(),
                200 => assert!(backups::change(
                    &mut story,
                    BackupChange::Take { id: 1, parent: None, after: Position(0) }
                )),
                250 => assert!(backups::change(
                    &mut story,
                    BackupChange::Release { id: 1, is_head: true }
                )),
                100 => assert!(backups::change(
                    &mut story,
                    BackupChange::Take { id: RESTORES, parent: None, after: Position(0) }
                )),
                130 => assert!(backups::change(
                    &mut story,
                    BackupChange::Release { id: RESTORES, is_head: false }
                )),
                _ => {
                    let record = record(&mut story, &mut rng, now_ms);
                    story.apply(record);
                }
            }
            states.push(story.state.clone());
        }

        let entry = |(data, index)| Committed { index, term: 1, data, membership: None };
        let log = Vec::from_iter(story.log.into_iter().zip(1..).map(entry));
        let (count, job_bytes) = (1 + seed as usize % 5, rng.random_range(0..60));
        let lanes = Lanes { count, job_bytes, helpers: Some(Arc::new(NewThreads)) };
        let index = Arc::new(MemoryIndex::with_lanes(lanes));
        let open =
            || Machine::open(index.clone(), story.state.meta.numbering.last().shape).unwrap();
        let (mut machine, mut applied) = (open(), 0);
        while applied < log.len() {
            let end = log.len().min(applied.max(first) + rng.random_range(1..40));
            machine.apply_round(&log[applied..end], |_| {}).unwrap();
            let is_same = machine.publish().0.all_rows() == states[end - first - 1].all_rows();
            assert!(is_same, "seed {seed}, entries {applied} to {end}");
            applied = end;
            if rng.random_ratio(1, 3) {
                steps_in_lanes += machine.steps_in_lanes();
                machine.checkpoint();
                machine = open();
            }
        }
    }
    assert!(steps_in_lanes > 5000, "only {steps_in_lanes} writes were decided in lanes");
}
