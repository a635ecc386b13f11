//! HTTP/1.1 towards clients, for servers and fronts. `httparse` parses, and this frames.
//!
//! A connection that waits has no buffer, and its two directions are independent. A library's server keeps
//! 38 KB for each connection, and reads a request only when it has answered the last. See
//! journal/decisions/one-http.md.

mod head;
mod input;
mod output;

pub use self::head::Head;
pub use self::input::Input;
pub use self::output::{Framing, Heading, send};
