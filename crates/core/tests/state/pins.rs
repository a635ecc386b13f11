//! Pinned marks. Two stories with one beginning are a cluster, and the same cluster after all its
//! voters have been resumed from snapshots.

use shardwright_api::{Mark, Refusal};
use shardwright_core::model::record::{Action, Record};
use shardwright_core::model::rows::{MOST_PINS, new_reader};

use crate::sets::act;
use crate::story::{Story, put};

impl Story {
    fn pin(&mut self, reader: u64, from: Option<Mark>) -> Result<Mark, Refusal> {
        let mark = self.state.history(None).unwrap().mark;
        let from = from.map_or(0, |from| from.index);
        act(self, Action::Pin { reader, from, to: mark.index })?;
        Ok(Mark { reader: Some(reader), ..mark })
    }

    fn continues(&self, from: Mark) -> Option<bool> {
        self.state.history(Some(from.to_string().parse().unwrap())).unwrap().continues
    }
}

#[test]
fn a_history_that_goes_back_under_one_leader_never_continues_from_a_later_pinned_mark() {
    let (mut later_self, mut resumed) = (Story::new(), Story::new());
    let common = later_self.pin(1, None).unwrap();
    assert_eq!(resumed.pin(1, None), Ok(common));
    later_self.write([put("lost")]);
    let marks = [later_self.pin(1, Some(common)).unwrap(), later_self.pin(2, None).unwrap()];
    // A request that comes late takes no pin back.
    act(&mut later_self, Action::Pin { reader: 1, from: 0, to: common.index }).unwrap();

    (0..5).for_each(|_| _ = resumed.write([put("other")]));
    resumed.pin(3, None).unwrap();
    for mark in marks {
        assert_eq!(resumed.pin(mark.reader.unwrap(), Some(mark)), Err(Refusal::ConditionFailed));
        assert_eq!([&later_self, &resumed].map(|it| it.continues(mark)), [Some(true), Some(false)]);
    }
    assert_eq!([&later_self, &resumed].map(|it| it.continues(common)), [Some(true); 2]);
}

/// The request had reached a server before the snapshot, so both histories carry it out. Its mark is
/// from before that too, so the reader needs another for what it reads later.
#[test]
fn a_pin_that_both_histories_make_vouches_for_no_lost_write() {
    let (mut later_self, mut resumed) = (Story::new(), Story::new());
    let common = later_self.pin(1, None).unwrap();
    assert_eq!(resumed.pin(1, None), Ok(common));
    let asked = Mark { reader: Some(1), ..later_self.state.history(None).unwrap().mark };
    let request = || Action::Pin { reader: 1, from: common.index, to: asked.index };
    later_self.write([put("lost")]);
    act(&mut later_self, request()).unwrap();
    let last = later_self.pin(1, Some(asked)).unwrap();

    (0..5).for_each(|_| _ = resumed.write([put("other")]));
    act(&mut resumed, request()).unwrap();
    assert_eq!([asked, last].map(|mark| resumed.continues(mark)), [Some(true), Some(false)]);
}

#[test]
fn a_pinned_mark_outlasts_any_number_of_leaders_but_not_of_readers() {
    let mut story = Story::new();
    let [first, second] = [9_000, 8_000].map(|reader| story.pin(reader, None).unwrap());
    (2..=MOST_PINS as u64).for_each(|reader| _ = story.pin(reader, None));
    (0..2_000).for_each(|nonce| story.apply(Record::Lead(nonce)));
    assert_eq!(story.rows_in(b"n"), MOST_PINS);
    let marks = [first, second, Mark { reader: None, ..second }];
    assert_eq!(marks.map(|mark| story.continues(mark)), [None, Some(true), Some(true)]);
}

#[test]
fn no_access_key_drives_out_the_pin_of_another() {
    let mut story = Story::new();
    let mirror = story.pin(new_reader("mirror", 0), None).unwrap();
    let mut flood = |number: usize| story.pin(new_reader("other", (number as u64) << 32), None);
    let marks: Vec<_> = (0..MOST_PINS + 2).map(|number| flood(number).unwrap()).collect();
    assert_eq!(story.rows_in(b"n"), MOST_PINS);
    let marks = [mirror, marks[2], marks[3]];
    assert_eq!(marks.map(|mark| story.continues(mark)), [Some(true), None, Some(true)]);
}
