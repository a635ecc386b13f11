//! A log that one encoder has written, through its restarts and failures, and what each of its versions meant.

use md5::{Digest, Md5};
use rand::Rng;
use rand::rngs::SmallRng;
use shardwright_client::Position;
use shardwright_playlist::dates;

use crate::fold::writes::{Put, Write};

pub const PLAYLIST: &str = "index.m3u8";
pub const INIT: &str = "init.mp4";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Names {
    /// Each run counts from 0, and overwrites the last.
    Again,
    /// Numbers come from the clock.
    Fresh,
    /// The same, but the names go round.
    Ring(u64),
}

#[derive(Debug)]
pub struct Style {
    pub names: Names,
    pub is_dated: bool,
    pub has_init: bool,
    pub window: u64,
    /// Whether uploads come late and pass each other, and whether some never come.
    pub is_faulty: bool,
    pub loses: bool,
    /// Of a run.
    pub least_segments: u64,
}

pub struct Line {
    pub name: String,
    pub write: Write,
    /// For a version of the playlist: its run and its text.
    pub version: Option<(u64, String)>,
}

pub fn etag(text: &str) -> String {
    format!("{:032x}", u128::from_be_bytes(Md5::digest(text).into()))
}

pub fn label(run: u64, number: u64) -> String {
    format!("{run}:{number}")
}

struct Encoder<'a> {
    style: &'a Style,
    log: Vec<Line>,
    run: u64,
    first: u64,
    /// The date of that run's first segment.
    began_ms: i64,
}

impl Encoder<'_> {
    fn position(&self) -> Position {
        self.log.len() as Position + 1
    }

    fn put(&mut self, name: &str, text: String) {
        let (position, size) = (self.position(), text.len() as u64);
        let write = Write::Put(Put { position, etag: etag(&text), size, stored_s: 0 });
        let version = (name == PLAYLIST).then_some((self.run, text));
        self.log.push(Line { name: name.into(), write, version });
    }

    fn delete(&mut self, name: &str) {
        let write = Write::Delete(self.position());
        self.log.push(Line { name: name.into(), write, version: None });
    }

    fn name(&self, number: u64) -> String {
        match self.style.names {
            Names::Ring(size) => format!("{}.ts", number % size),
            _ => format!("{number}.ts"),
        }
    }

    fn store(&mut self, number: u64) {
        self.put(&self.name(number), label(self.run, number));
    }

    fn list(&mut self, end: u64) {
        let first = end.saturating_sub(self.style.window).max(self.first);
        let mut text = format!("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{first}\n");
        if self.style.has_init {
            text += &format!("#EXT-X-MAP:URI=\"{INIT}\"\n");
        }
        if self.style.is_dated {
            let date = dates::format(self.began_ms + 2000 * (first - self.first) as i64);
            text += &format!("#EXT-X-PROGRAM-DATE-TIME:{date}\n");
        }
        text.extend((first..end).map(|it| format!("#EXTINF:2,\n{}\n", self.name(it))));
        self.put(PLAYLIST, text);
    }

    fn write_run(&mut self, end: u64, random: &mut SmallRng) {
        if self.style.has_init {
            self.put(INIT, self.run.to_string());
        }
        let (mut stored_until, mut is_sound) = (self.first, false);
        for number in self.first..end {
            // Without dates, only its first file shows a run that lists just what the last did. In a ring, that
            // file may be one that the last run did not live to list.
            let is_ring = matches!(self.style.names, Names::Ring(_));
            let may_fail = self.style.is_faulty && (is_sound || self.style.is_dated && !is_ring);
            match if may_fail { random.random_range(0..8) } else { 8 } {
                _ if number < stored_until => self.list(number + 1),
                // A last segment that never comes cannot be told from the next run's first of that name.
                0 if self.style.loses && (number + 1 < end || self.style.names == Names::Fresh) => {
                    self.list(number + 1)
                }
                1 if number + 1 < end
                    || is_sound && self.style.loses && self.style.names == Names::Again =>
                {
                    self.list(number + 1);
                    self.store(number);
                }
                // Before a run's first segment, a name that was used before may be the last run's.
                2 if number + 1 < end
                    && (is_sound || self.run == 0 || self.style.names == Names::Fresh) =>
                {
                    self.store(number + 1);
                    self.store(number);
                    self.list(number + 1);
                    stored_until = number + 2;
                }
                _ => {
                    self.store(number);
                    self.list(number + 1);
                }
            }
            is_sound = true;
        }
        // It dies with a segment that it has not listed.
        if random.random_bool(0.3) && (self.style.loses || !self.style.is_faulty) {
            self.store(end);
        }
        if random.random_bool(0.2) {
            self.delete(PLAYLIST);
        }
    }
}

pub fn write(style: &Style, random: &mut SmallRng) -> Vec<Line> {
    let mut encoder = Encoder { style, log: Vec::new(), run: 0, first: 0, began_ms: 1 << 40 };
    for run in 0..5 {
        let count = random.random_range(style.least_segments..14);
        encoder.run = run;
        encoder.write_run(encoder.first + count, random);
        // The clock may be set back, but no two runs begin at one time.
        let pause_ms = [0, 3000, 60_000, -3_600_000][random.random_range(0..4)];
        encoder.began_ms += 2000 * count as i64 + pause_ms;
        if style.names != Names::Again {
            encoder.first += count + random.random_range(1..4);
        }
    }
    encoder.log
}
