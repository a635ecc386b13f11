//! The honest client of an attack. It sends each request once, and a refusal fails the test.
//!
//! So does a timeout, unless the machine's disk stalled during that very request. The test measures
//! that by itself, with a file of its own, and never takes a server's word for it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::sleep;

use crate::harness::Cluster;

/// A write of one byte that takes this long to sync is a stall. A server's write syncs several times.
const STALL: Duration = Duration::from_secs(2);
/// No attack is forgiven more rounds than this, however often the disk stalls.
const MOST_REPEATS: usize = 3;

/// Does `honest` until it has succeeded `rounds` times, with a pause after each.
pub async fn keep_working(
    cluster: &Cluster,
    rounds: usize,
    pause: Duration,
    honest: impl AsyncFn() -> Result<()>,
) {
    let disk = DiskWatch::start(cluster);
    let (mut done, mut repeats, mut slowest) = (0, 0, Duration::ZERO);
    while done < rounds {
        let began = Instant::now();
        match honest().await.map_err(|error| format!("{error:#}")) {
            Ok(()) => done += 1,
            Err(error) if error.contains("ServiceUnavailable") && disk.has_stalled_since(began) => {
                repeats += 1;
                assert!(
                    repeats <= MOST_REPEATS,
                    "round {done} failed, on a disk that keeps stalling: {error}"
                );
                println!("a round is repeated, since the disk stalled: {error}");
            }
            Err(error) => panic!("round {done} failed after {:?}: {error}", began.elapsed()),
        }
        slowest = slowest.max(began.elapsed());
        sleep(pause).await;
    }
    println!("the slowest honest round took {slowest:?}");
}

/// Syncs a file beside the servers' directories again and again, until it is dropped.
struct DiskWatch(Arc<Mutex<Syncs>>);

#[derive(Default)]
struct Syncs {
    busy_since: Option<Instant>,
    stall_ended_at: Option<Instant>,
}

impl DiskWatch {
    fn start(cluster: &Cluster) -> DiskWatch {
        let file = File::create(cluster.site.path("disk-watch")).unwrap();
        let syncs = Arc::<Mutex<Syncs>>::default();
        let watched = Arc::downgrade(&syncs);
        thread::spawn(move || {
            while let Some(syncs) = watched.upgrade() {
                let began = Instant::now();
                syncs.lock().unwrap().busy_since = Some(began);
                file.write_all_at(b"x", 0).and_then(|()| file.sync_all()).unwrap();
                let mut noted = syncs.lock().unwrap();
                noted.busy_since = None;
                if began.elapsed() >= STALL {
                    noted.stall_ended_at = Some(Instant::now());
                }
                drop(noted);
                thread::sleep(Duration::from_millis(200));
            }
        });
        DiskWatch(syncs)
    }

    fn has_stalled_since(&self, moment: Instant) -> bool {
        let syncs = self.0.lock().unwrap();
        syncs.busy_since.is_some_and(|since| since.elapsed() >= STALL)
            || syncs.stall_ended_at.is_some_and(|at| at > moment)
    }
}
