//! The messages that servers exchange. A [`Request`] gets a [`Reply`], and a [`Notice`] gets
//! nothing.

#![allow(missing_docs, reason = "a message's comment covers its fields")]

mod kept;
mod raft;
mod relay;
mod set_report;
mod stream;
mod succession;
mod watch;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_api::{Links, NodeStatus, Tally};
use shardwright_core::model::catalog::Address;
use shardwright_core::model::damage::DamageCount;
use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{Generation, Incarnation, PackId, Serial, ServerId};
use shardwright_core::model::index::TableInfo;
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::record::{Cover, NewPack, Record, Rejoin};
use shardwright_core::model::retained::Caps;
use shardwright_core::model::rows::{Extent, MAX_PACK_BYTES, Pack};
use shardwright_core::model::seal::Sealed;
use shardwright_core::model::stored::Format;
use shardwright_core::model::watermarks::Watermarks;
use shardwright_core::policy::placement::Fitness;
use shardwright_core::policy::room::{Headroom, Purpose};
use shardwright_core::recovery::attendance::Warning;
use shardwright_core::recovery::choice::Choice;
use shardwright_core::recovery::continuity::{Greeting, Origin};
use shardwright_core::recovery::loss::LostPack;
use shardwright_core::recovery::snapshot::Summary;
use shardwright_core::recovery::{Run, Stage, restart};
use shardwright_core::voting::comparison::{Comparison, Copied, Copies, Digest, Question};
use shardwright_core::voting::disk_budget::IndexRoom;
use shardwright_core::voting::poll::Standing;
use shardwright_core::voting::takeover;
use shardwright_env::{Frame, MAX_FRAME_BYTES};
use shardwright_erasure::{Fingerprint, Level};

pub use self::kept::{KeptShare, KeptShares, KeptValue, KeptValues};
pub use self::raft::{RaftMessage, RaftPart};
pub use self::relay::{
    CatalogUpdate, Changes, Follow, FollowReply, HeldPages, RelayReply, RelayRequest, RelayStatus,
    StaleRows, Update,
};
pub use self::set_report::SetReport;
pub use self::stream::{Flow, STREAM_HOLD, StreamEnd, StreamId, StreamKey, StreamPart};
pub use self::succession::{Bequest, Signpost};
pub use self::watch::{
    KeyHash, MAX_WATCHED_KEYS, POLL_HOLD, WatchAction, WatchReply, WatchRequest,
};
use crate::lag::ApplyProgress;

// A pack travels in one frame, and so does a share, which with its checksums can be a little
// larger.
const _: () = assert!(2 * MAX_PACK_BYTES as usize <= MAX_FRAME_BYTES);

/// The most packs that one request asks about.
pub const MAX_LISTED_PACKS: usize = 4096;
/// The most packs in a [`Request::Lease`].
pub const MAX_LEASED_PACKS: usize = 16_384;

/// The servers that may not be where a configuration says.
pub type Moves = BTreeMap<ServerId, Address>;

/// The start of a frame, in every release: the sender's level, and a hash of that. A few corrupt bytes
/// must not stop a server.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LevelMark([u8; 4]);

impl LevelMark {
    pub fn new(Format(level): Format) -> LevelMark {
        let [a, b, c, _] = u32::from(level).wrapping_mul(0x9e37_79b1).to_be_bytes();
        LevelMark([level, a, b, c])
    }

    pub(crate) fn read(frame: &[u8]) -> Option<Format> {
        let level = Format(*frame.first()?);
        frame.starts_with(&LevelMark::new(level).0).then_some(level)
    }
}

/// The contents of one network frame.
#[derive(Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub level: LevelMark,
    /// The sender's generation. A server drops frames of any other generation than its own.
    pub generation: Generation,
    pub origin: Origin,
    pub body: Body,
}

/// Every kind of message.
#[derive(Debug, Serialize, Deserialize)]
pub enum Body {
    /// A heartbeat, which each server sends to the others in its set.
    Ping {
        stage: Stage,
        clock: Clock,
        report: Box<Report>,
    },
    /// The sender has halted, because two committed histories conflict. Voters are sent both
    /// histories, and other servers an empty list.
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
    /// A request, with the id that its reply will have.
    Request(u64, Request),
    Reply(u64, Reply),
    /// `cluster recover` has moved the cluster to this generation, which is later than the
    /// receiver's.
    Recovered(Generation),
    /// Servers of the receiver's configuration that have moved. It takes this while it starts, too.
    Moves(Moves),
    /// These background calls of the receiver are waiting for the sender's link, or being worked on.
    UnderWay(Vec<u64>),
    /// The sender no longer waits for these of the calls that it was told are under way.
    GivenUp(Vec<u64>),
    /// Which set votes, after its checksum. The receiver takes this while it starts, too.
    Signpost(u32, Box<Signpost>),
    /// The sender has halted, because its state was outvoted.
    /// It names the servers that must be told so, if it stops.
    Dissents(Vec<ServerId>),
    /// These voters were outvoted, and have not been replaced. If it names none, that is undecided.
    Disputed(Vec<ServerId>),
    /// A majority of the voters had one state at this Raft index, and none that answered had another.
    Agreed {
        index: u64,
        is_passed_on: bool,
    },
}

/// How pings measure round trips, without replies and without comparing two servers' clocks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Clock {
    /// The sender's time.
    pub sent_us: u64,
    /// The sender's time of day. Only [`Clocks`](shardwright_core::clocks::Clocks) reads it.
    pub wall_ms: u64,
    /// The receiver's run, and the `sent_us` of its last ping plus the time for which the sender
    /// has held that ping. The receiver subtracts this from its own clock to get the round trip. It
    /// is `None` if no ping has come lately.
    pub echo_us: Option<(Run, u64)>,
    /// Whether the two have kept in contact.
    pub greeting: Greeting,
    /// Whether a quorum has left the receiver out.
    pub warning: Warning,
}

/// A server's state, which it sends in every ping.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub status: NodeStatus,
    /// It has loaded its data directory, and accepts shares.
    pub serving: bool,
    /// It has yet to compare the label of its `shares/` with a current state.
    pub is_label_unchecked: bool,
    /// How many of its [doubts](crate::rpc::peers::Peers::doubts) its state allows for.
    pub doubts: u64,
    /// It is a voter, and no change of membership that concerns it is under way.
    pub is_settled_voter: bool,
    /// An operator has let this voter run again after a fork.
    pub choice: Option<Box<Choice>>,
    /// The leader that a voter follows, or that a subscriber has lately been told of.
    pub leader: Option<ServerId>,
    /// The servers of its set that it cannot reach.
    pub unheard: Vec<ServerId>,
    /// It is about to stop, and should be given no work that another can do.
    pub leaving: bool,
    /// Its free space for shares.
    pub headroom: Headroom,
    /// Its file system has lately refused a share.
    pub has_refused: bool,
    /// Its compactor has had work for long, and has moved nothing.
    pub is_compactor_stalled: bool,
    /// The damage in its set, by its own copy of the state.
    pub damage: DamageCount,
    /// A voter's free space for its Raft log and its index.
    pub index: IndexRoom,
    /// The limits on history and idempotency keys that it enforces, if it is the leader.
    pub caps: Option<Caps>,
    /// The Raft index of a voter's last checkpoint. The others keep their logs from there on.
    pub checkpointed: u64,
    /// How far it had applied the log five seconds ago, one second ago, and now.
    pub progress: ApplyProgress,
    /// It is seconds behind the others in applying the log.
    pub is_lagging: bool,
    /// How slow it is to answer: its median round trip, or its disk's latency if that is more.
    pub lag_us: u32,
    /// The Raft index at which it has nothing to repair, prune or reclaim, if it has reached one.
    /// Its `headroom` then stays the same until another record is committed.
    pub balanced_at: Option<u64>,
    /// The same index as `balanced_at`, if it has nothing to compact either.
    pub settled_at: Option<u64>,
    /// The classes of write that its clients have made lately.
    pub write_classes: WriteClasses,
    /// The requests that it has answered in the last 10 s. It is boxed, since every message takes
    /// as much memory as the largest.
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
    /// From a voter to another, about recovering from a restart. Like a Raft message, it carries
    /// the end of the sender's committed history.
    Recovery(restart::Message, Lineage),
    /// To the leader: append this record. The proposer learns the outcome by applying the log.
    Propose(Record),
    /// From the leader, to the voters that are waiting for this commit. The others learn of it with
    /// the next entries.
    Committed(Commit),
    /// A committed history for the receiver to compare with its own.
    History {
        history: Lineage,
        /// Whether the history is the sender's own. A voter sends its own when it has been sent too
        /// little of the receiver's to compare the two.
        is_own: bool,
    },
    /// From a subscriber to its relay: pass this on to the leader, once.
    ProposeOnce(Record),
    /// To the leader: reads are waiting for puts at the sender, so tell it of each commit at once
    /// for the next 2 s.
    WantCommits,
    /// To a server that is repairing: the sender is decoding this pack, so its share is cheap to get.
    Decoding(PackId),
    /// To a voter: the sender is the gateway of this upload, which readers may follow.
    Stream {
        key: StreamKey,
        random: u64,
        flow: Flow,
    },
    /// From a follower to a voter: answer the poll with this number.
    Poll(u64),
    /// That answer. Unlike a reply, it is dropped after a break in contact, as Raft's messages are.
    Polled(u64, Standing),
    /// The receiver's state has differed from the others' in two comparisons, of which this is the second.
    Outvoted(Box<(Comparison, Copies)>),
    /// From level 13, to a server that the sender helps to repair: how much of its scarcest resource is in
    /// use, in percent of what clients do not notice.
    Strain(u8),
    /// From level 13, between the voters of this term, about their leader's delays.
    Takeover(u64, takeover::Message),
    /// From level 13: a part of an append that would hold up the link for too long.
    RaftPart(RaftPart),
}

/// A message that gets the [`Reply`] of the same name, or [`Reply::Refused`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// From a guest: erasure-code this pack, and send out its shares until it is covered.
    Disperse { pack: PackId, bytes: Bytes, checksum: u32 },
    /// Make these layers of a share durable, if the receiver is still the incarnation `to`.
    Store {
        to: Incarnation,
        purpose: Purpose,
        pack: PackId,
        first_layer: Level,
        layers: Vec<Sealed>,
    },
    /// Keep this part of a pack in memory, so that the other servers can fetch it.
    FanOutPart { pack: PackId, start: u32, bytes: Bytes },
    /// Fetch the parts of this pack that `plan` names, and code and store the receiver's own share.
    /// The reply is [`Reply::Store`].
    FanOutGather { to: Incarnation, purpose: Purpose, pack: PackId, plan: FanOutPlan },
    /// Send the blocks of layer 0 that hold these bytes.
    Fragment { pack: PackId, start: u32, end: u32, priority: Priority },
    /// To a pack's gateway, or a server with a part of a fan-out: send these bytes if they are
    /// still in memory.
    Recent { pack: PackId, start: u32, end: u32, priority: Priority },
    /// Send the blocks of every layer held that are needed to decode these columns of layer 0.
    Share { pack: PackId, pack_len: u32, start: u32, end: u32 },
    /// Only the release before asks for the checksums of pieces. It is refused, and then reads the whole extent.
    Checksums { pack: PackId, start: u32, steps: Vec<u32> },
    /// Downloads are reading these packs, of these lengths, so keep them for a while if they die.
    /// One from another set is passed on to all of the receiver's.
    Lease(Vec<(PackId, u32)>),
    /// The receiver's share of this pack differs from what was written.
    Miscoded(PackId),
    /// Send the fingerprint of each layer of this pack, as it is on disk.
    Fingerprints(PackId),
    /// Are the shares of this new pack right, so that values may be moved into it? If not, the reply
    /// is [`Reply::Miscoded`].
    VerifyMove { id: PackId, pack: NewPack },
    /// Decode a pack, and code some layers of the asker's share.
    Rebuild(Rebuild),
    /// Read all of layer 0, which has this length, and send it as [`Request::Piece`]s.
    WholeFragment { pack: PackId, len: u32, ticket: u64 },
    /// Some of the bytes that the receiver has asked for. The reply allows `next_bytes` more.
    Piece { ticket: u64, offset: u32, bytes: Bytes, next_bytes: u32 },
    /// To the leader: how far must a voter have applied the log before it serves a linearizable
    /// read?
    ReadIndex,
    /// To a voter: send a part of the checkpoint that is pinned for this pass of the asker's copy.
    Snapshot { pass: u64, request: SnapshotRequest },
    /// To a voter: propose this record for the asker, which has lost its disk and cannot propose it
    /// itself.
    Rejoin(Rejoin, Numbering),
    /// To a server of the extent's set: send these bytes of the extent, through the cache.
    Extent { extent: Extent, start: u32, end: u32, priority: Priority },
    /// From a subscriber to its relay.
    Relay(RelayRequest),
    /// Send 64 KiB of padding, with which the asker measures its link.
    Probe,
    /// How suitable is the receiver's set for new packs?
    Fitness,
    /// How are the servers of the receiver's set doing?
    SetReport,
    /// Which level of each of these packs does the receiver have on disk?
    Levels(Vec<PackId>),
    /// From a guest: a server has retracted its acknowledgements, so find each of these packs a
    /// cover that is valid now.
    Confirm(Vec<(PackId, Cover)>),
    /// What are the receiver's present watermarks?
    Watermarks,
    /// Which packs of the receiver's set cannot be rebuilt?
    LostPacks(LossQuery),
    /// To a voter: how long ago did it last hear from a majority of the voters?
    MajorityAge,
    /// To a voter: tell the asker of puts to some keys.
    Watch(WatchRequest),
    /// Does the link work?
    Echo,
    /// Try the receiver's links to other sets. The reply is [`Reply::Silent`].
    CheckLinks(LinkCheck),
    /// The same, for each server of the receiver's set.
    CheckSetLinks(LinkCheck),
    /// Is the receiver still `up` once it has looked at its disks again?
    ConfirmDisks,
    /// Which shares does the receiver keep because of a recovery, from this pack on?
    KeptShares(PackId),
    /// Which values are in the packs that the receiver's set keeps, from this one on?
    KeptValues(PackId),
    /// To the leader: have the kept packs been searched for every value that is lost?
    AreKeptSearched,
    /// From the leader: the receiver's set is drained, so it must finish with its clients.
    Close,
    /// To a voter: which uploads to this key are arriving? Answer once they are not the `known` ones.
    FindStreams { key: StreamKey, known: Option<Vec<StreamId>> },
    /// To a server of the gateway's set: send an upload's bytes from this offset on, once there are
    /// any. Without an offset, send only its outcome.
    Stream { key: StreamKey, id: StreamId, from: Option<u64> },
    /// From an heir to a voter: send the committed entries that follow this history.
    Inherit(Lineage),
    /// From the leader to an heir: answer once this entry is applied.
    IsHeirReady(u64),
    /// Asks a voter for the digest of its state.
    Digest(Box<Question>),
    /// Reply with [`Reply::Echo`] once the receiver's configuration is current, and `with_set` its peers'.
    CatchUp { with_set: bool },
    /// From level 13: remember this as the rate of the asker's link, if it has one.
    LinkRate(Option<u64>),
}

/// What a server asks of a helper.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rebuild {
    pub id: PackId,
    pub pack: Pack,
    pub first_layer: Level,
    pub level: Level,
    /// With one, the layers are sent as [`Request::Piece`]s.
    pub ticket: Option<u64>,
    /// The asker only joins a decoding that another has asked for.
    pub is_invited: bool,
}

/// Which links to try.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkCheck {
    /// Only those to these servers.
    pub servers: Vec<ServerId>,
    pub links: Links,
}

/// Where the parts of a pack can be fetched during a fan-out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FanOutPlan {
    /// The length of the whole pack.
    pub len: u32,
    /// The checksum of the whole pack.
    pub checksum: u32,
    /// The level of the share to make.
    pub level: Level,
    /// The servers that have its parts, which are of equal size and in this order.
    pub sources: Vec<ServerId>,
}

impl FanOutPlan {
    /// Each source, and the range of the pack that it has.
    pub fn runs(&self) -> impl Iterator<Item = (ServerId, Range<u32>)> {
        let bound = |at: u64| (u64::from(self.len) * at / self.sources.len() as u64) as u32;
        self.sources.iter().zip(0..).map(move |(&source, at)| (source, bound(at)..bound(at + 1)))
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
    pub packs: BTreeMap<PackId, LostPack>,
    /// The serial at which the next page begins, if there is one.
    pub next: Option<Serial>,
}

/// The [rank](shardwright_env::Rank) of the read that a request belongs to, in a form that needs no
/// common clock. The reply gets that rank in its own server's link queue, so all links serve reads
/// in the same order.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Priority {
    /// How long ago the read began.
    pub age_ms: u16,
    /// The size of the whole read. From level 13 on, [`Priority::AHEAD`] may be added.
    pub bytes: u32,
}

impl Priority {
    /// Makes the age negative: the read gives way, as if it were yet to begin.
    pub const AHEAD: u32 = 1 << 31;
}

impl Request {
    /// The priority of the read that this belongs to, or the default if it is not part of a read.
    pub fn priority(&self) -> Priority {
        match *self {
            Request::Extent { priority, .. }
            | Request::Fragment { priority, .. }
            | Request::Recent { priority, .. } => priority,
            // Viewers at the live edge have the least in their buffers, so a chunk overtakes a burst.
            Request::Stream { .. } => Priority { age_ms: 250, bytes: 0 },
            _ => Priority::default(),
        }
    }

    /// Whether this asks for bytes of a value or of a share, on behalf of a read.
    pub fn asks_for_bytes(&self) -> bool {
        use Request::{Extent, Fragment, Recent, Share, Stream};
        matches!(
            self,
            Extent { .. } | Fragment { .. } | Recent { .. } | Share { .. } | Stream { .. }
        )
    }

    /// Whether a server of another set may send this. All other requests concern only one set.
    pub fn is_for_anyone(&self) -> bool {
        use Request::{Disperse, Extent, Fitness, Recent, Rejoin, Relay, SetReport};
        matches!(
            self,
            Disperse { .. }
                | Recent { .. }
                | Extent { .. }
                | Rejoin(..)
                | Relay(_)
                | Fitness
                | SetReport
                | Request::Confirm(_)
                | Request::Lease(_)
                | Request::VerifyMove { .. }
                | Request::Miscoded(_)
                | Request::LostPacks(_)
                | Request::MajorityAge
                | Request::Watch(_)
                | Request::FindStreams { .. }
                | Request::Stream { .. }
                | Request::Echo
                | Request::Close
                | Request::CatchUp { .. }
                | Request::CheckSetLinks(_)
                | Request::ConfirmDisks
                | Request::KeptShares(_)
                | Request::KeptValues(_)
                | Request::AreKeptSearched
                | Request::Inherit(_)
                | Request::IsHeirReady(_)
                | Request::Snapshot { .. }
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

/// The answer to the [`Request`] of the same name, or a reason why there is none.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The server cannot or will not do it. A caller also gets this if the server cannot be
    /// reached.
    Refused,
    /// The server's disk is full.
    Full,
    Disperse(Cover),
    /// The level that is now on disk.
    Store(Option<Level>),
    FanOutPart,
    Fragment(Sealed),
    Recent(Bytes),
    Share(Vec<Sealed>),
    Checksums(Vec<u32>),
    Lease,
    Miscoded,
    Fingerprints {
        /// The [checksum](shardwright_core::model::arrangement::row_checksum) of layer 0.
        checksum: u32,
        layers: Vec<Fingerprint>,
    },
    VerifyMove {
        /// The holders that have not answered. The shares of the others are right, and suffice.
        unheard: Vec<ServerId>,
    },
    Rebuild(Vec<Sealed>),
    Piece,
    /// All pieces have been sent. These are the checksums of their layers.
    Sums(Vec<Bytes>),
    ReadIndex(Commit),
    Tables {
        /// The Raft id of the asker's latest incarnation that the checkpoint knows.
        member: u64,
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
    /// The server was reached, but it could not reach enough of its own set.
    Short,
    /// The asker's session in the server's set has been closed.
    Fenced,
    /// The server is overloaded.
    Busy,
    Relay(RelayReply),
    Probe(Bytes),
    Fitness(Fitness),
    SetReport(Box<SetReport>),
    Levels {
        /// The incarnation that holds them.
        incarnation: Incarnation,
        /// One for each pack.
        levels: Vec<Option<Level>>,
        /// One of its drives is out of use, and may return with more.
        is_drive_missing: bool,
    },
    Confirm(Vec<Option<Cover>>),
    Watermarks(Watermarks),
    LostPacks(LostPacks),
    MajorityAge(Duration),
    Watch(WatchReply),
    Echo,
    /// For each server that has tried its links, those that did not answer it.
    Silent(BTreeMap<ServerId, Vec<ServerId>>),
    ConfirmDisks(bool),
    KeptShares(KeptShares),
    KeptValues(KeptValues),
    AreKeptSearched(bool),
    /// Whether it has finished.
    Close(bool),
    FindStreams(Vec<StreamId>),
    Stream(StreamPart),
    Inherit(Bequest),
    IsHeirReady(Incarnation),
    /// `next` is where the next slice begins. It is empty after the last.
    Digest {
        digest: Digest,
        next: Vec<u8>,
        copied: Option<Box<Copied>>,
    },
    /// In bytes a second: the rate that the asker has last named, and that of the receiver's link.
    LinkRate {
        askers: Option<u64>,
        own: Option<u64>,
    },
    /// The gateway does not have those bytes in memory, nor any that are older than this. From level 13 on.
    Forgotten(Duration),
}

impl Envelope {
    /// Makes the frame: the envelope without its large byte fields, then those fields' lengths, and
    /// then their bytes. So values and shares are never copied on the way out or in.
    pub fn encode(mut self) -> Frame {
        let bulk: Vec<Bytes> = self.bulk().into_iter().map(std::mem::take).collect();
        let lens: Vec<usize> = bulk.iter().map(Bytes::len).collect();
        let header = postcard::to_extend(&(self, lens), Vec::with_capacity(128));
        let header = Bytes::from(header.expect("a message serializes"));
        std::iter::once(header).chain(bulk.into_iter().filter(|bytes| !bytes.is_empty())).collect()
    }

    /// Reads a frame, or returns `None` if it is malformed.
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
            | Body::Request(_, Request::Piece { bytes, .. })
            | Body::Reply(_, Reply::Extent { bytes, .. } | Reply::Chunk { bytes, .. })
            | Body::Reply(_, Reply::Fragment(Sealed { bytes, .. }) | Reply::Recent(bytes))
            | Body::Reply(_, Reply::Probe(bytes) | Reply::Stream(StreamPart { bytes, .. })) => {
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
