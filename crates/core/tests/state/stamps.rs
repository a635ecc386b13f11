//! The log says when each line was written, and by whom.

use shardwright_api::{Command, Condition, Grantee, LogRequest, Position, Writer};
use shardwright_core::model::record::Record;
use shardwright_core::model::retained::Caps;

use crate::story::{Story, append, delete, put, put_if};

#[test]
fn a_line_keeps_its_writer_among_refused_writes_and_through_a_trim_inside_its_row() {
    let mut story = Story::new();
    let key = |id: &str| Some(Grantee::Unlimited(id.into()));
    story.write([
        put("k").by(key("ann")),
        put_if("k", 1, Condition::Absent).by(key("refused")),
        put("k").by(key("ann")),
        append(1, None).by(key("ann")),
        delete("k").by(Some(Grantee::Token(7))),
        put_if("k", 1, Condition::Present).by(key("refused")),
    ]);
    let stamps = |story: &Story, from, limit, appends_only| {
        let lines = story.state.log(LogRequest { from: Position(from), limit, appends_only });
        Vec::from_iter(lines.unwrap().unwrap().into_iter().map(|line| line.stamp.unwrap()))
    };
    let ann = Writer::Key("ann");
    let expected = [ann, ann, ann, Writer::Token(7)].map(|writer| writer.at(9));
    assert_eq!(stamps(&story, 2, 9, false), expected);

    story.write([Command::Trim { before: Position(4) }]);
    story.apply(Record::Trim(Caps { history_bytes: u64::MAX, idempotency_keys: 1 }));
    assert_eq!(story.state.meta.retained.history_from, Position(4));
    assert_eq!(stamps(&story, 4, 2, false), expected[2..]);
    story.apply(Record::Trim(Caps { history_bytes: 0, idempotency_keys: 1 }));
    assert_eq!(stamps(&story, 4, 9, true), [ann.at(9)]);
}
