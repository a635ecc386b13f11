//! Which server holds which row of a pack, and which bytes lie in that. Both follow from the pack's id.
//!
//! Rows *rotate* from pack to pack, so that the plain fragments, which serve most reads, are spread
//! evenly. But a plain fragment that was never stored has to be rebuilt for each of its readers. So
//! while servers are absent, a gateway has the rows *shuffled*, and picks a number for the batch by
//! which those servers would have held parity.
//!
//! From level 13 on, a batch's number has [`BatchId::ARRANGED`] set, and its lowest bit says whether
//! its rows are shuffled. The next four bits are the logarithm of the unit by which its packs are
//! [interleaved](PackLayout), or zero if they are not. All earlier packs rotate, and are not interleaved.

use std::ops::Range;

use shardwright_erasure::{CodeRow, PackLayout, Shape};

use crate::model::ids::{BatchId, PackId, Place};
use crate::model::seal::{checksum, extend_checksum};

/// The largest unit by which a pack can be interleaved.
pub const MAX_UNIT_BYTES: u64 = 1 << (MODES / 2 - 1);
/// A number modulo this says how its batch's packs are arranged.
const MODES: u64 = 32;
const SHUFFLED: u64 = 1;
/// With five of 25 absent one number in 67 will do. With more, the best of these leaves few plain rows out.
const TRIED_NUMBERS: u64 = 256;

impl BatchId {
    /// The lowest number whose low bits have a meaning. No session of an earlier level gets so far.
    pub const ARRANGED: u64 = 1 << 62;

    /// The gaps between the numbers of a session's batches, from this one on, are shorter than this.
    /// Fewer of the arranged numbers can be used, and a batch must be as hard to guess.
    pub fn max_gap(self) -> u64 {
        if self.sequence >= BatchId::ARRANGED { BatchId::MAX_GAP << 6 } else { BatchId::MAX_GAP }
    }

    /// An id from this one on, by which the `absent` servers hold as few plain rows as can be found.
    /// Its packs are interleaved by the `unit`, rounded down to a power of two, if that is over 1.
    pub fn arranged(self, shape: Shape, absent: &[Place], unit: u64) -> BatchId {
        assert!(self.sequence >= BatchId::ARRANGED, "the low bits have a meaning");
        let unit_bits = u64::from(unit.clamp(1, MAX_UNIT_BYTES).ilog2());
        let mode = unit_bits << 1 | if absent.is_empty() { 0 } else { SHUFFLED };
        // A set's size is odd, so these steps reach every mode. They leave the rotation as it is.
        let mut steps = (self.sequence..).step_by(shape.servers());
        let first = steps.find(|it| it % MODES == mode).expect("the steps reach every mode");
        let mut best = (absent.len(), BatchId { sequence: first, ..self });
        for sequence in (0..TRIED_NUMBERS).map(|tried| first + tried * MODES) {
            if best.0 == 0 {
                break;
            }
            let id = BatchId { sequence, ..self };
            let plain = id.shuffled(shape).take(shape.threshold());
            best = best.min((plain.filter(|it| absent.contains(it)).take(best.0).count(), id));
        }
        best.1
    }

    fn mode(self) -> u64 {
        if self.sequence >= BatchId::ARRANGED { self.sequence % MODES } else { 0 }
    }

    /// The holder of each row in turn, by a Fisher-Yates shuffle with SplitMix64. It is written out
    /// because it is a stored format, and no library promises to keep its order.
    fn shuffled(self, shape: Shape) -> impl Iterator<Item = Place> {
        let mut places: [u8; Shape::MAX_SERVERS] = std::array::from_fn(|at| at as u8);
        let mut state = self.session.0.rotate_left(32) ^ self.sequence;
        (0..shape.servers()).map(move |row| {
            state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
            let mixed = (state ^ state >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            let drawn = ((mixed >> 32) * (shape.servers() - row) as u64) >> 32;
            places.swap(row, row + drawn as usize);
            Place(places[row])
        })
    }
}

impl PackId {
    /// Where the bytes of this pack lie, given its length.
    pub fn layout(self, shape: Shape, pack_len: usize) -> PackLayout {
        let unit_bits = self.batch.mode() >> 1;
        PackLayout::new(shape, pack_len, (unit_bits > 0).then_some(1 << unit_bits))
    }

    /// The row of the code that the server at `place` holds.
    pub fn row(self, shape: Shape, place: Place) -> CodeRow {
        CodeRow(match self.rotation(shape) {
            Some(rotation) => (place.index() + rotation) % shape.servers(),
            None => self.batch.shuffled(shape).take_while(|&it| it != place).count(),
        })
    }

    /// The place of the server that holds `row`.
    pub fn place(self, shape: Shape, CodeRow(row): CodeRow) -> Place {
        match self.rotation(shape) {
            Some(rotation) => Place(((row + shape.servers() - rotation) % shape.servers()) as u8),
            None => self.batch.shuffled(shape).nth(row).expect("each row has a place"),
        }
    }

    fn rotation(self, shape: Shape) -> Option<usize> {
        let turn = self.batch.session.0.wrapping_add(self.batch.sequence);
        let turn = turn.wrapping_add(self.number.into()) % shape.servers() as u64;
        (self.batch.mode() & SHUFFLED == 0).then_some(turn as usize)
    }
}

/// The checksum of a plain row's `bytes` from a column on. The other rows' bytes that lie between its
/// runs in the pack count only by their length. So in a pack of one band it is their usual checksum.
pub fn row_checksum(layout: PackLayout, row: CodeRow, start: usize, bytes: &[u8]) -> u32 {
    let runs = layout.runs_of_row(row, start..start + bytes.len());
    let add = |(sum, reached), (run, end): (Range<usize>, usize)| {
        let of_run = checksum(&bytes[run.start - start..run.end - start]);
        (extend_checksum(sum, of_run, (end - reached) as u32), end)
    };
    runs.fold((0, 0), add).0
}

/// What a [`row_checksum`] of the columns before `column` adds, by exclusive or, to the checksum of a
/// range of the pack that goes on to `end`.
pub fn checksum_term(layout: PackLayout, row: CodeRow, column: usize, sum: u32, end: usize) -> u32 {
    let (_, reached) = layout.runs_of_row(row, column - 1..column).next().expect("it is a column");
    extend_checksum(sum, 0, (end - reached) as u32)
}

/// The checksum of a pack and its padding, given the [`row_checksum`] of each plain fragment in turn.
pub fn pack_checksum(layout: PackLayout, sums: impl IntoIterator<Item = u32>) -> u32 {
    let (column, end) = (layout.fragment_len(), layout.padded_len());
    let term = |(row, sum)| checksum_term(layout, CodeRow(row), column, sum, end);
    sums.into_iter().enumerate().map(term).fold(0, |sum, term| sum ^ term)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::ids::SessionId;

    fn pack(sequence: u64) -> PackId {
        PackId { batch: BatchId { session: SessionId(7), sequence }, number: 0 }
    }

    #[test]
    fn the_holders_of_a_packs_rows_never_change() {
        let shape = Shape::new(9).unwrap();
        let holders = |id: PackId| Vec::from_iter(shape.rows().map(|row| id.place(shape, row).0));
        assert_eq!(holders(pack(1)), [1, 2, 3, 4, 5, 6, 7, 8, 0]);
        assert_eq!(holders(pack(BatchId::ARRANGED)), [7, 8, 0, 1, 2, 3, 4, 5, 6]);
        assert_eq!(holders(pack(BatchId::ARRANGED + 1)), [8, 6, 4, 5, 3, 1, 2, 0, 7]);
    }

    #[test]
    fn an_id_names_its_unit_and_the_fragments_checksums_give_the_packs() {
        let shape = Shape::new(5).unwrap();
        let bytes = bytes::Bytes::from("abcdefghijklmno");
        let by_two = pack(BatchId::ARRANGED + 2);
        assert_eq!(pack(BatchId::ARRANGED).batch.arranged(shape, &[], 3).sequence % MODES, 2);
        for (id, stored) in [(pack(2), "abcdefghijklmno"), (by_two, "abghmcdijnefklo")] {
            let layout = id.layout(shape, 15);
            let fragments = layout.to_fragments(&bytes);
            assert_eq!(fragments, stored);
            let sums = shape.rows().zip(fragments.chunks(5));
            let sums = sums.map(|(row, fragment)| row_checksum(layout, row, 0, fragment));
            assert_eq!(pack_checksum(layout, sums), checksum(&bytes));
        }
    }

    #[test]
    fn absent_servers_get_parity_and_the_others_share_the_plain_rows_evenly() {
        let shape = Shape::new(25).unwrap();
        for absent in [vec![], vec![Place(3)], [0, 5, 10, 15, 20].map(Place).to_vec()] {
            let (mut id, mut plain_rows) = (pack(BatchId::ARRANGED), vec![0usize; 25]);
            for _ in 0..2000 {
                id.batch =
                    pack(id.batch.sequence + 1 + 25 * 1000).batch.arranged(shape, &absent, 4096);
                for place in Place::all(shape) {
                    let row = id.row(shape, place);
                    assert_eq!(id.place(shape, row), place);
                    plain_rows[place] += usize::from(row.0 < shape.threshold());
                }
            }
            let fair = 2000 * 13 / (25 - absent.len());
            for place in Place::all(shape) {
                let (due, off) = if absent.contains(&place) { (0, 20) } else { (fair, fair / 10) };
                assert!(plain_rows[place].abs_diff(due) < off, "{plain_rows:?}");
            }
        }
    }
}
