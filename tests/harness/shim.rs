//! Disks that hang or return errors, by way of a library preloaded into the servers: see `shim.c`.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use super::process::preload;
use super::{Cluster, UNCACHED, files, succeeds};

/// The parts of a data directory whose syncs [`Shim::stall`] can hold up.
pub const RAFT_LOG: &str = "raft";
pub const SHARES: &str = "shares";

/// Injects faults into a cluster's disks. A server that is restarted with [`Cluster::start`] runs
/// without the shim.
pub struct Shim {
    library: PathBuf,
    data_dirs: Vec<PathBuf>,
    disk_bytes: Option<usize>,
}

/// What can go wrong with a whole drive.
#[derive(Clone, Copy)]
pub enum DriveFault {
    Dead,
    ReadOnly,
    Hang,
    Full,
}

impl DriveFault {
    /// The shim's variable, and the name of the link that arms the fault.
    fn names(self) -> (&'static str, &'static str) {
        match self {
            DriveFault::Dead => ("SHIM_DEAD", "dead"),
            DriveFault::ReadOnly => ("SHIM_READ_ONLY", "read-only"),
            DriveFault::Hang => ("SHIM_HANG", "hang"),
            DriveFault::Full => ("SHIM_NO_SPACE", "no-space"),
        }
    }
}

/// Syncs wait until this is dropped.
pub struct Stall {
    _locks: Vec<File>,
}

impl Shim {
    /// Compiles the shim, and starts no server.
    pub async fn new(cluster: &Cluster) -> Shim {
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/harness/shim.c");
        let library = cluster.site.path("shim.so");
        succeeds(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library)).await;
        let data_dirs = cluster.all().into_iter().map(|id| cluster.data_dir(id).into()).collect();
        Shim { library, data_dirs, disk_bytes: None }
    }

    fn command(&self, cluster: &Cluster, id: usize) -> Command {
        let mut command = cluster.command("node", id);
        self.preload(&mut command, id);
        command
    }

    /// Has [`Shim::stall`] treat any program as it does this server.
    pub fn preload<'a>(&self, command: &'a mut Command, id: usize) -> &'a mut Command {
        preload(command, &self.library).env("SHIM_GATE", self.gate(id, ""))
    }
}

/// Syncs that hang or are slow, while the rest of the server goes on.
impl Shim {
    /// Starts dead servers so that [`Shim::stall`] works on them. Their disks return no errors.
    pub fn start_stallable(&self, cluster: &mut Cluster, ids: &[usize]) {
        for &id in ids {
            cluster.start_with(id, &mut self.command(cluster, id));
        }
    }

    /// Starts a dead server to which every lock on a file is granted.
    pub fn start_without_locks(&self, cluster: &mut Cluster, id: usize) {
        cluster.start_with(id, self.command(cluster, id).env("SHIM_NO_LOCKS", "1"));
    }

    /// Starts a dead server that aborts if it runs the destructors of C libraries.
    pub fn start_aborting_at_exit(&self, cluster: &mut Cluster, id: usize) {
        cluster.start_with(id, self.command(cluster, id).env("SHIM_ABORT_AT_EXIT", "1"));
    }

    /// Starts dead servers whose every sync takes 1.5 to 2.5 s.
    pub fn start_slow(&self, cluster: &mut Cluster, ids: &[usize]) {
        for &id in ids {
            cluster.start_with(id, self.command(cluster, id).env("SHIM_SLOW_SYNCS", "1"));
        }
    }

    /// Starts all servers with syncs that take 2 ms, whatever other tests do to the real disk.
    pub fn start_with_steady_syncs(&self, cluster: &mut Cluster) {
        for id in cluster.all() {
            cluster.start_with(id, self.command(cluster, id).env("SHIM_STEADY_SYNCS", "1"));
        }
    }

    /// Opens a formatted cluster of such servers.
    pub async fn open_with_steady_syncs(cluster: &mut Cluster) -> Shim {
        let shim = Shim::new(cluster).await;
        shim.start_with_steady_syncs(cluster);
        cluster.open().await;
        shim
    }

    /// Holds up these servers' syncs of the files in `part` of their data directories.
    pub fn stall(&self, ids: &[usize], part: &str) -> Stall {
        self.stall_at(ids, part, "")
    }

    /// The same, but only once the file contains this short text.
    pub fn stall_at(&self, ids: &[usize], part: &str, text: &str) -> Stall {
        let lock = |&id: &usize| {
            let gate = File::create(self.gate(id, part)).unwrap();
            gate.write_all_at(text.as_bytes(), 0).unwrap();
            gate.lock().unwrap();
            gate
        };
        Stall { _locks: ids.iter().map(lock).collect() }
    }

    /// Holds up a server's syncs of this directory itself, which make its new names durable.
    pub fn stall_names(&self, id: usize, dir: &Path) -> Stall {
        self.stall(&[id], &format!("{}-names", dir.file_name().unwrap().display()))
    }

    fn gate(&self, id: usize, part: &str) -> PathBuf {
        self.library.with_file_name(format!("gate-{id}-{part}"))
    }
}

/// Disks that return errors, lose writes or fill up.
impl Shim {
    /// Like [`Cluster::tuned`], with the shim in every server.
    pub async fn cluster(servers: usize, tuning: &[(&str, usize)]) -> (Cluster, Shim) {
        Shim::open(Cluster::formatted(servers).await, tuning, None).await
    }

    /// A cluster whose servers each have a file system of this size to themselves.
    pub async fn small_disks(servers: usize, bytes: usize) -> (Cluster, Shim) {
        Shim::open(Cluster::formatted(servers).await, &[], Some(bytes)).await
    }

    /// Opens a formatted cluster. Only its voters get small disks.
    pub async fn open(
        mut cluster: Cluster,
        tuning: &[(&str, usize)],
        disk_bytes: Option<usize>,
    ) -> (Cluster, Shim) {
        cluster.tune(&cluster.all(), &[tuning, &UNCACHED].concat());
        let shim = Shim { disk_bytes, ..Shim::new(&cluster).await };
        cluster.all().into_iter().for_each(|id| shim.start_server(&mut cluster, id));
        cluster.open().await;
        (cluster, shim)
    }

    /// Has other programs take all but this much of what is free on a small disk.
    pub fn leave_free(&self, id: usize, free_bytes: usize) {
        let len = |file: &PathBuf| fs::metadata(file).map_or(0, |file| file.len());
        let used_bytes: u64 = files::under(&self.data_dirs[id]).iter().map(len).sum();
        let allowed_bytes = (self.disk_bytes.unwrap() - free_bytes) as u64;
        self.set_other_files(id, allowed_bytes.saturating_sub(used_bytes));
    }

    /// Has a small disk report this much free space, whatever the server writes or removes.
    pub fn hold_free_space(&self, id: usize, free_bytes: usize) {
        symlink(free_bytes.to_string(), self.link(id, "reported-free")).unwrap();
    }

    pub fn release_free_space(&self, id: usize) {
        fs::remove_file(self.link(id, "reported-free")).unwrap();
    }

    /// Has other programs take this much of a small disk.
    pub fn set_other_files(&self, id: usize, bytes: u64) {
        let mut options = File::options();
        let file = options.create(true).write(true).open(self.link(id, "other-files"));
        file.unwrap().set_len(bytes).unwrap();
    }

    /// Starts a dead server so that the faults below work on it.
    pub fn start_server(&self, cluster: &mut Cluster, id: usize) {
        self.start_on_disk_of(cluster, id, self.disk_bytes.filter(|_| cluster.set_of(id) == 0));
    }

    /// The same for a server of any set, whose disk has this size.
    pub fn start_on_disk_of(&self, cluster: &mut Cluster, id: usize, disk_bytes: Option<usize>) {
        let mut command = self.command(cluster, id);
        command.env("SHIM_ERRORS", "1");
        for (variable, fault) in [
            ("SHIM_FAIL_SYNC", "fail-sync"),
            ("SHIM_NO_SPACE", "no-space"),
            ("SHIM_NO_MORE", "no-more"),
            ("SHIM_FAIL_READS", "fail-reads"),
            ("SHIM_BAD_FILE", "bad-file"),
            ("SHIM_LOSE_WRITE", "lose-write"),
            ("SHIM_TEAR", "tear"),
            ("SHIM_LOST", "lost"),
            ("SHIM_HOLD_FREES", "hold-frees"),
            ("SHIM_HELD", "held"),
            DriveFault::Hang.names(),
        ] {
            command.env(variable, self.link(id, fault));
        }
        if cluster.drive(id, 0).parent().is_some_and(Path::exists) {
            command.env("SHIM_DRIVE_SIZES", "1");
            for fault in [DriveFault::Dead, DriveFault::ReadOnly] {
                let (variable, name) = fault.names();
                command.env(variable, self.link(id, name));
            }
        }
        if let Some(bytes) = disk_bytes {
            command.env("SHIM_OTHER_FILES", self.link(id, "other-files"));
            command.env("SHIM_REPORTED_FREE", self.link(id, "reported-free"));
            command.env("SHIM_DISK", cluster.data_dir(id));
            command.env("SHIM_DISK_BYTES", bytes.to_string());
        }
        cluster.start_with(id, &mut command);
    }

    /// Fails every read of a file whose path starts with `part` of the server's data directory.
    pub fn fail_reads(&self, id: usize, part: impl AsRef<Path>) {
        symlink(self.data_dirs[id].join(part), self.link(id, "fail-reads")).unwrap();
    }

    /// Fails every read of this very file, but not of one that takes its name.
    pub fn fail_file(&self, id: usize, file: &Path) {
        fs::hard_link(file, self.link(id, "bad-file")).unwrap();
    }

    pub fn restore_reads(&self, id: usize) {
        fs::remove_file(self.link(id, "fail-reads")).unwrap();
    }

    /// Has the server's next write under `part` reach only the page cache, and kills it at the
    /// sync.
    pub fn lose_one_write(&self, id: usize, part: &str) {
        symlink(self.files_in(id, part), self.link(id, "lose-write")).unwrap();
    }

    /// Kills the server in its next direct write of shares, of which only some sectors are stored.
    pub fn tear_direct_write(&self, id: usize) {
        symlink(self.files_in(id, SHARES), self.link(id, "tear")).unwrap();
    }

    pub fn has_torn(&self, id: usize) -> bool {
        !self.link(id, "tear").is_symlink()
    }

    /// Drops a dead server's page cache, and with it the write that [`Shim::lose_one_write`]
    /// caught.
    pub fn cut_power(&self, id: usize) {
        let Ok(note) = fs::read_to_string(self.link(id, "lost")) else { return };
        let [start, end, path] = note.splitn(3, ' ').collect::<Vec<_>>()[..] else {
            panic!("the shim noted `{note}`");
        };
        let [start, end] = [start, end].map(|offset| offset.parse::<usize>().unwrap());
        files::edit(path.as_ref()).write_all_at(&vec![0; end - start], start as u64).unwrap();
    }

    /// Fails the server's next sync under `part` of its data directory, and only that one.
    pub fn fail_one_sync(&self, id: usize, part: &str) {
        symlink(self.files_in(id, part), self.link(id, "fail-sync")).unwrap();
    }

    /// Lets no file under `part` of the server's data directory grow.
    pub fn fill(&self, id: usize, part: &str) {
        symlink(self.data_dirs[id].join(part), self.link(id, "no-space")).unwrap();
    }

    /// Leaves no room under `part` but that of the files there which are deleted and still open.
    pub fn fill_but_for_deleted(&self, id: usize, part: &str) {
        symlink(self.data_dirs[id].join(part), self.link(id, "no-more")).unwrap();
    }

    pub fn make_room(&self, id: usize) {
        fs::remove_file(self.link(id, "no-space")).unwrap();
    }

    /// Blocks every removal or truncation of a file under `part` of the server's data directory.
    pub fn hold_frees(&self, id: usize, part: &str) {
        symlink(self.data_dirs[id].join(part), self.link(id, "hold-frees")).unwrap();
    }

    /// Whether the server has begun such a removal or truncation.
    pub fn is_holding_a_free(&self, id: usize) -> bool {
        self.link(id, "held").exists()
    }

    /// Lets nothing more reach these servers' Raft logs. They go on answering their leader.
    pub fn hang_raft_logs(&self, ids: &[usize]) {
        for &id in ids {
            self.break_drive(id, &self.data_dirs[id].join(RAFT_LOG), DriveFault::Hang);
        }
    }

    /// Afflicts whichever drive is at a path. A server can have each fault at one path at a time.
    pub fn break_drive(&self, id: usize, path: &Path, fault: DriveFault) {
        symlink(path, self.link(id, fault.names().1)).unwrap();
    }

    pub fn mend_drive(&self, id: usize, fault: DriveFault) {
        fs::remove_file(self.link(id, fault.names().1)).unwrap();
    }

    /// Makes the drive at a path look like a file system of this size.
    pub fn size_drive(path: &Path, bytes: usize) {
        symlink(bytes.to_string(), path.with_extension("bytes")).unwrap();
    }

    /// The prefix of the files in a directory. Without its slash, a fault that strikes once could be
    /// spent on the note `raft-births`, which a server saves in the background and can do without.
    fn files_in(&self, id: usize, part: &str) -> PathBuf {
        self.data_dirs[id].join(format!("{part}/"))
    }

    fn link(&self, id: usize, fault: &str) -> PathBuf {
        self.data_dirs[id].with_extension(fault)
    }
}
