//! Lookups in the replicated state, as values that a subscriber can send to a voter.
//!
//! A voter runs its own queries directly, without encoding them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardwright_api::{
    BackupAnswer, BackupQuery, BucketUsage, History, Line, ListRequest, Listing, LogRequest, Mark,
    Name, ObjectParts, ObjectPartsRequest, PartListing, PartsRequest, Position, Present,
    TokenRecord, TokenSerial, UploadId, UploadListing, UploadsRequest, VersionListing,
    VersionsRequest,
};

use crate::model::contents::{Entry, LiveExtent, LiveExtents};
use crate::model::ids::{PackId, SetId};
use crate::model::index::Result;
use crate::model::rows::{Pack, Value};
use crate::model::stored::{self, Format};
use crate::state::dating::Dater;
use crate::state::lost_values::Suspects;
use crate::state::read::{Answer, State};
use crate::state::trimmed::SkipTrimmed;

/// A lookup in the replicated state.
pub trait Query: Clone + Into<AnyQuery> + Send + 'static {
    /// The type of its result.
    type Found: Serialize + DeserializeOwned + Send + 'static;
    /// How much of the index it reads.
    const REACH: Reach;
    /// Runs the query.
    fn answer(&self, state: &State) -> Answer<Self::Found>;
    /// Gives the dates in its result their bounds, if clients are shown any.
    fn date<'a>(
        &self,
        found: &mut Self::Found,
        dater: impl FnOnce() -> Result<Dater<'a>>,
    ) -> Result<()>;

    /// Runs the query, and dates its result at this time.
    fn answer_at(&self, state: &State, now: Present) -> Answer<Self::Found> {
        let mut answer = self.answer(state)?;
        if let Ok(found) = &mut answer {
            self.date(found, || Dater::of(state, now))?;
        }
        Ok(answer)
    }
}

/// How much of the index a query reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// A row or two.
    Row,
    /// A bounded number of rows, for a client.
    Page,
    /// A page of a bucket's keys, between which any number of deleted ones may lie.
    Listing,
    /// A bounded number of rows, for the cluster's own work or its operator.
    Upkeep,
}

/// The live values in some packs of a set, given their tables of contents.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "said above")]
pub struct LiveExtentsIn {
    pub set: SetId,
    pub tables: Vec<(PackId, Vec<Entry>)>,
}

/// The row of a pack of a set, if it is live.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackRow(pub SetId, pub PackId);

/// One page of a search of all values for those in these packs, from a row on.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "said above")]
pub struct SearchFor {
    pub packs: BTreeSet<PackId>,
    pub from: Vec<u8>,
}

/// One page of the values that have bytes in a range of packs, from a row on.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "said above")]
pub struct ValuesIn {
    pub packs: RangeInclusive<PackId>,
    pub from: Vec<u8>,
}

/// Whether each of these extents still belongs to its value.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InPlace(pub Vec<LiveExtent>);

/// These parts of an upload, or as many of the first as fit in one answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "said above")]
pub struct PartValues {
    pub upload: UploadId,
    pub numbers: Vec<u16>,
}

/// What each bucket holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AllUsage;

/// Asks what one bucket holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UsageOf(pub String);

/// One page of the tokens with higher serial numbers than this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokensAfter(pub TokenSerial);

/// The same, of the tokens for these buckets. It is asked from level 13.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokensFor(pub Vec<String>, pub TokenSerial);

/// The end of the history, and whether it continues from this mark.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HistoryFrom(pub Option<Mark>);

impl AnyQuery {
    /// The bucket, if this is a listing.
    pub fn listed_bucket(&self) -> Option<&str> {
        match self {
            AnyQuery::ListRequest(keys)
            | AnyQuery::VersionsRequest(VersionsRequest { keys, .. })
            | AnyQuery::UploadsRequest(UploadsRequest { keys, .. }) => Some(&keys.bucket),
            _ => None,
        }
    }
}

macro_rules! queries {
    ($($query:ident -> $found:ty, $reach:ident: $answer:expr $(, dated by $date:expr)?;)*) => {
        /// Any query, in the form in which it is sent.
        #[derive(Clone, Debug, Serialize, Deserialize)]
        #[allow(missing_docs, reason = "each is the type of the same name")]
        pub enum AnyQuery { $($query($query),)* }

        impl AnyQuery {
            /// How much of the index it reads.
            pub fn reach(&self) -> Reach {
                match self { $(Self::$query(_) => Reach::$reach,)* }
            }

            /// Its answer or refusal, in postcard. Until level 13 a date is sent as it is stored.
            pub fn answer(&self, state: &State, now: Present) -> Result<Vec<u8>> {
                match self {
                    $(Self::$query(query) if state.meta.format >= Format::V13 => {
                        Ok(stored::unmarked(&query.answer_at(state, now)?))
                    })*
                    $(Self::$query(query) => Ok(stored::unmarked(&query.answer(state)?)),)*
                }
            }
        }

        $(impl From<$query> for AnyQuery {
            fn from(query: $query) -> AnyQuery {
                AnyQuery::$query(query)
            }
        }

        impl Query for $query {
            type Found = $found;
            const REACH: Reach = Reach::$reach;

            fn answer(&self, state: &State) -> Answer<$found> {
                let answer: fn(&State, &Self) -> Answer<$found> = $answer;
                answer(state, self)
            }

            fn date<'a>(
                &self,
                _found: &mut $found,
                _dater: impl FnOnce() -> Result<Dater<'a>>,
            ) -> Result<()> {
                $(
                    let date: fn(&Dater, &Self, &mut $found) -> Result<()> = $date;
                    date(&_dater()?, self, _found)?;
                )?
                Ok(())
            }
        })*
    };
}

queries! {
    Name -> Value, Row: State::value, dated by |dater, name, value| dater.date_named(name, &mut value.info);
    ListRequest -> Listing, Listing: State::list, dated by |dater, asked, page| dater.date_listed(&asked.bucket, &mut page.objects);
    LogRequest -> Vec<Line>, Page: |state, request| state.log(*request), dated by |dater, _, lines| lines.iter_mut().try_for_each(|line| dater.date_line(line));
    SkipTrimmed -> Position, Page: |state, asked| state.skip_trimmed(asked.0, &asked.1).map(Ok);
    InPlace -> Vec<bool>, Upkeep: |state, asked| state.in_place(&asked.0).map(Ok);
    LiveExtentsIn -> Vec<LiveExtents>, Upkeep: |state, asked| state.live_extents_in(asked.set, &asked.tables).map(Ok);
    PackRow -> Option<Pack>, Row: |state, asked| state.pack(asked.0, asked.1).map(Ok);
    SearchFor -> (Vec<LiveExtent>, Option<Vec<u8>>), Upkeep: |state, asked| state.search(&asked.packs, &asked.from).map(Ok);
    UploadsRequest -> UploadListing, Listing: State::uploads;
    PartsRequest -> PartListing, Page: State::parts;
    ObjectPartsRequest -> ObjectParts, Page: State::object_parts, dated by |dater, asked, found| dater.date_value(Some(&asked.key.bucket), &mut found.info);
    PartValues -> Vec<Value>, Page: |state, asked| state.part_values(asked.upload, &asked.numbers);
    ValuesIn -> Suspects, Upkeep: |state, asked| state.values_in(&asked.packs, &asked.from).map(Ok);
    UsageOf -> BucketUsage, Row: |state, bucket| state.usage_of(&bucket.0);
    AllUsage -> Vec<BucketUsage>, Upkeep: |state, _| state.usage().map(Ok);
    TokensAfter -> Vec<(TokenSerial, TokenRecord)>, Upkeep: |state, asked| state.tokens_after(asked.0).map(Ok);
    HistoryFrom -> History, Row: |state, asked| state.history(asked.0).map(Ok);
    BackupQuery -> BackupAnswer, Upkeep: State::answer_backup;
    VersionsRequest -> VersionListing, Listing: State::versions, dated by |dater, asked, page| dater.date_listed(&asked.keys.bucket, &mut page.versions);
    TokensFor -> Vec<(TokenSerial, TokenRecord)>, Upkeep: |state, asked| state.tokens_for(&asked.0, asked.1).map(Ok);
}
