//! Pins the stored formats. If one of these tests fails, raise the format's version.

use bytes::Bytes;
use shardwright_api::{
    BucketConfig, BucketSetting, Command, CorsRule, LifecycleRule, Lifetime, NotificationRule, Op,
    Policy, Position, PrefixPattern, Stamp, Time, Writer,
};
use shardwright_core::model::ids::{
    BatchId, Incarnation, Owner, PackId, Serial, ServerId, SessionId, SetId,
};
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::record::{Batch, Expiry, Record, Rejoin, ScannedRange, Unschedule};
use shardwright_core::model::retained::Caps;
use shardwright_core::model::schedule::ExpiryRule;
use shardwright_core::model::seal::{BLOCK_BYTES, Label, Sealed, checksum};
use shardwright_core::model::session::Release;
use shardwright_core::model::stamps::{self, Stamps};
use shardwright_core::model::stored;
use shardwright_core::model::stored::Format;
use shardwright_core::model::watermarks::Watermarks;
use shardwright_core::recovery::snapshot::is_valid_row;

use crate::repeats::once;
use crate::story::{Story, append, delete, key, put};
use crate::uploads::{begin, complete, part};

const PACK: PackId = PackId { batch: BatchId { session: SessionId(1), sequence: 2 }, number: 3 };
const OWNER: Owner = Owner { cluster: 9, server: ServerId(4) };
const LABEL: Label = Label { pack: PACK, owner: OWNER, layer: 5 };

#[test]
fn records_and_rows_are_encoded_as_they_always_were() {
    let mut story = Story::at(Format::V11);
    let uploads = Some(Lifetime::Days(1));
    story.rule(LifecycleRule { is_enabled: true, uploads, ..LifecycleRule::default() });
    let rule = ExpiryRule::all(&story.state.meta.catalog).next().unwrap();
    let writes =
        [put("k"), delete("j"), append(1, Some("x")), Command::Trim { before: Position(2) }];
    let records = [
        Record::Batch(story.batch(1, writes)),
        Record::OpenSession { set: SetId::FIRST, server: ServerId(1), nonce: 2, seen: 3 },
        Record::CloseSession(SetId::FIRST, SessionId(4)),
        Record::Release(SetId::FIRST, SessionId(1), Release { below: 3, except: vec![2] }),
        Record::Rejoin(Rejoin { server: ServerId(1), nonce: 2, replaces: Incarnation(1) }),
        Record::Watermarks(
            ServerId(2),
            Incarnation(1),
            Watermarks::summarize(Serial(9), &[(Serial(4), Some(1))]),
        ),
        Record::Trim(Caps { history_bytes: 500, idempotency_keys: 6 }),
        Record::AddSet(SetId(2)),
        Record::RemoveSet(SetId(1)),
        Record::SetAddress(ServerId(10), Incarnation(1), "a:1".into(), 0),
        Record::Expire(Expiry {
            ordered: None,
            nonce: 1,
            time_ms: 2,
            rule: rule.clone(),
            keys: vec![("k".into(), 3)],
            scanned: vec![ScannedRange { start: vec![], stop: Some(vec![4]), due_ms: 5 }],
        }),
        Record::Unschedule(Unschedule { nonce: 1, rule, from: vec![2] }),
        Record::Batch(
            story.batch(1, [begin("k"), begin("j"), part(1, 1), part(1, 2), complete(1, &[2])]),
        ),
        Record::Retract { server: ServerId(2), incarnation: Incarnation(1), seen: 3 },
    ];
    let log: Vec<u8> = records.iter().flat_map(Record::encode).collect();
    records.into_iter().for_each(|record| story.apply(record));
    let rows = story.state.all_rows().unwrap();
    let index: Vec<u8> = rows.into_iter().flat_map(|(key, value)| [key, value].concat()).collect();
    assert_eq!(
        [(log.len(), checksum(&log)), (index.len(), checksum(&index))],
        [(353, 1200468046), (869, 1383174845)]
    );
}

#[test]
fn dated_batches_and_what_they_store_are_encoded_as_they_always_were() {
    let mut story = Story::at(Format::V11);
    let writes = [once(put("k"), 1, 2), once(delete("k"), 1, 3)];
    let ordered = Some(Time { earliest_ms: 4, latest_ms: 5 });
    let record = Record::Batch(Batch { ordered, ..story.batch(1, writes) });
    let log = record.encode();
    story.apply(record);
    let rows = story.state.all_rows().unwrap();
    assert!(rows.iter().all(|(key, row)| is_valid_row(key, Some(row))));
    let index: Vec<u8> = rows.into_iter().flat_map(|(key, value)| [key, value].concat()).collect();
    assert_eq!(
        [(log.len(), checksum(&log)), (index.len(), checksum(&index))],
        [(144, 236240630), (413, 3314142270)]
    );
    let meta = &*story.state.meta;
    assert_eq!(ClusterMeta::decode(&meta.encode()).unwrap(), *meta);
}

#[test]
fn labels_only_rise_and_are_encoded_as_they_always_were() {
    let mut story = Story::new();
    let label = |incarnation, number| Record::Label(ServerId(2), Incarnation(incarnation), number);
    assert_eq!(label(1, 9).encode(), [0x8b, 0, 18, 2, 1, 9]);
    [label(1, 9), label(1, 8), label(2, 10)].into_iter().for_each(|record| story.apply(record));
    let meta = &*story.state.meta;
    assert_eq!(meta.voters_set_view().labels.of(ServerId(2)), 9);
    let row = meta.encode();
    assert_eq!(stored::unmarked(&meta.labels), [1, 0, 1, 2, 9]);
    assert_eq!(ClusterMeta::decode(&row).unwrap(), *meta);
}

#[test]
fn a_claim_is_encoded_as_it_always_was() {
    let claim = Record::Claim(ServerId(3), Incarnation(1), "a".into(), 2);
    assert_eq!(claim.encode(), [0x8b, 0, 19, 3, 1, 1, b'a', 2]);
}

#[test]
fn configuration_is_encoded_as_it_always_was() {
    let origins = vec!["*".into()];
    let max_age_s = Some(5);
    let rule = |objects| LifecycleRule { id: "i".into(), objects, ..LifecycleRule::default() };
    let lifetimes = [Lifetime::Days(1), Lifetime::Seconds(2), Lifetime::Until(3)];
    let settings = [
        BucketSetting::Cors(vec![CorsRule { origins, max_age_s, ..CorsRule::default() }]),
        BucketSetting::Lifecycle(lifetimes.map(Some).map(rule).into()),
        BucketSetting::Policy(Some(Policy {
            document: "d".into(),
            prefixes: vec!["p".into()],
            listings: vec![
                PrefixPattern::Equals("e".into()),
                PrefixPattern::StartsWith("s".into()),
            ],
            shows_location: true,
        })),
        BucketSetting::Public(true),
        BucketSetting::Wait(4),
    ];
    let mut config = BucketConfig::default();
    settings.iter().for_each(|setting| config.set(setting.clone()));
    let bytes = postcard::to_extend(&(settings, config), Vec::new()).unwrap();
    assert_eq!((bytes.len(), checksum(&bytes)), (139, 1755369768));
}

#[test]
fn notification_rules_and_their_notices_are_encoded_as_they_always_were() {
    let mut story = Story::new();
    let (events, prefix) = (vec!["s3:ObjectCreated:*".into()], Some("p".into()));
    let rule = NotificationRule { id: "i".into(), queue: "q".into(), events, prefix, suffix: None };
    story.configure("b", BucketSetting::Notifications(vec![rule])).unwrap();
    let catalog = &story.state.meta.catalog;
    let config = BucketConfig::clone(catalog.configs.get("b").unwrap());
    let bytes = postcard::to_extend(&config, Vec::new()).unwrap();
    assert!(
        bytes.starts_with(b"\0\0\0\0\0\x02\0\x01\x01i\x01q\x01\x12s3:ObjectCreated:*\x01\x01p\0"),
        "{bytes:?}"
    );
    assert_eq!(postcard::from_bytes(&bytes), Ok(config));

    let lines = ["k", "p", "k"].map(|it| Op::Put { key: key(it), size: 0, etag: <_>::default() });
    let mut row = Stamps::of(Writer::Unknown, 0);
    row.judge(&lines, catalog);
    let row = row.finish(lines.len());
    assert!(row.ends_with(b"\0\x03\x7f\x01\0\x01q\x01i\0\x02\x01\0"), "{row:?}");

    let notice = stamps::read(&row, 3).unwrap().1[1].1.as_ref().map(|it| it.to_owned());
    let stamp = Stamp { notice, ..Writer::Expiry.at(0) };
    let bytes = postcard::to_extend(&stamp, Vec::new()).unwrap();
    assert!(bytes.ends_with(b"\x04\x03\0\x01q\x01i\0"), "{bytes:?}");
    assert_eq!(postcard::from_bytes(&bytes), Ok(stamp));
}

#[test]
fn a_record_of_a_later_version_is_not_guessed_at() {
    let mut bytes = Record::CloseSession(SetId::FIRST, SessionId(4)).encode();
    bytes[0] += 1;
    assert_eq!(Record::decode(&bytes), None);
}

#[test]
fn a_seal_opens_only_in_its_own_place() {
    let sealed = Sealed::new(LABEL, Bytes::from(vec![7; BLOCK_BYTES + 1]));
    assert_eq!(sealed.sums[..], [178, 41, 152, 26, 166, 102, 169, 11]);
    assert!(sealed.open(LABEL, 0).is_ok());
    assert!(sealed.open(LABEL, BLOCK_BYTES).is_err());
    assert!(sealed.open(Label { layer: 4, ..LABEL }, 0).is_err());
    for owner in [Owner { server: ServerId(3), ..OWNER }, Owner { cluster: 8, ..OWNER }] {
        assert!(sealed.open(Label { owner, ..LABEL }, 0).is_err());
    }
    assert!(sealed.open(Label { pack: PackId { number: 2, ..PACK }, ..LABEL }, 0).is_err());
    assert!(Sealed { bytes: sealed.bytes.slice(..BLOCK_BYTES), ..sealed }.open(LABEL, 0).is_err());
}
