//! What is written or expires while the voters' clocks leave the time in doubt.

use shardwright_api::RetentionMode::Compliance;
use shardwright_api::{
    DefaultRetention, FIRST_KEY_SERIAL, Name, Period, Refusal, Sent, Time, Versioning, WriteId,
};
use shardwright_core::model::doubts::Doubts;
use shardwright_core::model::record::{Expiry, Record};
use shardwright_core::model::stored::Format;

use crate::lifecycle::{MINUTE_MS, rule};
use crate::locks::{expiring, left_at, search};
use crate::story::{Story, key, put};

const NOW_MS: u64 = 1 << 40;
const DAY_MS: u64 = 86_400_000;
const IN_DOUBT: Time = Time { earliest_ms: NOW_MS, latest_ms: NOW_MS + 2000 * DAY_MS };

fn at_level_12(mut story: Story) -> Story {
    story.apply(Record::Found(Format::V12));
    story
}

/// Does what a leader does at this time, and returns whether `k` is left.
fn outlasts(story: &mut Story, time: Time) -> bool {
    let ceiling = Doubts::read(story.state.view()).unwrap().next_ceiling(&story.state.meta, time);
    ceiling.into_iter().for_each(|it| story.apply(Record::Ceiling(it)));
    search(story, time.earliest_ms).into_iter().for_each(|record| story.apply(record));
    story.holds("k")
}

#[test]
fn a_default_retention_waits_until_the_time_is_known() {
    let default = DefaultRetention { mode: Compliance, period: Period::Days(1) };
    let mut story = at_level_12(Story::with_versioning(Versioning::Locked(Some(default))));
    let sent = Sent { ms: NOW_MS, sender: 1, count: 1 };
    let id = WriteId { token: FIRST_KEY_SERIAL, sent, digest: [1; 16], series: None };
    assert_eq!(story.write_dated(IN_DOUBT, put("k").once(Some(id))), Err(Refusal::TimeInDoubt));
    assert_eq!(story.objects(), 0);

    story.write_dated(Time::exactly(NOW_MS), put("k").once(Some(id))).unwrap();
    let lock = story.state.value(&Name::Key(key("k"))).unwrap().unwrap().info.attributes.lock;
    assert_eq!(lock.unwrap().retention.unwrap().until_ms, NOW_MS + DAY_MS);
}

#[test]
fn an_object_that_was_dated_in_doubt_ages_from_when_the_clocks_agree_again() {
    let story = &mut at_level_12(Story::new());
    story.rule(rule(""));
    story.write_dated(IN_DOUBT, put("k")).unwrap();
    assert!(outlasts(story, Time { earliest_ms: NOW_MS + DAY_MS, ..IN_DOUBT }));
    // The second value inherits the date, but not the age.
    for agreed_ms in [2, 3].map(|days| NOW_MS + days * DAY_MS) {
        let left =
            [0, MINUTE_MS - 1, MINUTE_MS].map(|ms| outlasts(story, Time::exactly(agreed_ms + ms)));
        assert_eq!(left, [true, true, false]);
        story.write_dated(Time::exactly(agreed_ms + DAY_MS), put("k")).unwrap();
    }
}

#[test]
fn clocks_that_are_all_slow_for_a_while_age_nothing() {
    let story = &mut at_level_12(Story::new());
    story.rule(rule(""));
    story.write_dated(IN_DOUBT, put("k")).unwrap();
    assert!(outlasts(story, Time::exactly(DAY_MS)) && outlasts(story, Time::exactly(NOW_MS + 1)));
}

#[test]
fn a_version_that_expiry_hides_has_its_whole_grace_however_late_the_time_may_be() {
    let story = &mut at_level_12(expiring(0));
    story.write_dated(Time::exactly(0), put("k")).unwrap();
    let [Record::Expire(found)] = &search(story, NOW_MS)[..] else { panic!("nothing has expired") };
    let ordered = Some(Time { earliest_ms: NOW_MS, latest_ms: NOW_MS + 20_000 });
    story.apply(Record::Expire(Expiry { ordered, ..found.clone() }));
    assert_eq!([20_999, 21_000].map(|ms| left_at(story, NOW_MS + ms).len()), [2, 1]);
}
