//! Comparing a whole pack with shares that it was not read from.
//!
//! A pack has no hash, and a change to its dead bytes can keep its checksum. But a pack that was decoded
//! from a changed share differs from the right one in every share that took no part. So one such *witness*
//! shows the change, by its fingerprint alone.

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::rows::Extent;
use shardwright_core::policy::health::Work;
use shardwright_env::Lane;
use shardwright_erasure::{CodeRow, Fingerprint, Level, Shape};
use shardwright_runtime::rpc::message::Reply;

use super::Reader;
use super::fetch::transfer_time;
use super::rebuild::Sources;

/// A row, and the fingerprints of its share's layers.
pub(super) type Testimony = (CodeRow, Vec<Fingerprint>);

impl Reader {
    /// Whether a further share or layer contradicts a pack. If there is none, F servers are faulty already.
    pub(super) async fn is_contradicted(
        &self,
        whole: &Extent,
        bytes: &Bytes,
        sources: Sources,
    ) -> bool {
        if Flaw::RepairWithoutWitness.is_planted() {
            return false;
        }
        let shares = match &sources {
            Some(sources) => match self.hear_witness(whole, sources).await {
                Some(witness) => return self.agreeing(whole, bytes, &[witness]).await.is_empty(),
                // The rest may only have missed the write. The sources then have upper layers.
                None => self.hear_rows(whole, sources.iter().copied()).await,
            },
            None => self.hear_all(whole).await,
        };
        has_spare(self.context.identity.shape, &shares)
            && self.agreeing(whole, bytes, &shares).await.len() < shares.len()
    }

    /// The fingerprint of one fragment that is not among the `sources`. Reads take the first rows, so
    /// this begins with the last.
    async fn hear_witness(&self, whole: &Extent, sources: &[CodeRow]) -> Option<Testimony> {
        let (context, len) = (&self.context, whole.len as usize);
        let rows = context.identity.shape.rows().filter(|row| !sources.contains(row));
        let mut unasked = Vec::from_iter(rows);
        unasked
            .sort_by_key(|&row| context.peers.can_do(self.holder_of(whole, row), Work::Optional));
        let wait =
            self.hedge_after(Lane::Background) + transfer_time(context.code.layer_len(len, 0));
        let (mut coming, mut more) = (FuturesUnordered::new(), 1);
        loop {
            let asked = unasked.split_off(unasked.len().saturating_sub(more));
            coming.extend(asked.into_iter().map(|row| self.hear(whole, row)));
            match context.env.timeout(wait, coming.next()).await {
                Some(Some(Some((row, layers)))) => return Some((row, layers[..1].to_vec())),
                Some(None) => return None,
                Some(Some(None)) | None => more = 2,
            }
        }
    }

    pub(super) async fn hear_all(&self, whole: &Extent) -> Vec<Testimony> {
        self.hear_rows(whole, self.context.identity.shape.rows()).await
    }

    async fn hear_rows(
        &self,
        whole: &Extent,
        rows: impl Iterator<Item = CodeRow>,
    ) -> Vec<Testimony> {
        join_all(rows.map(|row| self.hear(whole, row))).await.into_iter().flatten().collect()
    }

    async fn hear(&self, whole: &Extent, row: CodeRow) -> Option<Testimony> {
        let counts = 1..=self.context.identity.shape.threshold();
        match self.ask_for_fingerprints(whole, row).await {
            Reply::Fingerprints { layers, .. } if counts.contains(&layers.len()) => {
                Some((row, layers))
            }
            _ => None,
        }
    }

    /// Those of the shares that are as these bytes would be coded.
    pub(super) async fn agreeing(
        &self,
        whole: &Extent,
        bytes: &Bytes,
        heard: &[Testimony],
    ) -> Vec<Testimony> {
        if heard.is_empty() {
            return Vec::new();
        }
        let (context, bytes, mut heard) = (self.context.clone(), bytes.clone(), heard.to_vec());
        let layout = whole.pack.layout(context.identity.shape, bytes.len());
        let compare = move || {
            let fragments = layout.to_fragments(&bytes);
            heard.retain(|(row, prints)| {
                let coded =
                    context.code.encode_rows(&fragments, row.0..row.0 + 1, level_of(prints));
                coded.shares[0].iter().map(|it| Fingerprint::of(it)).eq(prints.iter().copied())
            });
            heard
        };
        self.compute(whole.len, compare).await
    }
}

fn level_of(prints: &[Fingerprint]) -> Level {
    (prints.len() - 1) as Level
}

/// Whether some of these shares give their pack without the rest.
fn has_spare(shape: Shape, shares: &[Testimony]) -> bool {
    shape.rebuild_level(levels_of(shares).get(1..).unwrap_or_default()).is_some()
}

/// Whether they give it without any one of them, so that no single change can have made them agree.
pub(super) fn are_redundant(shape: Shape, shares: &[Testimony]) -> bool {
    levels_of(shares).split_last().is_some_and(|(_, rest)| shape.rebuild_level(rest).is_some())
}

/// The lowest is first.
fn levels_of(shares: &[Testimony]) -> Vec<Option<Level>> {
    let mut levels = Vec::from_iter(shares.iter().map(|it| Some(level_of(&it.1))));
    levels.sort();
    levels
}
