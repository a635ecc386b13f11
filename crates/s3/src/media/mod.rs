//! What a live origin must know of the playlists that it serves.
//!
//! `hls` and `dash` read the formats, and [`playlists`] answers the reads that depend on what one says.
//! No write depends on that, and no playlist is ever edited.

mod dash;
mod hls;
pub mod playlists;
