//! The checkers must be able to fail. Here is one valid history, and many ways to make it invalid.

use std::time::Duration;

use shardwright_client::{Condition, LogLine, LogOp};

use super::{Answer, Name, Operation, Request, positions, registers};

struct Story {
    history: Vec<Operation>,
    log: Vec<LogLine>,
}

fn put(key: &str, value: &str, condition: Condition) -> Request {
    Request::Put { key: key.into(), value: value.into(), condition }
}

fn found(position: u64, value: &str) -> Answer {
    Answer::Found(position, value.into())
}

fn line(position: u64, op: LogOp, key: Option<&str>, value: Option<&str>) -> LogLine {
    let (key, etag) = (key.map(Into::into), value.map(Into::into));
    LogLine {
        was: None,
        was_latest: None,
        time: None,
        earliest: None,
        doubt_ms: None,
        author: None,
        cause: None,
        notification: None,
        position,
        op,
        bucket: None,
        key,
        size: None,
        etag,
        before: None,
        lost_from: None,
        doubtful_from: None,
        version_id: None,
    }
}

fn story() -> Story {
    let get = |key: &str| Request::Get(Name::Key(key.into()));
    let history = [
        /* 0 */ (0, 10, put("k", "a", Condition::Absent), Answer::Written(1)),
        /* 1 */ (5, 15, put("k", "x", Condition::Absent), Answer::ConditionFailed),
        /* 2 */ (20, 25, put("k", "b", Condition::Matches("a".into())), Answer::Unknown),
        /* 3 */ (30, 35, get("k"), found(1, "a")),
        /* 4 */ (40, 45, get("k"), found(2, "b")),
        /* 5 */ (50, 55, get("k"), found(2, "b")),
        /* 6 */ (60, 65, Request::Append { value: "c".into() }, Answer::Written(3)),
        /* 7 */ (70, 75, Request::Delete { key: "k".into() }, Answer::Written(4)),
        /* 8 */ (80, 85, get("k"), Answer::Missing),
        /* 9 */ (90, 95, put("other", "d", Condition::Always), Answer::Unknown),
    ];
    let operation = |(called, returned, request, answer)| {
        let [called, returned] = [called, returned].map(Duration::from_millis);
        Operation { server: 0, request, answer, called, returned }
    };
    let log = vec![
        line(1, LogOp::Put, Some("k"), Some("a")),
        line(2, LogOp::Put, Some("k"), Some("b")),
        line(3, LogOp::Append, None, Some("c")),
        line(4, LogOp::Delete, Some("k"), None),
    ];
    Story { history: history.map(operation).into(), log }
}

/// Whether the check by positions, and porcupine, accept the history after `doctor` has changed it.
fn accepted(doctor: impl FnOnce(&mut Story)) -> (bool, bool) {
    let mut story = story();
    doctor(&mut story);
    let every_write = vec![true; story.history.len()];
    let by_positions = positions::check(&story.history, &story.log);
    (by_positions.is_ok(), registers::check(&story.history, &every_write).is_ok())
}

#[test]
fn a_good_history_passes_and_its_doubtful_writes_are_told_apart() {
    assert_eq!(accepted(|_| {}), (true, true));
    let Story { history, log } = story();
    let effective = positions::check(&history, &log).unwrap();
    assert_eq!((effective[2], effective[9]), (true, false));
}

#[test]
fn both_checkers_catch_a_wrong_answer() {
    for (flaw, number, answer) in [
        ("a read that goes back in time", 5, found(1, "a")),
        ("a lost write", 3, Answer::Missing),
        ("altered bytes", 3, found(1, "z")),
        ("a deleted value that returns", 8, found(2, "b")),
        ("a refused write that is read", 2, Answer::Declined),
        ("two winners of a conditional create", 1, Answer::Written(1)),
        ("no winner", 0, Answer::ConditionFailed),
    ] {
        assert_eq!(
            accepted(|story| story.history[number].answer = answer),
            (false, false),
            "{flaw}"
        );
    }
}

#[test]
fn both_checkers_catch_a_read_from_the_future() {
    let postpone = |story: &mut Story| {
        story.history[2].called += Duration::from_millis(27);
        story.history[2].returned += Duration::from_millis(27);
    };
    assert_eq!(accepted(postpone), (false, false));
}

#[test]
fn positions_catch_what_no_single_key_shows() {
    type Doctor = fn(&mut Story);
    let flaws: [(&str, Doctor); 7] = [
        ("an acknowledged write is truncated", |story| story.log.truncate(3)),
        ("a gap", |story| drop(story.log.remove(2))),
        ("an altered line", |story| story.log[2].etag = Some("z".into())),
        ("a line from nowhere", |story| story.log.push(line(5, LogOp::Append, None, Some("z")))),
        ("a write applied twice", |story| {
            story.log.extend([5, 6].map(|at| line(at, LogOp::Put, Some("other"), Some("d"))));
        }),
        ("an order against real time", |story| {
            story.log.swap(2, 3);
            (story.log[2].position, story.log[3].position) = (3, 4);
            story.history[6].answer = Answer::Written(4);
            story.history[7].answer = Answer::Written(3);
        }),
        ("an absurd answer", |story| story.history[8].answer = Answer::Impossible("403".into())),
    ];
    for (flaw, doctor) in flaws {
        assert_eq!(accepted(doctor), (false, true), "{flaw}");
    }
}
