//! The writes that a recovery applies in doubt: each is kept or undone, by whether its packs are gone.

use shardwright_api::{Name, Refusal};
use shardwright_core::model::ids::PackId;
use shardwright_core::model::losses::Settlement;
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::record::{Action, Record};
use shardwright_core::model::rows::Value;

use crate::repeats::once;
use crate::story::{Story, append, delete, key, put};
use crate::tokens::issue;
use crate::uploads::{complete, part};

impl Story {
    fn object(&self) -> Option<Value> {
        self.state.value(&Name::Key(key("k"))).unwrap().ok()
    }

    fn newest_pack(&self) -> PackId {
        *self.live_packs().last().unwrap()
    }

    fn move_object(&mut self) {
        self.move_value(Name::Key(key("k")));
    }

    fn move_value(&mut self, name: Name) {
        let from = self.state.value(&name).unwrap().unwrap().extents[0];
        let mut batch = self.batch(1, [put("")]);
        batch.writes[0].action = Action::Move { name, pack: from.pack, offset: from.offset };
        self.outcome(&batch);
    }

    /// Does what the leader does, and returns how many values and parts are left.
    fn settle(&mut self, gone: &[PackId]) -> u64 {
        assert_eq!(ClusterMeta::decode(&self.state.meta.encode()).unwrap(), *self.state.meta);
        while self.state.meta.additions.losses.fallbacks > 0 {
            let settle = self.state.doubtful_writes().unwrap().into_iter().map(|write| {
                let is_gone = write.packs.iter().any(|(_, pack)| gone.contains(pack));
                Settlement { number: write.number, is_gone }
            });
            let record = Record::Settle(settle.collect());
            self.apply(record.clone());
            self.apply(record);
        }
        self.trimmed()
    }
}

#[test]
fn a_key_ends_with_the_last_of_its_doubtful_puts_and_moves_whose_bytes_are_not_gone() {
    let steps: [fn(&mut Story); 4] = [
        Story::move_object,
        |story| drop(story.write([put("k")])),
        |story| drop(story.write([put("k")])),
        Story::move_object,
    ];
    for gone_steps in 0..1 << steps.len() {
        let mut story = Story::new();
        story.write([put("k")]);
        story.machine.doubt_further_entries();
        let (mut expected, mut gone) = (story.object(), Vec::new());
        for (number, step) in steps.iter().enumerate() {
            step(&mut story);
            match gone_steps >> number & 1 {
                1 => gone.push(story.newest_pack()),
                _ => expected = story.object(),
            }
        }
        assert_eq!(story.settle(&gone), 1);
        assert_eq!(story.object(), expected, "{gone_steps:04b}");
        assert_eq!(story.state.usage().unwrap()[0].objects, 1);
    }
}

#[test]
fn a_doubtful_put_of_a_new_key_is_undone_and_a_later_delete_stands() {
    for is_deleted in [false, true] {
        let mut story = Story::new();
        story.write(is_deleted.then(|| put("k")));
        story.machine.doubt_further_entries();
        story.write([put("k")]);
        let gone = story.newest_pack();
        story.write(is_deleted.then(|| delete("k")));
        assert_eq!((story.settle(&[gone]), story.object()), (0, None));
        assert_eq!(story.state.usage().unwrap()[0].objects, 0);
    }
}

#[test]
fn a_doubtful_completion_is_undone_if_a_part_is_gone_and_the_replaced_parts_are_kept() {
    for is_gone in [false, true] {
        let mut story = Story::new();
        let old = story.upload([1, 2, 3]);
        story.write([complete(old, &[1, 2, 3])]);
        let (before, new) = (story.object(), story.upload([1, 2]));
        let gone = Vec::from_iter(is_gone.then(|| story.newest_pack()));
        story.machine.doubt_further_entries();
        story.write([complete(new, &[1, 2])]);
        assert_eq!(story.trimmed(), 5);
        assert_eq!(story.settle(&gone), if is_gone { 3 } else { 2 });
        assert_eq!(story.object() == before, is_gone);
    }
}

#[test]
fn a_part_that_was_sent_again_in_doubt_goes_back_to_the_acknowledged_one() {
    let mut story = Story::new();
    let upload = story.upload([1]);
    let before = story.state.part_values(upload, &[1]).unwrap();
    story.machine.doubt_further_entries();
    story.write([part(upload, 1)]);
    assert_eq!(story.settle(&[story.newest_pack()]), 1);
    assert_eq!(story.state.part_values(upload, &[1]).unwrap(), before);
}

#[test]
fn a_doubtful_completion_stands_if_only_a_later_move_of_its_part_is_gone() {
    let mut story = Story::new();
    let upload = story.upload([1, 2]);
    story.machine.doubt_further_entries();
    story.write([complete(upload, &[1, 2])]);
    let completed = story.object();
    story.move_value(Name::Part { upload, number: 1 });
    assert_eq!((story.settle(&[story.newest_pack()]), story.object()), (2, completed));
}

#[test]
fn a_repeat_of_a_doubtful_append_is_acknowledged_only_with_bytes_that_are_not_gone() {
    for is_gone in [false, true] {
        let mut story = Story::new();
        story.machine.doubt_further_entries();
        let first = story.write([append(1, Some("key"))])[0].unwrap();
        let gone = Vec::from_iter(is_gone.then(|| story.newest_pack()));
        assert_eq!(story.write([append(1, Some("key"))]), [Err(Refusal::InDoubt)]);
        story.settle(&gone);
        let repeat = story.write([append(1, Some("key"))])[0].unwrap();
        assert_eq!(repeat == first, !is_gone);
        assert_eq!(story.state.meta.retained.idempotency_keys, 1);
    }
}

#[test]
fn a_repeat_of_a_doubtful_completion_succeeds_only_if_that_stands() {
    for is_gone in [false, true] {
        let mut story = Story::new();
        let upload = story.upload([1]);
        let gone = Vec::from_iter(is_gone.then(|| story.newest_pack()));
        story.machine.doubt_further_entries();
        let first = story.write([complete(upload, &[1])])[0];
        assert_eq!(story.write([complete(upload, &[1])]), [Err(Refusal::InDoubt)]);
        story.settle(&gone);
        let expected = if is_gone { Err(Refusal::NoSuchUpload) } else { first };
        assert_eq!(story.write([complete(upload, &[1])]), [expected]);
    }
}

#[test]
fn a_doubtful_part_whose_bytes_are_gone_leaves_its_upload() {
    for is_gone in [false, true] {
        let mut story = Story::new();
        let upload = story.upload([1]);
        story.machine.doubt_further_entries();
        story.write([part(upload, 2)]);
        let gone = Vec::from_iter(is_gone.then(|| story.newest_pack()));
        assert_eq!(story.settle(&gone), if is_gone { 1 } else { 2 });
    }
}

#[test]
fn a_balancers_copy_of_a_doubtful_put_or_part_is_not_acknowledged() {
    let mut story = Story::new();
    let (token, upload) = (issue(&mut story, 0, None), story.upload([1]));
    story.machine.doubt_further_entries();
    let writes = [once(put("k"), token, 1), once(part(upload, 2), token, 2)];
    let gone = writes.clone().map(|write| {
        story.write([write])[0].unwrap();
        story.newest_pack()
    });
    assert_eq!(story.write(writes.clone()), [Err(Refusal::InDoubt); 2]);
    assert_eq!((story.settle(&gone), story.object()), (1, None));
    assert_eq!(story.write(writes), [Err(Refusal::InDoubt); 2]);
}
