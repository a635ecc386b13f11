//! An artificial delay, so that servers on one machine can stand in for servers in several racks.
//!
//! Frames wait in their link's queue until they are due. Tokio's timers count whole milliseconds
//! and round up, which is as much as the delays worth trying, so a timer of the kernel's keeps the time.

use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::framing::Outgoing;
use crate::link::Link;

/// Frames fall due on the nearest tick, which bounds the wake-ups and adds no bias.
const TICK_NANOS: u64 = 250_000;

/// About how long it takes for an idle server to wake and send.
const WAKING: Duration = Duration::from_micros(75);

pub(crate) struct Delay {
    one_way: Duration,
    first_tick: Instant,
    /// The due time and the link of each waiting frame. The links' queues are bounded, so this is
    /// too. Every frame waits equally long, so alarms are set in the order they go off.
    alarms: Mutex<VecDeque<(Instant, Arc<Link>)>>,
    /// It is set for the first of those.
    timer: AsyncFd<OwnedFd>,
}

impl Delay {
    #[expect(deprecated, reason = "that is for types whose descriptor can change")]
    pub fn new(round_trip: Duration) -> io::Result<Delay> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        Ok(Delay {
            one_way: (round_trip / 2).saturating_sub(WAKING),
            first_tick: Instant::now(),
            alarms: Mutex::default(),
            timer: AsyncFd::with_interest(timer, Interest::READABLE)?,
        })
    }

    /// [`Link::push`], for a frame that is to leave half a round trip from now.
    pub fn push(&self, link: &Arc<Link>, frame: Outgoing) -> bool {
        let exact_nanos = (self.first_tick.elapsed() + self.one_way).as_nanos() as u64;
        let tick = (exact_nanos + TICK_NANOS / 2) / TICK_NANOS;
        let due = self.first_tick + Duration::from_nanos(tick * TICK_NANOS);
        let is_queued = link.push(frame, Some(due));
        if is_queued {
            let mut alarms = self.alarms.lock();
            if alarms.is_empty() {
                self.set_timer(due);
            }
            alarms.push_back((due, link.clone()));
        }
        is_queued
    }

    /// Wakes each link when its frames fall due.
    pub async fn run(self: Arc<Self>) {
        while let Ok(mut ringing) = self.timer.readable().await {
            // Every expiry is reported anew, so the timer need not be read.
            ringing.clear_ready();
            let (mut alarms, now) = (self.alarms.lock(), Instant::now());
            while let Some((_, link)) = alarms.pop_front_if(|(due, _)| *due <= now) {
                link.wake();
            }
            alarms.front().into_iter().for_each(|&(due, _)| self.set_timer(due));
        }
    }

    fn set_timer(&self, due: Instant) {
        // No time at all would stop it.
        let left = due.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = left.try_into().expect("a delay is short");
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("it is a timer");
    }
}
