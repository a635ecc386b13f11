//! One server: gateway, holder and voter.
//!
//! - As a gateway it takes a client's [`write`]: into a pack, onto the disks, and into the order.
//! - As a [`holder`] it keeps shares for all gateways, and prunes and repairs them.
//! - In the first set, as a [`voter`] it runs Raft and applies the log to the index, and as a
//!   [`relay`] it acts for the servers of the other sets, each of which is a [`subscriber`].
//!   Either way the rest of the server sees an [`order`].
//! - As a [`reader`] it turns extents back into bytes, for a client's [`download`].
//!
//! The decisions that safety rests on are in `shardwright_core`. This crate carries them out, and
//! reaches time, disk and network only through `shardwright_host`, so the simulator runs it as is.

mod addresses;
mod admission;
mod boot;
mod chores;
mod compactor;
mod context;
mod divergence;
mod expirer;
#[cfg(test)]
mod fuzz;
mod holder;
mod isolation;
mod keyring;
mod lag;
mod leaving;
mod link_rate;
mod lost;
mod message;
mod monitor;
mod order;
mod peers;
mod read;
mod relay;
mod server;
mod service;
mod settings;
mod space;
mod status;
mod subscriber;
mod survey;
mod voter;
mod waiting;
mod watch;
mod write;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_code::Shape;
use shardwright_core::head::Head;
use shardwright_core::ids::{Generation, Owner, ServerId, SetId};
use shardwright_core::index::{self, Index};
use shardwright_host::{Disk, Host, Inbox, Lane, Network};
use shardwright_store::{IndexSizes, LsmIndex};

pub use crate::boot::{abandon_history, format, inspect, refound};
use crate::context::Context;
pub use crate::context::Stop;
use crate::keyring::Keeper;
use crate::server::Server;
pub use crate::settings::Settings;
use crate::watch::Watch;

/// Which server of which cluster this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// A random number, so that a data directory is never used in the wrong cluster.
    pub cluster: u64,
    /// This server.
    pub me: ServerId,
    /// The size of each set.
    pub shape: Shape,
}

impl Seat {
    /// The name that this server's files and checksums bear.
    pub fn owner(&self) -> Owner {
        self.owner_of(self.me)
    }

    /// The same for any server of this cluster.
    fn owner_of(&self, server: ServerId) -> Owner {
        Owner { cluster: self.cluster, server }
    }

    fn set(&self) -> SetId {
        self.me.set(self.shape)
    }

    fn is_voter(&self) -> bool {
        self.set() == SetId::FIRST
    }

    /// Whether a server is in another set than this one.
    fn is_foreign(&self, server: ServerId) -> bool {
        server.set(self.shape) != self.set()
    }

    /// The other servers of this one's set.
    fn peers(&self) -> impl Iterator<Item = ServerId> + use<> {
        let me = self.me;
        self.set().servers(self.shape).filter(move |&server| server != me)
    }
}

/// Where the index is kept. A server has an [`LsmDir`], which the simulator wraps to observe it.
pub trait IndexDir: Send + Sync {
    /// Makes a durable, empty index, in place of any old one.
    fn create(&self) -> index::Result<Arc<dyn Index>>;
    /// Opens the index at its last checkpoint.
    fn open(&self) -> index::Result<Arc<dyn Index>>;
}

/// The index in a data directory.
pub struct LsmDir {
    /// The data directory.
    pub disk: Arc<dyn Disk>,
    /// Whose it is.
    pub owner: Owner,
    /// The sizes of the index's parts.
    pub sizes: IndexSizes,
}

impl LsmDir {
    /// With the sizes that a real server uses.
    pub fn new(disk: Arc<dyn Disk>, owner: Owner) -> LsmDir {
        LsmDir { disk, owner, sizes: IndexSizes::default() }
    }
}

impl IndexDir for LsmDir {
    fn create(&self) -> index::Result<Arc<dyn Index>> {
        Ok(Arc::new(LsmIndex::create(self.disk.clone(), self.owner, self.sizes)?))
    }

    fn open(&self) -> index::Result<Arc<dyn Index>> {
        Ok(Arc::new(LsmIndex::open(self.disk.clone(), self.owner, self.sizes)?))
    }
}

/// Everything outside a server.
#[derive(Clone)]
pub struct Surroundings {
    /// Time, tasks and randomness.
    pub host: Host,
    /// The data directory.
    pub disk: Arc<dyn Disk>,
    /// The index, which is part of a voter's data directory.
    pub index: Arc<dyn IndexDir>,
    /// The other servers.
    pub network: Arc<dyn Network>,
    /// The `host:port` at which they can reach this one.
    pub address: String,
    /// The cluster's generation, as the configuration has it. The disk or a peer may know a later one.
    pub generation: Generation,
}

/// A running server. Clients reach it as a `shardwright_api::Service`, and peers as an [`Inbox`].
pub struct Node {
    context: Arc<Context>,
    /// There is none until the disk has been loaded and found to be current.
    server: Watch<Option<Arc<Server>>>,
    keeper: Arc<Keeper>,
}

impl Node {
    /// Starts a server. It loads its disk, or rejoins without one, in the background.
    pub fn start(seat: Seat, settings: Settings, surroundings: Surroundings) -> Arc<Node> {
        let context = Arc::new(Context::new(seat, settings, surroundings));
        let keeper = Keeper::new(context.host.clone());
        let node = Arc::new(Node { context: context.clone(), server: Watch::new(None), keeper });
        context.spawn_vital(boot::await_recovery(context.clone()));
        let booting = node.clone();
        context.spawn_vital(async move {
            let context = &booting.context;
            let start =
                async { Server::start(context, &booting.keeper, boot::boot(context).await?).await };
            let server = tokio::select! {
                biased;
                server = start => server?,
                never = boot::announce(context) => match never {},
            };
            booting.keeper.start(&server.order);
            booting.server.set(Some(server));
            Ok(())
        });
        node
    }

    /// Returns when the server cannot go on. The process must then end.
    pub async fn stopped(&self) -> Stop {
        self.context.stopped().await
    }

    /// The head of the replicated state as far as it is applied here, if this is a running voter.
    pub fn applied_head(&self) -> Option<Arc<Head>> {
        Some(self.server.get()?.order.voter()?.state().head)
    }
}

impl Inbox for Node {
    fn receive(&self, from: ServerId, lane: Lane, frame: Bytes) {
        self.context.peers.receive(from, lane, frame);
    }

    fn broken(&self, peer: ServerId, lane: Lane) {
        self.context.peers.broken(peer, lane);
    }
}
