//! Reading how far an HLS media playlist has come, and the edits that make one fit another.
//!
//! It goes line by line, so that every tag which it does not know stays as its encoder wrote it.

use std::collections::{HashMap, HashSet};

use shardwright_api::{Edge, Window};
use time::format_description::well_known::{Iso8601, Rfc3339};
use time::{Duration, OffsetDateTime};

use super::LONGEST_GAP;
use crate::query;

const SEQUENCE: &str = "#EXT-X-MEDIA-SEQUENCE";
const DISCONTINUITIES: &str = "#EXT-X-DISCONTINUITY-SEQUENCE";
const DATE: &str = "#EXT-X-PROGRAM-DATE-TIME";
const RANGE: &str = "#EXT-X-DATERANGE";
const TYPE: &str = "#EXT-X-PLAYLIST-TYPE";
pub const GAP: &str = "#EXT-X-GAP";
const END: &str = "#EXT-X-ENDLIST";
/// Segments that are meant to be equally long may differ by this much, which is about a frame.
const ROUNDING_MS: u32 = 50;
/// An absolute URI is looked for at most this many directories below its playlist.
const MOST_DIRECTORIES: usize = 4;

/// What a media playlist lists.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Outline {
    pub window: Window,
    /// How many parts its last whole segment has.
    last_parts: u64,
    part_target_s: f64,
}

/// How a playlist stands to the segment or the part that a blocking reload asks for.
#[derive(Debug, PartialEq, Eq)]
pub enum Progress {
    Reached,
    Coming,
    TooFar,
}

impl Outline {
    /// It is `None` for anything but a media playlist.
    pub fn of(text: &str) -> Option<Outline> {
        let (mut outline, mut count, mut is_media) = (Outline::default(), 0u64, false);
        let window = &mut outline.window;
        for (tag, value) in lines(text)?.map(split) {
            match tag {
                "#EXT-X-TARGETDURATION" => window.target_ms = (number::<f64>(value) * 1e3) as u32,
                SEQUENCE => window.first = number(value),
                "#EXT-X-PART-INF" => {
                    outline.part_target_s = number(attribute(value, "PART-TARGET"))
                }
                "#EXT-X-SKIP" => count = number(attribute(value, "SKIPPED-SEGMENTS")),
                "#EXT-X-PART" => window.edge.within += 1,
                END => window.has_ended = true,
                "#EXTINF" => {}
                _ if tag.starts_with('#') => continue,
                _ => {
                    count = count.saturating_add(1);
                    outline.last_parts = std::mem::take(&mut window.edge.within);
                    continue;
                }
            }
            is_media = true;
        }
        window.edge.segment = window.first.saturating_add(count);
        let segments = segments(text);
        window.ends_short = window.edge.within == 0
            && segments.last().is_some_and(|&(_, ms)| is_short(ms, usual_ms(&segments)));
        if window.has_ended {
            window.edge.within = u64::MAX;
        }
        is_media.then_some(outline)
    }

    /// Judges `_HLS_msn` and `_HLS_part`, as the specification's "Blocking Playlist Reload" does.
    pub fn progress(&self, segment: u64, part: Option<u64>) -> Progress {
        let Window { edge, has_ended, .. } = self.window;
        let is_past_last_segment = |part| {
            edge.segment.checked_sub(1) == Some(segment) && (1..=part).contains(&self.last_parts)
        };
        let wanted = match part {
            Some(part) if is_past_last_segment(part) => Edge { segment: edge.segment, within: 0 },
            _ => Edge { segment, within: part.unwrap_or(u64::MAX) },
        };
        let listed_parts = if wanted.segment == edge.segment { edge.within } else { 0 };
        let parts_ahead = wanted.within as f64 + 1.0 - listed_parts as f64;
        let advance_part_limit = 3.0 / self.part_target_s.clamp(0.0, 1.0);
        if has_ended || wanted < edge {
            Progress::Reached
        } else if wanted.segment - edge.segment > 1
            || part.is_some() && parts_ahead > advance_part_limit
        {
            Progress::TooFar
        } else {
            Progress::Coming
        }
    }
}

/// Each segment's URI and milliseconds. A byte range is not all of its URI, and is given an empty one.
pub fn segments(text: &str) -> Vec<(&str, u32)> {
    let (mut segments, mut ms, mut is_range) = (Vec::new(), 0, false);
    for line in lines(text).into_iter().flatten() {
        match split(line) {
            ("#EXTINF", info) => {
                ms = (number::<f64>(info.split(',').next().unwrap_or("")) * 1e3).round() as u32
            }
            ("#EXT-X-BYTERANGE", _) => is_range = true,
            ("#EXT-X-STREAM-INF", _) => break,
            _ if line.starts_with('#') => {}
            _ => segments.push((if std::mem::take(&mut is_range) { "" } else { line }, ms)),
        }
    }
    segments
}

/// The median length of all segments but the last, or 0 if there are no others.
pub fn usual_ms(segments: &[(&str, u32)]) -> u32 {
    let mut others = Vec::from_iter(segments.iter().rev().skip(1).map(|&(_, ms)| ms));
    others.sort_unstable();
    others.get(others.len().saturating_sub(1) / 2).copied().unwrap_or(0)
}

/// Whether a segment may have been cut off by its encoder's stop.
pub fn is_short(ms: u32, usual_ms: u32) -> bool {
    ms.saturating_add(ROUNDING_MS) < usual_ms
}

/// The keys that a playlist may mean by a URI, the likeliest first. A proxy may have changed the start
/// of an absolute one, so its tails are tried: as whole keys, and below the playlist's directory.
pub fn resolve(playlist: &str, uri: &str) -> Vec<String> {
    let path = uri.split(['?', '#']).next().filter(|path| !path.is_empty());
    let Some(Ok(path)) = path.map(query::decode) else { return Vec::new() };
    let from_root = match path.split_once("://") {
        Some((_, rest)) => rest.split_once('/').map(|(_, path)| path),
        None => path.strip_prefix('/'),
    };
    let Some(path) = from_root else { return Vec::from_iter(beside(playlist, &path)) };
    let tails = path.rmatch_indices('/').map(|(at, _)| &path[at + 1..]).chain([path]);
    let tails = Vec::from_iter(tails.filter(|tail| !tail.is_empty()).take(MOST_DIRECTORIES + 1));
    let top = playlist.split('/').next();
    let whole = |tail: &str| (tail.split('/').next() == top).then(|| tail.to_owned());
    tails.iter().rev().flat_map(|tail| [whole(tail), beside(playlist, tail)]).flatten().collect()
}

fn beside(playlist: &str, path: &str) -> Option<String> {
    let mut names: Vec<&str> = playlist.split('/').collect();
    names.pop();
    for name in path.split('/') {
        match name {
            "." => {}
            ".." => _ = names.pop()?,
            name => names.push(name),
        }
    }
    Some(names.join("/"))
}

/// Whether it is a playlist of playlists.
pub fn is_multivariant(text: &str) -> bool {
    has_tag(text, "#EXT-X-STREAM-INF")
}

/// Whether it promises to drop no segment.
pub fn is_event(text: &str) -> bool {
    has_tag(text, TYPE)
}

pub fn is_encrypted(text: &str) -> bool {
    has_tag(text, "#EXT-X-KEY")
}

fn has_tag(text: &str, tag: &str) -> bool {
    lines(text).is_some_and(|mut lines| lines.any(|line| split(line).0 == tag))
}

/// The same playlist, as that of a stream which is over. A segment that was under way is left out.
pub fn ended(text: &str) -> String {
    let all = Vec::from_iter(lines(text).into_iter().flatten());
    let (whole, rest) =
        all.split_at(all.iter().rposition(|it| !it.starts_with('#')).map_or(0, |at| at + 1));
    let kept = whole.iter().chain(rest.iter().filter(|it| outlasts_its_segment(split(it).0)));
    format!("#EXTM3U\n{}{END}\n", String::from_iter(kept.flat_map(|&line| [line, "\n"])))
}

/// An ended playlist as that of an event which goes on, without a last segment that may be a stub.
pub fn reopened(text: &str) -> Option<String> {
    let window = Outline::of(text).filter(|it| it.window.has_ended)?.window;
    let mut all = Vec::from_iter(lines(text)?.filter(|&line| line != END));
    let is_uri = |&at: &usize| !all[at].starts_with('#');
    let last = (0..all.len()).rev().filter(is_uri).nth(window.ends_short.into())?;
    all.truncate(last + 1);
    Some(format!("#EXTM3U\n{}\n", all.join("\n")).replace("-TYPE:VOD\n", "-TYPE:EVENT\n"))
}

/// `held`, followed by the later segments of `own`. A gap between them is marked.
/// It is `None` if that is very long or follows an end, since `own` is then of another event.
pub fn continued(held: &str, own: &str) -> Option<String> {
    let (old, new) = (Outline::of(held)?.window, Outline::of(own)?.window);
    let missing = new.first.saturating_sub(old.edge.segment);
    if missing > 0 && (missing > LONGEST_GAP || old.has_ended) {
        return None;
    }
    let later = starting_at(own, old.edge.segment + missing)?;
    let &(uri, ms) = segments(own).first().or(segments(held).last())?;
    let extension = uri.split('?').next()?.rsplit_once('.').map_or("ts", |it| it.1);
    let gap = format!("{GAP}\n#EXTINF:{},\ngap.{extension:.8}", f64::from(ms) / 1e3);
    let mut all = Vec::from_iter(lines(held)?);
    all.truncate(all.iter().rposition(|line| !line.starts_with('#'))? + 1);
    let target =
        format!("#EXT-X-TARGETDURATION:{}", old.target_ms.max(new.target_ms).div_ceil(1000));
    all.iter_mut().filter(|it| split(it).0 == "#EXT-X-TARGETDURATION").for_each(|it| *it = &target);
    let ranges = HashSet::<&str>::from_iter(all.iter().copied().filter(|it| split(it).0 == RANGE));
    let mut in_force =
        HashMap::<_, _>::from_iter(all.iter().map(|it| split(it)).filter(|it| is_inherited(it.0)));
    all.extend((0..missing).map(|_| &*gap));
    for line in lines(&later)? {
        let (tag, value) = split(line);
        let is_known = match tag {
            _ if is_inherited(tag) => in_force.insert(tag, value) == Some(value),
            RANGE => ranges.contains(line),
            END => false,
            tag => outlasts_its_segment(tag),
        };
        all.extend((!is_known).then_some(line));
    }
    Some(format!("#EXTM3U\n{}\n", all.join("\n")))
}

/// The playlist without its segments before `first`.
pub fn starting_at(text: &str, first: u64) -> Option<String> {
    let mut to_drop = first.checked_sub(Outline::of(text)?.window.first)?;
    let (mut kept, mut discontinuities) = (String::new(), 0u64);
    // A byte range with no offset follows the one before it, which may be dropped.
    let mut range_end = 0u64;
    // So does the time of a segment with no date.
    let mut date = None;
    for line in lines(text)? {
        match split(line) {
            // Only a playlist of no type may lose segments.
            (SEQUENCE | TYPE, _) => {}
            ("#EXT-X-SKIP", _) => return None,
            (DISCONTINUITIES, count) => {
                discontinuities = discontinuities.saturating_add(number(count))
            }
            (tag @ "#EXT-X-BYTERANGE", range) => {
                let (length, offset) = range.split_once('@').unwrap_or((range, ""));
                let offset = offset.parse().unwrap_or(range_end);
                range_end = offset.saturating_add(number(length));
                if to_drop == 0 {
                    kept += &format!("{tag}:{length}@{offset}\n");
                }
            }
            (DATE, text) if to_drop > 0 => {
                date = OffsetDateTime::parse(text, &Iso8601::DEFAULT).ok()
            }
            ("#EXTINF", info) if to_drop > 0 => {
                let seconds: f64 = number(info.split(',').next()?);
                date = date.and_then(|it| it.checked_add(Duration::checked_seconds_f64(seconds)?));
            }
            (tag @ (DATE | "#EXTINF" | "#EXT-X-PART"), _) if to_drop == 0 => {
                if let Some(date) = date.take().filter(|_| tag != DATE) {
                    kept += &format!("{DATE}:{}\n", date.format(&Rfc3339).ok()?);
                }
                kept.extend([line, "\n"]);
            }
            _ if to_drop == 0 => kept.extend([line, "\n"]),
            ("#EXT-X-DISCONTINUITY", _) => discontinuities = discontinuities.saturating_add(1),
            (tag, _) if outlasts_its_segment(tag) => kept.extend([line, "\n"]),
            (tag, _) => to_drop -= u64::from(!tag.starts_with('#')),
        }
    }
    Some(format!("#EXTM3U\n{SEQUENCE}:{first}\n{DISCONTINUITIES}:{discontinuities}\n{kept}"))
}

pub fn is_inherited(tag: &str) -> bool {
    matches!(tag, "#EXT-X-KEY" | "#EXT-X-MAP" | "#EXT-X-BITRATE")
}

pub fn outlasts_its_segment(tag: &str) -> bool {
    const NAMES: &str = "VERSION TARGETDURATION INDEPENDENT-SEGMENTS START DEFINE I-FRAMES-ONLY \
                         PART-INF SERVER-CONTROL KEY MAP BITRATE DATERANGE ENDLIST \
                         MEDIA-SEQUENCE DISCONTINUITY-SEQUENCE PLAYLIST-TYPE";
    tag.strip_prefix("#EXT-X-").is_some_and(|name| NAMES.split(' ').any(|it| it == name))
}

/// The lines after the first that are not blank, if this is a playlist.
pub fn lines(text: &str) -> Option<impl Iterator<Item = &str>> {
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    let mut lines = lines.filter(|line| !line.is_empty());
    (lines.next()? == "#EXTM3U").then_some(lines)
}

pub fn split(line: &str) -> (&str, &str) {
    line.split_once(':').unwrap_or((line, ""))
}

fn attribute<'a>(list: &'a str, name: &str) -> &'a str {
    list.split(',').find_map(|it| it.trim().strip_prefix(name)?.strip_prefix('=')).unwrap_or("")
}

fn number<T: Default + std::str::FromStr>(text: &str) -> T {
    text.trim().parse().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::Progress::{Coming, Reached, TooFar};
    use super::*;

    const HEAD: &str = "#EXTM3U\r\n#EXT-X-TARGETDURATION:2\n#EXT-X-PART-INF:PART-TARGET=0.5\n\
                        #EXT-X-MEDIA-SEQUENCE:7\n#EXTINF:2,\nhttp://cdn/7.ts\n";
    const PART: &str = "#EXT-X-PART:DURATION=0.5,URI=\"p\"\n";

    fn progress(parts_of_9: usize, segment: u64, part: Option<u64>) -> Progress {
        let hint = "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"q\"\n";
        let text = [HEAD, &PART.repeat(4), "#EXTINF:2,\n8.ts\n", &PART.repeat(parts_of_9), hint];
        Outline::of(&text.concat()).unwrap().progress(segment, part)
    }

    #[test]
    fn a_segment_is_found_by_its_key() {
        let keys = |uri| resolve("live/720p/a.m3u8", uri);
        assert_eq!(keys("../a%20b.ts?c=d"), ["live/a b.ts"]);
        assert_eq!(keys("https://cdn.example/x/2.ts"), ["live/720p/x/2.ts", "live/720p/2.ts"]);
        assert_eq!(keys("/live/2.ts")[0], "live/2.ts");
    }

    #[test]
    fn a_last_segment_is_short_beside_most_of_the_others() {
        let ends_short = |seconds: &[f64]| {
            let body = String::from_iter(seconds.iter().map(|it| format!("#EXTINF:{it},\na\n")));
            Outline::of(&format!("#EXTM3U\n{body}")).unwrap().window.ends_short
        };
        assert!(ends_short(&[2.0, 1.0]) && ends_short(&[3.6, 0.4, 2.0, 2.0, 1.0]));
        assert!(!ends_short(&[2.0, 1.98]) && !ends_short(&[1.0]) && !ends_short(&[4.0, 2.0, 2.0]));
    }

    #[test]
    fn edits_keep_date_ranges_and_leave_no_hint_before_an_end() {
        let range = format!("{RANGE}:ID=\"ad\"\n");
        let text = format!("#EXTM3U\n{range}{}", "#EXTINF:2,\na\n".repeat(2));
        assert!(starting_at(&text, 1).unwrap().contains(&range));
        let open = format!("{text}{PART}#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"q\"\n");
        assert_eq!(ended(&open), format!("{text}{END}\n"));
        let [open, over] = [&open, &ended(&open)].map(|it| Outline::of(it).unwrap().window.edge);
        assert!(over > open);
    }

    #[test]
    fn a_reload_blocks_until_its_segment_or_part_is_listed() {
        for case @ (parts_of_9, segment, part, expected) in &[
            (0, 0, None, Reached),
            (0, 8, None, Reached),
            (0, 8, Some(3), Reached),
            (0, 7, Some(99), Reached),
            // A part beyond a segment's last is the first of the next.
            (0, 8, Some(4), Coming),
            (1, 8, Some(99), Reached),
            (2, 9, None, Coming),
            (2, 9, Some(1), Reached),
            (2, 9, Some(2), Coming),
            (2, 9, Some(7), Coming),
            (2, 9, Some(8), TooFar),
            (2, 10, None, Coming),
            (2, 10, Some(0), Coming),
            (2, 11, None, TooFar),
            (2, u64::MAX, Some(u64::MAX), TooFar),
        ] {
            assert_eq!(progress(*parts_of_9, *segment, *part), *expected, "{case:?}");
        }
        assert_eq!(Outline::of(&ended(HEAD)).unwrap().progress(99, None), Reached);
    }

    #[test]
    fn only_a_media_playlist_has_an_outline() {
        let multivariant = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlow.m3u8\n";
        assert!(is_multivariant(multivariant) && !is_multivariant(HEAD));
        assert_eq!([multivariant, "", "#EXTINF:2,\n1.ts"].map(Outline::of), [None; 3]);
    }

    #[test]
    fn the_date_of_a_dropped_segment_is_carried_forward() {
        let text = format!(
            "#EXTM3U\n{DATE}:2027-01-01T10:00:59.000+0100\n{}",
            "#EXTINF:2.5,\na\n".repeat(2)
        );
        let tail = format!(":0\n{DATE}:2027-01-01T10:01:01.5+01:00\n#EXTINF:2.5,\na\n");
        assert!(starting_at(&text, 1).unwrap().ends_with(&tail));
    }

    #[test]
    fn dropping_segments_keeps_what_the_others_inherit() {
        let text = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-DISCONTINUITY-SEQUENCE:3\n\
                    #EXT-X-MAP:URI=\"i\"\n#EXTINF:2,\n#EXT-X-BYTERANGE:5@1\na\n#EXT-X-DISCONTINUITY\n\
                    #EXT-X-CUE-OUT:9\n#EXTINF:2,\n#EXT-X-BYTERANGE:6\na\n#EXTINF:1,\n#EXT-X-BYTERANGE:7\na\n";
        assert_eq!(
            starting_at(text, 2).unwrap(),
            "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:2\n#EXT-X-DISCONTINUITY-SEQUENCE:4\n#EXT-X-TARGETDURATION:2\n\
             #EXT-X-MAP:URI=\"i\"\n#EXTINF:1,\n#EXT-X-BYTERANGE:7@12\na\n"
        );
    }
}
