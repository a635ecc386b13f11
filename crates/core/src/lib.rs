//! Records, the replicated state machine and the pruning rules, free of I/O.
//!
//! Everything that decides whether data is safe lives here, as plain functions of their inputs:
//!
//! - [`dispersal`]: when a pack is covered, and what to send until it is;
//! - [`record`], [`machine`]: what Raft orders, and what applying it does to the [`head`] and the
//!   [`index`]; [`query`] reads the result, and [`effect`] finds in it what came of a record;
//! - [`set`], [`catalog`], [`question`]: what a server without an index follows, and asks;
//! - [`snapshot`]: whether the tables that a peer sends can be a whole state;
//! - [`room`], [`takers`]: which shares a server has room for, and so who takes part in a write or a move;
//! - [`placement`]: when a gateway writes to another set than its own;
//! - [`session`]: exactly-once application, and the fences that make an orphan safe to drop;
//! - [`marks`], [`ledger`]: how floors fall, and what one server prunes and repairs;
//! - [`candidates`], [`compaction`], [`merging`]: which packs are worth rewriting, and into what;
//! - [`contents`]: which values are in a pack;
//! - [`expiry`]: which objects to look at for having outlived a lifecycle rule, and when;
//! - [`audit`]: what voters log about each administrative change;
//! - [`retention`]: which old Raft entries a voter keeps for the others;
//! - [`loss`]: which packs cannot be rebuilt, and which values lie in them;
//! - [`refounding`]: how a cluster goes on after most of its voters are lost;
//! - [`strain`]: when a slow server is spared some of its work;
//! - [`recovery`], [`membership`]: restarts, lost disks and old disks.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod audit;
pub mod candidates;
pub mod catalog;
pub mod compaction;
pub mod contents;
pub mod dense;
pub mod dispersal;
pub mod effect;
pub mod expiry;
pub mod flaws;
pub mod head;
pub mod ids;
pub mod index;
pub mod ledger;
mod listing;
pub mod lookahead;
pub mod loss;
pub mod machine;
pub mod marks;
pub mod membership;
pub mod merging;
mod parts;
pub mod placement;
pub mod query;
pub mod question;
pub mod record;
pub mod recovery;
pub mod refounding;
pub mod retention;
pub mod room;
pub mod rows;
pub mod seal;
pub mod session;
pub mod set;
mod shortfall;
pub mod snapshot;
pub mod strain;
pub mod takers;
