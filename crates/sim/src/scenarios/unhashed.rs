//! Scenarios of values that have no hashes, as those from before format 11.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use md5::{Digest, Md5};
use shardwright_api::{
    Attributes, Command, Condition, Etag, Key, Layout, Name, Position, Service, Span, Step,
};
use shardwright_core::flaws::{self, Flaw};
use shardwright_core::model::rows::Extent;
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, play_all, run_on_sizes};
use super::{until, wipe};
use crate::check::{self, open_shares};
use crate::client::PERMANENT_BUCKET;
use crate::cluster::{Cluster, End};
use crate::faults::forge;
use crate::history::Value;
use crate::trace::counted;

/// It has two parts, of four extents each.
const FILM: Value = Value { seed: 1, size: 6000 };
const CHECK: &str = "server: a value that has no hash is checked against its ETag";

fn settings() -> Settings {
    let uncached = Settings { cache_bytes: 0, recent_bytes: 0, ..Settings::default() };
    Settings { pack_bytes: 1000, scrub_bytes_per_s: 0, ..uncached }
}

fn key() -> Key {
    Key { bucket: PERMANENT_BUCKET.into(), key: "film".into() }
}

/// Writes the film through server 0. If it `is_altered`, its second part has another ETag.
async fn write(cluster: &Arc<Cluster>, is_altered: bool) {
    end_disk_stalls(cluster);
    check::recovers(cluster).await;
    let node = cluster.process(0).expect("it runs").1;
    let command = |step| Command::Multipart { key: key(), step: Box::new(step) };
    let Position(upload) =
        node.execute(command(Step::Begin { headers: Vec::new() })).await.unwrap();
    flaws::omit_hashes(true);
    for (number, bytes) in (1..).zip(FILM.bytes().chunks(3000)) {
        let mut part = node.upload(Default::default(), Some(3000)).await.unwrap();
        part.push(bytes.to_vec().into()).await.unwrap();
        let md5 = Md5::digest(&bytes[usize::from(is_altered && number == 2)..]);
        let attributes = Attributes { etag: Etag::of(md5.into()), ..Attributes::default() };
        part.finish(command(Step::Part { upload, number, attributes })).await.unwrap();
    }
    flaws::omit_hashes(false);
    let (layout, attributes) = (Layout::new(upload, [(1, 3000), (2, 3000)]), FILM.attributes());
    let complete = Step::Complete { layout, replaced: 0, attributes, condition: Condition::Always };
    node.execute(command(complete)).await.unwrap();
    cluster.sleep(Duration::from_secs(5)).await;
    let count = if cluster.settings.pack_bytes == 1000 { 8 } else { 2 };
    assert!(extents(cluster).len() == count && extents(cluster).iter().all(|it| it.hash.is_none()));
}

fn extents(cluster: &Cluster) -> Vec<Extent> {
    cluster.oracle.lock().extents_of_parts()
}

/// Whether a range can be read. It must then be right.
async fn is_read(cluster: &Cluster, through: usize, range: Range<u64>) -> bool {
    let node = cluster.process(through).expect("it runs").1;
    let span = Span::From { first: range.start, last: Some(range.end - 1) };
    let Ok(download) = node.get(Default::default(), &Name::Key(key()), Some(span)).await else {
        return false;
    };
    let Ok(pieces) = download.body.try_collect::<Vec<_>>().await else { return false };
    let right = FILM.bytes().slice(range.start as usize..range.end as usize);
    assert!(pieces.concat() == right, "altered: the range {range:?} has other bytes");
    true
}

#[test]
fn an_old_part_is_checked_whole_for_any_range_and_keeps_the_hashes_that_it_gets() {
    run_on_sizes(&[(3, 4), (5, 2), (25, 1)], settings(), |cluster| async move {
        write(&cluster, false).await;
        for number in [0, 2, 5] {
            forge(&cluster, &extents(&cluster)[number], 3);
        }
        assert!(is_read(&cluster, 1, 0..10).await && is_read(&cluster, 2, 3750..3760).await);
        until(&cluster, || extents(&cluster).iter().all(|it| it.hash.is_some())).await;

        cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
        cluster.ids().for_each(|id| cluster.start(id));
        check::serves(&cluster, &[0]).await;
        let checks = counted(CHECK);
        assert!(is_read(&cluster, 0, 0..FILM.size).await);
        assert_eq!(counted(CHECK), checks);
    });
}

#[test]
fn trusting_the_checksums_of_an_old_value_is_caught() {
    let scenario = an_old_part_is_checked_whole_for_any_range_and_keeps_the_hashes_that_it_gets;
    super::fails_with(Flaw::TrustOldChecksums, "altered", scenario);
}

#[test]
fn an_old_part_with_a_changed_share_is_read_right_through_another_set() {
    play_all(2, &[(3, 4)], settings(), |cluster| async move {
        write(&cluster, false).await;
        let extent = extents(&cluster)[1];
        forge(&cluster, &extent, 3);
        assert!(is_read(&cluster, if extent.set.0 == 0 { 4 } else { 1 }, 750..760).await);
    });
}

#[test]
fn old_parts_are_merged_only_from_the_shares_that_give_their_etags() {
    let settings = Settings { merge_after_ms: 20_000, ..settings() };
    run_on_sizes(&[(3, 4)], settings, |cluster| async move {
        write(&cluster, false).await;
        let before = extents(&cluster);
        before.iter().for_each(|extent| _ = forge(&cluster, extent, 3));
        cluster.sleep(Duration::from_secs(90)).await;
        assert!(extents(&cluster).iter().zip(&before).any(|(now, old)| now.pack != old.pack));
        assert!(is_read(&cluster, 0, 0..FILM.size).await);
    });
}

#[test]
fn an_old_part_that_does_not_have_its_etag_is_refused_and_listed() {
    run_on_sizes(&[(3, 2), (25, 1)], settings(), |cluster| async move {
        write(&cluster, true).await;
        assert!(is_read(&cluster, 1, 0..3000).await && !is_read(&cluster, 1, 3000..3010).await);
        cluster.sleep(Duration::from_secs(20)).await;
        let lost = cluster.process(2).expect("it runs").1.lost(None).await.unwrap().values;
        assert_eq!(lost.len(), 1, "{lost:?}");
    });
}

/// A volume has thousands of values. Looking each up and fetching it again would take a repair as many round trips.
#[test]
fn a_repair_fetches_no_old_value_again_that_its_pack_holds_whole() {
    run_on_sizes(&[(3, 2)], settings(), |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let node = cluster.process(0).expect("it runs").1;
        let command = |step| Command::Multipart { key: key(), step: Box::new(step) };
        let Position(upload) =
            node.execute(command(Step::Begin { headers: Vec::new() })).await.unwrap();
        flaws::omit_hashes(true);
        for (number, bytes) in (1..).zip(FILM.bytes().chunks(200)) {
            let mut part = node.upload(Default::default(), Some(200)).await.unwrap();
            part.push(bytes.to_vec().into()).await.unwrap();
            let etag = Etag::of(Md5::digest(bytes).into());
            let attributes = Attributes { etag, ..Attributes::default() };
            part.finish(command(Step::Part { upload, number, attributes })).await.unwrap();
        }
        flaws::omit_hashes(false);
        cluster.sleep(Duration::from_secs(5)).await;
        let (checks, old) = (counted(CHECK), extents(&cluster));
        assert!(old.len() == 30 && old.iter().all(|it| it.hash.is_none()));
        wipe(&cluster, 2);
        let is_held = |it: &Extent| open_shares(cluster.disk(2).copy(), 2).level(it.pack).is_some();
        until(&cluster, || old.iter().all(is_held)).await;
        assert_eq!(counted(CHECK), checks);
    });
}

#[test]
fn a_repair_does_not_spread_a_change_of_an_old_value() {
    for pack_bytes in [1000, 20_000] {
        run_on_sizes(&[(5, 3)], Settings { pack_bytes, ..settings() }, |cluster| async move {
            write(&cluster, false).await;
            let (extent, shape) = (extents(&cluster)[0], cluster.shape);
            let lost = usize::from(extent.pack.place(shape, shape.rows().last().unwrap()).0);
            let shares = || open_shares(cluster.disk(lost).copy(), lost);
            let share = || shares().read(extent.pack, 0, 0..usize::MAX);
            let right = share();
            forge(&cluster, &extent, 0);
            wipe(&cluster, lost);
            until(&cluster, || share().is_some()).await;
            assert!(share() == right, "altered: the repaired share is wrong");
        });
    }
}
