//! The jobs that the writer has yet to make durable, and the messages that wait for them.
//!
//! The log's own limits do not bound these: entries that a later leader replaces stay in the queue,
//! and a server whose disk is stuck goes on answering and campaigning.

use std::collections::{BTreeMap, VecDeque};

use raft::eraftpb::Message;
use shardwright_core::model::ids::ServerId;
use shardwright_core::recovery::restart;
use shardwright_store::LogWrite;
use tokio::sync::mpsc;

use crate::voter::log::cost;
use crate::voter::writer::Job;

/// A follower takes no more entries while its jobs amount to this much.
const MAX_BYTES: u64 = 256 << 20;
/// What a job costs in memory beyond its entries, roughly.
const JOB_OVERHEAD_BYTES: u64 = 1024;
/// At most this many messages wait for one job, and the oldest are dropped. Raft tolerates that as
/// it does a lossy network.
const MAX_MESSAGES: usize = 1024;

/// What waits for a job.
#[derive(Default)]
pub(super) struct Held {
    /// The number of the last of Raft's `Ready`s that is durable with it.
    pub(super) ready: u64,
    pub(super) messages: Vec<Message>,
    /// The latest answer to each voter's inquiry.
    pub(super) answers: BTreeMap<ServerId, restart::Message>,
}

pub(super) struct Unpersisted {
    writer: mpsc::UnboundedSender<Job>,
    /// The size of each job, and what waits for it, oldest first.
    jobs: VecDeque<(u64, Held)>,
    bytes: u64,
}

impl Unpersisted {
    pub(super) fn new(writer: mpsc::UnboundedSender<Job>) -> Unpersisted {
        Unpersisted { writer, jobs: VecDeque::new(), bytes: 0 }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    pub(super) fn is_full(&self) -> bool {
        self.bytes >= MAX_BYTES
    }

    /// Gives the writer a job, if there is one, and has `held` wait for all jobs so far. Returns
    /// `held` if there is nothing to wait for.
    pub(super) fn push(&mut self, job: Option<Job>, held: Held) -> Option<Held> {
        match (job, self.jobs.back_mut()) {
            (Some(job), _) => {
                let bytes = JOB_OVERHEAD_BYTES + job.writes.iter().map(entry_bytes).sum::<u64>();
                let _ = self.writer.send(job);
                self.bytes += bytes;
                self.jobs.push_back((bytes, held));
            }
            (None, Some((_, last))) => {
                last.ready = last.ready.max(held.ready);
                last.messages.extend(held.messages);
                last.answers.extend(held.answers);
                if last.messages.len() > MAX_MESSAGES {
                    last.messages.drain(..last.messages.len() - MAX_MESSAGES / 2);
                }
            }
            (None, None) => return Some(held),
        }
        None
    }

    /// Notes that the oldest job is durable, and returns what waited for it.
    pub(super) fn finish_oldest(&mut self) -> Held {
        let (bytes, held) = self.jobs.pop_front().expect("a job was outstanding");
        self.bytes -= bytes;
        held
    }
}

fn entry_bytes(write: &LogWrite) -> u64 {
    match write {
        LogWrite::Entries(entries) => entries.iter().map(|entry| cost(&entry.data)).sum(),
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use shardwright_store::Entry;

    use super::*;

    #[test]
    fn a_stuck_writer_holds_a_bounded_number_of_messages_and_bytes() {
        let mut unpersisted = Unpersisted::new(mpsc::unbounded_channel().0);
        let entry = Entry { index: 1, term: 1, kind: 0, data: vec![0; 1 << 20].into() };
        let mut jobs = 0;
        while !unpersisted.is_full() {
            let job = Job { after: None, writes: vec![LogWrite::Entries(vec![entry.clone()])] };
            assert!(unpersisted.push(Some(job), Held::default()).is_none());
            jobs += 1;
        }
        assert_eq!(jobs, 256);
        for index in 1..=10_000 {
            let messages = vec![Message { index, ..Message::default() }];
            unpersisted.push(None, Held { ready: index, messages, ..Held::default() });
        }
        let last = (0..jobs).map(|_| unpersisted.finish_oldest()).last().unwrap();
        assert!(last.messages.len() <= MAX_MESSAGES && !unpersisted.is_full());
        assert_eq!((last.ready, last.messages.last().unwrap().index), (10_000, 10_000));
    }
}
