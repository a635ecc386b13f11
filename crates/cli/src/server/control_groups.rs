//! The limits on memory of the control groups that this process is in, in either version.

use std::fs;
use std::path::{Path, PathBuf};

/// Where one version of control groups says what.
struct Version {
    mount: &'static str,
    limits: &'static [&'static str],
    used: &'static str,
    /// Of the statistics that include a group's children.
    prefix: &'static str,
    /// Whether a directory is the machine's topmost group, and not just a container's.
    is_topmost: fn(&Path) -> bool,
}

const V1: Version = Version {
    mount: "sys/fs/cgroup/memory",
    limits: &["memory.limit_in_bytes"],
    used: "memory.usage_in_bytes",
    prefix: "total_",
    is_topmost: |group| group.join("release_agent").exists(),
};
const V2: Version = Version {
    mount: "sys/fs/cgroup",
    limits: &["memory.max", "memory.high"],
    used: "memory.current",
    prefix: "",
    is_topmost: |group| !group.join("cgroup.type").exists(),
};

/// An amount of memory that this process shares with others.
pub struct Limit {
    pub total_bytes: u64,
    /// The page cache counts as available.
    pub available_bytes: u64,
}

/// What this process can see of its groups.
#[derive(Default)]
pub struct Groups {
    /// Those of the limits that are below the machine's memory.
    limits: Vec<Limit>,
    /// A limit that is set above this process's container. Only version 1 tells, and not how much of it is used.
    hidden_bytes: Option<u64>,
    /// Whether this is a container, which sees no group above its own.
    is_enclosed: bool,
}

/// Where this process's groups are mounted.
struct Membership {
    version: Version,
    mount: PathBuf,
    own: PathBuf,
}

impl Membership {
    fn read(root: &Path) -> Option<Membership> {
        let memberships = text(&root.join("proc/self/cgroup"));
        let (version, own) = own_group(&memberships)?;
        let (mount, own) = (root.join(version.mount), own.trim_start_matches('/').into());
        Some(Membership { version, mount, own })
    }

    /// Its own group and those above. In a container, only the mount itself may exist.
    fn groups(&self) -> impl Iterator<Item = PathBuf> {
        self.own.ancestors().map(|it| self.mount.join(it))
    }

    fn limits(&self, machine_bytes: u64) -> Vec<Limit> {
        self.groups().filter_map(|it| self.version.limit(&it, machine_bytes)).collect()
    }
}

/// The groups' limits alone, for a caller that looks often. The kernel takes long to list a group's members.
pub fn limits(root: &Path, machine_bytes: u64) -> Vec<Limit> {
    Membership::read(root).map_or(Vec::new(), |it| it.limits(machine_bytes))
}

impl Groups {
    /// Reads them from the file systems below `root`, on a machine with so much memory.
    pub fn read(root: &Path, machine_bytes: u64) -> Groups {
        let Some(membership) = Membership::read(root) else { return Groups::default() };
        let limits = membership.limits(machine_bytes);
        let least_bytes = limits.iter().map(|it| it.total_bytes).min().unwrap_or(machine_bytes);
        let hidden_bytes = membership
            .groups()
            .find(|it| it.exists())
            .and_then(|it| field(&text(&it.join("memory.stat")), "hierarchical_memory_limit"))
            .filter(|&bytes| bytes < least_bytes);
        // A namespace makes the path relative, whatever is mounted.
        let Membership { version, mount, own } = membership;
        let (members, me) = (text(&mount.join(own).join("cgroup.procs")), std::process::id());
        let is_found = members.lines().any(|it| it.parse() == Ok(me));
        Groups { limits, hidden_bytes, is_enclosed: !is_found || !(version.is_topmost)(&mount) }
    }

    /// The most that this process may have, if any group says.
    pub fn least_bytes(&self) -> Option<u64> {
        self.limits.iter().map(|it| it.total_bytes).chain(self.hidden_bytes).min()
    }

    /// Whether a limit may bind that is not among its [`limits`]. A container with a limit of its own has been
    /// given that much. One without may be in a pod or a task that has one.
    pub fn may_hide_a_limit(&self) -> bool {
        self.hidden_bytes.is_some() || self.is_enclosed && self.limits.is_empty()
    }
}

/// The version that controls memory, and this process's path in it.
fn own_group(memberships: &str) -> Option<(Version, &str)> {
    let path_for = |controller| {
        memberships.lines().find_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
            controllers.split(',').any(|it| it == controller).then_some(path)
        })
    };
    path_for("memory").map(|path| (V1, path)).or_else(|| Some((V2, path_for("")?)))
}

impl Version {
    fn limit(&self, group: &Path, machine_bytes: u64) -> Option<Limit> {
        let number = |name| text(&group.join(name)).trim().parse::<u64>().ok();
        let least = self.limits.iter().copied().filter_map(number).min();
        let total_bytes = least.filter(|&bytes| bytes < machine_bytes)?;
        let statistics = text(&group.join("memory.stat"));
        let cached = ["active_file", "inactive_file"]
            .map(|name| field(&statistics, &format!("{}{name}", self.prefix)).unwrap_or(0));
        let used = number(self.used).unwrap_or(total_bytes).saturating_sub(cached.iter().sum());
        Some(Limit { total_bytes, available_bytes: total_bytes.saturating_sub(used) })
    }
}

/// A file of the kernel's, or nothing if it has none such.
pub fn text(path: &Path) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

/// What follows a name at the start of a line.
pub fn field<T: std::str::FromStr>(table: &str, name: &str) -> Option<T> {
    let mut rows = table.lines().map(str::split_whitespace);
    rows.find_map(|mut words| (words.next()? == name).then(|| words.next()?.parse().ok())?)
}
