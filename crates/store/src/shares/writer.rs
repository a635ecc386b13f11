//! Group commits: one write and one sync for each of the two streams that has anything to add.
//!
//! New layers, those of volumes and reclaimed ones go through a writer each, so that neither of the latter
//! holds up an append, and so that long-lived layers come to lie together.

use std::collections::BTreeSet;

use shardwright_core::model::ids::PackId;
use shardwright_core::model::seal::Sealed;
use shardwright_erasure::Level;

use super::ShareStore;
use super::catalog::Catalog;
use super::segment::{Extent, Listing, Segment, SegmentId};
use crate::Result;

/// An [`Extent`] that has no place yet.
pub struct Piece<'a> {
    pub pack: PackId,
    pub layer: Level,
    pub top: Level,
    pub sealed: &'a Sealed,
}

/// The open segments: that for layer 0, and that for the upper layers that are kept apart.
#[derive(Default)]
pub struct Writer {
    streams: [Option<OpenSegment>; 2],
}

struct OpenSegment {
    segment: Segment,
    /// The bytes that are durable, and what is in them.
    size: u64,
    listing: Listing,
}

/// A batch that has been written but not synced.
struct Batch {
    stream: usize,
    /// For each extent, the number of its piece.
    numbers: Vec<usize>,
    listing: Listing,
    end: u64,
}

impl Writer {
    /// Makes the pieces durable, and then has `enter` put each in the catalog, given its number
    /// and its extent. After an error before that, the segments are as they were.
    pub fn commit(
        &mut self,
        store: &ShareStore,
        pieces: &[Piece],
        progress: u64,
        mut enter: impl FnMut(&mut Catalog, usize, Extent),
    ) -> Result<()> {
        // A doomed segment may have lost its very name.
        self.close_spent(store)?;
        let batches = self.write_and_sync(store, pieces, progress).or_else(|error| {
            // A batch that was written in part takes room, and would look like damage.
            self.streams.iter().flatten().try_for_each(|open| open.cut(store)).and(Err(error))
        })?;

        let mut catalog = store.catalog.lock();
        for Batch { stream, numbers, listing, end } in batches {
            let open = self.streams[stream].as_mut().expect("a batch has a segment");
            catalog.ledger.grow(open.segment.id, end, &listing);
            for (&number, &extent) in numbers.iter().zip(&listing.extents) {
                enter(&mut catalog, number, extent);
            }
            open.size = end;
            open.listing.extend(listing);
        }
        drop(catalog);
        self.close_spent(store)
    }

    /// Closes the open segments that are full or doomed. One that is written over a spare is not full
    /// before it has covered the whole file, since an append must not wait for blocks to be freed.
    pub fn close_spent(&mut self, store: &ShareStore) -> Result<()> {
        let is_spent = |open: &mut OpenSegment| {
            let account = store.catalog.lock().ledger.account(open.segment.id);
            account.is_some_and(|it| it.doomed)
                || open.size >= store.options.segment_bytes && open.covers_its_file(store)
        };
        for stream in &mut self.streams {
            if let Some(open) = stream.take_if(is_spent) {
                if !open.covers_its_file(store) {
                    open.cut(store)?;
                }
                let size = open.segment.write_footer(open.size, &open.listing)?;
                let mut catalog = store.catalog.lock();
                catalog.ledger.trim(open.segment.id);
                catalog.ledger.close(open.segment.id, size);
                catalog.hints.want(open.segment.id, &open.listing);
            }
        }
        Ok(())
    }

    /// Frees what the open segments' files have left from earlier use, which may make them full.
    pub fn trim(&mut self, store: &ShareStore) -> Result<()> {
        self.streams.iter().flatten().try_for_each(|open| open.trim(store))?;
        self.close_spent(store)
    }

    fn write_and_sync(
        &mut self,
        store: &ShareStore,
        pieces: &[Piece],
        progress: u64,
    ) -> Result<Vec<Batch>> {
        let mut batches = Vec::new();
        for (stream, numbers) in route(store, pieces, progress).into_iter().enumerate() {
            if !numbers.is_empty() {
                let chosen = numbers.iter().map(|&number| &pieces[number]);
                let (listing, end) = self.open(store, stream)?.write(chosen, progress)?;
                batches.push(Batch { stream, numbers, listing, end });
            }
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
            vacant => Ok(vacant.insert(OpenSegment::begin(store)?)),
        }
    }
}

/// The numbers of the pieces that go to each stream.
fn route(store: &ShareStore, pieces: &[Piece], progress: u64) -> [Vec<usize>; 2] {
    let (base, upper): (Vec<_>, Vec<_>) =
        (0..pieces.len()).partition(|&number| pieces[number].layer == 0);
    let upper_bytes = upper.iter().map(|&number| pieces[number].sealed.bytes.len() as u64).sum();
    // Copies and volumes have no number. They will live long, and nobody waits for their syncs.
    let saves_a_wait = progress > 0 && !base.is_empty();
    if saves_a_wait && store.catalog.lock().ledger.mingle(upper_bytes) {
        return [(0..pieces.len()).collect(), Vec::new()];
    }
    [base, upper]
}

impl OpenSegment {
    /// Begins a segment, in a spare file if there is one. Its blocks are allocated already, so a
    /// sync has only the bytes to write, and the device is spared freeing them.
    fn begin(store: &ShareStore) -> Result<OpenSegment> {
        let mut catalog = store.catalog.lock();
        let (id, spare) = (catalog.ledger.next_id(), catalog.ledger.take_spare());
        drop(catalog);
        let (segment, stale_bytes) = match spare {
            Some(spare) if let Some(file) = store.files.reuse(spare.id, id)? => (file, spare.size),
            _ => (store.files.create(id)?, 0),
        };
        store.catalog.lock().ledger.open(id, stale_bytes);
        Ok(OpenSegment { segment, size: 0, listing: Listing::default() })
    }

    /// Whether a footer written now would leave nothing of the file's earlier use.
    fn covers_its_file(&self, store: &ShareStore) -> bool {
        let account = store.catalog.lock().ledger.account(self.segment.id);
        let stale_bytes = account.map_or(0, |it| it.stale_bytes);
        stale_bytes == 0 || stale_bytes <= self.segment.footer_bytes(&self.listing)
    }

    fn trim(&self, store: &ShareStore) -> Result<()> {
        let account = store.catalog.lock().ledger.account(self.segment.id);
        if account.is_some_and(|it| it.stale_bytes > 0) { self.cut(store) } else { Ok(()) }
    }

    /// Drops whatever follows the durable bytes.
    fn cut(&self, store: &ShareStore) -> Result<()> {
        self.segment.truncate(self.size)?;
        store.catalog.lock().ledger.trim(self.segment.id);
        Ok(())
    }

    /// Writes a batch, straight from the callers' buffers. Returns its listing and its end.
    fn write<'a>(
        &self,
        pieces: impl Iterator<Item = &'a Piece<'a>>,
        progress: u64,
    ) -> Result<(Listing, u64)> {
        let narrow = |bytes: u64| u32::try_from(bytes).expect("a batch is under 4 GiB");
        let (mut extents, mut parts, mut body_bytes) = (Vec::new(), vec![&[][..]], 0);
        for &Piece { pack, layer, top, sealed } in pieces {
            assert_eq!(sealed.sums.len(), Sealed::sums_len(sealed.bytes.len()));
            let (len, offset) = (narrow(sealed.bytes.len() as u64), narrow(body_bytes));
            let extent = Extent { pack, layer, top, len, offset, segment: SegmentId::default() };
            body_bytes += extent.stored_bytes();
            extents.push(extent);
            parts.extend([&sealed.sums[..], &sealed.bytes[..]]);
        }
        let (frame, listing) = self.segment.batch_frame(self.size, Listing { progress, extents });
        parts[0] = &frame;
        self.segment.write(self.size, &parts)?;
        Ok((listing, self.size + frame.len() as u64 + body_bytes))
    }
}
