//! Which voters must take part in an election, a round or a commit.
//!
//! Two majorities may have only one voter in common, and that one may have gone back to a snapshot
//! with its memory, unnoticed. So each term has one of two kinds of quorum, which its election fixes.
//!
//! - A *wide* quorum is any F+2 voters. It shares two with every majority, and one of those remembers.
//! - A *named* quorum is one particular majority, all of it. That is for when only F+1 are left. Two
//!   such may share just one voter, so naming one takes a [canvass](crate::recovery::canvass) that
//!   waits for all the others.
//!
//! An entry commits once a majority has it on disk, and the quorum has it at least in memory. A voter
//! that loses its memory [recovers](crate::recovery::restart), so no commit waits for one more disk.

use serde::{Deserialize, Serialize};
use shardwright_erasure::Shape;

use crate::flaws::Flaw;
use crate::model::ids::ServerId;
use crate::model::membership::{Membership, RaftId, server_of};

/// The voters that the leader of one term needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Quorum {
    /// Any majority, and one more voter if there is one.
    #[default]
    Wide,
    /// All of these, which are a majority.
    Named(Names),
}

/// Some servers of one set. Their ids are consecutive, so no two of them share a bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Names([u64; WORDS]);

const WORDS: usize = Shape::MAX_SERVERS.div_ceil(64);

impl Quorum {
    /// The quorum of the voters that pass a test.
    pub fn named(membership: &Membership, passes: impl Fn(RaftId) -> bool) -> Quorum {
        let mut names = Names::default();
        for &id in membership.voters.iter().chain(&membership.outgoing).filter(|&&id| passes(id)) {
            let ServerId(server) = server_of(id);
            names.0[usize::from(server / 64) % WORDS] |= 1 << (server % 64);
        }
        Quorum::Named(names)
    }

    /// Whether this names a server.
    pub fn names(self, ServerId(server): ServerId) -> bool {
        let Quorum::Named(Names(words)) = self else { return false };
        words[usize::from(server / 64) % WORDS] >> (server % 64) & 1 == 1
    }

    /// Whether this names other servers, and not this one.
    pub fn leaves_out(self, server: ServerId) -> bool {
        self != Quorum::Wide && !self.names(server)
    }

    /// Whether the voters that pass a test are enough, in both configurations if there are two.
    pub fn is_met(self, membership: &Membership, passes: impl Fn(RaftId) -> bool) -> bool {
        self.reach(membership, |id| passes(id).into()) > 0
    }

    /// The highest value that enough voters have reached.
    pub fn reach(self, membership: &Membership, value_of: impl Fn(RaftId) -> u64) -> u64 {
        match self {
            Quorum::Wide if is_switched_off() => membership.majority_reach(value_of),
            Quorum::Wide => membership.reach(1, value_of),
            Quorum::Named(_) if Flaw::IgnoreNames.is_planted() => {
                membership.majority_reach(value_of)
            }
            Quorum::Named(_) => {
                let ids = || membership.configurations().flatten().copied();
                // While a member's incarnation is being swapped, only one of the two is running.
                let of_server =
                    |server| ids().filter(|&id| server_of(id) == server).map(&value_of).max();
                let members = ids().map(server_of).filter(|&server| self.names(server));
                let by_all = members.filter_map(of_server).min().unwrap_or(0);
                let counted = |id| if self.names(server_of(id)) { value_of(id) } else { 0 };
                by_all.min(membership.majority_reach(counted))
            }
        }
    }
}

/// Wide quorums make up for any one voter that forgets, and would hide flaws in the rules that are
/// needed when several do.
fn is_switched_off() -> bool {
    [Flaw::TrustBareMajority, Flaw::TrustResumedRun, Flaw::CountForgottenVote, Flaw::TrustOldEchoes]
        .into_iter()
        .any(Flaw::is_planted)
}
