//! A playlist of playlists.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use itertools::Itertools;

use crate::place::Resolve;
use crate::tag::{Line, Tag};

const MAX_PLAYLISTS: usize = 1000;
const VARIANT: &str = "-X-STREAM-INF";
const PLAYLIST_TAGS: [&str; 3] = ["-X-MEDIA", "-X-I-FRAME-STREAM-INF", "-X-IMAGE-STREAM-INF"];
const FILE_TAGS: [&str; 2] = ["-X-SESSION-DATA", "-X-SESSION-KEY"];

pub struct Multivariant {
    /// Each line, with the name that its URI leads to.
    lines: Vec<(Line, Option<String>)>,
    pub playlists: BTreeSet<String>,
    /// The keys and data that it names.
    pub files: BTreeSet<String>,
}

pub(crate) fn is_one(lines: &[Line]) -> bool {
    lines.iter().any(|it| matches!(it, Line::Tag(tag) if tag.name == VARIANT))
}

impl Multivariant {
    pub(crate) fn parse(lines: Vec<Line>, resolve: Resolve) -> Result<Multivariant> {
        let mut all =
            Multivariant { lines: Vec::new(), playlists: BTreeSet::new(), files: BTreeSet::new() };
        let mut awaits_uri = false;
        for line in lines {
            let (uri, is_playlist) = match &line {
                Line::Uri(uri) => {
                    ensure!(std::mem::take(&mut awaits_uri), "a URI follows no #EXT{VARIANT}");
                    (Some(uri.clone()), true)
                }
                Line::Tag(tag) if PLAYLIST_TAGS.contains(&&*tag.name) => {
                    tag.attributes()?;
                    (tag.get("URI"), true)
                }
                Line::Tag(tag) => {
                    awaits_uri |= tag.name == VARIANT;
                    (tag.local_uri().filter(|_| FILE_TAGS.contains(&&*tag.name)), false)
                }
            };
            let name = uri.map(|it| resolve(&it)).transpose()?;
            if let Some(name) = &name {
                ensure!(
                    !is_playlist || name.ends_with(".m3u8"),
                    "{name:?} does not end with .m3u8"
                );
                if is_playlist { &mut all.playlists } else { &mut all.files }.insert(name.clone());
            }
            all.lines.push((line, name));
        }
        ensure!(!awaits_uri, "it is cut short: its last #EXT{VARIANT} has no URI");
        ensure!(all.playlists.len() <= MAX_PLAYLISTS, "it names over {MAX_PLAYLISTS} playlists");
        Ok(all)
    }

    /// Each tag, and whether its URI leads to a name.
    pub(crate) fn tags(&self) -> impl Iterator<Item = (&Tag, bool)> {
        self.lines.iter().filter_map(|(line, name)| match line {
            Line::Tag(tag) => Some((tag, name.is_some())),
            Line::Uri(_) => None,
        })
    }

    /// Its first variant, which has the video if any does.
    pub fn first_variant(&self) -> Option<&str> {
        self.lines.iter().find(|it| matches!(it.0, Line::Uri(_)))?.1.as_deref()
    }

    /// Its text. `uri` gives the URI of a name.
    pub fn text(&self, uri: impl Fn(&str) -> String) -> String {
        let line = |(line, name): &(Line, Option<String>)| match (line, name.as_deref().map(&uri)) {
            (Line::Tag(tag), Some(uri)) => tag.with_uri(&uri).to_string(),
            (Line::Tag(tag), None) => tag.to_string(),
            (Line::Uri(_), uri) => uri.expect("each URI has been resolved"),
        };
        format!("#EXTM3U\n{}\n", self.lines.iter().map(line).join("\n"))
    }
}
