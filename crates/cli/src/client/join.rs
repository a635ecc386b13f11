//! `join`: publishing one stream from the directories of several encoders.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use shardwright_join::Options;
use shardwright_playlist::place::Directory;

use super::following::Following;
use crate::units::parse_seconds;

#[derive(Args)]
pub struct Join {
    /// Where viewers find the stream. Each playlist or manifest of the inputs gets one of the same name here.
    #[arg(value_name = "BUCKET/OUT/")]
    output: Directory,
    /// An encoder's directory. Give this once for each. A new stream begins with the first that is live.
    #[arg(long = "input", value_name = "BUCKET/DIR/", required = true)]
    inputs: Vec<Directory>,
    /// All encoders cut the same frames into the same segments, with the same numbers and timestamps. A
    /// change between them then needs no discontinuity.
    #[arg(long)]
    epoch_locked: bool,
    /// End a stream for good when no input has added to it for this long, such as 10m [default: only when all
    /// inputs have ended]
    #[arg(long, value_name = "TIME", value_parser = parse_seconds)]
    end_after: Option<u32>,
    /// How much of each stream is listed, such as 2h [default: the most that an input has listed]
    #[arg(long, value_name = "TIME", value_parser = parse_seconds)]
    window: Option<u32>,
    /// Do not delete the segments that have left the window, so that `record` and `clip` can use them. The output
    /// then needs an expiry rule.
    #[arg(long)]
    keep_segments: bool,
    /// The longest that a segment will last, such as 6s. A playlist can never change this [default: what the
    /// inputs say when it begins]
    #[arg(long, value_name = "TIME", value_parser = parse_target)]
    target_duration: Option<u32>,
    /// Where viewers find the output's bucket, such as https://cdn.example/video/. DASH's base URLs for the
    /// inputs are then absolute, without which dash.js uses only the first.
    #[arg(long, value_name = "URL", value_parser = parse_url)]
    public_url: Option<String>,
    #[command(flatten)]
    following: Following,
}

impl Join {
    pub fn run(self) -> Result<()> {
        let seconds = |seconds: u32| Duration::from_secs(seconds.into());
        let options = Options {
            output: self.output,
            inputs: self.inputs,
            is_epoch_locked: self.epoch_locked,
            end_after: self.end_after.map(seconds),
            window: self.window.map(seconds),
            keeps_segments: self.keep_segments,
            target_s: self.target_duration.map(u64::from),
            public_url: self.public_url,
        };
        self.following.run(
            |endpoints, config| shardwright_join::Join::new(options, endpoints, config),
            shardwright_join::Join::metrics,
            async |join, signals| join.run(signals.next()).await,
        )
    }
}

fn parse_target(text: &str) -> Result<u32, &'static str> {
    Some(parse_seconds(text)?).filter(|&it| it <= 3600).ok_or("a segment lasts an hour at most")
}

fn parse_url(text: &str) -> Result<String> {
    let rest = text.strip_prefix("https://").or(text.strip_prefix("http://")).unwrap_or_default();
    let is_plain = rest.chars().all(|it| it.is_ascii_graphic() && !"?#@".contains(it));
    ensure!(
        is_plain && !rest.is_empty() && !rest.starts_with('/'),
        "a URL is like https://cdn.example/video/"
    );
    Ok(format!("{}/", text.trim_end_matches('/')))
}
