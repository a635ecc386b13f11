//! Annotated runs of the rules in `shardwright_core::recovery`.
//!
//! Each `.txt` file is a script: commands, a line of `---`, and what the rules answered. After
//! changing a rule, run with `UPDATE_GOLDENFILES=1` and review the difference.

mod candidate;
mod directory;
mod voters;

fn replay(mut runner: impl goldenscript::Runner, name: &str) {
    goldenscript::run(&mut runner, format!("tests/transcripts/{name}.txt")).unwrap();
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
