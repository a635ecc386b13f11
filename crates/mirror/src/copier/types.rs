//! Keeping `application/octet-stream` in a store that takes it for no type, and guesses one from the name.
//!
//! Case means nothing in a media type, but such a store knows only the usual spelling. So where it would
//! guess, it gets another spelling, which is read back as the usual one.

use std::collections::HashMap;

use anyhow::{Context, Result};
use shardwright_client::Metadata;
use tokio::sync::Mutex;

use super::Copier;

const PLAIN: &str = "application/octet-stream";
const RESPELT: &str = "application/Octet-Stream";
/// If a store guesses at all, it knows this.
const BEST_KNOWN: &str = ".html";
/// Further or odder extensions are taken to be guessed from, untried.
const MOST_EXTENSIONS: usize = 200;

/// For each extension that this run has tried, whether the store guesses from it.
#[derive(Default)]
pub struct Guesses(Mutex<HashMap<String, bool>>);

impl Copier {
    /// The headers to send, so that the store serves an object with these.
    pub(super) async fn forestall_guess(
        &self,
        bucket: &str,
        key: &str,
        headers: Metadata,
    ) -> Result<Metadata> {
        let name = key.rsplit('/').next().unwrap_or_default();
        let is_at_risk = !self.destination.is_cluster && headers.get("content-type") == Some(PLAIN);
        match name.rfind('.').filter(|_| is_at_risk) {
            Some(at)
                if self.guesses(bucket, BEST_KNOWN).await?
                    && self.guesses(bucket, &name[at..]).await? =>
            {
                Ok(headers.with_type(RESPELT))
            }
            _ => Ok(headers),
        }
    }

    async fn guesses(&self, bucket: &str, extension: &str) -> Result<bool> {
        let mut known = self.shared.guesses.0.lock().await;
        let is_plain =
            extension.len() <= 16 && extension[1..].bytes().all(|it| it.is_ascii_alphanumeric());
        if is_plain && known.len() < MOST_EXTENSIONS && !known.contains_key(extension) {
            let served = self
                .shared
                .fit
                .probes
                .type_served(&self.destination, bucket, extension, PLAIN)
                .await;
            let served = served.context("trying whether the store keeps its type")?;
            known.insert(extension.into(), served.is_some_and(|it| it != PLAIN));
        }
        Ok(known.get(extension).copied().unwrap_or(true))
    }
}

/// The headers of an object in another kind of store, as they were in the cluster.
pub fn as_meant(headers: Metadata) -> Metadata {
    if headers.get("content-type") == Some(RESPELT) { headers.with_type(PLAIN) } else { headers }
}
