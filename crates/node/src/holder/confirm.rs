//! Looking at the disks again, for an operator who is about to act on this server's being `up`.
//!
//! In the background a server misses a drive or a file only after a second or more.

use std::time::Duration;

use futures::future::join_all;
use shardwright_store::ShareStore;

use super::{Holder, Store};

/// A disk that takes longer counts as one that has failed.
pub(crate) const LIMIT: Duration = Duration::from_secs(8);
const POLL: Duration = Duration::from_millis(50);

impl Holder {
    /// Whether the server is `up`, once it has looked for each disk's label and for missing files.
    pub(crate) async fn confirm_disks(&self) -> bool {
        let (env, asked) = (self.env(), self.env().now());
        let list = async |store: Store| {
            let listed = store.run_while_in_use(env, ShareStore::look_for_files).await;
            listed.is_none_or(|listed| listed.is_ok())
        };
        let look = async {
            while self.label.looked_at() < asked
                || self.shares.drives().iter().any(|drive| *drive.found_at.lock() < asked)
            {
                env.sleep(POLL).await;
            }
            let _turn = self.listing.lock().await;
            !join_all(self.shares.all().into_iter().map(list)).await.contains(&false)
        };
        let has_looked = env.timeout(LIMIT, look).await == Some(true);
        let mut planner = self.planner.lock();
        self.note_damage(&mut planner);
        has_looked && !self.is_recovering(&planner)
    }
}
