//! Taking other servers' leases on packs, and renewing them for a server that cannot.
//!
//! No message ends a lease: its server just stops naming the pack. But so does one that is paused or
//! cut off, whose downloads go on afterwards. So a lease is left to lapse only once its server has
//! shown that it runs, or that it has ended.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_consensus::order::Order;
use shardwright_core::model::ids::{PackId, ServerId};
use shardwright_env::{Lane, Moment};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{MAX_LEASED_PACKS, Reply, Request};

use crate::holder::Holder;
use crate::read::{LEASE_RENEWAL, Reader};

const INTERVAL: Duration = Duration::from_millis(500);
const ECHO_TIMEOUT: Duration = Duration::from_secs(1);
/// A machine that has died is silent too, and must not keep deleted values for ever.
const LONGEST_SILENCE: Duration = Duration::from_secs(120);
const MAX_PACKS: usize = 2 * MAX_LEASED_PACKS;

pub(crate) struct Lessees {
    context: Arc<Context>,
    order: Order,
    holder: Arc<Holder>,
    reader: Arc<Reader>,
    /// The packs that each server has leased here lately.
    packs: Mutex<BTreeMap<ServerId, BTreeMap<PackId, Named>>>,
}

struct Named {
    at: Moment,
    pack_len: u32,
}

impl Named {
    fn is_overdue(&self, now: Moment) -> bool {
        now > self.at + LEASE_RENEWAL + INTERVAL
    }
}

impl Lessees {
    pub(crate) fn new(
        context: &Arc<Context>,
        order: &Order,
        holder: &Arc<Holder>,
        reader: &Arc<Reader>,
    ) -> Arc<Lessees> {
        let (holder, reader) = (holder.clone(), reader.clone());
        let (context, order) = (context.clone(), order.clone());
        Arc::new(Lessees { context, order, holder, reader, packs: Mutex::default() })
    }

    /// Grants or renews a server's leases on some packs, which come with their lengths.
    pub(crate) fn take(self: &Arc<Self>, lessee: ServerId, packs: Vec<(PackId, u32)>) {
        let (mut all, at) = (self.packs.lock(), self.context.env.now());
        let is_new = !all.contains_key(&lessee);
        let known = all.entry(lessee).or_default();
        for &(pack, pack_len) in &packs {
            if known.len() < MAX_PACKS || known.contains_key(&pack) {
                known.insert(pack, Named { at, pack_len });
            }
        }
        drop(all);
        if is_new {
            self.context.env.spawn(self.clone().watch(lessee));
        }
        self.grant(lessee, packs);
    }

    /// A server's process has ended, and its downloads with it.
    pub(crate) fn forget(&self, lessee: ServerId) {
        self.retain(lessee, |_| false);
    }

    /// A server of another set asks only one of this set, which asks all.
    fn grant(&self, lessee: ServerId, packs: Vec<(PackId, u32)>) {
        match self.context.identity.is_foreign(lessee) {
            true => self.reader.ask_for_leases(self.context.identity.set(), packs),
            false => self.holder.lease(&packs),
        }
    }

    /// Each server that has an entry in `packs` has one such task.
    async fn watch(self: Arc<Self>, lessee: ServerId) {
        let Context { env, peers, .. } = &*self.context;
        loop {
            env.sleep(INTERVAL).await;
            let now = env.now();
            let Some(overdue) = self.overdue(lessee, now) else { return };
            if overdue.is_empty() {
                continue;
            }
            let echo =
                env.timeout(ECHO_TIMEOUT, peers.call(lessee, Lane::Read, Request::Echo)).await;
            // The servers of a set that has left are switched off for good.
            if matches!(echo, Some(Reply::Echo)) || self.order.has_left(peers.set_of(lessee)) {
                self.retain(lessee, |named| !named.is_overdue(now));
            } else {
                tracing::debug!("leases were renewed for a silent server");
                overdue.chunks(MAX_LEASED_PACKS).for_each(|some| self.grant(lessee, some.into()));
            }
        }
    }

    fn retain(&self, lessee: ServerId, stays: impl Fn(&Named) -> bool) {
        if let Some(known) = self.packs.lock().get_mut(&lessee) {
            known.retain(|_, named| stays(named));
        }
    }

    /// The packs that a server should have named again by now. If it has no lease left, its entry is
    /// removed, and this returns `None`.
    fn overdue(&self, lessee: ServerId, now: Moment) -> Option<Vec<(PackId, u32)>> {
        self.retain(lessee, |named| now < named.at + LONGEST_SILENCE);
        let mut all = self.packs.lock();
        if all.get(&lessee)?.is_empty() {
            all.remove(&lessee);
        }
        let overdue = all.get(&lessee)?.iter().filter(|(_, named)| named.is_overdue(now));
        Some(overdue.map(|(&pack, named)| (pack, named.pack_len)).collect())
    }
}
