//! What a live origin must know of the video that passes through it.
//!
//! `hls`, `dash` and `frames` read the formats. A [`summary`] of each write lets the voters choose
//! between [`redundant`] encoders, and [`playlists`] answers the reads that depend on what one says.

mod dash;
pub mod endings;
mod frames;
mod hls;
mod merge;
pub mod playlists;
pub mod redundant;
mod spares;
pub mod summary;

/// A larger playlist is stored and served like any value. This is a day of one-second segments.
const MAX_PLAYLIST_BYTES: usize = 8 << 20;
