//! A write that has a place in the order, with its credential and its id.

use http::HeaderValue;
use http::request::Parts;
use shardwright_s3::proxying::is_playlist;

use crate::credentials::ProvenTokens;
use crate::facts::Repeat;
use crate::ids::{Ids, Sender, Slot, has_own_id};
use crate::order::Place;
use crate::reply::Teller;
use crate::tape::Tape;

/// What all writes share.
pub struct Writer {
    pub tokens: ProvenTokens,
    ids: Ids,
}

#[derive(Clone, Copy)]
pub struct Write<'a> {
    pub writer: &'a Writer,
    pub head: &'a Parts,
    pub tape: &'a Tape,
    pub place: &'a Place,
    pub teller: &'a Teller,
}

impl Writer {
    pub fn new(name: String) -> Writer {
        Writer { tokens: ProvenTokens::default(), ids: Ids::new(name) }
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
    pub fn new_id(&self, repeat: Repeat) -> Option<(Slot<'a>, HeaderValue)> {
        if has_own_id(self.head) {
            return None;
        }
        let mut slot = self.writer.ids.slot(Sender::of(self.head, self.place.sender(), repeat));
        let id = slot.new_id();
        Some((slot, id))
    }
}
