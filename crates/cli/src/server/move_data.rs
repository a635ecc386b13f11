//! `shardwright move-data`: moving a stopped server's data directory to another disk.
//!
//! A voter takes any copy of its Raft log for an old one, since the original may have gone on. This
//! command disables the original, and so can vouch for the copy. Wherever it is interrupted, the
//! configuration names a whole directory.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};

use super::config::Config;
use super::data_dir::{DataDir, reason};
use super::{drives, file_system};
use crate::files;

/// The options of `move-data`.
#[derive(clap::Args)]
pub struct Args {
    /// The configuration of the server, which must be stopped.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Its new data directory, which must be empty.
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    /// Leave `data_dir` as it is, because the new disk will be mounted in the old one's place.
    #[arg(long)]
    keep_config: bool,
}

/// Runs `move-data`.
pub fn run(args: Args) -> Result<()> {
    crate::process::keep_files_private();
    let old = Config::load(&args.config)?;
    let new = Config { data_dir: std::path::absolute(&args.to)?, ..old.clone() };
    let (from, to) = (old.data_dir.display(), new.data_dir.display());
    move_data(&args, &old, &new).with_context(|| format!("cannot move {from} to {to}"))?;
    let next =
        if args.keep_config { format!("Mount it at {from}, and start") } else { "Start".into() };
    println!("Server {}'s data is now in {to}. {next} the server.", old.id);
    println!("The old files are of no use any more. Delete them once it is up.");
    Ok(())
}

fn move_data(args: &Args, old: &Config, new: &Config) -> Result<()> {
    new.check()?;
    let target = drives::real(&new.data_dir);
    let mut in_use = old.drives.iter().chain([&old.data_dir]);
    ensure!(
        !in_use.any(|dir| target.starts_with(drives::real(dir))),
        "that is inside one of the server's directories"
    );
    file_system::objection(new).map_or(Ok(()), |why| Err(anyhow!(why)))?;
    ensure!(DataDir::is_formatted(old), "it is not a server's data directory, or has been moved");
    let (original, copy) = (DataDir::lock(old)?, DataDir::lock(new)?);
    ensure!(copy.is_empty()?, "that directory is not empty");

    let switched =
        files::copy_tree(&old.data_dir, &new.data_dir).and_then(|()| match args.keep_config {
            true => Ok(()),
            false => drives::save_key(&args.config, "data_dir", &new.data_dir),
        });
    switched.context("the original is unchanged; empty the new directory before you try again")?;
    shardwright_node::hand_over(old.identity()?, &original.disk, &copy.disk)
        .map_err(|stop| anyhow!(reason(stop)))
}
