//! Tests with real processes, sockets, files and clients, in one binary so that it links once.
//!
//! To run some: `cargo test --test cluster outages`. With `SHARDWRIGHT_KEEP=1`, a test
//! that fails leaves its logs and data directories behind.

#[path = "../harness/mod.rs"]
mod harness;
mod hashes;
mod history;

mod answers;
mod backup;
mod bad_input;
mod bit_flips;
mod bounds;
mod buckets;
mod catching_up;
#[cfg(target_os = "linux")]
mod clocks;
mod commands;
mod compaction;
mod damage;
mod differing_states;
#[cfg(target_os = "linux")]
mod drives;
#[cfg(target_os = "linux")]
mod exhaustion;
#[cfg(target_os = "linux")]
mod failing_disks;
#[cfg(target_os = "linux")]
mod faults;
mod foreign_shares;
#[cfg(target_os = "linux")]
mod front;
mod full_voters;
#[cfg(target_os = "linux")]
mod idle_servers;
mod ingest;
mod join;
mod large_sets;
mod layouts;
mod log;
#[cfg(target_os = "linux")]
mod lookahead;
mod lost_disks;
mod lost_shares;
mod lost_values;
mod mirror;
mod miscoded;
mod monitoring;
mod multipart;
mod notify;
mod objects;
mod odd_requests;
mod old_directories;
mod once;
mod operations;
mod order;
mod origin;
mod outages;
mod outdated_disks;
#[cfg(target_os = "linux")]
mod overload;
mod record;
mod recovery;
mod repeats;
mod replaced_files;
mod rewind;
#[cfg(target_os = "linux")]
mod scarce_room;
mod security;
mod senseless_requests;
#[cfg(target_os = "linux")]
mod sets;
mod sick_disks;
mod slow_clients;
mod slow_servers;
#[cfg(target_os = "linux")]
mod snapshots;
mod space;
mod streams;
mod unequal_disks;
#[cfg(target_os = "linux")]
mod unreadable_shares;
mod version_ids;
mod versions;
#[cfg(target_os = "linux")]
mod waiting;
#[cfg(target_os = "linux")]
mod write_classes;
