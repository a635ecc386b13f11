//! What a server is waiting to do until its disk has room, for its log, its status and its health.
//!
//! A full disk loses nothing and may pass, so it never stops a server.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use shardwright_api::RoomFor;

/// The tasks that are waiting for room. There is at most one of each kind.
#[derive(Default)]
pub(crate) struct RoomWaits(Mutex<BTreeSet<RoomFor>>);

/// One wait, which lasts until this is dropped.
pub(crate) struct RoomWait<'a> {
    waits: &'a RoomWaits,
    what: RoomFor,
}

impl RoomWaits {
    pub(crate) fn begin(&self, what: RoomFor) -> RoomWait<'_> {
        tracing::warn!(event = "waiting_for_room", "{}", explain(what));
        self.0.lock().insert(what);
        RoomWait { waits: self, what }
    }

    pub(crate) fn gravest(&self) -> Option<RoomFor> {
        self.0.lock().first().copied()
    }
}

impl Drop for RoomWait<'_> {
    fn drop(&mut self) {
        self.waits.0.lock().remove(&self.what);
        tracing::info!(event = "wait_for_room_ended", "this server no longer {}", self.what);
    }
}

pub(crate) fn explain(what: RoomFor) -> String {
    format!("this server's disk is full, and it {what}")
}
