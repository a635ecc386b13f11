//! The end of a drain, as the clients of the set's servers see it.

use anyhow::ensure;
use shardwright_client::Phase;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::front::{Front, send_to};
use crate::harness::{BUCKET, Cluster, KIB, Request, eventually};

#[tokio::test]
async fn a_drained_server_closes_its_port_and_finishes_its_requests_unless_it_is_kept() {
    let mut cluster = Cluster::formatted_sets(2, 1).await;
    cluster.open().await;
    let (client, endpoint) = (cluster.client_of(&[0]), cluster.endpoint(1).to_owned());
    let front = Front::start(&cluster.site, &format!("--endpoints {endpoint}")).await;
    eventually("the front to know both servers", async || {
        ensure!(front.log().contains("spares=1"));
        Ok(())
    })
    .await;

    for is_kept in [true, false] {
        let put = Request::new("PUT", &format!("http://{endpoint}/{BUCKET}/{is_kept}"));
        let put = put.signed(&cluster.credentials()).header("Expect: 100-continue");
        let mut left_bytes = 4 * KIB;
        let mut upload = send_to(&endpoint, put.head(left_bytes).as_bytes()).await;
        upload.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
        client.drain_set(1).await.unwrap();
        eventually("the port to close", async || {
            // A body that stalled would be given up.
            upload.write_all(b"x").await.unwrap();
            left_bytes -= 1;
            ensure!(TcpStream::connect(&endpoint).await.is_err());
            Ok(())
        })
        .await;
        assert_eq!(client.status().await.unwrap().sets[1].phase, Phase::Draining);
        let other = Request::new("PUT", &front.url(&format!("/{BUCKET}/other"))).chunked("x");
        assert_eq!(other.signed(&cluster.credentials()).send().await.0, 200);
        if is_kept {
            client.keep_set(1).await.unwrap();
        }

        upload.write_all(&vec![b'x'; left_bytes]).await.unwrap();
        let mut answer = String::new();
        upload.read_to_string(&mut answer).await.unwrap();
        assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
        if is_kept {
            cluster.serving().await;
        }
    }
    assert!(cluster.exit(1).await.success());
    for key in ["true", "false"] {
        assert_eq!(client.get(BUCKET, key).await.unwrap().unwrap().bytes, vec![b'x'; 4 * KIB]);
    }
}
