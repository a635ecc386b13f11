//! A track's segments. They are kept in runs, as a manifest states them, since one line may stand for very many.

use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Slot {
    pub number: u64,
    pub time: u64,
    pub duration: u64,
}

impl Slot {
    pub fn end(self) -> u64 {
        self.time + self.duration
    }

    fn after(self, count: usize) -> Slot {
        let count = count as u64;
        Slot { number: self.number + count, time: self.time + count * self.duration, ..self }
    }
}

/// Each run's first segment, and the indexes of all its segments. No run could be longer.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Timeline(Vec<(Slot, Range<usize>)>);

impl Timeline {
    pub fn len(&self) -> usize {
        self.0.last().map_or(0, |it| it.1.end)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, index: usize) -> Option<Slot> {
        let (first, indexes) = self.0.get(self.0.partition_point(|it| it.1.end <= index))?;
        Some(first.after(index - indexes.start))
    }

    pub fn last(&self) -> Option<Slot> {
        self.get(self.len().checked_sub(1)?)
    }

    pub fn iter(&self) -> impl Iterator<Item = Slot> {
        self.runs().flat_map(|(first, count)| (0..count).map(move |it| first.after(it)))
    }

    /// The first segment of each run, and how many that has.
    pub fn runs(&self) -> impl Iterator<Item = (Slot, usize)> {
        self.0.iter().map(|(first, indexes)| (*first, indexes.len()))
    }

    /// How many segments pass a test that only the earlier ones do.
    pub fn count(&self, is_early: impl Fn(Slot) -> bool) -> usize {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            match self.get(middle).is_some_and(&is_early) {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        low
    }

    /// Adds a run, which has at least one segment.
    pub fn push(&mut self, first: Slot, count: usize) {
        let end = self.len();
        match self.0.last_mut() {
            Some((last, indexes)) if last.after(indexes.len()) == first => indexes.end += count,
            _ => self.0.push((first, end..end + count)),
        }
    }

    /// Adds those of another's segments that have these indexes.
    pub fn append(&mut self, from: &Timeline, wanted: Range<usize>) {
        for (first, indexes) in &from.0 {
            let (start, end) = (indexes.start.max(wanted.start), indexes.end.min(wanted.end));
            if start < end {
                self.push(first.after(start - indexes.start), end - start);
            }
        }
    }

    pub fn drop_first(&mut self, count: usize) {
        let all = std::mem::take(self);
        self.append(&all, count..all.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_give_the_same_segments_however_they_were_added() {
        let slot = |number, time, duration| Slot { number, time, duration };
        let all = [slot(1, 0, 2), slot(2, 2, 2), slot(3, 4, 3), slot(4, 9, 3), slot(5, 12, 3)];
        let timeline = |slots: &[Slot]| {
            let mut timeline = Timeline::default();
            slots.iter().for_each(|&it| timeline.push(it, 1));
            timeline
        };
        assert_eq!(Vec::from_iter(timeline(&all).runs().map(|it| it.1)), [2, 1, 2]);
        for count in 0..=all.len() {
            let mut rest = timeline(&all);
            assert_eq!(rest.get(count), all.get(count).copied());
            assert_eq!(rest.count(|it| it.number <= count as u64), count);
            rest.drop_first(count);
            assert_eq!(Vec::from_iter(rest.iter()), all[count..]);
            assert_eq!(rest, timeline(&all[count..]));
        }
    }
}
