//! How much memory this process's machine and control groups have to spare.

use std::path::Path;

use super::control_groups::{Groups, Limit, field, limits, text};

/// The memory that this process can see.
pub struct Memory {
    machine_bytes: u64,
    groups: Groups,
}

impl Memory {
    /// As it is now, unless the system does not say.
    pub fn read() -> Option<Memory> {
        Memory::under(Path::new("/"))
    }

    fn under(root: &Path) -> Option<Memory> {
        let machine_bytes = machine(root)?.total_bytes;
        Some(Memory { machine_bytes, groups: Groups::read(root, machine_bytes) })
    }

    /// The most that this process may have.
    pub fn total_bytes(&self) -> u64 {
        self.groups.least_bytes().unwrap_or(self.machine_bytes)
    }
}

fn machine(root: &Path) -> Option<Limit> {
    let table = text(&root.join("proc/meminfo"));
    let bytes = |name| Some(field::<u64>(&table, name)? << 10);
    Some(Limit { total_bytes: bytes("MemTotal:")?, available_bytes: bytes("MemAvailable:")? })
}

/// How much more may be taken for caches, so that a quarter of the machine and of every group that
/// this process is in stays available. It is 0 if it is unknown.
pub fn unclaimed_bytes() -> u64 {
    unclaimed_under(Path::new("/"))
}

fn unclaimed_under(root: &Path) -> u64 {
    let Some(machine) = machine(root) else { return 0 };
    let unclaimed = |it: &Limit| it.available_bytes.saturating_sub(it.total_bytes / 4);
    limits(root, machine.total_bytes).iter().map(unclaimed).fold(unclaimed(&machine), u64::min)
}

/// Whether all that seems unclaimed can be had. Otherwise the kernel may kill a server that borrows it.
pub fn is_known() -> bool {
    is_known_under(Path::new("/"))
}

fn is_known_under(root: &Path) -> bool {
    Memory::under(root).is_some_and(|it| !it.groups.may_hide_a_limit()) && !is_bound_to_nodes(root)
}

/// Whether this process may use only some of the machine's NUMA nodes, by its cpuset or its own policy.
fn is_bound_to_nodes(root: &Path) -> bool {
    let all = text(&root.join("sys/devices/system/node/has_memory"));
    let allowed = field::<String>(&text(&root.join("proc/self/status")), "Mems_allowed_list:");
    let mappings = text(&root.join("proc/self/numa_maps"));
    let bound = mappings.split_whitespace().nth(1).and_then(|policy| policy.strip_prefix("bind:"));
    all.contains([',', '-'])
        && allowed.as_deref().into_iter().chain(bound).any(|it| it != all.trim())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rustix::fs::{CWD, Mode, mkfifoat};

    use super::*;

    /// On a machine of 800 KiB, of which 700 are available, unless the files say otherwise.
    fn machine_with(files: &[(&str, &str)]) -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        let machine = ("proc/meminfo", "MemTotal: 800 kB\nMemFree: 1 kB\nMemAvailable: 700 kB\n");
        for (path, text) in [machine].iter().chain(files) {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        root
    }

    fn unclaimed_with(files: &[(&str, &str)]) -> u64 {
        unclaimed_under(machine_with(files).path())
    }

    fn is_known_with(files: &[&[(&str, &str)]]) -> bool {
        is_known_under(machine_with(&files.concat()).path())
    }

    #[test]
    fn a_container_of_version_2_knows_its_memory_only_if_it_has_a_limit_of_its_own() {
        let me = &std::process::id().to_string();
        let host = [("proc/self/cgroup", "0::/one\n"), ("sys/fs/cgroup/one/cgroup.procs", me)];
        let unshared = [("proc/self/cgroup", "0::/\n"), ("sys/fs/cgroup/cgroup.procs", "")];
        let mounted = [("sys/fs/cgroup/cgroup.procs", &**me), ("sys/fs/cgroup/cgroup.type", "")];
        let with_limit =
            |limit| is_known_with(&[&unshared, &mounted, &[("sys/fs/cgroup/memory.max", limit)]]);
        assert_eq!(["max\n", "1000\n"].map(with_limit), [false, true]);
        assert!(is_known_with(&[&host]) && !is_known_with(&[&unshared]));
    }

    #[test]
    fn a_container_of_version_1_does_not_know_what_is_left_of_a_lower_limit_above_it() {
        let container = |(own, above)| {
            let root = machine_with(&[
                ("proc/self/cgroup", "4:cpu,memory:/pod/a\n0::/\n"),
                ("sys/fs/cgroup/memory/memory.limit_in_bytes", own),
                ("sys/fs/cgroup/memory/memory.stat", &format!("hierarchical_memory_limit {above}")),
            ]);
            (is_known_under(root.path()), Memory::under(root.path()).unwrap().total_bytes())
        };
        let limits = [("100", 100), ("100", 60), ("9223372036854771712", 60)];
        assert_eq!(limits.map(container), [(true, 100), (false, 60), (false, 60)]);
    }

    #[test]
    fn nor_does_a_process_know_its_memory_that_is_bound_to_some_numa_nodes() {
        let with =
            |file| is_known_with(&[&[("sys/devices/system/node/has_memory", "0-1\n"), file]]);
        assert!(with(("proc/self/status", "Mems_allowed_list:\t0-1\n")));
        assert!(!with(("proc/self/status", "Mems_allowed_list:\t1\n")));
        assert!(!with(("proc/self/numa_maps", "55f2ea9ba000 bind:0 file=/bin/shardwright\n")));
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
        assert!(Memory::read().is_some());
    }

    #[test]
    fn a_look_at_the_free_memory_does_not_list_the_members_of_a_group() {
        let root = machine_with(&[
            ("proc/self/cgroup", "0::/\n"),
            ("sys/fs/cgroup/memory.max", "1000\n"),
            ("sys/fs/cgroup/memory.current", "10\n"),
        ]);
        // A read of this would never end.
        mkfifoat(CWD, root.path().join("sys/fs/cgroup/cgroup.procs"), Mode::RUSR).unwrap();
        assert_eq!(unclaimed_under(root.path()), 740);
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
