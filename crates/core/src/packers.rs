//! Which servers join a set's small values into packs.
//!
//! A pack costs two messages and a sync for every server of its set, whatever it holds. If each
//! gateway packed its own values, a larger cluster would put fewer values in each pack, until every
//! write paid that cost. So under load the gateways forward small values to a few *packers*. There are
//! as few as can carry the load, and they change with every turn of the clock, so that none is hot.
//!
//! Nobody coordinates this. Each gateway works it out from the load that its peers report. Gateways
//! that disagree, or whose clocks do, only make more packs than were needed.

use std::iter::Sum;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How long the same servers pack. It is many packs long, since a turn's first and last are short.
pub const TURN: Duration = Duration::from_millis(100);

/// The small values that a gateway, or a whole set, has lately been taking.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// Their bytes each second.
    pub bytes_per_s: u64,
    /// The time that they spent being written in each second. 1,000 means one write at a time.
    pub busy_ms_per_s: u64,
}

impl Sum for Demand {
    fn sum<I: Iterator<Item = Demand>>(demands: I) -> Demand {
        demands.fold(Demand::default(), |sum, one| Demand {
            bytes_per_s: sum.bytes_per_s.saturating_add(one.bytes_per_s),
            busy_ms_per_s: sum.busy_ms_per_s.saturating_add(one.busy_ms_per_s),
        })
    }
}

/// What it takes for forwarding to pay.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// With fewer writes than this under way in the set, a packer would have nothing to join.
    pub least_writes: u64,
    /// The bytes of values that one packer is given each second.
    pub packer_bytes_per_s: u64,
}

impl Demand {
    fn is_light(self, limits: Limits) -> bool {
        self.busy_ms_per_s < limits.least_writes.saturating_mul(1000)
    }
}

/// How long a short pack should wait for company: half a millisecond for each write that is under way
/// in the set. A few clients that each wait for their answer are thus held up only a little.
pub fn beat(demand: Demand, limits: Limits) -> Duration {
    if demand.is_light(limits) {
        Duration::ZERO
    } else {
        Duration::from_micros(demand.busy_ms_per_s / 2)
    }
}

/// The packers of one turn, among the `candidates` of a set. If there are none, each gateway packs
/// for itself: either the load is light, or it is so heavy that each fills packs alone.
pub fn choose<T: Copy>(candidates: &[T], demand: Demand, limits: Limits, turn: u64) -> Vec<T> {
    let count = demand.bytes_per_s.div_ceil(limits.packer_bytes_per_s.max(1)).max(1);
    if demand.is_light(limits) || count > candidates.len() as u64 / 2 {
        return Vec::new();
    }
    // The first packer does not depend on the count, so gateways that disagree still mostly overlap.
    // It is scattered, or with several packers each server would serve several turns on end.
    let first = (turn.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % candidates.len();
    candidates.iter().cycle().skip(first).take(count as usize).copied().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: Limits = Limits { least_writes: 4, packer_bytes_per_s: 100 };

    fn packers(bytes_per_s: u64, writes: u64, turn: u64) -> Vec<usize> {
        let demand = Demand { bytes_per_s, busy_ms_per_s: writes * 1000 };
        choose(&Vec::from_iter(0..24), demand, LIMITS, turn)
    }

    #[test]
    fn packers_multiply_with_the_load_until_each_gateway_fills_its_own_packs() {
        let counts = [(50, 3), (50, 4), (101, 9), (1200, 99), (1201, 99)]
            .map(|(bytes_per_s, writes)| packers(bytes_per_s, writes, 7).len());
        assert_eq!(counts, [0, 1, 2, 12, 0]);
        assert!(packers(300, 9, 7).starts_with(&packers(200, 9, 7)));
        assert!(
            choose::<usize>(&[], Demand { bytes_per_s: 1, busy_ms_per_s: 9000 }, LIMITS, 0)
                .is_empty()
        );
    }

    #[test]
    fn every_candidate_gets_its_part_of_the_turns() {
        let mut turns = [0; 24];
        (0..2400).flat_map(|turn| packers(50, 9, turn)).for_each(|packer| turns[packer] += 1);
        assert!(turns.iter().all(|count| (80..=120).contains(count)), "{turns:?}");
    }
}
