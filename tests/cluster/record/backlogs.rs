//! Files that are stored out of their order, as in a front's backlog.

use super::{CLIP, Encoder, clip, shown, span, start, time, until_recorded, until_shown};
use crate::harness::{Cluster, expect_failure, fails, run, succeeds};

impl Encoder {
    /// Stores segments, and does not list them.
    async fn store(&self, numbers: impl IntoIterator<Item = u64>) {
        for number in numbers {
            let second = self.began_s + 2 * number;
            self.put(&self.name(format!("{number}.m4s")), format!("{second};")).await;
        }
    }

    async fn list_next(&mut self) {
        self.count += 1;
        self.list("").await;
    }

    /// The run that will follow its sixth segment.
    fn next(&self, cluster: &Cluster) -> Encoder {
        Encoder { run: 2, began_s: 12, overwrites: true, ..Encoder::new(cluster, self.window) }
    }
}

#[tokio::test]
async fn a_growing_clip_takes_a_segment_that_has_passed_the_last_and_a_playlist() {
    let cluster = Cluster::new(1).await;
    let (_record, mut encoder) = (start(&cluster), Encoder::new(&cluster, 4));
    encoder.add(1).await;
    let _clip = CLIP.start(&cluster, &span("again", 0, None));
    until_shown(&cluster, "@/again/index.m3u8", "0;").await;
    encoder.store([1, 3]).await;
    encoder.list_next().await;
    encoder.store([2]).await;
    for last in ["4;", "6;"] {
        encoder.list_next().await;
        until_shown(&cluster, "@/again/index.m3u8", last).await;
    }
}

#[tokio::test]
async fn a_growing_clip_takes_an_advertisement_that_is_older_than_the_log() {
    // The second begins inside the advertisement.
    for restarts in [false, true] {
        let cluster = Cluster::new(1).await;
        let encoder = Encoder::new(&cluster, 0);
        for number in [1, 3, 2] {
            encoder.put(&format!("{number}.ts"), format!("ad{number};")).await;
        }
        encoder.client.trim(u64::MAX >> 1).await.unwrap();
        let _record = start(&cluster);
        let mut text =
            format!("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-PROGRAM-DATE-TIME:{}\n", time(0));
        let mut growing = None;
        for number in 0..5 {
            if number % 4 == 0 {
                encoder.put(&format!("{number}.ts"), format!("{number};")).await;
            }
            text += if number % 3 == 1 { "#EXT-X-DISCONTINUITY\n" } else { "" };
            text += &format!("#EXTINF:2,\n{number}.ts\n");
            growing.take_if(|_| restarts && number == 3);
            encoder.put("index.m3u8", text.clone()).await;
            growing.get_or_insert_with(|| CLIP.start(&cluster, &span("again", 0, None)));
            until_shown(&cluster, "@/again/index.m3u8", &format!("{number};")).await;
        }
    }
}

#[tokio::test]
async fn a_clip_that_ends_with_a_late_segment_is_not_published_without_it() {
    let cluster = Cluster::new(1).await;
    let mut encoder = Encoder::new(&cluster, 8);
    encoder.add(3).await;
    encoder.count += 1;
    encoder.add(1).await;
    fails(&mut clip(&cluster, "out", 0, 8)).await;
    encoder.store([3]).await;
    encoder.add(1).await;
    succeeds(&mut clip(&cluster, "out", 0, 8)).await;
    assert_eq!(shown(&cluster.client(), "@/out/index.m3u8").await.unwrap(), "[1]0;2;4;6;.");
}

#[tokio::test]
async fn a_run_gets_no_file_of_the_next_which_keeps_all_its_own() {
    // The next run's init segment passes this one's last segment.
    for overwritten in [2, 6] {
        let cluster = Cluster::new(1).await;
        let _record = start(&cluster);
        let mut first = Encoder { overwrites: true, ..Encoder::new(&cluster, 4) };
        let mut second = first.next(&cluster);
        first.add(3).await;
        until_recorded(&cluster).await;
        first.store(3..5).await;
        second.put(&second.name("init.mp4"), "2".into()).await;
        first.store([5]).await;
        second.store(0..overwritten).await;
        for (encoder, count) in [(&mut first, 3), (&mut second, overwritten)] {
            for _ in 0..count {
                encoder.list_next().await;
                until_recorded(&cluster).await;
            }
        }
        for from_s in [6, 8, 10] {
            let said = fails(&mut clip(&cluster, "out", from_s, from_s + 2)).await;
            assert!(said.contains("is missing"), "{said}");
        }
        succeeds(&mut clip(&cluster, "out", 12, 16)).await;
        assert_eq!(shown(&cluster.client(), "@/out/index.m3u8").await.unwrap(), "[2]12;14;.");
    }
}

/// The log looks as if the first run had been listed long before, and these were the second's playlists.
#[tokio::test]
async fn nor_does_it_if_nobody_has_watched_the_backlog() {
    let cluster = Cluster::new(1).await;
    let mut first = Encoder { overwrites: true, ..Encoder::new(&cluster, 3) };
    let second = first.next(&cluster);
    first.add(3).await;
    first.store(3..6).await;
    second.put(&second.name("init.mp4"), "2".into()).await;
    for number in 0..6 {
        second.store([number]).await;
        if number >= 3 {
            first.list_next().await;
        }
    }
    let (status, ..) = run(&mut clip(&cluster, "out", 8, 12)).await;
    let shown = shown(&cluster.client(), "@/out/index.m3u8").await;
    let verdict = || {
        anyhow::ensure!(!status.success(), "it has published {shown:?}");
        Ok(())
    };
    expect_failure("backlog-passes-its-playlists", "[2]20;22;.", verdict());
}
