//! Looking at data directories from outside, and harming them.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Every file below `dir`, in order. A running server may remove some meanwhile.
pub fn under(dir: &Path) -> Vec<PathBuf> {
    entries(dir).into_iter().filter(|path| path.is_file()).collect()
}

/// What `du` would say: the bytes allocated to `dir` and everything in it.
pub fn allocated_bytes(dir: &Path) -> u64 {
    let blocks = |path: &PathBuf| fs::metadata(path).map_or(0, |metadata| metadata.blocks());
    entries(dir).iter().map(blocks).sum::<u64>() * 512
}

/// `path` itself, and then whatever is below it.
fn entries(path: &Path) -> Vec<PathBuf> {
    let children = fs::read_dir(path).into_iter().flatten().flatten();
    let mut all: Vec<_> = children.flat_map(|child| entries(&child.path())).collect();
    all.push(path.to_owned());
    all.sort();
    all
}
