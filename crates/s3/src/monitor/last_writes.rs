//! The metric of when each token last wrote through this server, which shows an encoder that has stopped.

use std::collections::{BTreeMap, HashMap};

use parking_lot::Mutex;
use prometheus::{Gauge, GaugeVec, Opts, Registry};
use shardwright_api::{TokenSerial, token_id};

use super::requests::registered;

/// Beyond this many, the buckets with the most lose the series of the tokens that have been silent for longest.
const MOST_TOKENS: usize = 4096;
/// So many go at once, so that few writes pay for finding them.
const DROPPED_TOKENS: usize = 128;

pub struct LastWrites {
    gauges: GaugeVec,
    /// Each token's bucket and series.
    known: Mutex<BTreeMap<TokenSerial, (String, Gauge)>>,
}

impl LastWrites {
    pub fn new(registry: &Registry) -> LastWrites {
        let help = "When a write of this token last succeeded through this server.";
        let opts = Opts::new("ingest_last_write_timestamp_seconds", help);
        let gauges = registered(registry, GaugeVec::new(opts, &["bucket", "input"]));
        LastWrites { gauges, known: Mutex::default() }
    }

    pub fn note(&self, token: TokenSerial, bucket: &str, now_ms: u64) {
        let mut known = self.known.lock();
        let begin = || (bucket.into(), self.gauges.with_label_values(&[bucket, &token_id(token)]));
        known.entry(token).or_insert_with(begin).1.set(now_ms as f64 / 1e3);
        if known.len() > MOST_TOKENS {
            let mut by_age =
                Vec::from_iter(known.iter().map(|(&token, it)| (it.1.get(), token, &it.0)));
            by_age.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
            let mut later_in = HashMap::new();
            let mut ranked = Vec::from_iter(by_age.into_iter().map(|(_, token, bucket)| {
                (*later_in.entry(bucket).and_modify(|later| *later += 1).or_insert(0), token)
            }));
            ranked.sort_by_key(|&(later, _)| later);
            for (_, token) in ranked.iter().rev().take(DROPPED_TOKENS) {
                let (bucket, _) = known.remove(token).expect("it has just been listed");
                _ = self.gauges.remove_label_values(&[&bucket, &token_id(*token)]);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_tokens_that_have_been_silent_for_longest_lose_their_series() {
        let registry = Registry::new();
        let writes = LastWrites::new(&registry);
        for token in 2..3 * MOST_TOKENS as u64 {
            writes.note(token, "uploads", token);
            writes.note(1, "video", token);
        }
        let series = registry.gather()[0].get_metric().len();
        assert!((MOST_TOKENS - DROPPED_TOKENS..=MOST_TOKENS).contains(&series), "{series}");
        assert_eq!([1, 2].map(|token| writes.known.lock().contains_key(&token)), [true, false]);
    }

    #[test]
    fn one_buckets_tokens_do_not_take_the_series_of_anothers_encoder_that_has_stopped() {
        let writes = LastWrites::new(&Registry::new());
        writes.note(1, "video", 1);
        (2..2 * MOST_TOKENS as u64).for_each(|token| writes.note(token, "uploads", token));
        assert!(writes.known.lock().contains_key(&1));
    }
}
