//! Whether the machine has processors to spare. Thrift trades time for processors, which gains nothing
//! while half of them are idle. The machine's pressure cannot tell: a host's theft and a network's tunnels
//! raise it too. See `journal/decisions/calm-loops.md`.

use std::num::NonZero;
use std::time::{Duration, Instant};
use std::{fs, thread};

/// A machine that is at most this busy has processors to spare, even in the bursts of a live stream.
const ROOMY: f64 = 0.45;
/// One that is this busy has none then. Up to here its loops do not rest, since that delays every message.
const CROWDED: f64 = 0.6;
/// Requests begin to miss their limits a little above this.
const FULL: f64 = 0.75;
/// The average covers about this much of the past, which is the time between two bursts.
const MEMORY: Duration = Duration::from_secs(2);
/// The unit of the kernel's counts.
const TICK: Duration = Duration::from_millis(10);

/// The totals of all the machine's processors.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Times {
    busy: Duration,
    stolen: Duration,
}

/// How busy the machine has been. It counts as full until it has been seen not to be.
pub(crate) struct Crowding {
    /// The processors that this process may use. If they are only some of the machine's, it seems busier.
    processors: usize,
    last: Option<(Instant, Times)>,
    /// The busy part of the time that the host has left to those processors.
    busy: f64,
}

impl Crowding {
    pub fn new() -> Crowding {
        let processors = thread::available_parallelism().map_or(1, NonZero::get);
        Crowding { processors, last: None, busy: FULL }
    }

    pub fn measure(&mut self) {
        if let Some(times) = fs::read_to_string("/proc/stat").ok().and_then(|text| parse(&text)) {
            self.note(Instant::now(), times);
        }
    }

    /// How far it is worth waiting longer for a further thread, from 0 to 1.
    pub fn need_of_patience(&self) -> f64 {
        self.between(ROOMY, CROWDED)
    }

    /// How far it is worth resting between two looks at the sockets.
    pub fn need_of_rest(&self) -> f64 {
        self.between(CROWDED, FULL)
    }

    fn between(&self, low: f64, high: f64) -> f64 {
        ((self.busy - low) / (high - low)).clamp(0.0, 1.0)
    }

    fn note(&mut self, now: Instant, times: Times) {
        if let Some((at, before)) = self.last.replace((now, times)) {
            let elapsed = now - at;
            let stolen = times.stolen.saturating_sub(before.stolen);
            let left = (elapsed * self.processors as u32).saturating_sub(stolen).max(TICK);
            let busy = times.busy.saturating_sub(before.busy).div_duration_f64(left).min(1.0);
            self.busy += (busy - self.busy) * elapsed.div_duration_f64(MEMORY + elapsed);
        }
    }
}

fn parse(text: &str) -> Option<Times> {
    let counts = text.lines().next()?.strip_prefix("cpu ")?.split_whitespace();
    let counts: Vec<u64> = counts.map(|it| it.parse().ok()).collect::<Option<_>>()?;
    let &[user, nice, system, _idle, _iowait, irq, softirq, steal] = counts.first_chunk()?;
    let time = |ticks: u64| Duration::from_millis(ticks * TICK.as_millis() as u64);
    Some(Times { busy: time(user + nice + system + irq + softirq), stolen: time(steal) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_machine_that_uses_most_of_what_its_host_leaves_it_is_crowded() {
        let crowding_at = |(busy_percent, stolen_percent): (u32, u32)| {
            let (mut crowding, began) =
                (Crowding { processors: 4, ..Crowding::new() }, Instant::now());
            let note = |second: u32| {
                let passed = Duration::from_secs(second.into());
                let [busy, stolen] = [busy_percent, stolen_percent].map(|it| passed * 4 * it / 100);
                crowding.note(began + passed, Times { busy, stolen });
                [crowding.need_of_patience(), crowding.need_of_rest()]
                    .map(|it| (it * 10.0).round() as u8)
            };
            let verdicts = Vec::from_iter((0..60).map(note));
            assert_eq!(verdicts[0], [10, 10], "nothing is known yet");
            verdicts[59]
        };
        let machines = [(35, 6), (54, 0), (80, 0), (33, 50), (0, 100)];
        assert_eq!(machines.map(crowding_at), [[0, 0], [6, 0], [10, 10], [10, 4], [0, 0]]);
    }

    #[test]
    fn the_kernels_counts_are_read() {
        let (busy, stolen) = (Duration::from_millis(1030), Duration::from_millis(1280));
        assert_eq!(parse("cpu  1 2 4 8 16 32 64 128 0 0\ncpu0 1\n"), Some(Times { busy, stolen }));
        assert_eq!([parse(""), parse("cpu  1 2 3\n")], [None, None]);
    }
}
