//! Searches of the whole index for the values in lost packs, while those pass from table to table.

use std::ops::RangeInclusive;

use shardwright_api::{Command, Position, ValueName, VersionId, Versioning};
use shardwright_core::model::ids::PackId;
use shardwright_core::state::read::State;

use crate::story::{Story, delete, put};
use crate::uploads::complete;
use crate::versions::delete_version;

type Packs = RangeInclusive<PackId>;
type Page<T> = (Vec<T>, Option<Vec<u8>>);

/// They fill more than a page of either search. Some have zeros, which only one of the tables escapes.
fn keys() -> impl Iterator<Item = String> {
    (0..1500).flat_map(|number| ["", "\0", "\0\u{1}"].map(|end| format!("{number}{end}")))
}

/// Returns their positions.
fn write(story: &mut Story, commands: impl Iterator<Item = Command>) -> Vec<u64> {
    let commands = Vec::from_iter(commands);
    let results = commands.chunks(500).flat_map(|batch| story.write(batch.to_vec()));
    results.map(|result| result.unwrap().0).collect()
}

fn listed(state: &State, packs: &Packs, from: &[u8]) -> Page<ValueName> {
    let (page, next) = state.values_in(packs, from).unwrap();
    (page.into_iter().map(|it| it.name()).collect(), next)
}

fn listed_positions(state: &State, packs: &Packs, from: &[u8]) -> Page<u64> {
    let (page, next) = listed(state, packs, from);
    let position = |name| match name {
        ValueName::Object { position, .. } | ValueName::Version { position, .. } => position,
        other => panic!("{other:?} was never written"),
    };
    (page.into_iter().map(position).collect(), next)
}

fn rescued_positions(state: &State, packs: &Packs, from: &[u8]) -> Page<u64> {
    let (page, next) = state.values_with(|extent| packs.contains(&extent.pack), from).unwrap();
    (page.into_iter().map(|(_, value)| value.info.position.0).collect(), next)
}

/// Searches the packs that there are now. `meanwhile` acts after each page, whose number it is given.
fn search<T>(
    story: &mut Story,
    page: fn(&State, &Packs, &[u8]) -> Page<T>,
    mut meanwhile: impl FnMut(&mut Story, usize),
) -> Vec<Vec<T>> {
    let packs = PackId::FIRST..=story.live_packs().into_iter().max().unwrap();
    let (mut pages, mut next) = (Vec::new(), Some(Vec::new()));
    while let Some(from) = next {
        let found;
        (found, next) = page(&story.state, &packs, &from);
        meanwhile(story, pages.len());
        pages.push(found);
    }
    assert!(pages.len() > 1);
    pages
}

#[test]
fn a_search_for_lost_values_finds_those_that_become_old_versions_and_says_so() {
    let mut story = Story::with_versioning(Versioning::Enabled);
    let put_all = |story: &mut Story| write(story, keys().map(|key| put(&key)));
    let written = put_all(&mut story);
    let pages = search(&mut story, listed, |story, page| _ = (page == 0).then(|| put_all(story)));
    let mut found = Vec::new();
    for (number, page) in pages.into_iter().enumerate() {
        found.extend(page.into_iter().map(|name| match (number, name) {
            (0, ValueName::Object { position, .. })
            | (1.., ValueName::Version { position, .. }) => position,
            (_, other) => panic!("page {number} has {other:?}"),
        }));
    }
    found.sort_unstable();
    assert!(found == written, "{} of {} were found", found.len(), written.len());
}

#[test]
fn each_lost_version_is_found_once_however_often_it_becomes_current_and_old() {
    for page in [rescued_positions, listed_positions] {
        for is_deleted_first in [false, true] {
            let mut story = Story::with_versioning(Versioning::Enabled);
            let written = write(&mut story, keys().map(|key| put(&key)));
            let mut markers = Vec::new();
            let mut toggle = |story: &mut Story, _| {
                if markers.is_empty() {
                    return markers.extend(write(story, keys().map(|key| delete(&key))));
                }
                let ids = markers.drain(..).map(|at| VersionId::Marker(Position(at)));
                write(story, keys().zip(ids).map(|(key, id)| delete_version(&key, id, false)));
            };
            if is_deleted_first {
                toggle(&mut story, 0);
            }
            let mut found = search(&mut story, page, toggle).concat();
            found.sort_unstable();
            assert!(found == written, "{} of {} were found", found.len(), written.len());
        }
    }
}

#[test]
fn a_lost_part_is_found_whenever_its_upload_is_completed() {
    for completed_after in 0..3 {
        let mut story = Story::new();
        write(&mut story, (0..600).map(|number| put(&format!("later-{number}"))));
        let upload = story.upload([1]);
        let pages = search(&mut story, listed, |story, page| {
            if page == completed_after {
                story.write([complete(upload, &[1])])[0].unwrap();
            }
        });
        assert!(pages.concat().iter().any(|name| {
            matches!(name, ValueName::Part { key, .. } | ValueName::Object { key, .. } if key == "k")
        }));
    }
}
