//! The data that servers store and exchange. Changing a serialized type here changes a format:
//! see [`stored`], and `migration/mod.rs` for how.
//!
//! The replicated state has a small part in memory and a large part on disk.
//!
//! - [`meta`] is the small part. It contains the [`catalog`] of buckets, sets and keys, Raft's
//!   [`membership`], a hash of the log's history ([`lineage`]), the bounds of what is [`retained`],
//!   and the state of each [`set`], with its [`session`]s and [`watermarks`].
//! - [`rows`] is the large part: objects, the pack table, history and the expiry [`schedule`]. It
//!   lives in an ordered map, whose interface is [`index`].
//! - A [`record`] is a Raft entry, which changes that state. Its proposer finds its [`effect`]
//!   there.
//!
//! Values' bytes are not replicated. They are stored in packs, which end with a table of
//! [`contents`], and whose shares carry the checksums of [`seal`]. A large value has its hash [`tree`]
//! there too. [`ids`] names all of these.

pub mod arrangement;
pub mod backups;
pub mod catalog;
pub mod catalog_pages;
pub mod contents;
pub mod damage;
pub mod doubts;
pub mod effect;
pub(crate) mod forgotten;
pub(crate) mod id_page;
pub mod ids;
pub mod index;
pub mod labels;
pub mod lineage;
pub mod losses;
pub mod membership;
pub mod meta;
pub mod migration;
pub mod numbering;
pub mod point;
pub mod quorum;
pub mod record;
pub mod repeats;
pub mod replays;
pub mod retained;
pub mod row_map;
pub mod rows;
pub mod schedule;
pub mod seal;
pub mod seat;
pub mod session;
pub mod set;
pub mod stamps;
pub mod stored;
pub mod tree;
pub mod validate;
pub mod versions;
pub mod watermarks;
