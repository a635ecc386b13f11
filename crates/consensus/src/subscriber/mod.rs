//! The order, for a server outside the first set.
//!
//! It has no Raft log and no index. It proposes and asks through one voter, its *relay*, and
//! follows its own set's part of the state through the same. So the leader has no more peers in a
//! cluster of 1,000 than in one of 25.

mod feed;
mod lookups;
mod uplink;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_api::{Error, Refusal, Result};
use shardwright_core::model::catalog::Catalog;
use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{Incarnation, ServerId, SetId};
use shardwright_core::model::record::Record;
use shardwright_core::model::set::{Excerpt, Size};
use shardwright_core::policy::room::Room;
use shardwright_core::state::query::{AnyQuestion, Question, Reach};
use shardwright_env::Lane;
use shardwright_runtime::context::Context;
use shardwright_runtime::errors::invalid_peer_reply;
use shardwright_runtime::rpc::message::{RelayReply, RelayRequest};
use shardwright_runtime::stop::Stop;
use shardwright_runtime::watch::Watch;
use tokio::sync::oneshot;

use self::feed::Feed;
use self::lookups::Waiting;
use self::uplink::Uplink;
use crate::pack_table::PackTableObserver;

const PAGE_PATIENCE: Duration = Duration::from_secs(2);

pub struct Subscriber {
    context: Arc<Context>,
    uplink: Arc<Uplink>,
    excerpt: Watch<Excerpt>,
    sizes: Mutex<BTreeMap<SetId, Size>>,
    /// Those who want an excerpt that is current.
    urgent: Waiting<oneshot::Sender<Excerpt>>,
    lookups: Waiting<(AnyQuestion, oneshot::Sender<Bytes>)>,
}

impl Subscriber {
    /// Waits for a voter's first answer, for as long as that takes. Nothing more is heard until
    /// [`Subscriber::start`].
    pub async fn connect(
        context: &Arc<Context>,
        observer: Arc<dyn PackTableObserver>,
    ) -> Result<(Arc<Subscriber>, Feed), Stop> {
        let uplink = Uplink::start(context);
        let mut feed = Feed::new(context.clone(), uplink.clone(), observer);
        let excerpt = feed.first_excerpt().await?;
        let subscriber = Subscriber {
            context: context.clone(),
            uplink,
            excerpt: Watch::new(excerpt),
            sizes: Mutex::new(feed.sizes.clone()),
            urgent: Waiting::default(),
            lookups: Waiting::default(),
        };
        Ok((Arc::new(subscriber), feed))
    }

    pub fn start(self: &Arc<Self>, incarnation: Incarnation, feed: Feed) {
        self.context.spawn_vital(feed::run(self.clone(), incarnation, feed));
        self.context.env.spawn(lookups::run(self.clone()));
    }

    pub fn room(&self) -> Room {
        self.uplink.room()
    }

    pub fn excerpt(&self) -> Excerpt {
        self.excerpt.get()
    }

    pub(crate) fn peek_catalog<T>(&self, look: impl FnOnce(&Catalog) -> T) -> T {
        self.excerpt.peek(|excerpt| look(&excerpt.catalog))
    }

    pub async fn current(&self) -> Excerpt {
        loop {
            let (sender, excerpt) = oneshot::channel();
            self.urgent.push(sender);
            if let Ok(excerpt) = excerpt.await {
                return excerpt;
            }
        }
    }

    pub async fn wait(&self, passes: impl Fn(&Excerpt) -> bool) {
        self.excerpt.wait(|excerpt| passes(excerpt).then_some(())).await;
    }

    pub async fn ask<Q: Question>(&self, question: Q) -> Result<Q::Found> {
        let answer = match Q::REACH {
            Reach::Row => self.look_up(question.into()).await,
            Reach::Page => self.ask_alone(question.into()).await?,
        };
        let answer = postcard::from_bytes::<Result<Q::Found, Refusal>>(&answer);
        Ok(answer.map_err(|_| invalid_peer_reply())??)
    }

    async fn ask_alone(&self, question: AnyQuestion) -> Result<Bytes> {
        match self
            .uplink
            .send(Lane::Background, RelayRequest::Ask(vec![question]), PAGE_PATIENCE)
            .await
        {
            RelayReply::Ask(mut answers) => answers.pop().ok_or(Error::Overloaded),
            _ => Err(invalid_peer_reply()),
        }
    }

    pub async fn propose(&self, record: Record) -> Effect {
        // The relay repeats it by itself, so this need only make up for a lost message.
        let patience = self.uplink.patience() * 2;
        match self.uplink.send(Lane::Order, RelayRequest::Propose(record), patience).await {
            RelayReply::Propose(effect) => effect,
            _ => Effect::Fenced,
        }
    }

    pub fn propose_once(&self, record: Record) {
        self.uplink.propose_once(record);
    }

    pub fn relay(&self) -> ServerId {
        self.uplink.relay()
    }

    /// Returns once this voter is not the relay.
    pub async fn left(&self, relay: ServerId) {
        self.uplink.left(relay).await;
    }

    /// How long the relay usually takes to get something done.
    pub(crate) fn usual_wait(&self) -> Duration {
        self.uplink.usual_wait()
    }

    pub fn leader(&self) -> Option<ServerId> {
        self.uplink.leader()
    }

    pub fn sizes(&self) -> BTreeMap<SetId, Size> {
        self.sizes.lock().clone()
    }
}
