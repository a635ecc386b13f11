//! Authentication and authorisation.
//!
//! `caller` authenticates a request, using `sigv4` or `token`, and `access` authorises it. `keys`
//! creates and revokes credentials. `docs/keys.md` states the rules.

pub mod access;
pub mod caller;
pub mod challenges;
mod expiry;
pub mod hops;
pub mod issuers;
pub mod keys;
pub mod sigv4;
pub mod tenure;
pub mod token;
