//! Inspecting data directories from outside, and damaging them.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use shardwright_store::births;

/// Every file below `dir`, in order. A running server may remove some meanwhile.
pub fn under(dir: &Path) -> Vec<PathBuf> {
    entries(dir).into_iter().filter(|path| path.is_file()).collect()
}

/// The segments of shares below `dir`, in order.
pub fn segments(dir: &Path) -> Vec<PathBuf> {
    under(dir).into_iter().filter(|path| path.extension() == Some("segment".as_ref())).collect()
}

/// Writes a file as rsync does: under another name, which it then changes.
pub fn replace(file: &Path, bytes: &[u8]) {
    let draft = file.with_file_name(".draft");
    fs::write(&draft, bytes).unwrap();
    fs::rename(draft, file).unwrap();
}

/// What `du` would say: the bytes allocated to `dir` and everything in it.
pub fn allocated_bytes(dir: &Path) -> u64 {
    let blocks = |path: &PathBuf| fs::metadata(path).map_or(0, |metadata| metadata.blocks());
    entries(dir).iter().map(blocks).sum::<u64>() * 512
}

/// Copies a file or a directory that nothing is writing to, as a snapshot of its block device would: a server
/// cannot tell that it runs on the copy.
pub fn copy(from: &Path, to: &Path) {
    copy_recognisably(from, to);
    _ = fs::remove_file(to.join(births::NOTE));
}

/// Copies a directory as `cp` would, which a voter can tell.
pub fn copy_recognisably(from: &Path, to: &Path) {
    for path in entries(from) {
        let target = PathBuf::from_iter(to.join(path.strip_prefix(from).unwrap()).components());
        match path.is_dir() {
            true => fs::create_dir_all(target).unwrap(),
            false => drop(fs::copy(path, target).unwrap()),
        }
    }
}

/// The path and the bytes of every file below `dir`.
pub fn contents(dir: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    under(dir).into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

pub fn len(file: &Path) -> u64 {
    fs::metadata(file).unwrap().len()
}

/// Flips one bit at each offset, in place, so that a server which has the file open sees it.
pub fn flip(file: &Path, offsets: impl IntoIterator<Item = u64>) {
    let file = edit(file);
    for offset in offsets {
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 0x10], offset).unwrap();
    }
}

/// The newest file of the Raft log with anything in it, and where the zeros at its end begin.
pub fn raft_tail(dir: &Path) -> (PathBuf, u64) {
    let end = |file: PathBuf| {
        let last = fs::read(&file).unwrap().iter().rposition(|&byte| byte != 0)?;
        Some((file, last as u64 + 1))
    };
    under(&dir.join("raft")).into_iter().rev().find_map(end).unwrap()
}

/// Removes a file, or a directory with all that is in it.
pub fn remove(path: PathBuf) {
    fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
}

pub fn edit(file: &Path) -> fs::File {
    fs::File::options().read(true).write(true).open(file).unwrap()
}

/// `path` itself, and then whatever is below it.
fn entries(path: &Path) -> Vec<PathBuf> {
    let children = fs::read_dir(path).into_iter().flatten().flatten();
    let mut all: Vec<_> = children.flat_map(|child| entries(&child.path())).collect();
    all.push(path.to_owned());
    all.sort();
    all
}
