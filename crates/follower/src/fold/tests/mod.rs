//! Seeded histories of an encoder, against a follower that lags, misses versions, restarts and meets trims.

mod backlogs;
mod encoder;
mod front;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use shardwright_client::Position;
use shardwright_playlist::media::Media;

use self::encoder::{INIT, Line, Names, PLAYLIST, Style, etag, label};
use super::files::{Meant, Need, Wanted};
use super::versions::{Change, Fold};
use super::writes::{History, Write, Writes};

const SEEDS: u64 = 1500;

fn wanted(media: &Media, sequence: u64) -> Wanted<'_> {
    Wanted::of(media, sequence, None).unwrap()
}

/// What the cluster can tell a follower at one moment.
struct View<'a> {
    log: &'a [Line],
    oldest: Position,
}

impl View<'_> {
    /// The lines after a position, and for each key that has none, what a HEAD finds.
    fn writes(&self, after: Position) -> Writes {
        let mut writes = Writes::default();
        for (index, line) in self.log.iter().enumerate().rev() {
            let history = writes.by_name.entry(line.name.clone()).or_insert(History::new(after));
            if index as Position >= after || history.writes.is_empty() {
                history.add(line.write.clone());
            }
        }
        for name in (0..100).map(|it| format!("{it}.ts")).chain([INIT.into(), PLAYLIST.into()]) {
            writes.by_name.entry(name).or_insert(History::new(after));
        }
        writes
    }

    fn meant(&self, fold: &mut Fold, began_at: Position, media: &Media, sequence: u64) -> Meant {
        let wanted = wanted(media, sequence);
        let mut writes = self.writes(began_at);
        for _ in 0..3 {
            match fold.meant(&writes, wanted) {
                Ok(meant) => return meant,
                Err(Need(from)) => {
                    writes = self.writes((from.max(self.oldest) - 1).min(began_at));
                    writes.oldest = Some(self.oldest).filter(|&it| it > from);
                }
            }
        }
        panic!("it keeps asking for the log");
    }

    fn holds(&self, name: &str, etag: &str, before: Position) -> bool {
        let last = self.log.iter().rfind(|it| it.name == name).map(|it| &it.write);
        matches!(last, Some(Write::Put(put)) if put.etag == etag && put.position < before)
    }
}

#[derive(Clone, Copy, Debug)]
struct Habits {
    /// The chances that it reads at a line, and that it is restarted there.
    reads: f64,
    restarts: f64,
}

/// Returns how many segments it has found.
fn follow(seed: u64, is_faulty: bool, habits: Habits) -> usize {
    let random = &mut SmallRng::seed_from_u64(seed);
    let window = random.random_range(2..6);
    let names = [Names::Again, Names::Fresh, Names::Ring(window + 3)][random.random_range(0..3)];
    let is_watched = habits.reads == 1.0 && habits.restarts == 0.0;
    // Unwatched, a name's last put need not show that it is from before.
    let is_faulty = is_faulty && (is_watched || !matches!(names, Names::Ring(_)));
    let loses = is_watched || names == Names::Fresh;
    let style = Style {
        names,
        is_dated: random.random(),
        has_init: random.random(),
        window,
        is_faulty,
        loses,
        least_segments: 1,
    };
    let log = encoder::write(&style, random);
    let (mut began_at, mut oldest, mut found) = (0, 1, 0);
    let mut fold = Fold::new(PLAYLIST, 0);
    fold.note_absence(0);
    let mut last: Option<(Position, u64, Media)> = None;
    for end in 1..=log.len() {
        if random.random_bool(habits.restarts) {
            began_at = end as Position;
            (fold, last) = (Fold::new(PLAYLIST, began_at), None);
            if random.random_bool(0.2) {
                oldest = random.random_range(oldest..=began_at);
            }
        }
        let view = View { log: &log[..end], oldest };
        let story = |what: String| {
            let lines = view
                .log
                .iter()
                .map(|it| format!("{} {} {:?}\n", it.write.position(), it.name, it.version));
            format!(
                "{what}: seed {seed}, {style:?}, began at {began_at}, oldest {oldest}\n{}",
                String::from_iter(lines)
            )
        };
        let newest = view.log.iter().rfind(|it| it.name == PLAYLIST);
        if let Some(Line { write, version: Some((run, text)), .. }) = newest
            && last.as_ref().is_none_or(|it| it.0 < write.position())
            && random.random_bool(habits.reads)
        {
            let (position, media) =
                (write.position(), Media::parse(text, &|it| Ok(it.into())).unwrap());
            let change = fold.apply(&view.writes(began_at), position, text.as_bytes(), &media);
            let has_missed = last.as_ref().map_or(began_at > 0, |it| {
                log[it.0 as usize..position as usize - 1].iter().any(|it| it.version.is_some())
            });
            assert!(fold.take_missed() || !has_missed, "{}", story("a miss goes unsaid".into()));
            let is_same_run = last.as_ref().is_some_and(|it| it.1 == *run);
            let is_right = match change {
                Change::Continues => is_same_run || !style.is_dated && (has_missed || began_at > 0),
                Change::IsStale => false,
                Change::Restarts | Change::FollowsDelete => !is_same_run && !has_missed,
                Change::FollowsMissed => {
                    let overlaps = last.as_ref().is_some_and(|it| it.2.end() > media.first);
                    !(is_same_run && overlaps) && (has_missed || last.is_none())
                }
            };
            assert!(is_right, "{}", story(format!("{change:?}")));
            if change == Change::Continues && !is_same_run {
                // With no dates and no earlier puts, only the caller's own fingerprints show that.
                return found;
            }
            last = Some((position, *run, media));
        }

        // Like a busy follower, it may look at a version's files long after it has read that.
        let Some((position, run, media)) = last.as_ref().filter(|_| random.random_bool(0.7)) else {
            continue;
        };
        for (sequence, segment) in (media.first..).zip(&media.segments) {
            let (name, etag) =
                (&segment.whole.as_ref().unwrap().file.name, etag(&label(*run, sequence)));
            match view.meant(&mut fold, began_at, media, sequence) {
                Meant::Stored(put) if put.etag == etag => found += 1,
                Meant::Stored(put) => {
                    assert!(
                        !fold.has_proof_of(&put),
                        "{}",
                        story(format!("{name} is not {put:?}"))
                    );
                }
                meant => {
                    let is_plain = !is_faulty || is_watched;
                    let is_there = view.holds(name, &etag, *position);
                    assert!(!(is_plain && is_there), "{}", story(format!("{name} is {meant:?}")));
                }
            }
        }
        if let Some(map) = &media.segments[0].map {
            let meant = fold
                .lasting(&view.writes(began_at), wanted(media, media.first), &map.file)
                .stored();
            let is_there = view.holds(INIT, &etag(&run.to_string()), *position);
            assert!(
                meant.is_some() == is_there,
                "{}",
                story(format!("its init segment is {meant:?}"))
            );
        }
    }
    found
}

fn follow_all(is_faulty: bool, habits: Habits) {
    let found: usize = (0..SEEDS).map(|seed| follow(seed, is_faulty, habits)).sum();
    assert!(found > 50 * SEEDS as usize, "it has found only {found} segments");
}

#[test]
fn a_follower_that_reads_each_version_finds_every_stored_segment_and_no_other() {
    follow_all(true, Habits { reads: 1.0, restarts: 0.0 });
}

#[test]
fn a_follower_that_lags_and_restarts_finds_every_segment_of_a_sound_encoder() {
    follow_all(false, Habits { reads: 0.3, restarts: 0.05 });
}

#[test]
fn a_follower_that_lags_and_restarts_takes_no_file_of_another_run() {
    follow_all(true, Habits { reads: 0.3, restarts: 0.05 });
}

#[test]
fn a_segment_is_found_although_the_next_was_asked_for_first() {
    let style = Style {
        names: Names::Fresh,
        is_dated: true,
        has_init: false,
        window: 3,
        is_faulty: false,
        loses: false,
        least_segments: 1,
    };
    let log = encoder::write(&style, &mut SmallRng::seed_from_u64(0));
    let is_full =
        |it: &Line| it.version.as_ref().is_some_and(|it| it.1.matches("INF").count() == 3);
    let end = log.iter().position(is_full).unwrap() + 1;
    let (view, position) = (View { log: &log[..end], oldest: 1 }, end as Position);
    let text = &log[end - 1].version.as_ref().unwrap().1;
    let media = Media::parse(text, &|it| Ok(it.into())).unwrap();
    let mut fold = Fold::new(PLAYLIST, position);
    fold.apply(&view.writes(position), position, text.as_bytes(), &media);
    for sequence in (media.first..media.end()).rev() {
        assert!(view.meant(&mut fold, position, &media, sequence).stored().is_some());
    }
}
