//! Encoders that hang up, with TLS on both sides of a balancer.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use shardwright_client::Client;
use tokio::io::{AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;

use super::{Balancer, PERSISTENT, Program, Way, in_each_way, with_late_front};
use crate::harness::{BUCKET, PATIENCE, Request, Up, eventually, succeeds, tls, within};

const WRITES: usize = 40;
/// The servers' certificates have this address.
const CERTIFIED: &str = "127.0.0.1";
/// They lack this one, which only a front minds. HAProxy goes by their name.
const UNCERTIFIED: &str = "127.0.0.2";

in_each_way!(
    short_writes_over_https_are_stored_though_their_encoder_has_hung_up,
    forwarded_writes_over_https_are_stored_though_their_sender_has_hung_up,
);

pub async fn with_certificate(way: Way, up: &Up, options: &str) -> Balancer {
    Balancer::start(way, &up.site, 3, &format!("{options} {}", cert_option(up))).await
}

fn cert_option(up: &Up) -> String {
    let read = |suffix| fs::read(up.site.path(&format!("tls/node-0-https.{suffix}"))).unwrap();
    let cert = up.site.path("balancer.pem");
    fs::write(&cert, [read("pem"), read("key")].concat()).unwrap();
    format!("--cert {}", cert.display())
}

struct Secured {
    up: Up,
    token: String,
}

impl Secured {
    async fn new() -> Secured {
        let up = Up::new(1, "--https --trusted-proxies 127.0.0.0/8").await;
        let token = up.create_token(&format!("--bucket {BUCKET} --prefix live/")).await;
        Secured { up, token }
    }

    /// Lists relays on this host as the servers. They hold each connection up for so long, and while the result is `false`.
    async fn relay_at(&self, host: &str, delay: Duration) -> watch::Sender<bool> {
        let (gate, is_open) = watch::channel(true);
        let mut file = fs::read_to_string(self.up.site.path("cluster.json")).unwrap();
        for node in &self.up.file.nodes {
            let listener = TcpListener::bind((host, 0)).await.unwrap();
            file = file.replace(&node.endpoint, &listener.local_addr().unwrap().to_string());
            tokio::spawn(relay(listener, node.endpoint.clone(), delay, is_open.clone()));
        }
        fs::write(self.up.site.path("cluster.json"), file).unwrap();
        gate
    }

    fn put(&self, number: usize, headers: &str) -> String {
        format!(
            "PUT /{BUCKET}/live/{number}.m3u8 HTTP/1.1\r\nHost: h\r\n{headers}\
             Authorization: Bearer {}\r\nContent-Length: 1\r\n\r\nx",
            self.token
        )
    }

    async fn send_and_hang_up(&self, balancer: &Balancer, requests: &str) {
        let stream = TcpStream::connect(&balancer.address).await.unwrap();
        let trust = tls::trusting(self.up.file.ca.as_ref().unwrap());
        let mut secured = tls::handshake(stream, trust, CERTIFIED).await.unwrap();
        // They leave in one packet with the end of the session.
        std::io::Write::write_all(&mut secured.get_mut().1.writer(), requests.as_bytes()).unwrap();
        secured.shutdown().await.unwrap();
    }

    async fn send_short_writes(&self, balancer: &Balancer, headers: &str) {
        for number in 0..WRITES {
            self.send_and_hang_up(balancer, &self.put(number, headers)).await;
        }
    }

    async fn stores(&self, count: usize, time: Duration) -> Result<()> {
        let client = Client::new(&self.up.file.endpoints(), &self.up.founding_key()).unwrap();
        within(time, async || {
            let stored = client.list_all(BUCKET, "live/").await?.len();
            ensure!(stored == count, "{stored} of {count} are stored");
            Ok(())
        })
        .await
    }

    fn spare_address(&self) -> String {
        format!("127.0.0.1:{}", self.up.site.more_ports(6, 1))
    }
}

async fn relay(
    listener: TcpListener,
    server: String,
    delay: Duration,
    is_open: watch::Receiver<bool>,
) {
    while let Ok((mut near, _)) = listener.accept().await {
        let (server, mut is_open) = (server.clone(), is_open.clone());
        tokio::spawn(async move {
            sleep(delay).await;
            is_open.wait_for(|&is_open| is_open).await?;
            copy_bidirectional(&mut near, &mut TcpStream::connect(server).await?).await?;
            anyhow::Ok(())
        });
    }
}

async fn short_writes_over_https_are_stored_though_their_encoder_has_hung_up(way: Way) {
    short_writes_are_stored(way, "").await;
}

async fn forwarded_writes_over_https_are_stored_though_their_sender_has_hung_up(way: Way) {
    short_writes_are_stored(way, "X-Forwarded-For: 192.0.2.1\r\nVia: 1.1 proxy\r\n").await;
}

async fn short_writes_are_stored(way: Way, headers: &str) {
    let cluster = Secured::new().await;
    let balancer = with_certificate(way, &cluster.up, "").await;
    cluster.send_short_writes(&balancer, &[way.header_line(), headers].concat()).await;
    cluster.stores(WRITES, PATIENCE).await.unwrap();
}

/// The servers are well, but relays hold their handshakes up, as a busy machine does.
#[tokio::test]
async fn haproxy_keeps_writes_while_all_servers_handshakes_are_too_slow_for_its_checks() {
    let cluster = Secured::new().await;
    let gate = cluster.relay_at(CERTIFIED, Duration::ZERO).await;
    let balancer = with_certificate(Way::HAPROXY_ALONE, &cluster.up, "--largest-segment 0").await;

    gate.send_replace(false);
    balancer.until_logged("'encoders' has no server").await;
    balancer.until_logged("'running' has no server").await;
    cluster.send_short_writes(&balancer, "").await;
    gate.send_replace(true);
    cluster.stores(WRITES, PATIENCE).await.unwrap();
}

#[tokio::test]
async fn haproxy_stores_writes_although_each_handshake_takes_seconds() {
    let cluster = Secured::new().await;
    let _gate = cluster.relay_at(CERTIFIED, Duration::from_secs(3)).await;
    let balancer = with_certificate(Way::HAPROXY_ALONE, &cluster.up, "--largest-segment 0").await;
    cluster.send_short_writes(&balancer, "").await;
    cluster.stores(WRITES, PATIENCE).await.unwrap();
}

#[tokio::test]
async fn haproxy_keeps_pipelined_writes_for_a_starting_front_of_https_servers() {
    let cluster = Secured::new().await;
    let (site, options) = (&cluster.up.site, cert_option(&cluster.up));
    let (balancer, _clocks) = with_late_front(site, cluster.spare_address(), &options).await;
    let puts = String::from_iter((0..WRITES).map(|number| cluster.put(number, PERSISTENT)));
    cluster.send_and_hang_up(&balancer, &puts).await;
    sleep(Duration::from_millis(300)).await;
    fs::write(site.path("go"), "").unwrap();
    cluster.stores(WRITES, PATIENCE).await.unwrap();
}

#[tokio::test]
async fn haproxy_gives_no_write_to_a_starting_front_that_cannot_verify_the_servers() {
    let cluster = Secured::new().await;
    let _gate = cluster.relay_at(UNCERTIFIED, Duration::ZERO).await;
    let (site, options) = (&cluster.up.site, cert_option(&cluster.up));
    let (balancer, _clocks) = with_late_front(site, cluster.spare_address(), &options).await;
    fs::write(site.path("go"), "").unwrap();
    balancer.until_logged("avoiding a server").await;
    cluster.send_and_hang_up(&balancer, &cluster.put(0, PERSISTENT)).await;
    cluster.stores(1, PATIENCE).await.unwrap();
}

/// Waits until HAProxy's own front gives this answer to the check in HAProxy's file.
async fn until_fronts_check_gets(up: &Up, wanted: u16) {
    let config = fs::read_to_string(up.site.path("balancer.conf")).unwrap();
    let backend = config.split_once("backend own_front").unwrap().1;
    let after = |name| backend.split_whitespace().skip_while(|&it| it != name).nth(1).unwrap();
    let url = format!("http://{}{}", after("front"), after("GET"));
    eventually("the front's check", async || {
        TcpStream::connect(after("front")).await?;
        let (status, body) = Request::get(&url).send().await;
        ensure!(status == wanted, "{status} {body}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn haproxys_front_passes_its_check_in_an_outage_of_https_servers() {
    let Secured { up, .. } = Secured::new().await;
    let _balancer = with_certificate(Program::Haproxy.into(), &up, "--largest-segment 0").await;
    until_fronts_check_gets(&up, 200).await;
    up.signal(&[0, 1, 2], Signal::STOP);
    // By then it has found them all silent.
    sleep(Duration::from_secs(5)).await;
    until_fronts_check_gets(&up, 200).await;
    up.signal(&[0, 1, 2], Signal::CONT);
}

#[tokio::test]
async fn haproxys_front_fails_its_check_once_a_reload_lists_servers_that_it_cannot_verify() {
    let cluster = Secured::new().await;
    let up = &cluster.up;
    let balancer = with_certificate(Program::Haproxy.into(), up, "--largest-segment 0").await;
    until_fronts_check_gets(up, 200).await;
    let _gate = cluster.relay_at(UNCERTIFIED, Duration::ZERO).await;
    let (address, cert) = (&balancer.address, cert_option(up));
    let print = format!("cluster balancer haproxy --largest-segment 0 --listen {address} {cert}");
    fs::write(up.site.path("balancer.conf"), succeeds(&mut up.command(&print)).await).unwrap();
    balancer.until_master_takes_signals().await;
    balancer.process.signal(Signal::USR2);
    until_fronts_check_gets(up, 503).await;
}

#[tokio::test]
async fn a_reload_holds_no_write_for_a_front_that_cannot_verify_the_servers() {
    let cluster = Secured::new().await;
    let _gate = cluster.relay_at(UNCERTIFIED, Duration::ZERO).await;
    let up = &cluster.up;
    let balancer = with_certificate(Program::Haproxy.into(), up, "--largest-segment 0").await;
    // A write that waits for the front then waits for longer than the test.
    let path = up.site.path("balancer.conf");
    let mut config = fs::read_to_string(&path).unwrap();
    for limit in ["-m int lt 5", "retries 50"] {
        assert!(config.contains(limit));
        config = config.replace(limit, &format!("{limit}000"));
    }
    fs::write(&path, config).unwrap();
    balancer.until_master_takes_signals().await;
    balancer.process.signal(Signal::USR2);
    balancer.until_logged("Former worker").await;
    cluster.send_and_hang_up(&balancer, &cluster.put(0, PERSISTENT)).await;
    cluster.stores(1, PATIENCE).await.unwrap();
}
