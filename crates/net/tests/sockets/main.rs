//! Meshes on real sockets.

mod addresses;
mod closing;
mod credentials;
mod delivery;
mod harness;
mod strangers;
