//! Making a copy of a stopped server's data directory take the place of the original.

use std::sync::Arc;

use shardwright_core::model::stored::Format;
use shardwright_env::Disk;
use shardwright_runtime::identity::Identity;
use shardwright_runtime::stop::Stop;
use shardwright_store::{RaftLog, births};

use super::directory::{IDENTITY, check_format, load_identity, remove};
use crate::succession::files;

/// Disables the `original`, and then vouches for a `copy` that has been made since it last ran. So no
/// server can go on from the original and make the copy an old one: without its identity, it can only
/// rejoin. A log that was a doubtful copy already stays one. It blocks on the disks.
pub fn hand_over(
    identity: Identity,
    original: &Arc<dyn Disk>,
    copy: &Arc<dyn Disk>,
) -> Result<(), Stop> {
    let owner = identity.owner();
    check_format(identity, &**copy, Format::CURRENT)?;
    load_identity(identity, &**copy)?;
    let mut progress = None;
    if files::votes(identity, &**original) {
        let (log, _) = RaftLog::open(original.clone(), owner)?;
        progress = (!births::is_copy(&**original, owner, &log)?).then(|| log.progress());
    }
    remove(&**original, IDENTITY)?;
    Ok(progress.into_iter().try_for_each(|progress| births::record(&**copy, owner, progress))?)
}
