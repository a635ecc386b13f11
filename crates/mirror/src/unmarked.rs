//! Judging a copy that only earlier releases have written, and that so has no [mark](crate::witness).
//!
//! Their trail says how far the destination had got. If the copy has a later object that is not the
//! source's, the state directory is an old one.

use std::collections::HashSet;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde::de::IgnoredAny;
use shardwright_client::{Listed, Position};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::copier::Copier;
use crate::listing;
use crate::schedule::Key;
use crate::state::Known;
use crate::stores::Doubt;

/// A store refuses signed requests if its clock and ours are 15 minutes apart.
const CLOCK_SLACK_S: i64 = 20 * 60;
const KEYS_AT_ONCE: usize = 16;

/// Those of a trail's lines that matter here.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Line {
    /// It came before the write: a bucket, a key, and the value's position in the source.
    Put(String, String, Position, IgnoredAny),
    /// Where the destination was when the copy was complete so far. Only a cluster has a position.
    Stage { complete: Position, position: Option<Position>, time_s: i64 },
}

pub async fn check(
    copier: &Copier,
    (known, is_listing): (&Known, bool),
    trail: &[Line],
    (bucket, name): (&str, &str),
) -> Result<()> {
    let last_stage = trail.iter().enumerate().rev().find_map(|(at, line)| match *line {
        Line::Stage { complete, position, time_s } => Some((at, complete, position, time_s)),
        Line::Put(..) => None,
    });
    let Some((staged_at, complete, end, time_s)) = last_stage else { return Ok(()) };
    let under_way = trail.iter().enumerate().filter_map(|(at, line)| match line {
        Line::Put(of, key, position, _) if of == bucket => {
            (is_listing || at > staged_at || *position > complete).then_some(key)
        }
        _ => None,
    });
    let under_way: HashSet<_> = under_way.collect();
    let (destination, client) = (&copier.destination, &copier.destination.client);
    let judge = async |listed: Listed| {
        let late_s =
            OffsetDateTime::parse(&listed.last_modified, &Rfc3339)?.unix_timestamp() - time_s;
        let key = Key { bucket: bucket.into(), key: listed.key };
        if late_s < -CLOCK_SLACK_S
            || under_way.contains(&key.key)
            || known.unanswered.contains(&key)
        {
            return Ok(());
        }
        let is_later = match end {
            Some(_) => {
                destination.ask(|| client.head(name, &key.key)).await?.and_then(|it| it.position)
                    > end
            }
            None => late_s > CLOCK_SLACK_S,
        };
        if is_later
            && copier.source.head(bucket, &key.key).await?.is_none_or(|it| it.etag != listed.etag)
        {
            let why = format!(
                "{:?} was written to {name} after the last write that the state directory knows. \
                 That and the source's disks may be old copies",
                key.key
            );
            return Err(Doubt(why).into());
        }
        anyhow::Ok(())
    };
    let mut next = Some(None);
    while let Some(token) = next {
        let page = destination.ask(|| listing::walk(client, name, token.clone())).await;
        let page = page.context("listing the copy")?;
        next = page.next.map(Some);
        let verdicts = stream::iter(page.objects).map(judge).buffer_unordered(KEYS_AT_ONCE);
        verdicts.try_collect::<()>().await?;
    }
    Ok(())
}
