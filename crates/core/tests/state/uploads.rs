//! Multipart uploads: what takes a position, and when parts are freed.

use shardwright_api::{
    Attributes, Command, Condition, Etag, Layout, ListRequest, LogRequest, Name,
    ObjectPartsRequest, Op, PartsRequest, Position, Refusal, Step, UploadId, UploadName,
    UploadsRequest,
};
use shardwright_core::model::index::Index;
use shardwright_core::model::record::{Action, Record};
use shardwright_core::model::retained::Caps;
use shardwright_core::model::stored::{self, Format};
use shardwright_core::state::machine::Machine;

use crate::story::{Story, VALUE_BYTES, append, delete, key, put};

const PART_BYTES: u64 = VALUE_BYTES as u64;
const ROOMY: Caps = Caps { history_bytes: u64::MAX, idempotency_keys: u64::MAX };

pub fn step(name: &str, step: Step) -> Command {
    Command::Multipart { key: key(name), step: Box::new(step) }
}

pub fn begin(name: &str) -> Command {
    step(name, Step::Begin { headers: vec![7] })
}

pub fn part(upload: UploadId, number: u16) -> Command {
    step("k", Step::Part { upload, number, attributes: Attributes::default() })
}

fn complete_if(upload: UploadId, numbers: &[u16], replaced: u64, condition: Condition) -> Command {
    let layout = Layout::new(upload, numbers.iter().map(|&number| (number, PART_BYTES)));
    let etag = Etag { md5: [1; 16], parts: numbers.len() as u16 };
    let attributes = Attributes { etag, headers: Vec::new(), ..Attributes::default() };
    step("k", Step::Complete { layout, replaced, attributes, condition })
}

pub fn complete(upload: UploadId, numbers: &[u16]) -> Command {
    complete_if(upload, numbers, 0, Condition::Always)
}

/// The tables that have rows once every upload and object is gone, if some upload was completed.
fn after_completions() -> String {
    if crate::LEVEL < Format::V13 { "Jhiz" } else { "JWhiz" }.into()
}

impl Story {
    fn one(&mut self, command: Command) -> Result<Position, Refusal> {
        self.write([command])[0]
    }

    /// An upload to `k` with these parts, in one pack.
    pub fn upload(&mut self, numbers: impl IntoIterator<Item = u16>) -> UploadId {
        let upload = self.one(begin("k")).unwrap();
        let results = self.write(numbers.into_iter().map(|number| part(upload.0, number)));
        assert!(results.iter().all(Result::is_ok));
        upload.0
    }

    /// How many values and parts are left after all trimming.
    pub fn trimmed(&mut self) -> u64 {
        while self.state.meta.retained.needs_trim(ROOMY) {
            self.apply(Record::Trim(ROOMY));
        }
        self.state.meta.live_bytes() / PART_BYTES
    }

    fn tables(&self) -> String {
        let rows = self.state.all_rows().unwrap();
        let mut tables: Vec<char> = rows.iter().map(|(key, _)| key[0].into()).collect();
        tables.dedup();
        tables.into_iter().collect()
    }
}

#[test]
fn only_completing_takes_a_position_and_it_is_one_put() {
    let mut story = Story::new();
    let upload = story.upload([1, 2, 5]);
    let other = story.upload([1]);
    story.one(step("k", Step::Abort { upload: other })).unwrap();
    assert_eq!(story.state.value(&Name::Key(key("k"))).unwrap(), Err(Refusal::NoSuchKey));
    assert_eq!(story.one(complete(upload, &[1, 2, 5])), Ok(Position(2)));

    let lines = story.state.log(LogRequest { from: Position(2), limit: 9, appends_only: false });
    let ops: Vec<_> = lines.unwrap().unwrap().into_iter().map(|line| line.op).collect();
    assert!(matches!(ops[..], [Op::Put { size: 300, etag: Etag { parts: 3, .. }, .. }]), "{ops:?}");
    let object = story.state.object_parts(&ObjectPartsRequest {
        key: key("k"),
        after: 2,
        limit: 9,
        version: None,
    });
    assert_eq!(object.unwrap().unwrap().parts, [(200..300, Attributes::default())]);
    assert_eq!(story.trimmed(), 3);
}

#[test]
fn completions_and_the_keys_of_appends_do_not_push_each_other_out() {
    let mut story = Story::at(Format::V12);
    let trim = Record::Trim(Caps { idempotency_keys: 1, ..ROOMY });
    let appended = story.one(append(1, Some("a")));
    let upload = story.upload([1]);
    let completed = story.one(complete(upload, &[1]));
    story.apply(trim.clone());
    assert_eq!(story.one(append(1, Some("a"))), appended);
    story.one(append(1, Some("b"))).unwrap();
    story.apply(trim);
    assert_eq!(story.one(complete(upload, &[1])), Ok(completed.unwrap()));
}

#[test]
fn a_completion_is_forgotten_after_a_million_more() {
    let mut story = Story::at(Format::V12);
    let [first, millionth, next] = [(); 3].map(|()| complete(story.upload([1]), &[1]));
    let position = story.one(first.clone()).unwrap();
    story.machine.checkpoint();
    story.index.write(vec![(b"J".into(), Some(stored::encode(&999_999u64)))]);
    story.machine = Machine::open(story.index.clone(), story.set_view().span.shape).unwrap();
    story.one(millionth).unwrap();
    assert_eq!(story.one(first.clone()), Ok(position));
    story.one(next).unwrap();
    assert_eq!((story.one(first), story.rows_in(b"i")), (Err(Refusal::NoSuchUpload), 2));
}

#[test]
fn parts_are_freed_however_they_come_to_be_unwanted() {
    let mut story = Story::new();
    let upload = story.upload([1, 2, 3]);
    story.one(part(upload, 2)).unwrap();
    assert_eq!(story.trimmed(), 3, "replaced");
    story.one(complete_if(upload, &[1, 3], 1, Condition::Always)).unwrap();
    assert_eq!(story.trimmed(), 2, "left out");
    assert_eq!(story.one(part(upload, 1)), Err(Refusal::NoSuchUpload));
    assert_eq!(story.trimmed(), 2, "too late");
    story.one(put("k")).unwrap();
    assert_eq!(story.trimmed(), 1, "overwritten");

    let upload = story.upload([1, 2]);
    story.write([complete(upload, &[2]), delete("k")]);
    assert_eq!(story.trimmed(), 0, "deleted before part GC took the rest");
    let upload = story.upload([0, u16::MAX]);
    story.one(step("k", Step::Abort { upload })).unwrap();
    assert_eq!(story.trimmed(), 0, "aborted");

    let upload = story.upload([1]);
    let bucket = || "b".to_owned();
    story.one(Command::DeleteBucket { bucket: bucket() }).unwrap();
    story.one(Command::CreateBucket { bucket: bucket(), is_public: false }).unwrap();
    assert_eq!(story.one(complete(upload, &[1])), Err(Refusal::NoSuchUpload));
    assert_eq!((story.trimmed(), story.tables()), (0, after_completions()), "gone with the bucket");
}

#[test]
fn a_refused_completion_leaves_the_upload_and_the_object_as_they_were() {
    let mut story = Story::new();
    let upload = story.upload([1, 2]);
    story.write([put("k"), part(upload, 2), part(upload, 3)]);
    assert_eq!(story.one(complete(upload, &[1, 2])), Err(Refusal::PartsChanged));
    let if_absent = complete_if(upload, &[1, 2], 1, Condition::Absent);
    assert_eq!(story.one(if_absent), Err(Refusal::ConditionFailed));
    assert_eq!(story.one(step("j", Step::Abort { upload })), Err(Refusal::NoSuchUpload));
    assert_eq!(story.trimmed(), 4);
    assert_eq!(story.one(complete_if(upload, &[1, 2], 1, Condition::Present)), Ok(Position(3)));
    assert_eq!(story.trimmed(), 2);
}

#[test]
fn a_repeated_completion_gets_its_first_position_even_after_an_overwrite() {
    let mut story = Story::new();
    let upload = story.upload([1, 2]);
    let again = || complete_if(upload, &[1, 2], 0, Condition::Absent);
    assert_eq!(
        story.write([again(), again(), put("k"), again()]),
        [Ok(Position(2)), Ok(Position(2)), Ok(Position(3)), Ok(Position(2))]
    );
    assert_eq!(story.one(complete(upload, &[1])), Err(Refusal::NoSuchUpload));
    assert_eq!((story.state.meta.position, story.trimmed()), (Position(3), 1));
}

#[test]
fn no_record_frees_more_than_a_thousand_or_so_of_ten_thousand_parts() {
    let mut story = Story::new();
    let numbers: Vec<u16> = (1..=10_000).collect();
    let upload = story.upload(numbers.clone());
    let completion = story.batch(1, [complete(upload, &numbers)]);
    assert!(Record::Batch(completion.clone()).encode().len() < 100);
    story.outcome(&completion);
    story.one(delete("k")).unwrap();
    let mut left = 10_000;
    while left > 0 {
        story.apply(Record::Trim(ROOMY));
        let freed = left - story.state.meta.live_bytes() / PART_BYTES;
        assert!((1..=1024).contains(&freed), "{freed}");
        left -= freed;
    }
    assert_eq!((story.trimmed(), story.tables()), (0, after_completions()));
}

#[test]
fn a_bucket_with_too_many_uploads_to_abort_at_once_is_not_empty() {
    let mut story = Story::new();
    story.write((0..1025).map(|_| begin("k")));
    let delete_bucket = || Command::DeleteBucket { bucket: "b".into() };
    assert_eq!(story.one(delete_bucket()), Err(Refusal::BucketNotEmpty));
    story.one(step("k", Step::Abort { upload: 1 })).unwrap();
    assert_eq!((story.one(delete_bucket()), story.tables()), (Ok(Position(2)), "hz".into()));
}

/// A scan also passes the rows of uploads that have ended, of which there may be any number.
#[test]
fn deleting_a_bucket_again_and_again_scans_its_uploads_once_and_misses_none() {
    let mut story = Story::new();
    let delete_bucket = || Command::DeleteBucket { bucket: "b".into() };
    let abort = |key, uploads: std::ops::RangeInclusive<u64>| {
        uploads.map(move |upload| step(key, Step::Abort { upload }))
    };
    story.write((0..1100).map(|_| begin("m")));
    assert_eq!(story.one(delete_bucket()), Err(Refusal::BucketNotEmpty));
    let scanned_bytes = crate::index::SCANNED_BYTES.get();
    assert_eq!(story.one(delete_bucket()), Err(Refusal::BucketNotEmpty));
    assert_eq!(crate::index::SCANNED_BYTES.get(), scanned_bytes);

    // These come before all that was scanned, and are more than can be remembered.
    story.write((0..1000).map(|_| begin("a")));
    story.write([begin("z")]);
    story.write(abort("m", 1..=1076));
    assert_eq!(story.one(delete_bucket()), Err(Refusal::BucketNotEmpty));
    story.write(abort("a", 1101..=1101));
    assert_eq!((story.one(delete_bucket()), story.tables()), (Ok(Position(2)), "hz".into()));

    story.one(Command::CreateBucket { bucket: "b".into(), is_public: false }).unwrap();
    story.write([begin("a"), begin("zz")]);
    assert_eq!((story.one(delete_bucket()), story.tables()), (Ok(Position(4)), "hz".into()));
}

#[test]
fn a_part_is_moved_before_or_after_completion_but_never_over_its_replacement() {
    let mut story = Story::new();
    let upload = story.upload([1, 2, 3]);
    let found = story.extents();
    let sparse = found[0].1.pack;
    let moves: Vec<_> = (found.into_iter())
        .map(|(name, from)| {
            let mut batch = story.batch(1, [put("")]);
            batch.writes[0].action = Action::Move { name, pack: from.pack, offset: from.offset };
            batch
        })
        .collect();
    story.one(part(upload, 2)).unwrap();
    story.outcome(&moves[0]);
    story.outcome(&moves[1]);
    story.one(complete_if(upload, &[1, 2, 3], 1, Condition::Always)).unwrap();
    story.outcome(&moves[2]);

    let parts = story.state.part_values(upload, &[1, 2, 3]).unwrap().unwrap();
    let moved = parts.iter().zip(&moves).map(|(part, by)| part.extents[0].pack.batch == by.id);
    assert_eq!(moved.collect::<Vec<_>>(), [true, false, true]);
    assert!(!story.live_packs().contains(&sparse));
    assert_eq!(story.trimmed(), 3);
}

#[test]
fn parts_and_uploads_are_listed_in_pages() {
    let mut story = Story::new();
    let upload = story.upload([3, 1, 2]);
    let page = |after| {
        let request = PartsRequest { key: key("k"), upload, after, limit: 2 };
        let page = story.state.parts(&request).unwrap().unwrap();
        (page.parts.iter().map(|&(number, _)| number).collect(), page.is_truncated)
    };
    assert_eq!([0, 1, 2].map(page), [(vec![1, 2], true), (vec![2, 3], false), (vec![3], false)]);

    story.write(["k", "d/1", "d/2", "a", "k2"].map(begin));
    let bucket = "b".into();
    let delimiter = "/".into();
    let keys = ListRequest { bucket, delimiter, limit: 1, ..ListRequest::default() };
    let mut request = UploadsRequest { keys, after_upload: None };
    let mut listed = Vec::new();
    loop {
        let page = story.state.uploads(&request).unwrap().unwrap();
        listed.extend(page.uploads.iter().map(|(key, is)| format!("{key}#{}", is.upload)));
        listed.extend(page.prefixes);
        let Some(next) = page.next else { break };
        (request.keys.after, request.after_upload) = next;
    }
    assert_eq!(listed, ["a#5", "d/", "k#1", "k#2", "k2#6"]);
}

#[test]
fn a_bucket_counts_its_objects_and_their_bytes_but_not_unfinished_uploads() {
    let mut story = Story::new();
    let usage = |story: &Story| {
        let [bucket] = &story.state.usage().unwrap()[..] else { panic!("there is one bucket") };
        (bucket.objects, bucket.bytes / PART_BYTES)
    };
    assert_eq!(usage(&story), (0, 0));
    story.write([put("j"), put("k"), put("k"), delete("absent")]);
    let upload = story.upload(1..=4);
    assert!(story.one(complete_if(upload, &[1, 2], 0, Condition::Absent)).is_err());
    assert_eq!(usage(&story), (2, 2));
    // The second completion is a retry of the first.
    story.write([complete(upload, &[1, 2, 4]), complete(upload, &[1, 2, 4])]);
    assert_eq!(usage(&story), (2, 4));
    story.write_large(put("k"), 7);
    assert_eq!(usage(&story), (2, 8));
    story.write([delete("j"), delete("k")]);
    assert_eq!(usage(&story), (0, 0));
}

#[test]
fn only_a_repeat_with_the_uploads_secret_learns_whether_its_tag_is_right() {
    let mut story = Story::at(Format::V14);
    let with = |secret| UploadName::join_secret(std::num::NonZero::new(secret), &[1]);
    let upload = story.one(step("k", Step::Begin { headers: with(77) })).unwrap().0;
    story.one(part(upload, 1)).unwrap();
    let first = story.one(complete(upload, &[1])).unwrap();
    let mut repeat = |secret, tag| {
        let etag = Etag { md5: [tag; 16], parts: 1 };
        let attributes = Attributes { etag, headers: with(secret), ..Attributes::default() };
        let (layout, condition) = (Layout::new(upload, []), Condition::Always);
        story.one(step("k", Step::Complete { layout, replaced: 0, attributes, condition }))
    };
    assert_eq!(repeat(77, 1), Ok(first));
    assert_eq!([repeat(0, 1), repeat(78, 1), repeat(77, 2)], [Err(Refusal::NoSuchUpload); 3]);
    // Two copies of a completion may both have listed the parts before either was ordered.
    assert_eq!(story.one(complete(upload, &[1])), Ok(first));
    assert_eq!(story.one(complete(upload, &[1, 2])), Err(Refusal::NoSuchUpload));
}
