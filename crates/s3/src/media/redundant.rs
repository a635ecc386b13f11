//! A token's PUT or DELETE under a redundant prefix. The voters decide it (`core/src/model/contest`);
//! this gives them a [`Summary`] to decide by, and turns a loss into a success with the winner's tag.
//!
//! A playlist can deserve to win and yet not fit: it starts earlier or later than the stored one, or it is
//! the last to end but was behind. The voters refuse it, and this puts a *merged* one in its place.

use std::sync::Arc;

use hyper::header::{CONTENT_ENCODING, ETAG, HeaderValue};
use hyper::{Method, StatusCode};
use s3s::{S3Result, s3_error};
use shardwright_api::{
    Condition, Error, Etag, Grantee, Key, Lock, Position, Refusal, Service, Tags, TokenSerial,
    is_playlist,
};

use super::endings::{Endings, LastPlaylist};
use super::merge::{Merged, etag_of, merged};
use super::playlists::Whole;
use super::rivals::StandIn;
use super::spares::Spares;
use super::summary::Summary;
use super::{MEASURING_LEVEL, gaps};
use crate::body::payload::Payload;
use crate::encoder::with_defaults;
use crate::monitor::inputs::{Inputs, Outcome};
use crate::object::{DEFECT, conditions, is_redundant, lock, stored};
use crate::reply::error::{from_service, refusal_in};
use crate::reply::{self, Reply};
use crate::request::Request;
use crate::supported::Operation;
use crate::writer::Writer;

const OUTCOME: &str = "x-shardwright-outcome";
const MERGE_ATTEMPTS: usize = 3;

pub struct Contender {
    input: TokenSerial,
    key: Key,
    is_put: bool,
    /// A put's stored headers and its condition, which a merged playlist has too.
    headers: Vec<u8>,
    condition: Condition,
    lock: Option<Lock>,
    tags: Tags,
}

impl Contender {
    fn new(input: TokenSerial, request: &Request) -> Box<Contender> {
        let key = Key { bucket: request.bucket.into(), key: request.key.into() };
        let is_put = request.head.method != Method::DELETE;
        Box::new(Contender {
            input,
            key,
            is_put,
            headers: Vec::new(),
            condition: Condition::Always,
            lock: None,
            tags: Tags::new(),
        })
    }

    /// The token of a PUT or a DELETE.
    pub fn input_of(operation: &Operation, payload: &Payload) -> Option<TokenSerial> {
        match (operation, &payload.grantee) {
            (Operation::Put(_) | Operation::Delete(_), &Some(Grantee::Token(input))) => Some(input),
            _ => None,
        }
    }

    /// A write that has lost, although this server had not heard that its prefix is redundant.
    pub fn unforeseen(
        input: TokenSerial,
        request: &Request,
        answer: &S3Result<Reply>,
    ) -> Option<Box<Contender>> {
        let refusal = refusal_in(answer.as_ref().err()?)?;
        matches!(refusal, Refusal::Duplicate { .. } | Refusal::GoesBack { .. })
            .then(|| Contender::new(input, request))
    }

    /// Has the payload summed up, if this is such a write.
    pub fn enter(
        shared: &Arc<dyn Service>,
        spares: &Arc<Spares>,
        operation: &Operation,
        request: &Request,
        payload: &mut Payload,
    ) -> S3Result<Option<Box<Contender>>> {
        let (Operation::Put(key) | Operation::Delete(key), &Some(Grantee::Token(input))) =
            (operation, &payload.grantee)
        else {
            return Ok(None);
        };
        let service = &**shared;
        if !is_redundant(service, key) {
            return Ok(None);
        }
        let mut contender = Contender::new(input, request);
        if let Operation::Put(_) = operation {
            let headers = &request.head.headers;
            contender.headers = stored::encode(&with_defaults(&key.key, headers))?;
            contender.condition = conditions::of_write(headers)?;
            contender.lock = lock::asked_by(service, headers)?;
            contender.tags = crate::tags::asked_by(headers)?;
            if is_playlist(&key.key)
                && headers.get(CONTENT_ENCODING).is_some_and(|it| it != "identity")
            {
                return Err(s3_error!(
                    InvalidRequest,
                    "a redundant encoder's playlist must be plain text"
                ));
            }
            let (budgets, connection) = (payload.budgets(), payload.connection());
            let mut summary = Summary::new(
                shared,
                spares,
                (input, key),
                headers.contains_key(DEFECT),
                budgets,
                connection,
            );
            // It would make the put's own condition fail.
            if is_playlist(&key.key) && contender.condition == Condition::Always {
                let headers = stored::without_checksums(&contender.headers)?;
                let tags = contender.tags.clone();
                summary.stand_in = Some(StandIn { input, key: key.clone(), headers, tags });
            }
            payload.summary = Some(summary.into());
        }
        Ok(Some(contender))
    }

    /// The answer to the write, given what an ordinary one would get.
    pub async fn conclude(
        &self,
        shared: &Arc<dyn Service>,
        inputs: &Inputs,
        endings: &Arc<Endings>,
        payload: &mut Payload<'_>,
        mut answer: S3Result<Reply>,
    ) -> S3Result<Reply> {
        let service = &**shared;
        let (mut won, lost, status) = match self.is_put {
            true => (Outcome::Won, Outcome::Duplicate, StatusCode::OK),
            false => (Outcome::Deleted, Outcome::Kept, StatusCode::NO_CONTENT),
        };
        if let Some(Refusal::GoesBack { .. }) = answer.as_ref().err().and_then(refusal_in) {
            match self.merge_persistently(service, payload).await {
                Ok(Some((outcome, reply))) => (won, answer) = (outcome, Ok(reply)),
                Ok(None) => {}
                Err(error) => answer = Err(error),
            }
        }
        let count =
            |outcome| inputs.count(self.input, &self.key.bucket, outcome, service.time().latest_ms);
        let (outcome, mut reply) = match answer.as_ref().err().and_then(refusal_in) {
            Some(Refusal::Duplicate { position, etag } | Refusal::GoesBack { position, etag }) => {
                (lost, reply::at(position, tagged(status, etag)))
            }
            // Each start of an encoder sends an init segment, which may have its date.
            Some(Refusal::NameReused { position, etag })
                if payload.summary.as_ref().is_some_and(|it| it.is_init_segment()) =>
            {
                (lost, reply::at(position, tagged(status, etag)))
            }
            Some(Refusal::NameReused { .. }) => {
                count(Outcome::Refused);
                return answer;
            }
            _ => (won, answer?),
        };
        if let (Outcome::Duplicate, Some(summary)) = (outcome, &payload.summary)
            && summary.content.window().is_some_and(|window| window.has_ended)
            && let Some(text) = summary.text()
        {
            let last = LastPlaylist { text: text.into(), headers: self.headers.clone() };
            endings.keep(&self.key, last).await;
        }
        if matches!(outcome, Outcome::Duplicate)
            && self.key.key.ends_with(".m3u8")
            && self.condition == Condition::Always
            && service.level() >= MEASURING_LEVEL
        {
            // The answer holds even if this fails, and the input's next playlist tries again.
            self.fill_gaps(service, payload).await;
        }
        count(outcome);
        if !matches!(outcome, Outcome::Won | Outcome::Deleted) {
            reply.headers_mut().insert(OUTCOME, HeaderValue::from_static(outcome.name()));
        }
        Ok(reply)
    }

    /// Puts a playlist that has what is new in the encoder's, and does not go back.
    async fn merge(
        &self,
        writer: Writer,
        service: &dyn Service,
        payload: &mut Payload<'_>,
    ) -> S3Result<Option<(Outcome, Reply)>> {
        let (connection, pool) = (payload.connection(), &payload.budgets().playlists);
        let Some(own) = payload.summary.as_ref().and_then(|it| it.text()) else { return Ok(None) };
        let held = match Whole::read(service, connection, pool, &self.key).await {
            Err(error) if refusal_in(&error) == Some(Refusal::NoSuchKey) => None,
            held => Some(held?).filter(|it| self.condition.refusal(Some(&it.info)).is_none()),
        };
        let text = held.as_ref().and_then(|it| merged(own, &it.text, service.time().latest_ms));
        let Some((held, text)) = held.zip(text) else {
            // Another copy may have found something to merge, or may yet.
            writer.forgo(service, self.key.clone()).await.map_err(from_service)?;
            return Ok(None);
        };
        let merged = self.in_place_of(held.info.position, text);
        let stored = merged.put_by(writer, service, connection.client(), payload.class).await;
        let (position, etag) = stored.map_err(from_service)?;
        Ok(Some(stored_for(payload, position, etag)))
    }

    /// Lists the segments of a playlist that has lost, where the stored one has gaps.
    async fn fill_gaps(&self, service: &dyn Service, payload: &mut Payload<'_>) -> Option<()> {
        let (connection, pool) = (payload.connection(), &payload.budgets().playlists);
        let own = payload.summary.as_ref().filter(|it| it.content.window().is_some())?.text()?;
        for _ in 0..MERGE_ATTEMPTS {
            let held = Whole::read(service, connection, pool, &self.key).await.ok()?;
            let filled = self.in_place_of(held.info.position, gaps::filled(&held.text, own)?);
            let stored = filled.put(service, connection.client(), payload.class).await;
            if !matches!(stored, Err(Error::Refused(Refusal::ConditionFailed))) {
                return stored.ok().map(drop);
            }
        }
        None
    }

    fn in_place_of(&self, position: Position, text: Vec<u8>) -> Merged {
        Merged {
            input: self.input,
            key: self.key.clone(),
            headers: self.headers.clone(),
            lock: self.lock,
            tags: self.tags.clone(),
            text,
            condition: Condition::Unchanged(position),
        }
    }

    /// Merges again if the other encoder has written meanwhile.
    async fn merge_persistently(
        &self,
        service: &dyn Service,
        payload: &mut Payload<'_>,
    ) -> S3Result<Option<(Outcome, Reply)>> {
        for attempt in 0..MERGE_ATTEMPTS {
            let writer = payload.writer().nth(attempt);
            match self.merge(writer.clone(), service, payload).await {
                // What it has lost to may be the merge of its own first copy.
                Err(error)
                    if let Some(Refusal::Duplicate { position, etag }) = refusal_in(&error) =>
                {
                    return match writer.was_made(service, self.key.clone()).await {
                        Ok(true) => Ok(Some(stored_for(payload, position, etag))),
                        Ok(false) => Err(error),
                        Err(error) => Err(from_service(error)),
                    };
                }
                Err(error) if refusal_in(&error) == Some(Refusal::ConditionFailed) => {}
                Err(error)
                    if matches!(
                        refusal_in(&error),
                        Some(Refusal::NoSuchKey | Refusal::CalledOff)
                    ) =>
                {
                    break;
                }
                merged => return merged,
            }
        }
        Ok(None)
    }
}

/// The answer to a playlist for which a merge has stored this value.
fn stored_for(payload: &Payload, position: Position, etag: Etag) -> (Outcome, Reply) {
    let own = payload.summary.as_ref().and_then(|it| it.text());
    let outcome = if own.map(etag_of) == Some(etag) { Outcome::Won } else { Outcome::Merged };
    (outcome, reply::at(position, tagged(StatusCode::OK, etag)))
}

fn tagged(status: StatusCode, etag: Etag) -> Reply {
    let mut reply = reply::empty(status);
    reply.headers_mut().insert(ETAG, reply::quoted(etag));
    reply
}
