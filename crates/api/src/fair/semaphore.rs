//! A semaphore for bytes that serves clients round robin, and can keep room for those that hold
//! little.
//!
//! Round robin is enough if bytes are released promptly, or can be evicted. It is not enough if a
//! client decides how long it holds them, since everybody else would wait that long. In that case a
//! principal may take more only while it holds less than some multiple of what is still free. This
//! is the dynamic threshold of a switch's shared buffer (Choudhury and Hahne, 1998): a lone
//! principal can use most of the capacity, and some is always left for the next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::channel::oneshot;
use parking_lot::Mutex;

use super::queue::{Queue, Ticket};
use super::ranking::{PrincipalId, Ranking};
use super::{Client, Tier};

/// Once a key's presigned URLs together hold a sixth of the capacity, a URL that holds more than
/// its equal share of that sixth must wait. A few greedy URLs then leave room for the key's other
/// URLs. With a third, eight URLs that stalled with two segments each could still use up their
/// principal's share.
const URL_PARTS: u64 = 6;

/// What a [`Semaphore`] does besides serving clients in turn.
#[derive(Clone, Copy)]
pub enum Sharing {
    /// Nothing: any client may take all that is free.
    Turns,
    /// A principal waits while it holds at least this many times the free bytes.
    Threshold(f64),
    /// Like `Threshold`, but presigned URLs only take turns within their principal's part. It is for
    /// bytes that stay held until somebody needs them, which a URL could wait for in vain.
    PrincipalThreshold(f64),
    /// Like `Threshold`, but the last request may exceed the capacity, so a large one need not wait
    /// for a gap. The largest principal may thus be over its threshold, as it is after the capacity
    /// has been lowered. That excess counts against nobody else.
    SoftThreshold(f64),
}

/// A number of bytes that clients share.
pub struct Semaphore {
    /// A copy of `usage.used_bytes` that can be read without the lock.
    used_bytes: AtomicU64,
    state: Mutex<State>,
}

/// Which queue a request waits in. The first is served first.
#[derive(Clone, Copy)]
enum Standing {
    Begun,
    New,
}

struct State {
    queues: [Queue<Waiter>; 2],
    usage: Usage,
}

struct Usage {
    sharing: Sharing,
    capacity_bytes: u64,
    used_bytes: u64,
    /// What each principal holds. This and the rest are tracked only if there is a threshold.
    held: Ranking,
    /// What each principal is waiting for, together with what it holds.
    asked: Ranking,
    /// The bytes of each presigned URL that has any.
    urls: BTreeMap<PrincipalId, BTreeMap<u64, u64>>,
}

struct Waiter {
    bytes: u64,
    /// The bytes that its permit already holds. They do not count against it, or a request could
    /// block itself.
    own_bytes: u64,
    granted: oneshot::Sender<()>,
}

/// Bytes that go back to their semaphore when this is dropped.
pub struct Permit {
    semaphore: Arc<Semaphore>,
    client: Client,
    bytes: u64,
}

impl Semaphore {
    /// A semaphore whose bytes are all free.
    pub fn new(capacity_bytes: u64, sharing: Sharing) -> Arc<Semaphore> {
        let usage = Usage {
            sharing,
            capacity_bytes,
            used_bytes: 0,
            held: Ranking::default(),
            asked: Ranking::default(),
            urls: BTreeMap::new(),
        };
        let state = Mutex::new(State { queues: [Queue::new(), Queue::new()], usage });
        Arc::new(Semaphore { used_bytes: AtomicU64::new(0), state })
    }

    /// A permit that has no bytes yet.
    pub fn permit(self: &Arc<Self>, client: Client) -> Permit {
        Permit { semaphore: self.clone(), client, bytes: 0 }
    }

    /// The bytes of all permits.
    pub fn used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// Changes the capacity. Permits keep what they have.
    pub fn set_capacity(&self, bytes: u64) {
        self.change(|state| state.usage.capacity_bytes = bytes);
    }

    /// Whether a client would be let in if the threshold were `factor`. A caller can thus hold new
    /// requests to a lower threshold than those that have begun.
    pub fn is_under_threshold(&self, client: Client, factor: f64) -> bool {
        let usage = &self.state.lock().usage;
        usage.principal_has_room(client, 0, factor) && usage.url_has_room(client, 0)
    }

    /// Whether a client's wait is due to one other principal: without that one there would be room
    /// for all that is asked, or it asks for more than all the rest together.
    pub fn is_crowded_out(&self, client: Client) -> bool {
        let usage = &self.state.lock().usage;
        let rival_bytes = usage.asked.largest(Some(principal_of(client)));
        let rest_bytes = usage.asked.total_bytes() - rival_bytes;
        rival_bytes > 0 && rest_bytes <= rival_bytes.max(usage.capacity_bytes)
    }

    /// Makes a change, and then serves the waiters that there is room for.
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        state.serve_waiters();
        self.used_bytes.store(state.usage.used_bytes, Ordering::Relaxed);
        result
    }
}

impl State {
    /// A waiter that is too large for what is free keeps its turn, so small ones cannot starve it.
    fn serve_waiters(&mut self) {
        let State { queues, usage } = self;
        for queue in queues {
            while !queue.is_empty()
                && usage.free_bytes() > 0
                && let Some((ticket, waiter)) =
                    queue.next(|tier, client, waiter| usage.may_go(tier, client, waiter.own_bytes))
            {
                if !usage.fits(waiter.bytes) {
                    return;
                }
                let waiter = queue.serve(ticket).expect("it has just been found");
                usage.record_waiting(ticket.client, waiter.bytes, 0);
                usage.record(ticket.client, 0, waiter.bytes);
                waiter.granted.send(()).ok();
            }
        }
    }

    fn try_take(&mut self, permit: &Permit, bytes: u64) -> bool {
        let Permit { client, bytes: own_bytes, .. } = *permit;
        let may_go = |&tier| self.usage.may_go(tier, client, own_bytes);
        let is_granted = self.queues.iter().all(Queue::is_empty)
            && self.usage.fits(bytes)
            && Tier::ALL.iter().all(may_go);
        if is_granted {
            self.usage.record(client, 0, bytes);
        }
        is_granted
    }
}

impl Usage {
    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.used_bytes - self.excess_bytes())
    }

    /// What the largest principal holds beyond the threshold that it would have if it were alone.
    fn excess_bytes(&self) -> u64 {
        let Sharing::SoftThreshold(factor) = self.sharing else { return 0 };
        let threshold_bytes = (self.capacity_bytes as f64 * factor / (factor + 1.0)).ceil() as u64;
        self.held.largest(None).saturating_sub(threshold_bytes)
    }

    fn fits(&self, bytes: u64) -> bool {
        matches!(self.sharing, Sharing::SoftThreshold(_)) || bytes <= self.free_bytes()
    }

    fn may_go(&self, tier: Tier, client: Client, own_bytes: u64) -> bool {
        let (factor, limits_urls) = match self.sharing {
            Sharing::Turns => return true,
            Sharing::PrincipalThreshold(factor) => (factor, false),
            Sharing::Threshold(factor) | Sharing::SoftThreshold(factor) => (factor, true),
        };
        match tier {
            Tier::Principal => self.principal_has_room(client, own_bytes, factor),
            Tier::Url => !limits_urls || self.url_has_room(client, own_bytes),
            Tier::Credential | Tier::Address => true,
        }
    }

    fn principal_has_room(&self, client: Client, own_bytes: u64, factor: f64) -> bool {
        let bytes = self.held.of(principal_of(client));
        ((bytes - own_bytes) as f64) < factor * self.free_bytes() as f64
    }

    fn url_has_room(&self, client: Client, own_bytes: u64) -> bool {
        if !client.is_presigned() {
            return true;
        }
        let Some(urls) = self.urls.get(&principal_of(client)) else { return true };
        let Some(bytes) = urls.get(&client.branch(Tier::Url)) else { return true };
        let part_bytes = self.capacity_bytes / URL_PARTS;
        self.held.of(principal_of(client)) < part_bytes
            || bytes - own_bytes <= part_bytes / urls.len() as u64
    }

    /// Notes that a client has `new_bytes` in place of `old_bytes`.
    fn record(&mut self, client: Client, old_bytes: u64, new_bytes: u64) {
        let update = |bytes: &mut u64| {
            *bytes = *bytes + new_bytes - old_bytes;
            *bytes
        };
        update(&mut self.used_bytes);
        if matches!(self.sharing, Sharing::Turns) {
            return;
        }
        let (principal, url) = (principal_of(client), client.branch(Tier::Url));
        self.held.record(principal, old_bytes, new_bytes);
        self.asked.record(principal, old_bytes, new_bytes);
        if client.is_presigned() {
            let urls = self.urls.entry(principal).or_default();
            if update(urls.entry(url).or_default()) == 0 {
                urls.remove(&url);
            }
            if urls.is_empty() {
                self.urls.remove(&principal);
            }
        }
    }

    /// Notes that a client waits for `new_bytes` in place of `old_bytes`.
    fn record_waiting(&mut self, client: Client, old_bytes: u64, new_bytes: u64) {
        if !matches!(self.sharing, Sharing::Turns) {
            self.asked.record(principal_of(client), old_bytes, new_bytes);
        }
    }
}

fn principal_of(client: Client) -> PrincipalId {
    [client.branch(Tier::Credential), client.branch(Tier::Principal)]
}

impl Permit {
    /// How many bytes it has.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Adds bytes if there is room and nobody is waiting.
    pub fn try_grow(&mut self, bytes: u64) -> bool {
        let is_granted = bytes == 0 || self.semaphore.change(|state| state.try_take(self, bytes));
        if is_granted {
            self.bytes += bytes;
        }
        is_granted
    }

    /// Adds bytes in its client's turn. If the future is dropped, nothing is added.
    pub async fn grow(&mut self, bytes: u64) {
        self.grow_as(Standing::New, bytes).await
    }

    /// The same for work that has begun, which goes before all that has not.
    pub async fn grow_first(&mut self, bytes: u64) {
        self.grow_as(Standing::Begun, bytes).await
    }

    async fn grow_as(&mut self, standing: Standing, bytes: u64) {
        if self.try_grow(bytes) {
            return;
        }
        let (granted, is_granted) = oneshot::channel();
        let waiter = Waiter { bytes, own_bytes: self.bytes, granted };
        let ticket = self.semaphore.change(|state| {
            state.usage.record_waiting(self.client, 0, bytes);
            state.queues[standing as usize].push(self.client, waiter)
        });
        let mut waiting =
            Waiting { semaphore: &self.semaphore, standing, ticket: Some(ticket), bytes };
        is_granted.await.expect("only this future removes a waiter that has not been served");
        waiting.ticket = None;
        self.bytes += bytes;
    }

    /// Gives bytes back, or counts bytes that are in use already, even beyond the capacity.
    pub fn resize(&mut self, bytes: u64) {
        if bytes != self.bytes {
            self.semaphore.change(|state| state.usage.record(self.client, self.bytes, bytes));
            self.bytes = bytes;
        }
    }

    /// Moves up to `bytes` into a permit of their own.
    pub fn split(&mut self, bytes: u64) -> Permit {
        let bytes = bytes.min(self.bytes);
        self.bytes -= bytes;
        Permit { semaphore: self.semaphore.clone(), client: self.client, bytes }
    }

    /// Takes over the bytes of another permit of the same semaphore and client.
    pub fn merge(&mut self, mut other: Permit) {
        let is_alike =
            Arc::ptr_eq(&self.semaphore, &other.semaphore) && self.client == other.client;
        assert!(is_alike, "bytes go back to the account that they were taken from");
        self.bytes += std::mem::take(&mut other.bytes);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// A pending [`Permit::grow`]. If it is dropped, it leaves the queue, or returns the bytes that
/// were just granted.
struct Waiting<'a> {
    semaphore: &'a Semaphore,
    standing: Standing,
    ticket: Option<Ticket>,
    bytes: u64,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let Some(ticket) = self.ticket else { return };
        self.semaphore.change(|state| match state.queues[self.standing as usize].cancel(ticket) {
            Some(_) => state.usage.record_waiting(ticket.client, self.bytes, 0),
            None => state.usage.record(ticket.client, self.bytes, 0),
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;

    use super::*;

    #[test]
    fn work_that_has_begun_passes_new_work_but_not_its_principals_threshold() {
        let semaphore = Semaphore::new(15, Sharing::SoftThreshold(2.0));
        let [mut held, mut new, mut begun] = [(); 3].map(|()| semaphore.permit(Client::default()));
        assert!(held.try_grow(10));
        let (mut new, mut begun) = (Box::pin(new.grow(10)), Box::pin(begun.grow_first(10)));
        assert!(new.as_mut().now_or_never().is_none() && begun.as_mut().now_or_never().is_none());
        let mut other = semaphore.permit(Client::default().with(Some("other"), None));
        assert!(other.grow(1).now_or_never().is_some());
        drop((held, other));
        assert!(begun.now_or_never().is_some() && new.now_or_never().is_none());
    }

    fn own(key: &str) -> Client {
        Client::default().with(Some(key), None)
    }

    fn url(key: &str, number: usize) -> Client {
        Client::default().with(Some(key), Some(&number.to_string()))
    }

    fn ask(semaphore: &Arc<Semaphore>, client: Client, bytes: u64) -> BoxFuture<'static, Permit> {
        let mut permit = semaphore.permit(client);
        async move {
            permit.grow(bytes).await;
            permit
        }
        .boxed()
    }

    /// Asks for bytes that cannot be had at once.
    fn wait(semaphore: &Arc<Semaphore>, client: Client, bytes: u64) -> BoxFuture<'static, Permit> {
        let mut waiting = ask(semaphore, client, bytes);
        assert!((&mut waiting).now_or_never().is_none());
        waiting
    }

    /// Has each client in turn take one byte, for as long as any can.
    fn hog(semaphore: &Arc<Semaphore>, clients: &[Client]) -> Vec<Permit> {
        let attempts = clients.iter().cycle().take(10_000);
        attempts.filter_map(|&client| ask(semaphore, client, 1).now_or_never()).collect()
    }

    #[test]
    fn turns_alternate_among_keys_then_between_a_key_and_its_urls_and_then_among_those() {
        let semaphore = Semaphore::new(1, Sharing::Turns);
        let mut holder = ask(&semaphore, own("x"), 1).now_or_never();
        let clients = [url("a", 1), url("a", 1), url("a", 2), own("a"), own("b"), own("b")];
        let mut waiting: Vec<_> =
            clients.iter().map(|&client| wait(&semaphore, client, 1)).zip(0..).collect();
        let mut order = Vec::new();
        while holder.take().is_some() {
            waiting.retain_mut(|(asked, number)| {
                let Some(permit) = asked.now_or_never() else { return true };
                holder = Some(permit);
                order.push(*number);
                false
            });
        }
        assert_eq!(order, [0, 4, 3, 5, 2, 1]);
    }

    #[test]
    fn any_number_of_urls_leave_room_for_their_key_though_they_are_waiting() {
        let semaphore = Semaphore::new(90, Sharing::Threshold(2.0));
        let urls: Vec<_> = (0..1000).map(|number| url("a", number)).collect();
        let held = hog(&semaphore, &urls);
        assert_eq!(held.len(), 60);
        let _waiting: Vec<_> = urls.iter().map(|&url| wait(&semaphore, url, 1)).collect();
        assert_eq!(hog(&semaphore, &[own("a")]).len(), 20);
    }

    #[test]
    fn a_few_urls_leave_room_for_the_others() {
        let semaphore = Semaphore::new(90, Sharing::Threshold(2.0));
        let _held = hog(&semaphore, &[url("a", 1), url("a", 2)]);
        let _waiting = [1, 2].map(|number| wait(&semaphore, url("a", number), 1));
        assert!(ask(&semaphore, url("a", 3), 10).now_or_never().is_some());
    }

    #[test]
    fn a_lowered_capacity_leaves_room_beside_a_principal_that_holds_more_than_all_of_it() {
        let semaphore = Semaphore::new(900, Sharing::SoftThreshold(2.0));
        let _held = hog(&semaphore, &[own("a")]);
        semaphore.set_capacity(90);
        assert!(hog(&semaphore, &[own("a")]).is_empty());
        assert_eq!(hog(&semaphore, &[own("b")]).len(), 20);
    }

    #[test]
    fn a_wait_is_blamed_on_one_greedy_principal_but_not_on_a_crowd() {
        let semaphore = Semaphore::new(90, Sharing::SoftThreshold(2.0));
        let _held = [hog(&semaphore, &[own("a")]), hog(&semaphore, &[own("b")])];
        let _waiting = [wait(&semaphore, own("a"), 100), wait(&semaphore, own("b"), 100)];
        assert!(semaphore.is_crowded_out(own("b")) && !semaphore.is_crowded_out(own("a")));
        let _held_too = hog(&semaphore, &[own("c")]);
        let third = wait(&semaphore, own("c"), 100);
        assert!(!semaphore.is_crowded_out(own("b")));
        drop(third);
        assert!(semaphore.is_crowded_out(own("b")));
    }

    #[test]
    fn a_request_alone_can_grow_to_the_whole_capacity() {
        let semaphore = Semaphore::new(90, Sharing::Threshold(2.0));
        let mut permit = semaphore.permit(url("a", 1));
        assert_eq!((0..100).filter(|_| permit.try_grow(1)).count(), 90);
    }

    #[test]
    fn a_large_request_keeps_its_turn_and_one_that_gives_up_keeps_nothing() {
        let semaphore = Semaphore::new(10, Sharing::Turns);
        let holder = ask(&semaphore, own("a"), 5).now_or_never();
        let large = wait(&semaphore, own("b"), 10);
        let small = wait(&semaphore, own("c"), 1);
        drop(large);
        assert_eq!(semaphore.used_bytes(), 6);
        drop((holder, small));
        assert_eq!(semaphore.used_bytes(), 0);
        assert!(semaphore.state.lock().queues.iter().all(Queue::is_empty));
    }
}
