//! Trying every choice against a 32-bit checksum.
//!
//! A CRC is linear, like the code. So a choice's checksum is the first choice's, xor one entry of a
//! table for each pair of a wanted row and a spare row. That takes no decoding.
//!
//! But 25 rows have 5.2 million choices, so in one search of 800 a wrong one matches. So the checksum
//! only finds candidates, and the caller judges each by something stronger.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::ControlFlow;

use rusty_erasure::gf;

use super::{Dispute, implied};
use crate::CodeRow;
use crate::field::{Nonzero, ORDER};
use crate::reed_solomon::{Piece, distances};
use crate::subsets::choose;

/// Up to this many choices are all tried, which is enough for a set of 25.
const MAX_CHOICES: u128 = 6_000_000;
/// Of more choices, only as many are tried as take about this many look-ups in the table.
const SAMPLED_LOOKUPS: usize = 1 << 29;
/// Millions of choices may give the same wrong bytes. A search ends after this many matches.
const MAX_MATCHES: usize = 1 << 16;

/// The outcome of a search.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// These K rows give the wanted bytes.
    Right(Vec<CodeRow>),
    /// No choice is right.
    NoMatch,
    /// There are too many choices to try them all, and none of those tried is right.
    TooMany,
}

impl Dispute {
    /// Searches for the choice whose wanted bytes have this `checksum`. The same fragments always
    /// get the same verdict. `is_right` judges the choices that match, and sees only one of those
    /// that give the same bytes.
    ///
    /// `sum` takes an index into the dispute's columns, a wanted row, and bytes for that piece. The
    /// checksum must be the xor of its results over all the pieces, and it must be affine, as a CRC is.
    pub fn search(
        &self,
        checksum: u32,
        sum: impl Fn(usize, CodeRow, &[u8]) -> u32,
        mut is_right: impl FnMut(&[CodeRow]) -> bool,
    ) -> Verdict {
        if self.parts.iter().all(|part| part.samples.is_empty()) {
            // No fragment contradicts another, so every choice gives the same bytes.
            let mut search = Search::new(self, checksum, sum, &mut is_right);
            (self.threshold..self.rows.len()).for_each(|place| search.leave_out(place));
            return search.try_choice().break_value().unwrap_or(Verdict::NoMatch);
        }
        let is_complete = choose(self.rows.len(), self.threshold) <= MAX_CHOICES;
        let mut search = Search::new(self, checksum, sum, &mut is_right);
        match is_complete {
            true => search.try_all(0).break_value().unwrap_or(Verdict::NoMatch),
            false => search.try_some().break_value().unwrap_or(Verdict::TooMany),
        }
    }

    fn rows_of(&self, places: impl IntoIterator<Item = usize>) -> Vec<CodeRow> {
        places.into_iter().map(|place| CodeRow(self.rows[place])).collect()
    }

    /// What a choice makes of the wanted rows in the samples. Choices that agree in that agree
    /// in all their wanted bytes.
    fn sampled_bytes(&self, chosen: &[usize]) -> Vec<u8> {
        let mut wanted_bytes = Vec::new();
        for part in self.parts.iter().filter(|part| !part.samples.is_empty()) {
            let across = |place| Vec::from_iter(part.samples.iter().map(|it: &Vec<u8>| it[place]));
            let given: Vec<_> = chosen.iter().map(|&at| (self.rows[at], across(at))).collect();
            let known: Vec<Piece> = given.iter().map(|(row, it)| (*row, &it[..])).collect();
            let wanted: Vec<_> = part.wanted.iter().map(|(row, _)| *row).collect();
            wanted_bytes.extend(implied(&known, &wanted).concat());
        }
        wanted_bytes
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
    is_right: &'a mut dyn FnMut(&[CodeRow]) -> bool,
    matches: usize,
    /// The sampled bytes of the matches that were not right.
    rejected: BTreeSet<Vec<u8>>,
}

impl<'a> Search<'a> {
    /// It starts with every row chosen.
    fn new(
        dispute: &'a Dispute,
        mut target: u32,
        sum: impl Fn(usize, CodeRow, &[u8]) -> u32,
        is_right: &'a mut dyn FnMut(&[CodeRow]) -> bool,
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
            is_right,
            matches: 0,
            rejected: BTreeSet::new(),
        }
    }

    /// Tries every way to leave out enough further rows, from this place on.
    fn try_all(&mut self, from: usize) -> ControlFlow<Verdict> {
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
    fn try_some(&mut self) -> ControlFlow<Verdict> {
        let Dispute { threshold, rows, .. } = self.dispute;
        let mut chosen: Vec<_> = (0..*threshold).collect();
        (*threshold..rows.len()).for_each(|place| self.leave_out(place));
        self.try_choice()?;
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

    /// Ends the search if the present choice is right.
    fn try_choice(&mut self) -> ControlFlow<Verdict> {
        if self.change() != self.target {
            return ControlFlow::Continue(());
        }
        let chosen: Vec<_> = (0..self.is_chosen.len()).filter(|&it| self.is_chosen[it]).collect();
        let is_new = self.rejected.insert(self.dispute.sampled_bytes(&chosen));
        let rows = self.dispute.rows_of(chosen);
        self.matches += 1;
        if is_new && (self.is_right)(&rows) {
            ControlFlow::Break(Verdict::Right(rows))
        } else if self.matches == MAX_MATCHES {
            ControlFlow::Break(Verdict::TooMany)
        } else {
            ControlFlow::Continue(())
        }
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
