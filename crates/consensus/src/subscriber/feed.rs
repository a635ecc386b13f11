//! Following this set's part of the state: the set view, and the pack table.
//!
//! The subscriber polls four times a second, so a voter spends nothing on one that is slow or dead.
//! The subscriber may lag by any amount, since pruning by an old table is safe. After a start or an
//! outage it loads the table in pages. Every answer still brings a set view, so the server serves
//! requests meanwhile, and only pruning and repair wait for the last page.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shardwright_core::model::catalog::Catalog;
use shardwright_core::model::ids::{Incarnation, PackId, SetId};
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::rows::PackPage;
use shardwright_core::model::set::{SetView, Size};
use shardwright_core::prune::planner::Contradiction;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{
    Changes, Follow, FollowReply, RelayReply, RelayRequest, StaleRows, Update,
};
use shardwright_runtime::stop::Stop;

use super::Subscriber;
use super::uplink::Uplink;
use crate::catalog_sync::Draft;
use crate::pack_table::PackTableObserver;
use crate::superseded::is_superseded;

const INTERVAL: Duration = Duration::from_millis(250);
const GIVEN_UP: &str = "this server has followed a history that has been given up";

/// How far a subscriber has followed the state.
pub struct Feed {
    context: Arc<Context>,
    uplink: Arc<Uplink>,
    observer: Arc<dyn PackTableObserver>,
    /// The latest set view that has arrived.
    set_view: Option<SetView>,
    pub(super) sizes: BTreeMap<SetId, Size>,
    stale: Option<StaleRows>,
    draft: Draft,
    timeout: Duration,
}

/// The outcome of one poll.
enum Step {
    Unanswered,
    Unchanged,
    Later(Box<SetView>),
}

impl Feed {
    pub(super) fn new(
        context: Arc<Context>,
        uplink: Arc<Uplink>,
        observer: Arc<dyn PackTableObserver>,
    ) -> Feed {
        Feed {
            context,
            timeout: uplink.timeout(),
            uplink,
            observer,
            set_view: None,
            draft: Draft::default(),
            sizes: BTreeMap::new(),
            stale: Some(StaleRows::whole_table(0)),
        }
    }

    /// The answer is linearizable. An older state could take a directory that has since been replaced
    /// for the current one, and a relay that is stuck would say for ever that a new set does not exist.
    pub(super) async fn first_set_view(&mut self) -> Result<SetView, Stop> {
        loop {
            if let Step::Later(set_view) = self.step(true).await? {
                return Ok(*set_view);
            }
        }
    }

    async fn step(&mut self, is_urgent: bool) -> Result<Step, Stop> {
        let env = self.context.env.clone();
        let since = self.set_view.as_ref().map_or(0, |last| last.applied);
        let followed = self.uplink.followed();
        let follow = Follow {
            sizes: self.context.peers.own_sizes(),
            held_pages: self.draft.held_pages(),
            since,
            followed,
            is_urgent,
            stale: self.stale,
        };
        let request = || RelayRequest::Follow(follow.clone());
        let asked_at = env.now();
        let answer = self.uplink.fetch(request, &mut self.timeout).await;
        let Some(RelayReply::Follow(_, reply)) = answer else { return Ok(Step::Unanswered) };
        // A wait can exceed its timeout only if this server was paused, which says nothing about
        // the relay.
        let waited = env.since(asked_at).min(self.timeout);
        self.timeout = self.uplink.timeout().max(waited * 2);
        match reply {
            FollowReply::None => {
                self.draft.rest();
                return Ok(Step::Unchanged);
            }
            FollowReply::CatalogPages(pages) if self.draft.add(&pages) => {
                return Ok(Step::Unanswered);
            }
            FollowReply::Unknown => {
                self.uplink.propose_once(
                    self.context.settings.add_set_record(self.context.peers.own_sizes()),
                );
            }
            FollowReply::OtherSizes(sizes) => {
                return Err(Stop::Fatal(format!(
                    "the cluster's sets have {sizes} servers, but {} by this server's configuration; \
                     use the file that `cluster add-set` wrote",
                    self.context.peers.own_sizes()
                )));
            }
            FollowReply::Removed => return Err(Stop::Removed),
            FollowReply::GivenUp { .. } if self.set_view.is_some() => {
                return Err(Stop::Restart(GIVEN_UP.into()));
            }
            FollowReply::GivenUp { may_forget: true } => {
                tracing::warn!("{GIVEN_UP}, and now follows the one that was kept");
                *self.context.followed.lock() = Lineage::default();
                self.context.startup_status.obstacle.set(None);
            }
            FollowReply::GivenUp { may_forget: false } => {
                self.context.startup_status.explain(format!(
                    "{GIVEN_UP}; it keeps its shares, and waits until most of its set follows the \
                     one that was kept, or it is restarted without its file `followed`"
                ));
            }
            FollowReply::Update(mut update)
                if self.is_valid(&update, since)
                    && let Some(catalog) = self.catalog_of(&update) =>
            {
                update.set_view.catalog = catalog;
                match self.take(*update).await {
                    Ok(set_view) => return Ok(Step::Later(Box::new(set_view))),
                    Err(why) => tracing::warn!("a relay's update was refused: {why}"),
                }
            }
            FollowReply::Update(_) | FollowReply::CatalogPages(_) => {
                tracing::warn!("a relay's update was refused: it is malformed")
            }
        }
        env.sleep(INTERVAL).await;
        Ok(Step::Unanswered)
    }

    /// Whether an update is well formed. The observer then checks that it is consistent with the
    /// last one.
    fn is_valid(&self, update: &Update, since: u64) -> bool {
        let Update { set_view, catalog, changes, pages, stale, .. } = update;
        let shape = self.context.identity.shape;
        let mut sets = catalog.iter().flat_map(|catalog| catalog.head.phases.keys());
        set_view.span == self.context.identity.span()
            && set_view.numbering.agrees(&self.context.peers.own_sizes(), set_view.span.set)
            && set_view.applied >= since
            && pages.iter().all(PackPage::is_valid)
            && stale.is_none_or(|stale| stale.from < PackId::END)
            && set_view.set.is_valid(shape, set_view.applied)
            && sets.all(|&set| set_view.numbering.has_ids_for(set))
            && changes.iter().all(|(_, pack)| pack.is_none_or(|pack| pack.is_valid(shape)))
    }

    /// The catalog that goes with an update, unless its pages are malformed.
    fn catalog_of(&mut self, update: &Update) -> Option<Arc<Catalog>> {
        let Some(update) = &update.catalog else {
            self.draft.rest();
            return Some(
                self.set_view.as_ref().map(|last| last.catalog.clone()).unwrap_or_default(),
            );
        };
        self.draft.complete(update)
    }

    /// Passes an update to the observer. If that refuses it, nothing advances, and the same poll is
    /// sent again.
    async fn take(&mut self, update: Update) -> Result<SetView, Contradiction> {
        let Update { set_view, sizes, changes, pages, stale, .. } = update;
        *self.context.followed.lock() = set_view.lineage();
        self.context.peers.learn_sizes(&set_view.numbering);
        if pages.is_empty() && stale.is_none() {
            self.observer.follow(set_view.clone(), changes)?;
        } else {
            match self.stale {
                Some(_) if self.set_view.is_none() => {}
                Some(_) => tracing::debug!("loaded a further page of the pack table"),
                None => tracing::debug!("missed too many changes, and goes over the pack table"),
            }
            let observer = self.observer.clone();
            let later = set_view.clone();
            let load = move || load(&*observer, later, changes, &pages, stale.is_none());
            self.context.env.blocking(load).await?;
        }
        (self.set_view, self.sizes, self.stale) = (Some(set_view.clone()), sizes, stale);
        Ok(set_view)
    }
}

fn load(
    observer: &dyn PackTableObserver,
    later: SetView,
    changes: Changes,
    pages: &[PackPage],
    is_last: bool,
) -> Result<(), Contradiction> {
    observer.absorb(&later, &changes)?;
    for page in pages {
        let mut from = page.ids.start;
        while from < page.ids.end {
            from = observer.load(&later, page, from)?;
        }
    }
    if is_last { observer.follow(later, Changes::new()) } else { Ok(()) }
}

pub(super) async fn run(
    subscriber: Arc<Subscriber>,
    incarnation: Incarnation,
    mut feed: Feed,
) -> Result<(), Stop> {
    let context = &subscriber.context;
    let mut urgent = Vec::new();
    let check_incarnation = |set_view: &SetView| {
        let cert_version = context.network.cert_version();
        match is_superseded(set_view, context.identity.me, incarnation, cert_version)? {
            true => Err(Stop::Superseded),
            false => Ok(()),
        }
    };
    // The set view that was loaded at the start may already name a successor.
    check_incarnation(&subscriber.set_view())?;
    let is_unknown = || subscriber.set_view().member(context.identity.me).incarnation < incarnation;
    loop {
        urgent.append(&mut subscriber.urgent.take());
        urgent.retain(|caller| !caller.is_closed());
        match feed.step(!urgent.is_empty() || is_unknown()).await? {
            Step::Unanswered => continue,
            Step::Unchanged => {}
            Step::Later(set_view) => {
                check_incarnation(&set_view)?;
                let is_later = set_view.applied >= subscriber.set_view().applied;
                assert!(is_later, "a subscriber's state never goes back");
                *subscriber.sizes.lock() = feed.sizes.clone();
                subscriber.set_view.set(*set_view);
            }
        }
        // That view was current, so this incarnation was granted in a history that has been given up.
        if is_unknown() {
            return Err(Stop::Superseded);
        }
        urgent.drain(..).for_each(|caller| drop(caller.send(subscriber.set_view())));
        if feed.stale.is_some() {
            continue;
        }
        tokio::select! {
            biased;
            () = subscriber.urgent.arrived.notified() => {}
            () = context.env.tick(INTERVAL) => {}
        }
    }
}
