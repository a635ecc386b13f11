//! How a data directory follows the cluster into a new generation, after `cluster recover`.
//!
//! A server learns of a new generation from its configuration or from a peer, and saves that
//! durably. Its identity file then names an earlier one, so the directory cannot be loaded, and the
//! server rejoins with its shares. A voter's Raft log, archive and index may hold writes that the recovery
//! has abandoned, so they are renamed and never removed.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardwright_core::model::ids::{Generation, Owner};
use shardwright_env::Disk;
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::divergence::{CHOICE, DIVERGED, ERA};
use shardwright_runtime::stop::Stop;
use shardwright_store::{StoreError, note};

use super::directory::{IDENTITY, remove};
use super::followed::FOLLOWED;

const NOTE: &str = "generation";

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Note {
    /// The latest generation that this server has heard of.
    known: Generation,
    /// The generation in which its notes about other servers and their histories were made.
    entered: Generation,
}

fn load(disk: &dyn Disk, owner: Owner) -> Result<Note, Stop> {
    match note::load(disk, owner, NOTE) {
        Err(StoreError::Damaged(_)) => Ok(Note::default()),
        loaded => Ok(loaded?.unwrap_or_default()),
    }
}

/// The latest generation that the directory's server has heard of.
pub(super) fn known(disk: &dyn Disk, owner: Owner) -> Result<Generation, Stop> {
    Ok(load(disk, owner)?.known)
}

/// Saves a new generation, and discards what was recorded about the history of earlier ones. Those
/// records would make the recovered history look like a fork.
pub(super) fn enter(disk: &dyn Disk, owner: Owner, generation: Generation) -> Result<(), Stop> {
    let Note { known, entered } = load(disk, owner)?;
    if entered < generation {
        [FOLLOWED, ERA, CHOICE].into_iter().try_for_each(|name| remove(disk, name))?;
        set_aside(disk, &[DIVERGED], entered)?;
        let note = Note { known: known.max(generation), entered: generation };
        note::save(disk, owner, NOTE, &note)?;
    }
    Ok(())
}

/// Renames what makes the directory a voter of an earlier generation. The identity goes last, so a
/// crash leaves the next run a reason to rename the rest.
pub(super) fn retire_voter(disk: &dyn Disk, generation: Generation) -> Result<(), Stop> {
    set_aside(disk, &["raft", "archive", "index", IDENTITY], generation)
}

/// Renames `raft` to `raft.generation-0`, and so on. It never takes a name that is in use.
fn set_aside(disk: &dyn Disk, names: &[&str], generation: Generation) -> Result<(), Stop> {
    let present = disk.list("")?;
    for name in names.iter().filter(|&name| present.iter().any(|it| it == name)) {
        let mut new_name = format!("{name}.generation-{generation}");
        while present.contains(&new_name) {
            new_name.push_str(".again");
        }
        disk.rename(name, &new_name)?;
        disk.sync_dir("")?;
    }
    Ok(())
}

/// Restarts the server once a peer has told it of a later generation.
pub(crate) async fn await_recovery(context: Arc<Context>) -> Result<(), Stop> {
    let later = context.peers.later_generation().await;
    let save = move |context: &Context| {
        let disk = &*context.disk;
        let owner = context.identity.owner();
        let earlier = load(disk, owner)?;
        let note = Note { known: earlier.known.max(later), ..earlier };
        Ok::<_, Stop>(note::save(disk, owner, NOTE, &note)?)
    };
    on_disk(&context, save).await?;
    Err(Stop::Restart(format!("the cluster has been recovered, and is in generation {later}")))
}
