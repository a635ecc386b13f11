//! Checks that no record is slow to apply and that the state sent to every server stays small,
//! whatever clients have done.

use shardwright_api::{Command, Position, Refusal};
use shardwright_core::model::record::Record;
use shardwright_core::model::retained::Caps;
use shardwright_core::state::machine::Payload;

use crate::index::SCANNED_BYTES;
use crate::lifecycle::{MINUTE_MS, rule};
use crate::story::{Story, VALUE_BYTES, append, delete, put};
use crate::uploads::{begin, complete, part};

const ROOMY: Caps = Caps { history_bytes: u64::MAX, idempotency_keys: u64::MAX };

#[test]
fn trimming_reads_only_the_history_that_it_removes_and_a_few_megabytes_at_a_time() {
    let mut story = Story::new();
    let long = "k".repeat(1000);
    for _ in 0..200 {
        story.write((0..100).map(|_| delete(&long)));
    }
    let all_bytes = story.state.meta.retained.history_bytes;
    let mut scanned_bytes = |history_bytes| {
        SCANNED_BYTES.set(0);
        story.apply(Record::Trim(Caps { history_bytes, ..ROOMY }));
        SCANNED_BYTES.get()
    };
    assert_eq!(scanned_bytes(all_bytes), 0);
    assert!(scanned_bytes(all_bytes - 1000) < 300_000);
    assert!((1 << 20..5 << 20).contains(&scanned_bytes(0)));
}

#[test]
fn large_appends_are_trimmed_a_few_to_a_record() {
    let mut story = Story::new();
    (0..20).for_each(|_| story.write_large(append(0, None), 1000));
    story.write([Command::Trim { before: Position(u64::MAX) }]);
    while story.state.meta.retained.needs_trim(ROOMY) {
        story.apply(Record::Trim(ROOMY));
        assert!(story.changes.len() <= 2000, "one record freed {} packs", story.changes.len());
    }
    assert_eq!(story.state.meta.live_bytes(), 0);
}

#[test]
fn large_objects_that_go_in_one_record_are_freed_a_few_to_a_record() {
    for (remove, left_bytes) in [(delete as fn(&str) -> Command, 0), (put, 20 * VALUE_BYTES)] {
        let (mut story, names) = (Story::new(), Vec::from_iter((0..20).map(|n| n.to_string())));
        names.iter().for_each(|name| story.write_large(put(name), 1000));
        let results = story.write(names.iter().map(|name| remove(name)));
        assert!(results.into_iter().eq((22..42).map(Position).map(Ok)), "all take effect at once");
        loop {
            assert!(story.changes.len() <= 5001, "one record freed {} packs", story.changes.len());
            if !story.state.meta.retained.needs_trim(ROOMY) {
                break;
            }
            story.apply(Record::Trim(ROOMY));
        }
        assert_eq!(story.state.meta.live_bytes(), u64::from(left_bytes));
        assert_eq!(story.live_packs().len(), usize::from(left_bytes > 0));
    }
}

#[test]
fn the_catalog_holds_ten_thousand_buckets_and_no_more() {
    let (mut story, create) =
        (Story::new(), |n| Command::CreateBucket { bucket: format!("b{n}"), is_public: false });
    assert!(story.write((1..10_000).map(create)).iter().all(Result::is_ok));
    let results = story.write([create(0), Command::DeleteBucket { bucket: "b".into() }, create(0)]);
    assert!(matches!(results[..], [Err(Refusal::TooManyBuckets), Ok(_), Ok(_)]), "{results:?}");
}

#[test]
fn trimming_keeps_up_with_a_thousand_gateways() {
    let mut story = Story::new();
    for number in 0..5000 {
        let batch = story.batch(1, [delete("k")]);
        let index = story.state.meta.applied + 1 + number;
        story.machine.apply(index, 1, Payload::Record(Record::Batch(batch))).unwrap();
    }
    story.state = story.machine.publish().0;
    story.apply(Record::Trim(Caps { history_bytes: 0, ..ROOMY }));
    assert_eq!(story.state.meta.retained.history_bytes, 0, "a tenth of a second's records");
}

#[test]
fn a_bucket_is_known_to_be_empty_without_a_scan_however_its_objects_came_and_went() {
    let remove = || Command::DeleteBucket { bucket: "b".into() };
    let mut story = Story::new();
    let mut search = story.rule(rule("old")).unwrap();
    story.write_at(0, [put("old"), put("a"), put("a"), delete("never"), put("j")]);
    for upload in [1, 2] {
        let results = story.write([begin("k"), part(upload, 1), complete(upload, &[1])]);
        assert!(results.iter().all(Result::is_ok), "{results:?}");
    }
    story.apply(Record::Expire(search.step(story.state.view(), MINUTE_MS, 9, 1).unwrap().unwrap()));
    for name in ["a", "k", "j"] {
        assert!(story.holds(name));
        SCANNED_BYTES.set(0);
        assert_eq!(story.write([remove()]), [Err(Refusal::BucketNotEmpty)]);
        assert_eq!(SCANNED_BYTES.get(), 0);
        story.write([delete(name), delete(name)]);
    }
    let results = story.write([put("a"), remove(), delete("a"), remove()]);
    assert!(matches!(results[..], [Ok(_), Err(Refusal::BucketNotEmpty), Ok(_), Ok(_)]));
}
