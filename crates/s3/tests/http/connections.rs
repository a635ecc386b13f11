//! Clients that are slow, silent, cut off, or refused halfway through.

use std::io::Write;
use std::thread::sleep;
use std::time::Duration;

use shardwright_api::Error;
use shardwright_s3::Limits;

use crate::client::{Server, request};

const MOMENT: Duration = Duration::from_millis(500);

#[test]
fn a_body_cut_short_stores_nothing() {
    let server = Server::start();
    let put =
        request("PUT /pail/a").body("123456789").header("x-amz-content-sha256", "UNSIGNED-PAYLOAD");
    let mut connection = server.connect();
    connection.write(put.bytes().split_last().unwrap().1);
    connection.stop_writing();
    connection.answer(false).expect_error(400, "IncompleteBody");
    assert_eq!(server.position(), 1);
}

#[test]
fn a_stalled_body_times_out() {
    let server = Server::within(Limits { stall_timeout: MOMENT, ..Limits::default() });
    let mut connection = server.connect();
    connection.write(&request("PUT /pail/a").body("never sent").head_bytes());
    connection.answer(false).expect_error(400, "RequestTimeout");
    assert_eq!((connection.rest(), server.position()), (vec![], 1));
}

#[test]
fn stalled_headers_time_out() {
    let server = Server::within(Limits { header_timeout: 4 * MOMENT, ..Limits::default() });
    let (mut silent, mut slow) = (server.connect(), server.connect());
    slow.write(b"GET / HTTP/1.1\r\nhost");
    assert_eq!([silent.rest(), slow.rest()], [b"", b""]);
}

#[test]
fn a_client_that_stops_reading_loses_its_place() {
    let server = Server::within(Limits { stall_timeout: 4 * MOMENT, ..Limits::default() });
    let value = vec![7; 48 << 20];
    server.send(request("PUT /pail/a").body(&value)).expect(200);
    let mut stalled = server.connect();
    stalled.write(&request("GET /pail/a").bytes());
    // Reading would end the stall, so only a write can show that the server has hung up.
    let has_hung_up = |_| {
        sleep(MOMENT);
        stalled.0.get_mut().write_all(b"\r\n").is_err()
    };
    assert!((0..40).any(has_hung_up));
    assert!(stalled.rest().len() < value.len());
}

#[test]
fn a_connection_beyond_the_limit_takes_the_place_of_an_idle_one() {
    let server = Server::within(Limits { connections: 1, ..Limits::default() });
    let (mut first, mut second) = (server.connect(), server.connect());
    second.write(&request("GET /").bytes());
    second.answer(false).expect(200);
    assert_eq!(first.rest(), b"");
}

#[test]
fn strangers_take_each_others_connections_and_not_those_of_a_key() {
    let server = Server::within(Limits { connections: 8, ..Limits::default() });
    let mut honest = server.connect();
    let mut ask = || {
        honest.write(&request("GET /").bytes());
        honest.answer(false).expect(200);
    };
    ask();
    let mut strangers: Vec<_> = (0..100).map(|_| server.connect()).collect();
    server.send(request("GET /")).expect(200);
    strangers[..90].iter_mut().for_each(|stranger| assert_eq!(stranger.rest(), b""));
    ask();
}

/// Whether a viewer keeps its connection while another anonymous client opens many. Each begins a
/// connection with what `opening` makes of its address, and the server trusts `proxy`.
fn viewer_outlasts_stranger(proxy: &str, opening: fn(&str) -> String) -> bool {
    let server = Server::behind(&[proxy.into()], Limits { connections: 8, ..Limits::default() });
    let visit = |address| {
        let mut connection = server.connect();
        connection.write(opening(address).as_bytes());
        connection.answer(false).expect(200);
        connection
    };
    let mut viewer = visit("192.0.2.1");
    let _stranger: Vec<_> = (0..40).map(|_| visit("192.0.2.66")).collect();
    let last = b"GET /shardwright/health HTTP/1.1\r\nconnection: close\r\n\r\n";
    viewer.0.get_mut().write_all(last).is_ok() && viewer.rest().starts_with(b"HTTP/1.1 200")
}

#[test]
fn only_a_trusted_proxy_can_tell_its_clients_apart() {
    const HEAD: &str = "GET /shardwright/health HTTP/1.1\r\n";
    let forwarded = |address: &str| format!("{HEAD}x-forwarded-for: {address}\r\n\r\n");
    assert!(viewer_outlasts_stranger("127.0.0.0/8", forwarded));
    assert!(!viewer_outlasts_stranger("10.0.0.0/8", forwarded));

    // A proxy that passes bytes on unread does not vouch for the headers among them.
    assert!(viewer_outlasts_stranger("127.0.0.1", |address| {
        format!("PROXY TCP4 {address} 127.0.0.1 1 2\r\n{HEAD}x-forwarded-for: 192.0.2.1\r\n\r\n")
    }));
    let untrusted = Server::start();
    let mut connection = untrusted.connect();
    connection.write(format!("PROXY TCP4 192.0.2.1 127.0.0.1 1 2\r\n{HEAD}\r\n").as_bytes());
    assert!(connection.rest().starts_with(b"HTTP/1.1 400"));
}

#[test]
fn requests_that_never_end_do_not_keep_a_new_client_out() {
    let server = Server::within(Limits { connections: 4, ..Limits::default() });
    let follow = |_| {
        let mut follower = server.connect();
        follower.write(&request("GET /shardwright/log?follow=true").bytes());
        follower.answer(true).expect(200);
        follower
    };
    let _followers: Vec<_> = (0..8).map(follow).collect();
    server.send(request("PUT /pail/a").body("value")).expect(200);
}

#[test]
fn a_document_of_countless_elements_is_refused_before_it_is_parsed() {
    let server = Server::start();
    let parts = "<Part/>".repeat(500_000);
    let document = format!("<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>");
    let answer = server.send(request("POST /pail/a?uploadId=0000000000000001").body(document));
    assert!(answer.expect_error(400, "MalformedXML").text().contains("170000 tags"));
}

#[test]
fn a_client_that_sends_everything_before_reading_sees_its_refusal() {
    let server = Server::start();
    server.memory.state.lock().failure = Some(Error::Overloaded);
    let mut connection = server.connect();
    for (size, closes) in [(4 << 20, false), (0, false), (48 << 20, true)] {
        connection.write(&request("PUT /pail/a").body(vec![0; size]).bytes());
        let answer = connection.answer(false).expect_error(503, "SlowDown");
        assert_eq!(answer.headers.contains_key("connection"), closes);
    }
}

#[test]
fn a_client_that_asks_first_is_refused_before_it_sends() {
    let server = Server::start();
    let put = request("PUT /pail/a").body("value").header("expect", "100-continue");
    let mut connection = server.connect();
    connection.write(&put.head_bytes());
    connection.answer(false).expect(100);
    connection.write(&put.body);
    connection.answer(false).expect(200);

    server.memory.state.lock().failure = Some(Error::Full);
    connection.write(&put.head_bytes());
    assert_eq!(connection.answer(false).expect(507).headers["connection"], "close");
}
