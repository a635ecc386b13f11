//! Why a server stops, and which reason follows from each error of its storage.

use shardwright_core::model::ids::ServerId;
use shardwright_core::model::index::IndexError;
use shardwright_core::prune::planner::Contradiction;
use shardwright_store::StoreError;

/// Why a server's process must end.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stop {
    /// Its Raft log or index is missing, damaged or unreadable. After the restart it checks its files, and asks
    /// to rejoin as a new incarnation only if they are still unusable.
    #[error("{0}; this server will restart, and check its data directory")]
    Restart(String),
    /// A later incarnation has taken over its server id. After the restart it asks to rejoin.
    #[error(
        "a later incarnation has taken over this server's id, so it will restart, and ask to rejoin"
    )]
    Superseded,
    /// It needs an operator: the disk fails, or the directory is not its own.
    #[error("{0}")]
    Fatal(String),
    /// Its disk has no space for a write that cannot wait.
    #[error("the disk is full")]
    Full,
    /// Its set has been drained and removed, so it must not start again.
    #[error("this server's set has been removed from the cluster")]
    Removed,
    /// A machine with a later certificate version has taken over its server id.
    #[error("another machine has replaced this one, which stops")]
    Replaced,
    /// Another machine is running with its server id and its certificate, as a clone does.
    #[error(
        "another machine is running as this server, so this one stops; start it again only once \
         the other has been switched off"
    )]
    Twin,
}

impl Stop {
    /// The restart that follows when a peer shows that this run has gone back in time.
    pub fn went_back(peer: ServerId) -> Stop {
        Stop::Restart(format!(
            "server {peer} has heard from a later state of this server, so this one has been \
             resumed from a snapshot, or a copy of it has run"
        ))
    }
}

impl From<StoreError> for Stop {
    fn from(error: StoreError) -> Stop {
        match error {
            StoreError::Damaged(_) | StoreError::Unreadable(_) => Stop::Restart(error.to_string()),
            StoreError::Full => Stop::Full,
            _ => Stop::Fatal(error.to_string()),
        }
    }
}

impl From<IndexError> for Stop {
    fn from(error: IndexError) -> Stop {
        match error {
            IndexError::Damaged(_) | IndexError::Unreadable(_) => Stop::Restart(error.to_string()),
            IndexError::Full => Stop::Full,
            IndexError::Invalid(_)
            | IndexError::Failed(_)
            | IndexError::Unsupported(_)
            | IndexError::Uncached
            | IndexError::Foreign(_) => Stop::Fatal(error.to_string()),
        }
    }
}

impl From<Contradiction> for Stop {
    fn from(error: Contradiction) -> Stop {
        Stop::Fatal(error.to_string())
    }
}

impl From<std::io::Error> for Stop {
    fn from(error: std::io::Error) -> Stop {
        Stop::Fatal(format!("the data directory cannot be used: {error}"))
    }
}
