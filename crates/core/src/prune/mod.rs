//! Pruning: dropping the extra redundancy of a write once enough servers hold it.
//!
//! # The problem
//!
//! A set of 25 servers must survive any 12 failures. A Reed-Solomon code in which any 13 of 25
//! fragments rebuild the data does that with 25/13 = 1.92x the space, but only once all 25
//! fragments are on disk. A write cannot wait for that, since some server is always slow or down.
//!
//! # The idea
//!
//! The code has *layers*. A server's share of *level* L consists of layers 0 through L. It is
//! 1/(K−L) the size of the pack, and any K−L such shares rebuild the pack. So if N−L servers hold
//! level L, then F failures leave N−L−F = K−L of them, which is enough. Such a level is a *cover*.
//!
//! A write commits as soon as it has a cover, so sending level L lets it leave L servers behind. As
//! those catch up, lower levels become covers too. The lowest cover that a pack has ever had is its
//! *floor*, and no server needs the layers above that. A lower level is a prefix of a higher one,
//! so a server *prunes* by deleting its top layers. Nothing is read, coded again or sent.
//!
//! # An example
//!
//! A pack of 1,430 KB is written while server 23 is slow, and just as server 24 dies. The gateway
//! knows of neither, so it allows for the usual two stragglers.
//!
//! | what has happened | servers that hold it | floor | each keeps | disk used |
//! |---|---|---|---|---|
//! | The gateway sends level 2, and commits on 23 answers. | 23 | 2 | 130 KB | 2.09x |
//! | Server 23's share arrives. All prune layer 2. | 24 | 1 | 119 KB | 2.00x |
//! | Server 24 returns and repairs layer 0. All prune layer 1. | 25 | 0 | 110 KB | 1.92x |
//!
//! In every row, 12 more failures leave just enough: 11 shares of level 2, 12 of level 1, or 13 of
//! level 0. Here are the same steps in code:
//!
//! ```
//! use shardwright_core::model::ids::Serial;
//! use shardwright_core::model::watermarks::{Floors, Watermarks};
//! use shardwright_erasure::Shape;
//!
//! let shape = Shape::new(25)?;
//! let pack = Serial::FIRST;
//! let committed_level = 2;
//! let mut floors = Floors::default();
//! let mut announced = vec![Watermarks::default(); 25];
//! let mut announce = |server: usize, watermarks| {
//!     announced[server] = watermarks;
//!     floors.lower(shape, &Vec::from_iter(&announced));
//!     floors.floor(pack, committed_level)
//! };
//!
//! let holds_the_floor = Watermarks::summarize(pack, &[]);
//! for server in 0..23 {
//!     assert_eq!(announce(server, holds_the_floor.clone()), 2);
//! }
//! assert_eq!(announce(23, holds_the_floor), 1);
//!
//! let holds_only_layer_0 = Watermarks::summarize(pack, &[(pack, Some(0))]);
//! assert_eq!(announce(24, holds_only_layer_0), 0);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! # The three steps
//!
//! 1. **Announce** ([`watermarks`]). Twice a second, each server whose holdings have changed
//!    proposes one small Raft record: "I hold the floor of every pack up to this one, except in
//!    these gaps."
//! 2. **Lower the floors** ([`floors`]). Applying that record lowers the floor of every run of
//!    packs for which the servers' watermarks now make a lower cover.
//! 3. **Prune** ([`planner`]). Each server's [`PrunePlanner`](planner::PrunePlanner) compares its
//!    shares with the floors, and calls [`prune_to`](planner::LocalShares::prune_to) for those
//!    above. It also lists the shares that are below the floor, for repair.
//!
//! In a server, `node/src/holder/announce.rs` runs step 1, the [state
//! machine](crate::state::machine) runs step 2, and `node/src/holder/prune.rs` runs step 3.
//! `tests/transcripts/prune.txt` shows all three racing twelve crashes.
//!
//! # Why it is safe
//!
//! - A server announces only what is synced to its disk. If a late mount may hide that disk, it does
//!   so only while at most F servers are like it.
//! - Floors are replicated state, so all servers agree on them, and remember them across restarts.
//! - Floors only fall. A server that acts on an old state therefore keeps too much, never too
//!   little, and an announcement stays true when its sender prunes.
//! - A server that loses a share after announcing it counts as one of the F failures until it holds
//!   the floor again. If it loses its disk, its watermarks are erased when it rejoins.

pub mod floors;
pub mod patience;
pub mod planner;
mod shortfall;
pub mod watermarks;

#[cfg(test)]
mod tests;
