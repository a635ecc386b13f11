//! What a server keeps on disk: shares, the Raft log, the index.
