//! Joining DASH. Each run of an encoder becomes a period, which gives every input as a base URL.
//!
//! A period with timelines is copied, and its first base URL leads to the copies. One whose segments are
//! found by the clock lists nothing that could be copied first, so its players read the inputs themselves.

mod changes;
mod extend;
mod manifest;
mod new_period;
mod splice;
mod timeline;
mod track;
mod xml;

pub use self::manifest::{Manifest, check};
pub use self::splice::draft;
