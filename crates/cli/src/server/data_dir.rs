//! A server's data directory, and `shardwright format`.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use shardwright_env::Disk;
use shardwright_node::{IndexDir, LsmDir, Stop};
use shardwright_store::OsDisk;

use super::config::Config;
use super::drives::{self, MountCheck};
use super::{bookmark, file_system, ticket};

/// While this file is beside the configurations, `cluster up` may delete their data directories.
pub(super) const UNBORN: &str = "unborn";
/// How long a server that is ending waits for its disks, which may hang.
const LAST_GUARD_TIMEOUT: Duration = Duration::from_secs(3);

/// The options of `format`.
#[derive(clap::Args)]
pub struct Args {
    /// The server's configuration, as `cluster init` wrote it.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// After the cluster's history has diverged, give this voter an empty Raft log and index. Move
    /// the old ones away first. The voter keeps its vote and its shares.
    #[arg(long)]
    abandon_history: bool,
    /// Go on even if the data directory is on btrfs. For experiments.
    #[arg(long)]
    allow_unsupported_file_system: bool,
    /// Go on even if `cluster init` was over a week ago. Only for a cluster that has never run.
    #[arg(long, conflicts_with = "abandon_history")]
    late: bool,
    /// Do nothing if this voter has ever been formatted, even if its data is gone. For a container
    /// that runs before each start. The configuration's directory must be writable, and be kept.
    #[arg(long, conflicts_with_all = ["abandon_history", "late"])]
    once: bool,
    /// Do nothing unless this file exists, and the server has not been formatted. Like --once, for a
    /// configuration that is read-only. Remove the file as soon as the cluster runs. If it says
    /// `until SECONDS`, counted from 1970, it lapses then.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["abandon_history", "late", "once"])]
    only_if: Option<PathBuf>,
    #[command(flatten)]
    mounts: MountCheck,
}

/// Runs `format`.
pub fn run(args: Args) -> Result<()> {
    let config = Config::load(&args.config)?;
    crate::process::keep_files_private();
    if !is_wanted(&args, &config)? {
        println!("Server {} is not new, so it was not formatted.", config.id);
        return Ok(());
    }
    if args.abandon_history {
        let DataDir { disk, index } = DataDir::lock(&config)?;
        shardwright_node::abandon_history(config.identity()?, &disk, &*index)
            .map_err(|stop| refusal(&config, stop))?;
        bookmark::vouch(&config, &disk)?;
    } else {
        if let Some(why) = file_system::objection(&config) {
            let path = config.data_dir.display();
            ensure!(args.allow_unsupported_file_system, "cannot format {path}: {why}");
        }
        config.drives.iter().try_for_each(|path| args.mounts.check(&config, path))?;
        format(&args.config, &config, args.late)?;
    }
    println!("Formatted {} for server {}. Start it with:", config.data_dir.display(), config.id);
    println!("  shardwright node --config {}", args.config.display());
    Ok(())
}

fn is_wanted(args: &Args, config: &Config) -> Result<bool> {
    let is_new = || !DataDir::is_formatted(config) && !ticket::is_spent(&args.config, config);
    match &args.only_if {
        Some(file) => Ok(is_new() && permits_founding(file)?),
        None if args.once && !is_new() => Ok(false),
        None => {
            ensure!(
                !args.once || ticket::would_leave_stub(&args.config, config)?,
                "--once needs a voter whose configuration is in a writable directory; try --only-if"
            );
            Ok(true)
        }
    }
}

/// Whether the file of `--only-if` exists, and has not lapsed.
fn permits_founding(file: &Path) -> Result<bool> {
    let text = std::fs::read_to_string(file).unwrap_or_default();
    let Some(until_s) = text.strip_prefix("until ") else { return Ok(file.exists()) };
    let until_s = until_s.trim().parse().with_context(|| format!("in {}", file.display()))?;
    Ok(UNIX_EPOCH.elapsed()? < Duration::from_secs(until_s))
}

/// Makes a server a founding member of its cluster.
pub(super) fn format(file: &Path, config: &Config, late: bool) -> Result<()> {
    let dir = DataDir::lock(config)?;
    // A new history uses the same pack ids again. It would drop an old one's shares as orphans, or
    // serve them in place of its own.
    for path in &config.drives {
        ensure!(
            !drives::has_shares(config, path)?,
            "cannot format {}: the drive {} holds shares, so this server has run before; mount its \
             data directory, or start it on the empty one, and it rejoins",
            config.data_dir.display(),
            path.display()
        );
    }
    if dir.is_empty()? {
        ticket::check(file, config, late)
            .with_context(|| format!("cannot format {}", config.data_dir.display()))?;
    }
    // The drives come first, since a data directory can be formatted only once.
    config.drives.iter().try_for_each(|path| drives::label(config, path))?;
    shardwright_node::format(config.identity()?, config.generation, &dir.disk, &*dir.index)
        .map_err(|stop| refusal(config, stop))?;
    if ticket::has_never_run(file) {
        bookmark::vouch(config, &dir.disk)?;
    }
    // A server of a later set uses its ticket when it first starts, since until then it cannot rejoin.
    if config.identity()?.is_founder() && !ticket::spend(file, config) {
        eprintln!(
            "warning: nothing can be written beside the configuration or the data directory, so a \
             second `format` in the cluster's first week would not be refused"
        );
    }
    Ok(())
}

fn refusal(config: &Config, stop: Stop) -> anyhow::Error {
    anyhow!("cannot format {}: {}", config.data_dir.display(), reason(stop))
}

/// Why work on a stopped server's directory has failed.
pub(super) fn reason(stop: Stop) -> String {
    if let Stop::Restart(why) = stop { why } else { stop.to_string() }
}

/// The disks that a server has open: its data directory and its drives.
#[derive(Default)]
pub(super) struct OpenDisks(Mutex<Vec<Weak<dyn Disk>>>);

impl OpenDisks {
    pub fn add(&self, disk: &Arc<dyn Disk>) {
        let mut disks = self.0.lock().expect("nothing panics with the lock");
        disks.retain(|disk| disk.strong_count() > 0);
        disks.push(Arc::downgrade(disk));
    }

    /// Saves the bytes that only descriptors hold, before the end of the process closes those. If it
    /// knows of any, it waits for as long as that takes.
    pub fn guard_names(&self) {
        let (working, all_done) = mpsc::channel::<()>();
        let disks = self.0.lock().expect("nothing panics with the lock").clone();
        let disks: Vec<_> = disks.iter().filter_map(Weak::upgrade).collect();
        for disk in &disks {
            let (disk, working) = (disk.clone(), working.clone());
            _ = thread::Builder::new().spawn(move || {
                disk.save_unsaved_files();
                drop(working);
            });
        }
        drop(working);
        while all_done.recv_timeout(LAST_GUARD_TIMEOUT) == Err(RecvTimeoutError::Timeout)
            && disks.iter().any(|disk| disk.has_unsaved_files())
        {
            tracing::warn!(
                event = "file_unsaved",
                "a file was replaced or removed while it was open, and only this process has its \
                 bytes; it ends once they are saved, so make room on its disks, and do not kill it"
            );
        }
        // Dropping the last handle on a disk that hangs would hang too.
        std::mem::forget(disks);
    }
}

/// A data directory that no other process is using.
pub(super) struct DataDir {
    pub disk: Arc<dyn Disk>,
    pub index: Arc<dyn IndexDir>,
}

impl DataDir {
    /// Whether a server's directory has been formatted, or has rejoined.
    pub fn is_formatted(config: &Config) -> bool {
        config.data_dir.join("identity").exists()
    }

    pub fn is_empty(&self) -> Result<bool> {
        Ok(self.disk.list("")?.iter().all(|name| name == "lost+found"))
    }

    pub fn lock(config: &Config) -> Result<DataDir> {
        let path = &config.data_dir;
        let disk = OsDisk::open(path).with_context(|| format!("cannot use {}", path.display()))?;
        let disk = Arc::new(disk);
        let mut index = LsmDir::new(disk.clone(), config.identity()?.owner());
        index.sizes = shardwright_store::IndexSizes::for_memory(config.settings()?.memory_bytes);
        Ok(DataDir { index: Arc::new(index), disk })
    }
}
