//! Restoring keys and tokens. The revocations are those of the last head of every branch, whichever head
//! is restored, so that going back in time brings back no revoked credential.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use shardwright_api::{
    Access, AttemptId, BackupChange, Credential, Grant, KeyIdentity, RevokedTokens, Secret,
    token_id,
};
use shardwright_client::Client;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use super::notes::Report;
use super::{Resolution, RestoreOptions};
use crate::access;
use crate::catalog::Catalog;
use crate::format::{HeadName, Manifest};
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
    /// When the head was made, or else when the store says that it was written, if its credentials could be read.
    written_ms: Option<i128>,
    /// The objects with credentials that could not be read.
    pub damage: Vec<String>,
}

/// The buckets to which one side gives somebody a right that the other does not.
#[derive(Default)]
pub struct Holders {
    /// By a credential that only the cluster has.
    pub own: BTreeSet<String>,
    /// By a key of the cluster that has lost the bucket in the head's history.
    pub former: BTreeSet<String>,
    /// By a credential that only the head has.
    pub heads: BTreeSet<String>,
}

/// What keeps the head's credentials from working as they did.
pub struct Limits {
    /// Whether the cluster is new or recovered, so that any may have been revoked since. All are then suspended.
    pub is_stale: bool,
    /// None gets a right to these buckets.
    pub foreign: BTreeSet<String>,
    /// These may be or hold another owner's, so the credentials for them are suspended.
    pub doubtful: BTreeSet<String>,
}

impl Credentials {
    pub async fn read(
        store: &Store,
        catalog: &mut Catalog,
        (name, head): (HeadName, &Manifest),
        options: &RestoreOptions,
    ) -> Result<Credentials> {
        let mut found = Credentials::default();
        let mut objects = vec![head.access.object.clone()];
        let mut tips = catalog.tips();
        // A cluster that was restored without the secrets does not pass on the revocations of tokens.
        for name in Vec::from_iter(catalog.heads().rev()) {
            let Ok(later) = sound(catalog.outline(name).await)? else { continue };
            let restored = later.parent.filter(|_| later.is_after_restore);
            tips.extend(restored.filter(|&it| catalog.heads().any(|head| head == it)));
        }
        for tip in tips {
            objects
                .extend(found.note(catalog.outline(tip).await)?.map(|it| it.access.object.clone()));
        }
        for object in BTreeSet::from_iter(objects) {
            if let Some(access) = found.note(store.read_json::<Access>(&object).await)? {
                if object == head.access.object {
                    found.listed = access.clone();
                    let date = OffsetDateTime::parse(&catalog.names[&name], &Rfc3339);
                    let stored_ms = date.ok().map(|it| it.unix_timestamp_nanos() / 1_000_000);
                    found.written_ms = head.made_ms.map(i128::from).or(stored_ms);
                }
                let (keys, tokens) = <_>::default();
                found.revocations.push(Access { keys, tokens, last_token: 0, ..access });
            }
        }
        let has_secrets = !found.listed.keys.is_empty() || !found.listed.token_keys.is_empty();
        if let Some(piece) = head
            .secrets
            .as_ref()
            .filter(|_| has_secrets && options.with_secrets && options.only.is_empty())
        {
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
        let revoked = found.revoked_tokens(&found.listed);
        found.listed.tokens.retain(|&(serial, _)| !revoked.contains(serial));
        found.listed.revoked_tokens = revoked;
        Ok(found)
    }

    /// Keeps the numbers of the head's tokens free for a later restore of all of it.
    pub fn reservation(&self) -> Option<BackupChange> {
        let random = Secret(format!("{:032x}", rand::random::<u128>()));
        let last = self.listed.last_token;
        (!self.listed.tokens.is_empty()).then_some(BackupChange::ReserveSerials { last, random })
    }

    fn note<T>(&mut self, read: Result<T>) -> Result<Option<T>> {
        let note = |damage| self.damage.push(format!("keys, tokens or revocations: {damage}"));
        Ok(sound(read)?.map_err(note).ok())
    }

    fn revoked_keys(&self) -> BTreeSet<KeyIdentity> {
        self.revocations.iter().flat_map(|access| &access.revoked_keys).cloned().collect()
    }

    /// The tokens of `access` that it or any of the heads has revoked.
    fn revoked_tokens(&self, access: &Access) -> RevokedTokens {
        let (mut all, keys) = (access.revoked_tokens.clone(), self.revoked_keys());
        let dropped = access.token_keys.iter().filter(|key| keys.contains(&key.identity()));
        let ranges = self.revocations.iter().flat_map(|it| it.revoked_under(&access.token_keys));
        let ranges = ranges.chain(dropped.map(|key| key.serials.clone()));
        ranges.filter(|it| !it.is_empty()).for_each(|serials| all.insert(serials));
        all
    }

    /// Below level 14, what was revoked before the first backup is in no head's revocations. So in a cluster
    /// whose history has parted from the head's before that, a credential that is older than the head, and
    /// unknown to it, is a conflict. Returns the ids of those that now count as revoked.
    pub fn doubt_unlisted(
        &mut self,
        own: &Access,
        resolution: Option<Resolution>,
        report: &mut Report,
    ) -> Result<Vec<String>> {
        let is_older = |created_ms: u64| Some(created_ms.into()) < self.written_ms;
        let mut known = self.revoked_keys();
        known.extend(keys_by_identity(&self.listed).into_keys());
        let keys = own.keys.iter().filter(|it| it.issuer.as_deref() != Some(Credential::RECOVERY));
        let keys = keys.map(|key| key.identity());
        let keys = Vec::from_iter(keys.filter(|it| is_older(it.created_ms) && !known.contains(it)));
        let mut ids = Vec::from_iter(keys.iter().map(|key| key.id.clone()));
        let token_keys = own.token_keys.clone();
        let mut doubted = Access { revoked_keys: keys, token_keys, ..Access::default() };
        // A token's revocation is lost only with the key that has signed it.
        let mut known = self.revoked_tokens(own);
        own.serials_shared_with(&self.listed.token_keys)
            .into_iter()
            .for_each(|it| known.insert(it));
        for &(serial, ref token) in &own.tokens {
            if is_older(token.created_ms) && !known.contains(serial) {
                doubted.revoked_tokens.insert(serial..serial + 1);
                ids.push(token_id(serial));
            }
        }
        let describe =
            |id| format!("{id} is older than the head, which lacks it, and may have been revoked");
        match resolution {
            None => report.conflicts.extend(ids.drain(..).map(describe))?,
            Some(Resolution::Keep) => report.kept.extend(ids.drain(..).map(describe))?,
            Some(Resolution::Overwrite) if ids.is_empty() => {}
            Some(Resolution::Overwrite) => self.revocations.push(doubted),
        }
        Ok(ids)
    }

    /// Compares them with the cluster's `own`.
    pub fn holders(&self, own: &Access) -> Holders {
        let mut holders = Holders::default();
        let [heads, owns] = [&self.listed, own].map(keys_by_identity);
        let revoked = self.revoked_keys();
        for (identity, key) in owns.iter().filter(|it| !revoked.contains(it.0)) {
            match heads.get(identity) {
                Some(it) => holders
                    .former
                    .extend(named(&key.grant).filter(|bucket| !it.grant.names(bucket))),
                None => holders.own.extend(named(&key.grant)),
            }
        }
        let new =
            heads.iter().filter(|(it, _)| !owns.contains_key(it) && !own.revoked_keys.contains(it));
        holders.heads.extend(new.flat_map(|(_, key)| named(&key.grant)));
        let mut own_revocations = RevokedTokens::default();
        own.revoked_under(&self.listed.token_keys)
            .into_iter()
            .for_each(|it| own_revocations.insert(it));
        for (one, other, revoked, buckets) in [
            (own, &self.listed, self.revoked_tokens(own), &mut holders.own),
            (&self.listed, own, own_revocations, &mut holders.heads),
        ] {
            let known = BTreeMap::from_iter(other.tokens.iter().map(|(serial, it)| (serial, it)));
            let tokens = one.tokens.iter();
            let new = tokens.filter(|(serial, it)| {
                known.get(serial) != Some(&it) && !revoked.contains(*serial)
            });
            buckets.extend(new.flat_map(|(_, it)| named(&it.terms.grant)));
        }
        holders
    }

    /// Takes from the cluster's credentials what the head's history has taken, before they could read any of
    /// its values. Keys keep the buckets that `stay` the cluster's own, and the restore keeps its key.
    pub async fn withdraw(
        &self,
        client: &Client,
        (attempt, own_id): (AttemptId, &str),
        stay: impl Fn(&str) -> bool,
    ) -> Result<()> {
        self.revoke_others(client, own_id).await?;
        let (own, heads) = (access::read(client, false).await?, keys_by_identity(&self.listed));
        let narrowed = Vec::from_iter(own.keys.iter().filter_map(|key| {
            let grant = &heads.get(&key.identity())?.grant;
            Some(narrowed(key, |it| grant.names(it) || stay(it))).filter(|it| it != key)
        }));
        for keys in narrowed.chunks(PER_REQUEST) {
            merge(client, Some(attempt), Access { keys: keys.into(), ..Access::default() }).await?;
        }
        Ok(())
    }

    /// Gives the cluster the credentials. Returns the ids of those that it does not have afterwards, and
    /// whether any is suspended.
    pub async fn add(
        &self,
        client: &Client,
        attempt: AttemptId,
        Limits { is_stale, foreign, doubtful }: &Limits,
    ) -> Result<(Vec<String>, bool)> {
        let merge = async |access| merge(client, Some(attempt), access).await;
        let Access {
            token_keys, mut suspended, last_token, mut revoked_tokens, mut tokens, ..
        } = self.listed.clone();
        let names_any = |grant, buckets: &BTreeSet<_>| named(grant).any(|it| buckets.contains(&it));
        let waiting =
            self.listed.keys.iter().filter(|it| *is_stale || names_any(&it.grant, doubtful));
        suspended.keys.extend(waiting.map(|key| key.id.clone()));
        if *is_stale && !tokens.is_empty() {
            suspended.tokens.insert(0..last_token.saturating_add(1));
        }
        let before = access::read(client, false).await?;
        let mut left_out = BTreeSet::new();
        for &(serial, ref token) in &self.listed.tokens {
            if names_any(&token.terms.grant, foreign) {
                left_out.insert(serial);
                // Its signature alone would let it in, even if the cluster has given its number to another.
                revoked_tokens.insert(serial..serial + 1);
            } else if names_any(&token.terms.grant, doubtful) {
                suspended.tokens.insert(serial..serial + 1);
            }
        }
        tokens.retain(|(serial, _)| !left_out.contains(serial));
        let (had, mut keys) = (keys_by_identity(&before), Vec::new());
        for key in self.secrets.keys.iter().filter(|it| !had.contains_key(&it.identity())) {
            let rest = narrowed(key, |it| !foreign.contains(it));
            if rest == *key || named(&rest.grant).next().is_some() {
                keys.push(rest);
            }
        }
        let blank = || Access {
            token_keys: token_keys.clone(),
            suspended: suspended.clone(),
            ..Access::default()
        };
        let with_secrets = [&self.secrets.token_keys[..], &token_keys].concat();
        merge(Access { token_keys: with_secrets, last_token, revoked_tokens, ..blank() }).await?;
        for keys in keys.chunks(PER_REQUEST) {
            merge(Access { keys: keys.into(), ..blank() }).await?;
        }
        for tokens in tokens.chunks(PER_REQUEST) {
            merge(Access { tokens: tokens.into(), ..blank() }).await?;
        }
        let own = access::read(client, false).await?;
        let own_keys = keys_by_identity(&own);
        let shared = own.serials_shared_with(&token_keys);
        let own_tokens =
            own.tokens.iter().filter(|it| shared.iter().any(|serials| serials.contains(&it.0)));
        let own_tokens = BTreeSet::from_iter(own_tokens.map(|&(serial, _)| serial));
        let mut absent = Vec::new();
        for key in &self.listed.keys {
            let Some(held) = own_keys.get(&key.identity()) else {
                absent.push(key.id.clone());
                continue;
            };
            let lost = named(&key.grant).filter(|it| !held.grant.names(it));
            absent.extend(lost.map(|bucket| format!("{}, for the bucket {bucket}", key.id)));
            if !is_stale && own.suspended.keys.contains(&key.id) {
                absent.push(format!("{}, until it is confirmed", key.id));
            }
        }
        let tokens = self.listed.tokens.iter().filter(|(serial, _)| !own_tokens.contains(serial));
        absent.extend(tokens.map(|it| token_id(it.0)));
        let namesakes = before
            .tokens
            .iter()
            .filter(|it| left_out.contains(&it.0) && own.revoked_tokens.contains(it.0));
        absent.extend(namesakes.map(|it| {
            format!("{}: the cluster's token of that id is revoked too", token_id(it.0))
        }));
        Ok((absent, own.suspended != <_>::default()))
    }

    /// Makes the revocations, now also under the keys for tokens that have been added. That of the key with
    /// which the restore signs comes last.
    pub async fn revoke(&self, client: &Client, own_id: &str) -> Result<()> {
        let last = self.revoke_others(client, own_id).await?;
        let hint = "a revoked admin key stays until another works: see `shardwright key confirm`, and restore again";
        merge(client, None, last).await.context(hint)
    }

    /// Makes all revocations but that of one key, which it returns.
    async fn revoke_others(&self, client: &Client, own_id: &str) -> Result<Access> {
        let mut last = Access::default();
        for access in &self.revocations {
            let (own, retired): (BTreeSet<_>, _) =
                access.retired.iter().cloned().partition(|it| it == own_id);
            merge(client, None, Access { revoked_keys: Vec::new(), retired, ..access.clone() })
                .await?;
            last.retired.extend(own);
        }
        let others: Vec<_>;
        (last.revoked_keys, others) =
            self.revoked_keys().into_iter().partition(|it| it.id == own_id);
        for keys in others.chunks(PER_REQUEST) {
            merge(client, None, Access { revoked_keys: keys.into(), ..Access::default() }).await?;
        }
        Ok(last)
    }
}

fn keys_by_identity(access: &Access) -> BTreeMap<KeyIdentity, &Arc<Credential>> {
    access.keys.iter().map(|key| (key.identity(), key)).collect()
}

/// The buckets to which a grant is limited.
fn named(grant: &Grant) -> impl Iterator<Item = String> {
    grant.buckets.iter().flatten().cloned()
}

fn narrowed(key: &Arc<Credential>, keeps: impl Fn(&str) -> bool) -> Arc<Credential> {
    let mut key = Credential::clone(key);
    key.grant.buckets.iter_mut().for_each(|buckets| buckets.retain(|it| keeps(it)));
    Arc::new(key)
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
