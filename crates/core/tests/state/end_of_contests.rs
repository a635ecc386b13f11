//! The raise to level 13, in a cluster that has a redundant prefix.

use shardwright_api::{
    BucketSetting, Change, Command, Condition, Content, Etag, Grantee, Mode, Modes, Name, Refusal,
    Versioning,
};
use shardwright_core::model::record::Record;
use shardwright_core::model::retained::Caps;
use shardwright_core::model::stored::Format;
use shardwright_core::model::validate;

use crate::contests::{from, redundant};
use crate::sets::change;
use crate::story::{Story, VALUE_BYTES, delete, key, put, put_if};
use crate::uploads::{begin, complete};

fn copy(input: u8, name: &str) -> Command {
    from(input.into(), Content::Unknown, put_if(name, input, Condition::Always))
}

/// Each of these keys gets a value from input 1, and a hidden upload from input 2.
fn contend(story: &mut Story, names: impl Iterator<Item = String>) {
    let results = story.write(names.flat_map(|name| [copy(1, &name), copy(2, &name)]));
    assert!(results.chunks(2).all(|it| matches!(it, [Ok(_), Err(Refusal::Duplicate { .. })])));
}

fn raise(story: &mut Story) {
    change(story, Change::Raise { level: Format::V13.0, ignores_down: false }).unwrap();
}

fn uploads(story: &Story) -> (u64, u64) {
    let usage = story.state.usage_of("b").unwrap().unwrap();
    (usage.uploads, usage.upload_bytes)
}

fn etag(story: &Story, name: &str) -> Etag {
    story.state.value(&Name::Key(key(name))).unwrap().unwrap().info.attributes.etag
}

#[test]
fn the_raise_frees_the_quota_of_hidden_uploads_and_keeps_objects_and_clients_uploads() {
    let (mut story, bytes) = (redundant(Format::V12), u64::from(VALUE_BYTES));
    contend(&mut story, ["live/1", "live/2"].map(String::from).into_iter());
    let upload = story.upload([1]);
    story.configure("b", BucketSetting::QuotaOfBytes(Some(5 * bytes))).unwrap();
    assert_eq!(story.write([put("more")]), [Err(Refusal::QuotaExceeded)]);
    raise(&mut story);
    assert_eq!(uploads(&story), (1, bytes));
    assert_eq!(["live/1", "live/2"].map(|it| etag(&story, it)), [Etag::of([1; 16]); 2]);
    assert!(story.write([put("more"), complete(upload, &[1])]).iter().all(Result::is_ok));
    story.trimmed();
    assert_eq!(story.extents().len(), 4);
}

#[test]
fn each_record_searches_one_page_of_uploads_while_writes_go_on() {
    let (mut story, count) = (redundant(Format::V12), 3000);
    for hundred in 0..count / 100 {
        contend(&mut story, (0..100).map(|number| format!("live/{hundred}/{number}")));
        story.write((0..50).map(|number| begin(&format!("live/{hundred}/{number}"))));
    }
    let mut before = uploads(&story).0;
    raise(&mut story);
    // The first has been searched already, and the second has not.
    let names = ["live/0/0", "live/9/99"];
    assert!(story.write(names.map(delete)).iter().all(Result::is_ok));
    let caps = Caps { history_bytes: u64::MAX, idempotency_keys: u64::MAX };
    while story.state.meta.retained.needs_trim(caps) {
        let left = uploads(&story).0;
        assert!(before - left <= 1024, "one record has freed {}", before - left);
        let rows = story.state.all_rows().unwrap();
        assert!(rows.iter().all(|(key, row)| validate::in_current_format(key, row).is_some()));
        before = left;
        story.apply(Record::Trim(caps));
    }
    assert_eq!(uploads(&story), (count / 2, 0));
    assert_eq!(story.rows_in(b"ms"), 0);
    assert_eq!(story.state.meta.live_bytes(), (count - 2) * u64::from(VALUE_BYTES));
}

#[test]
fn hidden_uploads_go_although_their_prefix_is_ordinary_and_their_values_are_old_versions() {
    let mut story = redundant(Format::V12);
    story.configure("b", BucketSetting::Versioning(Versioning::Enabled)).unwrap();
    contend(&mut story, ["live/1", "live/2"].map(String::from).into_iter());
    let off = BucketSetting::Mode { prefix: "live/".into(), mode: Mode::Redundant(false) };
    story.configure("b", off).unwrap();
    story.write([put("live/1")])[0].unwrap();
    assert_ne!(uploads(&story), (0, 0));
    raise(&mut story);
    assert_eq!(uploads(&story), (0, 0));
    story.trimmed();
    assert_eq!(story.extents().len(), 3);
}

#[test]
fn no_late_record_of_an_old_server_begins_a_contest() {
    let mut story = redundant(Format::V12);
    contend(&mut story, ["live/1".into()].into_iter());
    raise(&mut story);
    let modes = Modes { redundant: ["live/".into()].into(), ..Modes::default() };
    let mode = BucketSetting::Mode { prefix: "live/".into(), mode: Mode::Redundant(true) };
    for setting in [BucketSetting::Wait(0), mode, BucketSetting::Modes(modes)] {
        story.configure("b", setting).unwrap();
        assert!(story.state.meta.catalog.configs.get("b").is_none());
        for input in [2, 1] {
            story.write([copy(input, "live/1")])[0].unwrap();
            assert_eq!(etag(&story, "live/1"), Etag::of([input; 16]));
        }
    }
    let measure =
        Command::Measure { key: key("live/1"), duration_ms: 1, is_short: true, ends_stream: true };
    assert_eq!(story.write([measure.by(Some(Grantee::Token(1)))]), [Err(Refusal::ConditionFailed)]);
    assert_eq!(uploads(&story), (0, 0));
}
