//! Keeping a [bound](crate::model::forgotten) for each sender of write ids, and merging those of
//! senders that have long been silent. A playlist's series has such a row too, for its latest version.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use shardwright_api::{Sent, WriteId};

use super::Machine;
use super::write_ids::is_listed;
use crate::maintenance::senders::{RECORD_SENDERS, scan};
use crate::model::forgotten::{self, Forgotten, Sender, SenderName};
use crate::model::index::{IndexError, Result};
use crate::model::rows;

const DAY_MS: u64 = 86_400_000;
const SILENT_DAYS: u64 = 7;
/// A batch merges up to this many senders, and two more for each id that it forgets.
const MERGED_PER_BATCH: usize = 16;

impl Machine {
    /// Whether a write whose id is not remembered may have been ordered even so.
    pub(super) fn may_be_forgotten(&self, id: &WriteId) -> Result<bool> {
        if id.sent.ms > self.meta.forgotten_ms {
            return Ok(false);
        }
        let own = self.buffer.get::<Sender>(&rows::sender(id.token, id.sent.sender))?;
        if own.is_some_and(|own| forgotten::bounds(own.latest, id.sent)) {
            return Ok(true);
        }
        match self.buffer.get::<Forgotten>(&rows::forgotten_writes(id.token))? {
            Some(forgotten) => {
                let in_series =
                    id.series.map(|it| Sent { sender: name_of(it), count: 0, ..id.sent });
                Ok(in_series.into_iter().chain([id.sent]).any(|sent| forgotten.may_include(sent)))
            }
            // A token that has expired or been revoked has lost that row, so its last writes are
            // judged by those of all tokens.
            None => Ok(!is_listed(id.token, &self.buffer)?),
        }
    }

    /// When the latest version of a playlist was sent, if its id is forgotten and may be later than this one.
    pub(super) fn latest_forgotten_of(&self, id: &WriteId) -> Result<Option<Sent>> {
        let Some(series) = id.series.filter(|_| id.sent.ms <= self.meta.forgotten_ms) else {
            return Ok(None);
        };
        Ok(self.buffer.get::<Sender>(&rows::sender(id.token, name_of(series)))?.map(|it| it.latest))
    }

    /// Raises the bounds of the senders whose ids have just been forgotten.
    pub(super) fn bound_senders(&mut self, forgotten: &[WriteId]) -> Result<()> {
        let today = self.id_clock()?.at(self.meta.passed_ms) / DAY_MS;
        let mut latest = BTreeMap::new();
        for id in forgotten {
            let sent = latest.entry((id.token, id.sent.sender)).or_insert(id.sent);
            *sent = greatest(*sent, id.sent);
            // A date from a fast clock must not hold the playlist still once that clock is put right.
            if let Some(series) = id.series.filter(|_| id.sent.ms <= self.meta.passed_ms)
                && self.buffer.get(&rows::series(series))? == Some(id.sent)
            {
                self.bound_sender((id.token, name_of(series)), id.sent, today)?;
            }
        }
        for (name, sent) in latest {
            self.bound_sender(name, sent, today)?;
        }
        self.merge_silent_senders(today, MERGED_PER_BATCH + 2 * forgotten.len())
    }

    fn bound_sender(&mut self, (token, name): SenderName, sent: Sent, today: u64) -> Result<()> {
        let (row, due_day) = (rows::sender(token, name), today + SILENT_DAYS);
        let old = self.buffer.get::<Sender>(&row)?;
        let old_day = old.as_ref().map(|old| old.due_day);
        if old_day != Some(due_day) {
            if let Some(day) = old_day {
                self.buffer.remove(rows::sender_by_day(day, token, name));
            }
            self.buffer.put(rows::sender_by_day(due_day, token, name), &());
        }
        let latest =
            old.filter(|_| name == sent.sender).map_or(sent, |old| greatest(old.latest, sent));
        self.buffer.put(row, &Sender { latest, due_day });
        Ok(())
    }

    fn merge_silent_senders(&mut self, today: u64, most: usize) -> Result<()> {
        let mut clock = self.id_clock()?;
        if clock.swept_day >= today {
            return Ok(());
        }
        let invalid = || IndexError::Invalid("a sender of write ids has no row".into());
        let [from, to] = [clock.swept_day, today].map(|day| rows::sender_by_day(day, 0, 0));
        let due = self.view().scan(&from, &to).take(most).collect::<Result<Vec<_>>>()?;
        if due.len() < most {
            clock.swept_day = today;
            self.set_id_clock(clock);
        }
        for (key, _) in due {
            let name @ (token, sender) = rows::sender_in(&key)?;
            let own: Sender = self.buffer.get(&rows::sender(token, sender))?.ok_or_else(invalid)?;
            // A date from a fast clock must not be held against the others.
            if own.latest.ms.saturating_add(SILENT_DAYS * DAY_MS) > self.meta.passed_ms
                && is_listed(token, &self.buffer)?
            {
                self.bound_sender(name, own.latest, today)?;
            } else {
                self.merge_sender(name, own)?;
            }
        }
        Ok(())
    }

    /// Merges those of these senders whose dates are no later than this, however lately they wrote.
    pub(super) fn merge_senders(
        &mut self,
        names: RangeInclusive<SenderName>,
        through_ms: u64,
    ) -> Result<()> {
        // More may have come between them since the record was planned.
        let found: Result<Vec<_>> = scan(&*self.view(), names).take(2 * RECORD_SENDERS).collect();
        let mut due = found?.into_iter().filter(|(_, own)| own.latest.ms <= through_ms);
        due.try_for_each(|(name, own)| self.merge_sender(name, own))
    }

    fn merge_sender(&mut self, (token, sender): SenderName, own: Sender) -> Result<()> {
        self.buffer.remove(rows::sender_by_day(own.due_day, token, sender));
        self.buffer.remove(rows::sender(token, sender));
        if is_listed(token, &self.buffer)? {
            let row = rows::forgotten_writes(token);
            let mut common: Forgotten = self.buffer.get(&row)?.unwrap_or_default();
            common.add(Sent { sender, ..own.latest });
            self.buffer.put(row, &common);
        }
        Ok(())
    }
}

fn name_of(series: [u8; 16]) -> u64 {
    u128::from_be_bytes(series) as u64
}

fn greatest(one: Sent, other: Sent) -> Sent {
    Sent { ms: one.ms.max(other.ms), count: one.count.max(other.count), ..one }
}
