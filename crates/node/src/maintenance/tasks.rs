//! Background tasks that keep the replicated state bounded: they close the sessions of dead
//! gateways, remove drained sets, end dead backups' snapshots, and trim history.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shardwright_api::Phase;
use shardwright_consensus::order::Order;
use shardwright_consensus::voter::Voter;
use shardwright_core::flaws::Flaw;
use shardwright_core::maintenance::senders;
use shardwright_core::model::ids::{SessionId, SetId};
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::record::Record;
use shardwright_core::model::retained::Caps;
use shardwright_core::policy::health::Work;
use shardwright_core::policy::room::Room;
use shardwright_core::voting::disk_budget::Limits;
use shardwright_runtime::context::Context;
use shardwright_runtime::divergence;

use crate::closing::Closings;

const INTERVAL: Duration = Duration::from_millis(500);
/// How often history is trimmed while there is no room for it to grow.
const HOLD_INTERVAL: Duration = Duration::from_millis(20);
/// However large the reserve is, no more senders of write ids keep their rows then, since they are
/// counted in memory. That is done again once an eighth as many ids have been forgotten.
const MOST_KEPT_SENDERS: u64 = 1 << 20;
const RECOUNT_DIVISOR: u64 = 8;

/// A gateway's session is closed (*fenced*) after it has been silent for this many intervals. If
/// the gateway was only paused, its writes in flight get a 503, and it opens a new session.
const FENCE_AFTER: u32 = 10;
/// A guest's own set normally fences it, but cannot without a majority. So the set that it writes
/// to closes a guest session that has not changed for this many intervals.
const FENCE_GUEST_AFTER: u32 = 30;
/// Each server outside the first set waits this many intervals longer than the one before it.
const TURN_INTERVALS: u32 = 2;
const CURRENT_WAIT: Duration = Duration::from_secs(2);
/// A drained set is removed after this many intervals, so that reads from it can finish.
const REMOVE_AFTER: u32 = 4;
/// It waits for uploads whose first packs it holds, until none has shown for this long that it is
/// alive. A set that has lost its majority fences nobody, so a dead gateway's batch may stay open.
const SILENT_INTERVALS: u32 = 120;
/// A batch that has been open for this long is taken for an upload's. A stream of shorter writes
/// must not keep a set for ever.
const UPLOAD_INTERVALS: u32 = 20;
/// A backup's snapshot is ended once it has not been renewed for this many intervals.
const ABANDON_AFTER: u32 = 120;

/// Fences the set's silent gateways. In the first set that is the leader's job. In another it is that of
/// every server that hears a majority, and so is not itself the one cut off. They wait in turn, so the
/// later ones act only if the first cannot.
pub(crate) async fn fence(context: Arc<Context>, order: Order) {
    let (identity, peers) = (context.identity, &context.peers);
    let (mut away, mut unchanged) = (BTreeMap::new(), BTreeMap::new());
    loop {
        context.env.tick(INTERVAL).await;
        let up: Vec<_> =
            identity.peers().filter(|&peer| peers.can_do(peer, Work::Necessary)).collect();
        let (is_in_charge, turn) = match order.voter() {
            Some(voter) => (voter.is_leader(), 0),
            None => (
                up.len() >= identity.shape.faults().into(),
                TURN_INTERVALS * up.iter().filter(|&&peer| peer < identity.me).count() as u32,
            ),
        };
        let set = order.set_view().set;
        let sessions = set.sessions.iter().filter(|_| is_in_charge);
        let (guests, own): (Vec<_>, Vec<_>) =
            sessions.partition(|(_, open)| identity.is_foreign(open.server));
        let is_silent = |server| {
            !peers.can_do(server, Work::Necessary) && !peers.is_heard_only_by_others(server)
        };
        let silent = own.iter().filter(|(_, open)| is_silent(open.server)).map(|&(&id, _)| id);
        for session in seen_for(&mut away, silent, FENCE_AFTER + turn) {
            order.propose_once(Record::CloseSession(identity.set(), session));
        }

        // A guest shows that it is alive through the log. So it is judged only while there is a leader,
        // and by a state that is current.
        let can_judge = order.leader().is_some() && !Flaw::KeepIdleGuests.is_planted();
        let guests = guests.iter().filter(|_| can_judge);
        let guests = guests.map(|&(&id, open)| (id, open.released().below));
        let idle = seen_for(&mut unchanged, guests, FENCE_GUEST_AFTER + turn);
        if !idle.is_empty()
            && let Some(now) = context.env.timeout(CURRENT_WAIT, order.current()).await
        {
            for (id, below) in idle {
                if now.set.sessions.get(&id).is_some_and(|open| open.released().below == below) {
                    order.propose_once(Record::CloseSession(identity.set(), id));
                }
            }
        }
    }
}

/// On the leader, removes the sets that are drained, and trims history to its caps.
pub(crate) async fn trim(context: Arc<Context>, voter: Arc<Voter>) {
    let env = &context.env;
    let mut drained = Drained::default();
    let mut closings = Closings::default();
    let mut unrenewed = BTreeMap::new();
    loop {
        env.tick(INTERVAL).await;
        if !voter.is_leader() {
            drained = Drained::default();
            closings = Closings::default();
            unrenewed.clear();
            continue;
        }
        let meta = voter.state().meta;
        closings.retain(|server| meta.catalog.is_leaving(meta.numbering.set_of(server)));
        for set in drained.due(&meta) {
            // Its disks may have the shares of writes that only an outvoted voter knows.
            if !divergence::is_known(&context) && closings.are_over(&context, set).await {
                voter.propose_once(Record::RemoveSet(set));
            }
        }
        let holds = voter.state().meta.backups.holds.clone();
        let renewals = holds.iter().map(|hold| (hold.id, hold.renewed_at));
        for (id, renewed_at) in seen_for(&mut unrenewed, renewals, ABANDON_AFTER) {
            voter.propose_once(Record::Abandon(id, renewed_at));
        }
        super::kept::make_room(&context, &voter).await;
        env.timeout(INTERVAL, trim_to(&voter, voter.disk_budget().limits().caps)).await;
    }
}

/// For how many intervals something has been so, in the leaving sets that are empty.
#[derive(Default)]
struct Drained {
    /// No upload in the set has shown that it is alive.
    silent: BTreeMap<SetId, u32>,
    unused: BTreeMap<SetId, u32>,
    /// A batch has been open.
    open: BTreeMap<(SetId, SessionId, u64), u32>,
    /// A session has had the same next batch number.
    unchanged: BTreeMap<(SetId, SessionId, u64), u32>,
}

impl Drained {
    /// Counts one more interval, and returns the sets whose time has come.
    fn due(&mut self, meta: &ClusterMeta) -> Vec<SetId> {
        let leaving =
            meta.catalog.sets(Phase::Draining).filter(|&set| meta.catalog.is_leaving(set));
        // The index does not know the shares that are kept after a recovery.
        let empty: Vec<_> = leaving
            .filter(|_| meta.losses.recovered_at == 0)
            .filter(|set| meta.sets[set].size.packs == 0 || Flaw::RemoveUnemptied.is_planted())
            .collect();
        // Only an upload keeps a batch open for long. A guest may not have told of its own yet, but
        // closes its session when it has none.
        let (mut batches, mut sessions, mut busy) = (Vec::new(), Vec::new(), Vec::new());
        for &set in &empty {
            for (&id, session) in meta.sets[&set].sessions.iter() {
                batches.extend(session.released().except.iter().map(|&batch| (set, id, batch)));
                sessions.push((set, id, session.released().below));
                busy.extend((meta.numbering.set_of(session.server) != set).then_some(set));
            }
        }
        busy.extend(seen_for(&mut self.open, batches.into_iter(), 2).iter().map(|open| open.0));
        // A gateway that has an upload keeps changing its session.
        let unchanged = seen_for(&mut self.unchanged, sessions.into_iter(), 2);
        for (&(set, id, _), &intervals) in &self.open {
            if intervals >= UPLOAD_INTERVALS && unchanged.iter().all(|it| it.1 != id) {
                self.silent.remove(&set);
            }
        }
        let overdue = seen_for(&mut self.silent, empty.iter().copied(), SILENT_INTERVALS);
        let unused = empty.into_iter().filter(|set| !busy.contains(set) || overdue.contains(set));
        seen_for(&mut self.unused, unused, REMOVE_AFTER)
    }
}

/// Keeps history from growing while the voters are down to their reserve. Each delete adds its key
/// to history, so deleting would otherwise free next to nothing, and could fill the reserve.
pub(crate) async fn hold_history(context: Arc<Context>, voter: Arc<Voter>) {
    let env = &context.env;
    loop {
        voter.disk_budget().room_down_to(Room::Reserve).await;
        let mut held = None;
        while voter.disk_budget().room() >= Room::Reserve {
            if voter.is_leader() {
                // A follower would have measured too little if it was behind, as after a rejoin.
                let held_bytes = *held.get_or_insert(voter.state().meta.retained.history_bytes);
                let Limits { mut caps, least_history_bytes, .. } = voter.disk_budget().limits();
                caps.history_bytes = caps.history_bytes.min(held_bytes.max(least_history_bytes));
                env.timeout(INTERVAL, trim_to(&voter, caps)).await;
            }
            env.sleep(HOLD_INTERVAL).await;
        }
    }
}

/// Does the same for write ids. Even a write that is refused, or deletes nothing, leaves one.
pub(crate) async fn hold_write_ids(context: Arc<Context>, voter: Arc<Voter>) {
    let (env, budget) = (&context.env, voter.disk_budget());
    loop {
        budget.room_down_to(Room::Reserve).await;
        let mut held = None;
        while budget.room() >= Room::Reserve {
            if voter.is_leader() {
                let Range { start, end } = voter.state().meta.write_ids;
                let count = end - start;
                let cap = count.min(held.unwrap_or(count)).max(budget.limits().least_write_ids);
                held = Some(cap);
                if count > cap {
                    let moved = |meta: &ClusterMeta| (meta.write_ids.start > start).then_some(());
                    env.timeout(INTERVAL, voter.propose(&Record::ForgetIds(end - cap), moved))
                        .await;
                }
            }
            env.sleep(HOLD_INTERVAL).await;
        }
    }
}

/// And for the senders of those ids, each of which gets rows when its first id is forgotten.
pub(crate) async fn hold_senders(context: Arc<Context>, voter: Arc<Voter>) {
    let (env, budget) = (&context.env, voter.disk_budget());
    let mut counted_at = 0;
    loop {
        budget.room_down_to(Room::Reserve).await;
        let kept = budget.limits().least_write_ids.min(MOST_KEPT_SENDERS);
        let forgotten = voter.state().meta.write_ids.start;
        let is_due = forgotten > counted_at + kept / RECOUNT_DIVISOR;
        if is_due && voter.is_leader() {
            counted_at = forgotten;
            let state = voter.state();
            let plan = move || senders::merge_surplus(&state, kept as usize);
            let records = match env.blocking(plan).await {
                Ok(records) => records,
                Err(error) => return context.stop(error.into()),
            };
            for record in records {
                voter.propose_once(record);
                env.sleep(HOLD_INTERVAL).await;
            }
        }
        env.sleep(HOLD_INTERVAL).await;
    }
}

async fn trim_to(voter: &Voter, caps: Caps) {
    let mut retained = voter.state().meta.retained;
    while retained.needs_trim(caps) {
        let changed = |meta: &ClusterMeta| Some(meta.retained).filter(|now| *now != retained);
        retained = voter.propose(&Record::Trim(caps), changed).await;
    }
}

/// Counts for how many consecutive intervals each item has been `seen`, and returns those that
/// reach `intervals`.
fn seen_for<T: Copy + Ord>(
    counts: &mut BTreeMap<T, u32>,
    seen: impl Iterator<Item = T>,
    intervals: u32,
) -> Vec<T> {
    *counts = seen.map(|one| (one, counts.get(&one).unwrap_or(&0) + 1)).collect();
    counts.iter().filter(|&(_, &count)| count >= intervals).map(|(&one, _)| one).collect()
}
