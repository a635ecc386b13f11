//! `bucket quota`.

use clap::Args;
use shardwright_client::{BucketUsage, Client, Result};

use crate::units::{self, bytes};

#[derive(Args)]
pub struct Quota {
    /// The bucket's name.
    bucket: String,
    /// The most bytes, such as 500GB or 2TiB, or `none` [default: unchanged]
    #[arg(long, value_name = "N", value_parser = parse_bytes)]
    bytes: Option<Limit>,
    /// The most objects, or `none` [default: unchanged]
    #[arg(long, value_name = "N", value_parser = parse_count)]
    objects: Option<Limit>,
}

type Limit = Option<u64>;

impl Quota {
    /// Returns what to tell the user.
    pub async fn run(&self, client: &Client) -> Result<String> {
        if self.bytes.or(self.objects).is_some() {
            client.set_quota(&self.bucket, self.bytes, self.objects).await?;
        }
        let usage = client.usage(&self.bucket).await?;
        let limit =
            |most: Option<String>| most.map_or("with no limit".into(), |it| format!("of {it}"));
        Ok(format!(
            "{} holds {} {}, and {} objects {}{}",
            usage.name,
            bytes(usage.all_bytes()),
            limit(usage.quota.bytes.map(bytes)),
            usage.all_objects(),
            limit(usage.quota.objects.map(|most| most.to_string())),
            String::from_iter(unlisted(&usage).map(|it| format!("\nthat includes {it}"))),
        ))
    }
}

/// What a bucket holds that a listing of its objects does not show.
pub fn unlisted(usage: &BucketUsage) -> impl Iterator<Item = String> {
    let kinds = [
        (usage.versions, usage.version_bytes, "old versions and markers"),
        (usage.uploads, usage.upload_bytes, "unfinished uploads"),
    ];
    let held = kinds.into_iter().filter(|&(count, ..)| count > 0);
    held.map(|(count, size, kind)| format!("{} in {count} {kind}", bytes(size)))
}

fn parse_count(text: &str) -> Result<Limit, &'static str> {
    (text != "none").then(|| text.parse().map_err(|_| "give a whole number, or `none`")).transpose()
}

fn parse_bytes(text: &str) -> Result<Limit, &'static str> {
    let with_unit = units::parse_bytes(text).and_then(|it| it.try_into().ok());
    parse_count(text)
        .ok()
        .or(with_unit.map(Some))
        .ok_or("a size is like 1000, 500GB or 2TiB, or `none`")
}
