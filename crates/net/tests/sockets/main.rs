//! Meshes on real sockets.

mod delivery;
mod harness;
mod strangers;
