//! Catching up a voter that the log no longer reaches.
//!
//! Raft only makes the offer. The voter then copies the table files of a checkpoint from a peer,
//! its [`source`], which is the leader only if no follower will do. The copy goes in passes, and
//! each [`pass`] fetches only the tables that the voter lacks. When little is left to gain from
//! another, the tables are installed in answer to whoever leads by then, and the log is replayed
//! from there.
//!
//! Finished tables outlast a change of leader, and a restart of either side. They are of no use
//! with another source, whose files differ, so a source that falls silent is waited for at first.
//!
//! The voter keeps its old index until the new one is whole. If there is no room for both, it
//! drops what it has copied, says how much room it lacks, and begins again with a newer checkpoint.
//! It never gives up its own index to make room, since it would then count as a lost disk.

mod pace;
pub(super) mod pass;
pub(super) mod source;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use raft::eraftpb::Message;
use shardwright_api::RoomFor;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::index::Staged;
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::policy::health::Work;
use shardwright_core::recovery::snapshot::{self, Offer};
use shardwright_core::voting::comparison;
use shardwright_env::Moment;
use shardwright_runtime::dissent;
use shardwright_runtime::stop::Stop;
use shardwright_store::Base;
use tokio::sync::oneshot;

use self::pass::{Failure, Pass, Whole, is_slow, silent_sources};
use super::event::{Event, Fetched};
use super::shared::Shared;
use super::wire;
use crate::voter::reads::Reads;

/// The delay before the next pass, after one that failed.
const RETRY_WAIT: Duration = Duration::from_millis(100);
/// A source that is running takes a new checkpoint within this time.
const CHECKPOINT_WAIT: Duration = Duration::from_secs(6);
/// A source with one corrupt table still supplies new tables in every pass, and so never times out.
/// It is abandoned after this many such passes. A single one may be the fault of this server's own
/// disk.
const CORRUPT_PASSES: u32 = 3;
/// A source that has been fast for this long is forgiven its earlier slow moments.
const STEADY: Duration = Duration::from_secs(60);
/// How long a server that has no room for a snapshot waits before it tries again.
const ROOM_WAIT: Duration = Duration::from_secs(2);

/// Takes up the leaders' offers, and hands what it copies to the driver.
pub(super) async fn run(shared: Arc<Shared>, reads: Arc<Reads>) -> Result<(), Stop> {
    let env = &shared.context.env;
    let offered = || shared.offered.wait(|offer| offer.as_ref().map(drop));
    let mut kept: Option<Copied> = None;
    loop {
        // Tables that an earlier run copied are kept until a linearizable read shows that this
        // voter needs no snapshot.
        let is_current = tokio::select! {
            biased;
            () = offered() => false,
            _ = reads.current() => true,
        };
        if is_current {
            kept = None;
            discard_copies(&shared).await;
            offered().await;
        }
        let answer = match kept.take().and_then(|copied| answer_offer(&shared, copied)) {
            None => fetch(&shared).await?,
            answer => answer,
        };
        shared.copying.set(None);
        let Some((message, copied)) = answer else {
            shared.offered.set(None);
            continue;
        };
        let Copied { source, meta, staged } = &copied;
        let origin = comparison::Copied { source: *source, index: meta.applied };
        dissent::note_copy(&shared.context, origin).await?;
        let (source, history, staged) = (*source, meta.lineage.clone(), staged.clone());
        // The next pass waits for Raft's decision, so that a declined snapshot's tables are free
        // for it to reuse.
        let (done, was_outdated) = oneshot::channel();
        shared
            .tell(Event::Fetched(Box::new(Fetched { message, source, history, staged }), done))
            .await;
        // An election has overtaken the offer. Another pass would fetch all that has been compacted since.
        kept = (was_outdated.await == Ok(true)).then_some(copied);
        env.sleep(RETRY_WAIT).await;
    }
}

async fn stage(shared: &Shared) -> Arc<dyn Staged> {
    let index = shared.index.clone();
    shared.context.env.blocking(move || index.stage()).await
}

async fn discard_copies(shared: &Shared) {
    let index = shared.index.clone();
    shared.context.env.blocking(move || index.discard_copies()).await;
}

/// A checkpoint whose tables are all here.
struct Copied {
    source: ServerId,
    meta: ClusterMeta,
    staged: Arc<dyn Staged>,
}

/// The peer that is being copied from.
struct Source {
    server: ServerId,
    /// Its checkpoint must have reached this Raft index to be worth copying.
    least: u64,
    /// When it was chosen, unless an earlier run did that.
    chosen_at: Option<Moment>,
    /// When it was chosen, or last gave a table.
    useful_at: Moment,
    /// What the last whole pass fetched from it.
    last_pass_bytes: Option<u64>,
    /// How many passes have met a corrupt table or an invalid reply.
    corrupt_passes: u32,
    /// When a pass last found it slow.
    slow_at: Option<Moment>,
    /// What it has given since `useful_at`, between slow moments. That earns it no longer wait.
    fitful_bytes: u64,
}

impl Source {
    fn new(server: ServerId, least: u64, now: Moment) -> Source {
        Source {
            server,
            least,
            chosen_at: None,
            useful_at: now,
            last_pass_bytes: None,
            corrupt_passes: 0,
            slow_at: None,
            fitful_bytes: 0,
        }
    }
}

/// Makes passes until one meets the latest offer, or no snapshot is needed any more.
async fn fetch(shared: &Arc<Shared>) -> Result<Option<(Message, Copied)>, Stop> {
    let (env, settings) = (&shared.context.env, &shared.context.settings);
    let mut staged = stage(shared).await;
    let mut source = staged.held().map(|(server, _)| Source::new(server, 0, env.now()));
    let mut failures = BTreeMap::new();
    let mut silent = BTreeSet::new();
    let mut room_wait = None;
    let mut whole = None;
    while let Some(offer) = shared.unmet_offer() {
        let from = source.get_or_insert_with(|| {
            let server = choose_source(shared, offer.index, &failures, &silent);
            Source { chosen_at: Some(env.now()), ..Source::new(server, offer.index, env.now()) }
        });
        // A slow source is abandoned the first time. If the others do no better and it is chosen
        // again, it is kept.
        let abandons_slow_source = !failures.contains_key(&from.server);
        let mut pass = Pass::new(&**shared, &staged, from.server, abandons_slow_source);
        pass.on_trial_since = from.chosen_at.filter(|_| abandons_slow_source);
        let began = env.now();
        let earlier = whole.take();
        let outcome = pass.run(from.least, earlier.as_ref(), || room_wait = None).await;
        let bytes = pass.stored_bytes;
        // A source that is slow again and again gives a table now and then, which is no reason to
        // wait for it any longer.
        let is_slow_again = matches!(outcome, Err(Failure::Slow(at))
            if from.slow_at.replace(at).is_some_and(|before| at < before + STEADY));
        if is_slow_again {
            from.fitful_bytes += bytes;
        } else if bytes > 0 {
            (from.useful_at, from.fitful_bytes) = (env.now(), 0);
        }
        let is_unanswered = matches!(outcome, Err(Failure::Source));
        let is_silent = matches!(outcome, Err(Failure::Silent));
        let copied = |meta| Copied { source: from.server, meta, staged: staged.clone() };
        let min_timeout = match outcome {
            Ok(meta) => {
                let took = env.since(began);
                let before = from.last_pass_bytes.replace(bytes);
                tracing::debug!(source = %from.server, bytes, ?took, "copied a checkpoint");
                let short_pass = Duration::from_millis(settings.snapshot_pass_ms);
                if snapshot::is_worth_another_pass(bytes, before, took, short_pass) {
                    whole = Some(Whole { meta, tables: pass.tables, fetched_bytes: bytes });
                    continue;
                }
                match answer_offer(shared, copied(meta)) {
                    None => CHECKPOINT_WAIT,
                    fetched => return Ok(fetched),
                }
            }
            Err(Failure::Costly) => {
                match earlier.and_then(|it| answer_offer(shared, copied(it.meta))) {
                    None => continue,
                    fetched => return Ok(fetched),
                }
            }
            Err(Failure::Behind) if failures.is_empty() => CHECKPOINT_WAIT,
            // A source with so old a checkpoint is chosen only after all better ones have failed
            // once. There may be many like it, and waiting for each would delay the second attempt
            // at the better ones.
            Err(Failure::Behind) => Duration::ZERO,
            Err(Failure::Outdated { least }) => {
                from.least = least;
                CHECKPOINT_WAIT
            }
            Err(Failure::Source | Failure::Silent | Failure::Slow(_)) => Duration::ZERO,
            Err(Failure::Corrupt) => {
                from.corrupt_passes += 1;
                Duration::ZERO
            }
            Err(Failure::Disk | Failure::Needless) => Duration::MAX,
            Err(Failure::NoRoom { needed_bytes }) => {
                let wait = room_wait
                    .get_or_insert_with(|| shared.context.room_waits.begin(RoomFor::Snapshot));
                shared.copying.set(None);
                drop(staged);
                let cloned = shared.clone();
                let free_bytes = env.blocking(move || free_room(&cloned, needed_bytes)).await?;
                // The index may grow before the copy ends, and the Raft log needs room too.
                let wanted_bytes = needed_bytes.saturating_add(needed_bytes / 8);
                wait.set_shortfall(wanted_bytes.saturating_sub(free_bytes));
                // Indexes differ by their garbage, so another voter's may fit.
                *failures.entry(from.server).or_default() += 1;
                env.sleep(ROOM_WAIT).await;
                // The other voters do not keep their logs for one that is waiting for space. So the
                // wait must end before the next copy begins, or that copy may be outdated before
                // its first table is stored.
                let disk = shared.context.disk.clone();
                let space = env.blocking(move || disk.space()).await;
                let has_room = space.is_ok_and(|space| space.free_bytes >= wanted_bytes);
                if free_bytes < wanted_bytes && has_room {
                    room_wait = None;
                }
                (staged, source) = (stage(shared).await, None);
                continue;
            }
        };
        let held = staged.held().filter(|&(server, _)| server == from.server);
        let held_bytes = held.map_or(0, |(_, bytes)| bytes);
        let earned_bytes = held_bytes.saturating_sub(from.fitful_bytes);
        let sure_bytes_per_s = settings.snapshot_bytes_per_s.min(pace::LEAST_BYTES_PER_S);
        let timeout = snapshot::source_timeout(earned_bytes, sure_bytes_per_s);
        let is_overdue = env.since(from.useful_at) >= timeout.max(min_timeout);
        if is_overdue || is_silent || from.corrupt_passes >= CORRUPT_PASSES {
            if held_bytes > 0 {
                tracing::warn!(source = %from.server, held_bytes, "gave up on a snapshot's source");
            }
            *failures.entry(from.server).or_default() += 1;
            source = None;
            if is_unanswered {
                silent = silent_sources(shared, |_| true).await;
            } else if is_silent {
                let is_untried = |it: &ServerId| !failures.contains_key(it) && !silent.contains(it);
                silent.extend(silent_sources(shared, is_untried).await);
            }
        }
        env.sleep(RETRY_WAIT).await;
    }
    Ok(None)
}

/// Adds the message that gives Raft a checkpoint as the snapshot of the latest offer, if it meets that.
fn answer_offer(shared: &Shared, copied: Copied) -> Option<(Message, Copied)> {
    let (mut offer, meta) = (shared.unmet_offer()?, &copied.meta);
    let Message { to, term, index, .. } = offer;
    let base = Base { index: meta.applied, term: meta.term };
    offer.set_snapshot(wire::snapshot(base, &meta.membership));
    Offer { to, term, index }.is_met_by(meta).then_some((offer, copied))
}

/// Picks the voter to copy from: preferably a follower that keeps up and has time and space to
/// spare. Voters that have failed fewer times come first, so each is tried in the end. A voter
/// whose checkpoint is before `least` may be about to take another, so it counts as keeping up only
/// for the first choice.
fn choose_source(
    shared: &Shared,
    least: u64,
    failures: &BTreeMap<ServerId, u32>,
    silent: &BTreeSet<ServerId>,
) -> ServerId {
    let (peers, env) = (&shared.context.peers, &shared.context.env);
    let sources = peers.of_serving_peers(|report| report.status.snapshot.map(|copy| copy.source));
    let rank = |&peer: &ServerId| {
        let report = peers.report_of(peer).0;
        let is_behind = !report.is_settled_voter
            || report.checkpointed < least && !failures.is_empty()
            || !report.progress.has_reached(least)
            || is_slow(&shared.context, peer)
            || report.status.snapshot.is_some()
            || report.status.waits_for_room.is_some();
        let failures = (failures.get(&peer).copied(), silent.contains(&peer));
        let leads = shared.leader() == Some(peer);
        let copiers = sources.iter().filter(|&&source| source == Some(peer.0)).count();
        let load = (!peers.can_do(peer, Work::Optional), copiers, report.index.room);
        (!peers.can_do(peer, Work::Necessary), failures, is_behind, leads, load, env.random())
    };
    shared.context.identity.peers().min_by_key(rank).expect("an offer comes from a peer")
}

/// Removes what this voter no longer needs of other indexes, and returns how many bytes are free.
///
/// A voter that has rejoined still has the files of its former incarnation's index, which it cannot
/// use. If the snapshot does not fit beside them, they go early, but only while the other voters
/// are a majority by themselves. Those committed the rejoin record, so they hold all that the files
/// held.
fn free_room(shared: &Shared, needed_bytes: u64) -> Result<u64, Stop> {
    let context = &shared.context;
    shared.index.discard_copies();
    let is_held_elsewhere =
        context.peers.settled_voters(|_| true) >= context.identity.shape.threshold();
    if context.disk.space()?.free_bytes < needed_bytes && is_held_elsewhere {
        shared.index.remove_replaced()?;
    }
    Ok(context.disk.space()?.free_bytes)
}
