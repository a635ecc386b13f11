//! Versions and delete markers, against a model that keeps a plain list for each key.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use shardwright_api::{
    BucketSetting, Command, Condition, ListRequest, Name, Position, Refusal, VersionChange,
    VersionId, Versioning, VersionsRequest,
};
use shardwright_core::model::stored::Format;
use shardwright_core::recovery::snapshot::is_valid_row;

use crate::story::{Story, VALUE_BYTES, delete, key, put, put_if};

impl Story {
    pub fn with_versioning(versioning: Versioning) -> Story {
        let mut story = Story::new();
        story.set_versioning(versioning);
        story
    }

    pub fn set_versioning(&mut self, versioning: Versioning) {
        self.configure("b", BucketSetting::Versioning(versioning)).unwrap();
    }

    /// The ids of all versions, in the order of a listing.
    pub fn version_ids(&self) -> Vec<VersionId> {
        self.list_versions("", 2).into_iter().filter_map(|(_, id)| id).collect()
    }

    /// Keys with their ids, and common prefixes with none.
    pub fn list_versions(&self, delimiter: &str, limit: usize) -> Vec<(String, Option<VersionId>)> {
        let (mut all, mut next) = (Vec::new(), Some((String::new(), None)));
        while let Some((after, after_version)) = next {
            let (bucket, prefix, delimiter) = ("b".into(), String::new(), delimiter.into());
            let keys = ListRequest { bucket, prefix, delimiter, after, limit };
            let page =
                self.state.versions(&VersionsRequest { keys, after_version }).unwrap().unwrap();
            all.extend(page.versions.into_iter().map(|(key, info)| (key, Some(info.state().id))));
            all.extend(page.prefixes.into_iter().map(|prefix| (prefix, None)));
            next = page.next;
        }
        all
    }

    fn position_of(&self, name: &str, id: Option<VersionId>) -> Result<Position, Refusal> {
        self.state.value(&Name::of(key(name), id)).unwrap().map(|value| value.info.position)
    }
}

pub fn delete_version(name: &str, id: VersionId, may_bypass: bool) -> Command {
    let change = VersionChange::Delete { condition: Condition::Always, may_bypass };
    Command::Version { key: key(name), id: Some(id), change }
}

/// Each key's versions, newest first, with the position of each that is a value.
type Model = BTreeMap<&'static str, Vec<(VersionId, Option<Position>)>>;

fn compare(story: &Story, model: &Model, limit: usize) {
    let all =
        || model.iter().flat_map(|(&name, it)| it.iter().map(move |&(id, at)| (name, id, at)));
    let mut listed = Vec::from_iter(all().map(|(name, id, _)| (name.to_owned(), Some(id))));
    assert_eq!(story.list_versions("", limit), listed);
    listed.iter_mut().filter(|it| it.0.starts_with("a/")).for_each(|it| *it = ("a/".into(), None));
    listed.dedup();
    assert_eq!(story.list_versions("/", 1), listed);

    for (name, id, position) in all() {
        assert_eq!(story.position_of(name, Some(id)), position.ok_or(Refusal::DeleteMarker { id }));
        assert!(position.is_none_or(|at| story.state.value(&Name::Position(at)).unwrap().is_ok()));
    }
    let mut objects = 0;
    for (name, versions) in model {
        let current = versions.first().and_then(|it| it.1).inspect(|_| objects += 1);
        assert_eq!(story.position_of(name, None), current.ok_or(Refusal::NoSuchKey));
    }
    let (usage, size) = (&story.state.usage().unwrap()[0], u64::from(VALUE_BYTES));
    let bytes = all().filter(|it| it.2.is_some()).count() as u64 * size;
    assert_eq!((usage.objects, usage.versions), (objects, all().count() as u64 - objects));
    assert_eq!((usage.bytes, usage.version_bytes), (objects * size, bytes - objects * size));

    let mut found_bytes = 0;
    for pack in story.live_packs() {
        let live = story.state.live_extents(story.set, pack, &[]).unwrap();
        assert_eq!(live.missing_bytes, 0, "compaction would have to search the index");
        assert_eq!(story.state.in_place(&live.found).unwrap(), [true]);
        found_bytes += size;
    }
    assert_eq!((found_bytes, story.extents().len() as u64 * size), (bytes, bytes));
    assert!(story.state.all_rows().unwrap().iter().all(|(key, row)| is_valid_row(key, Some(row))));
}

#[test]
fn reads_listings_and_counts_agree_with_a_model_and_nothing_is_left_behind() {
    for seed in 0..20 {
        let (mut story, mut rng) = (Story::new(), StdRng::seed_from_u64(seed));
        let (mut model, mut state) = (Model::new(), Versioning::Off);
        for _ in 0..120 {
            let name = *["a", "a\0", "a\0\0b", "a/1", "a/2", "b"].choose(&mut rng).unwrap();
            let versions = model.entry(name).or_default();
            match rng.random_range(0..12) {
                0 => {
                    state = if state.is_enabled() {
                        Versioning::Suspended
                    } else {
                        Versioning::Enabled
                    };
                    story.set_versioning(state);
                }
                1..5 if let Some(&(id, _)) = versions.choose(&mut rng) => {
                    story.write([delete_version(name, id, false)])[0].unwrap();
                    versions.retain(|it| it.0 != id);
                }
                kind => {
                    let is_put = kind < 9;
                    let at =
                        story.write([if is_put { put(name) } else { delete(name) }])[0].unwrap();
                    let own = if is_put { VersionId::Value(at) } else { VersionId::Marker(at) };
                    let id = if state == Versioning::Enabled { own } else { VersionId::Null };
                    versions.retain(|it| it.0 != id);
                    if is_put || state != Versioning::Off {
                        versions.insert(0, (id, is_put.then_some(at)));
                    }
                }
            }
            compare(&story, &model, rng.random_range(1..5));
        }
        let delete_bucket = || [Command::DeleteBucket { bucket: "b".into() }];
        for (name, id) in story.list_versions("", 1000) {
            assert_eq!(story.write(delete_bucket()), [Err(Refusal::BucketNotEmpty)]);
            story.write([delete_version(&name, id.unwrap(), false)])[0].unwrap();
        }
        assert_eq!(story.rows_in(b"NOcop"), 0);
        story.write(delete_bucket())[0].unwrap();
    }
}

#[test]
fn compaction_finds_the_versions_that_a_table_of_contents_lists_by_their_key() {
    let mut story = Story::with_versioning(Versioning::Enabled);
    (0..3).for_each(|_| _ = story.write([put("j"), put("k"), put("k")]));
    let table =
        [("j", 0), ("k", 1), ("k", 2)].map(|(it, at)| (Name::Key(key(it)), at * VALUE_BYTES));
    for pack in story.live_packs() {
        let live = story.state.live_extents(story.set, pack, &table).unwrap();
        assert_eq!((live.found.len(), live.missing_bytes), (3, 0));
    }
}

#[test]
fn a_marker_counts_as_nothing_for_a_put_and_as_a_mismatch_for_a_delete() {
    let mut story = Story::with_versioning(Versioning::Enabled);
    story.write([put("k"), delete("k")]);
    let delete = Command::Delete { key: key("k"), condition: Condition::Present };
    let results = story.write([
        delete,
        put_if("k", 1, Condition::Present),
        put_if("k", 1, Condition::Absent),
    ]);
    assert_eq!(results, [Err(Refusal::ConditionFailed), Err(Refusal::NoSuchKey), Ok(Position(4))]);
}

/// Recovers with a tail that puts three versions and deletes the second. Returns their old ids.
fn recover_versions(level: Format) -> (Story, Position, [VersionId; 3]) {
    let mut story = Story::at(level);
    story.set_versioning(Versioning::Enabled);
    story.machine.doubt_further_entries();
    let ids = [(); 3].map(|()| VersionId::Value(story.write([put("k")])[0].unwrap()));
    story.write([delete_version("k", ids[1], false)])[0].unwrap();
    story.set_versioning(Versioning::Suspended);
    let recovery = story.recover();
    (story, recovery, ids)
}

#[test]
fn a_recovery_replays_each_version_of_its_tail_and_their_old_ids_still_hold() {
    // A recovery also raises an older state.
    for level in [Format::V11, Format::V12] {
        let (mut story, recovery, ids @ [first, ..]) = recover_versions(level);
        assert_eq!(story.state.meta.format, Format::BASE);
        assert_eq!(story.write([put_if("k", 1, Condition::Absent)]), [Err(Refusal::InDoubt)]);
        assert_eq!(story.position_of("k", Some(first)), Err(Refusal::InDoubt));

        story.settle(&[]);
        let found = ids.map(|id| story.position_of("k", Some(id)));
        assert_eq!(found, [Ok(recovery + 1), Err(Refusal::NoSuchVersion), Ok(recovery + 3)]);
        assert_eq!(story.version_ids(), [3, 1].map(|later| VersionId::Value(recovery + later)));
    }
}

#[test]
fn from_level_12_a_plain_write_follows_those_versions_and_their_old_ids_still_hold() {
    let (mut story, recovery, ids @ [first, ..]) = recover_versions(Format::V12);
    let writes = [put("k"), delete_version("k", first, false)];
    assert_eq!(story.write(writes), [Ok(recovery + 5), Ok(recovery + 6)]);

    story.settle(&[]);
    let (found, gone) = (ids.map(|id| story.position_of("k", Some(id))), Refusal::NoSuchVersion);
    assert_eq!(found, [Err(gone), Err(gone), Ok(recovery + 3)]);
    assert_eq!(story.version_ids(), [VersionId::Null, VersionId::Value(recovery + 3)]);
}

#[test]
fn a_bucket_that_a_tail_has_emptied_of_versions_and_deleted_stays_deleted() {
    let mut story = Story::with_versioning(Versioning::Enabled);
    story.write([put("k")]);
    story.machine.doubt_further_entries();
    story.write([put("k"), delete("k")]);
    story.write(story.version_ids().into_iter().map(|id| delete_version("k", id, false)));
    story.write([Command::DeleteBucket { bucket: "b".into() }])[0].unwrap();
    story.recover();
    assert_eq!((story.rows_in(b"NOcop"), story.state.usage().unwrap()), (0, vec![]));
}
