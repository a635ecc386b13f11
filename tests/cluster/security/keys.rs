//! Access keys and tokens, through servers that vote (0 to 2) and that do not (3 to 5).

use std::fs::{self, File};
use std::time::Duration;

use anyhow::ensure;
use rustix::process::Signal;
use shardwright_client::{
    Config, CredentialKind, Error, Grant, LogOp, LogQuery, NewCredential, Right,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::{Up, bearer};
use crate::harness::{BUCKET, Cluster, Request, eventually, fails, refusal, succeeds};

/// The bound that docs/keys.md promises. A busy machine can only make the test wait longer.
const REVOCATION_BOUND: Duration = Duration::from_secs(5);

pub fn key_for(grant: Grant) -> NewCredential {
    NewCredential::new(CredentialKind::Key, grant)
}

fn presign(up: &Up, id: usize, key: &Config, seconds: u64) -> String {
    up.request("GET", id, &format!("/{BUCKET}/k")).presigned(key, Duration::from_secs(seconds))
}

#[tokio::test]
async fn a_new_key_works_at_once_through_every_server() {
    let up = Up::new(2, "").await;
    for id in 0..6 {
        let (maker, wanted) = (up.at(5 - id, &up.founding_key()), Grant::everywhere(Right::Write));
        up.at(id, &up.founding_key()).put(BUCKET, "k", "v").await.unwrap();
        let made = maker.create_credential(&key_for(wanted)).await.unwrap();
        let key = Config { access_key: made.id, secret_key: made.secret.0, ..up.founding_key() };
        up.at(id, &key).put(BUCKET, "k", "v").await.unwrap();
    }
}

#[tokio::test]
async fn an_imported_key_keeps_its_id_and_secret_and_replaces_no_other_key() {
    let up = Up::new(2, "").await;
    let import = |id: &str, secret: &str, right: &str| {
        let path = up.site.path("secret");
        fs::write(&path, format!("{secret}\n")).unwrap();
        let mut command = up.command(&format!("key import {id} --right {right} --bucket {BUCKET}"));
        command.stdin(File::open(path).unwrap());
        command
    };
    let (id, secret) = ("ann+video@example.com", "from MinIO/+=");
    let key = Config { access_key: id.into(), secret_key: secret.into(), ..up.founding_key() };
    for _ in 0..2 {
        assert!(!succeeds(&mut import(id, secret, "write")).await.contains(secret));
    }
    for server in 0..6 {
        up.at(server, &key).put(BUCKET, "k", "v").await.unwrap();
    }
    assert_eq!(Request::get(&presign(&up, 4, &key, 3600)).send().await, (200, "v".into()));

    for (id, secret, right, complaint) in [
        (id, "another secret", "write", "another key has that id"),
        (id, secret, "admin", "another key has that id"),
        (&up.file.access_key, secret, "write", "another key has that id"),
        ("a/b,c", secret, "write", "letters, digits"),
        ("bob", "short", "write", "8 to 128 bytes"),
    ] {
        let said = fails(&mut import(id, secret, right)).await;
        assert!(said.contains(complaint), "{said}");
    }

    succeeds(&mut up.command(&format!("key revoke {id}"))).await;
    succeeds(&mut import(id, "another secret", "read")).await;
    sleep(REVOCATION_BOUND).await;
    assert_eq!(refusal(up.at(4, &key).get(BUCKET, "k").await), 403);
    let successor = up.at(4, &Config { secret_key: "another secret".into(), ..key });
    successor.get(BUCKET, "k").await.unwrap();
    assert_eq!(refusal(successor.put(BUCKET, "k", "w").await), 403);
}

#[tokio::test]
async fn a_key_can_do_nothing_beyond_its_limits() {
    let up = Up::new(2, "").await;
    let founder = up.at(0, &up.founding_key());
    founder.create_bucket("other").await.unwrap();
    let mine = founder.put(BUCKET, "k", "mine").await.unwrap().position.unwrap();
    let theirs = founder.put("other", "k", "theirs").await.unwrap().position.unwrap();
    let appended = founder.append("appended").await.unwrap();

    for (id, right) in [(1, "read"), (4, "write"), (5, "admin")] {
        let key = up.create_key(&format!("--right {right} --bucket {BUCKET} --bucket fresh")).await;
        let client = up.at(id, &key);
        assert_eq!(client.get(BUCKET, "k").await.unwrap().unwrap().bytes, "mine");
        assert_eq!(client.value_at(mine).await.unwrap(), "mine");
        assert_eq!(client.buckets().await.unwrap(), [BUCKET]);
        let lines = client.read_log(LogQuery::from(1)).await.unwrap();
        assert!(lines.iter().any(|line| line.position == mine));
        assert!(lines.iter().all(|line| line.bucket.as_deref() == Some(BUCKET)), "{lines:?}");

        assert_eq!(client.put(BUCKET, "new", "v").await.is_ok(), right != "read");
        assert_eq!(client.delete(BUCKET, "new").await.is_ok(), right != "read");
        assert_eq!(client.create_bucket("fresh").await.is_ok(), right == "admin");
        let refusals = [
            refusal(client.get("other", "k").await),
            refusal(client.put("other", "k", "v").await),
            refusal(client.delete("other", "k").await),
            refusal(client.list_all("other", "").await),
            refusal(client.create_bucket("third").await),
            refusal(client.value_at(theirs).await),
            refusal(client.value_at(appended).await),
            refusal(client.append("v").await),
            refusal(client.trim(2).await),
            refusal(client.status().await),
            refusal(client.suspended_buckets().await),
            refusal(client.create_credential(&key_for(Grant::everywhere(Right::Admin))).await),
            refusal(client.revoke_credential(&key.access_key).await),
        ];
        assert_eq!(refusals, [403; 13], "{right}");
        match right {
            "admin" => assert_eq!(client.credentials().await.unwrap(), [], "it sees only tokens"),
            _ => assert_eq!(refusal(client.credentials().await), 403),
        }
        let copy = up.request("PUT", id, &format!("/{BUCKET}/stolen"));
        let copy = copy.header("x-amz-copy-source: other/k").header("content-length: 0");
        let (_, answer) = copy.signed(&key).send().await;
        assert!(answer.contains("AccessDenied"), "{answer}");
    }

    let appender = up.at(3, &up.create_key("--right write --bucket shardwright").await);
    appender.append("more").await.unwrap();
    assert_eq!(appender.value_at(appended).await.unwrap(), "appended");
    let lines = appender.read_log(LogQuery::from(1)).await.unwrap();
    assert!(lines.iter().map(|line| line.op).eq([LogOp::Append; 2]));
    assert_eq!(refusal(appender.value_at(mine).await), 403);

    let watcher = up.at(3, &up.create_key("--right watch").await);
    watcher.status().await.unwrap();
    assert_eq!(refusal(watcher.buckets().await), 403);
    assert_eq!(refusal(watcher.read_log(LogQuery::from(1)).await), 403);
}

#[tokio::test]
async fn a_revoked_key_loses_its_requests_its_urls_and_its_follows_and_a_url_expires() {
    let up = Up::new(2, "").await;
    let key = up.create_key("--right write --label transcoder").await;
    let next = up.at(0, &key).put(BUCKET, "k", "v").await.unwrap().position.unwrap() + 1;
    let (url, brief) = (presign(&up, 4, &key, 3600), presign(&up, 4, &up.founding_key(), 1));
    assert_eq!(Request::get(&url).send().await, (200, "v".into()));
    let mut follows = Vec::new();
    for id in 0..6 {
        follows.push(up.at(id, &key).follow(LogQuery::from(next)).await.unwrap());
    }
    assert!(succeeds(&mut up.command("key list")).await.contains("transcoder"));

    succeeds(&mut up.command(&format!("key revoke {}", key.access_key))).await;
    sleep(REVOCATION_BOUND).await;
    for (id, mut follow) in follows.into_iter().enumerate() {
        assert_eq!(refusal(up.at(id, &key).get(BUCKET, "k").await), 403);
        assert_eq!(refusal(up.at(id, &key).put(BUCKET, "k", "w").await), 403);
        let end = follow.next().await;
        assert!(matches!(&end, Err(Error::Unknown(why)) if !why.contains("silent")), "{end:?}");
    }
    assert_eq!(Request::get(&url).send().await.0, 403);
    assert!(Request::get(&brief).send().await.1.contains("the URL has expired"));
    assert!(!succeeds(&mut up.command("key list")).await.contains("transcoder"));
}

#[tokio::test]
async fn a_server_that_has_missed_a_revocation_does_not_honour_the_key() {
    let up = Up::new(2, "").await;
    let key = up.create_key("--right write").await;
    let (client, founder) = (up.at(4, &key), up.at(0, &up.founding_key()));
    client.put(BUCKET, "k", "before").await.unwrap();
    up.signal(&[4], Signal::STOP);
    // By now, any question that the server had put to a voter has been answered.
    sleep(Duration::from_millis(500)).await;
    founder.revoke_credential(&key.access_key).await.unwrap();
    sleep(REVOCATION_BOUND).await;

    up.signal(&[0, 1, 2], Signal::STOP);
    up.signal(&[4], Signal::CONT);
    let heal = async {
        sleep(Duration::from_millis(500)).await;
        up.signal(&[0, 1, 2], Signal::CONT);
    };
    let (put, ()) = tokio::join!(client.put(BUCKET, "k", "after"), heal);
    assert!(put.is_err());
    let held = eventually("a read", async || Ok(founder.get(BUCKET, "k").await?)).await;
    assert_eq!(held.unwrap().bytes, "before");
}

#[tokio::test]
async fn the_founding_key_can_be_revoked_but_not_the_last_admin_key() {
    let up = Up::new(1, "").await;
    let revoke = |key: &Config| up.command(&format!("key revoke {}", key.access_key));
    up.create_key("--right write").await;
    up.create_key(&format!("--right admin --bucket {BUCKET}")).await;
    assert!(fails(&mut revoke(&up.founding_key())).await.contains("last admin key"));

    let heir = up.create_key("--right admin").await;
    succeeds(&mut revoke(&up.founding_key())).await;
    for id in 0..3 {
        // The revoked key must be refused at once, or it could issue a successor to itself.
        assert_eq!(refusal(up.at(id, &up.founding_key()).credentials().await), 403);
        assert_eq!(refusal(up.at(id, &up.founding_key()).buckets().await), 403);
        assert_eq!(refusal(up.at(id, &heir).revoke_credential(&heir.access_key).await), 409);
    }
    assert_eq!(up.at(0, &heir).credentials().await.unwrap().len(), 3);
}

#[tokio::test]
async fn a_token_works_under_its_prefix_until_it_is_revoked_even_in_the_middle_of_a_body() {
    let up = Up::new(2, "").await;
    let token = up.create_token(&format!("--bucket {BUCKET} --prefix live/")).await;
    let send = async |token: &str, method, path: &str| {
        let request = up.request(method, 4, &path.replace('B', BUCKET)).header(&bearer(token));
        if method == "PUT" { request.chunked("frames") } else { request }.send().await
    };
    assert_eq!(send(&token, "PUT", "/B/live/1.ts").await.0, 200);
    assert_eq!(send(&token, "GET", "/B/live/1.ts").await, (200, "frames".into()));
    assert_eq!(send(&token, "DELETE", "/B/live/1.ts").await.0, 204);
    for (method, path) in [
        ("PUT", "/B/live"),
        ("PUT", "/B/lives/1.ts"),
        ("PUT", "/other/live/1.ts"),
        ("GET", "/B?prefix=live/"),
        ("POST", "/B?delete"),
        ("DELETE", "/B"),
        ("GET", "/"),
        ("GET", "/shardwright/log"),
        ("GET", "/shardwright/log/1"),
        ("GET", "/shardwright/history"),
        ("POST", "/shardwright/history"),
        ("GET", "/shardwright/status"),
        ("GET", "/shardwright/keys"),
    ] {
        assert_eq!(send(&token, method, path).await.0, 403, "{method} {path}");
    }
    assert_eq!(send(&format!("{token}x"), "PUT", "/B/live/1.ts").await.0, 403);
    assert_eq!(send(&token[..token.len() - 1], "PUT", "/B/live/1.ts").await.0, 403);

    let mut slow = TcpStream::connect(&up.file.nodes[4].endpoint).await.unwrap();
    let (line, token_header) = (format!("PUT /{BUCKET}/live/2.ts HTTP/1.1"), bearer(&token));
    let rest = "host: x\r\nexpect: 100-continue\r\ncontent-length: 1\r\nconnection: close";
    slow.write_all(format!("{line}\r\n{token_header}\r\n{rest}\r\n\r\n").as_bytes()).await.unwrap();
    let mut go_on = [0; 25];
    slow.read_exact(&mut go_on).await.unwrap();
    assert_eq!(&go_on, b"HTTP/1.1 100 Continue\r\n\r\n");

    let listed = succeeds(&mut up.command("token list")).await;
    assert!(listed.contains(&format!("{BUCKET}/live/*")), "{listed}");
    succeeds(&mut up.command(&format!("token revoke {}", listed.split(' ').next().unwrap()))).await;
    sleep(REVOCATION_BOUND).await;
    slow.write_all(b"x").await.unwrap();
    let mut answer = String::new();
    slow.read_to_string(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.1 403"), "{answer}");
    assert_eq!(send(&token, "PUT", "/B/live/3.ts").await.0, 403);
    assert!(up.at(0, &up.founding_key()).list_all(BUCKET, "").await.unwrap().is_empty());
}

#[tokio::test]
async fn a_server_that_has_missed_a_revocation_names_no_bucket_to_that_key() {
    let mut cluster = Cluster::new(3).await;
    let client = cluster.client();
    client.create_bucket("customer").await.unwrap();
    // The metrics name the bucket of each token that has written through this server.
    let grant = Grant {
        right: Right::Write,
        buckets: Some(["customer".into()].into()),
        prefix: Some("live/".into()),
    };
    let token = client.create_credential(&NewCredential::new(CredentialKind::Token, grant)).await;
    let put = Request::new("PUT", &format!("http://{}/customer/live/1", cluster.endpoint(2)));
    let put = put.header(&format!("authorization: Bearer {}", token.unwrap().secret.0));
    assert_eq!(put.chunked("value").send().await.0, 200);
    let issued = client.create_credential(&key_for(Grant::everywhere(Right::Watch))).await.unwrap();
    let (key, server) = (Config::new(&issued.id, &issued.secret.0), cluster.endpoint(2).to_owned());
    let routes = ["status", "status?links=main", "metrics", "", "?json"];
    let names_bucket = async |route: &str| {
        // A forwarded request does not count as one from loopback, which needs no key.
        let request = Request::get(&format!("http://{server}/shardwright/{route}"));
        let (status, text) = request.header("via: 1.1 proxy").signed(&key).send().await;
        ensure!(status == 200, "{route:?} got {status}: {text}");
        Ok(text.contains("customer"))
    };
    for route in routes {
        eventually("the bucket to be named", async || {
            ensure!(names_bucket(route).await?, "{route:?} does not name it");
            Ok(())
        })
        .await;
    }

    // Without a majority, the server cannot know whether the key has been revoked.
    cluster.kill(&[0, 1]);
    sleep(REVOCATION_BOUND).await;
    for route in routes {
        assert!(!names_bucket(route).await.unwrap(), "{route:?} names the bucket");
    }

    cluster.start(&[0, 1]);
    cluster.serving().await;
    cluster.pause(&[2]);
    cluster.client_of(&[0, 1]).revoke_credential(&issued.id).await.unwrap();
    cluster.kill(&[0, 1, 2]);
    cluster.start(&[2]);
    cluster.until(2, "its disk to be loaded", |status| status.position > 0).await;
    for route in routes {
        assert!(!names_bucket(route).await.unwrap(), "{route:?} names the bucket");
    }
}
