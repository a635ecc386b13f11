//! What a voter does when a peer shows it a committed history that conflicts with its own.
//!
//! That can happen only after more than F failures, and no rule can say which history should
//! survive. So the voter halts: it exchanges nothing but pings from then on, which leaves its files
//! as they are. It saves the evidence, so that it halts again after a restart, and sends it to the
//! other voters, so that both sides stop. `docs/runbooks/old-disks.md` says how to choose between
//! the histories.
//!
//! A voter that has halted runs again only if an operator has kept its history. So it also saves the
//! first term of the next [era](shardwright_core::model::lineage), in which it will then go on,
//! and its [`Choice`].

use std::sync::Arc;
use std::time::Duration;

use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::{Owner, ServerId};
use shardwright_core::model::lineage::{Lineage, Relation};
use shardwright_core::recovery::choice::Choice;
use shardwright_core::recovery::disaster::predates;
use shardwright_env::Disk;
use shardwright_store::{StoreError, note};

use crate::context::Context;
use crate::rpc::peers::Divergence;
use crate::stop::Stop;
use crate::{dissent, notes};

/// The file in the data directory that holds the evidence.
pub const DIVERGED: &str = "diverged";
/// The file that holds the least term of a voter that has ever halted. A flag follows that until
/// [`vet_kept_history`] has passed, so nobody can remove the flag and keep the term.
pub const ERA: &str = "era";
/// The file that holds the [`Choice`] of a voter that has ever halted.
pub const CHOICE: &str = "choice";
/// How often a halted server sends the evidence to the other voters.
const INTERVAL: Duration = Duration::from_millis(250);

/// Compares this voter's history with one that a peer has sent.
pub fn relate(ours: &Lineage, theirs: &Lineage) -> Relation {
    if Flaw::IgnoreDivergence.is_planted() { Relation::Consistent } else { ours.compare(theirs) }
}

/// Like [`relate`], and halts if the two conflict.
pub fn compare(context: &Context, ours: &Lineage, peer: ServerId, theirs: &Lineage) -> Relation {
    let relation = relate(ours, theirs);
    if let Relation::Diverged(index) = relation {
        context.peers.halt(Divergence { histories: [ours.clone(), theirs.clone()], peer, index });
    }
    relation
}

/// Like [`compare`], where `ours` is from a linearizable read that began after `theirs` arrived. It
/// then has all that this history had committed, so one that goes further is another history.
pub fn compare_with_current(
    context: &Context,
    ours: &Lineage,
    peer: ServerId,
    theirs: &Lineage,
) -> Relation {
    match theirs.last_index() > ours.last_index() {
        true => compare(context, ours, peer, &theirs.as_rival_of(ours)),
        false => compare(context, ours, peer, theirs),
    }
}

/// Whether this server or a voter that it hears has halted. No share may be dropped then, since
/// either history may be the one that is kept.
pub fn is_known(context: &Context) -> bool {
    let peers = &context.peers;
    peers.is_halted()
        || peers.halted_peer().is_some()
        || peers.is_undecided()
        || !peers.dissenters().is_empty()
}

/// Whether a voter may start. If an operator has removed the evidence of a fork, `is_safe` decides
/// that, until it has agreed once.
pub fn vet_kept_history(
    disk: &dyn Disk,
    owner: Owner,
    is_safe: impl FnOnce() -> bool,
) -> Result<bool, StoreError> {
    match note::load::<(u64, bool)>(disk, owner, ERA) {
        Ok(Some(_)) if disk.stamp(DIVERGED).is_ok() => Ok(true),
        Ok(Some((term, _))) if is_safe() => note::save(disk, owner, ERA, &term).map(|()| true),
        Ok(Some(_)) => Ok(false),
        Ok(None) | Err(StoreError::Damaged(_)) => Ok(true),
        Err(error) => Err(error),
    }
}

/// Halts again if an earlier run halted, and returns whether it did. It blocks on the disk.
pub fn recall(context: &Context) -> Result<bool, Stop> {
    context.startup_status.least_term.set(notes::recall(context, ERA)?.unwrap_or(0));
    context.startup_status.choice.set(notes::recall(context, CHOICE)?);
    // A recovery settles the forks that came before it.
    let divergence = notes::recall::<Divergence>(context, DIVERGED)?
        .filter(|divergence| !predates(divergence.index, context.peers.generation()));
    if divergence.is_some() {
        context.has_recorded_divergence.set(true);
    }
    Ok(divergence.map(|divergence| context.peers.halt(divergence)).is_some())
}

/// Waits until the server has halted. It then saves the evidence, and keeps sending it to the other
/// voters.
pub async fn publish(context: Arc<Context>) -> Result<(), Stop> {
    let divergence = context.peers.halted().await;
    tracing::error!(event = "history_diverged", "{}", explain(&divergence));
    let [ours, theirs] = &divergence.histories;
    let choice = Choice::between(ours, theirs);
    let mut is_saved = false;
    loop {
        context.peers.show_divergence(&divergence);
        if !is_saved {
            is_saved = notes::save_note(&context, DIVERGED, Divergence::clone(&divergence)).await?
                && notes::save_note(&context, ERA, (choice.least_term, true)).await?
                && notes::save_note(&context, CHOICE, choice).await?;
            context.has_recorded_divergence.set(true);
        }
        context.env.sleep(INTERVAL).await;
    }
}

/// Describes the divergence, if this server or a voter that it hears has halted. An operator may
/// stop the server on reading this, so the cause is not named until the evidence has been saved.
pub fn problem(context: &Context) -> Option<String> {
    if context.peers.is_halted() && !context.has_recorded_divergence.get() {
        return Some("this server is halting, and will say why in a moment".into());
    }
    if let Some(divergence) = context.peers.divergence() {
        return Some(explain(&divergence));
    }
    let Some(voter) = context.peers.halted_peer() else { return dissent::problem(context) };
    Some(format!(
        "server {voter} has stopped, because the cluster's history has diverged; {ADVICE}"
    ))
}

const ADVICE: &str = "both histories are kept, and an operator must choose one (see \"The history \
    has diverged\" in docs/runbooks/old-disks.md)";

fn explain(divergence: &Divergence) -> String {
    let peer = divergence.peer;
    let index = divergence.index;
    let ours = &divergence.histories[0];
    format!(
        "the cluster's history has diverged: this server has committed history {} up to Raft \
             index {}, and server {peer} knows of another that differs at or before index {index}; \
             {ADVICE}",
        ours.current(),
        ours.last_index(),
    )
}
