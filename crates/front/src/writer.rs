//! Carrying out one write that has a place in the order.

use std::pin::pin;
use std::sync::Arc;

use http::request::Parts;
use http::{HeaderValue, StatusCode};
use shardwright_s3::proxying::is_playlist;

use crate::attempt::Body;
use crate::course::{Fate, Repeat, Settled};
use crate::credentials::{self, ProvenTokens};
use crate::delivery::Delivery;
use crate::ids::{Ids, Sender, Slot, has_own_id};
use crate::order::Place;
use crate::reply::{Reply, Teller};
use crate::servers::Servers;
use crate::tape::Tape;
use crate::watched::Watched;

/// What all writes share.
pub struct Writer {
    servers: Arc<Servers>,
    tokens: ProvenTokens,
    ids: Ids,
}

pub struct Write<'a> {
    pub writer: &'a Writer,
    pub head: &'a Parts,
    pub tape: &'a Tape,
    pub place: &'a Place,
    pub teller: &'a Teller,
    /// The id that the front has given it.
    pub id: &'a Watched<Option<HeaderValue>>,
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
}

impl<'a> Write<'a> {
    pub fn is_playlist(&self) -> bool {
        is_playlist(self.place.path())
    }

    pub fn recognise(&self) -> bool {
        self.writer.recognise(self.tape, self.place)
    }

    /// A client's own id must stay, since other copies may have it.
    pub fn new_id(&self) -> Option<(Slot<'a>, HeaderValue)> {
        if has_own_id(self.head) {
            return None;
        }
        let mut slot = self.writer.ids.slot(Sender::of(self.head, self.place.sender()));
        let id = slot.new_id();
        self.id.change(|noted| *noted = Some(id.clone()));
        Some((slot, id))
    }

    /// Has it settled, and learns from that of its token. It may take effect once `turn` has ended.
    pub async fn run(&self, repeat: Repeat, turn: impl Future<Output = ()>) -> (Fate, Reply) {
        let Write { writer: Writer { servers, tokens, .. }, head, tape, place, .. } = *self;
        let has_token = credentials::has_token(head);
        let mut delivery = Delivery::new(servers, (head, tape), repeat, Some(self));
        let mut written = pin!(delivery.run(turn));
        let Settled { fate, reply } = tokio::select! {
            biased;
            settled = &mut written => settled,
            () = tape.proven(), if has_token && !tape.is_proven() => {
                tokens.add(place.sender());
                written.await
            }
        };
        if has_token && reply.status.is_success() {
            tokens.add(place.sender());
        } else if reply.status == StatusCode::FORBIDDEN {
            tokens.remove(place.sender());
        }
        let whole = |body| match body {
            Body::Whole(bytes) => bytes,
            Body::Arriving(_) => unreachable!("the answer to a write is read whole"),
        };
        (fate, reply.map(whole))
    }
}
