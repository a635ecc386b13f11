//! Servers that are not the cluster's, and clients that are too slow or ask too much.

use std::fs;

use shardwright_client::NodeState;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::{Up, bearer};
use crate::harness::{
    BUCKET, Cluster, PATIENCE, Request, eventually, fails, files, shardwright, succeeds, tls,
};

#[tokio::test]
async fn a_server_with_another_clusters_certificate_is_kept_out_though_it_knows_all_else() {
    let mut cluster = Cluster::formatted(3).await;
    let other = cluster.site.path("other");
    succeeds(shardwright("cluster init --hosts a,b,c --dir").arg(&other)).await;

    // The server keeps the right id, address and data. Only its certificate is of another cluster.
    let config = fs::read_to_string(cluster.config(2)).unwrap();
    let foreign = format!("{}/tls/", other.display());
    fs::write(cluster.config(2), config.replace("tls/node", &format!("{foreign}node"))).unwrap();
    assert!(fails(&mut cluster.command("node", 2)).await.contains("not a certificate of server 2"));
    fs::write(cluster.config(2), config.replace("tls/", &foreign)).unwrap();
    cluster.start(&[2]);
    // A server logs only its first failure to reach a peer, so server 2 must be listening by then.
    let stranger = cluster.endpoint(2).to_owned();
    eventually("it to listen", async || Ok(TcpStream::connect(&stranger).await?)).await;
    cluster.start(&[0, 1]);
    let client = cluster.client_of(&[0, 1]);
    client.create_bucket(BUCKET).await.unwrap();
    client.put(BUCKET, "confidential-name", "v").await.unwrap();
    cluster.printed(&[0, 1], "invalid peer certificate").await;
    cluster
        .until(0, "it to count as down", |status| status.nodes[2].state == NodeState::Down)
        .await;
    assert!(cluster.at(2).health().await.is_err());
    let has_heard = |id| {
        let files = files::under(cluster.data_dir(id)).into_iter().flat_map(fs::read);
        files.into_iter().any(|bytes| bytes.windows(12).any(|at| at == b"confidential"))
    };
    assert_eq!([0, 1, 2].map(has_heard), [true, true, false]);
}

#[tokio::test]
async fn a_caller_without_a_certificate_gets_nothing_from_the_peers_port() {
    let up = Up::new(1, "").await;
    let stream = TcpStream::connect(("127.0.0.1", up.site.port() + 3)).await.unwrap();
    let config = tls::trusting(&up.site.path("tls/ca.pem"));
    // In TLS 1.3 the client finishes its handshake before the server has judged it.
    let mut secured =
        tls::handshake(stream, config, "server-0.shardwright.internal").await.unwrap();
    let complaint = secured.read_u8().await.unwrap_err().to_string();
    assert!(complaint.contains("CertificateRequired"), "{complaint}");
}

/// Sends some bytes and no more, and returns all that comes before the server hangs up.
async fn answer(address: &str, request: String) -> String {
    let (mut stream, mut answer) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    stream.write_all(request.as_bytes()).await.unwrap();
    let end = timeout(PATIENCE, stream.read_to_end(&mut answer)).await;
    end.expect("the server waits for ever").ok();
    String::from_utf8_lossy(&answer).into()
}

#[tokio::test]
async fn a_stalled_handshake_is_hung_up_on() {
    let up = Up::new(1, "--https").await;
    assert_eq!(answer(&up.file.nodes[0].endpoint, "\x16\x03\x01".into()).await, "");
}

#[tokio::test]
async fn slow_and_oversized_requests_are_refused_and_store_nothing() {
    let up = Up::new(1, "").await;
    let token = bearer(&up.create_token(&format!("--bucket {BUCKET} --prefix k")).await);
    let put = |rest: &str| {
        let request = format!("PUT /{BUCKET}/k HTTP/1.1\r\nhost: x\r\n{token}\r\n{rest}");
        answer(&up.file.nodes[0].endpoint, request)
    };
    let (headers, body, huge_body, huge_headers) = tokio::join!(
        put("content-le"),
        put("content-length: 10\r\n\r\nhalf"),
        put("content-length: 6000000000\r\n\r\n"),
        put(&format!("x-padding: {}\r\n\r\n", "x".repeat(100_000))),
    );
    assert!(!headers.contains(" 200 "), "{headers}");
    assert!(body.contains("RequestTimeout"), "{body}");
    assert!(huge_body.contains("EntityTooLarge"), "{huge_body}");
    assert!(huge_headers.starts_with("HTTP/1.1 431"), "{huge_headers}");
    assert!(up.at(0, &up.founding_key()).list_all(BUCKET, "").await.unwrap().is_empty());
}

#[tokio::test]
async fn loopback_may_watch_without_a_token_only_under_cluster_up() {
    let (up, initialised) = (Up::new(1, "").await, Cluster::new(1).await);
    for route in ["/shardwright/metrics", "/shardwright/", "/shardwright/?json"] {
        assert_eq!(Request::get(&up.url(0, route)).send().await.0, 200, "{route}");
        for header in ["Host: shardwright.test", "X-Forwarded-For: 192.0.2.1"] {
            assert_eq!(
                Request::get(&up.url(0, route)).header(header).send().await.0,
                401,
                "{header}"
            );
        }
        let url = format!("http://{}{route}", initialised.endpoint(0));
        assert_eq!(Request::get(&url).send().await.0, 401, "{route}");
    }
    succeeds(shardwright("status --cluster").arg(initialised.site.dir())).await;
}
