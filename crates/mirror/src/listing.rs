//! Finding the keys that may differ by listing both stores, one page of each at a time.

use std::collections::BTreeMap;

use shardwright_client::{Client, ListOptions, Listed, Result};

/// One page of a bucket's listing.
pub struct Page {
    objects: Vec<Listed>,
    has_more: bool,
}

impl Page {
    /// The first keys after `after`. A bucket that does not exist has none.
    pub async fn read(client: &Client, bucket: &str, after: &str) -> Result<Page> {
        let start_after = (!after.is_empty()).then(|| after.to_owned());
        let mut options = ListOptions { start_after, ..ListOptions::default() };
        loop {
            let listing = match client.list(bucket, &options).await {
                Err(error) if error.has_code("NoSuchBucket") => Default::default(),
                listing => listing?,
            };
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
    fn end(&self) -> Option<&String> {
        self.objects.last().filter(|_| self.has_more).map(|last| &last.key)
    }
}

/// The keys to bring up to date in the range that both pages cover.
#[derive(Debug, PartialEq, Eq)]
pub struct Comparison {
    /// Each key, and whether its ETags match. Its headers may still differ, since no listing shows
    /// those.
    pub keys: Vec<(String, bool)>,
    /// The end of that range, unless it is the end of the bucket.
    pub end: Option<String>,
}

/// With `keeps_extra`, the keys that only the copy has are left out.
pub fn compare(source: &Page, copy: &Page, keeps_extra: bool) -> Comparison {
    let end = source.end().into_iter().chain(copy.end()).min().cloned();
    let is_covered = |listed: &&Listed| end.as_ref().is_none_or(|end| listed.key <= *end);
    let mut copies: BTreeMap<_, _> =
        copy.objects.iter().filter(is_covered).map(|it| (&it.key, &it.etag)).collect();
    let originals = source.objects.iter().filter(is_covered);
    let mut keys: Vec<_> =
        originals.map(|it| (it.key.clone(), copies.remove(&it.key) == Some(&it.etag))).collect();
    if !keeps_extra {
        keys.extend(copies.into_keys().map(|key| (key.clone(), false)));
    }
    Comparison { keys, end }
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

    fn summary(Comparison { keys, end }: Comparison) -> (String, Option<String>) {
        let word = |(key, may_match): (String, bool)| if may_match { key + "=" } else { key };
        (keys.into_iter().map(word).collect::<Vec<_>>().join(" "), end)
    }

    #[test]
    fn only_the_range_that_both_pages_cover_is_judged() {
        let (source, copy) = (page("a1 b1 d1 f1", true), page("a1 b2 c1 e1", true));
        assert_eq!(
            summary(compare(&source, &copy, false)),
            ("a= b d c e".into(), Some("e".into()))
        );
        assert_eq!(summary(compare(&source, &copy, true)), ("a= b d".into(), Some("e".into())));
        assert_eq!(summary(compare(&page("", false), &copy, false)).1, Some("e".into()));
        assert_eq!(
            summary(compare(&page("b1", false), &page("z1", false), false)),
            ("b z".into(), None)
        );
    }
}
