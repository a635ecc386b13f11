//! The holder's background work: announcing marks, retracting acknowledgements, freeing blocks,
//! looking for rot, and taking back shares that were set aside.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardwright_api::Position;
use shardwright_core::effect::Effect;
use shardwright_core::ids::Serial;
use shardwright_core::ledger::Ledger;
use shardwright_core::marks::Marks;
use shardwright_core::record::Record;
use shardwright_store::{ScrubPace, StoreError};

use super::{Holder, Shares, stranded};
use crate::context::Stop;
use crate::message::Room;
use crate::order::Order;

const PINGS_PER_ANNOUNCEMENT: u32 = 2;
const TEND_INTERVAL: Duration = Duration::from_millis(250);
/// Between the steps of a long task, so that the ledger is free for others most of the time.
const STEP_PAUSE: Duration = Duration::from_millis(1);
const RECLAIM_INTERVAL: Duration = Duration::from_millis(250);
/// Under load the store hurries only once a quarter is waste. Beyond this part, which is what the
/// promise on disk leaves for it, it is made to empty a segment now and then.
const STEADY_WASTE_DIVISOR: u64 = 12;
const STEADY_BYTES_PER_S: u64 = 16 << 20;
const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A step of rechecking that finds nothing is followed by a pause this many times as long. So
/// neither a bad sector nor a slow directory takes much of the disk's time.
const RECHECK_PAUSE_FACTOR: u32 = 20;
const MAX_RECHECK_PAUSE: Duration = Duration::from_secs(20);
/// How long a dead pack stays, for readers who looked it up while it lived.
const GRACE: Duration = Duration::from_secs(1);

impl Holder {
    /// This server's marks, if the log has other ones.
    pub(super) fn unannounced(&self, ledger: &Ledger<Shares>) -> Option<Marks> {
        let (marks, me) = (ledger.marks(), ledger.excerpt().member(self.context.seat.me));
        (me.incarnation != self.incarnation || me.marks != marks).then_some(marks)
    }

    /// Tells the ledger of the damage that the store has found since the last call.
    pub(super) fn note_damage(&self, ledger: &mut Ledger<Shares>) {
        for pack in self.shares.take_damaged() {
            tracing::debug!(%pack, "a share is damaged, and will be repaired");
            self.damaged_shares.fetch_add(1, Ordering::Relaxed);
            ledger.damaged(pack);
        }
    }

    /// Tells the ledger of damage, has it prune and drop what is dead, and notes whether the log has
    /// grown beyond the position and serial that were last `written`. Says whether more is to be done.
    fn tend_ledger(&self, written: &mut (Position, Serial)) -> bool {
        let mut ledger = self.ledger.lock();
        self.note_damage(&mut ledger);
        if self.caught_up.load(Ordering::Relaxed) && !ledger.is_recovering() {
            self.shares.release_damaged();
        }
        let latest = (ledger.excerpt().position, ledger.excerpt().set.last_serial);
        if std::mem::replace(written, latest) != latest {
            *self.last_write.lock() = self.host().now();
        }
        ledger.tend(self.host().now(), GRACE)
    }
}

/// Drops and prunes shares: by the ledger, or by a peer's pack table while a voter cannot catch up.
pub(super) async fn tend(holder: Arc<Holder>, order: Order) {
    let ahead = async {
        if order.voter().is_some() {
            stranded::run(&holder, &order).await;
        }
    };
    futures::future::join(follow_ledger(&holder), ahead).await;
}

async fn follow_ledger(holder: &Holder) {
    let (host, mut written) = (holder.host(), (0, 0));
    loop {
        while holder.tend_ledger(&mut written) {
            tracing::debug!("the ledger's upkeep takes a further step");
            host.sleep(STEP_PAUSE).await;
        }
        host.tick(TEND_INTERVAL).await;
    }
}

pub(super) async fn announce(holder: Arc<Holder>, order: Order) {
    let has_caught_up = holder.caught_up.load(Ordering::Relaxed);
    assert!(has_caught_up, "a server vouches for nothing until it knows what it owes");
    loop {
        let marks = holder.unannounced(&holder.ledger.lock());
        if let Some(marks) = marks {
            order.suggest(Record::Marks(holder.context.seat.me, holder.incarnation, marks));
        }
        holder.host().tick(holder.context.settings.ping_interval() * PINGS_PER_ANNOUNCEMENT).await;
    }
}

/// Retracts this server's acknowledgements whenever it may have lost the share of an uncommitted
/// pack. That takes one record, so the server never waits for a slow upload to end.
pub(super) async fn retract(holder: Arc<Holder>, order: Order) {
    let (server, incarnation) = (holder.context.seat.me, holder.incarnation);
    loop {
        if holder.ledger.lock().begin_retraction() {
            let record =
                Record::Retract { server, incarnation, seen: order.current().await.applied };
            while order.propose(record.clone()).await != Effect::Retracted {
                holder.host().sleep(TEND_INTERVAL).await;
            }
            holder.await_table(order.current().await.applied).await;
            holder.ledger.lock().end_retraction();
        }
        holder.host().tick(TEND_INTERVAL).await;
    }
}

pub(super) async fn reclaim(holder: Arc<Holder>) -> Result<(), Stop> {
    let host = holder.host();
    let segment_bytes = holder.context.settings.segment_bytes;
    let steady_pause = Duration::from_millis(segment_bytes * 1000 / STEADY_BYTES_PER_S);
    let mut last_steady = host.now();
    loop {
        let usage = holder.shares.usage();
        let is_steady_due = host.since(last_steady) >= steady_pause
            && usage.waste_bytes > usage.held_bytes / STEADY_WASTE_DIVISOR + 4 * segment_bytes;
        if is_steady_due {
            last_steady = host.now();
        }
        // It is worth copying shares to free the last few blocks only at leisure, or in need.
        let thorough = holder.is_quiet() || holder.headroom().room() != Room::Plenty;
        let shares = holder.shares.clone();
        let step = move || match is_steady_due && !thorough {
            true => Ok(shares.write_hints()? | shares.reclaim_steadily()?),
            false => Ok(shares.write_hints()? | shares.reclaim(thorough)?),
        };
        match host.blocking(step).await {
            Ok(true) => {}
            Ok(false) | Err(StoreError::Full) => host.tick(RECLAIM_INTERVAL).await,
            Err(error) => return Err(Stop::Fatal(error.to_string())),
        }
    }
}

/// Ordinary reads never touch parity, so only this would find it rotten before it is needed.
pub(super) async fn scrub(holder: Arc<Holder>) -> Result<(), Stop> {
    let (host, settings) = (holder.host(), &holder.context.settings);
    let pace = ScrubPace {
        least_bytes_per_s: settings.scrub_bytes_per_s,
        longest_round: Duration::from_secs(settings.scrub_round_days * 86_400),
    };
    if pace.least_bytes_per_s == 0 {
        return Ok(());
    }
    let mut last_step = host.now();
    loop {
        host.tick(SCRUB_INTERVAL).await;
        let (shares, elapsed) = (holder.shares.clone(), host.since(last_step));
        last_step += elapsed;
        let scrubbed = host.blocking(move || shares.scrub_at(pace, elapsed)).await;
        scrubbed.map_err(|error| Stop::Fatal(error.to_string()))?;
    }
}

/// Holds shares again once they can be read. If every server lost them at once, nothing else can.
pub(super) async fn recheck(holder: Arc<Holder>) -> Result<(), Stop> {
    let host = holder.host();
    loop {
        let (shares, started) = (holder.shares.clone(), host.now());
        let step = host.blocking(move || shares.recheck()).await;
        let step = step.map_err(|error| Stop::Fatal(error.to_string()))?;
        if step.packs.is_empty() {
            host.sleep((host.since(started) * RECHECK_PAUSE_FACTOR).min(MAX_RECHECK_PAUSE)).await;
        } else {
            tracing::debug!(packs = step.packs.len(), "shares have been found again");
            let mut ledger = holder.ledger.lock();
            step.packs.into_iter().for_each(|pack| ledger.review(pack));
        }
        if step.ends_round {
            host.tick(RECHECK_INTERVAL).await;
        }
    }
}
