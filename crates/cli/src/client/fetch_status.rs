//! Fetches the cluster's status, even while many servers are dead, paused or cut off.
//!
//! Any one server can report on the whole cluster. So servers are asked one after another: the next
//! as soon as one fails, reports a problem or takes over 100 ms. At most 32 are asked, however
//! large the cluster is.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::IndexedRandom;
use shardwright_client::{Client, Config, Error, Links, Status};
use tokio::time::timeout;

/// A healthy server waits only briefly for other sets, so it answers well within this time.
const TIMEOUT: Duration = Duration::from_secs(3);
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(20);
const HEALTH_TIMEOUT: Duration = Duration::from_millis(500);
const STAGGER: Duration = Duration::from_millis(100);
/// This many of the first servers are asked, since voters know the most, and then as many others at
/// random.
const SAMPLE: usize = 16;

/// Returns the status from a server that can serve, or failing that from any server that answers.
pub async fn fetch_status(endpoints: &[String], config: &Config) -> Result<Status> {
    Ok(first_status(endpoints, config).await?.1)
}

/// The same, but that server has first tried the links between sets.
pub async fn fetch_checked_status(
    endpoints: &[String],
    config: &Config,
    links: Links,
) -> Result<Status> {
    let (endpoint, status) = first_status(endpoints, config).await?;
    if status.sets.len() <= 1 || status.problem.is_some() {
        return Ok(status);
    }
    let client = Client::single(endpoint, &config.clone().with_timeout(CHECK_TIMEOUT))?;
    client.checked_status(links).await.context("the links between sets could not be tried")
}

/// The same, but before that each server has looked at its disks again.
pub async fn fetch_confirmed_status(
    endpoints: &[String],
    config: &Config,
    links: Links,
) -> Result<Status> {
    let (endpoint, status) = first_status(endpoints, config).await?;
    if status.sets.is_empty() || status.problem.is_some() {
        return Ok(status);
    }
    let client = Client::single(endpoint, &config.clone().with_timeout(CONFIRM_TIMEOUT))?;
    match client.confirmed_status(links).await {
        // During an upgrade, the program may be newer than the server that runs.
        Err(error) if error.status().is_some_and(|it| it == 501) => {
            fetch_checked_status(endpoints, config, links).await
        }
        status => status.context("the servers' disks and links could not be tried"),
    }
}

async fn first_status<'a>(endpoints: &'a [String], config: &Config) -> Result<(&'a str, Status)> {
    let config = config.clone().with_timeout(TIMEOUT);
    let ask = async |address: &'a String| {
        Client::single(address, &config)?.status().await.map(|status| (address.as_str(), status))
    };
    let mut unasked = sample(endpoints).into_iter();
    let mut answers = FuturesUnordered::new();
    let mut fallback = None;
    loop {
        answers.extend(unasked.next().map(ask));
        match timeout(STAGGER, answers.next()).await {
            Ok(Some(Ok(answer))) if answer.1.leader.is_some() && answer.1.problem.is_none() => {
                return Ok(answer);
            }
            Ok(Some(answer)) if !matches!(fallback, Some(Ok(_))) => fallback = Some(answer),
            Ok(Some(_)) | Err(_) => {}
            Ok(None) => break,
        }
    }
    match fallback.context("the cluster has no servers")? {
        Err(error @ Error::Unknown(_)) => {
            Err(why_unhealthy(endpoints, &config).await.unwrap_or(error))
        }
        answer => answer,
    }
    .context("no server gave its status")
}

/// A server needs a leader to judge a key that it does not know, but tells anybody why it has none.
async fn why_unhealthy(endpoints: &[String], config: &Config) -> Option<Error> {
    let config = &config.clone().with_timeout(HEALTH_TIMEOUT);
    let ask = async |address: &String| Client::single(address, config)?.health().await;
    let answers = join_all(sample(endpoints).into_iter().map(ask)).await;
    answers.into_iter().filter_map(|it| it.err()).find(|error| error.to_string().contains("(503 "))
}

fn sample(endpoints: &[String]) -> Vec<&String> {
    let (first, rest) = endpoints.split_at(SAMPLE.min(endpoints.len()));
    first.iter().chain(rest.choose_multiple(&mut rand::rng(), SAMPLE)).collect()
}
