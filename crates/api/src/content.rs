//! What a gateway has found in an encoder's value. The voters never see its bytes, so they choose
//! between redundant encoders by this. It is a stored format: add variants at the end.

use serde::{Deserialize, Serialize};

use crate::token::TokenSerial;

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

/// How likely it is that another encoder's segment will replace a value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    /// It is no encoder's segment, or two agree on its length, or it is old.
    #[default]
    Settled,
    /// Only one encoder has put it so far.
    Unconfirmed,
    /// Besides that, it is shorter than the segments before it.
    Stub,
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

/// What an input's playlist has said of a segment that it had yet to put.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Foretold {
    /// Whose copy it is.
    pub input: TokenSerial,
    /// HLS's number for it.
    pub number: u64,
    /// How long it is.
    pub duration_ms: u32,
    /// Whether that is less than usual.
    pub is_short: bool,
}

/// An input's end of a playlist, which was ignored because another input seemed to be publishing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IgnoredEnd {
    /// Whose it was.
    pub input: TokenSerial,
    /// When it was ordered, or the latest playlist of a rival that was still behind it.
    pub at_ms: u64,
    /// It would win once the others have been silent for longer than this.
    pub patience_ms: u64,
}
