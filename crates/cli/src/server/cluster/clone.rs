//! `shardwright cluster clone`: the files of a second cluster, which runs on a copy of the first's data.
//!
//! The clone has a certificate authority of its own. So whatever addresses either cluster is given or
//! remembers, their servers refuse each other. It keeps the cluster's id, which is in every checksum,
//! and the versions of the certificates, which the copied catalog has.

use std::fs;
use std::num::NonZero;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use shardwright_api::Location;
use shardwright_client::ClusterFile;
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_store::OsDisk;

use super::dir_option::DirOption;
use super::directory::Directory;
use super::hosts::{self, DEFAULT_PORT, Hosts, Placement};
use super::layout::is_loopback;
use super::loopback::Loopback;
use super::terminal::{program, say, server_bar};
use super::{configs, https, init, roster};
use crate::files;
use crate::server::config::{Cloned, Config};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: DirOption,
    /// Where to write the clone's files.
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    #[command(flatten)]
    hosts: Hosts,
    /// The clone's lowest S3 port, on a host that names none.
    #[arg(long, default_value_t = DEFAULT_PORT)]
    port: NonZero<u16>,
    /// Its server i keeps its data in BASE/node-i [default: as in the original]
    #[arg(long, value_name = "BASE")]
    data_dir: Option<PathBuf>,
    /// Where its machines' drives are mounted [default: as in the original]
    #[arg(long, value_name = "MOUNT,…", value_delimiter = ',')]
    drives: Vec<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let source = args.dir.open()?;

    let originals = source.read_members()?;
    for set in originals.chunk_by(|a, b| a.set() == b.set()) {
        ensure!(set.len() == set[0].peers.len(), "some files of set {} are missing", set[0].set());
    }
    let placements = place(&args, &source, &originals)?;
    let votes = |(config, _): &(&Config, _)| config.voters.is_empty();
    let voters = originals.iter().zip(&placements).filter(votes);
    let voters = Vec::from_iter(voters.map(|(_, placement)| placement.peer_address()));
    let is_later = |(config, _): &(&Config, _)| config.set() > config.voters_span().set;
    let later = originals.iter().zip(&placements).filter(is_later);
    let later_servers = later.map(|(config, it)| (config.id, it.peer_address())).collect();
    let cloned = Some(Cloned { id: rand::random(), later_servers });
    let mut clones = originals.clone();
    let mut unused = &placements[..];
    for set in clones.chunk_by_mut(|a, b| a.set() == b.set()) {
        let placements = unused.split_off(..set.len()).expect("each server has been placed");
        for config in set {
            config.clone.clone_from(&cloned);
            configs::locate(config, placements, &voters);
            if !source.created_marker_path().exists() {
                config.label(placements.iter().map(|placement| &placement.location));
            }
            give_own_paths(config, &args)?;
            config.check()?;
        }
    }
    // Balancers and clients may still have a removed set's addresses, and cannot tell a clone from it.
    ensure_apart((&source, &source.read_configs()?), (&args.to, &clones))?;

    let target = Directory::lock(&args.to)?;
    target.ensure_unused()?;
    let is_inside = |dir: &PathBuf| target.path().starts_with(source.path().join(dir));
    ensure!(!originals.iter().flat_map(disks).any(is_inside), "--to is inside a data directory");
    let written = copy_local_disks(&source, &target, &originals, &clones).and_then(|left| {
        write_files(&source, &target, &originals, &clones, &placements, args.port).map(|()| left)
    });
    if written.is_err() {
        // Half a data directory must never be started.
        target.cluster_entries()?.iter().try_for_each(|path| files::remove(path))?;
    }
    let left = written?;
    print_instructions(&target, clones.len(), &left);
    Ok(())
}

fn place(args: &Args, source: &Directory, originals: &[Config]) -> Result<Vec<Placement>> {
    let (hosts, shape) = (args.hosts.list()?, originals[0].identity()?.shape);
    if source.created_marker_path().exists() {
        ensure!(
            hosts.is_empty(),
            "a cluster of `cluster up` has no hosts; give its clone a --port"
        );
        let layout =
            Loopback { port: args.port, ..Loopback::of(&source.read_config(ServerId(0))?)? };
        let sets = originals.chunk_by(|a, b| a.set() == b.set());
        let placed = sets.map(|set| layout.place(set[0].span())).collect::<Result<Vec<_>>>()?;
        return Ok(placed.into_iter().flatten().collect());
    }
    ensure!(
        hosts.len() == originals.len(),
        "name {} machines with --hosts or --hosts-file: one for each server, in the order of their ids",
        originals.len()
    );
    hosts::place(&hosts, shape, args.port, &[]).context("--hosts")
}

/// A relative path may lead out of the original's directory, so none is kept.
fn give_own_paths(config: &mut Config, args: &Args) -> Result<()> {
    let (id, name) = (config.id, format!("node-{}", config.id));
    config.tls = configs::tls_files(id);
    config.https = config.https.as_ref().map(|_| https::usual_files(id));
    config.access_log = None;
    if args.data_dir.is_some() || config.data_dir.is_relative() {
        config.data_dir = args.data_dir.clone().unwrap_or_default().join(&name);
    }
    let count = config.drives.len();
    ensure!(
        args.drives.is_empty() || args.drives.len() >= count,
        "--drives: server {id} has {count} drives"
    );
    for (drive, number) in config.drives.iter_mut().zip(0..=u8::MAX) {
        match args.drives.get(usize::from(number)) {
            Some(mount) => *drive = mount.join(&name),
            None if drive.is_relative() => *drive = configs::loopback_drive(id, number),
            None => {}
        }
    }
    Ok(())
}

fn disks(config: &Config) -> impl Iterator<Item = &PathBuf> {
    [&config.data_dir].into_iter().chain(&config.drives)
}

/// Where a path leads on this machine, as far as it exists here.
fn resolve(path: &Path) -> PathBuf {
    let follow = |mut resolved: PathBuf, part| {
        match part {
            Component::ParentDir => _ = resolved.pop(),
            part => resolved.push(part),
        }
        resolved.canonicalize().unwrap_or(resolved)
    };
    std::path::absolute(path).as_deref().unwrap_or(path).components().fold(PathBuf::new(), follow)
}

/// Whether one directory is the other or lies within it, through whatever links and mounts.
fn overlap(one: &Path, other: &Path) -> bool {
    let file = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    let is_within = |inner: &Path, outer: &Path| {
        inner.ancestors().any(|it| it == outer || file(it).is_some() && file(it) == file(outer))
    };
    let (one, other) = (resolve(one), resolve(other));
    is_within(&one, &other) || is_within(&other, &one)
}

/// Fails if a server of the clone would have a port or a directory of the original's.
fn ensure_apart(
    (source, originals): (&Directory, &[Config]),
    (target, clones): (&Path, &[Config]),
) -> Result<()> {
    let locate = |config: &Config| -> Result<(Location, [NonZero<u16>; 2])> {
        let ports = [hosts::port_of(&config.s3_listen)?, hosts::port_of(config.address()?)?];
        Ok((config.location()?, ports))
    };
    let located = originals.iter().map(locate).collect::<Result<Vec<_>>>()?;
    let roster = roster::Roster::read(source.path())?;
    for clone in clones {
        let (here, ports) = locate(clone)?;
        ensure!(
            !roster.has_left(&here.host, ports[0]),
            "server {} would have the address of a machine that was replaced, where the original's \
             clients may still write; choose other hosts, or another --port",
            clone.id
        );
        for (original, (there, taken)) in originals.iter().zip(&located) {
            let (id, other, is_same_host) = (clone.id, original.id, here.host == there.host);
            ensure!(
                !is_same_host || !ports.iter().any(|port| taken.contains(port)),
                "server {id} would have a port of the original's server {other}; choose other hosts, \
                 or another --port"
            );
            let is_shared = |dir: &PathBuf| {
                disks(original).any(|it| overlap(&source.path().join(it), &target.join(dir)))
            };
            let is_same_machine = is_same_host || is_loopback(&here) && is_loopback(there);
            ensure!(
                !is_same_machine || !disks(clone).any(is_shared),
                "server {id} would use a directory of the original's server {other}; choose other \
                 hosts, or give --data-dir and --drives"
            );
        }
    }
    Ok(())
}

/// Copies the data that lies with the original's files, and describes the rest.
fn copy_local_disks(
    source: &Directory,
    target: &Directory,
    originals: &[Config],
    clones: &[Config],
) -> Result<Vec<String>> {
    let (mut local, mut left) = (Vec::new(), Vec::new());
    for (original, clone) in originals.iter().zip(clones) {
        for (from, to) in disks(original).zip(disks(clone)) {
            let path = source.path().join(from);
            if from.is_relative() && to.is_relative() && path.is_dir() {
                // All are locked before any is copied, so that the copies are of one moment.
                let lock = OsDisk::open(&path).context("stop the original first")?;
                local.push((path, target.path().join(to), lock));
            } else {
                let at = |config: &Config, path: &Path| {
                    config.location().map(|it| format!("{}:{}", it.host, path.display()))
                };
                left.push(format!("{}  to  {}", at(original, from)?, at(clone, to)?));
            }
        }
    }
    let bar = server_bar("Copying", local.len());
    for (from, to, _lock) in &local {
        ensure!(!to.exists(), "{} exists already", to.display());
        files::copy_tree(from, to)?;
        bar.inc(1);
    }
    Ok(left)
}

fn write_files(
    source: &Directory,
    target: &Directory,
    originals: &[Config],
    clones: &[Config],
    placements: &[Placement],
    port: NonZero<u16>,
) -> Result<()> {
    let authority = target.create_authority()?;
    for (original, clone) in originals.iter().zip(clones) {
        let certificate = files::read_text(&source.path().join(&original.tls.cert))?;
        fs::write(target.path().join(&clone.tls.cert), certificate)?;
    }
    target.renew(&authority, clones)?;
    target.save_all(clones)?;
    if clones[0].set() != SetId::FIRST {
        target.save_all(&models(source, &clones[0], port)?)?;
    }
    if source.path().join(roster::NAME).exists() {
        files::copy_tree(&source.path().join(roster::NAME), &target.path().join(roster::NAME))?;
    }
    // The founding key may have been revoked, and another put in `cluster.json`.
    let ClusterFile { access_key, secret_key, .. } = source.known_to_clients(&originals[0]);
    ClusterFile { access_key, secret_key, ..target.known_to_clients(&clones[0]) }
        .save(&target.cluster_file_path())?;
    target.publish(&clones[0], init::describe(target, clones, placements))?;
    if source.created_marker_path().exists() {
        target.unpublish(&clones[0])?;
        files::write_private(&target.created_marker_path(), "")?;
    }
    Ok(())
}

/// The files of a first set that has been removed, which stay the models for new sets.
fn models(source: &Directory, clone: &Config, port: NonZero<u16>) -> Result<Vec<Config>> {
    let span = clone.numbering().span(SetId::FIRST);
    let mut models = source.read_set(span)?;
    models.iter_mut().for_each(|it| it.clone.clone_from(&clone.clone));
    if source.created_marker_path().exists() {
        let layout = Loopback { port, ..Loopback::of(&models[0])? };
        let (own, voters) = (layout.place(span)?, layout.place(clone.voters_span())?);
        models.iter_mut().for_each(|it| configs::locate(it, &own, &configs::addresses(&voters)));
    }
    Ok(models)
}

fn print_instructions(target: &Directory, servers: usize, to_copy: &[String]) {
    let (program, path) = (program(), target.path().display());
    say!("Wrote the files of a clone of {servers} servers to {path}. It has a CA of its own.\n");
    if !to_copy.is_empty() {
        say!("Stop the original's servers, and copy:\n\n  {}\n", to_copy.join("\n  "));
    }
    if target.created_marker_path().exists() {
        say!("Start the clone with:\n\n  {program} cluster up --dir {path}");
    } else {
        say!(
            "Server i needs node-i.toml, tls/ca.pem and its own files in tls/, laid out as here. Do \
             not format it.\nStart all of them, each with:\n\n  {program} node --config node-i.toml"
        );
    }
}
