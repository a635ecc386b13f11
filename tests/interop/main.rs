//! Tests with other people's programs: the AWS CLI, boto3, curl, rclone, s3cmd, ffmpeg, Prometheus
//! and Chromium. A test that lacks its program fails, and names it.
//!
//! `cargo test` leaves this suite out. `scripts/test install interop` installs the programs and runs it.

// The cluster tests use all of the harness, so they are the ones to report what is unused.
#[allow(dead_code, unused_imports)]
#[path = "../harness/mod.rs"]
mod harness;

mod aws;
mod balancers;
mod cache;
mod checksums;
mod encoders;
mod examples;
mod front;
mod join;
mod last_release_redundant_prefixes;
mod minio;
mod mirror;
mod monitoring;
mod notify;
mod other_stores;
mod packages;
mod presign;
mod recipes;
mod record;
mod s3fs;
mod shells;
mod sync;
mod tenants;
mod versions;
