//! Clients that are slow, silent, cut off, or refused halfway through.

use std::io::{BufRead, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::json;
use shardwright_api::Error;
use shardwright_s3::Limits;

use crate::client::{Connection, Request, Server, request};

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
fn a_head_that_trickles_in_behind_a_held_answer_times_out() {
    let server = Server::within(Limits { header_timeout: 4 * MOMENT, ..patient() });
    let mut slow = server.connect();
    let write = "DELETE /pail/a HTTP/1.1\r\nauthorization: Bearer false\r\n\r\n";
    slow.write(format!("{write}GET / HTTP/1.1\r\ncookie: {}", "c".repeat(20_000)).as_bytes());
    let has_hung_up = |_| {
        sleep(Duration::from_millis(10));
        slow.0.get_mut().write_all(b"c").is_err()
    };
    assert!((0..6000).any(has_hung_up));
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
fn a_client_that_reads_far_less_than_its_socket_holds_keeps_its_place() {
    let server = Server::within(Limits { stall_timeout: 8 * MOMENT, ..Limits::default() });
    let value = vec![7; 48 << 20];
    server.send(request("PUT /pail/a").body(&value)).expect(200);
    let mut slow = server.connect();
    slow.write(&request("GET /pail/a").header("connection", "close").bytes());
    let mut piece = [0; 16 << 10];
    for _ in 0..70 {
        slow.0.read_exact(&mut piece).unwrap();
        sleep(MOMENT / 5);
    }
    assert!(70 * piece.len() + slow.rest().len() > value.len());
}

#[test]
fn a_download_leaves_its_connection_as_its_head_says() {
    let server = Server::start();
    server.send(request("PUT /pail/a").body("value")).expect(200);
    let get = |version: &str, wish: &str| {
        let text = String::from_utf8(request("GET /pail/a").bytes()).unwrap();
        text.replace(" HTTP/1.1\r\n", &format!(" HTTP/{version}\r\n{wish}"))
    };
    let kept = get("1.1", "") + &get("1.0", "Connection: Keep-Alive\r\n");
    for last in [get("1.0", ""), get("1.1", "Connection: Close\r\n")] {
        let mut connection = server.connect();
        connection.write((kept.repeat(50) + &last + &kept).as_bytes());
        for _ in 0..101 {
            assert_eq!(connection.answer(false).expect(200).text(), "value");
        }
        assert_eq!(connection.rest(), b"");
    }
}

#[test]
fn a_stop_lets_each_connection_that_was_used_lately_make_a_last_request() {
    let last_request_wait = Duration::from_secs(3600);
    let server = Server::within(Limits { last_request_wait, ..Limits::default() });
    server.send(request("PUT /pail/large").body(vec![7; 48 << 20])).expect(200);
    let [mut new, mut used, mut downloading] = [(); 3].map(|()| server.connect());
    used.write(&request("GET /").bytes());
    used.answer(false).expect(200);
    downloading.write(&request("GET /pail/large").bytes());
    downloading.0.fill_buf().unwrap();

    server.stop.notify_one();
    sleep(2 * MOMENT);
    while TcpStream::connect(server.address).is_ok() {
        sleep(MOMENT);
    }
    downloading.answer(false).expect(200);
    for connection in [&mut new, &mut used, &mut downloading] {
        connection.write(&request("PUT /pail/a").body("value").bytes());
        assert_eq!(connection.answer(false).expect(200).headers["connection"], "close");
    }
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

fn patient() -> Limits {
    let hour = Duration::from_secs(3600);
    Limits { header_timeout: hour, stall_timeout: hour, drain_timeout: hour, ..Limits::default() }
}

/// A server that has four more places for other connections that stall.
fn with_places_for_uploads(arriving_uploads: usize) -> Server {
    Server::within(Limits { arriving_uploads, stalled_connections: 4, ..patient() })
}

/// Opens connections that send only `part` of a request, until the first has been closed.
fn stall_until_one_is_cut(server: &Server, part: &str) {
    let mut first = server.connect();
    first.write(part.as_bytes());
    first.0.get_ref().set_read_timeout(Some(MOMENT / 5)).unwrap();
    let mut others = Vec::new();
    // A read that has a timeout is interrupted if the process is stopped and continued.
    let is_open = |kind| matches!(kind, ErrorKind::WouldBlock | ErrorKind::Interrupted);
    while first.0.fill_buf().is_err_and(|error| is_open(error.kind())) {
        assert!(others.len() < 120, "{part:?} has kept its connection");
        others.push(server.connect());
        others.last_mut().unwrap().write(part.as_bytes());
    }
    assert_eq!(first.rest(), b"");
}

#[test]
fn only_so_many_connections_may_stall_within_a_request_and_a_key_keeps_its_own() {
    let server = with_places_for_uploads(1);
    let mut honest = server.connect();
    let delete =
        request("POST /pail?delete").body("<Delete><Object><Key>a</Key></Object></Delete>");
    let delete = delete.header("expect", "100-continue");
    honest.write(&delete.head_bytes());
    honest.answer(false).expect(100);
    let upload = begin_upload(&server);
    stall_until_one_is_cut(&server, "GET /pail/a HTTP/1.1\r\nhost");
    stall_until_one_is_cut(&server, "PUT /pail/a HTTP/1.1\r\ncontent-length: 1\r\n\r\n");
    end_upload(upload);
    honest.write(&delete.body);
    honest.answer(false).expect(200);
}

/// Begins an upload, and returns once the server has asked for its body, "value".
fn begin_upload(server: &Server) -> Connection {
    begin(server, request("PUT /pail/a").body("value"))
}

/// The same, but its signature cannot be checked until its body has arrived.
fn begin_unverified_upload(server: &Server) -> Connection {
    begin(server, request("PUT /pail/a").body("value").without("x-amz-content-sha256"))
}

fn begin(server: &Server, put: Request) -> Connection {
    let mut connection = server.connect();
    connection.write(&put.header("expect", "100-continue").head_bytes());
    connection.answer(false).expect(100);
    connection
}

fn end_upload(mut connection: Connection) {
    connection.write(b"value");
    connection.answer(false).expect(200);
}

#[test]
fn strangers_that_stall_get_no_upload_cut() {
    let server = with_places_for_uploads(10);
    let uploads: Vec<_> = (0..8).map(|_| begin_upload(&server)).collect();
    stall_until_one_is_cut(&server, "GET /pail/a HTTP/1.1\r\nhost");
    uploads.into_iter().for_each(end_upload);
}

#[test]
fn strangers_who_know_no_key_get_no_upload_cut_whose_signature_needs_its_body() {
    let server = with_places_for_uploads(1);
    let upload = begin_unverified_upload(&server);
    stall_until_one_is_cut(&server, "GET /pail/a HTTP/1.1\r\nhost");
    end_upload(upload);
}

#[test]
fn other_connections_that_stall_borrow_the_places_that_no_upload_has() {
    let server = with_places_for_uploads(10);
    let begin_many = |count, begin: fn(&Server) -> Connection| {
        // The server looks for connections to close only so often.
        Vec::from_iter((0..count).inspect(|_| sleep(MOMENT / 8)).map(|_| begin(&server)))
    };
    begin_many(10, begin_unverified_upload).into_iter().for_each(end_upload);

    let mut borrowers = begin_many(10, begin_unverified_upload);
    let uploads = begin_many(8, begin_upload);
    assert_eq!(borrowers[0].rest(), b"");
    uploads.into_iter().for_each(end_upload);
}

#[test]
fn writes_that_queue_under_a_token_that_cannot_write_take_no_uploads_place() {
    for (right, is_revoked) in [("read", false), ("write", true)] {
        let server = with_places_for_uploads(1);
        let grant = json!({ "right": right, "buckets": ["pail"], "prefix": "" });
        let wanted = json!({ "kind": "token", "grant": grant }).to_string();
        let made = server.send(request("POST /shardwright/keys").body(wanted)).expect(200).json();
        let [id, token] = ["id", "secret"].map(|field| made[field].as_str().unwrap());
        if is_revoked {
            server.send(request(&format!("DELETE /shardwright/keys/{id}"))).expect(204);
        }
        let put = format!(
            "PUT /pail/a HTTP/1.1\r\nauthorization: Bearer {token}\r\ncontent-length: 1\r\n\r\n"
        );
        let mut queued = [server.connect(), server.connect()];
        queued.iter_mut().for_each(|connection| connection.write(put.as_bytes()));
        sleep(MOMENT);
        end_upload(begin_upload(&server));
    }
}

#[test]
fn a_read_that_waits_with_a_long_head_counts_as_stalled() {
    let server = with_places_for_uploads(1);
    let read = request("GET /pail/a").header("prefer", "wait=60");
    let read = read.header("cookie", "c".repeat(9000)).bytes();
    stall_until_one_is_cut(&server, &String::from_utf8(read).unwrap());
}

/// Only the first waits for its body. Each of the others waits for those before it.
#[test]
fn writes_that_queue_under_a_false_token_count_as_stalled() {
    let server = with_places_for_uploads(1);
    let put = "PUT /pail/a HTTP/1.1\r\nauthorization: Bearer false\r\ncontent-length: 1\r\n\r\n";
    stall_until_one_is_cut(&server, put);
}

#[test]
fn an_upload_beyond_the_limit_is_refused_at_its_start_and_none_is_cut_for_it() {
    let server = Server::within(Limits { arriving_uploads: 5, ..patient() });
    let mut uploads: Vec<_> = (0..4).map(|_| begin_upload(&server)).collect();
    let put = || request("PUT /pail/b").body("value");
    let mut asking = server.connect();
    asking.write(&put().header("expect", "100-continue").head_bytes());
    asking.answer(false).expect_error(503, "SlowDown");
    server.refuses(put(), 503, "SlowDown");

    end_upload(uploads.remove(0));
    server.send(put()).expect(200);
    uploads.into_iter().for_each(end_upload);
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
fn a_client_that_sends_a_refused_body_again_and_again_is_held_and_keeps_its_connection() {
    let server = Server::start();
    server.memory.state.lock().failure = Some(Error::Overloaded);
    let mut connection = server.connect();
    let put = request("PUT /pail/a").body(vec![0; 1 << 20]).bytes();
    let is_held = |_| {
        let began = Instant::now();
        connection.write(&put);
        connection.answer(false).expect_error(503, "SlowDown");
        began.elapsed() >= Duration::from_millis(750)
    };
    assert!((0..20).any(is_held));
    server.memory.state.lock().failure = None;
    connection.write(&put);
    connection.answer(false).expect(200);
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
