//! What follows from the end of an attempt.

use std::mem::take;
use std::time::Duration;

use http::StatusCode;
use shardwright_api::{Referral, Refusal};
use shardwright_steering::{Outcome, Verdict};

use super::*;
use crate::attempt::own_report;
use crate::jobs::{is_refusal, is_slow_down, lacks_room, outcome_of};

/// There is a pause after every so many failed attempts, which doubles each time.
const ROUND: u32 = 3;
const FIRST_PAUSE: Duration = Duration::from_millis(20);

impl Course<'_> {
    pub(super) fn outcome_of(&self, end: &End) -> Outcome {
        match end {
            End::Answered(reply) => outcome_of(reply, self.terms.repeat),
            End::Streams(_) => Outcome::Final,
            End::Referred(referral) => Outcome::Referred(*referral),
            End::Failed(error) if error.may_have_happened() => Outcome::Unknown,
            End::Failed(_) => Outcome::Declined,
        }
    }

    pub(super) fn judge(&mut self, copy: Copy, end: End, facts: &Facts) -> Option<Action> {
        let (outcome, is_answered) = (self.outcome_of(&end), matches!(end, End::Answered(_)));
        let reply = match end {
            End::Answered(reply) => reply,
            End::Referred(Referral::NotPrompt) if self.terms.must_be_prompt => {
                Reply::not_prompt(own_report())
            }
            End::Referred(_) => Reply::unavailable("no server has taken it"),
            _ => Reply::unavailable("no server has answered"),
        };
        let is_harmless = outcome == Outcome::Unknown && !facts.can_end;
        let verdict =
            self.errand().judge(&copy.trip, if is_harmless { Outcome::Declined } else { outcome });
        let is_too_old = reply.status.is_server_error() && is_refusal(&reply, Refusal::TooLate);
        match verdict {
            Verdict::Stands => return Some(self.after_last_word(&copy, reply, is_too_old, facts)),
            Verdict::InDoubt if lacks_room(&reply) => {}
            // The log refuses every copy whose id is too old, and a call-off is one.
            Verdict::InDoubt if is_too_old || copy.cargo == Cargo::CallOff => {
                self.failure = Some(reply);
                return Some(self.give_up());
            }
            Verdict::InDoubt => {
                (self.tries.is_over, self.failure) = (true, Some(reply));
                return None;
            }
            // A busy server would have stored it just now, even if its client has left.
            Verdict::Follow | Verdict::Wait if matches!(outcome, Outcome::Referred(_)) => {
                self.has_grace |= outcome == Outcome::Referred(Referral::Busy);
                return None;
            }
            _ => {}
        }
        let tries = &mut self.tries;
        tries.failures += 1;
        tries.answers += u32::from(is_answered);
        tries.slowed_at = is_slow_down(&reply).then_some(facts.now);
        if tries.failures.is_multiple_of(ROUND) && self.copies.is_empty() {
            let pause = FIRST_PAUSE * (1 << (tries.failures / ROUND - 1).min(5));
            tries.paused_until = facts.now + pause.min(LONGEST_PAUSE).mul_f64(self.terms.jitter);
        }
        let has_time =
            facts.now < *tries.first_failed_at.get_or_insert(facts.now) + PASSING_TIMEOUT;
        let may_go_on = match self.terms.repeat {
            Repeat::UntilJudged => true,
            Repeat::Freely => tries.answers < ROUND && (has_time || tries.failures < ROUND),
            _ => has_time && !is_answered && outcome != Outcome::Unknown,
        };
        if !tries.is_over {
            self.failure = Some(reply);
        }
        tries.is_over |= !may_go_on;
        let is_last = !may_go_on && !self.terms.repeat.has_id();
        Some(if is_last { self.give_up() } else { Action::Avoid })
    }

    /// After an answer that speaks for all copies.
    fn after_last_word(
        &mut self,
        copy: &Copy,
        reply: Reply,
        is_too_old: bool,
        facts: &Facts,
    ) -> Action {
        // An early refusal may rest on the key as it was before the earlier writes, unless it is of the credential.
        let is_strangers = !facts.is_proven && matches!(reply.status.as_u16(), 400 | 401 | 403);
        let is_stale = copy.is_early
            && !is_strangers
            && (reply.status.is_client_error() || !facts.can_end)
            && facts.has_start;
        // Voters that are short of room may find the id of a long upload too old.
        if is_stale || is_too_old && take(&mut self.terms.may_renew_id) {
            (self.may_go_early, self.failure) = (false, Some(reply));
            self.tries.is_spent = true;
            return self.next(facts);
        }
        let (fate, reply) = match (copy.cargo, reply.status.is_success()) {
            (Cargo::Request, true) => (Fate::Stored, reply),
            (Cargo::Request, false) => (Fate::Refused, reply),
            (Cargo::CallOff, true) if self.terms.awaits_etag && facts.client == Client::Waits => {
                (Fate::Stored, Reply::unavailable("it was stored, but its answer was lost"))
            }
            (Cargo::CallOff, true) => (Fate::Stored, reply),
            (Cargo::CallOff, false) => (
                Fate::CalledOff,
                self.failure.take().filter(|_| self.tries.is_over).unwrap_or(reply),
            ),
        };
        Action::Settle(Settled { fate, reply: reply.map(Body::Whole) })
    }

    /// Ends a request of which nothing more can be sent. A refusal would say that nothing was written.
    pub(super) fn give_up(&mut self) -> Action {
        let failure = self.failure.take().unwrap_or_else(Reply::forsaken);
        let says_nothing =
            failure.status == StatusCode::SERVICE_UNAVAILABLE && !is_slow_down(&failure);
        let why = "one attempt was refused, and another may have taken effect";
        let (fate, reply) = match self.terms.repeat != Repeat::Freely && self.has_lost_copy() {
            true if says_nothing => (Fate::Unknowable, failure),
            true => (Fate::Unknowable, Reply::unavailable(why)),
            false => (Fate::Refused, failure),
        };
        Action::Settle(Settled { fate, reply: reply.map(Body::Whole) })
    }
}
