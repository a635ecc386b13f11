//! Scripts about the order of five voters, across a change of leader.
//!
//! Each voter has a real [`Confirmation`] and a real [`Machine`], and a real [`Tally`] decides each
//! election. The script says which messages arrive, and this file has just enough of Raft to copy a
//! log. Values are empty, so no shares are involved.
//!
//! Every read that is answered must see each write that was acknowledged before it began.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Duration;

use itertools::Itertools;
use shardwright_api::{Name, Position};
use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::quorum::Quorum;
use shardwright_core::model::record::{Record, Write};
use shardwright_core::model::session::Outcome;
use shardwright_core::recovery::Run;
use shardwright_core::recovery::election::Tally;
use shardwright_core::state::machine::{Machine, Payload};
use shardwright_core::state::read::State;
use shardwright_core::voting::confirmation::Confirmation;
use shardwright_core::voting::raft::RaftView;
use shardwright_erasure::Shape;

use crate::raft::{PlainRaft, id};
use crate::records;

const VOTERS: u16 = 5;
/// The one key that is written and read.
const KEY: &str = "playlist";

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[derive(goldenscript::Command)]
pub enum Command {
    /// A candidate enters the next term, and asks these voters, written as digits, for their votes.
    Elect {
        candidate: u16,
        #[arg(key)]
        asks: String,
    },
    /// A gateway sends a leader the batch with this number, which puts the key.
    Put {
        batch: u64,
        #[arg(key)]
        at: u16,
    },
    /// A client's read of the key reaches a voter that believes that it leads.
    Read {
        #[arg(key)]
        at: u16,
    },
    /// A leader's log and its latest round reach these voters, and their answers reach it.
    Send {
        leader: u16,
        #[arg(key)]
        to: String,
    },
    /// Shows each voter's state.
    Show,
}

/// A read, with the last position that had been acknowledged when it began.
struct Read {
    must_see: Position,
}

struct Voter {
    raft: PlainRaft,
    /// The record in each entry of its log.
    records: Vec<Record>,
    confirmation: Confirmation<Read>,
    machine: Machine,
    state: State,
}

impl Voter {
    /// A follower in term 1, which has committed the preamble.
    fn new(me: u16) -> Voter {
        let shape = Shape::new(VOTERS.into()).unwrap();
        let mut machine = records::machine(shape);
        let mut voter = Voter {
            raft: PlainRaft { term: 1, ..PlainRaft::new(me, VOTERS) },
            records: Vec::new(),
            confirmation: Confirmation::new(shape),
            state: machine.publish().0,
            machine,
        };
        records::preamble().into_iter().for_each(|record| voter.append(record));
        voter.commit(2);
        voter
    }

    fn append(&mut self, record: Record) {
        self.raft.log.push(self.raft.term);
        self.records.push(record);
    }

    fn commit(&mut self, last: u64) {
        for index in self.raft.committed + 1..=last {
            let record = self.records[index as usize - 1].clone();
            self.machine
                .apply(index, self.raft.entry(index).term, Payload::Record(record))
                .unwrap();
            self.raft.committed = index;
        }
        self.state = self.machine.publish().0;
    }

    /// The position of the put that its own index has for the key, or 0.
    fn position(&self) -> Position {
        let value = self.state.value(&Name::Key(records::key(KEY))).unwrap();
        value.map_or(Position(0), |value| value.info.position)
    }
}

pub struct Cluster {
    voters: Vec<Voter>,
    /// The position that each batch has been acknowledged with.
    acknowledged: BTreeMap<u64, Position>,
    lines: Vec<String>,
}

impl Cluster {
    pub fn new() -> Cluster {
        let voters = (0..VOTERS).map(Voter::new).collect();
        Cluster { voters, acknowledged: BTreeMap::new(), lines: Vec::new() }
    }

    fn voter(&mut self, server: u16) -> &mut Voter {
        &mut self.voters[usize::from(server)]
    }

    /// Makes a voter a follower in a later term.
    fn enter_term(&mut self, server: u16, term: u64) {
        let voter = &mut self.voters[usize::from(server)];
        voter.raft.term = term;
        if std::mem::take(&mut voter.raft.is_leader) {
            self.lines.push(format!("{server} hears of term {term}, and steps down"));
        }
        for _ in voter.confirmation.abandon() {
            self.lines.push(format!("{server} refuses the read"));
        }
    }

    fn elect(&mut self, candidate: u16, asked: &[u16]) {
        let term = self.voters.iter().map(|voter| voter.raft.term).max().unwrap_or(0) + 1;
        self.enter_term(candidate, term);
        let raft = &self.voter(candidate).raft;
        let (end, membership) = (raft.recovery_state().end, raft.membership());
        let mut tally = Tally::new(id(candidate), Run(0), term, Quorum::Wide);
        for &voter in asked {
            self.enter_term(voter, term);
            if self.voter(voter).raft.recovery_state().end <= end {
                tally.grant(id(voter), Run(0));
            } else {
                self.lines.push(format!("{voter} has a fuller log, and refuses its vote"));
            }
        }
        // A bare majority is asked twice.
        for _ in 0..2 {
            tally.check(&membership, end).into_iter().for_each(|(_, check)| tally.confirm(check));
        }
        if !tally.is_won(&membership) {
            return self.lines.push(format!("{candidate} is not elected in term {term}"));
        }
        let leader = self.voter(candidate);
        leader.raft.is_leader = true;
        leader.raft.quorum = tally.quorum();
        leader.raft.replicas.iter_mut().for_each(|replica| replica.matched = 0);
        leader.append(Record::Lead(term));
        let index = leader.raft.last_index();
        self.lines.push(format!("{candidate} leads term {term}, which begins with entry {index}"));
        let named = (0..VOTERS).filter(|&voter| tally.quorum().names(ServerId(voter))).join(", ");
        self.lines.extend((!named.is_empty()).then(|| format!("its quorum is {named}")));
    }

    fn put(&mut self, batch: u64, server: u16) {
        let writes = vec![Write { action: records::put(KEY), slices: Vec::new() }];
        let leader = self.voter(server);
        leader.append(Record::Batch(records::batch(batch, 0, Vec::new(), writes)));
        let index = leader.raft.last_index();
        self.lines.push(format!("{server} appends batch {batch} as entry {index}"));
    }

    fn read(&mut self, server: u16) -> Result<()> {
        let must_see = self.acknowledged.values().copied().max().unwrap_or(Position(0));
        let queued = self.voter(server).confirmation.request(Read { must_see });
        queued.map_err(|_| "too many reads")?;
        if !self.begin_round(server) {
            self.lines.push(format!("{server} holds the read back"));
        }
        Ok(())
    }

    fn begin_round(&mut self, server: u16) -> bool {
        let Voter { raft, confirmation, .. } = self.voter(server);
        let has_begun = confirmation.begin(raft, Duration::ZERO, &[]).is_some();
        let (round, index) = (confirmation.latest().round, raft.committed);
        if has_begun {
            self.lines.push(format!("{server} begins round {round}, with read index {index}"));
        }
        has_begun
    }

    fn send(&mut self, server: u16, followers: &[u16]) -> Result<()> {
        for &to in followers {
            let [leader, follower] = self.voters.get_disjoint_mut([server, to].map(usize::from))?;
            let (term, later_term) = (leader.raft.term, follower.raft.term);
            if later_term > term {
                self.enter_term(server, later_term);
                return Ok(());
            }
            let round = leader.confirmation.latest();
            follower.confirmation.receive_round(&follower.raft, term, round);
            follower.raft.term = term;
            follower.raft.log.clone_from(&leader.raft.log);
            follower.records.clone_from(&leader.records);
            follower.commit(leader.raft.committed);

            follower.confirmation.acknowledge(follower.raft.recovery_state().end);
            let echo = follower.confirmation.echo(term);
            leader.confirmation.receive_echo(&leader.raft, id(to), term, echo).unwrap();
            leader.raft.replicas[usize::from(to)].matched = follower.raft.last_index();
        }
        self.commit(server);
        self.answer_reads(server);
        self.begin_round(server);
        Ok(())
    }

    /// Commits a leader's whole log if its quorum has it, and acknowledges the batches in it.
    fn commit(&mut self, server: u16) {
        let leader = &mut self.voters[usize::from(server)];
        let last = leader.raft.last_index();
        let has_all = |id| id == leader.raft.id || leader.raft.replica(id).unwrap().matched == last;
        if !leader.raft.quorum.is_met(&leader.raft.membership, has_all) {
            return;
        }
        for index in leader.raft.committed + 1..=last {
            leader.commit(index);
            let record = &leader.records[index as usize - 1];
            let mut line = format!("{server} commits entry {index}");
            if let Record::Batch(batch) = record
                && let Some(Effect::Decided(Outcome::Applied(results))) =
                    record.effect(&leader.state.meta)
                && let [Ok(position)] = *results
            {
                let sequence = batch.id.sequence;
                let first = *self.acknowledged.entry(sequence).or_insert(position);
                assert_eq!(position, first, "a batch takes effect once");
                line += &format!(": batch {sequence} has position {position}");
            }
            self.lines.push(line);
        }
    }

    fn answer_reads(&mut self, server: u16) {
        let leader = &mut self.voters[usize::from(server)];
        while let Some((_, reads)) = leader.confirmation.take_confirmed(&leader.raft) {
            for Read { must_see } in reads {
                let position = leader.position();
                assert!(position >= must_see, "no read is stale");
                self.lines.push(format!("{server} answers the read with position {position}"));
            }
        }
        if !leader.confirmation.is_confirmed(leader.confirmation.latest().round) {
            self.lines.push(format!("{server} lacks a quorum for its round"));
        }
    }

    fn show(&mut self) {
        for (server, voter) in self.voters.iter().enumerate() {
            let PlainRaft { term, is_leader, log, committed, .. } = &voter.raft;
            self.lines.push(format!(
                "{server}: {} term {term}, log {}, committed {committed}, key at position {}",
                if *is_leader { "leads" } else { "is in" },
                log.iter().join(""),
                voter.position(),
            ));
        }
    }
}

fn digits(text: &str) -> Vec<u16> {
    text.bytes().map(|digit| u16::from(digit - b'0')).collect()
}

impl goldenscript::Runner for Cluster {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &goldenscript::Context) -> Result<String> {
        match *command {
            Command::Elect { candidate, ref asks } => self.elect(candidate, &digits(asks)),
            Command::Put { batch, at } => self.put(batch, at),
            Command::Read { at } => self.read(at)?,
            Command::Send { leader, ref to } => self.send(leader, &digits(to))?,
            Command::Show => self.show(),
        }
        Ok(std::mem::take(&mut self.lines).join("\n"))
    }
}
