//! Time, tasks, randomness, disk and network, as a server sees them.
//!
//! A server touches the world only through these traits. In production they are Tokio, files and
//! TLS; in the simulator they are one seeded event loop. The protocol code cannot tell.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod cpu_pressure;
mod disk;
mod link_queue;
#[cfg(any(test, feature = "memory"))]
mod memory;
mod moving_average;
mod network;
mod pool;
mod runtime;
mod tokio_runtime;

pub use cpu_pressure::CpuPressure;
pub use disk::{DIRECT_BLOCK_BYTES, Disk, Displaced, File, Space, Stamp, padded};
pub use link_queue::{Class, LinkQueue, Rank, Transfer};
#[cfg(any(test, feature = "memory"))]
pub use memory::{DiskImage, MemoryDisk, ReadFault};
pub use moving_average::MovingAverage;
pub use network::{Frame, Inbox, Lane, MAX_FRAME_BYTES, Network};
pub use pool::Pool;
pub use runtime::{Env, Moment, Runtime, Work};
pub use tokio_runtime::TokioRuntime;
