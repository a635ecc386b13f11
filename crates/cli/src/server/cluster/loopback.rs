//! The ports of a cluster on this machine.
//!
//! The S servers that it was created with serve S3 on S consecutive ports, and listen for peers on
//! the next S. Each set of N that is added later takes the next 2·N in the same way.

use std::fs;
use std::net::TcpListener;
use std::num::NonZero;
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use shardwright_api::Location;
use shardwright_core::model::numbering::Span;

use super::hosts::{Placement, port_of};
use super::terminal::say;
use crate::server::config::Config;

#[derive(Clone, Copy)]
pub struct Loopback {
    pub port: NonZero<u16>,
    /// How many servers the cluster was created with.
    pub founders: usize,
}

impl Loopback {
    /// The layout that server 0 is part of.
    pub fn of(first: &Config) -> Result<Loopback> {
        let (port, peer_port) = (port_of(&first.s3_listen)?, port_of(&first.peer_listen)?);
        let founders = peer_port.get().abs_diff(port.get()).into();
        Ok(Loopback { port, founders })
    }

    pub fn place(self, span: Span) -> Result<Vec<Placement>> {
        let nodes = span.shape.servers();
        let earlier = usize::from(span.first.0);
        let (start, gap) =
            if earlier < self.founders { (earlier, self.founders) } else { (2 * earlier, nodes) };
        let port = |offset: usize| {
            u16::try_from(usize::from(self.port.get()) + offset)
                .ok()
                .context("--port: the ports would go past 65535")
        };
        let here = Location { host: "127.0.0.1".into(), ..Location::default() };
        (start..start + nodes)
            .map(|offset| Ok(Placement::new(here.clone(), port(offset)?, port(offset + gap)?)))
            .collect()
    }
}

/// Fails if a port is in use. Otherwise another program on it might be mistaken for a healthy
/// server.
pub fn ensure_ports_free(configs: &[Config]) -> Result<()> {
    let addresses = || configs.iter().flat_map(|config| [&config.s3_listen, &config.peer_listen]);
    if let Some(range) = ephemeral_ports()
        && addresses().any(|address| port_of(address).is_ok_and(|port| range.contains(&port.get())))
    {
        say!(
            "Outgoing connections take ports from {} to {}, and may take a server's before it \
             starts. A lower --port is safer.",
            range.start(),
            range.end()
        );
    }
    for address in addresses() {
        let message = || format!("cannot listen on {address} (try another --port)");
        TcpListener::bind(address).with_context(message)?;
    }
    Ok(())
}

fn ephemeral_ports() -> Option<RangeInclusive<u16>> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut ends = text.split_whitespace().map(str::parse);
    Some(ends.next()?.ok()?..=ends.next()?.ok()?)
}

#[cfg(test)]
mod tests {
    use shardwright_core::model::ids::SetId;
    use shardwright_core::model::numbering::Numbering;

    use super::*;

    #[test]
    fn added_sets_follow_the_founders_without_gap_or_overlap() {
        let sizes = Numbering::try_from([&[25; 40][..], &[9, 41]].concat()).unwrap();
        let layout = Loopback { port: NonZero::new(9000).unwrap(), founders: 1000 };
        let placed: Vec<_> =
            (0..42).flat_map(|set| layout.place(sizes.span(SetId(set))).unwrap()).collect();
        assert_eq!(placed[999].s3_address(), "127.0.0.1:9999");
        let addresses = placed.iter().flat_map(|at| [at.s3_address(), at.peer_address()]);
        let mut ports: Vec<_> = addresses.map(|at| port_of(&at).unwrap().get()).collect();
        ports.sort_unstable();
        assert!(ports.into_iter().eq(9000..11_100));
    }
}
