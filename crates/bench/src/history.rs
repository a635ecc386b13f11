//! The linearizability check for one key: which values a read may return.
//!
//! Every attempt to put or delete gets the key's next version, which also serves as a logical
//! clock. A write is *confirmed* once it is acknowledged or a read has returned it. Confirming a
//! write rules out the writes that were confirmed before it began. A read likewise rules out every
//! write confirmed before it, except the one that it found, which fixes the order of overlapping
//! writes. A write whose outcome is unknown stays possible until it is seen, because it may take
//! effect at any time, though at most once.
//!
//! A read may return any write that was possible when the read began, or that began during it. So
//! the check never rejects a linearizable store, and it catches any value older than the last one
//! acknowledged, or read, before the read began.
//!
//! A 404 does not say which delete caused it, so after a delete with an unknown outcome every 404
//! is accepted. No workload writes a key again after deleting it.

use parking_lot::Mutex;

/// One key of a workload.
pub struct Object {
    pub key: String,
    /// What its content is derived from.
    pub seed: u64,
    /// The length of each of its values.
    pub size: usize,
    pub history: Mutex<History>,
}

/// What a write leaves behind, and what a read finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Absent,
    Version(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Put,
    Delete,
}

#[derive(Clone, Copy)]
struct Write {
    version: u64,
    change: Change,
    /// The next version at the moment when it was confirmed.
    confirmed_at: Option<u64>,
}

#[derive(Clone)]
pub struct History {
    possible: Vec<Write>,
    next_version: u64,
    last_delete: u64,
}

impl Default for History {
    fn default() -> History {
        let never_written = Write { version: 0, change: Change::Delete, confirmed_at: Some(1) };
        History { possible: vec![never_written], next_version: 1, last_delete: 0 }
    }
}

impl Write {
    fn state(&self) -> State {
        match self.change {
            Change::Put => State::Version(self.version),
            Change::Delete => State::Absent,
        }
    }
}

impl History {
    /// Call before sending a write. Returns its version.
    pub fn begin(&mut self, change: Change) -> u64 {
        let version = self.next_version;
        self.next_version += 1;
        self.possible.push(Write { version, change, confirmed_at: None });
        if change == Change::Delete {
            self.last_delete = version;
        }
        version
    }

    /// The write has taken effect.
    pub fn confirm(&mut self, version: u64) {
        if let Some(write) = self.possible.iter_mut().find(|write| write.version == version) {
            write.confirmed_at.get_or_insert(self.next_version);
        }
        self.possible.retain(|write| write.confirmed_at.is_none_or(|at| at > version));
    }

    /// The write was refused, or has been overwritten, so no later read may return it.
    pub fn rule_out(&mut self, version: u64) {
        self.possible.retain(|write| write.version != version);
    }

    /// The latest put that a read may return, or else a version that no put has. An empty value does
    /// not say which put made it, so it is taken for this one's.
    pub fn last_put(&self) -> u64 {
        let put = self.possible.iter().rfind(|write| write.change == Change::Put);
        put.map_or(0, |put| put.version)
    }

    /// Judges what a read found, given a copy of this history from `before` it was sent.
    pub fn judge(&mut self, before: &History, found: State) -> Result<(), String> {
        let since = before.next_version..self.next_version;
        let concurrent = match found {
            State::Absent => since.contains(&self.last_delete),
            State::Version(version) => since.contains(&version),
        };
        if !concurrent && !before.possible.iter().any(|write| write.state() == found) {
            let legal: Vec<_> = before.possible.iter().map(Write::state).collect();
            return Err(match found {
                State::Absent => format!("false 404: it held one of {legal:?}"),
                State::Version(version) => {
                    format!("stale version {version}: it held one of {legal:?}")
                }
            });
        }
        let overwritten = |write: &&Write| write.confirmed_at.is_some() && write.state() != found;
        for write in before.possible.iter().filter(overwritten) {
            self.rule_out(write.version);
        }
        if let State::Version(version) = found {
            self.confirm(version);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::State::{Absent, Version};
    use super::*;

    fn write(history: &mut History, change: Change) -> u64 {
        let version = history.begin(change);
        history.confirm(version);
        version
    }

    fn allows(history: &History, found: State) -> bool {
        history.clone().judge(history, found).is_ok()
    }

    #[test]
    fn an_acknowledged_write_hides_all_earlier_ones() {
        let mut history = History::default();
        assert!(allows(&history, Absent) && !allows(&history, Version(1)));
        let (old, new) = (write(&mut history, Change::Put), write(&mut history, Change::Put));
        assert!(allows(&history, Version(new)));
        assert!(!allows(&history, Version(old)) && !allows(&history, Absent));
        write(&mut history, Change::Delete);
        assert!(allows(&history, Absent) && !allows(&history, Version(new)));
    }

    #[test]
    fn overlapping_writes_may_land_in_either_order() {
        let mut history = History::default();
        let (first, second) = (history.begin(Change::Put), history.begin(Change::Put));
        history.confirm(first);
        history.confirm(second);
        assert!(allows(&history, Version(first)) && allows(&history, Version(second)));
    }

    #[test]
    fn a_slow_read_may_return_anything_written_meanwhile() {
        let mut history = History::default();
        let old = write(&mut history, Change::Put);
        let before = history.clone();
        write(&mut history, Change::Delete);
        let (middle, new) = (write(&mut history, Change::Put), write(&mut history, Change::Put));
        for found in [Version(old), Absent, Version(middle), Version(new)] {
            assert_eq!(history.judge(&before, found), Ok(()));
        }
        assert!(allows(&history, Version(new)) && !allows(&history, Version(old)));
    }

    #[test]
    fn a_write_of_unknown_outcome_may_land_late_but_only_once() {
        let mut history = History::default();
        let unknown = history.begin(Change::Put);
        let retry = write(&mut history, Change::Put);
        assert!(allows(&history, Version(retry)));
        assert_eq!(history.judge(&history.clone(), Version(unknown)), Ok(()));
        write(&mut history, Change::Put);
        assert!(!allows(&history, Version(unknown)));
    }

    #[test]
    fn what_one_read_has_seen_the_next_may_not_miss() {
        let mut history = History::default();
        let pending = history.begin(Change::Put);
        assert!(allows(&history, Absent));
        assert_eq!(history.judge(&history.clone(), Version(pending)), Ok(()));
        assert!(!allows(&history, Absent));
    }

    #[test]
    fn once_a_read_has_shown_the_order_of_overlapping_writes_it_stands() {
        let mut history = History::default();
        let (first, second) = (history.begin(Change::Put), history.begin(Change::Put));
        history.confirm(first);
        history.confirm(second);
        for (seen, lost) in [(first, second), (second, first)] {
            let mut history = history.clone();
            assert_eq!(history.judge(&history.clone(), Version(seen)), Ok(()));
            assert!(allows(&history, Version(seen)) && !allows(&history, Version(lost)));
        }
    }

    #[test]
    fn a_value_that_was_seen_to_be_deleted_may_not_come_back() {
        let mut history = History::default();
        let value = write(&mut history, Change::Put);
        history.begin(Change::Delete);
        assert!(allows(&history, Version(value)));
        assert_eq!(history.judge(&history.clone(), Absent), Ok(()));
        assert!(allows(&history, Absent) && !allows(&history, Version(value)));
    }

    /// Each request begins, takes effect and ends at moments of its own. Some writes never end.
    #[test]
    fn a_linearizable_store_is_never_accused() {
        enum Request {
            Write { version: u64, leaves: State, landed: bool },
            Read { before: History, found: Option<State> },
        }
        for seed in 0..2000 {
            let mut rng = StdRng::seed_from_u64(seed);
            let (mut history, mut stored, mut requests) = (History::default(), Absent, Vec::new());
            for _ in 0..200 {
                let index = rng.random_range(0..6);
                match requests.get_mut(index) {
                    None if rng.random() => {
                        requests.push(Request::Read { before: history.clone(), found: None });
                    }
                    None => {
                        let put = rng.random_bool(0.7);
                        let version = history.begin(if put { Change::Put } else { Change::Delete });
                        let leaves = if put { Version(version) } else { Absent };
                        requests.push(Request::Write { version, leaves, landed: false });
                    }
                    Some(Request::Read { found: found @ None, .. }) => *found = Some(stored),
                    Some(Request::Write { leaves, landed: landed @ false, .. }) => {
                        (stored, *landed) = (*leaves, true);
                    }
                    Some(Request::Read { before, found: Some(found) }) => {
                        assert_eq!(history.judge(before, *found), Ok(()), "seed {seed}");
                        requests.remove(index);
                    }
                    Some(Request::Write { version, .. }) => {
                        if rng.random_bool(0.8) {
                            history.confirm(*version);
                        }
                        requests.remove(index);
                    }
                }
            }
        }
    }

    #[test]
    fn a_refused_write_must_not_appear() {
        let mut history = History::default();
        let refused = history.begin(Change::Put);
        history.rule_out(refused);
        assert!(!allows(&history, Version(refused)));
    }
}
