//! Copies, and the other writes that a front sends only once.

use std::convert::identity;

use tokio::io::AsyncReadExt;

use super::Origin;
use crate::harness::{BUCKET, Request};
use crate::mirror::proxy::{refusal, withholding};

impl Origin {
    /// A link keeps this write of `live/key` and gives `answer`. It passes the write on after a later put of that key.
    async fn delay_past_a_put(
        &mut self,
        line: &str,
        header: &str,
        body: &str,
        answer: Vec<u8>,
    ) -> String {
        let (link, mut withheld) = withholding(&self.cluster, line.into(), identity).await;
        self.run_front_for(&[link], "").await;
        let (method, target) = line.split_once(' ').unwrap();
        let write = Request::new(method, &self.front.url(target)).header(header);
        let write = write.signed(&self.cluster.credentials()).head(body.len()) + body;
        let mut client = self.send(write.as_bytes()).await;
        let late = withheld.recv().await.unwrap();
        late.answer.send(answer).unwrap();
        let mut answer = Vec::new();
        _ = client.read_to_end(&mut answer).await;

        let mut start = [0; 12];
        self.send(&self.signed_put("key", b"later")).await.read_exact(&mut start).await.unwrap();
        assert_eq!(&start, b"HTTP/1.1 200");
        late.request.send(self.cluster.endpoint(0)).await;
        assert_eq!(self.stored("key").await.unwrap_or_default(), "later", "{line}");
        String::from_utf8(answer).unwrap()
    }
}

#[tokio::test]
async fn a_copy_that_has_got_503_does_not_undo_a_later_put() {
    let mut origin = Origin::new("").await;
    origin.cluster.client().put(BUCKET, "source", "copied").await.unwrap();
    let (copy, source) =
        (format!("PUT /{BUCKET}/live/key"), format!("x-amz-copy-source: {BUCKET}/source"));
    assert!(
        origin.delay_past_a_put(&copy, &source, "", refusal(503)).await.starts_with("HTTP/1.1 503")
    );

    // A long one has its status before its result.
    let head =
        "HTTP/1.1 200 OK\r\nconnection: close\r\ntransfer-encoding: chunked\r\n\r\n1\r\n \r\n";
    for end in ["", "15\r\n<Error>Result</Error>\r\n0\r\n\r\n"] {
        let answer = format!("{head}{end}").into();
        let answer = origin.delay_past_a_put(&copy, &source, "", answer).await;
        assert_eq!(answer.ends_with("</Error>\r\n0\r\n\r\n"), !end.is_empty(), "{answer}");
    }
}

#[tokio::test]
async fn nor_does_a_batch_of_deletes_a_completion_or_a_change_of_tags() {
    let mut origin = Origin::new("").await;
    let (client, key) = (origin.cluster.client(), format!("/{BUCKET}/live/key"));
    let upload = client.begin_upload(BUCKET, "live/key", None).await.unwrap();
    let etag = client.put_part(&upload, 1, "part").await.unwrap().etag;
    let part = format!("<Part><PartNumber>1</PartNumber><ETag>\"{etag}\"</ETag></Part>");
    let objects = "<Object><Key>other</Key></Object><Object><Key>live/key</Key></Object>";
    let tag = "<Tag><Key>late</Key><Value>1</Value></Tag>";
    for (line, body) in [
        (format!("POST /{BUCKET}?delete"), format!("<Delete>{objects}</Delete>")),
        (
            format!("POST {key}?uploadId={}", upload.upload_id),
            format!("<CompleteMultipartUpload>{part}</CompleteMultipartUpload>"),
        ),
        (format!("PUT {key}?tagging"), format!("<Tagging><TagSet>{tag}</TagSet></Tagging>")),
    ] {
        assert!(
            origin
                .delay_past_a_put(&line, "x-other: 1", &body, refusal(503))
                .await
                .starts_with("HTTP/1.1 503")
        );
    }
    let (status, tags) = origin.signed("GET", "key?tagging", &[]).send().await;
    assert!(status == 200 && !tags.contains("late"), "{tags}");
}

#[tokio::test]
async fn a_copy_fails_at_once_in_an_outage_and_its_key_is_free_after_that() {
    let mut origin = Origin::new("").await;
    origin.cluster.client().put(BUCKET, "source", "copied").await.unwrap();
    origin.cluster.kill(&[1, 2]);
    let copy = origin.signed("PUT", "key", &[&format!("x-amz-copy-source: {BUCKET}/source")]);
    assert_eq!(copy.send().await.0, 503);
    drop(origin.send(&origin.put("key", b"later")).await);
    origin.cluster.start(&[1, 2]);
    origin.front.until("stored_writes", 1).await;
    origin.front.until("spooled_writes", 0).await;
    assert_eq!(origin.stored("key").await.unwrap(), "later");
}
