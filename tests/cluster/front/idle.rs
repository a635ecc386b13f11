//! Uploads whose clients have fallen silent.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::Origin;
use crate::harness::{BUCKET, PATIENCE};

async fn status_on(stream: &mut TcpStream) -> String {
    let mut start = [0; 12];
    timeout(PATIENCE, stream.read_exact(&mut start)).await.unwrap().unwrap();
    String::from_utf8_lossy(&start[9..]).into()
}

/// If the later write had waited until the front lost patience, the idle one would get 400.
#[tokio::test]
async fn a_whole_write_passes_an_idle_one_of_its_key_which_goes_on_only_if_that_is_refused() {
    let origin = Origin::new("").await;
    let put = origin.signed_put("key", b"earlier");
    let (start, end) = put.split_at(put.len() - 2);
    for (condition, statuses, value) in
        [("x-other: 1", ["200", "409"], "later"), ("if-match: \"0\"", ["412", "200"], "earlier")]
    {
        let mut idle = origin.send(start).await;
        origin.front.until("spooled_writes", 1).await;
        let later = origin.signed("PUT", "key", &[condition]).head(5) + "later";
        let later = status_on(&mut origin.send(later.as_bytes()).await).await;
        _ = idle.write_all(end).await;
        assert_eq!([later, status_on(&mut idle).await], statuses);
        origin.front.until("spooled_writes", 0).await;
        assert_eq!(origin.stored("key").await.unwrap(), value);
    }
}

#[tokio::test]
async fn a_write_that_does_not_replace_it_or_waits_for_others_lets_an_idle_one_be() {
    let origin = Origin::new("").await;
    let mut open = Vec::new();
    for mut start in [origin.put("a.m3u8", b"#EXTM3U"), origin.signed_put("key", b"value")] {
        let end = start.split_off(start.len() - 2);
        open.push((origin.send(&start).await, end));
    }
    origin.front.until("spooled_writes", 2).await;
    let delete = origin.signed("DELETE", "key?versionId=null", &[]).head(0);
    let _deleter = origin.send(delete.as_bytes()).await;
    for write in [origin.put("b.m3u8", b"#EXTM3U"), origin.put("a.m3u8", b"later")] {
        drop(origin.send(&write).await);
    }
    // This gives them the time to pass.
    sleep(Duration::from_secs(7)).await;
    for (mut idle, end) in open {
        idle.write_all(&end).await.unwrap();
        assert_eq!(status_on(&mut idle).await, "200");
    }
    origin.front.until("spooled_writes", 0).await;
    assert_eq!(origin.stored("a.m3u8").await.unwrap(), "later");
}

#[tokio::test]
async fn a_completion_that_waits_for_an_idle_upload_does_not_undo_a_later_put() {
    let origin = Origin::new("").await;
    let client = origin.cluster.client();
    let upload = client.begin_upload(BUCKET, "live/key", None).await.unwrap();
    let etag = client.put_part(&upload, 1, "part").await.unwrap().etag;
    let put = origin.put("key", b"earlier");
    let idle = origin.send(&put[..put.len() - 2]).await;
    let body = format!(
        "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>\"{etag}\"</ETag></Part></CompleteMultipartUpload>"
    );
    let completion = format!(
        "POST /{BUCKET}/live/key?uploadId={} HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {}\r\n\
         Content-Length: {}\r\n\r\n{body}",
        upload.upload_id,
        origin.token,
        body.len()
    );
    let mut completion = origin.send(completion.as_bytes()).await;
    origin.front.until("spooled_writes", 2).await;
    drop(origin.send(&origin.put("key", b"later")).await);
    sleep(Duration::from_secs(7)).await;
    drop(idle);
    assert_eq!(status_on(&mut completion).await, "200");
    origin.front.until("spooled_writes", 0).await;
    assert_eq!(origin.stored("key").await.unwrap(), "later");
}
