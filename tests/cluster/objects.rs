//! Objects of every size, whole and in ranges.

use bytes::Bytes;
use shardwright_client::{Client, Condition, ListOptions, Span};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{BUCKET, Cluster, KIB, MIB, Request, Value, eventually, refusal};

const PACK: usize = 4 * MIB;

#[tokio::test]
async fn values_from_nothing_to_over_64_mib_read_back_in_any_range_with_or_without_decoding() {
    let mut cluster = Cluster::uncached(25).await;
    let sizes = [0, 1, 12, 13, 14, 4 * KIB, 64 * KIB + 1, PACK - 1, PACK, PACK + 1, 65 * MIB + 3];
    let values = sizes.map(|size| Value::fresh(size).bytes());
    for value in &values {
        cluster.client().put(BUCKET, &value.len().to_string(), value.clone()).await.unwrap();
    }
    cluster.settled().await;
    for failures in [0, 12] {
        let doomed = cluster.leader_and_others(failures).await;
        cluster.kill(&doomed);
        for value in &values {
            check_ranges(&cluster.client(), value).await;
        }
    }
}

async fn check_ranges(client: &Client, value: &Bytes) {
    let (key, len) = (value.len().to_string(), value.len());
    let whole = client.get(BUCKET, &key).await.unwrap().unwrap();
    assert!(whole.bytes == value, "the value of {len} bytes differs");
    assert_eq!(client.head(BUCKET, &key).await.unwrap().unwrap(), whole.info);
    let from = |first: usize, last: Option<usize>| Span::From {
        first: first as u64,
        last: last.map(|last| last as u64),
    };
    assert_eq!(refusal(client.get_range(BUCKET, &key, from(len, None)).await), 416);

    // Ranges begin at the value's ends, and at the borders of a fragment and of a pack.
    let firsts = [0, 1, PACK / 13, PACK - 1, PACK, len / 2, len.saturating_sub(1)];
    for first in firsts.into_iter().filter(|&first| first < len) {
        let up_to =
            |more: usize| (from(first, Some(first + more)), first..len.min(first + more + 1));
        let tail = len.saturating_sub(first % PACK + 1);
        let suffix = (Span::Suffix { length: (len - tail) as u64 }, tail..len);
        for (span, range) in [up_to(0), up_to(1), up_to(MIB), suffix, (from(tail, None), tail..len)]
        {
            let part = client.get_range(BUCKET, &key, span).await.unwrap().unwrap();
            assert!(part.bytes == value[range], "{span:?} of {len} bytes differs");
            assert_eq!(part.info, whole.info);
        }
    }
}

#[tokio::test]
async fn conditions_and_ranges_are_judged_against_one_version_while_a_key_is_overwritten() {
    let cluster = Cluster::new(3).await;
    let (client, key) = (cluster.client(), cluster.credentials());
    let put = async |len| {
        client.put(BUCKET, "key", vec![b'x'; len]).await.unwrap();
        client.head(BUCKET, "key").await.unwrap().unwrap().etag
    };
    let (long, short) = (put(9000).await, put(1000).await);
    let url = format!("http://{}/{BUCKET}/key", cluster.endpoint(1));

    let overwrites = async {
        loop {
            for len in [9000, 1000] {
                client.put(BUCKET, "key", vec![b'x'; len]).await.unwrap();
            }
        }
    };
    // Each reader goes on until it has met both versions many times.
    let resume = async |(condition, of_short): (String, (u16, Option<usize>))| {
        let mut met = [0, 0];
        while met.iter().any(|&times| times < 50) {
            let request = Request::get(&url).header("Range: bytes=5000-").header(&condition);
            let (status, body) = request.signed(&key).send().await;
            match (status, (status < 300).then_some(body.len())) {
                (206, Some(4000)) => met[0] += 1,
                answer if answer == of_short => met[1] += 1,
                (503, _) => {}
                answer => panic!("{condition} got {answer:?}"),
            }
        }
    };
    let readers = [
        (format!("If-Match: {long}"), (412, None)),
        (format!("If-Range: {long}"), (200, Some(1000))),
        (format!("If-None-Match: {short}"), (304, None)),
    ];
    tokio::select! {
        _ = futures::future::join_all(readers.map(resume)) => {}
        () = overwrites => {}
    }

    // A condition also takes precedence over a part that this version lacks.
    let second_part = Request::get(&format!("{url}?partNumber=2"));
    assert_eq!(second_part.header("If-Match: \"other\"").signed(&key).send().await.0, 412);
}

#[tokio::test]
async fn buckets_hold_keys_in_order_and_go_only_when_empty() {
    let cluster = Cluster::new(3).await;
    let [a, b, c] = [0, 1, 2].map(|id| cluster.at(id));
    assert_eq!(refusal(a.put("video", "key", "value").await), 404);
    a.create_bucket("video").await.unwrap();
    // As in S3's us-east-1, creating it again succeeds and changes nothing.
    assert_eq!(b.create_bucket("video").await, Ok(None));
    assert_eq!(c.buckets().await.unwrap(), [BUCKET, "video"]);

    let keys = ["a b+c%", "a/1", "a/2", "b/../1", "z", "é/𝄞"];
    for key in keys.iter().rev() {
        b.put("video", key, *key).await.unwrap();
    }
    let listed = c.list_all("video", "").await.unwrap();
    assert!(listed.iter().map(|object| &object.key).eq(keys));
    let top = ListOptions { delimiter: Some("/".into()), ..ListOptions::default() };
    assert_eq!(a.list("video", &top).await.unwrap().prefixes, ["a/", "b/", "é/"]);

    assert_eq!(refusal(a.delete_bucket("video").await), 409);
    assert_eq!(refusal(a.delete_if("video", "z", Condition::Matches("0".repeat(32))).await), 412);
    for key in keys {
        assert_eq!(a.get("video", key).await.unwrap().unwrap().bytes, key);
        b.delete("video", key).await.unwrap();
        assert_eq!(c.get("video", key).await.unwrap(), None);
    }
    a.delete_bucket("video").await.unwrap();
    assert!(!b.has_bucket("video").await.unwrap());
}

#[tokio::test]
async fn a_date_never_matches_another_value_of_the_same_second() {
    let cluster = Cluster::new(1).await;
    let (client, key) = (cluster.client(), cluster.credentials());
    let request = |method, name: &str| {
        Request::new(method, &format!("http://{}/{BUCKET}/{name}", cluster.endpoint(0)))
    };
    let date_of = async |name: &str| {
        let mut stream = TcpStream::connect(cluster.endpoint(0)).await.unwrap();
        stream.write_all(request("HEAD", name).signed(&key).head(0).as_bytes()).await.unwrap();
        let mut head = String::new();
        stream.read_to_string(&mut head).await.unwrap();
        head.lines().find_map(|line| line.strip_prefix("last-modified: ")).unwrap().to_owned()
    };
    let answers = async |name: &str| {
        let (mut statuses, date) = (Vec::new(), date_of(name).await);
        for header in ["if-modified-since", "if-unmodified-since"] {
            let get = request("GET", name).header("range: bytes=1-");
            let copy =
                request("PUT", "copy").header(&format!("x-amz-copy-source: {BUCKET}/{name}"));
            for (request, prefix) in [(get, ""), (copy, "x-amz-copy-source-")] {
                let request = request.header(&format!("{prefix}{header}: {date}"));
                statuses.push(request.signed(&key).send().await.0);
            }
        }
        statuses
    };
    client.put(BUCKET, "once", "old").await.unwrap();
    assert_eq!(answers("once").await, [304, 412, 206, 200]);

    for is_deleted in [false, true] {
        let mut attempts = 0;
        let name = eventually("two writes in one second", async || {
            attempts += 1;
            let name = format!("{is_deleted}-{attempts}");
            client.put(BUCKET, &name, "old").await?;
            let first = date_of(&name).await;
            if is_deleted {
                client.delete(BUCKET, &name).await?;
            }
            client.put(BUCKET, &name, "new").await?;
            anyhow::ensure!(date_of(&name).await == first);
            Ok(name)
        });
        assert_eq!(answers(&name.await).await, [206, 200, 412, 412]);
    }
}
