//! Cleaning up before a signal ends a command.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::{fs, io};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::{flag, low_level};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Holds back the first signal that would end the process, until it is dropped. The process then dies
/// of that signal, since a shell's loop would go on after a mere exit.
pub struct Interruption {
    signals: Vec<(i32, Signal)>,
    received: Option<i32>,
    is_next_fatal: Arc<AtomicBool>,
}

impl Interruption {
    pub fn catch() -> io::Result<Interruption> {
        let (mut signals, is_next_fatal) = (Vec::new(), Arc::<AtomicBool>::default());
        for number in [SIGINT, SIGTERM, SIGHUP].into_iter().filter(|&it| !is_ignored(it)) {
            flag::register_conditional_default(number, is_next_fatal.clone())?;
            flag::register(number, is_next_fatal.clone())?;
            signals.push((number, signal(SignalKind::from_raw(number))?));
        }
        Ok(Interruption { signals, received: None, is_next_fatal })
    }

    pub async fn wait(&mut self) {
        let first = poll_fn(|context| {
            let mut signals = self.signals.iter_mut();
            let ready = signals
                .find_map(|(number, it)| it.poll_recv(context).is_ready().then_some(*number));
            ready.map_or(Poll::Pending, Poll::Ready)
        });
        self.received = Some(first.await);
    }
}

impl Drop for Interruption {
    fn drop(&mut self) {
        if self.is_next_fatal.swap(true, Ordering::SeqCst) {
            _ = low_level::emulate_default_handler(self.received.unwrap_or(SIGINT));
        }
    }
}

/// As under `nohup`. Where that cannot be told, a hang-up is left alone.
fn is_ignored(number: i32) -> bool {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    mask.map_or(number == SIGHUP, |mask| mask >> (number - 1) & 1 == 1)
}
