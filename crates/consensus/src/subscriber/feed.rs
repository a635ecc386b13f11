//! Following the set's part of the state: the set view, and the pack table.
//!
//! The subscriber pulls, so a voter spends nothing on one that is slow or dead. It may lag by any
//! amount, since a planner may. After a start or an absence it loads the table in pages. Every answer
//! still brings a set view, so the server serves meanwhile, and only its planner waits for the last page.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shardwright_core::model::ids::{Incarnation, PackId, SetId};
use shardwright_core::model::rows::PackPage;
use shardwright_core::model::set::{SetView, Size};
use shardwright_core::prune::planner::Contradiction;
use shardwright_env::Lane;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{
    Changes, Follow, FollowReply, RelayReply, RelayRequest, StaleRows, Update,
};
use shardwright_runtime::stop::Stop;

use super::Subscriber;
use super::uplink::Uplink;
use crate::pack_table::PackTableObserver;
use crate::superseded::is_superseded;

const INTERVAL: Duration = Duration::from_millis(250);

pub struct Feed {
    context: Arc<Context>,
    uplink: Arc<Uplink>,
    observer: Arc<dyn PackTableObserver>,
    /// The last that has come.
    set_view: Option<SetView>,
    pub(super) sizes: BTreeMap<SetId, Size>,
    stale: Option<StaleRows>,
    patience: Duration,
    /// A relay has not heard of the set. If it is stuck it never will, so only a current answer counts.
    is_enlisting: bool,
}

/// What one question has brought.
enum Step {
    Unanswered,
    Unchanged,
    Later(SetView),
}

impl Feed {
    pub(super) fn new(
        context: Arc<Context>,
        uplink: Arc<Uplink>,
        observer: Arc<dyn PackTableObserver>,
    ) -> Feed {
        Feed {
            context,
            patience: uplink.patience(),
            uplink,
            observer,
            set_view: None,
            sizes: BTreeMap::new(),
            stale: Some(StaleRows::whole_table(0)),
            is_enlisting: false,
        }
    }

    pub(super) async fn first_set_view(&mut self) -> Result<SetView, Stop> {
        loop {
            if let Step::Later(set_view) = self.step(self.is_enlisting).await? {
                return Ok(set_view);
            }
        }
    }

    async fn step(&mut self, is_urgent: bool) -> Result<Step, Stop> {
        let env = self.context.env.clone();
        let since = self.set_view.as_ref().map_or(0, |last| last.applied);
        let followed = self.context.followed.lock().clone();
        let request =
            RelayRequest::Follow(Follow { since, followed, is_urgent, stale: self.stale });
        let asked_at = env.now();
        let answer = self.uplink.try_once(Lane::Background, request, &mut self.patience).await;
        let Some(RelayReply::Follow(_, news)) = answer else { return Ok(Step::Unanswered) };
        // An answer seems to have come later than it was waited for only if this server was paused.
        let waited = env.since(asked_at).min(self.patience);
        self.patience = self.uplink.patience().max(waited * 2);
        match news {
            FollowReply::None => return Ok(Step::Unchanged),
            FollowReply::Unknown => {
                self.is_enlisting = true;
                self.uplink.propose_once(
                    self.context.settings.add_set_record(self.context.identity.set()),
                );
            }
            FollowReply::Removed => return Err(Stop::Removed),
            FollowReply::Update(update) if self.is_valid(&update, since) => {
                match self.take(*update).await {
                    Ok(set_view) => return Ok(Step::Later(set_view)),
                    Err(why) => tracing::warn!("a relay's update was refused: {why}"),
                }
            }
            FollowReply::Update(_) => {
                tracing::warn!("a relay's update was refused: it is malformed")
            }
        }
        env.sleep(INTERVAL).await;
        Ok(Step::Unanswered)
    }

    /// Whether an update has the right form. The planner then checks that it can follow the last.
    fn is_valid(&self, update: &Update, since: u64) -> bool {
        let Update { set_view, catalog, changes, pages, stale, .. } = update;
        let shape = self.context.identity.shape;
        let mut sets = catalog.iter().flat_map(|catalog| catalog.phases.keys());
        set_view.shape == shape
            && set_view.applied >= since
            && pages.iter().all(PackPage::is_valid)
            && stale.is_none_or(|stale| stale.from < PackId::END)
            && set_view.set.is_valid(shape, set_view.applied)
            && sets.all(|set| set.exists_in(shape))
            && changes.iter().all(|(_, pack)| pack.is_none_or(|pack| pack.is_valid(shape)))
    }

    /// If the follower refuses an update, the same question is asked again.
    async fn take(&mut self, update: Update) -> Result<SetView, Contradiction> {
        let Update { mut set_view, catalog, sizes, changes, pages, stale } = update;
        *self.context.followed.lock() = set_view.lineage();
        let known = self.set_view.as_ref().map(|last| last.catalog.clone());
        set_view.catalog = catalog.or(known).unwrap_or_default();
        if pages.is_empty() && stale.is_none() {
            self.observer.follow(set_view.clone(), changes)?;
        } else {
            match self.stale {
                Some(_) if self.set_view.is_none() => {}
                Some(_) => tracing::debug!("loaded a further page of the pack table"),
                None => tracing::debug!("missed too many changes, and goes over the pack table"),
            }
            let (observer, later) = (self.observer.clone(), set_view.clone());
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
    let (context, mut urgent) = (&subscriber.context, Vec::new());
    let check_incarnation = |set_view: &SetView| {
        let cert_version = context.network.cert_version();
        match is_superseded(set_view, context.identity.me, incarnation, cert_version)? {
            true => Err(Stop::Superseded),
            false => Ok(()),
        }
    };
    // The set view that was loaded at the start may already name a successor.
    check_incarnation(&subscriber.set_view())?;
    loop {
        urgent.append(&mut subscriber.urgent.take());
        urgent.retain(|caller| !caller.is_closed());
        match feed.step(!urgent.is_empty()).await? {
            Step::Unanswered => continue,
            Step::Unchanged => {}
            Step::Later(set_view) => {
                check_incarnation(&set_view)?;
                let is_later = set_view.applied >= subscriber.set_view().applied;
                assert!(is_later, "a subscriber's state never goes back");
                *subscriber.sizes.lock() = feed.sizes.clone();
                subscriber.set_view.set(set_view);
            }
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
