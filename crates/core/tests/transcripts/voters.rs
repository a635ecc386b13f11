//! Scripts about three voters, each with a real [`Recovery`] and just enough of Raft to drive it.
//!
//! A log is written as the terms of its entries, of which only the first is known to be committed.
//! The end of a log is written `index@term`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::error::Error;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::numbering::Span;
use shardwright_core::recovery::Run;
use shardwright_core::recovery::attendance::Silence;
use shardwright_core::recovery::restart::{Action, Findings, Message, RaftState, Recovery};
use shardwright_core::recovery::tail::{Entry, LogEnd, Tail};
use shardwright_erasure::Shape;

const DEADLINE: Duration = Duration::from_secs(5);
const TICK: Duration = Duration::from_millis(100);
const FIRST_ENTRY: LogEnd = LogEnd { term: 1, index: 1 };

#[derive(goldenscript::Command)]
pub enum Command {
    /// A voter starts from a disk with this term, vote and log.
    Start {
        voter: u16,
        #[arg(key)]
        term: u64,
        #[arg(key)]
        vote: Option<u16>,
        #[arg(key)]
        log: String,
    },
    /// This voter wins the next term, with every running voter's vote, and gives them all an entry.
    Elect(u16),
    /// The link between two voters breaks.
    Cut(u16, u16),
    /// A voter's tail no longer reaches anyone.
    Withhold(u16),
    /// So many milliseconds pass. With `messages=true` all that is said meanwhile is shown.
    Wait {
        ms: u64,
        #[arg(key, optional)]
        messages: bool,
    },
    /// Shows each voter's state.
    Show,
}

struct Voter {
    me: u16,
    recovery: Recovery,
    term: u64,
    vote: Option<ServerId>,
    log: Vec<u64>,
    leader: Option<ServerId>,
}

impl Voter {
    fn tail(&self) -> Tail {
        let entry = |&term| Entry { term, kind: 0, data: Bytes::new() };
        Tail { committed: FIRST_ENTRY, entries: self.log[1..].iter().map(entry).collect() }
    }

    fn raft(&self) -> RaftState {
        RaftState {
            id: crate::raft::id(self.me),
            term: self.term,
            vote: self.vote,
            end: self.tail().end(),
            committed: FIRST_ENTRY,
            leader: self.leader,
        }
    }

    fn append_fetched_tail(&mut self) {
        if let Some(tail) = self.recovery.tail(self.raft()) {
            let (_, entries) = tail.continuation(FIRST_ENTRY, |_| false).expect("it fits");
            self.log.splice(1.., entries.iter().map(|entry| entry.term));
        }
    }

    fn describe(&self) -> String {
        let vote = self.vote.map_or("nobody".into(), |vote| vote.to_string());
        let stage = self.recovery.stage(self.raft());
        let log = self.log.iter().join("");
        let awaited = self.recovery.awaited(self.raft());
        let wait =
            (!awaited.is_empty()).then(|| format!(", waits for {}", awaited.iter().join(" ")));
        format!(
            "{stage:?}, term {}, vote for {vote}, log {log}{}",
            self.term,
            wait.unwrap_or_default()
        )
    }
}

#[derive(Default)]
pub struct Voters {
    running: BTreeMap<ServerId, Voter>,
    runs: u64,
    cut: BTreeSet<(ServerId, ServerId)>,
    withholding: BTreeSet<ServerId>,
    in_flight: VecDeque<(ServerId, ServerId, Message)>,
}

impl Voters {
    fn wait(&mut self, ms: u64, shows_messages: bool) -> Vec<String> {
        let mut lines = Vec::new();
        for tick in 1..=ms as u32 / TICK.as_millis() as u32 {
            for id in self.running.keys().copied().collect_vec() {
                let heard =
                    self.running.iter().filter(|&(&peer, _)| !self.cut.contains(&(peer, id)));
                let stages: BTreeMap<_, _> =
                    heard.map(|(&peer, it)| (peer, it.recovery.stage(it.raft()))).collect();
                let voter = self.running.get_mut(&id).expect("it runs");
                let actions = voter.recovery.tick(
                    voter.raft(),
                    TICK,
                    |it| stages.get(&it).copied(),
                    |_| Silence::Suspect,
                );
                self.carry_out(id, actions);
            }
            while let Some((from, to, message)) = self.in_flight.pop_front() {
                let is_withheld =
                    matches!(message, Message::Tail(_)) && self.withholding.contains(&from);
                let is_lost = is_withheld || self.cut.contains(&(from, to));
                let Some(voter) = self.running.get_mut(&to).filter(|_| !is_lost) else { continue };
                if shows_messages && from != to {
                    lines.push(format!("{from} → {to}: {}", describe(&message)));
                }
                let was_recovered = voter.recovery.is_recovered();
                let actions = voter.recovery.receive(voter.raft(), from, message);
                voter.append_fetched_tail();
                if voter.recovery.is_recovered() && !was_recovered {
                    lines.push(format!("after {:?}, {to} takes part in Raft", TICK * tick));
                }
                self.carry_out(to, actions);
            }
        }
        lines
    }

    fn carry_out(&mut self, id: ServerId, actions: Vec<Action>) {
        let voter = self.running.get_mut(&id).expect("it runs");
        for action in actions {
            let (to, message) = match action {
                Action::Send(to, message) | Action::SendWhenDurable(to, message) => (to, message),
                Action::SendOwnTail(to) => (to, Message::Tail(voter.tail())),
                Action::ConfirmLead(to, run) => {
                    (to, voter.recovery.lead_confirmed(voter.raft(), run).expect("it leads"))
                }
                Action::Warn(..) => continue,
                Action::EnterTerm(term, vote) => {
                    (voter.term, voter.vote, voter.leader) = (term, vote, None);
                    continue;
                }
            };
            self.in_flight.push_back((id, to, message));
        }
    }
}

fn describe(message: &Message) -> String {
    let end = |end: LogEnd| format!("{}@{}", end.index, end.term);
    let told = |&Findings { term, end: last }| format!("term {term}, log up to {}", end(last));
    match message {
        Message::Recover(..) => "Recover".into(),
        Message::FromLeader(_, findings) => format!("FromLeader: {}", told(findings)),
        Message::FromInquiry(_, findings) => format!("FromInquiry: {}", told(findings)),
        Message::Inquire { term, .. } => format!("Inquire: at least term {term}"),
        Message::Answer(_, findings) => format!("Answer: {}", told(findings)),
        Message::Holds(held) => format!("Holds: up to {}", end(*held)),
        Message::Fetch(held) => format!("Fetch: beyond {}", end(*held)),
        Message::Tail(tail) => format!("Tail: up to {}", end(tail.end())),
        other => format!("{other:?}"),
    }
}

impl goldenscript::Runner for Voters {
    type Command = Command;

    fn run(
        &mut self,
        command: &Command,
        _: &goldenscript::Context,
    ) -> Result<String, Box<dyn Error>> {
        let mut lines = Vec::new();
        match *command {
            Command::Start { voter, term, vote, ref log } => {
                self.runs += 1;
                let id = ServerId(voter);
                let vote = vote.map(ServerId);
                let recovery =
                    Recovery::new(Span::first(Shape::new(3)?), id, Run(self.runs), DEADLINE);
                let log = log.bytes().map(|digit| u64::from(digit - b'0')).collect();
                self.running
                    .insert(id, Voter { me: voter, recovery, term, vote, log, leader: None });
            }
            Command::Elect(leader) => {
                let (leader, winner) = (Some(ServerId(leader)), &self.running[&ServerId(leader)]);
                let term = winner.term + 1;
                let log = [&winner.log[..], &[winner.term + 1]].concat();
                for voter in self.running.values_mut() {
                    (voter.term, voter.vote, voter.leader) = (term, leader, leader);
                    voter.log = log.clone();
                }
            }
            Command::Cut(a, b) => {
                self.cut.extend([(ServerId(a), ServerId(b)), (ServerId(b), ServerId(a))])
            }
            Command::Withhold(voter) => _ = self.withholding.insert(ServerId(voter)),
            Command::Wait { ms, messages } => lines = self.wait(ms, messages),
            Command::Show => {
                lines.extend(self.running.iter().map(|(id, it)| format!("{id}: {}", it.describe())))
            }
        }
        Ok(lines.join("\n"))
    }
}
