//! Whom to ask in another set.
//!
//! Servers ping only their own set, so all that is known of a foreign one is whether it has lately
//! failed to answer. And each that is spoken to costs a connection, so only so many are. Beyond
//! those, a server speaks to its *counterpart* in each set: the one at its own place.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_env::{Lane, Moment};

use super::Peers;
use crate::rpc::message::{Reply, Request};

/// How long a server that has failed to answer is asked only after the others.
const SUSPICION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Contacts {
    used: BTreeMap<ServerId, Moment>,
    /// No room can come free before this.
    full_until: Moment,
    failed: BTreeMap<ServerId, Moment>,
}

impl Peers {
    /// Whether it is worth asking this very server, of any set, when another could do instead.
    pub fn is_handy(&self, server: ServerId) -> bool {
        if !self.identity.is_foreign(server) {
            return self.is_healthy(server);
        }
        let (now, contacts) = (self.env.now(), &mut *self.contacts.lock());
        if contacts.used.len() >= self.most_contacts && now >= contacts.full_until {
            contacts.used.retain(|_, &mut at| now < at + self.contact_idle);
            contacts.full_until = now + self.contact_idle / 8;
            tracing::debug!(left = contacts.used.len(), "ran out of contacts in other sets");
        }
        let is_handy =
            contacts.used.len() < self.most_contacts || contacts.used.contains_key(&server);
        if is_handy {
            contacts.used.insert(server, now);
        }
        is_handy
    }

    /// Notes that a server has not answered, or not in time.
    fn suspect(&self, server: ServerId) {
        self.contacts.lock().failed.insert(server, self.env.now());
    }

    /// The servers of another set in the order in which to ask them: `first` if it is handy, then
    /// from the counterpart on, with the suspected ones and the one to `spare` last.
    pub fn contacts(
        &self,
        set: SetId,
        first: Option<ServerId>,
        spare: Option<ServerId>,
    ) -> Vec<ServerId> {
        let (shape, now) = (self.identity.shape, self.env.now());
        let first = first.filter(|&first| self.is_handy(first));
        let (mut servers, contacts) =
            (set.servers(shape).collect::<Vec<_>>(), self.contacts.lock());
        servers.rotate_left(self.identity.me.place(shape).index());
        servers.sort_by_key(|&server| {
            (contacts.is_suspected(server, now), Some(server) == spare, Some(server) != first)
        });
        servers
    }

    /// Asks these servers until `take` makes something of a reply. The next is asked as soon as one
    /// cannot be reached, and twice as many whenever `hedge` has passed. A server that answers with
    /// anything else may well speak for its set, so no more are asked this time.
    pub async fn ask_any<T>(
        self: &Arc<Self>,
        servers: Vec<ServerId>,
        (lane, request): (Lane, impl Fn() -> Request),
        hedge: Duration,
        take: impl Fn(Reply) -> Option<T>,
    ) -> Option<T> {
        let (mut servers, mut silent, mut replies) =
            (servers.into_iter(), Vec::new(), FuturesUnordered::new());
        let (mut more, mut wait) = (1, hedge);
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
