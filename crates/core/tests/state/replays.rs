//! The writes in the tail of a recovery's source: each is replayed or dropped, by whether its packs are gone.

use shardwright_api::{
    Change, Command, Condition, Line, ListRequest, LogRequest, Name, Op, PartsRequest, Position,
    Refusal, Sent, Step, ValueName, WriteId,
};
use shardwright_core::model::ids::{Generation, Incarnation, PackId, ServerId, SessionId, SetId};
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::record::{Action, Record};
use shardwright_core::model::rows::Value;
use shardwright_core::recovery::disaster::{Access, Plan};
use shardwright_core::state::undecided::{self, Finding};

use crate::sets::change;
use crate::story::{Story, append, delete, key, put, put_if};
use crate::tokens::issue;
use crate::uploads::{complete, part};

const IN_DOUBT: Result<Position, Refusal> = Err(Refusal::InDoubt);

impl Story {
    /// Begins the next generation, and returns the position of its `recover` line.
    pub fn recover_with(&mut self, access: Access) -> Position {
        self.recover_from(ServerId(0), access)
    }

    pub fn recover_from(&mut self, source: ServerId, access: Access) -> Position {
        let generation = Generation(self.state.meta.generation().0 + 1);
        let incarnation = Incarnation(generation.0 + 1);
        let plan = Plan {
            sets: Vec::new(),
            removed_sets: Vec::new(),
            disputed_from: None,
            cluster: 1,
            generation,
            incarnation,
            source,
            source_index: 0,
            access,
        };
        self.machine.begin_generation(&plan).unwrap();
        self.state = self.machine.publish().0;
        assert_eq!(ClusterMeta::decode(&self.state.meta.encode()).unwrap(), *self.state.meta);
        self.apply(Record::OpenSession {
            set: SetId::FIRST,
            server: ServerId(0),
            nonce: 8,
            seen: 0,
        });
        self.session = SessionId(self.state.meta.applied);
        self.state.meta.catalog.recoveries.last().unwrap().position
    }

    pub fn recover(&mut self) -> Position {
        self.recover_with(Access::of_founder("operator"))
    }

    /// Writes something that is not known to be committed.
    pub fn write_in_tail(&mut self, command: Command) -> Position {
        self.machine.doubt_further_entries();
        self.write([command])[0].unwrap()
    }

    fn object(&self) -> Result<Value, Refusal> {
        self.state.value(&Name::Key(key("k"))).unwrap()
    }

    fn tag(&self) -> Result<u8, Refusal> {
        self.object().map(|value| value.info.attributes.etag.md5[0])
    }

    fn refusal_at(&self, position: Position) -> Refusal {
        self.state.value(&Name::Position(position)).unwrap().unwrap_err()
    }

    fn lines(&self, from: Position, appends_only: bool) -> Vec<Line> {
        self.state.log(LogRequest { from, limit: 100, appends_only }).unwrap().unwrap()
    }

    fn replayed_after(&self, recovery: Position) -> Vec<Position> {
        self.lines(recovery, false).iter().filter_map(|line| line.was).collect()
    }

    fn newest_pack(&self) -> PackId {
        *self.live_packs().last().unwrap()
    }

    /// Does what the leader does once, if these packs are in this state and the others can be read.
    fn decide(&mut self, packs: &[PackId], finding: Finding, is_patient: bool) {
        let findings = self.state.replays().unwrap().into_iter().map(|(replay, extents)| {
            let is_struck = extents.iter().any(|extent| packs.contains(&extent.pack));
            (replay, if is_struck { finding } else { Finding::Readable })
        });
        let record = Record::Replay(undecided::decide(&Vec::from_iter(findings), is_patient));
        self.apply(record.clone());
        self.apply(record);
    }

    /// Decides every replay, and returns how many values and parts are left.
    pub fn settle(&mut self, gone: &[PackId]) -> u64 {
        self.decide(gone, Finding::Gone, true);
        assert_eq!((self.state.meta.losses.replays, self.state.replays().unwrap()), (0, vec![]));
        self.trimmed()
    }
}

#[test]
fn a_key_ends_with_the_last_of_its_doubtful_puts_whose_bytes_are_not_gone() {
    for gone_puts in 0..8 {
        let mut story = Story::new();
        let committed = story.write([put("k")])[0].unwrap();
        let (mut expected, mut kept, mut gone, mut dropped) = (0, vec![], vec![], vec![]);
        for tag in 1..=3 {
            // Each condition holds only after the put before it, at that put's first position.
            let before = story.object().unwrap().info.position;
            let position = story.write_in_tail(put_if("k", tag, Condition::Unchanged(before)));
            if gone_puts >> (tag - 1) & 1 == 1 {
                gone.push(story.newest_pack());
                dropped.push(position);
            } else {
                expected = tag;
                kept.push(position);
            }
        }
        let refused = story.write([put_if("k", 9, Condition::Unchanged(committed))]);
        assert_eq!(refused, [Err(Refusal::ConditionFailed)]);
        let recovery = story.recover();
        assert_eq!(
            story.lines(committed + 1, false)[0].op,
            Op::Recover { lost_from: committed + 1 }
        );
        assert_eq!(
            (story.tag(), story.refusal_at(committed + 1)),
            (Err(Refusal::InDoubt), Refusal::InDoubt)
        );

        assert_eq!((story.settle(&gone), story.tag()), (1, Ok(expected)), "{gone_puts:03b}");
        assert_eq!(story.state.usage().unwrap()[0].objects, 1);
        assert_eq!(story.replayed_after(recovery), kept);
        for (old, position) in kept.into_iter().zip((recovery + 1).onwards()) {
            assert_eq!(story.refusal_at(old), Refusal::Renumbered { position });
        }
        assert!(dropped.iter().all(|&old| story.refusal_at(old) == Refusal::Gone));
    }
}

#[test]
fn a_doubtful_move_leaves_its_value_where_it_was() {
    let mut story = Story::new();
    story.write([put("k")]);
    let before = story.object();
    let from = story.object().unwrap().extents[0];
    story.machine.doubt_further_entries();
    let mut batch = story.batch(1, [put("")]);
    batch.writes[0].action =
        Action::Move { name: Name::Key(key("k")), pack: from.pack, offset: from.offset };
    story.outcome(&batch);
    let copy = story.newest_pack();
    assert_ne!(story.object(), before);
    story.recover();
    assert_eq!((story.settle(&[]), story.object()), (1, before));
    assert!(story.state.meta.losses.keeps(copy));
}

#[test]
fn a_doubtful_completion_stands_if_only_a_later_move_of_its_part_is_gone() {
    let mut story = Story::new();
    let upload = story.upload([1, 2]);
    let before = story.state.part_values(upload, &[1, 2]).unwrap();
    story.write_in_tail(complete(upload, &[1, 2]));
    let (name, from) = story.extents().remove(0);
    let mut batch = story.batch(1, [put("")]);
    batch.writes[0].action = Action::Move { name, pack: from.pack, offset: from.offset };
    story.outcome(&batch);
    assert_ne!(story.state.part_values(upload, &[1, 2]).unwrap(), before);
    let (copy, layout) = (story.newest_pack(), story.object().unwrap().layout);
    story.recover();
    assert_eq!((story.settle(&[copy]), story.object().unwrap().layout), (2, layout));
    assert_eq!(story.state.part_values(upload, &[1, 2]).unwrap(), before);
}

#[test]
fn a_set_that_the_tail_added_stays_with_its_values() {
    let mut story = Story::new();
    let set = SetId(1);
    story.machine.doubt_further_entries();
    story.apply(Record::AddSet(set));
    story.apply(Record::OpenSession { set, server: ServerId(0), nonce: 9, seen: 0 });
    (story.set, story.session) = (set, SessionId(story.state.meta.applied));
    story.write_in_tail(put("k"));
    let extents = story.object().unwrap().extents;
    story.recover();
    story.settle(&[]);
    assert_eq!(story.live_packs(), [extents[0].pack]);
    assert_eq!(story.object().unwrap().extents, extents);
}

#[test]
fn a_doubtful_put_of_a_new_key_is_dropped_and_a_later_delete_stands() {
    for is_deleted in [false, true] {
        let mut story = Story::new();
        story.write(is_deleted.then(|| put("k")));
        story.write_in_tail(put("k"));
        let gone = story.newest_pack();
        story.write(is_deleted.then(|| delete("k")));
        story.recover();
        assert_eq!((story.settle(&[gone]), story.tag()), (0, Err(Refusal::NoSuchKey)));
        assert_eq!(story.state.usage().unwrap()[0].objects, 0);
    }
}

#[test]
fn only_what_depends_on_an_undecided_write_is_refused_and_a_newer_write_cancels_it() {
    for (newer, expected) in
        [(put_if("k", 2, Condition::Always), Ok(2)), (delete("k"), Err(Refusal::NoSuchKey))]
    {
        let mut story = Story::new();
        story.write([put("a"), put("b"), put("z")]);
        let old = story.write_in_tail(put("k"));
        story.recover();
        let lists = |prefix: &str, after: &str, limit| {
            let (prefix, after) = (prefix.into(), after.into());
            let request =
                ListRequest { bucket: "b".into(), prefix, after, limit, ..Default::default() };
            story.state.list(&request).unwrap().is_ok()
        };
        assert_eq!([lists("", "", 9), lists("k", "", 9), lists("", "b", 1)], [false; 3]);
        assert_eq!([lists("", "", 1), lists("a", "", 9), lists("", "l", 9)], [true; 3]);
        let dependent =
            [put_if("k", 1, Condition::Absent), Command::DeleteBucket { bucket: "b".into() }];
        assert_eq!(story.write(dependent), [IN_DOUBT; 2]);

        story.write([newer])[0].unwrap();
        assert_eq!(story.tag(), expected);
        assert_eq!((story.settle(&[]), story.tag()), (3 + u64::from(expected.is_ok()), expected));
        assert_eq!(story.refusal_at(old), Refusal::Gone);
    }
}

#[test]
fn a_write_that_cannot_be_decided_holds_up_others_only_for_a_while_or_on_its_own_key() {
    let mut story = Story::new();
    let mut away = Vec::new();
    for command in [put("k"), append(1, None)] {
        story.write_in_tail(command);
        away.push(story.newest_pack());
    }
    let [other, _] = [put("other"), append(2, None)].map(|it| story.write_in_tail(it));
    let recovery = story.recover();
    story.decide(&away, Finding::Unreachable, true);
    assert_eq!(story.replayed_after(recovery), []);
    story.decide(&away, Finding::Unreachable, false);
    assert_eq!(story.replayed_after(recovery), [other]);
    let (listed, _) = story.state.values_in(&(away[0]..=away[1]), b"").unwrap();
    assert_eq!(listed.len(), 3, "`lost` does not name what is waited for");
    assert_eq!(story.settle(&[]), 4);
    let lines = story.lines(Position::FIRST, true);
    assert_eq!(lines[0].position, recovery);
    assert_eq!(
        Vec::from_iter(lines.iter().map(|it| it.was)),
        [None, Some(Position(3)), Some(Position(5))]
    );
}

#[test]
fn a_bucket_that_the_tail_emptied_and_made_again_is_new_at_once() {
    let mut story = Story::new();
    story.write([put("old")]);
    let tail = [
        put("brief"),
        delete("brief"),
        delete("old"),
        Command::DeleteBucket { bucket: "b".into() },
        Command::CreateBucket { bucket: "b".into(), is_public: true },
        put("k"),
    ];
    let positions = tail.map(|command| story.write_in_tail(command));
    let recovery = story.recover();
    assert_eq!(story.replayed_after(recovery), positions[1..5]);
    assert_eq!(story.state.meta.catalog.buckets["b"].created_at, recovery + 4);
    assert!(story.state.meta.catalog.configs.is_empty(), "the bucket is public");
    assert_eq!((story.settle(&[]), story.tag()), (1, Ok(0)));
}

#[test]
fn only_an_operator_cancels_an_undecided_append_and_the_later_ones_are_then_replayed() {
    let mut story = Story::new();
    let stuck = story.write_in_tail(append(1, Some("once")));
    let pack = story.newest_pack();
    let later = story.write_in_tail(append(2, None));
    story.recover();
    story.write([Command::Trim { before: Position::MAX }]);
    story.decide(&[pack], Finding::Unreachable, false);
    assert_eq!([stuck, later].map(|it| story.refusal_at(it)), [Refusal::InDoubt; 2]);

    let give_up = |story: &mut Story, was| change(story, Change::GiveUpAppend(was));
    assert_eq!([stuck, stuck].map(|it| give_up(&mut story, it)), [Ok(()); 2]);
    story.decide(&[pack], Finding::Unreachable, false);
    assert_eq!((story.state.meta.losses.replays, story.refusal_at(stuck)), (0, Refusal::Gone));
    let position = story.state.meta.position;
    assert_eq!(give_up(&mut story, later), Err(Refusal::Renumbered { position }));
    assert_eq!(story.trimmed(), 1);
    assert_eq!(story.write([append(1, Some("once"))]), [Ok(position + 1)]);
}

#[test]
fn a_doubtful_trim_removes_the_same_appends_as_it_did() {
    let mut story = Story::new();
    story.write([append(1, None)]);
    let tail = [append(2, None), Command::Trim { before: Position(u64::MAX) }, append(3, None)];
    let [trimmed, _, kept] = tail.map(|command| story.write_in_tail(command));
    let recovery = story.recover();
    assert_eq!((story.settle(&[]), story.refusal_at(trimmed)), (1, Refusal::Gone));
    assert_eq!(story.lines(recovery, true)[1].was, Some(kept));
}

#[test]
fn a_second_recovery_replays_each_write_once_whenever_it_strikes() {
    for (is_replayed, is_committed) in [(false, false), (true, false), (true, true)] {
        let mut story = Story::new();
        let mut positions = vec![story.write_in_tail(append(1, Some("key")))];
        let first = story.recover();
        if is_replayed && !is_committed {
            story.machine.doubt_further_entries();
            positions.push(first + 1);
        }
        if is_replayed {
            story.settle(&[]);
        }
        let second = story.recover();
        assert_eq!(story.settle(&[]), 1);
        let position = if is_committed { first + 1 } else { second + 1 };
        assert!(
            positions.iter().all(|&old| story.refusal_at(old) == Refusal::Renumbered { position })
        );
        assert_eq!(story.lines(position, true)[0].was, Some(positions[0]));
        assert_eq!(story.write([append(1, Some("key"))]), [Ok(position)]);
    }
}

#[test]
fn a_doubtful_completion_is_dropped_if_a_part_is_gone_and_the_replaced_parts_are_kept() {
    for (is_gone, is_part_in_tail) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut story = Story::new();
        let old = story.upload([1, 2, 3]);
        story.write([complete(old, &[1, 2, 3])]);
        if is_part_in_tail {
            story.machine.doubt_further_entries();
        }
        let (before, new) = (story.object(), story.upload([1, 2]));
        let gone = Vec::from_iter(is_gone.then(|| story.newest_pack()));
        story.write_in_tail(complete(new, &[1, 2]));
        let recovery = story.recover();
        assert_eq!(story.trimmed(), 5);
        let abort = Command::Multipart { key: key("k"), step: Step::Abort { upload: new }.into() };
        assert_eq!(story.write([complete(new, &[1, 2]), part(new, 1), abort]), [IN_DOUBT; 3]);
        assert_eq!(story.settle(&gone), if is_gone { 3 } else { 2 });
        assert_eq!(story.object() == before, is_gone);
        let repeat = if is_gone { Err(Refusal::NoSuchUpload) } else { Ok(recovery + 1) };
        assert_eq!(story.write([complete(new, &[1, 2])]), [repeat]);
    }
}

#[test]
fn a_doubtful_part_whose_bytes_are_gone_leaves_its_upload_as_it_was() {
    for (number, is_gone) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut story = Story::new();
        let upload = story.upload([1]);
        let request = PartsRequest { key: key("k"), upload, after: 0, limit: 9 };
        let parts = |story: &Story| story.state.parts(&request).unwrap().map(|it| it.parts);
        let before = (parts(&story), story.live_packs());
        story.write_in_tail(part(upload, number));
        let gone = Vec::from_iter(is_gone.then(|| story.newest_pack()));
        story.recover();
        assert_eq!(parts(&story), Err(Refusal::InDoubt));
        assert_eq!(story.write([complete(upload, &[1])]), [IN_DOUBT]);
        assert_eq!(story.settle(&gone), if is_gone { 1 } else { number.into() });
        assert_eq!((parts(&story), story.live_packs()) == before, is_gone);
    }
}

#[test]
fn an_upload_that_was_only_begun_in_the_tail_is_forgotten_and_its_id_is_not_given_again() {
    let mut story = Story::new();
    story.machine.doubt_further_entries();
    let upload = story.upload([]);
    story.recover();
    assert_eq!(story.write([part(upload, 1)]), [Err(Refusal::NoSuchUpload)]);
    assert!(story.upload([]) > upload + 1_000_000);
}

#[test]
fn a_repeat_of_a_doubtful_append_is_acknowledged_only_with_bytes_that_are_not_gone() {
    for is_gone in [false, true] {
        let mut story = Story::new();
        let first = story.write_in_tail(append(1, Some("key")));
        let gone = Vec::from_iter(is_gone.then(|| story.newest_pack()));
        assert_eq!(story.write([append(1, Some("key"))]), [Ok(first)]);
        story.recover();
        assert_eq!(story.write([append(1, Some("key"))]), [IN_DOUBT]);
        story.settle(&gone);
        let repeat = story.write([append(1, Some("key"))])[0].unwrap();
        assert_eq!(story.lines(repeat, true)[0].was, (!is_gone).then_some(first));
        assert_eq!((story.state.meta.retained.idempotency_keys, story.trimmed()), (1, 1));
    }
}

#[test]
fn a_balancers_copy_of_a_doubtful_write_takes_effect_only_if_that_is_dropped() {
    let mut story = Story::new();
    let token = issue(&mut story, 0, None);
    let [kept, dropped, cancelled, refused] = [
        (put("kept"), 1),
        (put("dropped"), 2),
        (put("k"), 3),
        (put_if("dropped", 1, Condition::Absent), 4),
    ]
    .map(|(command, id)| {
        command.once(Some(WriteId { token, sent: Sent::default(), digest: [id; 16], series: None }))
    });
    story.write_in_tail(kept.clone());
    story.write_in_tail(cancelled.clone());
    story.write_in_tail(dropped.clone());
    let gone = story.newest_pack();
    assert_eq!(story.write([refused.clone()]), [Err(Refusal::ConditionFailed)]);
    let recovery = story.recover();
    assert_eq!(story.write([kept.clone(), dropped.clone(), cancelled.clone()]), [IN_DOUBT; 3]);
    story.write([put_if("k", 7, Condition::Always)]);
    assert_eq!(story.settle(&[gone]), 2);
    assert_eq!(
        story.write([kept, cancelled, refused, dropped]),
        [
            Ok(recovery + 2),
            Err(Refusal::Overtaken),
            Err(Refusal::ConditionFailed),
            Ok(recovery + 3)
        ]
    );
    assert_eq!((story.trimmed(), story.tag()), (3, Ok(7)));
}

#[test]
fn every_undecided_write_is_listed_among_the_lost_whatever_packs_it_needs() {
    let mut story = Story::new();
    let [first, second] = [append(1, None), delete("k")].map(|it| story.write_in_tail(it).0);
    story.recover();
    let (found, _) = story.state.values_in(&(PackId::END..=PackId::END), b"").unwrap();
    let deleted = ValueName::Object { bucket: "b".into(), key: "k".into(), position: second };
    assert_eq!(
        Vec::from_iter(found.into_iter().map(|it| it.name())),
        [ValueName::Append { position: first }, deleted]
    );
}
