//! What the peers and the voter's other tasks tell the driver.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::Message;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::index::Staged;
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::membership::RaftId;
use shardwright_core::recovery::restart;
use shardwright_core::voting::poll::Standing;
use shardwright_core::voting::takeover;
use shardwright_env::Moment;
use shardwright_runtime::rpc::message::Commit;
use shardwright_runtime::rpc::peers::Responder;
use shardwright_store::archive::{ArchiveFile, Bookmark};
use shardwright_store::{Base, Entry, StoreError};
use tokio::sync::oneshot;

use super::wire::Received;

pub(super) enum Event {
    /// A tick, which was due at this moment.
    Tick(Moment),
    Message(Box<Received>),
    /// A message by which voters recover from a restart.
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
    /// The leader has said that this entry is committed.
    Committed(Commit),
    /// This follower wants to be told of each commit at once.
    WantCommits(ServerId),
    ReadIndex(Responder),
    /// This server's reads want a read index. The sender is dropped if no poll will give one.
    BeginPoll(oneshot::Sender<u64>),
    /// A follower polls this voter.
    Poll {
        from: ServerId,
        number: u64,
    },
    /// A voter has answered a poll.
    Polled {
        from: ServerId,
        number: u64,
        standing: Standing,
    },
    /// A message of this term about the leader's delays.
    Takeover {
        from: ServerId,
        term: u64,
        message: takeover::Message,
    },
    /// The ordering connection to this peer has broken.
    Lost(ServerId),
    /// This many more of the writer's jobs are durable.
    Persisted(usize),
    /// The index is durable up to here.
    Checkpointed(u64),
    /// A job on the archive is over.
    Archived(Box<Archived>),
    /// Archived entries have been read for a follower.
    Page(Box<Page>),
    /// A rationed append has arrived, or is lost.
    Landed(Flight),
    /// A snapshot has arrived. Once Raft has taken it or declined it, the sender is told whether its
    /// offer was of an earlier term.
    Fetched(Box<Fetched>, oneshot::Sender<bool>),
}

/// A record that is not in the log yet.
pub(super) struct Proposal {
    pub(super) data: Bytes,
    /// How much of that comes before a batch's date, and so is the same in every copy.
    pub(super) undated_bytes: usize,
    /// The server that waits for it to commit.
    pub(super) waiter: Option<ServerId>,
}

/// The outcome of a job that adds entries to the archive.
pub(super) struct Archived {
    /// The last entry before the tail when the job began.
    pub(super) after: Base,
    /// The last entry that the job took.
    pub(super) last: Base,
    pub(super) files: Vec<ArchiveFile>,
    pub(super) outcome: Result<(), StoreError>,
}

/// What has been read from the archive for one follower.
pub(super) struct Page {
    pub(super) to: RaftId,
    pub(super) first: u64,
    pub(super) entries: Result<Vec<Entry>, StoreError>,
    pub(super) bookmark: Bookmark,
}

/// How long an append was on its way.
pub(super) struct Flight {
    pub(super) to: ServerId,
    pub(super) bytes: u64,
    /// The same, with all that was in flight before it.
    pub(super) queued_bytes: u64,
    /// When the first of those was sent.
    pub(super) queued_at: Moment,
    pub(super) sent_at: Moment,
    pub(super) took: Duration,
    /// Otherwise it was given up, and its time says nothing of how fast the link is.
    pub(super) has_arrived: bool,
}

/// A snapshot that has been copied, and the message with which to give it to Raft.
pub(super) struct Fetched {
    pub(super) message: Message,
    pub(super) source: ServerId,
    pub(super) history: Lineage,
    pub(super) staged: Arc<dyn Staged>,
}
