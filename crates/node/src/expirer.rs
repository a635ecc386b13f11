//! The leader's search for expired objects. It only proposes: the state machine decides.
//!
//! One bounded record is in flight at a time, while the next is looked for on a thread apart. So
//! however much has expired, a client's write waits behind one such record at most.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use shardwright_core::catalog::Catalog;
use shardwright_core::expiry::{Duty, Schedule};
use shardwright_core::head::Head;
use shardwright_core::record::{Expiry, Record};

use crate::context::Context;
use crate::voter::Voter;

const INTERVAL: Duration = Duration::from_millis(250);

pub(crate) async fn run(context: Arc<Context>, voter: Arc<Voter>) {
    let (host, mut agenda) = (&context.host, Agenda::default());
    loop {
        host.tick(INTERVAL).await;
        let (mut found, mut is_current) = (None, false);
        while let Some(due) = agenda.take_due(&voter, host.wall_ms()) {
            // What a stale state lacks would be taken for not yet written, and looked for too late.
            if !std::mem::replace(&mut is_current, true) {
                voter.current().await;
            }
            for (duty, mut schedule) in due {
                let (state, now_ms, nonce) = (voter.state(), host.wall_ms(), host.random());
                let search = move || Ok((schedule.step(&state, now_ms, nonce)?, schedule));
                let both = join(order(&voter, found), voter.read(search));
                // Otherwise the index has failed, and the server is stopping.
                let ((), Ok((next, schedule))) = both.await else { return };
                agenda.schedules.insert(duty, schedule);
                found = next;
            }
        }
        order(&voter, found).await;
    }
}

async fn order(voter: &Voter, expiry: Option<Expiry>) {
    if let Some(expiry @ Expiry { nonce, .. }) = expiry {
        let is_applied = |head: &Head| (head.last_expiry == nonce).then_some(());
        voter.propose(&Record::Expire(expiry), is_applied).await;
    }
}

/// A schedule for each duty in a catalog. To forget one costs only a reading of its keys.
#[derive(Default)]
struct Agenda {
    catalog: Arc<Catalog>,
    schedules: BTreeMap<Duty, Schedule>,
    last_ms: u64,
}

impl Agenda {
    fn take_due(&mut self, voter: &Voter, now_ms: u64) -> Option<Vec<(Duty, Schedule)>> {
        // What was put off by a clock that has since been set back would be put off for too long.
        if !voter.is_leader() || now_ms < self.last_ms {
            *self = Agenda::default();
            return None;
        }
        self.last_ms = now_ms;
        self.follow(voter.state().head.catalog.clone());
        let due = self.schedules.extract_if(.., |_, schedule| schedule.is_due(now_ms));
        Some(Vec::from_iter(due)).filter(|due| !due.is_empty())
    }

    /// A rule that looks the same may have been away for a moment, just as a record counted on it.
    /// So schedules are kept only for buckets whose configuration has not been touched.
    fn follow(&mut self, catalog: Arc<Catalog>) {
        if Arc::ptr_eq(&self.catalog, &catalog) {
            return;
        }
        let keep = |duty: Duty| {
            let [old, new] = [&self.catalog, &catalog].map(|one| one.configs.get(duty.bucket()));
            let is_same = old.zip(new).is_some_and(|(old, new)| Arc::ptr_eq(old, new));
            let kept = self.schedules.remove(&duty).filter(|_| is_same);
            (duty.clone(), kept.unwrap_or_else(|| Schedule::new(duty)))
        };
        self.schedules = Duty::all(&catalog).map(keep).collect();
        self.catalog = catalog;
    }
}
