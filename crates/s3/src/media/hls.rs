//! Reading how far an HLS media playlist has come.

/// What a media playlist lists.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Outline {
    /// The longest that a segment lasts, or 0 if it does not say.
    pub target_ms: u32,
    /// Whether it says that the stream is over.
    pub has_ended: bool,
    /// The first part that it does not list.
    next: Part,
    /// How many parts its last whole segment has.
    last_parts: u64,
    part_target_s: f64,
}

/// A part, by its segment's sequence number and its own number within that.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
struct Part {
    segment: u64,
    within: u64,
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
        let (mut outline, mut is_media) = (Outline::default(), false);
        let (mut first, mut count) = (0u64, 0u64);
        for (tag, value) in lines(text)?.map(split) {
            match tag {
                "#EXT-X-TARGETDURATION" => outline.target_ms = (number::<f64>(value) * 1e3) as u32,
                "#EXT-X-MEDIA-SEQUENCE" => first = number(value),
                "#EXT-X-PART-INF" => {
                    outline.part_target_s = number(attribute(value, "PART-TARGET"))
                }
                "#EXT-X-SKIP" => count = number(attribute(value, "SKIPPED-SEGMENTS")),
                "#EXT-X-PART" => outline.next.within += 1,
                "#EXT-X-ENDLIST" => outline.has_ended = true,
                "#EXTINF" => {}
                _ if tag.starts_with('#') => continue,
                _ => {
                    count = count.saturating_add(1);
                    outline.last_parts = std::mem::take(&mut outline.next.within);
                    continue;
                }
            }
            is_media = true;
        }
        outline.next.segment = first.saturating_add(count);
        is_media.then_some(outline)
    }

    /// Judges `_HLS_msn` and `_HLS_part`, as the specification's "Blocking Playlist Reload" does.
    pub fn progress(&self, segment: u64, part: Option<u64>) -> Progress {
        let Outline { next: edge, has_ended, .. } = *self;
        let is_past_last_segment = |part| {
            edge.segment.checked_sub(1) == Some(segment) && (1..=part).contains(&self.last_parts)
        };
        let wanted = match part {
            Some(part) if is_past_last_segment(part) => Part { segment: edge.segment, within: 0 },
            _ => Part { segment, within: part.unwrap_or(u64::MAX) },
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

/// Whether it is a playlist of playlists.
pub fn is_multivariant(text: &str) -> bool {
    lines(text).is_some_and(|mut lines| lines.any(|line| split(line).0 == "#EXT-X-STREAM-INF"))
}

/// The lines after the first that are not blank, if this is a playlist.
fn lines(text: &str) -> Option<impl Iterator<Item = &str>> {
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    let mut lines = lines.filter(|line| !line.is_empty());
    (lines.next()? == "#EXTM3U").then_some(lines)
}

fn split(line: &str) -> (&str, &str) {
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
        let ended = format!("{HEAD}#EXT-X-ENDLIST\n");
        assert_eq!(Outline::of(&ended).unwrap().progress(99, None), Reached);
    }

    #[test]
    fn only_a_media_playlist_has_an_outline() {
        let multivariant = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlow.m3u8\n";
        assert!(is_multivariant(multivariant) && !is_multivariant(HEAD));
        assert_eq!([multivariant, "", "#EXTINF:2,\n1.ts"].map(Outline::of), [None; 3]);
    }
}
