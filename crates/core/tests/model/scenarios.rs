//! The searches. Each begins with server 0 leading term 1, and every log holding one committed
//! entry.
//!
//! No single search can have every kind of fault at once, so each spends its states on a few.

use std::collections::BTreeSet;

use test_case::test_matrix;

use crate::progress::Ailment;
use crate::scenario::{Bounds, Scenario};
use crate::search::Step::{self, *};

/// Three servers that may hold one election, and may lose any message. Servers 1 and 2 begin alike,
/// so only one of them need be a victim.
pub const THREE: Bounds = Bounds {
    servers: 3,
    term: 2,
    writes: 0,
    crashes: 0,
    roll_backs: 0,
    resumes: false,
    is_unnoticed: false,
    is_prompt: false,
    hidings: 0,
    retirements: 0,
    late: 0,
    inquiries: 1,
    victims: &[0, 1],
    candidates: &[0, 1, 2],
    unreliable: &[],
    defers: false,
    spreads_logs: false,
    shortens_tails: false,
    keeps_findings: false,
};

pub const FIVE: Bounds = Bounds { servers: 5, candidates: &[0, 1, 2, 3, 4], ..THREE };

pub fn holds(scenario: Scenario) {
    scenario.check().unwrap_or_else(|story| panic!("\n{story}"));
}

fn deadline<const N: usize>(server: usize, faulty: [usize; N]) -> Step {
    Deadline { server, faulty: BTreeSet::from(faulty) }
}

/// Server 0 takes a write that only server 1 gets, and then `victim` forgets it.
pub fn forget_a_write(victim: usize) -> [Step; 4] {
    [Copy(victim), Write(0), Replicate { leader: 0, follower: 1, last: 2 }, RollBack(victim)]
}

pub fn one_old_disk() -> Scenario {
    Scenario::new(Bounds { writes: 1, roll_backs: 1, ..THREE })
}

pub fn one_resumed_server() -> Scenario {
    Scenario::new(Bounds { resumes: true, ..one_old_disk().bounds })
}

/// The leader commits a write with server 1, goes back to before that, and may be killed at once.
pub fn resumed_leader() -> Scenario {
    let bounds = Bounds { writes: 1, crashes: 1, resumes: true, ..THREE };
    let write = [Write(0), Replicate { leader: 0, follower: 1, last: 2 }];
    Scenario::new(bounds).after([Snapshot(0)]).after(write).after([Resume(0)])
}

/// Server 2 misses a write, all three crash, and one of the two holders comes back without it.
pub fn restart_of_all(victim: usize, bounds: Bounds) -> Scenario {
    Scenario::new(bounds).after(forget_a_write(victim)).after([Crash(1 - victim), Crash(2)])
}

/// Server 2 has taken over and committed with server 1, which then forgets it. Server 0 knows
/// nothing.
pub fn deposed_leader() -> Scenario {
    let election = [Copy(1), Stand(2), RequestVote { candidate: 2, voter: 1 }];
    let commit = [Replicate { leader: 2, follower: 1, last: 2 }, RollBack(1)];
    Scenario::new(Bounds { term: 3, candidates: &[], ..THREE }).after(election).after(commit)
}

pub fn hidden_directory() -> Scenario {
    Scenario::new(Bounds { term: 1, hidings: 1, retirements: 1, victims: &[1], ..THREE })
}

/// Server 1 votes for server 4, which may then be paused, and comes back without that vote.
pub fn forgotten_vote() -> Scenario {
    let bounds = Bounds { writes: 1, inquiries: 0, candidates: &[], unreliable: &[4], ..FIVE };
    let vote = RequestVote { candidate: 4, voter: 1 };
    Scenario::new(bounds).after([Copy(1), Stand(4), vote, RollBack(1)])
}

/// The leader is paused with an acknowledgement in hand that server 1 then forgets. Server 1
/// recovers by the inquiries of the sound servers, of which it has had this many.
pub fn forgotten_acknowledgement(inquiries: usize) -> Scenario {
    let bounds = Bounds { term: 3, candidates: &[3], unreliable: &[0], ..FIVE };
    let inquiry = |helper| [Recover { asker: 1, helper }, deadline(helper, [0, 1])];
    Scenario::new(bounds).after(forget_a_write(1)).after((1..=inquiries).flat_map(inquiry))
}

mod safety_on_three {
    use super::*;

    #[test]
    fn an_old_disk() {
        holds(one_old_disk());
    }

    #[test]
    fn a_server_that_is_resumed_with_its_memory() {
        holds(one_resumed_server());
    }

    #[test]
    fn a_resumed_leader_that_takes_another_write() {
        holds(resumed_leader());
    }

    #[test]
    fn an_old_disk_and_two_more_terms() {
        holds(Scenario::new(Bounds { term: 3, roll_backs: 1, victims: &[1], ..THREE }));
    }

    #[test]
    fn an_old_disk_and_a_late_message() {
        holds(Scenario::new(Bounds { roll_backs: 1, late: 1, ..THREE }));
    }

    #[test]
    fn a_deposed_leader_and_an_old_disk() {
        holds(deposed_leader());
    }

    #[test]
    fn a_restart_of_all_with_an_old_follower() {
        holds(restart_of_all(1, Bounds { term: 3, ..THREE }));
    }

    #[test]
    fn a_restart_of_all_with_an_old_leader() {
        holds(restart_of_all(0, Bounds { term: 3, ..THREE }));
    }

    #[test]
    fn a_leader_loses_its_disk_and_may_find_it() {
        let bounds =
            Bounds { hidings: 1, retirements: 1, victims: &[0], candidates: &[1], ..THREE };
        holds(Scenario::new(bounds));
    }

    #[test]
    fn a_disk_turns_up_after_it_has_been_replaced() {
        let bounds = hidden_directory().bounds;
        holds(Scenario::new(Bounds { roll_backs: 1, ..bounds }));
    }
}

/// These searches check progress as well as safety.
mod progress_on_three {
    use super::*;

    #[test_matrix(1..=2, 2)]
    fn after_a_crash(part: u64, parts: u64) {
        let bounds = Bounds { crashes: 1, ..THREE };
        holds(Scenario::new(bounds).despite(Ailment::ALL).in_part(part, parts));
    }

    #[test]
    fn with_an_old_disk() {
        holds(Scenario::new(Bounds { roll_backs: 1, ..THREE }).despite(Ailment::ALL));
    }

    /// Limiting the search to term 1 rules out an inquiry before the timed runs begin.
    #[test_matrix(1..=2, 2)]
    fn after_a_restart_of_all(part: u64, parts: u64) {
        let scenario =
            Scenario::new(Bounds { term: 1, writes: 2, crashes: 3, spreads_logs: true, ..THREE });
        holds(scenario.despite(Ailment::ALL).in_part(part, parts));
    }

    /// Server 2 fetches a tail that it cannot append, and may lose it after it has told server 1 of
    /// it.
    #[test]
    fn after_a_crash_that_loses_a_fetched_tail() {
        let writes = [Write(0), Replicate { leader: 0, follower: 1, last: 2 }, Write(0)];
        let inquiry = [Crash(1), Recover { asker: 1, helper: 2 }, Inquire { inquirer: 2, peer: 0 }];
        let scenario = Scenario::new(Bounds { crashes: 1, inquiries: 0, candidates: &[], ..THREE });
        holds(scenario.after(writes).after(inquiry).despite(&[Ailment::Down]));
    }

    /// With no old disk, deadlines pass too soon here as well.
    #[test_matrix(1..=4, 4)]
    fn with_logs_that_differ(part: u64, parts: u64) {
        let bounds = Bounds { writes: 1, crashes: 1, spreads_logs: true, ..THREE };
        holds(Scenario::new(bounds).despite(&[Ailment::Down]).in_part(part, parts));
    }

    #[test]
    fn with_a_hidden_directory() {
        holds(hidden_directory().despite(Ailment::ALL));
    }
}

mod five {
    use super::*;

    #[test]
    fn a_paused_candidate_does_not_win_by_a_forgotten_vote() {
        holds(forgotten_vote());
    }

    #[test]
    fn a_paused_leader_does_not_commit_by_a_forgotten_acknowledgement() {
        holds(forgotten_acknowledgement(3));
    }
}

/// Every kind of fault at once, and none of the optional reductions of the search.
pub fn sample(bounds: Bounds, steps: usize) {
    let bounds = Bounds {
        term: 7,
        writes: 3,
        crashes: 4,
        roll_backs: 3,
        hidings: 1,
        retirements: 1,
        late: 3,
        inquiries: 3,
        defers: true,
        spreads_logs: true,
        keeps_findings: true,
        ..bounds
    };
    Scenario::new(bounds).sample(steps).unwrap_or_else(|story| panic!("\n{story}"));
}

#[test]
fn a_few_random_runs_with_every_kind_of_fault() {
    sample(Bounds { victims: &[0, 1, 2], ..THREE }, 100_000);
}

/// Each of these takes up to 2.3 GB.
mod medium {
    use super::*;

    #[test]
    fn two_roll_backs() {
        holds(Scenario::new(Bounds { writes: 1, roll_backs: 2, ..THREE }));
    }

    #[test]
    fn an_old_disk_with_a_write_and_two_more_terms() {
        let bounds = Bounds { term: 3, writes: 1, roll_backs: 1, victims: &[1], ..THREE };
        holds(Scenario::new(Bounds { candidates: &[2], ..bounds }));
    }

    #[test_matrix(1..=4, 4)]
    fn progress_with_two_hidden_directories(part: u64, parts: u64) {
        let bounds = Bounds { hidings: 2, victims: &[1, 2], ..hidden_directory().bounds };
        holds(Scenario::new(bounds).despite(&[Ailment::Down]).in_part(part, parts));
    }
}

/// These take minutes, and one needs over 20 GB.
#[cfg(feature = "large-models")]
mod large {
    use super::*;

    #[test]
    fn an_old_disk_with_a_write_and_a_late_message() {
        holds(Scenario::new(Bounds { writes: 1, roll_backs: 1, late: 1, victims: &[1], ..THREE }));
    }

    #[test]
    fn an_old_disk_with_deferred_answers_and_lasting_inquiries() {
        let bounds = Bounds { defers: true, keeps_findings: true, candidates: &[2], ..THREE };
        holds(Scenario::new(bounds).after(forget_a_write(1)));
    }

    #[test]
    fn an_old_disk_with_two_inquiries_at_once() {
        let bounds = Bounds { term: 3, inquiries: 2, candidates: &[2], ..THREE };
        holds(Scenario::new(bounds).after(forget_a_write(1)));
    }

    #[test]
    fn progress_after_a_crash_with_lasting_inquiries() {
        holds(
            Scenario::new(Bounds { crashes: 1, keeps_findings: true, ..THREE })
                .despite(Ailment::ALL),
        );
    }

    #[test]
    fn five_with_an_old_disk_and_a_leader() {
        let bounds = Bounds { writes: 1, roll_backs: 1, inquiries: 0, victims: &[1], ..FIVE };
        holds(Scenario::new(Bounds { candidates: &[2], ..bounds }));
    }

    #[test]
    fn progress_on_five_after_any_crashes() {
        let bounds = Bounds { term: 1, crashes: 5, inquiries: 0, ..FIVE };
        holds(Scenario::new(bounds).despite(Ailment::ALL));
    }

    #[test]
    fn random_runs_on_three() {
        sample(Bounds { victims: &[0, 1, 2], ..THREE }, 6_000_000);
    }

    #[test]
    fn random_runs_on_five() {
        sample(Bounds { victims: &[0, 1, 2, 3, 4], ..FIVE }, 2_000_000);
    }
}
