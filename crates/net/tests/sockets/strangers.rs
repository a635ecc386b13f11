//! Garbage, impostors and mistakes deliver nothing and crash nothing.

use rand::prelude::*;
use shardwright_core::model::ids::ServerId;
use shardwright_env::{Lane, MAX_FRAME_BYTES};
use shardwright_net::{Authority, Credentials, Mesh, Options};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::harness::*;

/// The next thing that A hears is an honest peer.
async fn assert_undisturbed(cluster: &Cluster, a: &mut Server) {
    let c = cluster.start(C).await;
    assert!(c.send(A, Lane::Order, "honest"));
    assert_eq!(a.next().await, Event::Frame(C, Lane::Order, "honest".into()));
}

#[tokio::test]
async fn garbage_on_the_port_is_hung_up_on() {
    let cluster = Cluster::new();
    let mut a = cluster.start(A).await;
    let rng = &mut StdRng::seed_from_u64(1);
    for prefix in [&b""[..], b"GET / HTTP/1.1\r\n", b"\x16\x03\x01\x00\x80\x01"].repeat(50) {
        let mut garbage = prefix.to_vec();
        garbage.extend((0..rng.random_range(0..2000)).map(|_| rng.random::<u8>()));
        let mut socket = TcpStream::connect(cluster.addresses[&A]).await.unwrap();
        socket.write_all(&garbage).await.unwrap();
        socket.shutdown().await.ok();
        closed(socket).await;
    }
    assert_undisturbed(&cluster, &mut a).await;
}

#[tokio::test]
async fn silent_sockets_neither_lock_peers_out_nor_stay() {
    let cluster = Cluster::new();
    let mut a = cluster.start(A).await;
    let mut silent = Vec::new();
    for _ in 0..300 {
        silent.push(TcpStream::connect(cluster.addresses[&A]).await.unwrap());
    }
    assert_undisturbed(&cluster, &mut a).await;
    for socket in silent {
        closed(socket).await;
    }
}

#[tokio::test]
async fn a_caller_needs_another_servers_certificate_and_a_known_protocol() {
    let cluster = Cluster::new();
    let mut a = cluster.start(A).await;
    let ours = |id| Some(cluster.authority.issue(id).unwrap());
    let foreign = Authority::generate().unwrap().issue(B).unwrap();
    for (credentials, protocol) in [
        (None, "shardwright/11/write"),
        (Some(foreign), "shardwright/11/write"),
        (Some(Authority::generate().unwrap().issue(ServerId(9)).unwrap()), "shardwright/11/write"),
        (ours(A), "shardwright/11/write"),
        (ours(B), "shardwright/2/write"),
        (ours(B), ""),
    ] {
        // In TLS 1.3 a caller finishes its handshake before its certificate has been checked.
        if let Ok(mut stream) = cluster.call(credentials, protocol).await {
            stream.write_all(b"\x04\0\0\0evil").await.ok();
            closed(stream).await;
        }
    }
    assert_undisturbed(&cluster, &mut a).await;

    // The same call is heard with our own authority's certificate, so that alone made the difference.
    let mut newcomer = cluster.call(ours(ServerId(9)), "shardwright/11/write").await.unwrap();
    newcomer.write_all(b"\x04\0\0\0good").await.unwrap();
    newcomer.flush().await.unwrap();
    let heard = Event::Frame(ServerId(9), Lane::Write, "good".into());
    while a.next().await != heard {}
}

#[tokio::test]
async fn the_wrong_server_at_an_address_is_sent_nothing() {
    let cluster = Cluster::new();
    let foreign = Authority::generate().unwrap().issue(B).unwrap();
    let _b = Server::start(Options { credentials: foreign, ..cluster.options(B) }).await;
    let mut a = cluster.start(A).await;

    let mut options = cluster.options(C);
    options.listen = "127.0.0.1:0".into();
    options.peers.insert(ServerId(3), cluster.addresses[&A].to_string());
    let mut confused = Server::start(options).await;
    for peer in [B, ServerId(3)] {
        assert!(confused.send(peer, Lane::Write, "secret"));
        assert_eq!(confused.next().await, Event::Broken(peer, Lane::Write));
        assert!(!confused.send(peer, Lane::Write, "secret"));
    }
    assert_undisturbed(&cluster, &mut a).await;
}

#[tokio::test]
async fn a_malformed_stream_delivers_only_the_frames_before_the_fault() {
    let cluster = Cluster::new();
    let mut a = cluster.start(A).await;
    let rng = &mut StdRng::seed_from_u64(2);
    for round in 0..90 {
        let noise: Vec<u8> = (0..rng.random_range(1..50_000)).map(|_| rng.random()).collect();
        let mut b = cluster.call_as(B).await;
        b.write_u32_le(noise.len() as u32).await.unwrap();
        b.write_all(&noise).await.unwrap();
        b.flush().await.unwrap();
        assert!(a.next().await == Event::Frame(B, Lane::Write, noise.clone().into()));
        match round % 3 {
            0 => b.write_u32_le(rng.random_range(MAX_FRAME_BYTES as u32 + 1..=u32::MAX)).await,
            1 => {
                b.write_all(b"\x09\0\0\0short").await.unwrap();
                b.get_mut().0.shutdown().await
            }
            _ => b.get_mut().0.write_all(&[&b"\x17\x03\x03\0\x20"[..], &[1; 32]].concat()).await,
        }
        .unwrap();
        assert_eq!(a.next().await, Event::Broken(B, Lane::Write));
        closed(b).await;
    }
    assert_undisturbed(&cluster, &mut a).await;
}

#[tokio::test]
async fn mistakes_in_the_options_are_named() {
    let cluster = Cluster::new();
    let good = cluster.options(A);
    let complaint = async |credentials| {
        Mesh::bind(Options { credentials, ..good.clone() }).await.err().unwrap().to_string()
    };
    let (of_a, of_b) = (good.credentials.clone(), cluster.options(B).credentials);
    assert!(complaint(of_b.clone()).await.contains("not a certificate of server 0"));
    let mismatched = Credentials { key_pem: of_b.key_pem, ..of_a.clone() };
    assert!(complaint(mismatched).await.contains("the server's key"));
    let garbled = Credentials { ca_pem: "nonsense".into(), ..of_a.clone() };
    assert!(complaint(garbled).await.contains("the authority's certificate"));
    let _a = cluster.start(A).await;
    assert!(complaint(of_a).await.contains("cannot listen for peers on 127.0.0.1:"));
}
