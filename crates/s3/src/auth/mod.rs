//! Who is asking, and whether they may.
//!
//! `caller` finds out who sent a request, with `sigv4` if it is signed, and `access` decides. `keys`
//! makes and revokes what they go by. `docs/security.md` states the rules.

pub mod access;
pub mod caller;
pub mod keys;
pub mod sigv4;
pub mod token;
