//! Which senders of write ids lose their own rows early, because the voters lack room for them.
//!
//! Such a sender's date may then be held against the others of its token. So the oldest dates go
//! first, and none that lies ahead.

use std::ops::RangeInclusive;

use crate::model::forgotten::{Sender, SenderName};
use crate::model::index::{Result, View};
use crate::model::record::Record;
use crate::model::rows;
use crate::state::read::State;

/// How many senders one record looks at.
pub(crate) const RECORD_SENDERS: usize = 4096;

/// The senders with these names.
pub(crate) fn scan(
    view: &dyn View,
    names: RangeInclusive<SenderName>,
) -> impl Iterator<Item = Result<(SenderName, Sender)>> {
    let [from, mut to] = [names.start(), names.end()].map(|it| rows::sender(it.0, it.1));
    to.push(0);
    view.scan(&from, &to)
        .map(|row| row.and_then(|(key, row)| Ok((rows::sender_in(&key)?, rows::decode(&row)?))))
}

/// The records that leave rows to `kept` senders. If there are over twice as many, it takes several turns.
pub fn merge_surplus(state: &State, kept: usize) -> Result<Vec<Record>> {
    let is_past = |row: &Result<(SenderName, Sender)>| {
        !row.as_ref().is_ok_and(|(_, sender)| sender.latest.ms > state.meta.passed_ms)
    };
    let past = scan(state.view(), (0, 0)..=(u64::MAX, u64::MAX)).filter(is_past);
    let dated = past.map(|row| row.map(|(name, sender)| (name, sender.latest.ms)));
    let senders: Vec<_> = dated.take(2 * kept.max(1)).collect::<Result<_>>()?;
    let Some(last) = senders.len().checked_sub(kept + 1) else { return Ok(Vec::new()) };
    let mut dates = Vec::from_iter(senders.iter().map(|&(_, ms)| ms));
    let through_ms = *dates.select_nth_unstable(last).1;
    let ranges = senders.chunks(RECORD_SENDERS).map(|some| some[0].0..=some[some.len() - 1].0);
    Ok(ranges.map(|names| Record::MergeSenders { names, through_ms }).collect())
}
