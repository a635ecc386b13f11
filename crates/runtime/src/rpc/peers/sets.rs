//! Which servers the other sets have, as far as this server has heard.

use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_core::model::numbering::{Numbering, Span};

use super::Peers;

impl Peers {
    /// Takes the sets' sizes from the replicated state, if they are news.
    pub fn learn_sizes(&self, numbering: &Numbering) {
        if numbering.is_longer_than(&self.numbering.read()) {
            *self.numbering.write() = numbering.clone();
        }
    }

    /// The sizes of this server's set and of all before it.
    pub fn own_sizes(&self) -> Numbering {
        self.numbering.read().through(self.identity.set())
    }

    /// The servers of any set.
    pub fn span(&self, set: SetId) -> Span {
        match set == self.identity.set() {
            true => self.identity.span(),
            false => self.numbering.read().span(set),
        }
    }

    /// The set of any server.
    pub fn set_of(&self, server: ServerId) -> SetId {
        self.numbering.read().set_of(server)
    }
}
