//! All of the product's `unsafe` code: the allocator, and a socket option.

#![allow(unsafe_code, reason = "neither can be written without it")]

mod alloc;
mod sockets;

pub use self::alloc::Allocator;
pub use self::sockets::let_buffers_grow;
