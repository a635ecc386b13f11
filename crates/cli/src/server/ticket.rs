//! A voter's ticket to found its cluster, which `format` takes.
//!
//! Voters that are formatted a second time are a new, empty cluster under the old one's name: they
//! answer 404 and take writes. Their empty directories cannot show that, so two things outside do.
//!
//! - A ticket is good for one use, which leaves a *stub*: a file beside the configuration, and
//!   one beside its data directory. Either place may be read-only, or be lost with the data.
//! - A ticket lapses a week after `cluster init`, which the cluster's authority dates. That covers a
//!   machine that is installed afresh, and has no stub. It rests on two clocks, so an operator can
//!   overrule it.
//!
//! A voter that is formatted all the same waits to hear from all the others. It need not if it runs from
//! the very directory that `cluster init` wrote, and that shows that no server has started.
//!
//! A stub is also the server's [`Resignation`], since no snapshot of the data directory takes it back.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use shardwright_core::model::ids::Generation;
use shardwright_net::Expiry;
use shardwright_node::Resignation;
use time::{Duration, OffsetDateTime};

use super::config::Config;
use crate::files::{birth_line, read_text, write_private};

const NEVER_RUN: &str = ".never-run";
const LIFETIME: Duration = Duration::days(7);
const RESIGNED: &str = "The voters have moved to a later set, in generation ";
const ADVICE: &str = "Mount this server's disk, or start it on the empty directory, and it rejoins. \
                      For a new, empty cluster, run `shardwright cluster init` again";

/// Fails if the server's ticket has been used, or has lapsed and is not `late` on purpose. Any set may
/// come to vote, so every server has one, but only those of the first set lapse.
pub(super) fn check(file: &Path, config: &Config, late: bool) -> Result<()> {
    if let Some(voters) = config.voting_set.filter(|&set| set == config.set()) {
        bail!("this server has run before, since the voters have moved to set {voters}. {ADVICE}");
    }
    let is_founder = config.identity()?.is_founder();
    if is_founder && config.generation > Generation(0) {
        // Formatting refuses this by itself, and says why.
        return Ok(());
    }
    if let Some(stub) = stubs(file, config).find(|stub| stub.exists()) {
        bail!(
            "server {} has been formatted before, as {} shows. {ADVICE}",
            config.id,
            stub.display()
        );
    }
    let authority = read_text(&config.tls.ca).ok().and_then(|pem| Expiry::of_pem(&pem));
    match authority.map(Expiry::start_of_authority) {
        Some(made) if is_founder && !late && OffsetDateTime::now_utc() > made + LIFETIME => bail!(
            "a cluster is founded within {} days of `cluster init`, and this one's files are from \
             {}. {ADVICE}. If this cluster has never run, check the clocks, and give --late",
            LIFETIME.whole_days(),
            made.date()
        ),
        _ => Ok(()),
    }
}

/// Leaves a server's stubs wherever they can be written, and returns whether it has any.
pub(super) fn spend(file: &Path, config: &Config) -> bool {
    let leave = |stub: &PathBuf| stub.exists() || write_private(stub, "").is_ok();
    stubs(file, config).filter(leave).count() > 0
}

pub(super) fn is_spent(file: &Path, config: &Config) -> bool {
    stubs(file, config).any(|stub| stub.exists())
}

/// Whether formatting would leave a stub beside the configuration, where it outlives the data.
pub(super) fn would_leave_stub(file: &Path, config: &Config) -> Result<bool> {
    Ok(config.identity()?.is_founder() && may_write_beside(file))
}

/// Notes in a new cluster's directory that no server has started. No copy of the note counts.
pub(super) fn note_new_cluster(dir: &Path) -> Result<()> {
    let note = dir.join(NEVER_RUN);
    write_private(&note, "")?;
    Ok(std::fs::write(&note, birth_line(&note).unwrap_or_default())?)
}

pub(super) fn note_start(file: &Path) {
    _ = std::fs::remove_file(file.with_file_name(NEVER_RUN));
}

/// A note that no server could have removed shows nothing.
pub(super) fn has_never_run(file: &Path) -> bool {
    let note = file.with_file_name(NEVER_RUN);
    read_text(&note).is_ok_and(|text| Some(text) == birth_line(&note)) && may_write_beside(file)
}

fn may_write_beside(file: &Path) -> bool {
    std::path::absolute(file).and_then(|it| tempfile::tempfile_in(it.with_file_name(""))).is_ok()
}

/// The places of one server's stubs.
pub(super) struct Stubs(Vec<PathBuf>);

impl Stubs {
    pub fn of(file: &Path, config: &Config) -> Stubs {
        Stubs(stubs(file, config).collect())
    }
}

impl Resignation for Stubs {
    fn get(&self) -> Option<Generation> {
        self.0.iter().filter_map(|stub| resignation_in(stub)).max()
    }

    fn set(&self, generation: Option<Generation>) {
        let text = generation.map(|it| format!("{RESIGNED}{it}\n")).unwrap_or_default();
        let outdated = self.0.iter().filter(|stub| resignation_in(stub) != generation);
        outdated.for_each(|stub| _ = write_private(stub, &text));
    }
}

fn resignation_in(stub: &Path) -> Option<Generation> {
    read_text(stub).ok()?.strip_prefix(RESIGNED)?.trim().parse().ok().map(Generation)
}

/// A directory that is not on the data's disk. The systemd unit names one.
pub(super) fn machine_dir() -> Option<PathBuf> {
    std::env::var_os("SHARDWRIGHT_MACHINE_DIR").map(PathBuf::from)
}

fn stubs<'a>(file: &'a Path, config: &'a Config) -> impl Iterator<Item = PathBuf> {
    let name = format!(".formatted-{}", config.name_on_machine());
    // The parent of a directory with any other name is probably not the cluster's to write to.
    let data_dir = Some(&*config.data_dir).filter(|it| it.ends_with(format!("node-{}", config.id)));
    let neighbours = [file].into_iter().chain(data_dir).flat_map(std::path::absolute);
    let own = machine_dir().map(|dir| dir.join(&name));
    neighbours.map(move |path| path.with_file_name(&name)).chain(own)
}
