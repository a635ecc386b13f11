//! Listing a lagging encoder's segments where a [joined](hls::continued) playlist has marked a gap.
//!
//! The voters do not know of gaps, so that encoder's playlist loses. Its gateway then amends the stored one.

use std::collections::BTreeMap;

use super::MAX_PLAYLIST_BYTES;
use super::hls::{self, GAP, Outline};

const KEY: &str = "#EXT-X-KEY";
const MAP: &str = "#EXT-X-MAP";

/// The lines of each tag that also applies to later segments.
type Inherited<'a> = BTreeMap<&'a str, Vec<&'a str>>;

/// `held`, with the whole segments that `own` has in its gaps. It is `None` if there are none, or they may not fit.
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
    if differ_in("#EXT-X-VERSION", &held, &own) || differ_in("#EXT-X-DEFINE", &held, &own) {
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
        // That would renumber the discontinuities of segments that players have seen.
        if differ_in("#EXT-X-DISCONTINUITY", segment, lines) {
            return None;
        }
        if filling.is_some() {
            let kept = segment.iter().filter(|&&it| it != GAP && !describes_media(it));
            text.extend(kept.flat_map(|&it| [it, "\n"]));
        }
        stated.extend(inherited(lines));
        // Where the source changes, its keys and its init segment must be in force again.
        if std::mem::replace(&mut was_filled, filling.is_some()) != filling.is_some() {
            let needed = if was_filled { &of_own } else { &of_held };
            // A key also applies to any init segment that is named after it.
            let names_map =
                stated.get(MAP) != needed.get(MAP) || inherited(lines).contains_key(MAP);
            let has_leftover = stated.keys().any(|tag| !needed.contains_key(tag));
            if has_leftover || names_map && needed.contains_key(KEY) {
                return None;
            }
            let lacking = needed.iter().filter(|&(tag, lines)| stated.get(tag) != Some(lines));
            text.extend(lacking.flat_map(|it| it.1).flat_map(|&line| [line, "\n"]));
            stated.clone_from(needed);
            is_changed = true;
        }
        let taken = lines.iter().filter(|it| !was_filled || describes_media(it));
        text.extend(taken.flat_map(|&it| [it, "\n"]));
        if text.len() > MAX_PLAYLIST_BYTES {
            return None;
        }
    }
    is_changed.then(|| text.into())
}

/// Whether a line is replaced when a gap is filled. The others stay, such as the header and the date.
fn describes_media(line: &str) -> bool {
    let tag = hls::split(line).0;
    !line.starts_with('#') || tag == "#EXTINF" || hls::is_inherited(tag)
}

fn differ_in(tag: &str, one: &[&str], other: &[&str]) -> bool {
    let has_tag = |line: &&&str| hls::split(line).0 == tag;
    one.iter().filter(has_tag).ne(other.iter().filter(has_tag))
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

    /// A digit is a segment, `_` a gap, `~` a stub, `|` a discontinuity, a capital a map, and another letter a key.
    fn playlist(first: u64, signs: &str) -> Vec<u8> {
        let lines = signs.chars().map(|sign| match sign {
            '_' => format!("{GAP}\n#EXTINF:2,\ngap.ts\n"),
            '~' => "#EXTINF:1,\nstub.ts\n".into(),
            '|' => "#EXT-X-DISCONTINUITY\n".into(),
            'A'..='Z' => format!("#EXT-X-MAP:URI={sign}\n"),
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
            ("A1__4", 0, "B0123", Some("A1B23A4")),
            ("Aa1__4", 0, "Ab0123", Some("Aa1b23a4")),
            ("1__|4", 0, "|0123", Some("123|4")),
        ] {
            let found = filled(&playlist(1, held), &playlist(first, own));
            assert_eq!(found, expected.map(|it| playlist(1, it)), "{case:?}");
        }
    }

    fn fill(held: &str, own: &str) -> Option<Vec<u8>> {
        filled(&playlist(1, held), &playlist(1, own))
    }

    #[test]
    fn the_header_stays_if_the_first_segment_is_a_gap() {
        assert_eq!(fill("__3", "123"), Some(playlist(1, "123")));
        assert_eq!(fill("a__3", "b123"), Some(playlist(1, "b12a3")));
    }

    #[test]
    fn no_key_or_map_is_left_in_force_for_segments_that_have_none() {
        for (held, own) in [("a1_3", "123"), ("1_3", "a123"), ("A1_3", "123"), ("1_3", "A123")] {
            assert_eq!(fill(held, own), None, "{held} {own}");
        }
    }

    #[test]
    fn a_clear_init_segment_is_not_listed_under_a_key() {
        assert_eq!(fill("Aa1_3", "Ba123"), None);
    }

    #[test]
    fn later_segments_keep_their_discontinuity_numbers() {
        assert_eq!([fill("1_3", "1|23"), fill("1|_3", "123")], [None, None]);
    }

    #[test]
    fn a_segment_brings_no_tags_that_belong_to_its_own_playlist() {
        let with = |tag| {
            let own = String::from_utf8(playlist(2, "23")).unwrap();
            let own = own.replacen("#EXTINF", &format!("#EXT-X-{tag}\n#EXTINF"), 1);
            filled(&playlist(1, "1_3"), own.as_bytes())
        };
        for tag in ["PROGRAM-DATE-TIME:2027-01-01T10:00:00Z", "PART:URI=p", "ALLOW-CACHE:NO"] {
            assert_eq!(with(tag), Some(playlist(1, "123")), "{tag}");
        }
        assert_eq!(["DEFINE:NAME=a", "VERSION:7"].map(with), [None, None]);
    }
}
