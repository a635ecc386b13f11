//! A front that is killed while it holds writes.

use std::fs;

use anyhow::{Context, ensure};
use rustix::process::Signal;

use super::Origin;
use crate::harness::front::Front;
use crate::harness::{BUCKET, KIB, eventually, expect_failure};

const SPOOL: &str = "spool-127.0.0.1:0";

impl Origin {
    /// Waits until the spool has so many files, and so many of them have ids.
    async fn until_shelved(&self, files: usize, with_ids: usize) {
        eventually("the spool's files", async || {
            let mut texts = Vec::new();
            for entry in fs::read_dir(self.cluster.site.path(SPOOL))? {
                texts.push(String::from_utf8(fs::read(entry?.path())?)?);
            }
            let are_whole = texts.iter().all(|it| it.lines().count() > 1 && it.ends_with('\n'));
            let ids = texts.iter().filter(|it| it.contains(" front@")).count();
            ensure!(
                are_whole && texts.len() == files && ids >= with_ids,
                "{} and {ids}",
                texts.len()
            );
            Ok(())
        })
        .await
    }

    async fn kill_front(&mut self) {
        self.front.process.stop(Signal::KILL).await;
        fs::remove_file(self.cluster.site.path("front.log")).unwrap();
        self.front = Front::start(&self.cluster.site, "").await;
    }
}

#[tokio::test]
async fn a_spooled_segment_outlives_its_front() {
    let mut origin = Origin::new("").await;
    let all = origin.cluster.all();
    origin.cluster.kill(&all);
    let delete = format!(
        "DELETE /{BUCKET}/live/0.ts HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {}\r\n\r\n",
        origin.token
    );
    let mut count = 0;
    for round in 0..2 {
        let writes = [
            origin.put(&format!("{round}.ts"), &[7; 300 * KIB]),
            origin.put("index.m3u8", &vec![b'x'; 1 + round]),
            origin.put("now.jpg", &vec![7; 1 + round]),
        ];
        for write in writes {
            drop(origin.send(&write).await);
            count += 1;
            origin.until_shelved(count, 0).await;
        }
        origin.kill_front().await;
    }
    drop(origin.send(delete.as_bytes()).await);
    drop(origin.send(&origin.put("now.jpg", b"new")).await);
    origin.cluster.start(&all);
    origin.front.until("stored_writes", count + 2).await;
    origin.until_shelved(0, 0).await;

    let logged = origin.logged().await;
    let sizes = |name| Vec::from_iter(logged.iter().filter(|it| it.0 == name).map(|it| it.1));
    assert_eq!((sizes("now.jpg"), sizes("index.m3u8")), (vec![1, 2, 3], vec![1, 2]));
    assert_eq!(logged.iter().rfind(|it| it.0 != "now.jpg").unwrap().0, "index.m3u8");
    assert_eq!(origin.stored("0.ts").await, None);
    assert!(origin.stored("1.ts").await.unwrap() == vec![7; 300 * KIB]);
}

#[tokio::test]
async fn a_killed_fronts_copies_at_frozen_servers_are_not_stored_again() {
    const WRITES: usize = 10;
    let mut origin = Origin::new("").await;
    let all = origin.cluster.all();
    origin.cluster.pause(&all);
    for number in 0..WRITES {
        drop(origin.send(&origin.put(&format!("{number}.ts"), b"frames")).await);
    }
    origin.until_shelved(WRITES, WRITES).await;
    origin.kill_front().await;
    origin.cluster.resume(&all);
    origin.front.until("stored_writes", WRITES).await;
    origin.cluster.settled().await;
    assert_eq!(origin.logged().await.len(), WRITES);
}

#[tokio::test]
async fn a_spooled_segment_outlives_its_fronts_machine() {
    let mut origin = Origin::new("").await;
    let all = origin.cluster.all();
    origin.cluster.kill(&all);
    drop(origin.send(&origin.put("1.ts", b"frames")).await);
    origin.until_shelved(1, 1).await;
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
    for entry in fs::read_dir(origin.cluster.site.path(SPOOL)).unwrap() {
        let path = entry.unwrap().path();
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(boot.trim(), "earlier"))
            .unwrap();
    }
    origin.kill_front().await;
    origin.cluster.start(&all);
    origin.cluster.recovered().await;
    origin.front.until("spooled_writes", 0).await;
    let verdict = origin.stored("1.ts").await.map(drop).context("the segment is missing");
    expect_failure("killed-front-loses-its-spool", "the segment is missing", verdict);
}
