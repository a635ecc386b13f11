//! Clients that are slow, silent, cut off, or refused halfway through.

use std::io::{ErrorKind, Read};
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
    let limits = Limits { connections: 1, stall_timeout: 4 * MOMENT, ..Limits::default() };
    let server = Server::within(limits);
    let value = vec![7; 48 << 20];
    server.send(request("PUT /pail/a").body(&value)).expect(200);
    let mut stalled = server.connect();
    stalled.write(&request("GET /pail/a").bytes());
    server.send(request("HEAD /pail/a")).expect(200);
    assert!(stalled.rest().len() < value.len());
}

#[test]
fn connections_beyond_the_limit_wait() {
    let server = Server::within(Limits { connections: 1, ..Limits::default() });
    let (first, mut second) = (server.connect(), server.connect());
    second.write(&request("GET /").bytes());
    second.0.get_ref().set_read_timeout(Some(MOMENT)).unwrap();
    assert_eq!(second.0.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    second.0.get_ref().set_read_timeout(Some(100 * MOMENT)).unwrap();
    drop(first);
    second.answer(false).expect(200);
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
