//! Authentication and authorisation.
//!
//! `caller` authenticates a request, using `sigv4` or `token`, and `access` authorises it. `keys`
//! creates and revokes credentials, and `sts` gives `temporary` keys, which have a `scope`.
//! `docs/keys.md` states the rules.

pub mod access;
pub mod caller;
pub mod challenges;
mod expiry;
pub mod form_policy;
pub mod hops;
pub mod issuers;
pub mod keys;
mod lasting;
pub mod scope;
pub mod sigv4;
pub mod sts;
pub mod temporary;
pub mod tenure;
pub mod token;
