//! Copies that go wrong halfway, or take long. Real clients try the rest against real servers.

use std::time::Duration;

use shardwright_api::{Command, Condition, Key, Position};
use shardwright_s3::Limits;

use crate::client::{Connection, Request, Server, request};

fn copy(target: &str) -> Request {
    request(&format!("PUT /pail/{target}")).header("x-amz-copy-source", "/pail/a%20b")
}

/// A copy whose source has stopped yielding bytes, and that has been kept alive twice.
fn stuck(copy: Request) -> (Server, Connection) {
    let limits = Limits { keep_alive_time: Duration::from_millis(50), ..Limits::default() };
    let server = Server::within(limits);
    server.send(request("PUT /pail/a%20b").body("first")).expect(200);
    server.memory.holds_downloads.send_replace(true);
    let mut connection = server.connect();
    connection.write(&copy.bytes());
    connection.answer(true).expect(200);
    assert!(connection.chunk().starts_with(b"<?xml"));
    assert_eq!([connection.chunk(), connection.chunk()], [b" ", b" "]);
    (server, connection)
}

fn outcome(server: &Server, mut connection: Connection) -> String {
    server.memory.holds_downloads.send_replace(false);
    let element = std::iter::repeat_with(|| connection.chunk()).find(|chunk| chunk != b" ");
    String::from_utf8(element.unwrap()).unwrap()
}

#[test]
fn a_long_copy_keeps_its_client_waiting() {
    let (server, connection) = stuck(copy("c"));
    assert!(outcome(&server, connection).starts_with("<CopyObjectResult"));
    assert_eq!(server.send(request("GET /pail/c")).expect(200).text(), "first");
}

#[test]
fn a_source_that_changes_or_goes_stores_nothing() {
    let onto_itself = || copy("a%20b").header("x-amz-metadata-directive", "REPLACE");
    for (copy, method) in [(copy("c"), "PUT"), (copy("c"), "DELETE"), (onto_itself(), "PUT")] {
        let (server, connection) = stuck(copy);
        server.send(request(&format!("{method} /pail/a%20b")));
        assert!(outcome(&server, connection).starts_with("<Error><Code>ServiceUnavailable"));
        assert_eq!(server.position(), 3);
    }
}

#[test]
fn a_copy_onto_itself_undoes_no_write_that_is_ordered_just_before_it() {
    let replace = || copy("a%20b").header("x-amz-metadata-directive", "REPLACE");
    let copies = [
        copy("a%20b").header("x-amz-checksum-algorithm", "CRC32"),
        replace(),
        replace().header("if-match", "*"),
        replace().header("if-none-match", "\"another\""),
    ];
    for (copy, deletes) in copies.iter().flat_map(|copy| [(copy, false), (copy, true)]) {
        let server = Server::start();
        server.send(request("PUT /pail/a%20b").body("first")).expect(200);
        server.send(copy.clone()).expect(200);

        // The put has the same tag, as it would if only its headers differed.
        let (key, condition) =
            (Key { bucket: "pail".into(), key: "a b".into() }, Condition::Always);
        let mut state = server.memory.state.lock();
        let (info, value) = state.values[&Position(3)].clone();
        let command = match deletes {
            true => Command::Delete { key, condition },
            false => Command::Put { key, attributes: info.attributes, condition },
        };
        state.overtaking = Some((command, value));
        drop(state);
        server.send(copy.clone()).expect_error(503, "ServiceUnavailable");
        assert_eq!(server.position(), 4);
    }
}

#[test]
fn a_copy_onto_itself_keeps_to_its_own_condition() {
    let server = Server::start();
    let put = server.send(request("PUT /pail/a%20b").body("first")).expect(200);
    let tag = &*put.headers["etag"];
    let replace = || copy("a%20b").header("x-amz-metadata-directive", "REPLACE");
    for (name, value) in
        [("if-match", "\"another\""), ("if-none-match", "*"), ("if-none-match", tag)]
    {
        server.refuses(replace().header(name, value), 412, "PreconditionFailed");
    }
    server.refuses(
        replace().header("x-shardwright-lease", "0000000000000001"),
        501,
        "NotImplemented",
    );
    server.send(replace().header("if-match", tag)).expect(200);
}

#[test]
fn a_copy_that_outlasts_its_key_stores_nothing() {
    let (server, connection) = stuck(copy("c"));
    let heir = r#"{"kind": "key", "grant": {"right": "admin"}}"#;
    server.send(request("POST /shardwright/keys").body(heir)).expect(200);
    server.send(request("DELETE /shardwright/keys/key")).expect(204);
    assert!(outcome(&server, connection).starts_with("<Error><Code>InvalidAccessKeyId"));
    assert_eq!(server.position(), 2);
}

#[test]
fn a_second_condition_of_the_same_name_on_the_source_is_not_dropped() {
    let server = Server::start();
    let put = server.send(request("PUT /pail/a%20b").body("first")).expect(200);
    let (name, tag) = ("x-amz-copy-source-if-none-match", &put.headers["etag"]);
    // A signature covers the two lines as one.
    let one_line = copy("c").header(name, format!("\"another\",{tag}")).bytes();
    let one_line = String::from_utf8(one_line).unwrap();
    let mut connection = server.connect();
    connection
        .write(one_line.replace("\"another\",", &format!("\"another\"\r\n{name}: ")).as_bytes());
    connection.answer(false).expect_error(412, "PreconditionFailed");
}

#[test]
fn a_source_that_is_cut_short_stores_nothing() {
    let server = Server::start();
    server.send(request("PUT /pail/a%20b").body("first")).expect(200);
    server.memory.state.lock().cut_downloads = true;
    server.refuses(copy("c"), 503, "ServiceUnavailable");
}

#[test]
fn a_copy_is_no_larger_than_a_put() {
    let server = Server::within(Limits { value_bytes: 4, ..Limits::default() });
    server.send(request("PUT /pail/a%20b").body("four")).expect(200);
    server.send(copy("c")).expect(200);
    server.memory.state.lock().values.get_mut(&Position(2)).unwrap().1 = "large".into();
    server.memory.state.lock().values.get_mut(&Position(2)).unwrap().0.size = 5;
    server.refuses(copy("c"), 400, "InvalidRequest");
}
