//! From a request's head to the module that carries it out.

pub(crate) mod backup;
pub(crate) mod dispatch;
pub(crate) mod router;
mod steering;
