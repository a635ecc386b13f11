//! Stories of records, and the states that come of them.

mod bounds;
mod contents;
mod formats;
mod keyring;
mod ledger;
mod lifecycle;
mod queries;
mod records;
mod schedule;
mod sets;
mod story;
mod tokens;
mod uploads;
