//! Where the servers are, and the links that exist at the moment.
//!
//! A link is made by the first frame or connection that needs it. It is used only under the
//! table's lock, so it cannot be taken out between being found and being given a frame.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use shardwright_core::model::ids::ServerId;
use shardwright_env::Lane;

use crate::link::Link;
use crate::tls::LANES;

pub(crate) struct Links {
    /// The servers whose connections are never closed for being idle or too many.
    kept: BTreeSet<ServerId>,
    /// The bytes queued by all links.
    pooled_bytes: Arc<AtomicUsize>,
    table: RwLock<Table>,
}

struct Table {
    /// The latest known address of each server.
    addresses: FxHashMap<ServerId, Arc<str>>,
    /// The configured address of each server, which is tried if the latest one fails.
    configured: FxHashMap<ServerId, Arc<str>>,
    links: FxHashMap<(ServerId, Lane), Arc<Link>>,
}

impl Links {
    pub fn new(kept: BTreeMap<ServerId, String>) -> Links {
        let addresses: FxHashMap<_, Arc<str>> =
            kept.iter().map(|(&id, address)| (id, address.as_str().into())).collect();
        let configured = addresses.clone();
        let table = RwLock::new(Table { addresses, configured, links: FxHashMap::default() });
        Links { kept: kept.into_keys().collect(), pooled_bytes: Arc::default(), table }
    }

    pub fn is_kept(&self, peer: ServerId) -> bool {
        self.kept.contains(&peer)
    }

    /// Calls `act` on a link, and creates the link first if need be. A new link is returned too,
    /// and the caller must start a task to manage it.
    pub fn with<T>(
        &self,
        peer: ServerId,
        lane: Lane,
        act: impl FnOnce(&Arc<Link>) -> T,
    ) -> (T, Option<Arc<Link>>) {
        if let Some(link) = self.table.read().links.get(&(peer, lane)) {
            return (act(link), None);
        }
        let Table { addresses, links, .. } = &mut *self.table.write();
        let mut made = None;
        let link = links.entry((peer, lane)).or_insert_with(|| {
            let address = addresses.get(&peer).cloned();
            made.insert(Arc::new(Link::new(peer, lane, address, self.pooled_bytes.clone()))).clone()
        });
        (act(link), made)
    }

    /// Takes a link out of the table if it has nothing left to do, and says whether it did.
    pub fn remove_if_unused(&self, link: &Link) -> bool {
        if !link.is_unused() {
            return false;
        }
        let mut table = self.table.write();
        link.is_unused() && table.links.remove(&(link.peer, link.lane)).is_some()
    }

    pub fn locate(&self, peer: ServerId, address: &str) {
        if self.table.read().addresses.get(&peer).is_some_and(|known| **known == *address) {
            return;
        }
        let address = Arc::<str>::from(address);
        let mut table = self.table.write();
        table.of(peer).for_each(|link| link.locate(address.clone()));
        table.addresses.insert(peer, address);
    }

    pub fn introduce(&self, peer: ServerId, address: &str) {
        self.table.write().configured.insert(peer, address.into());
        self.locate(peer, address);
    }

    /// Where else to look for a server that is not at `tried`.
    pub fn fallback(&self, peer: ServerId, tried: &str) -> Option<Arc<str>> {
        self.table.read().configured.get(&peer).filter(|address| ***address != *tried).cloned()
    }

    pub fn fails_to_dial(&self, peer: ServerId) -> bool {
        self.table.read().of(peer).any(Link::is_unreachable)
    }

    pub fn redial_abandoned(&self) {
        let table = self.table.read();
        self.kept.iter().flat_map(|&peer| table.of(peer)).for_each(Link::redial_if_abandoned);
    }

    pub fn peer_is_back(&self, peer: ServerId) {
        self.table.read().of(peer).for_each(Link::peer_is_back);
    }

    /// Closes the least recently used connections to servers that are not kept, until at most
    /// `limit` are left. Scanning all links is cheap enough, since this is called once for each
    /// handshake, which costs more.
    pub fn trim(&self, limit: usize) {
        let table = self.table.read();
        if table.links.len() <= limit {
            return;
        }
        let others = table.links.values().filter(|link| !self.is_kept(link.peer));
        let mut open: Vec<_> = others.filter_map(|link| Some((link.last_use()?, link))).collect();
        if let Some(last) = open.len().checked_sub(limit + 1) {
            open.select_nth_unstable_by_key(last, |((used_at, _), _)| *used_at);
            open[..=last].iter().for_each(|((_, id), link)| link.close(*id));
        }
    }

    pub fn count(&self) -> usize {
        self.table.read().links.len()
    }

    pub fn connections(&self) -> usize {
        self.table.read().links.values().map(|link| link.connections()).sum()
    }
}

impl Table {
    fn of(&self, peer: ServerId) -> impl Iterator<Item = &Link> {
        LANES.into_iter().filter_map(move |lane| self.links.get(&(peer, lane)).map(|link| &**link))
    }
}
