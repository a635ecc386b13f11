//! When a request is tried again.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use crate::{Error, RepeatBudget, Ticket};

const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// The client backs off once all servers have failed, or this many.
pub(super) const MAX_ROUND: usize = 25;

pub(super) struct Pace {
    pub began: Instant,
    give_up_after: Duration,
    backoff: Duration,
    pub failures: usize,
    round: usize,
    budget: RepeatBudget,
    pub ticket: Option<Ticket>,
}

impl Pace {
    pub fn new(give_up_after: Duration, servers: usize, budget: &RepeatBudget) -> Pace {
        let round = servers.min(MAX_ROUND);
        Pace {
            began: Instant::now(),
            give_up_after,
            backoff: FIRST_BACKOFF,
            failures: 0,
            round,
            budget: budget.clone(),
            ticket: None,
        }
    }

    /// Waits until the next attempt is due, unless it is time to give up.
    pub async fn go_on(&mut self, error: &Error) -> bool {
        if self.began.elapsed() >= self.give_up_after {
            return false;
        }
        self.failures += 1;
        // A steered client is strained only if many servers refuse. Until then, another has room now.
        let is_overload = matches!(error, Error::Overloaded(_)) && self.budget.is_strained();
        if is_overload || self.failures.is_multiple_of(self.round) {
            sleep(self.backoff.mul_f64(rand::random_range(0.5..1.0))).await;
            self.backoff = MAX_BACKOFF.min(self.backoff * 2);
        }
        if matches!(error, Error::Overloaded(_)) {
            let time_left = self.give_up_after.saturating_sub(self.began.elapsed());
            self.ticket = timeout(time_left, Box::pin(self.budget.ticket())).await.ok();
            return self.ticket.is_some();
        }
        true
    }
}
