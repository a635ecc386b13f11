//! Reads the `[tuning]` table, in which a value may have a unit.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use shardwright_node::Settings;
use toml::{Table, Value};

use crate::units::{parse_bytes, parse_time};

/// Keys that no longer do anything, but may be left in a server's file.
const RETIRED: &[&str] = &["round_interval_ms", "round_interval_from_requests"];

/// The settings that a table describes, once they have been checked.
pub fn settings(tuning: &Table) -> Result<Settings> {
    let mut tuning = tuning.clone();
    tuning.retain(|key, _| !RETIRED.contains(&key));
    for (key, value) in &mut tuning {
        *value = plain(key, value)?;
    }
    let mut settings: Settings = tuning.clone().try_into()?;
    super::memory::divide(&mut settings, &tuning);
    settings.check().map_err(|why| anyhow!(why))?;
    Ok(settings)
}

/// Converts a value such as `"6h"` to a number in the unit that its key ends with. Any other value
/// is returned as it is.
pub fn plain(key: &str, value: &Value) -> Result<Value> {
    let Some(given) = value.as_str() else { return Ok(value.clone()) };
    let without_per_second = given.strip_suffix("/s").unwrap_or(given);
    let size = "a size in B, KiB, MiB, GiB, TiB, kB, MB, GB or TB";
    let (number, wanted) = match key {
        _ if key.ends_with("_ms") => (
            parse_time(given, Duration::from_millis(1)),
            "a whole number of ms, given in ms, s, m, h or d",
        ),
        _ if key.ends_with("_bytes") => (parse_bytes(given), size),
        _ if key.ends_with("_bytes_per_s") => (parse_bytes(without_per_second), size),
        _ if key.ends_with("_mbit") => {
            (parse_mbit(without_per_second), "a whole number of Mbit, given in Mbit or Gbit")
        }
        _ => return Ok(value.clone()),
    };
    number.map(Value::Integer).with_context(|| format!("{key} is {given:?}, but must be {wanted}"))
}

/// Bits have the same prefixes as bytes.
fn parse_mbit(text: &str) -> Option<i64> {
    let amount = text.strip_suffix("bit").filter(|it| it.ends_with(['M', 'G']))?;
    let bits = parse_bytes(&format!("{amount}B"))?;
    (bits % 1_000_000 == 0).then_some(bits / 1_000_000)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Result<Settings> {
        settings(&text.parse().unwrap())
    }

    #[test]
    fn a_retired_key_is_taken_and_changes_nothing() {
        assert_eq!(read("round_interval_ms = 5").unwrap(), Settings::default());
    }

    #[test]
    fn a_value_with_a_unit_means_the_same_as_its_plain_number() {
        for (key, text, number) in [
            ("merge_after_ms", "6h", 21_600_000_u64),
            ("merge_after_ms", "90 min", 5_400_000),
            ("stop_notice_ms", "2.5s", 2500),
            ("cache_bytes", "64 MiB", 64 << 20),
            ("capacity_bytes", "1.5TB", 1_500_000_000_000),
            ("scrub_bytes_per_s", "8 MiB/s", 8 << 20),
            ("scrub_bytes_per_s", "8 MiB", 8 << 20),
            ("link_mbit", "2.5 Gbit/s", 2500),
        ] {
            let with_unit = read(&format!("{key} = '{text}'")).unwrap();
            assert_eq!(with_unit, read(&format!("{key} = {number}")).unwrap(), "{text}");
            assert_ne!(with_unit, Settings::default());
        }
    }

    #[test]
    fn a_value_that_would_have_to_be_guessed_or_rounded_is_refused() {
        for text in [
            "64M",
            "64 mb",
            "6h",
            "MiB",
            "-1 MiB",
            "0.5 B",
            "1.2.3 GB",
            "1 MiB/s",
            "9999999999 TiB",
            "",
        ] {
            let error = read(&format!("cache_bytes = '{text}'")).unwrap_err().to_string();
            assert!(error.contains("cache_bytes") && error.contains("MiB, GiB"), "{error}");
        }
        assert!(read("idempotency_keys = '1 kB'").is_err());
        assert!(read("election_timeout_ms = '0.1s'").unwrap_err().to_string().contains("from 200"));
    }

    #[test]
    fn no_file_gives_its_server_a_pace_of_pings_that_the_others_lack() {
        assert!(read("ping_ms = 50").unwrap_err().to_string().contains("unknown field `ping_ms`"));
    }

    #[test]
    fn every_setting_has_a_limit_and_the_error_names_it() {
        let defaults = Table::try_from(Settings::default()).unwrap();
        for key in defaults.iter().filter(|(_, value)| value.is_integer()).map(|(key, _)| key) {
            // These are only ever compared with a size.
            let is_threshold = ["fan_out_bytes", "lookahead_from_bytes"].contains(&key.as_str());
            let value = if is_threshold { -1 } else { i64::MAX };
            let refusal = settings(&Table::from_iter([(key.clone(), value.into())])).err();
            assert!(refusal.is_some_and(|it| format!("{it:#}").contains(key)), "{key}");
        }
    }
}
