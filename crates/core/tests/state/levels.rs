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

#[test]
fn the_raise_turns_an_old_public_read_into_a_policy_even_while_it_is_suspended() {
    use shardwright_api::{Acl, Author, BucketSetting, Change, Confirmation, Policy};
    use shardwright_core::model::record::{Action, Write};

    let change = |story: &mut Story, change| {
        let action = Action::Change(Author::FoundingKey("founder".into()), change);
        let writes = vec![Write { action, slices: Vec::new() }];
        let batch = Batch { writes, packs: Vec::new(), ..story.batch(0, []) };
        assert!(story.positions(&batch)[0].is_ok());
    };
    for is_suspended in [false, true] {
        let mut story = Story::at(Format::BASE);
        let policy = Policy { prefixes: vec!["live/".into()], ..Policy::default() };
        let config = shardwright_api::BucketConfig {
            acl: Acl::Open,
            policy: Some(policy),
            ..Default::default()
        };
        let restore =
            shardwright_api::BackupChange::Configure { bucket: "b".into(), config, is_suspended };
        change(&mut story, Change::Backup { change: restore.into(), founder: "founder".into() });
        let record = raise(&mut story, Format::CURRENT);
        story.apply(record);
        let config = |story: &Story| story.state.meta.catalog.configs.get("b").cloned();
        assert_eq!(config(&story).is_some_and(|it| it.is_open("k")), !is_suspended);

        change(&mut story, Change::Confirm(Confirmation { all: true, ..Default::default() }));
        let shown = config(&story).unwrap();
        let policy = shown.policy.as_ref().unwrap();
        assert_eq!(
            (shown.acl, &policy.prefixes[..]),
            (Acl::Listable, &["live/", ""].map(String::from)[..])
        );
        assert_eq!(
            policy.document,
            r#"{"Statement":[{"Action":"s3:GetObject","Effect":"Allow","Principal":"*","Resource":["arn:aws:s3:::b/live/*","arn:aws:s3:::b/*"]}],"Version":"2012-10-17"}"#
        );
        for setting in [BucketSetting::Policy(None), Acl::Open.setting()] {
            change(&mut story, Change::Configure { bucket: "b".into(), setting });
        }
        assert!(!config(&story).unwrap().is_open("k"));
    }
}
