//! The command line. Rates, concurrency, keys and bytes are totals over all threads and shards.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use bytesize::{ParseOptions, UnitSystem};
use clap::{Args, Subcommand};

use crate::content::{MIN_BYTES, fraction};

/// A workload and its options.
#[derive(Clone, Debug, Subcommand)]
pub enum Workload {
    /// Write fresh keys, then read a sample back.
    Put(Put),
    /// Preload keys, then read them.
    Get(Get),
    /// Preload keys, overwrite them, and leave them in place so that disk use can be measured.
    Overwrite(Overwrite),
    /// Live video at a given rate: segments, playlists, readers and retention.
    Live(Live),
    /// Find the highest `live` rate that meets the latency limits.
    LiveSearch(Search),
    /// Live video beside a bulk import of large objects that goes as fast as it may.
    LiveImport(LiveImport),
    /// Write 64 KiB values at a given rate, read each 3.3 times while it is new, and delete it.
    Mix(Mix),
    /// Find the highest `mix` rate that meets the latency limits.
    MixSearch(Search),
    /// Put empty objects and delete them again, which loads Raft and the index but stores no value.
    Order(Order),
}

#[derive(Clone, Debug, Args)]
#[command(args_override_self = true)]
pub struct Order {
    /// Once there are this many objects, every other request deletes the oldest.
    #[arg(long, default_value_t = 100_000)]
    pub keys: usize,
    /// How many objects to read back afterwards, and how many deleted ones.
    #[arg(long, default_value_t = 1000)]
    pub sample: usize,
    #[command(flatten)]
    pub load: Load,
    #[command(flatten)]
    pub common: Common,
}

#[derive(Clone, Debug, Args)]
#[command(args_override_self = true)]
pub struct Put {
    /// Value size, or a range such as 64K-4M (K, M and G are powers of 1024).
    #[arg(long, default_value = "64K")]
    pub size: Sizes,
    /// Delete the oldest values so as to keep only this many bytes.
    #[arg(long, value_name = "BYTES", value_parser = bytes)]
    pub retain: Option<usize>,
    /// How many values to read back afterwards.
    #[arg(long, default_value_t = 1000)]
    pub sample: usize,
    #[command(flatten)]
    pub load: Load,
    #[command(flatten)]
    pub common: Common,
}

#[derive(Clone, Debug, Args)]
#[command(args_override_self = true)]
pub struct Get {
    #[command(flatten)]
    pub keys: Keys,
    #[command(flatten)]
    pub load: Load,
    #[command(flatten)]
    pub common: Common,
}

#[derive(Clone, Debug, Args)]
#[command(args_override_self = true)]
pub struct Overwrite {
    #[command(flatten)]
    pub keys: Keys,
    /// Stop after overwriting this many times as many values as there are keys, not at a time.
    #[arg(long, value_name = "TIMES", value_parser = non_negative, conflicts_with_all = ["duration", "warmup"])]
    pub turnover: Option<f64>,
    /// The chance that a write is accompanied by a read.
    #[arg(long, value_name = "FRACTION", default_value = "0.1", value_parser = proportion)]
    pub reads: f64,
    /// Afterwards, delete this fraction of the keys at random.
    #[arg(long, value_name = "FRACTION", default_value = "0", value_parser = proportion)]
    pub delete: f64,
    /// How many keys to read back at the end.
    #[arg(long, default_value_t = 1000)]
    pub sample: usize,
    #[command(flatten)]
    pub load: Load,
    #[command(flatten)]
    pub common: Common,
}

#[derive(Clone, Debug, Args)]
#[command(args_override_self = true)]
pub struct Live {
    /// Segment megabytes (10^6 bytes) offered each second.
    #[arg(long, value_name = "MB/S", default_value = "50", value_parser = positive)]
    pub rate: f64,
    #[command(flatten)]
    pub common: Common,
}

#[derive(Clone, Debug, Args)]
#[command(args_override_self = true)]
pub struct LiveImport {
    /// How many imports are in flight. The generator holds each one's value in memory.
    #[arg(long, value_name = "WRITERS", default_value = "64", value_parser = count)]
    pub import_writers: usize,
    /// The size of an imported object, or a range such as 16M-64M.
    #[arg(long, value_name = "SIZE", default_value = "32M")]
    pub import_size: Sizes,
    /// Delete the oldest imported objects so as to keep only this many bytes.
    #[arg(long, value_name = "BYTES", default_value = "2G", value_parser = bytes)]
    pub import_retain: usize,
    #[command(flatten)]
    pub live: Live,
}

#[derive(Clone, Debug, Args)]
#[command(args_override_self = true)]
pub struct Mix {
    /// Writes offered each second.
    #[arg(long, value_name = "WRITES/S", default_value = "3000", value_parser = positive)]
    pub rate: f64,
    /// Make this fraction of the reads for any value of the run that is over 5 s old, and delete none.
    #[arg(long, value_name = "FRACTION", default_value = "0", value_parser = proportion)]
    pub old_reads: f64,
    #[command(flatten)]
    pub common: Common,
}

#[derive(Clone, Debug, Args)]
#[command(args_override_self = true)]
pub struct Search {
    /// The first rate to try [default: 100 MB/s for live, 3000 writes/s for mix].
    #[arg(long, value_name = "RATE", value_parser = positive)]
    pub from: Option<f64>,
    /// Stop when the best rate is known to within this fraction.
    #[arg(long, value_name = "FRACTION", default_value = "0.05", value_parser = positive)]
    pub precision: f64,
    #[command(flatten)]
    pub common: Common,
}

#[derive(Clone, Debug, Args)]
pub struct Keys {
    /// How many keys.
    #[arg(long = "keys", default_value_t = 10_000)]
    pub count: usize,
    /// Value size, or a range such as 64K-4M (K, M and G are powers of 1024).
    #[arg(long, default_value = "64K")]
    pub size: Sizes,
    /// The exponent of the keys' Zipf popularity.
    #[arg(long, value_name = "EXPONENT", default_value = "0.99", value_parser = non_negative)]
    pub zipf: f64,
    /// Make all keys equally popular.
    #[arg(long, conflicts_with = "zipf")]
    pub uniform: bool,
}

#[derive(Clone, Debug, Args)]
pub struct Load {
    /// Closed loop: keep this many requests in flight.
    #[arg(long, default_value = "64", value_parser = count)]
    pub concurrency: usize,
    /// Open loop: begin this many requests a second, however slow the answers.
    #[arg(long, value_parser = positive, overrides_with = "concurrency")]
    pub rate: Option<f64>,
}

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Options of every workload")]
pub struct Common {
    /// Seconds to measure for [default: 20; 10 for each trial of a search].
    #[arg(long, value_name = "SECONDS", value_parser = positive_seconds)]
    pub duration: Option<Duration>,
    /// Seconds to run before measuring [default: 3; 6 for live and mix, by when deletes have begun].
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub warmup: Option<Duration>,
    /// The bucket, which is created if need be. Each run writes under a prefix of its own.
    #[arg(long, default_value = "bench")]
    pub bucket: String,
    /// Leave the run's objects behind.
    #[arg(long)]
    pub keep: bool,
    /// In live video, delete no segment, as if every stream were being recorded.
    #[arg(long)]
    pub keep_segments: bool,
    /// Try another server after this much silence [default: 1 in open loop, 10 in closed].
    #[arg(long, value_name = "SECONDS", value_parser = positive_seconds)]
    pub attempt_timeout: Option<Duration>,
    /// Count a request as failed this long after it was due [default: 10 attempt timeouts].
    #[arg(long = "patience", value_name = "SECONDS", value_parser = positive_seconds)]
    pub give_up_after: Option<Duration>,
    /// Give up on a request that is answered with 503 SlowDown.
    #[arg(long)]
    pub no_retry_slowdown: bool,
    /// Choose servers by key and by load, and hedge late requests, as a front does. Otherwise they take turns.
    #[arg(long)]
    pub route_by_key: bool,
    /// Sign the SHA-256 of each body instead of UNSIGNED-PAYLOAD.
    #[arg(long)]
    pub sign_payloads: bool,
    /// Open-loop requests beyond this many in one shard wait, with their clocks running.
    #[arg(long, default_value = "4096", value_parser = count)]
    pub max_in_flight: usize,
    /// Requests in flight in this shard while it preloads, deletes and reads back.
    #[arg(long, default_value = "128", value_parser = count)]
    pub untimed_concurrency: usize,
    /// Threads in this shard [default: one for each core, up to 8].
    #[arg(long, value_parser = count)]
    pub threads: Option<usize>,
    /// Generate only part I (from 0) of N of the load.
    #[arg(long, value_name = "I/N")]
    pub shard: Option<Part>,
    /// Begin the warm-up at this Unix time, so that shards run together.
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub start_at: Option<Duration>,
    /// Write each second's figures to this file, as CSV.
    #[arg(long, value_name = "FILE")]
    pub timeline: Option<PathBuf>,
    /// Write each answered request's time, kind, latency and server to this file, as CSV.
    #[arg(long, value_name = "FILE")]
    pub requests: Option<PathBuf>,
    /// Print no progress.
    #[arg(long)]
    pub quiet: bool,
}

/// One of several equal parts of some work: a shard's, or a thread's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub index: usize,
    pub count: usize,
}

impl Part {
    pub const WHOLE: Part = Part { index: 0, count: 1 };

    /// This part's share of `total`. The shares of all parts add up to it exactly.
    pub fn of(self, total: usize) -> usize {
        total / self.count + usize::from(self.index < total % self.count)
    }

    /// This part's items.
    pub fn select<I: IntoIterator>(self, items: I) -> impl Iterator<Item = I::Item> {
        items.into_iter().skip(self.index).step_by(self.count)
    }
}

impl FromStr for Part {
    type Err = String;

    fn from_str(text: &str) -> Result<Part, String> {
        let parts = text.split_once('/').map(|(index, count)| (index.parse(), count.parse()));
        match parts {
            Some((Ok(index), Ok(count))) if index < count => Ok(Part { index, count }),
            _ => Err("expected I/N, with I from 0 to N-1".into()),
        }
    }
}

/// Value sizes, spread evenly on a logarithmic scale.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    least: usize,
    most: usize,
}

impl Sizes {
    /// The size of a workload's `index`th key, the same in every run.
    pub fn of(self, index: usize) -> usize {
        let ratio = self.most as f64 / self.least as f64;
        (self.least as f64 * ratio.powf(fraction(0, index as u64))) as usize
    }
}

impl FromStr for Sizes {
    type Err = String;

    fn from_str(text: &str) -> Result<Sizes, String> {
        let (least, most) = text.split_once('-').unwrap_or((text, text));
        match (bytes(least)?, bytes(most)?) {
            (least, most) if MIN_BYTES <= least && least <= most => Ok(Sizes { least, most }),
            _ => Err(format!("sizes start at {MIN_BYTES} bytes, and a range goes upwards")),
        }
    }
}

/// Parses a size such as `64K` or `1.5G`, whose units are powers of 1024.
pub fn bytes(text: &str) -> Result<usize, String> {
    let size = ParseOptions::default().short_units(UnitSystem::Iec).parse(text)?;
    isize::try_from(size.0).map(isize::cast_unsigned).map_err(|_| "that is too large".into())
}

fn number(text: &str, wanted: &str, accept: fn(f64) -> bool) -> Result<f64, String> {
    let number = text.parse().ok().filter(|&number: &f64| number < 1e15 && accept(number));
    number.ok_or_else(|| format!("expected a number {wanted}"))
}

fn non_negative(text: &str) -> Result<f64, String> {
    number(text, "that is 0 or more", |number| number >= 0.0)
}

fn positive(text: &str) -> Result<f64, String> {
    number(text, "that is 0.001 or more", |number| number >= 0.001)
}

fn proportion(text: &str) -> Result<f64, String> {
    number(text, "from 0 to 1", |number| (0.0..=1.0).contains(&number))
}

fn count(text: &str) -> Result<usize, String> {
    text.parse().ok().filter(|&count| count > 0).ok_or_else(|| "expected 1 or more".into())
}

fn seconds(text: &str) -> Result<Duration, String> {
    non_negative(text).map(Duration::from_secs_f64)
}

fn positive_seconds(text: &str) -> Result<Duration, String> {
    positive(text).map(Duration::from_secs_f64)
}
