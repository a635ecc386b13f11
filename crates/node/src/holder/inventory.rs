//! Asking the servers of this set what they hold, in order to tell which packs cannot be rebuilt.
//!
//! Each server answers from its share index in memory. So a damaged share counts as held until a
//! read or the scrub has found the damage.

use std::collections::BTreeMap;

use futures::StreamExt;
use shardwright_api::{DriveState, DriveStatus};
use shardwright_consensus::order::Order;
use shardwright_core::model::ids::{PackId, Serial};
use shardwright_core::model::set::Holding;
use shardwright_core::model::watermarks::Watermarks;
use shardwright_core::prune::planner::LocalShares;
use shardwright_core::recovery::loss::{self, LostPack};
use shardwright_runtime::rpc::message::{KeptShare, KeptShares, MAX_LISTED_PACKS, Reply, Request};

use super::Holder;

impl Holder {
    /// The level that this server holds of each pack.
    pub(crate) fn levels(&self, packs: &[PackId]) -> Reply {
        Reply::Levels {
            incarnation: self.incarnation,
            is_drive_missing: self.is_drive_missing(),
            levels: packs.iter().map(|&pack| self.shares.level(pack)).collect(),
        }
    }

    fn is_drive_missing(&self) -> bool {
        let is_missing =
            |it: &DriveStatus| matches!(it.state, DriveState::Opening | DriveState::Failed);
        self.drive_statuses().iter().any(is_missing)
            || self.shares.drives().iter().any(|drive| drive.is_outdated())
            || self.may_mount_kept_shares()
    }

    /// After a recovery, writes are undone and shares are freed for what servers lack. So a `shares/`
    /// with no label is then a disk that is late, until an operator reopens the set.
    fn may_mount_kept_shares(&self) -> bool {
        !self.label.is_trusted() && self.planner.lock().set_view().losses.recovered_at > 0
    }

    /// One page of the shares that this server keeps only because of a recovery.
    pub(crate) fn kept_shares(&self, from: PackId) -> Reply {
        let is_drive_missing = self.is_drive_missing();
        let mut ids = self.shares.packs_from(from, MAX_LISTED_PACKS + 1);
        let planner = self.planner.lock();
        let losses = &planner.set_view().losses;
        if losses.recovered_at == 0 {
            // It has yet to load the recovered pack table.
            return Reply::Refused;
        }
        ids.retain(|&id| losses.keeps(id));
        let next = if ids.len() > MAX_LISTED_PACKS { ids.pop() } else { None };
        ids.retain(|&id| !planner.is_live(id));
        drop(planner);
        let describe = |pack| {
            let store = self.shares.holding(pack)?;
            let level = store.shares().level(pack)?;
            Some(KeptShare { pack, level, fragment_len: store.shares().fragment_len(pack)? })
        };
        let shares = ids.into_iter().filter_map(describe).collect();
        let is_drive_missing = is_drive_missing || self.is_drive_missing();
        Reply::KeptShares(KeptShares { shares, next, is_drive_missing })
    }

    /// This server's current watermarks. Those in the log may date from before a loss.
    pub(crate) fn watermarks(&self) -> Watermarks {
        let mut planner = self.planner.lock();
        self.note_damage(&mut planner);
        planner.watermarks()
    }

    /// Those of these packs that are live and cannot be rebuilt.
    pub(crate) async fn find_lost(
        &self,
        order: &Order,
        packs: &[PackId],
    ) -> BTreeMap<PackId, LostPack> {
        assert!(packs.len() <= MAX_LISTED_PACKS, "a request about packs stays small");
        let shape = self.context.identity.shape;
        let mut holdings = vec![vec![Holding::Unknown; shape.servers()]; packs.len()];
        let mut replies = self.context.peers.ask_own_set(|| Request::Levels(packs.to_vec()));
        while let Some((place, reply)) = replies.next().await {
            let Reply::Levels { levels, is_drive_missing, .. } = reply else { continue };
            for (of_pack, level) in holdings.iter_mut().zip(levels) {
                // A share that a server lacks may be on a drive that has only failed to mount.
                if level.is_some() || !is_drive_missing {
                    of_pack[place] = Holding::Known(level);
                }
            }
            if holdings.iter().all(|of_pack| loss::can_rebuild(shape, of_pack)) {
                return BTreeMap::new();
            }
        }
        // Catch up first: the others may have dropped a pack's shares because it has just been
        // deleted.
        self.await_table(order.current().await.applied).await;
        let planner = self.planner.lock();
        let judge = |(&id, of_pack): (&PackId, &Vec<Holding>)| {
            Some((id, loss::judge(shape, id, of_pack).filter(|_| planner.is_live(id))?))
        };
        packs.iter().zip(&holdings).filter_map(judge).collect()
    }

    /// Checks the next page of packs that too few watermarks cover, from a serial on. Returns those
    /// that cannot be rebuilt, and the serial of the next page if there is one.
    pub(crate) async fn find_lost_from(
        &self,
        order: &Order,
        from: Serial,
    ) -> (BTreeMap<PackId, LostPack>, Option<Serial>) {
        let set_view = order.current().await;
        self.await_table(set_view.applied).await;
        let take = |(_, reply)| {
            if let Reply::Watermarks(watermarks) = reply { Some(watermarks) } else { None }
        };
        let replies: Vec<_> =
            self.context.peers.ask_own_set(|| Request::Watermarks).collect().await;
        let watermarks: Vec<_> = replies.into_iter().filter_map(take).collect();
        let runs = loss::doubtful_runs(set_view.span.shape, &watermarks, set_view.set.last_serial);
        let mut doubtful: Vec<_> = {
            let planner = self.planner.lock();
            let packs = runs.into_iter().flat_map(|run| {
                let later = planner.packs_from(from.max(*run.start()));
                later.take_while(move |(_, pack)| run.contains(&pack.serial))
            });
            packs.take(MAX_LISTED_PACKS + 1).collect()
        };
        let next = if doubtful.len() > MAX_LISTED_PACKS { doubtful.pop() } else { None };
        let ids: Vec<_> = doubtful.into_iter().map(|(id, _)| id).collect();
        (self.find_lost(order, &ids).await, next.map(|(_, pack)| pack.serial))
    }
}
