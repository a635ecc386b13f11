//! What S3 accepts from SDKs, and what they look for in its answers.

use super::{ask, send};
use crate::harness::front::Front;
use crate::harness::{BUCKET, Cluster, PATIENCE, Request};

const CRC_OF_ABC: &str = "x-amz-checksum-crc32: NSRBwg==";

async fn with_objects() -> Cluster {
    let cluster = Cluster::new(1).await;
    ask(&cluster, "PUT /abc", &[CRC_OF_ABC], "abc").await.expect(200);
    ask(&cluster, "PUT /empty", &[], "").await.expect(200);
    cluster
}

#[tokio::test]
async fn a_list_may_come_on_several_lines_but_no_other_header_may_have_two_values() {
    let cluster = &with_objects().await;
    let wanted = ["x-amz-object-attributes: ETag,ObjectSize"];
    let attributes = ask(cluster, "GET /abc?attributes", &wanted, "").await.expect(200);
    assert_eq!(attributes.texts("ObjectSize"), ["3"]);
    let tags = format!("\"other\",\"{}\"", attributes.texts("ETag")[0]);
    ask(cluster, "GET /abc", &[&format!("if-none-match: {tags}")], "").await.expect(304);
    ask(cluster, "PUT /abc", &[&format!("if-none-match: {tags}")], "").await.expect(412);

    let headers =
        [&format!("if-match: {tags}"), "x-amz-meta-by: a,b", "cache-control: public,immutable"];
    ask(cluster, "PUT /abc", &headers, "def").await.expect(200);
    let read = ask(cluster, "GET /abc", &["range: bytes=1-,bytes=1-"], "").await.expect(206);
    assert_eq!((read.body(), read.header("x-amz-meta-by")), ("ef", Some("a,b")));
    assert_eq!(read.header("cache-control"), Some("public,immutable"));
    let sources = format!("x-amz-copy-source: {BUCKET}/abc,{BUCKET}/empty");
    ask(cluster, "PUT /copy", &[&sources], "").await.expect(400);
    for lines in ["content-type: a/b,c/d", "content-disposition: inline,attachment", "expires: 0,1"]
    {
        ask(cluster, "PUT /new", &[lines], "").await.expect(400);
        ask(cluster, "POST /new?uploads", &[lines], "").await.expect(400);
    }
    ask(cluster, "PUT /new", &["content-type: a/b,a/b"], "").await.expect(200);
}

#[tokio::test]
async fn empty_and_plain_objects_can_be_downloaded_by_range_and_by_part() {
    let cluster = &with_objects().await;
    for (key, size) in [("empty", "0"), ("abc", "3")] {
        let refusal =
            ask(cluster, &format!("GET /{key}"), &["range: bytes=3-9"], "").await.expect(416);
        assert_eq!(refusal.texts("ActualObjectSize"), [size]);
        assert_eq!(refusal.texts("RangeRequested"), ["bytes=3-9"]);
    }
    let endless = ask(cluster, "GET /abc", &["range: bytes=1-99999999999999999999"], "").await;
    assert_eq!(endless.expect(206).body(), "bc");
    for method in ["GET", "HEAD"] {
        let line = format!("{method} /abc?partNumber=1");
        let part = ask(cluster, &line, &["x-amz-checksum-mode: ENABLED"], "").await.expect(206);
        assert_eq!(part.header("content-range"), Some("bytes 0-2/3"));
        assert!(part.0.contains(CRC_OF_ABC) && part.header("x-amz-mp-parts-count").is_none());
        for (rest, headers) in [("?partNumber=1", &[][..]), ("", &["range: bytes=-5"])] {
            let empty =
                ask(cluster, &format!("{method} /empty{rest}"), headers, "").await.expect(200);
            assert_eq!(
                (empty.header("content-length"), empty.header("content-range")),
                (Some("0"), None)
            );
        }
    }
}

#[tokio::test]
async fn a_copy_onto_itself_may_set_only_its_storage_class() {
    let cluster = &with_objects().await;
    let source = format!("x-amz-copy-source: {BUCKET}/abc");
    ask(cluster, "PUT /abc", &[&source], "").await.expect(400);
    let copied = ask(cluster, "PUT /abc", &[&source, "x-amz-storage-class: STANDARD"], "").await;
    assert_eq!(copied.expect(200).texts("ChecksumType"), ["FULL_OBJECT"]);
    assert_eq!(ask(cluster, "GET /abc", &[], "").await.body(), "abc");
}

#[tokio::test]
async fn a_completion_may_have_the_root_that_old_sdks_gave_it() {
    let cluster = &Cluster::new(1).await;
    let begun = ask(cluster, "POST /a?uploads", &[], "").await;
    let upload = format!("/a?uploadId={}", begun.texts("UploadId")[0]);
    let part = ask(cluster, &format!("PUT {upload}&partNumber=1"), &[], "abc").await;
    let part = format!(
        "<Part><PartNumber>1</PartNumber><ETag>{}</ETag></Part>",
        part.header("etag").unwrap()
    );
    for (root, status) in [("Delete", 400), ("CompletedMultipartUpload", 200)] {
        ask(cluster, &format!("POST {upload}"), &[], &format!("<{root}>{part}</{root}>"))
            .await
            .expect(status);
    }
    assert_eq!(ask(cluster, "GET /a", &[], "").await.body(), "abc");
}

#[tokio::test]
async fn answers_name_their_request_the_region_and_what_is_missing() {
    let cluster = &with_objects().await;
    let missing = ask(cluster, "GET /a%26b", &[], "").await.expect(404);
    assert_eq!(missing.texts("Key"), ["a&amp;b"]);
    assert_eq!(missing.texts("RequestId"), [missing.header("x-amz-request-id").unwrap()]);
    assert!(ask(cluster, "GET /abc", &[], "").await.header("x-amz-request-id").is_some());
    let unsigned = format!("HEAD /{BUCKET} HTTP/1.1\r\nhost: h\r\nconnection: close\r\n\r\n");
    let refusal = send(cluster, &unsigned).await.expect(403);
    assert_eq!(refusal.header("x-amz-bucket-region"), Some("us-east-1"));
}

#[tokio::test]
async fn a_lifecycle_configuration_is_read_back_with_the_header_that_it_was_put_with() {
    const NAME: &str = "x-amz-transition-default-minimum-object-size";
    let cluster = &Cluster::new(1).await;
    let rules = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Prefix>a</Prefix>\
        <Expiration><Days>5</Days></Expiration></Rule></LifecycleConfiguration>";
    for value in [Some("varies_by_storage_class"), None, Some("all_storage_classes_128K")] {
        let header = value.map(|value| format!("{NAME}: {value}"));
        let put = ask(cluster, "PUT ?lifecycle", header.as_deref().as_slice(), rules).await;
        for answer in [put, ask(cluster, "GET ?lifecycle", &[], "").await] {
            assert_eq!(answer.expect(200).header(NAME), value.or(Some("all_storage_classes_128K")));
        }
    }
    ask(cluster, "PUT ?lifecycle", &[&format!("{NAME}: other")], rules).await.expect(400);
}

#[tokio::test]
async fn an_empty_session_token_is_as_if_absent_also_through_a_front() {
    let cluster = &with_objects().await;
    let (front, key) = (Front::start(&cluster.site, "").await, &cluster.credentials());
    let direct = format!("http://{}/{BUCKET}", cluster.endpoint(0));
    for bucket in [direct, front.url(&format!("/{BUCKET}"))] {
        for (method, rest) in [("PUT", "/new?a=b"), ("GET", "/abc?a=b"), ("GET", "?list-type=2")] {
            for (token, status) in [("", 200), ("temporary", 501)] {
                let request = |more: &str| {
                    let request = Request::new(method, &format!("{bucket}{rest}{more}"));
                    request.header("content-length: 0")
                };
                let header = &format!("x-amz-security-token: {token}");
                let parameter = &format!("&X-Amz-Security-Token={token}");
                let url = request(parameter).presigned(key, PATIENCE);
                for request in [
                    request("").header(header).signed(key),
                    request(parameter).signed(key),
                    Request::new(method, &url).header("content-length: 0"),
                ] {
                    let answer = request.send().await;
                    assert_eq!(answer.0, status, "{method} {bucket}{rest}: {}", answer.1);
                }
                let unsigned = request("").signed(key).header(header).send().await;
                assert_eq!(unsigned.0, if token.is_empty() { 200 } else { 403 }, "{}", unsigned.1);
            }
        }
    }
}
