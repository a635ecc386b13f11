//! The servers that are keeping a read of this server waiting.
//!
//! A server that stands still cannot say so, and hedges have a small budget. But one late answer shows that the
//! next would be late too. So meanwhile its values are read from their shares, and its fragments are rebuilt
//! from others' where that is cheap. Neither moves a byte twice.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use shardwright_core::model::ids::ServerId;

/// The number of late reads for each server that has any.
#[derive(Default)]
pub(super) struct Overdue(Mutex<BTreeMap<ServerId, usize>>);

/// Counts a late read, until this is dropped.
pub(super) struct Late<'a>(&'a Overdue, ServerId);

impl Overdue {
    pub(super) fn note(&self, server: ServerId) -> Late<'_> {
        *self.0.lock().entry(server).or_default() += 1;
        Late(self, server)
    }

    pub(super) fn has(&self, server: ServerId) -> bool {
        self.0.lock().contains_key(&server)
    }
}

impl Drop for Late<'_> {
    fn drop(&mut self) {
        let mut counts = self.0.0.lock();
        let count = counts.get_mut(&self.1).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            counts.remove(&self.1);
        }
    }
}
