//! Choosing the right shares, among some of which a few are [miscoded](super::miscoded).
//!
//! 1. The fragments vote. That is cheap, and enough unless many are wrong in one column.
//! 2. The shares are compared in all their layers and columns together.
//! 3. Every choice of K fragments is tried against the extent's checksum.
//! 4. Where upper layers allow other choices, or the third step had too many, each choice is decoded.
//!    That can take long, so it is done [in steps](super::searches).
//!
//! Each choice that is tried is a chance for wrong bytes to pass the checksum, so a match must have the
//! extent's hash too. If it has none, the match is only a candidate, for the [judge](super::judge).

use std::collections::{BTreeSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use bytes::Bytes;
use shardwright_core::model::arrangement::{checksum_term, row_checksum};
use shardwright_core::model::rows::{Extent, Hash};
use shardwright_core::model::seal::checksum_of;
use shardwright_erasure::{Code, CodeRow, Columns, Dispute, Level, Shape, Subsets, Verdict};
use shardwright_runtime::budget::Reservation;

use super::cache::key;
use super::decode::{Share, decode_stripe};
use super::stripe::Stripe;

/// How many choices one step decodes.
const CHOICES_IN_STEP: usize = 128;

/// How far the search among some shares has come.
#[derive(Clone)]
pub(super) enum Progress {
    /// These rows give the right bytes.
    Found(Vec<CodeRow>),
    /// The choices that are left, by level. The levels take turns.
    Untried(VecDeque<Subsets>),
}

/// All the shares that came for an extent.
pub(super) struct Gathered {
    pub(super) extent: Extent,
    /// The shares are in the order of their rows.
    stripes: Vec<(Stripe, Vec<Share>)>,
    /// The hashes of the candidates that have been judged wrong.
    pub(super) rejected: Vec<Hash>,
    _memory: Option<Reservation>,
}

impl Gathered {
    pub(super) fn new(
        extent: Extent,
        mut stripes: Vec<(Stripe, Vec<Share>)>,
        rejected: Vec<Hash>,
        memory: Option<Reservation>,
    ) -> Gathered {
        stripes.iter_mut().for_each(|(_, shares)| shares.sort_by_key(|share| share.0));
        Gathered { extent, stripes, rejected, _memory: memory }
    }

    /// Whether every server's share has come.
    pub(super) fn has_all(&self, shape: Shape) -> bool {
        self.stripes.iter().all(|(_, shares)| shares.len() == shape.servers())
    }

    /// Whether the shares would give the extent, if all were right.
    pub(super) fn suffice(&self, shape: Shape) -> bool {
        let level = |(_, layers): &Share| Some((layers.len() - 1) as Level);
        let levels = |shares: &[Share]| Vec::from_iter(shares.iter().map(level));
        self.stripes.iter().all(|(_, shares)| shape.rebuild_level(&levels(shares)).is_some())
    }

    /// The extent's bytes, if the plain fragments or a vote give them.
    pub(super) fn vote(&self, code: &Code) -> Option<Bytes> {
        let by_vote = || self.decode(code, &self.dispute(code).and_then(|(it, _)| it.vote())?);
        self.decode(code, &Vec::from_iter(code.shape().rows())).or_else(by_vote)
    }

    /// The plain rows whose pieces differ from the `right` bytes of the extent.
    pub(super) fn contradicted(&self, mut right: &[u8]) -> Vec<CodeRow> {
        let mut rows = Vec::new();
        for (Stripe { layout, range, columns, .. }, shares) in &self.stripes {
            for (row, range) in layout.runs(range.clone()) {
                let expected =
                    right.split_off(..range.len()).expect("the bytes are those of the stripes");
                let within = range.start - columns.start..range.end - columns.start;
                let differs = |(given, layers): &Share| {
                    *given == row && layers[0][within.clone()] != *expected
                };
                rows.extend((!rows.contains(&row) && shares.iter().any(differs)).then_some(row));
            }
        }
        rows
    }

    /// The rows that no others contradict up to this level, if they give the extent.
    fn agreeing_rows(&self, code: &Code, level: Level) -> Option<Vec<CodeRow>> {
        let (pack_len, mut rows) =
            (self.extent.pack_len as usize, Vec::from_iter(code.shape().rows()));
        for (stripe, shares) in &self.stripes {
            let wrong = code.misfits(level, pack_len, stripe.columns.clone(), shares).ok()?;
            rows.retain(|row| !wrong.contains(row));
        }
        self.decode(code, &rows).map(|_| rows)
    }

    /// Compares the shares, and then tries the choices of K fragments.
    pub(super) fn search(&self, code: &Code) -> Progress {
        if let Some(rows) = (0..=code.shape().faults()).find_map(|it| self.agreeing_rows(code, it))
        {
            return Progress::Found(rows);
        }
        let verdict = self.dispute(code).map_or(Verdict::TooMany, |(dispute, ends)| {
            let layout = self.extent.pack.layout(code.shape(), self.extent.pack_len as usize);
            let extent_end = (self.extent.offset + self.extent.len) as usize;
            let sum = |columns: usize, row, piece: &[u8]| {
                let sum = row_checksum(layout, row, ends[columns] - piece.len(), piece);
                checksum_term(layout, row, ends[columns], sum, extent_end)
            };
            dispute.search(self.extent.checksum, sum, |rows| self.decode(code, rows).is_some())
        });
        let lowest = match verdict {
            Verdict::Right(rows) => return Progress::Found(rows),
            Verdict::TooMany => 0,
            Verdict::NoMatch => 1,
        };
        let shape = code.shape();
        let choices = |level: usize| {
            let rows = self.rows_with_layer(shape, level);
            let size = shape.threshold() - level;
            (rows.len() >= size).then(|| Subsets::new(rows, size))
        };
        Progress::Untried((lowest..shape.threshold()).rev().filter_map(choices).collect())
    }

    /// Decodes the next few choices, if the search has not ended.
    pub(super) fn go_on(&self, code: &Code, progress: Progress) -> Progress {
        let Progress::Untried(mut levels) = progress else { return progress };
        for _ in 0..CHOICES_IN_STEP {
            let Some(mut choices) = levels.pop_front() else { break };
            let Some(rows) = choices.next() else { continue };
            if self.decode(code, &rows).is_some() {
                return Progress::Found(rows);
            }
            levels.push_back(choices);
        }
        Progress::Untried(levels)
    }

    /// The rows whose shares have come with this layer, for every stripe.
    fn rows_with_layer(&self, shape: Shape, layer: usize) -> Vec<CodeRow> {
        let has_come = |row: &CodeRow| {
            let has_it = |(given, layers): &Share| given == row && layers.len() > layer;
            self.stripes.iter().all(|(_, shares)| shares.iter().any(has_it))
        };
        shape.rows().filter(has_come).collect()
    }

    /// Decodes from these rows, with as few layers as will do, and checks the result.
    pub(super) fn decode(&self, code: &Code, rows: &[CodeRow]) -> Option<Bytes> {
        let decode = |(stripe, shares): &(Stripe, Vec<Share>)| {
            let shares = Vec::from_iter(shares.iter().filter(|it| rows.contains(&it.0)).cloned());
            decode_stripe(code, self.extent.pack_len, stripe, &shares)
        };
        let bytes = self.stripes.iter().map(decode).collect::<Option<Vec<_>>>()?.concat();
        let is_rejected = || self.rejected.iter().any(|&hash| hash == Hash::of(&bytes));
        (self.extent.matches(&bytes) && !is_rejected()).then(|| bytes.into())
    }

    /// The dispute among the fragments that came for every stripe, if they are K or more. Its columns
    /// are cut wherever a piece begins or ends, and the list says where each run of them ends.
    fn dispute(&self, code: &Code) -> Option<(Dispute, Vec<usize>)> {
        let rows = self.rows_with_layer(code.shape(), 0);
        let (mut runs, mut ends) = (Vec::new(), Vec::new());
        for (Stripe { columns, pieces, .. }, shares) in &self.stripes {
            let cuts = BTreeSet::from_iter(pieces.iter().flat_map(|(_, it)| [it.start, it.end]));
            for (&start, &end) in cuts.iter().zip(cuts.iter().skip(1)) {
                let within = start - columns.start..end - columns.start;
                let given = shares.iter().filter(|(row, _)| rows.contains(row));
                let wanted = pieces.iter().filter(|(_, range)| range.contains(&start));
                runs.push(Columns {
                    fragments: given.map(|(_, layers)| layers[0].slice(within.clone())).collect(),
                    wanted: wanted.map(|(row, _)| *row).collect(),
                });
                ends.push(end);
            }
        }
        Some((code.dispute(&rows, &runs).ok()?, ends))
    }

    /// Tells these shares from any others. If two collide, a search is put off, but no byte is wrong.
    pub(super) fn digest(&self) -> u64 {
        let of = |(row, layers): &Share| (row.0, layers.len(), checksum_of(layers));
        let shares = self.stripes.iter().map(|(_, shares)| Vec::from_iter(shares.iter().map(of)));
        let all = (key(&self.extent), &self.rejected, Vec::from_iter(shares));
        BuildHasherDefault::<DefaultHasher>::default().hash_one(all)
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat;

    use rand::prelude::*;
    use shardwright_core::model::ids::{BatchId, PackId, SessionId, SetId};
    use shardwright_core::model::seal::checksum;

    use super::*;

    /// What a reader has of these shares, for the extent that should have the `right` bytes.
    fn gather(
        code: &Code,
        (pack, pack_len): (PackId, usize),
        offset: usize,
        right: &[u8],
        shares: &[Share],
    ) -> Gathered {
        let extent = Extent {
            set: SetId(0),
            pack,
            pack_len: pack_len as u32,
            offset: offset as u32,
            len: right.len() as u32,
            checksum: checksum(right),
            hash: Some(Hash::of(right)),
        };
        let gather = |stripe: Stripe| {
            let by_layer = code.columns_by_layer(pack_len, stripe.columns.clone());
            let cut = |(row, layers): &Share| {
                (*row, layers.iter().zip(&by_layer).map(|(it, at)| it.slice(at.clone())).collect())
            };
            (stripe, shares.iter().map(cut).collect())
        };
        let stripes = Stripe::across(code, &extent, 0..right.len()).into_iter().map(gather);
        Gathered::new(extent, stripes.collect(), Vec::new(), None)
    }

    #[test]
    fn wrong_bytes_that_match_the_checksum_are_refused_even_if_nothing_else_does() {
        let code = Code::new(Shape::new(5).unwrap());
        // All values of one length that end in their own checksum have the same.
        let [right, wrong] = [[1; 50], [2; 50]]
            .map(|start| Bytes::from([&start[..], &checksum(&start).to_le_bytes()].concat()));
        let shares = Vec::from_iter(code.shape().rows().zip(code.encode(&wrong, 0)));
        let mut gathered = gather(&code, (PackId::FIRST, right.len()), 0, &right, &shares);
        assert_eq!(gathered.vote(&code), None);
        assert!(matches!(gathered.search(&code), Progress::Untried(left) if left.is_empty()));

        // Without a hash they are a candidate, until they have been rejected.
        gathered.extent.hash = None;
        assert_eq!(gathered.vote(&code).as_ref(), Some(&wrong));
        gathered.rejected.push(Hash::of(&wrong));
        assert_eq!(gathered.vote(&code), None);
    }

    /// Too many choices to try: a large set, or a pack that needs its upper layers.
    #[test]
    fn all_but_one_of_the_tolerated_shares_may_be_garbled_in_any_set_at_any_level() {
        let mut rng = StdRng::seed_from_u64(2);
        for (servers, level) in [(25, 2), (25, 4), (33, 0), (51, 3), (101, 0), (101, 6)] {
            let code = Code::new(Shape::new(servers).unwrap());
            for spoiled in [0..=0, level..=level, 0..=level] {
                let pack: Bytes = (0..300_000).map(|_| rng.random()).collect();
                let mut shares =
                    Vec::from_iter(code.shape().rows().zip(code.encode(&pack, level as u8)));
                shares.shuffle(&mut rng);
                shares.truncate(servers - level);
                for (_, layers) in &mut shares[..servers / 2 - 1] {
                    for layer in &mut layers[spoiled.clone()] {
                        *layer = layer.iter().map(|_| rng.random()).collect();
                    }
                }
                let gathered = gather(&code, (PackId::FIRST, pack.len()), 0, &pack, &shares);
                let Progress::Found(rows) = gathered.search(&code) else {
                    panic!("not found with {servers} servers, and layers {spoiled:?} spoiled")
                };
                assert_eq!(gathered.decode(&code, &rows), Some(pack));
            }
        }
    }

    /// Extents of every alignment, at any level, with as many shares down or wrong as it tolerates.
    #[test]
    fn an_extent_is_found_while_its_level_leaves_enough_right_shares() {
        let mut rng = StdRng::seed_from_u64(1);
        let cases = [0, 2, 16].map(|unit| [3, 5, 9, 13].repeat(250).into_iter().zip(repeat(unit)));
        for (servers, unit) in cases.into_iter().flatten() {
            let code = Code::new(Shape::new(servers).unwrap());
            let pack: Bytes = (0..rng.random_range(1..900)).map(|_| rng.random()).collect();
            let offset = rng.random_range(0..pack.len());
            let right = pack.slice(offset..=rng.random_range(offset..pack.len()));
            let level = rng.random_range(0..=servers / 2) * rng.random_range(0..2);
            let batch = BatchId { session: SessionId(1), sequence: BatchId::ARRANGED };
            let id = PackId { batch: batch.arranged(code.shape(), &[], unit), number: 0 };
            let fragments = id.layout(code.shape(), pack.len()).to_fragments(&pack);
            let mut shares =
                Vec::from_iter(code.shape().rows().zip(code.encode(&fragments, level as u8)));
            shares.shuffle(&mut rng);
            let sound = code.shape().threshold() - level;
            shares.truncate(rng.random_range(sound..=servers - level));
            for layer in shares[sound..].iter_mut().flat_map(|(_, layers)| layers) {
                let mut spoil =
                    |byte: &u8| if rng.random_ratio(1, 4) { rng.random() } else { *byte };
                *layer = layer.iter().map(&mut spoil).collect();
            }
            let gathered = gather(&code, (id, pack.len()), offset, &right, &shares);

            let mut progress = gathered.search(&code);
            while matches!(&progress, Progress::Untried(left) if !left.is_empty()) {
                progress = gathered.go_on(&code, progress);
            }
            let Progress::Found(rows) = progress else {
                panic!("{:?} is not found", gathered.extent)
            };
            assert_eq!(gathered.decode(&code, &rows), Some(right));
        }
    }
}
