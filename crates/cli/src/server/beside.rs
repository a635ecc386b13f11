//! What a front that HAProxy has started learns from `/proc`.
//!
//! HAProxy's master runs a shell, which runs the front. A reload ends that shell and starts another, with the new
//! file's servers. A graceful stop ends it too, but the worker may still have writes to hand over.
//!
//! Two fronts cannot keep one encoder's writes in order. So the first serves on, unless the next would differ from it.

use std::env;
use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{BufRead, BufReader};
use std::net::SocketAddrV4;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixListener;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use shardwright_client::membership::Addresses;

const LOOK_PERIOD: Duration = Duration::from_millis(200);
/// In a reload, the master may be without a worker, but not for so many looks.
const RELOAD_LOOKS: u32 = 5;

/// The processes above this front.
#[derive(Clone)]
pub struct Beside {
    pub shell: u32,
    pub master: u32,
    /// This front's `--listen`, which its successors have too.
    pub listen: String,
}

impl Beside {
    /// Waits until HAProxy is reloaded or told to stop.
    pub async fn until_dismissed(&self) {
        while is_running(self.shell) && is_running(self.master) {
            tokio::time::sleep(LOOK_PERIOD).await;
        }
    }

    /// Waits for as long as an equal front of this HAProxy serves. What it returns makes later ones wait in turn.
    pub async fn stand_by(&self, domains: &[String]) -> Option<UnixListener> {
        let program = fs::metadata("/proc/self/exe").ok().map(|it| (it.dev(), it.ino()));
        let authorities = env::var_os("AWS_CA_BUNDLE").and_then(|path| fs::read(path).ok());
        let mut hash = DefaultHasher::new();
        (self.master, &self.listen, program, domains, authorities).hash(&mut hash);
        loop {
            match claim(&format!("shardwright-front-{:x}", hash.finish())) {
                None if self.count_listeners() > Some(0) => tokio::time::sleep(LOOK_PERIOD).await,
                claim => return claim,
            }
        }
    }

    /// Waits until HAProxy has ended, or another front listens at this one's address.
    pub async fn until_relieved(&self) {
        let mut looks = 0;
        while is_running(self.master) && self.count_listeners() == Some(1) && looks < RELOAD_LOOKS {
            tokio::time::sleep(LOOK_PERIOD).await;
            looks = if self.is_awaited() { looks + 1 } else { 0 };
        }
    }

    /// Whether the master has no worker left, and has adopted this front, as a container's first process does.
    fn is_awaited(&self) -> bool {
        let name_of = |pid| fs::read(format!("/proc/{pid}/comm")).ok();
        std::os::unix::process::parent_id() == self.master
            && children_of(self.master).all(|child| name_of(child) != name_of(self.master))
    }

    fn count_listeners(&self) -> Option<usize> {
        let address: SocketAddrV4 = self.listen.parse().ok()?;
        let name =
            format!(" {:08X}:{:04X} ", u32::from_ne_bytes(address.ip().octets()), address.port());
        let sockets =
            BufReader::new(File::open("/proc/net/tcp").ok()?).lines().map_while(Result::ok).skip(1);
        // Linux lists the sockets that listen before all others.
        let listeners = sockets.take_while(|line| line.split_whitespace().nth(3) == Some("0A"));
        Some(listeners.filter(|line| line.contains(&name)).count())
    }

    /// Lists the servers in HAProxy's latest file, for the connections that outlast a reload.
    pub fn listing(self, at_first: Vec<String>) -> Addresses {
        let latest = Mutex::new(at_first);
        Arc::new(move || {
            let mut latest = latest.lock().expect("nothing here panics");
            self.successors_endpoints().inspect(|endpoints| latest.clone_from(endpoints));
            Ok(latest.clone())
        })
    }

    fn successors_endpoints(&self) -> Option<Vec<String>> {
        if is_running(self.shell) {
            return None;
        }
        let endpoints_of = |pid: u32| {
            let command = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
            let option = |name| command.split('\0').skip_while(|&word| word != name).nth(1);
            let endpoints =
                option("--endpoints").filter(|_| option("--listen") == Some(&self.listen))?;
            Some(endpoints.split(',').map(Into::into).collect())
        };
        children_of(self.master).find_map(endpoints_of)
    }
}

/// Takes a name that no other process has, until this one ends at the latest.
#[cfg(target_os = "linux")]
fn claim(name: &str) -> Option<UnixListener> {
    use std::os::linux::net::SocketAddrExt;
    UnixListener::bind_addr(&std::os::unix::net::SocketAddr::from_abstract_name(name).ok()?).ok()
}

#[cfg(not(target_os = "linux"))]
fn claim(_: &str) -> Option<UnixListener> {
    None
}

fn children_of(parent: u32) -> impl Iterator<Item = u32> {
    (fs::read_dir("/proc").into_iter().flatten())
        .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
        .filter(move |&pid| parent_of(pid) == Some(parent))
}

fn is_running(pid: u32) -> bool {
    parent_of(pid).is_some()
}

/// It is `None` for a process that has ended, even if nobody has waited for it yet.
fn parent_of(pid: u32) -> Option<u32> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    fields.next().filter(|&state| state != "Z")?;
    fields.next()?.parse().ok()
}
