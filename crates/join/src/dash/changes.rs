//! What an encoder changes in a manifest besides adding segments, and what has left its timelines too soon.

use super::manifest::{Manifest, Period, duration_ms, duration_text};
use super::timeline::Slot;
use super::xml::Element;

/// The children that may change while a period runs, at any level.
const CHANGING: [&str; 2] = ["EventStream", "ContentProtection"];
const MOST_UNTAKEN_SLOTS: usize = 10_000;

impl Manifest {
    /// Takes what a running input says of the whole stream, such as its clocks.
    pub fn take_root(&mut self, from: &Manifest) {
        self.root.children.clone_from(&from.root.children);
        for (name, value) in from.root.attributes.iter().filter(|it| it.0.starts_with("xmlns:")) {
            self.root.set(name, value);
        }
        // Any update may bring a new period.
        let stated_ms = duration_ms(&from.root, "minimumUpdatePeriod").ok().flatten();
        let update_ms = from.target_ms().min(stated_ms.filter(|&it| it > 0).unwrap_or(i64::MAX));
        self.root.set("minimumUpdatePeriod", duration_text(update_ms));
    }

    /// Whether it is of a later run than another version.
    pub fn is_after(&self, last: &Manifest) -> bool {
        self.start_ms.is_some_and(|it| Some(it) != last.start_ms)
    }

    /// Keeps the segments of the same run's last version from the output's last on, where this has dropped them.
    pub fn keep_untaken(&mut self, last: &Manifest, output: &Manifest) {
        let Some(taken) = output.periods.last() else { return };
        let Some(old) = last.periods.iter().rfind(|it| it.is_like(taken)) else { return };
        self.keep(last, old, |index, slot| {
            taken.tracks[index].slots.last().is_none_or(|it| slot.time < it.time)
        });
    }

    /// The same for those that end after a date.
    pub fn keep_later(&mut self, last: &Manifest, date_ms: i64) {
        let Some((old, start_ms)) = last.periods.last().zip(last.start_ms) else { return };
        let shown_ms = date_ms - start_ms - old.start_ms;
        self.keep(last, old, |index, slot| old.tracks[index].ms(slot.end()) < shown_ms);
    }

    fn keep(&mut self, last: &Manifest, old: &Period, is_shown: impl Fn(usize, Slot) -> bool) {
        let is_same_run = !self.is_after(last);
        let new = self.periods.iter_mut().find(|it| it.id == old.id && it.is_like(old));
        let Some(new) = new.filter(|_| is_same_run) else { return };
        for (index, (new, old)) in new.tracks.iter_mut().zip(&old.tracks).enumerate() {
            let Some(first) = new.slots.get(0) else { continue };
            let start = old.slots.count(|it| is_shown(index, it));
            let end = old.slots.count(|it| it.time < first.time);
            if start < end && old.slots.get(end).is_some_and(|it| it.time == first.time) {
                let listed = std::mem::take(&mut new.slots);
                new.slots
                    .append(&old.slots, start.max(end.saturating_sub(MOST_UNTAKEN_SLOTS))..end);
                new.slots.append(&listed, 0..listed.len());
            }
        }
    }
}

impl Period {
    /// Takes the events and the keys of the input's period that it continues. Returns whether they have changed.
    pub fn take_events(&mut self, from: &Period) -> bool {
        let before = self.element.clone();
        take_changing(&mut self.element, &from.element);
        // It may have begun in the middle of the input's.
        let tracks = self.tracks.iter().zip(&from.tracks).next();
        let skipped_ms = tracks.map_or(0, |(own, theirs)| theirs.ms(own.offset));
        for events in self.element.all("EventStream").filter(|_| skipped_ms != 0) {
            let number =
                |name| events.get(name).and_then(|it| it.parse::<u64>().ok()).map(i128::from);
            let ticks = i128::from(skipped_ms) * number("timescale").unwrap_or(1);
            let offset = number("presentationTimeOffset").unwrap_or(0) + (ticks + 500) / 1000;
            events.set("presentationTimeOffset", offset.max(0));
        }
        self.element != before
    }
}

fn take_changing(own: &mut Element, from: &Element) {
    let is_changing = |it: &Element| CHANGING.contains(&&*it.name);
    let mut kept = std::mem::take(&mut own.children).into_iter().filter(|it| !is_changing(it));
    let child = |it: &Element| if is_changing(it) { Some(it.clone()) } else { kept.next() };
    own.children = from.children.iter().filter_map(child).collect();
    own.children.extend(kept);
    for name in ["AdaptationSet", "Representation"] {
        let theirs = from.children.iter().filter(|it| it.name == name);
        own.all(name).zip(theirs).for_each(|(own, from)| take_changing(own, from));
    }
}
