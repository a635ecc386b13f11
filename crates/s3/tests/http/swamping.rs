//! A crowd of clients whose refused bodies would fill the server's link.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use shardwright_api::Error;
use shardwright_s3::Limits;

use crate::access::encoder;
use crate::client::{Request, Server, request};

fn start() -> Server {
    Server::within(Limits { is_loopback_a_link: true, ..Limits::default() })
}

fn put() -> Request {
    request("PUT /pail/live/a").body(vec![7; 64 << 10])
}

/// Has a crowd refused until one of its bodies is left unread.
fn swamp(server: &Server) {
    server.memory.state.lock().failure = Some(Error::Overloaded);
    let (bytes, was_spared) = (put().bytes(), AtomicBool::new(false));
    let insist = || {
        while !was_spared.load(Ordering::Relaxed) {
            let mut connection = server.connect();
            let mut sender = connection.0.get_ref().try_clone().unwrap();
            let answer = thread::scope(|scope| {
                scope.spawn(|| _ = sender.write_all(&bytes));
                connection.answer(false).expect_error(503, "SlowDown")
            });
            if answer.headers.contains_key("connection") {
                // A server that went on reading would take all of this.
                assert!(sender.write_all(&vec![0; 64 << 20]).is_err());
                was_spared.store(true, Ordering::Relaxed);
            }
        }
    };
    thread::scope(|scope| (0..64).for_each(|_| _ = scope.spawn(insist)));
    server.memory.state.lock().failure = None;
}

#[test]
fn a_crowd_gets_slow_down_without_sending_its_bodies_and_is_served_afterwards() {
    let server = start();
    swamp(&server);
    server.send(put()).expect(200);
    assert_eq!(server.send(request("GET /pail/live/a")).expect(200).body, put().body);
}

#[test]
fn a_challenged_sink_keeps_the_connection_that_has_its_body() {
    let server = start();
    let with_token = encoder(&server);
    swamp(&server);
    let mut connection = server.connect();
    for (put, status) in [(put().anonymous(), 401), (with_token("PUT /pail/live/a"), 200)] {
        let put = put.header("user-agent", "GStreamer").header("connection", "Keep-Alive");
        connection.write(&put.without("x-amz-content-sha256").bytes());
        connection.answer(false).expect(status);
    }
    assert_eq!(server.send(request("GET /pail/live/a")).expect(200).body, put().body);
}
