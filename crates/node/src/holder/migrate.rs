//! Moving shares between a server's own disks: off a drive that is being retired, and from flash to
//! the drives if they belong to volumes, or if the flash is filling.
//!
//! A share is read and stored again like one from repair. The old copy is dropped only when the new
//! one has been read back, by the rule for all second copies in [`copies`](super::copies).

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, stream};
use shardwright_core::model::ids::PackId;
use shardwright_core::policy::room::Purpose;
use shardwright_runtime::rpc::message::Reply;
use shardwright_store::{Delivery, Origin, ShareStore, StoreError, drive as label};
use tokio::sync::oneshot;

use super::Holder;
use super::drive::{Call, Drive};
use super::intake::Placement;
use super::queue::bytes_of;
use super::stores::Store;

const INTERVAL: Duration = Duration::from_millis(250);
/// This many shares overflow at once, so that they share a drive's syncs.
const OVERFLOWING_SHARES: usize = 4;
const NO_ROOM: &str = "no other drive takes its shares, and the data directory or `capacity_bytes` \
                       has no room for them; add a drive, or make room";
const NO_LABEL: &str = "no other drive takes its shares, and the disk of shares/ may not be mounted; \
                        mount it, or add a drive";

/// Waits until an operator retires a drive, and returns once nothing on it can be needed.
pub(super) async fn retire(holder: &Holder, drive: &Arc<Drive>) -> Result<(), StoreError> {
    let (store, shares) = (Store::Drive(drive.clone()), drive.shares());
    let is_empty = || shares.packs_from(PackId::FIRST, 1).is_empty();
    let mut from = PackId::FIRST;
    loop {
        holder.env().tick(INTERVAL).await;
        // The shares of another history would be pruned wherever they were moved to. And if an old
        // copy were called retired, the real drive would be destroyed.
        let must_stay = store.is_in_doubt() || drive.is_outdated();
        if !drive.is_retiring() || drive.is_writing() || must_stay {
            continue;
        }
        shares.expect_no_files();
        if is_empty() {
            for pack in shares.packs_set_aside() {
                holder.drop_copies(pack, None).await;
            }
            let obstacle = store.run(holder.env(), ShareStore::why_not_vacated).await?;
            if obstacle.is_none() && !drive.is_writing() && is_empty() {
                // The drive's writer is in this same task, so it has begun nothing since that check.
                drive.is_vacated.store(true, Ordering::Relaxed);
                return drive.call(Call::Upkeep, |drive| label::mark_retired(drive.disk())).await;
            }
            *drive.obstacle.lock() = obstacle;
        } else if let Err(obstacle) = place_to_go(holder, 0) {
            *drive.obstacle.lock() = Some(obstacle.into());
            continue;
        }
        for pack in next_page(holder, shares, &mut from) {
            let moved = move_share(holder, &store, pack, |bytes| place_to_go(holder, bytes)).await;
            *drive.obstacle.lock() = moved.err().map(Into::into);
            if moved.is_err() {
                break;
            }
        }
    }
}

/// Where a share of a retiring drive can go, or why it has nowhere. If the retiring drives cannot all be
/// emptied onto flash, trying would only fill that, and stop the clients' writes.
fn place_to_go(holder: &Holder, bytes: u64) -> Result<Placement, &'static str> {
    let (taking, leaving): (Vec<_>, Vec<_>) =
        holder.shares.drives().into_iter().partition(|drive| drive.takes_shares());
    let held_bytes = leaving.iter().map(|drive| drive.shares().usage().held_bytes).sum();
    if taking.iter().any(|it| holder.fits(&Store::Drive(it.clone()), Purpose::Upkeep, bytes)) {
        Ok(Placement::Moved)
    } else if !holder.label.is_trusted() {
        Err(NO_LABEL)
    } else if !holder.fits(&holder.shares.on_flash(), Purpose::Write, held_bytes) {
        Err(NO_ROOM)
    } else {
        Ok(if taking.is_empty() { Placement::Moved } else { Placement::Sheltered })
    }
}

/// Moves volumes from flash to the drives. A volume's share is on flash if it is small, or if the
/// server had no drive in use when it arrived. Other packs' shares go too, while merging does not
/// keep the flash empty enough.
pub(super) async fn volumes_to_drives(holder: Arc<Holder>) {
    let flash = holder.shares.on_flash();
    let mut from = PackId::FIRST;
    loop {
        holder.env().tick(INTERVAL).await;
        let has_room = || {
            let headroom = holder.headroom();
            headroom.drives.is_some() && headroom.admits(Purpose::Upkeep)
        };
        if !has_room() {
            continue;
        }
        let should_move = |id, is_overflowing: bool| {
            holder.planner.lock().pack(id).is_some_and(|pack| pack.is_volume || is_overflowing)
        };
        let is_overflowing = holder.headroom().should_empty_flash();
        let mut packs = next_page(&holder, flash.shares(), &mut from);
        packs.retain(|&id| should_move(id, is_overflowing));
        // Somebody who has copied a share to flash may be about to take the drives away.
        packs.retain(|&pack| {
            flash.shares().origin(pack) == Origin::Own || holder.shares.storing(pack).len() < 2
        });
        let move_one = async |pack| {
            if has_room() && should_move(pack, holder.headroom().should_empty_flash()) {
                _ = move_share(&holder, &flash, pack, |_| Ok(Placement::Moved)).await;
            }
        };
        let at_once = if is_overflowing { OVERFLOWING_SHARES } else { 1 };
        stream::iter(packs).for_each_concurrent(at_once, move_one).await;
    }
}

/// The next packs of a store. After the last of them it begins again.
fn next_page(holder: &Holder, shares: &ShareStore, from: &mut PackId) -> Vec<PackId> {
    let step = holder.context.settings.upkeep_packs as usize;
    let mut packs = shares.packs_from(*from, step + 1);
    *from = if packs.len() > step { packs.pop() } else { None }.unwrap_or(PackId::FIRST);
    packs
}

/// Tries to move a share to the place for its size, and says why if there is none. If it stays, the next
/// pass over the store meets it again.
async fn move_share(
    holder: &Holder,
    source: &Store,
    pack: PackId,
    place: impl FnOnce(u64) -> Result<Placement, &'static str>,
) -> Result<(), &'static str> {
    let env = holder.env();
    let read = move |shares: &ShareStore| {
        (0..=shares.level(pack)?).map(|layer| shares.read(pack, layer, 0..usize::MAX)).collect()
    };
    let Some(layers) = source.run(env, read).await else { return Ok(()) };
    let (done, stored) = oneshot::channel();
    let delivery = Delivery { pack, first_layer: 0, layers };
    let placement = place(bytes_of(&delivery))?;
    holder.enqueue(delivery, Purpose::Upkeep, placement, |reply| drop(done.send(reply)));
    let reply = stored.await;
    if let Ok(Reply::Store(_)) = reply {
        holder.drop_copies(pack, Some(source)).await;
    }
    match source.shares().level(pack) {
        None => tracing::debug!("moved a share to another of this server's disks"),
        Some(_) => env.sleep(INTERVAL).await,
    }
    if let Ok(Reply::Full) = reply { Err(NO_ROOM) } else { Ok(()) }
}
