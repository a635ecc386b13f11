//! URLs that the AWS SDKs for JavaScript and Go presign at their defaults, used by curl. Both SDKs
//! move `x-amz-*` headers into the query.

use std::collections::BTreeMap;
use std::process::Command;

use serde::Deserialize;

use crate::aws::{configured, installed, url};
use crate::harness::{BUCKET, Cluster, succeeds};

const DIGITS: &str = "123456789";
const SHA256_OF_DIGITS: &str = "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU=";

#[derive(Deserialize)]
struct Presigned {
    url: String,
    headers: BTreeMap<String, String>,
}

/// What each SDK's program prints.
#[derive(Deserialize)]
struct Urls {
    put: Presigned,
    /// It names metadata, and the checksum of [`DIGITS`].
    checked_put: Presigned,
    get: Presigned,
}

async fn use_urls(cluster: &Cluster, presigner: &mut Command) {
    presigner.env("AWS_ENDPOINT_URL", url(cluster, 0));
    let printed = succeeds(presigner.args([BUCKET, "live/a clip.ts", SHA256_OF_DIGITS])).await;
    let Urls { put, checked_put, get } = serde_json::from_str(&printed).unwrap();
    // Returns the whole answer, with its head.
    let send = async |Presigned { url, headers }: &Presigned, body: Option<&str>, status: u16| {
        let mut curl = configured(cluster, "curl");
        curl.args(["--silent", "--include", url]);
        for (name, value) in headers {
            curl.args(["--header", &format!("{name}: {value}")]);
        }
        if let Some(body) = body {
            curl.args(["--request", "PUT", "--data-binary", body]);
        }
        let answer = succeeds(&mut curl).await;
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{url}: {answer}");
        answer
    };

    send(&put, Some("any body"), 200).await;
    assert!(send(&get, None, 200).await.ends_with("\r\n\r\nany body"));

    assert!(send(&checked_put, Some("123456780"), 400).await.contains("BadDigest"));
    send(&checked_put, Some(DIGITS), 200).await;
    let answer = send(&get, None, 200).await;
    for expected in ["x-amz-meta-camera: left one", SHA256_OF_DIGITS, DIGITS] {
        assert!(answer.contains(expected), "no {expected:?} in {answer}");
    }
}

#[tokio::test]
async fn urls_that_the_javascript_sdk_presigns_work() {
    let cluster = Cluster::new(3).await;
    let mut node = configured(&cluster, "node");
    node.env("NODE_PATH", installed("aws-sdk/node_modules"));
    node.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/interop/presign/presign.js"));
    use_urls(&cluster, &mut node).await;
}

#[tokio::test]
async fn urls_that_the_go_sdk_presigns_work() {
    let cluster = Cluster::new(3).await;
    use_urls(&cluster, &mut configured(&cluster, &installed("go/presign"))).await;
}
