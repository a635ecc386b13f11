//! `shardwright cluster recover`: rebuild the voters' set from the voter with the most complete
//! history.
//!
//! There are three steps: each stopped voter's disk is described in a report, the reports are
//! compared to make a plan, and the plan is applied to each disk. For a cluster on one machine, one
//! command takes all three. On real machines the first and the last are run on each voter's host,
//! and the reports and the plan travel as small JSON files.

mod access;
mod fencing;
mod preview;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::de::DeserializeOwned;
use shardwright_core::model::ids::{Generation, ServerId, SetId};
use shardwright_core::model::numbering::{Numbering, Span};
use shardwright_core::recovery::disaster::{Access, Admin, Admins, DiskReport, NoPlan, Plan};
use shardwright_node::Stop;

use super::dir_option::DirOption;
use super::directory::Directory;
use super::roster::{Roster, RosterLock};
use super::terminal::{program, say};
use crate::files::{read_text, write_private};
use crate::server::config::Config;
use crate::server::data_dir::DataDir;
use crate::server::{bookmark, drives};

const PLAN_FILE: &str = "recovery.json";
const RUNBOOK: &str = "\"The first set is lost\" in docs/runbooks/disaster.md";
/// A server that has just been killed holds its directory for a moment longer.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(after_help = "\
Stop every voter first. For a cluster on this machine:

  shardwright cluster recover --dir DIR          # shows what may be lost
  shardwright cluster recover --dir DIR --yes

For real machines:

  shardwright cluster recover --config node.toml > report-7.json           # on each voter's host
  shardwright cluster recover --dir DIR --reports report-*.json [--yes]    # writes recovery.json
  shardwright cluster recover --config node.toml --plan recovery.json --yes  # on each voter's host")]
pub struct Args {
    #[command(flatten)]
    dir: DirOption,
    /// Compare these reports from the voters' hosts, and not data directories on this machine.
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "config")]
    reports: Vec<PathBuf>,
    /// The set that votes, if `move-voters` did not get to note that in the directory.
    #[arg(long, conflicts_with = "config")]
    set: Option<u16>,
    /// Keep this voter's history, even if another is longer or a majority of the disks survives.
    #[arg(long, value_name = "ID", conflicts_with = "config")]
    from: Option<u16>,
    /// Work on the one voter that has this configuration: print its report, or apply --plan.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The plan to apply to that voter.
    #[arg(long, value_name = "FILE", requires = "config")]
    plan: Option<PathBuf>,
    /// Confirm that the old voters which gave no report, or whose machines were replaced, cannot serve:
    /// they are destroyed, switched off for good, or cut off from all clients.
    #[arg(long, conflicts_with = "config")]
    fenced: bool,
    /// Put a new admin key in cluster.json, even if the one that is there was certainly never revoked.
    #[arg(long, conflicts_with = "config")]
    new_key: bool,
    /// Make the changes. Without this, the command only shows what it would do.
    #[arg(long)]
    yes: bool,
}

pub fn run(args: Args) -> Result<()> {
    let Some(config) = &args.config else { return recover_cluster(&args) };
    let config = Config::load(config)?;
    // The configuration may be from before the voters moved.
    let has = |part| config.data_dir.join(part).exists();
    ensure!(
        config.voters.is_empty() || has("raft") || has("index"),
        "server {0} is not a voter; the servers of other sets follow a recovery by themselves. If the \
         voters have moved to its set, install the node-{0}.toml that says so",
        config.id
    );
    match &args.plan {
        Some(plan) => apply_on_host(&config, &read_json(plan)?, args.yes),
        None if args.yes => bail!("--yes with --config needs a --plan; see {RUNBOOK}"),
        None => {
            let report = Voter::lock(config)?.inspect()?;
            say!("{}", serde_json::to_string(&report)?);
            Ok(())
        }
    }
}

fn recover_cluster(args: &Args) -> Result<()> {
    let dir = args.dir.open()?;
    let _roster_lock = args.yes.then(|| RosterLock::take(dir.path())).transpose()?;
    let configs = dir.read_configs()?;
    let set = args.set.map_or(configs[0].voters_span().set, SetId);
    let first = configs.iter().find(|config| config.set() == set).cloned();
    let first = first.with_context(|| format!("the directory has no files of set {set}"))?;
    let span = first.span();
    let known = configs.iter().map(|config| config.generation).max().unwrap_or_default();
    let is_local = args.reports.is_empty();
    let voters = if is_local { lock_voters(&dir, &first)? } else { Vec::new() };
    let reports = match is_local {
        true => voters.iter().map(Voter::inspect).collect::<Result<_>>()?,
        false => read_reports(&args.reports, &first)?,
    };

    preview::show_disks(span, &reports);
    if let Some(later) = reports.iter().filter_map(|it| it.successor).max()
        && args.from.is_none()
    {
        bail!(
            "the voters have moved to set {later}, so these disks are out of date; add --set {later}"
        );
    }
    let wanted = args.from.map(ServerId);
    let access = |admins: &Admins| access::choose(&dir, &configs, admins, args.new_key);
    let Some(mut plan) = choose(&reports, known, wanted, access)? else { return Ok(()) };
    plan.sets = listed_sets(&dir, &first)?;
    plan.removed_sets = Vec::from_iter(Roster::read(dir.path())?.removed);
    if !is_local {
        plan = earlier_plan(&dir, known, &reports, &plan).unwrap_or(plan);
    }
    preview::show_losses(span, &reports, &plan);
    access::show(&plan.access);
    fencing::check(&dir, &configs, &reports, &plan, args)?;
    if !args.yes {
        say!("Nothing has been changed. To go ahead, run this again with --yes.");
        return Ok(());
    }

    // The configuration comes first, so that no old disk can start once any has been changed.
    let generation = plan.generation;
    access::save(&dir, &configs[0], &plan.access)?;
    let mut configs = Vec::from_iter(configs.into_iter().map(|it| Config { generation, ..it }));
    if set != configs[0].voters_span().set {
        configs.iter_mut().for_each(|config| config.turn_to(&first));
    }
    dir.save_all(&configs)?;
    match is_local {
        true => apply_locally(&dir, voters, &plan),
        false => publish_plan(&dir, span, &plan),
    }
}

/// The sets that the directory has, less those that were removed or taken out of `cluster.json`.
fn listed_sets(dir: &Directory, any: &Config) -> Result<Vec<Numbering>> {
    let (mut members, listed) = (dir.read_members()?, dir.known_to_clients(any).nodes);
    members.dedup_by_key(|config| config.set());
    members.retain(|it| listed.is_empty() || listed.iter().any(|node| node.set == it.set().0));
    Ok(members.iter().map(Config::numbering).collect())
}

/// The plan, unless the cluster needs none.
fn choose(
    reports: &[DiskReport],
    known: Generation,
    wanted: Option<ServerId>,
    access: impl FnOnce(&Admins) -> Access,
) -> Result<Option<Plan>> {
    match (Plan::choose(reports, known, wanted, access), wanted) {
        (Ok(plan), _) => Ok(Some(plan)),
        (Err(NoPlan::HasMajority(disks)), _) => {
            say!(
                "There is nothing to recover, and nothing has been changed: {disks} disks can vote, \
                 which is a majority.\nStart the servers, and any others rejoin by themselves."
            );
            Ok(None)
        }
        (Err(NoPlan::NoHistory), Some(id)) => {
            bail!("server {id} has no usable index to go on from")
        }
        (Err(NoPlan::NoHistory), None) => {
            bail!("no voter has a usable index, so there is nothing to recover the cluster from")
        }
        (Err(NoPlan::Diverged), _) => {
            bail!("the history has diverged; name a voter of the side to keep with --from ID")
        }
        (Err(NoPlan::NoGenerationLeft), _) => bail!("the cluster has been recovered too often"),
    }
}

/// The plan that an earlier run made from the same reports. Some hosts may have applied it already,
/// and a second plan would fence those.
fn earlier_plan(
    dir: &Directory,
    known: Generation,
    reports: &[DiskReport],
    new: &Plan,
) -> Option<Plan> {
    let earlier: Plan = read_json(&dir.path().join(PLAN_FILE)).ok()?;
    let mut new = Plan { generation: known, ..new.clone() };
    if let (Admin::New(key), Admin::New(first)) = (&mut new.access.admin, &earlier.access.admin) {
        *key = first.clone();
    }
    let is_same = earlier == new;
    (is_same && reports.iter().all(|report| report.generation < known)).then_some(earlier)
}

fn apply_locally(dir: &Directory, mut voters: Vec<Voter>, plan: &Plan) -> Result<()> {
    // No other survivor is touched until the source is durable. If this is interrupted, the next run
    // finds the source's history again, or a majority that the rest can rejoin.
    voters.sort_by_key(|voter| voter.config.id != plan.source);
    let set = voters[0].config.set();
    for voter in voters {
        voter.refound(plan).context("the recovery is not finished; fix this, and run it again")?;
    }
    let program = program();
    let path = dir.path().display();
    let start = match dir.created_marker_path().exists() && !dir.is_locked() {
        true => format!("{program} cluster up --dir {path}"),
        false => {
            format!("{program} node --config {path}/node-ID.toml    # each server of set {set}")
        }
    };
    say!(
        "Set {set} has been founded anew from server {}, as generation {}. Start it, and then list what is \
         suspended, and the keys whose bytes are gone:\n\n  {start}\n  \
         {program} key confirm --cluster {path}\n  {program} lost --cluster {path}",
        plan.source,
        plan.generation
    );
    Ok(())
}

fn publish_plan(dir: &Directory, Span { set, shape, .. }: Span, plan: &Plan) -> Result<()> {
    let path = dir.path().join(PLAN_FILE);
    write_private(&path, &serde_json::to_string(plan)?)?;
    say!(
        "Wrote the plan to {}, and generation {} into every node-ID.toml.

Copy the plan and its node-ID.toml to each host of set {set}, beginning with server {}. There, run:

  shardwright cluster recover --config node.toml --plan {PLAN_FILE} --yes
  shardwright node --config node.toml

The cluster serves once server {} and {} others run. Then list what is suspended, and the keys whose
bytes are gone:

  shardwright key confirm --cluster {dir}
  shardwright lost --cluster {dir}

Delete the copies of the plan afterwards: like `format`, it is applied to a server only once.",
        path.display(),
        plan.generation,
        plan.source,
        plan.source,
        shape.faults(),
        dir = dir.path().display()
    );
    Ok(())
}

fn apply_on_host(config: &Config, plan: &Plan, is_confirmed: bool) -> Result<()> {
    let id = config.id;
    let Plan { generation, source, .. } = plan;
    ensure!(
        config.generation <= *generation,
        "the plan is for generation {generation}, and the cluster has been recovered again since"
    );
    let voter = Voter::lock(config.clone())?;
    let change = match id == *source {
        true => "its history goes on as the cluster's".into(),
        false => format!("it keeps its shares, and will copy the index of server {source}"),
    };
    if !is_confirmed {
        say!("Server {id} would become a founder of generation {generation}: {change}.");
        say!("Nothing has been changed. To go ahead, run this again with --yes.");
    } else if voter.refound(plan)? {
        say!("Server {id} is now a founder of generation {generation}: {change}. Start it.");
    } else {
        say!("Server {id} is in generation {generation} already. Start it.");
    }
    Ok(())
}

fn lock_voters(dir: &Directory, first: &Config) -> Result<Vec<Voter>> {
    // On one host of many, every other voter's disk would seem to be lost.
    ensure!(
        first.peers.iter().all(|at| fencing::is_loopback(at)),
        "the voters' disks are on other machines, so compare their --reports; see {RUNBOOK}"
    );
    let lock = |id| Voter::lock(Config::load(&dir.config_path(id))?);
    let voters = first.identity()?.servers().map(lock).collect::<Result<_>>();
    match dir.is_locked() {
        true => voters.map_err(|error| anyhow!("{error:#}; stop `cluster up`, and run this again")),
        false => voters,
    }
}

fn read_reports(paths: &[PathBuf], first: &Config) -> Result<Vec<DiskReport>> {
    let identity = first.identity()?;
    let mut reports = Vec::<DiskReport>::new();
    for path in paths {
        // A shell leaves an empty file for a host that could not be reached.
        if read_text(path)?.trim().is_empty() {
            continue;
        }
        let (report, path): (DiskReport, _) = (read_json(path)?, path.display());
        let is_voter = !identity.is_foreign(report.server);
        ensure!(report.cluster == identity.cluster && is_voter, "{path} is of another cluster");
        let is_new = reports.iter().all(|other| other.server != report.server);
        ensure!(is_new, "{path} is a second report of server {}; keep one", report.server);
        reports.push(report);
    }
    Ok(reports)
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text(path)?).with_context(|| format!("in {}", path.display()))
}

/// A voter whose server is not running, and cannot start while this lives.
struct Voter {
    config: Config,
    /// There is none if the directory does not exist. Only `--yes` may create it.
    data_dir: Option<DataDir>,
}

impl Voter {
    fn lock(config: Config) -> Result<Voter> {
        let id = config.id;
        let started = Instant::now();
        if !config.data_dir.try_exists()? {
            return Ok(Voter { config, data_dir: None });
        }
        loop {
            let error = match DataDir::lock(&config) {
                Ok(data_dir) => return Ok(Voter { config, data_dir: Some(data_dir) }),
                Err(error) => error,
            };
            if error.downcast_ref().map(io::Error::kind) != Some(io::ErrorKind::ResourceBusy) {
                return Err(error);
            }
            ensure!(
                started.elapsed() < LOCK_TIMEOUT,
                "server {id} is running, and every server of set {} must be stopped first",
                config.set()
            );
            thread::sleep(LOCK_TIMEOUT / 50);
        }
    }

    fn inspect(&self) -> Result<DiskReport> {
        let (identity, path) = (self.config.identity()?, self.config.data_dir.display());
        let report = match &self.data_dir {
            Some(DataDir { disk, index }) => shardwright_node::inspect(identity, disk, &**index),
            None => Ok(DiskReport::of_empty_disk(identity.owner())),
        };
        // An error says nothing about the bytes, so only the operator can give this disk up.
        let mut report = report.map_err(|stop| {
            anyhow!("cannot read {path}: {}; fix that, or move it away if it is lost", why(stop))
        })?;
        // No plan depends on the drives, so one that cannot be read does not stop a recovery.
        let on_drive = |path: &PathBuf| drives::has_shares(&self.config, path).unwrap_or(false);
        report.has_shares = report.has_shares || self.config.drives.iter().any(on_drive);
        Ok(report)
    }

    /// Returns `false` if the plan had been applied here already.
    fn refound(self, plan: &Plan) -> Result<bool> {
        let Voter { config, data_dir } = self;
        let DataDir { disk, index } = data_dir.map_or_else(|| DataDir::lock(&config), Ok)?;
        let is_new = shardwright_node::refound(config.identity()?, plan, &disk, &*index).map_err(
            |stop| anyhow!("cannot recover {}: {}", config.data_dir.display(), why(stop)),
        )?;
        if is_new {
            bookmark::vouch(&config, &disk)?;
        }
        Ok(is_new)
    }
}

/// The reason alone, without what a running server would do about it.
fn why(stop: Stop) -> String {
    if let Stop::Restart(why) = stop { why } else { stop.to_string() }
}
