//! Reading the [replays](crate::model::replays) of a recovery: which answers they put in doubt, and
//! which of them can be decided now.

use std::collections::{BTreeMap, BTreeSet};

use shardwright_api::{Command, Key, Line, ListRequest, Position, Refusal, Step};

use crate::flaws::Flaw;
use crate::model::index::{Result, View};
use crate::model::replays::{self, Decision, Replay};
use crate::model::rows::{self, ByKey, Extent};
use crate::state::read::State;

/// What the sets have said of a replay's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// They can be read, or it needs none.
    Readable,
    /// Servers that have not answered may have them.
    Unreachable,
    /// They are not where they were written, but may have been moved.
    Missing,
    /// The search for moved values has not found them either.
    Gone,
}

/// The replays that can be decided, given all of them in their order. If it `is_patient`, none passes
/// one that cannot be decided yet. Otherwise only each key's replays keep their order, and the appends.
pub fn decide(findings: &[(Replay, Finding)], is_patient: bool) -> Vec<Decision> {
    let is_final = |(replay, finding): &&(Replay, Finding)| {
        *finding == Finding::Readable
            && !replay.versioning.is_enabled()
            && matches!(replay.command.plain(), Command::Put { .. } | Command::Delete { .. })
    };
    let last_readable: BTreeMap<_, _> =
        findings.iter().filter(is_final).map(|(it, _)| (it.command.key(), it.number)).collect();
    let mut waiting = BTreeSet::new();
    let mut decisions = Vec::new();
    for (replay, finding) in findings {
        let key = replay.command.key();
        let is_replaced = replay.changes_object()
            && !replay.versioning.is_enabled()
            && last_readable.get(&key) > Some(&replay.number);
        let is_known = match finding {
            Finding::Readable | Finding::Gone => true,
            Finding::Missing => is_replaced,
            Finding::Unreachable => is_replaced && !is_patient,
        };
        if is_known && !waiting.contains(&key) {
            let is_readable = *finding == Finding::Readable;
            decisions.push(Decision { name: replay.name(), number: replay.number, is_readable });
        } else if is_patient {
            break;
        } else {
            waiting.insert(key);
        }
    }
    decisions
}

/// The replays of the values whose rows start with `prefix`, in their order. There are no more than a
/// Raft log's tail can hold.
pub(super) fn replays_under(view: &dyn View, prefix: &[u8]) -> Result<Vec<Replay>> {
    let first = replays::row(prefix);
    let mut all = Vec::new();
    for row in view.scan(&first, &rows::after_all(&first)) {
        all.extend(rows::decode::<Vec<Replay>>(&row?.1)?);
    }
    all.sort_by_key(|replay| replay.number);
    Ok(all)
}

impl State {
    /// Every undecided replay in order, with the extents that it needs. Those of a completion leave out
    /// the parts that are undecided themselves, since it is dropped with any of those.
    pub fn replays(&self) -> Result<Vec<(Replay, Vec<Extent>)>> {
        let all = replays_under(&*self.view, b"")?;
        let steps: BTreeSet<_> = all.iter().filter_map(Replay::step).collect();
        let with_extents = |replay: Replay| {
            let mut values = Vec::from_iter(self.get(&replay.held_row())?);
            if let Some(Step::Complete { layout, .. }) = replay.command.step() {
                for (number, _) in layout.parts() {
                    if !steps.contains(&(layout.upload, Some(number))) {
                        values.extend(self.get(&rows::part(layout.upload, number))?);
                    }
                }
            }
            Ok((replay, values.into_iter().flat_map(|value| value.extents).collect()))
        };
        all.into_iter().map(with_extents).collect()
    }

    fn has_replays(&self) -> bool {
        self.meta.losses.replays > 0 && !Flaw::ReadPastReplay.is_planted()
    }

    /// Whether a key has an undecided replay that matters.
    pub(super) fn is_undecided(
        &self,
        key: &Key,
        matters: impl Fn(&Replay) -> bool,
    ) -> Result<bool> {
        if !self.has_replays() {
            return Ok(false);
        }
        let Some(row) = self.view.get(&replays::row(&rows::object(key)))? else { return Ok(false) };
        Ok(rows::decode::<Vec<Replay>>(&row)?.iter().any(matters))
    }

    /// The same for any key that a page of a listing covers. If more pages follow, it ends with `last`.
    pub(super) fn is_page_undecided(
        &self,
        ListRequest { bucket, prefix, after, .. }: &ListRequest,
        last: Option<&String>,
        matters: impl Fn(&Replay) -> bool,
    ) -> Result<bool> {
        if !self.has_replays() {
            return Ok(false);
        }
        let is_covered = |Key { key, .. }: &Key| {
            key >= after && last.is_none_or(|last| key <= last || key.starts_with(last))
        };
        let all = replays_under(&*self.view, &ByKey::Objects.start(bucket, prefix))?;
        Ok(all.iter().any(|it| matters(it) && it.command.key().is_some_and(is_covered)))
    }

    /// The answer to a read of a position that a recovery has skipped.
    pub(super) fn refusal_of_skipped(&self, old: Position) -> Result<Refusal> {
        let row = self.view.get(&replays::new_position(old))?;
        Ok(match row.as_deref().map(rows::decode).transpose()? {
            Some(Some(position)) => Refusal::Renumbered { position },
            Some(None) => Refusal::InDoubt,
            None => Refusal::Gone,
        })
    }

    /// Tells the replayed writes among these lines which positions they had.
    pub(super) fn mark_replays(&self, lines: &mut [Line]) -> Result<()> {
        let (Some(first), Some(last)) = (lines.first(), lines.last()) else { return Ok(()) };
        if self.meta.losses.replays_made == 0 {
            return Ok(());
        }
        let [from, to] = [first.position, last.position + 1].map(replays::old_position);
        for row in self.view.scan(&from, &to) {
            let (key, row) = row?;
            if let Ok(at) = lines.binary_search_by_key(&rows::position_in(&key)?, |it| it.position)
            {
                lines[at].was = Some(rows::decode(&row)?);
            }
        }
        Ok(())
    }
}
