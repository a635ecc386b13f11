//! Keeping a newly formatted server from taking an id that another machine has.
//!
//! Two machines get one id if their sets were configured from two copies of the cluster's directory.
//! `cluster add-set` reserves each id, but earlier releases did not, and a recovery can lose a
//! reservation. A server that has run may have moved. One that has never run cannot have, so if the
//! catalog has its id at another address, then that is another machine, which holds the shares.

use std::sync::Arc;
use std::time::Duration;

use shardwright_consensus::order::Order;
use shardwright_core::model::catalog::Catalog;
use shardwright_core::model::ids::Incarnation;
use shardwright_core::model::record::Record;
use shardwright_core::model::set::SetView;
use shardwright_env::Disk;
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::identity::Identity;
use shardwright_runtime::notes;
use shardwright_runtime::stop::Stop;
use shardwright_store::note;

use super::directory::remove;

const NOTE: &str = "newcomer";
/// A claim is proposed again after this long, in case it was lost.
const CLAIM_INTERVAL: Duration = Duration::from_millis(250);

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

/// Comes before a newcomer takes any share, or proposes anything else in its own name. Another machine
/// may be starting at this very moment, so the log decides which has the id.
pub(super) async fn admit(
    context: &Arc<Context>,
    order: &Order,
    incarnation: Incarnation,
) -> Result<(), Stop> {
    let (me, cert_version) = (context.identity.me, context.network.cert_version());
    let is_taken = |set_view: &SetView| set_view.catalog.addresses.contains_key(&me);
    while !is_taken(&order.set_view()) {
        order.propose_once(Record::Claim(me, incarnation, context.address.clone(), cert_version));
        context.env.timeout(CLAIM_INTERVAL, order.wait(is_taken)).await;
    }
    check(context, &order.set_view().catalog).await?;
    on_disk(context, |context| remove(&*context.disk, NOTE)).await
}

/// Stops a newcomer whose id another machine has.
pub(super) async fn check(context: &Arc<Context>, catalog: &Catalog) -> Result<(), Stop> {
    match catalog.addresses.get(&context.identity.me) {
        Some(known)
            if known.at != context.address
                && known.cert_version == context.network.cert_version() =>
        {
            notes::save_note(context, NOTE, Rival::Some(known.at.clone())).await?;
            Err(refusal(context, &known.at))
        }
        _ => Ok(()),
    }
}

/// The same for one whose set votes, which gets no catalog until it has become a voter.
pub(super) async fn check_among_voters(context: &Arc<Context>) -> Result<(), Stop> {
    match context.peers.signpost().addresses.get(&context.identity.me) {
        Some(known) if *known != context.address => {
            notes::save_note(context, NOTE, Rival::Some(known.clone())).await?;
            Err(refusal(context, known))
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
