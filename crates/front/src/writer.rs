//! Carrying out one spooled write: in its turn, and under one write id.
//!
//! A write that must wait may still be sent early, without its end. That lets a server refuse a
//! stranger's, and take a long upload that the spool could not keep.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::FusedFuture;
use http::request::Parts;
use http::{HeaderValue, StatusCode};
use shardwright_api::Refusal;
use shardwright_s3::proxying::{ORDERED_HEADER, WRITE_ID_HEADER, is_playlist};
use tokio::time::sleep;

use crate::attempt::{Body, Repeat};
use crate::credentials::{self, ProvenTokens};
use crate::delivery::{Delivery, TICK};
use crate::http1;
use crate::ids::{Ids, Sender};
use crate::jobs::is_refusal;
use crate::order::Place;
use crate::presence::{Signer, departed_signer};
use crate::reply::Reply;
use crate::servers::Servers;
use crate::tape::Tape;

/// An early attempt at a write that has become whole keeps its server waiting for this long.
const EARLY_GRACE: Duration = Duration::from_secs(2);

pub struct Writer {
    servers: Arc<Servers>,
    tokens: ProvenTokens,
    ids: Ids,
}

impl Writer {
    pub fn new(name: String, servers: Arc<Servers>) -> Writer {
        Writer { servers, tokens: ProvenTokens::default(), ids: Ids::new(name) }
    }

    /// Proves a write if its token has been accepted before. Says whether it is proven.
    pub fn recognise(&self, tape: &Tape, place: &Place) -> bool {
        if !tape.is_proven() && self.tokens.has(place.sender()) {
            tape.prove();
        }
        tape.is_proven()
    }

    /// Has a write stored or refused, and learns from that of its token.
    pub async fn write(&self, head: &Parts, tape: &Tape, place: &Place) -> Reply {
        let has_token = credentials::has_token(head);
        let mut written = pin!(self.write_in_turn(head, tape, place));
        let reply = tokio::select! {
            reply = &mut written => reply,
            () = tape.proven(), if has_token && !tape.is_proven() => {
                self.tokens.add(place.sender());
                written.await
            }
        };
        if has_token && reply.status.is_success() {
            self.tokens.add(place.sender());
        } else if reply.status == StatusCode::FORBIDDEN {
            self.tokens.remove(place.sender());
        }
        reply
    }

    async fn write_in_turn(&self, head: &Parts, tape: &Tape, place: &Place) -> Reply {
        place.await_backlog().await;
        let mut early = Box::pin(self.send_early(head, tape, place).fuse());
        tokio::select! {
            biased;
            () = place.await_turn() => {}
            Some(refusal) = &mut early => return refusal,
        }
        // No attempt can have ended before the turn is given.
        if head.extensions.get().is_some_and(Signer::is_long_gone) {
            return Reply::forsaken();
        }
        // The date in a playlist's id says which version is the newest, so it must be that of its turn.
        let early = Some(early).filter(|it| !it.is_terminated() && !is_playlist(place.path()));
        tape.give_turn();
        if let Some(early) = early
            && let Some(reply) = early.await
        {
            return reply;
        }
        Box::pin(self.store(head.clone(), tape, place)).await
    }

    /// Sends a write before its turn, for as long as that is of use. It returns only an answer that stands.
    async fn send_early(&self, head: &Parts, tape: &Tape, place: &Place) -> Option<Reply> {
        let needs_proof = || !self.recognise(tape, place) && credentials::can_be_proven(head);
        let may_be_long = http1::has_body(&head.headers) && !is_playlist(place.path());
        let is_of_use = || {
            let is_arriving = may_be_long && !tape.is_whole();
            let is_blocking = is_arriving && place.follows_slow_client();
            tape.set_blocking(is_blocking);
            needs_proof() || is_blocking || is_arriving && !tape.is_held_back()
        };
        let reply = loop {
            let should_begin = async {
                sleep(TICK).await;
                while !(is_of_use() && self.servers.are_serving().await) {
                    if !needs_proof() && (!may_be_long || tape.is_whole()) {
                        return false;
                    }
                    sleep(TICK).await;
                }
                true
            };
            tokio::select! {
                biased;
                () = tape.turn() => return None,
                should_begin = should_begin => should_begin.then_some(())?,
            }
            let useless = async {
                let is_recent = || may_be_long && tape.moved_at().elapsed() < EARLY_GRACE;
                while tape.has_turn() || !tape.has_room() || is_of_use() || is_recent() {
                    sleep(TICK).await;
                }
            };
            tokio::select! {
                reply = Box::pin(self.store(head.clone(), tape, place)) => break reply,
                () = useless => {}
            }
        };
        // Any other refusal may rest on the key as it was before the earlier writes.
        let is_strangers = !tape.is_proven() && matches!(reply.status.as_u16(), 400 | 401 | 403);
        let may_have_happened = tape.can_end() && !reply.status.is_client_error();
        (is_strangers || may_have_happened || !tape.has_start()).then_some(reply)
    }

    async fn store(&self, mut head: Parts, tape: &Tape, place: &Place) -> Reply {
        head.headers.insert(ORDERED_HEADER, HeaderValue::from_static("true"));
        let mut slot = self.ids.slot(Sender::of(&head, place.sender()));
        // Voters that are short of room may find the id of a long upload too old.
        // A playlist's date must stay, and so must a client's own id, which other copies may have.
        let mut may_renew =
            !is_playlist(place.path()) && !head.headers.contains_key(WRITE_ID_HEADER);
        head.headers.entry(WRITE_ID_HEADER).or_insert_with(|| slot.new_id());
        loop {
            let mut delivery = Delivery::new(&self.servers, &head, tape, Repeat::UntilJudged);
            let reply = delivery.run().await.map(|body| match body {
                Body::Whole(bytes) => bytes,
                Body::Arriving(_) => unreachable!("the answer to a write is read whole"),
            });
            if reply.status.is_success() || reply.is_settled() {
                slot.note_accepted();
            }
            let is_too_old = reply.status.is_server_error() && is_refusal(&reply, Refusal::TooLate);
            let can_repeat =
                || !delivery.is_in_doubt() && departed_signer(&head).is_none() && tape.has_start();
            if !(is_too_old && can_repeat() && std::mem::take(&mut may_renew)) {
                return reply;
            }
            head.headers.insert(WRITE_ID_HEADER, slot.new_id());
        }
    }
}
