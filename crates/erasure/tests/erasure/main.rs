//! The crate's promises, checked through its public interface.

mod common;
mod cover;
mod disputes;
mod fingerprints;
mod hostile;
mod pinned;
mod ranges;
mod reference;
mod shares;
