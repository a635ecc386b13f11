//! `record` and `clip`: start-over, clips and live-to-VOD.

use std::io::{self, Write};

use anyhow::{Context, Result};
use clap::Args;
use shardwright_playlist::dates;
use shardwright_playlist::place::Directory;
use shardwright_record::{ClipOptions, Recorder};

use super::following::Following;

#[derive(Args)]
pub struct Record {
    /// Every .m3u8 under this is recorded, if it has program dates. No media is copied.
    #[arg(value_name = "BUCKET/PREFIX/")]
    directory: Directory,
    #[command(flatten)]
    following: Following,
}

impl Record {
    pub fn run(self) -> Result<()> {
        self.following.run(
            |endpoints, config| Recorder::new(self.directory, endpoints, config),
            Recorder::metrics,
            async |recorder, signals| recorder.run(signals.next()).await,
        )
    }
}

#[derive(Args)]
pub struct Clip {
    /// The stream's multivariant playlist, or one media playlist.
    #[arg(value_name = "BUCKET/PLAYLIST", value_parser = parse_playlist)]
    playlist: (String, String),
    /// Where to write playlists of the same names.
    #[arg(value_name = "BUCKET/OUT/")]
    output: Directory,
    /// Begin with the segment that has this program date, such as 2027-01-08T20:00:00Z.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: i64,
    /// End with the segment that reaches this one. Until then the clip grows [default: the stream's end]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    to: Option<i64>,
    /// List copies of the segments, so that the clip outlasts the stream's.
    #[arg(long)]
    copy: bool,
    #[command(flatten)]
    following: Following,
}

impl Clip {
    pub fn run(self) -> Result<()> {
        let Clip { playlist: (bucket, key), output, from, to, copy, following } = self;
        let options = ClipOptions { bucket, key, output, from_ms: from, to_ms: to, copies: copy };
        following.run(
            |endpoints, config| shardwright_record::Clip::new(options, endpoints, config),
            shardwright_record::Clip::metrics,
            async |clip, signals| {
                if let Some(summary) = clip.run(signals.next()).await? {
                    // It is published, whether or not anybody reads this.
                    let _ = writeln!(io::stdout(), "{summary}");
                }
                Ok(())
            },
        )
    }
}

fn parse_playlist(text: &str) -> Result<(String, String)> {
    let words = text.strip_prefix("s3://").unwrap_or(text).split_once('/');
    let words = words.filter(|it| !it.0.is_empty() && it.1.ends_with(".m3u8"));
    let (bucket, key) =
        words.context("it must be an HLS playlist, like video/live/news/master.m3u8")?;
    Ok((bucket.into(), key.into()))
}

fn parse_time(text: &str) -> Result<i64> {
    dates::parse_zoned(text)
        .context("a time is like 2027-01-08T20:00:00Z or 2027-01-08T21:00:00+01:00, with its zone")
}
