//! The untimed work around a workload: the bucket, preloading, reading back and cleaning up.

use std::borrow::Borrow;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use shardwright_client::Client;
use tokio::time::{Instant, sleep, timeout};

use crate::history::Object;
use crate::report::Report;
use crate::stage::{Bench, Plan};
use crate::tally::{Class, Tally};
use crate::worker::Worker;

/// Requests about the bucket are small, and a paused server must not delay a shard's start.
const BUCKET_TIMEOUT: Duration = Duration::from_secs(3);
const SETTLE_TIMEOUT: Duration = Duration::from_secs(10);
const SETTLE_POLL: Duration = Duration::from_millis(250);

pub fn ensure_bucket(bench: &Bench) -> Result<()> {
    let bucket = &bench.common.bucket;
    with_client(bench, async |client| {
        if !client.has_bucket(bucket).await? {
            let created = client.create_bucket(bucket).await;
            // Another shard may have got there first.
            if !client.has_bucket(bucket).await? {
                created?;
            }
        }
        Ok(())
    })
    .with_context(|| format!("cannot use the bucket {bucket:?}"))
}

pub fn preload(bench: &Arc<Bench>, objects: &[Object]) -> Result<()> {
    let put = async |worker: &Worker, object: &Object| {
        worker.put(Class::Put, object, Instant::now()).await;
    };
    all_done("preload", &for_each(bench, "preload", objects, put)?)
}

pub fn delete(bench: &Arc<Bench>, objects: &[impl Borrow<Object> + Sync]) -> Result<()> {
    let delete =
        async |worker: &Worker, object: &Object| worker.delete(object, Instant::now()).await;
    all_done("delete", &for_each(bench, "delete", objects, delete)?)
}

/// Reads and verifies each object, and enters the results in `report`.
pub fn read_back(
    bench: &Arc<Bench>,
    objects: &[impl Borrow<Object> + Sync],
    report: &mut Report,
) -> Result<()> {
    let get = async |worker: &Worker, object: &Object| {
        worker.get(Class::Get, object, Instant::now(), None).await;
    };
    let tally = for_each(bench, "read back", objects, get)?;
    report.read_back = tally.requests(Class::Get);
    report.unreadable = objects.len() as u64 - report.read_back - tally.wrong;
    report.tally.add_wrong(&tally);
    Ok(())
}

/// Deletes the run's objects, unless they are to be kept. A failure affects no figure, so it is
/// only a warning.
pub fn clean_up(bench: &Arc<Bench>) {
    if bench.common.keep {
        return;
    }
    let (bucket, prefix) = (&bench.common.bucket, bench.prefix());
    let listed = with_client(bench, async |client| Ok(client.list_all(bucket, &prefix).await?));
    let cleaned = listed.and_then(|listed| {
        let names = listed.iter().filter_map(|listed| listed.key.strip_prefix(&prefix));
        delete(bench, &names.map(|name| bench.object(name, 0)).collect::<Vec<_>>())
    });
    if let Err(error) = cleaned {
        eprintln!("warning: objects are left under {bucket}/{prefix}: {error:#}");
    }
}

/// Gives a Shardwright cluster a while to finish its background work. Other stores have no status,
/// so it does not wait for them.
pub fn let_settle(bench: &Bench) -> Result<()> {
    with_client(bench, async |client| {
        let settling = async {
            while client.status().await.is_ok_and(|status| !status.settled) {
                sleep(SETTLE_POLL).await;
            }
        };
        let _ = timeout(SETTLE_TIMEOUT, settling).await;
        Ok(())
    })
}

fn for_each(
    bench: &Arc<Bench>,
    label: &str,
    objects: &[impl Borrow<Object> + Sync],
    request: impl AsyncFn(&Worker, &Object) + Sync,
) -> Result<Tally> {
    let outcome = bench.stage(Plan::untimed(label), async |worker| {
        let mine = worker.thread.select(objects).take_while(|_| !worker.plan.is_abandoned());
        let concurrency = bench.common.untimed_concurrency.div_ceil(worker.thread.count);
        stream::iter(mine)
            .for_each_concurrent(concurrency, |object| request(&worker, object.borrow()))
            .await;
    })?;
    Ok(outcome.tally)
}

fn all_done(what: &str, tally: &Tally) -> Result<()> {
    ensure!(tally.failed == 0, "cannot {what}: {}", tally.failed_examples[0]);
    Ok(())
}

fn with_client<T>(bench: &Bench, job: impl AsyncFnOnce(Client) -> Result<T>) -> Result<T> {
    let config = bench.target.config.clone().with_timeout(BUCKET_TIMEOUT);
    let client = Client::new(&bench.target.endpoints, &config)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(job(client))
}
