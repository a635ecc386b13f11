//! Stories of records, and the states that come of them.

mod formats;
mod ledger;
mod queries;
mod records;
mod sets;
mod story;
