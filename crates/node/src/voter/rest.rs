//! Pauses between the leader's rounds, by load.
//!
//! A round costs two messages for every voter, whatever it carries, and on a fast network rounds
//! follow each other as quickly as the processors allow. So one that had company is followed by a
//! rest, in which the next gathers more. One that was alone is not: a light load never waits.

use std::time::Duration;

use shardwright_host::Moment;

/// Company beyond this does not lengthen a rest, and nor do more voters.
const MOST_COMPANY: usize = 5;
const MOST_VOTERS: usize = 25;

#[derive(Default)]
pub(super) struct Rest {
    /// `None` once it has been seen to be over.
    until: Option<Moment>,
}

impl Rest {
    /// Notes a round of `requests` that begins now. Each beyond the first earns `unit` a voter.
    /// The rest runs alongside the round, so it costs nothing where rounds are slow anyway.
    pub(super) fn begin(&mut self, now: Moment, unit: Duration, requests: usize, voters: usize) {
        let units = requests.saturating_sub(1).min(MOST_COMPANY) * voters.min(MOST_VOTERS);
        self.until = (units > 0).then(|| now + unit * units as u32);
    }

    /// It ends early once so many `requests` wait that a round would cost few messages for each.
    pub(super) fn is_over(&mut self, now: Moment, requests: usize, voters: usize) -> bool {
        self.until.take_if(|until| *until <= now || requests > voters / 2);
        self.until.is_none()
    }

    /// When to ask [`Rest::is_over`] again, if it has yet to say so.
    pub(super) fn end(&self) -> Option<Moment> {
        self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_company_earns_a_rest_and_only_so_long_a_one() {
        let (mut rest, at) = (Rest::default(), Duration::from_millis);
        rest.begin(at(7), at(1), 1, 25);
        assert!(rest.is_over(at(7), 2, 5));
        rest.begin(at(7), at(1), 3, 5);
        assert!(!rest.is_over(at(16), 2, 5) && rest.end() == Some(at(17)));
        assert!(rest.is_over(at(17), 2, 5) && rest.end().is_none());
        rest.begin(at(0), at(1), 1000, 1000);
        assert_eq!(rest.end(), Some(at(125)));
        assert!(rest.is_over(at(1), 3, 5));
    }
}
