//! All of the product's `unsafe` code: the allocator.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

mod alloc;

pub use self::alloc::Allocator;
