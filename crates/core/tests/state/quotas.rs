//! What a bucket's quota counts, and what it refuses.

use std::sync::Arc;

use shardwright_api::BucketSetting::{self, QuotaOfBytes, QuotaOfObjects};
use shardwright_api::{Author, Command, Condition, Grant, Refusal, Right, Step, Time, Versioning};
use shardwright_core::lanes::Lanes;
use shardwright_core::model::record::{Action, Batch, Record};
use shardwright_core::model::stored::Format;
use shardwright_core::state::machine::{Committed, Machine, Payload};

use crate::index::MemoryIndex;
use crate::keyring::issue;
use crate::sets::{act, change};
use crate::story::{Story, delete, put, put_if};
use crate::uploads::{begin, complete, part, step};

fn limited(setting: BucketSetting) -> Story {
    let mut story = Story::new();
    story.configure("b", setting).unwrap();
    story
}

/// Whether each of these writes is taken. One that is not must have been refused for the quota.
fn taken<const N: usize>(story: &mut Story, commands: [Command; N]) -> Vec<bool> {
    let results = story.write(commands).into_iter();
    results.map(|it| it.map_err(|why| assert_eq!(why, Refusal::QuotaExceeded)).is_ok()).collect()
}

fn uploads(story: &Story) -> (u64, u64) {
    let usage = story.state.usage_of("b").unwrap().unwrap();
    (usage.uploads, usage.upload_bytes)
}

#[test]
fn a_full_bucket_refuses_only_what_would_make_it_grow() {
    for setting in [QuotaOfBytes(Some(299)), QuotaOfObjects(Some(2))] {
        let story = &mut limited(setting);
        assert_eq!(
            taken(story, [put("a"), put("b"), put("c"), put("a")]),
            [true, true, false, true]
        );
        assert_eq!((story.objects(), story.state.meta.position.0), (2, 4));
        assert_eq!(story.write([put_if("c", 0, Condition::Present)]), [Err(Refusal::NoSuchKey)]);
        assert_eq!(taken(story, [delete("a"), put("c"), put("a")]), [true, true, false]);

        story.configure("b", QuotaOfObjects(Some(0))).unwrap();
        assert_eq!(taken(story, [put("b"), delete("b"), put("b")]), [true, true, false]);
    }
}

#[test]
fn unfinished_uploads_count_until_they_end_and_can_always_be_completed() {
    let story = &mut limited(QuotaOfBytes(Some(300)));
    story.configure("b", QuotaOfObjects(Some(2))).unwrap();
    assert_eq!(
        taken(story, [begin("k"), begin("k"), begin("k"), put("a")]),
        [true, true, false, false]
    );
    let parts = [part(1, 1), part(1, 2), part(2, 1), part(2, 2), part(2, 1)];
    assert_eq!(taken(story, parts), [true, true, true, false, true]);
    assert_eq!(uploads(story), (2, 300));

    story.configure("b", QuotaOfBytes(Some(0))).unwrap();
    assert_eq!(taken(story, [complete(1, &[2])]), [true]);
    assert_eq!(uploads(story), (1, 100));
    story.configure("b", QuotaOfBytes(Some(200))).unwrap();
    assert_eq!(
        taken(story, [put("a"), step("k", Step::Abort { upload: 2 }), put("a")]),
        [false, true, true]
    );
    assert_eq!(story.rows_in(b"U"), 0);
}

#[test]
fn old_versions_count_but_a_delete_that_leaves_a_marker_is_never_refused() {
    for setting in [QuotaOfBytes(Some(200)), QuotaOfObjects(Some(2))] {
        let story = &mut limited(setting);
        story.configure("b", BucketSetting::Versioning(Versioning::Enabled)).unwrap();
        let writes = [put("a"), put("a"), put("a"), delete("a"), put("a")];
        assert_eq!(taken(story, writes), [true, true, false, true, false]);
        assert_eq!(taken(story, [put("a")]), [false]);
    }
}

#[test]
fn a_buckets_own_admin_cannot_shed_its_quota_by_making_it_again() {
    let story = &mut limited(QuotaOfBytes(Some(100)));
    let grant = Grant { right: Right::Admin, buckets: Some(["b".into()].into()), prefix: None };
    change(story, issue("tenant", grant)).unwrap();
    story.write([begin("k"), part(1, 1)]);
    let by_tenant =
        |it| Action::Administer(Author::Key { id: "tenant".into(), created_ms: 1 }, Box::new(it));
    assert_eq!(act(story, by_tenant(Command::DeleteBucket { bucket: "b".into() })), Ok(()));
    assert_eq!(story.rows_in(b"U"), 0);
    let create = Command::CreateBucket { bucket: "b".into(), is_public: false };
    assert_eq!(act(story, by_tenant(create)), Err(Refusal::Revoked));
}

#[test]
fn uploads_from_before_the_upgrade_are_counted() {
    let story = &mut Story::new();
    story.write([begin("k"), begin("j"), part(1, 1), part(1, 1), part(1, 7)]);
    story.machine =
        Machine::open(Arc::new(MemoryIndex::default()), story.set_view().span.shape).unwrap();
    for (entry, index) in story.log.iter().zip(1..) {
        let old = Payload::Earlier(Format::V10, Record::decode(entry).unwrap());
        story.machine.apply(index, 1, old).unwrap();
    }
    story.write([part(1, 7), part(1, 8)]);
    assert_eq!(uploads(story), (2, 300));
}

#[test]
fn a_round_stays_in_lanes_unless_it_could_cross_a_quota() {
    for (most, steps_in_lanes) in [(20, 20), (19, 0), (0, 20)] {
        let story = &mut limited(QuotaOfObjects(Some(most)));
        let batch = story.batch(1, (0..20).map(|number| put(&number.to_string())));
        story.apply(Record::Batch(Batch { ordered: Some(Time::exactly(5000)), ..batch }));
        assert_eq!(story.objects(), most);

        let index = MemoryIndex::with_lanes(Lanes { count: 4, job_bytes: 0, helpers: None });
        let mut machine = Machine::open(Arc::new(index), story.set_view().span.shape).unwrap();
        let entry = |(data, index)| Committed { index, term: 1, data, membership: None };
        let log = Vec::from_iter(story.log.iter().cloned().zip(1..).map(entry));
        machine.apply_round(&log, |_| {}).unwrap();
        assert!(machine.publish().0.all_rows() == story.state.all_rows());
        assert_eq!(machine.steps_in_lanes(), steps_in_lanes, "with room for {most}");
    }
}
