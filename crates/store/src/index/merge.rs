//! Several sorted sources read as one, in which the newest entry for each key wins.

use bytes::Bytes;

use super::{Entries, Entry};
use crate::Result;

/// The merged entries. They end at the first error, since anything later could be stale.
pub struct Merge<'a> {
    sources: Vec<Entries<'a>>,
    /// Each source's next entry and the source's number, sorted so that the lowest key is last.
    /// Among equal keys, the newest source's is last.
    heads: Vec<(Entry, usize)>,
    /// The sources whose next entries have been taken. They are read again only when another entry
    /// is asked for.
    spent: Vec<usize>,
}

impl<'a> Merge<'a> {
    /// Merges sources that are given newest first.
    pub fn new(sources: impl IntoIterator<Item = Entries<'a>>) -> Merge<'a> {
        let sources: Vec<_> = sources.into_iter().collect();
        Merge { spent: (0..sources.len()).collect(), heads: Vec::new(), sources }
    }

    /// The key of the next entry.
    pub fn peek(&mut self) -> Result<Option<&Bytes>> {
        while let Some(source) = self.spent.pop() {
            let Some(next) = self.sources[source].next() else { continue };
            let entry = next.inspect_err(|_| {
                self.heads.clear();
                self.spent.clear();
            })?;
            // One source tends to supply many entries in a row, so search from the end.
            let after = |((key, _), other): &(Entry, usize)| (key, *other) > (&entry.0, source);
            let at = self.heads.iter().rposition(after).map_or(0, |at| at + 1);
            self.heads.insert(at, (entry, source));
        }
        Ok(self.heads.last().map(|((key, _), _)| key))
    }

    /// The next entry, if its key is `wanted`.
    pub fn next_if(&mut self, wanted: impl FnOnce(&[u8]) -> bool) -> Result<Option<Entry>> {
        self.peek()?;
        let Some((entry, source)) = self.heads.pop_if(|((key, _), _)| wanted(key)) else {
            return Ok(None);
        };
        self.spent.push(source);
        while let Some((_, older)) = self.heads.pop_if(|((key, _), _)| *key == entry.0) {
            self.spent.push(older);
        }
        Ok(Some(entry))
    }
}

impl Iterator for Merge<'_> {
    type Item = Result<Entry>;

    fn next(&mut self) -> Option<Result<Entry>> {
        self.next_if(|_| true).transpose()
    }
}
