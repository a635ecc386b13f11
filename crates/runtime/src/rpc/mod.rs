//! Talking to the other servers: the [`message`]s, and the [`peers`] that they are exchanged with.

pub mod message;
pub mod peers;
