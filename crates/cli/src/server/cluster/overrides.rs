//! Options that are written into every server's configuration.

use anyhow::{Context, Result, ensure};
use shardwright_core::model::ids::SetId;
use toml::{Table, Value};

use super::https;
use crate::server::config::Config;

const FIRST_SET_HOLDS_VALUES: &str = "first_set_holds_values";

#[derive(clap::Args)]
pub struct Overrides {
    /// Add this round trip between servers, in milliseconds, to simulate a real network.
    #[arg(long, value_name = "MS")]
    delay: Option<f64>,
    /// Set a key in every server's [tuning] table, such as merge_after_ms=6h. May be repeated.
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_tuning)]
    tune: Vec<Table>,
    /// Serve HTTPS only, with certificates from a new CA, which cluster.json names.
    #[arg(long)]
    pub https: bool,
    /// Take a client's address from the PROXY protocol or X-Forwarded-For, if it comes from one of
    /// these addresses or networks.
    #[arg(long, value_name = "NETWORK,…", value_delimiter = ',')]
    trusted_proxies: Option<Vec<String>>,
}

/// The options that can be chosen only when a cluster is created.
#[derive(clap::Args)]
pub struct CreationOptions {
    /// Set 0 holds no values, only the Raft log and the index. Needs a second set.
    #[arg(long)]
    dedicated_voters: bool,
}

impl CreationOptions {
    /// Applies to the configurations of all the founding servers.
    pub fn apply(&self, configs: &mut [Config]) -> Result<()> {
        if self.dedicated_voters {
            let has_second_set = configs.iter().any(|config| config.set() != SetId::FIRST);
            ensure!(has_second_set, "--dedicated-voters needs a second set, to hold the values");
            for config in configs {
                config.tuning.insert(FIRST_SET_HOLDS_VALUES.into(), false.into());
            }
        }
        Ok(())
    }

    /// When a cluster is resumed, refuses any of these options that it was not created with.
    pub fn check(&self, saved: &Config) -> Result<()> {
        ensure!(
            !self.dedicated_voters || saved.tuning.contains_key(FIRST_SET_HOLDS_VALUES),
            "--dedicated-voters is for a new cluster; leave it out, and use `cluster drain 0`"
        );
        Ok(())
    }
}

impl Overrides {
    /// Changes only what was asked for, and checks the result.
    pub fn apply(&self, config: &mut Config) -> Result<()> {
        config.delay_ms = self.delay.unwrap_or(config.delay_ms);
        if self.https {
            config.https.get_or_insert(https::usual_files(config.id));
        }
        if let Some(proxies) = &self.trusted_proxies {
            config.trusted_proxies = proxies.clone();
        }
        for tuning in &self.tune {
            merge(&mut config.tuning, tuning);
        }
        config.check()
    }
}

/// A line of TOML, except that a string needs no quotes.
fn parse_tuning(text: &str) -> Result<Table> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok(text.parse().or_else(|_| format!("{key} = {}", Value::from(value)).parse())?)
}

fn merge(table: &mut Table, changes: &Table) {
    for (key, change) in changes {
        match (table.get_mut(key), change) {
            (Some(Value::Table(inner)), Value::Table(changes)) => merge(inner, changes),
            _ => drop(table.insert(key.clone(), change.clone())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tunings_add_up_and_the_last_wins() {
        let mut table = Table::new();
        for text in ["a=1", "b.c=leader", "b.d=true", "a=2"] {
            merge(&mut table, &parse_tuning(text).unwrap());
        }
        assert_eq!(table, "a = 2\nb = { c = 'leader', d = true }".parse().unwrap());
        assert!(parse_tuning("a").is_err());
    }

    #[test]
    fn tune_takes_units_and_the_last_value_of_a_setting_wins() {
        let mut config: Config = toml::from_str(crate::server::config::tests::SHORTEST).unwrap();
        config.tuning.insert("queue_delay_ms".into(), 1.into());
        let tune =
            ["cache_bytes=64 MiB", "queue_delay_ms=2s", "fan_out_bytes=1", "fan_out_bytes=2"];
        let tune = tune.map(|text| parse_tuning(text).unwrap()).into();
        let overrides = Overrides { delay: None, tune, https: false, trusted_proxies: None };
        overrides.apply(&mut config).unwrap();
        let settings = config.settings().unwrap();
        assert_eq!(settings.cache_bytes, 64 << 20);
        assert_eq!(settings.queue_delay_ms, 2000);
        assert_eq!(settings.fan_out_bytes, 2);
    }
}
