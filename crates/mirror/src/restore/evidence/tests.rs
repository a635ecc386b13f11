use super::*;

fn key() -> Key {
    Key { bucket: "bucket".into(), key: "switch".into() }
}

/// The key was `on` when the copy was complete at 10, and has had these lines since. Lines from 20 on
/// are in doubt, and writes from 30 on are lost.
fn recovered_with(lines: &[(Position, &str)]) -> Evidence {
    let writes = lines.iter().map(|&(at, etag)| (at, Some(etag.into()))).collect();
    let changes = Changes { writes, first: Some(Some("on".into())), ..Changes::default() };
    Evidence {
        complete: 10,
        new_generation: 1,
        is_recovered: true,
        doubtful_from: Some(20),
        lost_from: Some(30),
        has_every_line: true,
        changed: [(key(), changes)].into(),
        ..Evidence::default()
    }
}

/// The cluster holds `off` from one position, and the copy `on` from another.
fn verdict(mut evidence: Evidence, held_at: Position, noted_at: Position) -> Verdict {
    evidence.trail.last_writes.insert(key(), Some((noted_at, "on".into())));
    let object = |position, etag: &str| {
        let info =
            Info { position, etag: etag.into(), size: 0, content_type: None, modified_s: None };
        (info, Metadata::default())
    };
    evidence.judge(&key(), Some(&object(Some(held_at), "off")), Some(&object(None, "on")))
}

#[test]
fn a_repeated_value_is_restored_if_the_recovery_has_undone_its_line_or_has_another_there() {
    assert_eq!(verdict(recovered_with(&[(15, "off"), (25, "on")]), 15, 25), Verdict::Restore);
    assert_eq!(verdict(recovered_with(&[(15, "off")]), 15, 25), Verdict::Restore);
    // The cluster's value was never committed.
    assert_eq!(verdict(recovered_with(&[(25, "off")]), 25, 25), Verdict::Restore);
    assert_eq!(verdict(recovered_with(&[(26, "off")]), 26, 25), Verdict::Restore);
}

#[test]
fn a_repeated_value_is_not_restored_if_the_cluster_has_its_write_and_a_later_one() {
    let with_last_lines = || recovered_with(&[(22, "on"), (23, "off")]);
    assert_eq!(verdict(with_last_lines(), 23, 5), Verdict::Keep);
    assert_eq!(verdict(with_last_lines(), 23, 22), Verdict::Keep);
    // The noted write has no line, since it is within the copy's position, or has been trimmed.
    assert_eq!(verdict(Evidence { complete: 21, ..with_last_lines() }, 23, 21), Verdict::Keep);
    let trimmed = Evidence { has_every_line: false, ..with_last_lines() };
    assert_eq!(verdict(trimmed, 23, 21), Verdict::Unsure);
}

#[test]
fn without_a_state_no_date_shows_that_a_put_after_a_recovery_is_newer() {
    let object = |position, etag: &str, time_s| {
        let (etag, modified_s) = (etag.into(), Some(time_s));
        (Info { position, etag, size: 0, content_type: None, modified_s }, Metadata::default())
    };
    let verdict = |is_disaster_guessed, put_s| {
        let evidence = Evidence { is_disaster_guessed, new_generation: 1, ..Evidence::default() };
        let held = object(Some(Position::MAX), "held", put_s);
        evidence.judge(&key(), Some(&held), Some(&object(None, "copied", 0)))
    };
    assert_eq!(verdict(true, 0), Verdict::Unsure);
    assert_eq!(verdict(true, 86_400), Verdict::Unsure);
    assert_eq!(verdict(false, 0), Verdict::Keep);
}

#[test]
fn another_cluster_is_not_taken_for_a_new_one_if_its_value_is_dated_before_the_copy() {
    let object = |position, etag: &str, time_s| {
        let (etag, modified_s) = (etag.into(), Some(time_s));
        (Info { position, etag, size: 0, content_type: None, modified_s }, Metadata::default())
    };
    let verdict = |etag, put_s| {
        let evidence = Evidence { is_another: true, ..Evidence::default() };
        let held = object(Some(1), etag, put_s);
        evidence.judge(&key(), Some(&held), Some(&object(None, "copied", 100)))
    };
    assert_eq!(verdict("held", 98), Verdict::Unsure);
    assert_eq!(verdict("held", 99), Verdict::Keep);
    assert_eq!(verdict("copied", 0), Verdict::Keep);
}
