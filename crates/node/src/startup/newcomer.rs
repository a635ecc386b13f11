//! Keeping a newly formatted server from taking an id that another machine has.
//!
//! Two machines get one id if their sets were configured from two copies of the cluster's directory.
//! `cluster add-set` reserves each id, but earlier releases did not, and a recovery can lose a
//! reservation. A server that has run may have moved. One that has never run cannot have, so if the
//! catalog has its id at another address, then that is another machine, which holds the shares.

use std::sync::Arc;

use shardwright_core::model::catalog::Catalog;
use shardwright_env::Disk;
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::identity::Identity;
use shardwright_runtime::notes;
use shardwright_runtime::stop::Stop;
use shardwright_store::note;

use super::directory::remove;

const NOTE: &str = "newcomer";

/// The address of the machine that has this server's id, once one has been found.
type Rival = Option<String>;

/// Notes that a server outside the first set has just been formatted. It blocks on the disk.
pub(super) fn mark(identity: Identity, disk: &dyn Disk) -> Result<(), Stop> {
    Ok(note::save(disk, identity.owner(), NOTE, &Rival::None)?)
}

/// Whether this server has never been admitted. One that was refused stops here, before it can take
/// the other machine's connections again. It blocks on the disk.
pub(super) fn recall(context: &Context) -> Result<bool, Stop> {
    match notes::recall::<Rival>(context, NOTE)? {
        Some(Some(rival)) => Err(refusal(context, &rival)),
        note => Ok(note.is_some()),
    }
}

/// Comes before a newcomer takes any share, or proposes anything in its own name.
pub(super) async fn admit(context: &Arc<Context>, catalog: &Catalog) -> Result<(), Stop> {
    match catalog.addresses.get(&context.identity.me) {
        Some(known)
            if known.at != context.address
                && known.cert_version == context.network.cert_version() =>
        {
            notes::save_note(context, NOTE, Rival::Some(known.at.clone())).await?;
            Err(refusal(context, &known.at))
        }
        _ => on_disk(context, |context| remove(&*context.disk, NOTE)).await,
    }
}

fn refusal(context: &Context, rival: &str) -> Stop {
    Stop::Fatal(format!(
        "the cluster already has a server {}, at {rival}, and this one has stored nothing. Empty its \
         data directory. For another set, run `cluster add-set` again; to take that machine's place, \
         run `cluster replace`",
        context.identity.me
    ))
}
