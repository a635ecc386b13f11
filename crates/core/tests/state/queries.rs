//! Listings and the log.

use shardwright_api::{Command, ListRequest, LogRequest, Name, Position, Refusal};
use shardwright_core::model::record::Record;
use shardwright_core::model::retained::Caps;

use crate::story::{Story, VALUE_BYTES, append, delete, put};

const ROOMY: Caps = Caps { history_bytes: u64::MAX, idempotency_keys: u64::MAX };

fn positions(story: &Story, from: Position, appends_only: bool) -> Result<Vec<Position>, Refusal> {
    let lines = story.state.log(LogRequest { from, limit: 100, appends_only }).unwrap()?;
    Ok(lines.iter().map(|line| line.position).collect())
}

fn refusal_at(story: &Story, position: Position) -> Option<Refusal> {
    story.state.value(&Name::Position(position)).unwrap().err()
}

#[test]
fn pages_of_any_size_add_up_to_the_whole_listing() {
    let mut story = Story::new();
    story.write(["a", "p/", "p/a", "p/d/1", "p/d/2", "p/d0", "p/e/1", "p/é", "q"].map(put));
    for limit in 1..8 {
        let bucket = "b".into();
        let prefix = "p/".into();
        let delimiter = "/".into();
        let mut request = ListRequest { bucket, prefix, delimiter, after: String::new(), limit };
        let mut all = Vec::new();
        loop {
            let page = story.state.list(&request).unwrap().unwrap();
            assert!(page.objects.len() + page.prefixes.len() <= limit);
            all.extend(page.objects.into_iter().map(|(key, _)| key).chain(page.prefixes));
            let Some(after) = page.next else { break };
            request.after = after;
        }
        all.sort();
        assert_eq!(all, ["p/", "p/a", "p/d/", "p/d0", "p/e/", "p/é"]);
    }
}

#[test]
fn a_position_names_its_value_until_that_is_overwritten() {
    let mut story = Story::new();
    story.write([put("a"), put("b"), put("a"), delete("b")]);
    let gone = Some(Refusal::Gone);
    let none = Some(Refusal::NoSuchPosition);
    assert_eq!(
        [2, 3, 4, 5, 6].map(|at| refusal_at(&story, Position(at))),
        [gone, gone, None, none, none]
    );
}

#[test]
fn trimming_frees_appends_and_spares_objects() {
    let mut story = Story::new();
    story.write([append(1, None), put("a"), append(2, None), append(3, None)]);
    story.write([Command::Trim { before: Position(5) }]);
    assert_eq!(
        positions(&story, Position(4), false),
        Err(Refusal::Trimmed { oldest: Position(5) })
    );
    assert!(story.state.meta.retained.needs_trim(ROOMY));

    story.apply(Record::Trim(ROOMY));
    assert!(!story.state.meta.retained.needs_trim(ROOMY));
    assert_eq!(positions(&story, Position(5), false), Ok(vec![Position(5), Position(6)]));
    assert_eq!([4, 5].map(|at| refusal_at(&story, Position(at))), [Some(Refusal::Gone), None]);
    assert_eq!(story.state.meta.live_bytes(), 2 * u64::from(VALUE_BYTES));
}

#[test]
fn the_caps_forget_history_and_old_idempotency_keys_but_no_append() {
    let mut story = Story::new();
    story.write([append(1, Some("old")), put("a"), append(1, Some("new"))]);
    story.serve_until(700_000);
    story.apply(Record::Trim(Caps { history_bytes: 0, idempotency_keys: 1 }));
    assert_eq!(
        positions(&story, Position(1), false),
        Err(Refusal::Trimmed { oldest: Position(5) })
    );
    assert_eq!(positions(&story, Position(1), true), Ok(vec![Position(2), Position(4)]));
    assert_eq!(
        story.write([append(1, Some("new")), append(1, Some("old"))]),
        [Ok(Position(4)), Ok(Position(5))]
    );
}
