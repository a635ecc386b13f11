//! The most that a bucket may hold.

use serde::{Deserialize, Serialize};

/// Old versions, delete markers and unfinished uploads count too. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// The sum of the sizes of its values and parts.
    pub bytes: Option<u64>,
    /// The number of its objects.
    pub objects: Option<u64>,
}
