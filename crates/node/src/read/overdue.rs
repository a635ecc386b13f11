//! The servers that are keeping a read of this server waiting.
//!
//! A server that stands still cannot say so, and hedges have a small budget. But one late answer shows that the
//! next would be late too. So meanwhile its values are read from their shares, and its fragments are rebuilt
//! from others' where that is cheap. Neither moves a byte twice.

use std::collections::{BTreeMap, BTreeSet};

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

/// The servers whose last fragment of an old value was slow to come. If most are among them, the links are full,
/// and asking others for a late fragment would only fill them more.
#[derive(Default)]
pub(super) struct Backlogged(Mutex<BTreeSet<ServerId>>);

impl Backlogged {
    pub(super) fn note(&self, server: ServerId, was_slow: bool) {
        let mut servers = self.0.lock();
        _ = if was_slow { servers.insert(server) } else { servers.remove(&server) };
    }

    pub(super) fn count(&self) -> usize {
        self.0.lock().len()
    }
}
