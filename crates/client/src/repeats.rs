//! What keeps a client from prolonging an overload. See journal/decisions/repeat-budget.md.
//!
//! - A request that got `SlowDown` needs a [`Ticket`] to be sent again, and waits for one in turn.
//!   Moving on from a server that has failed needs none, so a failover never waits here.
//! - After a `SlowDown` or a timeout, the client is *strained* for a moment. Its
//!   [endpoints](crate::Endpoint::sharing) then ask before they send a body, and wait longer for a server
//!   that is serving. It sends no hedges.
//! - A steering client is strained only if many servers refuse. But one with few requests cannot tell, so it
//!   asks first after any `SlowDown`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// Each success earns this much of a ticket.
const TICKETS_PER_SUCCESS: f64 = 0.1;
const HEDGES_PER_SUCCESS: f64 = 0.05;
/// Time earns tickets too, up to [`RESERVE`], so a client whose requests all wait still tries some.
const TICKET_PERIOD: Duration = Duration::from_millis(100);
const RESERVE: f64 = 100.0;
const FIRST_HEDGES: f64 = 10.0;
/// It earns hedges likewise, up to [`FIRST_HEDGES`]. A client whose only request is stuck has no successes.
const HEDGE_PERIOD: Duration = Duration::from_secs(1);
/// Savings fade over about this time. So a client can repeat a second's worth of its requests at once.
const MEMORY: Duration = Duration::from_secs(10);
const STRAIN: Duration = Duration::from_secs(2);

/// The budget that all of one client's requests share, whichever servers they go to. Clones share it too.
#[derive(Clone, Default)]
pub struct RepeatBudget(Arc<Shared>);

#[derive(Default)]
struct Shared {
    account: Mutex<Account>,
    /// The first in line for a ticket holds this.
    line: tokio::sync::Mutex<()>,
    earned: Notify,
}

struct Account {
    tickets: f64,
    hedges: f64,
    updated_at: Instant,
    strained_until: Instant,
    asks_until: Instant,
}

/// Leave to repeat one refused request. It is spent unless it is given back.
pub struct Ticket(RepeatBudget, f64);

impl RepeatBudget {
    /// Counts a request that was served.
    pub fn note_success(&self) {
        self.earn(TICKETS_PER_SUCCESS, HEDGES_PER_SUCCESS);
    }

    /// Counts a `SlowDown` or a timeout.
    pub fn note_strain(&self) {
        self.note_refusal();
        self.0.account.lock().strained_until = Instant::now() + STRAIN;
    }

    /// Counts a `SlowDown` that may be one server's alone.
    pub fn note_refusal(&self) {
        self.0.account.lock().asks_until = Instant::now() + STRAIN;
    }

    /// Whether a body is to wait until its server has asked for it.
    pub fn asks_first(&self) -> bool {
        Instant::now() < self.0.account.lock().asks_until
    }

    /// Whether there has just been a `SlowDown` or a timeout.
    pub fn is_strained(&self) -> bool {
        Instant::now() < self.0.account.lock().strained_until
    }

    /// Waits until a refused request may be sent again. Dropping this gives up its place in line.
    pub async fn ticket(&self) -> Ticket {
        let _first = self.0.line.lock().await;
        while !self.update(|account| spend(&mut account.tickets, 1.0)) {
            _ = timeout(TICKET_PERIOD, self.0.earned.notified()).await;
        }
        Ticket(self.clone(), 1.0)
    }

    /// Takes so many tickets at once, if they are there and nobody waits for one.
    pub fn try_tickets(&self, count: u32) -> Option<Ticket> {
        let _first = self.0.line.try_lock().ok()?;
        let is_paid = self.update(|account| spend(&mut account.tickets, count.into()));
        is_paid.then(|| Ticket(self.clone(), count.into()))
    }

    /// Whether a late request may be sent to a second server now. If so, that is counted.
    pub fn try_hedge(&self) -> bool {
        !self.is_strained() && self.update(|account| spend(&mut account.hedges, 1.0))
    }

    fn earn(&self, tickets: f64, hedges: f64) {
        let is_first_ticket = self.update(|account| {
            let had_none = account.tickets < 1.0;
            account.tickets += tickets;
            account.hedges += hedges;
            had_none && account.tickets >= 1.0
        });
        if is_first_ticket {
            self.0.earned.notify_one();
        }
    }

    fn update<T>(&self, change: impl FnOnce(&mut Account) -> T) -> T {
        let mut account = self.0.account.lock();
        account.advance(Instant::now());
        change(&mut account)
    }
}

impl Ticket {
    /// The repeat was served, and so wasted nothing. One that was not prompt gets only half of its ticket
    /// back, so that a backlog drains without keeping the servers' queues full.
    pub fn give_back(self, was_prompt: bool) {
        self.0.earn(if was_prompt { self.1 } else { self.1 / 2.0 }, 0.0);
    }
}

impl Default for Account {
    fn default() -> Account {
        let now = Instant::now();
        Account {
            tickets: RESERVE,
            hedges: FIRST_HEDGES,
            updated_at: now,
            strained_until: now,
            asks_until: now,
        }
    }
}

impl Account {
    fn advance(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let kept = (-elapsed.div_duration_f64(MEMORY)).exp();
        let fade = |saved: f64, floor: f64| saved.min(floor + (saved - floor) * kept);
        let earned = RESERVE.min(self.tickets + elapsed.div_duration_f64(TICKET_PERIOD));
        self.tickets = fade(self.tickets, RESERVE).max(earned);
        let earned = FIRST_HEDGES.min(self.hedges + elapsed.div_duration_f64(HEDGE_PERIOD));
        self.hedges = fade(self.hedges, FIRST_HEDGES).max(earned);
    }
}

fn spend(saved: &mut f64, price: f64) -> bool {
    let has_enough = *saved >= price;
    *saved -= price * f64::from(has_enough);
    has_enough
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::advance;

    use super::*;

    fn take_all(budget: &RepeatBudget) -> Vec<Ticket> {
        std::iter::from_fn(|| tokio::task::unconstrained(budget.ticket()).now_or_never()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn refused_repeats_are_a_tenth_of_the_successes_and_served_ones_are_free() {
        let budget = RepeatBudget::default();
        assert_eq!(take_all(&budget).len(), 100);
        (0..205).for_each(|_| budget.note_success());
        let tickets = take_all(&budget);
        assert_eq!(tickets.len(), 20);
        tickets.into_iter().for_each(|ticket| ticket.give_back(true));
        take_all(&budget).into_iter().for_each(|ticket| ticket.give_back(false));
        assert_eq!(take_all(&budget).len(), 10);
    }

    #[tokio::test(start_paused = true)]
    async fn time_alone_earns_a_few_tickets_and_savings_fade() {
        let (budget, began) = (RepeatBudget::default(), Instant::now());
        take_all(&budget);
        budget.ticket().await;
        assert_eq!(began.elapsed(), TICKET_PERIOD);
        (0..100_000).for_each(|_| budget.note_success());
        advance(10 * MEMORY).await;
        assert_eq!(take_all(&budget).len(), 100);
    }

    #[tokio::test(start_paused = true)]
    async fn hedges_are_a_twentieth_and_stop_under_strain() {
        let budget = RepeatBudget::default();
        (0..210).for_each(|_| budget.note_success());
        budget.note_strain();
        assert!(!budget.try_hedge());
        advance(STRAIN).await;
        assert_eq!((0..100).filter(|_| budget.try_hedge()).count(), 18);
        assert_eq!(take_all(&budget).len(), 117, "hedges take no tickets");
    }
}
