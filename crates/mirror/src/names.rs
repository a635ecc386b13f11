//! Finding out which names another kind of store holds faithfully.
//!
//! A store that keeps keys as paths may take `a//b` for `a/b`, follow `..` into another bucket, or hide
//! `a/b` behind an object `a`. Others keep all of those apart, and no answer says which kind a store is.
//! So before the first key of a doubtful [`Form`] is sent, that form is tried with empty objects, under a
//! prefix that no resolution of theirs can leave.

use std::collections::HashMap;

use anyhow::{Context, Result};
use shardwright_client::{Error, Listed, Metadata};
use tokio::sync::Mutex;

use crate::destination::Destination;

const PREFIX: &str = ".shardwright-probe/";

/// Something about a name, or a pair of names, that some store gets wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Form {
    #[error("a name with a leading slash")]
    LeadingSlash,
    #[error("a name with a doubled slash")]
    DoubledSlash,
    #[error("a name with a backslash")]
    Backslash,
    #[error("a name with `.` between slashes")]
    Dot,
    #[error("a name with `..` between slashes")]
    Dots,
    #[error("a name with `..;` after a slash")]
    DotsWithParameter,
    #[error("`.uploads`, or a name under that")]
    Uploads,
    #[error("a name under `.versions/`")]
    Versions,
    #[error("a name with `__XLDIR__`")]
    FolderSuffix,
    #[error("both an object and keys under its name")]
    Nested,
    #[error("keys under the name of a deleted object")]
    UnderDeleted,
    #[error("a name both with and without a last slash")]
    Twins,
}

impl Form {
    /// Those that a key has by itself.
    pub fn all_of(key: &str) -> impl Iterator<Item = Form> + use<> {
        let has = |is_it: fn(&str) -> bool| key.split(['/', '\\']).any(is_it);
        let forms = [
            (Form::LeadingSlash, key.starts_with('/')),
            (Form::DoubledSlash, key.contains("//")),
            (Form::Backslash, key.contains('\\')),
            (Form::Dot, has(|segment| segment == ".")),
            (Form::Dots, has(|segment| segment == "..")),
            (Form::DotsWithParameter, has(|segment| segment.starts_with("..;"))),
            (
                Form::Uploads,
                key.split('/').next() == Some(".uploads") || key.contains("/.uploads/"),
            ),
            (Form::Versions, key.contains(".versions/")),
            (Form::FolderSuffix, key.contains("__XLDIR__")),
        ];
        forms.into_iter().filter_map(|(form, is_had)| is_had.then_some(form))
    }

    /// The keys that are put, in byte order, and one that is then deleted. The former must be listed.
    fn trial(self) -> (Vec<String>, Option<String>) {
        let names: &[&str] = match self {
            Form::LeadingSlash => return (vec![format!("/{PREFIX}{self:?}")], None),
            Form::DoubledSlash => &["a//b"],
            Form::Backslash => &["a\\b"],
            Form::Dot => &["a/./b"],
            Form::Dots => &["a/../b"],
            Form::DotsWithParameter => &["a/..;/b"],
            Form::Uploads => &[".uploads/a"],
            Form::Versions => &["a.versions/b"],
            Form::FolderSuffix => &["a__XLDIR__"],
            Form::Nested => &["a", "a/b"],
            Form::UnderDeleted => &["a/b"],
            Form::Twins => &["a"],
        };
        let key = |name: &&str| format!("{PREFIX}{self:?}/{name}");
        let deleted = match self {
            Form::Twins => Some("a/"),
            Form::UnderDeleted => Some("a"),
            _ => None,
        };
        (names.iter().map(key).collect(), deleted.as_ref().map(key))
    }
}

pub fn is_probe(key: &str) -> bool {
    key.strip_prefix('/').unwrap_or(key).starts_with(PREFIX)
}

/// What this run has found out. The next tries again, since a store or its proxy may be changed.
#[derive(Default)]
pub struct Probes(Mutex<HashMap<Form, bool>>);

impl Probes {
    pub async fn keeps(&self, store: &Destination, bucket: &str, form: Form) -> Result<bool> {
        let mut known = self.0.lock().await;
        if let Some(&is_kept) = known.get(&form) {
            return Ok(is_kept);
        }
        let tried = probe(store, bucket, form).await;
        let is_kept = tried.with_context(|| format!("trying whether the store can hold {form}"))?;
        known.insert(form, is_kept);
        Ok(is_kept)
    }

    /// The type with which the store serves an object that has this extension, and was put with the `sent` one.
    pub async fn type_served(
        &self,
        store: &Destination,
        bucket: &str,
        extension: &str,
        sent: &str,
    ) -> Result<Option<String>, Error> {
        // Each probe removes all the others' objects.
        let _turn = self.0.lock().await;
        let key = format!("{PREFIX}type{extension}");
        store.put_empty_with(bucket, &key, &Metadata::default().with_type(sent)).await?;
        let found = store.ask(|| store.client.head(bucket, &key)).await;
        tidy_up(store, bucket).await;
        Ok(found?.and_then(|it| it.content_type))
    }
}

async fn probe(store: &Destination, bucket: &str, form: Form) -> Result<bool, Error> {
    let ((keys, deleted), client) = (form.trial(), &store.client);
    let trial = async {
        for key in &keys {
            store.put_empty(bucket, key).await?;
        }
        if let Some(key) = &deleted {
            if form == Form::UnderDeleted {
                store.put_empty(bucket, key).await?;
            }
            store.ask(|| client.delete(bucket, key)).await?;
        }
        let listed = leftovers(store, bucket).await?;
        Ok::<_, Error>(keys.iter().all(|key| listed.iter().any(|it| it.key == *key)))
    };
    let is_kept = trial.await;
    for key in keys.iter().rev() {
        let _ = client.delete(bucket, key).await;
    }
    tidy_up(store, bucket).await;
    match is_kept {
        Err(error) if matches!(error.status(), Some(400 | 409)) && !error.is_transient() => {
            Ok(false)
        }
        is_kept => is_kept,
    }
}

/// Whether the store takes a key under an object's name, and then leaves it out of its listings.
pub async fn hides_nested(store: &Destination, bucket: &str) -> Result<bool, Error> {
    let (above, below) = (format!("{PREFIX}hidden"), format!("{PREFIX}hidden/a"));
    let trial = async {
        store.put_empty(bucket, &above).await?;
        match store.put_empty(bucket, &below).await {
            Err(Error::Refused(_)) => Ok(false),
            put => {
                put?;
                Ok(leftovers(store, bucket).await?.iter().all(|it| it.key != below))
            }
        }
    };
    let hides = trial.await;
    for key in [&below, &above] {
        let _ = store.client.delete(bucket, key).await;
    }
    tidy_up(store, bucket).await;
    hides
}

/// Removes what probes have left. Whatever stays is no part of the copy, and the next run finds it.
pub async fn tidy_up(store: &Destination, bucket: &str) {
    for Listed { key, .. } in leftovers(store, bucket).await.unwrap_or_default() {
        let _ = store.ask(|| store.client.delete(bucket, &key)).await;
    }
}

async fn leftovers(store: &Destination, bucket: &str) -> Result<Vec<Listed>, Error> {
    let mut found = store.ask(|| store.client.list_all(bucket, PREFIX)).await?;
    let slashed = format!("/{PREFIX}");
    match store.ask(|| store.client.list_all(bucket, &slashed)).await {
        Err(Error::Refused(_)) => {}
        more => found.extend(more?),
    }
    found.retain(|it| it.size == 0 && is_probe(&it.key));
    Ok(found)
}
