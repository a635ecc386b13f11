//! Servers that share one core are offered several times what they can store, by clients that repeat
//! at once whatever is refused or late.
//!
//! The crowd's size and patience, and what it must get stored, all follow from a measurement of the
//! same servers under a load that they can bear.

use std::cell::Cell;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use rustix::thread::{sched_getaffinity, sched_getcpu, sched_setaffinity};
use shardwright_client::{Config, SingleClient};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::faults::allow_open_files;
use crate::harness::{
    BUCKET, Cluster, KIB, PATIENCE, RAFT_LOG, Request, SHARES, Shim, Site, Up, Value, eventually,
    expect_failure_at_times, tls, within,
};

const CALM_CLIENTS: u32 = 64;
const CALM_ROUNDS: u32 = 16;
/// The crowd offers this many times what the servers can store.
const EXCESS: f64 = 6.0;
const SOCKET_WAIT: Duration = Duration::from_millis(50);
/// The part of that capacity which must be stored in every period.
const LEAST_SHARE: f64 = 0.15;

/// Confines the servers to one core, and this thread to the others, if there are any.
fn share_one_core(cluster: &Cluster) {
    let (core, mut others) = (sched_getcpu(), sched_getaffinity(None).unwrap());
    others.unset(core);
    if others.count() > 0 {
        sched_setaffinity(None, &others).unwrap();
    }
    let core = &core.to_string();
    for id in cluster.running() {
        let pid = cluster.pid(id).to_string();
        // It fails if a thread ends meanwhile.
        let pin = |_| Command::new("taskset").args(["-apc", core, &pid]).output().unwrap();
        assert!((0..10).map(pin).any(|output| output.status.success()));
    }
}

/// Clients with a connection each, spread over the running servers.
fn clients(cluster: &Cluster, count: usize) -> impl Iterator<Item = (String, SingleClient)> {
    let ids = cluster.running().into_iter().cycle().take(count);
    // Hashing would hold the crowd back.
    let config = Config { sign_payloads: false, ..cluster.credentials() };
    let connect = move |id| SingleClient::single(cluster.endpoint(id), &config).unwrap();
    ids.enumerate().map(move |(number, id)| (number.to_string(), connect(id)))
}

/// The time in which each of a few patient clients stores one value.
async fn calm_round(cluster: &Cluster, bytes: usize) -> Duration {
    let (value, began) = (Value::fresh(bytes).bytes(), Instant::now());
    let write = async |(key, server): (String, SingleClient)| {
        for _ in 0..CALM_ROUNDS {
            eventually("a write", async || Ok(server.put(BUCKET, &key, value.clone()).await?))
                .await;
        }
    };
    join_all(clients(cluster, CALM_CLIENTS as usize).map(write)).await;
    began.elapsed() / CALM_ROUNDS
}

fn elections(cluster: &Cluster) -> usize {
    let won = |id| cluster.log(id).matches("this server leads").count();
    cluster.all().into_iter().map(won).sum()
}

fn lacks_socket(error: &str) -> bool {
    [Errno::MFILE, Errno::NFILE, Errno::ADDRNOTAVAIL]
        .iter()
        .any(|it| error.contains(&it.to_string()))
}

/// With a shim, all disks stall for half of a further period, after the first.
async fn serves_a_crowd_steadily(
    cluster: &Cluster,
    bytes: usize,
    excess: f64,
    shim: Option<&Shim>,
) -> Result<()> {
    let round = calm_round(cluster, bytes).await;
    let elected = elections(cluster);
    // A client's last socket may still be open when it makes the next.
    let most = getrlimit(Resource::Nofile).current.expect("Linux has a limit") / 2 - 100;
    // If that allows too few clients, they offer the same excess by being less patient.
    let longest = round.mul_f64(most as f64 / excess / f64::from(CALM_CLIENTS));
    let usual = (8 * round).max(Duration::from_secs(1));
    let patience = usual.min(longest);
    let capacity = |time: Duration| f64::from(CALM_CLIENTS) * time.div_duration_f64(round);
    let (value, stored) = (Value::fresh(bytes).bytes(), Cell::new(0));
    let idle = Cell::new(Duration::ZERO);
    let insist = async |(key, server): (String, SingleClient)| {
        loop {
            let answer = timeout(patience, server.put(BUCKET, &key, value.clone())).await;
            stored.set(stored.get() + u32::from(matches!(answer, Ok(Ok(_)))));
            if matches!(&answer, Ok(Err(error)) if lacks_socket(&error.to_string())) {
                idle.set(idle.get() + SOCKET_WAIT);
                sleep(SOCKET_WAIT).await;
            }
            tokio::task::yield_now().await;
        }
    };
    let size = (excess * capacity(patience)) as usize;
    println!("{size} clients wait for {patience:.1?}");
    let crowd = join_all(clients(cluster, size).map(insist));
    let (period, mut counts) = (4 * usual, Vec::new());
    let count = async {
        for number in 0..4 {
            sleep(period).await;
            if let Some(shim) = shim.filter(|_| number == 0) {
                let stalls = [SHARES, RAFT_LOG].map(|part| shim.stall(&cluster.running(), part));
                sleep(period / 2).await;
                drop(stalls);
                sleep(period / 2).await;
            }
            counts.push(stored.take());
        }
    };
    tokio::select! {
        _ = crowd => unreachable!("the crowd never ends"),
        () = count => {}
    }
    let possible = capacity(period);
    let report = format!("{counts:?} were stored, of {possible:.0} in each {period:.1?}");
    let idle_share = idle.get().div_duration_f64(4 * period) / size as f64;
    println!("{report}; the crowd lacked sockets for {idle_share:.3} of its time");
    // The whole crowd connects in the first period.
    let is_steady = counts[1..].iter().all(|&count| f64::from(count) >= LEAST_SHARE * possible);
    ensure!(is_steady, "only {report}");
    ensure!(idle_share < 0.05, "the crowd lacked sockets, and so offered too little");
    ensure!(
        elected > 0 && (elections(cluster) == elected || shim.is_some()),
        "the leader was not kept"
    );
    Ok(())
}

async fn overload(down: usize, bytes: usize, excess: f64, options: &str) -> Result<()> {
    overload_with(down, bytes, excess, options, false).await
}

async fn overload_with(
    down: usize,
    bytes: usize,
    excess: f64,
    options: &str,
    stalls: bool,
) -> Result<()> {
    allow_open_files(10_000);
    let mut cluster = Cluster::formatted_with(9, options).await;
    let shim = Shim::open_with_steady_syncs(&mut cluster).await;
    let leader = cluster.leader().await;
    cluster.kill(&cluster.all_but(&[leader])[..down]);
    share_one_core(&cluster);

    let verdict = serves_a_crowd_steadily(&cluster, bytes, excess, stalls.then_some(&shim)).await;

    within(Duration::from_secs(20), async || {
        for id in cluster.running() {
            cluster.at(id).put(BUCKET, "after", Value::fresh(bytes).bytes()).await?;
        }
        Ok(())
    })
    .await
    .expect("every server takes writes again");
    verdict
}

#[tokio::test]
async fn servers_on_one_core_serve_a_crowd_steadily() {
    overload(0, 64 * KIB, EXCESS, "").await.unwrap();
}

#[tokio::test]
async fn a_bare_majority_on_one_core_serves_a_crowd_steadily() {
    overload(4, 128 * KIB, EXCESS, "").await.unwrap();
}

#[tokio::test]
async fn a_bare_majority_on_one_core_serves_a_crowd_again_after_its_disks_have_stalled() {
    overload_with(4, 128 * KIB, EXCESS, "", true).await.unwrap();
}

#[tokio::test]
async fn servers_on_one_core_serve_a_crowd_with_small_values_steadily() {
    overload(0, 16 * KIB, EXCESS, "").await.unwrap();
}

/// The calm clients fill no packs with values this small, so this crowd must be larger.
#[tokio::test]
async fn servers_on_one_core_serve_a_crowd_steadily_over_https() {
    expect_failure_at_times(
        "overload-is-noticed-late",
        "were stored, of",
        overload(0, 16 * KIB, 3.0 * EXCESS, "--https").await,
    );
}

async fn send(address: &str, request: &str) -> Result<TcpStream> {
    let mut stream = TcpStream::connect(address).await?;
    stream.write_all(request.as_bytes()).await?;
    Ok(stream)
}

/// Begins an upload, and hangs up if its body is asked for. Returns any other answer.
async fn abandon(address: &str, head: &str) -> Option<String> {
    let (mut stream, mut answer) =
        (send(address, head).await.unwrap(), vec![0; "HTTP/1.1 100".len()]);
    stream.read_exact(&mut answer).await.unwrap();
    if answer == b"HTTP/1.1 100" {
        return None;
    }
    stream.read_to_end(&mut answer).await.unwrap();
    Some(String::from_utf8(answer).unwrap())
}

/// This crowd is too small to fill any limit, so only its waste can get it refused.
#[tokio::test]
async fn a_crowd_that_abandons_its_uploads_is_refused_unread_and_nobody_else_is() {
    allow_open_files(4000);
    let site = Arc::new(Site::new(3).await);
    let up = Up::start(&site, site.dir(), &format!("--nodes 3 --port {}", site.port())).await;
    let (address, founder) = (&up.file.nodes[0].endpoint, &up.founding_key());
    let server = SingleClient::single(address, founder).unwrap();
    server.create_bucket(BUCKET).await.unwrap();
    let other = &up.create_key("--right write").await;
    let bearer =
        format!("authorization: Bearer {}", up.create_token("--bucket test --prefix live/").await);
    let put = |key: &str| Request::new("PUT", &format!("http://{address}/{BUCKET}/{key}"));
    let head = &put("crowd").header("expect: 100-continue").signed(founder).head(KIB);

    let (refusals, mut refused) = tokio::sync::mpsc::unbounded_channel();
    let crowd = join_all((0..1000).map(async |_| {
        loop {
            abandon(address, head).await.into_iter().for_each(|it| refusals.send(it).unwrap());
        }
    }));
    let others = async {
        let refusal =
            timeout(PATIENCE / 2, refused.recv()).await.expect("none is refused").unwrap();
        for part in ["HTTP/1.1 503", "<Code>SlowDown<", "x-amz-request-id: ", "\r\ndate: "] {
            assert!(refusal.contains(part), "{refusal}");
        }
        let write = async |number| {
            let key = &format!("live/{number}.bin");
            drop(send(address, &(put(key).header(&bearer).head(4) + "four")).await.unwrap());
            let signed = put(&format!("other/{number}")).signed(other).chunked("four");
            assert_eq!(signed.send().await.0, 200);
            eventually("the encoder's write", async || {
                server.head(BUCKET, key).await?.context("it is missing")
            })
            .await;
        };
        join_all((0..100).map(write)).await;
    };
    tokio::select! {
        _ = crowd => unreachable!("the crowd never ends"),
        () = others => {}
    }

    let write = async |_| put("after").signed(founder).chunked("four").send().await.0;
    let all_are_served = async || {
        ensure!(join_all((0..200).map(write)).await == [200; 200], "some are still refused");
        Ok(())
    };
    within(Duration::from_secs(20), all_are_served).await.unwrap();
}

/// All come from one address, as behind a balancer. The porch would keep each connection for 3 s.
#[tokio::test]
async fn abandoned_uploads_over_https_hold_up_no_other_connection() {
    allow_open_files(4000);
    let up = Up::new(1, "--https").await;
    let (address, founder) = (&up.file.nodes[0].endpoint, &up.founding_key());
    let request = |method, path| up.request(method, 0, path);
    assert_eq!(request("PUT", "/pail").signed(founder).send().await.0, 200);
    let head = request("PUT", "/pail/crowd").header("expect: 100-continue").signed(founder);
    let (head, trust) = (head.head(KIB), tls::trusting(up.file.ca.as_deref().unwrap()));
    let abandoned = &tokio::sync::watch::Sender::new(0);
    let crowd = join_all((0..300).map(async |number| {
        sleep(Duration::from_millis(3 * number)).await;
        loop {
            let stream = TcpStream::connect(address).await.unwrap();
            let mut stream = tls::handshake(stream, trust.clone(), "127.0.0.1").await.unwrap();
            stream.write_all(head.as_bytes()).await.unwrap();
            stream.read_u8().await.unwrap();
            drop(stream);
            abandoned.send_modify(|count| *count += 1);
            sleep(Duration::from_secs(1)).await;
        }
    }));
    let probe = async |number| {
        abandoned.subscribe().wait_for(|&count| count > 600 + 20 * number).await.unwrap();
        let began = Instant::now();
        assert_eq!(request("GET", "/shardwright/health").send().await.0, 200);
        began.elapsed()
    };
    let times = tokio::select! {
        _ = crowd => unreachable!("the crowd never ends"),
        times = join_all((0..20).map(probe)) => times,
    };
    let held = times.iter().filter(|it| it.as_millis() > 2500).count();
    assert!(held < 3, "the probes take {times:.1?}");
}
