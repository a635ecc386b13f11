//! Seeded histories whose files have passed their playlists in a front's backlog.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use shardwright_client::Position;
use shardwright_playlist::media::Media;

use super::encoder::{self, INIT, Line, Names, PLAYLIST, Style, etag, label};
use super::{SEEDS, View, front, wanted};
use crate::fold::versions::{Change, Fold};

fn history(seed: u64, names: Names) -> (Style, Vec<Line>) {
    let random = &mut SmallRng::seed_from_u64(seed);
    let style = Style {
        names,
        is_dated: random.random(),
        has_init: random.random(),
        window: random.random_range(3..7),
        is_faulty: false,
        loses: false,
        least_segments: 5,
    };
    let log = front::drain(encoder::write(&style, random), random);
    (style, log)
}

fn versions(log: &[Line]) -> impl Iterator<Item = (Position, u64, &str, Media)> {
    log.iter().filter_map(|line| {
        let (run, text) = line.version.as_ref()?;
        Some((line.write.position(), *run, &**text, Media::parse(text, &|it| Ok(it.into())).ok()?))
    })
}

fn story(seed: u64, style: &Style, log: &[Line]) -> String {
    let word = |it: &Line| match &it.version {
        Some((run, text)) => format!("V{run}:{}", text.lines().last().unwrap()),
        None => it.name.clone(),
    };
    format!("seed {seed}, {style:?}: {}", Vec::from_iter(log.iter().map(word)).join(" "))
}

/// It reads a version with some chance, but keeps within the window, and reads one of a run's first three.
/// Returns how many segments were there, and how
/// many of those it has not found.
fn follow(seed: u64, reads: f64) -> (usize, usize) {
    let ((style, log), random) = (history(seed, Names::Again), &mut SmallRng::seed_from_u64(seed));
    let (mut fold, mut stored, mut missed) = (Fold::new(PLAYLIST, 0), 0, 0);
    fold.note_absence(0);
    // A run that is overwritten as it begins looks like one that nobody has read, unless each version is read.
    let is_cut_short = versions(&log).any(|(at, run, _, media)| {
        let begun = log[..at as usize].iter().filter(|it| it.name == "0.ts").count();
        media.end() <= 3 && begun as u64 > run + 1
    });
    let mut last: Option<(u64, u64)> = None;
    for (position, run, text, media) in versions(&log) {
        let is_same_run = last.is_some_and(|it| it.0 == run);
        let is_near =
            last.is_some_and(|it| it.1 > media.first + 1) && (is_same_run || media.end() < 3);
        if style.is_dated && !is_cut_short && is_near && !random.random_bool(reads) {
            continue;
        }
        last = Some((run, media.end()));
        let view = View { log: &log[..position as usize], oldest: 1 };
        let (story, writes) = (|| story(seed, &style, view.log), view.writes(0));
        let change = fold.apply(&writes, position, text.as_bytes(), &media);
        let is_right = is_same_run == (change == Change::Continues) && change != Change::IsStale;
        assert!(is_right, "{change:?}, {}", story());
        for sequence in media.first..media.end() {
            let (name, own) = (format!("{sequence}.ts"), etag(&label(run, sequence)));
            let found = view.meant(&mut fold, 0, &media, sequence).stored();
            assert!(found.as_ref().is_none_or(|it| it.etag == own), "{name}, {}", story());
            let is_there = view.holds(&name, &own, position) && sequence + 3 == media.end();
            stored += usize::from(is_there);
            missed += usize::from(is_there && found.is_none());
            let Some((map, _)) = media.segments[0].map.as_ref().zip(found) else { continue };
            let init = fold.lasting(&writes, wanted(&media, sequence), &map.file).stored();
            // One that follows the version of the segment before looks like a change within the run.
            let is_change = |at: Position| {
                let before = versions(&log[..at as usize]).last();
                before.is_some_and(|it| it.1 == run && it.3.end() == sequence)
            };
            let is_own =
                init.is_none_or(|it| it.etag == etag(&run.to_string()) || is_change(it.position));
            assert!(is_own, "{INIT} of {name}, {}", story());
        }
    }
    (stored, missed)
}

#[test]
fn a_follower_takes_nothing_of_the_next_run_and_finds_nearly_all_that_it_has_left() {
    for reads in [1.0, 0.5] {
        let (stored, missed): (Vec<_>, Vec<_>) = (0..SEEDS).map(|it| follow(it, reads)).unzip();
        let [stored, missed] = [stored, missed].map(|it| it.iter().sum::<usize>());
        assert!(200 * missed < stored, "it has missed {missed} of {stored}");
    }
}

/// As at a takeover, the follower's own output says what the segment before was.
#[test]
fn a_follower_that_begins_anywhere_finds_the_next_segment_if_names_are_new() {
    for seed in 0..SEEDS / 5 {
        let (style, log) = history(seed, Names::Fresh);
        for (position, _, text, media) in versions(&log) {
            let view = View { log: &log[..position as usize], oldest: 1 };
            for sequence in media.first + 1..media.end() {
                let mut fold = Fold::new(PLAYLIST, position);
                let writes = view.writes(position);
                fold.apply(&writes, position, text.as_bytes(), &media);
                fold.vouch(writes.of(&format!("{}.ts", sequence - 1)).last().unwrap().position);
                let found = view.meant(&mut fold, position, &media, sequence).stored();
                assert!(found.is_some(), "{sequence}.ts, {}", story(seed, &style, view.log));
            }
        }
    }
}
