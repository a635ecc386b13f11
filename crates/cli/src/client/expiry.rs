//! `bucket expire` and `bucket keep`. A rule that could not do what it says is refused.

use clap::Args;
use shardwright_client::{Client, Deadline, Deletion, Error, Expiry, KeyFilter, Lifecycle, Result};

use crate::terminal::printable;

#[derive(Args)]
pub struct Expire {
    /// The bucket's name.
    bucket: String,
    /// Such as live/=90s, clips/=12h, or 7d for all keys. The units are s, m, h and d.
    #[arg(required = true, value_name = "[PREFIX=]AGE", value_parser = parse_expiry)]
    rules: Vec<Expiry>,
    /// Only the keys that end with this, such as .m4s. May be repeated.
    #[arg(long, value_parser = parse_suffix)]
    suffix: Vec<String>,
    /// Remove all its other lifecycle rules.
    #[arg(long)]
    replace: bool,
}

#[derive(Args)]
pub struct Keep {
    /// The bucket's name.
    bucket: String,
    /// Only the rules for exactly this prefix [default: all rules]
    prefix: Option<String>,
    /// Only the rule with exactly this suffix.
    #[arg(long, value_parser = parse_suffix)]
    suffix: Option<String>,
}

type Rule<'a> = (KeyFilter<'a>, &'a Deadline);

impl Expire {
    /// Returns what to tell the user.
    pub async fn run(&self, client: &Client) -> Result<String> {
        let mut rules = Vec::new();
        for Expiry { prefix, after_s } in &self.rules {
            let suffixes = self.suffix.iter().map(String::as_str);
            let suffixes = suffixes.chain(self.suffix.is_empty().then_some(""));
            rules.extend(suffixes.map(|suffix| (KeyFilter { prefix, suffix }, *after_s)));
        }
        let edit = |lifecycle: &mut Lifecycle| {
            if self.replace {
                *lifecycle = Lifecycle::default();
            }
            rules.iter().for_each(|&(keys, _)| lifecycle.remove(keys));
            rules.iter().for_each(|&(keys, after_s)| lifecycle.add(keys, after_s));
            rules.iter().try_for_each(|&(keys, after_s)| {
                check_lasts(lifecycle, &self.bucket, keys, after_s.into())?;
                check_shortens_none(lifecycle, &self.bucket, keys, after_s.into())
            })
        };
        Ok(describe_all(&self.bucket, &client.edit_lifecycle(&self.bucket, edit).await?))
    }
}

impl Keep {
    /// Returns what to tell the user.
    pub async fn run(&self, client: &Client) -> Result<String> {
        let [prefix, suffix] = [&self.prefix, &self.suffix].map(|it| it.as_deref().unwrap_or(""));
        let keys = KeyFilter { prefix, suffix };
        let edit = |lifecycle: &mut Lifecycle| {
            if self.prefix.is_none() && self.suffix.is_none() {
                *lifecycle = Lifecycle::default();
                return Ok(());
            }
            let before = lifecycle.clone();
            let is_named =
                |it: &KeyFilter| it.prefix == prefix && ["", it.suffix].contains(&suffix);
            let named = Vec::from_iter(before.deletions().map(|it| it.keys).filter(is_named));
            // A mistaken rule can be removed by its own prefix.
            if named.is_empty() {
                check_prefix(prefix).map_err(|why| Error::Invalid(why.into()))?;
            }
            named.into_iter().for_each(|keys| lifecycle.keep(keys));
            match lifecycle.deletions().find(|other| other.keys.overlaps(keys)) {
                Some(other) => {
                    Err(overruled(&self.bucket, keys, &describe_deletion(&self.bucket, other)))
                }
                None => Ok(()),
            }
        };
        Ok(describe_all(&self.bucket, &client.edit_lifecycle(&self.bucket, edit).await?))
    }
}

/// The earliest rule counts, and not the one with the longest prefix, as a user might think.
fn check_lasts(lifecycle: &Lifecycle, bucket: &str, keys: KeyFilter, wanted_s: u64) -> Result<()> {
    // A date cuts any age short, for what is written just before it.
    let is_earlier = |deadline: &Deadline| !matches!(*deadline, Deadline::Age(s) if s >= wanted_s);
    let mut wider = lifecycle.deadlines().filter(|(other, _)| is_exception(keys, *other));
    wider
        .find(|(_, deadline)| is_earlier(deadline))
        .map_or(Ok(()), |rule| Err(overruled(bucket, keys, &describe(bucket, rule))))
}

fn check_shortens_none(
    lifecycle: &Lifecycle,
    bucket: &str,
    keys: KeyFilter,
    after_s: u64,
) -> Result<()> {
    let is_later = |deadline: &Deadline| !matches!(*deadline, Deadline::Age(s) if s <= after_s);
    let mut narrower = lifecycle.deadlines().filter(|&(other, _)| is_exception(other, keys));
    let Some(rule) = narrower.find(|(_, deadline)| is_later(deadline)) else { return Ok(()) };
    Err(Error::Invalid(format!(
        "if {}, that cuts short the rule that {}; nothing was changed, so shorten or remove that rule",
        describe(bucket, (keys, &Deadline::Age(after_s))),
        describe(bucket, rule)
    )))
}

/// Whether a user would expect the rule for `narrow` to hold in place of the one for `wide`.
fn is_exception(narrow: KeyFilter, wide: KeyFilter) -> bool {
    wide.includes(narrow) || wide.overlaps(narrow) && narrow.prefix.len() > wide.prefix.len()
}

fn overruled(bucket: &str, keys: KeyFilter, rule: &str) -> Error {
    let keys = pattern(bucket, keys);
    Error::Invalid(format!("{keys} would not last that long, because {rule}; nothing was changed"))
}

fn describe_deletion(bucket: &str, deletion: Deletion) -> String {
    let versions = if deletion.is_of_old_versions { " as an old version" } else { "" };
    let tags = if deletion.needs_tags { " if it has the rule's tags" } else { "" };
    describe(bucket, (deletion.keys, deletion.deadline)) + versions + tags
}

fn describe_all(bucket: &str, lifecycle: &Lifecycle) -> String {
    let lines = Vec::from_iter(lifecycle.deletions().map(|it| describe_deletion(bucket, it)));
    if lines.is_empty() { format!("nothing in {bucket} expires") } else { lines.join("\n") }
}

fn describe(bucket: &str, (keys, deadline): Rule) -> String {
    let keys = pattern(bucket, keys);
    match deadline {
        Deadline::Age(seconds) => format!("{keys} expires after {seconds} s"),
        Deadline::Date(date) => format!("{keys} expires at {date}"),
    }
}

fn pattern(bucket: &str, KeyFilter { prefix, suffix }: KeyFilter) -> String {
    format!("{bucket}/{}*{}", printable(prefix), printable(suffix))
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

fn parse_suffix(text: &str) -> Result<String, &'static str> {
    match text.is_empty() || text.contains(['*', '?', ',']) || text.trim() != text {
        true => {
            Err("a suffix has no wildcards and no list: give what the keys end with, as in .m4s")
        }
        false => Ok(text.into()),
    }
}

fn parse_expiry(text: &str) -> Result<Expiry, &'static str> {
    let (prefix, age) = text.rsplit_once('=').unwrap_or(("", text));
    check_prefix(prefix)?;
    // As in `$unset=90s`, which would otherwise empty the bucket.
    if text.starts_with('=') && prefix.is_empty() {
        return Err("the prefix is missing; for all keys, give only the age");
    }
    Ok(Expiry { prefix: prefix.into(), after_s: crate::units::parse_seconds(age)? })
}
