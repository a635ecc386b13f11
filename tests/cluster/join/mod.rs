//! `shardwright join`, with encoders and a viewer that the tests play themselves.

mod crossing;
mod dash;
mod hls;
mod refusals;
mod viewer;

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
                text += &format!("#EXT-X-PART:DURATION={part_s},INDEPENDENT=YES,URI=\"{uri}\"\n");
            }
            if number < whole {
                text += &format!("#EXTINF:{target_s},\n{rendition}-{number}.m4s\n");
            }
        }
        text
    }
}
