//! Fills a stopped cluster with a large state, which real servers then start on.
//!
//! ```sh
//! cargo build --release -p shardwright-generate
//! target/release/shardwright-generate --dir shardwright-data --keys 1e8 --packs 1e6
//! ```
//!
//! It takes the latest checkpoint of any voter, adds [`segments`] and [`packs`] to it, and writes the
//! result as every voter's index. The new checkpoint lies far beyond the Raft logs, so each voter begins its log
//! anew there, as after a snapshot. Writes that no checkpoint held yet are lost, so this is only for
//! benchmarks. A data directory may be a symbolic link to another file system.

mod packs;
mod segments;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;
use std::{fs, process, thread};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use serde::Deserialize;
use shardwright_api::{Phase, Position};
use shardwright_core::model::catalog::BucketEntry;
use shardwright_core::model::ids::{Owner, Serial, ServerId, SetId};
use shardwright_core::model::index::{Change, Index};
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::rows;
use shardwright_core::model::set::Set;
use shardwright_erasure::{Code, Level, Shape};
use shardwright_store::{IndexSizes, LsmIndex, OsDisk, ShareOptions, ShareStore};

use self::packs::Packs;
use self::segments::{Rows, Segments};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// More Raft entries than any voter can have logged since its last checkpoint.
const SKIPPED_ENTRIES: u64 = 10_000_000;
const BUCKET_ENTRY: BucketEntry =
    BucketEntry { created_at: Position(0), created_ms: segments::FIRST_MS };

/// Fills a stopped cluster's index with video segments, and prints a summary as JSON.
#[derive(Parser)]
struct Args {
    /// The directory that `cluster up` made.
    #[arg(long)]
    dir: PathBuf,
    /// How many keys to add, such as 1e9.
    #[arg(long, default_value_t = 0.)]
    keys: f64,
    /// How many streams wrote them, in turn.
    #[arg(long, default_value_t = 1000)]
    streams: u64,
    /// The new bucket that holds them.
    #[arg(long, default_value = "archive")]
    bucket: String,
    /// What their rows hold.
    #[arg(long, value_enum, default_value = "compact")]
    rows: Rows,
    /// How many small packs to add, such as 2e7. Their servers get real shares of them.
    #[arg(long, default_value_t = 0.)]
    packs: f64,
    /// The set that holds them. It must never have held another.
    #[arg(long, default_value_t = 0)]
    pack_set: u16,
    /// The level at which its servers hold them.
    #[arg(long, default_value_t = 0)]
    pack_level: Level,
    /// Adds nothing, but compares this stopped server's shares with those of the packs.
    #[arg(long, value_name = "SERVER")]
    check_shares: Option<usize>,
}

/// What is needed of a server's configuration.
#[derive(Deserialize)]
struct Config {
    cluster: String,
    id: ServerId,
    data_dir: PathBuf,
    peers: Vec<String>,
}

fn main() -> Result<()> {
    let (args, began) = (Args::parse(), Instant::now());
    let shape = Shape::new(read_config(&args.dir, 0)?.peers.len())?;
    let packs = Packs {
        count: args.packs as u64,
        set: SetId(args.pack_set),
        level: args.pack_level,
        code: Code::new(shape),
    };
    if let Some(id) = args.check_shares {
        let (shares, owner) = open_shares(&args.dir, id)?;
        println!("{}", serde_json::json!({ "right_shares": packs.check(&shares, owner)? }));
        return Ok(());
    }
    let open = |id| open_index(&args.dir, id);
    let voters: Vec<_> = (0..shape.servers()).map(open).collect::<Result<_>>()?;
    let (mut meta, mut changes) = latest_checkpoint(&voters, shape)?;

    let segments = Segments {
        bucket: args.bucket,
        count: args.keys as u64,
        streams: args.streams,
        rows: args.rows,
        first_position: meta.position + 1,
        shape,
    };
    advance(&mut meta, &segments)?;
    changes.extend(usage_row(&segments.bucket, segments.count, segments.mean_bytes()));
    if packs.count > 0 {
        enter_packs(&mut meta, &packs)?;
        changes.extend(packs.keys(meta.position));
        let keys = packs.keys(meta.position).count() as u64;
        changes.extend(usage_row(packs::BUCKET, keys, packs::PACK_BYTES));
    }
    changes.push((rows::META.to_vec(), Some(meta.encode())));
    for index in &voters {
        let mut levels = segments.levels(&IndexSizes::default());
        match levels.first_mut() {
            Some(bottom) => bottom.ranges.extend(packs.table().ranges),
            None => levels.push(packs.table()),
        }
        index.import(levels)?;
        index.write(changes.clone());
        index.seal();
        ensure!(index.flush()?, "the disk is full");
    }

    let (bytes, voter_count) = (voters[0].disk_bytes(), voters.len());
    // Only one handle can have a data directory open.
    drop(voters);
    if packs.count > 0 {
        store_packs(&args.dir, &packs)?;
    }

    let summary = serde_json::json!({
        "keys": segments.count,
        "packs": packs.count,
        "voters": voter_count,
        "index_bytes": bytes,
        "bytes_per_key": bytes as f64 / segments.count as f64,
        "seconds": began.elapsed().as_secs_f64(),
    });
    println!("{summary}");
    Ok(())
}

/// The row that counts what a bucket holds. An empty bucket has none.
fn usage_row(bucket: &str, objects: u64, object_bytes: u32) -> Option<Change> {
    let usage = rows::Usage {
        objects,
        bytes: objects * u64::from(object_bytes),
        version_bytes: 0,
        versions: 0,
    };
    (objects > 0).then(|| (rows::usage(bucket), Some(rows::encode(&usage))))
}

fn read_config(dir: &Path, id: usize) -> Result<Config> {
    let path = dir.join(format!("node-{id}.toml"));
    let text = fs::read_to_string(&path).with_context(|| path.display().to_string())?;
    Ok(toml::from_str(&text)?)
}

fn open_disk(dir: &Path, id: usize) -> Result<(Arc<OsDisk>, Owner)> {
    let config = read_config(dir, id)?;
    let owner = Owner { cluster: u64::from_str_radix(&config.cluster, 16)?, server: config.id };
    Ok((Arc::new(OsDisk::open(&dir.join(config.data_dir))?), owner))
}

fn open_index(dir: &Path, id: usize) -> Result<LsmIndex> {
    let (disk, owner) = open_disk(dir, id)?;
    Ok(LsmIndex::open(disk, owner, IndexSizes::default())?)
}

fn open_shares(dir: &Path, id: usize) -> Result<(ShareStore, Owner)> {
    let (disk, owner) = open_disk(dir, id)?;
    // A segment of the usual size would list millions of such small shares.
    let options = ShareOptions { segment_bytes: 1 << 20, ..ShareOptions::default() };
    Ok((ShareStore::open(disk, owner, process::id().into(), options)?, owner))
}

fn store_packs(dir: &Path, packs: &Packs) -> Result<()> {
    let store = |server: ServerId| {
        let (shares, owner) = open_shares(dir, server.0.into())?;
        packs.store(&shares, owner)
    };
    thread::scope(|scope| {
        let servers = Numbering::uniform(packs.code.shape()).span(packs.set).servers();
        let workers: Vec<_> = servers.map(|server| scope.spawn(move || store(server))).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a worker panicked"))
    })
}

/// The cluster metadata and the other rows of the voter that has got furthest.
fn latest_checkpoint(voters: &[LsmIndex], shape: Shape) -> Result<(ClusterMeta, Vec<Change>)> {
    let (mut latest, mut view) = (ClusterMeta::genesis(shape), voters[0].view());
    for other in voters.iter().map(Index::view) {
        let meta = ClusterMeta::load(&*other)?.map(|(meta, _)| meta);
        if let Some(meta) = meta.filter(|meta| meta.applied > latest.applied) {
            (latest, view) = (meta, other);
        }
    }
    ensure!(latest.applied < SKIPPED_ENTRIES, "this cluster has been filled already");
    let rows = view.scan(b"", rows::META);
    let changes = rows.map(|row| row.map(|(key, value)| (key.into(), Some(value.into()))));
    Ok((latest, changes.collect::<Result<_, _>>()?))
}

/// Makes the cluster metadata what it would be if the segments had been written, and their history trimmed.
fn advance(meta: &mut ClusterMeta, segments: &Segments) -> Result<()> {
    meta.term = meta.term.max(1);
    meta.applied += SKIPPED_ENTRIES;
    (0..SKIPPED_ENTRIES).for_each(|_| meta.lineage.extend(meta.term, None));
    meta.position += segments.count;
    meta.retained.trimmed_before = meta.position + 1;
    meta.retained.history_from = meta.position + 1;
    let catalog = Arc::make_mut(&mut meta.catalog);
    catalog.changed_at = meta.applied;
    let is_new = catalog.buckets.insert(segments.bucket.clone(), BUCKET_ENTRY).is_none();
    ensure!(is_new, "the bucket {} exists", segments.bucket);
    Ok(())
}

/// Likewise for the packs.
fn enter_packs(meta: &mut ClusterMeta, packs: &Packs) -> Result<()> {
    let set =
        meta.sets.entry(packs.set).or_insert_with(|| Arc::new(Set::founded(packs.code.shape())));
    let set = Arc::make_mut(set);
    ensure!(set.last_serial == Serial(0), "set {} has held packs before", packs.set);
    set.last_serial = Serial(packs.count);
    set.size.packs = packs.count;
    set.size.live_bytes = packs.count * u64::from(packs::PACK_BYTES);
    meta.position += 1;
    meta.retained.trimmed_before = meta.position + 1;
    meta.retained.history_from = meta.position + 1;
    let catalog = Arc::make_mut(&mut meta.catalog);
    catalog.phases.insert(packs.set, Phase::Active);
    catalog.buckets.insert(packs::BUCKET.into(), BUCKET_ENTRY);
    Ok(())
}
