//! The line for the links and the processors.
//!
//! The limiter admits a flood before any of it is late. On slow links or few cores, or while many
//! servers are down, even its minimum is seconds of work, and what is late is sent again. So only a
//! *window* of values is dispersed at once. The others wait here, where they cost the links nothing,
//! even if their clients leave. A burst therefore only waits, however small the window is.
//!
//! A value leaves the links' window once most holders have it, and the other once it is covered. It has then
//! used its links, processors and disks, and only waits for the leader.
//!
//! Once the line is long and late, or a client has left it, the newest value goes first, since its
//! client will still be there for the answer. Only a value that has been passed over for seconds, in
//! a line that is still long, is refused, and not for a principal that has little of that line.
//! That wait also keeps its body from coming again at once.
//!
//! While there is a line, an upload may join it with its body unread. Otherwise the digests of values
//! that are never stored could take all the processors' time. If its client has not even sent the body, and
//! will ask again, it is refused after a short wait in a line that moves.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::fair::Tier;
use shardwright_api::{Asking, Client, Error, Result};
use shardwright_env::{Env, Moment};
use shardwright_runtime::settings::Settings;
use tokio::sync::oneshot;

use super::limiter::MIN_BYTES;
use super::pace::Pace;

/// Every gateway of a set may have this much in flight, and one more value. A smaller pack costs the
/// processors nearly as much, so a smaller window would store less, and be no quicker.
const LEAST_WINDOW_BYTES: u64 = 256 << 10;
/// A line is long if it has more of the links' windows than this, or more than the limiter takes for load.
const LONG_WINDOWS: u64 = 16;
/// A client that asks first waits for so many times `queue_delay_ms`.
const ASKING_PERIODS: u32 = 2;
/// A late line of more values than this is an overload. One SDK has 10 in flight by default.
const MANY_WAITERS: usize = 16;
/// Early refusals keep the line short, so an overload is remembered for this long after each.
pub(super) const OVERLOAD_MEMORY: Duration = Duration::from_secs(2);

/// The path to a principal in the tree of clients.
type Principal = Vec<u64>;

pub(super) struct Turnstile {
    env: Env,
    state: Mutex<State>,
}

/// A value's place in the line, and then in the window, until this is dropped.
pub(super) struct Turn {
    turnstile: Arc<Turnstile>,
    client: Client,
    number: u64,
    /// When its write was started, and how much had been delivered by then.
    start: Option<(Moment, u64)>,
    /// The time that it counts as, if not all that it has taken.
    time: Option<Duration>,
    bytes: u64,
    has_left_link: bool,
}

struct State {
    /// `None` while the link's rate is unknown.
    link_window_bytes: Option<u64>,
    /// The admitted bytes that most holders have, and that no longer count against that window.
    spread_bytes: u64,
    pace: Pace,
    late_after: Duration,
    patience: Duration,
    lines: BTreeMap<Principal, Line>,
    newest_first_since: Option<Moment>,
    overloaded_until: Moment,
    /// Numbers the arrivals and the admissions.
    events: u64,
}

/// The values of one principal.
#[derive(Default)]
struct Line {
    waiting: VecDeque<Waiter>,
    waiting_bytes: u64,
    /// The bytes in the window, by the numbers of their turns.
    admitted: BTreeMap<u64, u64>,
    admitted_bytes: u64,
    last_admission: u64,
}

struct Waiter {
    number: u64,
    bytes: u64,
    since: Moment,
    /// If not, it goes before all others. A refusal would waste a value's earlier packs, a body that was
    /// asked for, or a client's last attempt.
    may_be_passed: bool,
    admit: oneshot::Sender<()>,
}

impl Turnstile {
    pub(super) fn new(env: &Env, settings: &Settings, window_bytes: u64) -> Arc<Turnstile> {
        let mut state = State::new(settings);
        state.pace.narrow(window_bytes);
        Arc::new(Turnstile { env: env.clone(), state: Mutex::new(state) })
    }

    /// Takes in the link's window, and the part of a write's time that no window shortens.
    pub(super) fn fit_network(&self, bytes: Option<u64>, time: Duration) {
        let mut state = self.state.lock();
        state.pace.set_network_time(time);
        if std::mem::replace(&mut state.link_window_bytes, bytes) != bytes {
            state.advance(self.env.now());
        }
    }

    pub(super) fn link_window(&self) -> Option<u64> {
        self.state.lock().link_window_bytes
    }

    /// Takes a wasted write's place out of the window, and what that write may have added to it.
    pub(super) fn note_waste(&self, bytes: u64) {
        let pace = &mut self.state.lock().pace;
        pace.narrow(pace.window_bytes().saturating_sub(2 * bytes));
    }

    pub(super) fn delivered_bytes(&self) -> u64 {
        self.state.lock().pace.delivered_bytes()
    }

    pub(super) fn is_overloaded_by(&self, client: Client) -> bool {
        let state = self.state.lock();
        let waiting_bytes: u64 = state.lines.values().map(|line| line.waiting_bytes).sum();
        let own = state.lines.get(client.group(Tier::Principal));
        self.env.now() < state.overloaded_until
            && own.is_some_and(|it| it.waiting_bytes >= waiting_bytes / state.lines.len() as u64)
    }

    pub(super) fn has_line(&self) -> bool {
        self.state.lock().lines.values().any(|line| !line.waiting.is_empty())
    }

    /// Ends when a waiting client is to be refused, if it is one that asks first. It would send its body
    /// unasked after a second. Time in which nothing is stored, as in an election, does not count. A client
    /// with few attempts is refused only in an overload, since a burst or a few busy writers need only wait.
    /// Its last attempts go first, and are refused early only if many do.
    ///
    /// But in an overload none waits out its second, whether or not the line moves. The bodies would then
    /// come unasked, and stop the line for good.
    pub(super) async fn early_refusal(&self, asking: Asking) {
        if matches!(asking, Asking::Never | Asking::HeldBack) {
            return std::future::pending().await;
        }
        let (period, mut moving) = (self.state.lock().late_after, 0);
        for periods in 1.. {
            let before = self.state.lock().pace.delivered_bytes();
            self.env.sleep(period).await;
            let mut state = self.state.lock();
            moving += u32::from(state.pace.delivered_bytes() > before);
            let is_overloaded = self.env.now() < state.overloaded_until;
            let waiters = state.lines.values().flat_map(|line| &line.waiting);
            let may_refuse = match asking {
                Asking::LastTimes => waiters.filter(|it| !it.may_be_passed).count() > MANY_WAITERS,
                Asking::FewTimes => is_overloaded,
                _ => true,
            };
            if moving >= ASKING_PERIODS && may_refuse || periods > ASKING_PERIODS && is_overloaded {
                return state.overloaded_until = self.env.now() + OVERLOAD_MEMORY;
            }
        }
    }

    /// Joins the line with a pack.
    pub(super) fn join(
        self: &Arc<Self>,
        client: Client,
        bytes: u64,
        may_be_passed: bool,
    ) -> impl Future<Output = Result<Turn>> + use<> {
        let (number, admitted) =
            self.state.lock().join(client, bytes, may_be_passed, self.env.now());
        let turn = Turn {
            turnstile: self.clone(),
            client,
            number,
            start: None,
            time: None,
            bytes,
            has_left_link: false,
        };
        async { admitted.await.map(|()| turn).map_err(|_| Error::Overloaded) }
    }
}

impl Turn {
    /// Starts the clock, whose time sizes the window.
    pub(super) fn start(mut self) -> Turn {
        let Turnstile { env, state } = &*self.turnstile;
        self.start = Some((env.now(), state.lock().pace.delivered_bytes()));
        self
    }

    /// Notes that most holders have its value.
    pub(super) fn leave_link(&mut self) {
        if !std::mem::replace(&mut self.has_left_link, true) {
            let mut state = self.turnstile.state.lock();
            state.spread_bytes += self.bytes;
            state.advance(self.turnstile.env.now());
        }
    }

    pub(super) fn end(mut self, time: Duration) -> Arc<Turnstile> {
        self.time = Some(time);
        self.turnstile.clone()
    }

    /// Ends a turn whose write was never made, and so says nothing about the cluster.
    pub(super) fn abandon(mut self) {
        self.start = None;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Turnstile { env, state } = &*self.turnstile;
        let outcome = self.start.map(|(at, before)| (self.time.unwrap_or(env.since(at)), before));
        let mut state = state.lock();
        state.spread_bytes -= if self.has_left_link { self.bytes } else { 0 };
        state.leave(self.client, self.number, outcome, env.now());
    }
}

impl Line {
    fn take(&mut self, at: usize) -> Option<Waiter> {
        self.waiting.remove(at).inspect(|waiter| self.waiting_bytes -= waiter.bytes)
    }
}

impl State {
    fn new(settings: &Settings) -> State {
        State {
            link_window_bytes: None,
            spread_bytes: 0,
            pace: Pace::new(
                settings.queue_delay(),
                LEAST_WINDOW_BYTES,
                settings.write_memory_bytes,
            ),
            late_after: settings.queue_delay(),
            patience: settings.request_timeout() * 3 / 8,
            lines: BTreeMap::new(),
            newest_first_since: None,
            overloaded_until: Moment::ZERO,
            events: 0,
        }
    }

    /// Returns the turn's number, and a channel that is closed if the value is refused.
    fn join(
        &mut self,
        client: Client,
        bytes: u64,
        may_be_passed: bool,
        now: Moment,
    ) -> (u64, oneshot::Receiver<()>) {
        self.events += 1;
        let (number, (admit, admitted)) = (self.events, oneshot::channel());
        let waiter = Waiter { number, bytes, since: now, may_be_passed, admit };
        let line = self.lines.entry(client.group(Tier::Principal).into()).or_default();
        line.waiting.push_back(waiter);
        line.waiting_bytes += bytes;
        self.advance(now);
        (number, admitted)
    }

    fn leave(
        &mut self,
        client: Client,
        number: u64,
        outcome: Option<(Duration, u64)>,
        now: Moment,
    ) {
        let admitted_bytes = self.admitted_bytes();
        let principal = client.group(Tier::Principal);
        let Some(line) = self.lines.get_mut(principal) else { return };
        if let Some(bytes) = line.admitted.remove(&number) {
            line.admitted_bytes -= bytes;
            if let Some((time, delivered_before)) = outcome {
                self.pace.note(bytes, time, delivered_before, admitted_bytes - bytes);
            }
        }
        if let Ok(at) = line.waiting.binary_search_by_key(&number, |it| it.number) {
            line.take(at);
            self.newest_first_since.get_or_insert(now);
        }
        if line.admitted.is_empty() && line.waiting.is_empty() {
            self.lines.remove(principal);
        }
        self.advance(now);
    }

    fn admitted_bytes(&self) -> u64 {
        self.lines.values().map(|line| line.admitted_bytes).sum()
    }

    /// Admits values until the window is full. The last may overfill it, so none is too large.
    fn advance(&mut self, now: Moment) {
        let of_link = self.link_window_bytes.map_or(u64::MAX, |it| it + self.spread_bytes);
        let window_bytes = of_link.min(self.pace.window_bytes());
        while self.admitted_bytes() <= window_bytes && self.decide_one(now).is_some() {}
    }

    /// Admits or refuses a value of the principal that has least in the window, if any waits.
    fn decide_one(&mut self, now: Moment) -> Option<()> {
        let mut oldest = self.lines.values().filter_map(|line| line.waiting.front());
        let is_late = oldest.any(|it| now > it.since + self.late_after);
        let long_bytes = self.link_window_bytes.map_or(u64::MAX, |window| window * LONG_WINDOWS);
        let waiting_bytes: u64 = self.lines.values().map(|line| line.waiting_bytes).sum();
        let is_long = waiting_bytes > long_bytes.min(2 * MIN_BYTES);
        let reversed_at = self.newest_first_since.or(is_long.then_some(now)).filter(|_| is_late);
        self.newest_first_since = reversed_at;
        let waiters: usize = self.lines.values().map(|line| line.waiting.len()).sum();
        if reversed_at.is_some() || is_late && waiters > MANY_WAITERS {
            self.overloaded_until = now + OVERLOAD_MEMORY;
        }
        let equal_bytes = waiting_bytes / self.lines.len().max(1) as u64;
        let lines = self.lines.values_mut().filter(|line| !line.waiting.is_empty());
        let line = lines.min_by_key(|line| (line.admitted_bytes, line.last_admission))?;
        let is_overdue = |at: Moment| now > at.max(line.waiting[0].since) + self.patience;
        let next = match (line.waiting.iter().position(|it| !it.may_be_passed), reversed_at) {
            (Some(begun), _) => begun,
            (None, Some(at)) if !is_overdue(at) => line.waiting.len() - 1,
            (None, Some(_)) if is_long && line.waiting_bytes >= equal_bytes => {
                return line.take(0).map(drop);
            }
            (None, _) => 0,
        };
        let waiter = line.take(next)?;
        self.events += 1;
        line.last_admission = self.events;
        line.admitted.insert(waiter.number, waiter.bytes);
        line.admitted_bytes += waiter.bytes;
        _ = waiter.admit.send(());
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    /// The window has one value of 1 MB, and takes a step of 100 ms for it.
    struct Links {
        state: State,
        now: Moment,
        waiting: Vec<(Client, Moment, u64, oneshot::Receiver<()>)>,
        /// Whose values were admitted, and how many steps each had waited.
        served: Vec<(Client, u128)>,
        refused: usize,
    }

    impl Links {
        fn new() -> Links {
            let state =
                State { link_window_bytes: Some(900_000), ..State::new(&Settings::default()) };
            Links { state, now: Moment::ZERO, waiting: Vec::new(), served: Vec::new(), refused: 0 }
        }

        fn offer(&mut self, client: Client, count: usize, may_be_passed: bool) {
            for _ in 0..count {
                let (number, admitted) =
                    self.state.join(client, 1_000_000, may_be_passed, self.now);
                self.waiting.push((client, self.now, number, admitted));
            }
        }

        /// In each step, the default client offers so many values.
        fn run(&mut self, steps: usize, offered: usize) {
            for _ in 0..steps {
                self.offer(Client::default(), offered, true);
                let mut admitted = Vec::new();
                self.waiting.retain_mut(|(client, since, number, outcome)| {
                    match outcome.try_recv() {
                        Ok(()) => admitted.push((*client, self.now - *since, *number)),
                        Err(TryRecvError::Closed) => self.refused += 1,
                        Err(TryRecvError::Empty) => return true,
                    }
                    false
                });
                self.now += Duration::from_millis(100);
                for (client, waited, number) in admitted {
                    self.served.push((client, waited.as_millis() / 100));
                    self.state.leave(client, number, None, self.now);
                }
            }
        }

        fn waits(&self, client: Client) -> Vec<u128> {
            self.served.iter().filter(|it| it.0 == client).map(|it| it.1).collect()
        }
    }

    #[test]
    fn a_short_line_is_served_in_order() {
        let mut links = Links::new();
        links.offer(Client::default(), 6, true);
        links.run(100, 1);
        assert_eq!(links.waits(Client::default())[6..], [6; 94]);
    }

    #[test]
    fn a_burst_is_not_refused_even_after_a_stall() {
        let mut links = Links::new();
        links.offer(Client::default(), 35, true);
        links.now += Duration::from_secs(5);
        links.run(35, 0);
        assert_eq!(links.served.len(), 35);
        assert!(links.state.lines.is_empty());
    }

    #[test]
    fn under_overload_the_newest_are_served_and_the_line_stays_bounded() {
        let mut links = Links::new();
        links.run(100, 3);
        assert_eq!(links.waits(Client::default())[10..], [1; 90]);
        assert!(links.waiting.len() < 70 && links.refused > 130, "{}", links.refused);
        links.run(40, 0);
        assert!(links.state.lines.is_empty() && links.state.newest_first_since.is_none());
    }

    #[test]
    fn once_a_client_has_left_a_late_line_the_newest_goes_first() {
        let mut links = Links::new();
        links.offer(Client::default(), 6, true);
        links.run(10, 1);
        let (client, _, number, _) = links.waiting.remove(1);
        links.state.leave(client, number, None, links.now);
        links.run(5, 1);
        assert_eq!(links.waits(client)[11..], [1; 4]);
        links.run(100, 1);
        assert_eq!(links.refused, 0);
    }

    #[test]
    fn a_modest_principal_that_has_waited_out_a_stall_is_not_refused_for_a_flood() {
        let (mut links, modest) = (Links::new(), Client::default().with(Some("modest"), None));
        links.run(10, 3);
        links.offer(modest, 2, true);
        links.now += Duration::from_secs(5);
        links.run(10, 3);
        assert_eq!(links.waits(modest).len(), 2);
    }

    #[test]
    fn neither_a_later_pack_nor_a_modest_principal_is_refused_for_a_flood() {
        let (mut links, modest) = (Links::new(), Client::default().with(Some("modest"), None));
        links.offer(Client::default(), 100, false);
        links.run(50, 0);
        links.offer(modest, 2, true);
        links.run(52, 0);
        assert_eq!((links.waits(modest), links.served.len()), (vec![1, 3], 102));
    }
}
