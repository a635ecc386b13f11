//! How the process of a server, or of a mirror, lives and ends.
//!
//! A stop is graceful only towards clients and peers. Whatever was acknowledged is already durable,
//! so to the disk every stop is a crash, and recovery is exercised at every start.

use std::{fs, future, io, panic, process};

use rustix::fs::Mode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit, umask};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::watch;

/// Names the `cluster up` process that a server must not outlive.
pub const PARENT_VARIABLE: &str = "SHARDWRIGHT_PARENT_PID";

/// Readies this process to be a server. Call it on the main thread.
pub fn prepare() {
    prepare_with(|| process::abort());
}

/// The same, for a process whose memory holds what no other has. It is told of a panic, and must then stop.
pub fn prepare_to_outlive_panics() -> watch::Receiver<bool> {
    let (sender, has_panicked) = watch::channel(false);
    prepare_with(move || _ = sender.send(true));
    has_panicked
}

fn prepare_with(stop: impl Fn() + Send + Sync + 'static) {
    stop_on_panic(stop);
    raise_open_file_limit();
    #[cfg(target_os = "linux")]
    die_with_parent();
}

/// Whatever this process creates from now on is readable only by its owner. The Raft log and the
/// index hold secret keys, as the configuration files do.
pub fn keep_files_private() {
    umask(Mode::RWXG | Mode::RWXO);
}

/// A panic is a broken invariant. Tokio would end one task and let the rest carry on without it,
/// which is right only for one that concerns nothing but an HTTP connection.
fn stop_on_panic(stop: impl Fn() + Send + Sync + 'static) {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        report(info);
        if !info.location().is_some_and(shardwright_s3::is_panic_confined) {
            stop();
        }
    }));
}

/// The usual limit of 1,024 is less than a server's peers, clients and segments add up to.
pub fn raise_open_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // An unlimited maximum is not a value that every system accepts as the current limit.
    let current = maximum.or(Some(10_240));
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// How many files and sockets this process may have open.
pub fn open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

#[cfg(target_os = "linux")]
fn die_with_parent() {
    use rustix::process::{Signal, set_parent_process_death_signal};

    let Ok(parent) = std::env::var(PARENT_VARIABLE) else { return };
    set_parent_process_death_signal(Some(Signal::KILL)).expect("SIGKILL is a valid signal");
    // It may have died before the kernel was asked to watch it.
    if std::os::unix::process::parent_id().to_string() != parent {
        process::exit(1);
    }
}

/// Catches SIGHUP, which comes when a terminal closes, and returns a wait for it. Under `nohup` it stays ignored.
pub fn catch_hang_up() -> io::Result<impl Future<Output = ()>> {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status
        .lines()
        .find_map(|line| u128::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    let is_fatal = ignored.is_some_and(|signals| signals & 1 == 0);
    let caught = is_fatal.then(|| signal(SignalKind::hangup())).transpose()?;
    Ok(async move {
        match caught {
            Some(mut hang_up) => _ = hang_up.recv().await,
            None => future::pending().await,
        }
    })
}

/// SIGINT and SIGTERM, and how many have come.
pub struct StopSignals([Signal; 2], usize);

impl StopSignals {
    /// Catches both signals, so that they no longer end the process.
    pub fn catch() -> io::Result<StopSignals> {
        Ok(StopSignals([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?], 0))
    }

    /// Waits for either.
    pub async fn next(&mut self) {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        self.1 += 1;
    }

    /// How many [`StopSignals::next`] has seen.
    pub fn count(&self) -> usize {
        self.1
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    /// Set in the process that is to panic, which is this same test.
    const PLACE_VARIABLE: &str = "SHARDWRIGHT_PANIC_IN";
    const NAME: &str = "process::tests::a_panic_in_any_task_or_thread_ends_the_process";

    fn panic_in(place: &str) {
        prepare();
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let fail = || panic!("an invariant is broken");
        match place {
            "task" => drop(runtime.block_on(runtime.spawn(async move { fail() }))),
            "blocking task" => drop(runtime.block_on(runtime.spawn_blocking(fail))),
            _ => drop(std::thread::spawn(fail).join()),
        }
    }

    #[test]
    fn a_process_that_outlives_a_panic_is_told_of_it() {
        if std::env::var(PLACE_VARIABLE).is_ok() {
            let has_panicked = prepare_to_outlive_panics();
            assert!(!*has_panicked.borrow());
            drop(std::thread::spawn(|| panic!("an invariant is broken")).join());
            return assert!(*has_panicked.borrow());
        }
        let mut child = process::Command::new(std::env::current_exe().unwrap());
        child.arg("a_process_that_outlives_a_panic").env(PLACE_VARIABLE, "thread");
        assert!(String::from_utf8_lossy(&child.output().unwrap().stdout).contains("ok. 1 passed"));
    }

    #[test]
    fn a_panic_in_any_task_or_thread_ends_the_process() {
        if let Ok(place) = std::env::var(PLACE_VARIABLE) {
            return panic_in(&place);
        }
        for place in ["task", "blocking task", "thread"] {
            let mut child = process::Command::new(std::env::current_exe().unwrap());
            child.args([NAME, "--exact", "--nocapture"]).env(PLACE_VARIABLE, place);
            let output = child.output().unwrap();
            let abort = rustix::process::Signal::ABORT.as_raw();
            assert_eq!(output.status.signal(), Some(abort), "in a {place}");
            assert!(String::from_utf8_lossy(&output.stderr).contains("an invariant is broken"));
        }
    }
}
