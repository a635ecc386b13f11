//! Files and messages of another release are refused, and are never mistaken for damage.

use std::fs;

use anyhow::ensure;
use shardwright_core::model::seal::checksum;
use shardwright_core::model::stored::Format;
use shardwright_store::frame::HEADER_BYTES;
use shardwright_store::{OsDisk, note};
use tokio::net::TcpStream;

use crate::harness::{Cluster, KIB, Values, eventually, fails, files, tls};

const TRAILER_BYTES: usize = HEADER_BYTES + 8;

/// Turns a frame into a valid one of version 2. Its checksum also covers 16 bytes that say where
/// the frame lies. A CRC is linear, so it can be corrected without knowing those.
fn renew(frame: &mut [u8]) {
    let mut change = [0; 12 + HEADER_BYTES];
    change[16] = frame[4] ^ 2;
    let change = checksum(&change) ^ checksum(&[0; 12 + HEADER_BYTES]);
    frame.iter_mut().zip(change.to_le_bytes()).for_each(|(byte, bits)| *byte ^= bits);
    frame[4] = 2;
}

/// A cluster whose server 0 has values, and has been killed.
async fn used_cluster() -> (Cluster, Values) {
    let mut cluster = Cluster::uncached(3).await;
    let values = Values::write(&cluster.client(), [100 * KIB; 8]).await;
    cluster.settled().await;
    cluster.kill(&[0]);
    (cluster, values)
}

async fn assert_unharmed(mut cluster: Cluster, values: Values) {
    cluster.start(&[0]);
    assert_eq!(cluster.settled().await.nodes[0].incarnation, 1);
    cluster.depend_on(&[0]);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn each_kind_of_file_is_refused_if_its_frames_are_newer() {
    let (cluster, values) = used_cluster().await;
    let dir = cluster.data_dir(0);
    note::save(&OsDisk::open(dir).unwrap(), cluster.owner(0), "addresses", &Vec::<u8>::new())
        .unwrap();
    let largest = |name| files::under(&dir.join(name)).into_iter().max_by_key(|it| files::len(it));
    // The index's tables are reached only through its manifest, whose version covers them.
    for name in ["version", "identity", "addresses", "index/manifest", "raft", "shares"] {
        let path = largest(name).expect(name);
        let old = fs::read(&path).unwrap();
        let mut new = old.clone();
        renew(&mut new);
        if name == "shares" && new[old.len() - TRAILER_BYTES..][4..7] == [1, b'T', 8] {
            renew(&mut new[old.len() - TRAILER_BYTES..]);
        }
        fs::write(&path, &new).unwrap();
        let complaint = fails(&mut cluster.command("node", 0)).await;
        assert!(complaint.contains("does not know: a frame of version 2"), "{name}: {complaint}");
        assert!(fs::read(&path).unwrap() == new, "{name} was changed");
        fs::write(&path, old).unwrap();
    }
    assert_unharmed(cluster, values).await;
}

#[tokio::test]
async fn a_subscribers_note_of_its_history_is_refused_if_newer_and_written_again_if_rotten() {
    let mut cluster = super::two_sets(1).await;
    let path = cluster.data_dir(1).join("followed");
    eventually("the history to be noted", async || Ok(fs::metadata(&path)?)).await;
    cluster.kill(&[1]);
    let old = fs::read(&path).unwrap();
    let mut new = old.clone();
    renew(&mut new);
    fs::write(&path, &new).unwrap();
    let complaint = fails(&mut cluster.command("node", 1)).await;
    assert!(complaint.contains("does not know: a frame of version 2"), "{complaint}");
    assert!(fs::read(&path).unwrap() == new, "it was changed");

    fs::write(&path, old).unwrap();
    files::flip(&path, [HEADER_BYTES as u64]);
    let rotten = fs::read(&path).unwrap();
    cluster.start(&[1]);
    assert_eq!(cluster.settled().await.nodes[1].incarnation, 1);
    eventually("the note to be written again", async || {
        ensure!(fs::read(&path)? != rotten);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_directory_of_another_version_is_left_alone_even_if_one_note_is_lost() {
    let (cluster, values) = used_cluster().await;
    let dir = cluster.data_dir(0);
    let sound = files::contents(dir);
    for (kept, lost, version) in
        [("version", "identity", Format::CURRENT.0 + 1), ("identity", "version", 6)]
    {
        note::save(&OsDisk::open(dir).unwrap(), cluster.owner(0), kept, &version).unwrap();
        fs::remove_file(dir.join(lost)).unwrap();
        let (before, complaint) =
            (files::contents(dir), fails(&mut cluster.command("node", 0)).await);
        assert!(complaint.contains(&format!("in format version {version}, and")), "{complaint}");
        assert!(files::contents(dir) == before);
        sound.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }
    assert_unharmed(cluster, values).await;
}

#[tokio::test]
async fn a_peer_of_another_version_is_refused_and_named() {
    let cluster = Cluster::new(1).await;
    let config: toml::Table = fs::read_to_string(cluster.config(0)).unwrap().parse().unwrap();
    let address = config["peer_listen"].as_str().unwrap();
    let mut client = tls::trusting(&cluster.site.path("tls/ca.pem"));
    client.alpn_protocols = vec![b"shardwright/7/order".into()];
    let stream = TcpStream::connect(address).await.unwrap();
    let answer = tls::handshake(stream, client, "any").await.unwrap_err().to_string();
    assert!(answer.contains("NoApplicationProtocol"), "{answer}");
    cluster.printed(&[0], "speaks version 7 of the wire format").await;
}
