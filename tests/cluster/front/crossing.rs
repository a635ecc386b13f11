//! Writes of different kinds, or of different runs of an encoder, that must not pass each other.

use std::time::Duration;

use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::Origin;
use crate::harness::{BUCKET, KIB, PATIENCE, Request};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Put(usize),
    Copy,
    Batch,
}

impl Origin {
    /// A signed write that leaves a key with the value of `live/WHICH`, unless it deletes it.
    fn write_of(&self, kind: Kind, name: &str, which: &str) -> Vec<u8> {
        match kind {
            Kind::Put(bytes) => self.signed_put(name, which.repeat(bytes).as_bytes()),
            Kind::Copy => {
                let source = format!("x-amz-copy-source: {BUCKET}/live/{which}");
                self.signed("PUT", name, &[&source]).head(0).into()
            }
            Kind::Batch => {
                let body = format!("<Delete><Object><Key>live/{name}</Key></Object></Delete>");
                let post = Request::new("POST", &self.front.url(&format!("/{BUCKET}?delete")));
                (post.signed(&self.cluster.credentials()).head(body.len()) + &body).into()
            }
        }
    }

    async fn with_sources() -> Origin {
        let origin = Origin::new("").await;
        for name in ["a", "b"] {
            origin.cluster.client().put(BUCKET, &format!("live/{name}"), name).await.unwrap();
        }
        origin
    }
}

/// Reads an answer that ends with these bytes, and returns its status.
async fn status(client: &mut TcpStream, end: &str) -> u16 {
    let mut answer = String::new();
    while !answer.ends_with(end) {
        answer.push(timeout(PATIENCE, client.read_u8()).await.unwrap().unwrap().into());
    }
    answer[9..12].parse().unwrap()
}

#[tokio::test]
async fn a_copy_behind_a_503_on_its_connection_does_not_undo_a_later_put() {
    let mut origin = Origin::with_sources().await;
    let copy = |name| {
        format!(
            "PUT /{BUCKET}/live/{name} HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {}\r\n\
             x-amz-copy-source: {BUCKET}/live/a\r\nContent-Length: 0\r\n\r\n",
            origin.token
        )
    };
    let [first, second] = ["other", "key"].map(copy);
    origin.cluster.kill(&[1, 2]);
    let mut client = origin.send(first.as_bytes()).await;
    assert_eq!(status(&mut client, "</Error>").await, 503);
    client.write_all(second.as_bytes()).await.unwrap();
    assert_eq!(status(&mut client, "</Error>").await, 503, "it must not wait for the first");
    drop(origin.send(&origin.put("key", b"later")).await);
    origin.cluster.start(&[1, 2]);
    origin.front.until("stored_writes", 1).await;
    origin.front.until("spooled_writes", 0).await;
    assert_eq!(origin.stored("key").await.unwrap(), "later");
}

#[tokio::test]
async fn a_write_that_was_given_up_at_a_frozen_front_undoes_no_later_copy_batch_or_put() {
    use Kind::{Batch, Copy, Put};
    let origin = Origin::with_sources().await;
    let (small, large) = (Put(1), Put(400 * KIB));
    let pairs = [
        (small, Copy),
        (Copy, small),
        (small, Batch),
        (Batch, small),
        (large, Copy),
        (large, Batch),
    ];
    let mut answered = 0;
    for (number, (first, second)) in pairs.repeat(3).into_iter().enumerate() {
        let name = number.to_string();
        let mut kept = origin.send(b"GET /shardwright/front HTTP/1.1\r\nHost: h\r\n\r\n").await;
        status(&mut kept, "}\n").await;
        origin.front.process.pause();
        drop(origin.send(&origin.write_of(first, &name, "a")).await);
        sleep(Duration::from_millis(250)).await;
        let mut client = if first == large { origin.send(b"").await } else { kept };
        client.write_all(&origin.write_of(second, &name, "b")).await.unwrap();
        origin.front.process.signal(Signal::CONT);
        let status = status(&mut client, "\r\n").await;
        origin.front.until("spooled_writes", 0).await;
        if status != 409 {
            let wanted = (second != Batch).then_some(b'b');
            let found = origin.stored(&name).await.map(|it| it[0]);
            assert_eq!((status, found), (200, wanted), "{first:?} and then {second:?}");
            answered += 1;
        }
    }
    assert!(answered > 2 * pairs.len(), "too many were refused");
}

#[tokio::test]
async fn a_put_that_was_given_up_in_a_fronts_line_does_not_undo_a_later_one() {
    let origin = Origin::new("").await;
    drop(origin.send(&origin.put("proof", b"")).await);
    origin.front.until("stored_writes", 1).await;
    let read = origin.signed("GET", "proof", &[]).head(0);
    for (number, bytes) in [1, 1, 400 * KIB].repeat(3).into_iter().enumerate() {
        let (name, mut crowd) = (number.to_string(), Vec::new());
        let mut kept = origin.send(b"GET /shardwright/front HTTP/1.1\r\nHost: h\r\n\r\n").await;
        status(&mut kept, "}\n").await;
        origin.front.process.pause();
        for reader in 0..600 {
            if reader == 300 {
                drop(origin.send(&origin.write_of(Kind::Put(bytes), &name, "a")).await);
            }
            crowd.push(origin.send(read.as_bytes()).await);
        }
        sleep(Duration::from_millis(250)).await;
        kept.write_all(&origin.write_of(Kind::Put(1), &name, "b")).await.unwrap();
        origin.front.process.signal(Signal::CONT);
        assert_eq!(status(&mut kept, "\r\n").await, 200);
        for reader in &mut crowd {
            status(reader, "\r\n").await;
        }
        origin.front.until("spooled_writes", 0).await;
        assert!(origin.stored(&name).await.unwrap() == "b", "a put of {bytes} bytes has undone it");
    }
}

#[tokio::test]
async fn an_encoder_that_is_restarted_in_an_outage_replaces_no_file_before_the_playlists_that_name_it()
 {
    restart_an_encoder(false).await
}

#[tokio::test]
async fn nor_does_one_that_is_restarted_while_its_front_is_frozen() {
    restart_an_encoder(true).await
}

async fn restart_an_encoder(is_frozen: bool) {
    let mut origin = Origin::new("").await;
    drop(origin.send(&origin.put("proof", b"")).await);
    origin.front.until("stored_writes", 1).await;
    origin.cluster.kill(&[1, 2]);
    if is_frozen {
        origin.front.process.pause();
    }
    // A file's size tells its run.
    for run in 1..=2 {
        for number in 0..5 {
            let playlist = format!("#EXTM3U\n#EXTINF:1,\n{number}.ts\n");
            drop(origin.send(&origin.put(&format!("{number}.ts"), &vec![0; run])).await);
            drop(origin.send(&origin.put("index.m3u8", playlist.as_bytes())).await);
        }
        sleep(Duration::from_millis(1100)).await;
    }
    origin.front.process.signal(Signal::CONT);
    origin.front.until("spooled_writes", 20).await;
    origin.cluster.start(&[1, 2]);
    origin.front.until("stored_writes", 21).await;
    let log = origin.logged().await;
    let versions = log.iter().enumerate().filter(|(_, (name, _))| name == "index.m3u8");
    for (version, (at, _)) in versions.enumerate() {
        let named = format!("{}.ts", version % 5);
        let run = log[..at].iter().rfind(|(name, _)| *name == named).map(|it| it.1);
        assert_eq!(run, Some(1 + version / 5), "{log:?}");
    }
}
