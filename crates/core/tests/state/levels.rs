//! Raising the cluster's level.

use shardwright_core::model::index::IndexError;
use shardwright_core::model::record::{Batch, Record};
use shardwright_core::model::stored::Format;
use shardwright_core::state::machine::Payload;

use crate::story::{self, Story};

fn raise(story: &mut Story, level: Format) -> Record {
    let writes = vec![story::raise(level)];
    Record::Batch(Batch { writes, packs: Vec::new(), ..story.batch(0, []) })
}

#[test]
fn the_level_only_rises_and_an_unknown_one_is_never_applied() {
    let mut story = Story::at(Format::BASE);
    assert_eq!(story.set_view().level, Format::BASE);
    for level in [Format::CURRENT, Format::BASE, Format(0)] {
        let record = raise(&mut story, level);
        story.apply(record);
        assert_eq!(story.set_view().level, Format::CURRENT);
    }

    let mut story = Story::at(Format::BASE);
    let next = Payload::Record(raise(&mut story, Format(Format::CURRENT.0 + 1)));
    let outcome = story.machine.apply(story.state.meta.applied + 1, 1, next);
    let Err(IndexError::Unsupported(why)) = outcome else { panic!("{outcome:?}") };
    assert!(why.contains("install the new release"), "{why}");
}
