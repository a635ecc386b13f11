//! The default cap on history holds the last hour.

use shardwright_api::Time;
use shardwright_core::maintenance::history::LastHour;
use shardwright_core::model::record::Record;
use shardwright_core::model::retained::Caps;

use crate::story::{Story, delete};

#[test]
fn an_hour_is_kept_through_restarts_and_changes_of_the_rate_and_of_the_keys_length() {
    let (mut story, mut last_hour) = (Story::new(), LastHour::default());
    let (mut positions, mut sizes) = (vec![story.state.meta.position], Vec::new());
    for tick in 1..2500usize {
        let now_ms = (1 << 40) + tick as u64 * 10_000;
        let lines = if tick < 10 {
            100
        } else if tick > 1500 {
            5
        } else {
            1
        };
        let name = "k".repeat(if tick > 2000 { 400 } else { 70 });
        let mut batch = story.batch(1, vec![delete(&name); lines]);
        (batch.ordered, batch.release.below) = (Some(Time::exactly(now_ms)), batch.id.sequence);
        let before_bytes = story.state.meta.retained.history_bytes;
        story.outcome(&batch).unwrap();
        sizes.push(story.state.meta.retained.history_bytes - before_bytes);
        positions.push(story.state.meta.position);
        if [12, 800, 1600].contains(&tick) {
            last_hour = LastHour::default();
        }

        let history_bytes = last_hour.bytes(&story.state, now_ms).unwrap();
        story.apply(Record::Trim(Caps { history_bytes, idempotency_keys: 0 }));
        // A survey may be half a minute old.
        let (kept, hour_bytes) =
            (story.state.meta.retained, sizes.iter().rev().take(366).sum::<u64>());
        assert!(kept.history_from <= positions[tick.saturating_sub(360)] + 1, "{tick}");
        // While all keys have one length, it is at most 4,600 s.
        let oldest = positions[tick.saturating_sub(460)];
        assert!(tick > 2000 || kept.history_from >= oldest, "{tick}: {kept:?}");
        assert!(kept.history_bytes <= hour_bytes * 3 / 2, "{tick}: {kept:?}, {hour_bytes}");
    }
}
