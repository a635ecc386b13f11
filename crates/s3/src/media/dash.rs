//! Reading how far a DASH manifest has come.
//!
//! Its edge is the earliest and the latest end among the timelines of its last period that has any. Its
//! target is that of the track with the shortest segments, which sets its pace. A manifest whose
//! segments are found by the clock alone has no timeline, and so no edge.

use std::ops::Range;
use std::str::FromStr;

use quick_xml::Reader;
use quick_xml::events::{BytesStart, Event};
use shardwright_api::{Edge, Window};
use time::OffsetDateTime;
use time::format_description::well_known::Iso8601;

const LENGTH: &str = "mediaPresentationDuration";

/// A timeline that is being read, in ticks.
#[derive(Default)]
struct Timeline {
    per_second: u64,
    offset: u64,
    start: Option<u64>,
    end: u64,
    longest: u64,
}

impl Timeline {
    fn ms(&self, ticks: u64) -> u64 {
        let ms = u128::from(ticks) * 1000 / u128::from(self.per_second.max(1));
        ms.try_into().unwrap_or(u64::MAX)
    }

    /// The time that is so long after the start of its period.
    fn ticks(&self, ms: u64) -> u64 {
        let ticks = u128::from(ms) * u128::from(self.per_second.max(1)) / 1000;
        self.offset.saturating_add(ticks.try_into().unwrap_or(u64::MAX))
    }
}

/// It is `None` for anything but a whole manifest.
pub fn window(text: &str) -> Option<Window> {
    let mut reader = Reader::from_str(text);
    let (mut window, mut timeline) = (Window::default(), Timeline::default());
    let (mut start_ms, mut next_start_ms, mut end_ms) = (0u64, 0, u64::MAX);
    let (mut target_ms, mut pace_ms, mut first_period_ms) = (0, None::<u64>, None);
    // Where a segment that is repeated without a count stops, and the values that enclosing elements give.
    let (mut until_ms, mut inherited) = (0, Vec::new());
    let is_level = |name: &str| matches!(name, "Period" | "AdaptationSet" | "Representation");
    loop {
        let event = reader.read_event().ok()?;
        if matches!(&event, Event::Start(tag) if is_level(tag.local_name().as_ref())) {
            inherited.push((timeline.per_second, timeline.offset));
        }
        match event {
            Event::End(tag) if is_level(tag.local_name().as_ref()) => {
                (timeline.per_second, timeline.offset) = inherited.pop()?
            }
            Event::Start(tag) | Event::Empty(tag) => match tag.local_name().as_ref() {
                "MPD" => {
                    window.has_ended = get::<String>(&tag, "type").is_none_or(|it| it != "dynamic");
                    target_ms = duration_ms(&tag, "maxSegmentDuration").unwrap_or(0);
                    let dates =
                        date_ms(&tag, "publishTime").zip(date_ms(&tag, "availabilityStartTime"));
                    let age_ms = dates.map_or(0, |(now, start)| now.saturating_sub(start));
                    // A dynamic one may end too, by stating its length and promising no update.
                    window.has_ended |= duration_ms(&tag, LENGTH).is_some()
                        && duration_ms(&tag, "minimumUpdatePeriod").is_none();
                    let length_ms = duration_ms(&tag, LENGTH);
                    until_ms = length_ms.filter(|_| window.has_ended).unwrap_or(age_ms);
                }
                "Period" => {
                    start_ms = duration_ms(&tag, "start").unwrap_or(next_start_ms);
                    next_start_ms =
                        start_ms.saturating_add(duration_ms(&tag, "duration").unwrap_or(0));
                    end_ms = u64::MAX;
                }
                "SegmentTemplate" | "SegmentList" => {
                    timeline.per_second = get(&tag, "timescale").unwrap_or(timeline.per_second);
                    timeline.offset =
                        get(&tag, "presentationTimeOffset").unwrap_or(timeline.offset);
                }
                "SegmentTimeline" => {
                    (timeline.start, timeline.end, timeline.longest) = (None, 0, 0)
                }
                "S" => {
                    let (ticks, start) =
                        (get::<u64>(&tag, "d")?, get(&tag, "t").unwrap_or(timeline.end));
                    let count = match u64::try_from(get(&tag, "r").unwrap_or(0i64)) {
                        Ok(repeats) => repeats + 1,
                        Err(_) => {
                            let until = timeline.ticks(until_ms.saturating_sub(start_ms));
                            (until.saturating_sub(start) / ticks.max(1)).max(1)
                        }
                    };
                    let all = ticks.saturating_mul(count);
                    timeline.start.get_or_insert(start);
                    timeline.end = start.saturating_add(all);
                    timeline.longest = timeline.longest.max(ticks);
                }
                _ => {}
            },
            Event::End(tag)
                if tag.local_name().as_ref() == "SegmentTimeline" && timeline.end > 0 =>
            {
                let at_ms = |ticks: u64| {
                    start_ms.saturating_add(timeline.ms(ticks.saturating_sub(timeline.offset)))
                };
                if *first_period_ms.get_or_insert(start_ms) == start_ms {
                    window.first = window.first.max(at_ms(timeline.start.unwrap_or(0)));
                }
                end_ms = end_ms.min(at_ms(timeline.end));
                window.edge =
                    Edge { segment: end_ms, within: window.edge.within.max(at_ms(timeline.end)) };
                pace_ms = Some(pace_ms.unwrap_or(u64::MAX).min(timeline.ms(timeline.longest)));
            }
            Event::End(tag) if tag.local_name().as_ref() == "MPD" => {
                return Some(Window {
                    target_ms: pace_ms.unwrap_or(target_ms).try_into().unwrap_or(u32::MAX),
                    ..window
                });
            }
            Event::Eof => return None,
            _ => {}
        }
    }
}

/// The same manifest, with a length and no promise of an update. One with no timeline ends at `at_ms`.
pub fn ended(text: &str, at_ms: u64) -> Option<String> {
    with_length(text, |root, window| match window.edge.within {
        0 => at_ms.checked_sub(date_ms(root, "availabilityStartTime")?),
        _ => Some(length_ms(window)),
    })
}

/// An ended manifest with the length of its timelines. It is `None` unless the length that it states
/// leaves a segment out, as that of a restarted encoder does.
pub fn lengthened(text: &str) -> Option<String> {
    with_length(text, |root, window| {
        let stated_ms = duration_ms(root, LENGTH)?;
        let lacking_ms = length_ms(window).checked_sub(stated_ms)?;
        (window.has_ended && lacking_ms > u64::from(window.target_ms) / 2)
            .then(|| length_ms(window))
    })
}

/// The ended manifest `held`, with the length that `own` states. It is `None` unless that is greater.
pub fn as_long_as(held: &str, own: &str) -> Option<String> {
    let own_ms = duration_ms(&root_of(own.trim_start_matches('\u{feff}'))?.1, LENGTH)?;
    with_length(held, |root, _| (duration_ms(root, LENGTH)? < own_ms).then_some(own_ms))
}

/// The first tag, and where it is.
fn root_of(text: &str) -> Option<(Range<usize>, BytesStart<'_>)> {
    let mut reader = Reader::from_str(text);
    loop {
        match (reader.buffer_position() as usize, reader.read_event().ok()?) {
            (start, Event::Start(root)) => {
                return Some((start..reader.buffer_position() as usize, root));
            }
            (_, Event::Eof) => return None,
            _ => {}
        }
    }
}

fn length_ms(Window { edge, target_ms, .. }: Window) -> u64 {
    // A track that is far behind, such as one of thumbnails, must not cut the others short.
    if edge.within - edge.segment > 2 * u64::from(target_ms) { edge.within } else { edge.segment }
}

fn with_length(
    text: &str,
    length_ms: impl Fn(&BytesStart, Window) -> Option<u64>,
) -> Option<String> {
    let text = text.trim_start_matches('\u{feff}');
    let (place, root) = root_of(text)?;
    let length_ms = length_ms(&root, window(text)?)?;
    let root = tag_without(&root, &["minimumUpdatePeriod", LENGTH])?;
    let edited = format!("{}{root}", text.get(..place.start)?);
    let (length_s, rest) = (length_ms as f64 / 1e3, text.get(place.end..)?);
    Some(format!("{edited} mediaPresentationDuration=\"PT{length_s:.3}S\">{rest}"))
}

/// An opening tag without some of its attributes, and without its closing bracket.
pub fn tag_without(tag: &BytesStart, names: &[&str]) -> Option<String> {
    let mut edited = format!("<{}", tag.name().as_ref());
    for attribute in tag.attributes() {
        let attribute = attribute.ok()?;
        let (name, value) = (attribute.key.as_ref(), &attribute.value);
        if !names.contains(&name) {
            let quote = if value.contains('"') { '\'' } else { '"' };
            edited += &format!(" {name}={quote}{value}{quote}");
        }
    }
    Some(edited)
}

/// A date with no zone is in UTC.
fn date_ms(tag: &BytesStart, name: &str) -> Option<u64> {
    let parse = |text: &str| OffsetDateTime::parse(text, &Iso8601::DEFAULT).ok();
    let text: String = get(tag, name)?;
    let date = parse(&text).or_else(|| parse(&(text + "Z")))?;
    (date.unix_timestamp_nanos() / 1_000_000).try_into().ok()
}

pub fn get<T: FromStr>(tag: &BytesStart, name: &str) -> Option<T> {
    tag.try_get_attribute(name).ok()??.value.parse().ok()
}

/// An attribute such as `P1DT2.5S`. Years and months have no fixed length, and count as nothing.
fn duration_ms(tag: &BytesStart, name: &str) -> Option<u64> {
    let (mut seconds, mut is_time) = (0.0, false);
    for term in get::<String>(tag, name)?.strip_prefix('P')?.split_inclusive(char::is_alphabetic) {
        let (count, unit) = term.split_at_checked(term.len() - 1)?;
        is_time |= unit == "T";
        let unit_s = match unit {
            "D" => 86_400.0,
            "H" => 3600.0,
            "M" if is_time => 60.0,
            "S" => 1.0,
            _ => continue,
        };
        seconds += count.parse::<f64>().ok()? * unit_s;
    }
    Some((seconds * 1e3).round() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_edge_is_where_the_last_periods_shortest_timeline_ends() {
        let set = |template: &str, entries: &str| {
            format!(
                "<AdaptationSet><SegmentTemplate {template}><SegmentTimeline>{entries}\
                 </SegmentTimeline></SegmentTemplate></AdaptationSet>"
            )
        };
        let video =
            set("timescale='90000' presentationTimeOffset='90'", "<S t='90' d='180000' r='2'/>");
        let audio = set("timescale='48000'", "<S d='96000'/><S d='120000' r='1'/>");
        let text = format!(
            "<?xml version='1.0'?><MPD type='dynamic'><Period duration='PT1M0.5S'>{audio}</Period>\
             <Period>{video}{audio}</Period></MPD>"
        );
        let found = window(&text).unwrap();
        assert_eq!((found.edge.segment, found.target_ms, found.has_ended), (66_500, 2000, false));
        assert_eq!((found.first, found.edge.within), (0, 67_500));
        assert!(window(&text.replace("dynamic", "static")).unwrap().has_ended);
        assert_eq!(window(text.strip_suffix("</MPD>").unwrap()), None);
        let over = ended(&text, 0).unwrap();
        assert_eq!(window(&over), Some(Window { has_ended: true, ..found }));
        assert!(over.contains("PT66.500S"), "{over}");
    }

    #[test]
    fn a_timeline_inherits_from_its_period_and_not_from_its_neighbours() {
        let set = |template: &str, entry: &str| {
            format!(
                "<AdaptationSet><Representation><SegmentTemplate {template}><SegmentTimeline>\
                 <S {entry}/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet>"
            )
        };
        let sets =
            set("timescale='1' presentationTimeOffset='0'", "d='2'") + &set("", "t='500' d='20'");
        let shared = "<SegmentTemplate timescale='10' presentationTimeOffset='500'/>";
        let found = window(&format!("<MPD><Period>{shared}{sets}</Period></MPD>")).unwrap();
        assert_eq!((found.first, found.edge), (0, Edge { segment: 2000, within: 2000 }));
    }

    #[test]
    fn a_segment_with_no_count_repeats_until_the_manifest_was_published() {
        let text = "<MPD type='dynamic' availabilityStartTime='2027-01-01T10:00:00Z' \
                    publishTime='2027-01-01T10:00:21Z'>\
                    <SegmentTimeline><S t='4' d='2' r='-1'/></SegmentTimeline></MPD>";
        for text in [text, &ended(text, 0).unwrap()] {
            assert_eq!(window(text).unwrap().edge.segment, 20_000, "{text}");
        }
    }

    #[test]
    fn a_manifest_with_no_timeline_ends_by_the_clock() {
        for zone in ["", "Z"] {
            let start =
                format!(r#"<!--é--> <MPD a='"' availabilityStartTime="1970-01-01T00:01:00{zone}""#);
            let text = format!("\u{feff}{start}\n minimumUpdatePeriod='PT5S'><Period/></MPD>");
            let over = format!(r#"{start} mediaPresentationDuration="PT1.250S"><Period/></MPD>"#);
            assert_eq!(ended(&text, 61_250), Some(over));
        }
    }
}
