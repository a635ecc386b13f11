//! Making a DASH manifest's timelines start where those of the stored one do.

use std::ops::Range;

use quick_xml::Reader;
use quick_xml::events::Event;

use super::LONGEST_GAP;
use super::dash::{get, tag_without, window};

/// A manifest that lists more segments than this is not edited.
const MOST_SEGMENTS: usize = 1 << 20;

#[derive(Default)]
struct Timeline {
    /// What tells it from the manifest's others: its period, its segments' names and its timescale.
    identity: [Option<String>; 3],
    /// Where its template's opening tag is, and that tag with no start number and no closing bracket.
    template: (Range<usize>, String),
    start_number: u64,
    /// Where its `S` elements are.
    entries: Range<usize>,
    /// The start and the length of each segment, in ticks.
    segments: Vec<(u64, u64)>,
}

/// `own`, with the earlier segments of `held`, and with none before those. It is `None` if their
/// timelines do not pair up, or leave a gap that is very long or follows an end.
pub fn joined(own: &str, held: &str) -> Option<String> {
    let own = own.trim_start_matches('\u{feff}');
    let (news, olds) = (timelines(own)?, timelines(held)?);
    let longest_gap = if window(held)?.has_ended { 0 } else { LONGEST_GAP };
    let (mut text, mut copied) = (String::new(), 0);
    for (new, old) in news.iter().zip(&olds) {
        let (&(last, length), &(first, _)) = (old.segments.last()?, new.segments.first()?);
        let is_timed = new.identity[1].as_ref().is_some_and(|media| media.contains("$Time"));
        let missing = first.saturating_sub(last + length / 2) / length.max(1);
        if new.identity != old.identity || missing > longest_gap {
            return None;
        }
        let gap = if is_timed || missing == 0 { Vec::new() } else { between(old, new)? };
        let (place, template) = &new.template;
        text += own.get(copied..place.start)?;
        text += &format!("{template} startNumber=\"{}\">", old.start_number);
        text += own.get(place.end..new.entries.start)?;
        let later = new.segments.iter().filter(|(start, _)| *start > last + length / 2);
        let all = Vec::from_iter(old.segments.iter().chain(&gap).chain(later));
        for run in all.chunk_by(|a, b| a.1 == b.1 && a.0 + a.1 == b.0) {
            text += &format!("<S t=\"{}\" d=\"{}\" r=\"{}\"/>", run[0].0, run[0].1, run.len() - 1);
        }
        copied = new.entries.end;
    }
    (news.len() == olds.len()).then(|| text + &own[copied..])
}

/// Segments that fill the time between two timelines, one for each number that neither has.
fn between(old: &Timeline, new: &Timeline) -> Option<Vec<(u64, u64)>> {
    let count =
        new.start_number.checked_sub(old.start_number)?.checked_sub(old.segments.len() as u64)?;
    let (start, end) = (old.segments.last().map(|it| it.0 + it.1)?, new.segments.first()?.0);
    let ticks = end.checked_sub(start)?;
    let at = |number: u64| start + number * (ticks / count) + number.min(ticks % count);
    (1..=LONGEST_GAP.min(ticks))
        .contains(&count)
        .then(|| (0..count).map(|it| (at(it), at(it + 1) - at(it))).collect())
}

fn timelines(text: &str) -> Option<Vec<Timeline>> {
    let mut reader = Reader::from_str(text);
    let (mut all, mut open, mut period) = (Vec::new(), None::<Timeline>, None);
    let mut room = MOST_SEGMENTS;
    loop {
        let start = reader.buffer_position() as usize;
        let (event, end) = (reader.read_event().ok()?, reader.buffer_position() as usize);
        match event {
            Event::Start(tag) | Event::Empty(tag) => match tag.local_name().as_ref() {
                "Period" => period = get(&tag, "id"),
                "SegmentTemplate" => {
                    open = Some(Timeline {
                        identity: [period.clone(), get(&tag, "media"), get(&tag, "timescale")],
                        template: (start..end, tag_without(&tag, &["startNumber"])?),
                        start_number: get(&tag, "startNumber").unwrap_or(1),
                        ..Timeline::default()
                    })
                }
                "SegmentTimeline" => open.as_mut()?.entries.start = end,
                "S" => {
                    let segments = &mut open.as_mut()?.segments;
                    let (length, repeats) = (get(&tag, "d")?, get(&tag, "r").unwrap_or(0i64));
                    let mut at =
                        get(&tag, "t").unwrap_or(segments.last().map_or(0, |it| it.0 + it.1));
                    for _ in 0..=u64::try_from(repeats).ok()? {
                        segments.push((at, length));
                        (at, room) = (at.checked_add(length)?, room.checked_sub(1)?);
                    }
                }
                _ => {}
            },
            Event::End(tag) if tag.local_name().as_ref() == "SegmentTimeline" => {
                open.as_mut()?.entries.end = start;
                all.extend(open.take());
            }
            Event::Eof => return Some(all),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_keep_their_names_across_a_gap() {
        let join = |root: &str, name: &str, number: u64| {
            let [own, held] = [(8, number), (0, 1)].map(|(ticks, number)| {
                format!(
                    "<MPD type={root}><SegmentTemplate media='{name}' startNumber='{number}'>\
                     <SegmentTimeline><S t='{ticks}' d='2'/></SegmentTimeline></SegmentTemplate></MPD>"
                )
            });
            joined(&own, &held)
        };
        let both = r#"<S t="0" d="2" r="0"/><S t="8" d="2" r="0"/>"#;
        let filled = [r#"startNumber="1""#, r#"<S t="0" d="2" r="4"/>"#];
        for root in ["'dynamic'", "'dynamic' timeShiftBufferDepth='PT60S'"] {
            assert!(join(root, "$Time$", 1).unwrap().contains(both));
            assert!(filled.iter().all(|it| join(root, "$Number$", 5).unwrap().contains(it)));
            assert_eq!([1, 2].map(|number| join(root, "$Number$", number)), [None, None]);
        }
        assert_eq!(join("'static'", "$Time$", 5), None);
    }
}
