//! Lanes against one thread, with every feature in play at once, and with quotas that are nearly met.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use shardwright_api::{
    Author, BucketSetting, Change, Command, LifecycleRule, Lifetime, NoncurrentRule, Retention,
    RetentionMode, Time, VersionChange, VersionId, Versioning,
};
use shardwright_core::model::ids::{Incarnation, ServerId, SetId};
use shardwright_core::model::record::{Action, Batch, Expiry, Record};
use shardwright_core::model::schedule::{ExpiryRule, ExpiryTarget};
use shardwright_core::model::stored::Format;

use crate::lanes::{self, compare_lanes};
use crate::story::{Story, VALUE_BYTES, delete, key, put};
use crate::uploads::{begin, complete, part};

fn setting(story: &Story, rng: &mut StdRng) -> BucketSetting {
    let usage = story.state.usage_of("b").unwrap().unwrap();
    let room = rng.random_range(0..12);
    match rng.random_range(0..12) {
        0 | 1 => BucketSetting::Versioning(Versioning::Enabled),
        2 => BucketSetting::Versioning(Versioning::Suspended),
        3 if room < 2 => BucketSetting::Versioning(Versioning::Locked(None)),
        3 | 4 => BucketSetting::QuotaOfBytes(None),
        5 => BucketSetting::QuotaOfBytes(Some(
            usage.bytes + usage.version_bytes + usage.upload_bytes + room * u64::from(VALUE_BYTES),
        )),
        _ => BucketSetting::QuotaOfObjects(Some(
            usage.objects + usage.versions + usage.uploads + room,
        )),
    }
}

fn command(story: &Story, rng: &mut StdRng, now_ms: u64) -> Command {
    let Some((name, id)) = story.list_versions("", 1000).choose(rng).cloned() else {
        return put("0");
    };
    let change = match rng.random_range(0..10) {
        0 => VersionChange::Hold(rng.random()),
        1 => VersionChange::Tag([("at".into(), now_ms.to_string())].into()),
        2 => {
            let retention = Retention { mode: RetentionMode::Governance, until_ms: now_ms + 400 };
            VersionChange::Retain { retention: Some(retention), may_bypass: rng.random() }
        }
        3 => return crate::versions::delete_version(&name, id.unwrap(), rng.random()),
        4..8 => return delete(&name),
        _ => return put(&name),
    };
    Command::Version { key: key(&name), id, change }
}

fn expiry_of_versions(story: &Story, rng: &mut StdRng, now_ms: u64) -> Record {
    let target = match rng.random() {
        true => ExpiryTarget::Noncurrent(String::new(), 0),
        false => ExpiryTarget::Marker(String::new()),
    };
    let versions = story.list_versions("", 1000);
    let keys = versions.choose_multiple(rng, 6).filter_map(|(name, id)| match id {
        Some(VersionId::Value(position) | VersionId::Marker(position)) => {
            Some((name.clone(), position.0))
        }
        _ => None,
    });
    let lifetime = Lifetime::Until(0);
    let rule = ExpiryRule { bucket: "b".into(), prefix: String::new(), target, lifetime };
    let (keys, scanned) = (keys.collect(), Vec::new());
    Record::Expire(Expiry {
        nonce: now_ms,
        time_ms: now_ms,
        ordered: Some(Time::exactly(now_ms + 7)),
        rule,
        keys,
        scanned,
    })
}

/// What servers propose for themselves.
fn upkeep(story: &Story, rng: &mut StdRng) -> Record {
    let (server, incarnation) = (ServerId(rng.random_range(1..5)), Incarnation::FIRST);
    let (nonce, seen) = (rng.random(), story.state.meta.applied);
    match rng.random_range(0..9) {
        0 => Record::OpenSession { set: story.set, server, nonce, seen },
        1 => Record::Release(story.set, story.session, Default::default()),
        2 => Record::Watermarks(server, incarnation, Default::default()),
        3 => Record::Retract { server, incarnation, seen },
        4 => Record::Label(server, incarnation, seen),
        5 => Record::Locate(server, incarnation, format!("host:{seen}"), 1),
        6 => Record::AddSet(SetId(1)),
        7 => Record::Found(Format::CURRENT),
        _ => Record::Lead(nonce),
    }
}

fn configuring(story: &mut Story, setting: BucketSetting) -> Batch {
    let mut batch = story.batch(1, [delete("")]);
    let change = Change::Configure { bucket: "b".into(), setting };
    batch.writes[0].action = Action::Change(Author::FoundingKey("operator".into()), change);
    batch
}

fn record(story: &mut Story, rng: &mut StdRng, now_ms: u64) -> Record {
    let upload = story.state.meta.last_upload;
    let batch = match rng.random_range(0..100) {
        0..8 => {
            let setting = setting(story, rng);
            configuring(story, setting)
        }
        8 => {
            let rule = LifecycleRule {
                is_enabled: true,
                objects: Some(Lifetime::Until(0)),
                noncurrent: Some(NoncurrentRule { lifetime: Lifetime::Until(0), newer: 0 }),
                markers: Some(Lifetime::Until(0)),
                ..<_>::default()
            };
            configuring(story, BucketSetting::Lifecycle(vec![rule]))
        }
        9 => story.batch(1, [begin("k"), part(upload + 1, 1)]),
        10 => story.batch(1, [complete(upload, &[1])]),
        11..14 => return upkeep(story, rng),
        14..18 => return expiry_of_versions(story, rng, now_ms),
        18..60 => {
            let commands = [(); 3].map(|()| command(story, rng, now_ms));
            story.batch(1, commands)
        }
        _ => return lanes::record(story, rng, now_ms),
    };
    let latest_ms = now_ms + if rng.random_ratio(1, 200) { 3_600_000 } else { 0 };
    Record::Batch(Batch { ordered: Some(Time { earliest_ms: now_ms, latest_ms }), ..batch })
}

#[test]
fn every_row_is_the_same_with_all_features_together() {
    // Many of these runs fall back to one thread, so it takes more seeds to try the lanes as often.
    compare_lanes(120, record);
}
