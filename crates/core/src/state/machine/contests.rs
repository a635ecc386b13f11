//! Holding the [contest](crate::model::contest) for a key under a redundant prefix.

use shardwright_api::{Command, Condition, Content, Grantee, Key, Refusal};

use super::Machine;
use super::writes::{Incoming, Verdict};
use crate::model::contest::{Bid, Contest, Ruling};
use crate::model::index::Result;
use crate::model::rows::{self, Value};
use crate::state::read::Answer;

impl Machine {
    /// The bid that a write makes, if it has a token and its key is under a redundant prefix.
    pub(super) fn bid_of(&self, by: &Grantee, command: &Command) -> Option<Bid> {
        let (input, content) = match by {
            Grantee::Key(_) | Grantee::Unlimited(_) | Grantee::Restore(..) => return None,
            Grantee::Token(serial) => (*serial, Content::Unknown),
            Grantee::Encoder(serial, content) => (*serial, **content),
        };
        let Key { bucket, key } = command.key()?;
        let content =
            (!matches!(command.plain(), Command::Delete { .. } | Command::Version { .. }))
                .then_some(content);
        let is_redundant = self.meta.catalog.configs.get(bucket)?.modes.is_redundant(key);
        is_redundant.then_some(Bid { input, content })
    }

    pub(super) fn disown(&mut self, key: &Key, incoming: &Incoming) -> Result<Verdict> {
        let row = rows::object(key);
        if let (Some(bid), Some(mut held)) = (incoming.bid, self.buffer.get::<Value>(&row)?)
            && let Some(contest) = &mut held.contest
        {
            contest.disown(bid.input);
            self.buffer.put(row, &held);
        }
        Ok(Verdict::Done(self.meta.position))
    }

    /// Refuses a write whose bid loses. Otherwise returns the contest to store with its value.
    pub(super) fn hold_contest(
        &mut self,
        (key, row): (&Key, &[u8]),
        condition: &Condition,
        &Incoming { bid, time_ms, .. }: &Incoming,
    ) -> Answer<Option<Box<Contest>>> {
        let Some(bid) = bid else { return Ok(Ok(None)) };
        let Some(mut held) = self.buffer.get::<Value>(row)? else {
            return Ok(Ok(bid
                .content
                .map(|it| Contest::opened_by(bid.input, it, &key.key, time_ms).into())));
        };
        if let Some(refusal) = condition.refusal(Some(&held.info)) {
            return Ok(Err(refusal));
        }
        let contest = held.contest.get_or_insert_default();
        let (position, etag) = (held.info.position, held.info.attributes.etag);
        let refusal = match contest.decide(bid, &key.key, condition, time_ms) {
            Ruling::Wins => return Ok(Ok(held.contest)),
            Ruling::Loses => Refusal::Duplicate { position, etag },
            Ruling::NeedsMerging => Refusal::GoesBack { position, etag },
        };
        self.buffer.put(row, &held);
        Ok(Err(refusal))
    }
}
