//! Finding out what a restarted voter may have forgotten, when there is no leader to ask.
//!
//! The restarted voter cannot do this alone, because it may be the faulty one: it may have an old
//! disk *and* no link to those who remember. So every voter that hears it holds an inquiry on its
//! behalf, and it needs the findings of a majority. That majority has a sound member, whose inquiry
//! has reached every sound voter, and one of those was in each quorum that the restarted voter was
//! in. The view change of XPaxos rests on the same argument (Liu et al., OSDI 2016).
//!
//! An inquiry asks each voter to do two things.
//!
//! 1. It moves to a term in which none of those who have answered has voted, and makes that
//!    durable. This fences any earlier leader, which may still be counting a forgotten
//!    acknowledgement.
//! 2. It says how far its log goes. If that is further than the inquirer's, it hands over its tail.
//!
//! The inquirer reports its findings when every voter has done both, or once a majority has had no
//! leader for a whole deadline. Whoever has not done them by then is faulty. This is the one place
//! where safety depends on time. Time is counted in ticks that the inquirer has lived through, so
//! its own pause is not its peers' silence.
//!
//! A leader starts the deadline again, and a faulty one may come and go without helping the
//! restarted voter. So an inquiry yields to a leader only once. The next time that a majority has
//! no leader, the inquirer stays out of Raft until that voter has recovered, or every inquiry has
//! had its full time. Every majority includes a sound voter, so no leader is elected meanwhile.
//!
//! The inquirer may itself have been the faulty one, and be sound again while another is not. So it
//! goes on asking until there is a leader, and offers the fullest tail that it finds to every voter
//! that lacks it.

use std::collections::BTreeMap;
use std::time::Duration;

use shardwright_erasure::Shape;

use super::Run;
use super::tail::LogEnd;
use crate::model::ids::{ServerId, SetId};

/// One voter's inquiry on behalf of one run of a restarted voter, which may be itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Inquiry {
    /// The restarted voter's run. Only answers that quote it are counted, so none predates the
    /// restart.
    pub run: Run,
    /// The term and the end of the log of each voter that has answered.
    answers: BTreeMap<ServerId, (u64, LogEnd)>,
    waited: Duration,
    priority: Priority,
    /// Whether every voter has answered, or has been waited for until the deadline.
    pub has_findings: bool,
}

/// Whether an inquiry keeps its inquirer out of Raft. That happens at most once, for a limited
/// time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Priority {
    /// Its deadline has never been restarted.
    Unearned,
    /// Its deadline has been restarted once, so its next wait takes priority over Raft.
    Earned,
    /// It has had its priority, and never gets it again.
    Spent,
}

impl Inquiry {
    /// An inquiry that nobody has answered yet.
    pub fn new(run: Run) -> Inquiry {
        Inquiry {
            run,
            answers: BTreeMap::new(),
            waited: Duration::ZERO,
            priority: Priority::Unearned,
            has_findings: false,
        }
    }

    /// Notes that a voter has durably entered `term`, and that its log then ended at `end`.
    pub fn record(&mut self, voter: ServerId, term: u64, end: LogEnd) {
        let answer = self.answers.entry(voter).or_insert((term, end));
        *answer = (term, end).max(*answer);
    }

    /// Notes that time has passed.
    pub fn tick(&mut self, elapsed: Duration) {
        if !self.has_findings || self.priority == Priority::Earned {
            self.waited += elapsed;
        }
    }

    /// Restarts the deadline, and keeps the answers.
    pub fn wait_afresh(&mut self) {
        if self.priority == Priority::Unearned && !self.waited.is_zero() {
            self.priority = Priority::Earned;
        }
        self.waited = Duration::ZERO;
    }

    /// Whether it is waiting again after its deadline was restarted, and so keeps the inquirer out
    /// of Raft.
    pub fn has_priority(&self) -> bool {
        self.priority == Priority::Earned && !self.waited.is_zero()
    }

    /// Ends its priority over Raft, permanently.
    pub fn end_priority(&mut self) {
        self.priority = Priority::Spent;
    }

    /// How long it has waited for its findings.
    pub fn waited(&self) -> Duration {
        self.waited
    }

    /// The term that every voter must enter.
    pub fn term(&self) -> u64 {
        self.answers.values().map(|&(term, _)| term).max().unwrap_or(0)
    }

    /// Whether a voter has yet to answer in [`Inquiry::term`], or to hand over a tail that goes
    /// further than `held`. Its next answer offers that tail again, in case the first fetch failed.
    pub fn must_ask(&self, voter: ServerId, held: LogEnd) -> bool {
        self.answers.get(&voter).is_none_or(|&(term, end)| term < self.term() || end > held)
    }

    /// Whether a voter has answered at all.
    pub fn has_heard(&self, voter: ServerId) -> bool {
        self.answers.contains_key(&voter)
    }

    /// Whether a voter has answered with a log that does not reach `held`.
    pub fn is_behind(&self, voter: ServerId, held: LogEnd) -> bool {
        self.answers.get(&voter).is_some_and(|&(_, end)| end < held)
    }

    /// The voters that must still be asked.
    pub fn awaited(&self, shape: Shape, held: LogEnd) -> impl Iterator<Item = ServerId> {
        let voters = SetId::FIRST.servers(shape);
        voters.filter(move |voter| self.must_ask(*voter, held))
    }
}
