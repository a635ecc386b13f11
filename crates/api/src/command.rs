//! The writes that a client can ask for. They travel in Raft records, so their encoding is a
//! stored format: add variants at the end.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    BackupChange, BucketSetting, Confirmation, Credential, Grantee, Info, Lock, Position, Refusal,
    Secret, Step, Tags, TokenRecord, TokenSerial, UploadId, VersionChange, VersionId,
};

/// A lease is a multipart upload to this key that is never completed. See [`Condition::Leased`].
pub const LEASE_KEY: &str = ".shardwright-lease";
/// The header in which a write names its lease.
pub const LEASE_HEADER: &str = "x-shardwright-lease";
/// The most headers that are kept with a value. Servers and clients must take some more than this.
pub const MAX_STORED_HEADERS: usize = 356;

/// An object's full name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    /// The bucket's name. It never contains a zero byte.
    pub bucket: String,
    /// The key within the bucket.
    pub key: String,
}

/// A value's entity tag. It displays as S3's do, but without quotes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Etag {
    /// The MD5 of the value; or, if it has parts, of their MD5s.
    pub md5: [u8; 16],
    /// How many parts it has: none if it was put whole.
    pub parts: u16,
}

impl Etag {
    /// The tag of a value that was put whole.
    pub fn of(md5: [u8; 16]) -> Etag {
        Etag { md5, parts: 0 }
    }
}

impl fmt::Display for Etag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.md5))?;
        if self.parts > 0 { write!(f, "-{}", self.parts) } else { Ok(()) }
    }
}

/// What is kept beside a value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// The value's entity tag.
    pub etag: Etag,
    /// Content type, user metadata and the like, in an encoding that the front end owns. Every
    /// voter stores them, so each byte here costs as many bytes as there are voters.
    pub headers: Vec<u8>,
    /// What keeps it from being deleted, in a bucket that has Object Lock.
    pub lock: Option<Lock>,
    /// An object's tags.
    pub tags: Tags,
}

/// What must be true of a key when a write is applied, for the write to take effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// Nothing.
    #[default]
    Always,
    /// The key holds no value (`If-None-Match: *`).
    Absent,
    /// The key holds a value (`If-Match: *`).
    Present,
    /// The key holds a value with one of these tags (`If-Match`).
    Matches(Vec<Etag>),
    /// The key holds no value with any of these tags (`If-None-Match`).
    Differs(Vec<Etag>),
    /// The key holds a value with the given tag, size or time (a conditional delete).
    MatchesFields(Box<ExpectedFields>),
    /// This upload to the bucket's [`LEASE_KEY`] is still pending. Aborting it stops every write
    /// that names it, however long that has been on its way.
    Leased(UploadId),
    /// The key still holds the write at this position (a copy onto itself).
    Unchanged(Position),
    /// Likewise, and that still has these tags (a copy onto itself that keeps them).
    UnchangedWithTags(Box<(Position, Tags)>),
}

impl Condition {
    /// Why a write may not go ahead, given what its key holds. A lease is not checked here.
    pub fn refusal(&self, held: Option<&Info>) -> Option<Refusal> {
        let holds = match (self, held) {
            (Condition::Always | Condition::Leased(_), _) => true,
            (Condition::Absent | Condition::Differs(_), None) => true,
            (_, None) => return Some(Refusal::NoSuchKey),
            (Condition::Absent, Some(_)) => false,
            (Condition::Present, Some(_)) => true,
            (Condition::Matches(tags), Some(held)) => tags.contains(&held.attributes.etag),
            (Condition::Differs(tags), Some(held)) => !tags.contains(&held.attributes.etag),
            (Condition::MatchesFields(expected), Some(held)) => expected.fits(held),
            (Condition::Unchanged(position), Some(held)) => *position == held.position,
            (Condition::UnchangedWithTags(read), Some(held)) => {
                read.0 == held.position && read.1 == held.attributes.tags
            }
        };
        (!holds).then_some(Refusal::ConditionFailed)
    }
}

/// What a conditional delete expects of a value. A field that is `None` matches anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpectedFields {
    /// It has one of these tags.
    pub tags: Option<Vec<Etag>>,
    /// Its length in bytes.
    pub size: Option<u64>,
    /// When it was written, in whole seconds since 1970.
    pub modified_s: Option<u64>,
}

impl ExpectedFields {
    /// Whether a value matches every field that is given.
    pub fn fits(&self, info: &Info) -> bool {
        self.tags.as_ref().is_none_or(|tags| tags.contains(&info.attributes.etag))
            && self.size.is_none_or(|size| size == info.size)
            && self.modified_s.is_none_or(|seconds| {
                seconds == info.modified.earliest_ms() / 1000
                    && (self.tags.is_some() || info.owns_its_second())
            })
    }
}

/// A write. Each one that takes effect gets the next position, unless it says otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Command {
    /// Creates a bucket, with the ACL `public-read` or `private`. It never changes one that exists.
    CreateBucket { bucket: String, is_public: bool },
    /// Deletes an empty bucket.
    DeleteBucket { bucket: String },
    /// Points a key at the uploaded value.
    Put { key: Key, attributes: Attributes, condition: Condition },
    /// Removes a key. As in S3, it succeeds even if the key holds nothing.
    Delete { key: Key, condition: Condition },
    /// Appends the uploaded value to the log. A repeat with the same `idempotency_key` and the
    /// same value gets the first one's position. See [`seal`] for what the same value is.
    Append { attributes: Attributes, idempotency_key: Option<String> },
    /// Forgets the lines and appended values before a position. Objects stay.
    Trim { before: Position },
    /// A step of a multipart upload to a key. Only the one that completes it takes a position.
    Multipart { key: Key, step: Box<Step> },
    /// A write of which a client or a load balancer may have sent several copies. The first
    /// to be ordered is carried out, and the others get its result.
    Once { id: WriteId, command: Box<Command> },
    /// Carries out a write in its sender's name, unless that has lost the right to the bucket meanwhile.
    Limited { by: Grantee, command: Box<Command> },
    /// A restore's append at its old position, which must have been skipped or have the same value.
    Place { position: Position, attributes: Attributes },
    /// Notes that a redundant encoder's playlist shows its segment to be short. It takes no position.
    Disown { key: Key },
    /// Deletes or changes one version of a key. Without an id, that is the latest.
    Version { key: Key, id: Option<VersionId>, change: VersionChange },
    /// Like `CreateBucket`, for a bucket that has versioning and Object Lock from its start.
    CreateLockedBucket { bucket: String, is_public: bool },
    /// Like `Once`. A copy whose request had another body is refused, even if that has the same MD5.
    Sealed { id: WriteId, seal: Seal, command: Box<Command> },
    /// Stands in for a write that a server cannot make, or that is called off. If another copy was ordered
    /// first, this gets its answer. Otherwise it is refused, and with an id so are all later copies. The
    /// other fields are the write's.
    Refuse {
        refusal: Refusal,
        key: Option<Key>,
        etag: Option<Etag>,
        idempotency_key: Option<String>,
    },
    /// Like `CreateBucket` or `CreateLockedBucket`, for a bucket that has tags from its start.
    CreateTaggedBucket { bucket: String, is_public: bool, has_locks: bool, tags: Tags },
    /// Notes how long a redundant encoder's playlist says that its copy of a segment is, whether that is
    /// less than usual, and whether an end follows, on which no rule depends.
    /// It takes no position. Its answer is the upload that holds
    /// a longer copy than the key does, or else 0. It is refused if it tells nothing new.
    Measure { key: Key, duration_ms: u32, is_short: bool, ends_stream: bool },
}

/// Adds the SHA-256 of an append's value to its idempotency key, since two values can be made to have
/// one MD5. A client's key has no zero byte, and neither has any that an earlier release has logged.
pub fn seal(idempotency_key: &str, sha256: [u8; 32]) -> String {
    let half = u128::from_be_bytes(*sha256.first_chunk().expect("it has 16 bytes"));
    format!("{idempotency_key}\0{half:x}")
}

/// The client's key, and a tag that stands for the value if the key has been [sealed](seal).
pub fn unseal(idempotency_key: &str) -> (&str, Option<Etag>) {
    let tag = |hex| u128::from_str_radix(hex, 16).ok().map(|half| Etag::of(half.to_be_bytes()));
    idempotency_key.split_once('\0').map_or((idempotency_key, None), |(key, hex)| (key, tag(hex)))
}

/// The first half of the SHA-256 of a request's body.
pub type Seal = [u8; 16];

/// What the copies of one write have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteId {
    /// The token that it was made with.
    pub token: TokenSerial,
    /// This is compared only with the same token's other writes.
    pub sent: Sent,
    /// A hash of the token, the request's method and target, and the balancer's id for it.
    pub digest: [u8; 16],
    /// For a playlist, a hash of the token, the key and the balancer's name. Such a write is refused
    /// once one of the same series that was sent later has taken effect.
    pub series: Option<[u8; 16]>,
}

/// When a balancer took a write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    /// The time by the balancer's clock, which may be wrong, and may be set back.
    pub ms: u64,
    /// A hash of the balancer's name and process.
    pub sender: u64,
    /// A number that rises with each request that reaches that process, or 0 if it keeps none.
    pub count: u64,
}

impl Sent {
    /// Whether this is surely the later of two. A count alone does not show that, since a process
    /// that is restarted may get its old id.
    pub fn is_after(self, other: Sent) -> bool {
        if self.sender == other.sender && self.count != other.count {
            self.count > other.count && self.ms >= other.ms
        } else {
            self.ms > other.ms
        }
    }
}

impl Command {
    /// This write, in the name of its sender, if that is known.
    pub fn by(self, grantee: Option<Grantee>) -> Command {
        match grantee {
            Some(by) => Command::Limited { by, command: Box::new(self) },
            None => self,
        }
    }

    /// The bucket that it acts on.
    pub fn bucket(&self) -> Option<&str> {
        match self.plain() {
            Command::CreateBucket { bucket, .. }
            | Command::CreateLockedBucket { bucket, .. }
            | Command::CreateTaggedBucket { bucket, .. }
            | Command::DeleteBucket { bucket } => Some(bucket),
            command => command.key().map(|key| &*key.bucket),
        }
    }

    /// The same command, to be carried out only once if it has an id.
    pub fn once(self, id: Option<WriteId>) -> Command {
        match id {
            Some(id) => Command::Once { id, command: Box::new(self) },
            None => self,
        }
    }

    /// The command without its id, if it has one.
    pub fn plain(&self) -> &Command {
        match self {
            Command::Once { command, .. }
            | Command::Sealed { command, .. }
            | Command::Limited { command, .. } => command.plain(),
            command => command,
        }
    }

    /// The same, for changing.
    pub fn plain_mut(&mut self) -> &mut Command {
        match self {
            Command::Once { command, .. }
            | Command::Sealed { command, .. }
            | Command::Limited { command, .. } => command.plain_mut(),
            command => command,
        }
    }

    /// The id that its copies share, if it has one.
    pub fn id(&self) -> Option<WriteId> {
        match self {
            Command::Once { id, .. } | Command::Sealed { id, .. } => Some(*id),
            Command::Limited { command, .. } => command.id(),
            _ => None,
        }
    }

    /// The seal of its request's body, if it has one.
    pub fn seal(&self) -> Option<Seal> {
        match self {
            Command::Sealed { seal, .. } => Some(*seal),
            Command::Limited { command, .. } => command.seal(),
            _ => None,
        }
    }

    /// The tag of the value that it stores, if it carries one.
    pub fn etag(&self) -> Option<Etag> {
        match (self.plain(), self.step()) {
            (Command::Put { attributes, .. } | Command::Append { attributes, .. }, _)
            | (_, Some(Step::Part { attributes, .. })) => Some(attributes.etag),
            (Command::Refuse { etag, .. }, _) => *etag,
            _ => None,
        }
    }

    /// The idempotency key of an append, with its [seal](seal()).
    pub fn idempotency_key(&self) -> Option<&str> {
        match self.plain() {
            Command::Append { idempotency_key, .. } | Command::Refuse { idempotency_key, .. } => {
                idempotency_key.as_deref()
            }
            _ => None,
        }
    }

    /// The key that it puts, deletes or uploads to.
    pub fn key(&self) -> Option<&Key> {
        match self.plain() {
            Command::Put { key, .. }
            | Command::Delete { key, .. }
            | Command::Disown { key }
            | Command::Measure { key, .. }
            | Command::Version { key, .. }
            | Command::Multipart { key, .. } => Some(key),
            Command::Refuse { key, .. } => key.as_ref(),
            _ => None,
        }
    }

    /// The step of an upload that it is.
    pub fn step(&self) -> Option<&Step> {
        if let Command::Multipart { step, .. } = self.plain() { Some(step) } else { None }
    }

    /// Its condition, if it is of a kind that has one.
    pub fn condition(&self) -> Option<&Condition> {
        match (self.plain(), self.step()) {
            (Command::Put { condition, .. } | Command::Delete { condition, .. }, _)
            | (Command::Version { change: VersionChange::Delete { condition, .. }, .. }, _)
            | (_, Some(Step::Complete { condition, .. })) => Some(condition),
            _ => None,
        }
    }

    /// Whether the command may grow the index, and so is refused when the voters lack disk space.
    /// Completing an upload only replaces the upload's row with an object's.
    pub fn adds_rows(&self) -> bool {
        match self {
            Command::CreateBucket { .. }
            | Command::Put { .. }
            | Command::Append { .. }
            | Command::CreateLockedBucket { .. }
            | Command::CreateTaggedBucket { .. }
            | Command::Place { .. } => true,
            Command::Version { change, .. } => {
                matches!(change, VersionChange::Tag(tags) if !tags.is_empty())
            }
            Command::DeleteBucket { .. } | Command::Delete { .. } | Command::Trim { .. } => false,
            Command::Disown { .. } | Command::Measure { .. } | Command::Refuse { .. } => false,
            Command::Multipart { step, .. } => match **step {
                Step::Begin { .. } | Step::Part { .. } => true,
                Step::Complete { .. } | Step::Abort { .. } => false,
            },
            Command::Once { command, .. }
            | Command::Sealed { command, .. }
            | Command::Limited { command, .. } => command.adds_rows(),
        }
    }
}

/// A change to how the cluster is run. It is ordered like a write, but takes no position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Change {
    /// Has a set move its values to the others. Once it is empty it is removed, for good.
    Drain { set: u16 },
    /// Lets a set that is being drained take values again.
    Keep { set: u16 },
    /// Adds an access key.
    Issue(Arc<Credential>),
    /// Revokes one. `founder` is the founding key's id, which only configuration files hold.
    Revoke { id: String, founder: String },
    /// Replaces one field of a bucket's configuration.
    Configure { bucket: String, setting: BucketSetting },
    /// Gives a token the next serial number. The random `signing_key` becomes the cluster's if it has none.
    IssueToken { token: Box<TokenRecord>, signing_key: Secret },
    /// Revokes a token.
    RevokeToken(TokenSerial),
    /// Lets a set take new values again, after more than F of its servers have lost their shares.
    Reopen { set: u16 },
    /// Lets the servers free the shares that they have kept since `cluster recover`.
    GiveUpLostWrites,
    /// Takes an id for a set that has yet to start. It is refused if the id has been taken before.
    ReserveSet { set: u16 },
    /// A step of a backup or a restore. `founder` is as in `Revoke`.
    Backup { change: Box<BackupChange>, founder: String },
    /// Ends the suspension of keys, tokens and public buckets after `cluster recover`.
    Confirm(Confirmation),
    /// Drops the append that had this position before a recovery, unless it has been replayed.
    GiveUpAppend(Position),
    /// Like `ReserveSet`, for the last of the sets that have these numbers of servers. It is also
    /// refused if an earlier set has another size.
    ReserveLastSet { sizes: Vec<u8> },
    /// Like `Drain`, even if the sets that are left survive fewer failures.
    Shrink { set: u16 },
    /// Raises the cluster's level. The gateway first makes sure that every server knows the new one,
    /// or with `ignores_down` every server that runs.
    Raise { level: u8, ignores_down: bool },
    /// Has the voters hand their role to a set, once it has copied the index. Naming their own calls that off.
    MoveVoters { set: u16 },
    /// A change that may have been sent several times, like [`Command::Once`].
    Once { id: WriteId, seal: Option<Seal>, change: Box<Change> },
}

impl Change {
    /// The change without its id, if it has one.
    pub fn plain(&self) -> &Change {
        if let Change::Once { change, .. } = self { change.plain() } else { self }
    }
}
