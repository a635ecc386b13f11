//! A request's body, from the socket to bytes that can be trusted.
//!
//! `wire` receives it, and `chunked` undoes its framing. `payload` holds it to its length, its
//! signature and each `checksum`, and ends without an error only if it was whole and right.

mod chunked;
pub mod payload;
