//! Which kept shares the servers have, so that a search knows when it is out of date.
//!
//! Shares turn up in many ways: a server returns, a disk is mounted, files are put back. None of these
//! is relied on to say so. The leader asks every server, which answers from its memory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use shardwright_core::model::ids::{PackId, ServerId, SetId};
use shardwright_core::model::seal::checksum;
use shardwright_env::Lane;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{KeptShare, Reply, Request};

const PAGE_TIMEOUT: Duration = Duration::from_secs(4);
const SERVERS_IN_FLIGHT: usize = 32;

#[derive(Default)]
pub(super) struct Stock {
    /// For each kept pack, a sum that changes with its holders and their levels.
    packs: BTreeMap<(SetId, PackId), u64>,
    /// Every server has answered, with all its disks.
    pub(super) is_whole: bool,
}

impl Stock {
    pub(super) async fn take(context: &Context, sets: Vec<SetId>) -> Stock {
        let peers = &context.peers;
        let servers = Vec::from_iter(sets.into_iter().flat_map(|set| peers.span(set).servers()));
        let ask = |server| async move { (server, list(context, server).await) };
        let mut lists = stream::iter(servers).map(ask).buffered(SERVERS_IN_FLIGHT);
        let mut stock = Stock { packs: BTreeMap::new(), is_whole: true };
        while let Some((server, (shares, is_whole))) = lists.next().await {
            stock.is_whole &= is_whole;
            let (set, [high, low]) = (peers.set_of(server), server.0.to_be_bytes());
            for share in shares {
                *stock.packs.entry((set, share.pack)).or_default() +=
                    u64::from(checksum(&[high, low, share.level]));
            }
        }
        stock
    }

    /// The packs that are held otherwise than they were.
    pub(super) fn changed_since(&self, earlier: &Stock) -> BTreeSet<(SetId, PackId)> {
        let changed = self.packs.iter().filter(|(pack, sum)| earlier.packs.get(pack) != Some(sum));
        changed.map(|(&pack, _)| pack).collect()
    }
}

/// A server's kept shares, and whether those are surely all.
async fn list(context: &Context, server: ServerId) -> (Vec<KeptShare>, bool) {
    let (mut shares, mut is_whole, mut from) = (Vec::new(), true, Some(PackId::FIRST));
    while let Some(first) = from {
        let call = context.peers.call(server, Lane::Background, Request::KeptShares(first));
        let Some(Reply::KeptShares(page)) = context.env.timeout(PAGE_TIMEOUT, call).await else {
            return (shares, false);
        };
        shares.extend(page.shares);
        is_whole &= !page.is_drive_missing;
        from = page.next.filter(|&next| next > first);
    }
    (shares, is_whole)
}
