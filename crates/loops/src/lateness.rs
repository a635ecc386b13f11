//! How long the server's tasks wait for their turn, as a timer finds it.
//!
//! A timer is late by whatever holds up any task: the queue of the loops, other programs on the same
//! processors, and a host that takes them away. The last part is no sign of work, since it holds up an idle
//! server too. So a thread that only sleeps measures it, and it is taken off. See `journal/decisions/batching.md`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

const TICK: Duration = Duration::from_millis(50);
/// The average covers about this many ticks. That is as long as the time between the bursts of a live
/// stream, so that the lateness is already known when the next burst comes.
const MEMORY_TICKS: u64 = 40;
/// A host's part has no such rhythm, and comes in few large pieces.
const THEFT_MEMORY_TICKS: u64 = 3 * MEMORY_TICKS;
/// A thread wakes this late where nothing is taken.
const WAKING: Duration = Duration::from_micros(100);
/// One long stall is no sign of load, so a tick counts as at most this late.
const LATEST: Duration = Duration::from_millis(15);

#[derive(Default)]
pub(crate) struct Lateness {
    all: Average<MEMORY_TICKS>,
    stolen: Average<THEFT_MEMORY_TICKS>,
}

impl Lateness {
    pub fn get(&self) -> Duration {
        self.all.get().saturating_sub(self.stolen.get())
    }

    pub async fn watch(self: Arc<Self>) {
        let lateness = self.clone();
        _ = thread::Builder::new().name("theft".into()).spawn(move || lateness.watch_theft());
        loop {
            let began = Instant::now();
            tokio::time::sleep(TICK).await;
            self.all.note(began.elapsed().saturating_sub(TICK));
        }
    }

    /// Notes how late this thread wakes, apart from its waits for other threads. It ends if the system
    /// does not count those, and then nothing is taken off.
    fn watch_theft(&self) -> Option<()> {
        let counts = File::open("/proc/thread-self/schedstat").ok()?;
        loop {
            let (queued_before, began) = (time_in_run_queue(&counts)?, Instant::now());
            thread::sleep(TICK);
            let slept = began.elapsed();
            let queued = time_in_run_queue(&counts)?.saturating_sub(queued_before);
            self.stolen.note(slept.saturating_sub(TICK + WAKING + queued));
        }
    }
}

fn time_in_run_queue(counts: &File) -> Option<Duration> {
    let mut text = [0; 64];
    let len = counts.read_at(&mut text, 0).ok()?;
    parse_time_in_run_queue(str::from_utf8(&text[..len]).ok()?)
}

/// The numbers are the nanoseconds for which a thread has run, those for which it has waited, and its turns.
fn parse_time_in_run_queue(text: &str) -> Option<Duration> {
    let [_, waited, turns] = text.split_whitespace().collect::<Vec<_>>()[..] else { return None };
    waited.parse().ok().filter(|_| turns != "0").map(Duration::from_nanos)
}

/// A moving average over about so many ticks, in nanoseconds.
#[derive(Default)]
struct Average<const TICKS: u64>(AtomicU64);

impl<const TICKS: u64> Average<TICKS> {
    fn get(&self) -> Duration {
        Duration::from_nanos(self.0.load(Relaxed))
    }

    fn note(&self, late: Duration) {
        let kept = self.0.load(Relaxed) * (TICKS - 1);
        self.0.store((kept + late.min(LATEST).as_nanos() as u64) / TICKS, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_lateness_shows_and_one_stall_hardly_does() {
        let (lateness, ms) = (Lateness::default(), Duration::from_millis);
        lateness.all.note(ms(5000));
        assert!(lateness.get() < ms(1) / 2);
        (0..100).for_each(|_| lateness.all.note(ms(4)));
        assert!((ms(3)..ms(4)).contains(&lateness.get()));
        (0..100).for_each(|_| lateness.all.note(ms(0)));
        assert!(lateness.get() < ms(1) / 2);
    }

    #[test]
    fn what_a_host_takes_does_not_count_but_work_beside_it_does() {
        let (lateness, ms) = (Lateness::default(), Duration::from_millis);
        let after = |late, stolen| {
            (0..1000).for_each(|_| lateness.all.note(ms(late)));
            (0..1000).for_each(|_| lateness.stolen.note(ms(stolen)));
            (lateness.get().as_secs_f64() * 1e3).round()
        };
        assert_eq!([after(4, 3), after(8, 3), after(1, 3)], [1.0, 5.0, 0.0]);
    }

    #[test]
    fn a_kernel_that_counts_no_waits_is_not_taken_for_one_without_any() {
        let read = ["9 417879 1\n", "9 0 2\n", "0 0 0\n", ""].map(parse_time_in_run_queue);
        assert_eq!(read, [Some(Duration::from_nanos(417_879)), Some(Duration::ZERO), None, None]);
    }
}
