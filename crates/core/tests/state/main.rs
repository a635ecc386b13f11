//! Stories of records, and the states that come of them.

mod bounds;
mod contents;
mod formats;
mod keyring;
mod lifecycle;
mod planner;
mod queries;
mod records;
mod schedule;
mod sets;
mod story;
mod tokens;
mod uploads;
