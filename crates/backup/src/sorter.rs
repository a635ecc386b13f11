//! Sorting any number of items in a fixed amount of memory, by merging sorted runs from [files](crate::spool).
//!
//! Whatever grows with a cluster's values is sorted by the key under which it is needed, and then read
//! beside the other lists in that order. Items with equal keys stay in the order in which they came.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::marker::PhantomData;
use std::ops::Range;

use anyhow::Result;
use futures::{Stream, stream};
use tokio::task::coop::consume_budget;

use crate::spool::{Reader, Run, Spool, Stored};

/// The memory for the items that have yet to become a run.
const BUFFER_BYTES: usize = if cfg!(test) { 1000 } else { 16 << 20 };
/// So many runs of one size are merged into one.
const FAN_IN: usize = if cfg!(test) { 3 } else { 32 };

/// Items that are being collected.
pub struct Sorter<K, V> {
    /// The keys, and where each is in `records`, with its value.
    keys: Vec<(K, Range<usize>)>,
    records: Vec<u8>,
    bytes: usize,
    /// The runs by size, smallest first, and the file that they share.
    tiers: Vec<(Vec<Run>, Spool<()>)>,
    values: PhantomData<fn(V) -> V>,
}

/// Items that can be read in order, any number of times.
pub struct Sorted<K, V> {
    /// The oldest is first.
    runs: Vec<Run>,
    items: PhantomData<fn(K, V) -> V>,
}

/// A place among [`Sorted`] items.
pub struct Cursor<K, V> {
    readers: Vec<Reader>,
    /// Each reader's key and index, and where the value begins in its record.
    next: BinaryHeap<Reverse<(K, usize, usize)>>,
    values: PhantomData<fn(V) -> V>,
}

impl<K, V> Default for Sorter<K, V> {
    fn default() -> Sorter<K, V> {
        let (keys, records, tiers) = <_>::default();
        Sorter { keys, records, bytes: 0, tiers, values: PhantomData }
    }
}

impl<K: Stored + Ord, V: Stored> Sorter<K, V> {
    pub async fn push(&mut self, key: K, value: &V) -> Result<()> {
        let start = self.records.len();
        self.records = postcard::to_extend(&key, std::mem::take(&mut self.records))?;
        let key_bytes = self.records.len() - start;
        self.records = postcard::to_extend(value, std::mem::take(&mut self.records))?;
        self.bytes += self.records.len() - start + key_bytes + 2 * size_of::<(K, Range<usize>)>();
        self.keys.push((key, start..self.records.len()));
        if self.bytes >= BUFFER_BYTES {
            Box::pin(self.spill()).await?;
        }
        consume_budget().await;
        Ok(())
    }

    async fn spill(&mut self) -> Result<()> {
        self.keys.sort_by(|one, other| one.0.cmp(&other.0));
        let mut spool = std::mem::take(self.spool(0));
        for (_, record) in self.keys.drain(..) {
            spool.push_encoded(&self.records[record])?;
        }
        self.records.clear();
        self.bytes = 0;
        for tier in 0.. {
            let (runs, own) = &mut self.tiers[tier];
            runs.push(spool.cut()?);
            if runs.len() < FAN_IN {
                *own = spool;
                break;
            }
            let mut merged =
                Sorted::<K, V> { runs: std::mem::take(runs), items: PhantomData }.read()?;
            spool = std::mem::take(self.spool(tier + 1));
            while merged.pop(|record, _| spool.push_encoded(record)).await?.is_some() {}
        }
        Ok(())
    }

    fn spool(&mut self, tier: usize) -> &mut Spool<()> {
        self.tiers.resize_with(self.tiers.len().max(tier + 1), <_>::default);
        &mut self.tiers[tier].1
    }

    pub async fn finish(mut self) -> Result<Sorted<K, V>> {
        Box::pin(self.spill()).await?;
        let runs = self.tiers.into_iter().rev().flat_map(|(runs, _)| runs).collect();
        Ok(Sorted { runs, items: PhantomData })
    }

    /// For items that are read only once.
    pub async fn read(self) -> Result<Cursor<K, V>> {
        self.finish().await?.read()
    }
}

impl<K: Stored + Ord, V: Stored> Sorted<K, V> {
    /// These items, and then some later ones.
    pub fn with(&self, later: &Sorted<K, V>) -> Sorted<K, V> {
        Sorted { runs: [&self.runs[..], &later.runs].concat(), items: PhantomData }
    }

    pub fn read(&self) -> Result<Cursor<K, V>> {
        let readers = self.runs.iter().map(Run::reader).collect();
        let mut cursor = Cursor { readers, next: BinaryHeap::new(), values: PhantomData };
        (0..self.runs.len()).try_for_each(|run| cursor.advance(run))?;
        Ok(cursor)
    }
}

impl<K: Stored + Ord, V: Stored> Cursor<K, V> {
    fn advance(&mut self, run: usize) -> Result<()> {
        let reader = &mut self.readers[run];
        if reader.advance()? {
            let (key, value) = postcard::take_from_bytes(reader.record())?;
            self.next.push(Reverse((key, run, reader.record().len() - value.len())));
        }
        Ok(())
    }

    async fn pop<T>(
        &mut self,
        open: impl FnOnce(&[u8], usize) -> Result<T>,
    ) -> Result<Option<(K, T)>> {
        consume_budget().await;
        let Some(Reverse((key, run, start))) = self.next.pop() else { return Ok(None) };
        let value = open(self.readers[run].record(), start)?;
        self.advance(run)?;
        Ok(Some((key, value)))
    }

    /// The next item's key.
    pub fn peek(&self) -> Option<&K> {
        self.next.peek().map(|Reverse((key, ..))| key)
    }

    pub async fn next(&mut self) -> Result<Option<(K, V)>> {
        self.pop(|record, start| Ok(postcard::from_bytes(&record[start..])?)).await
    }

    pub async fn next_if(&mut self, fits: impl FnOnce(&K) -> bool) -> Result<Option<(K, V)>> {
        if self.peek().is_some_and(fits) { self.next().await } else { Ok(None) }
    }

    /// The next key, with the first of its values.
    pub async fn next_distinct(&mut self) -> Result<Option<(K, V)>> {
        let Some((key, value)) = self.next().await? else { return Ok(None) };
        self.skip_while(|it| *it == key).await?;
        Ok(Some((key, value)))
    }

    /// The next key, with the last of its values.
    pub async fn next_latest(&mut self) -> Result<Option<(K, V)>> {
        let Some(mut item) = self.next().await? else { return Ok(None) };
        while let Some(later) = self.next_if(|it| *it == item.0).await? {
            item = later;
        }
        Ok(Some(item))
    }

    /// Goes on to a key, and returns the next of its values. Keys must be sought in order.
    pub async fn find(&mut self, key: &K) -> Result<Option<V>> {
        Ok(if self.has(key).await? { self.next().await?.map(|it| it.1) } else { None })
    }

    /// The same, but it only says whether there is one.
    pub async fn has(&mut self, key: &K) -> Result<bool> {
        self.skip_while(|it| it < key).await?;
        Ok(self.peek() == Some(key))
    }

    pub async fn skip_while(&mut self, fits: impl Fn(&K) -> bool) -> Result<()> {
        while self.peek().is_some_and(&fits) {
            self.pop(|_, _| Ok(())).await?;
        }
        Ok(())
    }

    pub fn into_stream(self) -> impl Stream<Item = Result<(K, V)>> {
        stream::try_unfold(self, async |mut it| Ok(it.next().await?.map(|item| (item, it))))
    }
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;

    use super::*;

    #[tokio::test]
    async fn any_number_of_items_come_back_as_a_stable_sort_leaves_them() {
        for len in (0..200).chain([5000]) {
            let mut items = Vec::from_iter((0..len).map(|at| (at * 7919 % 61, at.to_string())));
            let mut sorter = Sorter::<u32, String>::default();
            for (key, value) in &items {
                sorter.push(*key, value).await.unwrap();
                assert!(sorter.tiers.iter().all(|(runs, _)| runs.len() < FAN_IN));
            }
            let sorted = sorter.finish().await.unwrap();
            items.sort_by_key(|it| it.0);
            let read: Vec<_> = sorted.read().unwrap().into_stream().try_collect().await.unwrap();
            assert_eq!(read, items);

            let [mut firsts, mut lasts, mut sought] = [(); 3].map(|()| sorted.read().unwrap());
            for group in items.chunk_by(|one, other| one.0 == other.0) {
                assert_eq!(firsts.next_distinct().await.unwrap().as_ref(), group.first());
                assert_eq!(lasts.next_latest().await.unwrap().as_ref(), group.last());
                assert_eq!(sought.find(&group[0].0).await.unwrap().as_ref(), Some(&group[0].1));
            }
            assert!(firsts.peek().is_none() && !sought.has(&61).await.unwrap());
        }
    }
}
