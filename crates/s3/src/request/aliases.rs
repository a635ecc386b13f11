//! Paths that a cache may take for others.
//!
//! To S3 the dots and slashes of a key mean nothing. But caches resolve `..`, drop `.` and merge slashes
//! to make their own keys, and many still forward the path as it came. So the object
//! `live/a/../b/1.ts` could be served to everybody who asks for `live/b/1.ts`.

use percent_encoding::percent_decode_str;

/// Whether a path has a segment that some cache would take for `..`. Some decode a path once too
/// often, take a backslash for a slash, or ignore what follows a semicolon.
pub fn climbs(path: &str) -> bool {
    let path = percent_decode_str(path).decode_utf8_lossy();
    path.split(['/', '\\']).any(|segment| segment.split(';').next() == Some(".."))
}

/// Whether a key that is under `prefix` is still under it after a cache has tidied it.
pub fn stays_under(key: &str, prefix: &str) -> bool {
    let (directories, name) = key.rsplit_once('/').unwrap_or(("", key));
    let kept = directories.split('/').filter(|segment| !matches!(*segment, "" | "."));
    let tidied = Vec::from_iter(kept.chain([if name == "." { "" } else { name }])).join("/");
    !climbs(key) && tidied.starts_with(prefix)
}
