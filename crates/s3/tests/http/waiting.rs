//! Reads that wait: their connections carry on as usual, and waiting gains them no rights.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::Duration;

use shardwright_s3::Limits;

use crate::access::{open_by_acl, set_acl};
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

fn until_a_lookup_is_held(server: &Server) {
    let is_looking = |_| {
        sleep(Duration::from_millis(10));
        server.memory.holds_lookups.receiver_count() > 0
    };
    assert!((0..6000).any(is_looking));
}

#[test]
fn a_slow_lookup_does_not_outlast_the_readers_right() {
    type Ending = fn(&Server);
    let close: Ending = |server| set_acl(server, "private");
    let expire: Ending = |_| sleep(Duration::from_secs(9));
    let revoke: Ending = |server| {
        let mut state = server.memory.state.lock();
        std::sync::Arc::make_mut(&mut state.keyring).retired.insert("key".into());
    };
    for (number, end) in [close, expire, revoke].into_iter().enumerate() {
        let server = Server::start();
        open_by_acl(&server);
        server.send(request("PUT /pail/a").body("secret")).expect(200);
        let read = match number {
            0 => request("GET /pail/a").anonymous(),
            1 => request("GET /pail/a").presigned(8),
            _ => request("GET /pail/a"),
        };
        server.memory.holds_lookups.send_replace(true);
        let mut connection = server.connect();
        connection.write(&read.header("prefer", "wait=300").bytes());
        until_a_lookup_is_held(&server);
        end(&server);
        server.memory.holds_lookups.send_replace(false);
        connection.answer(false).expect(403);
    }
}

#[test]
fn reads_that_are_woken_again_and_again_do_not_keep_a_new_client_out() {
    let server = Server::within(Limits { connections: 4, ..Limits::default() });
    server.send(request("PUT /pail/a")).expect(200);
    let (read, is_done) =
        (waiting("GET /pail/a").header("if-none-match", "*"), AtomicBool::new(false));
    let wait = |_| {
        let mut connection = server.connect();
        connection.0.get_mut().write_all(&read.bytes()).ok();
        connection
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            for _ in (0..2000).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                server.memory.wake_readers();
                sleep(Duration::from_millis(50));
            }
        });
        let _waiting: Vec<_> = (0..8).map(wait).collect();
        server.send(request("GET /shardwright/health").anonymous()).expect(200);
        is_done.store(true, Ordering::Relaxed);
    });
}
