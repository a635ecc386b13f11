//! Which server of which cluster this is.

use shardwright_core::model::ids::{Owner, Place, ServerId, SetId};
use shardwright_core::model::numbering::{Numbering, Span};
use shardwright_erasure::Shape;

/// Which server of which cluster this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    /// A random number, so that a data directory is never used in the wrong cluster.
    pub cluster: u64,
    /// This server.
    pub me: ServerId,
    /// The size of its set. Other sets may have other sizes.
    pub shape: Shape,
    set: SetId,
    first: ServerId,
}

impl Identity {
    /// The identity of a server in a cluster whose sets have these sizes.
    pub fn new(cluster: u64, me: ServerId, numbering: &Numbering) -> Identity {
        let Span { set, first, shape } = numbering.span_of(me);
        Identity { cluster, me, shape, set, first }
    }

    /// The cluster and server that this server's files and checksums are labelled with.
    pub fn owner(&self) -> Owner {
        self.owner_of(self.me)
    }

    /// The label of any server of this cluster.
    pub fn owner_of(&self, server: ServerId) -> Owner {
        Owner { cluster: self.cluster, server }
    }

    /// The set that this server belongs to.
    pub fn set(&self) -> SetId {
        self.set
    }

    /// The servers of that set.
    pub fn span(&self) -> Span {
        Span { set: self.set, first: self.first, shape: self.shape }
    }

    /// This server's place in its set.
    pub fn place(&self) -> Place {
        self.place_of(self.me)
    }

    /// The place of a server of this set.
    pub fn place_of(&self, server: ServerId) -> Place {
        self.span().place(server)
    }

    /// The server at a place in this set.
    pub fn server(&self, place: Place) -> ServerId {
        self.span().server(place)
    }

    /// All servers of this set, by place.
    pub fn servers(&self) -> impl Iterator<Item = ServerId> + Clone + use<> {
        self.span().servers()
    }

    /// Whether this server is in the first set, which votes unless that role has moved.
    pub fn is_founder(&self) -> bool {
        self.set() == SetId::FIRST
    }

    /// Whether a server is in another set than this one.
    pub fn is_foreign(&self, server: ServerId) -> bool {
        !self.span().contains(server)
    }

    /// The other servers of this one's set.
    pub fn peers(&self) -> impl Iterator<Item = ServerId> + use<> {
        let me = self.me;
        self.servers().filter(move |&server| server != me)
    }
}
