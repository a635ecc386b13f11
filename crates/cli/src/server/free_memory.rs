//! How much memory this process's machine and control groups have to spare.

use std::fs;
use std::path::Path;

/// The files in which one version of control groups gives the limits and the use, and the prefix of
/// the statistics that include a group's children.
struct Files {
    limits: &'static [&'static str],
    used: &'static str,
    prefix: &'static str,
}

const V1: Files =
    Files { limits: &["memory.limit_in_bytes"], used: "memory.usage_in_bytes", prefix: "total_" };
const V2: Files =
    Files { limits: &["memory.max", "memory.high"], used: "memory.current", prefix: "" };

/// How much more may be taken for caches, so that a quarter of the machine and of every group that
/// this process is in stays available. The page cache counts as available. It is 0 if it is unknown.
pub fn unclaimed_bytes() -> u64 {
    unclaimed_under(Path::new("/")).unwrap_or(0)
}

fn unclaimed_under(root: &Path) -> Option<u64> {
    let machine = fs::read_to_string(root.join("proc/meminfo")).ok()?;
    let (total, available) = (field(&machine, "MemTotal:")?, field(&machine, "MemAvailable:")?);
    let mut least = unclaimed(total << 10, available << 10);
    for line in fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default().lines() {
        let (mount, files, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("sys/fs/cgroup", V2, group),
            [_, "memory", group] => ("sys/fs/cgroup/memory", V1, group),
            _ => continue,
        };
        // A parent's limit is shared with others. In a container, only the mount itself may exist.
        let groups = Path::new(group.trim_start_matches('/')).ancestors();
        let spare =
            groups.filter_map(|it| unclaimed_in(&root.join(mount).join(it), &files, total << 10));
        least = spare.fold(least, u64::min);
    }
    Some(least)
}

/// The same for one group, if it has a limit that is less than the machine's memory.
fn unclaimed_in(group: &Path, files: &Files, machine_bytes: u64) -> Option<u64> {
    let number = |name| fs::read_to_string(group.join(name)).ok()?.trim().parse::<u64>().ok();
    let limit = files.limits.iter().copied().filter_map(number).min();
    let limit = limit.filter(|&limit| limit < machine_bytes)?;
    let statistics = fs::read_to_string(group.join("memory.stat")).unwrap_or_default();
    let cached = ["active_file", "inactive_file"]
        .map(|name| field(&statistics, &format!("{}{name}", files.prefix)).unwrap_or(0));
    let used = number(files.used).unwrap_or(limit).saturating_sub(cached.iter().sum());
    Some(unclaimed(limit, limit.saturating_sub(used)))
}

fn unclaimed(total_bytes: u64, available_bytes: u64) -> u64 {
    available_bytes.saturating_sub(total_bytes / 4)
}

/// The number after a name at the start of a line.
pub(super) fn field(table: &str, name: &str) -> Option<u64> {
    let mut rows = table.lines().map(str::split_whitespace);
    rows.find_map(|mut words| (words.next()? == name).then(|| words.next()?.parse().ok())?)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// On a machine of 800 KiB, of which 700 are available, unless the files say otherwise.
    fn unclaimed_with(files: &[(&str, &str)]) -> u64 {
        let root = tempfile::tempdir().unwrap();
        let machine = ("proc/meminfo", "MemTotal: 800 kB\nMemFree: 1 kB\nMemAvailable: 700 kB\n");
        for (path, text) in [machine].iter().chain(files) {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        unclaimed_under(root.path()).unwrap()
    }

    #[test]
    fn a_quarter_of_the_machine_and_of_the_container_is_left_alone() {
        assert_eq!(unclaimed_with(&[]), 500 << 10);
        assert_eq!(unclaimed_with(&[("proc/meminfo", "MemTotal: 800\nMemAvailable: 199")]), 0);
        let container = |used| {
            unclaimed_with(&[
                ("proc/self/cgroup", "5:cpu:/docker/a\n4:memory:/docker/a\n0::/\n"),
                ("sys/fs/cgroup/memory/memory.limit_in_bytes", "100\n"),
                ("sys/fs/cgroup/memory/memory.usage_in_bytes", used),
                ("sys/fs/cgroup/memory/memory.stat", "active_file 1\ntotal_active_file 10\n"),
            ])
        };
        assert_eq!(["50\n", "90\n"].map(container), [35, 0]);
        assert!(unclaimed_under(Path::new("/")).is_some());
    }

    #[test]
    fn what_others_use_of_a_parents_limit_is_not_free() {
        let files = [
            ("proc/self/cgroup", "0::/slice/one\n"),
            ("sys/fs/cgroup/slice/one/memory.max", "max\n"),
            ("sys/fs/cgroup/slice/one/memory.current", "10\n"),
            ("sys/fs/cgroup/slice/memory.max", "max\n"),
            ("sys/fs/cgroup/slice/memory.high", "1000\n"),
            ("sys/fs/cgroup/slice/memory.current", "990\n"),
            ("sys/fs/cgroup/slice/memory.stat", "shmem 400\ninactive_file 200\nactive_file 100\n"),
        ];
        assert_eq!(unclaimed_with(&files), 60);
    }
}
