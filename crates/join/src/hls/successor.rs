//! What one version of a media playlist may do to the last: RFC 8216, 6.2.1 and 6.2.2.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use shardwright_playlist::media::{Media, Segment};

/// Fails unless a viewer who has read `last` may be given `next`.
pub fn check(last: &Media, next: &Media) -> Result<()> {
    ensure!(!last.has_ended, "it has ended");
    ensure!((&last.header, last.target_s) == (&next.header, next.target_s), "its header changes");
    ensure!((last.first..=last.end()).contains(&next.first), "its sequence number jumps");
    if next.first > last.first {
        ensure!(last.tag("-X-PLAYLIST-TYPE").is_none(), "an event loses a segment");
        ensure!(next.seconds() >= 3.0 * next.target_s as f64, "it gets too short");
    }
    let periods = |media: &Media| media.segments.last().map(|it| it.period);
    ensure!(periods(last) <= periods(next), "its discontinuity sequence goes back");
    let mut has_kept_parts = false;
    for sequence in next.first..last.end() {
        let old = last.segment(sequence).expect("it is within the playlist");
        let new = next.segment(sequence).context("it loses its last segment")?;
        let has_lost_parts = new.parts.len() < old.parts.len();
        ensure!(!(has_lost_parts && has_kept_parts), "it loses parts out of order");
        has_kept_parts |= !new.parts.is_empty();
        ensure!(continues(old, new), "segment {sequence} changes");
    }
    Ok(())
}

fn continues(old: &Segment, new: &Segment) -> bool {
    let is_same_whole = old.whole == new.whole && old.tags == new.tags;
    let has_grown = old.whole.is_none() && new.tags.starts_with(&old.tags);
    let are_parts_right = new.parts.is_empty() && new.whole.is_some()
        || new.parts == old.parts
        || has_grown && new.parts.starts_with(&old.parts);
    let ranges = HashSet::<_>::from_iter(&new.date_ranges);
    (old.period, old.breaks, old.date_ms) == (new.period, new.breaks, new.date_ms)
        && (&old.map, &old.keys) == (&new.map, &new.keys)
        && old.date_ranges.iter().all(|it| ranges.contains(it))
        && (is_same_whole || has_grown)
        && are_parts_right
}

#[cfg(test)]
mod tests {
    use super::*;

    const LAST: &str = "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:7\n\
        #EXT-X-MAP:URI=\"i\"\n#EXTINF:1,\n7\n#EXT-X-DISCONTINUITY\n#EXTINF:1,\n8\n\
        #EXT-X-PART:DURATION=1,URI=\"9.0\"\n#EXTINF:1,\n9\n#EXT-X-PART:DURATION=0.5,URI=\"10.0\"\n";

    fn follows(last: &str, next: &str) -> bool {
        let read = |text| Media::parse(text, &|uri| Ok(uri.into())).unwrap();
        check(&read(last), &read(next)).is_ok()
    }

    #[test]
    fn a_playlist_may_only_grow_at_its_end_and_shrink_at_its_start() {
        let grown = format!("{LAST}#EXTINF:1,\n10\n");
        let slide = |text: &str| text.replace("E:7", "E:8").replace("#EXTINF:1,\n7\n", "");
        let ended = format!("{grown}#EXT-X-ENDLIST\n");
        let pruned = grown.replace("#EXT-X-PART:DURATION=1,URI=\"9.0\"\n", "");
        for next in [&grown, &slide(&grown), &ended, &pruned] {
            assert!(follows(LAST, next), "{next}");
        }
        assert!(!follows(&ended, &ended) && !follows(&grown, LAST) && !follows(LAST, &slide(LAST)));
        for (old, new) in [
            ("\n8\n", "\nother\n"),
            ("\"i\"", "\"j\""),
            ("10.0", "10.1"),
            ("E:7", "E:6"),
            ("DURATION:1", "DURATION:2"),
            ("#EXT-X-DISCONTINUITY\n", ""),
            ("#EXTINF:1,\n7", "#EXT-X-CUE-OUT\n#EXTINF:1,\n7"),
            ("#EXTINF:1,\n7", "#EXT-X-KEY:METHOD=AES-128,URI=\"k\"\n#EXTINF:1,\n7"),
            ("#EXT-X-PART:DURATION=0.5,URI=\"10.0\"\n", ""),
        ] {
            assert!(!follows(LAST, &grown.replace(old, new)), "{old} became {new}");
        }
    }
}
