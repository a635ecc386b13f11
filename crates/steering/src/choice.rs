//! Choosing among the usable servers.
//!
//! Any server answers any request, but the one that took a value has it in memory, and sends it to a
//! reader without fetching it first. So each key ranks the servers, alike for all clients, and its
//! requests go to the first, unless:
//!
//! - the value's *keeper* is known, which then comes first;
//! - it is a segment, and another has less to do, or the first is the leader of many;
//! - the first is late, slow or refusing, and the next is not;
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
/// One more is for each so many bytes of a segment. A slow server delays the largest most, and those are few.
const BYTES_PER_COMPARED: u64 = 1 << 20;
/// With so many servers, the leader gets no segment. It answers soonest, and would otherwise get the most.
const SPARING_LEADER: usize = 16;
/// A server may have up to 150% of the average number of requests in flight.
const BOUND_PERCENT: usize = 150;
/// It may always have this many, or under a light load any two requests that overlap would part.
const MIN_BOUND: usize = 8;
/// A key's reads go to one more server for each so many that it has had lately.
const HEAT_PER_SERVER: u32 = 8;
/// A lag counts for nothing up to this.
const LEAST_MARGIN: Duration = Duration::from_millis(10);
/// In an overload, a server that is refusing is taken to be this late.
const REFUSAL_LAG: Duration = Duration::from_millis(100);
/// A segment leaves its first server only to gain this much, since its readers must then be referred.
const LEAST_GAIN: Duration = Duration::from_millis(3);
/// A small value leaves it only if it is this far behind, beyond twice what another is.
const FAR_BEHIND: Duration = Duration::from_millis(200);

/// A usable server, with the index by which its owner knows it.
pub(crate) type Offer<'a> = (usize, &'a Arc<Gauge>);

pub(crate) struct Choice<'a> {
    pub offer: Offer<'a>,
    pub reading: Reading,
    /// Whether it is where the key's requests go when nothing speaks against that.
    pub is_home: bool,
    pub is_detour: bool,
}

/// Whether half of these servers have just turned a request away. If fewer have, the others have room.
pub fn are_overloaded<'a>(
    steering: &Steering,
    gauges: impl Iterator<Item = &'a Arc<Gauge>>,
) -> bool {
    let now = steering.now();
    let refuses = |gauge: &Gauge| gauge.refuses(true, now) || gauge.refuses(false, now);
    gauges.map(|gauge| if refuses(gauge) { 1 } else { -1 }).sum::<isize>() >= 0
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
    let refuses = |(_, gauge): &Offer| gauge.refuses(job.is_put(), now);
    if ranked.iter().any(|(_, offer)| refuses(offer))
        && !are_overloaded(steering, ranked.iter().map(|(_, offer)| offer.1))
    {
        ranked.retain(|(_, offer)| !refuses(offer));
    }
    // If many are shunned, the cause is common to all.
    let is_shunned = |(_, (_, gauge)): &(_, Offer)| gauge.is_shunned(now);
    if job.is_put() && 2 * ranked.iter().filter(|it| is_shunned(it)).count() < ranked.len() {
        ranked.retain(|it| !is_shunned(it));
    }
    if job.placed_bytes().is_some()
        && ranked.len() >= SPARING_LEADER
        && let Some(at) = ranked.iter().position(|(_, (_, gauge))| gauge.leads())
    {
        ranked.swap_remove(at);
    }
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
    let among = COMPARED + (job.placed_bytes().unwrap_or(0) / BYTES_PER_COMPARED) as usize;
    let wanted = (turn + among).min(ranked.len());
    ranked.select_nth_unstable_by_key(wanted - 1, |(rank, _)| *rank);
    ranked[..wanted].sort_unstable_by_key(|(rank, _)| *rank);
    let in_turn = ranked[..wanted].iter().cycle().skip(turn).take(wanted.min(among));
    let read = |offer: Offer| {
        let reading = offer.1.read(now);
        let refusal = if refuses(&offer) { REFUSAL_LAG } else { Duration::ZERO };
        Reading { lag: reading.lag.max(refusal) + reading.drag, ..reading }
    };
    let compared = Vec::from_iter(in_turn.map(|&(_, offer)| (offer, read(offer))));

    // While the leader stalls, all servers are late, and none is to blame.
    let least_lag = compared.iter().map(|(_, reading)| reading.lag).min()?;
    let margin = margin_for(steering, job, &compared[0].1);
    let mut prompt = compared.iter().filter(|(_, reading)| reading.lag <= 2 * least_lag + margin);
    let mut chosen = prompt.next()?;
    let is_detour = chosen.0.0 != compared[0].0.0
        || turn == 0
            && (refuses(&home) || job.is_put() && home.1.is_shunned(now))
            && chosen.0.0 != home.0;
    let cost = |reading: &Reading| reading.backlog + reading.lag;
    // No reader of a small value is referred.
    let price = |other| if job.placed_bytes().is_some() { LEAST_GAIN } else { other + FAR_BEHIND };
    if job.makes_keeper()
        && chosen.1.report.is_some_and(|report| report.refers)
        && let Some(other) =
            prompt.filter(|(_, it)| it.report.is_some()).min_by_key(|(_, it)| cost(it))
        && cost(&other.1) + price(cost(&other.1)) < cost(&chosen.1)
    {
        chosen = other;
    }
    let &(offer, reading) = chosen;
    Some(Choice { offer, reading, is_home: offer.0 == home.0, is_detour })
}

/// The lag that a request bears at its first server. It is the larger, the more it costs to go elsewhere.
fn margin_for(steering: &Steering, job: &Job, first: &Reading) -> Duration {
    let reads = &steering.0.usual[0];
    LEAST_MARGIN.max(match job.kind {
        _ if job.may_have_keeper() => reads.late_after().unwrap_or_default() + first.relaying(),
        Kind::Read | Kind::Delete => reads.median(),
        Kind::Put(_) | Kind::Other => reads.late_after().unwrap_or_default(),
    })
}
