//! New shares under heavy load. They are written past the page cache, so the holder itself keeps the
//! fragments that readers are about to ask for.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use shardwright_core::model::ids::PackId;
use shardwright_core::model::seal::{Sealed, whole_blocks};
use shardwright_core::policy::room::Room;
use shardwright_env::Moment;
use shardwright_store::Delivery;

use super::Holder;
use super::queue::bytes_of;

const KEPT_FOR: Duration = Duration::from_millis(2500);
const KEPT_BYTES: usize = 64 << 20;
const FRAGMENT_OVERHEAD_BYTES: usize = 256;
/// Each fragment that is asked for pays for keeping this many of its kind. So none are kept while
/// gateways serve the readers, and no parity while all servers answer.
const CREDIT_PER_READ: u32 = 8;
const MAX_CREDIT: u32 = 4096;

#[derive(Default)]
pub(super) struct Young {
    /// The bytes that have arrived in excess of the rate, up to two seconds' worth of that.
    excess_bytes: u64,
    counted_at: Moment,
    is_streaming: bool,
    fragments: BTreeMap<PackId, Sealed>,
    arrivals: VecDeque<(Moment, PackId)>,
    bytes: usize,
    /// How many more fragments to keep: plain ones, and parity.
    credits: [u32; 2],
}

impl Young {
    /// Counts arriving bytes. A stream begins with a second's worth of excess, and ends with none.
    fn count(&mut self, now: Moment, bytes: u64, bytes_per_s: u64) -> bool {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.counted_at, now));
        let allowed_bytes = (bytes_per_s as f64 * elapsed.as_secs_f64()) as u64;
        let left_bytes = self.excess_bytes.min(2 * bytes_per_s).saturating_sub(allowed_bytes);
        self.excess_bytes = left_bytes + bytes;
        self.is_streaming = left_bytes > if self.is_streaming { 0 } else { bytes_per_s };
        self.is_streaming
    }

    /// Keeps a copy, since the original may be part of a much larger buffer.
    fn keep(&mut self, now: Moment, pack: PackId, is_parity: bool, fragment: &Sealed) {
        let credit = &mut self.credits[usize::from(is_parity)];
        if *credit > 0 && !self.fragments.contains_key(&pack) {
            *credit -= 1;
            let mut bytes = Bytes::from([&fragment.bytes[..], &fragment.sums].concat());
            let sums = bytes.split_off(fragment.bytes.len());
            self.bytes += bytes.len() + FRAGMENT_OVERHEAD_BYTES;
            self.fragments.insert(pack, Sealed { bytes, sums });
            self.arrivals.push_back((now, pack));
            self.expire(now);
        }
    }

    fn expire(&mut self, now: Moment) {
        while let Some((_, pack)) = self
            .arrivals
            .pop_front_if(|&mut (at, _)| at + KEPT_FOR <= now || self.bytes > KEPT_BYTES)
        {
            self.forget(pack);
        }
    }

    pub(super) fn forget(&mut self, pack: PackId) {
        if let Some(fragment) = self.fragments.remove(&pack) {
            self.bytes -= fragment.bytes.len() + FRAGMENT_OVERHEAD_BYTES;
        }
    }

    fn read(&mut self, pack: PackId, is_parity: bool, range: Range<usize>) -> Option<Sealed> {
        let credit = &mut self.credits[usize::from(is_parity)];
        *credit = (*credit + CREDIT_PER_READ).min(MAX_CREDIT);
        let Sealed { bytes, sums } = self.fragments.get(&pack)?;
        let blocks = whole_blocks(range, bytes.len());
        let sums = sums.slice(Sealed::sums_len(blocks.start)..Sealed::sums_len(blocks.end));
        Some(Sealed { bytes: bytes.slice(blocks), sums })
    }
}

impl Holder {
    /// Tells the store how to append these shares. Call it now and then even if there are none.
    pub(super) fn gauge(&self, deliveries: &[Delivery]) {
        let (now, mut young) = (self.env().now(), self.young.lock());
        let bytes = deliveries.iter().map(bytes_of).sum();
        let is_fast = young.count(now, bytes, self.context.settings.direct_bytes_per_s);
        young.expire(now);
        drop(young);
        // A store that is short of room cuts off the zeros of a direct write at once.
        let has_room = || self.room_of(&self.shares.on_flash()) == Room::Plenty;
        self.shares.flash.set_streaming(is_fast && has_room());
    }

    /// Keeps the fragments of shares that have just been stored, unless the page cache has them.
    pub(super) fn keep_young(&self, deliveries: &[Delivery]) {
        if self.shares.flash.writes_directly() {
            let now = self.env().now();
            for Delivery { pack, first_layer, layers } in deliveries {
                if let (0, Some(fragment)) = (first_layer, layers.first()) {
                    self.young.lock().keep(now, *pack, self.is_parity(*pack), fragment);
                }
            }
        }
    }

    /// The blocks of a kept fragment that contain `range`. Their reader verifies them.
    pub(super) fn read_young(&self, pack: PackId, range: Range<usize>) -> Option<Sealed> {
        self.young.lock().read(pack, self.is_parity(pack), range)
    }

    fn is_parity(&self, pack: PackId) -> bool {
        let (shape, place) = (self.context.identity.shape, self.context.identity.place());
        pack.row(shape, place).0 >= shape.threshold()
    }
}

#[cfg(test)]
mod tests {
    use shardwright_core::model::ids::{Owner, ServerId};
    use shardwright_core::model::seal::Label;

    use super::*;

    #[test]
    fn a_stream_outlasts_a_lull_but_one_large_share_begins_none() {
        let mut young = Young::default();
        let mut count = |ms, bytes| young.count(Duration::from_millis(ms), bytes, 1000);
        assert!(!count(0, 50_000) && !count(5000, 900) && !count(5100, 900));
        assert!(count(5200, 900) && count(6700, 0));
        assert!(!count(7300, 10));
        assert!((0..9).all(|_| !young.count(Duration::from_secs(9), 1 << 30, 0)));
    }

    #[test]
    fn only_the_kind_of_fragment_that_is_read_is_kept_and_within_bounds() {
        let (mut young, now) = (Young::default(), Moment::default());
        let pack = |number| PackId { number, ..PackId::FIRST };
        let label =
            Label { pack: pack(1), owner: Owner { cluster: 1, server: ServerId(0) }, layer: 0 };
        let fragment = Sealed::new(label, (0..1_000_000u32).map(|at| (at % 251) as u8).collect());
        young.keep(now, pack(0), false, &fragment);
        assert_eq!(young.read(pack(0), false, 0..1), None);
        young.keep(now, pack(1), false, &fragment);
        young.keep(now, pack(2), true, &fragment);
        assert_eq!(young.read(pack(2), true, 0..1), None);
        let blocks = young.read(pack(1), false, 5000..usize::MAX).unwrap();
        assert!(blocks.open(label, 4096) == Ok(&fragment.bytes.slice(4096..)));

        for number in 3..100 {
            young.keep(now, pack(number), false, &fragment);
            assert!(young.read(pack(number), false, 0..1).is_some() && young.bytes <= KEPT_BYTES);
        }
        young.expire(now + KEPT_FOR);
        assert_eq!((young.bytes, young.fragments.len()), (0, 0));
    }
}
