//! `shardwright record` and `shardwright clip`, with encoders and viewers that the tests play themselves.

mod backlogs;
mod clips;
mod crossing;
mod dates;
mod doubts;
mod ladders;
mod refusals;
mod runs;
mod starts;

use std::process::Command;

use anyhow::{Context, Result, ensure};
use shardwright_client::Client;

use crate::harness::{BUCKET, Cluster, Following, Process, eventually};

const RECORD: Following = Following("record");
const CLIP: Following = Following("clip");
const SEGMENT_S: u64 = 2;
const PAGES: &str = ".shardwright-record/live/index.m3u8/";

fn start(cluster: &Cluster) -> Process {
    RECORD.start(cluster, &format!("{BUCKET}/live/ --metrics 127.0.0.1:0"))
}

async fn until_recorded(cluster: &Cluster) {
    RECORD.until_acted_on(cluster, "lag_seconds").await;
}

/// The date so many seconds into the stream.
fn time(s: u64) -> String {
    format!("2020-01-01T{:02}:{:02}:{:02}Z", s / 3600, s / 60 % 60, s % 60)
}

/// The arguments of a clip of `live/index.m3u8`.
fn span(out: &str, from_s: u64, to_s: Option<u64>) -> String {
    let to = to_s.map(|it| format!(" --to {}", time(it))).unwrap_or_default();
    format!("{BUCKET}/live/index.m3u8 {BUCKET}/{out}/ --from {}{to}", time(from_s))
}

fn clip(cluster: &Cluster, out: &str, from_s: u64, to_s: u64) -> Command {
    CLIP.command(cluster, &span(out, from_s, Some(to_s)))
}

async fn text(client: &Client, path: &str) -> Result<String> {
    let (bucket, key) = path.split_once('/').unwrap();
    let object = client.get(bucket, key).await?.with_context(|| format!("{path} is missing"))?;
    Ok(String::from_utf8(object.bytes.into())?)
}

/// What a URI in a playlist leads to, as a player finds it.
async fn fetch(client: &Client, playlist: &str, uri: &str, range: Option<&str>) -> Result<String> {
    let mut words = Vec::from_iter(playlist.split('/'));
    words.pop();
    uri.split('/').for_each(|it| if it == ".." { _ = words.pop() } else { words.push(it) });
    let whole = text(client, &words.join("/").replace("%20", " ")).await?;
    let Some((length, offset)) = range.and_then(|it| it.split_once('@')) else { return Ok(whole) };
    Ok(whole[offset.parse()?..][..length.parse()?].into())
}

/// All that a viewer of a playlist is shown, with `|` for a discontinuity, `[MAP]`, `{KEY}`, and `.` for the end.
async fn shown(client: &Client, playlist: &str) -> Result<String> {
    let playlist = playlist.replace('@', BUCKET);
    let (text, mut shown, mut range) = (text(client, &playlist).await?, String::new(), None);
    for line in text.lines() {
        let quoted = |name| line.split_once(name).and_then(|it| it.1.split('"').nth(1));
        match line.split_once(':').unwrap_or((line, "")) {
            ("#EXT-X-DISCONTINUITY", _) => shown += "|",
            ("#EXT-X-ENDLIST", _) => shown += ".",
            ("#EXT-X-BYTERANGE", value) => range = Some(value),
            ("#EXT-X-MAP", _) => {
                shown += &format!(
                    "[{}]",
                    fetch(client, &playlist, quoted("URI=").unwrap(), quoted("BYTERANGE=")).await?
                )
            }
            ("#EXT-X-KEY", _) => {
                shown += &format!(
                    "{{{}}}",
                    fetch(client, &playlist, quoted("URI=").unwrap(), None).await?
                )
            }
            _ if line.starts_with('#') => {}
            _ => shown += &fetch(client, &playlist, line, range.take()).await?,
        }
    }
    Ok(shown)
}

async fn until_shown(cluster: &Cluster, playlist: &str, end: &str) -> String {
    eventually(end, async || {
        let shown = shown(&cluster.client(), playlist).await.with_context(|| CLIP.log(cluster))?;
        ensure!(shown.ends_with(end), "{shown}\n{}", CLIP.log(cluster));
        Ok(shown)
    })
    .await
}

async fn assert_empty(client: &Client, prefix: &str) {
    assert_eq!(client.list_all(BUCKET, prefix).await.unwrap(), []);
}

/// Writes one rendition under `live/`. A segment holds the second at which it begins, such as `14;`, and an init
/// segment the number of its run.
struct Encoder {
    client: Client,
    rendition: &'static str,
    window: u64,
    /// Whether a restart uses its names again.
    overwrites: bool,
    run: u64,
    began_s: u64,
    count: u64,
}

impl Encoder {
    fn new(cluster: &Cluster, window: u64) -> Encoder {
        Encoder {
            client: cluster.client(),
            rendition: "index",
            window,
            overwrites: false,
            run: 1,
            began_s: 0,
            count: 0,
        }
    }

    fn edge_s(&self) -> u64 {
        self.began_s + self.count * SEGMENT_S
    }

    fn restart(&mut self, pause_s: u64) {
        (self.run, self.began_s, self.count) = (self.run + 1, self.edge_s() + pause_s, 0);
    }

    fn name(&self, what: impl std::fmt::Display) -> String {
        format!("{}-{}-{what}", self.rendition, if self.overwrites { 1 } else { self.run })
    }

    async fn put(&self, name: &str, text: String) {
        self.client.put(BUCKET, &format!("live/{name}"), text).await.unwrap();
    }

    /// Writes so many segments, and then one playlist.
    async fn add(&mut self, count: u64) {
        if self.count == 0 {
            self.put(&self.name("init.mp4"), self.run.to_string()).await;
        }
        for _ in 0..count {
            self.put(&self.name(format!("{}.m4s", self.count)), format!("{};", self.edge_s()))
                .await;
            self.count += 1;
        }
        self.list("").await;
    }

    async fn list(&self, end: &str) {
        let first = self.count.saturating_sub(self.window);
        let mut text = format!(
            "#EXTM3U\n#EXT-X-TARGETDURATION:{SEGMENT_S}\n#EXT-X-MEDIA-SEQUENCE:{first}\n#EXT-X-MAP:URI=\"{}\"\n\
             #EXT-X-PROGRAM-DATE-TIME:{}\n",
            self.name("init.mp4"),
            time(self.began_s + first * SEGMENT_S)
        );
        text.extend(
            (first..self.count).map(|it| format!("#EXTINF:{SEGMENT_S},\n{}.m4s\n", self.name(it))),
        );
        self.put(&format!("{}.m3u8", self.rendition), text + end).await;
    }

    async fn end(&self) {
        self.list("#EXT-X-ENDLIST\n").await;
    }
}
