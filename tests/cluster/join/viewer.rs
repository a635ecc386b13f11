//! A viewer that fetches all that a playlist lists, and panics if anything that it has seen changes. It shares
//! no code with `join`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use shardwright_client::Client;

use super::{log, text};
use crate::harness::{BUCKET, Cluster, eventually};

#[derive(Clone, Debug, Default, PartialEq)]
struct Segment {
    period: u64,
    map: String,
    parts: Vec<String>,
    uri: Option<String>,
}

#[derive(Clone)]
pub struct Viewer {
    pub client: Client,
    key: String,
    /// Every segment that has been listed, by its sequence number.
    segments: BTreeMap<u64, Segment>,
    bytes: BTreeMap<String, String>,
    first: u64,
    /// The last version.
    pub text: String,
}

fn uri_of(line: &str) -> String {
    line.split("URI=\"").nth(1).unwrap().split('"').next().unwrap().into()
}

fn parse(text: &str) -> (u64, Vec<Segment>) {
    let (mut first, mut segments, mut next) = (0, Vec::new(), Segment::default());
    for line in text.lines() {
        match line.split_once(':').unwrap_or((line, "")) {
            ("#EXT-X-MEDIA-SEQUENCE", number) => first = number.parse().unwrap(),
            ("#EXT-X-DISCONTINUITY-SEQUENCE", number) => next.period = number.parse().unwrap(),
            ("#EXT-X-DISCONTINUITY", _) => next.period += 1,
            ("#EXT-X-MAP", _) => next.map = uri_of(line),
            ("#EXT-X-PART", _) => next.parts.push(uri_of(line)),
            _ if line.starts_with('#') => {}
            _ => {
                let parts = std::mem::take(&mut next.parts);
                segments.push(Segment { parts, uri: Some(line.into()), ..next.clone() });
            }
        }
    }
    segments.extend(Some(next).filter(|it| !it.parts.is_empty()));
    (first, segments)
}

impl Viewer {
    pub fn new(cluster: &Cluster, rendition: &str) -> Viewer {
        Viewer {
            client: cluster.client(),
            key: format!("out/{rendition}.m3u8"),
            segments: BTreeMap::new(),
            bytes: BTreeMap::new(),
            first: 0,
            text: String::new(),
        }
    }

    /// Reads and checks the present version. It fails only if there is none, or the cluster does not answer.
    pub async fn look(&mut self) -> Result<()> {
        let now = text(&self.client, &self.key).await?;
        assert!(!self.has_ended() || now == self.text, "it has changed after its end:\n{now}");
        let (first, segments) = parse(&now);
        let end = first + segments.len() as u64;
        assert!(
            first >= self.first && self.segments.keys().all(|&it| it < end),
            "{}\n{now}",
            self.text
        );
        for (sequence, segment) in (first..).zip(segments) {
            let files = segment.parts.iter().chain(&segment.uri).chain([&segment.map]);
            for uri in files.filter(|it| !it.is_empty()) {
                let Some(object) = self.client.get(BUCKET, &format!("out/{uri}")).await? else {
                    let is_listed = text(&self.client, &self.key).await?.contains(uri);
                    assert!(!is_listed, "{uri} is listed, but missing");
                    anyhow::bail!("it has moved on");
                };
                let bytes = String::from_utf8(object.bytes.into()).unwrap();
                assert_eq!(*self.bytes.entry(uri.clone()).or_insert(bytes.clone()), bytes, "{uri}");
            }
            if let Some(seen) = self.segments.insert(sequence, segment.clone()) {
                let has_kept_parts =
                    segment.parts.is_empty() || segment.parts.starts_with(&seen.parts);
                assert!(
                    has_kept_parts && (seen.uri.is_none() || seen.uri == segment.uri),
                    "{seen:?}\n{now}"
                );
                assert_eq!((seen.period, seen.map), (segment.period, segment.map), "{now}");
            }
        }
        (self.first, self.text) = (first, now);
        Ok(())
    }

    pub fn has_ended(&self) -> bool {
        self.text.contains("#EXT-X-ENDLIST")
    }

    /// Each segment so far: its sequence number, its discontinuity number, its map's bytes, and its own.
    pub fn seen(&self) -> Vec<(u64, u64, &str, String)> {
        let bytes = |uri: &String| self.bytes.get(uri).map_or("", String::as_str);
        let own = |it: &Segment| {
            it.uri
                .as_ref()
                .map_or_else(|| it.parts.iter().map(bytes).collect(), |it| bytes(it).into())
        };
        self.segments
            .iter()
            .map(|(&sequence, it)| (sequence, it.period, bytes(&it.map), own(it)))
            .collect()
    }

    /// All that it has been shown, with `|` for each discontinuity and `[MAP]` for each change of map.
    pub fn shown(&self) -> String {
        let (mut shown, mut last) = (String::new(), (0, ""));
        for (_, period, map, bytes) in self.seen() {
            shown += &"|".repeat((period - last.0) as usize);
            if map != last.1 {
                shown += &format!("[{map}]");
            }
            (shown, last) = (shown + &bytes, (period, map));
        }
        shown
    }

    pub async fn until_shown(&mut self, cluster: &Cluster, label: &str) {
        self.until(cluster, label, |it| it.shown().contains(label)).await;
    }

    pub async fn until(
        &mut self,
        cluster: &Cluster,
        what: &str,
        is_done: impl Fn(&Viewer) -> bool,
    ) {
        eventually(what, async || {
            self.look().await.with_context(|| log(cluster))?;
            ensure!(is_done(self), "{}\n{}\n{}", self.shown(), self.text, log(cluster));
            Ok(())
        })
        .await;
    }
}
