//! An earlier release's backup may have a redundant prefix. Its objects are restored under an ordinary one.

use std::sync::Arc;

use crate::format::Manifest;

/// The head as it is to be restored, and each prefix that is no longer redundant, as `BUCKET/PREFIX`.
pub fn made_ordinary(mut head: Arc<Manifest>) -> (Arc<Manifest>, Vec<String>) {
    let mut names = Vec::new();
    for (bucket, config) in &mut Arc::make_mut(&mut head).buckets {
        let prefixes = std::mem::take(&mut Arc::make_mut(config).modes.redundant);
        names.extend(prefixes.iter().map(|prefix| format!("{bucket}/{prefix}")));
    }
    (head, names)
}
