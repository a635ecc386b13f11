//! What records do, especially when they are applied twice or late.

use shardwright_api::{Command, Condition, Etag, ExpectedFields, Name, Position, Refusal};
use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{BatchId, Incarnation, ServerId, SessionId, SetId};
use shardwright_core::model::record::{Action, Record, Rejoin};
use shardwright_core::model::session::{Outcome, Release};
use shardwright_core::model::set::Holding;

use crate::story::{Story, VALUE_BYTES, append, delete, key, put, put_if};

fn rejoin(server: u16, replaces: u32) -> Record {
    Record::Rejoin(Rejoin { server: ServerId(server), nonce: 1, replaces: Incarnation(replaces) })
}

#[test]
fn conditions_are_decided_in_order_and_refusals_take_no_position() {
    let matches = |tag| Condition::Matches(vec![Etag::of([tag; 16])]);
    let results = Story::new().write([
        put_if("k", 1, matches(1)),
        put_if("k", 1, Condition::Absent),
        put_if("k", 2, Condition::Absent),
        put_if("k", 3, matches(1)),
        put_if("k", 4, matches(1)),
        Command::DeleteBucket { bucket: "b".into() },
    ]);
    let failed = Err(Refusal::ConditionFailed);
    assert_eq!(
        results,
        [
            Err(Refusal::NoSuchKey),
            Ok(Position(2)),
            failed,
            Ok(Position(3)),
            failed,
            Err(Refusal::BucketNotEmpty)
        ]
    );
}

#[test]
fn a_value_that_was_written_again_has_changed_even_if_its_tag_has_not() {
    let since = |position| put_if("k", 1, Condition::Unchanged(Position(position)));
    let results =
        Story::new().write([since(1), put_if("k", 1, Condition::Always), since(2), since(2)]);
    let failed = Err(Refusal::ConditionFailed);
    assert_eq!(results, [Err(Refusal::NoSuchKey), Ok(Position(2)), Ok(Position(3)), failed]);
}

#[test]
fn a_value_must_differ_from_every_tag_or_fit_every_part_of_a_expected() {
    let differs = |tags: [u8; 2]| Condition::Differs(tags.map(|tag| Etag::of([tag; 16])).into());
    let like = |tag, size: u32, modified_s| {
        let (tags, size) = (Some(vec![Etag::of([tag; 16])]), Some(size.into()));
        put_if(
            "k",
            3,
            Condition::MatchesFields(Box::new(ExpectedFields { tags, size, modified_s })),
        )
    };
    let results = Story::new().write([
        like(1, VALUE_BYTES, None),
        put_if("k", 1, differs([1, 2])),
        put_if("k", 2, differs([2, 1])),
        put_if("k", 2, differs([2, 3])),
        like(1, VALUE_BYTES, None),
        like(2, VALUE_BYTES + 1, None),
        like(2, VALUE_BYTES, Some(u64::MAX)),
        like(2, VALUE_BYTES, None),
    ]);
    let failed = Err(Refusal::ConditionFailed);
    assert_eq!(
        results,
        [
            Err(Refusal::NoSuchKey),
            Ok(Position(2)),
            failed,
            Ok(Position(3)),
            failed,
            failed,
            failed,
            Ok(Position(4))
        ]
    );
}

#[test]
fn a_retried_batch_gets_its_first_answer_and_then_none() {
    let mut story = Story::new();
    let batch = story.batch(1, [put_if("k", 1, Condition::Absent)]);
    let first = story.outcome(&batch);
    story.write([delete("k")]);
    assert_eq!(story.outcome(&batch), first);

    story.apply(Record::Release(
        SetId::FIRST,
        story.session,
        Release { below: 99, except: Vec::new() },
    ));
    assert_eq!(story.outcome(&batch), None);
    assert_eq!((story.state.meta.position, story.live_packs()), (Position(3), Vec::new()));
}

#[test]
fn a_fenced_gateway_commits_nothing() {
    let mut story = Story::new();
    let batch = story.batch(1, [put("k")]);
    assert!(!story.set_view().is_decided(batch.id));
    story.apply(Record::CloseSession(SetId::FIRST, story.session));
    assert!(story.set_view().is_decided(batch.id));
    assert_eq!(story.outcome(&batch), None);
    assert_eq!(story.live_packs(), []);

    let later = BatchId { session: SessionId(story.state.meta.applied + 1), sequence: 0 };
    assert!(!story.set_view().is_decided(later), "a lagging holder must keep that one");
}

#[test]
fn a_late_record_closes_no_newer_session_and_replaces_no_newer_incarnation() {
    let mut story = Story::new();
    story.apply(Record::OpenSession { set: SetId::FIRST, server: ServerId(0), nonce: 8, seen: 0 });
    assert_eq!(story.set_view().set.session_of(ServerId(0)).unwrap().0, story.session);
    story.apply(rejoin(3, 1));
    story.apply(rejoin(3, 1));
    assert_eq!(story.state.meta.member(ServerId(3)).unwrap().incarnation, Incarnation(2));
}

#[test]
fn a_cover_is_counted_again_without_the_disks_lost_since() {
    let mut story = Story::new();
    let with_slack = story.batch(1, [put("a")]);
    let without = story.batch(0, [put("b")]);
    story.apply(rejoin(3, 1));
    assert!(matches!(story.outcome(&with_slack), Some(Outcome::Applied(_))));
    assert_eq!(story.outcome(&without), Some(Outcome::Uncovered));
}

fn retract(server: u16, seen: u64) -> Record {
    Record::Retract { server: ServerId(server), incarnation: Incarnation::FIRST, seen }
}

#[test]
fn a_retraction_voids_older_covers_once_and_their_batches_may_be_proposed_again() {
    let mut story = Story::new();
    let mut batch = story.batch(0, [put("a")]);
    let record = retract(3, story.state.meta.applied);
    assert_eq!(record.effect(&story.state.meta), None);
    story.apply(record.clone());
    assert_eq!(record.effect(&story.state.meta), Some(Effect::Retracted));
    assert_eq!(story.outcome(&batch), Some(Outcome::Uncovered));
    assert!(!story.set_view().is_decided(batch.id), "the holders must keep its shares");

    let set_view = story.set_view();
    let old = batch.packs[0].cover.clone();
    let mut answers = vec![Holding::Unknown; set_view.span.shape.servers()];
    assert_eq!(set_view.renew(&old, &answers), None);
    answers[3] = Holding::Known(None);
    assert_eq!(set_view.renew(&old, &answers), None);
    answers[3] = Holding::Known(Some(0));
    batch.packs[0].cover = set_view.renew(&old, &answers).unwrap();
    story.apply(record);
    assert!(matches!(story.outcome(&batch), Some(Outcome::Applied(_))));

    // A batch that has been applied keeps its outcome, whatever becomes of its covers.
    story.apply(retract(3, story.state.meta.applied));
    assert!(matches!(story.outcome(&batch), Some(Outcome::Applied(_))));
}

#[test]
fn a_batch_whose_values_overlap_does_nothing() {
    let mut story = Story::new();
    let mut batch = story.batch(1, [put("a"), put("b")]);
    batch.writes[1].slices[0].offset -= 1;
    assert_eq!(story.outcome(&batch), Some(Outcome::Uncovered));
}

#[test]
fn a_pack_dies_with_its_last_value() {
    let mut story = Story::new();
    story.write([put("a"), put("b"), put_if("c", 0, Condition::Present)]);
    assert_eq!(story.state.meta.live_bytes(), 2 * u64::from(VALUE_BYTES));
    let first = story.live_packs()[0];
    story.write([put("a")]);
    assert!(story.live_packs().contains(&first));
    story.write([delete("b")]);
    assert!(!story.live_packs().contains(&first));
    assert_eq!(story.state.meta.live_bytes(), u64::from(VALUE_BYTES));
}

#[test]
fn a_move_frees_the_old_pack_and_never_undoes_an_overwrite() {
    let mut story = Story::new();
    story.write([put("kept"), put("overwritten"), put("deleted"), append(1, None)]);
    let found = story.extents();
    let sparse = found[0].1.pack;
    let mut moves = story.batch(1, found.iter().map(|_| put("")));
    for (write, (name, from)) in moves.writes.iter_mut().zip(found) {
        write.action = Action::Move { name, pack: from.pack, offset: from.offset };
    }
    story.write([put("overwritten"), delete("deleted")]);
    story.outcome(&moves);

    let place = |name| {
        let value = story.state.value(&name).unwrap().ok()?;
        Some((value.info.position, value.extents[0].pack.batch == moves.id))
    };
    let names = ["kept", "overwritten", "deleted"].map(|name| Name::Key(key(name)));
    assert_eq!(names.map(place), [Some((Position(2), true)), Some((Position(6), false)), None]);
    assert_eq!(place(Name::Position(Position(5))), Some((Position(5), true)));
    assert!(!story.live_packs().contains(&sparse));
    assert_eq!(
        (story.state.meta.position, story.state.meta.live_bytes()),
        (Position(7), 3 * u64::from(VALUE_BYTES))
    );
}

#[test]
fn an_idempotency_key_appends_one_value_once() {
    let mut story = Story::new();
    assert_eq!(
        story.write([append(1, Some("x")), append(1, Some("x"))]),
        [Ok(Position(2)), Ok(Position(2))]
    );
    assert_eq!(story.write([append(2, Some("x"))]), [Err(Refusal::IdempotencyMismatch)]);
    assert_eq!(story.state.meta.live_bytes(), u64::from(VALUE_BYTES));
}

#[test]
fn a_sealed_key_is_a_repeat_of_one_that_an_earlier_release_stored() {
    let mut story = Story::new();
    let sealed = |tag, key| append(tag, Some(&shardwright_api::seal(key, [tag + 100; 32])));
    assert_eq!(
        story.write([append(1, Some("x")), sealed(1, "x"), sealed(2, "x")]),
        [Ok(Position(2)), Ok(Position(2)), Err(Refusal::IdempotencyMismatch)]
    );
}

#[test]
fn sessions_and_their_outcomes_do_not_pile_up() {
    let mut story = Story::new();
    let meta_bytes = |story: &Story| story.state.meta.encode().len();
    let before = meta_bytes(&story);
    for nonce in 100..300 {
        story.apply(Record::OpenSession {
            set: SetId::FIRST,
            server: ServerId(1),
            nonce,
            seen: story.state.meta.applied,
        });
        let mut batch = story.batch(1, [put("k")]);
        batch.release.below = batch.id.sequence;
        assert!(matches!(story.outcome(&batch), Some(Outcome::Applied(_))));
    }
    assert_eq!(story.set_view().set.sessions.len(), 2);
    assert!(meta_bytes(&story) < before + 40);
}
