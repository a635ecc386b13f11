//! Following the set's part of the state: the excerpt, and the pack table.
//!
//! The subscriber pulls, so a voter spends nothing on one that is slow or dead. It may lag by any
//! amount, since a ledger may. What it must never have is a table that no state ever had.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shardwright_core::ids::{Incarnation, PackId, SetId};
use shardwright_core::record::Record;
use shardwright_core::rows::Pack;
use shardwright_core::set::{Excerpt, Size};
use shardwright_host::Lane;

use super::Subscriber;
use super::uplink::Uplink;
use crate::context::{Context, Stop};
use crate::order::{self, Changes, Follower};
use crate::relay::{Errand, Follow, Loaded, News, Relayed, Update};

const INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Feed {
    context: Arc<Context>,
    uplink: Arc<Uplink>,
    /// The last that has come. While the table is loading, nobody else has seen it.
    excerpt: Option<Excerpt>,
    pub(super) sizes: BTreeMap<SetId, Size>,
    loaded: Loaded,
    /// The table so far, while it is loading.
    table: BTreeMap<PackId, Pack>,
    patience: Duration,
    /// A relay has not heard of the set. If it is stuck it never will, so only a current answer counts.
    is_enlisting: bool,
}

/// What one answer has brought.
enum Step {
    /// No answer, or only a part of the table.
    Incomplete,
    Nothing,
    Changes(Excerpt, Changes),
    Table(Excerpt, Vec<(PackId, Pack)>),
}

impl Feed {
    /// Goes on from an excerpt whose table is known, or starts from nothing.
    pub(super) fn new(
        context: Arc<Context>,
        uplink: Arc<Uplink>,
        excerpt: Option<Excerpt>,
    ) -> Feed {
        let loaded = if excerpt.is_some() { Loaded::All } else { Loaded::Nothing };
        let (sizes, table) = Default::default();
        Feed {
            context,
            patience: uplink.patience(),
            uplink,
            excerpt,
            sizes,
            loaded,
            table,
            is_enlisting: false,
        }
    }

    pub(super) async fn load(&mut self) -> Result<(Excerpt, Vec<(PackId, Pack)>), Stop> {
        loop {
            if let Step::Table(excerpt, table) = self.step(self.is_enlisting).await? {
                return Ok((excerpt, table));
            }
        }
    }

    async fn step(&mut self, is_urgent: bool) -> Result<Step, Stop> {
        let (host, since) =
            (&self.context.host, self.excerpt.as_ref().map_or(0, |last| last.applied));
        let followed = self.context.followed.lock().clone();
        let errand = Errand::Follow(Follow { since, followed, is_urgent, loaded: self.loaded });
        let asked_at = host.now();
        let answer = self.uplink.try_once(Lane::Background, errand, &mut self.patience).await;
        let Some(Relayed::Follow(_, news)) = answer else { return Ok(Step::Incomplete) };
        self.patience = self.uplink.patience().max(host.since(asked_at) * 2);
        match news {
            News::None => Ok(Step::Nothing),
            News::Unknown => {
                self.is_enlisting = true;
                let is_relief = !self.context.settings.first_set_holds_values;
                let enlist = if is_relief { Record::Relieve } else { Record::Enlist };
                self.uplink.suggest(enlist(self.context.seat.set()));
                host.sleep(INTERVAL).await;
                Ok(Step::Incomplete)
            }
            News::Removed => Err(Stop::Removed),
            News::Update(update) if self.is_sound(&update) => Ok(self.take(*update)),
            News::Update(_) => {
                tracing::warn!("a relay's update was refused: it is malformed");
                host.sleep(INTERVAL).await;
                Ok(Step::Incomplete)
            }
        }
    }

    /// Whether an update has the right form. The ledger then checks that it can follow the last.
    fn is_sound(&self, Update { excerpt, catalog, changes, .. }: &Update) -> bool {
        let shape = self.context.seat.shape;
        let mut sets = catalog.iter().flat_map(|catalog| catalog.phases.keys());
        excerpt.shape == shape
            && excerpt.set.is_sound(shape, excerpt.applied)
            && sets.all(|set| set.exists_in(shape))
            && changes.iter().all(|(_, pack)| pack.is_none_or(|pack| pack.is_sound(shape)))
    }

    fn take(&mut self, update: Update) -> Step {
        let Update { mut excerpt, catalog, sizes, is_afresh, changes, loaded } = update;
        *self.context.followed.lock() = excerpt.lineage();
        let known = self.excerpt.take().map(|last| last.catalog);
        excerpt.catalog = catalog.or(known).unwrap_or_default();
        (self.excerpt, self.sizes) = (Some(excerpt.clone()), sizes);
        if std::mem::replace(&mut self.loaded, loaded) == Loaded::All && !is_afresh {
            return Step::Changes(excerpt, changes);
        }
        if is_afresh {
            self.table.clear();
        } else {
            tracing::debug!("loaded a further page of the pack table");
        }
        for (id, pack) in changes {
            match pack {
                Some(pack) => self.table.insert(id, pack),
                None => self.table.remove(&id),
            };
        }
        match loaded {
            Loaded::All => {
                Step::Table(excerpt, std::mem::take(&mut self.table).into_iter().collect())
            }
            _ => Step::Incomplete,
        }
    }
}

pub(super) async fn run(
    subscriber: Arc<Subscriber>,
    incarnation: Incarnation,
    follower: Arc<dyn Follower>,
) -> Result<(), Stop> {
    let (context, mut urgent) = (&subscriber.context, Vec::new());
    let resume =
        || Feed::new(context.clone(), subscriber.uplink.clone(), Some(subscriber.excerpt()));
    let check_seat = |excerpt: &Excerpt| {
        let tenure = context.network.tenure();
        match order::is_superseded(excerpt, context.seat.me, incarnation, tenure)? {
            true => Err(order::superseded()),
            false => Ok(()),
        }
    };
    // The excerpt that was loaded at the start may already name a successor.
    check_seat(&subscriber.excerpt())?;
    let mut feed = resume();
    loop {
        urgent.append(&mut subscriber.urgent.take());
        urgent.retain(|caller| !caller.is_closed());
        let followed = match feed.step(!urgent.is_empty()).await? {
            Step::Incomplete => continue,
            Step::Nothing => Ok(None),
            Step::Changes(excerpt, changes) => {
                follower.follow(excerpt.clone(), changes).map(|()| Some(excerpt))
            }
            Step::Table(excerpt, table) => {
                tracing::debug!("missed too many changes, and loaded the pack table afresh");
                let (follower, loaded) = (follower.clone(), excerpt.clone());
                let reloaded = context.host.blocking(move || follower.reload(loaded, table));
                reloaded.await.map(|()| Some(excerpt))
            }
        };
        let excerpt = match followed {
            Ok(excerpt) => excerpt,
            Err(contradiction) => {
                tracing::warn!("a relay's update was refused: {contradiction}");
                feed = resume();
                context.host.sleep(INTERVAL).await;
                continue;
            }
        };
        if let Some(excerpt) = excerpt {
            check_seat(&excerpt)?;
            let is_later = excerpt.applied >= subscriber.excerpt().applied;
            assert!(is_later, "a subscriber's state never goes back");
            *subscriber.sizes.lock() = feed.sizes.clone();
            subscriber.excerpt.set(excerpt);
        }
        urgent.drain(..).for_each(|caller| drop(caller.send(subscriber.excerpt())));
        tokio::select! {
            biased;
            () = subscriber.urgent.arrived.notified() => {}
            () = context.host.tick(INTERVAL) => {}
        }
    }
}
