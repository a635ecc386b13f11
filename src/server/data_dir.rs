//! A server's data directory, and `shardwright format`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use shardwright_core::ids::Owner;
use shardwright_core::index::{self, Index};
use shardwright_host::Disk;
use shardwright_node::{IndexDir, Stop};
use shardwright_store::{LsmIndex, OsDisk};

use super::config::Config;

/// The options of `format`.
#[derive(clap::Args)]
pub struct Args {
    /// The server's configuration, as `cluster init` wrote it.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// Runs `format`.
pub fn run(args: Args) -> Result<()> {
    let config = Config::load(&args.config)?;
    super::process::keep_files_private();
    format(&config)?;
    println!("Formatted {} for server {}. Start it with:", config.data_dir.display(), config.id);
    println!("  shardwright node --config {}", args.config.display());
    Ok(())
}

/// Makes a server a founding member of its cluster.
pub(super) fn format(config: &Config) -> Result<()> {
    let DataDir { disk, index } = DataDir::lock(config)?;
    shardwright_node::format(config.seat()?, &disk, &*index).map_err(|stop| {
        let why = if let Stop::Restart(why) = stop { why } else { stop.to_string() };
        anyhow!("cannot format {}: {why}", config.data_dir.display())
    })
}

/// A data directory that no other process is using.
pub(super) struct DataDir {
    pub disk: Arc<dyn Disk>,
    pub index: Arc<dyn IndexDir>,
}

impl DataDir {
    pub fn lock(config: &Config) -> Result<DataDir> {
        let path = &config.data_dir;
        let disk = OsDisk::open(path).with_context(|| format!("cannot use {}", path.display()))?;
        let index = LsmDir { path: path.clone(), owner: config.seat()?.owner() };
        Ok(DataDir { disk: Arc::new(disk), index: Arc::new(index) })
    }
}

struct LsmDir {
    path: PathBuf,
    owner: Owner,
}

impl IndexDir for LsmDir {
    fn create(&self) -> index::Result<Arc<dyn Index>> {
        Ok(Arc::new(LsmIndex::create(&self.path, self.owner)?))
    }

    fn open(&self) -> index::Result<Arc<dyn Index>> {
        Ok(Arc::new(LsmIndex::open(&self.path, self.owner)?))
    }
}
