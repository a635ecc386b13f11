//! What players, CDNs and presigners add to a request.

use crate::client::{Server, request};

/// A cache buster, CMCD, the signed URLs of CloudFront and Akamai, LL-HLS, and some oddities.
const FOREIGN: [&str; 8] = [
    "v=2",
    "CMCD=bl%3D21300%2Cot%3Dv%2Csid%3D%226e2fb550%22",
    "Expires=1800000000&Key-Pair-Id=K2JCJMDEHXQW5F&Policy=eyJT&Signature=nitfHRCrtziw__",
    "hdnts=st=1~exp=2~acl=/*~hmac=ab12",
    "_HLS_msn=7&_HLS_part=2",
    "1800000000",
    "a=1&a=2&b=%FF",
    "policy=cdn&prefix=x&session=7&location=eu",
];

fn open_bucket() -> Server {
    let server = Server::start();
    crate::access::open_by_acl(&server);
    server.send(request("PUT /pail/a").body("value")).expect(200);
    server
}

#[test]
fn a_read_ignores_parameters_that_mean_nothing_to_s3() {
    let server = open_bucket();
    for query in FOREIGN {
        let read = request(&format!("GET /pail/a?{query}"));
        for read in [read.clone().anonymous(), read] {
            assert_eq!(server.send(read).expect(200).text(), "value", "{query}");
        }
        server.send(request(&format!("HEAD /pail/a?{query}")).anonymous()).expect(200);
        server.refuses(request(&format!("GET /pail/b?{query}")).anonymous(), 404, "NoSuchKey");
    }
    let listing = request("GET /pail?list-type=2&marker=z&metadata=true&v=1&v=2").anonymous();
    assert_eq!(server.send(listing).expect(200).elements("Key"), ["a"]);
}

#[test]
fn a_write_ignores_a_cdns_token() {
    let server = Server::start();
    server.send(request("PUT /pail/a?token=ab12").body("value")).expect(200);
    assert_eq!(server.send(request("GET /pail/a")).text(), "value");
    server.send(request("DELETE /pail/a?token=ab12")).expect(204);
}

#[test]
fn an_ignored_parameter_opens_nothing_and_is_still_signed() {
    let server = open_bucket();
    for target in ["/a?v=2&acl", "/a?v=2&response-expires=0", "?v=2&policy", "?v=2&uploads"] {
        server.refuses(request(&format!("GET /pail{target}")).anonymous(), 403, "AccessDenied");
    }
    for target in ["/a?v=2&torrent", "?v=2&website"] {
        server.refuses(request(&format!("GET /pail{target}")), 501, "NotImplemented");
    }
    server.refuses(request("GET /pail/a?partNumber=1&v=2&partNumber=2"), 400, "InvalidArgument");
    server.refuses(request("GET /pail?prefix=%FF"), 400, "InvalidURI");
    server.refuses(request("GET /shardwright/log?form=2"), 501, "NotImplemented");

    let mut url = request("GET /pail/a?v=2&v=1").presigned(60);
    server.send(url.clone()).expect(200);
    url.line += "&w=3";
    server.refuses(url, 403, "SignatureDoesNotMatch");
}

#[test]
fn a_request_about_an_object_that_lacks_its_key_leaves_the_bucket_alone() {
    let server = Server::start();
    for line in [
        "DELETE /pail/?uploadId=0000000000000001",
        "DELETE /pail?versionId=null",
        "PUT /tub/?partNumber=1&uploadId=0000000000000001",
        "GET /pail/?uploadId=0000000000000001",
    ] {
        server.refuses(request(line), 501, "NotImplemented");
    }
}

#[test]
fn a_write_whose_parameter_is_misspelt_changes_nothing() {
    let server = open_bucket();
    server.send(request("PUT /tub")).expect(200);
    for line in [
        "DELETE /pail/a?uploadid=0000000000000001",
        "DELETE /pail/a?VersionId=3",
        "DELETE /pail/a?If-Match=0123",
        "PUT /pail/a?part_number=1&upload_id=0000000000000001",
        "PUT /pail/a?ACL=private",
        "PUT /pail/a?if-none-match=%2A",
        "DELETE /tub?Lifecycle=1",
        "DELETE /tub?prefix=live%2F",
    ] {
        server.refuses(request(line), 501, "NotImplemented");
    }
    assert_eq!(server.send(request("GET /pail/a?uploadid=1")).expect(200).text(), "value");
}

/// The JavaScript SDK sends these if an argument is `undefined` or empty.
#[test]
fn an_operation_that_lacks_an_argument_is_not_taken_for_another() {
    let server = open_bucket();
    server.send(request("PUT /tub")).expect(200);
    for line in [
        "DELETE /pail/a?x-id=AbortMultipartUpload",
        "PUT /pail/a?x-id=UploadPart",
        "PUT /pail/a?x-id=CopyObject",
        "PUT /pail/a?partNumber=1&uploadId=0000000000000001&x-id=UploadPartCopy",
        "GET /pail/a?x-id=ListParts",
        "GET /pail/?x-id=GetObject",
        "DELETE /tub/?x-id=DeleteObject",
    ] {
        server.refuses(request(line), 400, "InvalidRequest");
    }
    let copy = |line| request(line).header("x-amz-copy-source", "pail/a");
    server.refuses(copy("PUT /pail/b?x-id=UploadPartCopy"), 400, "InvalidRequest");
    server.send(copy("PUT /pail/b?x-id=CopyObject")).expect(200);
    assert_eq!(server.send(request("GET /pail/b?x-id=GetObject")).expect(200).text(), "value");
    server.send(request("DELETE /pail/b?x-id=DeleteObject")).expect(204);
}

#[test]
fn a_virtual_host_that_ends_with_a_dot_still_names_its_bucket() {
    let server = Server::start();
    server.send(request("PUT /tub")).expect(200);
    let in_pail = |line| request(line).header("host", "pail.localhost.:9000");
    server.send(in_pail("PUT /tub/a").body("frames")).expect(200);
    assert_eq!(server.send(request("GET /pail/tub/a")).expect(200).text(), "frames");
    server.send(in_pail("DELETE /tub")).expect(204);
    server.send(request("HEAD /tub").header("host", "localhost.")).expect(200);
}

#[test]
fn headers_that_mean_nothing_to_s3_are_ignored() {
    let server = open_bucket();
    let (read, write) = (request("GET /pail/a"), request("PUT /pail/b"));
    for sent in [read.clone().anonymous(), read.clone().presigned(60), write.clone().signed()] {
        server.send(sent.header("x-amz-cf-id", "added-on-the-way")).expect(200);
    }
    server.send(read.header("x-amz-meta-unused", "1")).expect(200);
    server.send(write.clone().header("x-amz-unheard-of", "1")).expect(200);
    // MinIO's SDK names the algorithm beside the checksum.
    let named = write.body("123456789").header("x-amz-checksum-algorithm", "CRC32");
    server.send(named.header("x-amz-checksum-crc32", "y/Q5Jg==")).expect(200);
}

#[test]
fn headers_in_a_presigned_query_work_as_headers() {
    let server = Server::start();
    let url = |query: &str| request(&format!("PUT /pail/a?{query}")).presigned(60);
    let put = url("X-Amz-Meta-Camera=left%20one&x-amz-checksum-crc32=y%2FQ5Jg%3D%3D");
    server.refuses(put.clone().swap_body("123456780"), 400, "BadDigest");
    server.refuses(put.clone().header("x-amz-meta-camera", "right"), 400, "InvalidArgument");
    server.send(put.swap_body("123456789")).expect(200);
    let read = request("GET /pail/a?x-amz-checksum-mode=ENABLED").presigned(60);
    let headers = server.send(read).expect(200).headers;
    assert_eq!(headers["x-amz-meta-camera"], "left one");
    assert_eq!(headers["x-amz-checksum-crc32"], "y/Q5Jg==");

    server.send(url("x-amz-checksum-crc32=AAAAAA%3D%3D").swap_body("not empty")).expect(200);
    for hash_of_nothing in [
        "sha1=2jmj7l5rSw0yVb%2FvlWAYkK%2FYBwk%3D",
        "sha256=47DEQpj8HBSa%2B%2FTImW%2B5JCeuQeRkm5NMpJWZG3hSuFU%3D",
    ] {
        let put = url(&format!("x-amz-checksum-{hash_of_nothing}"));
        server.refuses(put.clone().swap_body("not empty"), 400, "BadDigest");
        server.send(put).expect(200);
    }
    server.refuses(url("x-amz-server-side-encryption=AES256"), 501, "NotImplemented");
    server.refuses(url("x-amz-meta-a=%0D%0Ab"), 400, "InvalidArgument");
    let mut forged = request("PUT /pail/b").presigned(60);
    forged.line += "&x-amz-copy-source=pail%2Fa";
    server.refuses(forged, 403, "SignatureDoesNotMatch");
}
