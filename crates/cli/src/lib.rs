//! The `shardwright` command: servers, clusters of them, and their clients.
//!
//! This crate only parses arguments, wires the other crates together, and prints. `server` turns
//! configuration files into running processes, and `client` turns arguments into calls of
//! `shardwright_client`.

mod client;
mod files;
#[cfg(test)]
mod manual;
mod process;
mod progress;
mod server;
mod terminal;
mod units;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::error::{ContextKind, ContextValue};
use clap::{CommandFactory, Parser, Subcommand};

/// Whether the simulator's planted bugs are built in, with which the program refuses to compile.
pub const HAS_FLAWS: bool = shardwright_core::flaws::ARE_BUILT_IN;

/// A replicated log and S3 store that keeps erasure-coded fragments instead of copies.
#[derive(Parser)]
#[command(name = "shardwright", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

/// Each command builds the runtime that suits it.
#[derive(Subcommand)]
enum Command {
    /// Run a cluster on this machine, or set one up for others.
    #[command(subcommand)]
    Cluster(server::cluster::Command),
    /// Prepare a server's data directory, once, when its cluster is created.
    Format(server::data_dir::Args),
    /// Add, retire or remove one of a server's drives, while it runs.
    #[command(subcommand)]
    Drive(server::drives::Command),
    /// Move a stopped server's data directory to another disk.
    MoveData(server::move_data::Args),
    /// Run one server. If its data directory is empty, it recovers from the others.
    Node(server::node::Args),
    /// Run a proxy for encoders, readers and SDKs, which steers each request past slow and failed servers.
    Front(server::front::Args),

    #[command(flatten)]
    Client(client::Command),

    /// Print a script that completes these commands, for a shell to source.
    Completions {
        /// The shell.
        shell: clap_complete::Shell,
    },
    /// Write a manual page for each command.
    #[command(hide = true)]
    Manual {
        /// The directory to write them to.
        dir: PathBuf,
    },
}

fn run(cli: Cli) -> anyhow::Result<()> {
    match cli.command {
        Command::Cluster(command) => server::cluster::run(command),
        Command::Format(args) => server::data_dir::run(args),
        Command::Drive(command) => server::drives::run(command),
        Command::MoveData(args) => server::move_data::run(args),
        Command::Node(args) => server::node::run(args),
        Command::Front(args) => server::front::run(args),

        Command::Client(command) => command.run(),

        Command::Completions { shell } => {
            // Generate into a buffer first, since the generator panics if standard output is a
            // closed pipe.
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "shardwright", &mut script);
            Ok(io::stdout().write_all(&script)?)
        }
        Command::Manual { dir } => clap_mangen::generate_to(Cli::command(), &dir)
            .with_context(|| format!("cannot write to {}", dir.display())),
    }
}

/// clap quotes an argument that it cannot use, which may be a URL with a password that is in the wrong place.
fn without_passwords(mut error: clap::Error) -> clap::Error {
    for kind in [ContextKind::InvalidValue, ContextKind::InvalidArg, ContextKind::InvalidSubcommand]
    {
        if let Some(ContextValue::String(text)) = error.get(kind)
            && let Some((start, _)) = text.split_once("://").filter(|(_, rest)| rest.contains('@'))
        {
            error.insert(kind, ContextValue::String(format!("{start}://…")));
        }
    }
    error
}

/// Runs the command that this process's arguments name.
pub fn main() -> ExitCode {
    let cli = Cli::try_parse().unwrap_or_else(|error| without_passwords(error).exit());
    let is_server = matches!(cli.command, Command::Node(_) | Command::Front(_));
    let report =
        |error: &_| eprintln!("error: {}", terminal::printable_lines(&format!("{error:#}")));
    let has_failed = run(cli).inspect_err(report).is_err();
    if is_server {
        // A server's threads are still running. An ordinary exit would run the destructors of C
        // libraries, and the TLS library aborts if a handshake then needs its random generator.
        signal_hook::low_level::exit(has_failed.into());
    }
    if has_failed { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
