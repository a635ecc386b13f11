//! Whose turn it is to read the index.
//!
//! Each [`Reach`] has threads of its own on a voter, so a flood of listings delays neither lookups of
//! keys nor the servers' own work. Listings take turns by bucket, since it is a bucket's deleted keys
//! that make them slow, and a relay does not know who has asked.

use shardwright_api::Client;
use shardwright_api::fair::Sharing;
use shardwright_core::state::query::Reach;
use shardwright_env::Env;
use shardwright_runtime::threads::Threads;

/// One bucket may have half of what the others have left.
pub(crate) const BY_BUCKET: Sharing = Sharing::Threshold(1.0);

/// A bucket, as one of those that take turns.
pub(crate) fn of_bucket(bucket: Option<&str>) -> Client {
    Client::default().with(bucket, None)
}

/// The threads on which a voter reads its index.
pub(crate) struct QueryThreads {
    rows: Threads,
    pages: Threads,
    listings: Threads,
    upkeep: Threads,
}

impl QueryThreads {
    pub(crate) fn new(env: &Env) -> QueryThreads {
        QueryThreads {
            rows: Threads::new(env, 64, Sharing::Turns),
            pages: Threads::new(env, 8, Sharing::Turns),
            listings: Threads::new(env, 8, BY_BUCKET),
            upkeep: Threads::new(env, 16, Sharing::Turns),
        }
    }

    pub(crate) fn of(&self, reach: Reach) -> &Threads {
        match reach {
            Reach::Row => &self.rows,
            Reach::Page => &self.pages,
            Reach::Listing => &self.listings,
            Reach::Upkeep => &self.upkeep,
        }
    }
}
