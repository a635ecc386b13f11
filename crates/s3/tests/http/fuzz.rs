//! Malformed requests from a fixed seed. A panic in the server shows as a connection closed without
//! an answer.

use rand::prelude::*;

use crate::client::{Server, request};

const METHODS: &str = "GET GET PUT PUT POST HEAD DELETE OPTIONS";
const PATHS: &str = "/ // /pail /pail/ /pail/a /pail/a /pail/b /pail/%00 /pail/% /pail/../a /tub \
    /shardwright /shardwright/ /shardwright/log /shardwright/log /shardwright/log/2 \
    /shardwright/log/-1 /shardwright/status /shardwright/health /%C3%A9";
const PARAMETERS: &str = "list-type prefix delimiter max-keys max-buckets continuation-token \
    start-after encoding-type fetch-owner location from limit op before x-id \
    response-content-type X-Amz-Signature X-Amz-Algorithm Signature";
const HEADERS: &str = "range if-match if-none-match if-range if-modified-since content-md5 \
    content-type content-encoding x-amz-meta-a x-amz-meta- x-amz-checksum-crc32 x-amz-trailer \
    x-amz-decoded-content-length x-amz-content-sha256 idempotency-key";
const VALUES: &str = "0 1 2 -1 18446744073709551615 99999999999999999999 * \" , %0A %FF é true \
    url append / bytes=0-0 bytes=-0 bytes=1- bytes=- aws-chunked multipart/form-data;boundary=a \
    UNSIGNED-PAYLOAD STREAMING-UNSIGNED-PAYLOAD-TRAILER x-amz-checksum-crc32";
const BODIES: [&str; 5] = ["", "", "value", "1\r\na\r\n0\r\n\r\n", "ffffffffffffffff\r\n<a>"];

fn pick<'a>(words: &'a str, rng: &mut StdRng) -> &'a str {
    words.split(' ').choose(rng).unwrap()
}

#[test]
fn signed_nonsense_is_answered_and_only_success_writes() {
    let server = Server::start();
    for seed in 0..6000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut line = format!("{} {}?", pick(METHODS, rng), pick(PATHS, rng));
        for _ in 0..rng.random_range(0..3) {
            let value = pick(VALUES, rng).replace('"', "%22").replace('é', "%C3%A9");
            line += &format!("{}={value}&", pick(PARAMETERS, rng));
        }
        let mut request = request(&line).body(BODIES.choose(rng).unwrap());
        for _ in 0..rng.random_range(0..3) {
            request = request.header(pick(HEADERS, rng), pick(VALUES, rng));
        }

        println!("seed {seed}: {line} {:?}", request.headers);
        let before = server.position();
        let answer = server.send(request);
        assert!(answer.status < 500 || answer.status == 501, "{}", answer.text());
        assert!(answer.status < 300 || server.position() == before);
    }
    assert!(server.position() > 100, "too few requests got as far as writing");
}

#[test]
fn a_damaged_request_stores_the_true_value_or_nothing() {
    let server = Server::start();
    let crc32 = Some(("x-amz-checksum-crc32", "y/Q5Jg=="));
    let put = request("PUT /pail/a").body("123456789");
    let originals = [
        put.clone(),
        put.clone().without("x-amz-content-sha256"),
        put.clone().chunked(&["1234", "56789"], true, None),
        put.clone().chunked(&["1234", "56789"], true, crc32),
        put.chunked(&["1234", "56789"], false, crc32),
    ];
    for seed in 0..3000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut bytes = originals.choose(rng).unwrap().bytes();
        let at = rng.random_range(0..bytes.len());
        match rng.random_range(0..3) {
            0 => bytes[at] ^= 1 << rng.random_range(0..8),
            1 => bytes.insert(at, rng.random()),
            _ => drop(bytes.remove(at)),
        }
        let mut connection = server.connect();
        connection.write(&bytes);
        connection.stop_writing();
        connection.rest();

        let state = server.memory.state.lock();
        assert!(state.values.values().all(|(_, value)| value == "123456789"), "seed {seed}");
        assert!(state.buckets["pail"].keys().all(|key| key == "a"), "seed {seed}");
    }
    assert!(server.position() > 1, "not even harmless damage got through");
}
