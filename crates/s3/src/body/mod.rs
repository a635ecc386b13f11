//! A request's body, from raw bytes to verified ones.
//!
//! `chunked` removes the aws-chunked framing from a [`RawBody`](crate::body::raw::RawBody). `payload` checks
//! the length, the signature and each checksum, and ends without an error only if all are right.

mod asking;
pub(crate) mod checksum;
mod chunked;
mod disposition;
pub(crate) mod form;
pub mod payload;
pub(crate) mod raw;
