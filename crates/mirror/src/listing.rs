//! Finding the keys that may differ by listing both stores, one page of each at a time.

use std::collections::BTreeMap;

use shardwright_client::{Client, ListOptions, Listed, Listing, Result};

use crate::schedule::Approach;
use crate::{names, witness};

/// SeaweedFS counts a page in 16 bits, and drops keys if asked for nearly as many as those hold.
pub const LARGEST_PAGE: usize = 60_000;

/// One page of a bucket's listing.
pub struct Page {
    pub objects: Vec<Listed>,
    has_more: bool,
}

impl Page {
    /// The first keys after `after`, but for marks. A bucket that does not exist has none.
    pub async fn read(client: &Client, bucket: &str, after: &str) -> Result<Page> {
        let start_after = (!after.is_empty()).then(|| after.to_owned());
        let mut options = ListOptions { start_after, ..ListOptions::default() };
        loop {
            let mut listing = list(client, bucket, &options).await?;
            // Some stores list directory by directory. Such a page may lack keys of its range, but it
            // never takes the cursor back.
            listing.objects.retain(|it| it.key.as_str() > after);
            listing.objects.sort_by(|one, other| one.key.cmp(&other.key));
            // A versioned bucket can give an empty page in the middle of its keys.
            if listing.next.is_none() || !listing.objects.is_empty() {
                return Ok(Page { objects: listing.objects, has_more: listing.next.is_some() });
            }
            options.page = listing.next;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.objects.is_empty()
    }

    /// The last key that the page covers, or `None` if it reaches the end of the bucket.
    pub fn end(&self) -> Option<&String> {
        self.objects.last().filter(|_| self.has_more).map(|last| &last.key)
    }
}

/// A page in the store's own order. Following [`Listing::next`] gives every key, whatever that order is,
/// unless it [may skip some](may_skip_keys).
pub async fn walk(client: &Client, bucket: &str, page: Option<String>) -> Result<Listing> {
    let options = ListOptions { page, ..ListOptions::default() };
    match list(client, bucket, &options).await? {
        listing if may_skip_keys(&listing) => {
            list(client, bucket, &ListOptions { limit: Some(LARGEST_PAGE), ..options }).await
        }
        listing => Ok(listing),
    }
}

/// In a bucket with versions, SeaweedFS goes on from the directory that holds a key's versions, and then
/// leaves out whole folders. Only what it lists in one page is whole.
pub fn may_skip_keys(listing: &Listing) -> bool {
    listing.next.as_ref().is_some_and(|token| token.ends_with(".versions"))
        && !listing.objects.iter().any(|it| it.key.ends_with(".versions"))
}

/// Those of `keys` that a cluster's bucket lacks.
pub async fn absent(cluster: &Client, bucket: &str, mut keys: Vec<String>) -> Result<Vec<String>> {
    keys.sort();
    let (mut absent, mut page) = (Vec::new(), None::<Page>);
    for key in keys {
        let is_held = match page.as_ref().filter(|it| it.end().is_none_or(|end| key <= *end)) {
            Some(page) => page.objects.binary_search_by(|it| it.key.cmp(&key)).is_ok(),
            None => {
                page = Some(Page::read(cluster, bucket, &key).await?);
                cluster.head_with_metadata(bucket, &key).await?.is_some()
            }
        };
        if !is_held {
            absent.push(key);
        }
    }
    Ok(absent)
}

async fn list(client: &Client, bucket: &str, options: &ListOptions) -> Result<Listing> {
    let mut listing = match client.list(bucket, options).await {
        Err(error) if error.has_code("NoSuchBucket") => Listing::default(),
        listing => listing?,
    };
    listing
        .objects
        .retain(|it| !(witness::is_mark(it) || it.size == 0 && names::is_probe(&it.key)));
    Ok(listing)
}

/// The range of keys that two pages both cover.
pub struct Comparison {
    pub keys: Vec<Pair>,
    /// The end of that range, unless it is the end of the bucket.
    pub end: Option<String>,
}

/// One key, with its ETag in each store that has it. No listing shows its headers.
pub struct Pair {
    pub key: String,
    pub original: Option<String>,
    pub copy: Option<String>,
}

pub fn compare(source: &Page, copy: &Page) -> Comparison {
    let end = source.end().into_iter().chain(copy.end()).min().cloned();
    let is_covered = |listed: &&Listed| end.as_ref().is_none_or(|end| listed.key <= *end);
    let mut copies: BTreeMap<_, _> =
        copy.objects.iter().filter(is_covered).map(|it| (&it.key, it.etag.clone())).collect();
    let pair = |it: &Listed| Pair {
        key: it.key.clone(),
        original: Some(it.etag.clone()),
        copy: copies.remove(&it.key),
    };
    let mut keys: Vec<_> = source.objects.iter().filter(is_covered).map(pair).collect();
    let extra =
        |(key, etag): (&String, _)| Pair { key: key.clone(), original: None, copy: Some(etag) };
    keys.extend(copies.into_iter().map(extra));
    Comparison { keys, end }
}

impl Pair {
    /// What to do about this key, if anything. With `keeps_extra` nothing is deleted, and with
    /// `spares` nothing is overwritten.
    pub fn approach(&self, keeps_extra: bool, spares: bool) -> Option<Approach> {
        match (&self.original, &self.copy) {
            (None, _) if keeps_extra => None,
            // A key that the page lacks may yet be in the copy.
            (Some(_), _) if spares => Some(Approach::Spare),
            (original, copy) if original == copy => Some(Approach::Compare),
            _ => Some(Approach::Replace),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each word is a key of one letter, and then its ETag.
    fn page(words: &str, has_more: bool) -> Page {
        let listed = |word: &str| Listed {
            key: word[..1].into(),
            etag: word[1..].into(),
            ..Listed::default()
        };
        Page { objects: words.split_whitespace().map(listed).collect(), has_more }
    }

    fn summary(source: &Page, copy: &Page, keeps_extra: bool) -> (String, Option<String>) {
        let Comparison { keys, end } = compare(source, copy);
        let word = |pair: Pair| match pair.approach(keeps_extra, false)? {
            Approach::Replace => Some(pair.key),
            _ => Some(pair.key + "="),
        };
        (keys.into_iter().filter_map(word).collect::<Vec<_>>().join(" "), end)
    }

    #[test]
    fn only_the_range_that_both_pages_cover_is_judged() {
        let (source, copy) = (page("a1 b1 d1 f1", true), page("a1 b2 c1 e1", true));
        assert_eq!(summary(&source, &copy, false), ("a= b d c e".into(), Some("e".into())));
        assert_eq!(summary(&source, &copy, true), ("a= b d".into(), Some("e".into())));
        assert_eq!(summary(&page("", false), &copy, false).1, Some("e".into()));
        assert_eq!(summary(&page("b1", false), &page("z1", false), false), ("b z".into(), None));
    }
}
