//! Errors that any part of a server may give a client.

use shardwright_api::Error;

/// The error for a request whose task was dropped because the server is stopping.
pub fn stopping() -> Error {
    Error::Unavailable("this server is stopping".into())
}

/// The error for a request to which another server gave an impossible answer.
pub fn invalid_peer_reply() -> Error {
    Error::Unavailable("a voter's answer made no sense".into())
}
