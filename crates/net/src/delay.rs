//! An artificial delay, so that servers on one machine can stand in for servers in several racks.
//!
//! Frames wait in their link's queue until they are due. Tokio's timers count whole milliseconds
//! and round up, which is as much as the delays worth trying, so a thread keeps the time instead.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use crate::framing::Outgoing;
use crate::link::Link;

/// Frames fall due on the nearest tick, which bounds the thread's wake-ups and adds no bias.
const TICK_NANOS: u64 = 250_000;

/// About how long it takes for the thread to wake and then to wake the connection's task.
const WAKING: Duration = Duration::from_micros(175);

pub(crate) struct Delay {
    one_way: Duration,
    first_tick: Instant,
    /// The due time and the link of each waiting frame. The links' queues are bounded, so this is
    /// too.
    alarms: mpsc::Sender<(Instant, Arc<Link>)>,
}

impl Delay {
    /// Starts the thread, which ends when this is dropped.
    pub fn new(round_trip: Duration) -> Delay {
        let (alarms, set) = mpsc::channel::<(Instant, Arc<Link>)>();
        thread::spawn(move || {
            // Every frame waits equally long, so alarms are set in the order they go off.
            for (due, link) in set {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                link.wake();
            }
        });
        let one_way = (round_trip / 2).saturating_sub(WAKING);
        Delay { one_way, first_tick: Instant::now(), alarms }
    }

    /// [`Link::push`], for a frame that is to leave half a round trip from now.
    pub fn push(&self, link: &Arc<Link>, frame: Outgoing) -> bool {
        let exact_nanos = (self.first_tick.elapsed() + self.one_way).as_nanos() as u64;
        let tick = (exact_nanos + TICK_NANOS / 2) / TICK_NANOS;
        let due = self.first_tick + Duration::from_nanos(tick * TICK_NANOS);
        link.push(frame, Some(due)) && self.alarms.send((due, link.clone())).is_ok()
    }
}
