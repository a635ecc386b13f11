//! One bit flips in one server's memory. No value is lost or altered.

use anyhow::ensure;
use bytes::Bytes;
use shardwright_client::Status;
use shardwright_core::model::contents;

use crate::harness::memory::FaultyMemory;
use crate::harness::monitoring::total;
use crate::harness::{BUCKET, Cluster, KIB, Request, UNCACHED, eventually, expect_failure};

/// It is odd, so the coder copies the last fragment in order to pad it.
const VALUE_BYTES: usize = 300 * KIB + 1;

async fn faulty_cluster(tuning: &[(&str, usize)]) -> (Cluster, FaultyMemory) {
    let mut cluster = Cluster::formatted(3).await;
    cluster.tune(&cluster.all(), tuning);
    let memory = FaultyMemory::open(&mut cluster).await;
    cluster.recovered().await;
    (cluster, memory)
}

async fn read(cluster: &Cluster, through: usize, key: &str) -> Option<Bytes> {
    let object = cluster.client_of(&[through]).get(BUCKET, key).await;
    object.unwrap_or_else(|error| panic!("{key} is lost: {error}")).map(|it| it.bytes)
}

async fn memory_errors(cluster: &Cluster, ids: &[usize]) -> u64 {
    total(cluster, ids, "memory_errors_total").await
}

/// The first copy is the upload's buffer, the second is the coder's, and the rest are on the way to
/// the disks.
#[tokio::test]
async fn a_put_is_refused_or_stored_intact_whichever_copy_of_it_has_a_flipped_bit() {
    let (cluster, memory) = faulty_cluster(&UNCACHED).await;
    for len in [VALUE_BYTES, 9 * VALUE_BYTES + 2] {
        for nth in 1.. {
            let (key, value) = (format!("{len}-{nth}"), FaultyMemory::marked_value(len));
            memory.flip_in_copy(nth, 0);
            let answer = cluster.at(0).put(BUCKET, &key, value.clone()).await;
            let has_flipped = memory.heal();
            match read(&cluster, 1, &key).await {
                Some(stored) => assert!(stored == value, "{key} is altered"),
                None => assert!(answer.is_err(), "{key} is missing"),
            }
            if !has_flipped && answer.is_ok() {
                assert!(nth > 2, "the value was copied only {} times", nth - 1);
                break;
            }
        }
    }
    assert!(memory_errors(&cluster, &[0]).await >= 2);
    assert!(cluster.log(0).contains("bytes have changed in this server's memory"));
}

#[tokio::test]
async fn a_bit_that_flips_while_a_put_is_coded_is_not_stored() {
    let (cluster, memory) = faulty_cluster(&UNCACHED).await;
    let value = FaultyMemory::marked_value(VALUE_BYTES);
    memory.flip_in_copy(2, 0);
    cluster.client_of(&[0]).put(BUCKET, "key", value.clone()).await.unwrap();
    assert!(memory.heal());
    assert!(read(&cluster, 1, "key").await == Some(value));
    assert_eq!(memory_errors(&cluster, &[0]).await, 1);
}

#[tokio::test]
async fn a_bit_that_flips_during_a_merge_costs_no_value_and_the_merge_is_repeated() {
    let (mut cluster, memory) = faulty_cluster(&UNCACHED).await;
    let values = Vec::from_iter((0..12).map(|_| FaultyMemory::marked_value(VALUE_BYTES)));
    for (key, value) in values.iter().enumerate() {
        cluster.client().put(BUCKET, &key.to_string(), value.clone()).await.unwrap();
    }
    cluster.settled().await;
    cluster.kill(&cluster.all());
    cluster.tune(&cluster.all(), &[("merge_after_ms", 0)]);
    // Only the joining of a volume copies a whole value at once.
    memory.flip_in_copy(1, VALUE_BYTES);
    memory.start(&mut cluster);
    let has_merged = |status: &Status| {
        memory.has_flipped() && status.sets.first().is_some_and(|set| (1..=6).contains(&set.packs))
    };
    cluster.until(0, "merging", has_merged).await;
    cluster.settled().await;

    for (key, value) in values.into_iter().enumerate() {
        assert!(read(&cluster, 1, &key.to_string()).await == Some(value));
    }
    assert_eq!(memory_errors(&cluster, &cluster.all()).await, 1);
    assert!(total(&cluster, &cluster.all(), "verified_moves_total").await > 0);
}

#[tokio::test]
async fn a_merge_is_verified_while_servers_are_down_and_no_memory_is_blamed() {
    let mut cluster = Cluster::formatted(5).await;
    cluster.tune(&cluster.all(), &[("merge_after_ms", 0)]);
    // Below level 13 rows only rotate, and absent servers are not given the parity.
    for id in cluster.all() {
        let mut command = cluster.command("node", id);
        cluster.start_with(id, command.env("SHARDWRIGHT_TEST_AS_PREVIOUS_RELEASE", "1"));
    }
    cluster.open().await;
    // They are not neighbours, so one of them would hold a plain fragment of any pack.
    cluster.kill(&[0, 2]);
    let (up, mut keys) = ([1, 3, 4], 0..);
    eventually("a verdict on a merge", async || {
        let key = keys.next().unwrap().to_string();
        cluster.at(1).put(BUCKET, &key, FaultyMemory::marked_value(20 * KIB + 1)).await?;
        let verified = total(&cluster, &up, "verified_moves_total").await;
        ensure!(verified + memory_errors(&cluster, &up).await > 0);
        Ok(())
    })
    .await;
    assert_eq!(memory_errors(&cluster, &up).await, 0);
}

#[tokio::test]
async fn a_copy_is_refused_or_stored_intact_whichever_copy_of_its_bytes_has_a_flipped_bit() {
    let (cluster, memory) = faulty_cluster(&UNCACHED).await;
    let value = FaultyMemory::marked_value(20 * KIB + 1);
    // The order of the copies depends on where each source lies. So they are gone through again
    // until a flip has struck between the source's check and the copy's checksum.
    let mut nth = 0;
    for attempt in 0..1000 {
        nth += 1;
        let (source, key) = (format!("source-{attempt}"), format!("copy-{attempt}"));
        cluster.client().put(BUCKET, &source, value.clone()).await.unwrap();
        let copy = Request::new("PUT", &format!("http://{}/{BUCKET}/{key}", cluster.endpoint(0)))
            .header(&format!("x-amz-copy-source: /{BUCKET}/{source}"));
        memory.flip_in_copy(nth, 0);
        let (status, body) = copy.signed(&cluster.credentials()).send().await;
        let has_flipped = memory.heal();
        let is_copied = body.contains("CopyObjectResult");
        match read(&cluster, 1, &key).await {
            Some(stored) => assert!(stored == value, "{key} is altered"),
            None => assert!(!is_copied && status / 100 != 4, "{status} {body}"),
        }
        if !has_flipped && is_copied {
            if cluster.log(0).contains("a value that was being copied") {
                return;
            }
            nth = 0;
        }
    }
    panic!("no flip was caught by the copy's own check");
}

#[tokio::test]
async fn a_bit_that_flips_in_the_cache_is_not_served() {
    let (cluster, memory) = faulty_cluster(&[("recent_bytes", 0)]).await;
    let value = FaultyMemory::marked_value(VALUE_BYTES);
    cluster.client().put(BUCKET, "key", value.clone()).await.unwrap();
    // That is the value's part of the second fragment, which also has its hash tree.
    memory.flip_in_copy(1, (VALUE_BYTES - contents::tail_len(VALUE_BYTES)) / 2);
    for _ in 0..4 {
        assert!(read(&cluster, 1, "key").await == Some(value.clone()));
    }
    assert!(memory.heal());
}

#[tokio::test]
async fn a_put_is_refused_or_stored_under_its_key_whichever_copy_of_that_has_a_flipped_bit() {
    let mut cluster = Cluster::formatted(1).await;
    let memory = FaultyMemory::open(&mut cluster).await;
    let verdict = async {
        for nth in 1.. {
            let key = format!("{nth}: {}", FaultyMemory::marked_text());
            memory.flip_in_copy(nth, 0);
            let answer = cluster.at(0).put(BUCKET, &key, "value").await;
            if !memory.heal() {
                break;
            }
            let is_missing = answer.is_ok() && read(&cluster, 0, &key).await.is_none();
            ensure!(!is_missing, "a put was acknowledged, but its key is missing");
        }
        Ok(())
    };
    expect_failure("flipped-key-is-stored", "its key is missing", verdict.await);
}

/// Puts through one server, and reads through server 0. Returns whether the put was acknowledged.
async fn put_marked_head(cluster: &Cluster, through: usize, name: &str, len: usize) -> bool {
    let text = FaultyMemory::marked_text();
    let path = format!("{BUCKET}/{name}/{}", text.replace(' ', "%20"));
    let put = Request::new("PUT", &format!("http://{}/{path}", cluster.endpoint(through)));
    let put = put.header(&format!("x-amz-meta-note: {text}")).chunked(vec![7; len]);
    let is_acknowledged = put.signed(&cluster.credentials()).send().await.0 == 200;
    let client = cluster.at(0);
    let keys =
        eventually("a listing", async || Ok(client.list_all(BUCKET, &format!("{name}/")).await?))
            .await;
    assert!(!is_acknowledged || keys.len() == 1, "{name} is missing");
    for key in keys.iter().map(|it| &it.key) {
        assert_eq!(*key, format!("{name}/{text}"));
        let head =
            eventually("its headers", async || Ok(client.head_with_metadata(BUCKET, key).await?));
        assert_eq!(head.await.unwrap().1.get("x-amz-meta-note"), Some(text));
    }
    is_acknowledged
}

#[tokio::test]
async fn no_flip_in_any_of_a_gateways_copies_of_a_key_or_a_header_is_stored() {
    let mut cluster = Cluster::formatted_sets(2, 1).await;
    let memory = FaultyMemory::of_only(vec![1], &mut cluster).await;
    for len in [0, 5, 9 * VALUE_BYTES] {
        for nth in 1.. {
            memory.flip_in_copy(nth, 0);
            let is_acknowledged = put_marked_head(&cluster, 1, &format!("{len}-{nth}"), len).await;
            if !memory.heal() && is_acknowledged {
                assert!(nth > 2, "they were copied only {} times", nth - 1);
                break;
            }
        }
    }
}

/// It decodes the record, clones it and encodes it. Each cluster is new, so no other key is marked.
#[tokio::test]
async fn a_leader_does_not_order_a_key_that_has_changed_in_its_memory() {
    for nth in 1..=5 {
        let mut cluster = Cluster::formatted_sets(2, 1).await;
        let memory = FaultyMemory::of_only(vec![0], &mut cluster).await;
        memory.flip_in_copy(nth, 0);
        for attempt in 0.. {
            if put_marked_head(&cluster, 1, &attempt.to_string(), 0).await {
                break;
            }
        }
        assert!(memory.heal() && memory_errors(&cluster, &[0]).await > 0);
    }
}
