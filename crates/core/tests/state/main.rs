//! Tests that apply sequences of records to the state machine, and check the resulting states.

mod backups;
mod bounds;
mod catalog;
mod contents;
mod contests;
mod dates;
mod expiry_rounds;
mod formats;
#[path = "../common/index.rs"]
mod index;
mod keyring;
mod lanes;
mod lanes_together;
mod levels;
mod lifecycle;
mod locks;
mod lost_values;
mod migration;
mod pins;
mod planner;
mod queries;
mod quotas;
mod records;
mod repeats;
mod replays;
mod schedule;
mod senders;
mod sets;
mod stamps;
mod story;
mod succession;
mod tags;
mod tokens;
mod undecided;
mod uploads;
mod versions;
