//! Follows a cluster's log, and keeps buckets copied in any other S3 store.
//!
//! The log is not replayed, because the value of an overwritten position is gone. It only says which
//! keys have changed. For each of those, the mirror reads what the key holds *now*, and puts or
//! deletes the copy to match. That is safe to repeat and never takes a key backwards, so the same
//! step serves for following the log, for resuming after a crash, and for starting from a listing.
//!
//! **The copy is complete up to position P** means that every key in it holds what that key held in
//! the source at P or at some later position. So the copy has every write up to P, or a later write
//! to the same key. It is not a snapshot: different keys may be ahead of P by different amounts.
//!
//! 1. `stores` makes sure that these are the stores of earlier runs, `history`, `guard` and `witness` that
//!    neither has gone back, and `sample` that the copy lasts.
//! 2. `feed` reads the log, and `listing` compares both stores when the log does not reach back far enough.
//! 3. `schedule` says which key is next and how far all are done, and `workers` takes keys from it.
//! 4. `copier` brings one key up to date, through `destination`, if `names` finds that the store can hold it.
//!    `unanswered` looks out for late writes, and `owners` for a bucket's name that has passed on.
//! 5. `state` keeps that progress in a file.
//!
//! `fill` copies in the other direction, into a new cluster.

mod copier;
mod destination;
mod feed;
mod fill;
mod guard;
mod history;
mod listing;
mod names;
mod owners;
mod sample;
mod schedule;
mod state;
mod stores;
mod unanswered;
mod witness;
mod workers;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use futures::future::join;
use parking_lot::Mutex;
use shardwright_client::{Config, Error, Position};
use shardwright_follower::{Warnings, is_denied};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::copier::{Copied, Copier, Shared};
use crate::feed::Feed;
use crate::schedule::{Approach, Key, Schedule};
use crate::state::{Progress, Run, StateFile};
use crate::stores::{Doubt, Stores};
use crate::witness::Witness;
use crate::workers::Workers;

/// A write without a lease that got no answer is assumed to take effect within this time of being
/// given up, or never. Its key is then copied again, and P does not pass it until that is done.
pub const LATE_WRITE_WINDOW: Duration = Duration::from_secs(30);
const SAVE_INTERVAL: Duration = Duration::from_millis(250);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// A lifecycle rule can abort an upload that is a day old.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3600);
/// How many keys with unanswered writes are compared again in that time.
const RECHECKED_KEYS: usize = 16;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long a stop waits for the keys that are being copied, and then for leases to end.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// How long it waits to learn how far the destination's history has got.
const MARK_TIMEOUT: Duration = Duration::from_secs(2);

/// Where a store is, and how to sign for it.
#[derive(Clone)]
pub struct Store {
    /// Any of these serves any request.
    pub endpoints: Vec<String>,
    /// The credentials.
    pub config: Config,
}

/// What to copy, and where to.
#[derive(Clone)]
pub struct Options {
    /// A Shardwright cluster. Its key must be allowed to read every bucket, and so the whole log.
    pub source: Store,
    /// Any S3 store that takes path-style requests.
    pub destination: Store,
    /// Each bucket to copy, and the name of its copy. If empty, all are copied under their own names.
    pub buckets: BTreeMap<String, String>,
    /// A directory for the mirror's progress, and for large parts on their way through.
    pub state_dir: PathBuf,
    /// How many keys are copied at once.
    pub workers: usize,
    /// Stop once the copy has caught up with the source.
    pub once: bool,
    /// Let a listing delete objects that only the copy has, even if they may exist nowhere else.
    pub delete_extra: bool,
    /// Let the first listing replace objects of the copy that differ, even if they may be newer.
    pub overwrite: bool,
    /// Forget the progress, which is in doubt, and take both stores as they are.
    pub start_over: bool,
}

/// How the mirror is doing.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The position up to which the copy is complete. There is none until the first listing ends.
    pub complete: Option<Position>,
    /// Every write that was acknowledged longer ago than this is within that position.
    pub lag: Option<Duration>,
    /// The bucket and the key that a listing has reached, if one is under way.
    pub listing: Option<String>,
    /// Keys that are queued, being copied, or waiting to be tried or compared again.
    pub pending_keys: usize,
    /// The keys that are excepted from `complete`, since the destination may yet carry out a write to
    /// them that it never answered.
    pub unanswered: Vec<String>,
    /// Whether there may be more such keys than those.
    pub has_more_unanswered: bool,
    /// What it has done since it started.
    pub totals: Totals,
}

/// What the mirror has done since it started.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Totals {
    /// Objects written to the copy.
    pub copied_objects: u64,
    /// Their size.
    pub copied_bytes: u64,
    /// Keys deleted from the copy.
    pub deleted_objects: u64,
    /// Attempts at a key that failed. Each is made again.
    pub failures: u64,
}

impl Totals {
    fn count(&mut self, copied: &Copied) {
        match copied {
            Copied::Object { bytes } => {
                self.copied_objects += 1;
                self.copied_bytes += bytes;
            }
            Copied::Deletion => self.deleted_objects += 1,
            Copied::Nothing => {}
        }
    }
}

/// A mirror that has locked its state directory.
pub struct Mirror {
    options: Options,
    state: StateFile,
    schedule: Mutex<Schedule<Progress>>,
    /// Tells the dispatcher that the schedule has new keys.
    scheduled: Notify,
    shared: Arc<Shared>,
    totals: Mutex<Totals>,
    /// Held while the destination's mark is replaced, so that it never goes back.
    asking_history: tokio::sync::Mutex<()>,
    /// The progress that the destination's mark covers. No more than this is saved.
    covered: Mutex<Progress>,
    warnings: Warnings,
}

impl Options {
    /// The name of a bucket's copy, if it is to have one.
    fn copy_of<'a>(&'a self, bucket: &'a str) -> Option<&'a str> {
        match self.buckets.is_empty() {
            true => Some(bucket),
            false => self.buckets.get(bucket).map(String::as_str),
        }
    }

    fn check(&self) -> Result<()> {
        let (source, destination) = (&self.source.endpoints, &self.destination.endpoints);
        let bare = |endpoint: &String| {
            endpoint.rsplit("://").next().unwrap_or_default().trim_end_matches('/').to_owned()
        };
        if source.iter().any(|it| destination.iter().any(|to| bare(it) == bare(to))) {
            self.check_within_one_store()?;
        }
        let copies: BTreeSet<_> = self.buckets.values().collect();
        if copies.len() < self.buckets.len() {
            bail!(
                "two buckets cannot be copied into one, since each would delete the other's keys"
            );
        }
        Ok(())
    }

    fn check_within_one_store(&self) -> Result<(), Error> {
        let is_a_source = |copy: &String| self.buckets.contains_key(copy);
        if self.buckets.is_empty() || self.buckets.values().any(is_a_source) {
            let why = "the destination is the source itself, so each copy needs a name of its own";
            return Err(Error::Invalid(why.into()));
        }
        Ok(())
    }
}

impl Mirror {
    /// Locks the state directory, and reads the progress in it.
    pub fn open(options: Options) -> Result<Mirror> {
        options.check()?;
        let (state, progress) = StateFile::open(&options.state_dir)?;
        Ok(Mirror {
            state,
            schedule: Mutex::new(Schedule::new(progress)),
            scheduled: Notify::new(),
            shared: Shared::new(options.state_dir.clone()),
            totals: Mutex::default(),
            asking_history: Default::default(),
            covered: Mutex::default(),
            warnings: Warnings::default(),
            options,
        })
    }

    /// How it is doing now.
    pub fn report(&self) -> Report {
        let (unanswered, has_more_unanswered) = {
            let known = self.state.known.lock();
            (known.unanswered.names(), known.has_more_unanswered)
        };
        let schedule = self.schedule.lock();
        let progress = schedule.done();
        Report {
            unanswered,
            has_more_unanswered,
            complete: progress.complete,
            lag: progress.lag(),
            listing: progress.listing.as_ref().map(|at| format!("{}/{}", at.bucket, at.after)),
            pending_keys: schedule.pending(),
            totals: *self.totals.lock(),
        }
    }

    /// Copies until `stop`, retrying through failures of either store. It fails only when an operator
    /// has to act. With [`Options::once`], it succeeds only if the copy has caught up and is complete.
    pub async fn run(&self, stop: impl Future<Output = ()>) -> Result<()> {
        let mut stop = pin!(async {
            stop.await;
            ensure!(!self.options.once, "the mirror was stopped before the copy was complete");
            Ok(())
        });
        let stores = tokio::select! {
            stores = self.await_stores() => stores?,
            stopped = &mut stop => return stopped,
        };
        let (mut workers, sampler) = (Workers::new(self, &stores)?, self.copier(&stores)?);
        let feed = Feed::new(self, &stores)?;
        *self.covered.lock() = self.schedule.lock().done().clone();
        // Record that this run has started, so that after a crash the next run expects late writes.
        self.save(false).await?;
        let catch_up = async {
            feed.run().await?;
            unanswered::recheck(self, &sampler, usize::MAX).await?;
            self.await_keys().await;
            self.check_none_given_up()?;
            self.cover_progress(&sampler).await?;
            sample::check_every_bucket(self, &sampler, true).await?;
            self.await_keys().await;
            self.check_none_given_up()
        };
        let outcome = tokio::select! {
            outcome = catch_up => outcome,
            error = workers.dispatch() => error,
            error = self.keep_saving() => error,
            error = self.keep_covering(&sampler) => error,
            error = self.keep_sampling(&sampler) => error,
            never = self.keep_renewing(&sampler) => never,
            stopped = stop => stopped,
        };
        let is_drained = workers.stop(STOP_TIMEOUT).await;
        let mut is_renewed = false;
        let renew = async {
            let is_doubt = |error: &anyhow::Error| error.is::<Doubt>() || is_other_cluster(error);
            is_renewed =
                !outcome.as_ref().is_err_and(is_doubt) && sampler.renew_marks().await.is_ok();
        };
        let _ = timeout(STOP_TIMEOUT, join(renew, sampler.destination.tidy_up())).await;
        let _ = timeout(MARK_TIMEOUT, self.cover_progress(&sampler)).await;
        while let Some(witness) = self.shared.witness.get()
            && !witness.record_dates(&mut self.state.known.lock())
        {
            sleep(feed::POLL_INTERVAL).await;
        }
        let saved = self.save(is_drained).await;
        if let Some(witness) = self.shared.witness.get()
            && is_renewed
            && is_drained
            && saved.is_ok()
        {
            let _ = timeout(STOP_TIMEOUT, witness.withdraw(&sampler)).await;
        }
        match outcome {
            Ok(()) => saved,
            Err(error) => Err(stores.explain(error).await),
        }
    }

    /// Copies the other way: gives a new cluster every object of the copy.
    pub async fn fill(&self) -> Result<()> {
        fill::run(self).await
    }

    async fn await_stores(&self) -> Result<Stores> {
        loop {
            match self.recognise_stores().await {
                Ok(stores) => return Ok(stores),
                Err(error) => self.tolerate(error)?,
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Decides whether the saved progress holds for the stores that answer now. It changes neither
    /// store, nor the file.
    async fn recognise_stores(&self) -> Result<Stores> {
        let (options, stores) = (&self.options, Stores::identify(&self.options).await?);
        self.shared.leases.offer(stores.destination.config.cluster.is_some());
        let last_mark = self.shared.guard.last_mark()?;
        last_mark.inspect(|&it| self.state.known.lock().date_copies(it));
        let known = self.state.known.lock().clone();
        let progress = self.schedule.lock().done().clone();
        let has_same_buckets = known.target.names == options.buckets;
        let mut witness = Witness::new(stores.source_cluster(), false);
        let check = async {
            let mark = stores.check_source(last_mark, &known, &progress).await?;
            match progress.followed {
                Some(_) => stores.check_destination(&known)?,
                None => stores.check_beginning(options, &known, &[]).await?,
            }
            if has_same_buckets {
                sample::check_every_bucket(self, &self.copier(&stores)?, false).await?;
            } else {
                stores.check_beginning(options, &known, &Vec::from_iter(known.copies())).await?;
            }
            witness.check(self, &self.copier(&stores)?, &known).await?;
            if options.start_over {
                owners::check_all(self, &stores.source.client()?, &known).await?;
            }
            anyhow::Ok(mark)
        };
        let checked = check.await;
        let was_in_doubt = checked.is_err();
        let (is_afresh, mark) = match checked {
            Err(error) if options.start_over && error.is::<Doubt>() => (true, None),
            Err(error) => return Err(stores.explain(error).await),
            // Left in a nightly job, the flag would answer questions that nobody has seen.
            Ok(_) if options.start_over && progress.complete.is_some() => {
                let why = "these are the same stores as before, so leave out --start-over";
                return Err(anyhow!(Error::Invalid(why.into())));
            }
            Ok(mark) => (!has_same_buckets || progress.followed.is_none(), mark),
        };
        let mut is_same = known.source_cluster.is_none_or(|it| it == stores.source_cluster());
        if was_in_doubt {
            let continues = async {
                stores.check_source(last_mark, &known, &progress).await?;
                witness.check_source(&self.copier(&stores)?, &known).await
            };
            is_same &= match continues.await {
                Err(error) if error.is::<Doubt>() => false,
                checked => checked.map(|()| true)?,
            };
        }
        self.shared.guard.begin(mark).await?;
        if was_in_doubt || progress.followed.is_none() {
            witness = Witness::new(stores.source_cluster(), true);
        }
        self.shared.witness.get_or_init(|| witness);
        if is_afresh {
            *self.schedule.lock() = Schedule::new(Progress::default());
            let mut known = known.afresh(&options.buckets, was_in_doubt);
            if !is_same {
                known.forget_positions();
            }
            *self.state.known.lock() = known;
        }
        stores.note(options, &mut self.state.known.lock());
        Ok(stores)
    }

    fn copier(&self, stores: &Stores) -> Result<Copier> {
        Copier::new(&stores.source, &stores.destination, &self.shared)
    }

    /// Schedules a key that counts as copied. The position waits for it.
    fn look_again(&self, key: Key, approach: Approach) {
        let mut schedule = self.schedule.lock();
        let latest = schedule.latest().clone();
        schedule.add(vec![(key, approach)], latest, None);
        self.scheduled.notify_one();
    }

    /// Whether a bucket's copy may have objects that are newer than the source's, and must keep them.
    fn spares(&self, bucket: &str) -> bool {
        let Mirror { options, state, schedule, .. } = self;
        let is_first = schedule.lock().done().complete.is_none();
        let was_empty = state.known.lock().buckets.get(bucket).is_some_and(|it| it.was_empty);
        is_first && !was_empty && !options.overwrite
    }

    /// Waits until every key that has been scheduled is done or given up.
    async fn await_keys(&self) {
        while self.schedule.lock().pending() > 0 {
            sleep(feed::POLL_INTERVAL).await;
        }
    }

    fn check_none_given_up(&self) -> Result<()> {
        let schedule = self.schedule.lock();
        let mut keys = schedule.given_up();
        let count = keys.len();
        if let Some(Key { bucket, key }) = keys.next() {
            bail!(
                "the copy is not complete. The warnings above say why {count} of its keys could \
                 not be copied, such as {key:?} of bucket {bucket}"
            );
        }
        ensure!(!schedule.is_held(), "the copy is not complete: too many keys have failed");
        Ok(())
    }

    /// Passes on an error that ends the run, and logs one after which to try again.
    fn tolerate(&self, error: anyhow::Error) -> Result<()> {
        if self.options.once || error.is::<Doubt>() || is_denied(&error) {
            return Err(error);
        }
        self.warnings.retrying(&error);
        Ok(())
    }

    /// It returns only with an error.
    async fn keep_sampling(&self, sampler: &Copier) -> Result<()> {
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let rechecked = unanswered::recheck(self, sampler, RECHECKED_KEYS).await;
            match sample::check_next_page(self, sampler).await.and(rechecked) {
                Err(error) if error.is::<Doubt>() || is_other_cluster(&error) => return Err(error),
                Err(error) => self.warnings.retrying(&error),
                Ok(()) => {}
            }
        }
    }

    async fn keep_renewing(&self, copier: &Copier) -> ! {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            copier.renew_marks().await.unwrap_or_else(|error| self.warnings.retrying(&error));
        }
    }

    /// It returns only with an error.
    async fn keep_covering(&self, copier: &Copier) -> Result<()> {
        loop {
            sleep(SAVE_INTERVAL).await;
            match self.cover_progress(copier).await {
                Err(error) if error.is::<Doubt>() || is_other_cluster(&error) => return Err(error),
                Err(error) => self.warnings.retrying(&error),
                Ok(()) => {}
            }
        }
    }

    /// It returns only with an error.
    async fn keep_saving(&self) -> Result<()> {
        loop {
            sleep(SAVE_INTERVAL).await;
            self.save(false).await?;
        }
    }

    /// Takes a mark of the destination that covers all that has been copied.
    async fn cover_progress(&self, copier: &Copier) -> Result<()> {
        let progress = self.schedule.lock().done().clone();
        sample::check_history(self, copier).await?;
        *self.covered.lock() = progress;
        Ok(())
    }

    async fn save(&self, is_drained: bool) -> Result<()> {
        let (progress, pending_keys) =
            (self.covered.lock().clone(), self.schedule.lock().pending());
        if let Some(witness) = self.shared.witness.get() {
            witness.record_dates(&mut self.state.known.lock());
        }
        if let Some(roster) = &self.options.source.config.roster {
            self.state.known.lock().source = roster.addresses().to_vec();
        }
        let (totals, has_leases) = (*self.totals.lock(), self.shared.leases.are_offered());
        self.state.save(Run { progress, pending_keys, totals, is_drained, has_leases }).await
    }
}

fn is_other_cluster(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::OtherCluster(_)))
}
