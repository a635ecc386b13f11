//! Listing a bucket's objects, or its pending uploads, a page at a time.
//!
//! Both tables are sorted by key. The keys under a common prefix are skipped by starting a new
//! scan, so the cost of a page is proportional to its length.

use std::collections::BTreeMap;

use shardwright_api::{
    ListRequest, Listing, Pending, Refusal, UploadId, UploadListing, UploadsRequest,
};

use crate::model::index::Result;
use crate::model::replays::Replay;
use crate::model::rows::{self, ByKey};
use crate::state::read::{Answer, State};

impl State {
    /// One page of a bucket's keys.
    pub fn list(&self, request: &ListRequest) -> Answer<Listing> {
        let ListRequest { bucket, prefix, delimiter, after, limit } = request;
        if !self.meta.catalog.buckets.contains_key(bucket) {
            return Ok(Err(Refusal::NoSuchBucket));
        }
        let table = ByKey::Objects;
        let first = table.start(bucket, prefix);
        let end = rows::after_all(&first);
        let mut from = first.max([table.start(bucket, after), vec![0]].concat());
        let mut page = Listing::default();
        let mut last = None;
        'scans: while from < end {
            for row in self.view.scan(&from, &end) {
                let (key, row) = row?;
                let key = table.key_in(bucket, &key)?;
                let common = common_prefix(&key, prefix, delimiter);
                let is_wanted = common.is_none_or(|common| common > after.as_str());
                if is_wanted && page.objects.len() + page.prefixes.len() == *limit {
                    page.next = last;
                    break 'scans;
                }
                if let Some(common) = common {
                    if is_wanted {
                        last = Some(common.to_owned());
                        page.prefixes.push(common.to_owned());
                    }
                    from = rows::after_all(&table.start(bucket, common));
                    continue 'scans;
                }
                last = Some(key.clone());
                page.objects.push((key, rows::info_in(&row)?));
            }
            break;
        }
        if self.is_page_undecided(request, page.next.as_ref(), Replay::changes_object)? {
            return Ok(Err(Refusal::InDoubt));
        }
        Ok(Ok(page))
    }

    /// One page of a bucket's pending uploads.
    pub fn uploads(&self, request: &UploadsRequest) -> Answer<UploadListing> {
        if !self.meta.catalog.buckets.contains_key(&request.keys.bucket) {
            return Ok(Err(Refusal::NoSuchBucket));
        }
        let mut entries = self.first_uploads(request)?;
        let mut page = UploadListing::default();
        if entries.len() > request.keys.limit {
            entries.pop_last();
            page.next = entries.keys().next_back().cloned();
        }
        let completes = |replay: &Replay| matches!(replay.step(), Some((_, None)));
        if self.is_page_undecided(
            &request.keys,
            page.next.as_ref().map(|(key, _)| key),
            completes,
        )? {
            return Ok(Err(Refusal::InDoubt));
        }
        for ((name, _), pending) in entries {
            match pending {
                Some(pending) => page.uploads.push((name, pending)),
                None => page.prefixes.push(name),
            }
        }
        Ok(Ok(page))
    }

    /// The first entries that a request wants, and one more if there is one.
    ///
    /// An upload's row is its key, a zero byte and its id. So the rows of keys that are the same up
    /// to a zero byte are adjacent, but in no useful order, and have to be sorted here.
    fn first_uploads(&self, request: &UploadsRequest) -> Result<UploadEntries> {
        let ListRequest { bucket, prefix, delimiter, after, limit } = &request.keys;
        let table = ByKey::Uploads;
        let marker = (after.clone(), Some(request.after_upload.unwrap_or(UploadId::MAX)));
        let mut from = table.start(bucket, stem(prefix.max(after)));
        let end = rows::after_all(&table.start(bucket, prefix));
        let end = match prefix.contains('\0') {
            true => [table.start(bucket, stem(prefix)), vec![1]].concat(),
            false => end,
        };
        let mut entries = UploadEntries::new();
        'scans: while from < end {
            for row in self.view.scan(&from, &end) {
                let (key, row) = row?;
                let (key, pending) = (table.key_in(bucket, &key)?, rows::decode::<Pending>(&row)?);
                // No later row has an entry that comes before this.
                let least = (stem(&key).to_owned(), (key == stem(&key)).then_some(pending.upload));
                if entries.len() > *limit && entries.keys().next_back() < Some(&least) {
                    break 'scans;
                }
                let common = common_prefix(&key, prefix, delimiter);
                let (name, pending) = match common {
                    Some(common) => ((common.to_owned(), None), None),
                    None => ((key.clone(), Some(pending.upload)), Some(pending)),
                };
                if key.starts_with(prefix) && name > marker {
                    entries.insert(name, pending);
                    if entries.len() - 1 > *limit {
                        entries.pop_last();
                    }
                }
                if let Some(common) = common.filter(|common| !common.contains('\0')) {
                    from = rows::after_all(&table.start(bucket, common));
                    continue 'scans;
                }
            }
            break;
        }
        Ok(entries)
    }
}

/// Uploads by their key and id, and common prefixes, which have neither an id nor an upload.
type UploadEntries = BTreeMap<(String, Option<UploadId>), Option<Pending>>;

/// A key up to its first zero byte.
fn stem(key: &str) -> &str {
    key.split_once('\0').map_or(key, |(stem, _)| stem)
}

/// The key up to and including the first delimiter after the prefix, if there is one.
pub(super) fn common_prefix<'a>(key: &'a str, prefix: &str, delimiter: &str) -> Option<&'a str> {
    let at = key.strip_prefix(prefix)?.find(delimiter).filter(|_| !delimiter.is_empty())?;
    Some(&key[..prefix.len() + at + delimiter.len()])
}
