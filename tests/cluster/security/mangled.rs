//! Spoilt forms, policies, session tokens and rules get a refusal, cost little, and mean the same in pieces.

use aws_sigv4::sign::v4::{calculate_signature, generate_signing_key};
use base64::prelude::*;

use super::forms::{CONTENT_TYPE, body};
use super::temporary_keys::{Temporary, at};
use crate::exhaustion::peak_memory_bytes;
use crate::harness::{BUCKET, Cluster, MIB, Request, mangle};
use crate::notify::rule;

const TRIES: usize = 400;

/// Tries spoilt forms of a sound document. `send` gives the status, and the text of a refusal.
async fn check(cluster: &Cluster, sound: &str, send: impl AsyncFn(&str) -> (u16, String)) {
    let (before_bytes, mut refused) = (peak_memory_bytes(cluster), 0);
    for _ in 0..TRIES {
        let spoilt = mangle(sound);
        let (status, text) = send(&spoilt).await;
        assert!(status < 500 || status == 501, "{status} {text} for {spoilt:?}");
        refused += usize::from(status >= 400);
    }
    assert!((TRIES / 10..TRIES).contains(&refused), "{refused} were refused");
    let (status, text) = send(sound).await;
    assert!(status < 300, "{text}");
    assert!(peak_memory_bytes(cluster) - before_bytes < 128 * MIB);
}

/// Sends a body whole, and then in pieces.
async fn send_twice(request: impl Fn() -> Request, body: &str) -> (u16, String) {
    let whole = request().chunked(body.to_owned()).send().await;
    assert_eq!(request().in_pieces(body.to_owned()).send().await.0, whole.0, "{body:?}");
    whole
}

fn bucket(cluster: &Cluster, method: &str, query: &str) -> Request {
    Request::new(method, &format!("http://{}/{BUCKET}{query}", cluster.endpoint(0)))
}

#[tokio::test]
async fn forms_and_their_policies_are_refused_or_store_the_same_file_in_any_pieces() {
    let cluster = &Cluster::new(1).await;
    let key = cluster.credentials();
    let credential = format!("{}/19700101/{}/s3/aws4_request", key.access_key, key.region);
    let form = |policy: &str| {
        let policy = BASE64_STANDARD.encode(policy);
        let epoch = std::time::UNIX_EPOCH;
        let signing_key = generate_signing_key(&key.secret_key, epoch, &key.region, "s3");
        let fields = [
            ("key", "up/${filename}"),
            ("x-amz-algorithm", "AWS4-HMAC-SHA256"),
            ("x-amz-credential", &credential),
            ("success_action_status", "201"),
            ("policy", &policy),
            ("x-amz-signature", &calculate_signature(signing_key, policy.as_bytes())),
        ];
        body(&fields, "filename=\"a 1.mp4\"", "one\r\n--edg\r\n-\r\n--\r\n12 two\r")
    };
    let policy = format!(
        r#"{{"expiration": "2999-01-01T00:00:00.000Z", "conditions": [{{"bucket": "{BUCKET}"}},
        ["starts-with", "$key", "up/"], ["content-length-range", 1, 50000], ["eq", "$success_action_status", "201"],
        {{"x-amz-algorithm": "AWS4-HMAC-SHA256"}}, {{"x-amz-credential": "{credential}"}}]}}"#
    );
    let send = async |body: &str| {
        let post = || bucket(cluster, "POST", "").header(CONTENT_TYPE);
        let whole = post().chunked(body.to_owned()).send().await;
        let pieces = post().in_pieces(body.to_owned()).send().await;
        // An answer of 201 has the key and the ETag.
        assert!(
            whole.0 == pieces.0 && (whole.0 != 201 || whole == pieces),
            "{whole:?} {pieces:?} {body:?}"
        );
        whole
    };
    check(cluster, &form(&policy), &send).await;
    check(cluster, &policy, async |policy| send(&form(policy)).await).await;
}

#[tokio::test]
async fn a_buckets_policies_and_rules_are_refused_or_can_be_read_back() {
    let cluster = &Cluster::new(1).await;
    let policy = format!(
        r#"{{"Version": "2012-10-17", "Statement": [{{"Sid": "1", "Effect": "Allow", "Principal": {{"AWS": ["*"]}},
        "Action": ["s3:GetObject"], "Resource": ["arn:aws:s3:::{BUCKET}/live/1/*"]}}]}}"#
    );
    let rules = rule("a1", "ObjectCreated:Put ObjectRemoved:*", "live/1/*.ts")
        + &rule("b2", "ObjectCreated:*", "films/*.mp4");
    let rules = format!("<NotificationConfiguration>{rules}</NotificationConfiguration>");
    for (query, sound) in [("?policy", policy), ("?notification", rules)] {
        let request = |method| bucket(cluster, method, query).signed(&cluster.credentials());
        let send = async |text: &str| {
            let put = || request("PUT").header(&format!("content-length: {}", text.len()));
            let answer = send_twice(put, text).await;
            assert!(answer.0 >= 300 || request("GET").send().await.0 == 200, "{text:?}");
            answer
        };
        check(cluster, &sound, send).await;
    }
}

#[tokio::test]
async fn a_sessions_policy_is_refused_or_granted_and_no_changed_token_passes() {
    let cluster = &Cluster::new(1).await;
    let policy = format!(
        r#"{{"Version": "2012-10-17", "Statement": [{{"Effect": "Allow", "Action": ["s3:Get*", "s3:PutObject"],
        "Resource": "arn:aws:s3:::{BUCKET}/ch1/*"}}, {{"Effect": "Allow", "Action": "s3:ListBucket",
        "Resource": "arn:aws:s3:::{BUCKET}", "Condition": {{"StringLike": {{"s3:prefix": ["ch1/*"]}}}}}}]}}"#
    );
    let send = async |policy: &str| {
        let url = format!("http://{}/", cluster.endpoint(0));
        let policy = String::from_iter(policy.bytes().map(|it| format!("%{it:02X}")));
        let post = || Request::new("POST", &url).signed(&cluster.credentials());
        send_twice(post, &format!("Action=AssumeRole&DurationSeconds=900&Policy={policy}")).await
    };
    check(cluster, &policy, send).await;

    let sound = Temporary::new(cluster, &cluster.credentials(), "s3:PutObject", "ch1/").await;
    let send = async |token: &str| {
        let token = token.replace(|it: char| !it.is_ascii_graphic(), "_");
        let spoilt = Temporary { key: sound.key.clone(), token };
        let answer =
            spoilt.send(Request::new("PUT", &at(cluster, 0, "ch1/a")).chunked("value")).await;
        assert_eq!(answer.0 == 200, spoilt.token == sound.token, "{}", spoilt.token);
        answer
    };
    check(cluster, &sound.token, send).await;
}
