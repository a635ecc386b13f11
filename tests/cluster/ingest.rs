//! What encoders other than S3 clients send: a POST for a PUT, and a password only when challenged.

use shardwright_client::LogQuery;
use tokio::io::AsyncReadExt;

use crate::harness::front::send_to;
use crate::harness::{BUCKET, Up};

#[tokio::test]
async fn a_post_to_a_key_is_a_put_unless_it_is_a_form_or_names_a_subresource() {
    let up = Up::new(1, "").await;
    let token = up.create_token(&format!("--bucket {BUCKET} --prefix live/")).await;
    let token = format!("Authorization: Bearer {token}");
    let post = |key: &str| up.request("POST", 0, &format!("/{BUCKET}/{key}")).chunked("frames");
    assert_eq!(post("live/1.m4s").header(&token).send().await.0, 200);
    assert_eq!(post("signed").signed(&up.founding_key()).send().await.0, 200);
    for _ in 0..2 {
        let copy = post("live/once").header(&token).header("Shardwright-Write-Id: 5 balancer 1");
        assert_eq!(copy.send().await.0, 200);
    }

    let form = "Content-Type: Multipart/Form-Data; boundary=x";
    assert_eq!(post("live/form").header(&token).header(form).send().await.0, 501);
    assert_eq!(post("live/other?restore").header(&token).send().await.0, 501);
    assert_eq!(post("live/1.m4s").header(&token).header("If-None-Match: *").send().await.0, 412);
    assert_eq!(post("outside").header(&token).send().await.0, 403);

    let lines = up.client().read_log(LogQuery::from(1)).await.unwrap();
    let keys = Vec::from_iter(lines.into_iter().filter_map(|line| line.key));
    assert_eq!(keys, ["live/1.m4s", "signed", "live/once"]);
    let segment = up.client().get(BUCKET, "live/1.m4s").await.unwrap().unwrap();
    assert_eq!(segment.bytes, "frames");
    assert_eq!(segment.info.content_type.unwrap(), "video/iso.segment");
}

#[tokio::test]
async fn only_encoders_are_challenged_for_a_password() {
    let up = Up::new(1, "").await;
    for (method, header, status) in [
        ("POST", "Expect: 100-continue", 401),
        ("GET", "Expect: 100-continue", 403),
        ("PUT", "Expect: 100-continue", 403),
        ("PUT", "User-Agent: Boto3/1.35", 403),
        ("POST", "User-Agent: Mozilla/5.0", 403),
    ] {
        let request = up.request(method, 0, &format!("/{BUCKET}/key")).header(header);
        assert_eq!(request.send().await.0, status, "{method} with {header}");
    }
}

#[tokio::test]
async fn an_sdks_post_that_lacks_an_argument_does_not_replace_the_object() {
    let up = Up::new(1, "").await;
    up.client().put(BUCKET, "key", "value").await.unwrap();
    for (query, header) in [
        ("?x-id=CompleteMultipartUpload", "Content-Type: application/xml"),
        ("", "amz-sdk-invocation-id: 4711"),
    ] {
        let post = up.request("POST", 0, &format!("/{BUCKET}/key{query}"));
        let post = post.chunked("<CompleteMultipartUpload/>").signed(&up.founding_key());
        let (status, answer) = post.header(header).send().await;
        assert!(status == 400 && answer.contains("uploadId"), "{status}: {answer}");
    }
    assert_eq!(up.client().get(BUCKET, "key").await.unwrap().unwrap().bytes, "value");
}

#[tokio::test]
async fn a_signed_transfer_encoding_and_expect_may_be_consumed_by_any_proxy() {
    let up = Up::new(1, "").await;
    let consumed = ["transfer-encoding: chunked", "expect: 100-continue"];
    let put = consumed
        .iter()
        .fold(up.request("PUT", 0, &format!("/{BUCKET}/key")), |it, line| it.header(line));
    let head = put.signed_with_all_headers(&up.founding_key()).head(1);
    let put =
        consumed.iter().fold(head, |head, line| head.replace(&format!("{line}\r\n"), "")) + "x";
    let mut answer = String::new();
    send_to(&up.file.nodes[0].endpoint, put.as_bytes())
        .await
        .read_to_string(&mut answer)
        .await
        .unwrap();
    assert!(put.contains(";transfer-encoding;") && answer.starts_with("HTTP/1.1 200"), "{answer}");
}
