//! Raising the cluster's level.

use shardwright_api::{Author, Change};
use shardwright_core::model::index::IndexError;
use shardwright_core::model::record::{Action, Batch, Record, Write};
use shardwright_core::model::stored::Format;
use shardwright_core::state::machine::Payload;

use crate::story::Story;

fn raise(story: &mut Story, Format(level): Format) -> Record {
    let change = Change::Raise { level, ignores_down: false };
    let action = Action::Change(Author::FoundingKey("founder".into()), change);
    let writes = vec![Write { action, slices: Vec::new() }];
    Record::Batch(Batch { writes, packs: Vec::new(), ..story.batch(0, []) })
}

#[test]
fn the_level_only_rises_and_an_unknown_one_is_never_applied() {
    let mut story = Story::new();
    assert_eq!(story.set_view().level, Format::BASE);
    for level in [Format::CURRENT, Format::BASE, Format(0)] {
        let record = raise(&mut story, level);
        story.apply(record);
        assert_eq!(story.set_view().level, Format::CURRENT);
    }

    let mut story = Story::new();
    let next = Payload::Record(raise(&mut story, Format(Format::CURRENT.0 + 1)));
    let outcome = story.machine.apply(story.state.meta.applied + 1, 1, next);
    let Err(IndexError::Unsupported(why)) = outcome else { panic!("{outcome:?}") };
    assert!(why.contains("install the new release"), "{why}");
}
