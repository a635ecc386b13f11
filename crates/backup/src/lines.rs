//! Short digests of the log's lines between two heads.
//!
//! `cluster recover` makes a survivor's last writes again, at new positions. These digests show a restore
//! which of those the head's history had too, and which may be from another.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use shardwright_api::{Digest, Position};
use shardwright_client::{Client, Error, LogLine, LogQuery, LogScope, Refusal};

use crate::format::{DATA, Manifest, Piece};
use crate::store::{Store, json, sound};

const OBJECT_BYTES: usize = 8 << 20;

/// It covers a line and its position.
pub type LineDigest = [u8; 8];

/// The digest of a line, as if it were at this position.
pub fn digest(line: &LogLine, position: u64) -> LineDigest {
    let Digest(digest) =
        Digest::of(&json(&(position, line.op, &line.bucket, &line.key, &line.etag)));
    *digest.first_chunk().expect("it has 16 bytes")
}

/// Reads the lines from one position up to another. Returns whether none of them had been trimmed.
pub async fn read(
    client: &Client,
    (mut from, end): (Position, Position),
    mut note: impl AsyncFnMut(LogLine) -> Result<()>,
) -> Result<bool> {
    let mut is_whole = true;
    while from <= end {
        let lines = match client.read_log_within(LogQuery::from(from.0), &LogScope::STORED).await {
            Err(Error::Refused(Refusal { oldest: Some(oldest), .. })) if oldest > from.0 => {
                is_whole = false;
                from = Position(oldest);
                continue;
            }
            lines => lines.context("cannot read the cluster's log")?,
        };
        from = Position(lines.last().context("the cluster's log has gone back")?.position + 1);
        for line in lines.into_iter().filter(|line| line.position <= end.0) {
            note(line).await?;
        }
    }
    Ok(is_whole)
}

/// Stores the digests of those lines, for the head with this number. Also returns whether none was trimmed.
pub async fn write(
    client: &Client,
    positions: (Position, Position),
    (store, number): (&Store, u64),
    mut note: impl AsyncFnMut(LogLine) -> Result<()>,
) -> Result<(Vec<Piece>, bool)> {
    let (mut digests, mut pieces) = (Vec::new(), Vec::new());
    let note = async |line: LogLine| {
        digests.extend(digest(&line, line.position));
        if digests.len() >= OBJECT_BYTES {
            pieces.push(store.add(DATA, number, std::mem::take(&mut digests).into()).await?);
        }
        note(line).await
    };
    let is_whole = read(client, positions, note).await?;
    if !digests.is_empty() {
        pieces.push(store.add(DATA, number, digests.into()).await?);
    }
    Ok((pieces, is_whole))
}

/// Removes from `sought` the digests that a head has stored.
pub async fn strike(
    store: &Store,
    manifest: &Manifest,
    sought: &mut BTreeSet<LineDigest>,
) -> Result<()> {
    for piece in &manifest.lines {
        let bytes = sound(store.read(piece).await)?.unwrap_or_default();
        bytes.as_chunks().0.iter().for_each(|digest: &LineDigest| _ = sought.remove(digest));
    }
    Ok(())
}
