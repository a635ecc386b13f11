//! Spoilt playlists and manifests stop no other channel, in `join` or in `record`.

use anyhow::ensure;
use futures::future::join_all;
use rustix::process::Signal;

use super::{put, start, until_has};
use crate::harness::{BUCKET, Cluster, Following, MIB, eventually, mangle, random};

const CHANNELS: usize = 300;

fn documents(last: u64) -> [(&'static str, String); 4] {
    let segments =
        (0..=last).map(|it| format!("#EXTINF:600.0,\n#EXT-X-BYTERANGE:2@{it}\n{it}.ts\n"));
    let media = format!(
        "#EXTM3U\n#EXT-X-VERSION:9\n#EXT-X-TARGETDURATION:600\n#EXT-X-PART-INF:PART-TARGET=300.0\n\
         #EXT-X-MEDIA-SEQUENCE:7\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n#EXT-X-MAP:URI=\"0.ts\",BYTERANGE=\"2@0\"\n\
         #EXT-X-KEY:METHOD=AES-128,URI=\"0.ts\"\n#EXT-X-PROGRAM-DATE-TIME:2020-01-01T00:00:00.000+01:00\n\
         #EXT-X-DATERANGE:ID=\"1\",START-DATE=\"2020-01-01T00:00:00Z\",DURATION=30.5\n{}\
         #EXT-X-PART:DURATION=300.0,URI=\"2.ts\",BYTERANGE=\"1@0\",INDEPENDENT=YES\n",
        String::from_iter(segments)
    );
    let master = "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"1\",NAME=\"a\",URI=\"index.m3u8\"\n\
        #EXT-X-STREAM-INF:BANDWIDTH=1000,RESOLUTION=64x36,AUDIO=\"1\"\nindex.m3u8\n";
    let manifest = |template: String| {
        format!(
            "<MPD type='dynamic' availabilityStartTime='2020-01-01T00:00:00Z' timeShiftBufferDepth='PT1H0M0.0S' \
             minimumUpdatePeriod='PT600S'><Period id='0' start='PT0.0S'><EventStream schemeIdUri='urn:x' timescale='10'>\
             <Event id='1' presentationTime='5' duration='5'/></EventStream><AdaptationSet><SegmentTemplate timescale='10' \
             startNumber='0' presentationTimeOffset='0' initialization='0.ts' media='$Number%01d$.ts' {template}\
             </SegmentTemplate><Representation id='v' bandwidth='1000'/></AdaptationSet></Period></MPD>"
        )
    };
    let timeline = format!("><SegmentTimeline><S t='0' d='6000' r='{last}'/></SegmentTimeline>");
    let (timed, counted) = (manifest(timeline), manifest("duration='6000'>".into()));
    [
        ("index.m3u8", media),
        ("master.m3u8", master.into()),
        ("timed.mpd", timed),
        ("counted.mpd", counted),
    ]
}

#[tokio::test]
async fn spoilt_playlists_and_manifests_stop_no_other_channel_and_take_little_memory() {
    let (cluster, record) = (&Cluster::new(1).await, Following("record"));
    let mut followers = [start(cluster, ""), record.start(cluster, &format!("{BUCKET}/a/"))];
    for (last, listed) in [(0, "d=\"6000\""), (1, "r=\"1\"")] {
        let publish = async |channel: &str, spoilt_part: f64| {
            for number in (0..3).filter(|_| last == 0 || channel.starts_with("new")) {
                put(cluster, &format!("a/{channel}/{number}.ts"), "some bytes").await;
            }
            for (name, text) in documents(last) {
                let text = if random::chance(spoilt_part) { mangle(&text) } else { text };
                put(cluster, &format!("a/{channel}/{name}"), text).await;
            }
        };
        for first in (0..CHANNELS).step_by(30) {
            join_all((first..first + 30).map(async |it| publish(&it.to_string(), 0.7).await)).await;
        }
        // One sound channel goes on, and another begins.
        for channel in ["sound", &format!("new-{last}")] {
            publish(channel, 0.0).await;
            until_has(cluster, &format!("out/{channel}/timed.mpd"), listed).await;
            until_has(cluster, &format!("out/{channel}/master.m3u8"), "index.m3u8").await;
            let pages = format!(".shardwright-record/a/{channel}/");
            eventually("its record", async || {
                ensure!(!cluster.client().list_all(BUCKET, &pages).await?.is_empty());
                Ok(())
            })
            .await;
        }
    }
    for (follower, log) in followers.iter_mut().zip([super::log(cluster), record.log(cluster)]) {
        assert!(!log.contains("panicked"), "{log}");
        assert!(follower.peak_bytes().unwrap() < 512 * MIB);
        assert!(follower.stop(Signal::TERM).await.success());
    }
}
