//! `shardwright drive`.
//!
//! The commands change only files: a drive's label, and the list in the server's configuration. A
//! running server reads both again every second.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io, thread};

use anyhow::{Context, Result, bail, ensure};
use shardwright_env::Disk;
use shardwright_store::drive_number::DriveNumber;
use shardwright_store::{OsDisk, ShareStore, StoreError, drive};

use super::config::Config;
use super::used_drives::UsedDrives;
use crate::files::read_text;

/// A server locks a configured directory for a moment whenever it looks for a label there.
const LOCK_ATTEMPTS: u32 = 50;
const LOCK_PAUSE: Duration = Duration::from_millis(20);
/// A drive that takes longer than this to answer a look at it is taken to hang.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// A running server notices within two seconds that a drive is off its list, unless it is stalled.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const HAS_SHARES: &str = "works and holds shares, which may be the only copies; run `drive retire` \
                          and wait until it is retired, or unmount it first if it is failing";

/// The subcommands of `drive`. They run on the server's machine, as the user that it runs as.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Label an empty drive and list it in the configuration. This also replaces a dead drive.
    Add {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        mounts: MountCheck,
    },
    /// Have the server move a drive's shares to its other drives. `status` shows when it is done.
    Retire(Target),
    /// Take a retired or dead drive out of the configuration.
    Remove(Target),
}

#[derive(clap::Args)]
pub struct Target {
    /// The drive's directory.
    path: PathBuf,
    /// The server's configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// Guards against labelling the mount point of a drive that is not mounted.
#[derive(clap::Args)]
pub struct MountCheck {
    /// Accept a drive that does not seem to be a file system of its own.
    #[arg(long)]
    shared_file_system: bool,
}

impl MountCheck {
    pub fn check(&self, config: &Config, path: &Path) -> Result<()> {
        let device = |path: &Path| path.ancestors().find_map(|it| Some(it.metadata().ok()?.dev()));
        let is_shared = [Path::new("/"), &config.data_dir].map(device).contains(&device(path));
        ensure!(
            self.shared_file_system || !is_shared,
            "{} is on the root file system or that of data_dir, so its drive is probably not \
             mounted; mount it, or pass --shared-file-system",
            path.display()
        );
        if self.shared_file_system {
            return Ok(());
        }
        // A drive's directory is its mount point, or is directly below that.
        let (new, own) = (real(path), device(path));
        let is_deep = new.ancestors().nth(2).is_some_and(|above| device(above) == own);
        let mut others = config.drives.iter().map(|it| real(it)).filter(|it| *it != new);
        let is_beside = others.any(|other| look_at(&other, device).flatten() == own);
        ensure!(
            !is_deep && !is_beside,
            "{} is on the same file system as another drive or as the directories above it, so its \
             drive is probably not mounted; mount it, or pass --shared-file-system",
            path.display()
        );
        Ok(())
    }
}

/// Runs `drive`.
pub fn run(command: Command) -> Result<()> {
    crate::process::keep_files_private();
    let (Command::Add { target, .. } | Command::Retire(target) | Command::Remove(target)) =
        &command;
    let config = Config::load(&target.config)?;
    let path = std::path::absolute(&target.path)?;
    let place = config.drives.iter().position(|listed| real(listed) == real(&path));
    let (shown, id) = (path.display(), config.id);
    let listed = || place.with_context(|| format!("{shown} is not a drive of server {id}"));
    let mut as_written = Config::read(&target.config)?;
    let used = UsedDrives::of(&config);
    let recorded = || used.paths().into_iter().find(|it| real(it) == real(&path));

    match &command {
        Command::Add { mounts, .. } => {
            mounts.check(&config, &path)?;
            check_separate(&config, &path)?;
            let replaced = recorded().and_then(|it| absent_drive(&config, &path, &it));
            if !accept_outdated(&config, &path)? {
                label(&config, &path)?;
            }
            replaced.into_iter().for_each(|replaced| outdate(&config, replaced));
            if place.is_none() {
                as_written.drives.push(path.clone());
                save_list(&target.config, &as_written)?;
            } else {
                // The server may be waiting for a drive that hung here. This makes it look again.
                let touch = |file: fs::File| file.set_modified(SystemTime::now());
                _ = fs::File::open(&target.config).and_then(touch);
            }
            println!(
                "Added {shown} to server {id}. If that is running, it uses the drive at once."
            );
        }
        Command::Retire(_) => {
            listed()?;
            let has_label = path.join(drive::LABEL).exists();
            ensure!(has_label, "{shown} has no label; if the drive is dead, use `drive remove`");
            fs::File::create(path.join(drive::RETIRING))
                .and_then(|_| fs::File::open(&path)?.sync_all())
                .with_context(|| format!("cannot write to {shown}"))?;
            println!("Server {id} is to empty {shown}. Wait until `status` shows it as retired.");
        }
        Command::Remove(_) => {
            let recorded = recorded();
            if place.is_some() || recorded.is_none() {
                as_written.drives.remove(listed()?);
            }
            let found = examine(&config, &path)?;
            ensure!(found != Found::Shares, "{shown} {HAS_SHARES}");
            let before = Config::read(&target.config)?;
            save_list(&target.config, &as_written)?;
            if found == Found::Empty
                && let Err(error) = await_release(&config, &path)
            {
                save_list(&target.config, &before)?;
                return Err(error);
            }
            if let Some(recorded) = recorded {
                absent_drive(&config, &path, &recorded)
                    .into_iter()
                    .for_each(|id| outdate(&config, id));
                used.forget(&recorded)?;
            }
            println!("Removed {shown} from the configuration of server {id}.");
        }
    }
    Ok(())
}

/// The id of the drive that was last used at `recorded`, unless it is at `path` or at a listed one. It
/// may be beneath a mount point, and show again.
fn absent_drive(config: &Config, path: &Path, recorded: &Path) -> Option<u64> {
    let (id, owner) = (UsedDrives::of(config).last_at(recorded)?, config.identity().ok()?.owner());
    let id_at = move |it: &Path| Some(drive::read_label(&OsDisk::peek(it).ok()?, owner).ok()??.id);
    let mut paths = [path].into_iter().chain(config.drives.iter().map(PathBuf::as_path));
    paths.all(|it| look_at(it, id_at).flatten() != Some(id)).then_some(id)
}

/// What is at the path of a drive that is to be removed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Found {
    /// It is dead, retired, or another server's.
    Unused,
    /// It works and has no segments, but its server may be about to write one.
    Empty,
    Shares,
}

fn examine(config: &Config, path: &Path) -> Result<Found> {
    let look = |path: &Path| -> io::Result<bool> {
        // Opening it for writing fails if the file system has turned read-only.
        let mut label = fs::File::options().read(true).write(true).open(path.join(drive::LABEL))?;
        io::copy(&mut label, &mut io::sink())?;
        Ok(!path.join(drive::RETIRED).try_exists()?)
    };
    let owner = config.identity()?.owner();
    match look_at(path, look) {
        Some(Err(error)) if error.kind() == io::ErrorKind::PermissionDenied => {
            Err(error).with_context(|| format!("cannot tell what {} holds", path.display()))
        }
        Some(Ok(true)) => {
            let look = move |path: &Path| {
                let Ok(disk) = OsDisk::peek(path) else { return Found::Shares };
                match ShareStore::has_segments(&disk, owner) {
                    Ok(false) if drive::read_label(&disk, owner).is_ok() => Found::Empty,
                    Ok(false) | Err(StoreError::Foreign { .. }) => Found::Unused,
                    _ => Found::Shares,
                }
            };
            Ok(look_at(path, look).unwrap_or(Found::Unused))
        }
        _ => Ok(Found::Unused),
    }
}

/// Waits until the server has let go of an empty drive that has been taken off its list. It fails if
/// a share has arrived before the server noticed.
fn await_release(config: &Config, path: &Path) -> Result<()> {
    let (began, shown) = (Instant::now(), path.display());
    let is_busy = |error: io::Error| error.kind() == io::ErrorKind::ResourceBusy;
    loop {
        let is_held = look_at(path, move |path| OsDisk::open_drive(path).is_err_and(is_busy));
        match examine(config, path)? {
            Found::Shares => bail!("{shown} {HAS_SHARES}"),
            Found::Empty if is_held != Some(false) => {}
            Found::Empty | Found::Unused => return Ok(()),
        }
        ensure!(
            began.elapsed() < RELEASE_TIMEOUT,
            "the server has not let go of {shown}; try again"
        );
        thread::sleep(LOCK_PAUSE);
    }
}

/// Looks at a drive, or returns `None` if it hangs.
fn look_at<T: Send + 'static>(
    path: &Path,
    look: impl FnOnce(&Path) -> T + Send + 'static,
) -> Option<T> {
    let ((answer, answered), path) = (mpsc::channel(), path.to_owned());
    thread::spawn(move || answer.send(look(&path)));
    answered.recv_timeout(ANSWER_TIMEOUT).ok()
}

/// Refuses a directory that is part of one of the server's disks, or a copy of one of its drives.
fn check_separate(config: &Config, path: &Path) -> Result<()> {
    let (new, shown) = (real(path), path.display());
    ensure!(!new.starts_with(real(&config.data_dir)), "{shown} is inside data_dir");
    let label_at = |path: &Path| look_at(path, |it| fs::read(it.join(drive::LABEL)).ok()).flatten();
    let label = label_at(&new);
    for other in config.drives.iter().map(|it| real(it)).filter(|it| *it != new) {
        let listed = other.display();
        // Retiring the outer drive would move shares to the inner, and both would then go.
        ensure!(!new.starts_with(&other), "{shown} is inside the drive {listed}");
        // After a restart the server might use the older of the two, and call the other failed.
        ensure!(
            label.is_none() || label != label_at(&other),
            "{shown} is a copy of the drive {listed}, and only one of the two may be listed"
        );
    }
    Ok(())
}

/// A path with its symbolic links resolved, as far as it exists.
pub(super) fn real(path: &Path) -> PathBuf {
    let resolve = |path: &Path| {
        let from =
            |part: &Path| Some(part.canonicalize().ok()?.join(path.strip_prefix(part).ok()?));
        path.ancestors().find_map(from)
    };
    look_at(path, resolve).flatten().unwrap_or_else(|| path.into())
}

/// Has an old copy of a drive take shares again, and returns whether it was one. Its server may have it
/// open, but writes no number to it meanwhile.
fn accept_outdated(config: &Config, path: &Path) -> Result<bool> {
    let owner = config.identity()?.owner();
    let (Ok(disk), Ok(data_dir)) = (OsDisk::peek(path), OsDisk::peek(&config.data_dir)) else {
        return Ok(false);
    };
    match drive::read_label(&disk, owner) {
        Ok(Some(drive::Label { id, is_retired: false, .. })) => {
            Ok(DriveNumber { data_dir: &data_dir, owner, id }.accept(&disk)?)
        }
        _ => Ok(false),
    }
}

/// Outdates a drive that has been replaced or removed. A full data directory is no reason to refuse
/// either, so this may do nothing.
fn outdate(config: &Config, id: u64) {
    if let (Ok(identity), Ok(data_dir)) = (config.identity(), OsDisk::peek(&config.data_dir)) {
        _ = DriveNumber { data_dir: &data_dir, owner: identity.owner(), id }.outdate();
    }
}

/// Makes an empty directory one of a server's drives. A directory that has just been labelled for
/// the same server passes too, so that an interrupted command can be repeated. One that has been
/// retired is taken back if it still has segments.
pub(super) fn label(config: &Config, path: &Path) -> Result<()> {
    let owner = config.identity()?.owner();
    let label = || {
        let disk = lock(path)?;
        let names = disk.list("")?;
        match drive::read_label(&disk, owner)? {
            Some(label) if !label.is_retired => return Ok(()),
            Some(_) if ShareStore::has_segments(&disk, owner)? => {
                return Ok(drive::take_back(&disk)?);
            }
            _ => {}
        }
        let is_leftover = |name: &str| name == "lost+found" || name == "drive.draft";
        if let Some(name) = names.iter().find(|name| !is_leftover(name)) {
            bail!("it already holds `{name}`, and only an empty drive can be labelled");
        }
        Ok(drive::write_label(&disk, owner, rand::random())?)
    };
    label().with_context(|| format!("cannot use {} as a drive", path.display()))
}

/// Whether a stopped server has any shares on the drive at `path`. It changes nothing.
pub(super) fn has_shares(config: &Config, path: &Path) -> Result<bool> {
    let owner = config.identity()?.owner();
    let look = || -> Result<bool> {
        Ok(path.try_exists()? && ShareStore::has_segments(&OsDisk::open_drive(path)?, owner)?)
    };
    look().with_context(|| format!("cannot read the drive {}", path.display()))
}

fn lock(path: &Path) -> io::Result<OsDisk> {
    for _ in 1..LOCK_ATTEMPTS {
        match OsDisk::open(path) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => thread::sleep(LOCK_PAUSE),
            opened => return opened,
        }
    }
    OsDisk::open(path)
}

/// Replaces the list of drives in a configuration file. The rest of its text, its owner and its
/// permissions stay as they are.
fn save_list(file: &Path, config: &Config) -> Result<()> {
    config.check()?;
    save_key(file, "drives", &config.drives)
}

/// Changes one top-level key of a configuration, and keeps the rest of its text, its owner and its mode.
pub(super) fn save_key(file: &Path, key: &str, value: &impl serde::Serialize) -> Result<()> {
    let mut text = read_text(file)?;
    let value = toml::Value::try_from(value)?.to_string();
    let old = toml::de::DeTable::parse(&text)?.get_ref().get(key).map(toml::Spanned::span);
    match old {
        Some(span) => text.replace_range(span, &value),
        None => text.insert_str(0, &format!("{key} = {value}\n")),
    }
    crate::files::rewrite(file, &text)
        .with_context(|| format!("cannot change `{key}` in {}", file.display()))
}
