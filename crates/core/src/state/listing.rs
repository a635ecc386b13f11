//! Listing a bucket's objects, or its pending uploads, a page at a time.
//!
//! Both tables are sorted by key. The keys under a common prefix are skipped by starting a new
//! scan, so the cost of a page is proportional to its length.

use shardwright_api::{
    ListRequest, Listing, Pending, Refusal, UploadId, UploadListing, UploadsRequest,
};

use crate::model::index::Result;
use crate::model::rows::{self, ByKey};
use crate::state::read::{Answer, State};

struct Page<T> {
    entries: Vec<(String, T)>,
    prefixes: Vec<String>,
    /// If more follows: the page's last key or common prefix, and whether it is a key.
    next: Option<(String, bool)>,
}

impl State {
    /// One page of a bucket's keys.
    pub fn list(&self, request: &ListRequest) -> Answer<Listing> {
        let page = self.page(ByKey::Objects, request, &[0], rows::info_in)?;
        Ok(page.map(|Page { entries, prefixes, next }| Listing {
            objects: entries,
            prefixes,
            next: next.map(|(last, _)| last),
        }))
    }

    /// One page of a bucket's pending uploads.
    pub fn uploads(&self, request: &UploadsRequest) -> Answer<UploadListing> {
        let last_seen = request.after_upload.unwrap_or(UploadId::MAX).to_be_bytes();
        let past = [&[0][..], &last_seen, &[0]].concat();
        let page = self.page(ByKey::Uploads, &request.keys, &past, rows::decode::<Pending>)?;
        Ok(page.map(|Page { entries, prefixes, next }| {
            let upload = entries.last().map(|(_, pending)| pending.upload);
            let next = next.map(|(last, is_key)| (last, upload.filter(|_| is_key)));
            UploadListing { uploads: entries, prefixes, next }
        }))
    }

    /// One page of a table. `past` is appended to the row key of `after` to give the first row to
    /// read.
    fn page<T>(
        &self,
        table: ByKey,
        ListRequest { bucket, prefix, delimiter, after, limit }: &ListRequest,
        past: &[u8],
        decode: fn(&[u8]) -> Result<T>,
    ) -> Answer<Page<T>> {
        if !self.meta.catalog.buckets.contains_key(bucket) {
            return Ok(Err(Refusal::NoSuchBucket));
        }
        let first = table.start(bucket, prefix);
        let end = rows::after_all(&first);
        let mut from = first.max([&table.start(bucket, after), past].concat());
        let mut page = Page { entries: Vec::new(), prefixes: Vec::new(), next: None };
        let mut last = None;
        'scans: while from < end {
            for row in self.view.scan(&from, &end) {
                let (key, row) = row?;
                let key = table.key_in(bucket, &key)?;
                let common = common_prefix(&key, prefix, delimiter);
                let is_wanted = common.is_none_or(|common| common > after.as_str());
                if is_wanted && page.entries.len() + page.prefixes.len() == *limit {
                    page.next = last;
                    break 'scans;
                }
                if let Some(common) = common {
                    if is_wanted {
                        last = Some((common.to_owned(), false));
                        page.prefixes.push(common.to_owned());
                    }
                    from = rows::after_all(&table.start(bucket, common));
                    continue 'scans;
                }
                // In an upload's row, a prefix with a zero byte can match past the end of the key.
                if key.starts_with(prefix) {
                    last = Some((key.clone(), true));
                    page.entries.push((key, decode(&row)?));
                }
            }
            break;
        }
        Ok(Ok(page))
    }
}

/// The key up to and including the first delimiter after the prefix, if there is one.
fn common_prefix<'a>(key: &'a str, prefix: &str, delimiter: &str) -> Option<&'a str> {
    let at = key.strip_prefix(prefix)?.find(delimiter).filter(|_| !delimiter.is_empty())?;
    Some(&key[..prefix.len() + at + delimiter.len()])
}
