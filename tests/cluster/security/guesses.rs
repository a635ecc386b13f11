//! What a sender who may only put can learn of others' values.

use md5::{Digest, Md5};
use tokio::io::AsyncReadExt;

use super::temporary_keys::{Temporary, at, parent};
use crate::harness::front::send_to;
use crate::harness::{BUCKET, Cluster, MIB, PATIENCE, Request};

/// The completion of an upload whose only part has this value.
fn completion(cluster: &Cluster, id: &str, value: &str) -> Request {
    let tag = String::from_iter(Md5::digest(value).iter().map(|byte| format!("{byte:02x}")));
    Request::new("POST", &at(cluster, 0, &format!("offer?uploadId={id}"))).chunked(format!(
        "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{tag}</ETag></Part></CompleteMultipartUpload>"
    ))
}

#[tokio::test]
async fn an_upload_can_be_touched_or_its_completion_repeated_only_by_one_who_was_told_its_id() {
    let cluster = &Cluster::new(1).await;
    let key = Temporary::new(cluster, &parent(cluster).await, "s3:*", "").await;
    let begin = async |key: &Temporary, header: &str| {
        let (_, xml) =
            key.send(Request::new("POST", &at(cluster, 0, "offer?uploads")).header(header)).await;
        xml.split("<UploadId>").nth(1).expect(&xml).split('<').next().unwrap().to_owned()
    };
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let [own_id, write_id] =
        [1, 2].map(|number| format!("shardwright-write-id: {now_ms} proxy {number}"));
    let (own, id) = (begin(&key, &own_id).await, begin(&key, &write_id).await);
    assert_eq!(begin(&key, &write_id).await, id, "a copy is told the same id");
    let about = |method, id: &str, rest: &str| {
        Request::new(method, &at(cluster, 0, &format!("offer?uploadId={id}{rest}")))
    };
    assert_eq!(key.send(about("PUT", &id, "&partNumber=1").chunked("99,000")).await.0, 200);

    let guesses = [format!("{:016x}", 2), format!("{:016x}{}", 2, &own[16..])];
    for guess in &guesses {
        let part = about("PUT", guess, "&partNumber=1").chunked("other");
        let copy = about("PUT", guess, "&partNumber=2").chunked("other").header(&write_id);
        let others = [
            about("GET", guess, ""),
            about("DELETE", guess, ""),
            completion(cluster, guess, "99,000"),
        ];
        for request in [part, copy].into_iter().chain(others) {
            assert_eq!(key.send(request).await.0, 404, "{guess}");
        }
    }
    for _ in 0..2 {
        assert_eq!(key.send(completion(cluster, &id, "99,000")).await.0, 200);
    }
    for guess in &guesses {
        assert_eq!(key.send(completion(cluster, guess, "99,000")).await.0, 404, "{guess}");
    }
    assert_eq!(key.send(about("DELETE", &own, "")).await.0, 204);
}

#[tokio::test]
async fn the_invitation_to_send_a_body_does_not_measure_the_value_that_it_would_replace() {
    let cluster = &Cluster::new(1).await;
    let (client, parent) = (cluster.client(), parent(cluster).await);
    client.put(BUCKET, "offer", "99,000").await.unwrap();
    client.set_quota(BUCKET, Some(Some(2 * MIB as u64)), None).await.unwrap();
    let Temporary { key, token } = Temporary::new(cluster, &parent, "s3:PutObject", "").await;
    let is_invited = async |put: Request, bytes| {
        let (head, mut start) = (put.header("expect: 100-continue").head(bytes), [0; 12]);
        send_to(cluster.endpoint(0), head.as_bytes()).await.read_exact(&mut start).await.unwrap();
        start == *b"HTTP/1.1 100"
    };
    for (name, fits) in [("offer", true), ("missing", false)] {
        let put = || Request::new("PUT", &at(cluster, 0, name));
        assert_eq!(is_invited(put().signed(&parent), 2 * MIB).await, fits);
        for (bytes, is_expected) in [(2 * MIB, true), (2 * MIB + 1, false)] {
            let temporary = put().header(&format!("x-amz-security-token: {token}")).signed(&key);
            let presigned = Request::new("PUT", &put().presigned(&parent, PATIENCE));
            for put in [temporary, presigned] {
                assert_eq!(is_invited(put, bytes).await, is_expected, "{name} {bytes}");
            }
        }
    }
}
