//! Bad input gets a clear error, stores nothing and crashes nothing.
//!
//! Crashes need no assertion here: a [`Cluster`] fails its test if a server ends by itself.

use std::fs;
use std::net::Ipv4Addr;

use shardwright_client::{Config, LogQuery, SingleClient};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{
    BUCKET, Cluster, KIB, MIB, PATIENCE, Site, Value, Values, fails, files, refusal, shardwright,
};

/// The bytes of a correctly signed PUT, as our client sends them.
pub async fn signed_put(cluster: &Cluster, value: Value) -> Vec<u8> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let client = SingleClient::single(&address, &cluster.credentials()).unwrap();
    let (bytes, mut request) = (value.bytes(), Vec::new());
    let _unanswered = tokio::join!(client.put(BUCKET, "key", bytes.clone()), async {
        let (mut socket, _) = listener.accept().await.unwrap();
        while !request.ends_with(&bytes) {
            assert_ne!(socket.read_buf(&mut request).await.unwrap(), 0);
        }
    });
    request
}

/// Sends bytes, and returns the start of the answer, which is empty if the server just hangs up.
async fn exchange(address: &str, request: &[u8], then_close: bool) -> String {
    let mut socket = TcpStream::connect(address).await.unwrap();
    if socket.write_all(request).await.is_ok() && then_close {
        let _ = socket.shutdown().await;
    }
    let mut answer = Vec::with_capacity(64 * KIB);
    let _ = tokio::time::timeout(PATIENCE, socket.read_buf(&mut answer)).await.unwrap();
    String::from_utf8_lossy(&answer).into_owned()
}

async fn assert_nothing_is_stored(cluster: &mut Cluster) {
    assert_eq!(cluster.client().read_log(LogQuery::from(2)).await.unwrap(), []);
    assert_eq!(cluster.settled().await.live_bytes, 0);
    for id in cluster.all() {
        let bytes = files::allocated_bytes(&cluster.data_dir(id).join("shares"));
        assert!(bytes < 64 * KIB as u64, "server {id} keeps {bytes} bytes of shares");
    }
}

#[tokio::test]
async fn wrong_credentials_and_names_are_refused() {
    let mut cluster = Cluster::new(3).await;
    let right = cluster.credentials();
    let wrong_secret = Config::new(&right.access_key, "wrong");
    for config in [wrong_secret, Config::new("STRANGER", &right.secret_key)] {
        let stranger = SingleClient::single(cluster.endpoint(0), &config).unwrap();
        assert_eq!(refusal(stranger.put(BUCKET, "key", "value").await), 403);
        assert_eq!(refusal(stranger.get(BUCKET, "key").await), 403);
        assert_eq!(refusal(stranger.append("value").await), 403);
        assert_eq!(refusal(stranger.trim(2).await), 403);
        assert_eq!(refusal(stranger.status().await), 403);
    }
    let unsigned = b"PUT /test/key HTTP/1.1\r\nhost: a\r\ncontent-length: 1\r\n\r\nx";
    assert!(exchange(cluster.endpoint(0), unsigned, false).await.starts_with("HTTP/1.1 403"));

    let server = cluster.at(0);
    let too_long = server.put(BUCKET, &"k".repeat(1025), "value").await.unwrap_err();
    assert!(too_long.has_code("KeyTooLongError"), "{too_long}");
    assert_eq!(refusal(server.create_bucket("Not_A_Bucket").await), 400);
    assert!(server.create_bucket("shardwright").await.unwrap_err().status().is_some());
    assert_nothing_is_stored(&mut cluster).await;
    server.put(BUCKET, &"k".repeat(1024), "value").await.unwrap();
}

#[tokio::test]
async fn a_body_that_is_altered_or_cut_short_leaves_nothing_behind() {
    let mut cluster = Cluster::new(3).await;
    // With the larger size, whole packs have been dispersed before the server can see the fault.
    for size in [100 * KIB, 13 * MIB] {
        let mut request = signed_put(&cluster, Value::fresh(size)).await;
        let answer = exchange(cluster.endpoint(0), &request[..request.len() - 1], true).await;
        assert!(answer.is_empty() || answer.starts_with("HTTP/1.1 400"), "{answer}");
        *request.last_mut().unwrap() ^= 1;
        let answer = exchange(cluster.endpoint(1), &request, false).await;
        assert!(answer.starts_with("HTTP/1.1 400"), "{answer}");
    }
    assert_nothing_is_stored(&mut cluster).await;

    let intact = signed_put(&cluster, Value::fresh(KIB)).await;
    assert!(exchange(cluster.endpoint(0), &intact, false).await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn garbage_on_either_port_disturbs_nothing() {
    let mut cluster = Cluster::new(3).await;
    let values = Values::write(&cluster.client(), [KIB, MIB]).await;
    let tls_like = [&[0x16, 3, 1, 0x3f, 0xff][..], &Value::fresh(20 * KIB).bytes()].concat();
    let garbage = [&[][..], &[0; 4096], &[0xff; 4096], &tls_like, &Value::fresh(MIB).bytes()];
    let mut silent = Vec::new();
    for first_port in [cluster.site.port(), cluster.site.port() + 3] {
        for address in (0..3).map(|id| format!("127.0.0.1:{}", first_port + id)) {
            silent.push(TcpStream::connect(&address).await.unwrap());
            for bytes in garbage {
                assert!(!exchange(&address, bytes, true).await.contains("200 OK"));
            }
        }
    }
    assert_eq!(cluster.settled().await.position, 3);
    for id in cluster.all() {
        values.check(&cluster.at(id)).await;
    }
}

#[tokio::test]
async fn a_port_in_use_is_named() {
    let mut cluster = Cluster::formatted(1).await;
    for port in [cluster.site.port(), cluster.site.port() + 1] {
        let _taken = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await.unwrap();
        let complaint = fails(&mut cluster.command("node", 0)).await;
        assert!(
            complaint.contains(&port.to_string()) && complaint.contains("in use"),
            "{complaint}"
        );
    }
    cluster.open().await;
}

#[tokio::test]
async fn a_bad_configuration_is_explained() {
    let cluster = Cluster::formatted(1).await;
    let good = fs::read_to_string(cluster.config(0)).unwrap();
    for (name, value) in [("pack_bytes", 1), ("no_such_setting", 1)] {
        cluster.tune(&[0], &[(name, value)]);
        assert!(fails(&mut cluster.command("node", 0)).await.contains(name));
        fs::write(cluster.config(0), &good).unwrap();
    }
    let name = cluster.config(0).file_name().unwrap().to_str().unwrap();
    for text in ["", "not = [toml", &good[..good.len() / 4]] {
        fs::write(cluster.config(0), text).unwrap();
        assert!(fails(&mut cluster.command("node", 0)).await.contains(name));
    }
    fs::remove_file(cluster.config(0)).unwrap();
    assert!(fails(&mut cluster.command("node", 0)).await.contains(name));
}

#[tokio::test]
async fn an_even_number_of_servers_is_refused() {
    let site = Site::new(1).await;
    for arguments in ["cluster up --nodes 4", "cluster up --nodes 0", "cluster init --hosts a,b"] {
        let complaint = fails(shardwright(arguments).arg("--dir").arg(site.dir())).await;
        assert!(complaint.contains("odd"), "{complaint}");
    }
    assert!(files::under(site.dir()).is_empty());
}

#[tokio::test]
async fn a_directory_in_use_is_not_formatted_initialised_or_taken_by_another_server() {
    let mut cluster = Cluster::new(3).await;
    let values = Values::write(&cluster.client(), [KIB, MIB]).await;
    assert!(fails(&mut cluster.command("format", 0)).await.contains("in use"));
    assert!(fails(&mut cluster.command("node", 0)).await.contains("in use"));

    cluster.kill(&cluster.all());
    assert!(fails(&mut cluster.command("format", 0)).await.contains("already holds"));
    fails(shardwright("cluster init --hosts 127.0.0.1 --dir").arg(cluster.site.dir())).await;
    let swap = || {
        let (a, b, spare) = (cluster.data_dir(0), cluster.data_dir(1), cluster.site.path("spare"));
        [(a, &*spare), (b, a), (&spare, b)]
            .iter()
            .for_each(|(from, to)| fs::rename(from, to).unwrap());
    };
    swap();
    assert!(fails(&mut cluster.command("node", 0)).await.contains("belongs to server 1"));
    swap();

    cluster.start(&[0, 1]);
    values.check(&cluster.client()).await;
}
