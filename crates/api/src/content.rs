//! What a gateway of an earlier release has found in a redundant encoder's value. Its records hold this, so
//! it is a stored format. This release only reads it.

use serde::{Deserialize, Serialize};

/// Whether a key is an HLS playlist or a DASH manifest, whose versions must stay in order.
pub fn is_playlist(key: &str) -> bool {
    [".m3u8", ".mpd"].iter().any(|end| key.ends_with(end))
}

/// A summary of a value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// It is in no format that the gateway knows.
    #[default]
    Unknown,
    /// A segment with this many frames.
    Frames(u32),
    /// A media playlist. Below level 12 also a manifest, with only its earliest end, in `edge.within`.
    Playlist(Window),
    /// A DASH manifest.
    Manifest(Window),
    /// A copy of the segment that the voters have kept in this upload.
    Spare(crate::UploadId),
    /// From level 12, a media playlist whose type says that it never drops a segment.
    Event(Window),
    /// From level 12, a `Playlist` or an `Event` that has overtaken its last segment, which may be a stub.
    #[allow(missing_docs, reason = "the names say it")]
    Early { window: Window, is_event: bool, last_ms: u32 },
}

impl Content {
    /// What it lists, if it is a playlist or a manifest.
    pub fn window(self) -> Option<Window> {
        match self {
            Content::Playlist(it) | Content::Manifest(it) | Content::Event(it) => Some(it),
            Content::Early { window, .. } => Some(window),
            _ => None,
        }
    }

    /// Whether this segment has fewer frames than that one. Two whole ones may differ by one, since
    /// audio's frames do not divide a segment evenly. One with none is the stub of any other.
    pub fn is_stub_of(self, whole: Content) -> bool {
        match (self, whole) {
            (Content::Frames(0), _) => whole != self,
            (Content::Frames(own), Content::Frames(whole)) => whole.saturating_sub(own) > 1,
            _ => false,
        }
    }
}

/// The part of a stream that a playlist or a manifest lists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    /// HLS's number for its first segment. In DASH, the millisecond by which all timelines have begun.
    pub first: u64,
    /// Where it ends.
    pub edge: Edge,
    /// The longest that a segment lasts, or 0 if it does not say.
    pub target_ms: u32,
    /// Whether it says that the stream is over.
    pub has_ended: bool,
    /// Whether it ends with a segment that is shorter than most of its others, and so may be a stub.
    pub ends_short: bool,
}

/// How far a stream has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edge {
    /// HLS's number for the first segment that is not complete. In DASH, the millisecond at which the first timeline ends.
    pub segment: u64,
    /// How many parts that segment has so far. An end comes after all of them. In DASH,
    /// the millisecond at which the last timeline ends.
    pub within: u64,
}
