//! The keys that are not sent to a store, because there they may name something else.

#[derive(Debug, thiserror::Error)]
pub enum Unfit {
    #[error(
        "another kind of store may take this name for another key's, since it has `.` or `..` \
         between slashes, a leading or doubled slash, or a backslash. Rename it or delete it"
    )]
    Ambiguous,
    #[error("its name is that of a mirror's mark. Rename it or delete it")]
    Mark,
}

/// Whether a store that keeps keys as paths may take this one for another.
pub fn is_ambiguous(key: &str) -> bool {
    let mut segments = key.strip_suffix('/').unwrap_or(key).split('/');
    climbs(key) || key.contains('\\') || segments.any(|segment| matches!(segment, "" | "."))
}

/// Whether such a store may even look for it in another bucket.
fn climbs(key: &str) -> bool {
    key.split(['/', '\\']).any(|segment| segment.split(';').next() == Some(".."))
}
