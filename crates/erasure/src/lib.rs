//! The layered erasure code, which turns a pack into shares and back, and the rule for when a pack
//! is safe.
//!
//! A set has N = 2F+1 servers, and a pack is split into K = F+1 data fragments, which this crate
//! calls *plain*. Each server takes one *row* of the code, and its *share* is a list of *layers*. A
//! share of *level* L has layers 0 through L. The code keeps three promises:
//!
//! - Any K−L shares of level L rebuild the pack. [`Shape::cover`] rests on this.
//! - A lower level is a prefix of a higher one, so a server prunes by dropping layers, and a share
//!   is raised by sending more of them.
//! - Layer 0 of rows 0..K is the pack itself, so a value is normally read with no decoding.
//!   A [`PackLayout`] says in which order.
//!
//! ```
//! use bytes::Bytes;
//! use shardwright_erasure::{Code, Shape};
//!
//! let code = Code::new(Shape::new(25)?);
//! let pack = Bytes::from_static(b"two seconds of live video");
//! let shares = code.encode(&pack, 2);
//!
//! // At level 2, any 11 of the 25 shares will do.
//! let survivors: Vec<_> = code.shape().rows().zip(shares).skip(14).collect();
//! assert_eq!(code.decode(pack.len(), &survivors)?, pack);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! The crate does no I/O and has no checksum of its own: callers verify layers before they decode them. If
//! the result is wrong all the same, a [`Dispute`] finds the right fragments. [`Fingerprint`]s show
//! whether shares were coded correctly.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod check;
mod dispute;
mod field;
mod fingerprint;
mod kernel;
mod layered;
mod layout;
mod range;
mod reed_solomon;
mod shape;
mod subsets;

pub use check::DecodeError;
pub use dispute::{Columns, Dispute, Verdict};
pub use fingerprint::{Consistency, Fingerprint};
pub use layered::{Code, Coded};
pub use layout::PackLayout;
pub use shape::{BadShape, CodeRow, Level, Shape};
pub use subsets::Subsets;
