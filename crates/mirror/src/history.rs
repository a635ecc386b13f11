//! Making sure that a cluster has not lost writes without saying so.
//!
//! Old copies of a cluster's disks have its id and its generation. So the mirror keeps a [`Mark`] of
//! each cluster, and asks whether its history continues from there. The source's is kept by the
//! [guard](crate::guard), and covers everything that the mirror has acted on.

use anyhow::{Context, Result, anyhow};
use shardwright_client::{
    Client, Error, History, LogLine, LogOp, LogQuery, LogScope, Mark, Refusal,
};

use crate::destination::Destination;
use crate::state::{Known, Progress};
use crate::stores::{Doubt, other_history};

/// Returns a pinned mark of all the source's writes. It fails with a [`Doubt`] unless its history
/// continues from `mark`.
pub async fn confirm(source: &Client, mark: Option<Mark>) -> Result<Mark> {
    let history = answered(source.pin_history(mark).await)?;
    match (mark, history.continues) {
        (_, Some(false)) => Err(lacks_write(mark.unwrap_or(history.mark).position).into()),
        (Some(_), None) => Err(Doubt(format!("the source {FORGOTTEN}")).into()),
        _ => Ok(history.mark),
    }
}

/// What shows that the source has all that earlier runs have read.
pub struct Proof {
    /// The mark, if the source's history continues from it and it covers all the progress.
    pub mark: Option<Mark>,
    /// It still has the last line that was read, or the object which that line put. Progress from
    /// before there were marks has nothing else to go by.
    pub has_line: bool,
}

impl Proof {
    /// It fails with a [`Doubt`] if the source shows that it has another history.
    pub async fn seek(
        source: &Client,
        mark: Option<Mark>,
        known: &Known,
        progress: &Progress,
    ) -> Result<Proof> {
        let continues = answered(source.history(mark).await)?.continues;
        if let (Some(mark), Some(false)) = (mark, continues) {
            return Err(lacks_write(mark.position).into());
        }
        let line = known.furthest_line.as_ref().or(progress.last_line.as_ref());
        let read = line.map(|line| line.position).max(progress.followed);
        Ok(Proof {
            mark: mark.filter(|mark| continues.is_some() && Some(mark.position) >= read),
            has_line: match line {
                Some(line) => has_line(source, line).await?,
                None => known.buckets.is_empty(),
            },
        })
    }
}

/// Like [`confirm_copy`], but the mark is pinned if the destination's key is allowed to do that.
pub async fn pin_copy(destination: &Destination, mark: Option<Mark>) -> Result<Option<Mark>> {
    match destination.ask(|| destination.client.pin_history(mark)).await {
        Err(Error::Refused(_)) => confirm_copy(destination, mark).await,
        history => judge_copy(mark, history),
    }
}

/// Returns the end of the destination's history. It fails with a [`Doubt`] unless that continues from
/// `mark`. An older version, or a proxy, may refuse to say, and then only samples vouch for the copy.
pub async fn confirm_copy(destination: &Destination, mark: Option<Mark>) -> Result<Option<Mark>> {
    match destination.ask(|| destination.client.history(mark)).await {
        Err(Error::Refused(_)) => Ok(mark),
        history => judge_copy(mark, history),
    }
}

fn judge_copy(mark: Option<Mark>, history: Result<History, Error>) -> Result<Option<Mark>> {
    let history = history.context("asking for the destination's history")?;
    let why = match (mark, history.continues) {
        (_, Some(false)) => "has lost writes: its disks may be old copies",
        (Some(_), None) => FORGOTTEN,
        _ => return Ok(Some(history.mark)),
    };
    Err(Doubt(format!("the destination {why}")).into())
}

pub fn lacks_write(position: u64) -> Doubt {
    other_history(format!(
        "it does not have the history that was seen up to position {position}. Its disks may be \
         old copies"
    ))
}

const FORGOTTEN: &str =
    "has had too many leaders or other mirrors since to tell whether its history is the same";

fn answered(history: Result<History, Error>) -> Result<History> {
    match history {
        Err(error) if matches!(error.status(), Some(404 | 405)) => {
            let why = "the source does not say which history it has. Upgrade it first";
            Err(anyhow!(Error::Invalid(why.into())))
        }
        history => history.context("asking for the source's history"),
    }
}

/// Whether the source is known to have this line. It fails with a [`Doubt`] if it has another.
pub async fn has_line(source: &Client, line: &LogLine) -> Result<bool> {
    let query = LogQuery { from: line.position, limit: Some(1), appends_only: false };
    match source.read_log_within(query, &LogScope::STORED).await {
        Err(Error::Refused(Refusal { oldest: Some(_), .. })) => {}
        Ok(lines) if lines.first() != Some(line) => return Err(lacks_write(line.position).into()),
        lines => return lines.map(|_| true).context("reading the source's log"),
    }
    let (LogOp::Put, Some(bucket), Some(key)) = (line.op, &line.bucket, &line.key) else {
        return Ok(false);
    };
    let held = source.head_with_metadata(bucket, key).await.context("reading the source")?;
    Ok(held.is_some_and(|(it, _)| it.position == Some(line.position) && Some(it.etag) == line.etag))
}
