//! Buckets' configuration, and what may and may not expire.

use shardwright_api::{
    BackupChange, BucketSetting, Change, Command, LifecycleRule, Lifetime, LogRequest, Name, Op,
    Policy, Position, Refusal, Step,
};
use shardwright_core::maintenance::expiry::Search;
use shardwright_core::model::record::{Expiry, Record};
use shardwright_core::model::schedule::{ExpiryRule, ExpiryTarget};

use crate::sets::change;
use crate::story::{Story, VALUE_BYTES, key, put};

const RUN_KEYS: usize = 1024;
pub const MINUTE_MS: u64 = 60_000;
const MINUTE: Option<Lifetime> = Some(Lifetime::Seconds(60));

pub fn rule(prefix: &str) -> LifecycleRule {
    LifecycleRule { prefix: prefix.into(), is_enabled: true, objects: MINUTE, ..Default::default() }
}

impl Story {
    pub fn configure(&mut self, bucket: &str, setting: BucketSetting) -> Result<(), Refusal> {
        change(self, Change::Configure { bucket: bucket.into(), setting })
    }

    /// Replaces the bucket's rules with one. Returns the search for it.
    pub fn rule(&mut self, rule: LifecycleRule) -> Option<Search> {
        self.configure("b", BucketSetting::Lifecycle(vec![rule])).unwrap();
        ExpiryRule::all(&self.state.meta.catalog).next().map(Search::new)
    }

    pub fn write_at(&mut self, time_ms: u64, commands: impl IntoIterator<Item = Command>) {
        let mut batch = self.batch(1, commands);
        batch.time_ms = time_ms;
        self.apply(Record::Batch(batch));
    }

    fn catch_up(&mut self, search: &mut Search, now_ms: u64) {
        while search.is_due(now_ms) {
            if let Some(expiry) = search.step(self.state.view(), now_ms, RUN_KEYS, 1).unwrap() {
                assert!(expiry.keys.len() <= 2048);
                self.apply(Record::Expire(expiry));
            }
        }
    }

    pub fn holds(&self, name: &str) -> bool {
        self.state.value(&Name::Key(key(name))).unwrap().is_ok()
    }

    pub fn objects(&self) -> u64 {
        self.state.meta.live_bytes() / u64::from(VALUE_BYTES)
    }
}

/// A story in which `live/a` has outlived its rule, and the record that says so.
fn overdue() -> (Story, Expiry) {
    let mut story = Story::new();
    let mut search = story.rule(rule("live/")).unwrap();
    story.write_at(0, [put("live/a"), put("kept")]);
    let expiry = search.step(story.state.view(), MINUTE_MS, RUN_KEYS, 1).unwrap().unwrap();
    assert_eq!(expiry.keys, [("live/a".into(), 2)]);
    (story, expiry)
}

#[test]
fn an_expiry_is_a_delete_with_a_position_and_happens_once() {
    let (mut story, expiry) = overdue();
    story.apply(Record::Expire(expiry.clone()));
    story.apply(Record::Expire(expiry));
    let lines = story.state.log(LogRequest { from: Position(4), limit: 9, appends_only: false });
    let lines: Vec<_> = lines.unwrap().unwrap().into_iter().map(|l| (l.position, l.op)).collect();
    assert_eq!(lines, [(Position(4), Op::Delete { key: key("live/a") })]);
    assert_eq!((story.holds("live/a"), story.holds("kept"), story.objects()), (false, true, 1));
}

#[test]
fn an_expiry_in_the_tail_of_a_recovery_is_replayed() {
    let (mut story, expiry) = overdue();
    story.machine.doubt_further_entries();
    story.apply(Record::Expire(expiry));
    let position = story.recover() + 1;
    assert_eq!((story.settle(&[]), story.holds("live/a")), (1, false));
    let old = story.state.value(&Name::Position(Position(4))).unwrap();
    assert_eq!(old, Err(Refusal::Renumbered { position }));
}

#[test]
fn the_expiry_of_an_older_value_never_deletes_a_write_that_waits_for_its_replay() {
    let (mut story, expiry) = overdue();
    story.machine.doubt_further_entries();
    story.write_at(MINUTE_MS, [put("live/a")]);
    story.recover();
    story.machine.doubt_further_entries();
    story.apply(Record::Expire(expiry));
    story.recover();
    assert_eq!((story.settle(&[]), story.holds("live/a")), (2, true));
}

#[test]
fn rules_stay_paused_through_a_restore_and_a_second_recovery_until_they_are_set_again() {
    let (mut story, _) = overdue();
    let config = story.state.meta.catalog.configs["b"].clone();
    let restore = BackupChange::Configure {
        bucket: "b".into(),
        config: (*config).clone(),
        is_suspended: false,
    };
    story.recover();
    story.recover();
    change(&mut story, Change::Backup { change: restore.into(), founder: "operator".into() })
        .unwrap();
    assert_eq!(ExpiryRule::all(&story.state.meta.catalog).count(), 0);
    assert_eq!(story.state.meta.catalog.configs["b"], config);
    assert!(story.rule(rule("live/")).is_some());
}

#[test]
fn large_objects_expire_a_few_to_a_record() {
    let mut story = Story::new();
    let mut search = story.rule(rule("")).unwrap();
    (0..20).for_each(|number| story.write_large(put(&format!("{number}")), 1000));
    while story.objects() > 0 {
        let expiry = search.step(story.state.view(), 2 * MINUTE_MS, RUN_KEYS, 1).unwrap().unwrap();
        story.apply(Record::Expire(expiry));
        assert!(story.changes.len() <= 5000, "one record freed {} packs", story.changes.len());
    }
}

#[test]
fn a_newer_value_stays_however_old_it_claims_to_be() {
    let (mut story, expiry) = overdue();
    story.write_at(0, [put("live/a")]);
    story.apply(Record::Expire(expiry));
    assert!(story.holds("live/a"));
}

#[test]
fn nothing_expires_by_a_rule_that_no_longer_stands() {
    let longer = LifecycleRule { objects: Some(Lifetime::Seconds(61)), ..rule("live/") };
    let disabled = LifecycleRule { is_enabled: false, ..rule("live/") };
    let of_uploads = LifecycleRule { objects: None, uploads: MINUTE, ..rule("live/") };
    for rules in [vec![], vec![longer], vec![disabled], vec![of_uploads], vec![rule("other/")]] {
        let (mut story, expiry) = overdue();
        story.configure("b", BucketSetting::Lifecycle(rules.clone())).unwrap();
        story.apply(Record::Expire(expiry));
        assert!(story.holds("live/a"), "under {rules:?}");
    }
}

#[test]
fn no_clock_reaches_beyond_a_rule() {
    let (mut story, expiry) = overdue();
    let keys = vec![("kept".into(), 3)];
    story.apply(Record::Expire(Expiry { time_ms: u64::MAX, keys, ..expiry }));
    assert!(story.holds("kept"));
}

#[test]
fn days_end_at_the_next_midnight() {
    let day_ms = 24 * 60 * MINUTE_MS;
    let mut story = Story::new();
    let objects = Some(Lifetime::Days(2));
    let mut search = story.rule(LifecycleRule { objects, ..rule("") }).unwrap();
    story.write_at(day_ms + 5, [put("a")]);
    story.catch_up(&mut search, 4 * day_ms - MINUTE_MS);
    assert!(story.holds("a"));
    story.catch_up(&mut search, 4 * day_ms);
    assert!(!story.holds("a"));
}

#[test]
fn an_old_upload_is_aborted_and_takes_no_position() {
    let mut story = Story::new();
    let mut search =
        story.rule(LifecycleRule { objects: None, uploads: MINUTE, ..rule("") }).unwrap();
    let step = |step| Command::Multipart { key: key("k"), step: Box::new(step) };
    story.write_at(0, [step(Step::Begin { headers: Vec::new() }), put("k")]);
    story.write_at(1, [step(Step::Begin { headers: Vec::new() })]);
    let expiry = search.step(story.state.view(), MINUTE_MS, RUN_KEYS, 1).unwrap().unwrap();
    assert_eq!((&expiry.rule.target, expiry.keys.len()), (&ExpiryTarget::Upload, 1));
    story.apply(Record::Expire(expiry));
    let aborts = story.write([1, 2].map(|upload| step(Step::Abort { upload })));
    assert_eq!(aborts, [Err(Refusal::NoSuchUpload), Ok(Position(2))]);
    assert!(story.holds("k"));
}

/// Writes 200 keys a second for four minutes. Returns the rows read for each one that expired.
fn reads_per_expiry(name: fn(u64, u64) -> String) -> f64 {
    let mut story = Story::new();
    let mut search = story.rule(rule("")).unwrap();
    for second in 0..240 {
        story.write_at(second * 1000, (0..200).map(|stream| put(&name(stream, second))));
        story.catch_up(&mut search, second * 1000);
        if let Some(oldest) = second.checked_sub(59) {
            assert!((0..200).all(|stream| story.holds(&name(stream, oldest))), "too early");
        }
        assert!(story.objects() <= 200 * 66, "over a tenth of a lifetime late, at {second} s");
    }
    search.read_rows() as f64 / (200 * 240 - story.objects()) as f64
}

#[test]
fn the_search_reads_few_rows_for_each_that_expires_whatever_the_order_of_keys() {
    let in_order = reads_per_expiry(|stream, second| format!("{second:03}/{stream}"));
    let by_stream = reads_per_expiry(|stream, second| format!("{stream}/{second:03}"));
    println!("rows read for each expiry: {in_order:.1} in order of age, {by_stream:.1} by stream");
    assert!(in_order < 4.0 && by_stream < 13.0, "{in_order} and {by_stream}");
}

#[test]
fn keys_that_are_not_due_are_read_once() {
    let mut story = Story::new();
    let mut search = story.rule(rule("in/")).unwrap();
    story.write_at(0, (0..5000).flat_map(|n| [put(&format!("in/{n}")), put(&format!("out/{n}"))]));
    (0..60).for_each(|second| story.catch_up(&mut search, second * 1000));
    assert_eq!((search.read_rows(), story.objects()), (5000, 10_000));
    story.catch_up(&mut search, MINUTE_MS);
    assert_eq!((search.read_rows(), story.objects()), (10_000, 5000));
}

#[test]
fn configuration_is_bounded_and_goes_with_its_bucket() {
    let policy = |kib: usize| {
        let document = " ".repeat(kib << 10);
        BucketSetting::Policy(Some(Policy { document, ..Policy::default() }))
    };
    let mut story = Story::new();
    assert_eq!(story.configure("none", policy(1)), Err(Refusal::NoSuchBucket));
    assert_eq!(story.configure("b", policy(64)), Err(Refusal::TooMuchConfig));
    for number in 0..391 {
        story.write([Command::CreateBucket { bucket: number.to_string(), is_public: false }]);
        assert_eq!(story.configure(&number.to_string(), policy(63)).is_ok(), number < 390);
    }
    // Less room is left than a public bucket's configuration takes, so no bucket is made.
    let fills = |bytes| {
        let policy = Policy { document: " ".repeat(bytes), ..Policy::default() };
        story.configure("b", BucketSetting::Policy(Some(policy))).is_ok()
    };
    assert!((0..1000).rev().any(fills));
    let public = Command::CreateBucket { bucket: "public".into(), is_public: true };
    assert_eq!(story.write([public]), [Err(Refusal::TooMuchConfig)]);
    assert!(!story.state.meta.catalog.buckets.contains_key("public"));
    assert_eq!(story.configure("b", BucketSetting::Policy(None)), Ok(()));

    let bucket = String::from("0");
    story.write([
        Command::DeleteBucket { bucket: bucket.clone() },
        Command::CreateBucket { bucket, is_public: false },
    ]);
    assert!(!story.state.meta.catalog.configs.contains_key("0"));
    assert_eq!(story.configure("390", policy(63)), Ok(()));
}
