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
//! leader for a whole deadline. Whoever has not done them by then is faulty. Here and in the
//! [canvass](super::canvass), safety depends on time. Time is counted in ticks that the inquirer has lived through, so
//! its own pause is not its peers' silence.
//!
//! A leader starts the deadline again, and a faulty one may come and go without helping the
//! restarted voter. So once an interrupted inquiry has waited for a deadline in all, it has
//! *priority*: the inquirer stays out of Raft until that voter has recovered, or every inquiry has
//! had its full time. Every majority includes a sound voter, so no leader is elected meanwhile.
//! Priority comes no sooner, because the restarted voter may be the faulty one, and the sound ones
//! may have no need of it.
//!
//! The inquirer may itself have been the faulty one, and be sound again while another is not. So it
//! goes on asking until there is a leader, and offers the fullest tail that it finds to every voter
//! that lacks it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Run;
use super::attendance::Silence;
use super::tail::LogEnd;
use crate::model::ids::ServerId;
use crate::model::numbering::Span;

/// One voter's inquiry on behalf of one run of a restarted voter, which may be itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Inquiry {
    /// The restarted voter's run. Only answers that quote it are counted, so none predates the
    /// restart.
    pub run: Run,
    /// The term and the end of the log of each voter that has answered.
    answers: BTreeMap<ServerId, (u64, LogEnd)>,
    /// The highest of those terms. Each tick compares it with every answer of every inquiry.
    term: u64,
    deadline: Duration,
    /// Whether even those that are known to be absent get until then.
    awaits_absent: bool,
    /// How long a majority has had no leader, without interruption.
    waited: Duration,
    /// The same, with the waits before brief interruptions, and without the time in which another
    /// inquiry had priority.
    waited_in_all: Duration,
    /// How long the present interruption has lasted.
    interrupted_for: Duration,
    /// Whether a wait has been interrupted, since priority last ended.
    was_interrupted: bool,
    /// Whether every voter has answered, or has been waited for until the deadline.
    pub has_findings: bool,
}

impl Inquiry {
    /// An inquiry that nobody has answered yet.
    pub fn new(run: Run, deadline: Duration, awaits_absent: bool) -> Inquiry {
        Inquiry {
            run,
            answers: BTreeMap::new(),
            term: 0,
            deadline,
            awaits_absent,
            waited: Duration::ZERO,
            waited_in_all: Duration::ZERO,
            interrupted_for: Duration::ZERO,
            was_interrupted: false,
            has_findings: false,
        }
    }

    /// Notes that a voter has durably entered `term`, and that its log then ended at `end`.
    pub fn record(&mut self, voter: ServerId, term: u64, end: LogEnd) {
        let answer = self.answers.entry(voter).or_insert((term, end));
        *answer = (term, end).max(*answer);
        self.term = self.term.max(term);
    }

    /// Notes that time has passed in which a majority had no leader. `abstains` says that some
    /// inquiry has priority, so that none could have been elected.
    pub fn tick(&mut self, elapsed: Duration, abstains: bool) {
        self.interrupted_for = Duration::ZERO;
        if !abstains || self.has_priority() {
            self.waited_in_all = (self.waited_in_all + elapsed).min(4 * self.deadline);
        }
        if !self.has_findings || self.was_interrupted {
            self.waited += elapsed;
        }
    }

    /// Notes that time has passed in which it could not run. That restarts the deadline, and keeps
    /// the answers.
    pub fn wait_afresh(&mut self, elapsed: Duration) {
        self.was_interrupted |= !self.waited_in_all.is_zero();
        self.waited = Duration::ZERO;
        self.interrupted_for = (self.interrupted_for + elapsed).min(self.deadline);
        // A leader that has lasted would have helped a sound voter.
        if self.interrupted_for == self.deadline {
            self.end_priority();
        }
    }

    /// Whether the deadline has passed for a voter. One that `is_heard` may be loading a large disk,
    /// so it gets twice as long in all.
    pub fn is_late(&self, is_heard: bool, silence: Silence) -> bool {
        if silence == Silence::Absent && !self.awaits_absent {
            return true;
        }
        self.waited >= self.deadline
            && (!is_heard || self.waited.max(self.waited_in_all) >= 2 * self.deadline)
    }

    /// Whether it keeps the inquirer out of Raft.
    pub fn has_priority(&self) -> bool {
        self.was_interrupted && !self.waited.is_zero() && self.waited_in_all >= self.deadline
    }

    /// Whether every sound voter's inquiry has had its full time, but for this much `slack`. That is twice the
    /// deadline, or else the deadline and twice as long in all. Another's may have begun a deadline later.
    pub fn has_outlasted_others(&self, slack: Duration) -> bool {
        let lasted = |time: Duration, deadlines| time >= self.deadline * deadlines + slack;
        lasted(self.waited, 2) || lasted(self.waited, 1) && lasted(self.waited_in_all, 3)
    }

    /// Ends its priority over Raft, which it must then earn afresh.
    pub fn end_priority(&mut self) {
        (self.was_interrupted, self.waited_in_all) = (false, Duration::ZERO);
    }

    /// How long it has waited for its findings.
    pub fn waited(&self) -> Duration {
        self.waited
    }

    /// The term that every voter must enter.
    pub fn term(&self) -> u64 {
        self.term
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
    pub fn awaited(&self, span: Span, held: LogEnd) -> impl Iterator<Item = ServerId> {
        let voters = span.servers();
        voters.filter(move |voter| self.must_ask(*voter, held))
    }
}
