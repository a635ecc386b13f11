//! What requests hold, and what crosses the link, while they wait for a busy service.

use std::io::Write;
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::json;
use shardwright_api::Error;
use socket2::SockRef;

use crate::client::{Connection, Request, Server, request};

/// Sends each of some requests on a connection of its own, and waits until the service holds them all.
fn hold(server: &Server, request: &Request, count: usize) -> Vec<Connection> {
    let (before, began) = (server.memory.state.lock().held, Instant::now());
    server.memory.is_busy.send_replace(true);
    let mut connections = Vec::from_iter((0..count).map(|_| server.connect()));
    connections.iter_mut().for_each(|it| it.write(&request.bytes()));
    while server.memory.state.lock().held < before + count {
        assert!(began.elapsed() < Duration::from_secs(50), "some do not reach the service");
        sleep(Duration::from_millis(10));
    }
    connections
}

fn release(server: &Server, connections: Vec<Connection>) {
    server.memory.is_busy.send_replace(false);
    connections.into_iter().for_each(|mut it| _ = it.answer(false).expect(200));
}

/// The pool has room for 16 that are being built.
#[test]
fn listings_that_wait_for_the_link_leave_room_for_other_documents() {
    let server = Server::start();
    let listings = hold(&server, &request("GET /pail?list-type=2"), 50);
    server.send(request("GET /shardwright/keys")).expect(200);
    release(&server, listings);
}

#[test]
fn only_so_many_requests_for_tokens_are_under_way() {
    let server = Server::start();
    let grant = json!({ "right": "write", "buckets": ["pail"], "prefix": "live/" });
    let wanted = json!({ "kind": "token", "grant": grant });
    let create = request("POST /shardwright/keys").body(wanted.to_string());
    let under_way = hold(&server, &create, 131);
    server.send(create.clone()).expect_error(503, "SlowDown");
    release(&server, under_way);
    server.send(create).expect(200);
    assert_eq!(server.memory.state.lock().tokens.len(), 132);
}

/// Sends an upload of 1 MiB that has to wait. Returns how much was taken meanwhile, and whether its answer closes.
fn upload_after_a_wait(server: &Server, holds_bodies_back: bool) -> (usize, bool) {
    server.memory.state.lock().holds_bodies_back = holds_bodies_back;
    // The port follows the service whenever it accepts a connection.
    server.send(request("HEAD /pail")).expect(200);
    server.memory.is_busy.send_replace(true);
    let (mut connection, value) = (server.connect(), vec![7; 1 << 20]);
    let put = request("PUT /pail/a").body(&value).bytes();
    let (stream, mut taken) = (connection.0.get_mut(), 0);
    SockRef::from(&*stream).set_send_buffer_size(4096).unwrap();
    stream.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    while let Ok(bytes) = stream.write(&put[taken..taken + 1024]) {
        taken += bytes;
    }
    stream.set_write_timeout(None).unwrap();
    SockRef::from(&*stream).set_send_buffer_size(1 << 20).unwrap();
    server.memory.is_busy.send_replace(false);
    connection.write(&put[taken..]);
    let closes = connection.answer(false).expect(200).headers.contains_key("connection");
    assert!(server.send(request("GET /pail/a")).expect(200).body == value);
    (taken, closes)
}

#[test]
#[cfg(target_os = "linux")]
fn a_body_that_waits_for_a_full_link_stays_with_its_client() {
    let server = Server::start();
    let outcomes = [true, false].map(|is_full| upload_after_a_wait(&server, is_full));
    assert!(matches!(outcomes, [(..25_000, true), (30_000.., false)]), "{outcomes:?}");
}

#[test]
fn a_client_that_repeats_a_refused_read_at_once_is_held() {
    let server = Server::start();
    server.memory.state.lock().failure = Some(Error::Overloaded);
    let (mut connection, get) = (server.connect(), request("GET /pail/a").bytes());
    let is_held = |_| {
        let began = Instant::now();
        connection.write(&get);
        connection.answer(false).expect_error(503, "SlowDown");
        began.elapsed() >= Duration::from_millis(750)
    };
    assert!((0..1000).any(is_held));
}
