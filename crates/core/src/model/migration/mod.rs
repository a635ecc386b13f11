//! Reading what earlier formats stored. No other code knows how they encoded rows and records.
//! [`rules`] lists what their records did differently.
//!
//! An upgrade rewrites neither the index nor the Raft log, so it needs no time and no room, and a
//! crash cannot leave it half done. Old bytes stay until they are overwritten, travel in snapshots
//! and appends as they are, and are converted each time that they are decoded.
//!
//! **Voters upgrade at different entries.** So applying an old entry must leave the same state as the
//! old program left, once that is converted. A new rule therefore holds only from the first record
//! of its format, which [`ClusterMeta::format`] shows. `tests/state/migration.rs` checks this.
//!
//! To change a stored type, other than by adding a variant at the end:
//!
//! 1. Copy it as it was into the file of the previous format, with [`frozen!`], unless it is there.
//!    Do the same for each type that contains it. A type that has no copy has not changed.
//! 2. Give its new fields their values for old data, after `with`.
//! 3. In the table below, list the row as `since` this format, `from` its copy. If it was listed so
//!    before, that line now describes the copy: conversions form a chain.
//! 4. Keep writing the copy until the level is raised, as CONTRIBUTING.md says.

pub mod contest;
mod convert;
pub(crate) mod old_catalog;
mod rules;
mod v10;

use shardwright_api::{
    Etag, Info, Name, Op, Pending, Point, Position, Refusal, Sent, Snapshot, TokenRecord, WriteId,
};

use self::convert::Upgrade;
pub(crate) use self::rules::Old;
use crate::model::doubts::Doubts;
use crate::model::forgotten::{Forgotten, Sender};
use crate::model::id_page::{Held, IdClock, IdPage, PageHead};
use crate::model::losses::Fallback;
use crate::model::meta::ClusterMeta;
use crate::model::record::Record;
use crate::model::repeats::{Completions, Recent};
use crate::model::replays::Replay;
use crate::model::rows::{Pack, PartGc, Unlisted, UploadUsage, Usage, Value};
use crate::model::stored::{Format, Stored};
use crate::model::versions::Anchors;

macro_rules! stored {
    ($($row:ty $(: since $since:ident $(from $previous:ty)?)?;)*) => {$(
        impl Stored for $row {$(
            const SINCE: Format = Format::$since;
            $(
                fn take_earlier(format: Format, body: &[u8]) -> Option<(Self, &[u8])> {
                    <$previous>::take(format, body).map(|(old, rest)| (old.upgrade(), rest))
                }
            )?
        )?}
    )*};
}

// A record's mark puts its format in force, so from 11 on `Record` only gains variants. `Info`,
// `Pack` and `PageHead` are read from the start of the row above them, and so change with it.
stored! {
    Record: since V11 from v10::Record;
    ClusterMeta: since V11 from v10::ClusterMeta;
    Value: since V11 from v10::Value;
    Info: since V11 from v10::Info;
    Fallback: since V11 from v10::Fallback;
    IdPage: since V11 from (WriteId, u64);
    PageHead: since V11 from (WriteId, u64);
    Usage: since V11 from v10::Usage;
    Pending: since V11 from v10::Pending;
    UploadUsage: since V11;
    Anchors: since V11;
    Point: since V11;
    Snapshot: since V11;
    Name: since V11;
    Vec<Replay>: since V11;
    Position;
    Option<Position>;
    (Pack, Unlisted);
    Pack;
    Vec<Op>;
    PartGc;
    TokenRecord;
    Forgotten;
    Sender;
    IdClock;
    Doubts;
    Recent;
    Completions;
    Sent;
    (Position, Etag);
    (Result<Position, Refusal>, Option<Etag>);
    String;
    u64;
    ();

    v10::Value;
    v10::Info;
    v10::Usage;
    v10::Pending;
    v10::Fallback;
    (WriteId, u64);
}

impl Upgrade<PageHead> for (WriteId, u64) {
    fn upgrade(self) -> PageHead {
        PageHead { ordered_ms: self.1, ids: 1 }
    }
}

impl Upgrade<IdPage> for (WriteId, u64) {
    fn upgrade(self) -> IdPage {
        IdPage { ordered_ms: self.1, ids: vec![(self.0, Held::Apart)] }
    }
}
