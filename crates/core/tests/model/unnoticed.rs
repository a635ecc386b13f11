//! Searches in which one voter goes back to a snapshot with its memory, and no ping shows it.
//!
//! Here leaders keep to their quorums. The messages of sound servers may be lost or late throughout a
//! wide election and throughout a notice. They only arrive within the silence limit.

use std::io::Write as _;

use crate::scenario::{Bounds, Scenario};
use crate::scenarios::{THREE, holds, sample};
use crate::search::Step::{self, *};

const UNNOTICED: Bounds =
    Bounds { resumes: true, is_unnoticed: true, roll_backs: 1, victims: &[1], ..THREE };

/// Server 0 stands again, and names itself and server 1. Server 2 hears nothing of that.
fn leave_out_server_2() -> [Step; 5] {
    [Stand(0), RequestVote { candidate: 0, voter: 1 }, EndCanvass(0), GiveNotice(0), GiveNotice(1)]
}

/// Server 1 goes back, at any moment.
pub fn follower(writes: u8, candidates: &'static [usize]) -> Scenario {
    Scenario::new(Bounds { writes, candidates, ..UNNOTICED })
}

/// Server 0 begins to write after a snapshot. It goes back at any moment, and takes another write.
fn write_after_a_snapshot(prelude: &[Step], bounds: Bounds) -> Scenario {
    let scenario = Scenario::new(Bounds { writes: 1, victims: &[0], ..bounds });
    scenario.after(prelude.to_vec()).after([Snapshot(0), ConfirmedWrite(0)])
}

pub fn leader() -> Scenario {
    write_after_a_snapshot(&[], Bounds { term: 1, ..UNNOTICED })
}

pub fn named_leader() -> Scenario {
    write_after_a_snapshot(&leave_out_server_2(), UNNOTICED)
}

/// The victim goes back to before a quorum was named, which has committed since. It may then make a
/// bare majority with the voter that was left out.
pub fn two_namings(victim: usize) -> Scenario {
    let victims = [&[0], &[1]][victim];
    let bounds = Bounds { term: 3, roll_backs: 0, victims, candidates: &[0, 2], ..UNNOTICED };
    let commit = Replicate { leader: 0, follower: 1, last: 2 };
    let scenario = Scenario::new(bounds).after([Snapshot(victim)]);
    scenario.after(leave_out_server_2()).after([commit, Resume(victim)])
}

/// Of five, servers 1 and 2 acknowledge a write, 1 forgets it, and the leader is faulty too.
fn forget_an_acknowledgement() -> Scenario {
    let bounds =
        Bounds { servers: 5, roll_backs: 0, candidates: &[3], unreliable: &[0], ..UNNOTICED };
    let write = [1, 2].map(|follower| Replicate { leader: 0, follower, last: 2 });
    Scenario::new(bounds).after([Snapshot(1), Write(0)]).after(write).after([Resume(1)])
}

/// Then server 3 asks the voters that lack the write.
pub fn lost_acknowledgement() -> Scenario {
    let votes = [1, 4].map(|voter| RequestVote { candidate: 3, voter });
    forget_an_acknowledgement().after([Stand(3)]).after(votes)
}

#[test]
fn a_follower_that_is_resumed_unnoticed() {
    holds(follower(1, &[2]));
    holds(follower(0, &[0, 2]));
}

#[test]
fn a_leader_that_is_resumed_unnoticed() {
    holds(leader());
    holds(named_leader());
}

#[test]
fn a_candidate_that_is_resumed_unnoticed_names_no_second_quorum() {
    let [stand, rest @ ..] = leave_out_server_2();
    let write = [ConfirmedWrite(0), Heartbeat { leader: 0, follower: 1 }];
    let commit = Replicate { leader: 0, follower: 1, last: 3 };
    let scenario = Scenario::new(Bounds { writes: 1, victims: &[0], ..UNNOTICED });
    holds(scenario.after([stand, Snapshot(0)]).after(rest).after(write).after([commit]));
}

#[test]
fn two_named_quorums_that_share_only_a_resumed_voter() {
    holds(two_namings(0));
    holds(two_namings(1));
}

#[test]
fn a_resumed_leader_cannot_use_the_quorum_that_it_has_replaced() {
    let bounds = Bounds { term: 3, writes: 1, victims: &[0], candidates: &[], ..UNNOTICED };
    let renewal = [Snapshot(0), Stand(0), RequestVote { candidate: 0, voter: 2 }];
    holds(Scenario::new(bounds).after(leave_out_server_2()).after(renewal));
}

#[test]
fn a_voter_that_was_left_out_may_forget_that_in_a_crash() {
    let mut scenario = two_namings(1).after([Crash(2)]);
    scenario.bounds.candidates = &[2];
    holds(scenario);
}

#[test]
fn no_candidate_wins_by_an_acknowledgement_that_was_forgotten_unnoticed() {
    holds(lost_acknowledgement());
    // With the election unscripted, there are too many states to search them all.
    forget_an_acknowledgement().sample(100_000).unwrap_or_else(|story| panic!("\n{story}"));
}

/// For a bug that is still open, as CONTRIBUTING.md describes.
#[allow(
    clippy::explicit_write,
    reason = "unlike `eprintln!`, it is shown although the test passes"
)]
fn expect_failure(name: &str, symptom: &str, verdict: Result<(), String>) {
    let story = verdict.expect_err("the known issue does not show: is it fixed?");
    assert!(story.contains(symptom), "\n{story}");
    writeln!(std::io::stderr(), "expected failure, known issue {name}").unwrap();
}

/// They are two of five. The other holders of their write are sound, but late for the canvass.
#[test]
fn a_leader_and_a_follower_that_are_resumed_together_unnoticed() {
    let bounds =
        Bounds { servers: 5, roll_backs: 0, victims: &[0, 1], candidates: &[4], ..UNNOTICED };
    let write = [1, 2, 3].map(|follower| Replicate { leader: 0, follower, last: 2 });
    let votes = [0, 1].map(|voter| RequestVote { candidate: 4, voter });
    let scenario = Scenario::new(bounds).after([Snapshot(0), Snapshot(1), Write(0)]).after(write);
    let scenario = scenario.after([Resume(1), Resume(0), Stand(4)]).after(votes);
    let scenario = scenario.after([EndCanvass(4)]).after([4, 0, 1].map(GiveNotice));
    expect_failure("voters-resumed-together", "CommittedEntryLost", scenario.check());
}

#[test]
fn a_few_random_runs_with_an_unnoticed_resumption() {
    for victims in [&[0], &[1]] {
        sample(Bounds { victims, ..UNNOTICED }, 30_000);
    }
}

/// Each of these takes up to 2.3 GB.
mod medium {
    use super::*;

    #[test]
    fn an_unnoticed_resumption_with_a_write_and_two_candidates() {
        holds(follower(1, &[0, 2]));
    }

    #[test]
    fn a_candidate_that_goes_back_at_any_moment() {
        holds(Scenario::new(Bounds { writes: 2, victims: &[0], ..UNNOTICED }).after([Stand(0)]));
    }
}

#[cfg(feature = "large-models")]
mod large {
    use super::*;

    const FIVE: Bounds = Bounds { servers: 5, candidates: &[0, 3, 4], ..UNNOTICED };

    #[test]
    fn random_runs_with_one_voter_that_goes_back() {
        for victims in [&[0], &[1]] {
            sample(Bounds { victims, ..UNNOTICED }, 2_000_000);
            sample(Bounds { victims, unreliable: &[2], ..FIVE }, 1_000_000);
        }
    }

    #[test]
    fn random_runs_on_five_with_unnoticed_resumptions() {
        sample(Bounds { victims: &[1, 2], is_prompt: true, ..FIVE }, 2_000_000);
    }
}
