//! Getting the cluster's status when it is wanted most: with servers dead, paused or cut off.
//!
//! One server answers for all. So they are asked one after another, the next as soon as one
//! disappoints or dawdles, and never more than a few dozen however many there are.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::IndexedRandom;
use shardwright_client::{Client, Config, Status};
use tokio::time::timeout;

/// A server waits only briefly for other sets, so one that takes longer than this is not worth it.
const TIMEOUT: Duration = Duration::from_secs(3);
const STAGGER: Duration = Duration::from_millis(100);
/// So many of the first servers are asked, since voters know best, and as many of the rest.
const SAMPLE: usize = 16;

/// Prefers the view of a server that is able to serve.
pub async fn survey(endpoints: &[String], config: &Config) -> Result<Status> {
    let config = config.clone().with_timeout(TIMEOUT);
    let ask = async |address: &String| Client::single(address, &config)?.status().await;
    let mut unasked = sample(endpoints).into_iter();
    let (mut answers, mut fallback) = (FuturesUnordered::new(), None);
    loop {
        answers.extend(unasked.next().map(ask));
        match timeout(STAGGER, answers.next()).await {
            Ok(Some(Ok(status))) if status.leader.is_some() && status.problem.is_none() => {
                return Ok(status);
            }
            Ok(Some(answer)) if !matches!(fallback, Some(Ok(_))) => fallback = Some(answer),
            Ok(Some(_)) | Err(_) => {}
            Ok(None) => break,
        }
    }
    fallback.context("the cluster has no servers")?.context("no server gave its status")
}

fn sample(endpoints: &[String]) -> Vec<&String> {
    let (first, rest) = endpoints.split_at(SAMPLE.min(endpoints.len()));
    first.iter().chain(rest.choose_multiple(&mut rand::rng(), SAMPLE)).collect()
}
