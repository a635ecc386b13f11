//! What a live origin must know of the video that passes through it.
//!
//! `hls`, `dash` and `frames` read the formats. A [`summary`] of each write lets the voters choose
//! between [`redundant`] encoders, and [`playlists`] answers the reads that depend on what one says.

mod dash;
pub mod endings;
mod frames;
mod gaps;
mod hls;
mod merge;
#[cfg(test)]
mod pairs;
pub mod playlists;
pub mod redundant;
mod rivals;
pub mod spares;
pub mod summary;
mod timelines;

/// From this level on, the voters keep spares and know where a manifest starts.
const MEASURING_LEVEL: u8 = 12;

/// After a gap of more segments than this, a playlist is taken to be that of a new event.
const LONGEST_GAP: u64 = 1000;

/// A larger playlist is stored and served like any value. This is a day of one-second segments.
const MAX_PLAYLIST_BYTES: usize = 8 << 20;
