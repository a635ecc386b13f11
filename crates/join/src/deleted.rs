//! What was deleted stays deleted: a stream begins only from a playlist that is newer than its last output.
//!
//! The log says so, to any process. Where that has been trimmed, or was another cluster's, nobody knows, and the
//! stream waits for the next version.

use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context as _, Result};
use shardwright_client::{Error, LogOp, LogQuery, LogScope, Position};
use tracing::info;

use crate::context::Context;

/// Whether a name that is not in the output may have been there at some time after a position.
pub async fn may_have_been_since(context: &Context, name: &str, since: Position) -> Result<bool> {
    let output = &context.options.output;
    let key = output.key(name);
    let scope = LogScope {
        bucket: Some(output.bucket.clone()),
        prefix: Some(key.clone()),
        ..LogScope::STORED
    };
    let unknown = || {
        info!(
            "{output}{name} may have been deleted: its input is older than the log, so it waits for a newer"
        );
        Ok(true)
    };
    if since <= context.arrived_at.load(SeqCst) {
        return unknown();
    }
    let mut from = since + 1;
    loop {
        // A server searches until it has filled the answer, and the line is usually the next or so.
        let query = LogQuery { limit: Some(1), ..LogQuery::from(from) };
        let line = match context.patient.read_log_within(query, &scope).await {
            Err(Error::Refused(refusal)) if refusal.oldest.is_some() => return unknown(),
            lines => lines.with_context(|| format!("reading the log of {output}{name}"))?.pop(),
        };
        let Some(line) = line else { return Ok(false) };
        let is_of_old_version = line.op == LogOp::ChangeVersion || line.was_latest == Some(false);
        if line.key.as_ref() == Some(&key) && !is_of_old_version {
            info!("{output}{name} has been deleted, so it waits for a newer version of its input");
            return Ok(true);
        }
        from = line.position + 1;
    }
}
