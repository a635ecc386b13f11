//! A right to a named bucket ends with that bucket, and never passes to a later one of its name.
//!
//! Deleting a bucket revokes its tokens, and takes its name out of each key's grant. A credential that
//! names a bucket which does not exist is for the next one. So is the key that deleted it, but only if
//! that key creates the next one itself.
//!
//! A server authorises by a copy of the keyring, which may be old. So a write names its [`Grantee`], who
//! is checked again at its position, and a read is checked again by a keyring as new as its answer.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Author, Content, Credential, Fence, Keyring, Position, TokenSerial};

/// The key or the token that sends a write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "said above")]
pub enum Grantee {
    Key(Author),
    Token(TokenSerial),
    /// A token, and what its gateway has found in the value that it puts.
    Encoder(TokenSerial, Box<Content>),
    /// The id of a key whose right does not end with any bucket. Only the log needs it.
    Unlimited(String),
    /// The id of an admin key, and the attempt at a restore with which its right ends.
    Restore(Box<str>, crate::AttemptId),
    /// The same, and what its [`Fence`] has seen.
    RestoreOver(Box<(Box<str>, crate::AttemptId, crate::Digest)>),
    /// Like `Restore`, for an [old version](Fence::is_old).
    RestoreOld(Box<str>, crate::AttemptId),
    /// A temporary key, from level 13.
    Temporary(Box<Delegate>),
}

/// What the voters need to know of a temporary key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegate {
    /// The key that it is derived from.
    pub parent: Author,
    /// If it is for one bucket, where that was created.
    pub bucket_created_at: Option<Position>,
}

impl Grantee {
    /// The access key whose rights it uses.
    pub fn key(&self) -> Option<&Author> {
        match self {
            Grantee::Key(author) => Some(author),
            Grantee::Temporary(delegate) => Some(&delegate.parent),
            _ => None,
        }
    }

    /// Whether it is for an earlier bucket of some name than the one created here, or for one that is gone.
    pub fn has_outlived(&self, created_at: impl FnOnce() -> Option<Position>) -> bool {
        let Grantee::Temporary(delegate) = self else { return false };
        delegate.bucket_created_at.is_some_and(|own| created_at() != Some(own))
    }

    /// A restore that signs with this key.
    pub fn restorer(key: &str, Fence { attempt, seen, is_old }: Fence) -> Grantee {
        match seen {
            Some(seen) => Grantee::RestoreOver(Box::new((key.into(), attempt, seen))),
            None if is_old => Grantee::RestoreOld(key.into(), attempt),
            None => Grantee::Restore(key.into(), attempt),
        }
    }

    /// The reverse of [`Grantee::restorer`].
    pub fn as_restorer(&self) -> Option<(&str, Fence)> {
        match self {
            Grantee::Restore(key, attempt) | Grantee::RestoreOld(key, attempt) => {
                let is_old = matches!(self, Grantee::RestoreOld(..));
                Some((key, Fence { attempt: *attempt, seen: None, is_old }))
            }
            Grantee::RestoreOver(it) => {
                Some((&it.0, Fence { attempt: it.1, seen: Some(it.2), is_old: false }))
            }
            _ => None,
        }
    }
}

impl Keyring {
    /// Whether one who once had a right to a bucket of this name still has.
    pub fn still_grants(&self, grantee: &Grantee, bucket: &str) -> bool {
        match grantee {
            Grantee::Token(serial) | Grantee::Encoder(serial, _) => {
                !self.revoked_tokens.contains(*serial)
            }
            Grantee::Unlimited(_)
            | Grantee::Restore(..)
            | Grantee::RestoreOver(_)
            | Grantee::RestoreOld(..) => true,
            Grantee::Key(author) => self.still_grants_key(author, bucket),
            Grantee::Temporary(delegate) => self.still_grants_key(&delegate.parent, bucket),
        }
    }

    /// The same, of a key.
    pub fn still_grants_key(&self, author: &Author, bucket: &str) -> bool {
        let named = self.credentials.get(author.id()).and_then(|key| key.grant.buckets.as_ref());
        self.check(author).is_ok() && named.is_none_or(|named| named.contains(bucket))
    }

    /// Whether a key was limited to the bucket that had this name at a position, and is now deleted.
    pub fn once_granted(&self, id: &str, bucket: &str, position: Position) -> bool {
        let lines = self.former.get(id).and_then(|former| former.get(bucket));
        lines.is_some_and(|lines| lines.contains(&position))
    }

    /// Whether any key is limited to a bucket of this name.
    pub fn has_key_for(&self, bucket: &str) -> bool {
        self.credentials.unsorted().any(|(_, key)| key.grant.names(bucket))
    }

    /// Whether any key is limited to a bucket of this name, or is still shown a former one's lines.
    pub fn has_reader_of(&self, bucket: &str) -> bool {
        self.has_key_for(bucket)
            || self.former.unsorted().any(|(_, former)| former.contains_key(bucket))
    }

    /// Notes that the key `by` has deleted a bucket, whose lines in the log are from `first` to `last`.
    pub fn end_bucket(&mut self, bucket: &str, [first, last]: [Position; 2], by: Option<&str>) {
        for id in self.keys_for(bucket) {
            let former = self.former.get_or_default(id.clone());
            // A key that is noted already has made every bucket of this name since.
            let first = former.get(bucket).map_or(first, |earlier| *earlier.start());
            former.insert(bucket.into(), first..=last);
            if by != Some(&id)
                && let Some(key) = self.credentials.get_mut(&id)
            {
                withdraw(key, bucket);
            }
        }
    }

    /// The keys as a backup has them. It does not say who deleted a bucket, so the right to make one again is
    /// left out: it would be taken for a right to the next bucket of that name, whoever makes it.
    pub fn keys_for_backup(&self, exists: impl Fn(&str) -> bool) -> Vec<Arc<Credential>> {
        let mut keys = Vec::from_iter(self.credentials.values().cloned());
        for key in &mut keys {
            let former = self.former.get(&key.id).into_iter().flat_map(|former| former.keys());
            former.filter(|bucket| !exists(bucket)).for_each(|bucket| withdraw(key, bucket));
        }
        keys
    }

    /// Notes that the key `by` has created a bucket.
    pub fn begin_bucket(&mut self, bucket: &str, by: Option<&str>) {
        for id in self.keys_for(bucket) {
            if by != Some(&id)
                && self.former.get(&id).is_some_and(|it| it.contains_key(bucket))
                && let Some(key) = self.credentials.get_mut(&id)
            {
                withdraw(key, bucket);
            }
        }
    }

    fn keys_for(&self, bucket: &str) -> Vec<String> {
        let keys = self.credentials.unsorted().filter(|(_, key)| key.grant.names(bucket));
        keys.map(|(id, _)| id.clone()).collect()
    }
}

fn withdraw(key: &mut Arc<Credential>, bucket: &str) {
    if let Some(buckets) = &mut Arc::make_mut(key).grant.buckets {
        buckets.remove(bucket);
    }
}
