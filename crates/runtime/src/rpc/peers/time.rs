//! The time of day, from the [clocks](shardwright_core::clocks) of this server's set.

use std::time::Duration;

use shardwright_api::{Present, Time};
use shardwright_core::clocks::Now;
use shardwright_core::model::ids::ServerId;

use super::Peers;

impl Peers {
    /// The time of day. Whatever dates or judges anything uses this, and not the machine's clock.
    pub fn time(&self) -> Present {
        self.clocks.lock().time(self.read_clocks())
    }

    /// Waits until enough clocks have been heard.
    pub async fn time_is_known(&self) {
        self.clock_readings.wait(|()| self.time().known().ok()).await;
    }

    /// Takes the time from `ask`, which is not awaited if this server's set can tell it.
    pub async fn borrow_time(&self, ask: impl Future<Output = Option<Time>>) {
        let asked = self.read_clocks();
        let is_unknown = matches!(self.clocks.lock().time_of_set(asked), Present::Unknown { .. });
        if is_unknown && let Some(time) = ask.await {
            self.clocks.lock().borrow(time, asked, self.read_clocks());
            self.clock_readings.set(());
        }
    }

    /// The time with which a leader dates a batch, if its log knows that `logged_ms` has passed.
    /// There is none until the next pings have come.
    pub fn time_for_log(&self, logged_ms: u64) -> Option<Time> {
        self.clocks.lock().time_for_log(logged_ms, self.read_clocks())
    }

    /// A time that has surely passed, if a majority has been heard lately. Delete only by this.
    pub fn passed_ms(&self) -> Option<u64> {
        self.clocks.lock().passed_ms(self.read_clocks())
    }

    pub(super) fn hear_clock(&self, from: ServerId, wall_ms: u64, round_trip: Duration) {
        self.clocks.lock().hear(from, wall_ms, round_trip.as_millis() as u64, self.read_clocks());
        self.clock_readings.set(());
    }

    fn read_clocks(&self) -> Now {
        Now { wall_ms: self.env.wall_ms(), steady_ms: self.env.now().as_millis() as u64 }
    }
}
