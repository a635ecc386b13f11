//! What `cluster recover` shows before it changes anything.

use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_core::model::numbering::Span;
use shardwright_core::model::set::Size;
use shardwright_core::recovery::disaster::{DiskReport, History, Plan};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::server::cluster::terminal::say;
use crate::units;

/// A line for each voter that has anything left, and then a list of the others.
pub fn show_disks(voters: Span, reports: &[DiskReport]) {
    let (mut empty, mut unreported) = (Vec::new(), Vec::new());
    say!("server  generation  term     Raft index       position  shares  can vote");
    for id in voters.servers() {
        match reports.iter().find(|report| report.server == id) {
            None => unreported.push(id),
            Some(DiskReport { history: None, has_shares: false, vote: Err(_), .. }) => {
                empty.push(id)
            }
            Some(report) => show_disk(report),
        }
    }
    for (what, ids) in
        [("Nothing usable is on the disks of", empty), ("No report from", unreported)]
    {
        if !ids.is_empty() {
            say!("{what}: {}", list(&ids));
        }
    }
    say!();
}

fn show_disk(DiskReport { server, vote, has_diverged, history, has_shares, .. }: &DiskReport) {
    let [generation, term, index, position] = match history {
        Some(it) => {
            [it.generation.0.into(), it.term, it.index, it.position.0].map(|n| n.to_string())
        }
        None => ["-"; 4].map(String::from),
    };
    let shares = if *has_shares { "yes" } else { "no" };
    let vote = match vote {
        _ if *has_diverged => "no: its history has diverged".into(),
        Ok(_) => "yes".into(),
        Err(why) => format!("no: {why}"),
    };
    say!(
        "{:>6}  {generation:>10}  {term:>4}  {index:>13}  {position:>13}  {shares:<6}  {vote}",
        server.0
    );
}

/// What the plan keeps, and what it may lose.
pub fn show_losses(Span { set: own, shape, .. }: Span, reports: &[DiskReport], plan: &Plan) {
    let source = reports.iter().find(|report| report.server == plan.source);
    let history = source.and_then(|it| it.history.as_ref()).expect("the source has a history");
    let History { position, committed, written_ms, generation, sizes, .. } = history;
    let time =
        written_ms.and_then(|ms| OffsetDateTime::from_unix_timestamp((ms / 1000) as i64).ok());
    let time = time.and_then(|time| time.format(&Rfc3339).ok());
    let time = time.map(|time| format!(", and its last write was at {time}")).unwrap_or_default();
    say!(
        "The cluster can go on from server {}. Its history ends at position {position}{time}.

What may be lost:

- Every write after position {position}, in every set, even if it was acknowledged. No surviving disk
  says whether there were any. Their shares are kept until `shardwright cluster give-up`.
- Any of the last few writes whose bytes are gone. Its key keeps the value that it had before.
- Older values that those writes deleted or overwrote. Their keys come back, but their bytes may not.
  Values that were only moved come back by themselves, if the set that they were moved to has them.
- Changes to access keys and buckets made since then. A lifecycle rule that was removed is back.",
        plan.source
    );
    if committed < position {
        say!(
            "- The positions after {committed}, which may never have been committed. Their writes get new ones."
        );
    }
    if let Some(from) = plan.disputed_from {
        say!(
            "- The other history's writes, from position {from} at the earliest. The log gives this one's new positions."
        );
    }
    if generation.0 + 1 < plan.generation.0 {
        say!("- Anything written since an earlier recovery, of which this history knows nothing.");
    }
    let (first, others): (Vec<&(SetId, Size)>, Vec<_>) =
        sizes.iter().partition(|(set, _)| *set == own);
    let [first_bytes, other_bytes] =
        [first, others].map(|sets| sets.iter().map(|(_, size)| size.live_bytes).sum::<u64>());
    let bytes = units::bytes(first_bytes);
    let needed = shape.threshold();
    match reports.iter().filter(|report| report.has_shares).count() {
        _ if first_bytes == 0 => {}
        holders if holders < needed => say!(
            "- Most or all of the {bytes} of values in set {own}. Shares survive on {holders} of its \
             disks, and a value\n  needs {needed}, unless it was written while servers were away."
        ),
        holders => say!(
            "- Any of the {bytes} of values in set {own} that have too few shares on its {holders} \
             disks with shares."
        ),
    }
    if other_bytes > 0 {
        let bytes = units::bytes(other_bytes);
        say!("\nApart from that, the {bytes} of values in the other sets are kept.");
    }
    say!(
        "\nThe other voters keep their shares. Their Raft logs and indexes are renamed, and never \
         used again.\nOne more disk may mean less loss, so look for it before you go on.\n"
    );
}

pub fn list(ids: &[ServerId]) -> String {
    ids.iter().map(ServerId::to_string).collect::<Vec<_>>().join(", ")
}
