//! Ranges of extents that have no hash tree, as those from before level 13.
//!
//! The first range of such an extent takes all its bytes, which may be 60 times its own. So those are admitted
//! before they are fetched. And one server, the extent's *checker*, fetches them for the whole set: the others
//! ask it for their ranges. A checker asks nobody in turn, so requests cannot form a cycle.

use std::ops::Range;

use shardwright_api::{Client, Error, Result};
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::rows::Extent;
use shardwright_core::policy::health::Work;
use shardwright_env::{Lane, Rank};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Reply, Request};

use super::Reader;
use super::fetch::Fetched;
use super::verify::Look;
use crate::admission::Permit;

/// The most bytes of whole extents that are in flight only to learn their trees or their hashes.
pub(super) const MAX_WHOLE_BYTES: u64 = 32 << 20;

impl Reader {
    /// A part of an extent of any set, for a client.
    pub(super) async fn fetch_part(
        &self,
        extent: &Extent,
        range: Range<usize>,
        rank: Rank,
    ) -> Fetched {
        if extent.set == self.context.identity.set()
            && self.bytes_to_fetch(extent, &range) < extent.len as usize
            && let Some(checker) = self.checker_of(extent)
        {
            let is_treeless = match self.look_for_tree(extent, rank).await {
                Look::Unfetched => return Ok(None),
                look => matches!(look, Look::Treeless(_)),
            };
            if is_treeless {
                match self.ask_checker(checker, extent, &range, rank).await {
                    Some(Reply::Extent { bytes, .. }) if bytes.len() == range.len() => {
                        return Ok(Some(vec![bytes]));
                    }
                    Some(Reply::Busy) => return Err(Error::Overloaded),
                    _ => {}
                }
            }
        }
        self.fetch_from_set(extent, range, rank).await
    }

    /// The first quick server from the extent's first holder on, whom other sets ask too; unless it is this one.
    /// The leader is passed over, since its pings would wait behind the fragments.
    fn checker_of(&self, extent: &Extent) -> Option<ServerId> {
        let (Context { identity, peers, .. }, first) = (&*self.context, self.first_holder(extent));
        let leader = self.order.leader();
        let quick = identity.servers().filter(|&it| peers.is_quick(it) && Some(it) != leader);
        quick.min_by_key(|&it| (it < first, it)).filter(|&it| it != identity.me)
    }

    /// It may have to fetch the extent, and queue for that, so it is waited for as long as it seems well.
    async fn ask_checker(
        &self,
        checker: ServerId,
        extent: &Extent,
        range: &Range<usize>,
        rank: Rank,
    ) -> Option<Reply> {
        let Context { env, peers, settings, .. } = &*self.context;
        peers.turn_to_receive(checker, rank, range.len() as u64).await;
        let (start, end) = (range.start as u32, range.end as u32);
        let request =
            Request::Extent { extent: *extent, start, end, priority: peers.priority(rank) };
        let has_failed = async {
            while peers.can_do(checker, Work::Optional) {
                self.back_off().await;
            }
        };
        let reply =
            env.timeout(settings.request_timeout() / 2, peers.call(checker, Lane::Read, request));
        tokio::select! {
            biased;
            reply = reply => reply,
            () = has_failed => None,
        }
    }

    /// Admits the fetch of a whole extent. One is a large part of what a slow link carries within the usual wait for
    /// admission, and spares all later ranges the same. So it may queue for a quarter of a request's time.
    pub(super) async fn admit_whole(&self, extent: &Extent) -> Result<Permit> {
        let Context { env, settings, .. } = &*self.context;
        let permit = env.timeout(settings.request_timeout() / 4, self.wait_for_whole(extent));
        permit.await.ok_or(Error::Overloaded)
    }

    /// The same, however long it takes.
    pub(super) async fn wait_for_whole(&self, extent: &Extent) -> Permit {
        self.whole_limiter.hold_to_link();
        let bytes = self.bytes_to_move(extent, &(0..extent.len as usize));
        self.whole_limiter.wait_for(Client::default(), bytes).await.start()
    }
}
