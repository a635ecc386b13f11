//! The large part of the replicated state, as rows of the index.
//!
//! | key | value |
//! |---|---|
//! | `B` | the tables of [backups](super::backups) |
//! | `J` | the slot for the next completion of an upload, at level 12 |
//! | `J` slot, or number | a completion's idempotency key |
//! | `N`, `O` | the [versions](super::versions) of keys, other than their current values |
//! | `T` bucket, 0, serial number | nothing: the tokens that name a bucket, from level 12 on |
//! | `U` bucket | its [`UploadUsage`], if it has any unfinished uploads |
//! | `Wc` | the clock by which write ids age |
//! | `Wa` | the [`Doubts`](super::doubts::Doubts) about dates that may lie ahead |
//! | `Wb` | the first position of level 13, if there were any such doubts before it |
//! | `Wd` day, token, sender | nothing: the senders, by when they may be merged into `k` |
//! | `Wi`, `Wj` | how many idempotency keys and completions are [recent](super::repeats), from level 13 on |
//! | `Ws` token, sender | when it sent the latest of its writes whose ids are forgotten |
//! | `Wu` | the upload at which the search for hidden ones goes on, just after the raise to level 13 |
//! | `a` position | an appended [`Value`] |
//! | `b` number, inverted | a [`Fallback`](super::losses::Fallback), after a recovery of format 10 |
//! | `c` bucket | its [`Usage`], if it has any objects |
//! | `d` bucket, 0, a checksum of the key | a tombstone: the date of a deleted object, until that has passed |
//! | `e` rule, first key | when to scan a run of keys for [expiry](crate::maintenance::expiry) |
//! | `f` rule, that time, first key | nothing: the same runs, by time |
//! | `g` that date, bucket, 0, that checksum | nothing: the tombstones, by date |
//! | `h` last position | the [`Op`](shardwright_api::Op)s of one batch: history |
//! | `i` idempotency key, or a long one's hash | the position and tag of its append, or of a completed upload |
//! | `j` position | that idempotency key again, so that the oldest can be found |
//! | `k` token | when each balancer sent the latest of its writes whose ids are forgotten |
//! | `l` series | when the latest stored version of a playlist was sent |
//! | `m` upload, number | a part's [`Value`], from its upload until its object's death |
//! | `n` reader | the Raft index of its latest pinned [`Mark`](shardwright_api::Mark) |
//! | `o` bucket, 0, key | an object's [`Value`] |
//! | `p` set, pack | a live [`Pack`], and what it leaves [`Unlisted`]: the pack table |
//! | `q` number | a page of [`WriteId`]s from that number on, with their results |
//! | `r` digest | the result of the write with that id, if it was ordered before format 11 |
//! | `s` number | a [`PartGc`] task |
//! | `t` serial number | a [`TokenRecord`](shardwright_api::TokenRecord) |
//! | `u` bucket, 0, key, 0, upload | a [`Pending`](shardwright_api::Pending) upload |
//! | `v` | the [replays](super::replays) of recoveries |
//! | `w` set | nothing: its id has been reserved |
//! | `x` time of expiry, serial number | nothing: the tokens that expire, by time |
//! | `y` table, bucket | the last position that has been [trimmed](crate::state::trimmed) from `a` or `h` |
//! | `z` | the [`ClusterMeta`](super::meta::ClusterMeta), as of the last checkpoint |
//! | `z` map, number | a [page](super::catalog_pages) of its catalog |
//!
//! Numbers in keys are big-endian, so that rows sort by them. Values are [`stored`](super::stored).

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shardwright_api::{Info, Key, Layout, Name, Position, TokenSerial, UploadId, WriteId};
use shardwright_erasure::{CodeRow, Level, Shape};

use crate::model::ids::{PackId, Serial, ServerId, SetId};
use crate::model::index::{IndexError, Result};
use crate::model::migration::contest::Contest;
use crate::model::seal::checksum;
pub use crate::model::stored::{decode, encode};
use crate::model::versions;

/// The key of the cluster metadata. Only the pages of its catalog sort after it.
pub const META: &[u8] = b"z";

/// The largest pack of clients' writes, whatever the gateway's settings. It also bounds every
/// extent.
pub const MAX_PACK_BYTES: u32 = 8 << 20;
/// The largest pack of any kind: a volume with 64 MiB of values, and room for their names.
pub const MAX_VOLUME_BYTES: u32 = 72 << 20;

/// How many readers' pins are kept.
pub const MOST_PINS: usize = 2048;
/// This many bits of a reader's id are random. The higher ones are a hash of its access key's id.
pub(crate) const READER_BITS: u32 = 40;

/// The id of a new reader that signs with this access key.
pub fn new_reader(key_id: &str, random: u64) -> u64 {
    u64::from(checksum(key_id.as_bytes())) << READER_BITS | random >> (u64::BITS - READER_BITS)
}

pub(crate) const NEXT_COMPLETION: &[u8] = b"J";
pub(crate) const DOUBTS: &[u8] = b"Wa";
pub(crate) const NEXT_HIDDEN_UPLOAD: &[u8] = b"Wu";
pub(crate) const BOUNDED_FROM: &[u8] = b"Wb";
pub(crate) const RECENT_KEYS: &[u8] = b"Wi";
pub(crate) const COMPLETIONS: &[u8] = b"Wj";
pub(crate) const ID_CLOCK: &[u8] = b"Wc";

pub(crate) fn sender(token: TokenSerial, sender: u64) -> Vec<u8> {
    [&b"Ws"[..], &token.to_be_bytes(), &sender.to_be_bytes()].concat()
}

pub(crate) fn sender_by_day(day: u64, token: TokenSerial, sender: u64) -> Vec<u8> {
    [&b"Wd"[..], &day.to_be_bytes(), &token.to_be_bytes(), &sender.to_be_bytes()].concat()
}

/// The token and the sender in either of those keys.
pub(crate) fn sender_in(key: &[u8]) -> Result<(TokenSerial, u64)> {
    let both = u128::from_be_bytes(tail(key)?);
    Ok(((both >> 64) as u64, both as u64))
}

/// An object, an appended value or a part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Value {
    /// What clients see of it.
    pub info: Info,
    /// Where its bytes are, in order.
    pub extents: Vec<Extent>,
    /// An object that was uploaded in parts has this instead of extents.
    pub layout: Option<Box<Layout>>,
    /// The server that received it from the client, and serves it from memory while it is new.
    pub gateway: ServerId,
    /// An object has this once a token has written to it under a redundant prefix, below level 13.
    pub contest: Option<Box<Contest>>,
    /// The id of the key that appended it. An append outlasts its row of history.
    pub appender: Option<Box<str>>,
}

/// What a bucket holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The number of its objects.
    pub objects: u64,
    /// The sum of their sizes.
    pub bytes: u64,
    /// The number of its noncurrent values and delete markers.
    pub versions: u64,
    /// The sum of their sizes.
    pub version_bytes: u64,
}

/// What a bucket's unfinished uploads hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadUsage {
    /// Their number.
    pub uploads: u64,
    /// The sum of the sizes of their parts.
    pub upload_bytes: u64,
}

/// A queued task of part GC: freeing the parts of one upload that are no longer wanted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartGc {
    /// The upload, and those of its parts that are to be kept.
    pub kept: Layout,
}

/// A run of bytes in a pack, with all that a reader needs to find them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The set that holds the pack.
    pub set: SetId,
    /// The pack.
    pub pack: PackId,
    /// The pack's length, which decides where its fragments begin.
    pub pack_len: u32,
    /// Where the run starts.
    pub offset: u32,
    /// Its length.
    pub len: u32,
    /// The checksum of its bytes.
    pub checksum: u32,
    /// Their hash. What was written before format 11 has none, until it is checked against its ETag.
    pub hash: Option<Hash>,
}

/// The first 128 bits of a BLAKE3 hash. Unlike a checksum, it tells any two runs of bytes apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Hash(pub [u8; 16]);

impl Hash {
    /// The hash of some bytes.
    pub fn of(bytes: &[u8]) -> Hash {
        blake3::hash(bytes).into()
    }
}

impl From<blake3::Hash> for Hash {
    fn from(hash: blake3::Hash) -> Hash {
        Hash(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
    }
}

/// A row of the pack table: a committed pack with at least one live value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pack {
    /// Its number in its set.
    pub serial: Serial,
    /// Its length.
    pub len: u32,
    /// The checksum of all its bytes.
    pub checksum: u32,
    /// The level at which its record says it was covered.
    pub level: Level,
    /// How many of its bytes belong to live values.
    pub live_bytes: u32,
    /// Bytes of values in the pack when it was written, live or since deleted. The rest of `len`
    /// is their hash trees, and the table of contents at the pack's end.
    pub value_bytes: u32,
    /// When it was ordered, in seconds since 1970.
    pub born_s: u32,
    /// Whether it is large enough never to be merged.
    pub is_volume: bool,
}

impl Value {
    /// Adds what a hash must cover to tell this write from any other, wherever its bytes are stored.
    pub(crate) fn describe_to(&self, description: &mut Vec<u8>) {
        let Info { position, size, modified, attributes, .. } = &self.info;
        let lengths = [attributes.headers.len(), self.extents.len()].map(|len| len as u64);
        for number in [position.0, *size, modified.to_bits()].into_iter().chain(lengths) {
            description.extend(number.to_le_bytes());
        }
        description.extend(attributes.etag.md5.iter().chain(&attributes.headers));
        for Extent { checksum, hash, .. } in &self.extents {
            description.extend(checksum.to_le_bytes());
            description.extend(hash.map_or([0; 16], |hash| hash.0));
        }
        description
            .extend(attributes.tags.iter().flat_map(|tag| crate::model::stored::unmarked(&tag)));
        description.extend(attributes.lock.iter().flat_map(crate::model::stored::unmarked));
    }

    /// Whether its lock refuses a delete, given the time that has surely passed.
    pub(crate) fn is_locked(&self, passed_ms: u64, may_bypass: bool) -> bool {
        self.info.attributes.lock.is_some_and(|lock| lock.holds(passed_ms, may_bypass))
    }

    /// Whether its extents or its parts add up to its size. Check a value that a peer sent before
    /// using it.
    pub fn is_valid(&self) -> bool {
        let bytes = match &self.layout {
            Some(layout) => layout.measure().map(|(_, bytes)| bytes),
            None => Some(self.extents.iter().map(|extent| u64::from(extent.len)).sum()),
        };
        let is_valid = |extent: &Extent| extent.is_valid() && extent.len <= MAX_PACK_BYTES;
        bytes == Some(self.info.size) && self.extents.iter().all(is_valid)
    }
}

impl Extent {
    /// Whether these bytes have its checksum, and its hash if it has one.
    pub fn matches(&self, bytes: &[u8]) -> bool {
        checksum(bytes) == self.checksum && self.hash.is_none_or(|hash| hash == Hash::of(bytes))
    }

    /// The plain rows that it lies in, from that of its first byte on, each with its columns.
    pub fn pieces(&self, shape: Shape) -> impl Iterator<Item = (CodeRow, Range<usize>)> + use<> {
        let in_pack = self.offset as usize..self.offset as usize + self.len as usize;
        self.pack.layout(shape, self.pack_len as usize).pieces(in_pack)
    }

    /// Its pack and its offset, which no other live extent shares.
    pub fn address(&self) -> (PackId, u32) {
        (self.pack, self.offset)
    }

    /// Whether it names some bytes of a pack that could exist.
    pub fn is_valid(&self) -> bool {
        let end = u64::from(self.offset) + u64::from(self.len);
        self.len > 0 && end <= self.pack_len.into() && self.pack_len <= MAX_VOLUME_BYTES
    }
}

impl Pack {
    /// Whether a record could have put this row in the pack table.
    pub fn is_valid(&self, shape: Shape) -> bool {
        (1..=self.value_bytes).contains(&self.live_bytes)
            && self.value_bytes <= self.len
            && self.len <= MAX_VOLUME_BYTES
            && self.level <= shape.faults()
    }

    /// The bytes of its values that have since been deleted, overwritten or moved.
    pub fn dead_bytes(&self) -> u64 {
        (self.value_bytes - self.live_bytes).into()
    }

    /// The extent of the whole pack.
    pub fn extent(&self, set: SetId, pack: PackId) -> Extent {
        let Pack { len, checksum, .. } = *self;
        Extent { set, pack, pack_len: len, offset: 0, len, checksum, hash: None }
    }
}

#[cfg(test)]
impl Pack {
    /// A row for tests, of a pack with no table of contents.
    pub(crate) fn example(serial: Serial, len: u32, live_bytes: u32) -> Pack {
        let value_bytes = len;
        let is_volume = false;
        Pack { serial, len, checksum: 0, level: 0, live_bytes, value_bytes, born_s: 0, is_volume }
    }
}

/// The tables whose rows are keyed by a position.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(crate) enum ByPosition {
    Appends = b'a',
    History = b'h',
    IdempotencyKeys = b'j',
}

impl ByPosition {
    pub(crate) fn key(self, position: Position) -> Vec<u8> {
        [&[self as u8], &position.0.to_be_bytes()[..]].concat()
    }

    /// The row with the last of a bucket's positions that has been removed from this table. With an
    /// empty name, it has a position up to which any bucket's may have been. With
    /// [`NAMESAKES`](shardwright_api::LogFilter::NAMESAKES), it has the same for the names without a row.
    pub(crate) fn last_removed(self, bucket: &str) -> Vec<u8> {
        [&[b'y', self as u8], bucket.as_bytes()].concat()
    }

    pub(crate) fn end(self) -> Vec<u8> {
        vec![self as u8 + 1]
    }
}

pub(crate) fn position_in(key: &[u8]) -> Result<Position> {
    Ok(Position(u64::from_be_bytes(tail(key)?)))
}

/// What stands for a long idempotency key from level 12 on. No key begins with its first byte.
pub(crate) fn abridged(key: &str) -> Option<String> {
    const LONGEST_WHOLE_BYTES: usize = 40;
    let hash = || format!("\x01{}", &blake3::hash(key.as_bytes()).to_hex()[..32]);
    (key.len() > LONGEST_WHOLE_BYTES).then(hash)
}

pub(crate) fn idempotency(key: &str) -> Vec<u8> {
    [b"i", key.as_bytes()].concat()
}

pub(crate) fn completion(slot: u64) -> Vec<u8> {
    [b"J", &slot.to_be_bytes()[..]].concat()
}

/// The tables whose rows are keyed by a bucket and a key.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(crate) enum ByKey {
    Objects = b'o',
    Uploads = b'u',
    Versions = b'O',
}

impl ByKey {
    /// The common prefix of the rows of all keys in `bucket` that start with `prefix`.
    pub(crate) fn start(self, bucket: &str, prefix: &str) -> Vec<u8> {
        let start = |prefix: &[u8]| [&[self as u8], bucket.as_bytes(), b"\0", prefix].concat();
        if let ByKey::Versions = self {
            start(&versions::escape(prefix))
        } else {
            start(prefix.as_bytes())
        }
    }

    /// Extracts the client's key from the key of one of `bucket`'s rows.
    pub(crate) fn key_in(self, bucket: &str, row: &[u8]) -> Result<String> {
        let suffix_len = match self {
            ByKey::Objects => 0,
            ByKey::Uploads => 1 + size_of::<UploadId>(),
            ByKey::Versions => {
                return row
                    .get(bucket.len() + 2..)
                    .and_then(versions::unescape)
                    .ok_or_else(too_short);
            }
        };
        let key = row.get(bucket.len() + 2..row.len().saturating_sub(suffix_len));
        Ok(String::from_utf8_lossy(key.ok_or_else(too_short)?).into_owned())
    }
}

/// Whether a row holds a value's key and headers, which stay for as long as the value does.
pub fn is_of_value(row: &[u8]) -> bool {
    matches!(row.first(), Some(b'a' | b'o' | b'N' | b'O'))
}

/// The key of an object's row.
pub fn object(key: &Key) -> Vec<u8> {
    ByKey::Objects.start(&key.bucket, &key.key)
}

/// The key of the row that holds a bucket's [`Usage`].
pub fn usage(bucket: &str) -> Vec<u8> {
    [b"c", bucket.as_bytes()].concat()
}

pub(crate) fn upload_usage(bucket: &str) -> Vec<u8> {
    [b"U", bucket.as_bytes()].concat()
}

pub(crate) fn upload(key: &Key, upload: UploadId) -> Vec<u8> {
    [&ByKey::Uploads.start(&key.bucket, &key.key), &[0][..], &upload.to_be_bytes()].concat()
}

/// The object key in a row key made by [`upload`], or `None` for any other row.
pub(crate) fn pending_key_in(row: &[u8]) -> Option<Key> {
    let name = row.strip_prefix(b"u")?;
    let name = String::from_utf8_lossy(&name[..name.len().checked_sub(1 + size_of::<UploadId>())?]);
    let (bucket, key) = name.split_once('\0')?;
    Some(Key { bucket: bucket.into(), key: key.into() })
}

pub(crate) fn part(upload: UploadId, number: u16) -> Vec<u8> {
    [b"m", &upload.to_be_bytes()[..], &number.to_be_bytes()].concat()
}

pub(crate) fn after_parts(upload: UploadId) -> Vec<u8> {
    [part(upload, u16::MAX), vec![0]].concat()
}

pub(crate) fn number_in(key: &[u8]) -> Result<u16> {
    Ok(u16::from_be_bytes(tail(key)?))
}

/// What the tombstones of an object's row are named by. It is short however long the key is, so that
/// a delete frees room in the index. Only keys of one bucket can share a name.
pub(crate) fn tombstone_name(object: &[u8]) -> Vec<u8> {
    let bucket = object.split_inclusive(|&byte| byte == 0).next().unwrap_or_default();
    [bucket.get(1..).unwrap_or_default(), &object_checksum(object).to_be_bytes()].concat()
}

pub(crate) fn object_checksum(object: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, object)
}

pub(crate) fn tombstone(name: &[u8]) -> Vec<u8> {
    [b"d", name].concat()
}

pub(crate) fn tombstone_by_date(date_ms: u64, name: &[u8]) -> Vec<u8> {
    [b"g", &date_ms.to_be_bytes()[..], name].concat()
}

/// The reverse of [`tombstone_by_date`].
pub(crate) fn tombstone_in(key: &[u8]) -> Result<(u64, &[u8])> {
    let ([_, date @ ..], name) = key.split_first_chunk::<9>().ok_or_else(too_short)?;
    Ok((u64::from_be_bytes(*date), name))
}

pub(crate) fn write_result(id: &WriteId) -> Vec<u8> {
    [b"r", &id.digest[..]].concat()
}

pub(crate) fn write_ids(number: u64) -> Vec<u8> {
    [b"q", &number.to_be_bytes()[..]].concat()
}

pub(crate) fn series(series: [u8; 16]) -> Vec<u8> {
    [b"l", &series[..]].concat()
}

pub(crate) fn forgotten_writes(token: TokenSerial) -> Vec<u8> {
    [b"k", &token.to_be_bytes()[..]].concat()
}

pub(crate) fn part_gc(number: u64) -> Vec<u8> {
    [b"s", &number.to_be_bytes()[..]].concat()
}

/// The newest fallback sorts first.
pub(crate) fn fallback(number: u64) -> Vec<u8> {
    [b"b", &(!number).to_be_bytes()[..]].concat()
}

pub(crate) fn fallback_in(key: &[u8]) -> Result<u64> {
    Ok(!u64::from_be_bytes(tail(key)?))
}

pub(crate) fn pin(reader: u64) -> Vec<u8> {
    [b"n", &reader.to_be_bytes()[..]].concat()
}

pub(crate) fn pin_in(key: &[u8]) -> Result<u64> {
    Ok(u64::from_be_bytes(tail(key)?))
}

pub(crate) fn reserved_set(set: SetId) -> Vec<u8> {
    [b"w", &set.0.to_be_bytes()[..]].concat()
}

pub(crate) fn token(serial: TokenSerial) -> Vec<u8> {
    [b"t", &serial.to_be_bytes()[..]].concat()
}

pub(crate) fn token_in(key: &[u8]) -> Result<TokenSerial> {
    Ok(TokenSerial::from_be_bytes(tail(key)?))
}

pub(crate) fn bucket_token(bucket: &str, serial: TokenSerial) -> Vec<u8> {
    [b"T", bucket.as_bytes(), &[0], &serial.to_be_bytes()].concat()
}

pub(crate) fn token_expiry(expires_ms: u64, serial: TokenSerial) -> Vec<u8> {
    [b"x", &expires_ms.to_be_bytes()[..], &serial.to_be_bytes()].concat()
}

/// The reverse of [`token_expiry`].
pub(crate) fn token_expiry_in(key: &[u8]) -> Result<(u64, TokenSerial)> {
    let both = u128::from_be_bytes(tail(key)?);
    Ok(((both >> 64) as u64, both as TokenSerial))
}

/// Decodes only the [`Info`] at the start of a value's row, since the list of extents can be long.
pub(crate) fn info_in(row: &[u8]) -> Result<Info> {
    decode(row)
}

/// The key of a value's row. A version has it only while it is current: see [`versions::locate`].
pub(crate) fn value(name: &Name) -> Vec<u8> {
    match name {
        Name::Key(key) | Name::Versioned { key, .. } => object(key),
        Name::Position(position) => ByPosition::Appends.key(*position),
        Name::Part { upload, number } => part(*upload, *number),
        Name::Version { key, position } => kept(&live(key.as_ref(), *position), *position),
    }
}

/// The key of the row that a version has while it lives.
pub(crate) fn live(key: Option<&Key>, position: Position) -> Vec<u8> {
    key.map_or_else(|| ByPosition::Appends.key(position), object)
}

/// The key of the row in which it is kept for a snapshot, once it has died.
pub(crate) fn kept(live: &[u8], position: Position) -> Vec<u8> {
    [b"Bv", live, &position.0.to_be_bytes()].concat()
}

/// The ranges of keys whose rows hold values: kept ones, versions, appends, parts and objects.
pub(crate) const VALUES: [(&[u8], &[u8]); 5] =
    [(b"Bv", b"Bw"), (b"O", b"P"), (b"a", b"b"), (b"m", b"n"), (b"o", b"p")];

/// The reverse of [`value`].
pub(crate) fn name_in(row: &[u8]) -> Result<Name> {
    if let [b'B', b'v', live @ .., _, _, _, _, _, _, _, _] = row {
        let key = if let Name::Key(key) = name_in(live)? { Some(key) } else { None };
        return Ok(Name::Version { key, position: position_in(row)? });
    }
    if row.starts_with(b"O") {
        return versions::name_in(row);
    }
    if let [b'm', upload @ .., _, _] = row {
        return Ok(Name::Part {
            upload: UploadId::from_be_bytes(tail(upload)?),
            number: number_in(row)?,
        });
    }
    let Some(name) = row.strip_prefix(b"o") else { return Ok(Name::Position(position_in(row)?)) };
    let name = String::from_utf8_lossy(name);
    let (bucket, key) = name.split_once('\0').unwrap_or((&name, ""));
    Ok(Name::Key(Key { bucket: bucket.into(), key: key.into() }))
}

/// The key of a pack's row.
pub fn pack(set: SetId, pack: PackId) -> Vec<u8> {
    [b"p", &set.0.to_be_bytes()[..], &pack.to_bytes()].concat()
}

pub(crate) fn pack_in(key: &[u8]) -> Result<PackId> {
    Ok(PackId::from_bytes(tail(key)?))
}

/// The first key after all those that start with `prefix`.
pub(crate) fn after_all(prefix: &[u8]) -> Vec<u8> {
    let last = prefix.iter().rposition(|&byte| byte != 0xff).expect("keys start with a letter");
    [&prefix[..last], &[prefix[last] + 1]].concat()
}

fn tail<const N: usize>(key: &[u8]) -> Result<[u8; N]> {
    key.last_chunk().copied().ok_or_else(too_short)
}

fn too_short() -> IndexError {
    IndexError::Invalid("a key is too short".into())
}

/// The values of a pack that its table of contents leaves out. This follows the [`Pack`] in its
/// row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unlisted {
    /// There are none.
    #[default]
    Nothing,
    /// The pack has no table, and all of it belongs to this value.
    Whole(Name),
    /// The pack has appends, which are among the `count` positions from `first` onwards.
    #[allow(missing_docs, reason = "said above")]
    Appends { first: Position, count: u32 },
    /// The pack has versions, which are among the `count` positions from `first` onwards. Its table has
    /// only their keys. If it has no table, all of it belongs to `whole`.
    #[allow(missing_docs, reason = "said above")]
    Versions { first: Position, count: u32, whole: Option<Name> },
}

/// All the rows that a set's pack table has in one range of ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackPage {
    /// The range.
    pub ids: Range<PackId>,
    /// Its rows, in order.
    pub rows: Vec<(PackId, Pack)>,
}

impl PackPage {
    /// Whether its rows are in order, and within its range. One that a peer sent may not be.
    pub fn is_valid(&self) -> bool {
        let ids = self.rows.iter().map(|&(id, _)| id);
        let is_within = ids.clone().all(|id| self.ids.contains(&id));
        !self.ids.is_empty() && is_within && ids.is_sorted_by(|a, b| a < b)
    }
}
