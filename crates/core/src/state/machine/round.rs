//! Applying a round of entries, in [lanes](crate::lanes) if it is large.
//!
//! **Invariant: the state after an entry is that which [`Machine::apply`] alone would leave,** whatever
//! the lanes and the rounds. So voters may differ in both.
//!
//! A small round stays on its thread. A large one is decoded in lanes, and cut into
//! [runs](super::lane_outline), each of which has four phases:
//!
//! 1. One thread settles sessions, covers, dates and the serials of packs: [run](super::lane_run).
//! 2. Meanwhile, lanes decide the writes, each those of its own [keys](super::lane_keys), in the order of the log.
//! 3. Lanes write history and the pack table: [ledgers](super::lane_ledgers).
//! 4. Lanes put the rows into the index, and one thread adds up the counters.
//!
//! Each lane is a [fork](super::lane_fork) of the machine, so no rule is written twice. Between the runs, one thread
//! applies each entry in its turn, while the lanes read ahead for it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_api::Op;

use super::lane_outline::Decoded;
use super::{Machine, Payload};
use crate::lanes::Lanes;
use crate::model::index::IndexError;
use crate::model::membership::Membership;
use crate::model::row_map::RowMap;
use crate::state::lookahead::Needs;

const JOBS_PER_LANE: usize = 4;

/// A committed Raft entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Committed {
    /// Its index.
    pub index: u64,
    /// Its term.
    pub term: u64,
    /// Its bytes.
    pub data: Bytes,
    /// Raft's configuration after this entry, if the entry changed it.
    pub membership: Option<Membership>,
}

/// Why a round has ended early. The machine cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum RoundError {
    /// The entry with this index cannot be decoded.
    #[error("Raft entry {0} was written by a newer version")]
    Unknown(u64),
    /// The index has failed.
    #[error(transparent)]
    Index(#[from] IndexError),
}

impl Committed {
    pub(super) fn payload(&self) -> Option<Payload> {
        let membership = self.membership.clone().map(Payload::Membership);
        membership.or_else(|| Payload::decode(&self.data))
    }
}

impl Machine {
    /// Applies the next entries, and has `show` see the clients' writes that take effect, in order.
    pub fn apply_round(
        &mut self,
        entries: &[Committed],
        mut show: impl FnMut(&[Op]),
    ) -> Result<(), RoundError> {
        let (lanes, bytes) = (self.index.lanes(), entries.iter().map(|it| it.data.len()).sum());
        if !lanes.share(bytes) {
            return entries.iter().try_for_each(|it| self.apply_one(it, it.payload(), &mut show));
        }
        let job_entries = entries.len().div_ceil(JOBS_PER_LANE * lanes.count);
        let mut decoded = Vec::with_capacity(entries.len());
        let decode = |job| Vec::from_iter(<[_]>::iter(job).map(Decoded::new));
        lanes.pipe(entries.chunks(job_entries), decode, |job| decoded.extend(job));
        self.lanes = lanes;
        let applied = self.apply_decoded(&mut decoded, &mut show);
        // Freeing what other threads have allocated is slow.
        std::mem::replace(&mut self.lanes, Lanes::ONE).map(
            decoded.chunks_mut(job_entries),
            |job| {
                job.iter_mut().for_each(|it| (it.payload, it.steps) = (None, None));
            },
        );
        applied
    }

    /// How many writes and expired keys have been decided in lanes, since it was opened.
    pub fn steps_in_lanes(&self) -> u64 {
        self.steps_in_lanes
    }

    fn apply_decoded(
        &mut self,
        mut rest: &mut [Decoded],
        show: &mut dyn FnMut(&[Op]),
    ) -> Result<(), RoundError> {
        while !rest.is_empty() {
            let mut end = self.run_length(rest)?;
            if !(self.are_many(&rest[..end]) && self.apply_run(&rest[..end], show)?) {
                end = rest.len().min(end + 1);
                let may_join = |it: &&Decoded| it.steps.is_some();
                while end < rest.len() && !self.are_many(rest[end..].iter().take_while(may_join)) {
                    end = rest.len().min(end + rest[end..].iter().take_while(may_join).count() + 1);
                }
                self.apply_in_turn(&mut rest[..end], show)?;
            }
            rest = &mut rest[end..];
        }
        Ok(())
    }

    fn are_many<'a>(&self, entries: impl IntoIterator<Item = &'a Decoded<'a>>) -> bool {
        let mut bytes = 0;
        entries.into_iter().any(|it| {
            bytes += it.entry.data.len();
            self.lanes.share(bytes)
        })
    }

    fn apply_in_turn(
        &mut self,
        entries: &mut [Decoded],
        show: &mut dyn FnMut(&[Op]),
    ) -> Result<(), RoundError> {
        let mut apply = |machine: &mut Machine, job: &mut [Decoded]| {
            job.iter_mut().try_for_each(|it| machine.apply_one(it.entry, it.payload.take(), show))
        };
        if !self.are_many(&*entries) {
            return apply(self, entries);
        }
        let (view, needs, lanes) = (self.view(), Needs::of(&self.meta), self.lanes.clone());
        let read_ahead = |job: &[Decoded]| {
            let mut rows = RowMap::default();
            let mut lookups =
                job.iter().filter_map(Decoded::record).flat_map(|it| it.lookups(needs));
            // A failure is left for the rule that needs the row, if any does.
            let _ = lookups.try_for_each(|lookup| lookup.read(&*view, &mut rows));
            rows
        };
        let mut outcome = Ok(());
        let decide = |(rows, job)| {
            if outcome.is_ok() {
                self.buffer.read_ahead = Some(rows);
                outcome = apply(self, job);
            }
        };
        let jobs = entries.chunks_mut(entries.len().div_ceil(JOBS_PER_LANE * lanes.count));
        lanes.pipe(jobs, |job| (read_ahead(job), job), decide);
        self.buffer.read_ahead = None;
        outcome
    }

    fn apply_one(
        &mut self,
        entry: &Committed,
        payload: Option<Payload>,
        show: &mut dyn FnMut(&[Op]),
    ) -> Result<(), RoundError> {
        self.apply(entry.index, entry.term, payload.ok_or(RoundError::Unknown(entry.index))?)?;
        show(&self.last_writes);
        Ok(())
    }
}
