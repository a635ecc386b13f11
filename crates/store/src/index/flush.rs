//! Writing sealed memtables out as one run. Large ones are cut into ranges of keys, one for each lane.

use shardwright_core::lanes::Lanes;
use xxhash_rust::xxh3::xxh3_64;

use super::builder::RunBuilder;
use super::memtable::Shards;
use super::shared::Basis;
use super::table_dir::TableDir;
use crate::Result;

/// About this many keys are sampled for each range.
const SAMPLES: usize = 128;

/// The [start](start_of) of a key, the key, the age of its memtable, and its value.
type Unsorted<'a> = ([u64; 3], &'a [u8], usize, Option<&'a [u8]>);

pub fn write_sealed(basis: &Basis, table_dir: &TableDir, lanes: &Lanes) -> Result<RunBuilder> {
    let bytes: u64 = basis.sealed.iter().map(|sealed| sealed.bytes()).sum();
    let ranges = (2 * bytes / table_dir.sizes.table_bytes).clamp(1, lanes.count as u64) as usize;
    let sealed = Vec::from_iter(basis.sealed.iter().map(|sealed| sealed.read()));
    // The sample must not depend on the order of the shards, or a seed would not replay.
    let one_in = (sealed.iter().map(Shards::len).sum::<usize>() / ranges / SAMPLES + 1) as u64;
    let keys = sealed.iter().filter(|_| ranges > 1).flat_map(Shards::latest).map(|(key, _)| key);
    let mut samples = Vec::from_iter(keys.filter(|key| xxh3_64(key).is_multiple_of(one_in)));
    let ranges = ranges.min(samples.len()).max(1);
    samples.sort_unstable();
    let cut = |range| samples[range * samples.len() / ranges];
    let cuts = Vec::from_iter((1..ranges).map(cut).map(|key| (start_of(key), key)));
    let mut ranges = vec![Vec::new(); ranges];
    for (age, memtable) in sealed.iter().enumerate() {
        for (key, value) in memtable.latest() {
            let start = start_of(key);
            ranges[cuts.partition_point(|&cut| cut <= (start, key))].push((start, key, age, value));
        }
    }

    let write_range = |mut entries: Vec<Unsorted>| {
        entries.sort_unstable_by(|a, b| (a.0, a.1, a.2).cmp(&(b.0, b.1, b.2)));
        entries.dedup_by_key(|&mut (start, key, ..)| (start, key));
        let mut builder = RunBuilder::new(table_dir);
        for (_, key, _, value) in entries {
            builder.add_above(key, value, basis.tree.runs())?;
        }
        builder.end_table().map(|()| builder)
    };
    let mut run = RunBuilder::new(table_dir);
    for builder in lanes.map(ranges, write_range) {
        run.append(builder?)?;
    }
    sealed.iter().try_for_each(Shards::check_latest)?;
    Ok(run)
}

/// A key's first bytes as numbers, by which most keys are sorted without being fetched from memory.
fn start_of(key: &[u8]) -> [u64; 3] {
    let mut start = [[0; 8]; 3];
    start.as_flattened_mut().iter_mut().zip(key).for_each(|(to, from)| *to = *from);
    start.map(u64::from_be_bytes)
}
