//! Access to the replicated state, for a server that does not vote.
//!
//! Such a server has no Raft log and no index. It proposes records and asks queries through one
//! voter, its *relay*, and follows its own set's part of the state through the same voter. So the
//! leader has no more peers in a cluster of 1,000 servers than in one of 25.

mod feed;
mod lookups;
mod proposals;
mod time;
mod uplink;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_api::fair::{Semaphore, Sharing};
use shardwright_api::{Error, Refusal, Result};
use shardwright_core::model::catalog::Catalog;
use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{Incarnation, ServerId, SetId};
use shardwright_core::model::record::Record;
use shardwright_core::model::set::{SetView, Size};
use shardwright_core::model::stored::Format;
use shardwright_core::policy::room::Room;
use shardwright_core::state::dating::Dater;
use shardwright_core::state::query::{AnyQuery, Query, Reach};
use shardwright_core::voting::disk_budget::RecordLimit;
use shardwright_runtime::context::Context;
use shardwright_runtime::crew::Crew;
use shardwright_runtime::errors::{invalid_peer_reply, stopping};
use shardwright_runtime::rpc::message::{RelayReply, RelayRequest};
use shardwright_runtime::stop::Stop;
use shardwright_runtime::watch::Watch;
use tokio::sync::oneshot;

use self::feed::Feed;
use self::lookups::Waiting;
use self::proposals::Proposals;
use self::uplink::Uplink;
use crate::pack_table::PackTableObserver;
use crate::turns;

/// How long a query for a page of rows may take before it is sent again.
const PAGE_TIMEOUT: Duration = Duration::from_secs(2);
/// How many listings may be at the relay at once, and how many other queries for pages.
const PAGES_IN_FLIGHT: u64 = 64;

/// A server's connection to the replicated state through a relay. Its methods are those of
/// [`Order`](crate::order::Order).
pub struct Subscriber {
    context: Arc<Context>,
    crew: Crew,
    uplink: Arc<Uplink>,
    proposals: Proposals,
    set_view: Watch<SetView>,
    sizes: Mutex<BTreeMap<SetId, Size>>,
    /// The callers that are waiting for a linearizable set view.
    urgent: Waiting<oneshot::Sender<SetView>>,
    lookups: Waiting<(AnyQuery, oneshot::Sender<Bytes>)>,
    listings: Arc<Semaphore>,
    pages: Arc<Semaphore>,
    upkeep: Arc<Semaphore>,
}

impl Subscriber {
    /// Waits for a voter's first answer, for as long as that takes. The state does not advance
    /// until [`Subscriber::start`] is called.
    pub async fn connect(
        context: &Arc<Context>,
        observer: Arc<dyn PackTableObserver>,
    ) -> Result<(Arc<Subscriber>, Feed), Stop> {
        let crew = Crew::new(context);
        let uplink = Uplink::start(context, &crew);
        let mut feed = Feed::new(context.clone(), uplink.clone(), observer);
        let set_view = feed.first_set_view().await?;
        let subscriber = Subscriber {
            context: context.clone(),
            crew,
            uplink,
            proposals: Proposals::new(context.env.clone()),
            set_view: Watch::new(set_view),
            sizes: Mutex::new(feed.sizes.clone()),
            urgent: Waiting::default(),
            lookups: Waiting::default(),
            listings: Semaphore::new(PAGES_IN_FLIGHT, turns::BY_BUCKET),
            pages: Semaphore::new(PAGES_IN_FLIGHT, Sharing::Turns),
            upkeep: Semaphore::new(PAGES_IN_FLIGHT, Sharing::Turns),
        };
        Ok((Arc::new(subscriber), feed))
    }

    /// Starts the tasks that follow the state, send lookups and ask for the time.
    pub fn start(self: &Arc<Self>, incarnation: Incarnation, feed: Feed) {
        self.crew.spawn_vital(feed::run(self.clone(), incarnation, feed));
        self.crew.spawn(lookups::run(self.clone()));
        self.crew.spawn(time::borrow(self.clone()));
    }

    /// Ends its tasks, because the server has become a voter.
    pub fn retire(&self) {
        self.crew.dismiss();
    }

    pub(crate) fn room(&self) -> Room {
        self.uplink.room()
    }

    pub(crate) fn record_limit(&self) -> RecordLimit {
        self.uplink.record_limit()
    }

    pub(crate) fn set_view(&self) -> SetView {
        self.set_view.get()
    }

    pub(crate) fn peek_catalog<T>(&self, look: impl FnOnce(&Catalog) -> T) -> T {
        self.set_view.peek(|set_view| look(&set_view.catalog))
    }

    pub(crate) async fn current(&self) -> SetView {
        loop {
            let (sender, set_view) = oneshot::channel();
            self.urgent.push(sender, oneshot::Sender::is_closed);
            if let Ok(set_view) = set_view.await {
                return set_view;
            }
        }
    }

    pub(crate) async fn wait(&self, passes: impl Fn(&SetView) -> bool) {
        self.set_view.wait(|set_view| passes(set_view).then_some(())).await;
    }

    pub(crate) async fn ask<Q: Query>(&self, query: Q) -> Result<Q::Found> {
        let answer = match Q::REACH {
            Reach::Row => self.look_up(query.clone().into()).await,
            Reach::Page => self.ask_alone(&self.pages, query.clone().into()).await?,
            Reach::Listing => self.ask_alone(&self.listings, query.clone().into()).await?,
            Reach::Upkeep => self.ask_alone(&self.upkeep, query.clone().into()).await?,
        };
        let answer = postcard::from_bytes::<Result<Q::Found, Refusal>>(&answer);
        let mut found = answer.map_err(|_| invalid_peer_reply())??;
        if self.set_view.peek(|view| view.level).max(self.context.peers.level()) < Format::V13 {
            let (catalog, now) = (self.set_view.get().catalog, self.context.peers.time().known());
            let mut has_dates = false;
            let dated = query.date(&mut found, || {
                has_dates = true;
                Ok(Dater::without_index(&catalog, now.as_ref().map_or(0, |it| it.earliest_ms)))
            });
            dated.expect("it reads no rows");
            if has_dates {
                now?;
            }
        }
        Ok(found)
    }

    /// A query that has been sent cannot be called back. So it keeps its turn until the relay has
    /// answered, even if its caller has given up, or clients that hang up could send any number.
    async fn ask_alone(&self, in_flight: &Arc<Semaphore>, query: AnyQuery) -> Result<Bytes> {
        let mut turn = in_flight.permit(turns::of_bucket(query.listed_bucket()));
        turn.grow(1).await;
        let (uplink, (caller, reply)) = (self.uplink.clone(), oneshot::channel());
        self.context.env.spawn(async move {
            let (_turn, mut timeout) = (turn, PAGE_TIMEOUT);
            while !caller.is_closed() {
                let request = || RelayRequest::Ask(vec![query.clone()], uplink.followed());
                if let Some(reply) = uplink.fetch(request, &mut timeout).await {
                    return drop(caller.send(reply));
                }
            }
        });
        match reply.await.map_err(|_| stopping())? {
            RelayReply::Ask(mut answers) => answers.pop().ok_or(Error::Overloaded),
            _ => Err(invalid_peer_reply()),
        }
    }

    pub(crate) async fn propose(&self, record: &Record) -> Effect {
        match self.proposals.send(&self.uplink, record).await {
            RelayReply::Propose(effect, changed_at) => {
                // The answer to a write depends on its bucket's versioning.
                if matches!(effect, Effect::Decided(_))
                    && self.peek_catalog(|it| it.changed_at) < changed_at
                {
                    Box::pin(self.current()).await;
                }
                effect
            }
            _ => Effect::Fenced,
        }
    }

    pub(crate) fn propose_once(&self, record: Record) {
        self.uplink.propose_once(record);
    }

    /// The voter that this subscriber relies on at present.
    pub fn relay(&self) -> ServerId {
        self.uplink.relay()
    }

    /// Returns once this voter is no longer the relay.
    pub(crate) async fn left(&self, relay: ServerId) {
        self.uplink.left(relay).await;
    }

    /// How long the relay usually takes over a request that needs the leader.
    pub(crate) fn usual_wait(&self) -> Duration {
        self.uplink.usual_wait()
    }

    pub(crate) fn leader(&self) -> Option<ServerId> {
        self.uplink.leader()
    }

    pub(crate) fn sizes(&self) -> BTreeMap<SetId, Size> {
        self.sizes.lock().clone()
    }
}
