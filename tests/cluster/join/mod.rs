//! `shardwright join`, with encoders and a viewer that the tests play themselves.

mod backlogs;
mod channels;
mod crossing;
mod dash;
mod dates;
mod hls;
mod locked;
mod mangled;
mod outages;
mod refusals;
mod seeded;
mod tracks;
mod viewer;

use std::ops::Range;
use std::process::Command;

use anyhow::{Context, ensure};
use shardwright_client::Client;

use crate::harness::{BUCKET, Cluster, Following, Process, eventually};

/// A target duration that outlasts any test, so that no encoder is ever taken for silent.
const TIMELESS: u64 = 600;

const JOIN: Following = Following("join");

fn command(cluster: &Cluster, arguments: &str) -> Command {
    JOIN.command(cluster, arguments)
}

/// Joins `a/` and `b/` into `out/`.
fn start(cluster: &Cluster, options: &str) -> Process {
    JOIN.start(cluster, &format!("{BUCKET}/out/ --input {BUCKET}/a/ --input {BUCKET}/b/ {options}"))
}

fn log(cluster: &Cluster) -> String {
    JOIN.log(cluster)
}

async fn says(cluster: &Cluster, text: &str) {
    JOIN.says(cluster, text).await;
}

async fn metric(cluster: &Cluster, name: &str) -> anyhow::Result<f64> {
    JOIN.metric(cluster, name).await
}

async fn until_acted_on(cluster: &Cluster) {
    JOIN.until_acted_on(cluster, "lag_seconds").await;
}

async fn text(client: &Client, key: &str) -> anyhow::Result<String> {
    let object = client.get(BUCKET, key).await?.with_context(|| format!("{key} is missing"))?;
    Ok(String::from_utf8(object.bytes.into())?)
}

async fn put(cluster: &Cluster, key: &str, text: impl Into<String>) {
    cluster.client().put(BUCKET, key, text.into()).await.unwrap();
}

/// Writes `NUMBER.ts` in a directory. Each holds a label such as `a:7;`.
async fn put_segments(cluster: &Cluster, directory: &str, numbers: impl IntoIterator<Item = u64>) {
    for number in numbers {
        put(cluster, &format!("{directory}/{number}.ts"), format!("{directory}:{number};")).await;
    }
}

/// A playlist of such segments, with `top` before them.
fn listing(target_s: u64, numbers: Range<u64>, top: &str) -> String {
    let head = format!("#EXT-X-TARGETDURATION:{target_s}\n#EXT-X-MEDIA-SEQUENCE:{}", numbers.start);
    let segments = String::from_iter(numbers.map(|it| format!("#EXTINF:{target_s},\n{it}.ts\n")));
    format!("#EXTM3U\n{head}\n{top}{segments}")
}

const END: &str = "#EXT-X-ENDLIST\n";

/// The date so many seconds into a stream.
fn time(s: u64) -> String {
    format!("2020-01-01T{:02}:{:02}:{:02}.000Z", s / 3600, s / 60 % 60, s % 60)
}

fn dated(s: u64) -> String {
    format!("#EXT-X-PROGRAM-DATE-TIME:{}\n", time(s))
}

fn master(names: &[&str]) -> String {
    let variant = |it: &&str| format!("#EXT-X-STREAM-INF:BANDWIDTH=1\n{it}.m3u8\n");
    format!("#EXTM3U\n{}", String::from_iter(names.iter().map(variant)))
}

fn between<'a>(text: &'a str, before: &str, after: &str) -> Vec<&'a str> {
    text.split(before).skip(1).map(|it| it.split(after).next().unwrap()).collect()
}

/// Waits until a key's text has this in it, and returns all of it.
async fn until_has(cluster: &Cluster, key: &str, wanted: &str) -> String {
    eventually(wanted, async || {
        let text = text(&cluster.client(), key).await.with_context(|| log(cluster))?;
        ensure!(text.contains(wanted), "{text}\n{}", log(cluster));
        Ok(text)
    })
    .await
}

/// Writes one rendition as ffmpeg would. Each file holds a label that says whose it is: `a1` for the init
/// segment of encoder a's first run, `a1:7;` for a segment, and `a1:7.2;` for a part.
struct Encoder {
    client: Client,
    name: &'static str,
    rendition: &'static str,
    target_s: u64,
    /// It deletes the segments that leave this window.
    window: u64,
    /// How many parts a segment has. With 0 it lists none.
    parts: u64,
    /// Otherwise only each segment's first is.
    are_parts_independent: bool,
    run: u64,
    /// How many segments it has written, or parts.
    count: u64,
}

impl Encoder {
    fn new(cluster: &Cluster, name: &'static str, target_s: u64) -> Encoder {
        let client = cluster.client();
        Encoder {
            client,
            name,
            rendition: "index",
            target_s,
            window: 6,
            parts: 0,
            are_parts_independent: true,
            run: 1,
            count: 0,
        }
    }

    fn restart(&mut self) {
        (self.run, self.count) = (self.run + 1, 0);
    }

    fn key(&self, suffix: &str) -> String {
        format!("{}/{}{suffix}", self.name, self.rendition)
    }

    /// Writes so many more segments or parts, and returns the label of the last.
    async fn add(&mut self, count: u64) -> String {
        let mut label = String::new();
        for _ in 0..count {
            label = self.try_add().await.unwrap();
        }
        label
    }

    async fn try_add(&mut self) -> anyhow::Result<String> {
        let run = format!("{}{}", self.name, self.run);
        let put = async |suffix: &str, text: &str| {
            self.client.put(BUCKET, &self.key(suffix), text.to_owned()).await
        };
        if self.count == 0 {
            put("-init.mp4", &run).await?;
        }
        let (number, part) = (self.count / self.parts.max(1), self.count % self.parts.max(1));
        let mut label = format!("{run}:{number};");
        let mut whole = label.clone();
        if self.parts > 0 {
            label = format!("{run}:{number}.{part};");
            put(&format!("-{number}.{part}.m4s"), &label).await?;
            whole = (0..self.parts).map(|part| format!("{run}:{number}.{part};")).collect();
        }
        if part + 1 >= self.parts {
            put(&format!("-{number}.m4s"), &whole).await?;
        }
        put(".m3u8", &self.playlist(self.count + 1)).await?;
        if let Some(old) = number.checked_sub(self.window + 1) {
            self.client.delete(BUCKET, &self.key(&format!("-{old}.m4s"))).await?;
        }
        self.count += 1;
        Ok(label)
    }

    async fn end(&self) {
        let text = self.playlist(self.count) + "#EXT-X-ENDLIST\n";
        self.client.put(BUCKET, &self.key(".m3u8"), text).await.unwrap();
    }

    fn playlist(&self, count: u64) -> String {
        let Encoder { rendition, target_s, parts, .. } = *self;
        let (whole, part_s) = (count / parts.max(1), target_s / parts.max(1));
        let first = whole.saturating_sub(self.window);
        let mut text =
            format!("#EXTM3U\n#EXT-X-TARGETDURATION:{target_s}\n#EXT-X-MEDIA-SEQUENCE:{first}\n");
        if parts > 0 {
            text += &format!("#EXT-X-PART-INF:PART-TARGET={part_s}\n");
            text += "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,CAN-SKIP-UNTIL=9999\n";
        }
        text += &format!("#EXT-X-MAP:URI=\"{rendition}-init.mp4\"\n");
        for number in first..=whole {
            for part in (0..parts).filter(|part| number * parts + part < count) {
                let uri = format!("{rendition}-{number}.{part}.m4s");
                let more =
                    if part == 0 || self.are_parts_independent { "INDEPENDENT=YES," } else { "" };
                text += &format!("#EXT-X-PART:DURATION={part_s},{more}URI=\"{uri}\"\n");
            }
            if number < whole {
                text += &format!("#EXTINF:{target_s},\n{rendition}-{number}.m4s\n");
            }
        }
        text
    }
}
