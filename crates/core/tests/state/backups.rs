//! Backups' snapshots, and the running hash.

use shardwright_api::{
    Author, BackupAnswer, BackupChange, BackupQuery, Change, Command, Grantee, Item, Name, Point,
    Position, Step, Tags, VersionChange,
};
use shardwright_core::model::record::{Action, Record};
use shardwright_core::model::retained::Caps;
use shardwright_core::model::rows::Hash;
use shardwright_core::model::session::Outcome;
use shardwright_core::model::stored::Format;
use shardwright_core::recovery::snapshot::is_valid_row;

use crate::story::{Story, VALUE_BYTES, append, delete, key, put};

const ROOMY: Caps = Caps { history_bytes: u64::MAX, idempotency_keys: u64::MAX };

pub fn change(story: &mut Story, change: BackupChange) -> bool {
    let mut batch = story.batch(1, [delete("unused")]);
    let change = Change::Backup { change: Box::new(change), founder: "f".into() };
    batch.writes[0].action = Action::Change(Author::FoundingKey("f".into()), change);
    matches!(story.outcome(&batch), Some(Outcome::Applied(results)) if results[0].is_ok())
}

fn take(story: &mut Story, id: u64, parent: Option<Point>) -> Point {
    let after = parent.unwrap_or_default().position;
    assert!(change(story, BackupChange::Take { id, parent, after }));
    story.state.meta.backups.point.unwrap()
}

fn release(story: &mut Story, id: u64) {
    assert!(change(story, BackupChange::Release { id, is_head: true }));
}

/// How many values count as live, once all that can be freed has been.
fn live_values(story: &mut Story) -> u64 {
    while story.state.meta.retained.needs_trim(ROOMY) {
        story.apply(Record::Trim(ROOMY));
    }
    story.state.meta.live_bytes() / u64::from(VALUE_BYTES)
}

#[test]
fn a_dead_value_is_kept_only_while_a_snapshot_that_has_it_is_renewed() {
    let mut story = Story::new();
    story.write([put("old"), put("older")]);
    let first = take(&mut story, 1, None);
    story.write([put("old"), put("brief"), delete("brief")]);
    assert_eq!(live_values(&mut story), 3);
    let parent = Some(Point { digest: Default::default(), ..first });
    assert!(!change(&mut story, BackupChange::Take { id: 2, parent, after: first.position }));
    take(&mut story, 2, Some(first));
    release(&mut story, 1);
    // The second snapshot needs only what was written since the first.
    story.write([delete("old"), delete("older")]);
    assert_eq!(live_values(&mut story), 1);

    let abandon = |story: &Story| Record::Abandon(2, story.state.meta.backups.holds[0].renewed_at);
    let early = abandon(&story);
    assert!(change(&mut story, BackupChange::Renew(2)));
    story.apply(early);
    assert_eq!(live_values(&mut story), 1);
    story.apply(abandon(&story));
    assert_eq!(live_values(&mut story), 0);
    assert!(!change(&mut story, BackupChange::Renew(2)));
}

#[test]
fn a_listing_has_the_values_that_die_between_its_pages() {
    let mut story = Story::new();
    let names = Vec::from_iter((0..1500).map(|number| number.to_string()));
    story.write(names.iter().map(|name| put(name)));
    take(&mut story, 1, None);
    let (mut positions, mut next) = (std::collections::BTreeSet::new(), Some(Vec::new()));
    while let Some(from) = next {
        let page = story.state.answer_backup(&BackupQuery::Values { id: 1, from });
        let Ok(Ok(BackupAnswer::Items(items, from))) = page else { panic!("{page:?}") };
        for item in items {
            let Item::Value(version) = item else { panic!("{item:?}") };
            positions.insert(version.position.0);
        }
        story.write(names.iter().map(|name| put(name)));
        next = from;
    }
    assert!(positions.into_iter().eq(2..1502));
}

#[test]
fn compaction_finds_kept_values_under_the_names_that_their_pack_has_for_them() {
    let mut story = Story::new();
    story.write([put("key"), append(1, None)]);
    take(&mut story, 1, None);
    story.write([delete("key"), Command::Trim { before: Position::MAX }]);
    assert_eq!(live_values(&mut story), 2);
    let table = [(Name::Key(key("key")), 0)];
    let live = story.state.live_extents(story.set, story.live_packs()[0], &table).unwrap();
    assert_eq!((live.found.len(), live.missing_bytes), (2, 0));
    assert_eq!(story.state.in_place(&live.found).unwrap(), [true; 2]);
}

#[test]
fn histories_that_differ_only_in_a_values_hash_never_meet_again() {
    let after = |bytes: &[u8]| {
        let mut story = Story::new();
        take(&mut story, 1, None);
        let mut batch = story.batch(1, [put("key")]);
        batch.writes[0].slices[0].hash = Some(Hash::of(bytes));
        story.outcome(&batch);
        story.write([delete("key")]);
        story.state.meta.backups.point.unwrap()
    };
    assert_eq!(after(b"one"), after(b"one"));
    assert_ne!(after(b"one"), after(b"other"));
}

#[test]
fn points_are_trimmed_with_history_but_each_backups_last_head_is_remembered() {
    let mut story = Story::new();
    story.write([put("key")]);
    assert_eq!(story.rows_in(b"B"), 0, "a cluster without backups keeps no points");
    let nightly = take(&mut story, 0, None);
    release(&mut story, 0);
    let mut frequent = None;
    for id in 1..1200 {
        story.write([put("key")]);
        frequent = Some(take(&mut story, id, frequent));
        release(&mut story, id);
    }
    story.write([Command::Trim { before: Position::MAX }]);
    assert_eq!((live_values(&mut story), story.rows_in(b"B")), (1, 1025));
    let landmarks = story.state.meta.backups.landmarks.iter().map(|it| it.point);
    assert_eq!(Vec::from_iter(landmarks), [nightly, frequent.unwrap()]);
}

#[test]
fn a_restore_skips_only_unused_positions_and_not_too_far() {
    let mut story = Story::new();
    let mut skip = |from, to| {
        let head = Point { position: Position(to), ..Point::default() };
        change(&mut story, BackupChange::Begin { head, skip_from: Some(Position(from)) })
    };
    assert_eq!([skip(1, 9), skip(3, 9), skip(2, 0), skip(2, u64::MAX)], [false; 4]);
    assert_eq!([skip(2, 9), skip(2, 9)], [true; 2]);
    assert_eq!(story.write([put("key")]), [Ok(Position(10))]);
    assert_eq!((live_values(&mut story), story.rows_in(b"h")), (1, 1));
}

#[test]
fn from_level_14_a_restore_that_has_begun_may_skip_past_its_head() {
    for level in [Format::V13, Format::V14] {
        let mut story = Story::at(level);
        let skip = |story: &mut Story, from, to| {
            change(story, BackupChange::Skip(Position(from)..Position(to)))
        };
        assert!(!skip(&mut story, 2, 900));
        assert!(change(&mut story, BackupChange::Begin { head: <_>::default(), skip_from: None }));
        let tries = [(1, 900), (2, 1), (2, u64::MAX), (2, 900), (2, 900)];
        let skips = level == Format::V14;
        let taken = tries.map(|(from, to)| skip(&mut story, from, to));
        assert_eq!(taken, [false, false, false, skips, skips]);
        assert_eq!(story.write([put("key")]), [Ok(Position(if skips { 900 } else { 2 }))]);
    }
}

#[test]
fn the_rows_of_an_open_restore_may_be_in_a_snapshot() {
    let mut story = Story::new();
    story.apply(Record::Found(Format::V12));
    let head = take(&mut story, 1, None);
    assert!(change(&mut story, BackupChange::Open { id: 7, after: None }));
    assert!(change(&mut story, BackupChange::Begin { head, skip_from: None }));
    let begin = Command::Multipart { key: key("k"), step: Step::Begin { headers: vec![] }.into() };
    story.write([put("k"), begin].map(|it| it.by(Some(Grantee::Restore("f".into(), 7)))));
    let (bucket, identity) = (key("k").bucket, Some(head.digest));
    assert!(change(&mut story, BackupChange::Mark { bucket, identity, is_half_configured: true }));
    let rows = story.state.all_rows().unwrap();
    for table in [b"Ba", b"Bo", b"Br", b"Bu"] {
        let (key, row) = rows.iter().find(|row| row.0.starts_with(table)).unwrap();
        assert!(is_valid_row(key, Some(row)));
    }
}

#[test]
fn each_snapshot_has_the_tags_of_its_own_position_and_leaves_no_row_behind() {
    let mut story = Story::new();
    story.apply(Record::Found(Format::V12));
    story.write([put("key")]);
    let tags = |take: u64| Tags::from([("take".into(), take.to_string())]);
    let tag = |take| Command::Version {
        key: key("key"),
        id: None,
        change: VersionChange::Tag(tags(take)),
    };
    for id in 1..=3 {
        story.write([tag(0), tag(id)]);
        take(&mut story, id, None);
    }
    story.write([tag(0), delete("key")]);
    for id in [2, 1, 3] {
        let query = BackupQuery::Tagged { id, from: Vec::new(), only_writes: false };
        let page = story.state.answer_backup(&query);
        let Ok(Ok(BackupAnswer::Tagged(_, mut listed, None))) = page else { panic!("{page:?}") };
        listed.dedup();
        assert_eq!(listed, [(Position(2), tags(id))]);
        let rows = story.state.all_rows().unwrap();
        assert!(rows.iter().all(|(key, row)| is_valid_row(key, Some(row))));
        release(&mut story, id);
        assert_eq!(live_values(&mut story), u64::from(id != 3));
    }
    assert!(story.state.all_rows().unwrap().iter().all(|(key, _)| !key.starts_with(b"Bf")));
}

#[test]
fn a_series_keeps_its_last_few_landmarks_and_takes_none_from_another() {
    let mut story = Story::new();
    story.apply(Record::Found(Format::V12));
    let [nightly, frequent] = [1, 2].map(|series: u64| series << 32);
    let mut parent = None;
    for id in [nightly, frequent] {
        parent = Some(take(&mut story, id, None));
        release(&mut story, id);
    }
    take(&mut story, frequent + 1, parent);
    for number in 2..300 {
        if number == 298 {
            release(&mut story, frequent + 1);
        }
        story.write([put("key")]);
        parent = Some(take(&mut story, frequent + number, parent));
        release(&mut story, frequent + number);
    }
    let ids = Vec::from_iter(story.state.meta.backups.landmarks.iter().map(|it| it.id));
    assert_eq!(ids, [nightly, frequent + 297, frequent + 1, frequent + 298, frequent + 299]);
}
