//! One run of the restore, as the cluster knows it. Its writes take effect only while it is open, and the
//! cluster remembers which positions they took.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use shardwright_api::{AttemptId, BackupAnswer, BackupChange, BackupQuery, Position, RestoredRun};
use shardwright_client::Client;
use tokio::time::timeout;

use crate::snapshot::UNEXPECTED;

/// How long a run that has failed tries to close its attempt.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);

/// Opens an attempt, which closes all earlier ones, and closes it once `work` is done.
pub async fn within<T>(
    client: &Client,
    work: impl AsyncFnOnce(AttemptId) -> Result<T>,
) -> Result<T> {
    let (id, (after, _)) = (rand::random(), page(client, Position(u64::MAX)).await?);
    let opened = client.change_for_backup(&BackupChange::Open { id, after }).await;
    opened.context("cannot begin the restore: has another just begun?")?;
    let close = async || client.change_for_backup(&BackupChange::Close(id)).await;
    let error = match work(id).await {
        Ok(done) => return close().await.context("cannot end the restore").map(|()| done),
        Err(error) => error,
    };
    let last = async {
        close().await?;
        anyhow::Ok(page(client, Position(u64::MAX)).await?.0)
    };
    Err(match timeout(CLOSE_TIMEOUT, last).await {
        Ok(Ok(last)) if last == Some(id) => error,
        Ok(Ok(_)) => error.context("another restore has taken over, or the cluster has gone back"),
        _ => error.context("the restore's last writes may take effect until it is run again"),
    })
}

/// All the positions that restores have taken, in order.
pub async fn restored_runs(client: &Client) -> Result<Vec<RestoredRun>> {
    let mut runs = Vec::<RestoredRun>::new();
    loop {
        let (_, more) =
            page(client, runs.last().map_or(Position(0), |it| it.positions.end)).await?;
        if more.is_empty() {
            return Ok(runs);
        }
        runs.extend(more);
    }
}

async fn page(client: &Client, from: Position) -> Result<(Option<AttemptId>, Vec<RestoredRun>)> {
    match client.ask_for_backup(&BackupQuery::Restores { from }).await {
        Ok(BackupAnswer::Restores(last, runs)) => Ok((last, runs)),
        Ok(_) => bail!(UNEXPECTED),
        Err(error) => Err(error).context("cannot ask the cluster about earlier restores"),
    }
}
