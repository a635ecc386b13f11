//! All of the product's `unsafe` code: the allocator, and calls of the kernel that no library wraps.

#![allow(unsafe_code, reason = "neither can be written without it")]

mod alloc;
mod receipt;
mod window;

pub use self::alloc::Allocator;
pub use self::receipt::{
    HandshakeTimes, handshake_times, has_hung_up, has_unread_bytes, next_receipt, note_receipts,
    time_since_data,
};
pub use self::window::{suggest_receive_buffer, widen_window};
