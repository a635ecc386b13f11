//! What the other tasks tell the [driver](super::driver).

use shardwright_core::ids::ServerId;
use shardwright_core::recovery::lineage::Lineage;
use shardwright_core::recovery::restart;
use shardwright_runtime::rpc::message::Commit;
use shardwright_runtime::rpc::peers::Responder;
use tokio::sync::oneshot;

use super::catch_up::Page;
use super::leading::Proposal;
use super::retention::Archived;
use super::snapshot::Fetched;
use super::wire::Received;

pub(super) enum Event {
    Tick,
    Message(Box<Received>),
    Recovery {
        from: ServerId,
        message: Box<restart::Message>,
        history: Lineage,
    },
    /// A history that a peer has sent, and whether it is that peer's own.
    History {
        from: ServerId,
        history: Lineage,
        is_own: bool,
    },
    Propose(Proposal),
    Committed(Commit),
    WantCommits(ServerId),
    ReadIndex(Responder),
    Lost(ServerId),
    /// This many more of the writer's jobs are durable.
    Persisted(usize),
    /// The index is durable up to here.
    Checkpointed(u64),
    /// A job on the archive is over.
    Archived(Box<Archived>),
    /// Archived entries have been read for a follower.
    Page(Box<Page>),
    /// A snapshot has arrived. The sender is told when Raft has taken it or declined it.
    Fetched(Box<Fetched>, oneshot::Sender<()>),
}
