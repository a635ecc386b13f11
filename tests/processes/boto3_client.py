"""What a boto3 user expects: writes go to the first endpoint given, and reads to the second."""

import base64
import hashlib
import os
import sys
import urllib.request

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

CONFIG = Config(signature_version="s3v4", retries={"total_max_attempts": 1})
writer, reader = (boto3.client("s3", endpoint_url=url, config=CONFIG) for url in sys.argv[1:])
HERE = {"Bucket": "video", "Key": "live/segment 1+é.ts"}
BODY = os.urandom(5_000_000)


def refusal(call, **arguments):
    try:
        call(**arguments)
    except ClientError as error:
        return error.response["Error"]["Code"]
    raise AssertionError(f"{call.__name__} succeeded")


def position(answer):
    return int(answer["ResponseMetadata"]["HTTPHeaders"]["x-shardwright-position"])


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
conditions_hold()
listings_come_in_pages()
writer.delete_bucket(Bucket="video")
assert refusal(reader.head_bucket, Bucket="video") == "404"
