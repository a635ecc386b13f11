//! The three kinds of file that are joined, and the one gate that each new version passes.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use shardwright_follower::Document;
use shardwright_playlist::Playlist;
use shardwright_playlist::media::Media;
use shardwright_playlist::multivariant::Multivariant;
use shardwright_playlist::place::{Directory, directory_of, has_credential};

use crate::dash::Manifest;
use crate::hls::Cursor;
use crate::step::digest;
use crate::{dash, hls};

pub enum Content {
    Media(Media),
    Multivariant(Multivariant),
    Manifest(Manifest),
}

/// What is stored with a published file, so that any process can go on from it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Note {
    /// What it was published as. Under another name it is a user's copy, or belongs to an output within this one.
    pub name: String,
    /// The directory that its end came from.
    pub input: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cursor: Option<Cursor>,
    /// For a manifest, the run of that encoder.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub run: String,
    /// For a manifest, the fingerprint of that run's init segments.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub inits: String,
    /// For a manifest, how much it lists. It may state more.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub window_ms: Option<i64>,
}

impl Note {
    /// Shortens its names if it would not fit otherwise. The last release can go on only from whole ones.
    pub fn fitted(mut self) -> Note {
        if !Document::has_room_for(&self) {
            self.name = shortened(&self.name);
            self.cursor.iter_mut().for_each(Cursor::shorten);
        }
        self
    }
}

/// A name, or its digest if that takes less room. A digest stays as it is.
pub fn shortened(name: &str) -> String {
    let digest = digest(name.as_bytes());
    if name.len() <= digest.len() { name.into() } else { digest }
}

pub fn is_noted_as(name: &str, in_note: &str) -> bool {
    in_note == name || in_note == shortened(name)
}

/// Why a rendition has to wait: it names this file, which is in a directory above its own.
#[derive(Debug)]
pub struct Unnamed(String);

impl std::fmt::Display for Unnamed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "a multivariant playlist that names it, beside {:?} or above", self.0)
    }
}

/// A version that is ready to be checked and written.
pub struct Draft {
    pub text: String,
    pub note: Note,
}

impl From<Playlist> for Content {
    fn from(playlist: Playlist) -> Content {
        match playlist {
            Playlist::Multivariant(multivariant) => Content::Multivariant(multivariant),
            Playlist::Media(media) => Content::Media(media),
        }
    }
}

impl Content {
    /// The files that it names must be in the directory `bounds`, or one channel could have another's published.
    pub fn of_input(
        document: &Document,
        input: &Directory,
        name: &str,
        bounds: &str,
    ) -> Result<Content> {
        ensure!(name.split('/').all(|it| it != "." && it != ".."), "no URL can lead to its key");
        let text = document.text()?;
        if name.ends_with(".mpd") {
            let manifest = Manifest::parse(text, input, name, false)?;
            ensure!(
                !has_credential(text) || !has_credential(&manifest.text()),
                "it has a password or a token, which must not be published"
            );
            return Ok(Content::Manifest(manifest));
        }
        let (stray, above) = (OnceCell::new(), OnceCell::new());
        let playlist = Playlist::parse(text, &|uri| {
            let file = input.resolve(name, uri)?;
            if !file.starts_with(bounds) {
                let is_above = name.starts_with(directory_of(&file));
                (if is_above { &above } else { &stray }).get_or_init(|| file.clone());
            }
            Ok(file)
        })?;
        playlist.check_for_credentials()?;
        let stray = match &playlist {
            Playlist::Media(_) => stray.get(),
            Playlist::Multivariant(it) => {
                it.files.iter().find(|it| !it.starts_with(directory_of(name)))
            }
        };
        if let Some(file) = stray {
            bail!(
                "{file:?} is outside its directory, and that of any multivariant playlist above it that names it"
            );
        }
        if let (Playlist::Media(_), Some(file)) = (&playlist, above.into_inner()) {
            bail!(Unnamed(file));
        }
        Ok(playlist.into())
    }

    pub fn of_output(text: &str, output: &Directory, name: &str) -> Result<Content> {
        if name.ends_with(".mpd") {
            return Manifest::parse(text, output, name, true).map(Content::Manifest);
        }
        // A stored playlist may name a key by its encoder's URL, which is no copy.
        let resolve = |uri: &str| {
            output
                .resolve(name, uri)
                .or_else(|why| has_credential(uri).then(|| "-".into()).ok_or(why))
        };
        Playlist::parse(text, &resolve).map(Content::from)
    }

    /// Reads a draft as a viewer would, and fails unless it may follow the last version.
    pub fn successor(
        last: Option<&Content>,
        text: &str,
        output: &Directory,
        name: &str,
    ) -> Result<Content> {
        let next = Content::of_output(text, output, name)?;
        match (last, &next) {
            (None, _) => {}
            (Some(Content::Media(last)), Content::Media(next)) => hls::check(last, next)?,
            (Some(Content::Manifest(last)), Content::Manifest(next)) => dash::check(last, next)?,
            (Some(Content::Multivariant(last)), Content::Multivariant(next)) => {
                ensure!(next.playlists.is_superset(&last.playlists), "it loses a rendition");
            }
            _ => bail!("it is another kind of playlist"),
        }
        Ok(next)
    }

    pub fn has_ended(&self) -> bool {
        match self {
            Content::Media(media) => media.has_ended,
            Content::Multivariant(_) => true,
            Content::Manifest(manifest) => manifest.has_ended(),
        }
    }

    /// Something that changes whenever its encoder gets further, unless only the file's writes show that.
    pub fn edge(&self) -> Option<String> {
        match self {
            Content::Media(media) => Some(hls::edge(media)),
            Content::Multivariant(_) => None,
            Content::Manifest(manifest) => manifest.edge(),
        }
    }

    /// The date that it has got to.
    pub fn end_ms(&self) -> Option<i64> {
        match self {
            Content::Media(media) => media.segments.last()?.end_ms(),
            Content::Multivariant(_) => None,
            Content::Manifest(it) => Some(it.start_ms? + it.periods.last()?.end_ms()),
        }
    }

    /// How long its encoder may be silent.
    pub fn patience(&self) -> Duration {
        match self {
            Content::Media(media) => hls::patience(media),
            Content::Multivariant(_) => Duration::ZERO,
            Content::Manifest(manifest) => manifest.patience(),
        }
    }

    /// How long a viewer of this version may still ask for a copy that the next has dropped.
    pub fn retention(&self, copy: Option<&str>) -> Duration {
        match self {
            Content::Media(media) => hls::retention(media, copy),
            Content::Multivariant(_) => Duration::from_secs(60),
            Content::Manifest(manifest) => manifest.retention(),
        }
    }

    /// The copies that a published file lists.
    pub fn copies(&self, output: &Directory, name: &str) -> Copies {
        match self {
            Content::Media(media) => hls::copies(media, &|uri| output.resolve(name, uri)),
            Content::Multivariant(it) => Copies { lasting: it.files.clone(), ..Copies::default() },
            Content::Manifest(manifest) => manifest.copies(name),
        }
    }

    /// Whether a copy that it does not list may be one that a later version will.
    pub fn may_come(&self, name: &str, copy: &str) -> bool {
        matches!(self, Content::Manifest(manifest) if manifest.may_come(name, copy))
    }
}

#[derive(Default)]
pub struct Copies {
    pub segments: BTreeSet<String>,
    /// Init segments and keys, which may be listed for as long as the stream runs.
    pub lasting: BTreeSet<String>,
}

impl Copies {
    pub fn contains(&self, name: &str) -> bool {
        self.segments.contains(name) || self.lasting.contains(name)
    }
}
