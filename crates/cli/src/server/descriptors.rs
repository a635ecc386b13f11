//! How the limit on open files is divided, so that no number of clients can take the descriptors
//! that the disk and the peers need. A server that cannot open a file has to stop.

/// The share store's cache of open segments, the index's of open tables, and the files that were
/// written last.
const FILES: usize = 200;
/// A connection for each kind of traffic, and one more while it is being replaced.
const PER_PEER: usize = 5;
/// The most descriptors that are reserved for other uses than clients. About 5,000 of them are for
/// files.
const MAX_RESERVED: usize = 8192;

/// The most descriptors that each use may have. The rest are for files and the server's own set.
#[derive(Debug, PartialEq)]
pub struct Descriptors {
    pub clients: usize,
    /// Connections to the servers of other sets.
    pub other_sets: usize,
    /// Connections to the peers' port that have not shown a certificate yet.
    pub handshakes: usize,
}

impl Descriptors {
    /// Reserves half of `limit` for other uses than clients: less if it is large, and more if it is
    /// very small.
    pub fn divide(limit: usize, set_size: usize) -> Descriptors {
        let reserved = (limit / 2).min(MAX_RESERVED).max(least_reserved(set_size));
        let reserved = reserved.min(limit - limit / 8);
        Descriptors {
            clients: limit - reserved,
            other_sets: reserved / 4,
            handshakes: reserved / 8,
        }
    }
}

/// Files and the server's own set get five eighths of what is reserved.
fn least_reserved(set_size: usize) -> usize {
    (FILES + PER_PEER * set_size) * 8 / 5
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_and_peers_keep_their_part_of_any_usual_limit() {
        for limit in [600, 1024, 4096, 20_000, 1 << 20] {
            let Descriptors { clients, other_sets, handshakes } = Descriptors::divide(limit, 25);
            assert!(limit - clients - other_sets - handshakes >= FILES + PER_PEER * 25, "{limit}");
            assert!(clients >= limit / 8, "{limit}");
        }
    }
}
