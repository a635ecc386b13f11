//! HLS playlists, and the keys that their URIs lead to. It does no I/O.
//!
//! `tag` splits a playlist into lines, `parse` checks all of it, and `media` and `multivariant` hold and write it.

#![allow(missing_docs, reason = "the other names are those of RFC 8216")]

pub mod dates;
pub mod media;
pub mod multivariant;
mod parse;
pub mod place;
pub mod tag;

use anyhow::Result;

use crate::media::Media;
use crate::multivariant::Multivariant;
use crate::place::Resolve;

pub enum Playlist {
    Media(Media),
    Multivariant(Multivariant),
}

impl Playlist {
    pub fn parse(text: &str, resolve: Resolve) -> Result<Playlist> {
        let lines = tag::lines(text)?;
        match multivariant::is_one(&lines) {
            true => Multivariant::parse(lines, resolve).map(Playlist::Multivariant),
            false => parse::media(lines, resolve).map(Playlist::Media),
        }
    }
}

impl Media {
    /// Reads a playlist that must be of this kind.
    pub fn parse(text: &str, resolve: Resolve) -> Result<Media> {
        parse::media(tag::lines(text)?, resolve)
    }
}
