//! Which server of which cluster this is.

use serde::{Deserialize, Serialize};
use shardwright_core::model::ids::{Owner, ServerId, SetId};
use shardwright_erasure::Shape;

/// Which server of which cluster this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// A random number, so that a data directory is never used in the wrong cluster.
    pub cluster: u64,
    /// This server.
    pub me: ServerId,
    /// The size of each set.
    pub shape: Shape,
}

impl Identity {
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
        self.me.set(self.shape)
    }

    /// Whether this server is in the first set, and so runs Raft.
    pub fn is_voter(&self) -> bool {
        self.set() == SetId::FIRST
    }

    /// Whether a server is in another set than this one.
    pub fn is_foreign(&self, server: ServerId) -> bool {
        server.set(self.shape) != self.set()
    }

    /// The other servers of this one's set.
    pub fn peers(&self) -> impl Iterator<Item = ServerId> + use<> {
        let me = self.me;
        self.set().servers(self.shape).filter(move |&server| server != me)
    }
}
