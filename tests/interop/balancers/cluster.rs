//! A real cluster behind a balancer.

use std::collections::BTreeSet;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::Signal;
use shardwright_client::Client;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::https::with_certificate;
use super::{Balancer, Program, Way, in_each_way, with_each_program};
use crate::aws::require;
use crate::harness::front::Front;
use crate::harness::{
    BUCKET, Clocks, MIB, Process, Request, Up, eventually, fails, shardwright, succeeds, tls,
};

const SEGMENTS: usize = 40;

in_each_way!(a_server_that_wakes_from_a_pause_undoes_no_later_write,);

with_each_program!(
    signed_requests_pass_unchanged_over_https,
    viewers_find_every_listed_segment_of_ffmpegs_although_the_leader_dies,
    a_stranger_cannot_make_the_servers_look_dead,
);

/// ffmpeg publishes through a front, and is watched through the program.
async fn viewers_find_every_listed_segment_of_ffmpegs_although_the_leader_dies(program: Program) {
    require("ffmpeg", "ffmpeg", &["-version"]);
    let up = Up::new(1, "--trusted-proxies 127.0.0.1").await;
    let balancer = Balancer::start(program, &up.site, 3, "").await;
    let front = match program {
        Program::Front => None,
        _ => Some(Front::start(&up.site, "").await),
    };
    for command in ["create video", "open video --prefix live/"] {
        succeeds(&mut up.command(&format!("bucket {command}"))).await;
    }
    let token = up.create_token("--bucket video --prefix live/").await;
    let input = up.site.path("input.ts");
    let film = format!("-f lavfi -i testsrc2=size=320x180 -t {SEGMENTS} -preset ultrafast -g 25");
    succeeds(Command::new("ffmpeg").args(film.split(' ')).args(["-c:v", "libx264"]).arg(&input))
        .await;

    // The command in examples/README.md, but faster, and with a playlist that keeps all segments.
    let watched = balancer.url("/video/live");
    let live = front.as_ref().map_or(watched.clone(), |front| front.url("/video/live"));
    let mut publish = Command::new("ffmpeg");
    publish
        .args(["-readrate", "8", "-i"])
        .arg(&input)
        .args("-c copy -hls_time 1 -hls_list_size 0 -f hls -hls_flags delete_segments".split(' '))
        .args(["-hls_start_number_source", "epoch", "-method", "PUT"])
        .args(["-hls_segment_filename", &format!("{live}/segment-%d.ts")])
        .args(["-headers", &format!("Authorization: Bearer {token}\r\n")])
        .arg(format!("{live}/index.m3u8"));
    let mut encoder = Process::logged(publish.env("no_proxy", "*"), &up.site.path("ffmpeg.log"));

    let client = Client::new(&up.file.endpoints(), &up.founding_key()).unwrap();
    let mut seen = BTreeSet::new();
    let watch = eventually("the stream to end", async || {
        let (_, playlist) = Request::get(&format!("{watched}/index.m3u8")).send().await;
        for name in playlist.lines().filter(|line| line.ends_with(".ts")).rev() {
            if seen.insert(name.to_owned()) {
                let (status, _) = Request::get(&format!("{watched}/{name}")).send().await;
                assert_eq!(status, 200, "{name} is listed");
            }
        }
        let status = encoder.ended().context("ffmpeg still runs")?;
        assert!(status.success());
        ensure!(!seen.is_empty(), "no playlist has been read");
        Ok(())
    });
    // The leader is paused first, so that it dies with requests that it has been sent.
    let kill_leader = async {
        let leader = eventually("some segments", async || {
            ensure!(client.list_all("video", "live/segment-").await?.len() >= SEGMENTS / 4);
            client.status().await?.leader.context("there is no leader")
        });
        let leader = [usize::from(leader.await)];
        up.signal(&leader, Signal::STOP);
        tokio::time::sleep(Duration::from_secs(1)).await;
        up.signal(&leader, Signal::KILL);
    };
    tokio::join!(watch, kill_leader);
    eventually("every segment", async || {
        let stored = client.list_all("video", "live/segment-").await?.len();
        ensure!(stored == SEGMENTS, "{stored} are stored");
        Ok(())
    })
    .await;

    // With the token as a password, ffmpeg waits to be challenged for it.
    let url = live.replace("//", &format!("//encoder:{token}@")) + "/whole.ts";
    let mut upload = Command::new("ffmpeg");
    upload.arg("-i").arg(&input).args(["-t", "1", "-c", "copy", "-method", "PUT", &url]);
    succeeds(upload.env("no_proxy", "*")).await;
    eventually("the upload", async || {
        ensure!(client.get("video", "live/whole.ts").await?.is_some());
        Ok(())
    })
    .await;
}

/// The front sends a write elsewhere after a while. The first copy waits in the paused server's socket.
async fn a_server_that_wakes_from_a_pause_undoes_no_later_write(way: Way) {
    let up = Up::new(1, "--trusted-proxies 127.0.0.1").await;
    let balancer = Balancer::start(Program::Front, &up.site, 3, "").await;
    let token = format!(
        "Authorization: Bearer {}",
        up.create_token(&format!("--bucket {BUCKET} --prefix live/")).await
    );
    let client_of = |id: usize| Client::new(&[&up.file.nodes[id].endpoint], &up.founding_key());
    let leader = usize::from(client_of(0).unwrap().status().await.unwrap().leader.unwrap());
    let (client, paused) = (client_of(leader).unwrap(), (leader + 1) % 3);

    let deletes_there = async || -> u64 {
        let metrics = up.request("GET", paused, "/shardwright/metrics");
        let (_, metrics) = metrics.signed(&up.founding_key()).send().await;
        let name = r#"shardwright_requests_total{operation="delete""#;
        let lines = metrics.lines().filter(|line| line.starts_with(name));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    };

    // A slow front may notice the pause before it has passed any write on. Every round is checked.
    eventually("a write that went to the paused server", async || {
        let before = deletes_there().await;
        up.signal(&[paused], Signal::STOP);
        let write_twice = async |number: usize| {
            let request = way.request(
                ["PUT", "DELETE"][number % 2],
                &balancer.url(&format!("/{BUCKET}/live/{number}")),
            );
            let (status, answer) =
                request.header(&token).chunked(["first", ""][number % 2]).send().await;
            assert_eq!(status / 100, 2, "{answer}");
            client.put(BUCKET, &format!("live/{number}"), "second").await.unwrap();
        };
        futures::future::join_all((0..60).map(write_twice)).await;
        up.signal(&[paused], Signal::CONT);

        // Nothing shows when a copy has been ignored, but it is ahead of these writes at that server.
        let woken = client_of(paused).unwrap();
        for _ in 0..20 {
            eventually("a write", async || Ok(woken.put(BUCKET, "other", "value").await?)).await;
        }
        let has_met_it = deletes_there().await > before;
        for key in (0..60).map(|number| format!("live/{number}")) {
            let value = client.get(BUCKET, &key).await.unwrap().map(|object| object.bytes);
            assert_eq!(value.as_deref(), Some(&b"second"[..]), "key {key}");
        }
        ensure!(has_met_it);
        Ok(())
    })
    .await;
}

/// Like ffmpeg at the end of a stream, this sends each version without waiting for the last one's answer.
#[tokio::test]
async fn the_last_of_a_burst_of_playlists_is_the_one_that_stays() {
    const VERSIONS: usize = 6;
    let up = Up::new(1, "--trusted-proxies 127.0.0.1").await;
    let balancer = Balancer::start(Program::Front, &up.site, 3, "").await;
    let token = up.create_token(&format!("--bucket {BUCKET} --prefix live/")).await;
    let token = format!("Authorization: Bearer {token}");
    let client = Client::new(&up.file.endpoints(), &up.founding_key()).unwrap();
    for key in (0..100).map(|stream| format!("live/{stream}.m3u8")) {
        let put = Request::new("PUT", &balancer.url(&format!("/{BUCKET}/{key}")));
        let head = put.header(&token).head(1);
        let mut connections = Vec::new();
        for version in 1..=VERSIONS {
            let mut connection = TcpStream::connect(&balancer.address).await.unwrap();
            connection.write_all(format!("{head}{version}").as_bytes()).await.unwrap();
            connections.push(connection);
        }
        let mut answer = String::new();
        for mut connection in connections {
            answer.clear();
            connection.read_to_string(&mut answer).await.unwrap();
        }
        assert!(answer.starts_with("HTTP/1.1 200"), "the last {key} got {answer}");
        let stored = client.get(BUCKET, &key).await.unwrap().unwrap().bytes;
        assert_eq!(stored, VERSIONS.to_string(), "{key}");
    }
}

#[tokio::test]
async fn playlists_are_taken_after_the_fronts_clock_is_set_back() {
    let up = Up::new(1, "--trusted-proxies 127.0.0.1").await;
    let clocks = Clocks::new(&up.site).await;
    let balancer = Balancer::start_with(Program::Front, &up.site, 3, "", Some(&clocks)).await;
    let token = up.create_token(&format!("--bucket {BUCKET} --prefix live/")).await;
    let put = Request::new("PUT", &balancer.url(&format!("/{BUCKET}/live/index.m3u8")));
    let put = put.header(&format!("Authorization: Bearer {token}")).head(1) + "x";
    let succeed = async |requests: &str| {
        let mut connection = TcpStream::connect(&balancer.address).await.unwrap();
        connection.write_all(requests.as_bytes()).await.unwrap();
        let mut answers = String::new();
        connection.read_to_string(&mut answers).await.unwrap();
        let [sent, taken] = [requests.matches("PUT /"), answers.matches("HTTP/1.1 200")];
        ensure!(sent.count() == taken.count(), "{answers}");
        Ok(())
    };
    succeed(&put).await.unwrap();
    clocks.set(0, -3600);
    succeed(&put).await.unwrap();

    clocks.set(0, -7200);
    let other = put.replace("index", "other").replace("connection: close\r\n", "");
    succeed(&(other + &put)).await.unwrap();
}

async fn signed_requests_pass_unchanged_over_https(program: Program) {
    let up = Up::new(1, "--https --trusted-proxies 127.0.0.0/8").await;
    assert!(fails(&mut up.command("cluster balancer nginx")).await.contains("--cert"));
    let balancer = with_certificate(program, &up).await;

    let client = Client::new(&[&balancer.address], &up.founding_key()).unwrap();
    for (key, bytes) in [("empty", 0), ("a//b/./c d+é%2F?", 1000), ("large", 9 * MIB)] {
        let value: Vec<u8> = (0..bytes).map(|at| (at % 251) as u8).collect();
        client.put(BUCKET, key, value.clone()).await.unwrap();
        assert!(client.get(BUCKET, key).await.unwrap().unwrap().bytes == value, "{key}");
    }
    if program == Program::Front {
        // An encoder that closes its socket with a ticket unread loses the end of its segment.
        assert_eq!(tls::tickets_sent_by(&balancer.address, up.file.ca.as_ref().unwrap()).await, 0);
        let token = up.create_token(&format!("--bucket {BUCKET} --prefix live/")).await;
        let url = format!("https://{}/{BUCKET}/live//a/./b%20c%252F", balancer.address);
        let put = Request::new("PUT", &url).header(&format!("Authorization: Bearer {token}"));
        let (status, body) =
            put.chunked(vec![7; 9 * MIB]).trusting(up.file.ca.as_deref()).send().await;
        assert_eq!(status, 200, "{body}");
        let stored = client.get(BUCKET, "live//a/./b c%2F").await.unwrap().unwrap();
        assert!(stored.bytes == vec![7; 9 * MIB]);
    }

    let url = format!("https://{}/{BUCKET}/empty", balancer.address);
    let put = Request::new("PUT", &url).header("x-amz-meta-under_score: kept").chunked("x");
    let (status, body) =
        put.signed(&up.founding_key()).trusting(up.file.ca.as_deref()).send().await;
    assert_eq!(status, 200, "{body}");

    let plain = Request::new("PUT", &format!("https://{}/{BUCKET}/tagged", balancer.address));
    let tagged = (0..200).fold(plain, |put, number| put.header(&format!("x-amz-meta-{number}: x")));
    let tagged = tagged.chunked("x").signed(&up.founding_key()).trusting(up.file.ca.as_deref());
    assert_eq!(tagged.send().await.0, 200);
    assert_eq!(client.get(BUCKET, "tagged").await.unwrap().unwrap().bytes, "x");

    // A follower of the log gets each line at once, not when a buffer is full.
    let position = client.append("first").await.unwrap();
    let mut tail = client.tail(position, false);
    assert_eq!(tail.next().await.unwrap().position, position);
}

/// A request whose method is `PROXY` begins like a header of the PROXY protocol. If a server hung up
/// on it, nginx would count that server as failed, and a few such requests would leave it with none.
async fn a_stranger_cannot_make_the_servers_look_dead(program: Program) {
    let up = Up::new(1, "--trusted-proxies 127.0.0.1").await;
    let balancer = Balancer::start(program, &up.site, 3, "").await;
    for number in 0..20 {
        let url = balancer.url(&format!("/{BUCKET}/{number}"));
        assert_eq!(Request::new("PROXY", &url).send().await.0, 403);
    }
}

#[tokio::test]
async fn dedicated_voters_are_left_out() {
    let up = Up::new(2, "").await;
    let listed = async |program: &str| {
        let config = succeeds(&mut up.command(&format!("cluster balancer {program}"))).await;
        Vec::from_iter(up.file.nodes.iter().map(|node| config.contains(&node.endpoint)))
    };
    assert_eq!(listed("haproxy").await, [true; 6]);
    succeeds(&mut up.command("cluster drain 0")).await;
    for program in ["haproxy", "nginx"] {
        eventually("the voters to be left out", async || {
            ensure!(listed(program).await == [false, false, false, true, true, true]);
            Ok(())
        })
        .await;
    }

    let (dir, hosts) = (up.site.path("unborn"), "127.0.0.1:1,127.0.0.1:2");
    let init = format!("cluster init --dedicated-voters --nodes 1 --hosts {hosts} --dir");
    succeeds(shardwright(&init).arg(&dir)).await;
    let mut print = shardwright("cluster balancer nginx --cluster");
    let config = succeeds(print.arg(&dir)).await;
    assert!(!config.contains("127.0.0.1:1 ") && config.contains("127.0.0.1:2 "), "{config}");
}

#[tokio::test]
async fn haproxy_can_name_its_client_by_either_version_of_the_proxy_protocol() {
    let up = Up::new(1, "--https --trusted-proxies 127.0.0.1").await;
    let (ca, server) = (up.file.ca.as_deref(), &up.file.nodes[0].endpoint);
    assert_eq!(up.request("GET", 0, "/shardwright/metrics").send().await.0, 200);
    for version in ["send-proxy", "send-proxy-v2"] {
        let address = format!("127.0.0.1:{}", up.site.more_ports(6, 1));
        let config = format!("listen tcp\n bind {address}\n server s {server} {version}\n");
        let balancer = Balancer::run(Program::Haproxy, &up.site, address, config).await;
        let client = Client::new(&[&balancer.address], &up.founding_key()).unwrap();
        client.put(BUCKET, version, "value").await.unwrap();
        // The proxy is on this machine, but that does not make its clients local.
        let metrics = Request::get(&format!("https://{}/shardwright/metrics", balancer.address));
        assert_eq!(metrics.trusting(ca).send().await.0, 401);
    }
}
