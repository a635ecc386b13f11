//! Choosing which server to ask in another set.
//!
//! Servers ping only their own set, so all that is known of a server in another set is whether it
//! has lately failed to answer. Each one that is asked costs a connection, so their number is
//! limited. Beyond that limit, a server uses only its *counterpart* in each set.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_core::policy::health::Work;
use shardwright_env::{Lane, Moment};

use super::Peers;
use crate::rpc::message::{Reply, Request};

/// A server that has failed to answer is asked last for this long.
const SUSPICION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Contacts {
    /// When each server was last chosen.
    used: BTreeMap<ServerId, Moment>,
    /// While the table is full, idle entries are not looked for again before this time.
    full_until: Moment,
    /// When each server last failed to answer.
    failed: BTreeMap<ServerId, Moment>,
}

impl Peers {
    /// Whether to ask this particular server when another could do instead. One of this set must be
    /// healthy. One of another set must fit within the limit on connections, and then counts
    /// towards it.
    pub fn reserve_for_optional_work(&self, server: ServerId) -> bool {
        if !self.identity.is_foreign(server) {
            return self.is_quick(server);
        }
        let now = self.env.now();
        let contacts = &mut *self.contacts.lock();
        if contacts.used.len() >= self.max_contacts && now >= contacts.full_until {
            contacts.used.retain(|_, &mut at| now < at + self.contact_idle);
            contacts.full_until = now + self.contact_idle / 8;
            tracing::debug!(left = contacts.used.len(), "ran out of contacts in other sets");
        }
        let fits = contacts.used.len() < self.max_contacts || contacts.used.contains_key(&server);
        if fits {
            contacts.used.insert(server, now);
        }
        fits
    }

    /// Whether a server of any set seems to be serving, and has not lately failed to answer.
    pub fn is_likely_to_answer(&self, server: ServerId) -> bool {
        (self.identity.is_foreign(server) || self.can_do(server, Work::Necessary))
            && !self.contacts.lock().is_suspected(server, self.env.now())
    }

    /// Notes that a server has not answered, or not in time.
    fn suspect(&self, server: ServerId) {
        self.contacts.lock().failed.insert(server, self.env.now());
    }

    /// The servers of another set, in the order in which to ask them. `first` leads if there is a
    /// connection to spare for it, and the rest follow from the counterpart on. The one to `spare`
    /// and those that have lately failed come last.
    pub fn contacts(
        &self,
        set: SetId,
        first: Option<ServerId>,
        spare: Option<ServerId>,
    ) -> Vec<ServerId> {
        let span = self.span(set);
        let now = self.env.now();
        let first = first.filter(|&first| self.reserve_for_optional_work(first));
        let mut servers = span.servers().collect::<Vec<_>>();
        let contacts = self.contacts.lock();
        servers.rotate_left(span.place(span.counterpart(self.identity.me)).index());
        servers.sort_by_key(|&server| {
            (contacts.is_suspected(server, now), Some(server) == spare, Some(server) != first)
        });
        servers
    }

    /// Asks these servers in order until one answers, and returns what `take` makes of that reply.
    /// The next is asked as soon as one refuses or cannot be reached. Each time `hedge` passes
    /// without an answer, the number of servers that have been asked doubles, and so does the wait.
    /// Any other reply than a refusal probably holds for the whole set, so it ends the attempt.
    pub async fn ask_any<T>(
        self: &Arc<Self>,
        servers: Vec<ServerId>,
        (lane, request): (Lane, impl Fn() -> Request),
        hedge: Duration,
        take: impl Fn(Reply) -> Option<T>,
    ) -> Option<T> {
        let mut servers = servers.into_iter();
        let mut silent = Vec::new();
        let mut replies = FuturesUnordered::new();
        let mut more = 1;
        let mut wait = hedge;
        loop {
            for server in servers.by_ref().take(more) {
                let reply = self.call(server, lane, request());
                replies.push(async move { (server, reply.await) });
                silent.push(server);
            }
            let Some(reply) = self.env.timeout(wait, replies.next()).await else {
                silent.iter().for_each(|&server| self.suspect(server));
                (more, wait) = (silent.len(), wait * 2);
                continue;
            };
            let (server, reply) = reply?;

            if let Reply::Refused = reply {
                self.suspect(server);
                silent.retain(|&other| other != server);
                more = 1;
                continue;
            }
            if let Reply::Short | Reply::Full = reply {
                self.suspect(server);
            } else {
                self.contacts.lock().failed.remove(&server);
            }
            return take(reply);
        }
    }
}

impl Contacts {
    fn is_suspected(&self, server: ServerId, now: Moment) -> bool {
        self.failed.get(&server).is_some_and(|&at| now < at + SUSPICION)
    }
}
