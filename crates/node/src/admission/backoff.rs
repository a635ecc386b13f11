//! When bulk writes back off, so that live writes do not queue behind them.
//!
//! The link queue puts live bytes first, but nothing does that for disks, for processors, or for a link
//! of unknown rate. A bulk pack passes through the same queues as a live one, so its own time to be
//! covered shows how long they are, as in TCP Vegas. The network's round trips are subtracted first,
//! since distance is not congestion.
//!
//! If a bulk pack has queued while the set has live writes, its gateway goes down to one bulk pack
//! in flight, and pauses. Each pack that does not queue raises the limit by about one pack. No rate
//! has to be configured.

use std::time::Duration;

use shardwright_runtime::rpc::message::WriteClasses;

use super::limiter::MIN_BYTES;

/// A pack takes up to this long to be sent and synced when nothing is ahead of it.
const SERVICE_TIME: Duration = Duration::from_millis(30);
/// It also takes a round trip, or two on connections whose windows have closed.
const ROUND_TRIPS: u32 = 2;
/// A pause is this much of the queueing delay, for each gateway that imports.
const PAUSE_PERCENT: u32 = 200;
/// No pause is longer, so an import is slowed but never stopped.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Pauses are also shortened so that all queued bulk writes are served in this time, and none times
/// out.
const LONGEST_WAIT: Duration = Duration::from_secs(20);

/// How much of a pack's time to be covered was spent in queues.
pub(super) fn queueing_delay(cover_time: Duration, round_trip: Duration) -> Duration {
    cover_time.saturating_sub(SERVICE_TIME + ROUND_TRIPS * round_trip)
}

/// How long to pause after a bulk pack has queued for `delay`, while `queued_bytes` wait behind it.
///
/// All the gateways that import fill the same queues. So each pauses in proportion to their number,
/// and the set as a whole then has a few packs in flight, however many of its gateways take part.
pub(super) fn pause(delay: Duration, gateways: &[WriteClasses], queued_bytes: u64) -> Duration {
    if !gateways.iter().any(|gateway| gateway.live) {
        return Duration::ZERO;
    }
    let importing = gateways.iter().filter(|gateway| gateway.bulk).count().max(1) as u32;
    let turns = (queued_bytes / MIN_BYTES + 1) as u32;
    let delay = delay * PAUSE_PERCENT / 100;
    (delay * importing).min(LONGEST_PAUSE).min(LONGEST_WAIT / turns)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIVE: WriteClasses = WriteClasses { live: true, bulk: false };
    const BULK: WriteClasses = WriteClasses { live: false, bulk: true };

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    #[test]
    fn distance_is_not_queueing() {
        assert_eq!(queueing_delay(ms(220), ms(100)), ms(0));
        assert_eq!(queueing_delay(ms(220), ms(0)), ms(190));
    }

    #[test]
    fn an_import_pauses_only_if_it_queues_beside_live_writes() {
        assert_eq!(pause(ms(500), &[BULK, BULK], 0), ms(0));
        assert_eq!(pause(ms(0), &[LIVE, BULK], 0), ms(0));
        assert_eq!(pause(ms(20), &[LIVE, BULK, BULK, BULK], 0), ms(60) * PAUSE_PERCENT / 100);
    }

    #[test]
    fn an_import_is_never_stopped_and_a_long_queue_still_moves() {
        assert_eq!(pause(ms(9000), &[LIVE, BULK], 0), LONGEST_PAUSE);
        assert_eq!(pause(ms(9000), &[LIVE, BULK], 199 * MIN_BYTES), ms(100));
    }
}
