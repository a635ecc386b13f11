//! `shardwright cluster balancer`: the configuration of a load balancer for this cluster.
//!
//! The two templates beside this file explain their own choices. In them, `{name}` stands for a
//! value, and a line with `{endpoint}` is repeated for each server. One with `{streamed}` is repeated
//! for each streamed prefix, and a paragraph with `{front}` is left out if there is none.

mod own_front;
mod streamed;

use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use shardwright_bench::parse_bytes;
use shardwright_client::{ClusterFile, ClusterNode, Phase};
use shardwright_core::model::ids::SetId;
use shardwright_core::model::seal::checksum;

use crate::client::connect::Connect;
use crate::client::fetch_status::fetch_status;
use crate::server::config::Config;

const DEFAULT_PORT: u16 = 8080;
/// How the names of segments and playlists end.
const MEDIA_SUFFIXES: &str = "m3u8|mpd|ts|m4s|mp4|m4v|m4a|cmfv|cmfa|aac|vtt|webm";
/// The parameters by which a write of an object changes something other than its value.
const SUBRESOURCES: &str = "acl|delete|encryption|legal-hold|renameObject|restore|retention|select|tagging|uploadId|uploads";
/// HAProxy cannot have a buffer of twice this.
const MAX_SEGMENT_BYTES: usize = 128 << 20;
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
    /// The largest write that HAProxy can send again. It costs this much memory for each request.
    #[arg(long, value_name = "BYTES", default_value = "16M", value_parser = parse_bytes)]
    largest_segment: usize,
    /// A `shardwright front` on the balancer's machine, without TLS. HAProxy passes encoders'
    /// connections to it, and nginx their chunked uploads under streamed prefixes.
    #[arg(long, value_name = "ADDRESS:PORT")]
    front: Option<SocketAddr>,
    #[command(flatten)]
    connect: Connect,
}

pub async fn run(args: Args) -> Result<()> {
    ensure!(args.connect.cluster_file_path().is_some(), "this needs --cluster, not --endpoints");
    ensure!(args.largest_segment <= MAX_SEGMENT_BYTES, "--largest-segment can be at most 128M");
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
    if args.front.is_none() {
        streamed::warn(&paths);
    }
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
    // TLS 1.3 sends session tickets that ffmpeg leaves unread, so that closing its socket resets the
    // connection and cuts its segment. nginx can do without them, but HAProxy only without TLS 1.3.
    let (template, certificate, tls) = match args.program {
        Program::Haproxy => (
            include_str!("haproxy.cfg"),
            cert.map(|cert| format!(" ssl crt {cert} ssl-max-ver TLSv1.2")),
            authority.map(|ca| format!(" ssl verify required ca-file {ca} verifyhost {name}")),
        ),
        Program::Nginx => (
            include_str!("nginx.conf"),
            cert.map(|cert| {
                format!(
                    " ssl;
        ssl_protocols TLSv1.2 TLSv1.3;
        ssl_conf_command NumTickets 0;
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
    // A buffer also holds the headers, and eight bytes for each block of the body.
    let buffer_bytes =
        (args.largest_segment + args.largest_segment / 128 + (64 << 10)).next_multiple_of(4096);
    ensure!(
        args.front.is_none_or(|it| it.ip().is_loopback()),
        "--front must be a loopback address"
    );
    ensure!(
        args.front.is_none_or(|it| it.port() != listen.port()),
        "--front and the balancer need different ports"
    );
    let carrier = carrier_address(listen);
    let read_carrier = carrier_address(carrier);
    let bypass = carrier_address(read_carrier);
    let template = own_front::fill(template, cluster, name)?;
    Ok(repeat_for_servers(&streamed::with_front(&template, args.front), &cluster.nodes)
        .replace("{listen}", &listen.to_string())
        .replace("{carrier}", &carrier.to_string())
        .replace("{read_carrier}", &read_carrier.to_string())
        .replace("{bypass}", &bypass.to_string())
        .replace("{own_front}", &own_front_address(bypass).to_string())
        .replace("{subresources}", SUBRESOURCES)
        .replace("{buffer_bytes}", &buffer_bytes.to_string())
        .replace("{media}", MEDIA_SUFFIXES)
        .replace("{zone_kib}", &zone_kib.to_string())
        .replace("{s}", if cluster.https { "s" } else { "" })
        .replace("{certificate}", &certificate.unwrap_or_default())
        .replace("{tls}", &tls.unwrap_or_default()))
}

/// Where a balancer reaches itself. It takes no further port, and differs for each balancer on a machine.
fn carrier_address(listen: SocketAddr) -> SocketAddr {
    let [a, b, c, _] = checksum(listen.to_string().as_bytes()).to_be_bytes();
    (Ipv4Addr::new(127, a | 128, b, c.clamp(1, 254)), listen.port()).into()
}

/// It has a port of its own, above those that Linux gives out. On the balancer's port, a wildcard address
/// would take its connections while it is down.
fn own_front_address(bypass: SocketAddr) -> SocketAddr {
    let port = 61_000 + checksum(bypass.to_string().as_bytes()) % 4000;
    (carrier_address(bypass).ip(), port as u16).into()
}

fn repeat_for_servers(template: &str, servers: &[ClusterNode]) -> String {
    let mut text = String::new();
    for line in template.split_inclusive('\n') {
        if !line.contains("{endpoint}") {
            text += line;
            continue;
        }
        for server @ ClusterNode { id, endpoint, .. } in servers {
            text += &line
                .replace("{id}", &id.to_string())
                .replace("{number}", &number_of(server).to_string())
                .replace("{endpoint}", endpoint);
        }
    }
    text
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
