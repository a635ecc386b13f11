//! Tokens are rows of the index, and the catalog holds only the ranges of those that were revoked.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shardwright_api::{
    Author, Change, Command, Grant, MAX_TOKENS, Position, Refusal, RevokedTokens, Right, Secret,
    Terms, TokenRecord,
};
use shardwright_core::model::record::{Action, Record};
use shardwright_core::model::stored::{self, Format};
use shardwright_core::recovery::disaster::Access;

use crate::index::SCANNED_BYTES;
use crate::sets::change;
use crate::story::Story;

fn new_token(created_ms: u64, expires_ms: Option<u64>) -> Change {
    let terms = Terms { grant: Grant::everywhere(Right::Watch), class: None, expires_ms };
    let token = Box::new(TokenRecord { label: "l".into(), created_ms, issuer: "f".into(), terms });
    Change::IssueToken { token, signing_key: Secret(format!("key {created_ms}")) }
}

pub fn issue(story: &mut Story, created_ms: u64, expires_ms: Option<u64>) -> u64 {
    change(story, new_token(created_ms, expires_ms)).unwrap();
    story.state.meta.tokens.last_serial
}

fn listed(story: &Story) -> Vec<u64> {
    story.state.tokens_after(0).unwrap().into_iter().map(|(serial, _)| serial).collect()
}

#[test]
fn issuing_tokens_and_forgetting_expired_ones_leaves_the_catalog_alone() {
    let mut story = Story::new();
    let lasting = issue(&mut story, 0, None);
    let catalog = story.state.meta.catalog.clone();
    let serials = Vec::from_iter((1..100).map(|now| issue(&mut story, now, Some(now + 1))));
    assert_eq!(story.state.meta.catalog, catalog);
    assert_eq!(listed(&story), [lasting, serials[97], serials[98]]);
}

#[test]
fn whatever_is_issued_revoked_or_expires_the_ranges_are_exact_and_fewer_than_the_tokens() {
    for seed in 0..20 {
        let mut story = Story::new();
        let mut random = StdRng::seed_from_u64(seed);
        let mut expiries = BTreeMap::new();
        let mut revoked = BTreeSet::new();
        for now in 1..300 {
            let recent = expiries.len().saturating_sub(random.random_range(0..20)) as u64 + 1;
            if random.random() {
                let expires_ms =
                    random.random_ratio(9, 10).then(|| now + random.random_range(1..50));
                expiries.insert(issue(&mut story, now, expires_ms), expires_ms);
            } else if change(&mut story, Change::RevokeToken(recent)).is_ok() {
                assert!(expiries.contains_key(&recent) && revoked.insert(recent));
            }

            let ranges = &story.state.meta.catalog.keyring.revoked_tokens;
            let listed = listed(&story);
            for (serial, expires_ms) in &expiries {
                if revoked.contains(serial) {
                    assert!(ranges.contains(*serial) && !listed.contains(serial));
                } else if expires_ms.is_none_or(|end_ms| end_ms >= now) {
                    assert!(!ranges.contains(*serial) && listed.contains(serial));
                }
            }
            assert!(!ranges.contains(expiries.len() as u64 + 1));
            assert_eq!(story.state.meta.tokens.count, listed.len() as u64);
            assert!(ranges.ranges() <= listed.len() + 1, "{ranges:?} for {listed:?}");
            assert_eq!(postcard::from_bytes(&stored::unmarked(ranges)).as_ref(), Ok(ranges));
        }
    }
}

#[test]
fn deleting_a_bucket_revokes_its_tokens_and_no_others() {
    for pattern in 0..64 {
        let (mut story, stays) = (Story::new(), |serial: &u64| pattern >> (serial - 1) & 1 == 1);
        for serial in 1..=6 {
            let mut asked = new_token(0, None);
            let Change::IssueToken { token, .. } = &mut asked else { unreachable!() };
            token.terms.grant.buckets =
                Some([if stays(&serial) { "bb" } else { "b" }.into()].into());
            change(&mut story, asked).unwrap();
        }
        story.write([Command::DeleteBucket { bucket: "b".into() }])[0].unwrap();
        let (keyring, left) =
            (&story.state.meta.catalog.keyring, Vec::from_iter((1..=6).filter(stays)));
        assert_eq!(listed(&story), left);
        let working = (1..=7).filter(|&serial| !keyring.revoked_tokens.contains(serial));
        assert_eq!(Vec::from_iter(working), [&left[..], &[7]].concat());
        assert_eq!(keyring.token_key.is_none(), left.is_empty());
    }
}

#[test]
fn from_level_12_deleting_a_bucket_does_not_read_the_tokens_of_the_others() {
    let scanned_bytes = |level| {
        let (mut story, goes) = (Story::at(Format::V11), [7, 8, 900]);
        for serial in 1..=1000 {
            let mut asked = new_token(0, None);
            let Change::IssueToken { token, .. } = &mut asked else { unreachable!() };
            let bucket = if goes.contains(&serial) { "b" } else { "bb" };
            token.terms.grant.buckets = Some([bucket.into(), "c".into()].into());
            change(&mut story, asked).unwrap();
            if serial == 500 {
                story.apply(Record::Found(level));
            }
        }
        assert_eq!(story.state.meta.format, level);
        SCANNED_BYTES.set(0);
        story.write([Command::DeleteBucket { bucket: "b".into() }])[0].unwrap();
        let scanned_bytes = SCANNED_BYTES.get();
        let revoked = &story.state.meta.catalog.keyring.revoked_tokens;
        assert_eq!(Vec::from_iter((1..=1001).filter(|&serial| revoked.contains(serial))), goes);
        assert_eq!(story.rows_in(b"t"), 997);
        assert_eq!(story.rows_in(b"T"), if level == Format::V12 { 2 * 997 } else { 0 });
        scanned_bytes
    };
    assert!(20 * scanned_bytes(Format::V12) < scanned_bytes(Format::V11));
}

#[test]
fn the_signing_key_is_replaced_only_once_every_token_is_revoked() {
    let mut story = Story::new();
    let key = |story: &Story| story.state.meta.catalog.keyring.token_key.clone().unwrap().0;
    for serial in [issue(&mut story, 1, None), issue(&mut story, 2, None)] {
        assert_eq!(key(&story), "key 1");
        change(&mut story, Change::RevokeToken(serial)).unwrap();
        assert_eq!(change(&mut story, Change::RevokeToken(serial)), Err(Refusal::NoSuchCredential));
    }
    issue(&mut story, 3, None);
    assert_eq!(key(&story), "key 3");
}

#[test]
fn from_level_12_each_leader_has_its_own_signing_key_and_idle_ones_do_not_pile_up() {
    for level in [Format::V11, Format::V12] {
        let mut story = Story::at(level);
        let key =
            |story: &Story, serial| story.state.meta.catalog.keyring.token_key_for(serial).cloned();
        issue(&mut story, 1, None);
        story.apply(Record::Lead(0));
        let earlier = key(&story, 1).unwrap();
        assert_eq!(key(&story, 2).unwrap(), earlier, "an earlier release's log replays as it ran");
        let offered = |serial: u64| Secret::for_one_term(&serial.to_string());
        for serial in 2..300 {
            let expires_ms = (serial % 50 != 0).then_some(serial);
            let Change::IssueToken { token, .. } = new_token(serial, expires_ms) else {
                unreachable!()
            };
            change(&mut story, Change::IssueToken { token, signing_key: offered(serial) }).unwrap();
            story.apply(Record::Lead(serial));
            assert_eq!(key(&story, serial + 1).is_none(), level == Format::V12);
            assert!(story.state.meta.catalog.keyring.earlier_token_keys.len() <= 64);
        }
        assert_eq!(listed(&story), [1, 50, 100, 150, 200, 250, 299]);
        let held = story.state.meta.catalog.keyring.earlier_token_keys.len();
        let made = if level == Format::V12 { 299 } else { 0 };
        assert_eq!(held + story.rows_in(b"B"), made, "a dropped key is remembered as revoked");
        for serial in listed(&story) {
            let has_own = level == Format::V12 && serial > 1;
            assert_eq!(
                key(&story, serial),
                Some(if has_own { offered(serial) } else { earlier.clone() })
            );
        }
    }
}

#[test]
fn a_token_that_a_fast_clock_had_forgotten_can_still_be_revoked() {
    let mut story = Story::new();
    let forgotten = issue(&mut story, 1, Some(100));
    let other = issue(&mut story, 1000, None);
    assert_eq!(listed(&story), [other]);
    change(&mut story, Change::RevokeToken(forgotten)).unwrap();
    assert!(story.state.meta.catalog.keyring.revoked_tokens.contains(forgotten));
}

#[test]
fn a_recovery_revokes_the_tokens_of_the_lost_history() {
    let mut story = Story::new();
    let kept = issue(&mut story, 1, None);
    let withdrawn = issue(&mut story, 1, None);
    story.machine.doubt_further_entries();
    change(&mut story, Change::RevokeToken(withdrawn)).unwrap();
    let doubtful = issue(&mut story, 1, None);
    story.recover_with(Access::of_founder("operator"));
    let meta = story.state.meta.clone();
    let revoked = &meta.catalog.keyring.revoked_tokens;
    assert!([withdrawn, doubtful, kept + 1_000_000_000].iter().all(|&it| revoked.contains(it)));
    assert!(!revoked.contains(kept) && !revoked.contains(meta.tokens.last_serial + 1));

    // The old signing key is good for no new serial number.
    let new = issue(&mut story, 2, None);
    let key = |serial| &story.state.meta.catalog.keyring.token_key_for(serial).unwrap().0;
    assert_eq!([key(kept), key(new), key(new + 1)], ["key 1", "key 2", "key 2"]);
    assert_eq!(listed(&story), [kept, new]);
}

#[test]
fn the_number_of_tokens_is_bounded_but_expired_ones_make_room() {
    let mut story = Story::new();
    let mut batch = story.batch(0, [Command::Trim { before: Position(0) }]);
    batch.writes[0].action = Action::Change(Author::FoundingKey("f".into()), new_token(0, Some(5)));
    batch.writes = vec![batch.writes[0].clone(); MAX_TOKENS as usize];
    story.outcome(&batch).unwrap();
    assert_eq!(change(&mut story, new_token(0, None)), Err(Refusal::TooManyCredentials));
    assert_eq!(change(&mut story, new_token(6, None)), Ok(()));
}

#[test]
fn tokens_are_encoded_as_they_always_were() {
    let issued = b"\x05\x01l\x01\x01f\x00\x00\x00\x00\x01\x02\x05key 1";
    assert_eq!(stored::unmarked(&new_token(1, Some(2))), issued);
    assert_eq!(stored::unmarked(&Change::RevokeToken(7)), [6, 7]);
    let mut revoked = RevokedTokens::default();
    [9..10, 2..4].into_iter().for_each(|range| revoked.insert(range));
    assert_eq!(stored::unmarked(&revoked), [4, 2, 2, 5, 1]);
    for unsound in [&[1, 2][..], &[2, 2, 0]] {
        assert!(postcard::from_bytes::<RevokedTokens>(unsound).is_err());
    }
}
