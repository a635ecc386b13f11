//! One server of a [`Set`](crate::set::Set): its shares, and the real [`PrunePlanner`] that tends
//! them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use shardwright_core::model::ids::{PackId, SetId};
use shardwright_core::prune::planner::{LocalShares, PrunePlanner};
use shardwright_core::state::machine::PackChanges;
use shardwright_core::state::read::State;
use shardwright_erasure::{Level, Shape};

/// How long the share of a dead pack is kept for readers.
const GRACE: Duration = Duration::from_secs(1);

/// The layers that a server has synced to its disk, by pack.
#[derive(Clone, Default)]
pub struct Disk(Rc<RefCell<BTreeMap<PackId, Vec<Bytes>>>>);

impl Disk {
    pub fn share(&self, pack: PackId) -> Option<Vec<Bytes>> {
        self.0.borrow().get(&pack).cloned()
    }
}

impl LocalShares for Disk {
    fn level(&self, pack: PackId) -> Option<Level> {
        self.0.borrow().get(&pack).map(|layers| layers.len() as Level - 1)
    }

    fn highest_set_aside(&self, _: PackId) -> Option<Level> {
        None
    }

    fn packs_from(&self, first: PackId, limit: usize) -> Vec<PackId> {
        self.0.borrow().range(first..).map(|(&id, _)| id).take(limit).collect()
    }

    fn prune_to(&self, pack: PackId, level: Option<Level>) {
        let mut shares = self.0.borrow_mut();
        match (level, shares.get_mut(&pack)) {
            (Some(level), Some(layers)) => layers.truncate(usize::from(level) + 1),
            _ => _ = shares.remove(&pack),
        }
    }
}

pub struct Server {
    pub disk: Disk,
    pub planner: PrunePlanner<Disk>,
    pub is_up: bool,
    /// It applies no more of the log for now.
    pub is_lagging: bool,
    /// How many of the log's entries its planner has followed.
    followed: usize,
}

impl Server {
    pub fn start(shape: Shape, disk: Disk) -> Server {
        let planner = PrunePlanner::new(disk.clone(), shape, 1000);
        Server { disk, planner, is_up: true, is_lagging: false, followed: 0 }
    }

    /// Syncs the layers of a share that it lacks.
    pub fn store(&mut self, pack: PackId, layers: Vec<Bytes>) {
        let mut shares = self.disk.0.borrow_mut();
        let share = shares.entry(pack).or_default();
        share.extend(layers.into_iter().skip(share.len()));
        drop(shares);
        self.planner.review(pack);
    }

    /// Follows the log, which is given as the state and the changes after each entry, and then
    /// prunes and drops whatever the planner says.
    pub fn catch_up(&mut self, log: &[(State, PackChanges)], now: Duration) {
        if !self.is_up || self.is_lagging {
            return;
        }
        for (state, changes) in &log[self.followed..] {
            let set_view = state.meta.set_view(SetId::FIRST).unwrap();
            let changes = changes.iter().map(|(&(_, id), &pack)| (id, pack));
            self.planner.follow(set_view, changes).unwrap();
        }
        self.followed = log.len();
        while self.planner.step(now, GRACE) {}
    }
}
