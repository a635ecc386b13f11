//! Reading a media playlist. All of it is checked before any of it is used.

use std::mem::take;

use anyhow::{Context, Result, bail, ensure};

use crate::dates;
use crate::media::{File, Map, Media, Piece, Segment, key_format, milliseconds};
use crate::place::Resolve;
use crate::tag::{Line, Tag};

/// These bounds keep all sums far from overflowing.
const MAX_NUMBER: u64 = 1 << 60;
const MAX_SECONDS: f64 = 86_400.0;
/// Each segment carries the map and the keys that are in force, so a small file may stand for a great deal.
const MAX_EXPANDED_BYTES: usize = 128 << 20;
const MAX_KEY_FORMATS: usize = 16;

const HEADER_TAGS: [&str; 8] = [
    "-X-VERSION",
    "-X-PLAYLIST-TYPE",
    "-X-INDEPENDENT-SEGMENTS",
    "-X-I-FRAMES-ONLY",
    "-X-START",
    "-X-PART-INF",
    "-X-SERVER-CONTROL",
    "-X-ALLOW-CACHE",
];

struct Parser<'a> {
    resolve: Resolve<'a>,
    media: Media,
    /// What is known so far of the segment whose URI comes next.
    next: Segment,
    duration: Option<Tag>,
    range: Option<String>,
    is_gap: bool,
    /// Where the last range of a segment ended, and the last of a part.
    ends: [Option<(String, u64)>; 2],
    expanded_bytes: usize,
}

pub fn media(lines: Vec<Line>, resolve: Resolve) -> Result<Media> {
    let mut parser = Parser {
        resolve,
        media: Media::default(),
        next: Segment::default(),
        duration: None,
        range: None,
        is_gap: false,
        ends: [None, None],
        expanded_bytes: 0,
    };
    let mut has_target = false;
    for line in lines {
        match line {
            Line::Tag(tag) => {
                has_target |= tag.name == "-X-TARGETDURATION";
                let name = tag.name.clone();
                parser.tag(tag).with_context(|| format!("#EXT{name}"))?;
            }
            Line::Uri(uri) => parser.uri(&uri)?,
        }
    }
    let Parser { mut media, next, duration, .. } = parser;
    ensure!(duration.is_none(), "it is cut short: its last #EXTINF has no URI");
    ensure!(has_target, "it has no #EXT-X-TARGETDURATION");
    match next.parts.is_empty() {
        true => media.last_ranges = next.date_ranges,
        false => media.segments.push(next),
    }
    Ok(media)
}

impl Parser<'_> {
    fn tag(&mut self, tag: Tag) -> Result<()> {
        match &*tag.name {
            "-X-TARGETDURATION" => self.in_header().target_s = seconds(&tag.value)?.ceil() as u64,
            "-X-MEDIA-SEQUENCE" => self.in_header().first = number(&tag.value)?,
            "-X-DISCONTINUITY-SEQUENCE" => {
                ensure!(self.media.segments.is_empty(), "it must come before the segments");
                self.in_header();
                self.next.period = number(&tag.value)? + self.next.breaks;
            }
            name if HEADER_TAGS.contains(&name) => {
                if name == "-X-PART-INF" {
                    seconds(&tag.require("PART-TARGET")?)?;
                }
                self.in_header().header.push(tag);
            }
            "INF" => self.duration = Some(tag),
            "-X-BYTERANGE" => self.range = Some(tag.value.to_string()),
            "-X-GAP" => self.is_gap = true,
            "-X-DISCONTINUITY" => {
                self.next.breaks += 1;
                self.next.period += 1;
            }
            "-X-PROGRAM-DATE-TIME" => self.next.date_ms = Some(dates::parse(&tag.value)?),
            "-X-DATERANGE" => {
                tag.require("ID")?;
                self.next.date_ranges.push(tag);
            }
            "-X-KEY" => self.key(tag)?,
            "-X-MAP" => {
                let name = (self.resolve)(&tag.require("URI")?)?;
                let range = tag.get("BYTERANGE").map(|it| range(&it, Some(0))).transpose()?;
                self.next.map =
                    Some(Map { file: File { name, range }, keys: self.next.keys.clone() });
            }
            "-X-PART" => {
                let file = self.file(&tag.require("URI")?, tag.get("BYTERANGE"), 1)?;
                self.next.parts.push(Piece {
                    seconds: seconds(&tag.require("DURATION")?)?,
                    is_gap: tag.get("GAP").is_some_and(|it| it == "YES"),
                    tag: tag.without(&["URI", "BYTERANGE"]),
                    file,
                });
            }
            "-X-PRELOAD-HINT" | "-X-RENDITION-REPORT" => self.media.trailer.push(tag),
            "-X-ENDLIST" => self.media.has_ended = true,
            "-X-SKIP" => bail!("a stored playlist cannot be a delta update"),
            "M3U" => bail!("two playlists are in one file"),
            _ => self.next.tags.push(tag),
        }
        Ok(())
    }

    /// An unknown tag belongs to the header if one of the header's own follows it.
    fn in_header(&mut self) -> &mut Media {
        if self.media.segments.is_empty() {
            self.media.header.append(&mut self.next.tags);
        }
        &mut self.media
    }

    fn key(&mut self, key: Tag) -> Result<()> {
        if key.require("METHOD")? == "NONE" {
            self.next.keys.clear();
            return Ok(());
        }
        key.require("URI")?;
        if let Some(uri) = key.local_uri() {
            (self.resolve)(&uri)?;
        }
        self.next.keys.retain(|it| key_format(it) != key_format(&key));
        self.next.keys.push(key);
        ensure!(self.next.keys.len() <= MAX_KEY_FORMATS, "over {MAX_KEY_FORMATS} are in force");
        self.expand(self.carried_bytes())
    }

    /// The size of what the next segment takes over from those before it.
    fn carried_bytes(&self) -> usize {
        let keys = self.next.all_keys().map(|it| size_of::<Tag>() + it.value.len());
        keys.chain(self.next.map.iter().map(|it| it.file.name.len())).sum()
    }

    fn expand(&mut self, bytes: usize) -> Result<()> {
        self.expanded_bytes += bytes;
        ensure!(
            self.expanded_bytes <= MAX_EXPANDED_BYTES,
            "its segments, each with its map and keys, come to over {} MiB",
            MAX_EXPANDED_BYTES >> 20
        );
        Ok(())
    }

    fn uri(&mut self, uri: &str) -> Result<()> {
        let tag = self.duration.take().context("a segment has no #EXTINF")?;
        let range = self.range.take();
        let seconds =
            seconds(tag.value.split(',').next().unwrap_or_default()).context("#EXTINF")?;
        let file = self.file(uri, range, 0)?;
        self.next.whole = Some(Piece { tag, seconds, file, is_gap: take(&mut self.is_gap) });
        self.expand(size_of::<Segment>() + self.carried_bytes())?;
        let done = take(&mut self.next);
        self.next = Segment {
            period: done.period,
            date_ms: done.date_ms.map(|it| it + milliseconds(seconds)),
            map: done.map.clone(),
            keys: done.keys.clone(),
            ..Segment::default()
        };
        self.media.segments.push(done);
        Ok(())
    }

    fn file(&mut self, uri: &str, bytes: Option<String>, kind: usize) -> Result<File> {
        let name = (self.resolve)(uri)?;
        self.expand(name.len())?;
        let end = self.ends[kind].take().filter(|it| it.0 == name).map(|it| it.1);
        let range = bytes.map(|it| range(&it, end)).transpose()?;
        self.ends[kind] = range.map(|(offset, length)| (name.clone(), offset + length));
        Ok(File { name, range })
    }
}

/// Reads `LENGTH[@OFFSET]`.
fn range(text: &str, default_offset: Option<u64>) -> Result<(u64, u64)> {
    let (length, offset) = match text.split_once('@') {
        Some((length, offset)) => (length, number(offset)?),
        None => (text, default_offset.context("a byte range has no offset, and follows no other")?),
    };
    let length = number(length)?;
    ensure!(length > 0 && offset < MAX_NUMBER, "{text:?} is not a byte range");
    Ok((offset, length))
}

fn number(text: &str) -> Result<u64> {
    let number = text.trim().parse().ok().filter(|&it| it < MAX_NUMBER);
    number.with_context(|| format!("{text:?} is not a whole number"))
}

fn seconds(text: &str) -> Result<f64> {
    let seconds = text.trim().parse().ok().filter(|it| (0.0..=MAX_SECONDS).contains(it));
    seconds.with_context(|| format!("{text:?} is not a number of seconds"))
}
