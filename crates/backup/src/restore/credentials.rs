//! Restoring keys and tokens. The revocations are those of the last head of every branch, whichever head
//! is restored, so that going back in time brings back no revoked credential.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use shardwright_api::{Access, AttemptId, BackupChange, KeyIdentity, token_id};
use shardwright_client::Client;

use super::RestoreOptions;
use crate::access;
use crate::catalog::Catalog;
use crate::format::Manifest;
use crate::store::{Store, sound};

/// How many keys, tokens or revocations go into one request, and so into one record of the Raft log.
const PER_REQUEST: usize = 200;

#[derive(Default)]
pub struct Credentials {
    /// The head's, without secrets.
    listed: Access,
    /// The head's secrets, if it has them and they are wanted.
    secrets: Access,
    /// What the head and the tips have revoked.
    revocations: Vec<Access>,
    /// The objects with credentials that could not be read.
    pub damage: Vec<String>,
}

impl Credentials {
    pub async fn read(
        store: &Store,
        catalog: &mut Catalog,
        head: &Manifest,
        options: &RestoreOptions,
    ) -> Result<Credentials> {
        let mut found = Credentials::default();
        let mut objects = vec![head.access.object.clone()];
        let mut tips = catalog.tips();
        // A cluster that was restored without the secrets does not pass on the revocations of tokens.
        for name in Vec::from_iter(catalog.heads().rev()) {
            let Ok(later) = sound(catalog.manifest_going_back(name).await)? else { continue };
            let restored = later.parent.filter(|_| later.is_after_restore);
            tips.extend(restored.filter(|&it| catalog.heads().any(|head| head == it)));
        }
        for tip in tips {
            objects.extend(
                found.note(catalog.manifest(tip).await)?.map(|it| it.access.object.clone()),
            );
        }
        for object in BTreeSet::from_iter(objects) {
            if let Some(access) = found.note(store.read_json::<Access>(&object).await)? {
                if object == head.access.object {
                    found.listed = access.clone();
                }
                let (keys, tokens) = <_>::default();
                found.revocations.push(Access { keys, tokens, last_token: 0, ..access });
            }
        }
        let has_secrets = !found.listed.keys.is_empty() || !found.listed.token_keys.is_empty();
        if let Some(piece) = head.secrets.as_ref().filter(|_| has_secrets && options.with_secrets) {
            let Some(passphrase) = &options.passphrase else {
                bail!(
                    "the head's keys and tokens are encrypted: set BACKUP_PASSPHRASE, or give --without-secrets"
                )
            };
            if let Some(sealed) = found.note(store.read(piece).await)? {
                found.secrets = access::open(&sealed, passphrase)?;
            }
        }
        let revoked = found.revoked_keys();
        for access in [&mut found.listed, &mut found.secrets] {
            access.keys.retain(|key| !revoked.contains(&key.identity()));
        }
        let Credentials { listed, revocations, .. } = &mut found;
        let dropped = listed.token_keys.iter().filter(|key| revoked.contains(&key.identity()));
        let ranges = revocations.iter().flat_map(|other| other.revoked_under(&listed.token_keys));
        for serials in
            ranges.chain(dropped.map(|key| key.serials.clone())).filter(|it| !it.is_empty())
        {
            listed.revoked_tokens.insert(serials);
        }
        listed.tokens.retain(|&(serial, _)| !listed.revoked_tokens.contains(serial));
        Ok(found)
    }

    fn note<T>(&mut self, read: Result<T>) -> Result<Option<T>> {
        let note = |damage| self.damage.push(format!("keys, tokens or revocations: {damage}"));
        Ok(sound(read)?.map_err(note).ok())
    }

    fn revoked_keys(&self) -> BTreeSet<KeyIdentity> {
        self.revocations.iter().flat_map(|access| &access.revoked_keys).cloned().collect()
    }

    /// Gives the cluster the credentials. Returns the ids of those that it does not have afterwards, and
    /// whether any is suspended. `is_new` says that the cluster is not the one that made the head. That one
    /// may have revoked any of them since, so they wait to be confirmed.
    pub async fn add(
        &self,
        client: &Client,
        attempt: AttemptId,
        is_new: bool,
    ) -> Result<(Vec<String>, bool)> {
        let merge = async |access| merge(client, Some(attempt), access).await;
        let Access { token_keys, mut suspended, last_token, revoked_tokens, .. } =
            self.listed.clone();
        if is_new {
            suspended.keys.extend(self.listed.keys.iter().map(|key| key.id.clone()));
            if !self.listed.tokens.is_empty() {
                suspended.tokens.insert(0..last_token.saturating_add(1));
            }
        }
        let blank = || Access {
            token_keys: token_keys.clone(),
            suspended: suspended.clone(),
            ..Access::default()
        };
        let with_secrets = [&self.secrets.token_keys[..], &token_keys].concat();
        merge(Access { token_keys: with_secrets, last_token, revoked_tokens, ..blank() }).await?;
        for keys in
            self.secrets.keys.chunks(PER_REQUEST).chain(self.listed.keys.chunks(PER_REQUEST))
        {
            merge(Access { keys: keys.into(), ..blank() }).await?;
        }
        for tokens in self.listed.tokens.chunks(PER_REQUEST) {
            merge(Access { tokens: tokens.into(), ..blank() }).await?;
        }
        let own = access::read(client, false).await?;
        let own_keys = BTreeSet::from_iter(own.keys.iter().map(|key| key.identity()));
        let shared = own.serials_shared_with(&token_keys);
        let own_tokens =
            own.tokens.iter().filter(|it| shared.iter().any(|serials| serials.contains(&it.0)));
        let own_tokens = BTreeSet::from_iter(own_tokens.map(|&(serial, _)| serial));
        let keys = self.listed.keys.iter().filter(|key| !own_keys.contains(&key.identity()));
        let tokens = self.listed.tokens.iter().filter(|(serial, _)| !own_tokens.contains(serial));
        let absent = keys.map(|key| key.id.clone()).chain(tokens.map(|it| token_id(it.0)));
        Ok((absent.collect(), own.suspended != <_>::default()))
    }

    /// Makes the revocations. That of the key with which the restore signs comes last.
    pub async fn revoke(&self, client: &Client, own_id: &str) -> Result<()> {
        let mut last = Access::default();
        for access in &self.revocations {
            let (revoked_keys, retired) = <_>::default();
            merge(client, None, Access { revoked_keys, retired, ..access.clone() }).await?;
            last.retired.extend(access.retired.iter().cloned());
        }
        let others: Vec<_>;
        (last.revoked_keys, others) =
            self.revoked_keys().into_iter().partition(|it| it.id == own_id);
        for keys in others.chunks(PER_REQUEST) {
            merge(client, None, Access { revoked_keys: keys.into(), ..Access::default() }).await?;
        }
        let hint = "a revoked admin key stays until another works: see `shardwright key confirm`, and restore again";
        merge(client, None, last).await.context(hint)
    }
}

/// A revocation needs no `attempt`, since it is right however late it comes.
async fn merge(client: &Client, attempt: Option<AttemptId>, access: Access) -> Result<()> {
    if access != Access::default() {
        let change = match attempt {
            Some(id) => BackupChange::Within(id, Box::new(BackupChange::Merge(access))),
            None => BackupChange::Merge(access),
        };
        let merged = client.change_for_backup(&change).await;
        merged.context("cannot restore the keys, the tokens or their revocations")?;
    }
    Ok(())
}
