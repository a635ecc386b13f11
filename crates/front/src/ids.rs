//! The front's write ids.
//!
//! The servers refuse an id that is older than one of the same sender which they have forgotten. So each
//! open write of a credential has a *slot*, which counts as a sender of its own. No later id then shares its
//! sender, and it is never too old, however long its upload or an outage lasts.

use std::collections::BTreeSet;
use std::time::SystemTime;

use http::HeaderValue;
use parking_lot::Mutex;

pub struct Ids {
    name: String,
    /// What tells this process from earlier ones of its name.
    run: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The latest time in an id. It does not go back when the clock does.
    latest_ms: u64,
    count: u64,
    taken: BTreeSet<([u8; 32], usize)>,
}

/// A slot, until it is dropped.
pub struct Slot<'a> {
    ids: &'a Ids,
    name: ([u8; 32], usize),
}

impl Ids {
    pub fn new(name: String) -> Ids {
        Ids { name, run: rand::random(), state: Mutex::default() }
    }

    /// A credential's lowest free slot. The servers keep a row for each that has been used.
    pub fn slot(&self, sender: [u8; 32]) -> Slot<'_> {
        let taken = &mut self.state.lock().taken;
        let numbered = taken.range((sender, 0)..).zip(0..);
        let name = (sender, numbered.take_while(|&(name, at)| *name == (sender, at)).count());
        taken.insert(name);
        Slot { ids: self, name }
    }
}

impl Slot<'_> {
    pub fn new_id(&self) -> HeaderValue {
        let Ids { name, run, state } = self.ids;
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let State { latest_ms, count, .. } = &mut *state.lock();
        *latest_ms = now_ms.max(*latest_ms);
        *count += 1;
        let unique: u64 = rand::random();
        let id = format!("{latest_ms} {name} {unique:x} {run:x}.{} {count}", self.name.1);
        id.try_into().expect("the name is one word")
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.ids.state.lock().taken.remove(&self.name);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn open_writes_share_no_sender_and_a_freed_slot_is_used_again() {
        let ids = Ids::new("front".into());
        let process =
            |slot: &Slot| slot.new_id().to_str().unwrap().split(' ').nth(3).unwrap().to_owned();
        let [first, second] = [(); 2].map(|()| ids.slot([1; 32]));
        let freed = process(&first);
        assert_ne!(process(&second), freed);
        assert_eq!(process(&ids.slot([0; 32])), freed);
        drop(first);
        assert_eq!(process(&ids.slot([1; 32])), freed);
    }
}
