//! What is refused, and what stays secret. tests/COVERAGE.md lists these tests.

mod administration;
mod closing;
mod costs;
mod forms;
mod guesses;
mod https;
mod keys;
mod mangled;
mod reused_names;
mod rights;
mod rotation;
mod secrets;
mod strangers;
pub mod temporary_keys;
mod tokens;

use crate::harness::Up;

fn bearer(token: &str) -> String {
    format!("Authorization: Bearer {token}")
}
