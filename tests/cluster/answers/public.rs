//! What the public and the holders of tokens are told about keys and versions.

use shardwright_client::Versioning;

use super::{Answer, ask, send};
use crate::harness::{BUCKET, Cluster, shardwright, succeeds};

/// Sends an unsigned request. Each of the `headers` ends with a line break.
async fn visit(cluster: &Cluster, line: &str, headers: &str) -> Answer {
    let (method, rest) = line.split_once(' ').unwrap();
    let head = format!("{method} /{BUCKET}{rest} HTTP/1.1\r\nhost: h\r\nconnection: close\r\n");
    send(cluster, &format!("{head}{headers}\r\n")).await
}

#[tokio::test]
async fn whoever_may_list_a_missing_key_is_told_that_it_is_missing() {
    let cluster = &Cluster::new(1).await;
    for key in ["live/held", "held"] {
        ask(cluster, &format!("PUT /{key}"), &[], "secret").await.expect(200);
    }
    let expect = async |listed: u16, other: u16| {
        for method in ["GET", "HEAD"] {
            for (rest, status) in [
                ("live/missing", listed),
                ("live/missing?partNumber=1", listed),
                ("missing", other),
                ("live/held", 403),
                ("held", 403),
                ("live/missing?versionId=null", 403),
            ] {
                visit(cluster, &format!("{method} /{rest}"), "").await.expect(status);
            }
        }
        visit(cluster, "DELETE /live/missing", "").await.expect(403);
    };
    expect(403, 403).await;
    ask(cluster, "PUT ?acl", &["x-amz-acl: public-read"], "").await.expect(200);
    expect(404, 404).await;
    ask(cluster, "PUT ?acl", &["x-amz-acl: private"], "").await.expect(200);
    expect(403, 403).await;
    for (operator, prefix) in [("StringLike", "live/*"), ("StringEquals", "live/")] {
        let policy = serde_json::json!({"Statement": {
            "Effect": "Allow", "Principal": "*", "Action": "s3:ListBucket",
            "Resource": format!("arn:aws:s3:::{BUCKET}"),
            "Condition": {operator: {"s3:prefix": prefix}},
        }});
        ask(cluster, "PUT ?policy", &[], &policy.to_string()).await.expect(204);
        visit(cluster, "GET ?prefix=live/", "").await.expect(200);
        expect(404, 403).await;
    }
}

#[tokio::test]
async fn viewers_may_name_the_current_version_and_learn_nothing_of_any_other() {
    let cluster = &Cluster::new(1).await;
    let client = cluster.client();
    client.open_bucket(BUCKET, &["live/".into()]).await.unwrap();
    let create = &mut shardwright(&format!("token create --bucket {BUCKET} --prefix live/"));
    let token = succeeds(create.arg("--cluster").arg(cluster.site.dir())).await;
    let bearer = &format!("authorization: Bearer {}\r\n", token.trim());
    let put = async |key: &str, value| {
        let answer = ask(cluster, &format!("PUT /{key}"), &[], value).await.expect(200);
        answer.header("x-amz-version-id").unwrap_or("null").to_owned()
    };
    let reads = async |id: &str, value: Option<&str>| {
        for credential in ["", bearer] {
            let ask = async |method, more: &str| {
                let line = format!("{method} /live/a?versionId={id}");
                visit(cluster, &line, &format!("{credential}{more}")).await
            };
            let status = |allowed| if value.is_some() { allowed } else { 403 };
            let answer = ask("GET", "").await.expect(status(200));
            assert!(value.is_none_or(|value| answer.body() == value), "{}", answer.0);
            ask("HEAD", "").await.expect(status(200));
            ask("GET", "range: bytes=99-\r\n").await.expect(status(416));
            ask("GET", "if-match: \"other\"\r\n").await.expect(status(412));
            ask("DELETE", "").await.expect(403);
        }
    };

    let null = &put("live/a", "unversioned").await;
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    reads(null, Some("unversioned")).await;
    let first = &put("live/a", "first").await;
    reads(first, Some("first")).await;
    let second = &put("live/a", "second").await;
    reads(second, Some("second")).await;
    let private = &put("private", "secret").await;
    for other in [null, first, private, "999999"] {
        reads(other, None).await;
    }
    visit(cluster, &format!("GET /private?versionId={private}"), "").await.expect(403);
    let deleted = ask(cluster, "DELETE /live/a", &[], "").await.expect(204);
    for other in [second, deleted.header("x-amz-version-id").unwrap()] {
        reads(other, None).await;
    }
}

#[tokio::test]
async fn an_empty_form_is_told_what_it_lacks() {
    let cluster = &Cluster::new(1).await;
    let form = "content-type: multipart/form-data; boundary=b\r\ncontent-length: 0\r\n";
    for line in ["POST ", "POST /"] {
        let answer = visit(cluster, line, form).await.expect(400);
        assert!(answer.body().contains("no field named"), "{}", answer.0);
    }
    visit(cluster, "POST ?delete", form).await.expect(403);
}
