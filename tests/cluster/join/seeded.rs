//! Encoders that do all that they can, at random, and what `join`, `record` and `clip` then publish.
//!
//! Each segment holds its run, its number and its date, so every published byte and date can be checked.

use anyhow::{Result, ensure};
use shardwright_client::Client;

use super::viewer::Viewer;
use super::{END, between, dated, log, master, start, text, time};
use crate::harness::{BUCKET, Cluster, Following, eventually, random, run};

const STEPS: usize = 14;
/// The tracks, and the seconds of their segments.
const TRACKS: [(&str, u64); 2] = [("video", 1), ("audio", 2)];
const OPTIONS: &str = "--window 20s --keep-segments --target-duration 2s";
const RECORD: Following = Following("record");

#[derive(Default)]
struct Encoder {
    name: &'static str,
    is_event: bool,
    run: u64,
    first: u64,
    /// When its run began, by its own clock, and how many seconds that has had.
    began_s: u64,
    age_s: u64,
    is_running: bool,
    /// What it has yet to send. A playlist is among those only while it lags.
    spool: Vec<(String, String)>,
    lags: bool,
    loses_next: bool,
}

impl Encoder {
    /// It counts from 0 again, or by its clock, which may be wrong.
    fn restart(&mut self, now_s: u64) {
        (self.run, self.age_s, self.is_running) = (self.run + 1, 0, true);
        self.began_s = now_s + [0, 0, 3, 900][random::within(0..4)] - random::within(0..2) * 300;
        self.first = if random::chance(0.6) { 0 } else { 1000 * self.run };
        for (track, _) in TRACKS {
            self.spool.push((format!("{track}.mp4"), format!("{}{}", self.name, self.run)));
        }
    }

    fn list(&mut self, (track, seconds): (&str, u64), end: &str) {
        let count = self.age_s / seconds;
        let gone = if self.is_event { 0 } else { count.saturating_sub(6) };
        let kind = if self.is_event { "#EXT-X-PLAYLIST-TYPE:EVENT\n" } else { "" };
        let mut text = format!(
            "#EXTM3U\n{kind}#EXT-X-TARGETDURATION:{seconds}\n#EXT-X-MEDIA-SEQUENCE:{}\n\
             #EXT-X-MAP:URI=\"{track}.mp4\"\n{}",
            self.first + gone,
            dated(self.began_s + gone * seconds)
        );
        text.extend(
            (gone..count).map(|it| format!("#EXTINF:{seconds},\n{track}{}.m4s\n", self.first + it)),
        );
        self.spool.push((format!("{track}.m3u8"), text + end));
    }

    /// Encodes two seconds.
    fn encode(&mut self) {
        for _ in 0..2 * u64::from(self.is_running) {
            self.age_s += 1;
            for (track, seconds) in TRACKS {
                if !self.age_s.is_multiple_of(seconds) {
                    continue;
                }
                let (count, date) =
                    (self.age_s / seconds - 1, time(self.began_s + self.age_s - seconds));
                // That is never the first of a run, which an earlier run's unlisted one could pass for.
                if count == 0 || !std::mem::take(&mut self.loses_next) {
                    let bytes = format!("{}{} {track} {count} {date}", self.name, self.run);
                    self.spool.push((format!("{track}{}.m4s", self.first + count), bytes));
                }
                self.list((track, seconds), "");
            }
        }
    }

    fn stop(&mut self) {
        self.is_running = false;
        TRACKS.into_iter().for_each(|it| self.list(it, END));
    }

    async fn send(&mut self, client: &Client) -> Result<()> {
        while let Some((name, bytes)) = self.spool.first().filter(|_| !self.lags) {
            client.put(BUCKET, &format!("{}/{name}", self.name), bytes.clone()).await?;
            self.spool.remove(0);
        }
        Ok(())
    }
}

/// Each segment is of its track, has its own date and its run's map, and follows the last unless a discontinuity
/// parts them. No run goes back.
fn check(viewer: &Viewer, track: &str) {
    let (seen, dates) = (viewer.seen(), between(&viewer.text, "DATE-TIME:", "\n"));
    let words = |at: usize| Vec::from_iter(seen[at].3.split(' '));
    let number = |at: usize| words(at)[2].parse::<u64>().unwrap();
    for (at, (sequence, period, map, _)) in seen.iter().enumerate() {
        let date = (at + dates.len()).checked_sub(seen.len()).map_or(words(at)[3], |it| dates[it]);
        let is_new = (0..at).all(|it| seen[it].2 != *map || number(it) < number(at));
        let follows = at.checked_sub(1).is_none_or(|last| {
            let (earlier, its_period, its_map, _) = seen[last];
            its_period < *period
                || its_map == *map && number(at) - number(last) == sequence - earlier
        });
        let is_own = [words(at)[0], words(at)[1], words(at)[3]] == [*map, track, date];
        assert!(is_own && is_new && follows, "{:?} in {seen:?}\n{}", seen[at], viewer.text);
    }
}

struct Studio {
    cluster: Cluster,
    encoders: [Encoder; 2],
    viewers: [Viewer; 2],
    now_s: u64,
}

impl Studio {
    /// Has the encoders go on until each track shows something that a healthy one has encoded since.
    async fn until_current(&mut self) {
        let Studio { cluster, encoders, viewers, now_s } = self;
        let healthy = encoders.iter().filter(|it| it.is_running && !it.lags);
        let edges = Vec::from_iter(
            healthy.map(|it| (format!("{}{}", it.name, it.run), time(it.began_s + it.age_s))),
        );
        eventually("the stream to go on", async || {
            *now_s += 2;
            for encoder in &mut *encoders {
                encoder.encode();
                encoder.send(&cluster.client()).await?;
            }
            // The encoders are not to run far ahead of the clock by which they are judged.
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            for (viewer, (track, _)) in viewers.iter_mut().zip(TRACKS) {
                viewer.look().await?;
                check(viewer, track);
                assert!(!viewer.has_ended(), "{}", viewer.text);
                let (.., run, bytes) = viewer.seen().pop().unwrap();
                let date = bytes.rsplit(' ').next().unwrap();
                ensure!(
                    edges.iter().any(|it| it.0 == run && *it.1 <= *date),
                    "{bytes}\n{}",
                    log(cluster)
                );
            }
            Ok(())
        })
        .await;
    }

    /// Returns whether it was published. It then has segments that viewers had in a row, with their own dates.
    async fn clip(&self, name: &str, from: &str, to: &str) -> bool {
        let arguments = format!("{BUCKET}/out/video.m3u8 {BUCKET}/{name}/ --from {from} --to {to}");
        let (status, ..) = run(&mut Following("clip").command(&self.cluster, &arguments)).await;
        let client = self.cluster.client();
        let Ok(clip) = text(&client, &format!("{name}/video.m3u8")).await else {
            assert!(!status.success());
            return false;
        };
        let mut numbers = Vec::new();
        for (uri, date) in
            between(&clip, "\n../", "\n").into_iter().zip(between(&clip, "DATE-TIME:", "\n"))
        {
            assert!(text(&client, uri).await.unwrap().ends_with(date), "{uri} in {clip}");
            numbers.push(between(uri, "copies/", "-")[0].parse::<u64>().unwrap());
        }
        let is_whole = !numbers.is_empty() && numbers.is_sorted_by(|one, next| one < next);
        let is_left_out = |it: &(u64, u64, &str, String)| {
            (from..to).contains(&it.3.rsplit(' ').next().unwrap()) && !numbers.contains(&it.0)
        };
        assert!(is_whole && !self.viewers[0].seen().iter().any(is_left_out), "{clip}");
        true
    }
}

#[tokio::test]
async fn all_that_is_published_is_true_and_goes_on_while_any_encoder_is_healthy() {
    let cluster = Cluster::new(1).await;
    let (client, is_event) = (cluster.client(), random::chance(0.3));
    let mut studio = Studio {
        encoders: ["a", "b"].map(|name| Encoder { name, is_event, ..Encoder::default() }),
        viewers: TRACKS.map(|it| Viewer::new(&cluster, it.0)),
        now_s: 1000,
        cluster,
    };
    client.put(BUCKET, "a/master.m3u8", master(&TRACKS.map(|it| it.0))).await.unwrap();
    let _record = RECORD.start(&studio.cluster, &format!("{BUCKET}/out/ --metrics 127.0.0.1:0"));
    let mut _join = start(&studio.cluster, OPTIONS);
    studio.encoders[0].restart(studio.now_s);
    studio.until_current().await;

    for _ in 0..STEPS {
        let (Studio { cluster, encoders, now_s, .. }, which) = (&mut studio, random::within(0..2));
        let [one, other] = encoders.get_disjoint_mut([which, 1 - which]).unwrap();
        let may_fail = other.is_running && !other.lags;
        match random::within(0..11) {
            0 if may_fail && one.is_running => one.stop(),
            1 if may_fail => one.is_running = false,
            2 if may_fail => one.lags = true,
            3 if may_fail => {
                // It is stopped in its first segments, so its playlists come only with their end.
                one.restart(*now_s);
                one.encode();
                one.stop();
            }
            4 => one.loses_next = true,
            5 => _ = client.delete(BUCKET, &format!("{}/video.m3u8", one.name)).await.unwrap(),
            6 => _ = client.trim(u64::MAX >> 1).await.unwrap(),
            7 => _join = start(cluster, OPTIONS),
            8 => {
                // Both encoders go on, and restart, during one outage.
                cluster.kill(&[0]);
                for encoder in [one, other] {
                    (0..random::within(0..6)).for_each(|_| encoder.encode());
                    encoder.restart(*now_s + 12);
                }
                *now_s += 12;
                cluster.start(&[0]);
            }
            _ if one.lags => one.lags = false,
            _ => one.restart(*now_s),
        }
        studio.until_current().await;
    }

    // The stream ends with the last encoder to stop, and that one's run has a time of its own.
    let [last, other] = &mut studio.encoders;
    (last.lags, other.lags, last.loses_next) = (false, false, false);
    other.restart(studio.now_s);
    other.stop();
    last.restart(studio.now_s + 10_000);
    for _ in 0..4 {
        studio.until_current().await;
    }
    studio.encoders[0].stop();
    studio.encoders[0].send(&client).await.unwrap();
    for (viewer, (track, _)) in studio.viewers.iter_mut().zip(TRACKS) {
        viewer.until(&studio.cluster, "the end", Viewer::has_ended).await;
        check(viewer, track);
    }
    RECORD.until_acted_on(&studio.cluster, "lag_seconds").await;
    let end_s = studio.encoders[0].began_s + studio.encoders[0].age_s;
    assert!(studio.clip("last", &time(end_s - 2), &time(end_s)).await);
    for number in 0..8 {
        let from_s = random::within(1000..studio.now_s);
        studio
            .clip(&format!("clip-{number}"), &time(from_s), &time(from_s + random::within(1..30)))
            .await;
    }
    assert!(!log(&studio.cluster).contains("would be wrong"), "{}", log(&studio.cluster));
}
