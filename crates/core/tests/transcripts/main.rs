//! Annotated runs of the real state machines. Read the `.txt` files.
//!
//! | transcript | what it shows |
//! |---|---|
//! | `straggler.txt` | A write commits without its slowest servers. Start here. |
//! | `prune.txt` | Twelve servers crash in the middle of a prune. |
//! | `merge.txt` | Small packs are merged while a client overwrites one of their values. |
//! | `failover.txt` | A write and two reads meet a change of leader. |
//! | `election.txt` | A candidate counts only the votes that are remembered. |
//! | `restart.txt`, `old_disk.txt`, `sick_voter.txt` | A restarted voter learns what it has forgotten. |
//! | `rejoin.txt` | A server gives up its data directory, and rejoins. |
//!
//! Each is a script: commands, a line of `---`, and what the state machines answered. After
//! changing a rule, run with `UPDATE_GOLDENFILES=1` and review the difference.

mod candidate;
mod directory;
mod failover;
#[path = "../common/index.rs"]
mod index;
#[path = "../common/raft.rs"]
mod raft;
mod records;
mod server;
mod set;
mod voters;

fn replay(mut runner: impl goldenscript::Runner, name: &str) {
    goldenscript::run(&mut runner, format!("tests/transcripts/{name}.txt")).unwrap();
}

#[test]
fn a_write_commits_without_its_stragglers_and_is_pruned_when_they_catch_up() {
    replay(set::Set::new(), "straggler");
}

#[test]
fn twelve_crashes_during_a_prune_lose_nothing() {
    replay(set::Set::new(), "prune");
}

#[test]
fn a_merge_frees_the_old_packs_and_never_undoes_an_overwrite() {
    replay(set::Set::new(), "merge");
}

#[test]
fn across_a_failover_a_write_takes_effect_once_and_no_read_is_stale() {
    replay(failover::Cluster::new(), "failover");
}

#[test]
fn a_restarted_voter_learns_from_the_leader_what_it_has_forgotten() {
    replay(voters::Voters::default(), "restart");
}

#[test]
fn an_old_disk_cannot_elect_a_leader_that_lacks_committed_entries() {
    replay(voters::Voters::default(), "old_disk");
}

#[test]
fn a_voter_that_is_too_sick_to_hand_over_its_log_has_no_veto() {
    replay(voters::Voters::default(), "sick_voter");
}

#[test]
fn a_candidate_counts_only_votes_that_are_remembered() {
    replay(candidate::Candidate::default(), "election");
}

#[test]
fn a_directory_is_kept_until_its_successor_is_committed() {
    replay(directory::Server::default(), "rejoin");
}
