//! The output's date ranges. They are taken anew from each version of its input, wherever they stand there.

use shardwright_playlist::media::Media;
use shardwright_playlist::ranges::{Ranges, Span};
use shardwright_playlist::tag::Tag;

/// RFC 8216, 6.2.1: a range stays while any of it is in the playlist. Only its input knows if one with no end is.
fn stays(span: Option<Span>, is_listed: bool, media: &Media) -> bool {
    match span.zip(media.segments.first().and_then(|it| it.date_ms)) {
        Some((span, first_ms)) => {
            span.is_stated_in(first_ms, i64::MAX) || is_listed && span.end_ms.is_none()
        }
        None => is_listed,
    }
}

/// Adds what an input has up to a segment, and returns whether the output lacked any. So many of the output's
/// segments are published; the others have brought their own, and lose those that repeat or contradict another.
pub fn add(media: &mut Media, published: usize, from: &Media, sequence: u64) -> bool {
    let (old, new) = media.segments.split_at_mut(published);
    let mut known = Ranges::from_iter(old.iter().flat_map(|it| &it.date_ranges));
    let fresh = new.iter_mut().map(|it| &mut it.date_ranges).chain([&mut media.last_ranges]);
    fresh.for_each(|tags| tags.retain(|it| known.admit(it)));

    let listed = Ranges::from_iter(from.date_ranges());
    let taken = (from.first..=sequence).zip(&from.segments).flat_map(|it| &it.1.date_ranges);
    let due = taken.chain(from.last_ranges.iter().filter(|_| sequence + 1 >= from.end()));
    let lacking =
        Vec::from_iter(due.filter(|it| stays(listed.span(it), true, media) && known.admit(it)));
    media.last_ranges.extend(lacking.iter().copied().cloned());
    !lacking.is_empty()
}

/// Gives the first segment those ranges of the dropped ones that still last.
pub fn keep(media: &mut Media, mut dropped: Vec<Tag>, from: Option<&Media>) {
    if !dropped.is_empty() {
        let all = Ranges::from_iter(dropped.iter().chain(media.date_ranges()));
        let listed = Ranges::from_iter(from.iter().flat_map(|it| it.date_ranges()));
        dropped.retain(|it| stays(all.span(it), listed.span(it).is_some(), media));
        media.segments[0].date_ranges.splice(..0, dropped);
    }
}
