//! Making sure that a cluster has not lost writes without saying so.
//!
//! Old copies of a cluster's disks have its id and its generation. So the mirror keeps a [`Mark`] of
//! each cluster, and asks whether its history continues from there. The source's is in the
//! [trail](crate::trail), and covers everything that the mirror has acted on.

use anyhow::{Context, Result, anyhow};
use shardwright_client::{Client, Error, History, LogLine, LogOp, LogQuery, Mark, Refusal};

use crate::destination::Destination;
use crate::state::{Known, Progress};
use crate::stores::{Doubt, other_history};

/// A cluster remembers its leaders for at least four times this many Raft entries.
const RENEWAL_ENTRIES: u64 = 256;

/// Whether an earlier mark can stand for a later one. A later one with no more writes would only make
/// a harmless loss look like one that matters. But the source must not forget the earlier one's leader.
pub fn will_do(earlier: Mark, later: Mark) -> bool {
    earlier.position >= later.position
        && (earlier.epoch == later.epoch || later.index < earlier.index + RENEWAL_ENTRIES)
}

/// Returns the end of the source's history. It fails with a [`Doubt`] unless that continues from `mark`.
pub async fn confirm(source: &Client, mark: Option<Mark>) -> Result<Mark> {
    let history = ask(source, mark).await?;
    match (mark, history.continues) {
        (Some(mark), Some(false)) => Err(lacks_write(mark.position).into()),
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
        let continues = ask(source, mark).await?.continues;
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

/// Returns the end of the destination's history. It fails with a [`Doubt`] unless that continues from
/// `mark`. An older version, or a proxy, may refuse to say, and then only samples vouch for the copy.
pub async fn confirm_copy(destination: &Destination, mark: Option<Mark>) -> Result<Option<Mark>> {
    let history = match destination.ask(|| destination.client.history(mark)).await {
        Err(Error::Refused(_)) => return Ok(mark),
        history => history.context("asking for the destination's history")?,
    };
    let why = match (mark, history.continues) {
        (Some(_), Some(false)) => "has lost writes: its disks may be old copies",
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

const FORGOTTEN: &str = "has had too many leaders since to tell whether its history is the same";

async fn ask(source: &Client, mark: Option<Mark>) -> Result<History> {
    match source.history(mark).await {
        Err(error) if error.status() == Some(404) => {
            let why = "the source does not say which history it has. Upgrade it first";
            Err(anyhow!(Error::Invalid(why.into())))
        }
        history => history.context("asking for the source's history"),
    }
}

async fn has_line(source: &Client, line: &LogLine) -> Result<bool> {
    let query = LogQuery { from: line.position, limit: Some(1), appends_only: false };
    match source.read_log(query).await {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_is_renewed_by_a_write_and_before_an_idle_source_can_forget_it() {
        let mark = |position, index, epoch| Mark { position, index, epoch };
        let later = [mark(5, 9000, 1), mark(5, 20, 2), mark(6, 11, 1), mark(5, 500, 2)];
        assert_eq!(later.map(|it| will_do(mark(5, 10, 1), it)), [true, true, false, false]);
    }
}
