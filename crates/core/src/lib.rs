//! Records, the replicated state machine and the pruning rules, free of I/O.

pub mod ids;
pub mod index;
pub mod seal;
