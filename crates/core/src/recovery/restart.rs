//! Bringing a restarted voter back into Raft without trusting its disk.
//!
//! A voter makes two kinds of promise: to help no leader of an earlier term, and to vote for no
//! candidate that lacks the entries that it has acknowledged. An old disk has forgotten some of
//! them. So a restarted voter ignores Raft's messages until it has a term and a [`Tail`] that are
//! at least as binding as any that it may have forgotten. It gets them in one of two ways.
//!
//! ```text
//!  with a leader                                 without one
//!
//!  restarted          leader       followers     restarted        each voter        all voters
//!      │── Recover ─────▶│             │             │── Recover ─────▶│                 │
//!      │                 │─ heartbeat ▶│             │                 │─── Inquire ────▶│
//!      │                 │◀ majority ──│             │                 │◀── Answer ──────│
//!      │◀─ FromLeader ───│             │             │◀─ FromInquiry ──│  all, or the deadline
//!      │── Fetch ───────▶│             │             │                 │
//!      │◀─ Tail ─────────│             │          it needs this from a majority, and their tails
//! ```
//!
//! The first way takes three round trips, and no clock. The leader confirms that it still leads, as
//! it would for a read, with a majority that does not include the restarted voter. So that voter
//! has promised nothing in a later term, and the leader's log has all that it may have
//! acknowledged. This is the recovery protocol of Viewstamped Replication (Liskov and Cowling,
//! 2012).
//!
//! The second way is for when too many have restarted at once, or are down: see
//! [`inquiry`](super::inquiry).
//!
//! Those inquiries give up on a silent voter, which may be the only other one that has what this voter
//! has forgotten. So unless something outside its disk shows that the disk has not gone back, it also
//! needs answers from F+2 voters. Every majority has two of those, and one old disk hides nothing.
//!
//! Some voters must even doubt that a majority of their set has the cluster's history: see [`Origin`].
//!
//! Either way, a restart delays no election once it is over.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::attendance::Silence;
use super::canvass::{Bid, Canvass};
use super::election::VoteCheck;
use super::inquiry::Inquiry;
use super::pieces::{Name, Outline};
use super::tail::{LogEnd, Rest, Tail};
use super::{Run, Stage};
use crate::flaws::Flaw;
use crate::model::ids::{COUNTER_LIMIT, ServerId};
use crate::model::membership::RaftId;
use crate::model::numbering::Span;
use crate::model::quorum::Quorum;

/// A tail may be megabytes, so each peer is asked for its tail at most this often.
pub const FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// A voter may delay its answer to an inquiry by a fifth of the deadline, to let an election
/// finish. The time in which that election's canvass is awaited does not count.
const DEFERRAL_DIVISOR: u32 = 5;

/// What voters say to each other about restarts. Any of these may be lost, late or repeated.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    /// The sender asks what it may have forgotten.
    Recover(Run, Cause),
    /// The sender has had a majority confirm that it still leads, after it heard of this run.
    FromLeader(Run, Findings),
    /// The sender's inquiry for this run has heard from every voter, or has reached its deadline.
    FromInquiry(Run, Findings),
    /// The receiver must leave any term in which it voted before it heard of these runs, enter this
    /// term or a later one, and answer.
    Inquire {
        /// The restarted voters on whose behalf the sender asks.
        runs: Vec<(ServerId, Run)>,
        /// The latest term of any voter that has answered so far.
        term: u64,
        /// The end of the fullest log that the sender has, or has the tail of.
        held: LogEnd,
    },
    /// The sender has durably entered the term that [`Message::Inquire`] asked for.
    Answer(Vec<(ServerId, Run)>, Findings),
    /// The sender has a log or a tail that ends here, and will vote for no shorter log.
    Holds(LogEnd),
    /// The sender wants the receiver's tail, if that goes further than this.
    Fetch(LogEnd),
    /// The answer to [`Message::Fetch`].
    Tail(Tail),
    /// The sender knows that this entry is committed. That is a tail with no entries, so it is
    /// handed over at once, however slow the sender's disk or link.
    Committed(LogEnd),
    /// A candidate asks whether the receiver still remembers its vote.
    CheckVote(VoteCheck),
    /// The sender still remembers that vote.
    VoteStands(VoteCheck),
    /// The receiver must enter the term of this bid, and say whether it agrees to it.
    Canvass(Bid),
    /// The sender has entered the term of this bid, has no fuller log, and knew of no rival. It gives
    /// its Raft id if it has recovered, and so may count towards a wide quorum.
    Agrees(Bid, Option<RaftId>),
    /// The sender does not agree, since it had heard of this other bid, in that term or a later one.
    Rival(Bid),
    /// A short form of [`Message::Tail`], for level 12. The caller turns it back.
    Rest(Rest),
    /// From level 13, this stands for a large [`Message::Tail`]. The caller [collects](super::pieces)
    /// that with the next two.
    Outline(Outline),
    /// The sender wants these pieces. It numbers its requests.
    FetchPieces(u64, Vec<Name>),
    /// The answer to the request with this number.
    Pieces(u64, Vec<Bytes>),
}

/// Why a voter must recover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cause {
    /// It has restarted. Others may be booting too, so even the absent are waited for.
    #[default]
    Restart,
    /// It has only been [out of contact](super::continuity). Nobody waits for the
    /// [absent](Silence::Absent) again, or every short freeze would be a long outage.
    Doubt,
}

/// What is known of where a voter's disk comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Origin {
    /// Nothing unusual.
    #[default]
    Plain,
    /// From `format`, so its machine may have been installed afresh. While its log is empty, it recovers
    /// only through a leader, or if no voter knows of a commit. A majority has whatever was committed,
    /// and needs no vote of this one.
    Formatted,
    /// From before its set handed the role to another. It recovers only through a leader.
    Resigned,
    /// From before a commit that its machine's memory knows of. It recovers only through a leader, so
    /// no number of such disks helps to elect one.
    Outdated,
}

/// What a restarted voter must catch up to: a term, and the end of the most complete log that the
/// sender has, or has the tail of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Findings {
    /// The term.
    pub term: u64,
    /// The end of the log.
    pub end: LogEnd,
}

impl Message {
    /// Whether a voter could have sent this. Check a message from the network before using it.
    pub fn is_well_formed(&self) -> bool {
        match self {
            Message::FromLeader(_, findings)
            | Message::FromInquiry(_, findings)
            | Message::Answer(_, findings) => findings.term < COUNTER_LIMIT,
            Message::Inquire { term, .. } => *term < COUNTER_LIMIT,
            Message::Canvass(bid) | Message::Agrees(bid, _) | Message::Rival(bid) => {
                bid.term < COUNTER_LIMIT
            }
            Message::Tail(tail) => tail.is_well_formed(),
            Message::Rest(rest) => rest.is_well_formed(),
            Message::Committed(end) => Tail::empty(*end).is_well_formed(),
            _ => true,
        }
    }
}

/// The replies of a voter that has read its log, and is not running yet. It cannot enter a term, so
/// it gives no [`Message::Answer`]. But nobody need go on without its entries.
pub fn hand_over(tail: &Tail, message: &Message) -> Vec<Message> {
    match *message {
        _ if Flaw::KeepCommitsQuiet.is_planted() => Vec::new(),
        Message::Inquire { held, .. } => {
            let committed = (tail.committed > held).then_some(Message::Committed(tail.committed));
            let has_more = tail.end() > held.max(tail.committed);
            committed.into_iter().chain(has_more.then_some(Message::Holds(tail.end()))).collect()
        }
        Message::Fetch(held) if tail.end() > held => vec![Message::Tail(tail.clone())],
        _ => Vec::new(),
    }
}

/// The present state of this voter's Raft, whether or not it is durable yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RaftState {
    /// Its Raft id.
    pub id: RaftId,
    /// Its term.
    pub term: u64,
    /// Whom it has voted for in that term.
    pub vote: Option<ServerId>,
    /// The end of its log.
    pub end: LogEnd,
    /// The last entry that it knows to be committed.
    pub committed: LogEnd,
    /// The leader that it has heard from within an election timeout, which may be itself.
    pub leader: Option<ServerId>,
}

/// What the caller must do, in the order given.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send a message, perhaps to this voter itself.
    Send(ServerId, Message),
    /// Send a message once Raft's present term and vote are durable.
    SendWhenDurable(ServerId, Message),
    /// Send [`Message::Tail`] with the tail of Raft's own log.
    SendOwnTail(ServerId),
    /// Make Raft a follower with no leader, in this term and with this vote.
    EnterTerm(u64, Option<ServerId>),
    /// Have a majority confirm that this voter still leads, and then call
    /// [`Recovery::lead_confirmed`].
    ConfirmLead(ServerId, Run),
    /// From now on, [warn](super::attendance) those whom this quorum leaves out in this term.
    Warn(u64, Quorum),
}

/// One run of one voter: its own recovery, and its part in that of the others.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovery {
    span: Span,
    me: ServerId,
    run: Run,
    /// How long an inquiry waits for a voter that cannot be heard.
    deadline: Duration,
    /// Whether no deadline can end this voter's own recovery.
    needs_everyone: bool,
    /// Whether it takes an answer from one more voter than a majority.
    needs_spare: bool,
    origin: Origin,
    /// What this voter has been told since its restart. It is `None` once that is enough to take
    /// part in Raft.
    told: Option<Told>,
    /// The fullest tail that it has fetched, while its own log is less complete than that.
    tail: Option<Tail>,
    /// The peers that have said that they have a fuller log, in the order in which they will be
    /// asked.
    offers: VecDeque<Offer>,
    /// For the latest run of each voter, the term that this voter entered when it was first asked
    /// about that run. Being asked again does not raise the term, or an inquirer that hears no
    /// answers would disrupt every election.
    fences: BTreeMap<ServerId, (Run, u64)>,
    /// An inquiry for the latest run of each voter that has asked for help. It is kept until that
    /// voter has recovered and there is a leader.
    inquiries: BTreeMap<ServerId, Inquiry>,
    /// A term in which this voter has voted, and how long ago an inquiry first asked it to leave
    /// that term.
    deferred: Option<(u64, Duration)>,
    canvass: Option<Canvass>,
}

/// The findings that a restarted voter has received.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Told {
    cause: Cause,
    by_leader: Option<(ServerId, Findings)>,
    by_inquiries: BTreeMap<ServerId, Findings>,
}

/// A peer's statement that it has a more complete log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Offer {
    peer: ServerId,
    end: LogEnd,
    /// How much longer to wait for its tail, before asking again.
    wait: Duration,
}

impl Recovery {
    /// The state of a voter that has just loaded its disk.
    pub fn new(span: Span, me: ServerId, run: Run, deadline: Duration) -> Recovery {
        Recovery {
            span,
            me,
            run,
            deadline,
            needs_everyone: false,
            needs_spare: false,
            origin: Origin::Plain,
            told: (!Flaw::SkipRecovery.is_planted()).then(Told::default),
            tail: None,
            offers: VecDeque::new(),
            fences: BTreeMap::new(),
            inquiries: BTreeMap::new(),
            deferred: None,
            canvass: None,
        }
    }

    /// Begins again under a new run, because this voter may have gone back in time without a
    /// restart. Raft must become a follower with no leader.
    pub fn doubt(&mut self, run: Run) {
        let mut afresh = Recovery::new(self.span, self.me, run, self.deadline);
        let cause = self.told.as_ref().map_or(Cause::Doubt, |told| told.cause);
        afresh.told.iter_mut().for_each(|told| told.cause = cause);
        *self = Recovery {
            needs_everyone: self.needs_everyone,
            needs_spare: self.needs_spare,
            origin: self.origin,
            ..afresh
        };
    }

    /// Says whether this voter recovers only through a leader, or once every voter has answered it.
    /// That is for a disk which is probably old, since silent voters may then be one failure too
    /// many.
    pub fn set_needs_everyone(&mut self, needs_everyone: bool) {
        self.needs_everyone = needs_everyone && !Flaw::TrustCopiedLog.is_planted();
    }

    /// Says whether this voter recovers only through a leader, or once F+2 voters have answered it.
    /// That is for a disk which nothing vouches for.
    pub fn set_needs_spare(&mut self, needs_spare: bool) {
        self.needs_spare = needs_spare;
    }

    /// Says where this voter's disk comes from.
    pub fn set_origin(&mut self, origin: Origin) {
        self.origin = origin;
    }

    /// Whether no answers can make up for the lack of a leader.
    fn needs_leader(&self, raft: RaftState) -> bool {
        match self.origin {
            Origin::Plain => false,
            Origin::Formatted => {
                raft.end.index == 0 && self.tail(raft).is_some_and(|it| it.committed.index > 0)
            }
            Origin::Resigned => true,
            Origin::Outdated => !Flaw::TrustOutdatedLog.is_planted(),
        }
    }

    /// Whether this voter lacks answers that no deadline makes up for.
    fn lacks_answers(&self, raft: RaftState) -> bool {
        let silent = || self.unanswered(raft).len();
        self.needs_everyone && silent() > 0
            || self.needs_spare && silent() >= usize::from(self.span.shape.faults()).max(1)
    }

    /// The run under which this voter recovers and votes.
    pub fn run(&self) -> Run {
        self.run
    }

    /// Whether this voter may take part in Raft. Until then Raft must be given no message, and must
    /// not stand for election.
    pub fn is_recovered(&self) -> bool {
        self.told.is_none()
    }

    /// What this voter's pings should say.
    pub fn stage(&self, raft: RaftState) -> Stage {
        match raft.leader {
            _ if !self.is_recovered() => Stage::Restarted,
            None => Stage::Electing,
            Some(_) => Stage::Running,
        }
    }

    /// A tail that goes further than Raft's log. This voter must not stand for election while there
    /// is one. If it has no leader, it should append the tail to its log if that is possible.
    pub fn tail(&self, raft: RaftState) -> Option<&Tail> {
        self.tail.as_ref().filter(|tail| tail.end() > raft.end)
    }

    /// Whether this voter must stay out of Raft for now, so that an inquiry that has been
    /// interrupted can finish. Raft must then be given no message, and must not stand for election.
    pub fn abstains(&self) -> bool {
        self.inquiries.values().any(Inquiry::has_priority)
    }

    /// Whether Raft may be given messages at present.
    pub fn takes_part(&self) -> bool {
        self.is_recovered() && !self.abstains()
    }

    /// Whether this voter may stand for election. One that holds a fuller tail than its own log may
    /// not, since it would have to refuse its own request for a vote.
    pub fn may_stand(&self, raft: RaftState) -> bool {
        self.takes_part() && self.tail(raft).is_none()
    }

    /// Whether this voter should put off standing, because a candidate has a majority of votes that
    /// are still being checked.
    pub fn awaits_election(&self, raft: RaftState) -> bool {
        self.canvass.as_ref().is_some_and(|canvass| canvass.deserves_respite(raft.term, raft.end))
            && raft.leader.is_none()
    }

    /// The bid for which this voter is asking the others if its vote may stand.
    pub fn canvassing(&self) -> Option<Bid> {
        self.canvass.as_ref().filter(|canvass| canvass.is_open()).map(|canvass| canvass.bid)
    }

    /// Whether the present term is known to do without this voter.
    pub fn is_left_out(&self, term: u64) -> bool {
        let bid = self.canvass.as_ref().map(|canvass| canvass.bid);
        bid.is_some_and(|bid| bid.term == term && bid.quorum.leaves_out(self.me))
    }

    /// Whether this voter belongs to a quorum that is being named.
    pub fn is_being_named(&self, raft: RaftState) -> bool {
        let is_member = |canvass: &Canvass| canvass.bid.quorum.names(self.me);
        self.awaits_election(raft) && self.canvass.as_ref().is_some_and(is_member)
    }

    /// Whether to ignore a request for a vote, because this voter belongs to a quorum that is being
    /// named. That may take until the deadline, and faulty candidates could interrupt it every time.
    /// Its own candidate may stand again with a fuller log.
    pub fn is_pledged(&self, raft: RaftState, candidate: ServerId, end: LogEnd) -> bool {
        let is_retry = |Canvass { bid, .. }: &Canvass| candidate == bid.candidate && end > bid.end;
        self.is_being_named(raft) && !self.canvass.as_ref().is_some_and(is_retry)
    }

    /// Checks a request for a vote from a candidate whose log ends at `end`. If this voter holds a
    /// tail that goes further, it returns the reply to send, and the request must not reach Raft.
    pub fn objection(&self, raft: RaftState, end: LogEnd) -> Option<Message> {
        let held = self.tail(raft)?.end();
        (held > end).then_some(Message::Holds(held))
    }

    /// Takes a message from a voter, which may be this one.
    pub fn receive(&mut self, raft: RaftState, from: ServerId, message: Message) -> Vec<Action> {
        let mut actions = Vec::new();
        match message {
            Message::Recover(run, cause) => actions.extend(self.help(raft, from, run, cause)),
            Message::FromLeader(run, findings) if run == self.run => {
                // A busy leader's log keeps growing, so only its first findings in each term are
                // kept. Otherwise this voter might never catch up to them.
                if let Some(told) = &mut self.told
                    && told.by_leader.is_none_or(|(_, earlier)| earlier.term < findings.term)
                {
                    told.by_leader = Some((from, findings));
                }
                self.note_offer(raft, from, findings.end, &mut actions);
            }
            Message::FromInquiry(run, findings) if run == self.run => {
                // The tail of earlier findings may have been lost in a crash of their sender.
                if let Some(told) = &mut self.told {
                    told.by_inquiries.insert(from, findings);
                }
                self.note_offer(raft, from, findings.end, &mut actions);
            }
            Message::FromLeader(..) | Message::FromInquiry(..) => {}
            Message::Inquire { runs, term, held } => {
                let is_news = raft.committed > held && !Flaw::KeepCommitsQuiet.is_planted();
                actions.extend(
                    is_news.then_some(Action::Send(from, Message::Committed(raft.committed))),
                );
                actions.extend(self.answer(raft, from, runs, term));
                return actions;
            }
            Message::Answer(runs, Findings { term, end }) => {
                for (asker, run) in runs {
                    let asked = self.inquiries.get_mut(&asker).filter(|inquiry| inquiry.run == run);
                    asked.into_iter().for_each(|inquiry| inquiry.record(from, term, end));
                }
                self.note_offer(raft, from, end, &mut actions);
            }
            Message::Holds(end) => self.note_offer(raft, from, end, &mut actions),
            Message::Fetch(end) if self.held(raft) > end => actions.push(match self.tail(raft) {
                Some(tail) => Action::Send(from, Message::Tail(tail.clone())),
                None => Action::SendOwnTail(from),
            }),
            Message::Tail(tail) => {
                self.offers.retain(|offer| offer.peer != from);
                if tail.end() > self.held(raft) {
                    self.tail = Some(tail);
                }
            }
            Message::Committed(end) if end > self.held(raft) => self.tail = Some(Tail::empty(end)),
            Message::CheckVote(check) if (check.voter_run, check.term) == (self.run, raft.term) => {
                let VoteCheck { term, end, quorum, .. } = check;
                let bid = Bid { term, candidate: from, end, quorum };
                let canvass = self.note_bid(raft, bid, &mut actions);
                let asked = if canvass.bid == bid { canvass.begin(check) } else { Vec::new() };
                actions.extend(asked.into_iter().map(|to| Action::Send(to, Message::Canvass(bid))));
            }
            Message::Canvass(bid) => return self.answer_canvass(raft, from, bid),
            Message::Agrees(bid, witness) => {
                self.note_bid(raft, bid, &mut actions).record(from, bid, witness.is_some())
            }
            Message::Rival(bid) => {
                self.note_bid(raft, bid, &mut actions);
                actions.extend((bid.term > raft.term).then_some(Action::EnterTerm(bid.term, None)));
                return actions;
            }
            Message::Fetch(_)
            | Message::Rest(_)
            | Message::Outline(_)
            | Message::FetchPieces(..)
            | Message::Pieces(..)
            | Message::Committed(_)
            | Message::CheckVote(_)
            | Message::VoteStands(_) => {}
        }
        actions.extend(self.conclude_canvass(raft));
        self.report_findings(raft, |_, _| false, &mut actions);
        actions.extend(self.recover(raft));
        actions
    }

    /// What to send to a restarted voter, now that [`Action::ConfirmLead`] has been carried out.
    pub fn lead_confirmed(&self, raft: RaftState, run: Run) -> Option<Message> {
        let findings = Findings { term: raft.term, end: raft.end };
        (raft.leader == Some(self.me)).then_some(Message::FromLeader(run, findings))
    }

    /// Notes that `elapsed` has passed, and repeats whatever has not been answered. `stage_of`
    /// gives the stage of each voter that can be heard, this one included.
    pub fn tick(
        &mut self,
        raft: RaftState,
        elapsed: Duration,
        stage_of: impl Fn(ServerId) -> Option<Stage>,
        silence_of: impl Fn(ServerId) -> Silence,
    ) -> Vec<Action> {
        let mut actions = Vec::new();
        let held = self.held(raft);
        self.tail.take_if(|tail| tail.end() <= raft.end);
        self.offers.retain(|offer| offer.end > held);
        self.offers.iter_mut().for_each(|offer| offer.wait = offer.wait.saturating_sub(elapsed));
        let deferred = self.deferred.filter(|&(term, _)| term == raft.term);
        // A canvass may take longer than the whole deferral, and has a limit of its own.
        let spent = if self.awaits_election(raft) { Duration::ZERO } else { elapsed };
        self.deferred = deferred.map(|(term, time)| (term, self.deferral().min(time + spent)));
        let is_waiting = |asker| stage_of(asker) == Some(Stage::Restarted);
        // The restarted voter needs the findings of others too.
        let slack = self.deferral();
        for (&asker, inquiry) in self.inquiries.iter_mut().filter(|(_, it)| it.has_priority()) {
            if !is_waiting(asker) || inquiry.has_outlasted_others(slack) {
                inquiry.end_priority();
            }
        }
        if raft.leader.is_some() {
            self.inquiries.retain(|&asker, _| is_waiting(asker));
            self.inquiries.values_mut().for_each(|inquiry| inquiry.wait_afresh(elapsed));
            self.offers.clear();
            return actions;
        }
        if let Some(told) = &self.told {
            let recover = |voter| Action::Send(voter, Message::Recover(self.run, told.cause));
            actions.extend(self.voters().map(recover));
        }
        actions.extend(self.fetch(raft));
        self.inquire(raft, elapsed, stage_of, silence_of, &mut actions);
        actions
    }

    /// Notes that `elapsed` has passed for the canvass.
    pub fn tick_canvass(
        &mut self,
        raft: RaftState,
        elapsed: Duration,
        silence_of: impl Fn(ServerId) -> Silence,
    ) -> Vec<Action> {
        self.canvass.iter_mut().for_each(|it| it.tick(elapsed, self.deadline, &silence_of));
        let (held, faults) = (self.held(raft), self.span.shape.faults().into());
        if self.offers.iter().all(|offer| offer.end <= held) {
            self.canvass.iter_mut().for_each(|it| it.spare_the_last(faults, &silence_of));
        }
        Vec::from_iter(self.conclude_canvass(raft))
    }

    /// Repeats the questions of the canvass.
    pub fn repeat_canvass(&self) -> Vec<Action> {
        let Some(canvass) = &self.canvass else { return Vec::new() };
        let asked = self.voters().filter(|&voter| voter != self.me && canvass.must_ask(voter));
        asked.map(|voter| Action::Send(voter, Message::Canvass(canvass.bid))).collect()
    }

    /// The voters that this one is waiting for, before it or another can take part in an election.
    pub fn awaited(&self, raft: RaftState) -> Vec<ServerId> {
        if !self.is_recovered() && (self.needs_everyone || self.lacks_answers(raft)) {
            return self.unanswered(raft);
        }
        let inquiries = self.inquiries.values().filter(|inquiry| !inquiry.has_findings);
        // The oldest is the first to end, and may well be enough for an election.
        let oldest = inquiries.max_by_key(|inquiry| inquiry.waited());
        match (oldest, &self.told) {
            (Some(inquiry), _) => inquiry.awaited(self.span, self.held(raft)).collect(),
            (None, Some(told)) => {
                self.voters().filter(|voter| !told.by_inquiries.contains_key(voter)).collect()
            }
            (None, None) => Vec::new(),
        }
    }

    /// The voters that have not answered this one's inquiry into its own restart, or have not handed
    /// over their tails.
    fn unanswered(&self, raft: RaftState) -> Vec<ServerId> {
        match self.own_inquiry() {
            Some(inquiry) => inquiry.awaited(self.span, self.held(raft)).collect(),
            None => self.voters().collect(),
        }
    }

    /// The voters that this one's own inquiry has given up on, without any answer.
    pub fn overruled(&self) -> Vec<ServerId> {
        let ended = self.own_inquiry().filter(|inquiry| inquiry.has_findings);
        self.voters().filter(|&voter| ended.is_some_and(|it| !it.has_heard(voter))).collect()
    }

    fn own_inquiry(&self) -> Option<&Inquiry> {
        self.inquiries.get(&self.me).filter(|inquiry| inquiry.run == self.run)
    }

    fn voters(&self) -> impl Iterator<Item = ServerId> + use<> {
        self.span.servers()
    }

    /// The end of the fullest log that this voter has, or has the tail of.
    pub fn held(&self, raft: RaftState) -> LogEnd {
        self.tail(raft).map_or(raft.end, Tail::end)
    }

    /// Ends this voter's own recovery, if it has been told enough and has fetched the tail for it.
    fn recover(&mut self, raft: RaftState) -> Option<Action> {
        let held = self.held(raft);
        let told = self.told.as_ref()?;
        let is_held =
            |findings: &Findings| findings.end <= held || Flaw::IgnoreFullerLog.is_planted();
        let usable = || told.by_inquiries.values().filter(|findings| is_held(findings));
        let is_alone = Flaw::InquireAlone.is_planted() && told.by_inquiries.contains_key(&self.me);
        let (term, vote) = match told.by_leader {
            // It may have voted in the leader's term, so it must not vote for another in that term.
            Some((leader, findings)) if is_held(&findings) => (findings.term, Some(leader)),
            _ if self.lacks_answers(raft) || self.needs_leader(raft) => return None,
            _ if usable().count() >= self.span.shape.threshold() || is_alone => {
                (usable().map(|findings| findings.term).max()?, None)
            }
            _ => return None,
        };
        self.told = None;
        let is_news =
            term > raft.term || term == raft.term && raft.vote.is_none() && vote.is_some();
        is_news.then_some(Action::EnterTerm(term, vote))
    }

    /// Handles a restarted voter's request for help.
    fn help(&mut self, raft: RaftState, asker: ServerId, run: Run, cause: Cause) -> Option<Action> {
        if let Some(leader) = raft.leader {
            return (leader == self.me).then_some(Action::ConfirmLead(asker, run));
        }
        let end = self.held(raft);
        let new = || Inquiry::new(run, self.deadline, cause == Cause::Restart);
        let inquiry = self.inquiries.entry(asker).or_insert_with(new);
        if inquiry.run != run {
            *inquiry = new();
        }
        let findings = Findings { term: inquiry.term(), end };
        inquiry.has_findings.then_some(Action::Send(asker, Message::FromInquiry(run, findings)))
    }

    /// Takes part in another voter's inquiry, or in this one's own.
    fn answer(
        &mut self,
        raft: RaftState,
        to: ServerId,
        runs: Vec<(ServerId, Run)>,
        mut term: u64,
    ) -> Vec<Action> {
        let unused = raft.term + u64::from(raft.vote.is_some());
        for &(asker, run) in &runs {
            let fence = self.fences.entry(asker).or_insert((run, unused));
            if fence.0 != run {
                *fence = (run, unused);
            }
            term = term.max(fence.1);
        }
        // Leaving a term disrupts its election or deposes its leader. That is delayed briefly, or
        // voters in a crash loop could disrupt every election. If the election succeeds, the
        // inquiry ends.
        if term > raft.term && raft.vote.is_some() && self.is_recovered() {
            self.deferred.take_if(|&mut (term, _)| term != raft.term);
            let (_, deferred_for) = *self.deferred.get_or_insert((raft.term, Duration::ZERO));
            if deferred_for < self.deferral() {
                return Vec::new();
            }
        }
        let enter = (term > raft.term && !Flaw::InquireWithoutFence.is_planted())
            .then_some(Action::EnterTerm(term, None));
        let answer = Message::Answer(runs, Findings { term, end: self.held(raft) });
        enter.into_iter().chain([Action::SendWhenDurable(to, answer)]).collect()
    }

    /// Notes that a majority has voted for a candidate, and returns the canvass of the latest term.
    fn note_bid(&mut self, raft: RaftState, bid: Bid, actions: &mut Vec<Action>) -> &mut Canvass {
        let (me, voters) = (self.me, self.voters());
        self.canvass.take_if(|canvass| bid.supersedes(canvass.bid));
        if self.canvass.is_none() && bid.quorum != Quorum::Wide {
            actions.push(Action::Warn(bid.term, bid.quorum));
        }
        let peers = voters.filter(|&voter| voter != me);
        let canvass = self.canvass.get_or_insert_with(|| Canvass::new(bid, raft.end, peers));
        canvass.compare(bid);
        canvass
    }

    /// Takes part in another voter's canvass.
    fn answer_canvass(&mut self, raft: RaftState, to: ServerId, asked: Bid) -> Vec<Action> {
        let mut actions = Vec::new();
        let held = self.held(raft);
        let witness = self.is_recovered().then_some(raft.id);
        let is_member = asked.quorum.names(self.me);
        let canvass = self.note_bid(raft, asked, &mut actions);
        let bid = canvass.bid;
        if bid == asked && is_member {
            canvass.prolong();
        }
        actions.extend((bid.term > raft.term).then_some(Action::EnterTerm(bid.term, None)));
        let answer = match bid.goes_with(asked) {
            true if held > bid.end => Message::Holds(held),
            true => Message::Agrees(asked, witness),
            false => Message::Rival(bid),
        };
        let committed = (raft.committed > asked.end).then_some(Message::Committed(raft.committed));
        actions.extend(committed.into_iter().chain([answer]).map(|it| Action::Send(to, it)));
        actions
    }

    /// Tells the candidate that this voter's vote stands, or that its log is too short, once that is
    /// known.
    fn conclude_canvass(&mut self, raft: RaftState) -> Option<Action> {
        let held = self.held(raft);
        let canvass = self.canvass.as_mut().filter(|canvass| canvass.is_open())?;
        let Bid { term, candidate, end, .. } = canvass.bid;
        let has_voted = (raft.term, raft.vote) == (term, Some(candidate));
        let stands = canvass.conclude(has_voted && held <= end).map(Message::VoteStands);
        let answer = stands.or((held > end).then_some(Message::Holds(held)))?;
        Some(Action::Send(candidate, answer))
    }

    fn deferral(&self) -> Duration {
        self.deadline / DEFERRAL_DIVISOR
    }

    /// Reports the findings whose time is up, and asks for the answers that are missing.
    fn inquire(
        &mut self,
        raft: RaftState,
        elapsed: Duration,
        stage_of: impl Fn(ServerId) -> Option<Stage>,
        silence_of: impl Fn(ServerId) -> Silence,
        actions: &mut Vec<Action>,
    ) {
        // An inquiry deposes any leader, so it runs only while a majority has none. Its time counts
        // only then, or a voter that started before the rest would give up on all of them. The time
        // restarts from zero, or a voter that is cut off could add up the brief gaps of many
        // failovers.
        let has_no_leader =
            |&voter: &ServerId| matches!(stage_of(voter), Some(Stage::Restarted | Stage::Electing));
        if self.voters().filter(has_no_leader).count() < self.span.shape.threshold() {
            return self.inquiries.values_mut().for_each(|inquiry| inquiry.wait_afresh(elapsed));
        }
        let abstains = self.abstains();
        self.inquiries.values_mut().for_each(|inquiry| inquiry.tick(elapsed, abstains));
        let is_late = |voter, inquiry: &Inquiry| {
            inquiry.is_late(stage_of(voter).is_some(), silence_of(voter))
        };
        self.report_findings(raft, is_late, actions);
        let held = self.held(raft);
        for voter in self.voters() {
            let open = self.inquiries.iter().filter(|(_, inquiry)| inquiry.must_ask(voter, held));
            let (runs, terms): (Vec<_>, Vec<_>) =
                open.map(|(&asker, inquiry)| ((asker, inquiry.run), inquiry.term())).unzip();
            let inquire = terms.into_iter().max().map(|term| Message::Inquire { runs, term, held });
            actions.extend(inquire.map(|inquire| Action::Send(voter, inquire)));
            if voter != self.me && self.inquiries.values().any(|it| it.is_behind(voter, held)) {
                actions.push(Action::Send(voter, Message::Holds(held)));
            }
        }
    }

    /// Reports the findings of each inquiry that waits for nobody, or only for voters that are
    /// late.
    fn report_findings(
        &mut self,
        raft: RaftState,
        is_late: impl Fn(ServerId, &Inquiry) -> bool,
        actions: &mut Vec<Action>,
    ) {
        let end = self.held(raft);
        for (&asker, inquiry) in self.inquiries.iter_mut().filter(|(_, it)| !it.has_findings) {
            if inquiry.awaited(self.span, end).all(|voter| is_late(voter, inquiry)) {
                inquiry.has_findings = true;
                let findings = Findings { term: inquiry.term(), end };
                actions.push(Action::Send(asker, Message::FromInquiry(inquiry.run, findings)));
            }
        }
    }

    /// Notes where a peer's log ends, and fetches its tail if that is of use and no other is on its
    /// way.
    fn note_offer(
        &mut self,
        raft: RaftState,
        peer: ServerId,
        end: LogEnd,
        actions: &mut Vec<Action>,
    ) {
        if end <= self.held(raft) || raft.leader.is_some() || Flaw::IgnoreFullerLog.is_planted() {
            return;
        }
        match self.offers.iter_mut().find(|offer| offer.peer == peer) {
            Some(offer) => offer.end = end,
            None => self.offers.push_back(Offer { peer, end, wait: Duration::ZERO }),
        }
        if self.offers.len() == 1 {
            actions.extend(self.fetch(raft));
        }
    }

    /// Asks the next peer in turn for its tail. One is asked in each tick, so that a slow peer
    /// delays the others by a tick, and 24 copies of one tail are not sent at once.
    fn fetch(&mut self, raft: RaftState) -> Option<Action> {
        let next = self.offers.iter().position(|offer| offer.wait.is_zero())?;
        let offer = Offer { wait: FETCH_INTERVAL, ..self.offers.remove(next)? };
        let fetch = Action::Send(offer.peer, Message::Fetch(self.held(raft)));
        self.offers.push_back(offer);
        Some(fetch)
    }
}
