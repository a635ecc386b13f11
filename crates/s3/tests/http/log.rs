//! The log, status and health.

use std::io::{ErrorKind, Read};

use serde_json::json;
use shardwright_api::Position;

use crate::client::{Server, request};

fn append(server: &Server, value: &str) -> serde_json::Value {
    server.send(request("POST /shardwright/log").body(value)).expect(200).json()
}

fn positions(server: &Server, query: &str) -> Vec<u64> {
    let text = server.send(request(&format!("GET /shardwright/log?{query}"))).expect(200).text();
    text.lines().map(|line| position(line.as_bytes())).collect()
}

fn position(line: &[u8]) -> u64 {
    serde_json::from_slice::<serde_json::Value>(line).unwrap()["position"].as_u64().unwrap()
}

#[test]
fn every_kind_of_line_is_pinned() {
    let server = Server::start();
    for line in ["PUT /pail/a%22", "DELETE /pail/a%22", "DELETE /pail", "POST /shardwright/log"] {
        assert!(server.send(request(line)).status < 300);
    }
    assert_eq!(
        server.send(request("DELETE /shardwright/log?before=1")).json(),
        json!({"position": 6})
    );
    assert_eq!(
        server.send(request("GET /shardwright/log")).text(),
        r#"{"position":1,"op":"create_bucket","bucket":"pail"}
{"position":2,"op":"put","bucket":"pail","key":"a\"","size":0,"etag":"d41d8cd98f00b204e9800998ecf8427e"}
{"position":3,"op":"delete","bucket":"pail","key":"a\""}
{"position":4,"op":"delete_bucket","bucket":"pail"}
{"position":5,"op":"append","size":0,"etag":"d41d8cd98f00b204e9800998ecf8427e"}
{"position":6,"op":"trim","before":1}
"#
    );
}

#[test]
fn a_retry_appends_once() {
    let server = Server::start();
    let keyed = |value| request("POST /shardwright/log").header("idempotency-key", "k").body(value);
    for _ in 0..2 {
        assert_eq!(server.send(keyed("one")).json(), json!({"position": 2}));
    }
    server.refuses(keyed("two"), 409, "IdempotencyMismatch");
    server.refuses(keyed("two").header("idempotency-key", "k".repeat(257)), 400, "InvalidArgument");
    assert_eq!(server.send(request("GET /shardwright/log/2")).text(), "one");
}

#[test]
fn what_is_no_longer_there_is_gone() {
    let server = Server::start();
    for _ in 0..2 {
        server.send(request("PUT /pail/a")).expect(200);
    }
    server.refuses(request("GET /shardwright/log/2"), 410, "Gone");
    server.refuses(request("GET /shardwright/log/9"), 404, "NoSuchPosition");
    server.refuses(request("DELETE /shardwright/log"), 400, "InvalidArgument");
    server.send(request("DELETE /shardwright/log?before=3")).expect(200);
    for query in ["from=2", "from=2&follow=true"] {
        let behind = server.send(request(&format!("GET /shardwright/log?{query}"))).expect(410);
        assert_eq!(behind.json()["oldest"], 3);
    }
    assert_eq!(positions(&server, ""), [3, 4], "a reader that names no position gets the oldest");
}

#[test]
fn a_filter_shows_only_its_lines_and_only_those_count_against_the_limit() {
    let server = Server::start();
    for line in ["PUT /pail/a/1", "PUT /pail/b", "PUT /tub", "PUT /tub/a/1", "DELETE /pail/a/1"] {
        assert!(server.send(request(line)).status < 300);
    }
    append(&server, "x");
    assert_eq!(positions(&server, "bucket=pail"), [1, 2, 3, 6]);
    assert_eq!(positions(&server, "bucket=pail&prefix=a&limit=2"), [2, 6]);
    assert_eq!(positions(&server, "bucket=pai"), [0; 0]);
    for bad in ["prefix=a", "bucket=", "bucket=pail&op=append", "bucket=pail%2Fa", "heartbeat=-1"] {
        server.refuses(request(&format!("GET /shardwright/log?{bad}")), 400, "InvalidArgument");
    }
}

#[test]
fn heartbeats_pass_over_hidden_lines_and_go_only_to_those_who_ask() {
    let server = Server::start();
    let [mut asking, mut plain] = ["bucket=tub&heartbeat=1", "op=append"].map(|query| {
        let mut follower = server.connect();
        follower
            .write(&request(&format!("GET /shardwright/log?follow=true&limit=1&{query}")).bytes());
        follower.answer(true).expect(200);
        follower
    });
    server.send(request("PUT /pail/a")).expect(200);
    let heartbeat = |at: u64| format!("{{\"position\":{at},\"op\":\"heartbeat\"}}\n").into_bytes();
    let mut after =
        |at| std::iter::repeat_with(|| asking.chunk()).find(|it| *it != heartbeat(at)).unwrap();
    assert_eq!(after(1), heartbeat(2));
    server.send(request("PUT /tub")).expect(200);
    assert!(after(2).starts_with(br#"{"position":3,"op":"create_bucket""#));
    append(&server, "x");
    assert_eq!(position(&plain.chunk()), 4);
}

#[test]
fn limits_hold_across_pages() {
    let server = Server::start();
    let mut connection = server.connect();
    for _ in 0..2100 {
        connection.write(&request("POST /shardwright/log").bytes());
        connection.answer(false).expect(200);
    }
    assert_eq!(positions(&server, "from=0"), Vec::from_iter(1..=1000));
    assert_eq!(positions(&server, "from=5&limit=1500"), Vec::from_iter(5..1505));
    assert_eq!(positions(&server, "op=append&limit=9999"), Vec::from_iter(2..=2101));
    assert_eq!(positions(&server, "from=2102"), [0; 0]);
}

#[test]
fn a_follower_of_appends_waits_out_other_writes() {
    let server = Server::start();
    let mut follower = server.connect();
    follower.write(&request("GET /shardwright/log?follow=true&op=append&limit=3").bytes());
    follower.answer(true).expect(200);
    for expected in [3, 5, 7] {
        server.send(request("PUT /pail/a")).expect(200);
        assert_eq!(append(&server, "x")["position"], expected);
        assert_eq!(position(&follower.chunk()), expected);
    }
    assert_eq!(follower.chunk(), b"");
    let log_reads = server.memory.state.lock().log_reads;
    assert!(log_reads <= server.position(), "the follower spun");
}

#[test]
fn a_log_of_several_pages_ends_as_its_version_of_http_requires() {
    let server = Server::start();
    let text = String::from_utf8(request("GET /shardwright/log?follow=true&limit=2").bytes());
    let new = text.unwrap();
    let old = new.replace(" HTTP/1.1\r\n", " HTTP/1.0\r\nconnection: keep-alive\r\n");
    let [mut chunked, mut plain] = [new.repeat(2), old].map(|requests| {
        let mut follower = server.connect();
        follower.write(requests.as_bytes());
        follower.answer(true).expect(200);
        follower
    });
    append(&server, "x");
    let lines = [chunked.chunk(), chunked.chunk()];
    assert_eq!(lines.each_ref().map(|line| position(line)), [1, 2]);
    assert_eq!(chunked.chunk(), b"");
    chunked.answer(true).expect(200);
    assert_eq!(plain.rest(), lines.concat());
}

#[test]
fn a_follower_that_is_overtaken_by_a_trim_is_cut_off() {
    let server = Server::start();
    let mut follower = server.connect();
    follower.write(&request("GET /shardwright/log?follow=true&from=2").bytes());
    follower.answer(true).expect(200);
    server.memory.state.lock().oldest = Position(3);
    append(&server, "x");
    assert_eq!(follower.rest(), b"", "neither a line nor a proper end");
}

#[test]
fn in_http_1_0_a_read_that_is_cut_off_does_not_end_like_a_whole_one() {
    for is_trimmed in [false, true] {
        let server = Server::start();
        let read = request("GET /shardwright/log?follow=true&from=2&limit=1").bytes();
        let read = String::from_utf8(read).unwrap().replace("HTTP/1.1", "HTTP/1.0");
        let mut reader = server.connect();
        reader.write(read.as_bytes());
        reader.answer(true).expect(200);
        server.memory.state.lock().oldest = Position(if is_trimmed { 3 } else { 1 });
        append(&server, "x");
        let mut rest = Vec::new();
        let end = reader.0.read_to_end(&mut rest).map_err(|error| error.kind());
        let expected = if is_trimmed { Err(ErrorKind::ConnectionReset) } else { Ok(2) };
        assert_eq!(end.map(|_| if rest.is_empty() { 0 } else { position(&rest) }), expected);
    }
}

#[test]
fn only_health_is_unsigned() {
    let server = Server::start();
    server.send(request("GET /shardwright/health").anonymous()).expect(200);
    assert_eq!(server.send(request("GET /shardwright/status")).json()["leader"], 3);
    for line in ["GET /shardwright/status", "POST /shardwright/log", "GET /shardwright/log/1"] {
        server.refuses(request(line).anonymous(), 403, "AccessDenied");
    }
}

#[test]
fn a_follower_gets_no_line_that_is_written_after_its_url_has_expired() {
    let server = Server::start();
    let mut follower = server.connect();
    follower.write(&request("GET /shardwright/log?follow=true").presigned(8).bytes());
    follower.answer(true).expect(200);
    assert_eq!(position(&follower.chunk()), 1);
    std::thread::sleep(std::time::Duration::from_secs(9));
    server.send(request("PUT /pail/late")).expect(200);
    let mut rest = [0; 1000];
    let count = std::io::Read::read(&mut follower.0, &mut rest).unwrap_or(0);
    assert_eq!(String::from_utf8_lossy(&rest[..count]), "");
}
