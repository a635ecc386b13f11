//! Which cluster is answering. Addresses cannot say: a new cluster may take them, or one have many.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A cluster, and how far it has been through `cluster recover`. It is written `ID.GENERATION`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct ClusterIdentity {
    /// The random number that the cluster was given when it was made.
    pub id: u64,
    /// It starts at 0, and each recovery raises it.
    pub generation: u32,
}

impl ClusterIdentity {
    /// The header in which every answer has it.
    pub const HEADER: &str = "x-shardwright-cluster";
}

impl fmt::Display for ClusterIdentity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}.{}", self.id, self.generation)
    }
}

impl FromStr for ClusterIdentity {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<ClusterIdentity, Self::Err> {
        let (id, generation) = text.split_once('.').unwrap_or((text, ""));
        Ok(ClusterIdentity { id: u64::from_str_radix(id, 16)?, generation: generation.parse()? })
    }
}

impl From<ClusterIdentity> for String {
    fn from(identity: ClusterIdentity) -> String {
        identity.to_string()
    }
}

impl TryFrom<String> for ClusterIdentity {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<ClusterIdentity, Self::Error> {
        text.parse()
    }
}
