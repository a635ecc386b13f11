//! Which ports each server gets.
//!
//! The servers of one host serve S3 on consecutive ports. With N in a set, each listens for its
//! peers N above its S3 port, or further if some host has more than N. So 25 servers on one machine
//! take 50 ports in a row, and 1,000 take 2,000.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::num::NonZero;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use shardwright_erasure::Shape;

use crate::files::read_text;

/// The servers in a set, unless told otherwise.
pub const DEFAULT_NODES: usize = 25;
/// The S3 port of the first server on a machine, unless told otherwise.
pub const DEFAULT_PORT: NonZero<u16> = NonZero::new(9000).unwrap();

/// The machines that a command is to put servers on.
#[derive(clap::Args)]
pub struct Hosts {
    /// Each server's machine, as HOST or HOST:S3_PORT. A host may repeat.
    #[arg(long, value_delimiter = ',', value_name = "A,B,...")]
    hosts: Vec<String>,
    /// The same, from a file with one on each line.
    #[arg(long, value_name = "FILE", conflicts_with = "hosts")]
    hosts_file: Option<PathBuf>,
}

impl Hosts {
    /// Empty if neither option was given.
    pub fn list(&self) -> Result<Vec<String>> {
        let Some(path) = &self.hosts_file else { return Ok(self.hosts.clone()) };
        let text = read_text(path)?;
        let lines = text.lines().map(|line| line.split('#').next().unwrap_or_default().trim());
        let hosts: Vec<String> = lines.filter(|line| !line.is_empty()).map(String::from).collect();
        ensure!(!hosts.is_empty(), "{} lists no hosts", path.display());
        Ok(hosts)
    }
}

/// Where on its machine a new server goes.
#[derive(clap::Args)]
pub struct OnHost {
    /// The lowest S3 port to use on a host that names none. With N servers in a set, each listens
    /// for its peers at least N above its S3 port.
    #[arg(long, default_value_t = DEFAULT_PORT)]
    pub port: NonZero<u16>,
    /// Server i keeps its data in BASE/node-i [default: beside its configuration in a new cluster,
    /// else as server 0 or the replaced machine does]
    #[arg(long, value_name = "BASE")]
    pub data_dir: Option<PathBuf>,
}

/// Where one server is.
pub struct Placement {
    /// A name, or an address as it is written before a port.
    host: String,
    s3_port: u16,
    peer_port: u16,
}

impl Placement {
    pub fn new(host: &str, s3_port: u16, peer_port: u16) -> Placement {
        Placement { host: host.to_owned(), s3_port, peer_port }
    }

    pub fn s3_address(&self) -> String {
        format!("{}:{}", self.host, self.s3_port)
    }

    pub fn peer_address(&self) -> String {
        format!("{}:{}", self.host, self.peer_port)
    }

    pub fn s3_listen(&self) -> String {
        format!("{}:{}", self.interface(), self.s3_port)
    }

    pub fn peer_listen(&self) -> String {
        format!("{}:{}", self.interface(), self.peer_port)
    }

    /// The interface to listen on. Behind NAT, the advertised address is not one of the machine's
    /// own, so a server listens on all interfaces. A server with a loopback address listens only
    /// there.
    fn interface(&self) -> &str {
        match self.host.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => &self.host,
            Ok(IpAddr::V6(_)) => "[::]",
            _ if self.host == "localhost" => "127.0.0.1",
            _ => "0.0.0.0",
        }
    }
}

/// Places one server on each of `hosts`, which are `host` or `host:s3_port`. Unless it is given a
/// port, a server goes above the `addresses_in_use` of its host.
pub fn place(
    hosts: &[String],
    shape: Shape,
    first_port: NonZero<u16>,
    addresses_in_use: &[String],
) -> Result<Vec<Placement>> {
    ensure!(hosts.len() < usize::from(u16::MAX), "there are too many hosts");
    let mut taken = BTreeSet::new();
    let mut bases = BTreeMap::new();
    for address in addresses_in_use {
        let host = split(address)?.0;
        let port = port_of(address)?;
        taken.insert((host, port.get()));
        let base = bases.entry(host).or_insert(first_port);
        *base = port.saturating_add(1).max(*base);
    }
    let (mut counts, mut s3_ports) = (BTreeMap::<&str, u16>::new(), Vec::new());
    for given in hosts {
        let (host, port) = split(given)?;
        let base = bases.get(host).unwrap_or(&first_port);
        let count = counts.entry(host).or_default();
        s3_ports.push((host, port.unwrap_or(base.saturating_add(*count)).get()));
        *count += 1;
    }
    let gap = counts.into_values().fold(shape.servers() as u16, u16::max);
    let placement = |(host, s3_port): (_, u16)| {
        let peer_port = s3_port.checked_add(gap).context("the ports would go past 65535")?;
        for port in [s3_port, peer_port] {
            ensure!(
                taken.insert((host, port)),
                "two servers would use {host}:{port}; each needs its own port and the one {gap} \
                 above it"
            );
        }
        Ok(Placement::new(host, s3_port, peer_port))
    };
    s3_ports.into_iter().map(placement).collect()
}

pub fn port_of(address: &str) -> Result<NonZero<u16>> {
    split(address)?.1.with_context(|| format!("{address:?} has no port"))
}

fn split(given: &str) -> Result<(&str, Option<NonZero<u16>>)> {
    let message = || format!("{given:?} is not a host, host:port or [IPv6 address]:port");
    let (host, port) = match given.rsplit_once(':') {
        Some((host, port)) if !given.ends_with(']') => {
            (host, Some(port.parse().ok().with_context(message)?))
        }
        _ => (given, None),
    };
    let is_name = !host.is_empty() && !host.contains([':', '/', ' ', '[', ']']);
    let is_address = format!("{host}:1").parse::<std::net::SocketAddr>().is_ok();
    ensure!(is_name || is_address, message());
    Ok((host, port))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn placed(hosts: &str) -> Result<Vec<String>> {
        let hosts: Vec<String> = hosts.split(',').map(String::from).collect();
        let placements = place(&hosts, Shape::new(hosts.len())?, NonZero::new(9000).unwrap(), &[])?;
        Ok(placements
            .iter()
            .map(|at| format!("{} {}", at.s3_address(), at.peer_listen()))
            .collect())
    }

    #[test]
    fn a_host_that_repeats_gets_the_next_ports() {
        let expected = [
            "a:9000 0.0.0.0:9005",
            "[fd00::1]:9000 [::]:9005",
            "a:9001 0.0.0.0:9006",
            "127.0.0.2:80 127.0.0.2:85",
            "[::1]:7000 [::1]:7005",
        ];
        assert_eq!(placed("a,[fd00::1],a,127.0.0.2:80,[::1]:7000").unwrap(), expected);
    }

    #[test]
    fn a_set_that_is_added_keeps_clear_of_ports_in_use() {
        let (shape, port) = (Shape::new(3).unwrap(), NonZero::new(9000).unwrap());
        let taken = ["a:9000", "a:9003"].map(String::from);
        let placed = place(&["a", "b", "a"].map(String::from), shape, port, &taken).unwrap();
        assert!(placed.iter().map(Placement::s3_address).eq(["a:9004", "b:9000", "a:9005"]));
        assert!(place(&["a:9003", "b", "c"].map(String::from), shape, port, &taken).is_err());
    }

    #[test]
    fn impossible_placements_are_refused() {
        for hosts in ["a,b", "a,,b", "a:0", "a:x", "a:65535", "::1", "http://a", "a,a:9003,b"] {
            assert!(placed(hosts).is_err(), "{hosts}");
        }
    }
}
