//! One pass of a copy: list the tables of the source's last checkpoint, and fetch those that are
//! new.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shardwright_api::SnapshotProgress;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::index::{IndexError, Staged, TableInfo};
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::rows;
use shardwright_core::policy::health::Work;
use shardwright_core::recovery::snapshot::{self, Listing, Offer};
use shardwright_env::{Lane, Moment};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Reply, Request, SnapshotRequest};
use shardwright_store::COPY_OVERHEAD_BYTES;

use super::pace::Pace;
use crate::voter::shared::Shared;

const CHUNKS_OF_A_TABLE_AT_ONCE: usize = 2;
/// A request is repeated after 1 s, then after 2 s, and so on.
const FIRST_WAIT: Duration = Duration::from_secs(1);
const ATTEMPTS: u32 = 4;
/// An untried source gets fewer for its first answer. Leaving it wastes nothing, and a majority may be
/// waiting for this voter.
const OPENING_ATTEMPTS: u32 = 2;
/// A source on trial is asked for an echo when a reply has taken this long.
const ECHO_DELAY: Duration = Duration::from_millis(200);
/// A source is slow if its lag is over this, and this many times that of another voter.
const SLOW_LAG: Duration = Duration::from_millis(250);
const SLOW_FACTOR: u32 = 10;
/// A pass that only saves replaying the log must be this many times smaller than the one before. All
/// such passes then add a seventh of a copy at most, whatever the source compacts.
const SHRINK: u64 = 8;

/// Why a pass did not end with a whole checkpoint. The tables that it finished are kept.
#[derive(Clone, Copy)]
pub(in crate::voter) enum Failure {
    /// The source is silent, or no longer has a table of the checkpoint.
    Source,
    /// The source is on trial, and has been silent for longer than it had served.
    Silent,
    /// The source was far slower than another voter at this time. The tables under way may end long after it.
    Slow(Moment),
    /// The source has sent a corrupt table, or an invalid reply.
    Corrupt,
    /// The source's checkpoint is too old to be worth copying.
    Behind,
    /// The leader no longer has the entries that follow the checkpoint. Its log begins after
    /// `least`.
    Outdated { least: u64 },
    /// This server's disk has no space for the checkpoint, which needs this many bytes in all.
    NoRoom { needed_bytes: u64 },
    /// This server's own disk has failed.
    Disk,
    /// The log has reached this server after all.
    Needless,
    /// So much has been compacted since the last pass that it is cheaper to install that pass's
    /// checkpoint.
    Costly,
}

/// A checkpoint that the last pass copied completely, and how many bytes that pass fetched.
pub(in crate::voter) struct Whole {
    pub(super) meta: ClusterMeta,
    pub(super) tables: BTreeSet<u64>,
    pub(super) fetched_bytes: u64,
}

/// The server that a pass copies for.
pub(in crate::voter) trait Copier: Sync {
    fn context(&self) -> &Context;
    /// What the checkpoint must have, unless none is needed any more.
    fn wanted(&self) -> Option<Offer>;
    fn show(&self, progress: SnapshotProgress);
}

impl Copier for Shared {
    fn context(&self) -> &Context {
        &self.context
    }

    fn wanted(&self) -> Option<Offer> {
        self.unmet_offer().map(|it| Offer { to: it.to, term: it.term, index: it.index })
    }

    fn show(&self, progress: SnapshotProgress) {
        self.copying.set(Some(progress));
    }
}

pub(in crate::voter) struct Pass<'a> {
    copier: &'a dyn Copier,
    staged: &'a Arc<dyn Staged>,
    source: ServerId,
    /// Whether to give up if the source is much slower than another voter.
    abandons_slow_source: bool,
    /// When the source was chosen, if it is on trial: it has not failed, and gave no table before that.
    pub(super) on_trial_since: Option<Moment>,
    /// When the last reply came.
    heard_at: Mutex<Moment>,
    id: u64,
    pace: Mutex<Pace>,
    /// The size of the tables that it has finished.
    pub(super) stored_bytes: u64,
    /// The ids of the checkpoint's tables.
    pub(super) tables: BTreeSet<u64>,
}

impl<'a> Pass<'a> {
    pub(in crate::voter) fn new(
        copier: &'a dyn Copier,
        staged: &'a Arc<dyn Staged>,
        source: ServerId,
        abandons_slow_source: bool,
    ) -> Pass<'a> {
        let Context { env, settings, .. } = copier.context();
        let id = env.random();
        Pass {
            copier,
            staged,
            source,
            abandons_slow_source,
            on_trial_since: None,
            heard_at: Mutex::new(env.now()),
            id,
            pace: Mutex::new(Pace::new(env.now(), settings.snapshot_bytes_per_s)),
            stored_bytes: 0,
            tables: BTreeSet::new(),
        }
    }

    /// Copies a checkpoint that has applied entry `least`, and returns its cluster metadata.
    pub(in crate::voter) async fn run(
        &mut self,
        least: u64,
        earlier: Option<&Whole>,
        on_table: impl FnMut(),
    ) -> Result<ClusterMeta, Failure> {
        let outcome = self.copy(least, earlier, on_table).await;
        // If this is lost, the source releases the checkpoint a little later by itself.
        drop(self.call(SnapshotRequest::Release));
        outcome
    }

    async fn copy(
        &mut self,
        least: u64,
        earlier: Option<&Whole>,
        mut on_table: impl FnMut(),
    ) -> Result<ClusterMeta, Failure> {
        let (context, source) = (self.copier.context(), self.source);
        let (applied, tables) = self.list().await?;
        if applied < least {
            return Err(Failure::Behind);
        }
        // This comes before the plan, which removes the earlier checkpoint's outdated tables.
        if let Some(earlier) = earlier {
            let new = tables.iter().filter(|table| !earlier.tables.contains(&table.id));
            if new.map(|table| table.bytes).sum::<u64>() > earlier.fetched_bytes / SHRINK {
                return Err(Failure::Costly);
            }
        }
        self.tables = tables.iter().map(|table| table.id).collect();
        let total_bytes: u64 = tables.iter().map(|table| table.bytes).sum();
        let staged = self.staged.clone();
        let disk = context.disk.clone();
        let plan = move || (staged.plan(source, &tables), tables, disk.space());
        let (missing, tables, space) = context.env.blocking(plan).await;
        let missing_bytes: u64 = missing.iter().map(|&at| tables[at].bytes).sum();
        // Filling the disk to find out would load the source, and leave this server's log no room.
        let overhead_bytes = |tables: usize| tables as u64 * COPY_OVERHEAD_BYTES;
        if space.is_ok_and(|space| space.free_bytes < missing_bytes + overhead_bytes(missing.len()))
        {
            return Err(Failure::NoRoom {
                needed_bytes: total_bytes + overhead_bytes(tables.len()),
            });
        }
        let held_bytes = total_bytes - missing_bytes;
        if held_bytes > 0 {
            tracing::debug!(held_bytes, "a pass of a snapshot keeps the tables of an earlier one");
        }
        let show = |copied_bytes| {
            let progress = SnapshotProgress { source: source.0, copied_bytes, total_bytes };
            self.copier.show(progress);
        };
        show(held_bytes);

        // After a failure no table is begun, but those under way are awaited, so that nothing is
        // still being written when the next pass is planned.
        let mut failure = None;
        let mut stored_bytes = 0;
        let pass = &*self;
        let tables = &tables;
        let (mut missing, mut copies) = (missing.into_iter(), FuturesUnordered::new());
        loop {
            let room = pass.pace.lock().tables().saturating_sub(copies.len());
            let begun = missing.by_ref().take(if failure.is_none() { room } else { 0 });
            copies.extend(
                begun.map(|at| async move { (at, pass.copy_table(tables[at], total_bytes).await) }),
            );
            let Some((at, copied)) = copies.next().await else { break };
            match copied {
                Ok(()) => {
                    stored_bytes += tables[at].bytes;
                    show(held_bytes + stored_bytes);
                    on_table();
                    // A later checkpoint will be needed, and may not have the tables that are left.
                    if let Some(offer) = self.copier.wanted().filter(|it| it.index > applied) {
                        failure.get_or_insert(Failure::Outdated { least: offer.index });
                    }
                }
                Err(why) => _ = failure.get_or_insert(why),
            }
        }
        drop(copies);
        self.stored_bytes = stored_bytes;
        failure.map_or(Ok(()), Err)?;

        let staged = self.staged.clone();
        let row = context.env.blocking(move || staged.view()?.get(rows::META)).await;
        let row = row.map_err(|error| self.judge(error, total_bytes))?;
        snapshot::check_meta(context.identity.span(), applied, row.as_deref())
            .map_err(|why| self.refuse(why))
    }

    async fn list(&self) -> Result<(u64, Vec<TableInfo>), Failure> {
        let mut listing = Listing::default();
        loop {
            let request = SnapshotRequest::Tables { from: listing.tables.len() as u32 };
            let page = self.ask(request, |reply| match reply {
                Reply::Tables { member, summary, tables } => Some((member, summary, tables)),
                _ => None,
            });
            let (member, summary, tables) = page.await?;
            // Raft installs no state from before this incarnation joined.
            if self.copier.wanted().is_some_and(|offer| member < offer.to) {
                return Err(Failure::Behind);
            }
            match listing.extend(summary, tables) {
                Ok(Some(applied)) => return Ok((applied, listing.tables)),
                Ok(None) => {}
                // A late repeat of the first request can pin another checkpoint for the same pass.
                Err(snapshot::Refusal::GarbledList) => return Err(Failure::Source),
                Err(why) => return Err(self.refuse(why)),
            }
        }
    }

    async fn copy_table(&self, table: TableInfo, total_bytes: u64) -> Result<(), Failure> {
        let context = self.copier.context();
        let staged = self.staged.clone();
        let source = self.source;
        let judge = |error| self.judge(error, total_bytes);
        let receive = context.env.blocking(move || staged.receive(source, &table));
        let mut file = receive.await.map_err(judge)?;
        let offsets = (0..table.bytes).step_by(context.settings.snapshot_page_bytes as usize);
        let mut chunks = stream::iter(offsets)
            .map(|offset| self.fetch_chunk(table, offset))
            .buffered(CHUNKS_OF_A_TABLE_AT_ONCE);
        while let Some(chunk) = chunks.next().await {
            let append = move || match chunk {
                Ok(bytes) => file.append(&bytes).map(|()| Ok(file)),
                // Dropping the file removes it, which waits for the disk.
                Err(failure) => Ok(Err(failure)),
            };
            file = context.env.blocking(append).await.map_err(judge)??;
        }
        context.env.blocking(move || file.finish(snapshot::is_valid_row)).await.map_err(judge)
    }

    async fn fetch_chunk(&self, table: TableInfo, offset: u64) -> Result<Bytes, Failure> {
        let context = self.copier.context();
        if self.copier.wanted().is_none() {
            return Err(Failure::Needless);
        }
        let len = context.settings.snapshot_page_bytes.min(table.bytes - offset);
        self.pace(len).await;
        let request = SnapshotRequest::Chunk { table: table.id, offset, len: len as u32 };
        let bytes = self.ask(request, |reply| match reply {
            Reply::Chunk { bytes, sum } => {
                let is_whole = bytes.len() as u64 == len;
                (is_whole && snapshot::chunk_sum(table.id, offset, &bytes) == sum).then_some(bytes)
            }
            _ => None,
        });
        bytes.await.inspect(|_| context.counters.snapshot_bytes_received.inc_by(len))
    }

    async fn pace(&self, bytes: u64) {
        let Context { env, peers, identity, .. } = self.copier.context();
        let lag = |server| Duration::from_micros(peers.report_of(server).0.lag_us.into());
        let wait = self.pace.lock().wait(env.now(), bytes, [identity.me, self.source].map(lag));
        if !wait.is_zero() {
            env.sleep(wait).await;
        }
    }

    async fn ask<T>(
        &self,
        request: SnapshotRequest,
        accept: impl Fn(Reply) -> Option<T>,
    ) -> Result<T, Failure> {
        let answer = tokio::select! {
            biased;
            answer = self.insist(request, accept) => answer?,
            () = self.fails_its_trial() => return Err(Failure::Silent),
        };
        *self.heard_at.lock() = self.copier.context().env.now();
        Ok(answer)
    }

    /// Returns if a source on trial sends neither a reply nor an echo for as long as it has served. To
    /// begin again elsewhere then costs less than the wait so far, and up to F sources may be like that.
    async fn fails_its_trial(&self) {
        let Context { env, peers, .. } = self.copier.context();
        let Some(chosen_at) = self.on_trial_since else { return std::future::pending().await };
        loop {
            let served = env.since(chosen_at);
            env.sleep(ECHO_DELAY).await;
            let heard_at = *self.heard_at.lock();
            let patience = served.max(FIRST_WAIT) - ECHO_DELAY + 2 * peers.round_trip_to_majority();
            let echo = env.timeout(patience, peers.flush(self.source, Lane::Background)).await;
            if echo.is_none() && *self.heard_at.lock() == heard_at {
                return;
            }
        }
    }

    /// Repeats a request until `accept` finds its reply valid. A late reply counts too.
    async fn insist<T>(
        &self,
        request: SnapshotRequest,
        accept: impl Fn(Reply) -> Option<T>,
    ) -> Result<T, Failure> {
        let context = self.copier.context();
        let is_opening = self.abandons_slow_source
            && request == (SnapshotRequest::Tables { from: 0 })
            && self.staged.held().is_none_or(|(source, _)| source != self.source);
        let attempts = if is_opening { OPENING_ATTEMPTS } else { ATTEMPTS };
        let mut calls = FuturesUnordered::from_iter([self.call(request)]);
        let (mut wait, mut attempts_left, mut is_due) = (FIRST_WAIT, attempts, false);
        while attempts_left > 0 {
            if self.abandons_slow_source && is_slow(context, self.source) {
                return Err(Failure::Slow(context.env.now()));
            }
            let heard_at = *self.heard_at.lock();
            let reply = async {
                // The reply may still be on its way. An echo comes behind it.
                if std::mem::take(&mut is_due) {
                    tokio::select! {
                        biased;
                        Some(reply) = calls.next() => return Some(reply),
                        _ = context.peers.flush(self.source, Lane::Background) => {}
                    }
                    tracing::debug!("a request for a snapshot is repeated");
                    calls.push(self.call(request));
                }
                calls.next().await
            };
            match context.env.timeout(wait, reply).await.flatten() {
                Some(Reply::Refused) => break,
                Some(reply) => match accept(reply) {
                    Some(found) => return Ok(found),
                    None => tracing::debug!("a garbled chunk of a snapshot is fetched again"),
                },
                // It may wait behind this pass's other chunks, which is no fault of the source. The
                // wait stays as long as it has grown, or echoes would fill the link.
                None if *self.heard_at.lock() > heard_at => {
                    attempts_left = attempts;
                    continue;
                }
                None if context.identity.is_foreign(self.source) => {}
                None if context.peers.can_do(self.source, Work::Necessary) => {}
                None => break,
            }
            wait = (wait + FIRST_WAIT).min(FIRST_WAIT * attempts);
            (attempts_left, is_due) = (attempts_left - 1, true);
        }
        Err(Failure::Source)
    }

    fn call(&self, request: SnapshotRequest) -> impl Future<Output = Reply> + use<> {
        let request = Request::Snapshot { pass: self.id, request };
        self.copier.context().peers.call(self.source, Lane::Background, request)
    }

    fn judge(&self, error: IndexError, needed_bytes: u64) -> Failure {
        match error {
            IndexError::Full => Failure::NoRoom { needed_bytes },
            // Every chunk passed its checksum on arrival, so the source's own file is probably
            // corrupt.
            IndexError::Damaged(_) => {
                tracing::warn!(source = %self.source, "a table of a snapshot is damaged: {error}");
                Failure::Corrupt
            }
            IndexError::Invalid(_) => self.refuse(error),
            error => {
                tracing::warn!("a snapshot could not be stored: {error}");
                Failure::Disk
            }
        }
    }

    fn refuse(&self, why: impl std::fmt::Display) -> Failure {
        tracing::warn!(source = %self.source, "a snapshot was refused: {why}");
        Failure::Corrupt
    }
}

/// The voters that ping, but leave a request about a snapshot unanswered. All are asked at once, since
/// up to F may be like that, and a majority may be waiting for this voter.
pub(super) async fn silent_sources(
    shared: &Shared,
    is_wanted: impl Fn(&ServerId) -> bool,
) -> BTreeSet<ServerId> {
    let context = &shared.context;
    let ask = |peer| async move {
        // No such pass has begun, so there is nothing to release.
        let request =
            Request::Snapshot { pass: context.env.random(), request: SnapshotRequest::Release };
        let reply = context.peers.call(peer, Lane::Background, request);
        context.env.timeout(FIRST_WAIT, reply).await.is_none().then_some(peer)
    };
    let alive = context.identity.peers().filter(|&it| context.peers.can_do(it, Work::Necessary));
    join_all(Vec::from_iter(alive.filter(is_wanted).map(ask))).await.into_iter().flatten().collect()
}

/// Whether a voter's disk or links are far slower than another's. It would answer every request in
/// the end, so without this test the copy would never switch to the faster voter.
pub(super) fn is_slow(context: &Context, peer: ServerId) -> bool {
    let peers = &context.peers;
    let lag = Duration::from_micros(peers.report_of(peer).0.lag_us.into());
    let least_us = peers.of_serving_peers(|report| report.lag_us).into_iter().min();
    least_us.is_some_and(|us| lag > SLOW_LAG.max(Duration::from_micros(us.into()) * SLOW_FACTOR))
}
