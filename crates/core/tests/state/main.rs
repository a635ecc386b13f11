//! Tests that apply sequences of records to the state machine, and check the resulting states.

pub(crate) mod backups;
pub(crate) mod bounds;
pub(crate) mod catalog;
pub(crate) mod contents;
pub(crate) mod contests;
pub(crate) mod dates;
pub(crate) mod delegation;
pub(crate) mod doubts;
pub(crate) mod end_of_contests;
pub(crate) mod expiry_rounds;
pub(crate) mod formats;
#[path = "../common/index.rs"]
pub(crate) mod index;
pub(crate) mod keyring;
pub(crate) mod lanes;
pub(crate) mod lanes_together;
pub(crate) mod last_hour;
pub(crate) mod levels;
pub(crate) mod lifecycle;
pub(crate) mod locks;
pub(crate) mod lost_values;
pub(crate) mod migration;
pub(crate) mod pins;
pub(crate) mod planner;
pub(crate) mod queries;
pub(crate) mod quotas;
pub(crate) mod recent;
pub(crate) mod records;
pub(crate) mod repeats;
pub(crate) mod replays;
pub(crate) mod schedule;
pub(crate) mod senders;
pub(crate) mod sets;
pub(crate) mod shown_dates;
pub(crate) mod stamps;
pub(crate) mod story;
pub(crate) mod succession;
pub(crate) mod tags;
pub(crate) mod tokens;
pub(crate) mod undecided;
pub(crate) mod uploads;
pub(crate) mod versions;

use shardwright_core::model::stored::Format;

/// The level at which stories begin. `before_upgrade.rs` tells them all again at the one below.
#[allow(dead_code, reason = "that file has its own")]
const LEVEL: Format = Format::CURRENT;
