//! Whose answer counts, when a write has several copies.
//!
//! All copies have one write id, so the log carries out only the first, and gives the others its
//! result. A success or a settled refusal therefore speaks for all copies, those that have yet to
//! arrive included. Any other answer speaks only for its own copy.

use shardwright_api::Referral;

/// How an attempt has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It is a success, a refusal that the log has settled, or any answer to a read that stands.
    Final,
    /// This copy was refused, and would be again.
    Refused,
    /// It had no effect, and another may fare better.
    Declined,
    /// It may have taken effect, or may yet.
    Unknown,
    /// The server did not begin it, and says why.
    Referred(Referral),
}

/// What follows from an outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is the request's answer.
    Stands,
    /// Another attempt is under way, and may do better.
    Wait,
    /// Begin the next attempt at once. Nothing has failed.
    Follow,
    /// Nothing is under way. The request may be repeated, if that is safe and worth while.
    Failed,
    /// It was refused, but another copy may take effect. Its client must be told that nobody knows.
    InDoubt,
}

/// The copies that may take effect although their answers will never come.
#[derive(Default)]
pub(crate) struct Doubt {
    pub has_lost_copy: bool,
}

impl Doubt {
    /// `others` says whether a further copy is under way, and could take effect.
    pub fn judge(&mut self, outcome: Outcome, others: bool) -> Verdict {
        self.has_lost_copy |= outcome == Outcome::Unknown;
        match outcome {
            Outcome::Final => Verdict::Stands,
            Outcome::Refused if is_hasty() => Verdict::Stands,
            _ if others => Verdict::Wait,
            Outcome::Refused if self.has_lost_copy => Verdict::InDoubt,
            Outcome::Refused => Verdict::Stands,
            Outcome::Referred(_) => Verdict::Follow,
            Outcome::Declined | Outcome::Unknown => Verdict::Failed,
        }
    }
}

fn is_hasty() -> bool {
    #[cfg(feature = "flaws")]
    return shardwright_core::flaws::Flaw::LetRefusalWin.is_planted();
    #[cfg(not(feature = "flaws"))]
    false
}
