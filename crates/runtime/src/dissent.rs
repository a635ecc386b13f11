//! What a voter does when its state [differs](shardwright_core::voting::comparison) from the others'.
//!
//! It may be the only one that has an acknowledged write, so it is not refilled. It halts, as after a
//! [divergence](crate::divergence), and saves the evidence, so that it halts again after a restart.
//! It tells every server, and they free no shares. The other voters save that, and go on telling
//! every server until it has been replaced.

use std::sync::Arc;
use std::time::Duration;

use shardwright_core::model::ids::{Generation, ServerId};
use shardwright_core::recovery::disaster::predates;
use shardwright_core::voting::comparison::{Comparison, Copied};

use crate::context::{Context, on_disk};
use crate::notes;
use crate::rpc::peers::{Dispute, Dissent};
use crate::stop::Stop;

/// The file in the data directory that holds the evidence.
const OUTVOTED: &str = "outvoted";
/// The file in which the other voters keep its name.
const DISPUTED: &str = "disputed";
/// The file in which a voter keeps a tie.
const TIE: &str = "tie";
/// The file that says whose index this server has copied.
const COPIED: &str = "copied-from";
/// How often the other servers are told.
const INTERVAL: Duration = Duration::from_secs(1);
const ADVICE: &str = "see \"The voters' states differ\" in docs/runbooks/damage.md";

/// Halts this voter. `servers` are those of all sets.
pub fn halt(context: &Context, comparison: Comparison, servers: Vec<ServerId>) {
    context.peers.halt_in_dissent(Dissent { comparison, servers });
}

/// Halts again if an earlier run did, and returns whether it has. It blocks on the disk.
pub fn recall(context: &Context) -> Result<bool, Stop> {
    // A recovery gives all voters one state.
    if let Some((generation, dispute)) = notes::recall::<(Generation, Dispute)>(context, DISPUTED)?
        && generation >= context.peers.generation()
    {
        context.peers.dispute.update(|(known, _)| *known = dispute);
    }
    if let Some((generation, tie)) = notes::recall::<(Generation, _)>(context, TIE)?
        && generation >= context.peers.generation()
    {
        context.peers.tie.set(tie);
    }
    context.peers.copied.set(notes::recall(context, COPIED)?);
    let dissent = notes::recall::<Dissent>(context, OUTVOTED)?
        .filter(|dissent| !predates(dissent.comparison.index, context.peers.generation()));
    let Some(dissent) = dissent else { return Ok(false) };
    context.has_recorded_divergence.set(true);
    context.peers.halt_in_dissent(dissent);
    Ok(true)
}

/// Waits until this voter has been outvoted. It then saves the evidence, and keeps telling the others.
pub async fn publish(context: Arc<Context>) -> Result<(), Stop> {
    let dissent = context.peers.dissented().await;
    tracing::error!(event = "state_differs", "{}", explain(&dissent));
    let mut is_saved = false;
    loop {
        if !is_saved {
            is_saved = notes::save_note(&context, OUTVOTED, Dissent::clone(&dissent)).await?;
            context.has_recorded_divergence.set(true);
        }
        context.peers.show_dissent(&dissent);
        context.env.sleep(INTERVAL).await;
    }
}

/// Saves the names of outvoted peers, and repeats them to every server until they are replaced.
pub async fn remember(context: Arc<Context>) -> Result<(), Stop> {
    let (peers, mut saved) = (&context.peers, Dispute::default());
    loop {
        if saved.voters.is_empty() {
            peers.dispute.wait(|(it, _)| (!it.voters.is_empty()).then_some(())).await;
        }
        let dispute = peers.review_dispute();
        let note = (peers.generation(), dispute.clone());
        peers.show_dispute(&dispute);
        if dispute != saved && notes::save_note(&context, DISPUTED, note).await? {
            saved = dispute;
        }
        context.env.sleep(INTERVAL).await;
    }
}

/// Saves the beginning and the end of each tie, so that no restart ends one.
pub async fn remember_ties(context: Arc<Context>) -> Result<(), Stop> {
    let (peers, mut saved) = (&context.peers, None);
    loop {
        let tie = peers.tie.wait(|tie| (*tie != saved).then(|| tie.clone())).await;
        match notes::save_note(&context, TIE, (peers.generation(), tie.clone())).await? {
            true => saved = tie,
            false => context.env.sleep(INTERVAL).await,
        }
    }
}

/// Notes the source of an index that is about to be installed. On a full disk, only this run knows it.
pub async fn note_copy(context: &Arc<Context>, copied: Copied) -> Result<(), Stop> {
    context.peers.copied.set(Some(copied));
    notes::save_note(context, COPIED, copied).await.map(drop)
}

/// Makes this server a witness of its own, if that is still the copy that it has.
pub async fn confirm_copy(context: &Arc<Context>, copied: Copied) {
    let forget = move |context: &Context| {
        let mut is_current = false;
        context.peers.copied.update(|own| is_current = own.take_if(|it| *it == copied).is_some());
        // A note that stays is confirmed again after the next start.
        _ = is_current.then(|| context.disk.remove(COPIED));
    };
    on_disk(context, forget).await
}

/// Says so if this server, or a voter that it hears, has been outvoted.
pub(crate) fn problem(context: &Context) -> Option<String> {
    if let Some(dissent) = context.peers.dissent() {
        return Some(explain(&dissent));
    }
    if context.peers.is_undecided() {
        return Some(format!(
            "the voters' states differ, and requests wait until the absent voters decide; {ADVICE}"
        ));
    }
    let named = context.peers.dissenters().into_iter().map(|voter| format!("server {voter}"));
    let named = named.reduce(|a, b| format!("{a} and {b}"))?;
    Some(format!("the voters' states differ, which has stopped {named}; {ADVICE}"))
}

fn explain(dissent: &Dissent) -> String {
    let Comparison { index, digests } = &dissent.comparison;
    let digests =
        digests.iter().map(|(voter, [a, b, c, ..])| format!("{voter}={a:02x}{b:02x}{c:02x}"));
    format!(
        "the voters' states differ, and no majority has this server's, so it has stopped and keeps \
         its files; their digests at Raft index {index} were {}; {ADVICE}",
        Vec::from_iter(digests).join(", ")
    )
}
