//! A playlist of playlists. It is published once those are, and replaced only by one that names more.

use std::collections::BTreeMap;

use anyhow::Result;
use shardwright_playlist::multivariant::Multivariant;
use shardwright_playlist::place::relative_uri;

use super::append::new_name;
use crate::content::{Content, Draft, Note};
use crate::step::{Step, Wait};

pub async fn draft(step: &mut Step<'_>, last: Option<&Multivariant>) -> Result<Option<Draft>> {
    let offers =
        Vec::from_iter((0..step.inputs.len()).filter_map(
            |index| match &step.input(index)?.content {
                Content::Multivariant(offer) => Some((index, offer)),
                _ => None,
            },
        ));
    let board = &step.shared.board;
    board.relate(step.name, offers.iter().map(|it| it.1).chain(last).flat_map(|it| &it.playlists));
    for (input, offer) in offers {
        let adds = |last: &Multivariant| {
            last.playlists.is_subset(&offer.playlists) && last.playlists != offer.playlists
        };
        // It is written once for a whole show, so one that was deleted comes back if that goes on.
        let is_wanted = || {
            step.is_unspent(input)
                || offer.playlists.iter().any(|it| board.is_running(it, step.now))
        };
        if last.map_or_else(is_wanted, adds) {
            let is_ready = offer.playlists.iter().all(|it| board.head(it).is_some());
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
    let mut copies = BTreeMap::new();
    for file in &offer.files {
        let Some(source) = step.locate(input, file, None).await? else { return Ok(None) };
        let copy = new_name(step.name, "session", file);
        step.copy(&source, &copy).await?;
        copies.insert(&**file, copy);
    }
    Ok(Some(offer.text(|name| relative_uri(step.name, copies.get(name).map_or(name, |it| it)))))
}
