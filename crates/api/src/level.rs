//! The cluster's level, as one server knows it.

/// The highest level that a server has heard of. The cluster's own may be higher, if the server is starting or
/// has missed a raise. So this can allow a request, but only [`Service::has_level`](crate::Service::has_level)
/// can refuse one.
#[derive(Clone, Copy, Debug)]
pub struct HeardLevel(u8);

impl HeardLevel {
    /// The cluster is at this level, or a higher one.
    pub fn at_least(level: u8) -> HeardLevel {
        HeardLevel(level)
    }

    /// Whether the cluster has surely reached a level.
    pub fn proves(self, level: u8) -> bool {
        self.0 >= level
    }

    /// The value of [`LEVEL_HEADER`](crate::LEVEL_HEADER). Clients go by the highest that they have been told.
    pub fn in_header(self) -> u16 {
        self.0.into()
    }
}
