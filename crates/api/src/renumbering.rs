//! The positions under which readers see the log, after a recovery from a diverged history.
//!
//! Both sides of the fork have given out the same positions, so a reader's cursor does not say whose lines
//! it has read. Readers are therefore shown the kept side's lines as replays: the `recover` line comes
//! first and gives up every disputed position, and those lines follow it.
//!
//! ```text
//! stored   1  2  3  4  ·  ·  ·  ·  ·  R  R+1
//! shown    1  ·  ·  ·  ·  ·  R  2  3  4  R+1
//! ```
//!
//! Nothing is stored anew, so versions keep their ids, and backups their values.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Line, Op, Position, Refusal};

/// A read of the log with this header gets the stored positions. It is for readers that keep a
/// [`Mark`](crate::Mark), or that compare positions with those of objects.
pub const STORED_POSITIONS_HEADER: &str = "x-shardwright-stored-positions";

/// One recovery from a fork.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fork {
    /// The kept side's positions that the other side may have used too.
    pub disputed: Range<Position>,
    /// The stored position of the recovery's line.
    pub recovered_at: Position,
}

impl Fork {
    fn shift(&self) -> u64 {
        self.recovered_at + 1 - self.disputed.end
    }

    /// The position at which the recovery's line is shown.
    fn announced_at(&self) -> Position {
        self.disputed.start + self.shift() - 1
    }

    fn announcement(&self) -> Line {
        let op = Op::Recover { lost_from: self.disputed.start };
        Line { position: self.announced_at(), op, was: None, stamp: None }
    }
}

/// All of a cluster's. Nearly always there is none.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Renumbering(pub Vec<Fork>);

impl Renumbering {
    /// Where a stored line is shown.
    pub fn shown(&self, stored: Position) -> Position {
        let fork = self.0.iter().find(|it| it.disputed.contains(&stored));
        fork.map_or(stored, |it| stored + it.shift())
    }

    /// Where the line or value is stored that a reader asks for.
    pub fn stored(&self, shown: Position) -> Result<Position, Refusal> {
        if self.shown(shown) != shown {
            return Err(Refusal::Renumbered { position: self.shown(shown) });
        }
        let fork = self.0.iter().find(|it| it.announced_at() < shown && shown <= it.recovered_at);
        Ok(fork.map_or(shown, |it| shown - it.shift()))
    }

    /// The stored position that follows all that a reader before this one has surely had.
    pub fn stored_bound(&self, shown: Position) -> Position {
        let fork = self.0.iter().find(|it| (it.disputed.start..=it.recovered_at).contains(&shown));
        fork.map_or(shown, |it| it.disputed.start.max(shown.saturating_sub(it.shift())))
    }

    /// The reverse: the first position that is shown, of the stored lines from this one on.
    pub fn shown_bound(&self, stored: Position) -> Position {
        let fork = self.0.iter().find(|it| it.disputed.start < stored && stored <= it.recovered_at);
        fork.map_or(stored, |it| stored.min(it.disputed.end) + it.shift())
    }

    /// The last stored position as of a line that is named by either of its positions.
    pub fn stored_through(&self, position: Position) -> Position {
        let next = position.saturating_add(1);
        self.check_cursor(next).map_or(position, |()| self.stored_bound(next) - 1)
    }

    /// The `recover` line that is shown at this position, if one is.
    pub fn announcement_at(&self, shown: Position) -> Option<Line> {
        self.0.iter().map(Fork::announcement).find(|line| line.position == shown)
    }

    /// Refuses a reader who resumes after a disputed position.
    pub fn check_cursor(&self, from: Position) -> Result<(), Refusal> {
        let fork = self.0.iter().find(|it| it.disputed.start < from && from < it.announced_at());
        fork.map_or(Ok(()), |it| Err(Refusal::Trimmed { oldest: it.announced_at() }))
    }

    /// Puts the stored lines that a reader gets from `from` on in the order in which they are shown. Each
    /// fork may make them one more, or one fewer.
    pub fn arrange(&self, from: Position, lines: &mut Vec<Line>) {
        for fork in &self.0 {
            if from <= fork.announced_at()
                && let Some(at) = lines.iter().position(|line| line.position >= fork.disputed.start)
            {
                lines.insert(at, fork.announcement());
            }
            lines.retain(|line| line.position != fork.recovered_at);
        }
    }

    /// Gives a stored line the positions that are shown.
    pub fn show(&self, line: &mut Line) {
        let shown = self.shown(line.position);
        if shown != line.position {
            line.was.get_or_insert(std::mem::replace(&mut line.position, shown));
        }
        if let Op::Trim { before } = &mut line.op {
            *before = self.shown_bound(*before);
        }
    }
}
