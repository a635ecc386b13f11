//! The entries of the Raft log. A record never carries a value's bytes, only where they are.
//!
//! Proposals are retried across leaders, so any record may be applied twice, or long after it was
//! sent. Every kind must be harmless then. This is a stored format: add variants at the end.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use shardwright_api::{Author, Change, Command, Name, SnapshotId, Time};
use shardwright_erasure::Level;

use crate::model::doubts::Ceiling;
use crate::model::forgotten::SenderName;
use crate::model::ids::{BatchId, Incarnation, PackId, Place, ServerId, SessionId, SetId};
use crate::model::losses::Settlement;
use crate::model::numbering::Numbering;
use crate::model::replays::Decision;
use crate::model::retained::Caps;
use crate::model::rows::{Extent, Hash, MAX_PACK_BYTES, MAX_VOLUME_BYTES};
use crate::model::schedule::ExpiryRule;
use crate::model::session::{Digest, Release};
use crate::model::stored::{self, Format};
use crate::model::watermarks::Watermarks;

/// About the most extents that one record frees, so that applying it never takes long.
pub(crate) const RECORD_EXTENTS: usize = 4096;

/// One entry of the Raft log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// Clients' writes, whose packs are already covered.
    Batch(Batch),
    /// Gives a gateway a new session in a set, and closes its old one there.
    OpenSession {
        /// The set that it will write to.
        set: SetId,
        /// The gateway.
        server: ServerId,
        /// A random number, by which the gateway recognises the session as its own.
        nonce: u64,
        /// The last Raft index that the gateway had applied. If it has opened a session since then,
        /// this record does nothing.
        seen: u64,
    },
    /// Fences a gateway that has gone silent, so that the shares of its uncommitted packs can be
    /// dropped.
    CloseSession(SetId, SessionId),
    /// Releases a session's finished batches. It is needed only when no new batch carries the
    /// release.
    Release(SetId, SessionId, Release),
    /// Admits a server that has lost its disk, as the next incarnation.
    Rejoin(Rejoin),
    /// What one server announces that it holds. Applying it may lower floors: see [`crate::prune`].
    Watermarks(ServerId, Incarnation, Watermarks),
    /// Removes a bounded amount of trimmed appends, history and idempotency keys over their caps,
    /// and unwanted parts.
    Trim(Caps),
    /// Adds a set, whose servers are all in their first incarnation.
    AddSet(SetId),
    /// Removes a set that is being drained, if it is empty.
    RemoveSet(SetId),
    /// A server's `host:port`, and the version of its certificate.
    SetAddress(ServerId, Incarnation, String, u64),
    /// Removes objects or uploads that have outlived a lifecycle rule.
    Expire(Expiry),
    /// A leader's first record: a random number, which tells its entries from those of any other
    /// leader in a [`Lineage`](crate::model::lineage::Lineage).
    Lead(u64),
    /// Like `AddSet`. If this is the cluster's second set, the first is then drained, so that its
    /// servers only vote.
    AddSetAndDrainFirst(SetId),
    /// Removes a bounded part of the expiry schedule of a rule that is no longer in force.
    Unschedule(Unschedule),
    /// Withdraws a server's acknowledgements of all packs that have not committed yet, because it
    /// may have lost their shares.
    Retract {
        /// The server.
        server: ServerId,
        /// Its incarnation, which stays the same.
        incarnation: Incarnation,
        /// A Raft index that was current after the loss. If the server has retracted since then,
        /// nothing happens.
        seen: u64,
    },
    /// Like `SetAddress`. It also confirms the address, and if that is another than before, it makes
    /// all other servers' unconfirmed. Only earlier releases write either.
    Announce(ServerId, Incarnation, String, u64),
    /// Keeps or undoes some of the writes that a recovery of format 10 applied in doubt.
    Settle(Vec<Settlement>),
    /// Like `Announce`. A voter that has not moved also confirms the subscribers' addresses that were
    /// last confirmed together with its own.
    Locate(ServerId, Incarnation, String, u64),
    /// The number that a server has given the [label](crate::model::labels) of its `shares/`.
    Label(ServerId, Incarnation, u64),
    /// Like `Locate`, but only for a server that has no address yet. So of two machines that have one
    /// id, the first keeps it.
    Claim(ServerId, Incarnation, String, u64),
    /// No choice of shares gives this extent of a value: see [`crate::model::damage`].
    Damaged(Name, Extent),
    /// A damaged extent has been read again.
    Mended(Extent),
    /// Ends a backup's snapshot, if it was last renewed at this Raft index.
    Abandon(SnapshotId, u64),
    /// Notes that a restart has gone on without these voters.
    Overrule(Vec<ServerId>),
    /// A voter that was overruled at this Raft index has saved whatever that dropped from its log.
    Reconcile(ServerId, u64),
    /// Replays or drops some of the writes that `cluster recover` found in its source's tail.
    Replay(Vec<Decision>),
    /// Like `AddSet` or `AddSetAndDrainFirst`, which only earlier releases write.
    AddLastSet {
        /// The sizes of the new set and of all before it. Nothing happens if they are not the cluster's.
        sizes: Numbering,
        /// Whether to drain the first set, if this is the second and no smaller.
        drains_first: bool,
    },
    /// Passes [the voters' role](crate::model::seat) to the heir that was named at this Raft index.
    HandOver(u64),
    /// The level at which a new cluster begins. It precedes every session, and so every write.
    Found(Format),
    /// Bounds the age of what was dated while the time was in doubt.
    Ceiling(Ceiling),
    /// Forgets some of the write ids whose numbers are below this, since the voters lack room for them.
    ForgetIds(u64),
    /// Merges senders of write ids into their tokens' common bounds, for the same reason.
    MergeSenders {
        /// Which senders are looked at.
        names: RangeInclusive<SenderName>,
        /// Those with a later date keep their rows.
        through_ms: u64,
    },
    /// These extents of a value from before format 11 have these hashes. It is written from level 13 on.
    Hashed(Name, Vec<Extent>),
}

/// The writes that reached one gateway together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// Its id.
    pub id: BatchId,
    /// What tells it from any other batch with that id.
    pub digest: Digest,
    /// The set that its session is in, and that holds its packs.
    pub set: SetId,
    /// The earlier batches whose outcomes the gateway no longer needs.
    pub release: Release,
    /// When the gateway proposed it, in milliseconds since 1970.
    pub time_ms: u64,
    /// When the leader put it in the log, which is what dates its writes. In the Raft entry it
    /// follows the record. Entries of earlier builds have none, and are dated by `time_ms`.
    #[serde(skip)]
    pub ordered: Option<Time>,
    /// The packs that hold the values, by number.
    pub packs: Vec<NewPack>,
    /// The writes, in order. [`Record::has_changed_in`] needs them to come last.
    pub writes: Vec<Write>,
}

impl Batch {
    /// Where the bytes of one of its slices are. The batch must be valid.
    pub fn extent(&self, slice: &Slice) -> Extent {
        let Slice { number, offset, len, checksum, hash } = *slice;
        let (pack, pack_len) = (PackId { batch: self.id, number }, self.packs[number as usize].len);
        Extent { set: self.set, pack, pack_len, offset, len, checksum, hash }
    }

    /// Whether every byte of every value lies in one of the packs, and belongs to that value alone.
    pub fn is_valid(&self) -> bool {
        let mut slices = self.writes.iter().flat_map(|write| &write.slices);
        let mut ends = vec![0; self.packs.len()];
        self.packs.iter().all(|pack| pack.len <= MAX_VOLUME_BYTES)
            && slices.all(|slice| {
                let number = slice.number as usize;
                let start = u64::from(slice.offset);
                let Some(pack) = self.packs.get(number) else { return false };
                let end = start + u64::from(slice.len);
                let previous_end = std::mem::replace(&mut ends[number], end);
                previous_end <= start
                    && (1..=MAX_PACK_BYTES).contains(&slice.len)
                    && end <= pack.len.into()
            })
    }
}

/// A covered pack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewPack {
    /// Its length.
    pub len: u32,
    /// The checksum of all its bytes.
    pub checksum: u32,
    /// Which servers have acknowledged which level.
    pub cover: Cover,
    /// Whether the compactor made it large enough never to be merged.
    pub is_volume: bool,
}

/// The evidence that a pack is safe: N−L servers have level L on disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cover {
    /// L.
    pub level: Level,
    /// The places of the servers that did not acknowledge that level. There are at most L.
    pub absent: Vec<Place>,
    /// A Raft index that was committed before the acknowledgements were asked for. A server that
    /// has rejoined or retracted since then no longer counts.
    pub as_of: u64,
}

/// One write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// What the write does.
    pub action: Action,
    /// Where its value's bytes are, in order. An empty value has no slices.
    pub slices: Vec<Slice>,
}

/// What a write does with its value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// What a client asked for.
    Client(Command),
    /// Points one extent of a value at a copy of its bytes, if it has not changed since they were
    /// read. Clients see nothing of this, and it takes no position.
    Move {
        /// An object, an appended value or a part.
        name: Name,
        /// The pack that the bytes were read from.
        pack: PackId,
        /// Their offset in that pack.
        offset: u32,
    },
    /// A change that an administrator asked for. It is refused if their key has been revoked.
    Change(Author, Change),
    /// A command that only an administrator may give. It too is refused if their key has been
    /// revoked.
    Administer(Author, Box<Command>),
    /// A refusal. The leader puts this in place of a write that the voters' disks have no room for.
    NoRoom,
    /// Notes that a reader has [a mark](shardwright_api::Mark) of this history. It takes no position.
    Pin {
        /// The reader.
        reader: u64,
        /// The index of its last mark, or 0. Unless that is pinned here, this is refused.
        from: u64,
        /// The index of its new mark.
        to: u64,
    },
}

impl Action {
    /// The client's or administrator's command that it carries.
    pub fn command(&self) -> Option<&Command> {
        match self {
            Action::Client(command) => Some(command),
            Action::Administer(_, command) => Some(command),
            _ => None,
        }
    }

    /// Whether it may make the index larger. Among administrative changes only a new token counts,
    /// because the catalog's size is bounded, and a full cluster must still accept a lifecycle
    /// rule. The number of pins is bounded too.
    pub fn adds_rows(&self) -> bool {
        match self {
            Action::Client(command) => command.adds_rows(),
            Action::Administer(_, command) => command.adds_rows(),
            Action::Change(_, Change::IssueToken { .. }) => true,
            Action::Move { .. } | Action::Change(..) | Action::NoRoom | Action::Pin { .. } => false,
        }
    }
}

/// A run of bytes in one of a batch's packs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// The pack's number in the batch.
    pub number: u32,
    /// Where it starts.
    pub offset: u32,
    /// Its length.
    pub len: u32,
    /// The checksum of its bytes.
    pub checksum: u32,
    /// Their hash. What was written before format 11 has none.
    pub hash: Option<Hash>,
}

/// A request to become a server's next incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rejoin {
    /// The server.
    pub server: ServerId,
    /// A random number, by which the requester recognises the new incarnation as its own. It is
    /// never stored on the requester's disk, so no two disks can claim one incarnation.
    pub nonce: u64,
    /// The incarnation to replace. If that is no longer the current one, nothing happens.
    pub replaces: Incarnation,
}

/// Objects or uploads that the leader found to have expired. Each is checked again when this is
/// applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    /// A random number, by which the proposer sees that this has been applied.
    pub nonce: u64,
    /// A time that a majority of the voters' clocks had passed, in milliseconds since 1970.
    pub time_ms: u64,
    /// When the leader put it in the log, from format 12 on. It follows the record, as a batch's does.
    #[serde(skip)]
    pub ordered: Option<Time>,
    /// The rule that they were found by.
    pub rule: ExpiryRule,
    /// Each key, and the position of the write that it held, or the id of its upload.
    pub keys: Vec<(String, u64)>,
    /// The ranges of keys that were scanned to find them.
    pub scanned: Vec<ScannedRange>,
}

impl Expiry {
    /// A nonce with this bit is noted only right after the one before it.
    const LINKED: u64 = 1 << 63;

    /// Gives nonces to records, so that the state shows the last only once all have been applied in order.
    pub fn link(records: &mut [Expiry], random: u64) {
        let mut nonce = random >> 2;
        for record in records {
            record.nonce = nonce;
            nonce = (nonce + 1) | Expiry::LINKED;
        }
    }

    /// The date of its lines and markers. A version's grace counts from it, so it is an upper bound.
    pub(crate) fn date_ms(&self) -> u64 {
        self.ordered.map_or(0, |time| time.latest_ms).max(self.time_ms)
    }

    pub(crate) fn may_follow(&self, last_nonce: u64) -> bool {
        self.nonce < Expiry::LINKED || self.nonce == last_nonce.wrapping_add(1) | Expiry::LINKED
    }
}

/// A range of a rule's keys that has been scanned, and becomes one run in the rule's schedule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScannedRange {
    /// Its first key, without the rule's prefix.
    pub start: Vec<u8>,
    /// The first key after it, or `None` if it reaches to the end.
    pub stop: Option<Vec<u8>>,
    /// When to scan it again, in milliseconds since 1970.
    pub due_ms: u64,
}

impl ScannedRange {
    pub(crate) fn covers(&self, key: &[u8]) -> bool {
        *self.start <= *key && self.stop.as_deref().is_none_or(|stop| key < stop)
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.start.is_empty() && self.stop.is_none()
    }
}

/// A request to remove the next runs from the schedule of a rule that is no longer in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unschedule {
    /// A random number, by which the proposer sees that this has been applied.
    pub nonce: u64,
    /// The rule.
    pub rule: ExpiryRule,
    /// The start of the first run that is left.
    pub from: Vec<u8>,
}

impl Record {
    /// Turns the writes that would add rows to the index into refusals. Whichever copy of a batch
    /// is applied first decides its outcome, so it does no harm if another leader lets them stand.
    pub fn refuse_new_rows(&mut self) {
        let Record::Batch(batch) = self else { return };
        for write in &mut batch.writes {
            if write.action.adds_rows() {
                write.action = Action::NoRoom;
            }
        }
    }

    /// The bytes of its Raft entry.
    pub fn encode(&self) -> Vec<u8> {
        let bytes = stored::encode(self);
        match self {
            Record::Batch(Batch { ordered: Some(time), .. })
            | Record::Expire(Expiry { ordered: Some(time), .. }) => Record::date(bytes, *time),
            _ => bytes,
        }
    }

    /// Whether this is a batch, and its undated bytes have other writes than its gateway proposed.
    pub fn has_changed_in(&self, bytes: &[u8]) -> bool {
        let Record::Batch(Batch { digest, writes, .. }) = self else { return false };
        let size = postcard::experimental::serialized_size(writes).expect("writes serialize");
        digest.contradicts(&bytes[bytes.len().saturating_sub(size)..])
    }

    /// Adds the time at which it is ordered to the bytes of a batch or an expiry that has none.
    pub fn date(bytes: Vec<u8>, time: Time) -> Vec<u8> {
        postcard::to_extend(&time, bytes).expect("a time serializes")
    }

    /// The nonce in a Raft entry, if it holds a [`Record::Lead`].
    pub fn leader_nonce(bytes: &[u8]) -> Option<u64> {
        if let Record::Lead(nonce) = Record::decode_short(bytes)? { Some(nonce) } else { None }
    }

    /// The index in a Raft entry, if it holds a [`Record::HandOver`].
    pub fn hand_over(bytes: &[u8]) -> Option<u64> {
        if let Record::HandOver(at) = Record::decode_short(bytes)? { Some(at) } else { None }
    }

    /// Entries that are too long to hold just one number are not decoded.
    fn decode_short(bytes: &[u8]) -> Option<Record> {
        const LONGEST_BYTES: usize = 13;
        (bytes.len() <= LONGEST_BYTES).then(|| Record::decode(bytes))?
    }

    /// The record in a Raft entry, unless it is malformed or of a later format.
    pub fn decode(bytes: &[u8]) -> Option<Record> {
        let (mut record, rest) = stored::take(bytes).ok()?;
        if let Record::Batch(Batch { ordered, .. }) | Record::Expire(Expiry { ordered, .. }) =
            &mut record
            && !rest.is_empty()
        {
            *ordered = Some(postcard::from_bytes(rest).ok()?);
        }
        Some(record)
    }
}
