//! The label that tells this server's `shares/` from the mount point of a disk that is late.
//!
//! The two look alike when a disk has been replaced, so a server with no label takes shares and is
//! repaired. But a mount may yet hide all of that, so it counts as one of the F failures. If more than F
//! of a set have no label, a cover could rest on them, and the set takes no new values. Nor do they
//! vouch for what they have repaired.
//!
//! A server writes its label when it has been repaired while F+1 others have theirs, or when an
//! operator reopens its set. So once more than F have none, only their disks or an operator can end that.
//!
//! A label that was written beneath a mount point stays there, and shows again when the disk is next
//! late. So does one that was copied to a new disk. Therefore a label has a number, which is raised at
//! each start and when a copy takes its place, and one that is lower than the last counts as none. That
//! number goes first into the label's name, then into a note, and last into
//! [the replicated state](shardwright_core::model::labels). So a crash never outdates the current label.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardwright_consensus::order::Order;
use shardwright_core::model::ids::{COUNTER_LIMIT, Owner};
use shardwright_core::model::record::Record;
use shardwright_core::model::set::SetView;
use shardwright_core::model::stored::Format;
use shardwright_core::policy::health::Work;
use shardwright_env::{Disk, Lane, Moment};
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::notes;
use shardwright_runtime::rpc::message::{RelayReply, RelayRequest, Reply, Request};
use shardwright_runtime::stop::Stop;
use shardwright_store::{ShareStore, StoreError, note};

use super::Holder;

const INTERVAL: Duration = Duration::from_millis(250);
/// Disks are unmounted on many servers at once. So one that misses its label while it runs gives the
/// others this long to miss theirs and say so, before it counts their labels or takes a share.
const PEERS_NOTICE: Duration = Duration::from_secs(2);
/// The note in the data directory that holds an [`Unlabelled`].
const UNLABELLED: &str = "unlabelled";
/// The note in the data directory that holds the number of the newest label. A voter may take shares
/// before it has caught up with the state, and until then it goes by this.
const LABELLED: &str = "labelled";

/// Why a `shares/` has no label yet, although nothing has happened to it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Unlabelled {
    /// An operator has just founded the server, and so vouches for whatever is there.
    Founded,
    /// Format version 7 had no labels, or a recovery has seen shares here. It is adopted if it has
    /// segments, or once it lacks no share.
    Upgraded,
}

impl Unlabelled {
    /// That of a voter which is being recovered. If it has shares now, the operator has not vouched for
    /// the bare mount point that its next start may find. It blocks on the disk.
    pub(crate) fn after_recovery(disk: &dyn Disk, owner: Owner) -> Result<Unlabelled, Stop> {
        let has_shares = ShareStore::has_segments(disk, owner)?;
        Ok(if has_shares { Unlabelled::Upgraded } else { Unlabelled::Founded })
    }

    /// Leaves this for the next start. It blocks on the disk.
    pub(crate) fn save(self, disk: &dyn Disk, owner: Owner) -> Result<(), Stop> {
        Ok(note::save(disk, owner, UNLABELLED, &self)?)
    }
}

/// What a running server knows of its label.
pub(crate) struct Label {
    /// The highest number that the data directory knew of at the start.
    first_number: u64,
    /// The number that it had when this run found it or last wrote it.
    number: AtomicU64,
    is_there: AtomicBool,
    /// When it last went missing while the server ran.
    missed_at: Mutex<Option<Moment>>,
    /// `is_there` was right at some moment after this one.
    looked_at: Mutex<Moment>,
    is_unchecked: AtomicBool,
    is_unrecorded: AtomicBool,
}

impl Label {
    /// Whether `shares/` has the newest label.
    pub(super) fn is_there(&self) -> bool {
        self.is_there.load(Ordering::SeqCst)
    }

    pub(super) fn looked_at(&self) -> Moment {
        *self.looked_at.lock()
    }

    /// Whether it is there, and is known not to be an old one.
    pub(super) fn is_trusted(&self) -> bool {
        !self.is_unchecked() && self.is_there()
    }

    /// Whether it has gone missing so lately that the rest of the set may not know of their own.
    pub(super) fn is_just_missed(&self, context: &Context) -> bool {
        self.missed_at.lock().is_some_and(|at| context.env.since(at) < PEERS_NOTICE)
    }

    /// Whether what has just been synced may be acknowledged. It may not if the disk was unmounted
    /// meanwhile, since the set takes this server for one that has its label. It blocks on the disk.
    pub(super) fn allows_acknowledging(&self, context: &Context) -> bool {
        if self.is_there() {
            let number = self.number.load(Ordering::Relaxed);
            // It may just have been renamed.
            if find(context, number) == Some(false) && highest_number(context) <= number {
                self.miss(context);
            }
        }
        !self.is_just_missed(context)
    }

    fn miss(&self, context: &Context) {
        *self.missed_at.lock() = Some(context.env.now());
        self.is_there.store(false, Ordering::SeqCst);
    }

    /// Whether the label has been compared only with a state that may be as old as itself.
    pub(super) fn is_unchecked(&self) -> bool {
        self.is_unchecked.load(Ordering::Acquire)
    }

    /// Distrusts the label until [`Label::check`].
    pub(super) fn await_check(&self) {
        self.is_unchecked.store(true, Ordering::Release);
    }

    /// Compares the label with the number in a current state. This comes before it is renewed.
    pub(super) fn check(&self, recorded: u64) {
        if recorded > self.first_number {
            self.is_there.store(false, Ordering::Relaxed);
        }
        self.is_unchecked.store(false, Ordering::Release);
    }

    /// Whether this run has yet to outdate the labels of the directories that earlier ones used.
    pub(super) fn is_unrecorded(&self) -> bool {
        self.is_unrecorded.load(Ordering::Relaxed)
    }
}

fn name_prefix(context: &Context) -> String {
    let Owner { cluster, server } = context.identity.owner();
    format!("{cluster:016x}-{server}-shares")
}

/// The label is an empty file, so that it can neither rot nor fail to fit.
fn path(context: &Context, number: u64) -> String {
    match number {
        0 => format!("shares/{}.label", name_prefix(context)),
        _ => format!("shares/{}{number}.label", name_prefix(context)),
    }
}

/// The highest number of the labels in `shares/`, or 0.
fn highest_number(context: &Context) -> u64 {
    let (prefix, names) = (name_prefix(context), context.disk.list("shares").unwrap_or_default());
    let number = |name: &String| name.strip_prefix(&prefix)?.strip_suffix(".label")?.parse().ok();
    names.iter().filter_map(number).filter(|&it| it < COUNTER_LIMIT / 2).max().unwrap_or(0)
}

/// Whether a label is there. An error other than its absence says nothing.
fn find(context: &Context, number: u64) -> Option<bool> {
    match context.disk.stamp(&path(context, number)) {
        Ok(_) => Some(true),
        Err(error) => (error.kind() == ErrorKind::NotFound).then_some(false),
    }
}

/// Something that a copy of a label does not have in common with it.
fn fingerprint(context: &Context, number: u64) -> Option<u64> {
    let (disk, path) = (&context.disk, path(context, number));
    disk.birth(&path).ok()?.or_else(|| Some(disk.stamp(&path).ok()?.change))
}

fn create(context: &Context, number: u64) -> Result<(), StoreError> {
    let path = path(context, number);
    let created = context.disk.create_dir("shares").and_then(|()| context.disk.create(&path));
    created.map(drop).map_err(|error| StoreError::io(&path, error))
}

/// Makes a label durable, and then notes its number. The state alone is enough if there is no room.
fn confirm(context: &Context, number: u64) -> Result<(), StoreError> {
    let disk = &context.disk;
    disk.sync_dir("shares").map_err(|error| StoreError::sync("shares", error))?;
    if disk.remove(UNLABELLED).is_ok() {
        disk.sync_dir("").map_err(|error| StoreError::sync(UNLABELLED, error))?;
    }
    match note::save(&**disk, context.identity.owner(), LABELLED, &number) {
        Err(StoreError::Full) => Ok(()),
        saved => saved,
    }
}

/// Looks for the label, which `shares/` gets now if it is to be adopted. The share store must be open.
/// It blocks on the disk.
pub(crate) fn examine(context: &Context) -> Result<Label, Stop> {
    let number = notes::recall(context, LABELLED)?.unwrap_or(0).max(highest_number(context));
    let mut is_there = find(context, number) == Some(true);
    if let Some(why) = notes::recall::<Unlabelled>(context, UNLABELLED)? {
        is_there |= why == Unlabelled::Founded
            || ShareStore::has_segments(&*context.disk, context.identity.owner())?;
        if is_there {
            create(context, number)?;
            confirm(context, number)?;
        }
    }
    Ok(Label {
        first_number: number,
        number: number.into(),
        is_there: is_there.into(),
        missed_at: Mutex::default(),
        looked_at: Mutex::default(),
        is_unchecked: false.into(),
        is_unrecorded: true.into(),
    })
}

/// Compares the label with the state before the server takes any share, and starts to keep it.
pub(super) fn start(holder: &Arc<Holder>, order: &Order) {
    let mut keeper = Keeper {
        holder: holder.clone(),
        order: order.clone(),
        number: holder.label.first_number,
        has_had_label: holder.label.is_there(),
        is_renewed: false,
        fingerprint: None,
        missed_at: None,
    };
    keeper.follow_state();
    holder.context.spawn_vital(keeper.run());
    holder.context.env.spawn(check_with_others(holder.clone(), order.clone()));
}

/// A voter's own state is current only once it has applied all that it has missed. If its set cannot
/// wait for that, the label is compared with the state of another voter.
async fn check_with_others(holder: Arc<Holder>, order: Order) {
    let Context { env, peers, identity, settings, .. } = &*holder.context;
    while holder.label.is_unchecked() {
        env.tick(INTERVAL).await;
        // Otherwise writes had better do without this server, as they do while it is unchecked.
        let is_needed = !peers.set_health().has_labelled_majority();
        if !is_needed || order.leader().is_none() || peers.level() < Format::V14 {
            continue;
        }
        let mut others = Vec::from_iter(identity.peers());
        others.sort_by_key(|&other| !peers.can_do(other, Work::UpToDate));
        let request = (Lane::Order, || Request::Relay(RelayRequest::Label));
        let recorded = peers.ask_any(others, request, INTERVAL, |reply| match reply {
            Reply::Relay(RelayReply::Label(recorded)) => Some(recorded),
            _ => None,
        });
        let recorded = env.timeout(settings.request_timeout(), recorded).await.flatten();
        // After its own check, this run may have recorded a number itself.
        if let Some(recorded) = recorded.filter(|_| holder.label.is_unchecked()) {
            holder.label.check(recorded);
        }
    }
}

/// Watches the label, and writes it when that is due.
struct Keeper {
    holder: Arc<Holder>,
    order: Order,
    /// The number of the newest label, wherever that is.
    number: u64,
    /// Whether this run has had that label.
    has_had_label: bool,
    /// Whether this run has given it its number.
    is_renewed: bool,
    /// That of the label to which it gave that number.
    fingerprint: Option<u64>,
    /// The Raft index at which the label was missed. An operator's word counts only after that.
    missed_at: Option<u64>,
}

impl Keeper {
    /// If a label turns up that this run has not had, a disk has been mounted, and the server restarts
    /// to load it.
    async fn run(mut self) -> Result<(), Stop> {
        let holder = self.holder.clone();
        let (context, label, me) = (&holder.context, &holder.label, holder.context.identity.me);
        let recall = |context: &Context| notes::recall(context, UNLABELLED);
        let is_upgraded = on_disk(context, recall).await? == Some(Unlabelled::Upgraded);
        loop {
            context.env.tick(INTERVAL).await;
            let has_caught_up = holder.caught_up.load(Ordering::Relaxed);
            let set_view = self.follow_state();
            let (number, has_had_label) = (self.number, self.has_had_label);
            let look = move |context: &Context| {
                let is_there = find(context, number);
                // After a crash, the label that is late may have a number which was never noted.
                let is_new = match is_there {
                    Some(true) => !has_had_label,
                    Some(false) => highest_number(context) > number,
                    None => false,
                };
                (is_there, is_new, fingerprint(context, number))
            };
            let began = context.env.now();
            let (is_there, is_new, found) = on_disk(context, look).await;
            if is_new {
                return Err(Stop::Restart("the disk of shares/ has been mounted".into()));
            }
            match is_there {
                Some(true) if has_caught_up => {
                    label.is_there.store(true, Ordering::Relaxed);
                    self.missed_at = None;
                    // A copy has been mounted over the original, which must not pass for it later.
                    let is_copy = found.is_some() && found != self.fingerprint;
                    if !self.is_renewed || is_copy {
                        self.renew(&set_view).await;
                    }
                }
                Some(false) if label.is_there() => label.miss(context),
                Some(false) if label.is_just_missed(context) => {}
                Some(false) if has_caught_up && self.is_due(&set_view, is_upgraded) => {
                    self.renew(&set_view).await;
                }
                _ => {}
            }
            *label.looked_at.lock() = began;
            if self.is_renewed {
                let is_unrecorded = set_view.labels.of(me) < self.number;
                label.is_unrecorded.store(is_unrecorded, Ordering::Relaxed);
                if is_unrecorded {
                    self.order.propose_once(Record::Label(me, holder.incarnation, self.number));
                }
            }
        }
    }

    /// Returns the latest state, having given up the label if that has a newer one.
    fn follow_state(&mut self) -> SetView {
        let planned = self.holder.planner.lock().set_view().clone();
        let set_view = std::cmp::max_by_key(planned, self.order.set_view(), |it| it.applied);
        let recorded = set_view.labels.of(self.holder.context.identity.me);
        if recorded > self.number {
            (self.number, self.has_had_label) = (recorded, false);
            self.holder.label.is_there.store(false, Ordering::Relaxed);
        }
        set_view
    }

    /// Whether a `shares/` that has no label may be given one.
    fn is_due(&mut self, set_view: &SetView, is_upgraded: bool) -> bool {
        let context = &self.holder.context;
        let since = *self.missed_at.get_or_insert(set_view.applied);
        let reopened_at = set_view.losses.reopened_at.get(&context.identity.set());
        reopened_at.is_some_and(|&at| at > since)
            || !self.holder.planner.lock().is_recovering()
                && (is_upgraded && self.number == 0 && !self.has_had_label
                    || context.peers.set_health().has_labelled_majority())
    }

    /// Gives `shares/` a label that outdates all others. Its number is a Raft index, so that it is
    /// higher even than one which an earlier run wrote elsewhere, and did not live to record.
    async fn renew(&mut self, set_view: &SetView) {
        let (context, label) = (&self.holder.context, &self.holder.label);
        let (old, new) = (self.number, set_view.applied.max(self.number.saturating_add(1)));
        let is_there = label.is_there();
        // A rename fails if the disk has just been unmounted, where a new file would go beneath it.
        let write = move |context: &Context| {
            let is_written = match is_there {
                true => context.disk.rename(&path(context, old), &path(context, new)).is_ok(),
                false => create(context, new).is_ok(),
            };
            is_written.then(|| fingerprint(context, new))
        };
        if let Some(written) = on_disk(context, write).await {
            self.fingerprint = written;
            (self.number, self.has_had_label, self.missed_at) = (new, true, None);
            label.number.store(new, Ordering::Relaxed);
            self.is_renewed = on_disk(context, move |context| confirm(context, new)).await.is_ok();
            label.is_unrecorded.store(true, Ordering::Relaxed);
            label.is_there.store(true, Ordering::Relaxed);
        } else {
            // It is tried again. Meanwhile a disk that is merely full is no failure.
            label.is_unrecorded.store(false, Ordering::Relaxed);
        }
    }
}
