//! A share that passes its checksums but is wrong reaches no client and no copy, and is replaced.

use std::os::unix::fs::FileExt;

use bytes::Bytes;
use shardwright_client::{Span, Status};
use shardwright_core::model::contents;
use shardwright_core::model::seal::{BLOCK_BYTES, Sealed, checksum};

use crate::harness::{BUCKET, Cluster, KIB, Request, UNCACHED, Value, files};

const VALUE_BYTES: usize = 256 * KIB;

/// Writes a value into the first set of three, and changes the first block of its first fragment,
/// with that block's checksum. Returns the value, and the holder of that fragment.
async fn write_miscoded(cluster: &mut Cluster, key: &str) -> (Bytes, usize) {
    write_changed(cluster, key, |block| block.fill(0)).await
}

/// The same, with any change.
async fn write_changed(cluster: &mut Cluster, key: &str, change: fn(&mut [u8])) -> (Bytes, usize) {
    let value = Value::fresh(VALUE_BYTES).bytes();
    cluster.client_of(&[0]).put(BUCKET, key, value.clone()).await.unwrap();
    cluster.settled().await;
    let (right, mut wrong) = (&value[..BLOCK_BYTES], value[..BLOCK_BYTES].to_vec());
    change(&mut wrong);
    let (mut holder, pack_len) = (None, VALUE_BYTES + contents::tail_len(VALUE_BYTES));
    for id in cluster.all() {
        for (path, bytes) in files::contents(&cluster.data_dir(id).join("shares")) {
            let Some(start) = bytes.windows(BLOCK_BYTES).position(|it| it == right) else {
                continue;
            };
            // The checksum is salted by an exclusive or.
            let sum_at = start - Sealed::sums_len(pack_len / 2);
            let sum = u32::from_le_bytes(*bytes[sum_at..].first_chunk().unwrap());
            let sum = sum ^ checksum(right) ^ checksum(&wrong);
            files::edit(&path).write_all_at(&sum.to_le_bytes(), sum_at as u64).unwrap();
            files::edit(&path).write_all_at(&wrong, start as u64).unwrap();
            holder = Some(id);
        }
    }
    (value, holder.expect("a plain fragment begins with the value"))
}

/// Waits for the holder to replace its share, and then makes the set depend on it.
async fn is_replaced(cluster: &mut Cluster, holder: usize, key: &str, value: &Bytes) {
    let has_replaced = |status: &Status| status.nodes[holder].damaged_shares > 0;
    cluster.until(holder, "a correction", has_replaced).await;
    cluster.recovered().await;
    cluster.kill(&[(holder + 1) % 3]);
    assert!(cluster.client().get(BUCKET, key).await.unwrap().unwrap().bytes == value);
}

#[tokio::test]
async fn a_range_of_a_miscoded_share_is_read_right_through_any_set() {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.tune(&cluster.all(), &UNCACHED);
    cluster.open().await;
    for through in [1, 4] {
        let key = through.to_string();
        let (value, _) = write_miscoded(&mut cluster, &key).await;
        let (client, span) =
            (cluster.client_of(&[through]), Span::From { first: 9, last: Some(99) });
        let range = client.get_range(BUCKET, &key, span).await.unwrap().unwrap();
        assert!(range.bytes == value[9..=99], "server {through} gave wrong bytes");
    }
}

#[tokio::test]
async fn a_part_that_is_copied_from_a_miscoded_share_is_right_and_the_share_is_replaced() {
    let mut cluster = Cluster::uncached(3).await;
    let (value, holder) = write_miscoded(&mut cluster, "source").await;
    let (key, url) =
        (cluster.credentials(), format!("http://{}/{BUCKET}/copy", cluster.endpoint(1)));
    let (_, begun) = Request::new("POST", &format!("{url}?uploads")).signed(&key).send().await;
    let id = begun.split(['<', '>']).skip_while(|text| *text != "UploadId").nth(1).unwrap();
    cluster.client().put(BUCKET, "right", value.slice(..1000)).await.unwrap();
    let right = cluster.client().head(BUCKET, "right").await.unwrap().unwrap();
    let copy = Request::new("PUT", &format!("{url}?partNumber=1&uploadId={id}"))
        .header(&format!("x-amz-copy-source: /{BUCKET}/source"))
        .header("x-amz-copy-source-range: bytes=0-999");
    let (status, body) = copy.signed(&key).send().await;
    assert!(status == 200 && body.contains(&right.etag), "{status} {body}");
    is_replaced(&mut cluster, holder, "source", &value).await;
}

async fn with_a_wrong_share_of_the_same_crc() -> (Cluster, Bytes) {
    const POLYNOMIAL: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];
    let mut cluster = Cluster::uncached(3).await;
    let change = |block: &mut [u8]| block.iter_mut().zip(POLYNOMIAL).for_each(|(it, by)| *it ^= by);
    let (value, _) = write_changed(&mut cluster, "key", change).await;
    let all = cluster.all();
    cluster.kill(&all);
    cluster.start(&all);
    cluster.recovered().await;
    (cluster, value)
}

#[tokio::test]
async fn a_share_that_is_changed_without_changing_its_crc_is_read_around() {
    let (cluster, value) = with_a_wrong_share_of_the_same_crc().await;
    for id in cluster.all() {
        let read = cluster.client_of(&[id]).get(BUCKET, "key").await.unwrap().unwrap();
        assert!(read.bytes == value, "server {id} gave wrong bytes");
    }
}

#[tokio::test]
async fn a_range_of_a_share_that_is_changed_without_changing_its_crc_is_read_around() {
    let (cluster, value) = with_a_wrong_share_of_the_same_crc().await;
    let read = cluster
        .client()
        .get_range(BUCKET, "key", Span::From { first: 0, last: Some(99) })
        .await
        .unwrap()
        .unwrap();
    assert!(read.bytes == value[..=99], "the range has wrong bytes");
}
