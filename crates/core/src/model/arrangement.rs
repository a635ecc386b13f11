//! Which server holds which row of a pack. That follows from the pack's id alone.
//!
//! Rows *rotate* from pack to pack, so that the plain fragments, which serve most reads, are spread
//! evenly. But a plain fragment that was never stored has to be rebuilt for each of its readers. So
//! while servers are absent, a gateway has the rows *shuffled*, and picks a number for the batch by
//! which those servers would have held parity.
//!
//! From level 13 on, a batch's number has [`BatchId::ARRANGED`] set, and its lowest bit says whether
//! its rows are shuffled. The next four bits are zero. The rows of all earlier packs rotate.

use shardwright_erasure::{CodeRow, Shape};

use crate::model::ids::{BatchId, PackId, Place};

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
    pub fn arranged(self, shape: Shape, absent: &[Place]) -> BatchId {
        assert!(self.sequence >= BatchId::ARRANGED, "the low bits have a meaning");
        let mode = if absent.is_empty() { 0 } else { SHUFFLED };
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
    fn absent_servers_get_parity_and_the_others_share_the_plain_rows_evenly() {
        let shape = Shape::new(25).unwrap();
        for absent in [vec![], vec![Place(3)], [0, 5, 10, 15, 20].map(Place).to_vec()] {
            let (mut id, mut plain_rows) = (pack(BatchId::ARRANGED), vec![0usize; 25]);
            for _ in 0..2000 {
                id.batch = pack(id.batch.sequence + 1 + 25 * 1000).batch.arranged(shape, &absent);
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
