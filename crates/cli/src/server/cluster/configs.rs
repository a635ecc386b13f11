//! Making the configurations of new servers.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::distr::{Alphanumeric, SampleString};
use shardwright_core::model::ids::{Generation, ServerId, SetId};
use shardwright_core::model::numbering::Numbering;
use shardwright_erasure::Shape;

use super::hosts::Placement;
use super::https;
use crate::server::config::{Config, TlsFiles, default_domains, default_region};

/// The id and the secret of a new access key.
pub fn random_key() -> (String, String) {
    let text = |len| Alphanumeric.sample_string(&mut rand::rng(), len);
    (text(20).to_uppercase(), text(40))
}

/// The most servers in a new set. In a larger one, the choices among wrong shares are too many to try.
pub const MAX_NEW_SERVERS: usize = 25;

/// The shape of a set that is about to be made. Sets that exist may be larger.
pub fn new_shape(servers: usize) -> Result<Shape> {
    Shape::new(servers).ok().filter(|_| servers <= MAX_NEW_SERVERS).with_context(|| {
        format!(
            "a new set needs an odd number of servers from 1 to {MAX_NEW_SERVERS}, not {servers}; \
             a larger cluster has several sets"
        )
    })
}

/// The configurations of a new cluster, with a fresh id and S3 keys.
pub fn for_cluster(placements: &[Placement], shape: Shape, data_base: &Path) -> Vec<Config> {
    let (access_key, secret_key) = random_key();
    let model = Config {
        cluster: format!("{:016x}", rand::random::<u64>()),
        generation: Generation(0),
        id: ServerId(0),
        set_sizes: None,
        data_dir: data_base.into(),
        drives: Vec::new(),
        s3_listen: String::new(),
        peer_listen: String::new(),
        peers: addresses(&placements[..shape.servers()]),
        peer_labels: Vec::new(),
        voters: Vec::new(),
        voting_set: None,
        access_key,
        secret_key,
        region: default_region(),
        domains: default_domains(),
        trusted_proxies: Vec::new(),
        delay_ms: 0.0,
        threads: None,
        monitor_token: Some(Alphanumeric.sample_string(&mut rand::rng(), 40)),
        monitor_open_on_loopback: false,
        log_format: Default::default(),
        log_level: Default::default(),
        access_log: None,
        tls: tls_files(ServerId(0)),
        https: None,
        clone: None,
        tuning: toml::Table::new(),
    };
    let sets = (0..)
        .map(|set| Numbering::uniform(shape).through(SetId(set)))
        .zip(placements.chunks(shape.servers()));
    sets.flat_map(|(sizes, placements)| for_set(&model, &sizes, placements, data_base)).collect()
}

/// The configurations of the last of these sets. They are copies of `voter`, with their own ids, paths
/// and addresses.
pub fn for_set(
    voter: &Config,
    sizes: &Numbering,
    placements: &[Placement],
    data_base: &Path,
) -> Vec<Config> {
    let is_uniform = sizes.agrees(&Numbering::uniform(sizes.last().shape), sizes.last().set);
    let config = |id| {
        let data_dir = data_base.join(format!("node-{id}"));
        let mut config = Config { id, data_dir, tls: tls_files(id), ..voter.clone() };
        config.set_sizes = (!is_uniform).then(|| sizes.clone());
        config.drives = voter.drives.iter().map(|path| drive_of(id, path, voter.id)).collect();
        if voter.https == Some(https::usual_files(voter.id)) {
            config.https = Some(https::usual_files(id));
        }
        locate(&mut config, placements, &voter.peers);
        config.label(placements.iter().map(|placement| &placement.location));
        config
    };
    sizes.last().servers().map(config).collect()
}

/// Where `cluster up` puts one of a server's drives.
pub fn loopback_drive(id: ServerId, number: u8) -> PathBuf {
    format!("node-{id}.drives/{number}").into()
}

/// The drive of server `id` that corresponds to the one at `path` of server `model`.
fn drive_of(id: ServerId, path: &Path, model: ServerId) -> PathBuf {
    let rename = |part: &OsStr| match part.to_str()?.strip_prefix(&format!("node-{model}"))? {
        rest @ ("" | ".drives") => Some(format!("node-{id}{rest}").into()),
        _ => None,
    };
    path.iter().map(|part| rename(part).unwrap_or_else(|| part.to_owned())).collect()
}

/// Tells a server where its own set is, and where the voters are.
pub fn locate(config: &mut Config, own_set: &[Placement], voters: &[String]) {
    config.peers = addresses(own_set);
    let placement = &own_set[config.span().place(config.id).index()];
    config.s3_listen = placement.s3_listen();
    config.peer_listen = placement.peer_listen();
    config.voters =
        if config.voters_span().contains(config.id) { Vec::new() } else { voters.to_vec() };
}

pub fn addresses(placements: &[Placement]) -> Vec<String> {
    placements.iter().map(Placement::peer_address).collect()
}

pub fn tls_files(id: ServerId) -> TlsFiles {
    TlsFiles {
        ca: "tls/ca.pem".into(),
        cert: format!("tls/node-{id}.pem").into(),
        key: format!("tls/node-{id}.key").into(),
    }
}
