//! A media playlist in which each segment carries all that applies to it, so that it can be moved to another.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::dates;
use crate::tag::Tag;

/// Stands before a segment if others may have been left out before it. This is a stored format.
pub const FOLLOWS_UNSEEN: &str = "-X-SHARDWRIGHT-FOLLOWS-UNSEEN";

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Media {
    /// The tags of the whole playlist, but for the two sequence numbers and the target duration.
    pub header: Vec<Tag>,
    pub target_s: u64,
    /// The sequence number of the first segment.
    pub first: u64,
    /// Only the last may be open, which means that it has just its first parts.
    pub segments: Vec<Segment>,
    /// The date ranges that follow all segments.
    pub last_ranges: Vec<Tag>,
    /// The preload hint and the rendition reports.
    pub trailer: Vec<Tag>,
    pub has_ended: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    /// Its discontinuity sequence number.
    pub period: u64,
    /// How many discontinuities stand just before it.
    pub breaks: u64,
    pub date_ms: Option<i64>,
    pub map: Option<Map>,
    pub keys: Vec<Tag>,
    pub date_ranges: Vec<Tag>,
    /// The tags that mean nothing here, such as cues.
    pub tags: Vec<Tag>,
    pub parts: Vec<Piece>,
    /// Its tag is `EXTINF`. An open segment has none.
    pub whole: Option<Piece>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Map {
    pub file: File,
    /// The keys that it is encrypted with.
    pub keys: Vec<Tag>,
}

/// A segment's bytes, or a part's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    /// `EXTINF`, or `EXT-X-PART` without its URI and its range.
    pub tag: Tag,
    pub seconds: f64,
    pub file: File,
    pub is_gap: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct File {
    pub name: String,
    /// The offset and the length.
    pub range: Option<(u64, u64)>,
}

impl File {
    pub fn whole(name: String) -> File {
        File { name, range: None }
    }

    fn range_text(&self) -> Option<String> {
        self.range.map(|(offset, length)| format!("{length}@{offset}"))
    }
}

impl Segment {
    pub fn seconds(&self) -> f64 {
        self.whole.as_ref().map_or_else(|| self.seconds_before(self.parts.len()), |it| it.seconds)
    }

    pub fn seconds_before(&self, part: usize) -> f64 {
        self.parts.iter().take(part).map(|it| it.seconds).sum()
    }

    /// Its own keys, and its map's.
    pub fn all_keys(&self) -> impl Iterator<Item = &Tag> {
        self.keys.iter().chain(self.map.iter().flat_map(|it| &it.keys))
    }

    pub fn end_ms(&self) -> Option<i64> {
        Some(self.date_ms? + milliseconds(self.seconds()))
    }
}

pub fn milliseconds(seconds: f64) -> i64 {
    (seconds * 1e3).round() as i64
}

impl Media {
    pub fn segment(&self, sequence: u64) -> Option<&Segment> {
        self.segments.get(usize::try_from(sequence.checked_sub(self.first)?).ok()?)
    }

    pub fn open_segment(&mut self) -> Option<&mut Segment> {
        self.segments.last_mut().filter(|it| it.whole.is_none())
    }

    /// The sequence number that follows its last segment's.
    pub fn end(&self) -> u64 {
        self.first + self.segments.len() as u64
    }

    pub fn seconds(&self) -> f64 {
        self.segments.iter().map(Segment::seconds).sum()
    }

    pub fn date_ranges(&self) -> impl Iterator<Item = &Tag> {
        self.segments.iter().flat_map(|it| &it.date_ranges).chain(&self.last_ranges)
    }

    pub fn is_dated(&self) -> bool {
        self.segments.last().is_none_or(|it| it.date_ms.is_some())
    }

    /// If it has no dates, takes those of the same numbers in another playlist's text.
    pub fn date_like(&mut self, variant: &str) {
        if !self.is_dated()
            && let Ok(variant) = Media::parse(variant, &|uri| Ok(uri.into()))
        {
            let mut end_ms = None;
            for (sequence, segment) in (self.first..).zip(&mut self.segments) {
                let same = variant.segment(sequence).filter(|it| it.period == segment.period);
                segment.date_ms = same.and_then(|it| it.date_ms).or(end_ms);
                end_ms = segment.end_ms();
            }
            self.date_backwards();
        }
    }

    /// RFC 8216, 6.3.3: dates are extrapolated backwards from the first.
    pub fn date_backwards(&mut self) {
        let mut next_ms = None;
        for segment in self.segments.iter_mut().rev() {
            let length_ms = milliseconds(segment.seconds());
            segment.date_ms = segment.date_ms.or(next_ms.map(|it| it - length_ms));
            next_ms = segment.date_ms;
        }
    }

    pub fn tag(&self, name: &str) -> Option<&Tag> {
        self.header.iter().find(|it| it.name == name)
    }

    pub fn part_target_s(&self) -> Option<f64> {
        self.tag("-X-PART-INF")?.get("PART-TARGET")?.parse().ok()
    }

    /// Its text. `uri` gives the URI of a name. No part may be a range.
    pub fn display(&self, uri: impl Fn(&str) -> String) -> impl fmt::Display {
        fmt::from_fn(move |f| {
            writeln!(f, "#EXTM3U")?;
            self.header.iter().try_for_each(|tag| writeln!(f, "{tag}"))?;
            writeln!(f, "#EXT-X-TARGETDURATION:{}", self.target_s)?;
            writeln!(f, "#EXT-X-MEDIA-SEQUENCE:{}", self.first)?;
            let period = self.segments.first().map_or(0, |it| it.period - it.breaks);
            writeln!(f, "#EXT-X-DISCONTINUITY-SEQUENCE:{period}")?;
            let (mut map, mut keys) = (None, &[][..]);
            for segment in &self.segments {
                (0..segment.breaks).try_for_each(|_| writeln!(f, "#EXT-X-DISCONTINUITY"))?;
                if let Some(new) = segment.map.as_ref().filter(|&it| map != Some(it)) {
                    change_keys(f, &mut keys, &new.keys)?;
                    let range = new.file.range_text().map(|it| format!(",BYTERANGE=\"{it}\""));
                    writeln!(
                        f,
                        "#EXT-X-MAP:URI=\"{}\"{}",
                        uri(&new.file.name),
                        range.unwrap_or_default()
                    )?;
                    map = Some(new);
                }
                change_keys(f, &mut keys, &segment.keys)?;
                write_segment(f, segment, &uri)?;
            }
            self.last_ranges
                .iter()
                .chain(&self.trailer)
                .try_for_each(|tag| writeln!(f, "{tag}"))?;
            if self.has_ended { writeln!(f, "#EXT-X-ENDLIST") } else { Ok(()) }
        })
    }
}

fn write_segment(
    f: &mut fmt::Formatter<'_>,
    segment: &Segment,
    uri: impl Fn(&str) -> String,
) -> fmt::Result {
    if let Some(date_ms) = segment.date_ms {
        writeln!(f, "#EXT-X-PROGRAM-DATE-TIME:{}", dates::format(date_ms))?;
    }
    segment.date_ranges.iter().chain(&segment.tags).try_for_each(|tag| writeln!(f, "{tag}"))?;
    for part in &segment.parts {
        writeln!(f, "{},URI=\"{}\"", part.tag, uri(&part.file.name))?;
    }
    let Some(whole) = &segment.whole else { return Ok(()) };
    let gap = if whole.is_gap { "#EXT-X-GAP\n" } else { "" };
    let range = whole.file.range_text().map(|it| format!("#EXT-X-BYTERANGE:{it}\n"));
    writeln!(f, "{gap}{}\n{}{}", whole.tag, range.unwrap_or_default(), uri(&whole.file.name))
}

/// A key stays in force until one of its format replaces it, or `NONE` ends them all.
fn change_keys<'a>(f: &mut fmt::Formatter<'_>, now: &mut &'a [Tag], new: &'a [Tag]) -> fmt::Result {
    if *now != new {
        if !now.iter().all(|old| new.iter().any(|it| key_format(it) == key_format(old))) {
            writeln!(f, "#EXT-X-KEY:METHOD=NONE")?;
        }
        new.iter().try_for_each(|key| writeln!(f, "{key}"))?;
        *now = new;
    }
    Ok(())
}

pub fn key_format(key: &Tag) -> String {
    key.get("KEYFORMAT").unwrap_or_else(|| "identity".into())
}

/// A key for a segment that gets another sequence number. That serves as the IV by default.
pub fn with_iv(key: Tag, sequence: u64) -> Tag {
    match key.get("IV").is_none() && key_format(&key) == "identity" {
        true => key.with("IV", format!("0x{sequence:032X}")),
        false => key,
    }
}
