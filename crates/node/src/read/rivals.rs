//! Choosing between two packs that have the same checksum and the same live values.
//!
//! Either would do for a reader. But dead bytes share their columns with live ones, so the shares must all
//! code one of them. It is the one that most shares agree with, since the fewest are then wrong.
//!
//! With F faults, each may have just the shares that it takes to decode it. Such a *tie* is decided only
//! when every server has said what it holds: one that is away could have the loser, and count as sound.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::rows::{Extent, Pack};
use shardwright_env::Lane;
use shardwright_runtime::rpc::message::{Reply, Request};

use super::Reader;
use super::choices::Gathered;
use super::judge::{Judgement, Omitted};
use super::witnesses::{Testimony, are_redundant};

/// Each takes a further change that keeps the checksum.
const MAX_RIVALS: usize = 32;

/// The pack that shares are to be coded from.
pub(super) struct Chosen {
    pub(super) bytes: Bytes,
    /// Whether it has a rival, and no share to spare.
    pub(super) is_tied: bool,
}

impl Reader {
    /// Chooses among some bytes that the judge has passed, and any others that the shares give.
    pub(super) async fn choose_among_rivals(
        &self,
        pack: &Pack,
        whole: &Extent,
        bytes: Bytes,
    ) -> Option<Chosen> {
        let shape = self.context.identity.shape;
        let heard = self.hear_all(whole).await;
        let agreeing = self.agreeing(whole, &bytes, &heard).await;
        if agreeing.len() == heard.len()
            || are_redundant(shape, &agreeing)
            || Flaw::IgnoreRivalPacks.is_planted()
        {
            return Some(Chosen { bytes, is_tied: false });
        }
        let most_bytes = u64::from(whole.len) * shape.servers() as u64;
        let _memory = self.searches.memory.reserve(most_bytes).await.ok()?;
        let stripes = self.gather_all(whole, Lane::Background).await;
        let mut seen = vec![self.hash_of(bytes.clone()).await];
        // The hash orders equals, so that every server chooses alike.
        let (mut best, mut is_tied) = (((agreeing.len(), seen[0].0), bytes), false);
        while seen.len() <= MAX_RIVALS {
            let shares = Arc::new(Gathered::new(*whole, stripes.clone(), seen.clone(), None));
            if !shares.suffice(shape) {
                return None;
            }
            let Some(rival) = self.searches.glance(&self.context, shares).await else { break };
            let hash = self.hash_of(rival.clone()).await;
            seen.push(hash);
            match self.judge_in(pack, whole, &rival, Omitted::Search).await {
                Judgement::Right | Judgement::Partial => is_tied = true,
                Judgement::Wrong => continue,
                Judgement::Postponed => return None,
            }
            let agreeing = self.agreeing(whole, &rival, &heard).await;
            if are_redundant(shape, &agreeing) {
                return Some(Chosen { bytes: rival, is_tied: false });
            } else if (agreeing.len(), hash.0) > best.0 {
                best = ((agreeing.len(), hash.0), rival);
            }
        }
        let may_decide = !is_tied
            || Flaw::DecideTieAlone.is_planted()
            || self.have_others_nothing(whole, &heard).await;
        may_decide.then_some(Chosen { bytes: best.1, is_tied })
    }

    /// Whether every server that has not been heard says that it has no share of the pack.
    async fn have_others_nothing(&self, whole: &Extent, heard: &[Testimony]) -> bool {
        let shape = self.context.identity.shape;
        let mut unknown =
            Vec::from_iter(shape.rows().filter(|&row| heard.iter().all(|it| it.0 != row)));
        let mut replies = self.context.peers.ask_own_set(|| Request::Levels(vec![whole.pack]));
        while let Some((place, reply)) = replies.next().await {
            if let Reply::Levels { levels, is_drive_missing: false, .. } = reply
                && levels == [None]
            {
                unknown.retain(|&row| row != whole.pack.row(shape, place));
            }
        }
        unknown.is_empty()
    }
}
