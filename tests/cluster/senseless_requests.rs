//! No client can trip an assertion, even with every right.
//!
//! The front end has a fuzzer of its own, over a service in memory. This one reaches the gateway,
//! the state machine and the reader: it sends well-signed requests with extreme numbers in them.
//! A [`Cluster`] fails its test if a server ends unasked.

use futures::future::join_all;
use md5::{Digest, Md5};
use rand::prelude::*;

use crate::harness::{Cluster, KIB, Request, Values};

const CLIENTS: u64 = 8;
const REQUESTS: usize = 600;
/// The smallest size that is allowed, so that a short value lies in many packs.
const PACK_BYTES: usize = 64;

/// A method and a path, then headers, then a body. `#` stands for a number, `^` for a key and `@`
/// for an upload's id. `$` is a value, and `!` the tag of the last one that was sent as a part.
const TEMPLATES: [&str; 26] = [
    "PUT /test/^||$",
    "PUT /test/^||$",
    "PUT /test/^|if-none-match: *|$",
    "PUT /test/^|x-amz-copy-source: test/^|",
    "GET /test/^||",
    "GET /test/^|range: bytes=#-#|",
    "GET /test/^|range: bytes=-#|",
    "GET /test/^?partNumber=#||",
    "GET /test/^?attributes|x-amz-object-attributes: ObjectParts;x-amz-max-parts: #;x-amz-part-number-marker: #|",
    "DELETE /test/^||",
    "POST /test/upload?uploads||",
    "PUT /test/upload?uploadId=@&partNumber=1||$",
    "PUT /test/upload?uploadId=@&partNumber=#||$",
    "PUT /test/upload?uploadId=@&partNumber=#|x-amz-copy-source: test/^;x-amz-copy-source-range: bytes=#-#|",
    "POST /test/upload?uploadId=@||<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>!</ETag></Part></CompleteMultipartUpload>",
    "POST /test/upload?uploadId=@||<CompleteMultipartUpload><Part><PartNumber>#</PartNumber><ETag>!</ETag></Part></CompleteMultipartUpload>",
    "GET /test/upload?uploadId=@&max-parts=#&part-number-marker=#||",
    "DELETE /test/upload?uploadId=#||",
    "GET /test?uploads&max-uploads=#&key-marker=^&upload-id-marker=@&delimiter=^||",
    "GET /test?list-type=2&max-keys=#&prefix=^&delimiter=^&start-after=^||",
    "GET /test?list-type=2&continuation-token=#||",
    "POST /shardwright/log|idempotency-key: #|$",
    "GET /shardwright/log?from=#&limit=#||",
    "GET /shardwright/log?from=#&limit=#&op=append||",
    "GET /shardwright/log/#|range: bytes=#-#|",
    "DELETE /shardwright/log?before=#||",
];
const NUMBERS: &str = "0 0 1 1 2 63 64 65 200 10000 10001 65535 65536 2147483647 4294967295 \
    4294967296 9223372036854775807 18446744073709551615 18446744073709551616 -1";
const KEYS: [&str; 8] = ["a", "a", "upload", "upload", "a/", "%00", "a%00b", "%F4%8F%BF%BF"];

struct Fuzzer {
    random: StdRng,
    upload: String,
    tag: String,
}

impl Fuzzer {
    fn fill(&mut self, template: &str) -> String {
        let mut filled = String::new();
        for symbol in template.chars() {
            match symbol {
                '#' => filled += NUMBERS.split(' ').choose(&mut self.random).unwrap(),
                '^' => filled += KEYS.choose(&mut self.random).unwrap(),
                '@' => filled += &self.upload,
                '!' => filled += &self.tag,
                '$' => {
                    filled += &"v".repeat(*[0, 1, 64, 65, 300].choose(&mut self.random).unwrap())
                }
                other => filled.push(other),
            }
        }
        filled
    }

    /// Sends one of the first `choices` requests, and returns its number if it succeeded.
    async fn send(&mut self, cluster: &Cluster, choices: usize) -> Option<usize> {
        let number = self.random.random_range(0..choices);
        let text = self.fill(TEMPLATES[number]);
        let [line, headers, body] = text.split('|').collect::<Vec<_>>().try_into().unwrap();
        let (method, path) = line.split_once(' ').unwrap();
        let server = cluster.endpoint(*cluster.all().choose(&mut self.random).unwrap());
        let request = Request::new(method, &format!("http://{server}{path}"));
        let request = headers.split_terminator(';').fold(request, Request::header);
        let request = request.header(&format!("content-length: {}", body.len()));
        let request = request.signed(&cluster.credentials()).chunked(body.to_owned());
        let (status, answer) = request.send().await;
        assert_ne!(status, 500, "{text}: {answer}");
        if let Some((_, rest)) = answer.split_once("<UploadId>").filter(|_| method == "POST") {
            self.upload = rest.split('<').next().unwrap().into();
        }
        if path.ends_with("partNumber=1") {
            self.tag = Md5::digest(body).iter().map(|byte| format!("{byte:02x}")).collect();
        }
        (status < 300).then_some(number)
    }
}

#[tokio::test]
async fn extreme_numbers_in_any_request_stop_no_server() {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.tune(&cluster.all(), &[("pack_bytes", PACK_BYTES)]);
    cluster.open().await;
    let values = Values::write(&cluster.client(), [1, KIB]).await;

    let client = async |seed| {
        let random = StdRng::seed_from_u64(seed);
        let mut fuzzer = Fuzzer { random, upload: "1".into(), tag: String::new() };
        let mut succeeded = Vec::new();
        for turn in 0..REQUESTS {
            // The last template trims the log, and would leave the others nothing to read.
            let choices = TEMPLATES.len() - usize::from(turn < REQUESTS / 2);
            succeeded.extend(fuzzer.send(&cluster, choices).await);
        }
        succeeded
    };
    let succeeded = join_all((0..CLIENTS).map(client)).await.concat();
    let count = |number| succeeded.iter().filter(|&&done| done == number).count();
    let counts = Vec::from_iter((0..TEMPLATES.len()).map(count));
    println!("successes of each template: {counts:?}");
    let reached = counts.iter().filter(|&&count| count > 0).count();
    assert!(reached >= TEMPLATES.len() * 3 / 4, "too few requests got past the front end");

    cluster.settled().await;
    values.check(&cluster.client()).await;
}
