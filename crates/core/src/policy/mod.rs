//! Deciding where shares go.
//!
//! - [`packing`] says when enough writes wait for another pack.
//! - [`placement`] chooses the set that a gateway writes to.
//! - [`health`] says which servers of that set can take shares. It uses each one's free space
//!   ([`room`]), and whether it has found itself far slower than its peers ([`slowness`]).
//! - [`dispersal`] tracks one pack's shares until the acknowledgements cover it. [`stragglers`] raises
//!   its level for the holders that have lately been late.
//! - [`domains`] spreads sets over hosts, racks and zones, and says which of those may be lost.
//! - [`faults`] counts the faulty servers of a set in which links are broken.
//!
//! Safety rests only on [`Dispersal::cover`](dispersal::Dispersal::cover). A wrong choice anywhere
//! else here costs time or space, but cannot lose data.

pub mod dispersal;
pub mod domains;
pub mod drives;
pub mod faults;
pub mod health;
pub mod packing;
pub mod placement;
pub mod room;
pub mod slowness;
pub mod stragglers;
pub mod upgrade;
