//! A pack's live values are found from its table of contents, and a wrong table is noticed.

use shardwright_api::{Command, Name, Position};
use shardwright_core::model::contents::{self, Entry};
use shardwright_core::model::ids::PackId;

use crate::story::{Story, VALUE_BYTES, append, delete, key, put};
use crate::uploads::{begin, part};

fn named(name: &str) -> Name {
    Name::Key(key(name))
}

/// Writes one pack, as a gateway would, and returns its table.
fn pack(story: &mut Story, commands: impl IntoIterator<Item = Command>) -> (PackId, Vec<Entry>) {
    let mut batch = story.batch(1, commands);
    let table = contents::encode(&batch.writes, &[]);
    batch.packs[0].len += table.len() as u32;
    story.outcome(&batch);
    (PackId { batch: batch.id, number: 0 }, contents::decode(&table).entries)
}

fn live_extents(story: &Story, id: PackId, table: &[Entry]) -> (Vec<Name>, u64) {
    let live_extents = story.state.live_extents(story.set, id, table).unwrap();
    (live_extents.found.into_iter().map(|it| it.name).collect(), live_extents.missing_bytes)
}

#[test]
fn a_table_leads_to_every_kind_of_value_and_to_none_that_has_died() {
    let mut story = Story::new();
    story.write([begin("k")]);
    let writes = [put("twice"), put("a"), append(1, None), part(1, 7), put("b"), put("twice")];
    let (id, table) = pack(&mut story, writes);
    story.write([put("a"), delete("b"), append(2, None)]);
    let live =
        vec![Name::Position(Position(4)), Name::Part { upload: 1, number: 7 }, named("twice")];
    assert_eq!(live_extents(&story, id, &table), (live, 0));
}

#[test]
fn a_value_that_has_its_packs_to_itself_needs_no_table() {
    let mut story = Story::new();
    let (id, table) = pack(&mut story, [put("lone"), delete("other")]);
    assert_eq!((live_extents(&story, id, &[]), table), ((vec![named("lone")], 0), Vec::new()));
    story.write_large(put("large"), 3);
    for &id in &story.live_packs()[1..] {
        assert_eq!(live_extents(&story, id, &[]), (vec![named("large")], 0));
    }
}

#[test]
fn large_values_that_wait_for_part_gc_are_still_found() {
    let mut story = Story::new();
    let names = ["a", "b"];
    names.into_iter().for_each(|name| story.write_large(put(name), 4096));
    story.write(names.map(delete));
    let last = *story.live_packs().last().expect("one record does not free so many");
    let (found, missing_bytes) = live_extents(&story, last, &[]);
    assert!(matches!((&found[..], missing_bytes), ([Name::Part { .. }], 0)), "{found:?}");
}

#[test]
fn a_wrong_table_is_noticed_and_a_search_finds_what_it_hides() {
    let mut story = Story::new();
    (0..5000).for_each(|number| _ = story.write([put(&format!("m{number}"))]));
    let (id, table) = pack(&mut story, [put("a"), put("z")]);
    let one = u64::from(VALUE_BYTES);
    let both = 2 * u64::from(VALUE_BYTES);
    let repeated = [table[0].clone(), table[0].clone(), (named("m1"), 0)];
    assert_eq!(live_extents(&story, id, &repeated), (vec![named("a")], one));
    assert_eq!(live_extents(&story, id, &[(named("z"), 0)]), (Vec::new(), both));
    assert_eq!(
        live_extents(&story, id, &contents::decode(&[9, 255, 3]).entries),
        (Vec::new(), both)
    );

    let (first, next) = story.state.search(&[id].into(), b"").unwrap();
    let (second, end) = story.state.search(&[id].into(), &next.unwrap()).unwrap();
    assert_eq!((&first[0].name, &second[0].name, end), (&named("a"), &named("z"), None));
}

#[test]
fn a_table_is_encoded_as_it_always_was() {
    let batch = Story::new().batch(1, [put("k"), part(1, 2)]);
    assert_eq!(contents::encode(&batch.writes, &[]), [2, 0, 1, b'b', 1, b'k', 0, 2, 1, 2, 100, 0]);
}
