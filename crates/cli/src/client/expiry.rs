//! `bucket expire` and `bucket keep`. A rule that could not do what it says is refused.

use clap::Args;
use shardwright_client::{Client, Deadline, Error, Expiry, Lifecycle, Result};

use crate::terminal::printable;

#[derive(Args)]
pub struct Expire {
    /// The bucket's name.
    bucket: String,
    /// Such as live/=90s, clips/=12h, or 7d for all keys. The units are s, m, h and d.
    #[arg(required = true, value_name = "[PREFIX=]AGE", value_parser = parse_expiry)]
    rules: Vec<Expiry>,
    /// Remove all its other lifecycle rules.
    #[arg(long)]
    replace: bool,
}

#[derive(Args)]
pub struct Keep {
    /// The bucket's name.
    bucket: String,
    /// Only the rule for exactly this prefix [default: all rules]
    prefix: Option<String>,
}

impl Expire {
    /// Returns what to tell the user.
    pub async fn run(&self, client: &Client) -> Result<String> {
        let edit = |lifecycle: &mut Lifecycle| {
            if self.replace {
                *lifecycle = Lifecycle::default();
            }
            self.rules.iter().for_each(|rule| lifecycle.remove(&rule.prefix));
            self.rules.iter().for_each(|rule| lifecycle.add(rule));
            self.rules.iter().try_for_each(|rule| {
                check_lasts(lifecycle, &self.bucket, &rule.prefix, rule.after_s.into())?;
                check_shortens_none(lifecycle, &self.bucket, rule)
            })
        };
        Ok(describe_all(&self.bucket, &client.edit_lifecycle(&self.bucket, edit).await?))
    }
}

impl Keep {
    /// Returns what to tell the user.
    pub async fn run(&self, client: &Client) -> Result<String> {
        let edit = |lifecycle: &mut Lifecycle| {
            let Some(prefix) = &self.prefix else {
                *lifecycle = Lifecycle::default();
                return Ok(());
            };
            // A mistaken rule can be removed by its own prefix.
            if lifecycle.deadlines().all(|(other, _)| other != prefix) {
                check_prefix(prefix).map_err(|why| Error::Invalid(why.into()))?;
            }
            lifecycle.remove(prefix);
            let overlaps = |other: &str| prefix.starts_with(other) || other.starts_with(prefix);
            match lifecycle.deadlines().find(|(other, _)| overlaps(other)) {
                Some(rule) => Err(overruled(&self.bucket, prefix, rule)),
                None => Ok(()),
            }
        };
        Ok(describe_all(&self.bucket, &client.edit_lifecycle(&self.bucket, edit).await?))
    }
}

/// The earliest rule counts, and not the one with the longest prefix, as a user might think.
fn check_lasts(lifecycle: &Lifecycle, bucket: &str, prefix: &str, wanted_s: u64) -> Result<()> {
    // A date cuts any age short, for what is written just before it.
    let is_earlier = |deadline: &Deadline| !matches!(*deadline, Deadline::Age(s) if s >= wanted_s);
    let mut wider = lifecycle.deadlines().filter(|(other, _)| prefix.starts_with(other));
    wider
        .find(|(_, deadline)| is_earlier(deadline))
        .map_or(Ok(()), |rule| Err(overruled(bucket, prefix, rule)))
}

fn check_shortens_none(lifecycle: &Lifecycle, bucket: &str, new: &Expiry) -> Result<()> {
    let is_later =
        |deadline: &Deadline| !matches!(*deadline, Deadline::Age(s) if s <= new.after_s.into());
    let mut narrower = lifecycle.deadlines().filter(|(other, _)| other.starts_with(&new.prefix));
    let Some(rule) = narrower.find(|(_, deadline)| is_later(deadline)) else { return Ok(()) };
    Err(Error::Invalid(format!(
        "if {}, that cuts short the rule that {}; nothing was changed, so shorten or remove that rule",
        describe(bucket, (&new.prefix, &Deadline::Age(new.after_s.into()))),
        describe(bucket, rule)
    )))
}

fn overruled(bucket: &str, prefix: &str, rule: (&str, &Deadline)) -> Error {
    Error::Invalid(format!(
        "{bucket}/{}* would not last that long, because {}; nothing was changed",
        printable(prefix),
        describe(bucket, rule)
    ))
}

fn describe_all(bucket: &str, lifecycle: &Lifecycle) -> String {
    let lines = Vec::from_iter(lifecycle.deadlines().map(|rule| describe(bucket, rule)));
    if lines.is_empty() { format!("nothing in {bucket} expires") } else { lines.join("\n") }
}

fn describe(bucket: &str, (prefix, deadline): (&str, &Deadline)) -> String {
    let prefix = printable(prefix);
    match deadline {
        Deadline::Age(seconds) => format!("{bucket}/{prefix}* expires after {seconds} s"),
        Deadline::Date(date) => format!("{bucket}/{prefix}* expires at {date}"),
    }
}

pub fn check_prefix(prefix: &str) -> Result<(), &'static str> {
    if prefix.contains(['*', '?']) {
        return Err("a prefix has no wildcards: give what the keys start with, as in live/seg-");
    }
    if prefix.starts_with('/') || prefix.starts_with("s3://") {
        return Err("a prefix is what follows BUCKET/, as in live/seg-");
    }
    Ok(())
}

fn parse_expiry(text: &str) -> Result<Expiry, &'static str> {
    let (prefix, age) = text.rsplit_once('=').unwrap_or(("", text));
    check_prefix(prefix)?;
    // As in `$unset=90s`, which would otherwise empty the bucket.
    if text.starts_with('=') && prefix.is_empty() {
        return Err("the prefix is missing; for all keys, give only the age");
    }
    Ok(Expiry { prefix: prefix.into(), after_s: super::units::parse_seconds(age)? })
}
