//! HAProxy and nginx, with the configurations that `cluster balancer` prints. Our own front must do
//! whatever they do, and also carry encoders' writes, which they refuse.

mod cluster;
mod encoders;
mod https;
mod main_job;
mod open_uploads;
mod order;
mod repeats;
mod scripted;
mod signatures;
mod streams;

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::ensure;
use rustix::process::Signal;
use tokio::net::TcpStream;

use self::scripted::{SIGNATURE, TOKEN};
use crate::aws::require;
use crate::harness::front::Front;
use crate::harness::{Clocks, Process, Request, Site, eventually, shardwright, succeeds};

#[derive(Clone, Copy, PartialEq)]
enum Program {
    Haproxy,
    Nginx,
    Front,
}

/// How an encoder uses its connection to a front.
#[derive(Clone, Copy)]
struct Way {
    /// It says `Connection: close`, as ffmpeg does.
    closes: bool,
}

impl Way {
    fn header_line(self) -> &'static str {
        if self.closes { "Connection: close\r\n" } else { "" }
    }

    fn request(self, method: &str, url: &str) -> Request {
        self.header_line().lines().fold(Request::new(method, url), Request::header)
    }
}

impl Program {
    /// The credential of a write that it passes on to [stand-in servers](scripted).
    fn credential(self) -> &'static str {
        if self == Program::Front { TOKEN } else { SIGNATURE }
    }
}

/// Makes a test of each of these functions for each way.
macro_rules! in_each_way {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            #[tokio::test]
            async fn front() {
                super::$name(super::Way { closes: true }).await
            }

            #[tokio::test]
            async fn front_kept_alive() {
                super::$name(super::Way { closes: false }).await
            }
        }
    )*};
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
    async fn start(program: Program, site: &Site, servers: usize, options: &str) -> Balancer {
        Balancer::start_with(program, site, servers, options, None).await
    }

    /// The same. A front gets the first of these clocks.
    async fn start_with(
        program: Program,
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
        Balancer::run(program, site, address, succeeds(&mut print).await).await
    }

    async fn run(program: Program, site: &Site, address: String, config: String) -> Balancer {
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
                let directives = "daemon off; pid nginx.pid; user root;";
                command.args(["-e", "stderr", "-g", directives, "-p"]).arg(site.dir());
                command.arg("-c").arg(&path);
                command
            }
            Program::Front => unreachable!("it has no configuration"),
        };
        let mut process = Process::logged(&mut command, &site.path("balancer.log"));
        eventually("the balancer", async || {
            assert_eq!(process.ended(), None, "the balancer refuses its configuration");
            Ok(TcpStream::connect(&address).await?)
        })
        .await;
        Balancer { address, process, log: site.path("balancer.log") }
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
