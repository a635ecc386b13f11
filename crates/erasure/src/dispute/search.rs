//! Trying every choice against a 32-bit checksum, and judging whether a match can be believed.
//!
//! A CRC is linear, like the code. So a choice's checksum is the first choice's, xor one entry of a
//! table for each pair of a wanted row and a spare row. That takes no decoding.
//!
//! But 25 rows have 5.2 million choices, so in one search of 800 a wrong one matches. Two rules
//! guard against that:
//!
//! - A match must be the only one. While any K rows are right, their choice matches too, so this
//!   rule alone lets no wrong one through.
//! - It may be that no K rows are right. So a match must also have few *rivals*: wrong choices that
//!   can be expected to look as good. A wrong choice implies random bytes for the spare rows, while
//!   the right one may agree with some, and differ from others in just one bit.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::ControlFlow;

use rusty_erasure::gf;

use super::{Dispute, implied};
use crate::CodeRow;
use crate::field::{Nonzero, ORDER};
use crate::reed_solomon::{Piece, distances};

/// Up to this many choices are all tried, which is enough for a set of 25.
const MAX_CHOICES: f64 = 6e6;
/// Of more choices, only as many are tried as take about this many look-ups in the table.
const SAMPLED_LOOKUPS: usize = 1 << 29;
/// One of this many rivals matches in one search of 131,072. A match that has just one is as good
/// as any other data that passes its checksum, and need not be the only match.
const MAX_RIVALS: f64 = 32_768.0;

/// The outcome of a search.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// These K rows give the wanted bytes.
    Right(Vec<CodeRow>),
    /// Some choice matches the checksum, but that may be chance.
    Doubtful,
    /// No choice matches.
    NoMatch,
    /// There are too many choices to try them all, and none of those tried could be believed.
    TooMany,
}

impl Dispute {
    /// Searches for the choice whose wanted bytes have this `checksum`. The same fragments always
    /// get the same verdict.
    ///
    /// `sum` takes an index into the dispute's columns, a wanted row, and bytes for that piece. The
    /// checksum must be the xor of its results over all the pieces, and it must be affine, as a CRC is.
    pub fn search(&self, checksum: u32, sum: impl Fn(usize, CodeRow, &[u8]) -> u32) -> Verdict {
        let is_complete = choose(self.rows.len(), self.threshold) <= MAX_CHOICES;
        let mut search = Search::new(self, checksum, sum);
        // Where the first choice matches, so may half of all the others, with the same bytes.
        let flow = match search.target {
            0 => ControlFlow::Break(self.rows_of(0..self.threshold)),
            _ if is_complete => search.try_all(0),
            _ => search.try_some(),
        };
        match (flow, &Vec::from_iter(search.matches.into_values())[..]) {
            (ControlFlow::Break(rows), _) => Verdict::Right(rows),
            _ if !is_complete => Verdict::TooMany,
            (_, []) => Verdict::NoMatch,
            (_, [(rivals, rows)]) if *rivals <= MAX_RIVALS => Verdict::Right(rows.clone()),
            _ => Verdict::Doubtful,
        }
    }

    fn rows_of(&self, places: impl IntoIterator<Item = usize>) -> Vec<CodeRow> {
        places.into_iter().map(|place| CodeRow(self.rows[place])).collect()
    }

    /// What a choice makes of the wanted rows in the samples, and how many rivals it has.
    fn examine(&self, chosen: &[usize], left_out: &[usize]) -> (Vec<u8>, f64) {
        let (mut wanted_bytes, mut rivals) = (Vec::new(), 0.0_f64);
        let others: Vec<_> = left_out.iter().map(|&place| self.rows[place]).collect();
        for part in self.parts.iter().filter(|part| !part.samples.is_empty()) {
            let across = |place| Vec::from_iter(part.samples.iter().map(|it: &Vec<u8>| it[place]));
            let given: Vec<_> = chosen.iter().map(|&at| (self.rows[at], across(at))).collect();
            let known: Vec<Piece> = given.iter().map(|(row, it)| (*row, &it[..])).collect();
            let wanted: Vec<_> = part.wanted.iter().map(|(row, _)| *row).collect();
            wanted_bytes.extend(implied(&known, &wanted).concat());
            let implied = implied(&known, &others);
            // A wrong choice may be wrong in only one sample, so the worst one counts.
            for (number, sample) in part.samples.iter().enumerate() {
                let errors = left_out.iter().zip(&implied).map(|(&at, it)| sample[at] ^ it[number]);
                let bits: Vec<_> = errors.map(u8::count_ones).collect();
                let [agreeing, flipped] =
                    [0, 1].map(|n| bits.iter().filter(|&&it| it == n).count());
                let as_close = choose(self.rows.len(), self.threshold + agreeing)
                    * (1.0_f64 / 256.0).powi(agreeing as i32);
                let as_simple =
                    choose(bits.len() - agreeing, flipped) * (8.0_f64 / 256.0).powi(flipped as i32);
                rivals = rivals.max(as_close * as_simple.min(1.0));
            }
        }
        // Choices that give the same bytes are one rival.
        let rivals = rivals.min(256.0_f64.powi(wanted_bytes.len() as i32));
        (wanted_bytes, rivals)
    }
}

/// A search that is under way. Its *indexes* are the dispute's rows, by place, and then the wanted
/// rows that are not among them. See `reed_solomon::weights` for the scales and the weights.
struct Search<'a> {
    dispute: &'a Dispute,
    /// The checksum xor that of the first choice.
    target: u32,
    /// The index of each wanted row. With it, by spare row and by the logarithm of a weight: how the
    /// checksum changes if so much of that row's residue is added to the wanted one.
    changes: Vec<(usize, Vec<[u32; ORDER]>)>,
    /// The logarithm of one row xor another, by their indexes, or zero if they are the same.
    distances: Vec<Vec<u32>>,
    /// The logarithm of each index's scale, for the present choice.
    scales: Vec<u32>,
    is_chosen: Vec<bool>,
    left_out: Vec<usize>,
    /// Room for the spare rows of the present choice, each with its scale.
    sources: Vec<(usize, u32)>,
    /// The different bytes that have matched, each with its fewest rivals and a choice that gives it.
    matches: BTreeMap<Vec<u8>, (f64, Vec<CodeRow>)>,
}

impl<'a> Search<'a> {
    /// It starts with every row chosen.
    fn new(
        dispute: &'a Dispute,
        mut target: u32,
        sum: impl Fn(usize, CodeRow, &[u8]) -> u32,
    ) -> Search<'a> {
        let Dispute { threshold, rows, parts } = dispute;
        let (mut indexes, mut by_bit) = (rows.clone(), BTreeMap::new());
        for (number, part) in parts.iter().enumerate() {
            let mut sums_of_zeros = Vec::new();
            for (row, bytes) in &part.wanted {
                target ^= sum(number, CodeRow(*row), bytes);
                sums_of_zeros.push(sum(number, CodeRow(*row), &vec![0; bytes.len()]));
                indexes.extend((!indexes.contains(row)).then_some(*row));
                by_bit.entry(*row).or_insert_with(|| vec![[0; 8]; part.residues.len()]);
            }
            for (spare, residue) in part.residues.iter().enumerate() {
                let mut multiple = residue.clone();
                for bit in 0..8 {
                    for ((row, _), zeros) in part.wanted.iter().zip(&sums_of_zeros) {
                        let change = sum(number, CodeRow(*row), &multiple) ^ zeros;
                        by_bit.get_mut(row).expect("it is inserted")[spare][bit] ^= change;
                    }
                    multiple.iter_mut().for_each(|byte| *byte = gf::mul_shift(*byte, 2));
                }
            }
        }
        let by_weight = |by_bit: [u32; 8]| {
            std::array::from_fn(|logarithm| {
                let weight = Nonzero::power(logarithm).byte();
                (0..8).filter(|bit| weight >> bit & 1 == 1).fold(0, |sum, bit| sum ^ by_bit[bit])
            })
        };
        let changes = by_bit.into_iter().map(|(row, by_spare)| {
            let index = indexes.iter().position(|&it| it == row).expect("it is added");
            (index, by_spare.into_iter().map(by_weight).collect())
        });
        let plain: Vec<_> = (0..*threshold).collect();
        let scale = |&row| (distances(row, &plain) / distances(row, rows)).logarithm();
        let from =
            |&row: &usize| indexes.iter().map(|&it| distances(row, &[it]).logarithm()).collect();
        Search {
            dispute,
            target,
            changes: changes.collect(),
            distances: indexes.iter().map(from).collect(),
            scales: indexes.iter().map(scale).collect(),
            is_chosen: (0..indexes.len()).map(|index| index < rows.len()).collect(),
            left_out: Vec::new(),
            sources: Vec::new(),
            matches: BTreeMap::new(),
        }
    }

    /// Tries every way to leave out enough further rows, from this place on.
    fn try_all(&mut self, from: usize) -> ControlFlow<Vec<CodeRow>> {
        let Dispute { threshold, rows, .. } = self.dispute;
        if rows.len() - self.left_out.len() == *threshold {
            return self.try_choice();
        }
        for place in from..=threshold + self.left_out.len() {
            self.leave_out(place);
            self.try_all(place + 1)?;
            self.take_back(self.left_out.len() - 1);
        }
        ControlFlow::Continue(())
    }

    /// Walks through the choices by a fixed path with no pattern, one exchange of rows at a time.
    fn try_some(&mut self) -> ControlFlow<Vec<CodeRow>> {
        let Dispute { threshold, rows, .. } = self.dispute;
        let mut chosen: Vec<_> = (0..*threshold).collect();
        (*threshold..rows.len()).for_each(|place| self.leave_out(place));
        for step in 0..SAMPLED_LOOKUPS / (rows.len() * self.left_out.len()) {
            let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(step);
            let [old, new] = [hash as u32, (hash >> 32) as u32].map(|half| half as usize);
            let taken = self.take_back(new % self.left_out.len());
            self.leave_out(std::mem::replace(&mut chosen[old % threshold], taken));
            self.try_choice()?;
        }
        ControlFlow::Continue(())
    }

    fn leave_out(&mut self, place: usize) {
        self.scales.iter_mut().zip(&self.distances[place]).for_each(|(scale, it)| *scale += it);
        self.is_chosen[place] = false;
        self.left_out.push(place);
    }

    /// Chooses the row that has this `number` among those left out, and returns its place.
    fn take_back(&mut self, number: usize) -> usize {
        let place = self.left_out.swap_remove(number);
        self.scales.iter_mut().zip(&self.distances[place]).for_each(|(scale, it)| *scale -= it);
        self.is_chosen[place] = true;
        place
    }

    /// Ends the search if the present choice matches and is beyond doubt.
    fn try_choice(&mut self) -> ControlFlow<Vec<CodeRow>> {
        if self.change() != self.target {
            return ControlFlow::Continue(());
        }
        let chosen: Vec<_> = (0..self.is_chosen.len()).filter(|&it| self.is_chosen[it]).collect();
        let (bytes, rivals) = self.dispute.examine(&chosen, &self.left_out);
        let rows = self.dispute.rows_of(chosen);
        if rivals <= 1.0 {
            return ControlFlow::Break(rows);
        }
        // Two are enough for doubt.
        if self.matches.get(&bytes).map_or(self.matches.len() < 2, |best| rivals < best.0) {
            self.matches.insert(bytes, (rivals, rows));
        }
        ControlFlow::Continue(())
    }

    /// The checksum of the present choice, xor that of the first.
    fn change(&mut self) -> u32 {
        let (threshold, order) = (self.dispute.threshold, ORDER as u32);
        let spare = (threshold..self.dispute.rows.len()).filter(|&place| self.is_chosen[place]);
        self.sources.clear();
        self.sources.extend(spare.map(|place| (place, self.scales[place])));
        let mut change = 0;
        for (index, changes) in &self.changes {
            if !self.is_chosen[*index] {
                let (divisor, distances) = (self.scales[*index] % order, &self.distances[*index]);
                for &(place, scale) in &self.sources {
                    let weight = (scale + 2 * order - divisor - distances[place]) % order;
                    change ^= changes[place - threshold][weight as usize];
                }
            } else if *index >= threshold {
                change ^= changes[index - threshold][0];
            }
        }
        change
    }
}

/// The number of ways to choose `some` of `all`.
fn choose(all: usize, some: usize) -> f64 {
    (0..some).fold(1.0, |ways, taken| ways * (all - taken) as f64 / (taken + 1) as f64)
}
