//! Counts and latencies, in a form that adds up across threads, seconds and machines.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

const MAX_EXAMPLES: usize = 5;

/// The kinds of request. They are timed apart so that fast kinds cannot hide the latency of slow
/// ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    /// A PUT of a value or a segment.
    Put,
    /// A GET of a value or a segment.
    Get,
    /// A DELETE.
    Delete,
    /// A PUT of a playlist.
    Playlist,
    /// A GET of a playlist, or of a segment that is not due yet or has expired.
    Poll,
    /// A PUT of one of the largest segments. It counts as a `Put` too, but these are so few that
    /// their latency could hide beyond the p99 of all.
    #[serde(rename = "put_4m")]
    LargestPut,
    /// A GET of one of the largest segments. It counts as a `Get` too.
    #[serde(rename = "get_4m")]
    LargestGet,
    /// A GET of a value that is no longer new. It counts as a `Get` too.
    #[serde(rename = "get_old")]
    OldGet,
}

impl Class {
    pub(crate) const ALL: [Class; 8] = [
        Class::Put,
        Class::Get,
        Class::Delete,
        Class::Playlist,
        Class::Poll,
        Class::LargestPut,
        Class::LargestGet,
        Class::OldGet,
    ];

    /// The classes in which a request of this one is counted.
    pub(crate) fn counted_in(self) -> impl Iterator<Item = Class> {
        let wider = match self {
            Class::LargestPut => Some(Class::Put),
            Class::LargestGet | Class::OldGet => Some(Class::Get),
            _ => None,
        };
        wider.into_iter().chain([self])
    }

    pub(crate) fn is_write(self) -> bool {
        matches!(self, Class::Put | Class::Delete | Class::Playlist | Class::LargestPut)
    }

    pub(crate) fn name(self) -> &'static str {
        match self {
            Class::Put => "put",
            Class::Get => "get",
            Class::Delete => "delete",
            Class::Playlist => "playlist",
            Class::Poll => "poll",
            Class::LargestPut => "put_4m",
            Class::LargestGet => "get_4m",
            Class::OldGet => "get_old",
        }
    }
}

/// The counts and latencies of some requests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub(crate) classes: BTreeMap<Class, Served>,
    /// Requests that got no usable answer, however often they were tried.
    pub failed: u64,
    /// Requests that failed likewise, but were due before or after the measured window.
    pub failed_unmeasured: u64,
    /// Requests given up at their first `503 SlowDown`, because of `--no-retry-slowdown`.
    pub shed: u64,
    /// Attempts answered with `503 SlowDown`.
    pub slow_downs: u64,
    /// Attempts that stalled, broke or got another 5xx answer.
    pub retries: u64,
    /// Answers that no correct store could have given.
    pub wrong: u64,
    /// The first few wrong answers.
    pub wrong_examples: Vec<String>,
    /// The first few failures.
    pub failed_examples: Vec<String>,
    pub(crate) slow_down_latency: Latencies,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Served {
    pub requests: u64,
    pub bytes: u64,
    pub latency: Latencies,
}

impl Tally {
    /// How many requests of a class succeeded.
    pub fn requests(&self, class: Class) -> u64 {
        self.classes.get(&class).map_or(0, |served| served.requests)
    }

    pub(crate) fn note_latency(&mut self, class: Class, latency: Duration) {
        for class in class.counted_in() {
            self.class(class).latency.record(latency);
        }
    }

    pub(crate) fn note_served(&mut self, class: Class, bytes: usize) {
        for class in class.counted_in() {
            let served = self.class(class);
            served.requests += 1;
            served.bytes += bytes as u64;
        }
    }

    fn class(&mut self, class: Class) -> &mut Served {
        self.classes.entry(class).or_default()
    }

    pub(crate) fn note_wrong(&mut self, example: &str) {
        self.wrong += 1;
        keep_examples(&mut self.wrong_examples, [example]);
    }

    pub(crate) fn note_failed(&mut self, example: &str) {
        self.failed += 1;
        keep_examples(&mut self.failed_examples, [example]);
    }

    pub(crate) fn add(&mut self, other: &Tally) {
        for (&class, theirs) in &other.classes {
            let ours = self.class(class);
            ours.requests += theirs.requests;
            ours.bytes += theirs.bytes;
            ours.latency.add(&theirs.latency);
        }
        self.failed += other.failed;
        self.failed_unmeasured += other.failed_unmeasured;
        self.shed += other.shed;
        self.slow_downs += other.slow_downs;
        self.retries += other.retries;
        self.slow_down_latency.add(&other.slow_down_latency);
        keep_examples(&mut self.failed_examples, &other.failed_examples);
        self.add_wrong(other);
    }

    /// Wrong answers count wherever they occur, even in a stage whose other figures do not.
    pub(crate) fn add_wrong(&mut self, other: &Tally) {
        self.wrong += other.wrong;
        keep_examples(&mut self.wrong_examples, &other.wrong_examples);
    }

    pub(crate) fn slowest_write_ms(&self) -> f64 {
        let writes = self.classes.iter().filter(|(class, _)| class.is_write());
        writes.map(|(_, served)| served.latency.ms(1.0)).fold(0.0, f64::max)
    }
}

fn keep_examples(kept: &mut Vec<String>, more: impl IntoIterator<Item = impl Into<String>>) {
    let room = MAX_EXAMPLES.saturating_sub(kept.len());
    kept.extend(more.into_iter().take(room).map(Into::into));
}

/// A histogram that rounds up, by less than 1%. In JSON it is pairs of microseconds and counts.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(crate) struct Latencies(Histogram<u64>);

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.record_us(latency.as_micros() as u64, 1);
    }

    fn record_us(&mut self, latency_us: u64, count: u64) {
        const DAY_US: u64 = 86_400_000_000;
        self.0.record_n(latency_us.min(DAY_US), count).expect("the histogram grows to fit a day");
    }

    fn add(&mut self, other: &Latencies) {
        self.0.add(&other.0).expect("the histogram grows to fit");
    }

    /// The latency at a quantile; 1.0 gives the maximum.
    pub fn ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }
}

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies(Histogram::new(2).expect("two significant figures are supported"))
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(pairs: Vec<(u64, u64)>) -> Latencies {
        let mut latencies = Latencies::default();
        for (latency_us, count) in pairs {
            latencies.record_us(latency_us, count);
        }
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        let buckets = latencies.0.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}
