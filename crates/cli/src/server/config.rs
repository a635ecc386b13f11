//! A server's configuration file.
//!
//! Paths in it are relative to the file, so a cluster's directory can be copied to other machines.

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use shardwright_api::Location;
use shardwright_core::model::ids::{Generation, ServerId, SetId};
use shardwright_core::model::numbering::{Numbering, Span};
use shardwright_erasure::Shape;
use shardwright_net::Credentials;
use shardwright_node::{Identity, Settings};
use shardwright_s3::{AccessLog, Https, Monitor, TrustedProxies};

use super::logging::{LogFormat, LogLevel};
use super::tuning;
use crate::files::read_text;

const MAX_DELAY_MS: f64 = 1000.0;
const MAX_THREADS: usize = 1024;
const MIN_TOKEN_BYTES: usize = 16;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The cluster's random id, in hexadecimal, since TOML's integers stop at 63 bits.
    pub cluster: String,
    /// How many times `cluster recover` has rebuilt the first set. Disks of earlier generations are
    /// fenced.
    #[serde(default)]
    pub generation: Generation,
    /// This server. The sets take the ids in order.
    pub id: ServerId,
    /// The number of servers in each set up to its own. If absent, all have as many as `peers` lists.
    pub set_sizes: Option<Numbering>,
    pub data_dir: PathBuf,
    /// Where its drives for volumes are mounted. A running server reads this list again.
    #[serde(default)]
    pub drives: Vec<PathBuf>,
    pub s3_listen: String,
    pub peer_listen: String,
    /// Where to reach each server of its set, this one included, in order.
    pub peers: Vec<String>,
    /// The zone and rack of each of `peers`, as `zone=NAME rack=NAME`. It may be left out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub peer_labels: Vec<String>,
    /// Where to reach each server of the first set, if this server is not in it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub voters: Vec<String>,
    /// The set that those are in. `cluster move-voters` changes both.
    pub voting_set: Option<SetId>,
    pub access_key: String,
    pub secret_key: String,
    #[serde(default = "default_region")]
    pub region: String,
    /// A request to the host `BUCKET.DOMAIN`, for one of these domains, is for that bucket.
    #[serde(default = "default_domains")]
    pub domains: Vec<String>,
    /// The addresses or networks of the proxies that are trusted to report their clients'
    /// addresses.
    #[serde(default)]
    pub trusted_proxies: Vec<String>,
    /// An artificial round trip between servers.
    #[serde(default)]
    pub delay_ms: f64,
    /// Worker threads. One for each core if absent.
    pub threads: Option<NonZero<usize>>,
    /// Opens the metrics and the status page.
    pub monitor_token: Option<String>,
    /// Opens them to requests from this machine, without the token.
    #[serde(default)]
    pub monitor_open_on_loopback: bool,
    #[serde(default)]
    pub log_format: LogFormat,
    #[serde(default)]
    pub log_level: LogLevel,
    /// If given, every request gets a line in this file.
    pub access_log: Option<PathBuf>,
    /// For connections between servers. The files are read again whenever they change.
    pub tls: TlsFiles,
    /// If given, clients must use HTTPS. The files are read again whenever they change.
    pub https: Option<HttpsFiles>,
    /// `cluster clone` writes this.
    pub clone: Option<Cloned>,
    /// Only the [`Settings`] that differ from their defaults, so that the rest follow upgrades.
    #[serde(default)]
    pub tuning: toml::Table,
}

/// What a clone cannot take from the original's data.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cloned {
    /// It is random.
    pub id: u32,
    /// Where the servers of the sets after `voting_set` were put, since the voters may have moved there.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later_servers: Vec<(ServerId, String)>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub ca: PathBuf,
    pub cert: PathBuf,
    pub key: PathBuf,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HttpsFiles {
    /// The server's certificate, and then any intermediate ones.
    pub cert: PathBuf,
    pub key: PathBuf,
}

impl TlsFiles {
    pub fn read(&self) -> Result<Credentials> {
        Ok(Credentials {
            ca_pem: read_text(&self.ca)?,
            cert_pem: read_text(&self.cert)?,
            key_pem: read_text(&self.key)?,
        })
    }
}

pub fn default_region() -> String {
    "us-east-1".into()
}

pub fn default_domains() -> Vec<String> {
    vec!["localhost".into()]
}

impl Config {
    /// Reads and checks a file, and leaves its paths as they are written.
    pub fn read(path: &Path) -> Result<Config> {
        Config::parse(&read_text(path)?).with_context(|| format!("in {}", path.display()))
    }

    /// Reads and checks a file, and makes its paths usable from any directory.
    pub fn load(path: &Path) -> Result<Config> {
        let mut config = Config::read(path)?;
        let path = std::path::absolute(path)?;
        let TlsFiles { ca, cert, key } = &mut config.tls;
        let https = config.https.iter_mut().flat_map(|HttpsFiles { cert, key }| [cert, key]);
        let optional = https.chain(&mut config.access_log).chain(&mut config.drives);
        for relative in [&mut config.data_dir, ca, cert, key].into_iter().chain(optional) {
            *relative = path.parent().expect("a file is in a directory").join(&relative);
        }
        Ok(config)
    }

    fn parse(text: &str) -> Result<Config> {
        let config: Config =
            toml::from_str(text).map_err(|error| describe_without_secrets(&error, text))?;
        config.check()?;
        Ok(config)
    }

    pub fn check(&self) -> Result<()> {
        self.identity()?;
        self.settings()?;
        self.trusted_proxies()?;
        self.locations()?;
        check_address(&self.s3_listen).context("s3_listen")?;
        check_address(&self.peer_listen).context("peer_listen")?;
        let all = [&self.peers[..], &self.voters].concat();
        // A later set may have taken over the addresses of this one, once it was removed.
        let may_be_reused = self.voters_span().set > self.set();
        for (at, address) in all.iter().enumerate() {
            check_address(address).context("peers")?;
            let from = if may_be_reused && at >= self.peers.len() { self.peers.len() } else { 0 };
            ensure!(!all[from..at].contains(address), "peers: {address} is listed twice");
        }
        ensure!(!self.data_dir.as_os_str().is_empty(), "data_dir: must not be empty");
        for (at, drive) in self.drives.iter().enumerate() {
            let path = drive.display();
            ensure!(!drive.as_os_str().is_empty(), "drives: a path must not be empty");
            ensure!(!self.drives[..at].contains(drive), "drives: {path} is listed twice");
            ensure!(!drive.starts_with(&self.data_dir), "drives: {path} is inside data_dir");
        }
        ensure!(!self.access_key.is_empty(), "access_key: must not be empty");
        ensure!(!self.secret_key.is_empty(), "secret_key: must not be empty");
        ensure!(!self.region.is_empty(), "region: must not be empty");
        for domain in &self.domains {
            let is_allowed = |c: char| c.is_ascii_alphanumeric() || c == '-';
            let is_label = |label: &str| !label.is_empty() && label.chars().all(is_allowed);
            ensure!(domain.split('.').all(is_label), "domains: {domain:?} is not a domain name");
        }
        ensure!(
            self.monitor_token.as_ref().is_none_or(|token| token.len() >= MIN_TOKEN_BYTES),
            "monitor_token: must have at least {MIN_TOKEN_BYTES} characters"
        );
        let (delay_ms, threads) = (self.delay_ms, self.threads.map_or(1, NonZero::get));
        ensure!((0.0..=MAX_DELAY_MS).contains(&delay_ms), "delay_ms: must be 0 to {MAX_DELAY_MS}");
        ensure!(threads <= MAX_THREADS, "threads: must be at most {MAX_THREADS}");
        Ok(())
    }

    pub fn identity(&self) -> Result<Identity> {
        let cluster = u64::from_str_radix(&self.cluster, 16)
            .context("cluster: must be the hexadecimal id that `cluster init` made")?;
        let shape = Shape::new(self.peers.len()).context("peers")?;
        let (me, numbering) = (self.id, self.numbering());
        let voters = self.voters_span();
        let (first, last) = (voters.first, usize::from(voters.first.0) + shape.servers() - 1);
        if self.voters.is_empty() {
            ensure!(voters.contains(me), "id: is {me}, but peers lists servers {first} to {last}");
        } else {
            let count = voters.shape.servers();
            ensure!(
                self.voters.len() == count,
                "voters: must list as many as their set has, {count}"
            );
            ensure!(!voters.contains(me), "voters: is only for servers outside the set that votes");
            ensure!(numbering.has_ids_for(numbering.set_of(me)), "id: is too large");
        }
        let identity = Identity::new(cluster, me, &numbering);
        ensure!(
            identity.shape == shape,
            "set_sizes: must give server {me}'s set as many as peers lists"
        );
        Ok(identity)
    }

    /// The sizes of the sets up to its own. The configuration must have been checked.
    pub fn numbering(&self) -> Numbering {
        let sizes = self.all_sizes();
        sizes.through(sizes.set_of(self.id))
    }

    /// The same, up to the voters' set if that is a later one.
    pub fn all_sizes(&self) -> Numbering {
        let uniform = || Numbering::uniform(Shape::new(self.peers.len()).expect("it was checked"));
        self.set_sizes.clone().unwrap_or_else(uniform)
    }

    /// The servers that vote, as far as this file knows.
    pub fn voters_span(&self) -> Span {
        self.all_sizes().span(self.voting_set.unwrap_or_default())
    }

    /// The servers of other sets that this file locates: the voters, and those that may be by now.
    pub fn introductions(&self) -> impl Iterator<Item = (ServerId, &String)> {
        let voters = self.voters_span();
        let later = self.clone.iter().flat_map(|it| &it.later_servers).map(|(id, at)| (*id, at));
        let is_later =
            move |id| id > voters.first && !voters.contains(id) && !self.span().contains(id);
        voters.servers().zip(&self.voters).chain(later.filter(move |it| is_later(it.0)))
    }

    /// This server's name in the files that it leaves on its machine, which a clone's may share.
    pub fn name_on_machine(&self) -> String {
        match &self.clone {
            Some(Cloned { id, .. }) => format!("{}-clone-{id}-{}", self.cluster, self.id),
            None => format!("{}-{}", self.cluster, self.id),
        }
    }

    /// Makes the set of this other server the one that votes.
    pub fn turn_to(&mut self, voter: &Config) {
        if voter.set() > self.set() {
            self.set_sizes = voter.set_sizes.clone();
        }
        self.voting_set = Some(voter.set()).filter(|&set| set != SetId::FIRST);
        self.voters = if voter.set() == self.set() { Vec::new() } else { voter.peers.clone() };
    }

    pub fn span(&self) -> Span {
        self.numbering().last()
    }

    pub fn set(&self) -> SetId {
        self.span().set
    }

    /// Where the others reach this server.
    pub fn address(&self) -> Result<&str> {
        Ok(&self.peers[self.identity()?.place()])
    }

    /// Where clients reach it: at the host that its peers use, unless it listens on only one.
    pub fn endpoint(&self) -> Result<String> {
        let (host, _) = self.address()?.rsplit_once(':').unwrap_or_default();
        Ok(match self.s3_listen.parse::<std::net::SocketAddr>() {
            Ok(any) if any.ip().is_unspecified() => format!("{host}:{}", any.port()),
            _ => self.s3_listen.clone(),
        })
    }

    /// The host, rack and zone of each server of its set, in order.
    pub fn locations(&self) -> Result<Vec<Location>> {
        ensure!(
            [0, self.peers.len()].contains(&self.peer_labels.len()),
            "peer_labels: must list as many as peers does"
        );
        let location = |(at, address): (usize, &String)| {
            let (host, _) = address.rsplit_once(':').unwrap_or_default();
            let labels = self.peer_labels.get(at).map_or("", String::as_str);
            Location::parse(host, labels).map_err(|why| anyhow!("peer_labels: {why}"))
        };
        self.peers.iter().enumerate().map(location).collect()
    }

    /// Its own host, rack and zone.
    pub fn location(&self) -> Result<Location> {
        Ok(self.locations()?.swap_remove(self.identity()?.place().index()))
    }

    /// Sets the rack and zone of each server of its set.
    pub fn label<'a>(&mut self, set: impl IntoIterator<Item = &'a Location>) {
        self.peer_labels = set.into_iter().map(Location::labels).collect();
        if self.peer_labels.iter().all(String::is_empty) {
            self.peer_labels.clear();
        }
    }

    pub fn settings(&self) -> Result<Settings> {
        tuning::settings(&self.tuning).context("tuning")
    }

    fn trusted_proxies(&self) -> Result<TrustedProxies> {
        TrustedProxies::parse(&self.trusted_proxies)
            .map_err(|why| anyhow!("trusted_proxies: {why}"))
    }

    /// Reads the TLS files, so the configuration must have come from [`Config::load`].
    pub fn mesh_options(&self) -> Result<shardwright_net::Options> {
        Ok(shardwright_net::Options {
            me: self.id,
            listen: self.peer_listen.clone(),
            peers: self.identity()?.servers().zip(self.peers.iter().cloned()).collect(),
            credentials: self.tls.read()?,
            delay: Duration::from_secs_f64(self.delay_ms / 1000.0),
            limits: shardwright_net::Limits {
                idle: Duration::from_millis(self.settings()?.other_set_idle_ms),
                ..Default::default()
            },
        })
    }

    /// Reads the HTTPS files and opens the access log, so the configuration must have come from [`Config::load`].
    pub fn s3_options(&self) -> Result<shardwright_s3::Options> {
        let https = self.https.as_ref().map(|files| Https::load(&files.cert, &files.key));
        let access_log = self.access_log.as_deref().map(AccessLog::open);
        Ok(shardwright_s3::Options {
            https: https.transpose().context("https")?,
            access_key: self.access_key.clone(),
            secret_key: self.secret_key.clone(),
            before_revoking: {
                let config = self.clone();
                std::sync::Arc::new(move |keys| super::revocations::note(&config, keys))
            },
            region: self.region.clone(),
            domains: self.domains.clone(),
            trusted_proxies: self.trusted_proxies()?,
            monitor: Monitor {
                token: self.monitor_token.clone(),
                is_open_on_loopback: self.monitor_open_on_loopback,
                access_log: access_log.transpose().context("access_log")?,
                ..Monitor::default()
            },
        })
    }

    pub fn s3_limits(&self) -> Result<shardwright_s3::Limits> {
        let mut limits = shardwright_s3::Limits::default();
        limits.value_bytes = limits.value_bytes.min(self.settings()?.max_value_bytes());
        limits.write_memory_bytes = self.settings()?.write_memory_bytes as usize;
        Ok(limits)
    }
}

/// Describes a syntax error without quoting its line, which could hold the secret key.
fn describe_without_secrets(error: &toml::de::Error, text: &str) -> anyhow::Error {
    let Some(span) = error.span() else { return anyhow!("{}", error.message()) };
    let number = text.bytes().take(span.start).filter(|&byte| byte == b'\n').count();
    let line = text.lines().nth(number).unwrap_or_default();
    let name = line.split_once('=').map(|(name, _)| format!(" ({})", name.trim()));
    let name = name.unwrap_or_default();
    let why = error.message();
    let quotes_secret = ["secret", "token"].iter().any(|word| name.contains(word))
        && why.starts_with("invalid type");
    anyhow!("line {}{name}: {}", number + 1, if quotes_secret { "expected a string" } else { why })
}

fn check_address(address: &str) -> Result<()> {
    let (host, port) = address.rsplit_once(':').unwrap_or_default();
    let is_valid = !host.is_empty() && port.parse::<NonZero<u16>>().is_ok();
    ensure!(is_valid, "{address:?} is not of the form host:port");
    Ok(())
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// Every key that is required, and no other.
    pub const SHORTEST: &str = r#"
        cluster = "ff00000000000001"
        id = 2
        data_dir = "data"
        s3_listen = "0.0.0.0:9000"
        peer_listen = "[::]:9003"
        peers = ["a:9003", "b:9003", "c:9003"]
        access_key = "access"
        secret_key = "secret"
        tls = { ca = "/etc/ca.pem", cert = "tls/me.pem", key = "tls/me.key" }
    "#;

    #[test]
    fn paths_are_relative_to_the_file() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("server.toml");
        std::fs::write(&path, SHORTEST).unwrap();
        let config = Config::load(&path).unwrap();
        assert_eq!(config.data_dir, dir.path().join("data"));
        assert_eq!(config.tls.key, dir.path().join("tls/me.key"));
        assert_eq!(config.tls.ca, Path::new("/etc/ca.pem"));
        assert_eq!(config.identity().unwrap().cluster, 0xff00_0000_0000_0001);
    }

    #[test]
    fn each_mistake_is_named() {
        for (right, wrong, message) in [
            ("id = 2", "id = 3", "servers 0 to 2"),
            ("id = 2", "", "missing field `id`"),
            ("id = 2", "id = 2\ncolour = 1", "unknown field `colour`"),
            ("id = 2", "id = 2\nthreads = 0", "nonzero"),
            ("id = 2", "id = 2\ndelay_ms = -1", "delay_ms: must"),
            ("id = 2", "id = 2\ndelay_ms = nan", "delay_ms: must"),
            ("id = 2", "id = 2\ntuning.colour = 1", "tuning: unknown field `colour`"),
            ("id = 2", "id = 2\ntuning.pack_bytes = 1", "tuning: pack_bytes is 1"),
            ("id = 2", "id = 2\nmonitor_token = ''", "monitor_token: must"),
            ("id = 2", "id = 2\nlog_format = 'xml'", "expected `text` or `json`"),
            ("id = 2", "id = 2\ntrusted_proxies = ['lb']", "trusted_proxies: \"lb\" is"),
            ("id = 2", "id = 2\npeer_labels = ['zone=a']", "as many as peers"),
            ("id = 2", "id = 2\npeer_labels = ['', '', 'row=1']", "neither zone=NAME"),
            ("id = 2", "id = 2\nset_sizes = [5]", "set_sizes: must give server 2's set"),
            ("id = 2", "id = 2\nset_sizes = [3, 4]", "odd number"),
            ("id = 2", "id = 2\nset_sizes = []", "a cluster has from 1"),
            ("ff00", "xyz", "cluster: must"),
            (r#""a:9003", "#, "", "odd number"),
            ("a:9003", "b:9003", "listed twice"),
            ("a:9003", "a", "host:port"),
            ("0.0.0.0:9000", "0.0.0.0:90000", "s3_listen"),
            (r#""secret""#, r#""""#, "secret_key: must"),
        ] {
            let error = Config::parse(&SHORTEST.replace(right, wrong)).err().expect(message);
            assert!(format!("{error:#}").contains(message), "{error:#}");
        }
    }
}
