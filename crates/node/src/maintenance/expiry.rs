//! The leader's search for expired objects. It only proposes: the state machine decides.
//!
//! It goes by a time that a majority of the voters' clocks has passed, never by its own alone.
//!
//! One bounded record is in flight at a time. So however much has expired, a client's write waits
//! behind one such record at most. Buckets take turns, however many rules each has.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shardwright_api::Result;
use shardwright_consensus::voter::Voter;
use shardwright_core::maintenance::expiry::{ScheduleCleanup, Search};
use shardwright_core::model::catalog::Catalog;
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::record::Record;
use shardwright_core::model::schedule::ExpiryRule;
use shardwright_core::policy::room::Room;
use shardwright_runtime::context::Context;

const INTERVAL: Duration = Duration::from_millis(250);
/// The time that has passed may seem to go back by this much, because pings are late.
const SET_BACK_MS: u64 = 5000;
/// While the voters are down to their reserve, each entry of the expiry schedule covers this many
/// times more keys. Otherwise the schedule for a new rule on a large bucket could fill the reserve.
const RESERVE_RUN_FACTOR: usize = 256;

/// Only the leader of a term changes the schedule in it, which is what a [`Search`] counts on. So
/// nothing is carried over to another term, not even a record that is under way.
pub(crate) async fn run(context: Arc<Context>, voter: Arc<Voter>) {
    loop {
        let (leader, deposed) = voter.await_leader().await;
        tokio::select! {
            biased;
            () = deposed => {}
            // The index has failed, and the server is stopping.
            _ = lead(&context, &voter), if leader == context.identity.me => return,
        }
    }
}

async fn lead(context: &Context, voter: &Voter) -> Result<()> {
    let env = &context.env;
    let mut pending = Searches::default();
    loop {
        env.tick(INTERVAL).await;
        let mut is_current = false;
        while let Some(now_ms) = context.peers.passed_ms().and_then(|ms| pending.due_at(voter, ms))
        {
            // Catch up first. Keys that a stale state lacks would be taken for newer ones, and
            // expire late.
            if !std::mem::replace(&mut is_current, true) {
                voter.current().await;
            }
            for (rule, search) in pending.take_turns(now_ms) {
                pending.searches.insert(rule, expire_some(context, voter, search, now_ms).await?);
            }
            if let Some(leftovers) = pending.leftovers.take() {
                pending.leftovers = unschedule_some(context, voter, leftovers).await?;
            }
        }
    }
}

async fn expire_some(
    context: &Context,
    voter: &Voter,
    mut search: Search,
    now_ms: u64,
) -> Result<Search> {
    let factor = if voter.disk_budget().room() >= Room::Reserve { RESERVE_RUN_FACTOR } else { 1 };
    let run_keys = context.settings.expiry_run_keys as usize * factor;
    let nonce = context.env.random();
    let state = voter.state();
    search.fit(voter.disk_budget().record_limit());
    let read_before = search.read_rows();
    let step = move || Ok((search.step(state.view(), now_ms, run_keys, nonce)?, search));
    let (expiry, search) = voter.read(step).await?;
    context.counters.expiry_reads.inc_by(search.read_rows() - read_before);
    if search.read_rows() > read_before {
        tracing::debug!("read keys to see whether they have expired");
    }
    if let Some(expiry) = expiry {
        order(voter, Record::Expire(expiry), nonce).await;
    }
    Ok(search)
}

/// Returns the search if there may be more to remove.
async fn unschedule_some(
    context: &Context,
    voter: &Voter,
    mut leftovers: ScheduleCleanup,
) -> Result<Option<ScheduleCleanup>> {
    let state = voter.state();
    let nonce = context.env.random();
    let step = move || Ok((leftovers.step(state.view(), &state.meta.catalog, nonce)?, leftovers));
    let (Some(record), leftovers) = voter.read(step).await? else { return Ok(None) };
    tracing::debug!("removing the schedule of a rule that is gone");
    order(voter, Record::Unschedule(record), nonce).await;
    Ok(Some(leftovers))
}

async fn order(voter: &Voter, record: Record, nonce: u64) {
    voter.propose(&record, |meta: &ClusterMeta| (meta.last_expiry == nonce).then_some(())).await;
}

/// One search for each expiry rule in the catalog. Dropping a search loses at most the scan of one
/// range of keys.
#[derive(Default)]
struct Searches {
    catalog: Arc<Catalog>,
    searches: BTreeMap<ExpiryRule, Search>,
    /// The rule that had each bucket's latest turn.
    last_turns: BTreeMap<String, ExpiryRule>,
    leftovers: Option<ScheduleCleanup>,
    last_ms: u64,
}

impl Searches {
    /// The time to search at, if a search is due now that `passed_ms` has passed.
    fn due_at(&mut self, voter: &Voter, passed_ms: u64) -> Option<u64> {
        // If the clocks have been set back, start afresh, or the searches would be postponed for too
        // long.
        if passed_ms.saturating_add(SET_BACK_MS) < self.last_ms {
            *self = Searches::default();
        }
        let now_ms = passed_ms.max(self.last_ms);
        self.last_ms = now_ms;
        self.follow(voter.state().meta.catalog.clone());
        let is_due = self.searches.values().any(|search| search.is_due(now_ms));
        (is_due || self.leftovers.is_some()).then_some(now_ms)
    }

    /// Takes out one search of each bucket that has any due: the next after the last one taken.
    fn take_turns(&mut self, now_ms: u64) -> Vec<(ExpiryRule, Search)> {
        let mut turns = BTreeMap::<&str, (bool, &ExpiryRule)>::new();
        for (rule, _) in self.searches.iter().filter(|(_, search)| search.is_due(now_ms)) {
            let has_had_turn = self.last_turns.get(&rule.bucket).is_some_and(|last| rule <= last);
            let turn = turns.entry(&rule.bucket).or_insert((has_had_turn, rule));
            *turn = (has_had_turn, rule).min(*turn);
        }
        let rules = Vec::from_iter(turns.into_values().map(|(_, rule)| rule.clone()));
        self.last_turns = rules.iter().map(|rule| (rule.bucket.clone(), rule.clone())).collect();
        rules.iter().filter_map(|rule| self.searches.remove_entry(rule)).collect()
    }

    /// Adopts a new catalog. A rule that looks unchanged may have been removed and restored while a
    /// record that relied on it was applied. So a search is kept only if its bucket's configuration
    /// is untouched.
    fn follow(&mut self, catalog: Arc<Catalog>) {
        if Arc::ptr_eq(&self.catalog, &catalog) {
            return;
        }
        let keep = |rule: ExpiryRule| {
            let [old, new] = [&self.catalog, &catalog].map(|one| one.configs.get(&rule.bucket));
            let is_same = old.zip(new).is_some_and(|(old, new)| Arc::ptr_eq(old, new));
            let kept = self.searches.remove(&rule).filter(|_| is_same);
            (rule.clone(), kept.unwrap_or_else(|| Search::new(rule)))
        };
        self.searches = ExpiryRule::all(&catalog).map(keep).collect();
        self.leftovers = Some(ScheduleCleanup::default());
        self.catalog = catalog;
    }
}
