//! Group commits. A writer has two streams of segments, for layer 0 and for the upper layers, and a
//! commit costs one write and one sync in each stream that it adds to.
//!
//! The store has three writers: for new shares, for volumes, and for layers that reclaiming copies.
//! So the last two never hold up an append, and long-lived layers end up in the same segments.

use std::collections::BTreeSet;

use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::PackId;
use shardwright_core::model::seal::Sealed;
use shardwright_env::DIRECT_BLOCK_BYTES;
use shardwright_erasure::Level;

use super::ShareStore;
use super::history::HistoryStamp;
use super::origin::Origin;
use super::segment::{LayerEntry, Listing, Segment, SegmentId};
use super::share_index::ShareIndex;
use crate::{Result, StoreError};

/// A layer that is about to be written, and will then get a [`LayerEntry`].
pub struct NewLayer<'a> {
    pub pack: PackId,
    pub layer: Level,
    pub top: Level,
    pub sealed: &'a Sealed,
}

/// The open segment of each stream: first that for layer 0, then that for the upper layers.
#[derive(Default)]
pub struct Writer {
    streams: [Option<OpenSegment>; 2],
    origin: Origin,
}

struct OpenSegment {
    segment: Segment,
    /// The durable length of the segment. `listing` describes those bytes.
    size: u64,
    listing: Listing,
}

/// A batch that has been written but not synced.
struct Batch {
    stream: usize,
    /// For each entry, its place in the list of layers being committed.
    numbers: Vec<usize>,
    listing: Listing,
    end: u64,
    is_direct: bool,
}

impl Writer {
    pub fn new(origin: Origin) -> Writer {
        Writer { origin, ..Writer::default() }
    }

    /// Makes the layers durable, and then calls `enter` with the place of each in the list and its
    /// entry, to add it to the index. If writing fails, the segments are truncated to what they
    /// were.
    pub fn commit(
        &mut self,
        store: &ShareStore,
        new_layers: &[NewLayer],
        progress: u64,
        mut enter: impl FnMut(&mut ShareIndex, usize, LayerEntry),
    ) -> Result<()> {
        // Never append to a segment that is being evacuated, since its file may have been unlinked.
        self.close_spent(store)?;
        let batches = match self.write_or_cut(store, new_layers, progress) {
            // An open segment has been moved away, so a restart would not find what is added to it.
            Err(StoreError::Damaged(_)) => {
                for open in self.streams.iter().flatten() {
                    store.index.lock().space.evacuate(open.segment.id);
                }
                self.close_spent(store)?;
                self.write_or_cut(store, new_layers, progress)?
            }
            written => written?,
        };

        let mut index = store.index.lock();
        for Batch { stream, numbers, listing, end, is_direct } in batches {
            let open = self.streams[stream].as_mut().expect("a batch has a segment");
            index.space.grow(open.segment.id, end, &listing);
            if is_direct {
                index.space.pad(open.segment.id, end.next_multiple_of(DIRECT_BLOCK_BYTES) - end);
            }
            for (&number, &entry) in numbers.iter().zip(&listing.entries) {
                enter(&mut index, number, entry);
            }
            open.size = end;
            open.listing.extend(listing);
        }
        drop(index);
        self.close_spent(store)
    }

    /// Closes the open segments that are full or being evacuated. A segment in a reused file is not
    /// full until it has overwritten the whole file, since truncating it would make an append wait
    /// for blocks to be freed.
    pub fn close_spent(&mut self, store: &ShareStore) -> Result<()> {
        self.close_if(store, |open| {
            let account = store.index.lock().space.account(open.segment.id);
            account.is_some_and(|it| it.evacuating)
                || open.size >= store.options.segment_bytes && open.footer_offset(store).is_some()
        })
    }

    /// Closes the open segments, so that the next commit goes into the newest of all.
    pub fn close_all(&mut self, store: &ShareStore) -> Result<()> {
        self.close_if(store, |_| true)
    }

    fn close_if(
        &mut self,
        store: &ShareStore,
        is_due: impl Fn(&OpenSegment) -> bool,
    ) -> Result<()> {
        for stream in &mut self.streams {
            if let Some(open) = stream.take_if(|open| is_due(open)) {
                let offset = match open.footer_offset(store) {
                    Some(offset) => offset,
                    None => open.cut(store).map(|()| open.size)?,
                };
                let size = open.segment.write_footer(offset, &open.listing)?;
                let mut index = store.index.lock();
                index.space.trim(open.segment.id);
                index.space.close(open.segment.id, size);
                index.hints.want(open.segment.id, &open.listing);
            }
        }
        Ok(())
    }

    /// Truncates the stale ends of reused files, and closes the segments that this makes full.
    pub fn trim(&mut self, store: &ShareStore) -> Result<()> {
        self.streams.iter().flatten().try_for_each(|open| open.trim(store))?;
        self.close_spent(store)
    }

    fn write_or_cut(
        &mut self,
        store: &ShareStore,
        new_layers: &[NewLayer],
        progress: u64,
    ) -> Result<Vec<Batch>> {
        self.write_and_sync(store, new_layers, progress).or_else(|error| {
            // A partly written batch takes space, and would look like damage after a restart.
            self.streams.iter().flatten().try_for_each(|open| open.cut(store)).and(Err(error))
        })
    }

    fn write_and_sync(
        &mut self,
        store: &ShareStore,
        new_layers: &[NewLayer],
        progress: u64,
    ) -> Result<Vec<Batch>> {
        let mut batches = Vec::new();
        let is_direct = progress > 0 && store.writes_directly();
        let history = store.index.lock().stamps.current;
        let history = history.filter(|_| !Flaw::LeaveSharesUnstamped.is_planted());
        for (stream, numbers) in route(store, new_layers, progress).into_iter().enumerate() {
            if !numbers.is_empty() {
                let chosen = numbers.iter().map(|&number| &new_layers[number]);
                let open = self.open(store, stream)?;
                let (listing, end) = open.write(chosen, progress, history, is_direct)?;
                batches.push(Batch { stream, numbers, listing, end, is_direct });
            }
        }
        if Flaw::TrustDirectWrites.is_planted() && is_direct {
            return Ok(batches);
        }
        let written = || batches.iter().flat_map(|batch| &self.streams[batch.stream]);
        written().try_for_each(|open| open.segment.sync())?;
        let begun = written().filter(|open| open.size == 0);
        for directory in begun.map(|open| open.segment.name.directory).collect::<BTreeSet<_>>() {
            store.files.sync_names(directory)?;
        }
        Ok(batches)
    }

    fn open(&mut self, store: &ShareStore, stream: usize) -> Result<&OpenSegment> {
        match &mut self.streams[stream] {
            Some(open) => Ok(open),
            vacant => Ok(vacant.insert(OpenSegment::begin(store, self.origin)?)),
        }
    }
}

/// Divides the layers between the two streams, by their places in the list.
fn route(store: &ShareStore, new_layers: &[NewLayer], progress: u64) -> [Vec<usize>; 2] {
    let (base, upper): (Vec<_>, Vec<_>) =
        (0..new_layers.len()).partition(|&number| new_layers[number].layer == 0);
    let upper_bytes =
        upper.iter().map(|&number| new_layers[number].sealed.bytes.len() as u64).sum();
    // Reclaimed layers and volumes have a `progress` of 0. They are long-lived, and no client waits
    // for their syncs, so their upper layers always go apart.
    let saves_a_wait = progress > 0 && !base.is_empty();
    if saves_a_wait && store.index.lock().space.colocate(upper_bytes) {
        return [(0..new_layers.len()).collect(), Vec::new()];
    }
    [base, upper]
}

impl OpenSegment {
    /// Begins a segment, in a spare file if there is one. A spare's blocks are allocated already,
    /// so a sync has no metadata to write, and the device does not have to discard them.
    fn begin(store: &ShareStore, origin: Origin) -> Result<OpenSegment> {
        let mut index = store.index.lock();
        let id = index.space.next_id();
        let spare = index.space.take_spare();
        drop(index);
        let (segment, stale_bytes) = match spare {
            Some(spare) if let Some(file) = store.files.reuse(spare, id, origin)? => {
                (file, spare.size)
            }
            _ => (store.files.create(id, origin)?, 0),
        };
        store.index.lock().space.open(id, stale_bytes);
        Ok(OpenSegment { segment, size: 0, listing: Listing::default() })
    }

    /// Where a footer can go so that it ends the file: after the batches if it overwrites all that
    /// follows them, or else after the zeros of a direct write.
    fn footer_offset(&self, store: &ShareStore) -> Option<u64> {
        let account = store.index.lock().space.account(self.segment.id);
        let stale_bytes = account.map_or(0, |it| it.stale_bytes);
        if stale_bytes == 0 || stale_bytes <= self.segment.footer_bytes(&self.listing) {
            return Some(self.size);
        }
        Some(self.size + stale_bytes)
            .filter(|&end| end == self.size.next_multiple_of(DIRECT_BLOCK_BYTES))
    }

    fn trim(&self, store: &ShareStore) -> Result<()> {
        let account = store.index.lock().space.account(self.segment.id);
        if account.is_some_and(|it| it.stale_bytes > 0) { self.cut(store) } else { Ok(()) }
    }

    /// Truncates the file to its durable bytes.
    fn cut(&self, store: &ShareStore) -> Result<()> {
        self.segment.truncate(self.size)?;
        store.index.lock().space.trim(self.segment.id);
        Ok(())
    }

    /// Writes a batch. Returns its listing and its end.
    fn write<'a>(
        &self,
        new_layers: impl Iterator<Item = &'a NewLayer<'a>>,
        progress: u64,
        history: Option<HistoryStamp>,
        is_direct: bool,
    ) -> Result<(Listing, u64)> {
        let narrow = |bytes: u64| u32::try_from(bytes).expect("a batch is under 4 GiB");
        let mut entries = Vec::new();
        let mut parts = vec![&[][..]];
        let mut body_bytes = 0;
        for &NewLayer { pack, layer, top, sealed } in new_layers {
            assert_eq!(sealed.sums.len(), Sealed::sums_len(sealed.bytes.len()));
            let (len, offset) = (narrow(sealed.bytes.len() as u64), narrow(body_bytes));
            let entry = LayerEntry { pack, layer, top, len, offset, segment: SegmentId::default() };
            body_bytes += entry.stored_bytes();
            entries.push(entry);
            parts.extend([&sealed.sums[..], &sealed.bytes[..]]);
        }
        let (frame, listing) =
            self.segment.batch_frame(self.size, Listing { progress, entries, history });
        parts[0] = &frame;
        let end = self.size + frame.len() as u64 + body_bytes;
        let write = if is_direct { Segment::write_direct } else { Segment::write };
        write(&self.segment, self.size, &parts)?;
        Ok((listing, end))
    }
}
