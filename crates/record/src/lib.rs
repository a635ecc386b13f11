//! Records what HLS playlists have listed, and cuts clips from that.
//!
//! A record holds no media. It has an `entry` for each segment, with its date and the fingerprints of its files, so
//! a clip can tell whether those still hold the same bytes.
//!
//! 1. `live` reads a playlist, and finds the entries that it adds. The followers' fold says which put each
//!    of their files is.
//! 2. `recorder` follows the log, and has a `track` append those to that playlist's `pages`.
//!    Its `sweeper` deletes those whose segments are gone.
//! 3. `selection` finds the entries of a span of time, in the pages and then in the playlist itself.
//! 4. `clip` checks all their `files`, copies them if it is told to, and only then publishes each `rendition`.

mod clip;
mod entry;
mod files;
mod live;
mod pages;
mod recorder;
mod rendition;
mod selection;
mod sweeper;
mod track;

pub use clip::{Clip, Summary};
pub use recorder::Recorder;
pub use rendition::ClipOptions;
