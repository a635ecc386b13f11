//! Keeping a server from starting beside a redundant prefix, whose encoders it would refuse.
//!
//! A voter judges by its own disk, since all servers may have been stopped. Any other judges by the first
//! catalog that it is sent. A server that runs is never stopped by a prefix that another has made: that
//! would stop them all. Safety does not rest on this check, since a token's write there is refused anyway.

use shardwright_api::OWN_DIRECTORIES;
use shardwright_core::model::catalog::Catalog;
use shardwright_core::model::stored::Format;
use shardwright_runtime::context::Context;
use shardwright_runtime::stop::Stop;

use super::refounding;

const MOST_NAMED: usize = 20;

/// Checks a voter's directory, and changes nothing in it. Damage is left for the loading to meet. It blocks
/// on the disk.
pub(super) fn check_disk(context: &Context) -> Result<(), Stop> {
    if context.peers.level() >= Format::V13 || context.settings.start_beside_redundant_prefixes {
        return Ok(());
    }
    refounding::latest_catalog(context).map_or(Ok(()), |catalog| check(context, &catalog))
}

pub(super) fn check(context: &Context, catalog: &Catalog) -> Result<(), Stop> {
    let prefixes = Vec::from_iter(catalog.configs.iter().flat_map(|(bucket, config)| {
        config.modes.redundant.iter().map(move |prefix| format!("{bucket} {prefix:?}"))
    }));
    if prefixes.is_empty() || context.settings.start_beside_redundant_prefixes {
        return Ok(());
    }
    let more = if prefixes.len() > MOST_NAMED { ", and more" } else { "" };
    Err(Stop::Fatal(format!(
        "this release takes no redundant encoders, and these buckets' prefixes are set up for them: \
         {}{more}. Nothing was changed. Start the previous release again, and {OWN_DIRECTORIES}. Then run \
         `shardwright bucket ingest BUCKET PREFIX --off` for each, and upgrade. To go on now, or if this \
         server was down when that was done, put `start_beside_redundant_prefixes = true` under [tuning]: \
         a token's write under such a prefix then gets 409",
        prefixes[..prefixes.len().min(MOST_NAMED)].join(", ")
    )))
}
