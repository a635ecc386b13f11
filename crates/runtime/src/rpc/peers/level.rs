//! Keeping a server from acting on what a level beyond its release has written.
//! [`upgrade`](shardwright_core::policy::upgrade) has the whole scheme.
//!
//! Every frame begins with its sender's level. That is read before the rest, which may be in a form
//! that this release does not know. A frame of any level that it does know is accepted, since servers
//! hear of a raise at different times. A server that has yet to settle on a level names level 0, which
//! stops no release.

use std::sync::atomic::{AtomicU8, Ordering};

use shardwright_core::model::ids::ServerId;
use shardwright_core::model::stored::Format;

use super::Peers;
use crate::rpc::message::LevelMark;
use crate::watch::Watch;

const UNSETTLED: Format = Format(0);

pub(super) struct Levels {
    stamped: AtomicU8,
    highest: Format,
    /// A higher one than that, if a peer has it.
    unknown: Watch<Option<Format>>,
    /// The highest that any frame has named before this server had one, and that frame's sender.
    heard: Watch<Option<(Format, ServerId)>>,
}

impl Levels {
    pub(super) fn new(highest: Format) -> Levels {
        Levels {
            stamped: AtomicU8::new(UNSETTLED.0),
            highest,
            unknown: Watch::new(None),
            heard: Watch::new(None),
        }
    }
}

impl Peers {
    /// The level by which this server writes and sends.
    pub fn level(&self) -> Format {
        self.level_in_frames().max(Format::BASE)
    }

    pub(super) fn level_in_frames(&self) -> Format {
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

    /// The highest level that a peer has named before this server entered one, and that peer.
    pub fn heard_level(&self) -> &Watch<Option<(Format, ServerId)>> {
        &self.levels.heard
    }

    pub(super) fn note_level_of(&self, from: ServerId, frame: &[u8]) {
        if self.level_in_frames() == UNSETTLED
            && let Some(level) = LevelMark::read(frame).filter(|&level| level != UNSETTLED)
        {
            self.levels.heard.update(|heard| *heard = Some((level, from)).max(*heard));
        }
    }

    pub(super) fn knows_level_of(&self, frame: &[u8]) -> bool {
        let unknown = LevelMark::read(frame).filter(|&level| level > self.levels.highest);
        unknown.inspect(|&level| self.levels.unknown.set(Some(level))).is_none()
    }
}
