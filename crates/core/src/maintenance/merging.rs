//! Choosing which old packs to merge, and which values share a volume.
//!
//! A server waits until several volumes' worth of its packs are due, so that it can sort their
//! values by lifetime and bucket. If that takes too long, it merges what it has. A result of less
//! than two fifths of a volume is a *leftover*. It is merged again later, but only into a pack of
//! at least twice its size. So a value is rewritten a logarithmic number of times at worst, and a
//! server is left with a logarithmic number of leftovers.

use std::collections::BTreeMap;

use shardwright_api::Name;

use crate::model::catalog::Catalog;
use crate::model::contents::{LiveExtent, MAX_ENTRIES};
use crate::model::ids::PackId;
use crate::model::rows::Pack;

/// The most packs that one round takes on.
pub const ROUND_PACKS: usize = 4096;
/// The most volumes that one round fills.
const ROUND_VOLUMES: u64 = 4;
/// Values do not fill a volume to the last byte, so a round plans for 1/32 less than its size.
const SPARE_DIVISOR: u64 = 32;

/// What to do about the packs that are due.
#[derive(Debug, PartialEq, Eq)]
pub enum Round {
    /// Nothing would be gained by merging any of them.
    Nothing,
    /// These are worth merging, but are less than a full round. The caller may wait for more.
    Short(Vec<(PackId, Pack)>),
    /// These make a full round, and should be merged now.
    Full(Vec<(PackId, Pack)>),
}

/// Chooses the packs to merge, from up to [`ROUND_PACKS`] that are `due`, oldest first. It plans as
/// many volumes as fit in `affordable_bytes`, from one to four.
pub fn round(mut due: Vec<(PackId, Pack)>, volume_bytes: u64, affordable_bytes: u64) -> Round {
    let most_volumes = (affordable_bytes / volume_bytes).clamp(1, ROUND_VOLUMES);
    let live_bytes = |(_, pack): &(PackId, Pack)| u64::from(pack.live_bytes);
    let planned_bytes = volume_bytes - volume_bytes / SPARE_DIVISOR;
    let volumes = due.iter().map(live_bytes).sum::<u64>() / planned_bytes;
    let is_full = volumes >= most_volumes || due.len() >= ROUND_PACKS;
    if volumes > 0 {
        let budget_bytes = volumes.min(most_volumes) * planned_bytes;
        due.truncate(fitting(due.iter().map(live_bytes), budget_bytes));
    } else {
        let most_bytes = largest_to_join(due.iter().map(live_bytes).collect(), volume_bytes);
        due.retain(|pack| live_bytes(pack) <= most_bytes);
    }
    match (due.is_empty(), is_full) {
        (true, _) => Round::Nothing,
        (false, false) => Round::Short(due),
        (false, true) => Round::Full(due),
    }
}

/// Whether this many values, with these bytes, fill enough of a volume never to be merged again.
pub fn is_volume(values: usize, bytes: u64, volume_bytes: u64) -> bool {
    values >= MAX_ENTRIES / 2 || bytes >= least_volume_bytes(volume_bytes)
}

/// The size from which a pack counts as a volume. It is a little under half the full size, so that
/// the half-size volumes that are written while one zone of three is down are not merged again.
pub fn least_volume_bytes(volume_bytes: u64) -> u64 {
    volume_bytes * 2 / 5
}

fn fill_volume(values: &[LiveExtent], volume_bytes: u64) -> bool {
    let lens = values.iter().take(MAX_ENTRIES).map(|value| u64::from(value.extent.len));
    is_volume(values.len(), lens.sum(), volume_bytes)
}

/// Groups values into new packs. It leaves out the values that expire by `soon_ms`, and those whose
/// packs would not double in size.
pub fn merge(
    mut values: Vec<LiveExtent>,
    catalog: &Catalog,
    soon_ms: u64,
    volume_bytes: u64,
) -> Vec<Vec<LiveExtent>> {
    values.retain(|value| expiry_ms(value, catalog).is_none_or(|end_ms| end_ms > soon_ms));
    let mut packs = arrange(values, catalog, volume_bytes);
    for leftover in packs.iter_mut().filter(|values| !fill_volume(values, volume_bytes)) {
        let mut sources = BTreeMap::<PackId, u64>::new();
        for LiveExtent { extent, .. } in &*leftover {
            *sources.entry(extent.pack).or_default() += u64::from(extent.len);
        }
        let most_bytes = largest_to_join(sources.values().copied().collect(), volume_bytes);
        leftover.retain(|value| sources[&value.extent.pack] <= most_bytes);
    }
    packs.retain(|values| !values.is_empty());
    packs
}

/// Divides values among packs of up to `volume_bytes`. Values share a pack only if their lifetimes
/// are within the same power of two, so that a volume expires as a whole. Buckets share one only if
/// they are too small to fill their own.
pub fn arrange(
    values: Vec<LiveExtent>,
    catalog: &Catalog,
    volume_bytes: u64,
) -> Vec<Vec<LiveExtent>> {
    let mut lifetimes = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
    for value in values {
        let lifetime_ms =
            expiry_ms(&value, catalog).map(|end| end.saturating_sub(value.modified_ms));
        let buckets = lifetimes.entry(lifetime_ms.map(u64::checked_ilog2)).or_default();
        buckets.entry(Group::of(&value.name)).or_default().push(value);
    }
    let mut packs = Vec::new();
    for buckets in lifetimes.into_values() {
        let (large, small): (Vec<_>, Vec<_>) =
            buckets.into_values().partition(|values| fill_volume(values, volume_bytes));
        let mixed = small.into_iter().flatten().collect();
        packs.extend(large.into_iter().chain([mixed]).flat_map(|group| cut(group, volume_bytes)));
    }
    packs
}

/// Splits values, in their order, into packs of up to `volume_bytes`. If the last pack would be a
/// leftover, it takes enough values from the one before it to count as a volume.
pub fn cut(mut values: Vec<LiveExtent>, volume_bytes: u64) -> Vec<Vec<LiveExtent>> {
    let mut packs = Vec::new();
    while !values.is_empty() {
        let lens = values.iter().take(MAX_ENTRIES).map(|value| value.extent.len.into());
        let most = fitting(lens, volume_bytes);
        let leaves_volume = |&count: &usize| fill_volume(&values[count..], volume_bytes);
        let even = if most < values.len() { (1..=most).rfind(leaves_volume) } else { None };
        let count = even.filter(|&count| fill_volume(&values[..count], volume_bytes));
        packs.push(values.drain(..count.unwrap_or(most)).collect());
    }
    packs
}

/// Values that are likely to be read and deleted together.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    Bucket(String),
    Log,
    /// A part's row does not say which bucket it is in.
    Upload(u64),
    /// Dead values, which go when a backup's snapshot ends.
    Kept,
}

impl Group {
    fn of(name: &Name) -> Group {
        match name {
            Name::Key(key) | Name::Versioned { key, .. } => Group::Bucket(key.bucket.clone()),
            Name::Position(_) => Group::Log,
            Name::Version { .. } => Group::Kept,
            Name::Part { upload, .. } => Group::Upload(*upload),
        }
    }
}

fn expiry_ms(value: &LiveExtent, catalog: &Catalog) -> Option<u64> {
    let Name::Key(key) = &value.name else { return None };
    // With versioning, expiry only makes a value noncurrent.
    let config = catalog.configs.get(&key.bucket).filter(|it| !it.versioning.is_enabled())?;
    Some(config.expiry(&key.key, value.modified_ms)?.0)
}

/// The size of the largest pack that is worth merging with all the smaller ones, or 0 if none is.
/// It is worth it if the result is at least twice its size, or counts as a volume.
fn largest_to_join(mut sizes: Vec<u64>, volume_bytes: u64) -> u64 {
    sizes.sort_unstable();
    let mut smaller_bytes = 0;
    let mut largest = 0;
    for size in sizes {
        let makes_volume =
            smaller_bytes > 0 && smaller_bytes + size >= least_volume_bytes(volume_bytes);
        if smaller_bytes >= size || makes_volume {
            largest = size;
        }
        smaller_bytes += size;
    }
    largest
}

/// How many of the first of these sizes add up to no more than `most_bytes`, but at least one.
pub fn fitting(sizes: impl Iterator<Item = u64>, most_bytes: u64) -> usize {
    let mut total = 0;
    let fits = |&(at, size): &(usize, u64)| {
        total += size;
        at == 0 || total <= most_bytes
    };
    sizes.enumerate().take_while(fits).count()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use shardwright_api::{BucketConfig, BucketSetting, Key, LifecycleRule, Lifetime};
    use shardwright_erasure::Shape;

    use super::*;
    use crate::model::ids::{Serial, SetId};
    use crate::model::meta::ClusterMeta;

    const VOLUME_BYTES: u64 = 640;

    fn id(number: u32) -> PackId {
        PackId { number, ..PackId::from_bytes([0; 20]) }
    }

    fn chosen(sizes: &[u32]) -> (Vec<u32>, bool) {
        let pack =
            |(&len, number)| (id(number), Pack::example(Serial(u64::from(number)), len, len));
        let sizes_of = |packs: Vec<(_, Pack)>| packs.iter().map(|(_, pack)| pack.len).collect();
        match round(sizes.iter().zip(0..).map(pack).collect(), VOLUME_BYTES, u64::MAX) {
            Round::Nothing => (Vec::new(), false),
            Round::Short(packs) => (sizes_of(packs), false),
            Round::Full(packs) => (sizes_of(packs), true),
        }
    }

    /// Values of ten bytes, each in a pack of its own, in these buckets by turns.
    fn values(buckets: &[&str], count: u32) -> Vec<LiveExtent> {
        let value = |(bucket, number): (&&str, u32)| LiveExtent {
            origin: Default::default(),
            is_whole: true,
            name: Name::Key(Key { bucket: bucket.to_string(), key: number.to_string() }),
            extent: Pack::example(Serial(0), 10, 10).extent(SetId::FIRST, id(number)),
            modified_ms: 0,
        };
        buckets.iter().cycle().zip(0..count).map(value).collect()
    }

    /// The values of the bucket `brief` expire after 100 s.
    fn merged(values: Vec<LiveExtent>, soon_ms: u64) -> Vec<String> {
        let mut catalog =
            Arc::unwrap_or_clone(ClusterMeta::genesis(Shape::new(1).unwrap()).catalog);
        let objects = Some(Lifetime::Seconds(100));
        let rule = LifecycleRule { objects, is_enabled: true, ..LifecycleRule::default() };
        let mut config = BucketConfig::default();
        config.set(BucketSetting::Lifecycle(vec![rule]));
        catalog.configs.insert("brief".into(), config.into());
        let describe = |values: Vec<LiveExtent>| {
            let mut groups: Vec<_> = values.iter().map(|value| Group::of(&value.name)).collect();
            groups.dedup();
            let name = |group| if let Group::Bucket(name) = group { name } else { unreachable!() };
            format!(
                "{} of {}",
                values.len(),
                Vec::from_iter(groups.into_iter().map(name)).join("+")
            )
        };
        merge(values, &catalog, soon_ms, VOLUME_BYTES).into_iter().map(describe).collect()
    }

    #[test]
    fn a_round_takes_whole_volumes_and_leaves_the_rest_for_the_next() {
        assert_eq!(chosen(&[100; 9]), (vec![100; 6], false));
        assert_eq!(chosen(&[100; 99]), (vec![100; 24], true));
    }

    #[test]
    fn a_leftover_is_rewritten_only_to_double_it_or_to_make_a_volume() {
        assert_eq!(chosen(&[100]).0, [0; 0]);
        assert_eq!(chosen(&[100, 40, 10]).0, [0; 0]);
        assert_eq!(chosen(&[100, 10, 10]).0, [10, 10]);
        assert_eq!(chosen(&[100, 60, 40]).0, [100, 60, 40]);
        assert_eq!(chosen(&[250, 10]).0, [250, 10]);
    }

    #[test]
    fn lifetimes_never_share_a_volume_and_buckets_only_if_they_are_small() {
        assert_eq!(merged(values(&["a", "b"], 100), 0), ["50 of a", "50 of b"]);
        assert_eq!(merged(values(&["a", "b", "brief"], 30), 0), ["20 of a+b", "10 of brief"]);
    }

    #[test]
    fn a_value_that_is_about_to_expire_is_left_where_it_is() {
        assert_eq!(merged(values(&["a", "brief"], 20), 100_000), ["10 of a"]);
    }

    #[test]
    fn the_last_volume_borrows_from_the_one_before_so_as_not_to_be_a_leftover() {
        assert_eq!(merged(values(&["a"], 130), 0), ["64 of a", "40 of a", "26 of a"]);
    }
}
