//! Listing a lagging encoder's segments where a [joined](hls::continued) playlist has marked a gap.
//!
//! The voters do not know of gaps, so that encoder's playlist loses. Its gateway then amends the stored one.

use std::collections::BTreeMap;

use super::MAX_PLAYLIST_BYTES;
use super::hls::{self, GAP, Outline};

/// The lines of each tag that also applies to later segments.
type Inherited<'a> = BTreeMap<&'a str, Vec<&'a str>>;

/// `held`, with the whole segments that `own` has in its gaps. It is `None` if there are none.
pub fn filled(held: &[u8], own: &[u8]) -> Option<Vec<u8>> {
    let held = str::from_utf8(held).ok().filter(|it| it.contains(GAP))?;
    let own = str::from_utf8(own).ok()?;
    let (old, new) = (Outline::of(held)?.window, Outline::of(own)?.window);
    let (held, own) = (Vec::from_iter(hls::lines(held)?), Vec::from_iter(hls::lines(own)?));
    // One encoder's byte ranges do not fit the other's segment.
    let is_unfit = |line: &&str| matches!(hls::split(line).0, "#EXT-X-BYTERANGE" | "#EXT-X-SKIP");
    if new.target_ms > old.target_ms || held.iter().chain(&own).any(is_unfit) {
        return None;
    }
    let is_uri = |line: &&str| !line.starts_with('#');
    let may_be_stub = new.ends_short || new.edge.segment - new.first == 1;
    let whole = new.first..new.edge.segment.saturating_sub(may_be_stub.into());
    let mut offered = whole.zip(own.split_inclusive(is_uri)).peekable();
    let [mut of_held, mut of_own, mut stated] = <[Inherited; 3]>::default();
    let (mut text, mut is_changed, mut was_filled) = (String::from("#EXTM3U\n"), false, false);
    for (index, segment) in (0..).zip(held.split_inclusive(is_uri)) {
        let (number, mut filling) = (old.first.checked_add(index)?, None);
        of_held.extend(inherited(segment));
        while let Some((at, other)) = offered.next_if(|it| it.0 <= number) {
            of_own.extend(inherited(other));
            filling =
                Some(other).filter(|it| at == number && is_marked(segment) && !it.contains(&GAP));
        }
        let lines = filling.unwrap_or(segment);
        stated.extend(inherited(lines));
        // Where the source changes, its keys and its init segment must be in force again.
        if std::mem::replace(&mut was_filled, filling.is_some()) != filling.is_some() {
            let needed = if was_filled { &of_own } else { &of_held };
            let lacking = needed.iter().filter(|&(tag, lines)| stated.get(tag) != Some(lines));
            text.extend(lacking.flat_map(|it| it.1).flat_map(|&line| [line, "\n"]));
            stated.clone_from(needed);
            is_changed = true;
        }
        let is_kept =
            |tag| !was_filled || hls::is_inherited(tag) || !hls::outlasts_its_segment(tag);
        text.extend(lines.iter().filter(|it| is_kept(hls::split(it).0)).flat_map(|&it| [it, "\n"]));
        if text.len() > MAX_PLAYLIST_BYTES {
            return None;
        }
    }
    is_changed.then(|| text.into())
}

/// Whether a server has marked this gap. An encoder's own names its segment.
fn is_marked(segment: &[&str]) -> bool {
    segment.contains(&GAP) && segment.last().is_some_and(|uri| uri.starts_with("gap."))
}

fn inherited<'a>(segment: &[&'a str]) -> Inherited<'a> {
    let mut found = Inherited::new();
    for &line in segment.iter().filter(|it| hls::is_inherited(hls::split(it).0)) {
        found.entry(hls::split(line).0).or_default().push(line);
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A digit is a segment, `_` a gap, `~` a stub, and a letter a key.
    fn playlist(first: u64, signs: &str) -> Vec<u8> {
        let lines = signs.chars().map(|sign| match sign {
            '_' => format!("{GAP}\n#EXTINF:2,\ngap.ts\n"),
            '~' => "#EXTINF:1,\nstub.ts\n".into(),
            '0'..='9' => format!("#EXTINF:2,\n{sign}.ts\n"),
            _ => format!("#EXT-X-KEY:URI={sign}\n"),
        });
        format!("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:{first}\n{}", String::from_iter(lines)).into()
    }

    #[test]
    fn a_gap_gets_only_whole_segments_and_each_keeps_its_key() {
        for case @ (held, first, own, expected) in [
            ("1__4", 0, "0123", Some("1234")),
            ("1__4", 0, "012", Some("12_4")),
            ("1__4", 3, "34", Some("1_34")),
            ("1__4", 0, "012~", Some("12_4")),
            ("1__4", 2, "2", None),
            ("1__4", 0, "01__", None),
            ("1234", 1, "5678", None),
            ("a1__4", 0, "a0123", Some("a1234")),
            ("a1__4", 0, "b0123", Some("a1b23a4")),
            ("a1__d4", 1, "a1b2c3", Some("a1b2c3d4")),
        ] {
            let found = filled(&playlist(1, held), &playlist(first, own));
            assert_eq!(found, expected.map(|it| playlist(1, it)), "{case:?}");
        }
    }
}
