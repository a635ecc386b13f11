//! A playlist of playlists. It is published once those are, and replaced only by one that names more.

use std::collections::BTreeSet;
use std::fmt::Write;

use anyhow::{Result, ensure};

use super::append::new_name;
use super::tag::Line;
use super::{Resolve, local_uri};
use crate::content::{Content, Draft, Note};
use crate::place::relative_uri;
use crate::step::{Step, Wait};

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

pub fn is_one(lines: &[Line]) -> bool {
    lines.iter().any(|it| matches!(it, Line::Tag(tag) if tag.name == VARIANT))
}

impl Multivariant {
    pub fn parse(lines: Vec<Line>, resolve: Resolve) -> Result<Multivariant> {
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
                    (local_uri(tag).filter(|_| FILE_TAGS.contains(&&*tag.name)), false)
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
        Ok(all)
    }
}

pub async fn draft(step: &mut Step<'_>, last: Option<&Multivariant>) -> Result<Option<Draft>> {
    let offers =
        Vec::from_iter((0..step.inputs.len()).filter_map(
            |index| match &step.input(index)?.content {
                Content::Multivariant(offer) => Some((index, offer)),
                _ => None,
            },
        ));
    for multivariant in offers.iter().map(|it| it.1).chain(last) {
        step.shared.board.relate(&multivariant.playlists);
    }
    for (input, offer) in offers {
        let adds = |last: &Multivariant| {
            last.playlists.is_subset(&offer.playlists) && last.playlists != offer.playlists
        };
        if last.is_none_or(adds) {
            let is_ready = offer.playlists.iter().all(|it| step.shared.board.head(it).is_some());
            if is_ready && let Some(text) = copy(step, input, offer).await? {
                let note =
                    Note { input: step.options.inputs[input].to_string(), ..Note::default() };
                return Ok(Some(Draft { text, note }));
            }
            step.retry(Wait::Other);
        }
    }
    Ok(None)
}

/// Returns the text to publish, unless a file that it names is missing.
async fn copy(step: &mut Step<'_>, input: usize, offer: &Multivariant) -> Result<Option<String>> {
    let mut text = String::from("#EXTM3U\n");
    for (line, name) in &offer.lines {
        let mut name = name.clone();
        if let Some(file) = name.as_ref().filter(|&it| offer.files.contains(it)) {
            let Some(source) = step.locate(input, file, None).await? else { return Ok(None) };
            let copy = new_name(step.name, "session", file);
            step.copy(&source, &copy).await?;
            name = Some(copy);
        }
        match (line, name.map(|it| relative_uri(step.name, &it))) {
            (Line::Tag(tag), Some(uri)) => writeln!(text, "{}", tag.with_uri(&uri))?,
            (Line::Tag(tag), None) => writeln!(text, "{tag}")?,
            (Line::Uri(_), uri) => writeln!(text, "{}", uri.expect("each URI has been resolved"))?,
        }
    }
    Ok(Some(text))
}
