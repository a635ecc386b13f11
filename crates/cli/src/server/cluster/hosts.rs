//! The list of hosts that a command is given, and which ports each server gets.
//!
//! The servers of one host serve S3 on consecutive ports. With N in a set, each listens for its
//! peers N above its S3 port, or further if some host has more than N. So 25 servers on one machine
//! take 50 ports in a row, and 1,000 take 2,000.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::num::NonZero;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use rustls_pki_types::DnsName;
use shardwright_api::Location;
use shardwright_erasure::Shape;

use super::spellings;
use crate::files::read_text;

/// The servers in a set, unless told otherwise.
pub const DEFAULT_NODES: usize = 25;
/// The S3 port of the first server on a machine, unless told otherwise.
pub const DEFAULT_PORT: NonZero<u16> = NonZero::new(9000).unwrap();

/// The machines that a command is to put servers on.
#[derive(clap::Args)]
pub struct Hosts {
    /// Each server's machine, as `HOST[:S3_PORT] [zone=NAME] [rack=NAME]`. A host may repeat.
    #[arg(long, value_delimiter = ',', value_name = "A,B,...")]
    hosts: Vec<String>,
    /// The same, from a file with one on each line.
    #[arg(long, value_name = "FILE", conflicts_with = "hosts")]
    hosts_file: Option<PathBuf>,
}

impl Hosts {
    /// Empty if neither option was given.
    pub fn list(&self) -> Result<Vec<Host>> {
        let hosts = self.read()?;
        spellings::check(&Vec::from_iter(hosts.iter().map(|host| host.location.clone())), &[])?;
        Ok(hosts)
    }

    fn read(&self) -> Result<Vec<Host>> {
        let Some(path) = &self.hosts_file else {
            return self.hosts.iter().map(|line| Host::parse(line).context("--hosts")).collect();
        };
        let text = read_text(path)?.replace("\r\n", "\n").replace('\r', "\n");
        let text = text.trim_start_matches('\u{feff}');
        let lines = text.lines().map(|line| line.split('#').next().unwrap_or_default().trim());
        let parse = |(line, number)| {
            Host::parse(line).with_context(|| format!("line {number} of {}", path.display()))
        };
        let lines = lines.zip(1..).filter(|(line, _)| !line.is_empty());
        let hosts: Vec<Host> = lines.map(parse).collect::<Result<_>>()?;
        ensure!(!hosts.is_empty(), "{} lists no hosts", path.display());
        Ok(hosts)
    }
}

/// One entry of a list of hosts.
#[derive(Clone)]
pub struct Host {
    pub location: Location,
    s3_port: Option<NonZero<u16>>,
}

impl Host {
    /// Reads `HOST[:S3_PORT] [zone=NAME] [rack=NAME]`.
    pub fn parse(line: &str) -> Result<Host> {
        let line = line.trim();
        let (address, labels) = line.split_once(char::is_whitespace).unwrap_or((line, ""));
        let (host, s3_port) = split(address)?;
        ensure!(
            is_address(host) || DnsName::try_from(host).is_ok(),
            "{host:?} is neither a host's name nor an IP address"
        );
        Ok(Host { location: Location::parse(host, labels).map_err(|why| anyhow!(why))?, s3_port })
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
    /// Its host is a name, or an address as it is written before a port.
    pub location: Location,
    s3_port: u16,
    peer_port: u16,
}

impl Placement {
    pub fn new(location: Location, s3_port: u16, peer_port: u16) -> Placement {
        Placement { location, s3_port, peer_port }
    }

    pub fn s3_address(&self) -> String {
        format!("{}:{}", self.location.host, self.s3_port)
    }

    pub fn peer_address(&self) -> String {
        format!("{}:{}", self.location.host, self.peer_port)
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
        match self.location.host.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => &self.location.host,
            Ok(IpAddr::V6(_)) => "[::]",
            _ if self.location.host == "localhost" => "127.0.0.1",
            _ => "0.0.0.0",
        }
    }
}

/// Places one server on each of `hosts`. Unless it is given a port, a server goes above
/// the `addresses_in_use` of its host.
pub fn place(
    hosts: &[Host],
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
        taken.insert((host.to_owned(), port.get()));
        let base = bases.entry(host).or_insert(first_port);
        *base = port.saturating_add(1).max(*base);
    }
    let (mut counts, mut s3_ports) = (BTreeMap::<&str, u16>::new(), Vec::new());
    for Host { location, s3_port: port } in hosts {
        let host = location.host.as_str();
        let base = bases.get(host).unwrap_or(&first_port);
        let count = counts.entry(host).or_default();
        s3_ports.push((location, port.unwrap_or(base.saturating_add(*count)).get()));
        *count += 1;
    }
    let gap = counts.into_values().fold(shape.servers() as u16, u16::max);
    let placement = |(location, s3_port): (&Location, u16)| {
        let host = &location.host;
        let peer_port = s3_port.checked_add(gap).context("the ports would go past 65535")?;
        for port in [s3_port, peer_port] {
            ensure!(
                taken.insert((host.clone(), port)),
                "two servers would use {host}:{port}; each needs its own port and the one {gap} \
                 above it"
            );
        }
        Ok(Placement::new(location.clone(), s3_port, peer_port))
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
    ensure!(is_name || is_address(host), message());
    Ok((host, port))
}

fn is_address(host: &str) -> bool {
    format!("{host}:1").parse::<SocketAddr>().is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parsed(hosts: &str) -> Result<Vec<Host>> {
        hosts.split(',').map(Host::parse).collect()
    }

    fn placed(hosts: &str) -> Result<Vec<String>> {
        let hosts = parsed(hosts)?;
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
        let placed = place(&parsed("a,b,a").unwrap(), shape, port, &taken).unwrap();
        assert!(placed.iter().map(Placement::s3_address).eq(["a:9004", "b:9000", "a:9005"]));
        assert!(place(&parsed("a:9003,b,c").unwrap(), shape, port, &taken).is_err());
    }

    #[test]
    fn impossible_placements_are_refused() {
        for hosts in ["a,b", "a,,b", "a:0", "a:x", "a:65535", "::1", "http://a", "a,a:9003,b"] {
            assert!(placed(hosts).is_err(), "{hosts}");
        }
        for line in ["a b", "a zone=", "a zone=x/y", "a row=1", "a rack=1 rack=2"] {
            assert!(Host::parse(line).is_err(), "{line}");
        }
    }
}
