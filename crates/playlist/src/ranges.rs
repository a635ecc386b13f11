//! Date ranges. They belong to a playlist, wherever they stand in it, and all tags of one `ID` describe one range.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Bound;

use crate::dates;
use crate::media::milliseconds;
use crate::tag::Tag;

/// When a range is.
#[derive(Clone, Default)]
pub struct Span {
    pub start_ms: Option<i64>,
    pub end_ms: Option<i64>,
    planned_end_ms: Option<i64>,
    /// It runs until a later tag ends it.
    awaits_end: bool,
}

impl Span {
    /// Whether it begins in that time, or is stated to last into it.
    pub fn is_stated_in(&self, from_ms: i64, to_ms: i64) -> bool {
        let end_ms = self.end_ms.or(self.planned_end_ms);
        self.start_ms.is_some_and(|it| it < to_ms && (it >= from_ms || end_ms > Some(from_ms)))
    }

    /// The same, or it has begun and nothing has ended it.
    pub fn is_in(&self, from_ms: i64, to_ms: i64) -> bool {
        let is_running = self.awaits_end && self.end_ms.or(self.planned_end_ms).is_none();
        self.is_stated_in(if is_running { i64::MIN } else { from_ms }, to_ms)
    }
}

/// What some tags say of each range.
#[derive(Default)]
pub struct Ranges {
    tags: HashSet<Tag>,
    attributes: HashMap<String, HashMap<String, String>>,
    /// When the ranges of each class begin.
    starts: HashMap<String, BTreeSet<i64>>,
}

impl<'a> FromIterator<&'a Tag> for Ranges {
    fn from_iter<Tags: IntoIterator<Item = &'a Tag>>(tags: Tags) -> Ranges {
        let mut ranges = Ranges::default();
        tags.into_iter().for_each(|it| _ = ranges.admit(it));
        ranges
    }
}

impl Ranges {
    /// Adds a tag, unless it is there already or contradicts another of its range. Returns whether it did.
    pub fn admit(&mut self, tag: &Tag) -> bool {
        if !self.tags.insert(tag.clone()) {
            return false;
        }
        let stated = tag.attributes().unwrap_or_default();
        let stated = stated.iter().map(|(name, value)| (*name, value.trim_matches('"')));
        let known = self.attributes.entry(tag.get("ID").unwrap_or_default()).or_default();
        if stated.clone().any(|(name, value)| known.get(name).is_some_and(|it| it != value)) {
            return false;
        }
        known.extend(stated.map(|(name, value)| (name.into(), value.into())));
        if let Some((class, start_ms)) = known.get("CLASS").zip(date(known, "START-DATE")) {
            self.starts.entry(class.clone()).or_default().insert(start_ms);
        }
        true
    }

    /// That of a tag's range, if it is one of these.
    pub fn span(&self, tag: &Tag) -> Option<Span> {
        let known = self.attributes.get(&tag.get("ID")?)?;
        let start_ms = date(known, "START-DATE");
        let after =
            |name| Some(start_ms?.saturating_add(milliseconds(known.get(name)?.parse().ok()?)));
        let ends_on_next = known.contains_key("END-ON-NEXT");
        let next = || {
            let starts = self.starts.get(known.get("CLASS").filter(|_| ends_on_next)?)?;
            starts.range((Bound::Excluded(start_ms?), Bound::Unbounded)).next().copied()
        };
        let is_in_break = known.contains_key("SCTE35-OUT") && !known.contains_key("SCTE35-IN");
        Some(Span {
            start_ms,
            end_ms: date(known, "END-DATE").or(after("DURATION")).or_else(next),
            planned_end_ms: after("PLANNED-DURATION"),
            awaits_end: ends_on_next || is_in_break,
        })
    }
}

fn date(attributes: &HashMap<String, String>, name: &str) -> Option<i64> {
    dates::parse(attributes.get(name)?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_ends_where_any_of_its_tags_or_its_successor_says() {
        let tag = |id: &str, s: u32, more: &str| {
            let start = format!("START-DATE=\"1970-01-01T00:00:{s:02}Z\"");
            Tag::new("-X-DATERANGE", format!("ID=\"{id}\",{start}{more}"))
        };
        let tags = [
            tag("news", 0, ",CLASS=\"show\",END-ON-NEXT=YES"),
            tag("film", 10, ",CLASS=\"show\",END-ON-NEXT=YES"),
            tag("ended", 2, ",SCTE35-OUT=0x1"),
            tag("ended", 2, ",DURATION=3,SCTE35-IN=0x2"),
            tag("running", 6, ",SCTE35-OUT=0x1"),
            tag("marker", 7, ""),
        ];
        let mut ranges = Ranges::from_iter(&tags);
        let at = |s: i64| {
            let all =
                tags.iter().filter(|it| ranges.span(it).unwrap().is_in(1000 * s, 1000 * s + 1));
            Vec::from_iter(all.filter_map(|it| it.get("ID"))).join(" ")
        };
        assert_eq!([4, 7, 20].map(at), ["news ended ended", "news running marker", "film running"]);
        assert!(!ranges.admit(&tags[0]) && !ranges.admit(&tag("news", 1, "")));
    }
}
