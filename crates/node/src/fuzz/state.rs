//! Every voter applies every record, so one that could not be applied would stop them all permanently.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shardwright_api::{
    Attributes, Author, BucketSetting, Change, Command, Condition, Credential, Grant, Key, Layout,
    LifecycleRule, Lifetime, ListRequest, LogRequest, Name, ObjectPartsRequest, PartsRequest,
    Position, Right, Secret, Step, Terms, Time, TokenRecord, UploadsRequest,
};
use shardwright_core::model::ids::{BatchId, Owner, PackId, Place, ServerId, SessionId, SetId};
use shardwright_core::model::index::Index;
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::record::{
    Action, Batch, Cover, Expiry, NewPack, Record, Rejoin, ScannedRange, Slice, Write,
};
use shardwright_core::model::retained::Caps;
use shardwright_core::model::rows;
use shardwright_core::model::schedule::{ExpiryRule, ExpiryTarget};
use shardwright_core::model::session::Release;
use shardwright_core::model::set::Size;
use shardwright_core::model::stored::Format;
use shardwright_core::model::watermarks::Watermarks;
use shardwright_core::recovery::snapshot;
use shardwright_core::state::machine::{Machine, Payload};
use shardwright_core::state::read::State;
use shardwright_env::MemoryDisk;
use shardwright_erasure::Shape;
use shardwright_runtime::surroundings::{IndexDir, LsmDir};

use super::{assert_no_wild_allocation, mutate, scaled};

const BUCKET: &str = "b";
const VALUE_BYTES: u32 = 100;

fn key(number: u64) -> Key {
    Key { bucket: BUCKET.into(), key: format!("k/{number}") }
}

fn any_command(random: &mut StdRng, meta: &ClusterMeta) -> Command {
    let key = key(random.random_range(0..4));
    let attributes = Attributes::default();
    let condition = [
        Condition::Always,
        Condition::Absent,
        Condition::Matches(vec![attributes.etag]),
        Condition::Differs(vec![attributes.etag]),
        Condition::MatchesFields(Box::default()),
        Condition::Leased(1),
    ];
    let condition = condition[random.random_range(0..condition.len())].clone();
    match random.random_range(0..16) {
        0 => Command::CreateBucket { bucket: BUCKET.into(), is_public: random.random() },
        1 => Command::DeleteBucket { bucket: BUCKET.into() },
        2 => Command::Delete { key, condition },
        3 => Command::Trim { before: Position(meta.position.0 / 2) },
        4 | 5 => Command::Append {
            attributes,
            idempotency_key: random.random_bool(0.5).then_some(key.key),
        },
        10.. => any_step(random, meta, condition),
        _ => Command::Put { key, attributes, condition },
    }
}

fn any_step(random: &mut StdRng, meta: &ClusterMeta, condition: Condition) -> Command {
    let upload = meta.last_upload.saturating_sub(random.random_range(0..2));
    let number = random.random_range(1..4);
    let attributes = Attributes::default();
    let step = match random.random_range(0..12) {
        0 | 1 => Step::Begin { headers: Vec::new() },
        2 => Step::Abort { upload },
        3..6 => {
            let layout = Layout::new(upload, (1..=number).map(|at| (at, VALUE_BYTES.into())));
            Step::Complete { layout, replaced: random.random_range(0..2), attributes, condition }
        }
        _ => Step::Part { upload, number, attributes },
    };
    Command::Multipart { key: key(0), step: Box::new(step) }
}

fn any_author(random: &mut StdRng) -> Author {
    match random.random_range(0..4) {
        0 => Author::FoundingKey("0".into()),
        id => Author::Key { id: id.to_string(), created_ms: 0 },
    }
}

fn any_key_change(random: &mut StdRng) -> Change {
    let id = random.random_range(0..4).to_string();
    if random.random() {
        return Change::Revoke { id, founder: "0".into() };
    }
    let grant = Grant::everywhere(if random.random() { Right::Admin } else { Right::Read });
    let secret = Secret(id.clone());
    match random.random_range(0..4) {
        0 => return Change::RevokeToken(random.random_range(0..9)),
        1 => {
            let (created_ms, expires_ms) = (random.random_range(0..9), random.random_range(0..9));
            let terms = Terms { grant, class: None, expires_ms: Some(expires_ms) };
            let token = TokenRecord { label: String::new(), created_ms, issuer: id, terms };
            return Change::IssueToken { token: Box::new(token), signing_key: secret };
        }
        _ => {}
    }
    Change::Issue(Arc::new(Credential {
        id,
        label: String::new(),
        created_ms: 0,
        issuer: None,
        grant,
        class: None,
        secret,
    }))
}

fn any_batch(random: &mut StdRng, meta: &ClusterMeta, set: SetId, session: SessionId) -> Batch {
    let ordered = random.random::<bool>().then(|| Time::exactly(random.random()));
    let mut write = |number| {
        let slice = Slice {
            number: 0,
            offset: number * VALUE_BYTES,
            len: VALUE_BYTES,
            checksum: 0,
            hash: None,
        };
        let action = if random.random_ratio(1, 5) {
            let batch = BatchId {
                session,
                sequence: meta.applied.saturating_sub(random.random_range(0..9)),
            };
            let name = match random.random_range(0..6) {
                number @ 0..4 => Name::Key(key(number)),
                _ => Name::Part { upload: meta.last_upload, number: 1 },
            };
            Action::Move { name, pack: PackId { batch, number: 0 }, offset: slice.offset }
        } else if random.random_ratio(1, 20) {
            let (objects, uploads) = (Some(Lifetime::Seconds(1)), Some(Lifetime::Days(1)));
            let rule = LifecycleRule { is_enabled: true, objects, uploads, ..Default::default() };
            let setting = BucketSetting::Lifecycle(vec![rule]);
            Action::Change(any_author(random), Change::Configure { bucket: BUCKET.into(), setting })
        } else if random.random_ratio(1, 40) {
            Action::Change(
                any_author(random),
                if random.random() { Change::Drain { set: 1 } } else { Change::Keep { set: 1 } },
            )
        } else if random.random_ratio(1, 20) {
            Action::Change(any_author(random), any_key_change(random))
        } else {
            Action::Client(any_command(random, meta))
        };
        Write { action, slices: vec![slice] }
    };
    let cover = Cover { level: 1, absent: vec![Place(2)], as_of: meta.applied };
    Batch {
        id: BatchId { session, sequence: meta.applied },
        set,
        release: Release { below: meta.applied, except: vec![meta.applied - 1] },
        time_ms: 0,
        ordered,
        digest: Default::default(),
        packs: vec![NewPack { len: 3 * VALUE_BYTES, checksum: 0, cover, is_volume: false }],
        writes: vec![write(0), write(1), write(2)],
    }
}

/// It names each key with every recent number, so that some are right.
fn any_expiry(random: &mut StdRng, meta: &ClusterMeta) -> Expiry {
    let (target, last) = match random.random() {
        true => (ExpiryTarget::Object, meta.position.0),
        false => (ExpiryTarget::Upload, meta.last_upload),
    };
    let keys = (0..16).map(|n| (key(n % 4).key, last.saturating_sub(n / 4))).collect();
    let rule = ExpiryRule::all(&meta.catalog).find(|rule| rule.target == target);
    let bucket = BUCKET.into();
    let lifetime = Lifetime::Days(1);
    let rule = rule.unwrap_or(ExpiryRule { bucket, prefix: String::new(), target, lifetime });
    let mut place = || vec![0; random.random_range(0..4)];
    let range = |due_ms| ScannedRange { start: place(), stop: Some(place()), due_ms };
    let scanned = (0..4).map(range).collect();
    Expiry { nonce: meta.applied, time_ms: 1 << 40, ordered: None, rule, keys, scanned }
}

/// A record that makes sense in this state.
fn any_record(random: &mut StdRng, meta: &ClusterMeta) -> Record {
    let server = ServerId(random.random_range(0..7));
    let nonce = random.random();
    let own = meta.numbering.set_of(server);
    let set = SetId(u16::from(random.random_ratio(1, 4)));
    let (Some(member), Some(state)) = (meta.member(server), meta.sets.get(&set)) else {
        return Record::AddSet(SetId(1));
    };
    let Some((session, _)) = state.session_of(server) else {
        let set = if meta.sets[&own].session_of(server).is_some() { set } else { own };
        return Record::OpenSession { set, server, nonce, seen: meta.applied };
    };
    let incarnation = member.incarnation;
    let through = meta.sets[&own].last_serial;
    match random.random_range(0..20) {
        19 if nonce % 5 == 0 => match meta.losses.overruled.get(&server) {
            Some(&at) => Record::Reconcile(server, at),
            None => Record::Overrule(vec![server]),
        },
        19 if nonce % 2 == 0 => Record::Label(server, incarnation, nonce >> (nonce % 64)),
        19 => Record::Retract { server, incarnation, seen: meta.applied },
        18 => Record::Expire(any_expiry(random, meta)),
        0 => Record::CloseSession(set, session),
        1 => Record::Release(set, session, Release { below: meta.applied, except: vec![1, 2] }),
        8 => Record::RemoveSet(set),
        9 if nonce % 4 == 1 => Record::Locate(server, incarnation, nonce.to_string(), nonce % 3),
        9 if nonce % 2 == 0 => Record::Announce(server, incarnation, nonce.to_string(), nonce % 3),
        9 => Record::SetAddress(server, incarnation, nonce.to_string(), nonce % 3),
        2 => Record::Rejoin(Rejoin { server, nonce, replaces: incarnation }),
        3 | 4 => Record::Trim(Caps { history_bytes: 1000, idempotency_keys: 2 }),
        5..8 => Record::Watermarks(
            server,
            incarnation,
            Watermarks::summarize(through, &[(through, Some(0))]),
        ),
        _ => Record::Batch(any_batch(random, meta, set, session)),
    }
}

/// Applies records of which about half are mutated. Returns the state, the records, and how many
/// of the mutated ones decoded.
fn live_through(random: &mut StdRng, index: &Arc<dyn Index>) -> (State, Vec<Record>, u64) {
    let mut machine = Machine::open(index.clone(), Shape::new(5).unwrap()).unwrap();
    let (mut state, _) = machine.publish();
    let mut records = Vec::new();
    let mut mutants = 0;
    // About half of the runs reach the current level, at any point.
    let raised_at = random.random_range(0..400);
    for turn in 0..400 {
        let sound = match turn == raised_at {
            true => Record::Found(Format::CURRENT).encode(),
            false => any_record(random, &state.meta).encode(),
        };
        let bytes = if random.random() { mutate(random, &sound) } else { sound.clone() };
        let Some(record) = Record::decode(&bytes) else { continue };
        // A later release's level is meant to stop this one.
        if matches!(record, Record::Found(level) if level > Format::CURRENT) {
            continue;
        }
        mutants += u64::from(bytes != sound);
        let applied = machine.apply(state.meta.applied + 1, 1, Payload::Record(record.clone()));
        applied.unwrap_or_else(|error| panic!("{error}, after {record:?}"));
        (state, _) = machine.publish();
        records.push(record);
    }
    machine.checkpoint();
    (state, records, mutants)
}

/// Reads every table, and says whether all were sound.
fn read_all(state: &State) -> bool {
    let (bucket, delimiter) = (BUCKET.into(), "3".into());
    let list = ListRequest { bucket, delimiter, limit: 10, ..ListRequest::default() };
    let positions = (0..40).map(|back| Name::Position(state.meta.position.saturating_sub(back)));
    let names = (0..4).map(|number| Name::Key(key(number))).chain(positions);
    let log =
        |appends_only| LogRequest { from: state.meta.retained.oldest(), limit: 1000, appends_only };
    let mut sound = vec![state.list(&list).is_ok(), state.packs(SetId(0)).is_ok()];
    sound.extend([true, false].map(|appends_only| state.log(log(appends_only)).is_ok()));
    sound.extend(names.map(|name| state.value(&name).is_ok()));
    let parts = PartsRequest { key: key(0), upload: state.meta.last_upload, after: 0, limit: 2 };
    sound.extend([
        state.parts(&parts).is_ok(),
        state.tokens_after(0).is_ok(),
        state
            .object_parts(&ObjectPartsRequest { key: key(0), after: 0, limit: 9, version: None })
            .is_ok(),
        state.uploads(&UploadsRequest { keys: list, after_upload: None }).is_ok(),
    ]);
    !sound.contains(&false)
}

fn empty_index() -> Arc<dyn Index> {
    let owner = Owner { cluster: 1, server: ServerId(0) };
    LsmDir::new(MemoryDisk::new(0).shared(), owner).create().unwrap()
}

#[test]
fn any_record_that_decodes_can_be_applied_and_leaves_a_sound_state() {
    let mut mutants = 0;
    for seed in 0..scaled(500) {
        let index = empty_index();
        let (state, _, decoded) = live_through(&mut StdRng::seed_from_u64(seed), &index);
        mutants += decoded;
        assert!(read_all(&state), "seed {seed}");
        for id in (0..3).map(SetId) {
            let packs = state.packs(id).unwrap();
            assert!(packs.iter().all(|(_, pack)| pack.live_bytes <= pack.len), "seed {seed}");
            let ids = packs.iter().map(|&(id, _)| id).collect();
            let (found, None) = state.search(&ids, b"").unwrap() else { panic!("it is one page") };
            for (id, pack) in &packs {
                let lens = found.iter().filter(|is| is.extent.pack == *id).map(|is| is.extent.len);
                assert_eq!(lens.sum::<u32>(), pack.live_bytes, "seed {seed}, pack {id}");
            }
            let live_bytes = packs.iter().map(|(_, pack)| u64::from(pack.live_bytes)).sum();
            let size = state.meta.sizes().get(&id).copied().unwrap_or_default();
            assert_eq!(size, Size { packs: packs.len() as u64, live_bytes }, "seed {seed}");
        }
        assert_eq!(ClusterMeta::decode(&state.meta.encode()).unwrap(), *state.meta);
        assert!(is_accepted(&state, &state.all_rows().unwrap()), "seed {seed}");
    }
    println!("{mutants} mutated records were applied");
    assert!(mutants > 10_000, "only {mutants} mutated records decoded");
    assert_no_wild_allocation();
}

#[test]
fn the_state_does_not_depend_on_where_rounds_end_or_voters_restart() {
    for seed in 0..scaled(100) {
        let [index, other] = [empty_index(), empty_index()];
        let mut random = StdRng::seed_from_u64(seed);
        let (state, records, _) = live_through(&mut random, &index);
        let open =
            || Machine::open(other.clone(), state.meta.numbering.shape(SetId::FIRST)).unwrap();
        let mut machine = open();
        for (record, entry) in records.into_iter().zip(1..) {
            machine.apply(entry, 1, Payload::Record(record)).unwrap();
            match random.random_range(0..60) {
                0 => {
                    machine.checkpoint();
                    machine = open();
                }
                1 | 2 => drop(machine.publish()),
                _ => {}
            }
        }
        let rows = |state: &State| state.all_rows().unwrap();
        assert!(rows(&state) == rows(&machine.publish().0), "seed {seed}");
    }
}

#[test]
fn a_mutated_row_is_read_or_called_damaged() {
    let mut damaged = 0;
    for seed in 0..scaled(50) {
        let index = empty_index();
        let mut random = StdRng::seed_from_u64(seed);
        let (state, ..) = live_through(&mut random, &index);
        let rows = state.all_rows().unwrap();
        for _ in 0..200 {
            let (key, sound) = &rows[random.random_range(0..rows.len())];
            index.write(vec![(key.to_vec(), Some(mutate(&mut random, sound)))]);
            let machine = Machine::open(index.clone(), state.meta.numbering.shape(SetId::FIRST));
            damaged += u64::from(!machine.is_ok_and(|mut machine| read_all(&machine.publish().0)));
            index.write(vec![(key.to_vec(), Some(sound.to_vec()))]);
        }
    }
    assert!(damaged > 1000, "only {damaged} mutated rows were noticed");
    assert_no_wild_allocation();
}

/// Whether a voter would take a table of these rows for a snapshot of `state`.
fn is_accepted(state: &State, table: &[shardwright_core::model::index::Row]) -> bool {
    let meta = table.iter().find(|(key, _)| key == rows::META).map(|(_, row)| &row[..]);
    table.is_sorted_by(|a, b| a.0 < b.0)
        && table.iter().all(|(key, row)| snapshot::is_valid_row(key, Some(row)))
        && snapshot::check_meta(state.meta.voters(), state.meta.applied, meta).is_ok()
}

/// A snapshot is checked only for its form, so its rows may still contradict each other.
#[test]
fn records_that_follow_a_mutated_snapshot_are_applied_or_give_an_error() {
    let (mut accepted, mut errors) = (0, 0);
    for seed in 0..scaled(50) {
        let mut random = StdRng::seed_from_u64(seed);
        let (state, ..) = live_through(&mut random, &empty_index());
        let sound = state.all_rows().unwrap();
        for _ in 0..200 {
            let mut rows = sound.clone();
            let head = rows.iter().position(|(key, _)| key == rows::META).unwrap();
            let head_or_any = [head, random.random_range(0..rows.len())];
            let (key, value) = &mut rows[head_or_any[random.random_range(0..2)]];
            let part = if random.random_ratio(1, 5) { key } else { value };
            *part = mutate(&mut random, part).into();
            if !is_accepted(&state, &rows) {
                continue;
            }
            accepted += 1;
            let index = empty_index();
            index
                .write(rows.into_iter().map(|(key, row)| (key.into(), Some(row.into()))).collect());
            let mut machine =
                Machine::open(index, state.meta.numbering.shape(SetId::FIRST)).unwrap();
            for _ in 0..40 {
                let meta = machine.publish().0.meta;
                let record = Payload::Record(any_record(&mut random, &meta));
                if machine.apply(meta.applied + 1, meta.term, record).is_err() {
                    errors += 1;
                    break;
                }
            }
            read_all(&machine.publish().0);
        }
    }
    println!("{accepted} mutated snapshots were accepted, and {errors} led to an error");
    assert!(accepted > 1000 && errors > 0, "the mutations reach too little");
}
