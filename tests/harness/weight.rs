//! How many tests run at once. A test weighs as much as its first site has servers.
//!
//! Under nextest each test is a process of its own, and nextest must know the weights beforehand.
//! So `scripts/test` first starts each test with `SHARDWRIGHT_WEIGH` set, and the test ends as soon
//! as it has said how many servers it wants. Under `cargo test` the tests are threads of one
//! process, and wait for a semaphore.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock, OnceLock, Weak};
use std::{env, process, thread};

use tokio::sync::{Semaphore, SemaphorePermit};

/// The machine admits at least this many servers at once, however few cores it has.
const USUAL_CLUSTER: usize = 25;
const SERVERS_PER_CORE: usize = 3;
/// Any test may go on to make a site of this size, whatever it has declared.
const SMALL_CLUSTER: usize = 10;

static MACHINE: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(machine_servers()));

thread_local! {
    /// The permit that this thread's test holds. A test with two clusters waits only once: if it
    /// queued again behind a test that needs the whole machine, each would wait for the other.
    static PERMIT: RefCell<Weak<SemaphorePermit<'static>>> = RefCell::default();
}

fn machine_servers() -> usize {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    USUAL_CLUSTER.max(SERVERS_PER_CORE * cores)
}

/// A test's share of the machine, until this is dropped.
pub struct Turn {
    _permit: Arc<SemaphorePermit<'static>>,
}

/// Waits until the machine has room for this many servers. Every site does so. A test whose largest
/// site is not its first, or that runs a program before it, must begin with a turn of its own.
pub async fn turn(servers: usize) -> Turn {
    declare(servers);
    let _permit = match PERMIT.with_borrow(Weak::upgrade) {
        Some(permit) => permit,
        None => {
            Arc::new(MACHINE.acquire_many(servers.min(machine_servers()) as u32).await.unwrap())
        }
    };
    PERMIT.set(Arc::downgrade(&_permit));
    Turn { _permit }
}

/// The first call fixes the test's weight.
pub(super) fn declare(servers: usize) {
    static DECLARED: OnceLock<usize> = OnceLock::new();
    if env::var_os("SHARDWRIGHT_WEIGH").is_some() {
        println!("\nservers: {servers}");
        // Not 0, lest a test that has not run should pass.
        process::exit(2);
    }
    if env::var_os("SHARDWRIGHT_WEIGHED").is_some() {
        let declared = *DECLARED.get_or_init(|| servers);
        assert!(
            servers <= declared.max(SMALL_CLUSTER),
            "this test was weighed at {declared} servers, but wants {servers}: \
             begin it with `let _turn = weight::turn({servers}).await;`"
        );
    }
}
