//! A connection carries on as usual after one of its reads has waited.

use std::thread::sleep;
use std::time::Duration;

use crate::client::{Request, Server, request};

fn waiting(line: &str) -> Request {
    request(line).header("prefer", "wait=300")
}

fn until_one_waits(server: &Server) {
    for _ in 0..6000 {
        let metrics = server.send(request("GET /shardwright/metrics")).text();
        if metrics.contains("shardwright_waiting_reads 1") {
            return;
        }
        sleep(Duration::from_millis(10));
    }
    panic!("no read waits");
}

#[test]
fn requests_that_are_sent_before_during_and_after_a_wait_are_answered_in_order() {
    let server = Server::start();
    // The first answer does not fit in the socket, so it is still being sent when the wait begins.
    let large = "x".repeat(16 << 20);
    server.send(request("PUT /pail/large").body(&large)).expect(200);
    let mut connection = server.connect();
    let pipeline = [request("GET /pail/large"), waiting("GET /pail/a"), waiting("HEAD /pail/b")];
    connection.write(&pipeline.map(|request| request.bytes()).concat());
    assert!(connection.answer(false).expect(200).text() == large);

    until_one_waits(&server);
    server.send(request("PUT /pail/a").body("first")).expect(200);
    assert_eq!(connection.answer(false).expect(200).text(), "first");

    until_one_waits(&server);
    connection.write(&request("GET /pail/b").bytes());
    server.send(request("PUT /pail/b").body("second")).expect(200);
    connection.answer(true).expect(200);
    assert_eq!(connection.answer(false).expect(200).text(), "second");

    connection.write(&request("PUT /pail/c").body("third").bytes());
    connection.answer(false).expect(200);
}

#[test]
fn a_connection_that_was_to_be_closed_is_closed_after_the_wait() {
    let server = Server::start();
    let closing = waiting("GET /pail/a").header("connection", "close").bytes();
    let old = String::from_utf8(waiting("GET /pail/b").bytes()).unwrap();
    for (key, bytes) in [("a", closing), ("b", old.replace("HTTP/1.1", "HTTP/1.0").into_bytes())] {
        let mut connection = server.connect();
        connection.write(&bytes);
        until_one_waits(&server);
        server.send(request(&format!("PUT /pail/{key}")).body("frames")).expect(200);
        let answer = String::from_utf8(connection.rest()).unwrap();
        let says_so = answer.starts_with("HTTP/1.0 200") || answer.contains("connection: close");
        assert!(says_so && answer.ends_with("frames"), "{answer}");
    }
}
