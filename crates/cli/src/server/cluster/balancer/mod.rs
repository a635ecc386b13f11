//! `shardwright cluster balancer`: the configuration of a load balancer for this cluster.
//!
//! The two templates beside this file explain their own choices. In them, `{name}` stands for a
//! value, and a line with `{endpoint}` is repeated for each server. One with `{streamed}` is repeated
//! for each streamed prefix, and one with `{copy}` for each header that a signature may cover and a proxy changes.

mod streamed;

use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use shardwright_client::{ClusterFile, ClusterNode, Phase};
use shardwright_core::model::ids::SetId;
use shardwright_core::model::seal::checksum;
use shardwright_s3::proxying::HOP_HEADER_COPIES;

use crate::client::connect::Connect;
use crate::client::fetch_status::fetch_status;
use crate::server::config::Config;

const DEFAULT_PORT: u16 = 8080;
/// How the names of segments and playlists end.
const MEDIA_SUFFIXES: &str = "m3u8|mpd|ts|m4s|mp4|m4v|m4a|cmfv|cmfa|aac|vtt|webm";
/// What both files answer to a write with a token, or with no credential until it is asked for one.
const REFUSAL: &str = "<Error><Code>AccessDenied</Code><Message>This load balancer takes only signed writes, and \
    none with a token. Connect each encoder directly to a shardwright front, or to one server. A browser \
    can use a presigned URL, or a front.</Message></Error>";
/// Where Debian and its relatives keep the CA certificates that the system trusts.
const SYSTEM_AUTHORITIES: &str = "/etc/ssl/certs/ca-certificates.crt";

#[derive(Clone, Copy, clap::ValueEnum)]
enum Program {
    Haproxy,
    Nginx,
}

#[derive(clap::Args)]
pub struct Args {
    /// The load balancer to configure.
    program: Program,
    /// Where it listens [default: port 8080; on loopback only, if all the servers are]
    #[arg(long, value_name = "ADDRESS:PORT")]
    listen: Option<SocketAddr>,
    /// Serve HTTPS with this PEM file, which holds the certificates and then the private key.
    #[arg(long, value_name = "FILE")]
    cert: Option<PathBuf>,
    /// If the servers speak HTTPS, a name that all their certificates have: one of their `domains`.
    #[arg(long, value_name = "NAME", default_value = "localhost")]
    server_name: String,
    /// It is refused.
    #[arg(long, hide = true)]
    largest_segment: Option<String>,
    /// It is refused.
    #[arg(long, hide = true)]
    front: Option<String>,
    #[command(flatten)]
    connect: Connect,
}

pub async fn run(args: Args) -> Result<()> {
    ensure!(
        args.largest_segment.is_none() && args.front.is_none(),
        "a balancer carries no encoder's writes any more: connect each encoder directly to a \
         `shardwright front`, and leave out --front and --largest-segment"
    );
    ensure!(args.connect.cluster_file_path().is_some(), "this needs --cluster, not --endpoints");
    let mut cluster = args.connect.cluster_file()?;
    ensure!(
        args.cert.is_some() || !cluster.https,
        "the cluster serves only HTTPS, so its balancer should too: give it a certificate with --cert"
    );
    if let Some(set) = dedicated_voters(&cluster).await {
        cluster.nodes.retain(|node| node.set != set);
    }
    ensure!(!cluster.nodes.is_empty(), "cluster.json lists no server that holds values");
    let text = render(&args, &cluster)?;
    let paths = streamed::paths(&cluster).await;
    Ok(io::stdout().write_all(streamed::repeat_for(&text, &paths).as_bytes())?)
}

/// The voters' set, if it takes no values. Only a running cluster knows whether it has been drained,
/// so if the cluster does not answer, this goes by its configuration.
async fn dedicated_voters(cluster: &ClusterFile) -> Option<u16> {
    if cluster.nodes.iter().all(|node| node.set == cluster.nodes[0].set) {
        return None;
    }
    let status = fetch_status(&cluster.endpoints(), &cluster.into()).await;
    if let Some(status) = status.ok().filter(|status| status.leader.is_some())
        && let Some(voters) = status.sets.iter().find(|set| set.id == status.voting_set)
    {
        return (voters.phase != Phase::Active).then_some(voters.id);
    }
    eprintln!("The cluster does not answer. If the voters are drained, run this again later.");
    let settings = Config::read(&cluster.nodes[0].config).and_then(|config| config.settings());
    settings.is_ok_and(|settings| !settings.first_set_holds_values).then_some(SetId::FIRST.0)
}

fn render(args: &Args, cluster: &ClusterFile) -> Result<String> {
    let cert = args.cert.as_deref().map(quoted).transpose()?;
    let authority = cluster.ca.as_deref().unwrap_or(Path::new(SYSTEM_AUTHORITIES));
    let authority = cluster.https.then(|| quoted(authority)).transpose()?;
    let name = &args.server_name;
    let (template, certificate, tls) = match args.program {
        Program::Haproxy => (
            include_str!("haproxy.cfg"),
            cert.map(|cert| format!(" ssl crt {cert} alpn http/1.1")),
            authority.map(|ca| format!(" ssl verify required ca-file {ca} sni str({name}) check-sni {name} verifyhost {name}")),
        ),
        Program::Nginx => (
            include_str!("nginx.conf"),
            cert.map(|cert| {
                format!(
                    " ssl;
        ssl_protocols TLSv1.2 TLSv1.3;
        ssl_certificate {cert};
        ssl_certificate_key {cert}"
                )
            }),
            authority.map(|ca| {
                format!(
                    "
        proxy_ssl_protocols TLSv1.2 TLSv1.3;
        proxy_ssl_verify on;
        proxy_ssl_verify_depth 4;
        proxy_ssl_trusted_certificate {ca};
        proxy_ssl_name {name};"
                )
            }),
        ),
    };
    let listen = args.listen.unwrap_or_else(|| default_address(&cluster.nodes));
    // nginx keeps each server's state in shared memory, with a TLS session if there is one.
    let zone_kib = 256 + 8 * cluster.nodes.len();
    Ok(repeat_for_servers(&repeat_for_copies(template), &cluster.nodes)
        .replace("{listen}", &listen.to_string())
        .replace("{carrier}", &carrier_address(listen).to_string())
        .replace("{refusal}", REFUSAL)
        .replace("{media}", MEDIA_SUFFIXES)
        .replace("{zone_kib}", &zone_kib.to_string())
        .replace("{s}", if cluster.https { "s" } else { "" })
        .replace("{certificate}", &certificate.unwrap_or_default())
        .replace("{tls}", &tls.unwrap_or_default()))
}

/// Where HAProxy reaches itself. It takes no further port, and differs for each balancer on a machine.
fn carrier_address(listen: SocketAddr) -> SocketAddr {
    let [a, b, c, _] = checksum(listen.to_string().as_bytes()).to_be_bytes();
    (Ipv4Addr::new(127, a | 128, b, c.clamp(1, 254)), listen.port()).into()
}

fn repeat_for_copies(template: &str) -> String {
    repeat(template, "{copy}", &HOP_HEADER_COPIES, |line, (name, copy)| {
        let variable = format!("$http_{}", name.replace('-', "_"));
        line.replace("{copy}", copy).replace("{header}", name).replace("{variable}", &variable)
    })
}

fn repeat_for_servers(template: &str, servers: &[ClusterNode]) -> String {
    repeat(template, "{endpoint}", servers, |line, server| {
        line.replace("{id}", &server.id.to_string())
            .replace("{number}", &number_of(server).to_string())
            .replace("{endpoint}", &server.endpoint)
    })
}

/// Repeats each line that has this placeholder, filled in for each item.
fn repeat<T>(template: &str, name: &str, items: &[T], fill: impl Fn(&str, &T) -> String) -> String {
    let repeat = |line: &str| match line.contains(name) {
        true => items.iter().map(|item| fill(line, item)).collect(),
        false => line.to_owned(),
    };
    template.split_inclusive('\n').map(repeat).collect()
}

/// HAProxy numbers its servers from 1.
fn number_of(server: &ClusterNode) -> u32 {
    u32::from(server.id) + 1
}

/// A cluster that only this machine can reach must not be opened to others by default.
fn default_address(servers: &[ClusterNode]) -> SocketAddr {
    let is_local = |server: &ClusterNode| {
        server.endpoint.starts_with("localhost:")
            || server.endpoint.parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback())
    };
    let host =
        if servers.iter().all(is_local) { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
    (host, DEFAULT_PORT).into()
}

/// A path in a form that both programs read, from whatever directory they run in.
fn quoted(path: &Path) -> Result<String> {
    let path = std::path::absolute(path)?;
    let text = path.to_str().filter(|text| !text.contains(['"', '\\', '$', '\n']));
    let text = text.with_context(|| format!("a configuration cannot name {}", path.display()))?;
    Ok(format!("\"{text}\""))
}
