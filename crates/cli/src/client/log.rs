//! `shardwright log`: the one order of all writes, to append to, read, follow and trim.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use shardwright_client::{
    Client, Error, LogLine, LogOp, LogQuery, LogScope, Payload, Position, Refusal,
};

use super::connect::{Connected, write_failed};
use super::streams;
use crate::terminal::printable;
use crate::units;

const PAGE_LINES: usize = 1000;
/// How much of the past `tail` shows unless told where to begin.
const TAIL_LINES: u64 = 10;
/// Appended text up to this size is shown beside its line.
const PREVIEW_BYTES: u64 = 200;

pub type Log = Connected<Action>;

#[derive(Subcommand)]
pub enum Action {
    /// Append a value, and print its position.
    Append {
        /// The value [default: standard input].
        value: Option<String>,
        /// Take the value from this file.
        #[arg(long, conflicts_with = "value")]
        file: Option<PathBuf>,
        /// Repeating the command with the same key appends only once.
        #[arg(long, value_name = "KEY")]
        idempotency_key: Option<String>,
    },
    /// Print the log's lines.
    Read {
        /// The first position [default: the oldest that is kept].
        #[arg(long, value_name = "POSITION")]
        from: Option<Position>,
        /// At most this many lines.
        #[arg(long)]
        limit: Option<usize>,
        #[command(flatten)]
        view: View,
    },
    /// Write the value at a position to standard output.
    Get {
        /// The position of an append or a put, as `log read` shows it.
        position: Position,
    },
    /// Print lines as they are written, until interrupted.
    Tail {
        /// The first position [default: ten lines back].
        #[arg(long, value_name = "POSITION")]
        from: Option<Position>,
        #[command(flatten)]
        view: View,
    },
    /// Delete the lines and appended values before a position. Objects stay.
    Trim {
        /// The first position to keep.
        #[arg(long, value_name = "POSITION")]
        before: Position,
    },
}

#[derive(Args)]
pub struct View {
    /// Only appends, not the history of objects.
    #[arg(long)]
    appends: bool,
    /// Only the lines of this bucket.
    #[arg(long, conflicts_with = "appends")]
    bucket: Option<String>,
    /// Only the lines of that bucket's keys that start with this.
    #[arg(long, requires = "bucket")]
    prefix: Option<String>,
    /// Also show each line's time, and its author or its cause.
    #[arg(long, short)]
    long: bool,
    /// One JSON object a line.
    #[arg(long)]
    json: bool,
}

impl Log {
    pub async fn run(self) -> Result<()> {
        let client = self.connect.client()?;
        let mut out = io::stdout();
        match self.action {
            Action::Append { value, file, idempotency_key } => {
                let value = value.map_or_else(
                    || streams::payload(file.as_deref()),
                    |text| Ok(Payload::from(text)),
                )?;
                let appended = match idempotency_key {
                    Some(key) => client.append_once(&key, value).await,
                    None => client.append(value).await,
                };
                writeln!(out, "{}", appended.map_err(write_failed)?)?;
            }
            Action::Read { from, limit, view } => read(&client, from, limit, &view).await?,
            Action::Get { position } => get(&client, position).await?,
            Action::Tail { from, view } => tail(&client, from, &view).await?,
            Action::Trim { before } => {
                let before = before.min(client.log_end().await? + 1);
                client.trim(before).await.map_err(write_failed)?;
                writeln!(out, "trimmed the log before position {before}")?;
            }
        }
        Ok(out.flush()?)
    }
}

async fn get(client: &Client, position: Position) -> Result<()> {
    let value = client.value_at(position).await;
    // A server says `Gone` of a trimmed position too, although its object may exist.
    if matches!(&value, Err(Error::Refused(it)) if it.code == "Gone" && it.position.or(it.oldest).is_none())
    {
        match client.read_log(LogQuery { limit: Some(1), ..LogQuery::from(position) }).await {
            Err(error) if error.status() != Some(403) => return Err(error.into()),
            _ => {}
        }
    }
    streams::print_whole(&value?)?;
    Ok(())
}

async fn read(
    client: &Client,
    from: Option<Position>,
    limit: Option<usize>,
    view: &View,
) -> Result<()> {
    let (mut seeks_oldest, mut from) = (from.is_none(), from.unwrap_or(1));
    let mut wanted = limit.unwrap_or(usize::MAX);
    while wanted > 0 {
        let page = wanted.min(PAGE_LINES);
        let query = LogQuery { from, limit: Some(page), appends_only: view.appends };
        let lines = match client.read_log_within(query, &view.scope()).await {
            Err(Error::Refused(Refusal { oldest: Some(oldest), .. }))
                if seeks_oldest && oldest > from =>
            {
                from = oldest;
                continue;
            }
            lines => lines?,
        };
        seeks_oldest = false;
        for line in &lines {
            view.print(client, line).await?;
            from = line.position + 1;
        }
        // A `recover` line ends its answer if the lines after it have been trimmed.
        let may_go_on =
            lines.len() == page || lines.last().is_some_and(|it| it.op == LogOp::Recover);
        wanted = if may_go_on { wanted.saturating_sub(lines.len()) } else { 0 };
    }
    Ok(())
}

async fn tail(client: &Client, from: Option<Position>, view: &View) -> Result<()> {
    let from = match from {
        Some(from) => from,
        None => {
            let recent = client.history(None).await?.mark.position.saturating_sub(TAIL_LINES) + 1;
            first_kept(client, recent, view).await?
        }
    };
    let mut tail = client.tail(from, view.appends).within(view.scope());
    loop {
        match tail.next().await {
            Ok(line) => view.print(client, &line).await?,
            Err(error) if error.is_transient() => eprintln!("still trying: {error}"),
            Err(error) => return Err(error.into()),
        }
    }
}

/// The first position, at or after `from`, that has not been trimmed.
async fn first_kept(client: &Client, from: Position, view: &View) -> Result<Position> {
    match client.read_log(LogQuery { from, limit: Some(1), appends_only: view.appends }).await {
        Ok(_) => Ok(from),
        Err(Error::Refused(Refusal { oldest: Some(oldest), .. })) => Ok(oldest),
        Err(error) => Err(error.into()),
    }
}

impl View {
    fn scope(&self) -> LogScope {
        LogScope { bucket: self.bucket.clone(), prefix: self.prefix.clone(), ..LogScope::default() }
    }

    async fn print(&self, client: &Client, line: &LogLine) -> Result<()> {
        if self.json {
            return Ok(writeln!(io::stdout(), "{}", printable(&serde_json::to_string(line)?))?);
        }
        let subject = match (&line.bucket, &line.key, line.before) {
            _ if let Some((lost, doubtful)) = line.lost_from.zip(line.doubtful_from) => {
                format!(
                    "any writes from {lost} on are lost, and lines from {doubtful} on may have changed"
                )
            }
            _ if let Some(from) = line.lost_from => format!("any writes from {from} on are lost"),
            (Some(bucket), Some(key), _) => format!("{bucket}/{}", key.escape_debug()),
            (Some(bucket), None, _) => bucket.clone(),
            (None, _, Some(before)) => format!("before {before}"),
            (None, _, None) => preview(client, line).await.unwrap_or_default(),
        };
        let op = serde_json::to_value(line.op)?;
        let op = op.as_str().unwrap_or_default();
        let size = line.size.map(units::bytes);
        let was = line.was.map(|was| format!("  (was {was})")).unwrap_or_default();
        let time = line.time.as_deref().unwrap_or_default();
        let author = line.author.as_deref().or(line.cause.as_deref()).unwrap_or_default();
        let stamp = if self.long { format!("{time:<24}  {author:<20}  ") } else { String::new() };
        let text = format!(
            "{:>8}  {stamp}{op:<13} {:>9}  {subject}{was}",
            line.position,
            size.unwrap_or_default()
        );
        Ok(writeln!(io::stdout(), "{}", printable(text.trim_end()))?)
    }
}

async fn preview(client: &Client, line: &LogLine) -> Option<String> {
    if line.op != LogOp::Append || line.size? > PREVIEW_BYTES {
        return None;
    }
    let value = client.value_at(line.position).await.ok()?;
    Some(format!("{:?}", str::from_utf8(&value).ok()?))
}
