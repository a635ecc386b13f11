//! Repair: fetching the shares that this server lacks, starting with the least protected packs.
//!
//! Rebuilding a share reads K times what it yields, which would saturate one link. So the server
//! asks its peers, as *helpers*, to do the decoding, and receives only finished shares. It keeps
//! them all busy ([`flights`]). Servers that lack the same packs each begin with different ones, and
//! each [`helper`] invites the rest. Nobody waits long for that, so nobody depends on another's repair.
//!
//! A pack that is safe without this server [yields](yielding) to clients.
//!
//! Before it retries a pack, it asks the set whether enough shares are left. This is how lost packs
//! are noticed without a scan: a lost pack lacks its share on at least F+1 servers, and they all
//! try to repair it.

mod fetch;
mod flights;
mod helper;
mod pace;
mod strain;
mod yielding;

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::{NodeState, NodeStatus};
use shardwright_consensus::order::Order;
use shardwright_core::model::ids::{PackId, Serial, ServerId};
use shardwright_core::policy::health::Work;
use shardwright_core::prune::planner::RepairTask;
use shardwright_env::Moment;
use shardwright_runtime::budget::Budget;
use shardwright_runtime::context::Context;
use tokio::sync::Notify;

use self::flights::{Flight, Flights};
use self::yielding::Yielding;
use crate::holder::{Holder, ROUND_PACKS, ROUND_TIME, bytes_wanted, weight_of};
use crate::read::{Decodings, Reader};

/// The time between rounds. A pack is repaired only if it was committed before the previous round,
/// since a straggler's share is usually just about to arrive.
const INTERVAL: Duration = Duration::from_millis(500);
/// A share that was merely never sent is repaired only once its pack is this old, while clients write.
/// The pack is covered without it, and most live video has been deleted by then.
const YOUNG: Duration = Duration::from_secs(30);

/// The longest that a server's first repair waits for others that are starting too.
const GATHERING: Duration = Duration::from_secs(2);
/// While clients write, only a quarter of the repair window is used, unless the server is catching up.
const BUSY_DIVISOR: u64 = 4;
/// A pack counts for no more than this, so that the usual window has one for every helper. Each takes in
/// K times what it yields, so fewer could not fill this server's link.
const MAX_WEIGHT: u64 = 1 << 20;
/// Invitations are taken until the window is this many times full.
const INVITED_FACTOR: u64 = 3;
/// Servers that repair together divide their packs in runs of this many, the most urgent run first.
const DIVIDED_PACKS: usize = 1024;
/// Volumes are begun this much faster than the link can bring their shares.
const VOLUME_PACE: f64 = 1.25;
/// The size of a large share, unless the settings make all shares smaller.
const SHARE_BYTES: u64 = 8 << 20;

/// The part of a server that fetches the shares that it lacks, and rebuilds those of others.
pub(crate) struct Repairer {
    context: Arc<Context>,
    holder: Arc<Holder>,
    reader: Arc<Reader>,
    flights: Mutex<Flights>,
    landed: Notify,
    yielding: Mutex<Yielding>,
    /// When a share last came, and the seconds that it took for each byte of its pack.
    latest_pace: Mutex<(Moment, f64)>,
    /// Whether it has room for all of this round, and so may repair in any order.
    has_ample_room: AtomicBool,
    /// What this round will fetch.
    round_bytes: AtomicU64,
    receiving: Budget,
    decodings: Arc<Decodings>,
    sending: Budget,
}

async fn run(repairer: Arc<Repairer>, order: Order) {
    let holder = &repairer.holder;
    holder.until_needs_are_known().await;
    // The time and the last serial of each earlier round, back to one that is at least `YOUNG` old.
    let env = &repairer.context.env;
    let mut looks = VecDeque::from([(Moment::ZERO, Serial(0))]);
    let gathered_at = env.now() + GATHERING;
    loop {
        let started = env.now();
        let newest = holder.last_serial();
        while looks.get(1).is_some_and(|&(at, _)| at + YOUNG <= started) {
            looks.pop_front();
        }
        let look = if holder.may_leave_young() { looks.front() } else { looks.back() };
        let mut wants = repairer.in_the_others_stead();
        wants.extend(holder.most_urgent(look.expect("one look is kept").1));
        let lost = holder.postpone_lost(&order, &wants).await;
        wants.retain(|want| !lost.contains(&want.id));
        let is_any_lagging =
            || repairer.context.peers.of_serving_peers(|it| it.is_lagging).contains(&true);
        while !wants.is_empty() && env.now() < gathered_at && is_any_lagging() {
            env.sleep(INTERVAL / 10).await;
        }
        let is_all = wants.len() < ROUND_PACKS;
        let has_kept_up =
            repairer.repair_all(wants).await && is_all && env.since(started) < ROUND_TIME;
        holder.wait_for_others(has_kept_up && order.leader().is_some());
        env.sleep(INTERVAL.saturating_sub(env.since(started))).await;
        looks.push_back((started, newest));
    }
}

impl Repairer {
    pub(crate) fn start(
        context: &Arc<Context>,
        order: &Order,
        holder: &Arc<Holder>,
        reader: &Arc<Reader>,
    ) -> Arc<Repairer> {
        let settings = &context.settings;
        let share_bytes = settings.volume_share_bytes.max(2 * settings.pack_bytes).min(SHARE_BYTES);
        let repairer = Arc::new(Repairer {
            context: context.clone(),
            holder: holder.clone(),
            reader: reader.clone(),
            flights: Mutex::default(),
            landed: Notify::new(),
            yielding: Mutex::default(),
            latest_pace: Mutex::new((Moment::ZERO, f64::INFINITY)),
            has_ample_room: AtomicBool::new(false),
            round_bytes: AtomicU64::new(0),
            receiving: Budget::new(context.env.clone(), fetch::RECEIVING_SHARES * share_bytes),
            decodings: Decodings::new(&context.env, helper::DECODING_BYTES),
            sending: Budget::new(context.env.clone(), helper::SENDING_SHARES * share_bytes),
        });
        context.env.spawn(yielding::run(repairer.clone()));
        context.env.spawn(run(repairer.clone(), order.clone()));
        repairer
    }

    /// Repairs as many of these packs as a round has time and room for. Returns `false` if it was cut short.
    ///
    /// A floor falls for a contiguous range of packs, and only once the servers that lacked them
    /// have caught up. So a server that runs out of room stops, and later resumes from the same
    /// pack. If it skipped ahead, it would spend its room on scattered packs, and no server could
    /// prune.
    async fn repair_all(self: &Arc<Self>, mut wants: Vec<RepairTask>) -> bool {
        let env = &self.context.env;
        let (others_at, ends_at) = (env.now() + INTERVAL, env.now() + ROUND_TIME);
        let (fellows, own) = self.divide(&mut wants);
        let mut others = wants.split_off(own);
        let mut wants = VecDeque::from(wants);
        while env.now() < ends_at
            && !(wants.is_empty() && others.is_empty() && self.flights.lock().is_empty())
        {
            // By now the invitations to the others' first packs have come.
            if env.now() >= others_at {
                wants.extend(others.drain(..));
            }
            let due = self.launch_some(&mut wants, fellows);
            // What it owes must not wait behind packs that yield. The next round begins with that.
            let is_yielding = wants.front().is_some_and(|it| self.held_until(it).is_some());
            if is_yielding && env.now() >= others_at && self.holder.owes_shares() {
                return false;
            }
            let due = if others.is_empty() { due } else { due.min(others_at) };
            env.timeout(due.saturating_sub(env.now()).min(INTERVAL), self.landed.notified()).await;
        }
        true
    }

    /// Begins as many repairs as it may. Returns when to go on, unless one ends before then.
    fn launch_some(self: &Arc<Self>, wants: &mut VecDeque<RepairTask>, fellows: usize) -> Moment {
        let (now, window) = (self.context.env.now(), self.window());
        while let Some(&want) = wants.front().filter(|_| !self.disk_hangs()) {
            let is_coming = self.flights.lock().has(want.id);
            if !is_coming
                && self.holder.need_of(want.id, want.level).is_some_and(|it| it.held == want.held)
            {
                let (flight, coming_bytes) =
                    (self.flight(&want), self.flights.lock().coming_bytes());
                let due = self.flights.lock().due(&flight, window, fellows);
                if due > now {
                    return due;
                } else if let Some(due) = self.held_until(&want) {
                    return due;
                }
                let helpers = self.helpers();
                let has_room = self.holder.has_room_to_repair(coming_bytes, flight.bytes);
                let helper = self.flights.lock().idlest(&helpers, &flight, now);
                match helper.filter(|_| has_room) {
                    Some(helper) => self.launch(want, helper, false),
                    None if coming_bytes > 0 => break,
                    None if has_room => self.holder.postpone(&want),
                    None => wants.clear(),
                }
            }
            wants.pop_front();
        }
        Moment::MAX
    }

    /// Takes up a helper's invitation, if this server lacks the pack.
    pub(crate) fn join(self: &Arc<Self>, pack: PackId, helper: ServerId) {
        if self.has_ample_room.load(Ordering::Relaxed)
            && let Some(want) = self.holder.need_of(pack, 0)
            && !self.holder.is_deferring_repairs()
            && !self.disk_hangs()
            && self.window() * INVITED_FACTOR > self.flights.lock().weight()
        {
            self.launch(want, helper, true);
        }
    }

    /// Puts those packs first that this server owes, and that fall to it among those with a like backlog.
    /// Returns how many others there are, and how many packs to begin with.
    fn divide(&self, wants: &mut [RepairTask]) -> (usize, usize) {
        let bytes = wants.iter().map(|want| self.flight(want).bytes).sum();
        let has_ample_room = self.holder.has_room_to_repair(bytes, 0);
        self.has_ample_room.store(has_ample_room, Ordering::Relaxed);
        self.round_bytes.store(bytes, Ordering::Relaxed);
        let fellows = if has_ample_room { self.fellows() } else { Vec::new() };
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let rank = |want: &RepairTask| {
            let draw = |server: ServerId| hasher.hash_one((want.pack.serial.0, server.0));
            let own = draw(self.context.identity.me);
            fellows.iter().filter(|&&fellow| draw(fellow) > own).count()
        };
        let mut owed = 0;
        if has_ample_room && self.holder.owes_shares() {
            wants.sort_by_cached_key(|want| !self.holder.is_counted_on_for(want));
            owed = wants.partition_point(|want| self.holder.is_counted_on_for(want));
        }
        let (owed, missed) = wants.split_at_mut(owed);
        let runs = owed.chunks_mut(DIVIDED_PACKS).chain(missed.chunks_mut(DIVIDED_PACKS));
        runs.for_each(|run| run.sort_by_cached_key(rank));
        (fellows.len(), wants.iter().take_while(|want| rank(want) == 0).count())
    }

    /// The peers that are being refilled, or have a backlog like this server's.
    fn fellows(&self) -> Vec<ServerId> {
        let bytes = self.round_bytes.load(Ordering::Relaxed);
        self.peers_that(|it| is_refilling(it) || it.repair_bytes > bytes / 4)
    }

    fn window(&self) -> u64 {
        let is_urgent = self.holder.is_catching_up() || self.holder.is_quiet();
        self.context.settings.repair_window_bytes.div_ceil(if is_urgent { 1 } else { BUSY_DIVISOR })
    }

    fn flight(&self, want: &RepairTask) -> Flight {
        let bytes = bytes_wanted(&self.context.code, want.pack.len, want.held, want.level);
        let rate = self.context.peers.inbound.bytes_per_s().unwrap_or(u64::MAX);
        let spacing = || Duration::from_secs_f64(bytes as f64 / rate as f64 / VOLUME_PACE);
        Flight {
            weight: weight_of(MAX_WEIGHT.min(want.pack.len.into())),
            bytes,
            spacing: self.reader.is_large(want.pack.len).then(spacing),
        }
    }

    /// The peers that may be asked to help, from a random one on. Those that repair too need their
    /// links for themselves, and are left out unless they are most.
    fn helpers(&self) -> Vec<ServerId> {
        let Context { env, peers, .. } = &*self.context;
        let mut helpers = self.peers_that(|_| true);
        helpers.retain(|&helper| peers.can_do(helper, Work::Optional));
        let fellows = self.fellows();
        if fellows.len() * 2 < helpers.len() {
            helpers.retain(|helper| !fellows.contains(helper));
        }
        let first = env.random() as usize % helpers.len().max(1);
        helpers.rotate_left(first);
        helpers
    }

    fn disk_hangs(&self) -> bool {
        self.context.disk_watch.hangs(&self.context.env)
    }

    /// A peer whose disk hangs has no part in any repair, as if it were down.
    fn peers_that(&self, holds: impl Fn(&NodeStatus) -> bool) -> Vec<ServerId> {
        let found = self.context.peers.of_serving_peers(|it| {
            (!it.status.disk_hangs && holds(&it.status)).then_some(ServerId(it.status.id))
        });
        found.into_iter().flatten().collect()
    }
}

fn is_refilling(status: &NodeStatus) -> bool {
    status.state == NodeState::Recovering && status.repair_packs > 0
}
