//! A Raft message's way in from a peer. The core's [`messages`] decides, and this file carries out.

use std::sync::atomic::Ordering;

use raft::eraftpb::{Message, MessageType};
use shardwright_core::flaws::Flaw;
use shardwright_core::model::membership::server_of;
use shardwright_core::recovery::tail::LogEnd;
use shardwright_core::voting::confirmation::WentBack;
use shardwright_core::voting::messages::{self, Content, Verdict};
use shardwright_core::voting::raft::RaftView;
use shardwright_runtime::stop::Stop;

use super::{Driver, confirmation, contents, election, full_disk};
use crate::voter::wire::Received;

impl Driver {
    pub(super) fn receive(&mut self, received: Received) -> Result<(), Stop> {
        let Received { mut message, preceding, round, history, run } = received;
        let sender = server_of(message.from);
        self.history.follow(&self.raft);
        if !self.history.admits(sender, &history) {
            return Ok(());
        }
        if let Some(choice) = self.history.choice_without(sender, &history) {
            // Inquiries bring every voter into the new era, so a candidate is judged by its log.
            let term = match content(&message) {
                Content::VoteRequest(end) => end.term,
                _ => message.term,
            };
            if !choice.predates(term) {
                return Ok(());
            }
        }
        if let Some(index) = contents::contradiction(&self.raft, &message, &preceding)
            && !Flaw::IgnoreDivergence.is_planted()
        {
            self.history.contradicted(sender, index);
            return Ok(());
        }
        let content = content(&message);
        let is_vote_request = matches!(content, Content::VoteRequest(_));
        let is_voter = || self.raft.is_voter();
        let admission =
            messages::admit(&self.recovery, self.raft.id(), message.to, is_vote_request, is_voter);
        if admission.shows_successor {
            self.shared.is_superseded.store(true, Ordering::Relaxed);
        }
        if !admission.is_admitted {
            return Ok(());
        }
        message.to = self.raft.id();
        confirmation::receive(&mut self.confirmation, &mut self.raft, &message, round)
            .map_err(|WentBack| Stop::went_back(sender))?;
        self.throttle.receive(&message);
        self.rationing.receive(&self.shared, &message);
        full_disk::probe_after_commit(&self.shared, &mut self.raft, &message);
        let is_of_leader =
            matches!(content, Content::Heartbeat(_) | Content::Append(_) | Content::Snapshot(_));
        if is_of_leader && message.term >= self.raft.term() {
            self.oversight.takeover.hear_leader(self.shared.context.env.now());
        }
        if self.must_shed(&message) {
            return Ok(());
        }
        match messages::judge(&self.raft, &self.recovery, message.from, message.term, content) {
            Verdict::Deliver => self.deliver(message),
            Verdict::Drop => {}
            Verdict::Object(objection) => self.send_recovery(sender, objection),
            Verdict::Tally => {
                run.into_iter().for_each(|run| self.votes.grant(&self.raft, &message, run))
            }
            Verdict::IgnoreCommit { tells_leader } => {
                let index = std::mem::take(&mut message.commit);
                self.raft.step(message.clone());
                if tells_leader {
                    let msg_type = MessageType::MsgAppend;
                    let log_term = message.commit_term;
                    self.raft.step(Message { msg_type, index, log_term, ..message });
                }
            }
            Verdict::SkipCommitted => {
                full_disk::skip_entries_through(self.raft.committed(), &mut message);
                self.raft.step(message);
            }
            Verdict::Probe => {
                self.raft.restart_probe(message.from);
                self.raft.send_append(message.from);
            }
            Verdict::ForgetAcknowledgements => {
                tracing::warn!(
                    event = "old_disk",
                    server = sender.0,
                    "a voter lacks entries that it has acknowledged, and is sent them again"
                );
                self.raft.restart_probe(message.from);
                self.raft.forget_acknowledgements(message.from);
                self.raft.step(message);
            }
            Verdict::FetchSnapshot => self.shared.offered.set(Some(message)),
        }
        Ok(())
    }

    /// A voter whose pre-vote was for too early a term asks again in its turn. After a whole timeout,
    /// a candidate that it cannot hear could have raised the term again, time after time.
    fn deliver(&mut self, message: Message) {
        let was_outdated = message.msg_type == MessageType::MsgRequestPreVoteResponse
            && message.reject
            && message.term > self.raft.term();
        self.raft.step(message);
        if was_outdated {
            self.election.stand_again(&mut self.raft);
        }
    }

    /// Whether to drop a message that is safe, but that this voter cannot cope with at present.
    fn must_shed(&mut self, message: &Message) -> bool {
        match message.msg_type {
            MessageType::MsgAppend if !message.entries.is_empty() => {
                self.persistence.unpersisted.is_full()
                    || self.backpressure.refuses_entries(&self.raft, &self.shared.disk_budget.now())
            }
            MessageType::MsgTimeoutNow => !election::is_able(&self.raft),
            _ => self.leading.is_excess(&self.raft, message),
        }
    }
}

fn content(message: &Message) -> Content {
    let &Message { index, log_term, commit, commit_term, reject, .. } = message;
    match message.msg_type {
        MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
            Content::VoteRequest(LogEnd { term: log_term, index })
        }
        MessageType::MsgRequestVoteResponse if !reject => Content::Vote,
        MessageType::MsgTimeoutNow => Content::HandOver,
        MessageType::MsgHeartbeat => {
            Content::Heartbeat(LogEnd { term: commit_term, index: commit })
        }
        MessageType::MsgAppend => Content::Append(index),
        MessageType::MsgAppendResponse if reject => Content::Refused(index),
        MessageType::MsgAppendResponse => Content::Appended(index),
        MessageType::MsgSnapshot => Content::Snapshot(index),
        _ => Content::Other,
    }
}
