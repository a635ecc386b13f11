//! Expiry's schedule in the index: what a new leader reads, and what becomes of the rows.

use shardwright_api::BucketSetting;
use shardwright_core::maintenance::expiry::{ScheduleCleanup, Search};
use shardwright_core::model::record::Record;
use shardwright_core::model::schedule::ExpiryRule;

use crate::lifecycle::{MINUTE_MS, rule};
use crate::story::{Story, delete, put};

const RUN_KEYS: usize = 4;

impl Story {
    /// A rule of a minute, and this many keys that were written at time 0 and have been read once.
    fn scheduled(keys: u64) -> Story {
        let mut story = Story::new();
        story.rule(rule(""));
        story.write_at(0, (0..keys).map(|number| put(&format!("{number:05}"))));
        assert_eq!(story.lead_at(1), keys);
        story
    }

    fn new_search(&self) -> Search {
        Search::new(ExpiryRule::all(&self.state.meta.catalog).next().unwrap())
    }

    /// Does all that is due, as a leader that has just been elected. Returns how many keys it read.
    fn lead_at(&mut self, now_ms: u64) -> u64 {
        let mut search = self.new_search();
        while search.is_due(now_ms) {
            self.take_step(&mut search, now_ms);
        }
        search.read_rows()
    }

    fn take_step(&mut self, search: &mut Search, now_ms: u64) -> Option<Record> {
        let record = Record::Expire(search.step(self.state.view(), now_ms, RUN_KEYS, 1).unwrap()?);
        self.apply(record.clone());
        Some(record)
    }

    fn runs(&self) -> usize {
        let rows = self.state.all_rows().unwrap();
        let count = |table| rows.iter().filter(|(key, _)| key[0] == table).count();
        assert_eq!(count(b'e'), count(b'f'), "each run has two rows");
        count(b'e')
    }
}

#[test]
fn a_new_leader_reads_only_what_is_due() {
    let mut story = Story::scheduled(1000);
    assert_eq!((story.runs(), story.lead_at(MINUTE_MS - 1)), (250, 0));
    assert_eq!((story.lead_at(MINUTE_MS), story.objects()), (1000, 0));
}

#[test]
fn a_new_leader_carries_on_with_the_first_reading() {
    let mut story = Story::new();
    let mut search = story.rule(rule("")).unwrap();
    story.write_at(0, (0..1000).map(|number| put(&format!("{number}"))));
    story.take_step(&mut search, 1);
    assert!(search.read_rows() < 500, "a step is bounded");
    assert_eq!(search.read_rows() + story.lead_at(2), 1000);
}

#[test]
fn the_schedule_shrinks_with_the_keys_and_a_small_one_makes_no_records() {
    let mut story = Story::scheduled(1000);
    story.write_at(1, (1..1000).map(|number| delete(&format!("{number:05}"))));
    story.lead_at(MINUTE_MS);
    assert!(story.runs() <= 9, "{} runs are left", story.runs());
    story.lead_at(2 * MINUTE_MS);
    let applied = story.state.meta.applied;
    story.lead_at(3 * MINUTE_MS);
    assert_eq!((story.runs(), story.state.meta.applied), (0, applied));
}

#[test]
fn a_clock_that_was_far_ahead_puts_nothing_off() {
    let mut story = Story::scheduled(1000);
    story.lead_at(1000 * MINUTE_MS);
    story.write_at(5, [put("00500"), put("later")]);
    story.lead_at(5 + MINUTE_MS);
    assert_eq!(story.objects(), 0);
}

#[test]
fn a_schedule_goes_with_its_rule_and_is_sound_if_that_returns_halfway() {
    let mut story = Story::scheduled(6000);
    assert_eq!(
        ScheduleCleanup::default().step(story.state.view(), &story.state.meta.catalog, 1).unwrap(),
        None
    );
    let late =
        story.new_search().step(story.state.view(), MINUTE_MS, RUN_KEYS, 1).unwrap().unwrap();
    story.configure("b", BucketSetting::Lifecycle(Vec::new())).unwrap();
    let first = ScheduleCleanup::default()
        .step(story.state.view(), &story.state.meta.catalog, 1)
        .unwrap()
        .unwrap();
    story.apply(Record::Unschedule(first.clone()));
    story.apply(Record::Expire(late));
    assert_eq!((story.runs(), story.objects()), (1500 - 1024, 6000));

    story.rule(rule(""));
    story.apply(Record::Unschedule(first));
    assert_eq!((story.lead_at(2), story.runs()), (4096, 1500));

    story.rule(rule("0"));
    let mut leftovers = ScheduleCleanup::default();
    while let Some(record) =
        leftovers.step(story.state.view(), &story.state.meta.catalog, 1).unwrap()
    {
        story.apply(Record::Unschedule(record));
    }
    assert_eq!(story.runs(), 0);
}

#[test]
fn every_key_expires_in_time_though_leaders_change_and_records_are_repeated() {
    let mut story = Story::new();
    let mut search = story.rule(rule("")).unwrap();
    let (mut written_ms, mut records, mut bits) = ([None; 300], Vec::new(), 1u64);
    let mut random = |below: usize| {
        bits = bits.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (bits >> 33) as usize % below
    };
    for now_ms in (0..1000).map(|second| second * 1000) {
        // Writing stops for long enough that the schedule shrinks to nothing, and then resumes.
        for _ in 0..if (300_000..600_000).contains(&now_ms) { 0 } else { random(8) } {
            let number = random(written_ms.len());
            story.write_at(now_ms, [put(&number.to_string())]);
            written_ms[number] = Some(now_ms);
        }
        if random(10) == 0 && !records.is_empty() {
            story.apply(Record::clone(&records[random(records.len())]));
            search = story.new_search();
        }
        while search.is_due(now_ms) {
            records.extend(story.take_step(&mut search, now_ms));
        }
        for (number, at_ms) in written_ms.iter().enumerate() {
            let Some(age_ms) = at_ms.map(|at_ms| now_ms - at_ms) else { continue };
            let is_held = story.holds(&number.to_string());
            assert!(is_held || age_ms >= MINUTE_MS, "key {number} went early");
            assert!(!is_held || age_ms < MINUTE_MS * 11 / 10, "key {number} is late at {now_ms}");
        }
        assert!(story.runs() < 200, "{} runs", story.runs());
    }
}
