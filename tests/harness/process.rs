//! Running programs: to their end, or in the background without ever outliving the test.

use std::fs::OpenOptions;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::Context;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use super::{PATIENCE, binary, eventually, weight};

/// The binary under test, with these space-separated arguments.
pub fn shardwright(arguments: &str) -> Command {
    let mut command = Command::new(binary());
    command.args(arguments.split_whitespace()).env_remove("SHARDWRIGHT_CLUSTER");
    command
        .env_remove("AWS_ACCESS_KEY_ID")
        .env_remove("AWS_SECRET_ACCESS_KEY")
        .stdin(Stdio::null());
    command
}

/// Has a command load this library, after the one with which `scripts/test stress` stalls syncs.
pub fn preload<'a>(command: &'a mut Command, library: &Path) -> &'a mut Command {
    let inherited = std::env::var("LD_PRELOAD").unwrap_or_default();
    command.env("LD_PRELOAD", format!("{inherited} {}", library.display()).trim_start())
}

/// Runs a command that must succeed, and returns its standard output.
pub async fn succeeds(command: &mut Command) -> String {
    let (status, stdout, stderr) = run(command).await;
    assert!(status.success(), "{command:?} ended with {status}:\n{stdout}{stderr}");
    stdout
}

/// Runs a command that must fail without a panic or a signal, and returns its standard error.
pub async fn fails(command: &mut Command) -> String {
    let (status, stdout, stderr) = run(command).await;
    let orderly = status.code().is_some_and(|code| code != 0) && !stderr.contains("panicked");
    assert!(orderly, "{command:?} ended with {status}:\n{stdout}{stderr}");
    stderr
}

/// Runs a command to its end, and returns its standard output and error too.
pub async fn run(command: &mut Command) -> (ExitStatus, String, String) {
    // Files, unlike pipes, need no one to drain them.
    let [stdout, stderr] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
    command.stdout(stdout.reopen().unwrap()).stderr(stderr.reopen().unwrap());
    let status = tokio::time::timeout(PATIENCE / 2, Process::spawn(command).exit()).await;
    let text = |file| String::from_utf8_lossy(&std::fs::read(file).unwrap()).into_owned();
    let (stdout, stderr) = (text(&stdout), text(&stderr));
    (status.unwrap_or_else(|_| panic!("{command:?} hangs:\n{stdout}{stderr}")), stdout, stderr)
}

/// A child that is killed, with all that it has started, when this is dropped.
pub struct Process {
    child: Child,
    _guard: Guard,
}

impl Process {
    /// Starts a command, with all that it prints appended to `log`.
    pub fn logged(command: &mut Command, log: &Path) -> Process {
        let log = OpenOptions::new().create(true).append(true).open(log).unwrap();
        Process::spawn(command.stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log))
    }

    pub fn spawn(command: &mut Command) -> Process {
        weight::declare(0);
        let guard = Guard::new();
        let child = command.process_group(guard.0.id() as i32).spawn().unwrap_or_else(|error| {
            let program = command.get_program().display();
            panic!("this test needs {program}; `scripts/test install` installs it ({error})")
        });
        Process { child, _guard: guard }
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Returns only once every thread has stopped, which a signal alone does not promise.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(Pid::from_child(&self.child)), options).unwrap();
    }

    /// How it ended, if it has.
    pub fn ended(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().unwrap()
    }

    /// Sends a signal that should end it, and waits for that.
    pub async fn stop(&mut self, signal: Signal) -> ExitStatus {
        self.signal(signal);
        self.exit().await
    }

    /// Waits for it to end by itself, and also returns the most memory that it was seen to have had.
    pub async fn exit_with_peak_bytes(&mut self) -> (ExitStatus, usize) {
        let mut peak_bytes = 0;
        let status = eventually("a process to end", async || {
            peak_bytes = self.peak_bytes().unwrap_or(peak_bytes);
            self.ended().context("it still runs")
        });
        (status.await, peak_bytes)
    }

    /// The most memory that it has had, while it runs.
    pub fn peak_bytes(&self) -> Option<usize> {
        let about = std::fs::read_to_string(format!("/proc/{}/status", self.pid())).ok()?;
        let kib = about.split_once("VmHWM:")?.1.split_whitespace().next()?;
        Some(kib.parse::<usize>().ok()? << 10)
    }

    /// Waits for it to end by itself.
    pub async fn exit(&mut self) -> ExitStatus {
        eventually("a process to end", async || self.ended().context("it still runs")).await
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// A shell that leads a process group, and kills that group when its input ends. So it also does if
/// the tests themselves are killed, when no destructor runs.
///
/// The kernel could do this, but asking for it takes a fork. A fork of the tests' large process
/// stops all its threads for a moment, and with them the proxies and clients of every other test.
struct Guard(Child);

impl Guard {
    fn new() -> Guard {
        let mut shell = Command::new("sh");
        shell.args(["-c", "read -r _; kill -s KILL -- -$$"]).process_group(0);
        Guard(
            shell
                .stdin(Stdio::piped())
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .spawn()
                .unwrap(),
        )
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        // This closes its input first.
        let _ = self.0.wait();
    }
}
