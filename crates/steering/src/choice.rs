//! Choosing among the usable servers.
//!
//! Any server answers any request, but the one that took a value has it in memory, and sends it to a
//! reader without fetching it first. So each key ranks the servers, alike for all clients, and its
//! requests go to the first, unless:
//!
//! - the value's *keeper* is known, which then comes first;
//! - it is a segment, and the second has less to do;
//! - the first is late, and the next is not;
//! - the key is hot, and its reads take turns among more servers the hotter it is;
//! - the first has far more requests than the others (Mirrokni, Thorup and Zadimoghaddam, 2016).

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::gauge::{Gauge, Reading};
use crate::job::{Job, Kind};
use crate::keys::Slot;
use crate::shared::Steering;

/// So many servers are compared. With a few slow ones in a set, two would too often both be slow.
const COMPARED: usize = 3;
/// A server may have up to 150% of the average number of requests in flight.
const BOUND_PERCENT: usize = 150;
/// It may always have this many, or under a light load any two requests that overlap would part.
const MIN_BOUND: usize = 8;
/// A key's reads go to one more server for each so many that it has had lately.
const HEAT_PER_SERVER: u32 = 8;
/// A lag counts for nothing up to this, or up to the time at which a read is late.
const LEAST_MARGIN: Duration = Duration::from_millis(10);
/// A segment leaves its first server only to gain this much, since its readers must then be referred.
const LEAST_GAIN: Duration = Duration::from_millis(3);

/// A usable server, with the index by which its owner knows it.
pub(crate) type Offer<'a> = (usize, &'a Arc<Gauge>);

pub(crate) struct Choice<'a> {
    pub offer: Offer<'a>,
    pub reading: Reading,
    /// Whether it is where the key's requests go when nothing speaks against that.
    pub is_home: bool,
    pub is_detour: bool,
}

pub(crate) fn choose<'a>(
    steering: &Steering,
    (job, slot): (&Job, Slot),
    offers: impl Iterator<Item = Offer<'a>>,
) -> Option<Choice<'a>> {
    let now = steering.now();
    let keeper = slot.keeper.filter(|_| job.may_have_keeper());
    let rank = |gauge: &Gauge| Reverse((Some(gauge.address_hash) == keeper, gauge.score(job.key)));
    let mut ranked = Vec::from_iter(offers.map(|offer| (rank(offer.1), offer)));
    let home = ranked.iter().min_by_key(|(rank, _)| *rank)?.1;
    let count = ranked.len();

    // The others are judged by their waits, which say more than a count does.
    if job.kind == Kind::Other || slot.heat >= MIN_BOUND as u32 || home.1.id().is_none() {
        let total = steering.0.in_flight.load(Relaxed) + 1;
        let bound = MIN_BOUND.max((total * BOUND_PERCENT).div_ceil(100 * count));
        let has_room = |(_, (_, gauge)): &(_, Offer)| gauge.in_flight() < bound;
        let roomy = Vec::from_iter(ranked.iter().copied().filter(has_room));
        ranked = if roomy.is_empty() { ranked } else { roomy };
    }
    let is_spread = job.kind == Kind::Read && home.1.id().is_some();
    let width = if is_spread { 1 + (slot.heat / HEAT_PER_SERVER) as usize } else { 1 };
    let turn = slot.heat as usize % width.min(ranked.len());
    let wanted = (turn + COMPARED).min(ranked.len());
    ranked.select_nth_unstable_by_key(wanted - 1, |(rank, _)| *rank);
    ranked[..wanted].sort_unstable_by_key(|(rank, _)| *rank);
    let in_turn = ranked[..wanted].iter().cycle().skip(turn).take(wanted.min(COMPARED));
    let compared = Vec::from_iter(in_turn.map(|&(_, offer)| (offer, offer.1.read(now))));

    // While the leader stalls, all servers are late, and none is to blame.
    let least_lag = compared.iter().map(|(_, reading)| reading.lag).min()?;
    let margin = steering.0.usual[0].late_after().unwrap_or_default().max(LEAST_MARGIN);
    let mut prompt = compared.iter().filter(|(_, reading)| reading.lag <= 2 * least_lag + margin);
    let mut chosen = prompt.next()?;
    let is_detour = chosen.0.0 != compared[0].0.0;
    let cost = |reading: &Reading| reading.backlog + reading.lag;
    if job.placed_bytes().is_some()
        && chosen.1.report.is_some_and(|report| report.refers)
        && let Some(second) = prompt.next()
        && second.1.report.is_some()
        && cost(&second.1) + LEAST_GAIN < cost(&chosen.1)
    {
        chosen = second;
    }
    let &(offer, reading) = chosen;
    Some(Choice { offer, reading, is_home: offer.0 == home.0, is_detour })
}
