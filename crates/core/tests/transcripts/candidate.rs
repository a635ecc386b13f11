//! Scripts about server 0, which stands for election in a set of five.

use std::collections::BTreeMap;
use std::error::Error;

use itertools::Itertools;
use shardwright_core::model::ids::{Incarnation, ServerId};
use shardwright_core::model::membership::{RaftId, raft_id, server_of};
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::Run;
use shardwright_core::recovery::canvass::Bid;
use shardwright_core::recovery::election::{Tally, VoteCheck};
use shardwright_core::recovery::tail::LogEnd;
use shardwright_erasure::Shape;

#[derive(goldenscript::Command)]
pub enum Command {
    /// It votes for itself.
    Stand,
    /// A voter's vote arrives.
    Grant(u16),
    /// A voter agrees to its canvass.
    Agree(u16),
    /// The oldest check that was sent to a voter comes back.
    Confirm(u16),
}

#[derive(Default)]
pub struct Candidate {
    tally: Option<Tally>,
    checks: BTreeMap<RaftId, Vec<VoteCheck>>,
}

fn id(server: u16) -> RaftId {
    raft_id(ServerId(server), Incarnation::FIRST)
}

impl goldenscript::Runner for Candidate {
    type Command = Command;

    fn run(
        &mut self,
        command: &Command,
        _: &goldenscript::Context,
    ) -> Result<String, Box<dyn Error>> {
        let voters = ClusterMeta::genesis(Shape::new(5)?).membership;
        if let Command::Stand = command {
            *self = Candidate::default();
        }
        let tally = self.tally.get_or_insert_with(|| Tally::new(id(0), Run(0), 2, Quorum::Wide));
        match *command {
            Command::Stand => {}
            Command::Grant(voter) => tally.grant(id(voter), Run(voter.into())),
            Command::Agree(voter) => {
                let end = LogEnd::default();
                let bid = Bid { term: 2, candidate: ServerId(0), end, quorum: Quorum::Wide };
                tally.witness(id(voter), bid, end)
            }
            Command::Confirm(voter) => {
                tally.confirm(self.checks.get_mut(&id(voter)).ok_or("no check")?.remove(0))
            }
        }
        let checks = tally.check(&voters, LogEnd::default());
        let asked = checks.iter().map(|&(voter, _)| server_of(voter)).join(", ");
        for (voter, check) in checks {
            self.checks.entry(voter).or_default().push(check);
        }
        let kind = if tally.quorum() == Quorum::Wide { "wide" } else { "named" };
        Ok(match tally.is_won(&voters) {
            true => format!("leads with a {kind} quorum"),
            false if asked.is_empty() => "waits".into(),
            false => format!("asks {asked} whether their votes stand, for a {kind} quorum"),
        })
    }
}
