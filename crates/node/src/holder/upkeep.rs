//! The holder's background work: announcing marks, freeing blocks, and looking for rot.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardwright_core::ledger::Ledger;
use shardwright_core::marks::Marks;
use shardwright_core::record::Record;
use shardwright_store::StoreError;

use super::{Holder, Shares};
use crate::context::Stop;
use crate::message::Room;
use crate::voter::Voter;

const ANNOUNCE_INTERVAL: Duration = Duration::from_millis(500);
const RECLAIM_INTERVAL: Duration = Duration::from_millis(250);
const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
/// How long a dead pack stays, for readers who looked it up while it lived.
const GRACE: Duration = Duration::from_secs(1);

impl Holder {
    /// This server's marks, if the log has other ones.
    pub(super) fn unannounced(&self, ledger: &Ledger<Shares>) -> Option<Marks> {
        let (marks, me) = (ledger.marks(), ledger.head().member(self.context.seat.me)?);
        (me.incarnation != self.incarnation || me.marks != marks).then_some(marks)
    }
}

pub(super) async fn announce(holder: Arc<Holder>, voter: Arc<Voter>) {
    loop {
        let marks = holder.unannounced(&holder.ledger.lock());
        if let Some(marks) = marks {
            voter.suggest(Record::Marks(holder.context.seat.me, holder.incarnation, marks));
        }
        holder.host().sleep(ANNOUNCE_INTERVAL).await;
    }
}

pub(super) async fn reclaim(holder: Arc<Holder>) -> Result<(), Stop> {
    let host = holder.host();
    let mut written = (0, 0);
    loop {
        let damaged = holder.shares.take_damaged();
        {
            let mut ledger = holder.ledger.lock();
            for pack in damaged {
                tracing::warn!(%pack, "a share is damaged, and will be repaired");
                holder.damaged_shares.fetch_add(1, Ordering::Relaxed);
                ledger.damaged(pack);
            }
            ledger.sweep(host.now(), GRACE);
            let head = ledger.head();
            let now = (head.position, head.set(holder.context.seat.set()).last_serial);
            if std::mem::replace(&mut written, now) != now {
                *holder.last_write.lock() = host.now();
            }
        }
        // It is worth copying shares to free the last few blocks only at leisure, or in need.
        let thorough = holder.is_quiet() || holder.intake.room() != Room::Plenty;
        let shares = holder.shares.clone();
        match host.blocking(move || shares.reclaim(thorough)).await {
            Ok(true) => {}
            Ok(false) | Err(StoreError::Full) => host.sleep(RECLAIM_INTERVAL).await,
            Err(error) => return Err(Stop::Fatal(error.to_string())),
        }
    }
}

/// Ordinary reads never touch parity, so only this would find it rotten before it is needed.
pub(super) async fn scrub(holder: Arc<Holder>) -> Result<(), Stop> {
    let rate = holder.context.settings.scrub_bytes_per_s;
    if rate == 0 {
        return Ok(());
    }
    loop {
        holder.host().sleep(SCRUB_INTERVAL).await;
        let shares = holder.shares.clone();
        let scrubbed = holder.host().blocking(move || shares.scrub(rate)).await;
        scrubbed.map_err(|error| Stop::Fatal(error.to_string()))?;
    }
}
