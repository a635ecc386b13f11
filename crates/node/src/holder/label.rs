//! The label that tells this server's `shares/` from the empty mount point of a disk that is late.
//!
//! The two look alike when a disk has been replaced, so a server with no label takes shares and is
//! repaired. But a mount may yet hide all of that, so it counts as one of the F failures. If more than F
//! of a set have no label, a cover could rest on them, and the set takes no new values.
//!
//! A server writes its label when it has been repaired while F+1 others have theirs, or when an
//! operator reopens its set. So once more than F have none, only their disks or an operator can end that.
//!
//! A label that was written beneath a mount point stays there, and shows again when the disk is next
//! late. So each such label has a higher number than the last, and only the newest counts.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_consensus::order::Order;
use shardwright_core::model::ids::Owner;
use shardwright_env::Disk;
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::notes;
use shardwright_runtime::stop::Stop;
use shardwright_store::{ShareStore, StoreError, note};

use super::Holder;

const INTERVAL: Duration = Duration::from_millis(250);
/// Disks are unmounted on many servers at once. So one that misses its label while it runs gives the
/// others this long to miss theirs and say so, before it counts their labels.
const PEERS_NOTICE: Duration = Duration::from_secs(2);
/// The note in the data directory that holds an [`Unlabelled`].
const UNLABELLED: &str = "unlabelled";
/// The note in the data directory that holds the number of the newest label, unless that is 0.
const LABELLED: &str = "labelled";

/// Why a `shares/` has no label yet, although nothing has happened to it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Unlabelled {
    /// An operator has just founded the server, and so vouches for whatever is there.
    Founded,
    /// Format version 7 had no labels. It is adopted if it has segments, or once it lacks no share.
    Upgraded,
}

impl Unlabelled {
    /// Leaves this for the next start. It blocks on the disk.
    pub(crate) fn save(self, disk: &dyn Disk, owner: Owner) -> Result<(), Stop> {
        Ok(note::save(disk, owner, UNLABELLED, &self)?)
    }
}

/// The label is an empty file, so that it can neither rot nor fail to fit.
fn path(context: &Context, number: u64) -> String {
    let Owner { cluster, server } = context.identity.owner();
    match number {
        0 => format!("shares/{cluster:016x}-{server}-shares.label"),
        _ => format!("shares/{cluster:016x}-{server}-shares{number}.label"),
    }
}

fn newest_number(context: &Context) -> Result<u64, Stop> {
    Ok(notes::recall(context, LABELLED)?.unwrap_or(0))
}

/// Whether the newest label is there. An error other than its absence says nothing.
fn find(context: &Context, newest: u64) -> Option<bool> {
    match context.disk.stamp(&path(context, newest)) {
        Ok(_) => Some(true),
        Err(error) => (error.kind() == ErrorKind::NotFound).then_some(false),
    }
}

/// Writes a label that outdates all others.
fn replace(context: &Context, number: u64) -> Result<(), StoreError> {
    note::save(&*context.disk, context.identity.owner(), LABELLED, &number)?;
    write(context, number)
}

/// Writes label 0 too, which is the one that counts if the note is lost.
fn write(context: &Context, number: u64) -> Result<(), StoreError> {
    let (disk, first, path) = (&context.disk, path(context, 0), path(context, number));
    disk.create_dir("shares").map_err(|error| StoreError::io(&path, error))?;
    if number > 0 {
        disk.create(&first).map_err(|error| StoreError::io(&first, error))?;
    }
    disk.create(&path).map_err(|error| StoreError::io(&path, error))?;
    disk.sync_dir("shares").map_err(|error| StoreError::sync(&path, error))?;
    if disk.remove(UNLABELLED).is_ok() {
        disk.sync_dir("").map_err(|error| StoreError::sync(UNLABELLED, error))?;
    }
    Ok(())
}

/// Whether `shares/` has its label, which it gets now if it is to be adopted. The share store must be
/// open. It blocks on the disk.
pub(crate) fn examine(context: &Context) -> Result<bool, Stop> {
    let newest = newest_number(context)?;
    let is_adopted = match notes::recall(context, UNLABELLED)? {
        None => return Ok(find(context, newest) == Some(true)),
        Some(Unlabelled::Founded) => true,
        Some(Unlabelled::Upgraded) => {
            find(context, newest) == Some(true)
                || ShareStore::has_segments(&*context.disk, context.identity.owner())?
        }
    };
    if is_adopted {
        write(context, newest)?;
    }
    Ok(is_adopted)
}

/// Watches the label, and writes it when that is due. If one turns up that was not there at the start,
/// a disk has been mounted, and the server restarts to load it.
pub(super) async fn keep(holder: Arc<Holder>, order: Order) -> Result<(), Stop> {
    let (context, has_label) = (&holder.context, &holder.has_label);
    let recall = |context: &Context| notes::recall(context, UNLABELLED);
    let is_upgraded = on_disk(context, recall).await? == Some(Unlabelled::Upgraded);
    let mut newest = on_disk(context, newest_number).await?;
    let mut has_had_label = has_label.load(Ordering::Relaxed);
    // The Raft index at which the label was missed. An operator's word counts only after that.
    let mut missed_at = None;
    loop {
        context.env.tick(INTERVAL).await;
        let find = move |context: &Context| find(context, newest);
        match (on_disk(context, find).await, has_label.load(Ordering::Relaxed)) {
            (Some(true), _) if !has_had_label => {
                return Err(Stop::Restart("the disk of shares/ has been mounted".into()));
            }
            (Some(true), _) => {
                has_label.store(true, Ordering::Relaxed);
                missed_at = None;
            }
            (Some(false), true) => {
                has_label.store(false, Ordering::Relaxed);
                context.env.sleep(PEERS_NOTICE).await;
            }
            (Some(false), false) if holder.caught_up.load(Ordering::Relaxed) => {
                let set_view = order.set_view();
                let since = *missed_at.get_or_insert(set_view.applied);
                let reopened_at = set_view.losses.reopened_at.get(&context.identity.set());
                let is_due = reopened_at.is_some_and(|&at| at > since)
                    || !holder.planner.lock().is_recovering()
                        && (is_upgraded && !has_had_label
                            || context.peers.set_health().has_labelled_majority());
                // If this fails, as on a full disk, it is tried again.
                let replace = move |context: &Context| replace(context, newest + 1);
                if is_due && on_disk(context, replace).await.is_ok() {
                    (has_had_label, missed_at, newest) = (true, None, newest + 1);
                    has_label.store(true, Ordering::Relaxed);
                }
            }
            _ => {}
        }
    }
}
