//! Who may do what: access keys and tokens. They are replicated, so this is a stored format.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{PagedMap, Position, Refusal, RevokedTokens, Suspended, TokenSerial};

/// Every server holds the whole keyring in memory. This is two keys for each bucket.
pub const MAX_KEYS: usize = 20_000;

/// What a caller may do. Each right includes the lesser ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Right {
    /// See how the cluster is doing, but none of its data.
    Watch,
    /// Get and list.
    Read,
    /// Put, delete and append.
    Write,
    /// Create, configure and delete buckets. Over all buckets, also run the cluster.
    Admin,
    /// Put and append, but neither delete nor overwrite a value that the bucket would not keep.
    Put,
}

impl Ord for Right {
    fn cmp(&self, other: &Right) -> std::cmp::Ordering {
        let ascending = [Right::Watch, Right::Read, Right::Put, Right::Write, Right::Admin];
        let rank = |right| ascending.iter().position(|it| it == right);
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Right {
    fn partial_cmp(&self, other: &Right) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

/// A right, and where it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// The right.
    pub right: Right,
    /// Only in these buckets. `None` means all, including those yet to be made.
    pub buckets: Option<BTreeSet<String>>,
    /// Only on objects whose keys start with this, and so never on a bucket as a whole.
    pub prefix: Option<String>,
}

impl Grant {
    /// Whether it is limited to some buckets, of which this is one.
    pub fn names(&self, bucket: &str) -> bool {
        self.buckets.as_ref().is_some_and(|buckets| buckets.contains(bucket))
    }

    /// A right over all buckets.
    pub fn everywhere(right: Right) -> Grant {
        Grant { right, buckets: None, prefix: None }
    }

    /// Whether it gives a right over all buckets.
    pub fn allows_everywhere(&self, right: Right) -> bool {
        self.right >= right && self.buckets.is_none() && self.prefix.is_none()
    }

    /// Whether it gives a right over a whole bucket.
    pub fn allows_bucket(&self, right: Right, bucket: &str) -> bool {
        self.allows_object(right, bucket, "") && self.prefix.is_none()
    }

    /// Whether it gives a right over one object.
    pub fn allows_object(&self, right: Right, bucket: &str, key: &str) -> bool {
        self.right >= right
            && self.buckets.as_ref().is_none_or(|buckets| buckets.contains(bucket))
            && self.prefix.as_ref().is_none_or(|prefix| key.starts_with(prefix))
    }
}

/// A write's priority when writes compete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WriteClass {
    /// Somebody is waiting for each write, as for a segment of live video. It goes first, and under
    /// overload it is refused rather than kept waiting.
    Live,
    /// Only the throughput of many writes matters, as in an import. They yield to live writes, and
    /// wait rather than being refused.
    Bulk,
}

impl WriteClass {
    /// The largest value that is live without being declared so. It holds 6 s of video at 22 Mbit/s.
    pub const MAX_LIVE_BYTES: u64 = 16 << 20;

    /// Its name, in listings and metrics.
    pub fn name(self) -> &'static str {
        match self {
            WriteClass::Live => "live",
            WriteClass::Bulk => "bulk",
        }
    }
}

/// Text that must not be shown. It has no `Display`, and its `Debug` hides the text.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// An access key. It never changes; it can only be revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    /// Its access key id.
    pub id: String,
    /// What it is for, as its creator described it.
    pub label: String,
    /// When it was made, in milliseconds since 1970.
    pub created_ms: u64,
    /// The id of the key that issued it. The founding key has no issuer.
    pub issuer: Option<String>,
    /// What it allows.
    pub grant: Grant,
    /// The class of all its writes. Without one, each request's kind and size decide.
    pub class: Option<WriteClass>,
    /// Its secret key. A signature can be checked only by making it again, so this cannot be hashed.
    pub secret: Secret,
}

impl Credential {
    /// The issuer of the key that a recovery makes.
    pub const RECOVERY: &str = "cluster recover";
}

/// The key that signed an administrative request. It goes into the request's Raft record, so that
/// the request and any revocation of the key are decided in one order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Author {
    /// The founding key. The keyring knows its id only once it has been revoked.
    FoundingKey(String),
    /// A key in the keyring.
    Key {
        /// Its id.
        id: String,
        /// When it was made. A revoked id can be imported again, with other rights.
        created_ms: u64,
    },
}

impl Author {
    /// The key's id.
    pub fn id(&self) -> &str {
        let (Author::FoundingKey(id) | Author::Key { id, .. }) = self;
        id
    }
}

/// What every server needs to check credentials, apart from the *founding key*, which is in the
/// servers' configuration files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keyring {
    /// How many times it has changed.
    pub revision: u64,
    /// The access keys, by id.
    pub credentials: PagedMap<String, Arc<Credential>>,
    /// The ids of founding keys that have been revoked.
    pub retired: BTreeSet<String>,
    /// The key that signs new tokens. It is made with a leader's first, and dropped when the last is revoked.
    pub token_key: Option<Secret>,
    /// The tokens that are refused although they are properly signed.
    pub revoked_tokens: RevokedTokens,
    /// For each key, the deleted buckets that it was limited to, and their lines in the log.
    pub former: PagedMap<String, BTreeMap<String, RangeInclusive<Position>>>,
    /// The keys that signed tokens before each election or recovery, and the last serial number that each is for.
    pub earlier_token_keys: Vec<(TokenSerial, Secret)>,
    /// The keys, tokens and public access that a recovery has suspended.
    pub suspended: Suspended,
}

impl Keyring {
    /// Fails if the author's key has been revoked. A key's rights never change, so the front end's
    /// check of those still holds.
    pub fn check(&self, author: &Author) -> Result<(), Refusal> {
        let is_valid = match author {
            Author::FoundingKey(id) => !self.retired.contains(id),
            Author::Key { id, created_ms } => self.holds(id, *created_ms),
        };
        if is_valid && !self.suspended.keys.contains(author.id()) {
            Ok(())
        } else {
            Err(Refusal::Revoked)
        }
    }

    /// The key that a token with this serial number must be signed with.
    pub fn token_key_for(&self, serial: TokenSerial) -> Option<&Secret> {
        let earlier = self.earlier_token_keys.iter().find(|(last, _)| serial <= *last);
        earlier.map(|(_, key)| key).or(self.token_key.as_ref())
    }

    /// Lets the present key sign no token after this one.
    pub fn close_token_key(&mut self, last: TokenSerial) {
        self.earlier_token_keys.extend(self.token_key.take().map(|key| (last, key)));
    }

    /// Whether it has the key that was made under this id at this time.
    pub fn holds(&self, id: &str, created_ms: u64) -> bool {
        self.credentials.get(id).is_some_and(|key| key.created_ms == created_ms)
    }

    /// Adds a credential under an id that is not in use. Importing the same key again succeeds and
    /// changes nothing, so that an import can be retried.
    pub fn issue(&mut self, credential: Arc<Credential>) -> Result<(), Refusal> {
        if let Some(held) = self.credentials.get(&credential.id) {
            let is_same = held.secret == credential.secret
                && held.grant == credential.grant
                && held.class == credential.class;
            return if is_same { Ok(()) } else { Err(Refusal::CredentialExists) };
        }
        if self.retired.contains(&credential.id) {
            return Err(Refusal::CredentialExists);
        }
        if self.credentials.len() >= MAX_KEYS {
            return Err(Refusal::TooManyCredentials);
        }
        self.credentials.insert(credential.id.clone(), credential);
        self.revision += 1;
        Ok(())
    }

    /// Removes an access key, or retires the founding key, whose id is `founder`. It fails if that
    /// would leave the cluster without an admin.
    pub fn revoke(&mut self, id: &str, founder: &str) -> Result<(), Refusal> {
        let has_founder = !self.retired.contains(founder);
        let is_suspended = |id: &str| self.suspended.keys.contains(id);
        let is_founder =
            has_founder && id == founder || is_suspended(id) && !self.credentials.contains_key(id);
        if !is_founder && !self.credentials.contains_key(id) {
            return Err(Refusal::NoSuchCredential);
        }
        let keys = || self.credentials.unsorted().map(|(_, key)| key);
        let others = || keys().filter(|other| other.id != id && !is_suspended(&other.id));
        let keeps_admin = (has_founder && id != founder && !is_suspended(founder))
            || others().any(|other| other.grant.allows_everywhere(Right::Admin));
        if !keeps_admin {
            return Err(Refusal::LastAdmin);
        }
        self.credentials.remove(id);
        self.former.remove(id);
        self.suspended.keys.remove(id);
        self.retired.extend(is_founder.then(|| id.to_owned()));
        self.revision += 1;
        Ok(())
    }
}

/// One server's copy of the keyring.
#[derive(Clone, Debug, Default)]
pub struct HeldKeyring {
    /// The copy.
    pub keyring: Arc<Keyring>,
    /// Whether the copy is known to include every revocation that was acknowledged over 4 s ago.
    pub is_recent: bool,
}

/// The two sorts of credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CredentialKind {
    /// An access key, which signs requests.
    Key,
    /// A token, which a client that cannot sign sends as it is.
    Token,
}

/// A request for a new credential.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "as in `Credential`")]
pub struct NewCredential {
    pub kind: CredentialKind,
    #[serde(default)]
    pub label: String,
    pub grant: Grant,
    #[serde(default)]
    pub class: Option<WriteClass>,
    /// For how many seconds a token works. Without this, it works until it is revoked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_in_s: Option<u32>,
    /// The id and secret of an access key that is in use at another store. Without this, both are random.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub import: Option<IssuedCredential>,
}

impl NewCredential {
    /// A request that leaves out all that is optional.
    pub fn new(kind: CredentialKind, grant: Grant) -> NewCredential {
        NewCredential {
            kind,
            label: String::new(),
            grant,
            class: None,
            expires_in_s: None,
            import: None,
        }
    }
}

/// A credential that has just been made. Its secret is never shown again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IssuedCredential {
    /// Its id.
    pub id: String,
    /// The secret key, or the whole token.
    pub secret: Secret,
}

/// What is shown of a credential later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "as in `Credential`")]
pub struct ListedCredential {
    pub id: String,
    pub kind: CredentialKind,
    pub label: String,
    /// When it was made. The founding key has no such time.
    pub created_ms: Option<u64>,
    /// When it expires. Only a token can.
    pub expires_ms: Option<u64>,
    pub issuer: Option<String>,
    /// The ids of the other keys that have restored it from a backup. Its issuer and age are their word.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub restored_by: Vec<String>,
    pub grant: Grant,
    pub class: Option<WriteClass>,
    /// Whether a recovery has suspended it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub suspended: bool,
}
