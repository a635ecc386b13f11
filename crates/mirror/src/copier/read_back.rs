//! Reading an object back from another kind of store, which may drop a header or a tag and still say 200.

use std::collections::HashMap;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use shardwright_client::{Info, Metadata};

use super::{Copier, types};
use crate::schedule::Key;

#[derive(Debug, thiserror::Error)]
#[error("the store has taken its bytes, but {0}. Write it again without that, or delete it")]
pub struct Altered(String);

/// For each key whose copy was altered: the source's object, and what came back.
#[derive(Default)]
pub struct Alterations(Mutex<HashMap<Key, (Head, Head)>>);

type Head = (Info, Metadata);

impl Copier {
    /// Fails unless the copy has the size, the headers and the tags of the `original` that was just sent.
    pub(super) async fn read_back(&self, key: &Key, bucket: &str, original: Head) -> Result<()> {
        if self.destination.is_cluster {
            return Ok(());
        }
        let copy = self.head_copy(key, bucket).await?;
        let copy = copy.context("the store has taken it, but does not have it")?;
        if copy.0.size != original.0.size {
            bail!("the store has {} of its {} bytes", copy.0.size, original.0.size);
        }
        if alteration(&original.1, &copy.1).is_none() {
            return Ok(());
        }
        // Some stores count an object's tags only in the answer to a GET.
        let get = || self.destination.client.download_part(bucket, &key.key, None);
        let served = self.destination.ask(get).await.context("reading the copy")?;
        let served = served.context("the store has taken it, but does not serve it")?.metadata();
        let Some(altered) = alteration(&original.1, &served) else { return Ok(()) };
        self.shared.alterations.0.lock().insert(key.clone(), (original, copy));
        Err(altered.into())
    }

    /// Fails again if neither store's object has changed since the copy was found altered. Each retry
    /// would otherwise send all its bytes, and add a version to a copy that keeps those.
    pub(super) async fn recall_alteration(&self, key: &Key, bucket: &str) -> Result<()> {
        let alterations = &self.shared.alterations.0;
        let Some((original, copy)) = alterations.lock().get(key).cloned() else { return Ok(()) };
        if self.head_original(key).await?.as_ref() == Some(&original)
            && self.head_copy(key, bucket).await?.as_ref() == Some(&copy)
            && let Some(altered) = alteration(&original.1, &copy.1)
        {
            return Err(altered.into());
        }
        alterations.lock().remove(key);
        Ok(())
    }
}

fn alteration(sent: &Metadata, served: &Metadata) -> Option<Altered> {
    let [sent, served] = [sent, served].map(|it| types::as_meant(it.clone()));
    let changes = Vec::from_iter(sent.differences(&served).map(|name| match served.get(name) {
        Some(value) => format!("serves {value:?} as its {name}"),
        None => format!("has not kept its {name}"),
    }));
    (!changes.is_empty()).then(|| Altered(changes.join(", and ")))
}
