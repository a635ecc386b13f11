//! Where each byte of a pack lies in its K plain fragments.
//!
//! The pack is dealt out to the rows in *units*, and one unit for each row makes a *band*. The last band
//! has shorter units, so that all fragments are equally long. With one band, each fragment is one run
//! of the pack. With more, the pack is *interleaved*:
//!
//! ```text
//!          one band          units of 2
//! row 0    a b c d e         a b  g h  m
//! row 1    f g h i j         c d  i j  n
//! row 2    k l m n o         e f  k l  o
//! ```
//!
//! A lost byte takes its whole column to rebuild. So without row 0, `a` to `e` take all 15 bytes on the
//! left, and 6 on the right. But while all rows are there, they come from one on the left and from three
//! on the right.

use std::ops::Range;

use bytes::Bytes;

use crate::{CodeRow, Shape};

/// The layout of one pack. Positions in it run on into its padding.
#[derive(Clone, Copy, Debug)]
pub struct PackLayout {
    rows: usize,
    fragment_len: usize,
    unit: usize,
}

impl PackLayout {
    /// Without a `unit`, or with one that fills a fragment, the pack has one band. A pack with its
    /// padding has the same layout as without.
    pub fn new(shape: Shape, pack_len: usize, unit: Option<usize>) -> PackLayout {
        let fragment_len = pack_len.div_ceil(shape.threshold());
        let unit = unit.unwrap_or(fragment_len).min(fragment_len).max(1);
        PackLayout { rows: shape.threshold(), fragment_len, unit }
    }

    /// Whether it has several bands.
    pub fn is_interleaved(self) -> bool {
        self.unit < self.fragment_len
    }

    /// The length of each fragment.
    pub fn fragment_len(self) -> usize {
        self.fragment_len
    }

    /// The length of the pack and its padding.
    pub fn padded_len(self) -> usize {
        self.rows * self.fragment_len
    }

    /// A range of the pack in its own order, as runs of columns of plain rows.
    ///
    /// # Panics
    /// If `range` ends beyond the padding.
    pub fn runs(self, mut range: Range<usize>) -> impl Iterator<Item = (CodeRow, Range<usize>)> {
        assert!(range.end <= self.padded_len(), "{range:?} is outside {self:?}");
        std::iter::from_fn(move || {
            let (band, within) = self.band_at(Some(range.start).filter(|_| !range.is_empty())?);
            let start = band.start + within % band.len();
            let run = start..band.end.min(start + range.len());
            range.start += run.len();
            Some((CodeRow(within / band.len()), run))
        })
    }

    /// Each row that has some of a range, with all the columns of that. They are in the order of their
    /// first bytes, so after the last plain row comes row 0.
    ///
    /// # Panics
    /// If `range` ends beyond the padding.
    pub fn pieces(self, range: Range<usize>) -> impl Iterator<Item = (CodeRow, Range<usize>)> {
        let (last, within) = self.band_at(range.end);
        self.runs(range).take(self.rows).map(move |(row, first)| {
            let in_last = within.saturating_sub(row.0 * last.len()).min(last.len());
            (row, first.start..last.start + in_last)
        })
    }

    /// Some columns of a plain row, in runs, each with the position in the pack at which it ends.
    pub fn runs_of_row(
        self,
        CodeRow(row): CodeRow,
        mut columns: Range<usize>,
    ) -> impl Iterator<Item = (Range<usize>, usize)> {
        assert!(row < self.rows && columns.end <= self.fragment_len, "they are in {self:?}");
        std::iter::from_fn(move || {
            let band = self.band(Some(columns.start).filter(|_| !columns.is_empty())? / self.unit);
            let run = columns.start..band.end.min(columns.end);
            columns.start = run.end;
            let end = self.rows * band.start + row * band.len() + run.end - band.start;
            Some((run, end))
        })
    }

    /// A pack's plain fragments end to end, which is what the code takes. Only an interleaved one is copied.
    pub fn to_fragments(self, pack: &Bytes) -> Bytes {
        if !self.is_interleaved() {
            return pack.clone();
        }
        let mut fragments = Vec::with_capacity(self.padded_len());
        for row in (0..self.rows).map(CodeRow) {
            for (run, end) in self.runs_of_row(row, 0..self.fragment_len) {
                fragments
                    .extend_from_slice(&pack[pack.len().min(end - run.len())..pack.len().min(end)]);
                fragments.resize(row.0 * self.fragment_len + run.end, 0);
            }
        }
        fragments.into()
    }

    /// The reverse of [`PackLayout::to_fragments`]. The pack comes with its padding.
    pub fn to_pack(self, fragments: Bytes) -> Bytes {
        if !self.is_interleaved() {
            return fragments;
        }
        let run = |row: CodeRow, run| &fragments[row.0 * self.fragment_len..][run];
        self.join(0..self.padded_len(), run).into()
    }

    /// A copy of a range of the pack, given the bytes in any run of columns of a row.
    pub fn join<'a>(
        self,
        range: Range<usize>,
        bytes_of: impl Fn(CodeRow, Range<usize>) -> &'a [u8],
    ) -> Vec<u8> {
        let mut joined = Vec::with_capacity(range.len());
        self.runs(range).for_each(|(row, run)| joined.extend_from_slice(bytes_of(row, run)));
        joined
    }

    /// The columns of the band that has a position, and how far into the band that is.
    fn band_at(self, position: usize) -> (Range<usize>, usize) {
        let band_len = self.rows * self.unit;
        (self.band(position / band_len), position % band_len)
    }

    fn band(self, number: usize) -> Range<usize> {
        number * self.unit..self.fragment_len.min((number + 1) * self.unit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_order_never_changes() {
        let (shape, pack) = (Shape::new(5).unwrap(), Bytes::from("abcdefghijklmn"));
        let fragments = |unit| PackLayout::new(shape, pack.len(), unit).to_fragments(&pack);
        assert_eq!(fragments(Some(2)), "abghmcdijnefkl\0");
        assert_eq!([None, Some(5), Some(64)].map(fragments), [&pack; 3].map(Bytes::clone));
    }

    #[test]
    fn every_range_is_found_where_the_fragments_have_it() {
        for (servers, len) in [1, 3, 7].into_iter().flat_map(|it| (1..45).map(move |len| (it, len)))
        {
            for unit in [None, Some(1), Some(2), Some(4)] {
                let layout = PackLayout::new(Shape::new(servers).unwrap(), len, unit);
                // Each byte is its own position.
                let pack = Bytes::from_iter(0..layout.padded_len() as u8);
                let fragments = layout.to_fragments(&pack);
                assert_eq!(layout.to_pack(fragments.clone()), pack);
                let bytes_of = |row: CodeRow, run| &fragments[row.0 * layout.fragment_len..][run];
                for range in (0..=len).flat_map(|end| (0..=end).map(move |start| start..end)) {
                    assert_eq!(layout.join(range.clone(), bytes_of), pack[range.clone()]);
                    let mut found = Vec::<u8>::new();
                    for (row, columns) in layout.pieces(range.clone()) {
                        for (run, end) in layout.runs_of_row(row, columns) {
                            assert_eq!(bytes_of(row, run.clone()), &pack[end - run.len()..end]);
                            found.extend(bytes_of(row, run));
                        }
                    }
                    found.sort_unstable();
                    assert_eq!(found, pack[range]);
                }
            }
        }
    }
}
