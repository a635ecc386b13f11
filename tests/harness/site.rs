//! What one test's servers need: a directory, free ports, and a turn on the machine.

use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::{fs, thread};

use tempfile::TempDir;

use super::files;
use super::weight::{Turn, turn};

const LOG_LINES_SHOWN: usize = 15;
/// Log lines about peers that come and go are not shown, since they would crowd out the rest.
const CHATTER: &str = "INFO shardwright_net";

/// Ports come in blocks from below the range that the kernel gives to outgoing connections, so
/// that a killed server finds its own still free.
const FIRST_PORT: u16 = 12_000;
const BLOCK_PORTS: u16 = 64;
const BLOCKS: u16 = 300;
/// From here on there is one port for each block. A test reserves a block by listening on that.
const FIRST_CLAIM: u16 = FIRST_PORT + BLOCKS * BLOCK_PORTS;

pub struct Site {
    dir: TempDir,
    first_port: u16,
    /// A port for each block. Holding it keeps other tests, in any process, out of that block.
    claims: Vec<TcpListener>,
    _turn: Turn,
}

impl Site {
    /// Waits until the machine has room for this many more servers.
    pub async fn new(servers: usize) -> Site {
        let _turn = turn(servers).await;
        // The system's temporary directory is often in memory, so it would not test a real disk.
        let dir =
            tempfile::tempdir_in(fs::canonicalize(env!("CARGO_TARGET_TMPDIR")).unwrap()).unwrap();
        // Each site begins its search elsewhere, so that a block rests between its users.
        let start = RandomState::new().hash_one(dir.path()) as u16 % BLOCKS;
        let count = (2 * servers as u16 + 1).div_ceil(BLOCK_PORTS);
        let claim_from = |first: u16| {
            let claims = (first..first + count).map(claim).collect::<Option<_>>()?;
            Some((FIRST_PORT + first * BLOCK_PORTS, claims))
        };
        let found =
            (start..start + BLOCKS).find_map(|block| claim_from(block % (BLOCKS + 1 - count)));
        let (first_port, claims) = found.expect("no block of ports is free");
        Site { dir, first_port, claims, _turn }
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// A path in the test's directory. Those that end in `.log` are shown if the test fails.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir().join(name)
    }

    /// Removes what the voters of its clusters keep in the machine's memory, as a boot does.
    pub fn clear_bookmarks(&self) {
        let subdirectories = fs::read_dir(self.dir()).into_iter().flatten().flatten();
        for dir in subdirectories.map(|entry| entry.path()).chain([self.dir().to_owned()]) {
            (0..).map_while(|id| bookmark_in(&dir, id)).for_each(|file| _ = fs::remove_file(file));
            let first = bookmark_in(&dir, 0);
            if let Some((cluster, _)) = first.as_ref().and_then(|it| it.rsplit_once("-0-")) {
                let cluster = cluster.split("-clone-").next().unwrap();
                _ = fs::remove_file(format!("{cluster}-revocations"));
            }
        }
    }

    /// Removes the one thing by which a voter would know that its disk has gone back.
    pub fn remove_bookmark(&self, id: usize) {
        _ = fs::remove_file(self.bookmark(id).unwrap());
    }

    pub fn bookmark(&self, id: usize) -> Option<String> {
        bookmark_in(self.dir(), id)
    }

    /// The first of its ports. A cluster of N serves S3 on N of them, and its peers on the next N.
    pub fn port(&self) -> u16 {
        self.first_port
    }

    /// The first of `count` ports after those that are `used`, if its blocks have that many left.
    pub fn more_ports(&self, used: usize, count: usize) -> u16 {
        assert!(used + count <= self.claims.len() * usize::from(BLOCK_PORTS), "too few ports");
        self.first_port + used as u16
    }
}

fn bookmark_in(dir: &Path, id: usize) -> Option<String> {
    let config = fs::read_to_string(dir.join(format!("node-{id}.toml"))).ok()?;
    let config: toml::Table = config.parse().ok()?;
    let text = |key| config.get(key)?.as_str();
    let clone = config.get("clone").map(|it| format!("-clone-{}", it["id"])).unwrap_or_default();
    Some(format!("/dev/shm/shardwright-{}{clone}-{id}-{}", text("cluster")?, text("peer_listen")?))
}

fn claim(block: u16) -> Option<TcpListener> {
    // This tries each port by connecting. Listening on it would do harm, because a child that is
    // being forked meanwhile would keep the port open for a moment longer.
    let is_free = |offset| {
        let port = FIRST_PORT + block * BLOCK_PORTS + offset;
        std::net::TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_err()
    };
    let claim = TcpListener::bind((Ipv4Addr::LOCALHOST, FIRST_CLAIM + block)).ok();
    claim.filter(|_| (0..BLOCK_PORTS).all(is_free))
}

impl Drop for Site {
    fn drop(&mut self) {
        self.clear_bookmarks();
        if !thread::panicking() {
            return;
        }
        // `cluster up` keeps each server's log beside its configuration, which may be in a subdirectory.
        let is_log = |path: &PathBuf| {
            (path.parent() == Some(self.dir()) || path.with_extension("toml").exists())
                && path.extension() == Some("log".as_ref())
        };
        for log in files::under(self.dir()).into_iter().filter(is_log) {
            let text = fs::read_to_string(&log).unwrap_or_default();
            let lines: Vec<_> = text.lines().filter(|line| !line.contains(CHATTER)).collect();
            let end = &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..];
            eprintln!(
                "--- {}\n{}",
                log.strip_prefix(self.dir()).unwrap().display(),
                end.join("\n")
            );
        }
        if std::env::var_os("SHARDWRIGHT_KEEP").is_some() {
            self.dir.disable_cleanup(true);
            eprintln!("kept {}", self.dir().display());
        }
    }
}
