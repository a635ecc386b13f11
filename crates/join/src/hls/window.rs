//! What a published playlist has besides its new segments: its header, its window, and the tags at its end.

use shardwright_playlist::media::{Media, Segment};
use shardwright_playlist::place::relative_uri;
use shardwright_playlist::tag::Tag;

use super::append::new_part_name;
use super::ranges;
use super::splice::{listed_by, media_of};
use crate::step::Step;

/// `EXT-X-MAP` needs this, and another input may bring one.
const LEAST_VERSION: u64 = 6;

/// A playlist with no segment yet. Its header can never change, so it must suit every input.
pub fn empty_like(from: &Media, step: &Step) -> Media {
    let all = Vec::from_iter((0..step.inputs.len()).filter_map(|it| media_of(step, it)));
    let versions = all.iter().filter_map(|it| it.tag("-X-VERSION")?.value.parse().ok());
    let mut header = vec![Tag::new("-X-VERSION", versions.fold(LEAST_VERSION, u64::max))];
    header.extend(from.header.iter().filter_map(|tag| match &*tag.name {
        "-X-VERSION" => None,
        "-X-PLAYLIST-TYPE" => {
            Some(Tag::new(&tag.name, "EVENT")).filter(|_| step.options.window.is_none())
        }
        // The servers block a reload, but send no delta updates.
        "-X-SERVER-CONTROL" => Some(
            tag.without(&["CAN-SKIP-UNTIL", "CAN-SKIP-DATERANGES"]).with("CAN-BLOCK-RELOAD", "YES"),
        ),
        _ => Some(tag.clone()),
    }));
    let targets = all.iter().map(|it| it.target_s).chain(step.options.target_s);
    Media { header, target_s: targets.fold(1, u64::max), ..Media::default() }
}

/// Drops what is old, and returns the text. `from` is the input that it ends with.
pub fn finish(
    step: &mut Step,
    media: &mut Media,
    last: Option<&Media>,
    from: Option<&Media>,
) -> String {
    let whole_s =
        |it: &[Segment]| it.iter().filter_map(|it| Some(it.whole.as_ref()?.seconds)).sum();
    // A new process has seen none of the inputs' earlier windows, but the output shows them.
    let inherited = last.filter(|_| step.memory.window_s == 0.0).map(|it| &it.segments[..]);
    let windows = (0..step.inputs.len()).filter_map(|it| listed_by(step, it)).chain(inherited);
    step.memory.window_s = windows.map(whole_s).fold(step.memory.window_s, f64::max);
    let target_s = media.target_s as f64;
    let window_s =
        step.options.window.map_or(step.memory.window_s - target_s / 4.0, |it| it.as_secs_f64());
    if media.tag("-X-PLAYLIST-TYPE").is_none() {
        // Each version shares a whole segment with the last. Without one, hls.js misplaces audio, and stalls.
        let most = last.map_or(usize::MAX, |it| {
            it.segments.iter().rposition(|it| it.whole.is_some()).unwrap_or(0)
        });
        let spare_s = whole_s(&media.segments) - window_s.max(3.0 * target_s + 0.001);
        drop_segments(media, spare_s, most, from);
    }
    drop_parts(media);
    media.trailer =
        from.filter(|_| !media.has_ended).map_or(Vec::new(), |it| trailer(step, media, it));
    let name = step.name;
    media.display(|it| relative_uri(name, it)).to_string()
}

fn drop_segments(media: &mut Media, mut spare_s: f64, most: usize, from: Option<&Media>) {
    let fits = |segment: &&Segment| {
        spare_s -= segment.seconds();
        spare_s >= 0.0
    };
    let count = media.segments.iter().take(most).take_while(fits).count();
    let dropped = Vec::from_iter(media.segments.drain(..count).flat_map(|it| it.date_ranges));
    media.first += count as u64;
    ranges::keep(media, dropped, from);
}

/// Parts stay for three target durations, and only in an unbroken run.
fn drop_parts(media: &mut Media) {
    let mut left_s = 3.0 * media.target_s as f64;
    for segment in media.segments.iter_mut().rev() {
        if left_s <= 0.0 {
            segment.parts.clear();
        }
        left_s = if segment.parts.is_empty() { 0.0 } else { left_s - segment.seconds() };
    }
}

/// An input's hint and reports speak of its own names and numbers, so they are made anew.
fn trailer(step: &mut Step, media: &Media, from: &Media) -> Vec<Tag> {
    let (name, mut tags) = (step.name, Vec::new());
    if let Some(part) = media.segments.last().and_then(|it| it.parts.last()) {
        let hint = step.memory.hint.get_or_insert_with(|| new_part_name(name, &part.file.name));
        tags.push(Tag::new("-X-PRELOAD-HINT", "TYPE=PART").with_uri(&relative_uri(name, hint)));
    }
    let report = |tag: &Tag| {
        let uri = tag.get("URI")?;
        let other = step.options.inputs.iter().find_map(|it| it.resolve(name, &uri).ok())?;
        let board = &step.shared.board;
        let head = board.head(&other).filter(|_| other.starts_with(&board.bounds(name)))?;
        let report = Tag::new(&tag.name, "")
            .with_uri(&relative_uri(name, &other))
            .with("LAST-MSN", head.sequence);
        Some(head.part.map_or(report.clone(), |part| report.with("LAST-PART", part)))
    };
    tags.extend(
        from.trailer.iter().filter(|it| it.name == "-X-RENDITION-REPORT").filter_map(report),
    );
    tags
}
