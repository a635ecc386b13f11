//! Choosing the right shares, among some of which a few are [miscoded](super::miscoded).
//!
//! 1. The fragments vote. That is cheap, and enough unless many are wrong in one column.
//! 2. The shares are compared in all their layers and columns together.
//! 3. Every choice of K fragments is tried against the extent's checksum.
//! 4. Where upper layers allow other choices, the shares are decoded in many orders.
//!
//! Each choice that is tried is a chance for wrong bytes to pass the checksum, so a match must have the
//! extent's hash too. If it has none, the match is only a candidate, for the [judge](super::judge).

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use bytes::Bytes;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, UnitWeighter};
use shardwright_api::fair::Sharing;
use shardwright_core::model::rows::{Extent, Hash};
use shardwright_core::model::seal::{checksum, checksum_of, extend_checksum};
use shardwright_env::Env;
use shardwright_erasure::{Code, CodeRow, Columns, Dispute, Level, Shape, Verdict};
use shardwright_runtime::budget::{Budget, Reservation};
use shardwright_runtime::context::Context;
use shardwright_runtime::threads::Threads;

use super::cache::key;
use super::decode::{Share, decode_stripe};
use super::stripe::Stripe;

/// The memory for the shares that are being chosen from.
const MEMORY_BYTES: u64 = 64 << 20;
/// Nearly always enough, while one order in 100,000 is right.
const MAX_ORDERS: usize = 1 << 20;
/// Each order takes a whole decoding, so a search tries this many, and the next one goes on.
const ORDERS_AT_ONCE: usize = 128;
const REMEMBERED_SEARCHES: usize = 4096;

type FixedHasher = BuildHasherDefault<DefaultHasher>;

/// How far the search among some shares has come.
#[derive(Clone)]
enum Progress {
    /// These rows give the right bytes.
    Found(Vec<CodeRow>),
    /// The orders from this number on have yet to be tried.
    Orders(usize),
}

/// The searches of one server. They have memory and a thread of their own, so that the readers of a
/// miscoded pack delay no others, and each is remembered, so that it is not made again.
pub(super) struct Searches {
    pub(super) memory: Budget,
    thread: Threads,
    progress: Arc<Cache<u64, Progress, UnitWeighter, FixedHasher>>,
}

impl Searches {
    pub(super) fn new(env: &Env) -> Searches {
        let mut options = OptionsBuilder::new();
        options.shards(1).weight_capacity(REMEMBERED_SEARCHES as u64);
        let options = options.estimated_items_capacity(REMEMBERED_SEARCHES).build();
        let options = options.expect("both capacities are given");
        let (hasher, lifecycle) = (FixedHasher::default(), DefaultLifecycle::default());
        Searches {
            memory: Budget::new(env.clone(), MEMORY_BYTES),
            thread: Threads::new(env, 1, Sharing::Turns),
            progress: Arc::new(Cache::with_options(options, UnitWeighter, hasher, lifecycle)),
        }
    }

    /// The extent's bytes, after a vote has failed. The result is remembered even if nobody waits
    /// for it any more.
    pub(super) async fn run(&self, context: &Arc<Context>, shares: Arc<Gathered>) -> Option<Bytes> {
        let (context, remembered) = (context.clone(), self.progress.clone());
        let search = move || {
            let (code, digest) = (&context.code, shares.digest());
            let progress = match remembered.get(&digest).unwrap_or_else(|| shares.search(code)) {
                Progress::Orders(next) => shares.try_orders(code, next),
                found => found,
            };
            remembered.insert(digest, progress.clone());
            let Progress::Found(rows) = progress else { return None };
            shares.decode(code, &rows)
        };
        self.thread.run(search).await
    }
}

/// All the shares that came for an extent.
pub(super) struct Gathered {
    extent: Extent,
    /// The shares are in the order of their rows.
    stripes: Vec<(Stripe, Vec<Share>)>,
    /// The hashes of the candidates that have been judged wrong.
    rejected: Vec<Hash>,
    _memory: Reservation,
}

impl Gathered {
    pub(super) fn new(
        extent: Extent,
        mut stripes: Vec<(Stripe, Vec<Share>)>,
        rejected: Vec<Hash>,
        memory: Reservation,
    ) -> Gathered {
        stripes.iter_mut().for_each(|(_, shares)| shares.sort_by_key(|share| share.0));
        Gathered { extent, stripes, rejected, _memory: memory }
    }

    /// Whether every server's share has come.
    pub(super) fn has_all(&self, shape: Shape) -> bool {
        self.stripes.iter().all(|(_, shares)| shares.len() == shape.servers())
    }

    /// Whether the shares of these rows would give the extent, if all were right.
    pub(super) fn suffice(&self, shape: Shape, rows: &[CodeRow]) -> bool {
        let level = |(row, layers): &Share| rows.contains(row).then(|| (layers.len() - 1) as Level);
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
        for (Stripe { columns, pieces }, shares) in &self.stripes {
            for (row, range) in pieces {
                let expected =
                    right.split_off(..range.len()).expect("the bytes are those of the stripes");
                let within = range.start - columns.start..range.end - columns.start;
                let differs = |(given, layers): &Share| {
                    given == row && layers[0][within.clone()] != *expected
                };
                rows.extend(shares.iter().any(differs).then_some(*row));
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
    fn search(&self, code: &Code) -> Progress {
        if let Some(rows) = (0..=code.shape().faults()).find_map(|it| self.agreeing_rows(code, it))
        {
            return Progress::Found(rows);
        }
        let verdict = self.dispute(code).map_or(Verdict::TooMany, |(dispute, ends)| {
            let fragment_len = code.layer_len(self.extent.pack_len as usize, 0);
            let extent_end = (self.extent.offset + self.extent.len) as usize;
            let sum = |columns: usize, CodeRow(row), piece: &[u8]| {
                let following = extent_end - row * fragment_len - ends[columns];
                extend_checksum(checksum(piece), 0, following as u32)
            };
            dispute.search(self.extent.checksum, sum, |rows| self.decode(code, rows).is_some())
        });
        let mut shares = self.stripes.iter().flat_map(|(_, shares)| shares);
        match verdict {
            Verdict::Right(rows) => return Progress::Found(rows),
            Verdict::TooMany => return Progress::Orders(0),
            Verdict::NoMatch => {}
        }
        Progress::Orders(if shares.any(|(_, layers)| layers.len() > 1) { 0 } else { MAX_ORDERS })
    }

    /// Decodes from the first rows of each order that suffice. The first orders are the rotations of
    /// the rows, and the others have no pattern.
    fn try_orders(&self, code: &Code, first: usize) -> Progress {
        let choice = |number: usize| {
            let mut rows = Vec::from_iter(code.shape().rows());
            if number < rows.len() {
                rows.rotate_left(number);
            } else {
                rows.sort_by_cached_key(|row| FixedHasher::default().hash_one((number, row.0)));
            }
            let count = (1..=rows.len()).find(|&it| self.suffice(code.shape(), &rows[..it]))?;
            Some(rows[..count].to_vec())
        };
        let end = MAX_ORDERS.min(first + ORDERS_AT_ONCE);
        let found = (first..end).filter_map(choice).find(|rows| self.decode(code, rows).is_some());
        found.map_or(Progress::Orders(end), Progress::Found)
    }

    /// Decodes from these rows, with as few layers as will do, and checks the result.
    fn decode(&self, code: &Code, rows: &[CodeRow]) -> Option<Bytes> {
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
        let has_come = |row: &CodeRow| {
            self.stripes.iter().all(|(_, shares)| shares.iter().any(|share| share.0 == *row))
        };
        let rows = Vec::from_iter(code.shape().rows().filter(has_come));
        let (mut runs, mut ends) = (Vec::new(), Vec::new());
        for (Stripe { columns, pieces }, shares) in &self.stripes {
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
    fn digest(&self) -> u64 {
        let of = |(row, layers): &Share| (row.0, layers.len(), checksum_of(layers));
        let shares = self.stripes.iter().map(|(_, shares)| Vec::from_iter(shares.iter().map(of)));
        let hashes = (self.extent.hash, &self.rejected);
        FixedHasher::default().hash_one((key(&self.extent), hashes, Vec::from_iter(shares)))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use shardwright_api::Client;
    use shardwright_api::fair::Semaphore;
    use shardwright_core::model::ids::{PackId, SetId};

    use super::*;

    /// What a reader has of these shares, for the extent that should have the `right` bytes.
    fn gather(
        code: &Code,
        pack_len: usize,
        offset: usize,
        right: &[u8],
        shares: &[Share],
    ) -> Gathered {
        let extent = Extent {
            set: SetId(0),
            pack: PackId::from_bytes([0; 20]),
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
        let memory = Semaphore::new(1, Sharing::Turns).permit(Client::default());
        Gathered::new(extent, stripes.collect(), Vec::new(), memory)
    }

    #[test]
    fn wrong_bytes_that_match_the_checksum_are_refused_even_if_nothing_else_does() {
        let code = Code::new(Shape::new(5).unwrap());
        // All values of one length that end in their own checksum have the same.
        let [right, wrong] = [[1; 50], [2; 50]]
            .map(|start| Bytes::from([&start[..], &checksum(&start).to_le_bytes()].concat()));
        let shares = Vec::from_iter(code.shape().rows().zip(code.encode(&wrong, 0)));
        let mut gathered = gather(&code, right.len(), 0, &right, &shares);
        assert_eq!(gathered.vote(&code), None);
        assert!(matches!(gathered.search(&code), Progress::Orders(MAX_ORDERS)));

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
                let gathered = gather(&code, pack.len(), 0, &pack, &shares);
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
        for servers in [3, 5, 9, 13].repeat(250) {
            let code = Code::new(Shape::new(servers).unwrap());
            let pack: Bytes = (0..rng.random_range(1..900)).map(|_| rng.random()).collect();
            let offset = rng.random_range(0..pack.len());
            let right = pack.slice(offset..=rng.random_range(offset..pack.len()));
            let level = rng.random_range(0..=servers / 2) * rng.random_range(0..2);
            let mut shares =
                Vec::from_iter(code.shape().rows().zip(code.encode(&pack, level as u8)));
            shares.shuffle(&mut rng);
            let sound = code.shape().threshold() - level;
            shares.truncate(rng.random_range(sound..=servers - level));
            for layer in shares[sound..].iter_mut().flat_map(|(_, layers)| layers) {
                let mut spoil =
                    |byte: &u8| if rng.random_ratio(1, 4) { rng.random() } else { *byte };
                *layer = layer.iter().map(&mut spoil).collect();
            }
            let gathered = gather(&code, pack.len(), offset, &right, &shares);

            let mut progress = gathered.search(&code);
            while let Progress::Orders(next @ ..MAX_ORDERS) = progress {
                progress = gathered.try_orders(&code, next);
            }
            let Progress::Found(rows) = progress else {
                panic!("{:?} is not found", gathered.extent)
            };
            assert_eq!(gathered.decode(&code, &rows), Some(right));
        }
    }
}
