//! What every write passes on its way to the log, whichever operation it is.

pub(crate) mod id;
pub(crate) mod recheck;
pub(crate) mod settling;
pub(crate) mod writer;
