//! Meshes on real sockets.

mod addresses;
mod closing;
mod delivery;
mod harness;
mod strangers;
