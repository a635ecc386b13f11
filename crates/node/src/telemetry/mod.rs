//! What a server tells its peers and its operator: a [`heartbeat`], the [`status`] of its set, a
//! [`survey`] of the cluster, [`metrics`], and [`events`] in its log.

mod events;
mod growth;
pub(crate) mod heartbeat;
pub(crate) mod metrics;
mod stalls;
pub(crate) mod status;
pub(crate) mod survey;
mod thrift;
mod window;
