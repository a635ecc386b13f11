//! Finding what has expired, without a row for each key by time and without reading a bucket over
//! and over.
//!
//! The keys under a rule are divided into *runs* of about a thousand. Of each, only this is
//! remembered: when to read it again. That is when its oldest object ends, or when one written just
//! after the reading would, whichever is sooner. So writes do no work for expiry, and a run in which
//! nothing ends is read once in a lifetime.
//!
//! This schedule is kept in the index, so it takes no memory and outlives a leader. The leader's
//! [`Search`] reads the runs that are due, and one record deletes what it found and moves their times.
//! A wrong schedule can delay an expiry, by one lifetime at most. It cannot cause one.

pub(crate) mod schedule;
mod search;

use serde::{Deserialize, Serialize};
use shardwright_api::{BucketConfig, Lifetime};

pub(crate) use self::search::RECORD_EXTENTS;
pub use self::search::{Leftovers, Search};
use crate::catalog::Catalog;
use crate::record::Mortal;

/// What one rule says of one bucket's objects, or of its uploads.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Duty {
    /// The bucket.
    pub bucket: String,
    /// What the keys start with.
    pub prefix: String,
    /// Objects or uploads.
    pub mortal: Mortal,
    /// How long they last.
    pub lifetime: Lifetime,
}

impl Duty {
    /// All that are in force.
    pub fn all(catalog: &Catalog) -> impl Iterator<Item = Duty> {
        catalog.configs.iter().flat_map(|(bucket, config)| Duty::of(bucket, config))
    }

    fn of(bucket: &str, config: &BucketConfig) -> impl Iterator<Item = Duty> {
        config.lifecycle.iter().filter(|rule| rule.is_enabled).flat_map(move |rule| {
            [Mortal::Object, Mortal::Upload].into_iter().filter_map(move |mortal| {
                let lifetime = mortal.lifetime(rule)?;
                Some(Duty { bucket: bucket.into(), prefix: rule.prefix.clone(), mortal, lifetime })
            })
        })
    }

    pub(crate) fn is_in_force(&self, catalog: &Catalog) -> bool {
        let config = catalog.configs.get(&self.bucket);
        config.is_some_and(|config| Duty::of(&self.bucket, config).any(|duty| duty == *self))
    }
}
