//! Fills a stopped cluster with a large state, which real servers then start on.
//!
//! ```sh
//! cargo build --release -p shardwright-generate
//! target/release/shardwright-generate --dir shardwright-data --keys 1e8
//! ```
//!
//! It takes the latest checkpoint of any voter, adds [`segments`] to it, and writes the result as
//! every voter's index. The new checkpoint lies far beyond the Raft logs, so each voter begins its log
//! anew there, as after a snapshot. Writes that no checkpoint held yet are lost, so this is only for
//! benchmarks. A data directory may be a symbolic link to another file system.

mod segments;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use serde::Deserialize;
use shardwright_code::Shape;
use shardwright_core::head::Head;
use shardwright_core::ids::{Owner, ServerId};
use shardwright_core::index::{Change, Index};
use shardwright_core::rows;
use shardwright_store::{IndexSizes, LsmIndex, OsDisk};

use self::segments::{Rows, Segments};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// More Raft entries than any voter can have logged since its last checkpoint.
const SKIPPED_ENTRIES: u64 = 10_000_000;

/// Fills a stopped cluster's index with video segments, and prints a summary as JSON.
#[derive(Parser)]
struct Args {
    /// The directory that `cluster up` made.
    #[arg(long)]
    dir: PathBuf,
    /// How many keys to add, such as 1e9.
    #[arg(long)]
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
    let open = |id| open_index(&args.dir, id);
    let voters: Vec<_> = (0..shape.servers()).map(open).collect::<Result<_>>()?;
    let (mut head, mut changes) = latest_checkpoint(&voters, shape)?;

    let segments = Segments {
        bucket: args.bucket,
        count: args.keys as u64,
        streams: args.streams,
        rows: args.rows,
        first_position: head.position + 1,
        shape,
    };
    advance(&mut head, &segments)?;
    changes.push((rows::HEAD.to_vec(), Some(rows::encode_head(&head))));
    for index in &voters {
        index.import(segments.levels(&IndexSizes::default()))?;
        index.write(changes.clone());
        index.seal();
        ensure!(index.flush()?, "the disk is full");
    }

    let bytes = voters[0].disk_bytes();
    let summary = serde_json::json!({
        "keys": segments.count,
        "voters": voters.len(),
        "index_bytes": bytes,
        "bytes_per_key": bytes as f64 / segments.count as f64,
        "seconds": began.elapsed().as_secs_f64(),
    });
    println!("{summary}");
    Ok(())
}

fn read_config(dir: &Path, id: usize) -> Result<Config> {
    let path = dir.join(format!("node-{id}.toml"));
    let text = fs::read_to_string(&path).with_context(|| path.display().to_string())?;
    Ok(toml::from_str(&text)?)
}

fn open_index(dir: &Path, id: usize) -> Result<LsmIndex> {
    let config = read_config(dir, id)?;
    let owner = Owner { cluster: u64::from_str_radix(&config.cluster, 16)?, server: config.id };
    let disk = OsDisk::open(&dir.join(config.data_dir))?;
    Ok(LsmIndex::open(Arc::new(disk), owner, IndexSizes::default())?)
}

/// The head and the other rows of the voter that has got furthest.
fn latest_checkpoint(voters: &[LsmIndex], shape: Shape) -> Result<(Head, Vec<Change>)> {
    let (mut latest, mut view) = (Head::genesis(shape), voters[0].view());
    for other in voters.iter().map(Index::view) {
        let head = other.get(rows::HEAD)?.map(|row| rows::decode_head(&row)).transpose()?;
        if let Some(head) = head.filter(|head| head.applied > latest.applied) {
            (latest, view) = (head, other);
        }
    }
    ensure!(latest.applied < SKIPPED_ENTRIES, "this cluster has been filled already");
    let rows = view.scan(b"", rows::HEAD);
    let changes = rows.map(|row| row.map(|(key, value)| (key.into(), Some(value.into()))));
    Ok((latest, changes.collect::<Result<_, _>>()?))
}

/// Makes the head what it would be if the segments had been written, and their history trimmed.
fn advance(head: &mut Head, segments: &Segments) -> Result<()> {
    head.term = head.term.max(1);
    head.applied += SKIPPED_ENTRIES;
    (0..SKIPPED_ENTRIES).for_each(|_| head.lineage.extend(head.term, None));
    head.position += segments.count;
    head.retained.trimmed_before = head.position + 1;
    let catalog = Arc::make_mut(&mut head.catalog);
    catalog.changed_at = head.applied;
    let is_new = catalog.buckets.insert(segments.bucket.clone(), segments::FIRST_MS).is_none();
    ensure!(is_new, "the bucket {} exists", segments.bucket);
    Ok(())
}
