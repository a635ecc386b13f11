//! The tasks that are waiting for free disk space, as the log, the status and the health check show
//! them.
//!
//! A full disk loses nothing and may be cured, so a server waits instead of stopping.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use shardwright_api::RoomFor;
use tokio::sync::Notify;

/// The tasks that are waiting for space. There is at most one of each kind.
#[derive(Default)]
pub struct RoomWaits {
    /// How many bytes each task lacks, or 0 if it cannot tell.
    shortfalls: Mutex<BTreeMap<RoomFor, u64>>,
    begun: Notify,
}

/// One wait, which lasts until this is dropped.
pub struct RoomWait<'a> {
    waits: &'a RoomWaits,
    what: RoomFor,
}

impl RoomWaits {
    /// Records and logs that a task is waiting, until the result is dropped.
    pub fn begin(&self, what: RoomFor) -> RoomWait<'_> {
        self.shortfalls.lock().insert(what, 0);
        self.begun.notify_one();
        tracing::warn!(event = "waiting_for_room", "{}", self.explain(what));
        RoomWait { waits: self, what }
    }

    /// The wait that hinders the server most, if any task is waiting.
    pub fn most_urgent(&self) -> Option<RoomFor> {
        self.shortfalls.lock().keys().next().copied()
    }

    /// Returns once some task is waiting. Only one task at a time may call this.
    pub async fn any(&self) {
        while self.most_urgent().is_none() {
            self.begun.notified().await;
        }
    }

    /// Tells the operator what the server waits for, and what to do about it.
    pub fn explain(&self, what: RoomFor) -> String {
        let amount = match self.shortfalls.lock().get(&what) {
            None | Some(0) => String::new(),
            Some(bytes) => format!(" by at least {bytes} bytes"),
        };
        format!(
            "this server's disk is full, and it {what}; grow its file system{amount} or remove other \
             programs' files from it, and the server will go on by itself"
        )
    }
}

impl RoomWait<'_> {
    /// Notes that the task lacks this many bytes.
    pub fn set_shortfall(&self, bytes: u64) {
        let earlier = self.waits.shortfalls.lock().insert(self.what, bytes);
        if earlier == Some(0) && bytes > 0 {
            tracing::warn!("{}", self.waits.explain(self.what));
        }
    }
}

impl Drop for RoomWait<'_> {
    fn drop(&mut self) {
        self.waits.shortfalls.lock().remove(&self.what);
        tracing::info!(event = "wait_for_room_ended", "this server no longer {}", self.what);
    }
}
