use std::time::Duration;

use bytes::Bytes;
use shardwright_core::model::ids::{Incarnation, ServerId};
use shardwright_core::model::membership::raft_id;
use shardwright_core::model::numbering::Span;
use shardwright_core::recovery::Run;
use shardwright_core::recovery::restart::{Findings, Message, Recovery};
use shardwright_core::recovery::tail::{Entry, LogEnd, Tail};
use shardwright_core::voting::messages::{Admission, Content, Verdict, admit, judge};
use shardwright_core::voting::raft::{RaftView, Replication};
use shardwright_erasure::Shape;

use crate::leader;
use crate::raft::{PlainRaft, id};

/// Server 0 in term 2. Its log has seven entries of that term, and five are committed.
fn follower() -> PlainRaft {
    PlainRaft { is_leader: false, committed: 5, ..leader(3, 7) }
}

fn restarted() -> Recovery {
    Recovery::new(Span::first(Shape::new(3).unwrap()), ServerId(0), Run(1), Duration::from_secs(5))
}

/// Server 0, once the leader has told it that it has forgotten nothing.
fn recovered() -> Recovery {
    let mut recovery = restarted();
    let state = follower().recovery_state();
    let findings = Findings { term: state.term, end: state.end };
    recovery.receive(state, ServerId(1), Message::FromLeader(Run(1), findings));
    assert!(recovery.is_recovered());
    recovery
}

fn verdict(raft: &PlainRaft, term: u64, content: Content) -> Verdict {
    judge(raft, &recovered(), id(1), term, content)
}

#[test]
fn a_restarted_voter_takes_no_message_until_it_has_recovered() {
    for is_vote_request in [false, true] {
        let admits =
            |recovery| admit(&recovery, id(0), id(0), is_vote_request, || true).is_admitted;
        assert!(!admits(restarted()) && admits(recovered()));
    }
}

#[test]
fn of_the_messages_for_another_incarnation_a_voter_takes_only_requests_for_votes() {
    let [former, me, successor] = [1, 2, 3].map(|life| raft_id(ServerId(0), Incarnation(life)));
    for (to, shows_successor) in [(former, false), (successor, true)] {
        let admission =
            |is_vote_request, is_voter| admit(&recovered(), me, to, is_vote_request, || is_voter);
        assert_eq!(admission(false, true), Admission { is_admitted: false, shows_successor });
        assert_eq!(admission(true, false), Admission { is_admitted: false, shows_successor });
        assert_eq!(admission(true, true), Admission { is_admitted: true, shows_successor });
    }
}

#[test]
fn a_voter_that_holds_a_fuller_tail_neither_votes_for_a_shorter_log_nor_stands() {
    let raft = follower();
    let mut recovery = recovered();
    assert_eq!(judge(&raft, &recovery, id(1), 2, Content::HandOver), Verdict::Deliver);
    let entries = vec![Entry { term: 2, kind: 0, data: Bytes::new() }];
    let tail = Tail { committed: raft.entry(7), entries };
    let held = tail.end();
    recovery.receive(raft.recovery_state(), ServerId(2), Message::Tail(tail));

    let verdict = |content| judge(&raft, &recovery, id(1), 3, content);
    assert_eq!(verdict(Content::VoteRequest(raft.entry(7))), Verdict::Object(Message::Holds(held)));
    assert_eq!(verdict(Content::VoteRequest(held)), Verdict::Deliver);
    assert_eq!(verdict(Content::HandOver), Verdict::Drop);
}

#[test]
fn a_vote_never_goes_straight_to_raft() {
    assert_eq!(verdict(&follower(), 2, Content::Vote), Verdict::Tally);
}

#[test]
fn a_heartbeat_commits_only_an_entry_that_this_log_is_known_to_have() {
    let commit = |index, term| verdict(&follower(), 3, Content::Heartbeat(LogEnd { index, term }));
    assert_eq!([commit(7, 2), commit(5, 0)], [Verdict::Deliver, Verdict::Deliver]);
    assert_eq!(commit(8, 2), Verdict::IgnoreCommit { tells_leader: true }, "it lacks the entry");
    assert_eq!(commit(7, 3), Verdict::IgnoreCommit { tells_leader: true }, "it has another");
    assert_eq!(commit(8, 0), Verdict::IgnoreCommit { tells_leader: false });
}

#[test]
fn a_leader_forgets_acknowledgements_only_after_a_probe_at_the_last_one_is_refused() {
    let refusal = |replication, term, index| {
        let mut raft = leader(3, 7);
        raft.replicas[1].matched = 5;
        raft.replicas[1].replication = replication;
        verdict(&raft, term, Content::Refused(index))
    };
    assert_eq!(refusal(Replication::Streaming, 2, 6), Verdict::Deliver, "it never had entry 6");
    assert_eq!(refusal(Replication::Streaming, 2, 5), Verdict::Probe);
    assert_eq!(refusal(Replication::Probing, 2, 4), Verdict::Probe, "this refusal may be late");
    assert_eq!(refusal(Replication::Probing, 2, 5), Verdict::ForgetAcknowledgements);
    assert_eq!(refusal(Replication::Probing, 1, 5), Verdict::Deliver);
    assert_eq!(refusal(Replication::Snapshot, 2, 5), Verdict::Deliver);
}

#[test]
fn a_leader_drops_an_answer_about_entries_beyond_its_log() {
    let raft = leader(3, 7);
    assert_eq!(verdict(&raft, 2, Content::Appended(7)), Verdict::Deliver);
    assert_eq!(verdict(&raft, 2, Content::Appended(8)), Verdict::Drop);
    assert_eq!(verdict(&raft, 2, Content::Refused(8)), Verdict::Drop);
    assert_eq!(verdict(&raft, 3, Content::Refused(8)), Verdict::Deliver, "it deposes the leader");
}

#[test]
fn what_is_already_committed_is_neither_appended_nor_copied_again() {
    let raft = follower();
    assert_eq!(verdict(&raft, 2, Content::Append(4)), Verdict::SkipCommitted);
    assert_eq!(verdict(&raft, 2, Content::Append(5)), Verdict::Deliver);
    assert_eq!(verdict(&raft, 2, Content::Snapshot(5)), Verdict::Deliver);
    assert_eq!(verdict(&raft, 2, Content::Snapshot(6)), Verdict::FetchSnapshot);
    assert_eq!(verdict(&raft, 1, Content::Snapshot(6)), Verdict::Drop);
}
