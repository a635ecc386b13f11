//! What encoders other than S3 clients send: a POST for a PUT, and a password only when challenged.

use shardwright_client::LogQuery;
use tokio::io::AsyncReadExt;

use crate::harness::front::send_to;
use crate::harness::{BUCKET, Up};

const SOUP_SINK: &str = "User-Agent: GStreamer souphttpclientsink libsoup/3.2.3";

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
        ("PUT", SOUP_SINK, 401),
        ("POST", "Expect: 100-continue", 401),
        ("GET", SOUP_SINK, 403),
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
async fn two_of_gstreamers_sinks_on_one_key_do_not_splice_their_streams() {
    let up = Up::new(1, "").await;
    let scope = format!("--bucket {BUCKET} --prefix live/");
    let tokens = [up.create_token(&scope).await, up.create_token(&scope).await];
    for (key, other_token, other_host, pieces, refused, stored) in [
        ("live/tokens", 1, 1, "aAbBC", "b", "ABC"),
        ("live/hosts", 0, 2, "aAbBC", "b", "ABC"),
        ("live/twins", 0, 1, "aAbB", "bB", "A"),
        ("live/ahead", 0, 1, "abAcB", "c", "AB"),
        ("live/caught-up", 0, 1, "abABc", "c", "AB"),
        ("live/again", 0, 1, "abcABC", "", "ABC"),
    ] {
        for (number, piece) in pieces.chars().enumerate() {
            let (token, host) =
                if piece.is_uppercase() { (other_token, other_host) } else { (0, 1) };
            let answer = send_piece(&up, number % 3, key, &tokens[token], host, piece).await;
            let status = if refused.contains(piece) { "HTTP/1.1 412" } else { "HTTP/1.1 200" };
            assert!(answer.starts_with(status), "{piece} of {key}: {answer}");
        }
        assert_eq!(up.client().get(BUCKET, key).await.unwrap().unwrap().bytes, stored, "{key}");
    }
}

#[tokio::test]
async fn after_a_delete_a_sink_starts_again_and_no_other_senders_stream_goes_on() {
    let up = Up::new(1, "").await;
    let token = up.create_token(&format!("--bucket {BUCKET} --prefix live/")).await;
    let send = async |host, piece| send_piece(&up, 0, "live/key", &token, host, piece).await;
    for host in [2, 1] {
        assert!(send(host, 'a').await.starts_with("HTTP/1.1 200"));
        up.client().delete(BUCKET, "live/key").await.unwrap();
        assert!(send(host, 'b').await.starts_with("HTTP/1.1 404"));
    }
    assert!(send(1, 'A').await.starts_with("HTTP/1.1 200"));
    assert!(send(2, 'b').await.starts_with("HTTP/1.1 412"));
    assert!(send(1, 'B').await.starts_with("HTTP/1.1 200"));
    assert_eq!(up.client().get(BUCKET, "live/key").await.unwrap().unwrap().bytes, "AB");
}

#[tokio::test]
async fn a_sink_does_not_continue_a_stream_that_was_copied_over_its_own() {
    let up = Up::new(1, "").await;
    let token = up.create_token(&format!("--bucket {BUCKET} --prefix live/")).await;
    let send = async |key, piece| send_piece(&up, 0, key, &token, 1, piece).await;
    assert!(send("live/own", 'a').await.starts_with("HTTP/1.1 200"));
    assert!(send("live/other", 'A').await.starts_with("HTTP/1.1 200"));
    let copy = (up.request("PUT", 0, &format!("/{BUCKET}/live/own")))
        .header(&format!("Authorization: Bearer {token}"))
        .header(&format!("x-amz-copy-source: /{BUCKET}/live/other"));
    assert_eq!(copy.send().await.0, 200);
    assert!(send("live/own", 'b').await.starts_with("HTTP/1.1 412"));
    assert_eq!(up.client().get(BUCKET, "live/own").await.unwrap().unwrap().bytes, "A");
}

/// Sends one byte of the stream `abc` or `ABC`, and returns the answer.
async fn send_piece(up: &Up, id: usize, key: &str, token: &str, host: u8, piece: char) -> String {
    let mut put = (up.request("PUT", id, &format!("/{BUCKET}/{key}")))
        .header(SOUP_SINK)
        .header(&format!("Authorization: Bearer {token}"))
        .header(&format!("X-Forwarded-For: 192.0.2.{host}"));
    let at = piece.to_ascii_lowercase() as u8 - b'a';
    if at > 0 {
        put = put.header(&format!("Content-Range: bytes {at}-{at}/*"));
    }
    let request = format!("{}{piece}", put.head(1));
    let mut stream = send_to(&up.file.nodes[id].endpoint, request.as_bytes()).await;
    let mut answer = String::new();
    stream.read_to_string(&mut answer).await.unwrap();
    answer
}
