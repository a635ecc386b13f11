//! Proving that a key was not revoked in a history that is lost or abandoned.
//!
//! A server whose data lies in the cluster's directory, as under `cluster up`, keeps a list there,
//! outside its data. It adds each key's id *before* it proposes to revoke that key. So a key was never
//! revoked if every server has a list, and none names it. Servers on several machines cannot show that.
//!
//! An older copy of a list must prove nothing. So a list says when its file was created, which no copy
//! keeps, and each id is also added to a file outside, in case a copy is written into the list's own.
//!
//! No file shows that its whole device has gone back. So each id is added to the machine's memory too, and a
//! list proves something only while that memory has lasted since the list was begun.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use rustix::fs::OFlags;
use shardwright_core::model::ids::ServerId;
use shardwright_env::Disk;
use shardwright_node::vet_kept_history;

use super::bookmark::open_own;
use super::cluster::directory::Directory;
use super::config::Config;
use crate::files::{BIRTH, birth_line};

const LISTS: &str = "revocations";
/// The file that names the servers which have begun a list, so that a deleted list is missed.
const BEGUN: &str = "lists-begun";
const INCOMPLETE: &str = "# An earlier list of this server's was deleted.";
const REMEMBERED: &str = "# Also kept in memory, as";

/// The cluster's directory, if it holds this server's data.
fn home(config: &Config) -> Option<Directory> {
    let dir = Directory::open(config.data_dir.parent()?).ok()?;
    dir.config_path(config.id).exists().then_some(dir)
}

fn list_path(dir: &Directory, id: ServerId) -> PathBuf {
    dir.path().join(LISTS).join(id.to_string())
}

/// A list says nothing of a server that has moved to another machine.
fn heading(config: &Config) -> Result<String> {
    let host = config.address()?.rsplit_once(':').map_or("", |(host, _)| host);
    Ok(format!("# Keys that this server on {host} was asked to revoke. Do not edit or delete."))
}

fn has_line(list: &str, wanted: &str) -> bool {
    list.lines().any(|line| line == wanted)
}

fn append(path: &Path, line: &str, may_create: bool) -> io::Result<()> {
    let mut file = OpenOptions::new().append(true).create(may_create).open(path)?;
    // The line before may be torn.
    file.write_all(format!("\n{line}\n").as_bytes())?;
    file.sync_all()
}

fn memory_path(config: &Config) -> PathBuf {
    format!("/dev/shm/shardwright-{}-revocations", config.cluster).into()
}

/// Adds lines to the machine's memory. If it cannot, that must not go on proving anything.
fn remember(config: &Config, lines: &str) {
    let (path, flags) = (memory_path(config), OFlags::WRONLY | OFlags::APPEND | OFlags::CREATE);
    if open_own(&path, flags)
        .and_then(|mut it| it.write_all(format!("{lines}\n").as_bytes()))
        .is_err()
    {
        _ = fs::remove_file(path);
    }
}

/// Begins this server's list, if it has a place for one.
pub fn begin(config: &Config) -> Result<()> {
    let Some(dir) = home(config) else { return Ok(()) };
    let (path, heading) = (list_path(&dir, config.id), heading(config)?);
    let (begun, id) = (dir.path().join(BEGUN), config.id.to_string());
    let has_begun = fs::read_to_string(&begun).is_ok_and(|ids| has_line(&ids, &id));
    let list = fs::read_to_string(&path).unwrap_or_default();
    if !has_line(&list, &heading) {
        fs::create_dir_all(dir.path().join(LISTS))?;
        if has_begun && list.is_empty() {
            append(&path, INCOMPLETE, true)?;
        }
        append(&path, &heading, true)?;
    }
    if let Some(line) = birth_line(&path).filter(|_| !list.contains(BIRTH)) {
        append(&path, &line, false)?;
    }
    if !list.contains(REMEMBERED) {
        let line = format!("{REMEMBERED} {:016x}", rand::random::<u64>());
        remember(config, &line);
        append(&path, &line, false)?;
    }
    if !has_begun {
        append(&begun, &id, true)?;
    }
    Ok(())
}

/// Adds keys to this server's list, if it has one. They must not be revoked if that fails.
pub fn note(config: &Config, keys: &[String]) -> io::Result<()> {
    let Some(home) = config.data_dir.parent() else { return Ok(()) };
    let lists = home.join(LISTS);
    let lines = Vec::from_iter(keys.iter().map(|key| format!("{key:?}"))).join("\n");
    match append(&lists.join(config.id.to_string()), &lines, false) {
        Ok(()) => {
            remember(config, &lines);
            append(&home.join(BEGUN), &lines, true)?;
            [&lists, home].into_iter().try_for_each(|dir| File::open(dir)?.sync_all())
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
    }
}

/// Whether the lists prove that no server of this one's cluster has ever revoked a key.
pub fn rule_out(any: &Config, key: &str) -> bool {
    let search = |dir: Directory| {
        let begun = fs::read_to_string(dir.path().join(BEGUN)).unwrap_or_default();
        ensure!(!has_line(&begun, &format!("{key:?}")));
        let memory = open_own(&memory_path(any), OFlags::RDONLY).and_then(io::read_to_string);
        let memory = memory.unwrap_or_default();
        ensure!(!has_line(&memory, &format!("{key:?}")));
        let numbering = dir.numbering(any)?;
        let last_set = numbering.set_of(dir.last_server()?.unwrap_or_default());
        for id in (0..=u16::MAX).map(ServerId).take_while(|&id| numbering.set_of(id) <= last_set) {
            let list = fs::read_to_string(list_path(&dir, id))?;
            ensure!(!has_line(&list, &format!("{key:?}")) && !has_line(&list, INCOMPLETE));
            let is_original =
                birth_line(&list_path(&dir, id)).is_some_and(|it| has_line(&list, &it));
            ensure!(is_original || !list.contains(BIRTH));
            let mut remembered = list.lines().filter(|it| it.starts_with(REMEMBERED));
            ensure!(
                any.settings()?.trust_disks_after_boot
                    || remembered.all(|it| has_line(&memory, it))
            );
            if dir.config_path(id).exists() {
                let config = Config::load(&dir.config_path(id))?;
                ensure!(config.data_dir.parent() == any.data_dir.parent());
                ensure!(has_line(&list, &heading(&config)?));
            }
        }
        Ok(())
    };
    home(any).is_some_and(|dir| search(dir).is_ok())
}

/// Lets a voter go on after a fork that was settled by removing files. The voters then suspend all
/// access but the founding key's, so the other side must not have revoked that one.
pub fn check_kept_history(config: &Config, disk: &dyn Disk) -> Result<()> {
    let is_safe = || rule_out(config, &config.access_key);
    ensure!(
        vet_kept_history(disk, config.identity()?.owner(), is_safe)?,
        "the cluster's history had diverged, and either side may have revoked the founding key; choose \
         a side with `shardwright cluster recover --from ID` (see \"The history has diverged\" in \
         docs/runbooks/old-disks.md)"
    );
    Ok(())
}
