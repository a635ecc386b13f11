//! Administrative requests: their author is checked in the replicated order, and they are logged.

use std::fs;

use anyhow::ensure;
use serde_json::Value;
use shardwright_client::{Config, Expiry, Grant, Right, SingleClient};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use super::Up;
use super::keys::key_for;
use crate::harness::{BUCKET, eventually, succeeds};

/// A request that a server has authorised, and whose body it is waiting for.
pub struct Held {
    connection: BufReader<TcpStream>,
    body: Vec<u8>,
}

impl Held {
    /// Intercepts the request that `send` makes, and passes only its head to a server. The body is
    /// declared as chunked, so that even an empty one can be held back.
    pub async fn new<T>(
        endpoint: &str,
        key: &Config,
        send: impl AsyncFnOnce(SingleClient) -> T,
    ) -> Held {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = SingleClient::single(&listener.local_addr().unwrap().to_string(), key);
        let intercept = async {
            let mut from_client = BufReader::new(listener.accept().await.unwrap().0);
            let (mut head, mut body) = (String::new(), Vec::new());
            for line in read_head(&mut from_client).await {
                match line.strip_prefix("content-length: ") {
                    Some(length) => body.resize(length.parse().unwrap(), 0),
                    None => head += &format!("{line}\r\n"),
                }
            }
            from_client.read_exact(&mut body).await.unwrap();
            (head, body)
        };
        let (_, (head, body)) = tokio::join!(send(client.unwrap()), intercept);

        let mut connection = BufReader::new(TcpStream::connect(endpoint).await.unwrap());
        let head = format!("{head}transfer-encoding: chunked\r\nexpect: 100-continue\r\n\r\n");
        connection.write_all(head.as_bytes()).await.unwrap();
        assert_eq!(read_head(&mut connection).await, ["HTTP/1.1 100 Continue"]);
        Held { connection, body }
    }

    /// Sends the body, and returns the status of the answer.
    pub async fn finish(mut self) -> u16 {
        let mut chunks = Vec::new();
        if !self.body.is_empty() {
            let size = format!("{:x}\r\n", self.body.len());
            chunks = [size.as_bytes(), &self.body, b"\r\n"].concat();
        }
        chunks.extend(b"0\r\n\r\n");
        self.connection.write_all(&chunks).await.unwrap();
        read_head(&mut self.connection).await[0][9..12].parse().unwrap()
    }
}

async fn read_head(connection: &mut BufReader<TcpStream>) -> Vec<String> {
    let (mut lines, mut head) = (connection.lines(), Vec::new());
    while let Some(line) = lines.next_line().await.unwrap().filter(|line| !line.is_empty()) {
        head.push(line);
    }
    head
}

#[tokio::test]
async fn a_request_that_is_held_open_while_its_admin_key_is_revoked_changes_nothing() {
    let up = Up::new(2, "").await;
    let founder = up.at(0, &up.founding_key());
    let admin = &key_for(Grant::everywhere(Right::Admin));
    let (everything, victim) = (&[String::new()], &up.file.access_key);
    let at_once = &[Expiry { prefix: String::new(), after_s: 1 }];
    founder.create_credential(admin).await.unwrap();
    let before = founder.append("before").await.unwrap();

    // Server 1 is a voter, and server 4 is not.
    for at in [1, 4].map(|id| &up.file.nodes[id].endpoint) {
        let key = &up.create_key("--right admin").await;
        let requests = [
            ("issue", Held::new(at, key, async |c| c.create_credential(admin).await).await),
            ("close", Held::new(at, key, async |c| c.close_bucket(BUCKET).await).await),
            ("open", Held::new(at, key, async |c| c.open_bucket(BUCKET, everything).await).await),
            ("expire", Held::new(at, key, async |c| c.set_expiries(BUCKET, at_once).await).await),
            ("create", Held::new(at, key, async |c| c.create_bucket("new").await).await),
            ("delete", Held::new(at, key, async |c| c.delete_bucket(BUCKET).await).await),
            ("trim", Held::new(at, key, async |c| c.trim(before + 1).await).await),
            ("drain", Held::new(at, key, async |c| c.drain_set(1).await).await),
            ("revoke", Held::new(at, key, async |c| c.revoke_credential(victim).await).await),
        ];
        founder.revoke_credential(&key.access_key).await.unwrap();
        let finish = async |(name, held): (_, Held)| (name, held.finish().await);
        let answers = futures::future::join_all(requests.map(finish)).await;
        assert!(answers.iter().all(|&(_, status)| status == 403), "{answers:?}");
    }
    assert_eq!(founder.credentials().await.unwrap().len(), 2);
    assert_eq!(founder.append("after").await.unwrap(), before + 1);
}

#[tokio::test]
async fn each_key_is_listed_with_its_issuer() {
    let up = Up::new(1, "").await;
    let parent = up.create_key("--right admin").await;
    let wanted = key_for(Grant::everywhere(Right::Read));
    let child = up.at(1, &parent).create_credential(&wanted).await.unwrap();
    let listed: Vec<Value> =
        serde_json::from_str(&succeeds(&mut up.command("key list --json")).await).unwrap();
    let issuers: Vec<_> = listed.iter().map(|key| key["issuer"].as_str()).collect();
    assert_eq!(issuers, [None, Some(&*up.file.access_key), Some(&*parent.access_key)]);

    succeeds(&mut up.command(&format!("key revoke {}", parent.access_key))).await;
    let text = succeeds(&mut up.command("key list")).await;
    let line = text.lines().find(|line| line.starts_with(&child.id)).unwrap();
    assert!(line.contains(&parent.access_key), "{text}");
}

#[tokio::test]
async fn every_voter_logs_each_change_of_access_with_its_author() {
    let up = Up::new(2, "").await;
    let key = up.create_key("--right admin").await;
    let admin = up.at(4, &key);
    admin.create_bucket("audited").await.unwrap();
    admin.open_bucket("audited", &["live/".into()]).await.unwrap();
    admin.open_bucket("audited", &["live/".into()]).await.unwrap();
    admin.close_bucket("audited").await.unwrap();
    admin.close_bucket("audited").await.unwrap();
    let rules = [Expiry { prefix: "live/".into(), after_s: 600 }];
    admin.set_expiries("audited", &rules).await.unwrap();
    admin.delete_bucket("audited").await.unwrap();
    let made = admin.create_credential(&key_for(Grant::everywhere(Right::Read))).await.unwrap();
    admin.revoke_credential(&made.id).await.unwrap();

    let expected = [
        "create the bucket audited with the ACL private",
        "set the policy of audited to open these prefixes (1): [\"live/\"]",
        "remove the policy of audited",
        "(1): [\"live/\" objects expire after 600 s",
        "delete the bucket audited",
        &format!("issue the key {} with the right Read over all buckets", made.id),
        &format!("revoke the credential {}", made.id),
    ];
    let author = format!("author={}", key.access_key);
    for voter in 0..3 {
        let logged = eventually("the last change to be logged", async || {
            let log = fs::read_to_string(up.site.path(&format!("node-{voter}.log")))?;
            ensure!(log.contains(expected[6]), "server {voter} has not logged it");
            Ok(log)
        });
        let log = logged.await;
        let lines: Vec<_> = log.lines().filter(|line| line.contains(&author)).collect();
        assert_eq!(lines.len(), expected.len(), "{lines:#?}");
        assert!(lines.iter().zip(expected).all(|(line, text)| line.contains(text)), "{lines:#?}");
    }
}
