//! Keeping from another kind of store the keys that it would mistake, hide or spoil.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use shardwright_client::{ListOptions, Listed};
use tokio::sync::{Notify, OnceCell};

use super::Copier;
use crate::names::{self, Form, Probes};
use crate::schedule::Key;
use crate::witness;

/// Why no request may name a key in the copy.
#[derive(Debug, thiserror::Error)]
pub enum Unfit {
    #[error("the store cannot hold {0}. Rename it or delete it")]
    Form(Form),
    #[error("its name is one that the mirror uses itself. Rename it or delete it")]
    Reserved,
    #[error(
        "the store takes it for a directory, which can hold no bytes, tags or metadata. Rename it or delete it"
    )]
    Directory,
}

/// What the copiers know of the store's names.
#[derive(Default)]
pub struct Fit {
    pub(super) probes: Probes,
    /// The store has shown that no key of its own is another's directory.
    is_flat: OnceCell<bool>,
    /// It has been seen not to list a key.
    has_hidden: AtomicBool,
    /// The keys of copies that are being updated, unless the store is flat.
    busy: Mutex<HashSet<Key>>,
    freed: Notify,
}

/// While this is held, no key above or below one is updated.
pub struct Turn<'a>(&'a Fit, Key);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.busy.lock().remove(&self.1);
        self.0.freed.notify_waiters();
    }
}

impl Copier {
    pub(super) async fn unfit(&self, bucket: &str, key: &str) -> Result<Option<Unfit>> {
        if witness::cluster_in(key).is_some() || names::is_probe(key) {
            return Ok(Some(Unfit::Reserved));
        }
        for form in Form::all_of(key) {
            if !self.keeps(bucket, form).await? {
                return Ok(Some(Unfit::Form(form)));
            }
        }
        Ok(None)
    }

    /// A store that takes `a/` for `a` puts its bytes under another name, or nowhere, and drops its metadata.
    pub(super) async fn check_directory(
        &self,
        bucket: &str,
        key: &str,
        is_empty: bool,
    ) -> Result<()> {
        let is_plain = is_empty || !key.ends_with('/');
        ensure!(is_plain || self.keeps(bucket, Form::Twins).await?, Unfit::Directory);
        Ok(())
    }

    async fn keeps(&self, bucket: &str, form: Form) -> Result<bool> {
        let store = &self.destination;
        Ok(store.is_cluster || self.shared.fit.probes.keeps(store, bucket, form).await?)
    }

    /// There is none if the store is flat, and so one key cannot be in another's way.
    pub(super) async fn turn(&self, bucket: &str, key: &str) -> Option<Turn<'_>> {
        let fit = &self.shared.fit;
        let probe = || async { self.keeps(bucket, Form::Nested).await.unwrap_or(false) };
        if *fit.is_flat.get_or_init(probe).await {
            return None;
        }
        let is_under = |one: &str, other: &str| directories(one).any(|it| it == other);
        let is_related =
            |it: &Key| it.bucket == bucket && (is_under(&it.key, key) || is_under(key, &it.key));
        let own = Key { bucket: bucket.into(), key: key.into() };
        loop {
            let freed = fit.freed.notified();
            {
                let mut busy = fit.busy.lock();
                if !busy.iter().any(is_related) {
                    busy.insert(own.clone());
                    return Some(Turn(fit, own));
                }
            }
            freed.await;
        }
    }

    /// Fails if the copy has a key that cannot be there together with this one. The first to come stays.
    pub(super) async fn check_room(&self, bucket: &str, key: &str) -> Result<()> {
        let mut others = self.objects_above(bucket, key).await?;
        if !key.ends_with('/') {
            let below = self.first(bucket, &format!("{key}/"), 2).await?;
            others.extend(below.into_iter().map(|it| it.key));
        }
        for other in others {
            let form = if other == twin(key) { Form::Twins } else { Form::Nested };
            if !self.keeps(bucket, form).await? {
                bail!(
                    "the copy has {other:?}, and the store cannot hold {form}. Rename or delete one"
                );
            }
        }
        if let Some(deleted) = self.marker_above(bucket, key).await? {
            bail!(
                "the store would hide it behind the old versions of {deleted:?}. Remove those from the copy"
            );
        }
        Ok(())
    }

    /// A deleted key whose marker hides this one, in a copy that keeps versions.
    async fn marker_above<'a>(&self, bucket: &str, key: &'a str) -> Result<Option<&'a str>> {
        let store = &self.destination;
        for directory in directories(key) {
            if store
                .ask(|| store.client.has_marker(bucket, directory))
                .await
                .context("reading the copy")?
                && !self.keeps(bucket, Form::UnderDeleted).await?
            {
                return Ok(Some(directory));
            }
        }
        Ok(None)
    }

    /// Whether a delete of this key would only harm others: the store takes it for another object's, or
    /// leaves a marker that hides the keys below.
    pub(super) async fn would_delete_others(&self, bucket: &str, key: &str) -> Result<bool> {
        if !self.first(bucket, &format!("{key}/"), 2).await?.is_empty()
            && self.listed(bucket, key).await?.is_none()
        {
            return Ok(true);
        }
        Ok(self.listed(bucket, &twin(key)).await?.is_some()
            && !self.keeps(bucket, Form::Twins).await?)
    }

    /// Fails unless the store lists the key with this size, if that is in doubt. A fill has only the listing.
    pub(super) async fn check_listed(&self, bucket: &str, key: &str, size: u64) -> Result<()> {
        let fit = &self.shared.fit;
        if fit.is_flat.get() == Some(&true) && !fit.has_hidden.load(Ordering::Relaxed) {
            return Ok(());
        }
        let listed = self.listed(bucket, key).await?;
        let listed = listed.context("the store has taken it, but does not list it")?;
        ensure!(listed.size == size, "the store lists {} of its {size} bytes", listed.size);
        Ok(())
    }

    /// Whether a listing of the whole copy would lack this key. If so, copiers look out for that from now on.
    pub async fn is_hidden(&self, bucket: &str, key: &str) -> Result<bool> {
        // Asked for a single key, MinIO answers as it does a HEAD.
        let is_hidden = self.first(bucket, key, 2).await?.iter().all(|it| it.key != key)
            || !self.objects_above(bucket, key).await?.is_empty()
            || self.marker_above(bucket, key).await?.is_some();
        self.shared.fit.has_hidden.fetch_or(is_hidden, Ordering::Relaxed);
        Ok(is_hidden)
    }

    async fn objects_above(&self, bucket: &str, key: &str) -> Result<Vec<String>> {
        let mut found = Vec::new();
        for directory in directories(key) {
            let above = Key { bucket: bucket.into(), key: directory.into() };
            // A listing costs more, but some stores answer a HEAD of a mere directory with 200.
            if self.head_copy(&above, bucket).await?.is_some()
                && self.listed(bucket, directory).await?.is_some()
            {
                found.push(above.key);
            }
        }
        Ok(found)
    }

    pub(super) async fn listed(&self, bucket: &str, key: &str) -> Result<Option<Listed>> {
        Ok(self.first(bucket, key, 1).await?.into_iter().find(|it| it.key == key))
    }

    async fn first(&self, bucket: &str, prefix: &str, most: usize) -> Result<Vec<Listed>> {
        let store = &self.destination;
        let mut options =
            ListOptions { prefix: prefix.into(), limit: Some(most), ..ListOptions::default() };
        loop {
            let listing = match store.ask(|| store.client.list(bucket, &options)).await {
                // The store allows no such name.
                Err(error) if error.status() == Some(400) && !error.is_transient() => {
                    return Ok(Vec::new());
                }
                listing => listing.context("listing the copy")?,
            };
            if listing.next.is_none() || !listing.objects.is_empty() {
                return Ok(listing.objects);
            }
            options.page = listing.next;
        }
    }
}

/// `a` and `a/b`, for `a/b/c`.
fn directories(key: &str) -> impl Iterator<Item = &str> {
    key.match_indices('/').map(|(at, _)| &key[..at]).filter(|it| !it.is_empty())
}

fn twin(key: &str) -> String {
    key.strip_suffix('/').map_or_else(|| format!("{key}/"), String::from)
}
