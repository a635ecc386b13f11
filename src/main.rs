//! The `shardwright` command: servers, clusters of them, and their clients.

mod client;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A replicated log and S3 store that keeps erasure-coded fragments instead of copies.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

/// Each command builds the runtime that suits it.
#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Client(client::Command),
}

fn run(cli: Cli) -> anyhow::Result<()> {
    match cli.command {
        Command::Client(command) => command.run(),
    }
}

fn main() -> ExitCode {
    match Cli::try_parse().map_or_else(|error| error.exit(), run) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
