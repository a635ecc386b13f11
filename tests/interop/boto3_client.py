"""What a boto3 user expects: writes go to the first endpoint given, and reads to the second."""

import base64
import datetime
import hashlib
import os
import random
import socket
import sys
import urllib.error
import urllib.request

import boto3
from botocore.config import Config

from boto3_answers import position, refusal

CONFIG = Config(signature_version="s3v4", retries={"total_max_attempts": 1})
writer, reader = (boto3.client("s3", endpoint_url=url, config=CONFIG) for url in sys.argv[1:])
HERE = {"Bucket": "video", "Key": "live/segment 1+é.ts"}
BODY = random.Random(1).randbytes(5_000_000)


def objects_keep_their_bytes_and_headers():
    put = writer.put_object(**HERE, Body=BODY, ContentType="video/mp2t", Metadata={"rung": "720p"})
    assert put["ETag"] == f'"{hashlib.md5(BODY).hexdigest()}"'
    for got in reader.head_object(**HERE), reader.get_object(**HERE):
        assert (got["ContentType"], got["Metadata"]) == ("video/mp2t", {"rung": "720p"})
        assert (got["ETag"], got["ContentLength"]) == (put["ETag"], len(BODY))
        assert position(got) == position(put)
    assert got["Body"].read() == BODY
    part = reader.get_object(**HERE, Range="bytes=4194300-4194310")
    assert part["ContentRange"] == "bytes 4194300-4194310/5000000"
    assert part["Body"].read() == BODY[4194300:4194311]
    with urllib.request.urlopen(reader.generate_presigned_url("get_object", HERE)) as answer:
        assert answer.read() == BODY


def checksums_are_verified():
    for algorithm in "CRC32", "SHA1", "SHA256":
        writer.put_object(**HERE, Body=BODY, ChecksumAlgorithm=algorithm)
    for name, size in ("ContentMD5", 16), ("ChecksumCRC32", 4), ("ChecksumSHA256", 32):
        wrong = {name: base64.b64encode(bytes(size)).decode()}
        assert refusal(writer.put_object, **HERE, Body=b"altered", **wrong) == "BadDigest"
    assert reader.get_object(**HERE)["Body"].read() == BODY


def checksums_are_kept():
    """boto3 needs a further package to compute two of them, so all are known check values."""
    for algorithm, digest in {
        "CRC32": bytes.fromhex("cbf43926"),
        "CRC32C": bytes.fromhex("e3069283"),
        "CRC64NVME": bytes.fromhex("ae8b14860a799888"),
        "SHA1": hashlib.sha1(b"123456789").digest(),
        "SHA256": hashlib.sha256(b"123456789").digest(),
    }.items():
        name, value = f"Checksum{algorithm}", base64.b64encode(digest).decode()
        assert writer.put_object(**HERE, Body=b"123456789", **{name: value})[name] == value
        assert name not in reader.head_object(**HERE)
        assert reader.head_object(**HERE, ChecksumMode="ENABLED")[name] == value
        got = reader.get_object(**HERE, ChecksumMode="ENABLED")
        assert (got[name], got["Body"].read()) == (value, b"123456789")
        assert name not in reader.get_object(**HERE, ChecksumMode="ENABLED", Range="bytes=1-2")
        wanted = ["Checksum", "ETag", "ObjectSize"]
        attributes = reader.get_object_attributes(**HERE, ObjectAttributes=wanted)
        assert (attributes["Checksum"][name], attributes["ObjectSize"]) == (value, 9)
        assert attributes["ETag"] == hashlib.md5(b"123456789").hexdigest()


def status(url, method="GET", data=None):
    try:
        return urllib.request.urlopen(urllib.request.Request(url, data, method=method)).status
    except urllib.error.HTTPError as error:
        return error.code


def presigned_urls_allow_one_thing():
    put = writer.generate_presigned_url("put_object", HERE)
    assert status(put, "PUT", b"presigned") == 200
    assert status(put, "DELETE") == 403
    assert status(put.replace("/live/", "/other/"), "PUT", b"") == 403
    assert status(writer.generate_presigned_url("delete_object", HERE, -1), "DELETE") == 403
    assert reader.get_object(**HERE)["Body"].read() == b"presigned"


def the_date_header_can_be_the_one_signed():
    def date(params, **_):
        params["headers"]["Date"] = "boto3 fills this in"

    reader.meta.events.register("before-call.s3.HeadObject", date)
    reader.head_object(**HERE)
    reader.meta.events.unregister("before-call.s3.HeadObject", date)


def an_object_is_as_public_as_its_bucket():
    assert refusal(writer.put_object, **HERE, ACL="public-read") == "NotImplemented"
    assert len(reader.get_object_acl(**HERE)["Grants"]) == 1
    writer.put_bucket_acl(Bucket="video", ACL="public-read")
    reader.put_object(**HERE, ACL="private")
    assert len(reader.get_object_acl(**HERE)["Grants"]) == 1
    for call in writer.put_object, writer.put_object_acl:
        assert refusal(call, **HERE, ACL="public-read") == "NotImplemented"
    writer.put_bucket_acl(Bucket="video", ACL="private")
    reader.put_object_acl(**HERE, ACL="private")


def buckets_are_hosts_too():
    resolve = socket.getaddrinfo  # Not every system resolves the names under localhost.
    socket.getaddrinfo = lambda _, *rest, **named: resolve("127.0.0.1", *rest, **named)
    os.environ["no_proxy"] = os.environ["NO_PROXY"] = "*"
    url = sys.argv[1].replace("127.0.0.1", "localhost")
    config = CONFIG.merge(Config(s3={"addressing_style": "virtual"}))
    hosted = boto3.client("s3", endpoint_url=url, config=config)
    for key in HERE["Key"], "shardwright/health":
        there = {"Bucket": "video", "Key": key}
        hosted.put_object(**there, Body=b"hosted")
        assert reader.get_object(**there)["Body"].read() == b"hosted"
        assert hosted.list_objects_v2(Bucket="video", Prefix=key)["KeyCount"] == 1
        presigned = hosted.generate_presigned_url("get_object", there)
        assert presigned.startswith("http://video.localhost:") and status(presigned) == 200
        assert status(presigned.replace("//video.", "//other.")) == 403
        hosted.delete_object(**there)
    socket.getaddrinfo = resolve


def deletes_have_their_own_conditions_and_results():
    keys = ["a & <b>", " c ", "d", "e", "f"]
    etags = [writer.put_object(Bucket="video", Key=key, Body=key)["ETag"] for key in keys]
    d, long_ago = {"Bucket": "video", "Key": "d"}, datetime.datetime(2001, 1, 1)
    for wrong in {"IfMatch": etags[0]}, {"IfMatchSize": 2}, {"IfMatchLastModifiedTime": long_ago}:
        assert refusal(writer.delete_object, **d, **wrong) == "PreconditionFailed"
    modified = reader.head_object(**d, VersionId="null")["LastModified"]
    before = writer.delete_object(**d, IfMatchSize=1, IfMatchLastModifiedTime=modified)
    assert refusal(writer.delete_object, **d, IfMatch=etags[2]) == "NoSuchKey"

    objects = [{"Key": keys[0], "ETag": etags[0]}, {"Key": keys[1]}, {"Key": "d"}]
    objects += [{"Key": "e", "Size": 2}, {"Key": "f", "VersionId": "seven"}]
    done = writer.delete_objects(Bucket="video", Delete={"Objects": objects})
    assert [item["Key"] for item in done["Deleted"]] == keys[:3]
    errors = {item["Key"]: item["Code"] for item in done["Errors"]}
    assert errors == {"e": "PreconditionFailed", "f": "InvalidArgument"}
    assert position(done) == position(before) + 3
    assert [item["Key"] for item in reader.list_objects(Bucket="video")["Contents"]] == keys[3:]

    most = [{"Key": key} for key in keys[3:] + [f"{number:01024}" for number in range(998)]]
    too_many = {"Objects": most + objects[:1]}
    assert refusal(writer.delete_objects, Bucket="video", Delete=too_many) == "MalformedXML"
    assert refusal(writer.delete_objects, Bucket="none", Delete={"Objects": most}) == "NoSuchBucket"
    quiet = writer.delete_objects(Bucket="video", Delete={"Objects": most, "Quiet": True})
    assert "Deleted" not in quiet and "Errors" not in quiet
    assert position(quiet) == position(done) + 1000


def trailing_checksums_work():
    """Over HTTPS, as behind a proxy, boto3 sends aws-chunked bodies. This makes it do so here."""

    def trail(params, **_):
        params["context"]["checksum"]["request_algorithm"]["in"] = "trailer"

    writer.meta.events.register("before-call.s3.PutObject", trail)
    writer.put_object(**HERE, Body=BODY[::-1])
    writer.meta.events.unregister("before-call.s3.PutObject", trail)
    got = reader.get_object(**HERE)
    assert got["Body"].read() == BODY[::-1] and "ContentEncoding" not in got


def conditions_hold():
    etag = reader.head_object(**HERE)["ETag"]
    assert refusal(writer.put_object, **HERE, IfNoneMatch="*") == "PreconditionFailed"
    assert refusal(reader.get_object, **HERE, IfNoneMatch=etag) == "304"
    writer.put_object(**HERE, Body=b"replaced", IfMatch=etag)
    assert refusal(writer.put_object, **HERE, IfMatch=etag) == "PreconditionFailed"
    writer.delete_object(**HERE)
    assert refusal(reader.get_object, **HERE) == "NoSuchKey"


def listings_come_in_pages():
    keys = [f"{folder}/{number:02} +" for folder in "ab" for number in range(12)]
    for key in keys:
        writer.put_object(Bucket="video", Key=key)
    pages = list(reader.get_paginator("list_objects_v2").paginate(Bucket="video", MaxKeys=5))
    assert len(pages) == 5
    assert [item["Key"] for page in pages for item in page["Contents"]] == keys
    for listing, field in ("list_objects", "Contents"), ("list_object_versions", "Versions"):
        pages = reader.get_paginator(listing).paginate(Bucket="video", MaxKeys=5)
        assert [item["Key"] for page in pages for item in page[field]] == keys
    assert "Status" not in reader.get_bucket_versioning(Bucket="video")
    top = reader.list_objects_v2(Bucket="video", Delimiter="/")
    assert top["CommonPrefixes"] == [{"Prefix": "a/"}, {"Prefix": "b/"}]
    assert refusal(writer.delete_bucket, Bucket="video") == "BucketNotEmpty"
    for key in keys:
        writer.delete_object(Bucket="video", Key=key)


writer.create_bucket(Bucket="video")
assert "video" in [bucket["Name"] for bucket in reader.list_buckets()["Buckets"]]
objects_keep_their_bytes_and_headers()
checksums_are_verified()
trailing_checksums_work()
checksums_are_kept()
presigned_urls_allow_one_thing()
the_date_header_can_be_the_one_signed()
an_object_is_as_public_as_its_bucket()
conditions_hold()
buckets_are_hosts_too()
deletes_have_their_own_conditions_and_results()
listings_come_in_pages()
writer.delete_bucket(Bucket="video")
assert refusal(reader.head_bucket, Bucket="video") == "404"
