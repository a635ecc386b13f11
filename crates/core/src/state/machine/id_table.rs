//! Finding the [page](crate::model::id_page) that has a write's id, without reading the index.
//!
//! Nearly every id is new, and ids are random, so a search of the index would probe every run for each
//! write. This table takes 8 bytes for an id. It is only a hint, which may name pages that lack the id,
//! so no answer depends on its hash or on when it is swept.

use std::ops::Range;

use hashbrown::HashTable;
use shardwright_api::WriteId;

use crate::model::row_map;

/// Each part grows and is swept by itself, so that neither takes long.
const PARTS: usize = 256;

pub(super) struct IdTable {
    parts: Vec<HashTable<Slot>>,
    /// The part that was swept last, and the number of the oldest id at that time.
    swept: (usize, u64),
}

#[derive(Clone, Copy)]
struct Slot {
    tag: u32,
    /// The low bits of the page's number.
    page: u32,
}

/// The hash of an id.
#[derive(Clone, Copy)]
pub(super) struct IdHash {
    part: u8,
    tag: u32,
}

impl IdHash {
    pub(super) fn of(id: &WriteId) -> IdHash {
        let hash = row_map::hash(&id.digest);
        IdHash { part: (hash >> 32) as u8, tag: hash as u32 }
    }
}

fn spread(tag: u32) -> u64 {
    u64::from(tag) << 32 | u64::from(tag)
}

impl Slot {
    /// Its page, unless that has been forgotten.
    fn page_among(self, numbers: &Range<u64>) -> Option<u64> {
        let page = numbers.start + u64::from(self.page.wrapping_sub(numbers.start as u32));
        numbers.contains(&page).then_some(page)
    }
}

impl IdTable {
    /// Here and below, `numbers` are those of the ids that are remembered.
    pub(super) fn new(numbers: &Range<u64>) -> IdTable {
        IdTable { parts: vec![HashTable::new(); PARTS], swept: (0, numbers.start) }
    }

    pub(super) fn insert(&mut self, IdHash { part, tag }: IdHash, page: u64) {
        let slot = Slot { tag, page: page as u32 };
        self.parts[usize::from(part)].insert_unique(spread(tag), slot, |slot| spread(slot.tag));
    }

    /// The pages that may have an id.
    pub(super) fn pages(&self, IdHash { part, tag }: IdHash, numbers: &Range<u64>) -> Vec<u64> {
        let slots = self.parts[usize::from(part)].iter_hash(spread(tag));
        slots.filter(|slot| slot.tag == tag).filter_map(|slot| slot.page_among(numbers)).collect()
    }

    /// Drops forgotten ids, at such a pace that all parts are swept while a quarter are forgotten.
    pub(super) fn sweep(&mut self, numbers: &Range<u64>) {
        let step = (numbers.end - numbers.start) / 4 / PARTS as u64 + 1;
        while self.swept.1 + step <= numbers.start {
            self.swept = ((self.swept.0 + 1) % PARTS, self.swept.1 + step);
            let part = &mut self.parts[self.swept.0];
            part.retain(|slot| slot.page_among(numbers).is_some());
            part.shrink_to(2 * part.len(), |slot| spread(slot.tag));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_every_remembered_id_and_stays_small_while_their_numbers_pass_32_bits() {
        let hash = |n: u64| IdHash { part: n as u8, tag: (n as u32).wrapping_mul(0x9e37_79b9) };
        let first = (1 << 32) - 50_000;
        let mut numbers = first..first;
        let mut table = IdTable::new(&numbers);
        for number in first..first + 100_000 {
            table.insert(hash(number), number);
            numbers = first.max(number - 10_000)..number + 1;
            table.sweep(&numbers);
            assert_eq!(table.pages(hash(numbers.start), &numbers), [numbers.start]);
            assert_eq!(table.pages(hash(numbers.start - 1), &numbers), [0; 0]);
        }
        assert!(table.parts.iter().map(HashTable::len).sum::<usize>() < 13_000);
    }
}
