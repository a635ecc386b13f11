//! Shares that are on more than one of a server's disks.
//!
//! That happens when a share is moved, when a drive returns after its shares have been repaired
//! elsewhere, and when an operator copies files. One copy is dropped because of another only if
//!
//! - the one that is kept has just been read from its device and verified,
//! - the server wrote that one itself, under a name that the other has not, and reaches it through
//!   no link or mount,
//! - no mount may yet hide it, as one may an old copy of a drive, or a `shares/` without its
//!   [label](super::label), and
//! - nobody else put the dropped one where it is, unless it is being moved away from there.
//!
//! Otherwise both stay, and `status` counts them. Whoever made the copy is about to remove one of the
//! two, and the server cannot know which.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::PackId;
use shardwright_erasure::Level;
use shardwright_store::{Origin, ShareStore};

use super::Holder;
use super::stores::Store;

const INTERVAL: Duration = Duration::from_millis(250);

/// The packs that have several copies.
#[derive(Default)]
pub(super) struct Doubles {
    /// Those that have yet to be judged, and the one that is being judged.
    waiting: Mutex<(BTreeSet<PackId>, Option<PackId>)>,
    /// Those of which several copies must stay.
    kept: Mutex<BTreeSet<PackId>>,
}

impl Doubles {
    /// Notes that a pack's copies have changed, and how many there now are.
    pub(super) fn note(&self, pack: PackId, copies: usize) {
        if copies > 1 {
            self.waiting.lock().0.insert(pack);
        } else {
            self.kept.lock().remove(&pack);
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        let (waiting, judged) = &*self.waiting.lock();
        waiting.is_empty() && judged.is_none()
    }

    pub(super) fn count_kept(&self) -> u64 {
        self.kept.lock().len() as u64
    }

    fn next(&self) -> Option<PackId> {
        let (waiting, judged) = &mut *self.waiting.lock();
        *judged = waiting.pop_first();
        *judged
    }

    fn set_kept(&self, pack: PackId, is_kept: bool) {
        let mut kept = self.kept.lock();
        if !is_kept {
            kept.remove(&pack);
        } else if kept.insert(pack) && kept.len() == 1 {
            tracing::warn!(
                event = "shares_copied",
                %pack,
                "some shares are on two disks, and both copies are kept, since this server may not \
                 have made them; remove the files that were copied, or retire one of the drives"
            );
        }
    }
}

pub(super) async fn run(holder: Arc<Holder>) {
    loop {
        holder.env().tick(INTERVAL).await;
        while let Some(pack) = holder.shares.doubles.next() {
            holder.drop_copies(pack, None).await;
        }
    }
}

impl Holder {
    /// Whether a store may be what lies beneath the mount point of a disk that is late.
    fn may_be_hidden(&self, store: &Store) -> bool {
        match store {
            Store::Flash(_) => !self.label.is_trusted(),
            Store::Drive(drive) => drive.is_outdated(),
        }
    }

    /// Drops those copies of a share that the rules above allow. `moved_from` is a store from which
    /// the share has just been copied.
    pub(super) async fn drop_copies(&self, pack: PackId, moved_from: Option<&Store>) {
        let mut others = self.shares.storing(pack);
        let Some(keeper) = self.shares.holding(pack).filter(|_| others.len() > 1) else {
            return self.shares.doubles.set_kept(pack, false);
        };
        others.retain(|other| *other != keeper);
        // These must go in any case, so they justify writing a copy that is the server's own.
        let must_go = |other: &Store| {
            let shares = other.shares();
            moved_from == Some(other)
                || other.is_retiring() && !keeper.is_retiring()
                || shares.has_failed_layer(pack) && shares.origin(pack) == Origin::Own
        };
        let is_own = keeper.shares().origin(pack) == Origin::Own;
        let count = others.len();
        others.retain(|it| must_go(it) || is_own && it.shares().origin(pack) != Origin::Copied);
        self.shares.doubles.set_kept(pack, others.len() < count);
        let level = keeper.shares().level(pack);
        // The share of another history would be pruned from the disk that keeps it.
        let in_doubt = Vec::from_iter(others.extract_if(.., |other| other.is_in_doubt()));
        // A drive's shares are all reviewed when its doubt ends, but those on flash only on demand.
        if in_doubt.contains(&self.shares.on_flash()) {
            self.shares.hold.pass_over();
        }
        others.retain(|other| other.highest_stored(pack) <= level);
        if others.is_empty() {
            return;
        }
        let is_apart = !others.iter().any(|it| it.shares().may_share_file(keeper.shares(), pack));
        let read = move |shares: &ShareStore| verified_level(shares, pack, is_own && is_apart);
        if let Some(verified) = keeper.run_while_in_use(self.env(), read).await.flatten()
            && !self.may_be_hidden(&keeper)
        {
            self.shares.drop_in_favour_of(&keeper, verified, pack, &others);
        }
    }
}

/// The level up to which a share is intact and the server's own. If it is not intact, the store
/// reports the damage, and the pack is judged again. A store that has failed says so to its writer.
fn verified_level(shares: &ShareStore, pack: PackId, is_own: bool) -> Option<Level> {
    if Flaw::TrustSecondCopy.is_planted() {
        return shares.level(pack);
    }
    if !is_own || shares.may_be_linked(pack) {
        shares.make_own(pack).ok()?;
    }
    shares.verify(pack).ok()?.filter(|_| !shares.may_be_linked(pack))
}
