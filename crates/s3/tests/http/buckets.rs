//! Buckets and listings.

use crate::client::{Server, request};

#[test]
fn a_buckets_life() {
    let server = Server::start();
    assert_eq!(server.send(request("PUT /tub")).expect(200).headers["x-shardwright-position"], "2");
    server.send(request("PUT /tub/")).expect(200);
    assert_eq!(server.position(), 2);
    assert_eq!(
        server.send(request("HEAD /tub")).expect(200).headers["x-amz-bucket-region"],
        "us-east-1"
    );
    assert!(
        server
            .send(request("GET /tub?location"))
            .expect(200)
            .text()
            .contains("<LocationConstraint")
    );
    assert_eq!(server.send(request("GET /")).elements("Name"), ["pail", "tub"]);

    let first = server.send(request("GET /?max-buckets=1"));
    let next = format!("GET /?continuation-token={}", first.elements("ContinuationToken")[0]);
    assert_eq!(
        [first.elements("Name"), server.send(request(&next)).elements("Name")],
        [["pail"], ["tub"]]
    );

    server.send(request("PUT /tub/a")).expect(200);
    server.refuses(request("DELETE /tub"), 409, "BucketNotEmpty");
    server.send(request("DELETE /tub/a")).expect(204);
    server.send(request("DELETE /tub")).expect(204);
    server.send(request("HEAD /tub")).expect(404);
    server.refuses(request("GET /tub?list-type=2&max-keys=0"), 404, "NoSuchBucket");
}

#[test]
fn bad_buckets_are_not_made() {
    let server = Server::start();
    for name in ["shardwright", "shardwright/", "%73hardwright", "Upper", "ab", "a%00bc"] {
        server.refuses(request(&format!("PUT /{name}")), 400, "InvalidBucketName");
    }
    let elsewhere = "<CreateBucketConfiguration><LocationConstraint>mars</LocationConstraint>\
                     </CreateBucketConfiguration>";
    server.refuses(request("PUT /tub").body(elsewhere), 400, "InvalidLocationConstraint");
    server.refuses(request("PUT /tub").body("<Create"), 400, "MalformedXML");
}

#[test]
fn listings_are_paged_rolled_up_and_encoded() {
    let server = Server::start();
    for key in ["a", "b/1", "b/2", "c%20%2B%01", "d"] {
        server.send(request(&format!("PUT /pail/{key}")).body("x")).expect(200);
    }
    let list = |query: &str| {
        server
            .send(request(&format!("GET /pail?list-type=2&encoding-type=url&{query}")))
            .expect(200)
    };
    assert_eq!(list("prefix=b%2F").elements("Key"), ["b/1", "b/2"]);
    assert_eq!(list("prefix=c%20%2B").elements("Key"), ["c%20%2B%01"]);
    assert_eq!(list("start-after=cc").elements("Key"), ["d"]);
    assert_eq!(list("max-keys=0").elements("KeyCount"), ["0"]);

    let first = list("delimiter=/&max-keys=2");
    assert_eq!(first.elements("Key"), ["a"]);
    assert_eq!(first.elements("Prefix"), ["", "b/"]);
    assert_eq!(first.elements("IsTruncated"), ["true"]);
    let token = &first.elements("NextContinuationToken")[0];
    let second = list(&format!("delimiter=/&max-keys=2&continuation-token={token}"));
    assert_eq!(second.elements("Key"), ["c%20%2B%01", "d"]);
    assert_eq!(second.elements("IsTruncated"), ["false"]);

    for bad in ["max-keys=-1", "continuation-token=!", "encoding-type=rot13", "prefix=a&prefix=b"] {
        server.refuses(request(&format!("GET /pail?list-type=2&{bad}")), 400, "InvalidArgument");
    }
}
