//! What servers say to each other.

mod raft;
mod relay;
mod set_report;
mod watch;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_api::{Loss, NodeStatus, Tally};
use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{Generation, Incarnation, PackId, Serial, ServerId};
use shardwright_core::model::index::TableInfo;
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::record::{Cover, Record, Rejoin};
use shardwright_core::model::rows::{Extent, MAX_PACK_BYTES, Pack};
use shardwright_core::model::seal::Sealed;
use shardwright_core::model::watermarks::Watermarks;
use shardwright_core::policy::placement::Fitness;
use shardwright_core::policy::room::{Headroom, Purpose};
use shardwright_core::recovery::snapshot::Summary;
use shardwright_core::recovery::{Run, Stage, restart};
use shardwright_core::voting::disk_budget::IndexRoom;
use shardwright_env::{Frame, MAX_FRAME_BYTES};
use shardwright_erasure::Level;

pub use self::raft::RaftMessage;
pub use self::relay::{
    Changes, Follow, FollowReply, RelayReply, RelayRequest, RelayStatus, StaleRows, Update,
};
pub use self::set_report::SetReport;
pub use self::watch::{
    KeyHash, MAX_WATCHED_KEYS, POLL_HOLD, WatchAction, WatchReply, WatchRequest,
};
use crate::lag::ApplyProgress;

// A pack travels in one frame, and so does a share, which with its checksums can be a little larger.
const _: () = assert!(2 * MAX_PACK_BYTES as usize <= MAX_FRAME_BYTES);

/// The most packs that one request asks about.
pub const MAX_LISTED_PACKS: usize = 4096;

/// One frame.
#[derive(Debug, Serialize, Deserialize)]
pub struct Envelope {
    /// A server hears only servers of its own generation.
    pub generation: Generation,
    pub body: Body,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Body {
    Ping {
        /// The sender's run.
        run: Run,
        stage: Stage,
        clock: Clock,
        report: Report,
    },
    /// The sender has halted, because these two histories have diverged. Only voters are sent them.
    Halted(Vec<Lineage>),
    /// The sender cannot reach this voter, and asks the receiver to pass a frame on to it.
    PassOn {
        to: ServerId,
        frame: Bytes,
    },
    /// A frame that another voter has asked the sender to pass on.
    PassedOn {
        from: ServerId,
        frame: Bytes,
    },
    Notice(Notice),
    Request(u64, Request),
    Reply(u64, Reply),
    /// The cluster has been recovered into this generation, which is later than the receiver's.
    Recovered(Generation),
}

/// How pings measure round trips, without replies and without comparing two servers' clocks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Clock {
    /// The sender's time.
    pub sent_us: u64,
    /// The run and the `sent_us` of the receiver's last ping, the latter plus the time since that ping
    /// arrived; or nothing, if that was long ago.
    pub echo_us: Option<(Run, u64)>,
}

/// What a server says of itself, several times a second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub status: NodeStatus,
    /// It has loaded its disk, and takes shares.
    pub serving: bool,
    /// It is a voter with no change of its seat under way.
    pub is_settled_voter: bool,
    /// The leader that a voter follows.
    pub leader: Option<ServerId>,
    /// The servers of its set that it cannot reach.
    pub unheard: Vec<ServerId>,
    /// It is about to stop, and should be given no work that another can do.
    pub leaving: bool,
    /// Its room for shares.
    pub headroom: Headroom,
    /// Its file system has lately refused a share.
    pub has_refused: bool,
    pub index: IndexRoom,
    /// The Raft index of a voter's last checkpoint. The others keep their logs from there on.
    pub checkpointed: u64,
    /// How far it had applied the order a while ago.
    pub progress: ApplyProgress,
    /// It is seconds behind the others in applying the order.
    pub is_lagging: bool,
    /// How long it makes others wait: its typical round trip, or its disk's delay if that is more.
    pub lag_us: u32,
    /// The Raft index at which it has nothing to repair, prune or reclaim, if there is one. Its
    /// `headroom` then stays as it is until something more is ordered.
    pub balanced_at: Option<u64>,
    /// The same index, if it has nothing to compact either.
    pub settled_at: Option<u64>,
    /// The classes of write that its clients have made lately.
    pub write_classes: WriteClasses,
    /// What it has answered lately. Boxed, since every message is as large as the largest.
    pub tally: Box<Tally>,
}

/// The classes of write that a gateway has had lately. It is sent in pings.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WriteClasses {
    pub live: bool,
    pub bulk: bool,
}

/// An entry that is committed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub index: u64,
    pub term: u64,
}

/// A message that gets no reply.
#[derive(Debug, Serialize, Deserialize)]
pub enum Notice {
    Raft(RaftMessage),
    /// Between voters, with as much of the sender's committed history as a Raft message has.
    Recovery(restart::Message, Lineage),
    /// To the leader. The proposer learns the outcome by applying the log.
    Propose(Record),
    /// From the leader, to those who are waiting for it. Others learn with the next entries.
    Committed(Commit),
    /// A committed history for the receiver to compare with its own.
    History {
        history: Lineage,
        /// It is the sender's, who was shown too little of the receiver's to compare the two.
        is_own: bool,
    },
    /// From a subscriber to its relay: pass this on to the leader, once.
    ProposeOnce(Record),
    /// To the leader: reads wait at the sender, so tell it of each commit at once for a while.
    WantCommits,
}

/// A message that gets the [`Reply`] of the same name, or [`Reply::Refused`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Code this pack, and get it covered.
    Disperse { pack: PackId, bytes: Bytes },
    /// Put these layers on disk.
    Store {
        to: Incarnation,
        purpose: Purpose,
        pack: PackId,
        first_layer: Level,
        layers: Vec<Sealed>,
    },
    /// Keep this run of a pack in memory, for others to borrow.
    FanOutPart { pack: PackId, start: u32, bytes: Bytes },
    /// Borrow this pack, and store a share of the level in `plan`. The reply is that of `Store`.
    FanOutGather { to: Incarnation, purpose: Purpose, pack: PackId, plan: FanOutPlan },
    /// The blocks of layer 0 that hold these bytes.
    Fragment { pack: PackId, start: u32, end: u32, priority: Priority },
    /// To a pack's gateway or lender: these bytes of it, if it is still in memory.
    Recent { pack: PackId, start: u32, end: u32, priority: Priority },
    /// Of all the layers held, the blocks that are needed to decode these columns of layer 0.
    Share { pack: PackId, pack_len: u32, start: u32, end: u32 },
    /// The receiver's share of this pack may have been miscoded. Nobody waits for the reply.
    Doubt { pack: PackId },
    /// Decode this pack, and code these layers of the asker's share.
    Rebuild { id: PackId, pack: Pack, first_layer: Level, level: Level },
    /// To the leader: how far must a reader have applied?
    ReadIndex,
    /// To a voter: something of the checkpoint that it keeps for this pass of the asker's copy.
    Snapshot { pass: u64, request: SnapshotRequest },
    /// To a voter: propose this for a server that has no incarnation.
    Rejoin(Rejoin),
    /// To a server of the extent's set: these bytes of the extent, through its cache.
    Extent { extent: Extent, start: u32, end: u32, priority: Priority },
    /// From a subscriber to its relay.
    Relay(RelayRequest),
    /// Some padding, with which the asker measures its link.
    Probe,
    /// How good a place is the receiver's set for new packs?
    Fitness,
    /// How are the servers of the receiver's set doing?
    SetReport,
    /// Which level of each of these packs does the receiver have on disk?
    Levels(Vec<PackId>),
    /// From a guest: give each of these packs a cover that stands now, in place of its old one.
    Confirm(Vec<(PackId, Cover)>),
    /// What can the receiver vouch for at present?
    Watermarks,
    /// Which packs of the receiver's set cannot be rebuilt?
    LostPacks(LossQuery),
    /// To a voter: how long ago did it last hear from a majority of the voters?
    MajorityAge,
    /// To a voter: tell the asker of puts to some keys.
    Watch(WatchRequest),
}

/// Where a pack can be borrowed: from these servers, in equal runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FanOutPlan {
    pub len: u32,
    pub checksum: u32,
    /// The level of the share to make.
    pub level: Level,
    pub sources: Vec<ServerId>,
}

impl FanOutPlan {
    pub fn runs(&self) -> impl Iterator<Item = (ServerId, Range<u32>)> {
        let bound = |at: u64| (u64::from(self.len) * at / self.sources.len() as u64) as u32;
        self.sources.iter().zip(0..).map(move |(&lender, at)| (lender, bound(at)..bound(at + 1)))
    }
}

/// Which packs of a set to check.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LossQuery {
    /// One page of those that too few servers vouch for, from this serial on.
    From(Serial),
    Among(Vec<PackId>),
}

/// The answer to a [`LossQuery`].
#[derive(Debug, Serialize, Deserialize)]
pub struct LostPacks {
    pub packs: BTreeMap<PackId, Loss>,
    /// The serial at which the next page begins, if there is one.
    pub next: Option<Serial>,
}

/// The [rank](shardwright_env::Rank) of the read that a request is a part of, without reference to a
/// clock. The reply takes the same place in its own server's queue, so every link serves reads in one order.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Priority {
    /// How long ago the read began.
    pub age_ms: u16,
    /// The bytes that it must move in all.
    pub bytes: u32,
}

impl Request {
    pub fn priority(&self) -> Priority {
        match *self {
            Request::Extent { priority, .. }
            | Request::Fragment { priority, .. }
            | Request::Recent { priority, .. } => priority,
            _ => Priority::default(),
        }
    }

    /// Whether this asks for bytes of a value or of a share, on behalf of a read.
    pub fn asks_for_bytes(&self) -> bool {
        use Request::{Extent, Fragment, Recent, Share};
        matches!(self, Extent { .. } | Fragment { .. } | Recent { .. } | Share { .. })
    }

    /// Whether a server of another set may ask this. The rest concern the shares of one set.
    pub fn is_for_anyone(&self) -> bool {
        use Request::{Disperse, Extent, Fitness, Recent, Rejoin, Relay, SetReport};
        matches!(
            self,
            Disperse { .. }
                | Recent { .. }
                | Extent { .. }
                | Rejoin(_)
                | Relay(_)
                | Fitness
                | SetReport
                | Request::Confirm(_)
                | Request::LostPacks(_)
                | Request::MajorityAge
                | Request::Watch(_)
        )
    }
}

/// What a voter that copies a snapshot wants of its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotRequest {
    /// A page of the list of tables. The first page begins the pass.
    Tables { from: u32 },
    /// Some bytes of the table with this id.
    Chunk { table: u64, offset: u64, len: u32 },
    /// The pass is over.
    Release,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The server cannot or will not; also stands for a server that cannot be reached.
    Refused,
    /// There is no room on disk.
    Full,
    Disperse(Cover),
    /// The level that is now on disk.
    Store(Option<Level>),
    FanOutPart,
    Fragment(Sealed),
    Recent(Bytes),
    Share(Vec<Sealed>),
    Doubt,
    Rebuild(Vec<Sealed>),
    ReadIndex(Commit),
    Tables {
        summary: Summary,
        tables: Vec<TableInfo>,
    },
    Chunk {
        bytes: Bytes,
        sum: u32,
    },
    Rejoin(Effect),
    Extent {
        bytes: Bytes,
        was_cached: bool,
    },
    /// The server was reached, but too few of its set were.
    Short,
    /// The server has too much to do.
    Busy,
    Relay(RelayReply),
    Probe(Bytes),
    Fitness(Fitness),
    SetReport(SetReport),
    Levels(Incarnation, Vec<Option<Level>>),
    Confirm(Vec<Option<Cover>>),
    Watermarks(Watermarks),
    LostPacks(LostPacks),
    MajorityAge(Duration),
    Watch(WatchReply),
}

impl Envelope {
    /// A frame is the envelope without its bulk fields, their lengths, and then their bytes, which
    /// are thus never copied on the way out or in.
    pub fn encode(mut self) -> Frame {
        let bulk: Vec<Bytes> = self.bulk().into_iter().map(std::mem::take).collect();
        let lens: Vec<usize> = bulk.iter().map(Bytes::len).collect();
        let head = postcard::to_extend(&(self, lens), Vec::with_capacity(128));
        let head = Bytes::from(head.expect("a message serializes"));
        std::iter::once(head).chain(bulk.into_iter().filter(|bytes| !bytes.is_empty())).collect()
    }

    pub fn decode(frame: &Bytes) -> Option<Envelope> {
        let ((mut envelope, lens), mut rest) =
            postcard::take_from_bytes::<(Envelope, Vec<usize>)>(frame).ok()?;
        for (field, len) in envelope.bulk().into_iter().zip(lens) {
            *field = frame.slice_ref(rest.split_off(..len)?);
        }
        rest.is_empty().then_some(envelope)
    }

    fn bulk(&mut self) -> Vec<&mut Bytes> {
        match &mut self.body {
            Body::PassOn { frame, .. } | Body::PassedOn { frame, .. } => vec![frame],
            Body::Request(
                _,
                Request::Disperse { bytes, .. } | Request::FanOutPart { bytes, .. },
            )
            | Body::Reply(_, Reply::Extent { bytes, .. } | Reply::Chunk { bytes, .. })
            | Body::Reply(_, Reply::Fragment(Sealed { bytes, .. }) | Reply::Recent(bytes))
            | Body::Reply(_, Reply::Probe(bytes)) => {
                vec![bytes]
            }
            Body::Request(_, Request::Store { layers, .. })
            | Body::Reply(_, Reply::Share(layers) | Reply::Rebuild(layers)) => {
                layers.iter_mut().map(|layer| &mut layer.bytes).collect()
            }
            _ => Vec::new(),
        }
    }
}
