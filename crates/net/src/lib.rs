//! Framed, authenticated, batched connections between servers.
