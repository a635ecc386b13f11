//! HLS playlists, and the keys that their URIs lead to. It does no I/O.
//!
//! `tag` splits a playlist into lines, `parse` checks all of it, and `media` and `multivariant` hold and write it.

#![allow(missing_docs, reason = "the other names are those of RFC 8216")]

pub mod dates;
pub mod media;
pub mod multivariant;
mod parse;
pub mod place;
pub mod ranges;
pub mod tables;
pub mod tag;

use anyhow::{Result, bail};

use crate::media::Media;
use crate::multivariant::Multivariant;
use crate::place::{Resolve, has_credential};
use crate::tag::Tag;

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

    /// Fails if a copy of it would show a credential, even with other URIs for all that is copied with it.
    pub fn check_for_credentials(&self) -> Result<()> {
        let check = |tag: &Tag, is_moved: bool| {
            if has_credential(&tag.value)
                && (!is_moved || has_credential(&tag.without(&["URI"]).value))
            {
                bail!("#EXT{} has a password or a token, which must not be published", tag.name);
            }
            Ok(())
        };
        match self {
            Playlist::Multivariant(it) => it.tags().try_for_each(|it| check(it.0, it.1)),
            Playlist::Media(media) => {
                let mut keys = media.segments.iter().flat_map(|it| it.all_keys());
                keys.try_for_each(|it| check(it, it.local_uri().is_some()))?;
                let own = media.segments.iter().flat_map(|it| {
                    it.tags.iter().chain(it.parts.iter().chain(&it.whole).map(|it| &it.tag))
                });
                let mut others = media.header.iter().chain(media.date_ranges()).chain(own);
                others.try_for_each(|it| check(it, false))
            }
        }
    }
}

impl Media {
    /// Reads a playlist that must be of this kind.
    pub fn parse(text: &str, resolve: Resolve) -> Result<Media> {
        parse::media(tag::lines(text)?, resolve)
    }
}
