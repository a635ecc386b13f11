//! The keys that a client has met lately: which server took each, and how often it is asked for.
//!
//! A key has one slot, and takes it from any other. Forgetting a key costs one referral.

use parking_lot::Mutex;

use crate::Moment;

const SLOTS: usize = 1 << 14;

pub(crate) struct Keys(Vec<Mutex<Slot>>);

#[derive(Clone, Copy, Default)]
pub(crate) struct Slot {
    key: u64,
    /// The hash of its keeper's address.
    pub keeper: Option<u64>,
    /// Its requests. The count halves every second.
    pub heat: u32,
    second: u32,
}

impl Keys {
    pub fn new() -> Keys {
        Keys((0..SLOTS).map(|_| Mutex::default()).collect())
    }

    /// Counts a request, and returns what was known before it.
    pub fn meet(&self, key: u64, now: Moment) -> Slot {
        self.update(key, |slot| {
            let second = now.as_secs() as u32;
            let passed = second.saturating_sub(slot.second);
            (slot.heat, slot.second) = (slot.heat.unbounded_shr(passed), second.max(slot.second));
            let before = *slot;
            slot.heat = slot.heat.saturating_add(1);
            before
        })
    }

    pub fn set_keeper(&self, key: u64, address_hash: u64) {
        self.update(key, |slot| slot.keeper = Some(address_hash));
    }

    fn update<T>(&self, key: u64, change: impl FnOnce(&mut Slot) -> T) -> T {
        let mut slot = self.0[key as usize % SLOTS].lock();
        if slot.key != key {
            *slot = Slot { key, ..Slot::default() };
        }
        change(&mut slot)
    }
}
