//! HAProxy and nginx, with the configurations that `cluster balancer` prints. Our own front must do
//! whatever they do.

mod cluster;
mod encoders;
mod https;
mod open_uploads;
mod order;
mod repeats;
mod scripted;
mod streams;

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::ensure;
use rustix::process::Signal;
use tokio::net::TcpStream;

use self::encoders::answer_to;
use self::repeats::PERSISTENT;
use self::scripted::TOKEN;
use crate::aws::require;
use crate::harness::front::Front;
use crate::harness::{Clocks, Process, Request, Site, eventually, shardwright, succeeds};

#[derive(Clone, Copy, PartialEq)]
enum Program {
    Haproxy,
    Nginx,
    Front,
}

/// How a token's write gets through a balancer.
#[derive(Clone, Copy)]
struct Way {
    program: Program,
    /// It says `Connection: close`, as ffmpeg does by default. HAProxy leaves any other to its own front.
    closes: bool,
    has_own_front: bool,
}

impl Way {
    const fn closing(program: Program) -> Way {
        Way { program, closes: true, has_own_front: matches!(program, Program::Haproxy) }
    }

    const fn kept_alive(program: Program) -> Way {
        Way { closes: false, ..Way::closing(program) }
    }

    const HAPROXY_ALONE: Way = Way { has_own_front: false, ..Way::kept_alive(Program::Haproxy) };

    fn reaches_a_front(self) -> bool {
        self.program == Program::Front || self.has_own_front && !self.closes
    }

    fn header_line(self) -> &'static str {
        if self.closes { "Connection: close\r\n" } else { "" }
    }

    fn request(self, method: &str, url: &str) -> Request {
        self.header_line().lines().fold(Request::new(method, url), Request::header)
    }
}

impl From<Program> for Way {
    fn from(program: Program) -> Way {
        Way::closing(program)
    }
}

/// Makes a test of each of these functions for each way.
macro_rules! in_each_way {
    ($($name:ident),* $(,)?) => {$(
        super::in_each_way!(@ $name:
            haproxy = Way::closing(Program::Haproxy),
            nginx = Way::closing(Program::Nginx),
            front = Way::closing(Program::Front),
            haproxy_kept_alive = Way::kept_alive(Program::Haproxy),
            nginx_kept_alive = Way::kept_alive(Program::Nginx),
            front_kept_alive = Way::kept_alive(Program::Front),
            haproxy_alone = Way::HAPROXY_ALONE
        );
    )*};
    (@ $name:ident: $($test:ident = $way:expr),*) => {
        mod $name {
            use crate::balancers::{Program, Way};
            $(
                #[tokio::test]
                async fn $test() {
                    super::$name($way).await
                }
            )*
        }
    };
}
use in_each_way;

/// Makes a test of each of these functions for each program.
macro_rules! with_each_program {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            #[tokio::test]
            async fn haproxy() {
                super::$name(super::Program::Haproxy).await
            }

            #[tokio::test]
            async fn nginx() {
                super::$name(super::Program::Nginx).await
            }

            #[tokio::test]
            async fn front() {
                super::$name(super::Program::Front).await
            }
        }
    )*};
}
use with_each_program;

struct Balancer {
    address: String,
    process: Process,
    log: PathBuf,
}

impl Balancer {
    /// Starts one for the `cluster.json` in a site, on the port after those of its servers.
    async fn start(way: impl Into<Way>, site: &Site, servers: usize, options: &str) -> Balancer {
        Balancer::start_with(way.into(), site, servers, options, None).await
    }

    /// The same, with the first of these clocks.
    async fn start_with(
        way @ Way { program, .. }: Way,
        site: &Site,
        servers: usize,
        options: &str,
        clocks: Option<&Clocks>,
    ) -> Balancer {
        let address = format!("127.0.0.1:{}", site.more_ports(2 * servers, 1));
        if program == Program::Front {
            let mut command = shardwright(&format!("front {options} --cluster"));
            clocks.inspect(|clocks| clocks.give(0, &mut command));
            let Front { address, process, .. } = Front::run(site, command.arg(site.dir())).await;
            return Balancer { address, process, log: site.path("balancer.log") };
        }
        let name = if program == Program::Haproxy { "haproxy" } else { "nginx" };
        let mut print = shardwright(&format!("cluster balancer {name} --listen {address}"));
        print.args(options.split_whitespace()).arg("--cluster").arg(site.dir());
        let mut config = succeeds(&mut print).await;
        if !way.has_own_front {
            config = config.replace("version_before(3.3)", "version_before(1.0)");
        }
        let balancer = Balancer::run(program, site, address, config, clocks).await;
        if way.reaches_a_front() && !options.contains("--cert") {
            balancer.until_own_front_is_used().await;
        }
        balancer
    }

    async fn run(
        program: Program,
        site: &Site,
        address: String,
        config: String,
        clocks: Option<&Clocks>,
    ) -> Balancer {
        let path = site.path("balancer.conf");
        let mut command = match program {
            Program::Haproxy => {
                require("HAProxy", "haproxy", &["-v"]);
                fs::write(&path, config).unwrap();
                let mut command = Command::new("haproxy");
                command.args(["-db", "-n", "1000", "-f"]).arg(&path);
                command
            }
            Program::Nginx => {
                require("nginx", "nginx", &["-v"]);
                fs::write(&path, confined(&config)).unwrap();
                let mut command = Command::new("nginx");
                let directives = "daemon off; pid nginx.pid; user root; env SHIM_CLOCK;";
                command.args(["-e", "stderr", "-g", directives, "-p"]).arg(site.dir());
                command.arg("-c").arg(&path);
                command
            }
            Program::Front => unreachable!("it has no configuration"),
        };
        clocks.inspect(|clocks| clocks.give(0, &mut command));
        let mut process = Process::logged(&mut command, &site.path("balancer.log"));
        eventually("the balancer", async || {
            assert_eq!(process.ended(), None, "the balancer refuses its configuration");
            Ok(TcpStream::connect(&address).await?)
        })
        .await;
        Balancer { address, process, log: site.path("balancer.log") }
    }

    /// Waits until a persistent ffmpeg's connection gets to HAProxy's own front, which alone has this report.
    async fn until_own_front_is_used(&self) {
        let put =
            format!("PUT /shardwright/none HTTP/1.1\r\n{PERSISTENT}{TOKEN}\r\ncontent-length: 0");
        let get = "GET /shardwright/front HTTP/1.1\r\nconnection: close";
        let probe = format!("{put}\r\nhost: h\r\n\r\n{get}\r\nhost: h\r\n\r\n");
        eventually("HAProxy's front", async || {
            ensure!(answer_to(&self.address, &probe).await.contains("spool_bytes"));
            Ok(())
        })
        .await;
    }

    /// Having started its worker, HAProxy's master blocks its signals, runs itself anew, and drops those that came.
    async fn until_master_takes_signals(&self) {
        let read = |name| fs::read(format!("/proc/{}/{name}", self.process.pid()));
        eventually("HAProxy's master", async || {
            ensure!(
                String::from_utf8_lossy(&read("environ")?).contains("HAPROXY_MWORKER_WAIT_ONLY")
            );
            ensure!(String::from_utf8(read("status")?)?.contains("SigBlk:\t0000000000000000"));
            Ok(())
        })
        .await;
    }

    async fn until_logged(&self, text: &str) {
        eventually(text, async || {
            ensure!(fs::read_to_string(&self.log)?.contains(text));
            Ok(())
        })
        .await;
    }

    fn url(&self, path: &str) -> String {
        format!("http://{}{path}", self.address)
    }
}

/// Starts an HAProxy whose front waits for a file `go`. Its clock is set back, so it stays newly started.
async fn with_late_front(site: &Site, address: String, options: &str) -> (Balancer, Clocks) {
    let wildcard = address.replace("127.0.0.1", "0.0.0.0");
    let print = format!(
        "cluster balancer haproxy {options} --largest-segment 0 --listen {wildcard} --cluster"
    );
    let config = succeeds(shardwright(&print).arg(site.dir())).await;
    let wait = format!("USR1; until [ -e {} ]; do sleep 0.05; done;", site.path("go").display());
    let (config, clocks) = (config.replace("USR1;", &wait), Clocks::new(site).await);
    // A rule that waits for this to pass then fails the test.
    let config = config.replace("inspect-delay 20s", "inspect-delay 1h");
    let balancer = Balancer::run(Program::Haproxy, site, address, config, Some(&clocks)).await;
    clocks.set(0, -3600);
    balancer.until_logged("own_front/front is DOWN").await;
    (balancer, clocks)
}

/// Keeps nginx's files to the test's directory.
fn confined(config: &str) -> String {
    let paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|kind| format!("{kind}_temp_path nginx-{kind};"));
    config.replace("\nhttp {", &format!("\nhttp {{ {}", paths.concat()))
}

impl Drop for Balancer {
    /// nginx's workers would outlive a master that was killed outright. A front may need two signals.
    fn drop(&mut self) {
        while self.process.ended().is_none() {
            self.process.signal(Signal::TERM);
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
    }
}
