//! The object that says how far each queue has got.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use shardwright_client::{Client, Error};
use shardwright_follower::{Bookmark, Document, Version, is_conflict};

use crate::queue::Options;

pub type Bookmarks = BTreeMap<String, Bookmark>;

#[derive(Default, Serialize, Deserialize)]
struct Saved {
    notified: Bookmarks,
}

pub struct State<'a> {
    client: &'a Client,
    options: &'a Options,
    version: Option<Version>,
    saved: Saved,
}

impl<'a> State<'a> {
    pub async fn read(client: &'a Client, options: &'a Options) -> Result<State<'a>> {
        let Options { bucket, key, .. } = options;
        let found = Document::read(client, bucket, key).await;
        let found = found.with_context(|| format!("reading {bucket}/{key}"))?;
        let foreign = || {
            Error::Invalid(format!(
                "{bucket}/{key} is not a state of `notify`, so it is left as it is"
            ))
        };
        let parse = |it: &Document| serde_json::from_slice(it.bytes.as_ref()?).ok();
        let saved = found.as_ref().map_or(Some(Saved::default()), parse).ok_or_else(foreign)?;
        Ok(State { client, options, version: found.map(|it| it.version), saved })
    }

    pub fn bookmark(&self, queue: &str) -> Option<Bookmark> {
        self.saved.notified.get(queue).copied()
    }

    /// Other queues keep theirs. It does not matter which copy saves last: every bookmark is a true one.
    pub async fn save(&mut self, bookmarks: Bookmarks) -> Result<()> {
        let Options { bucket, key, .. } = self.options;
        self.saved.notified.extend(bookmarks);
        let text = serde_json::to_string(&self.saved)? + "\n";
        match Document::replace(self.client, (bucket, key), self.version.as_ref(), text.into(), &())
            .await
        {
            Err(error) if is_conflict(&error) => {
                *self = State::read(self.client, self.options).await?
            }
            written => {
                self.version = Some(written.with_context(|| format!("saving {bucket}/{key}"))?)
            }
        }
        Ok(())
    }
}
