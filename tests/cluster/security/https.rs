//! HTTPS, with our own clients.

use std::fs;
use std::io::ErrorKind::WouldBlock;

use anyhow::ensure;
use shardwright_client::{Config, Error, Trust};
use shardwright_net::HttpsAuthority;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::Up;
use crate::exhaustion::allow_many_sockets;
use crate::harness::{BUCKET, MIB, PATIENCE, Value, eventually, shardwright, succeeds, tls};

#[tokio::test]
async fn our_commands_speak_https_also_to_a_set_that_is_added() {
    let up = Up::new(1, "--https").await;
    up.at(0, &up.founding_key()).put(BUCKET, "film", Value::fresh(3 * MIB).bytes()).await.unwrap();
    succeeds(&mut up.command("bench put --rate 50 --duration 1 --warmup 0 --quiet")).await;

    succeeds(shardwright("cluster add-set --dir").arg(up.site.dir())).await;
    let added = shardwright_client::ClusterFile::load(&up.site.path("cluster.json")).unwrap();
    let mut ls = shardwright("");
    ls.env("AWS_ACCESS_KEY_ID", &up.file.access_key)
        .env("AWS_SECRET_ACCESS_KEY", &up.file.secret_key);
    ls.env("AWS_CA_BUNDLE", up.file.ca.as_ref().unwrap());
    ls.args(["ls", BUCKET, "--endpoints", &format!("https://{}", added.nodes[4].endpoint)]);
    assert!(succeeds(&mut ls).await.contains("film"));

    let plain = Config { https: false, ..up.founding_key() };
    assert!(up.at(0, &plain).health().await.is_err());
}

#[tokio::test]
async fn a_certificate_is_checked_and_can_be_replaced_without_a_restart() {
    let up = Up::new(1, "--https").await;
    let mut authority = HttpsAuthority::generate().unwrap();
    let [misnamed, right] =
        ["elsewhere.example", "127.0.0.1"].map(|name| authority.issue(vec![name.into()]).unwrap());
    fs::write(up.site.path("own-ca.pem"), authority.cert_pem().unwrap()).unwrap();
    let trusting = |name| Config { trust: Trust::only(up.site.path(name)), ..up.founding_key() };
    let complaint = async |config| match up.at(0, &config).health().await {
        Err(Error::NotSent(why)) => why,
        other => format!("{other:?}"),
    };
    for ca in ["own-ca.pem", "tls/ca.pem"] {
        assert!(complaint(trusting(ca)).await.contains("invalid peer certificate"));
    }

    let install =
        |extension, pem| fs::write(up.site.path(&format!("tls/node-0-https.{extension}")), pem);
    let (cert, key) = misnamed;
    install("pem", cert).unwrap();
    eventually("the half-replaced pair to be noticed", async || {
        let log = fs::read_to_string(up.site.path("node-0.log"))?;
        ensure!(log.contains("keeping the earlier HTTPS certificate"));
        Ok(())
    })
    .await;
    up.at(0, &up.founding_key()).health().await.unwrap();
    install("key", key).unwrap();
    eventually("the wrong name to be refused", async || {
        ensure!(complaint(trusting("own-ca.pem")).await.contains("not valid for name"));
        Ok(())
    })
    .await;

    let (cert, key) = right;
    install("pem", cert).and(install("key", key)).unwrap();
    eventually("the right one", async || Ok(up.at(0, &trusting("own-ca.pem")).health().await?))
        .await;
}

/// An encoder that closes its socket with a ticket unread loses the end of its segment.
#[tokio::test]
async fn a_server_sends_nothing_between_its_handshake_and_its_answer() {
    let up = Up::new(1, "--https").await;
    let ca = up.file.ca.as_ref().unwrap();
    assert_eq!(tls::tickets_sent_by(&up.file.nodes[0].endpoint, ca).await, 0);
}

#[tokio::test]
async fn unfinished_handshakes_count_as_stalls() {
    const PLACES: usize = 3584;
    allow_many_sockets();
    let up = Up::new(1, "--https").await;
    // One whole record, of a hello that says that it has 64 kB.
    let start = [&[22, 3, 1, 40, 4, 1, 0, 250, 0][..], &[0; 40 * 256]].concat();
    let begin = async || {
        let mut socket = TcpStream::connect(&up.file.nodes[0].endpoint).await.unwrap();
        socket.write_all(&start).await.unwrap();
        socket
    };
    let mut sockets = Vec::new();
    for _ in 0..PLACES + 500 {
        sockets.push(begin().await);
    }
    let is_open = |it: &&TcpStream| it.try_read(&mut [0]).is_err_and(|it| it.kind() == WouldBlock);
    // Room is made as a new one comes.
    eventually("the excess to be closed", async || {
        let open = sockets.iter().filter(is_open).count();
        sockets.push(begin().await);
        ensure!(open.abs_diff(PLACES) < 20, "{open} are open");
        Ok(())
    })
    .await;
    up.at(0, &up.founding_key()).put(BUCKET, "key", "value").await.unwrap();
    let mut long = begin().await;
    long.write_all(&[&[22, 3, 1, 40, 0][..], &[0; 40 * 256]].concat()).await.unwrap();
    _ = timeout(PATIENCE / 4, long.read(&mut [0])).await.expect("a long handshake goes on");
}
