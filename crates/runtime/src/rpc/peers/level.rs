//! Keeping a server from acting on what a level beyond its release has written.
//! [`upgrade`](shardwright_core::policy::upgrade) has the whole scheme.
//!
//! Every frame begins with its sender's level. That is read before the rest, which may be in a form
//! that this release does not know. A frame of any level that it does know is accepted, since servers
//! hear of a raise at different times.

use std::sync::atomic::{AtomicU8, Ordering};

use shardwright_core::model::stored::Format;

use super::Peers;
use crate::rpc::message::LevelMark;
use crate::watch::Watch;

pub(super) struct Levels {
    stamped: AtomicU8,
    highest: Format,
    /// A higher one than that, if a peer has it.
    unknown: Watch<Option<Format>>,
}

impl Levels {
    pub(super) fn new(highest: Format) -> Levels {
        Levels { stamped: AtomicU8::new(Format::V11.0), highest, unknown: Watch::new(None) }
    }
}

impl Peers {
    /// The level by which this server writes and sends.
    pub fn level(&self) -> Format {
        // A bit that flips in one of the two must not stop all other servers.
        Format(self.levels.stamped.load(Ordering::SeqCst)).min(self.levels.highest)
    }

    /// The highest level that this server's release knows.
    pub fn highest_level(&self) -> Format {
        self.levels.highest
    }

    /// Begins to use a level. The data directory must have been stamped with it.
    pub fn enter_level(&self, level: Format) {
        self.levels.stamped.fetch_max(level.0, Ordering::SeqCst);
    }

    /// Waits for a frame of a level that this release does not know.
    pub async fn unknown_level(&self) -> Format {
        self.levels.unknown.wait(|level| *level).await
    }

    pub(super) fn knows_level_of(&self, frame: &[u8]) -> bool {
        let unknown = LevelMark::read(frame).filter(|&level| level > self.levels.highest);
        unknown.inspect(|&level| self.levels.unknown.set(Some(level))).is_none()
    }
}
