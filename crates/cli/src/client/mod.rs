//! The commands that talk to a running cluster.

mod backup;
mod bench;
mod bucket;
pub mod connect;
mod destination;
mod expiry;
pub mod fetch_status;
mod following;
mod interruption;
mod join;
mod keys;
mod lag;
mod log;
mod lost;
pub mod machines;
mod may_stop;
mod mirror;
mod modes;
mod notify;
mod objects;
mod quota;
mod record;
mod releases;
mod rewind;
mod rm;
mod status;
mod streams;
mod trees;
mod wait;

use std::io;

use anyhow::Result;
use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Show the leader, each set's and server's state, disk use, and what is left to repair or prune.
    Status(status::Status),
    /// Say whether a host, rack or zone may be stopped now. The exit status is 0 only if it may.
    MayStop(may_stop::MayStop),
    /// List the objects, parts and appended values whose bytes cannot be rebuilt.
    Lost(lost::Lost),
    /// Store a file, or standard input, as an object.
    Put(objects::Put),
    /// Fetch an object into a file, or to standard output.
    Get(objects::Get),
    /// List buckets, or the keys in one.
    Ls(objects::Ls),
    /// Delete an object, all with a prefix, or an empty bucket.
    Rm(rm::Rm),
    /// Create a bucket, open it for anonymous reading, or have its objects expire.
    Bucket(bucket::Bucket),
    /// Append to, read, follow or trim the log.
    Log(log::Log),
    /// Create, list or revoke access keys.
    Key(keys::Key),
    /// Create, list or revoke tokens, for clients that cannot sign.
    Token(keys::Token),
    /// Make, list, verify, restore or prune immutable backups in another S3 store.
    Backup(Box<backup::Backup>),
    /// Keep buckets copied in another S3 store, by following the log.
    Mirror(mirror::Mirror),
    /// Publish one stream from the directories of several encoders, and go on when one stops.
    Join(join::Join),
    /// Keep a record of every segment that the HLS playlists in a directory have listed.
    Record(record::Record),
    /// Publish a span of a recorded stream: a clip, start-over, or video on demand.
    Clip(record::Clip),
    /// Post S3's events to webhooks, for the rules that buckets have in ?notification.
    Notify(notify::Notify),
    /// Put load on any S3 endpoints, verifying every answer.
    Bench(Box<bench::Bench>),
}

impl Command {
    pub fn run(self) -> Result<()> {
        let result = match self {
            Command::Status(status) => block_on(status.run()),
            Command::MayStop(may_stop) => return block_on(may_stop.run()),
            Command::Lost(lost) => block_on(lost.run()),
            Command::Put(put) => block_on(put.run()),
            Command::Get(get) => block_on(get.run()),
            Command::Ls(ls) => block_on(ls.run()),
            Command::Rm(rm) => block_on(rm.run()),
            // It prints before it acts, so a closed pipe leaves its work undone.
            Command::Bucket(bucket) if bucket.rewinds() => return block_on(bucket.run()),
            Command::Bucket(bucket) => block_on(bucket.run()),
            Command::Log(log) => block_on(log.run()),
            Command::Key(key) => block_on(key.run()),
            Command::Token(token) => block_on(token.run()),
            Command::Backup(backup) => return backup.run(),
            Command::Mirror(mirror) => return mirror.run(),
            Command::Join(join) => return join.run(),
            Command::Record(record) => return record.run(),
            Command::Clip(clip) => return clip.run(),
            Command::Notify(notify) => return notify.run(),
            Command::Bench(bench) => return bench.run(),
        };
        // A closed pipe is not an error: in `shardwright ls video | head`, the reader has all that
        // it wants.
        let closed = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
        result.or_else(
            |error| if error.downcast_ref().is_some_and(closed) { Ok(()) } else { Err(error) },
        )
    }
}

pub fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
