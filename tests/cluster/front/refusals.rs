//! The ways of publishing that a front and a server refuse, and the clients that resemble them.

use std::io::ErrorKind::{BrokenPipe, ConnectionReset};
use std::time::Duration;

use anyhow::ensure;
use base64::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::Origin;
use crate::harness::front::send_to;
use crate::harness::monitoring::total;
use crate::harness::{BUCKET, PATIENCE, eventually, fails, shardwright};

const SOUP_SINK: &str = "User-Agent: GStreamer souphttpclientsink libsoup/3.2.3\r\n";

fn write(origin: &Origin, method: &str, headers: &str, value: &str) -> String {
    format!(
        "{method} /{BUCKET}/live/key HTTP/1.1\r\nHost: h\r\n{headers}Authorization: Bearer {}\r\n\
         Content-Length: {}\r\n\r\n{value}",
        origin.token,
        value.len()
    )
}

fn addresses(origin: &Origin) -> [&str; 2] {
    [origin.cluster.endpoint(0), &origin.front.address]
}

async fn answer(stream: &mut TcpStream) -> String {
    let mut answer = String::new();
    while !answer.ends_with(if answer.starts_with("HTTP/1.1 2") { "\r\n\r\n" } else { "</Error>" })
    {
        answer.push(timeout(PATIENCE, stream.read_u8()).await.unwrap().unwrap().into());
    }
    answer
}

#[tokio::test]
async fn a_persistent_ffmpeg_is_reset_at_its_first_write_whatever_it_is_called() {
    let origin = Origin::new("").await;
    origin.cluster.client().put(BUCKET, "live/key", "earlier").await.unwrap();
    let names = ["User-Agent: Lavf/59.27.100", "User-Agent: libobs/31\r\nIcy-MetaData: 1"];
    for address in addresses(&origin) {
        for (name, method) in names.iter().flat_map(|it| ["PUT", "POST", "DELETE"].map(|m| (it, m)))
        {
            let write =
                write(&origin, method, &format!("{name}\r\nConnection: keep-alive\r\n"), "");
            let mut encoder = send_to(address, write.as_bytes()).await;
            let answer = answer(&mut encoder).await;
            assert!(answer.starts_with("HTTP/1.1 400 Leave out -http_persistent"), "{answer}");
            // A connection that is merely closed would go on taking bytes, and discard them.
            let mut taken = 0;
            let error = loop {
                match encoder.write(&[0; 64 << 10]).await {
                    Ok(bytes) => taken += bytes,
                    Err(error) => break error,
                }
            };
            assert!([BrokenPipe, ConnectionReset].contains(&error.kind()) && taken < 16 << 20);
        }
    }
    assert_eq!(origin.stored("key").await.unwrap(), "earlier");
    assert_eq!(origin.front.figure("failed_writes").await, 6);
    assert_eq!(total(&origin.cluster, &[0], "refused_encoder_writes_total").await, 6);
    eventually("the warnings", async || {
        for log in [origin.front.log(), origin.cluster.log(0)] {
            ensure!(
                log.lines()
                    .any(|it| it.contains("upload_failed") && it.contains("-http_persistent"))
            );
        }
        Ok(())
    })
    .await;
}

/// With `-hls_flags single_file`, ffmpeg sends its media without the headers that it was given.
#[tokio::test]
async fn a_refused_write_with_no_credential_is_counted_and_logged_but_a_challenge_is_not() {
    let origin = Origin::new("").await;
    let head = format!(
        "PUT /{BUCKET}/live/index.ts HTTP/1.1\r\nHost: h\r\nUser-Agent: Lavf/59.27.100\r\n\
         Connection: close\r\nTransfer-Encoding: chunked\r\n"
    );
    let asking = format!("{head}Expect: 100-continue\r\n\r\n");
    assert_eq!(&answer(&mut origin.send(asking.as_bytes()).await).await[9..12], "401");
    assert_eq!(origin.front.figure("failed_writes").await, 0);
    drop(origin.send(format!("{head}\r\n1\r\nx\r\n0\r\n\r\n").as_bytes()).await);
    origin.front.until("failed_writes", 1).await;
    eventually("the warning", async || {
        let has_all = |line: &str| ["upload_failed", "index.ts", "403"].map(|it| line.contains(it));
        ensure!(origin.front.log().lines().any(|line| has_all(line) == [true; 3]));
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn no_piece_of_gstreamers_soup_sink_is_stored() {
    let origin = Origin::new("").await;
    origin.cluster.client().put(BUCKET, "live/key", "a").await.unwrap();
    let range = "Content-Range: bytes 1-1/*\r\n";
    for address in addresses(&origin) {
        for headers in [SOUP_SINK, &format!("{SOUP_SINK}{range}"), range] {
            let put = write(&origin, "PUT", headers, "b");
            let answer = answer(&mut send_to(address, put.as_bytes()).await).await;
            assert!(answer.contains("use curlhttpsink"), "{answer}");
        }
    }
    assert_eq!(origin.stored("key").await.unwrap(), "a");
}

#[tokio::test]
async fn gstreamers_curl_sink_is_taken_only_if_it_sent_nothing_before_its_challenge() {
    let origin = Origin::new("").await;
    let head = format!(
        "POST /{BUCKET}/live/key HTTP/1.1\r\nHost: h\r\nAccept: */*\r\nTransfer-Encoding: chunked\r\n"
    );
    let first = format!("{head}Expect: 100-continue\r\n\r\n");
    let second =
        format!("{head}Authorization: Bearer {}\r\n\r\n4\r\nrest\r\n0\r\n\r\n", origin.token);
    for address in addresses(&origin) {
        for (with_head, after_second, resets, status) in [
            ("1\r\nx\r\n", "", false, "400"),
            ("", "1\r\nx\r\n", false, "400"),
            ("", "0\r\n\r\n", false, "400"),
            ("", "", true, "400"),
            ("", "", false, "200"),
        ] {
            origin.cluster.client().put(BUCKET, "live/key", "earlier").await.unwrap();
            // An earlier run, which ended before its second request, has no bearing.
            answer(&mut send_to(address, (first.clone() + "1\r\nx\r\n").as_bytes()).await).await;

            let mut challenged = send_to(address, (first.clone() + with_head).as_bytes()).await;
            assert_eq!(&answer(&mut challenged).await[9..12], "401");
            let mut put = send_to(address, second.as_bytes()).await;
            // A put that did not wait for the first connection would now be stored.
            sleep(Duration::from_millis(100)).await;
            challenged.write_all(after_second.as_bytes()).await.unwrap();
            if resets {
                challenged.set_zero_linger().unwrap();
            }
            drop(challenged);
            let answer = answer(&mut put).await;
            assert_eq!(&answer[9..12], status, "{answer}");
            let wanted = if status == "200" { "rest" } else { "earlier" };
            assert_eq!(origin.stored("key").await.unwrap(), wanted);
        }
    }
}

/// So it is for a process that has started between the sink's two requests.
#[tokio::test]
async fn a_curl_sinks_put_is_refused_where_its_challenge_is_unknown() {
    let origin = Origin::new("").await;
    let basic = format!("Basic {}", BASE64_STANDARD.encode(format!("user:{}", origin.token)));
    let bearer = format!("Bearer {}", origin.token);
    for address in addresses(&origin) {
        for (credentials, agent, status, stored) in [
            (&basic, "", "400", "earlier"),
            (&basic, "User-Agent: uploader\r\n", "200", "rest"),
            (&bearer, "", "200", "rest"),
        ] {
            origin.cluster.client().put(BUCKET, "live/key", "earlier").await.unwrap();
            let put = format!(
                "POST /{BUCKET}/live/key HTTP/1.1\r\nHost: h\r\nAccept: */*\r\n{agent}\
                 Transfer-Encoding: chunked\r\nAuthorization: {credentials}\r\n\r\n4\r\nrest\r\n0\r\n\r\n"
            );
            let answer = answer(&mut send_to(address, put.as_bytes()).await).await;
            assert_eq!(&answer[9..12], status, "{answer}");
            assert_eq!(origin.stored("key").await.unwrap(), stored);
        }
    }
}

#[tokio::test]
async fn clients_that_wait_for_each_answer_may_keep_their_connections_and_share_a_key() {
    let origin = Origin::new("").await;
    let headers = "User-Agent: python-requests/2.32\r\nAccept: */*\r\nConnection: keep-alive\r\n";
    let put = write(&origin, "PUT", headers, "x");
    let client = async |address| {
        let mut stream = TcpStream::connect(address).await.unwrap();
        for _ in 0..50 {
            stream.write_all(put.as_bytes()).await.unwrap();
            let answer = answer(&mut stream).await;
            assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
        }
    };
    futures::future::join_all(addresses(&origin).repeat(4).into_iter().map(client)).await;
}

#[tokio::test]
async fn the_options_of_a_balancers_front_are_refused_with_the_step_to_take() {
    for words in [
        "cluster balancer haproxy --front 127.0.0.1:1",
        "cluster balancer nginx --largest-segment 0",
        "front --beside 1,2 --endpoints 127.0.0.1:1",
    ] {
        let error = fails(&mut shardwright(words)).await;
        assert!(error.contains("each encoder") && error.contains("`shardwright front`"), "{error}");
    }
}
