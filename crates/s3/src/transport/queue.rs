//! The length of the kernel's queue of new connections.
//!
//! A long one takes a burst, or what comes in a pause. But it is served in its own order. If it stays long, every client
//! has given up by the time that it is accepted, and nobody is served. So one that stands is made short, and the kernel
//! turns the others away for nothing, until the port has caught up.

use std::time::Duration;

use tokio::time::Instant;

use super::line::{BEHIND, GRACE};

const LONG: i32 = 4096;
const SHORT: i32 = 64;

#[derive(Default)]
pub struct KernelQueue {
    /// Since when every connection has waited there for long.
    stale_since: Option<Instant>,
    short_until: Option<Instant>,
    is_short: bool,
}

impl KernelQueue {
    pub fn is_stale(&self) -> bool {
        self.stale_since.is_some()
    }

    /// Notes how long a connection has waited there, and whether the process is short of time.
    pub fn note(&mut self, age: Duration, is_strained: bool) {
        let now = Instant::now();
        self.stale_since = self.stale_since.or(Some(now)).filter(|_| age > BEHIND);
        if self.stale_since.is_some_and(|at| now > at + BEHIND) || self.is_short && is_strained {
            self.short_until = Some(now + GRACE);
        }
    }

    /// The length that it is to have, if that has changed. Encoders do not come again, so they need a long one.
    pub fn change(&mut self, has_encoders: impl FnOnce() -> bool) -> Option<i32> {
        self.short_until.take_if(|at| *at <= Instant::now());
        let is_short = self.short_until.is_some() && !has_encoders();
        let has_changed = std::mem::replace(&mut self.is_short, is_short) != is_short;
        has_changed.then_some(if is_short { SHORT } else { LONG })
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_queue_is_short_from_when_it_stands_until_the_port_has_caught_up_but_not_after_a_pause()
     {
        let mut queue = KernelQueue::default();
        let mut accept = async |pause, age, is_strained, has_encoders| {
            advance(pause).await;
            queue.note(age, is_strained);
            queue.change(|| has_encoders)
        };
        let (none, step, long) = (Duration::ZERO, 2 * BEHIND, 9 * GRACE);
        for age in [long, long, none] {
            assert_eq!(accept(BEHIND / 4, age, true, false).await, None);
        }
        assert_eq!(accept(step, long, false, false).await, None);
        assert_eq!(accept(step, long, false, true).await, None);
        assert_eq!(accept(step, long, false, false).await, Some(SHORT));
        assert_eq!(accept(long, none, true, false).await, None);
        assert_eq!(accept(step, none, false, false).await, None);
        assert_eq!(accept(step, none, false, false).await, Some(LONG));
    }
}
