//! Shows that the model can fail: each flaw breaks a promise in a scenario that passes without it.

use shardwright_core::flaws::Flaw;

use crate::later_selves::{self, Mishap};
use crate::progress::Ailment;
use crate::scenario::Scenario;
use crate::scenarios::*;
use crate::unnoticed;

fn assert_found(flaw: Flaw, mut scenario: Scenario) -> String {
    scenario.flaw = Some(flaw);
    let story = scenario.check().expect_err("the flaw is not found");
    println!("{story}");
    story
}

#[test]
fn skip_recovery() {
    assert_found(Flaw::SkipRecovery, one_old_disk());
}

#[test]
fn skip_recovery_makes_a_read_stale() {
    let story = assert_found(Flaw::SkipRecovery, deposed_leader());
    assert!(story.ends_with("StaleRead"));
}

#[test]
fn inquire_alone() {
    assert_found(Flaw::InquireAlone, one_old_disk());
}

#[test]
fn ignore_fuller_log() {
    assert_found(Flaw::IgnoreFullerLog, one_old_disk());
}

/// This test and the next need a paused server as well as an old disk, and so five servers.
#[test]
fn inquire_without_fence() {
    assert_found(Flaw::InquireWithoutFence, forgotten_acknowledgement(3));
}

#[test]
fn count_forgotten_vote() {
    assert_found(Flaw::CountForgottenVote, forgotten_vote());
}

#[test]
fn skip_canvass() {
    assert_found(Flaw::SkipCanvass, unnoticed::two_namings(1));
}

#[test]
fn pass_over_a_holder() {
    for flaw in [Flaw::SpareBesideRestart, Flaw::IgnoreWarning] {
        shardwright_core::flaws::plant(Some(flaw));
        assert!(crate::passed_over::first_mishap().is_some(), "{flaw:?}");
    }
}

#[test]
fn trust_bare_majority() {
    assert_found(Flaw::TrustBareMajority, unnoticed::follower(1, &[2]));
    assert_found(Flaw::TrustBareMajority, unnoticed::follower(0, &[0, 2]));
    assert_found(Flaw::TrustBareMajority, unnoticed::leader());
    assert_found(Flaw::TrustBareMajority, unnoticed::lost_acknowledgement());
}

#[test]
fn ignore_names() {
    assert_found(Flaw::IgnoreNames, unnoticed::named_leader());
}

#[test]
fn ignore_warning() {
    assert_found(Flaw::IgnoreWarning, unnoticed::two_namings(0));
    assert_found(Flaw::IgnoreWarning, unnoticed::two_namings(1));
    shardwright_core::flaws::plant(Some(Flaw::IgnoreWarning));
    assert!(crate::left_out::oversights(3).next().is_some());
}

#[test]
fn overlook_lapse() {
    shardwright_core::flaws::plant(Some(Flaw::OverlookLapse));
    assert!(crate::left_out::oversights(3).next().is_some());
}

#[test]
fn trust_own_commits() {
    shardwright_core::flaws::plant(Some(Flaw::TrustOwnCommits));
    assert!(later_selves::mishaps(3, false).any(|mishap| mishap == Mishap::StaleRead));
    assert!(crate::polls::read_indexes(3, 1).contains(&1));
}

#[test]
fn poll_too_few() {
    for flaw in [Flaw::PollLeaderAlone, Flaw::TrustBareMajority] {
        shardwright_core::flaws::plant(Some(flaw));
        assert!(crate::polls::read_indexes(5, 1).contains(&1), "{flaw:?}");
    }
}

#[test]
fn rejoin_in_haste() {
    assert_found(Flaw::RejoinInHaste, hidden_directory());
}

#[test]
fn vote_as_former_self() {
    assert_found(Flaw::VoteAsFormerSelf, hidden_directory());
}

#[test]
fn depose_found_disk() {
    assert_found(Flaw::DeposeFoundDisk, hidden_directory().despite(Ailment::ALL));
}

#[test]
fn trust_resumed_run() {
    assert_found(Flaw::TrustResumedRun, one_resumed_server());
}

#[test]
fn append_unconfirmed() {
    assert_found(Flaw::AppendUnconfirmed, resumed_leader());
    // Wide quorums do not make that round needless.
    assert_found(Flaw::AppendUnconfirmed, unnoticed::leader());
}

#[test]
fn trust_unmarked_echoes() {
    shardwright_core::flaws::plant(Some(Flaw::TrustUnmarkedEchoes));
    assert!(later_selves::mishaps(3, false).any(|mishap| mishap == Mishap::Contradiction));
}

#[test]
fn keep_commits_quiet() {
    shardwright_core::flaws::plant(Some(Flaw::KeepCommitsQuiet));
    assert!(crate::late_holders::loses_the_write_to_a_slow_start(true));
}
