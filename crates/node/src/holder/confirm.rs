//! Looking at the disks again, for an operator who is about to act on this server's being `up`.
//!
//! In the background a server misses a drive or a file only after a second or more.

use std::time::Duration;

use futures::future::join_all;
use shardwright_core::model::ids::PackId;
use shardwright_env::Moment;
use shardwright_store::{ShareStore, StoreError};

use super::{Holder, Store};

/// A disk that takes longer counts as one that has failed.
pub(crate) const LIMIT: Duration = Duration::from_secs(8);
const POLL: Duration = Duration::from_millis(50);

/// When the last listing of the files of shares began, and whether it succeeded.
#[derive(Default)]
pub(super) struct Listing(tokio::sync::Mutex<Option<(Moment, bool)>>);

impl Listing {
    /// The outcome of a listing that began no earlier than `asked`. All who wait share one, so that a
    /// flood of requests keeps nobody waiting.
    async fn since(
        &self,
        asked: Moment,
        now: impl FnOnce() -> Moment,
        list: impl Future<Output = bool>,
    ) -> bool {
        let mut last = self.0.lock().await;
        match *last {
            Some((began, is_listed)) if began >= asked => is_listed,
            _ => last.insert((now(), list.await)).1,
        }
    }
}

impl Holder {
    /// Whether the server is `up`, once it has looked for each disk's label and for missing files,
    /// read a share from each disk, and written to its data directory.
    pub(crate) async fn confirm_disks(&self) -> bool {
        let (env, asked) = (self.env(), self.env().now());
        let list = async |store: Store| {
            let listed = store.run_while_in_use(env, read_and_list).await;
            listed.is_none_or(|listed| listed.is_ok())
        };
        let look = async {
            self.context.disk_watch.probe_now().await;
            while self.label.looked_at() < asked
                || self.shares.drives().iter().any(|drive| *drive.found_at.lock() < asked)
            {
                env.sleep(POLL).await;
            }
            let list_all =
                async { !join_all(self.shares.all().into_iter().map(list)).await.contains(&false) };
            self.listing.since(asked, || env.now(), list_all).await
        };
        let has_looked = env.timeout(LIMIT, look).await == Some(true);
        let mut planner = self.planner.lock();
        self.note_damage(&mut planner);
        has_looked && !self.is_recovering(&planner)
    }
}

/// A read that fails is noted as damage, like a file that is missing.
fn read_and_list(shares: &ShareStore) -> Result<(), StoreError> {
    for pack in shares.packs_from(PackId::FIRST, 1) {
        shares.read(pack, 0, 0..1);
    }
    shares.look_for_files()
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn one_listing_answers_all_who_asked_before_it_began_and_nobody_else() {
        let (listing, at) = (Listing::default(), |s| Moment::default() + Duration::from_secs(s));
        let ask = |asked, now, outcome| {
            listing.since(at(asked), || at(now), async { outcome }).now_or_never().unwrap()
        };
        assert!(ask(1, 3, true));
        assert!(ask(2, 4, false));
        assert!(!ask(4, 5, false));
        assert!(!ask(2, 6, true));
    }
}
