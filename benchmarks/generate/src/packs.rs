//! Packs of 32 bytes with real shares. A server needs as much memory for one as for a volume.
//!
//! The pack that was written in turn `t` holds `t`, and `t` times [`SCRAMBLE`], as 16 hexadecimal digits
//! each. So that the index stays small, only about [`KEYS`] of the packs have a key: `packs/t`.

use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Bytes;
use shardwright_api::{Attributes, Etag, Info, Key, Position};
use shardwright_core::model::ids::{BatchId, Owner, PackId, Serial, SessionId, SetId};
use shardwright_core::model::index::{Change, Row};
use shardwright_core::model::numbering::{Numbering, Span};
use shardwright_core::model::rows::{self, Pack, Unlisted, Value};
use shardwright_core::model::seal::{Label, Sealed, checksum};
use shardwright_erasure::{Code, Level};
use shardwright_store::{Delivery, ImportedLevel, RowRange, ShareStore};

use crate::segments::FIRST_MS;

pub const BUCKET: &str = "packs";
pub const PACK_BYTES: u32 = 32;
const SCRAMBLE: u64 = 0x9e37_79b9_7f4a_7c15;
const KEYS: u64 = 10_000;
/// This many sessions write in turn, so the order of the ids is not that of the serials.
const WRITERS: u64 = 25;
/// Each is replaced by a new one after this many packs: two weeks of volumes at the target rate.
const SESSION_PACKS: u64 = 30_000;
/// Above the sessions that the cluster has had, and below the Raft index at which it goes on.
const FIRST_SESSION: u64 = 5_000_000;
const APPEND_PACKS: u64 = 4096;

pub struct Packs {
    pub count: u64,
    pub set: SetId,
    /// What every server holds of each. Above 0, all the floors fall when the servers start.
    pub level: Level,
    pub code: Code,
}

impl Packs {
    /// The pack table, in the order of its keys.
    pub fn table(&self) -> ImportedLevel<'_> {
        let range = |turns: Range<u64>| -> RowRange<'_> {
            let of_writer =
                move |writer| (turns.start + writer..turns.end).step_by(WRITERS as usize);
            Box::new((0..WRITERS).flat_map(of_writer).map(|turn| self.row(turn)))
        };
        let (key, row) = self.row(self.count);
        ImportedLevel {
            raw_bytes: self.count * (key.len() + row.len()) as u64,
            ranges: self.runs(WRITERS * SESSION_PACKS).map(range).collect(),
        }
    }

    /// The rows of the keys, which all take the same position.
    pub fn keys(&self, position: Position) -> impl Iterator<Item = Change> {
        (0..self.count).step_by(self.count.div_ceil(KEYS).max(1) as usize).map(move |turn| {
            let etag = Etag::of(u128::from(turn).to_be_bytes());
            let attributes = Attributes { etag, headers: Vec::new(), ..Attributes::default() };
            let value = Value {
                info: Info {
                    position,
                    size: PACK_BYTES.into(),
                    modified: FIRST_MS.into(),
                    shares_second: false,
                    attributes,
                    version: None,
                },
                extents: vec![self.pack(turn).extent(self.set, id(turn))],
                layout: None,
                contest: None,
                appender: None,
                gateway: Numbering::uniform(self.code.shape()).span(self.set).first,
            };
            let key = Key { bucket: BUCKET.into(), key: turn.to_string() };
            (rows::object(&key), Some(rows::encode(&value)))
        })
    }

    /// Gives one server its shares.
    pub fn store(&self, shares: &ShareStore, owner: Owner) -> Result<()> {
        let delivery =
            |turn| Delivery { pack: id(turn), first_layer: 0, layers: self.share(turn, owner) };
        for turns in self.runs(APPEND_PACKS) {
            shares.append(&Vec::from_iter(turns.map(delivery)))?;
        }
        Ok(())
    }

    /// Counts the packs whose fragment a server holds, and fails if any byte of one is wrong.
    pub fn check(&self, shares: &ShareStore, owner: Owner) -> Result<u64> {
        let mut held = 0;
        for turn in (0..self.count).filter(|&turn| shares.level(id(turn)).is_some()) {
            let found = shares.read(id(turn), 0, 0..usize::MAX);
            let is_right = found.as_ref() == self.share(turn, owner).first();
            ensure!(is_right, "{owner} has a wrong share of pack {}", id(turn));
            held += 1;
        }
        Ok(held)
    }

    fn runs(&self, len: u64) -> impl Iterator<Item = Range<u64>> {
        (0..self.count).step_by(len as usize).map(move |first| first..self.count.min(first + len))
    }

    fn share(&self, turn: u64, owner: Owner) -> Vec<Sealed> {
        let shape = self.code.shape();
        let row = id(turn).row(shape, Span::first(shape).place(owner.server));
        let share = self.code.encode_row(&content(turn), row, self.level);
        let seal = |(bytes, layer)| Sealed::new(Label { pack: id(turn), owner, layer }, bytes);
        share.into_iter().zip(0..).map(seal).collect()
    }

    fn pack(&self, turn: u64) -> Pack {
        Pack {
            serial: Serial(turn + 1),
            len: PACK_BYTES,
            checksum: checksum(&content(turn)),
            level: self.level,
            live_bytes: PACK_BYTES,
            value_bytes: PACK_BYTES,
            born_s: (FIRST_MS / 1000) as u32,
            is_volume: true,
        }
    }

    fn row(&self, turn: u64) -> Row {
        let row = rows::encode(&(self.pack(turn), Unlisted::default()));
        (rows::pack(self.set, id(turn)).into(), row.into())
    }
}

fn id(turn: u64) -> PackId {
    let (generation, rest) = (turn / (WRITERS * SESSION_PACKS), turn % (WRITERS * SESSION_PACKS));
    let session = SessionId(FIRST_SESSION + generation * WRITERS + rest % WRITERS);
    PackId { batch: BatchId { session, sequence: rest / WRITERS }, number: 0 }
}

fn content(turn: u64) -> Bytes {
    format!("{turn:016x}{:016x}", turn.wrapping_mul(SCRAMBLE)).into()
}
