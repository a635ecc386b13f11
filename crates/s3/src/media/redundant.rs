//! A token's PUT or DELETE under a redundant prefix. The voters decide it (`core/src/model/contest.rs`);
//! this gives them a [`Summary`] to decide by, and turns a loss into a success with the winner's tag.
//!
//! A playlist can deserve to win and yet go back: it starts earlier than the stored one, or it is the
//! last to end but was behind. The voters refuse it, and this puts a *merged* one in its place.

use std::sync::Arc;

use hyper::StatusCode;
use hyper::header::{CONTENT_ENCODING, ETAG, HeaderValue};
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{
    Condition, Content, Etag, Grantee, Key, Refusal, Service, TokenSerial, is_playlist,
};

use super::endings::{Endings, LastPlaylist};
use super::merge::{Merged, merged};
use super::playlists::Whole;
use super::summary::Summary;
use crate::body::payload::Payload;
use crate::encoder::with_defaults;
use crate::monitor::inputs::{Inputs, Outcome};
use crate::object::{DEFECT, conditions, stored};
use crate::reply::error::from_service;
use crate::reply::{self, Reply};
use crate::request::Request;
use crate::supported::Operation;

const OUTCOME: &str = "x-shardwright-outcome";
const MERGE_ATTEMPTS: usize = 3;

pub struct Contender {
    input: TokenSerial,
    key: Key,
    /// A playlist's stored headers and its condition, which a merged one has too.
    headers: Vec<u8>,
    condition: Condition,
}

impl Contender {
    /// Has the payload summed up, if this is such a write.
    pub fn enter(
        service: &dyn Service,
        operation: &Operation,
        request: &Request,
        payload: &mut Payload,
    ) -> S3Result<Option<Box<Contender>>> {
        let (Operation::Put(key) | Operation::Delete(key), &Some(Grantee::Token(input))) =
            (operation, &payload.grantee)
        else {
            return Ok(None);
        };
        if !service.bucket(&key.bucket).is_some_and(|config| config.modes.is_redundant(&key.key)) {
            return Ok(None);
        }
        let mut contender = Contender {
            input,
            key: key.clone(),
            headers: Vec::new(),
            condition: Condition::Always,
        };
        if let Operation::Put(_) = operation {
            let headers = &request.head.headers;
            if is_playlist(&key.key) {
                contender.headers = stored::encode(&with_defaults(&key.key, headers))?;
                contender.condition = conditions::of_write(headers)?;
            }
            if is_playlist(&key.key)
                && headers.get(CONTENT_ENCODING).is_some_and(|it| it != "identity")
            {
                return Err(s3_error!(
                    InvalidRequest,
                    "a redundant encoder's playlist must be plain text"
                ));
            }
            let memory = || payload.budgets().playlists.open(payload.connection());
            payload.summary =
                Some(Summary::new(&key.key, headers.contains_key(DEFECT), memory).into());
        }
        Ok(Some(contender.into()))
    }

    /// The answer to the write, given what an ordinary one would get.
    pub async fn conclude(
        &self,
        service: &dyn Service,
        inputs: &Inputs,
        endings: &Arc<Endings>,
        payload: &mut Payload<'_>,
        mut answer: S3Result<Reply>,
    ) -> S3Result<Reply> {
        let (mut won, lost, status) = match payload.summary {
            Some(_) => (Outcome::Won, Outcome::Duplicate, StatusCode::OK),
            None => (Outcome::Deleted, Outcome::Kept, StatusCode::NO_CONTENT),
        };
        if let Some(Refusal::GoesBack { .. }) = answer.as_ref().err().and_then(refusal_in) {
            match self.merge_persistently(service, payload).await {
                Ok(Some((outcome, reply))) => (won, answer) = (outcome, Ok(reply)),
                Ok(None) => {}
                Err(error) => answer = Err(error),
            }
        }
        let (outcome, mut reply) = match answer.as_ref().err().and_then(refusal_in) {
            Some(Refusal::Duplicate { position, etag } | Refusal::GoesBack { position, etag }) => {
                (lost, reply::at(position, tagged(status, etag)))
            }
            _ => (won, answer?),
        };
        if let (Outcome::Duplicate, Some(summary)) = (outcome, &payload.summary)
            && matches!(summary.content, Content::Playlist(window) if window.has_ended)
            && let Some(text) = summary.text()
        {
            let last = LastPlaylist { text: text.into(), headers: self.headers.clone() };
            endings.keep(&self.key, last).await;
        }
        inputs.count(self.input, &self.key.bucket, outcome, service.time().latest_ms);
        if !matches!(outcome, Outcome::Won | Outcome::Deleted) {
            reply.headers_mut().insert(OUTCOME, HeaderValue::from_static(outcome.name()));
        }
        Ok(reply)
    }

    /// Puts a playlist that has what is new in the encoder's, and does not go back.
    async fn merge(
        &self,
        service: &dyn Service,
        payload: &mut Payload<'_>,
    ) -> S3Result<Option<(Outcome, Reply)>> {
        let (connection, pool) = (payload.connection(), &payload.budgets().playlists);
        let Some(own) = payload.summary.as_ref().and_then(|it| it.text()) else { return Ok(None) };
        let held = Whole::read(service, connection, pool, &self.key).await?;
        if let Some(refusal) = self.condition.refusal(Some(&held.info)) {
            return Err(from_service(refusal.into()));
        }
        let Some(text) = merged(own, &held.text, service.time().latest_ms) else { return Ok(None) };
        let outcome = if text == own { Outcome::Won } else { Outcome::Merged };
        let (key, headers) = (self.key.clone(), self.headers.clone());
        let merged = Merged { input: self.input, key, headers, text, replaces: held.info.position };
        let stored = merged.put(service, connection.client(), payload.class).await;
        let (position, etag) = stored.map_err(from_service)?;
        Ok(Some((outcome, reply::at(position, tagged(StatusCode::OK, etag)))))
    }

    /// Merges again if the other encoder has written meanwhile.
    async fn merge_persistently(
        &self,
        service: &dyn Service,
        payload: &mut Payload<'_>,
    ) -> S3Result<Option<(Outcome, Reply)>> {
        for _ in 0..MERGE_ATTEMPTS {
            match self.merge(service, payload).await {
                Err(error) if refusal_in(&error) == Some(Refusal::ConditionFailed) => {}
                Err(error) if refusal_in(&error) == Some(Refusal::NoSuchKey) => break,
                merged => return merged,
            }
        }
        Ok(None)
    }
}

fn refusal_in(error: &S3Error) -> Option<Refusal> {
    error.source()?.downcast_ref().copied()
}

fn tagged(status: StatusCode, etag: Etag) -> Reply {
    let mut reply = reply::empty(status);
    reply.headers_mut().insert(ETAG, reply::quoted(etag));
    reply
}
