//! Reading and writing the rows of a [contest](crate::model::migration::contest), for the records of levels 11
//! and 12. From level 13 no prefix is redundant, so no write makes a bid.

use shardwright_api::{
    Attributes, Command, Condition, Content, Etag, Grantee, Key, Name, Refusal, Step, TokenRecord,
    UploadId,
};

use super::Machine;
use super::writes::{Incoming, Verdict};
use crate::model::index::Result;
use crate::model::migration::contest::{Bid, Contest, Ruling};
use crate::model::rows::{self, Value};
use crate::state::read::Answer;

impl Machine {
    /// The bid that a write makes, if it has a token and its key is under a redundant prefix.
    pub(super) fn bid_of(&self, by: &Grantee, command: &Command) -> Option<Bid> {
        let (input, content) = match by {
            Grantee::Key(_)
            | Grantee::Temporary(_)
            | Grantee::Unlimited(_)
            | Grantee::Restore(..)
            | Grantee::RestoreOver(_)
            | Grantee::RestoreOld(..) => return None,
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

    /// Applies a [`Command::Measure`].
    pub(super) fn measure(
        &mut self,
        key: &Key,
        duration_ms: u32,
        is_short: bool,
        incoming: &Incoming,
    ) -> Result<Verdict> {
        let row = rows::object(key);
        if let (Some(bid), Some(mut held)) = (incoming.bid, self.buffer.get::<Value>(&row)?)
            && let Some(contest) = held.contest.as_mut().filter(|it| it.is_uncounted())
        {
            let before = contest.clone();
            let needless = contest.measure(bid.input, duration_ms, is_short);
            let longer = contest.longer_spare().map(|(_, upload)| upload);
            if *contest != before || longer.is_some() {
                if is_short {
                    contest.disown(bid.input);
                }
                self.drop_spares(key, needless)?;
                self.buffer.put(row, &held);
                return Ok(Verdict::Created(longer.unwrap_or(0)));
            }
        }
        Ok(Verdict::Refused(Refusal::ConditionFailed))
    }

    /// Answers a put that has been refused. If it has lost and may yet be needed, its value is kept as
    /// the only part of an upload to its key, where repair, compaction and quotas see it.
    pub(super) fn keep_spare(
        &mut self,
        key: &Key,
        refusal: Refusal,
        attributes: Option<Attributes>,
        incoming: &mut Incoming,
    ) -> Result<Verdict> {
        let row = rows::object(key);
        if let (Refusal::Duplicate { etag, .. }, Some(attributes)) = (refusal, attributes)
            && let Some(Bid { input, content: Some(content) }) = incoming.bid
            && let Some(mut held) = self.buffer.get::<Value>(&row)?
            && (etag, held.info.size) != (attributes.etag, incoming.bytes())
            && let Some(contest) = held.contest.as_mut().filter(|it| it.needs_spare(input, content))
        {
            let upload =
                match self.step(key.clone(), Step::Begin { headers: Vec::new() }, incoming)? {
                    Verdict::Created(upload) => upload,
                    refused => return Ok(refused),
                };
            let part = Step::Part { upload, number: 1, attributes };
            if let refused @ Verdict::Refused(_) = self.step(key.clone(), part, incoming)? {
                self.drop_spares(key, [upload])?;
                return Ok(refused);
            }
            self.drop_spares(key, contest.keep_spare(input, upload))?;
            self.buffer.put(row, &held);
        }
        Ok(Verdict::Refused(refusal))
    }

    /// Takes the contest out of a row whose value a spare is about to replace, so that the other spares are
    /// not freed with that. Returns the row as it was.
    pub(super) fn detach_spares(
        &mut self,
        row: &[u8],
        incoming: &Incoming,
    ) -> Result<Option<Value>> {
        let Some(Bid { content: Some(Content::Spare(_)), .. }) = incoming.bid else {
            return Ok(None);
        };
        let held = self.buffer.get::<Value>(row)?;
        if let Some(held) = &held {
            self.buffer.put(row, &Value { contest: None, ..held.clone() });
        }
        Ok(held)
    }

    /// Frees the spares of a value that is being deleted or replaced.
    pub(super) fn free_spares(&mut self, row: &[u8], value: &Value) -> Result<()> {
        if let Some(contest) = value.contest.as_ref().filter(|it| it.spares().next().is_some())
            && let Name::Key(key) = rows::name_in(row)?
        {
            self.drop_spares(&key, contest.spares())?;
        }
        Ok(())
    }

    fn drop_spares(&mut self, key: &Key, spares: impl IntoIterator<Item = UploadId>) -> Result<()> {
        for row in spares.into_iter().map(|upload| rows::upload(key, upload)) {
            if let Some(pending) = self.buffer.get(&row)? {
                self.abort(&key.bucket, row, pending)?;
            }
        }
        Ok(())
    }

    /// Refuses a write whose bid loses. Otherwise returns the contest to store with its value.
    pub(super) fn hold_contest(
        &mut self,
        (key, row): (&Key, &[u8]),
        condition: &Condition,
        new: Option<Etag>,
        incoming: &Incoming,
    ) -> Answer<Option<Box<Contest>>> {
        let &Incoming { bid: Some(bid), time_ms, .. } = incoming else { return Ok(Ok(None)) };
        let level = self.meta.format;
        let Some(mut held) = self.buffer.get::<Value>(row)? else {
            let mut contest =
                bid.content.map(|it| Contest::opened_by(level, bid.input, it, &key.key, time_ms));
            contest.iter_mut().for_each(|it| it.note_copy(bid.input, new));
            return Ok(Ok(contest.map(Box::new)));
        };
        if let Some(refusal) = condition.refusal(Some(&held.info)) {
            return Ok(Err(refusal));
        }
        let contest = held.contest.get_or_insert_default();
        let (position, etag) = (held.info.position, held.info.attributes.etag);
        // A spare may be promoted in another input's name.
        let new = new.filter(|_| !matches!(bid.content, Some(Content::Spare(_))));
        if let Some((content, new)) = bid.content.zip(new)
            && new != etag
            && !matches!(condition, Condition::Matches(_))
        {
            let token_ms = || {
                let token = self.buffer.get::<TokenRecord>(&rows::token(bid.input))?;
                Ok(token.map(|it| it.created_ms))
            };
            let times = (held.info.modified.latest_ms(), time_ms);
            if contest.is_name_reused(level, (bid.input, content, new), times, token_ms)? {
                return Ok(Err(Refusal::NameReused { position, etag }));
            }
        }
        let mut forgotten = Vec::from_iter(contest.spares());
        let ruling = contest.decide(level, bid, &key.key, condition, time_ms);
        contest.note_copy(bid.input, new);
        forgotten.retain(|&spare| contest.spares().all(|it| it != spare));
        self.drop_spares(key, forgotten)?;
        let refusal = match ruling {
            Ruling::Wins => return Ok(Ok(held.contest)),
            Ruling::Loses => Refusal::Duplicate { position, etag },
            Ruling::NeedsMerging => Refusal::GoesBack { position, etag },
        };
        self.buffer.put(row, &held);
        Ok(Err(refusal))
    }
}
