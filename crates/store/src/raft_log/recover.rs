//! Reading the log at start-up, and telling a write torn by a crash from real damage.
//!
//! Nothing on the disk is changed until the whole log has been verified.

use std::collections::VecDeque;
use std::sync::Arc;

use shardwright_core::model::ids::Owner;
use shardwright_env::Disk;

use super::commit::{Commit, State};
use super::segment::{self, COMMIT, LINK, SYNCED, Segment, Tip, damaged};
use super::{RaftLog, Recovered};
use crate::frame::{self, HEADER_BYTES};
use crate::{Result, StoreError};

/// A segment as it was read.
struct Scanned {
    segment: Segment,
    commits: Vec<Commit>,
    linked: bool,
    /// How far the remains of a torn write reach beyond the last frame.
    torn_bytes: u64,
}

/// A sound log as it was read.
pub struct Found {
    pub(super) state: State,
    pub(super) recovered: Recovered,
    linked: VecDeque<Segment>,
    tip: Segment,
    torn_bytes: u64,
    /// The numbers of the segment files that are no part of it.
    dead: Vec<u64>,
}

pub fn read(disk: &dyn Disk, owner: Owner) -> Result<Found> {
    let present = segment::list(disk)?;
    let newest = *present.last().ok_or(StoreError::Damaged("the Raft log is missing".into()))?;
    let (tip_number, state) = find_tip(disk, owner, newest)?;

    let mut entries = VecDeque::new();
    let mut linked = VecDeque::new();
    let mut torn_bytes = 0;
    for number in state.first_segment..=tip_number {
        let mut scanned = scan(disk, owner, number)?;
        if scanned.linked != (number < tip_number) {
            let why =
                if scanned.linked { "the next segment is missing" } else { "it is cut short" };
            return Err(damaged(number, why));
        }
        for commit in scanned.commits {
            commit.update_tops(linked.iter_mut(), &mut scanned.segment);
            commit.replay(&mut entries);
        }
        torn_bytes = scanned.torn_bytes;
        linked.push_back(scanned.segment);
    }
    let expected = (state.base.index..state.last_index).map(|before| before + 1);
    let whole = entries.iter().map(|entry| entry.index).eq(expected);
    let tip = linked.pop_back().filter(|_| whole);
    let tip = tip.ok_or_else(|| damaged(tip_number, "entries are missing"))?;

    let is_dead = |number: &u64| !(state.first_segment..=tip_number).contains(number);
    let dead = present.into_iter().filter(is_dead).collect();
    let recovered =
        Recovered { hard_state: state.hard_state, base: state.base, entries: entries.into() };
    Ok(Found { state, recovered, linked, tip, torn_bytes, dead })
}

pub fn open(disk: Arc<dyn Disk>, owner: Owner) -> Result<(RaftLog, Recovered)> {
    let Found { state, recovered, linked, tip, torn_bytes, dead } = read(&*disk, owner)?;
    // A process that was killed leaves writes that can be read but are not yet durable.
    if let Some(previous) = linked.back() {
        segment::sync(&*segment::open(&*disk, previous.number)?, previous.number)?;
    }
    let tip = Tip::reopen(&*disk, tip, torn_bytes)?;
    for number in dead {
        segment::remove(&*disk, number)?;
    }
    Ok((RaftLog::new(disk, state, linked, tip), recovered))
}

/// The segment to go on writing in, and the state after the last commit.
fn find_tip(disk: &dyn Disk, owner: Owner, newest: u64) -> Result<(u64, State)> {
    if let Some(last) = scan(disk, owner, newest)?.commits.last() {
        return Ok((newest, last.state));
    }
    // The newest segment is empty. A crash came before its first commit, and perhaps before the
    // link to it.
    let empty = || damaged(newest, "it has no commit, nor a segment before it that has");
    let previous = scan(disk, owner, newest.checked_sub(1).ok_or_else(empty)?)?;
    let state = previous.commits.last().ok_or_else(empty)?.state;
    Ok((if previous.linked { newest } else { newest - 1 }, state))
}

fn scan(disk: &dyn Disk, owner: Owner, number: u64) -> Result<Scanned> {
    let file = segment::open(disk, number)?;
    file.drop_cache().map_err(segment::failed(number))?;
    let file_bytes = file.size().map_err(segment::failed(number))?;
    let bytes = segment::read(&*file, number, 0, file_bytes as usize)?;
    let mut segment = Segment { file_bytes, ..Segment::empty(owner, number) };
    let mut commits = Vec::new();
    let mut linked = false;
    loop {
        let rest = &bytes[segment.end as usize..];
        let place = segment.place(segment.end);
        let bad = || damaged(number, &format!("a bad frame at {}", place.offset));
        let frame = frame::parse(rest, &segment::path(number), place)?;
        let Some(frame) = frame.filter(|frame| frame.kind != SYNCED) else {
            let marked_bytes = if frame.is_some() { HEADER_BYTES } else { 0 };
            let after = segment.place(segment.end + marked_bytes as u64);
            if frame::find(&rest[marked_bytes..], after).is_some() {
                return Err(bad());
            }
            if commits.last().is_some_and(|last: &Commit| file_bytes < last.state.file_bytes) {
                return Err(damaged(number, "it is cut short"));
            }
            let used_bytes = rest.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
            let torn_bytes = if used_bytes > marked_bytes { used_bytes as u64 } else { 0 };
            return Ok(Scanned { segment, commits, linked, torn_bytes });
        };
        match (frame.kind, linked) {
            (COMMIT, false) => commits.push(Commit::decode(frame.body).ok_or_else(bad)?),
            (LINK, false) => linked = true,
            _ => return Err(bad()),
        }
        segment.end += (HEADER_BYTES + frame.body.len()) as u64;
    }
}
