//! A real cluster behind a balancer.

use std::fs;

use anyhow::ensure;
use shardwright_client::Client;

use super::{Balancer, Program, with_each_program};
use crate::harness::{BUCKET, MIB, Request, Up, eventually, fails, shardwright, succeeds};

with_each_program!(signed_requests_pass_unchanged_over_https,);

async fn signed_requests_pass_unchanged_over_https(program: Program) {
    let up = Up::new(1, "--https --trusted-proxies 127.0.0.0/8").await;
    assert!(fails(&mut up.command("cluster balancer nginx")).await.contains("--cert"));
    let read = |suffix| fs::read(up.site.path(&format!("tls/node-0-https.{suffix}"))).unwrap();
    let cert = up.site.path("balancer.pem");
    fs::write(&cert, [read("pem"), read("key")].concat()).unwrap();
    let balancer =
        Balancer::start(program, &up.site, 3, &format!("--cert {}", cert.display())).await;

    let client = Client::new(&[&balancer.address], &up.founder()).unwrap();
    for (key, bytes) in [("empty", 0), ("a//b/./c d+é%2F?", 1000), ("large", 9 * MIB)] {
        let value: Vec<u8> = (0..bytes).map(|at| (at % 251) as u8).collect();
        client.put(BUCKET, key, value.clone()).await.unwrap();
        assert!(client.get(BUCKET, key).await.unwrap().unwrap().bytes == value, "{key}");
    }
    let url = format!("https://{}/{BUCKET}/empty", balancer.address);
    let put = Request::new("PUT", &url).header("x-amz-meta-under_score: kept").chunked("x");
    let (status, body) = put.signed(&up.founder()).trusting(up.file.ca.as_deref()).send().await;
    assert_eq!(status, 200, "{body}");

    // A follower of the log gets each line at once, not when a buffer is full.
    let position = client.append("first").await.unwrap();
    let mut tail = client.tail(position, false);
    assert_eq!(tail.next().await.unwrap().position, position);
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
        let client = Client::new(&[&balancer.address], &up.founder()).unwrap();
        client.put(BUCKET, version, "value").await.unwrap();
        // The proxy is on this machine, but that does not make its clients local.
        let metrics = Request::get(&format!("https://{}/shardwright/metrics", balancer.address));
        assert_eq!(metrics.trusting(ca).send().await.0, 401);
    }
}
