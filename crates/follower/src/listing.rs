//! Listing a directory that may not fit in memory.

use anyhow::{Context, Result};
use shardwright_client::{Client, ListOptions, Listed};
use shardwright_playlist::place::{MAX_KEY_BYTES, copies_of, playlist_of_copy};

/// The pages of the keys that have a prefix.
pub struct Pages<'a> {
    client: &'a Client,
    bucket: &'a str,
    wanted: Option<ListOptions>,
}

impl<'a> Pages<'a> {
    /// It sends nothing yet.
    pub fn of(client: &'a Client, bucket: &'a str, prefix: &str) -> Pages<'a> {
        let wanted = ListOptions { prefix: prefix.into(), ..ListOptions::default() };
        Pages { client, bucket, wanted: Some(wanted) }
    }

    /// The next, unless the last has been read.
    pub async fn next(&mut self) -> Result<Option<Vec<Listed>>> {
        let Some(wanted) = self.wanted.take() else { return Ok(None) };
        let page = self.client.list(self.bucket, &wanted).await;
        let page = page.with_context(|| format!("listing {}/{}", self.bucket, wanted.prefix))?;
        self.wanted = page.next.map(|next| ListOptions { page: Some(next), ..wanted });
        Ok(Some(page.objects))
    }

    /// If a page has ended among the copies that `join` has made for a playlist, goes on after those.
    pub fn pass_copies(&mut self, page: &[Listed]) {
        if let Some(wanted) = &mut self.wanted
            && let Some(last) = page.last()
            && let Some(playlist) = playlist_of_copy(&last.key[wanted.prefix.len()..])
        {
            let end = format!("{}{}{}", wanted.prefix, copies_of(playlist), char::MAX);
            if end > last.key && end.len() <= MAX_KEY_BYTES {
                (wanted.page, wanted.start_after) = (None, Some(end));
            }
        }
    }
}
