//! Expiry keeps up with the writes, however long its rounds take and however many buckets there are.

use shardwright_api::{BackupChange, BucketSetting, Command, Key, Position, RESTORE_SERIES};
use shardwright_core::maintenance::expiry_rounds::Rounds;
use shardwright_core::model::record::{Expiry, Record};
use shardwright_core::model::stored::Format;

use crate::backups::change;
use crate::lifecycle::{MINUTE_MS, rule};
use crate::story::{Story, put};

fn scan(story: &Story, rounds: &mut Rounds) -> Vec<Expiry> {
    assert!(rounds.is_due(&story.state.meta.catalog, MINUTE_MS));
    rounds.next(&story.state, 1024, Default::default()).unwrap().expiries
}

/// Returns how many objects the round has deleted.
fn play(story: &mut Story, rounds: &mut Rounds) -> u64 {
    let before = story.objects();
    for expiry in scan(story, rounds) {
        assert!(expiry.keys.len() <= 2048);
        story.apply(Record::Expire(expiry));
    }
    before - story.objects()
}

/// Buckets that each have a rule, and one object that has outlived it.
fn customers(count: usize) -> Story {
    let mut story = Story::new();
    for bucket in (0..count).map(|number| number.to_string()) {
        let Command::Put { attributes, condition, .. } = put("") else { unreachable!() };
        let key = Key { bucket: bucket.clone(), key: "k".into() };
        let create = Command::CreateBucket { bucket: bucket.clone(), is_public: false };
        story.write_at(0, [create, Command::Put { key, attributes, condition }]);
        story.configure(&bucket, BucketSetting::Lifecycle(vec![rule("")])).unwrap();
    }
    story
}

/// At 90,000 writes a second, these rounds would take 100 ms each.
#[test]
fn a_round_expires_one_record_on_a_quiet_cluster_and_more_than_was_written_on_a_busy_one() {
    let (mut story, mut rounds) = (Story::new(), Rounds::default());
    story.rule(rule(""));
    let mut puts = (0..).map(|number| put(&format!("{number:06}")));
    story.write_at(0, puts.by_ref().take(25_000));
    assert_eq!([(); 2].map(|()| play(&mut story, &mut rounds)), [2048; 2]);
    for _ in 0..2 {
        story.write_at(0, puts.by_ref().take(9000));
        assert_eq!(play(&mut story, &mut rounds), 9 * 2048);
    }
    while rounds.is_due(&story.state.meta.catalog, MINUTE_MS) {
        assert!(play(&mut story, &mut rounds) <= 2048);
    }
    assert_eq!(story.objects(), 0);
}

#[test]
fn many_buckets_share_a_round_and_a_change_to_one_rescans_no_other() {
    let (mut story, mut rounds) = (customers(300), Rounds::default());
    assert_eq!([(); 2].map(|()| play(&mut story, &mut rounds)), [256, 44]);
    assert!(!rounds.is_due(&story.state.meta.catalog, MINUTE_MS));

    // Nothing is applied here, so each bucket that is scanned again gives a record again.
    let (mut story, mut rounds) = (customers(200), Rounds::default());
    assert_eq!(scan(&story, &mut rounds).len(), 200);
    story.configure("7", BucketSetting::Wait(1)).unwrap();
    let again = scan(&story, &mut rounds);
    assert_eq!(Vec::from_iter(again.iter().map(|it| &it.rule.bucket)), ["7"]);
}

#[test]
fn a_rounds_last_nonce_shows_only_if_none_of_its_records_was_lost() {
    for lost in 0..4 {
        let mut story = customers(3);
        let mut expiries = scan(&story, &mut Rounds::default());
        Expiry::link(&mut expiries, u64::MAX);
        let last = expiries[2].nonce;
        let arrived = expiries.into_iter().enumerate().filter(|&(number, _)| number != lost);
        arrived.for_each(|(_, expiry)| story.apply(Record::Expire(expiry)));
        assert_eq!(story.state.meta.last_expiry == last, lost == 3);
    }
}

#[test]
fn a_round_that_a_restore_overtakes_deletes_nothing_until_that_has_ended() {
    let (mut story, mut rounds) = (customers(3), Rounds::default());
    let overtaken = scan(&story, &mut rounds);
    let id = u64::from(RESTORE_SERIES) << 32;
    assert!(change(&mut story, BackupChange::Take { id, parent: None, after: Position(0) }));
    let before = story.state.meta.position;
    overtaken.into_iter().for_each(|expiry| story.apply(Record::Expire(expiry)));
    // Until the raise, every voter must apply such a record as the last release does.
    let deleted = if crate::LEVEL < Format::V13 { 3 } else { 0 };
    assert_eq!(story.state.meta.position, before + deleted);
    assert!(rounds.note_restore(&story.state.meta.backups));

    assert!(change(&mut story, BackupChange::Release { id, is_head: false }));
    // A backup's snapshot holds nothing up.
    assert!(change(&mut story, BackupChange::Take { id: 1, parent: None, after: Position(0) }));
    play(&mut story, &mut rounds);
    assert_eq!(story.state.meta.position, before + 3);
}
