"""Multipart uploads and copies with boto3, through each of the endpoints given in turn."""

import base64
import hashlib
import io
import itertools
import random
import sys
import zlib

import boto3
from botocore.config import Config

from boto3_answers import position, refusal

CONFIG = Config(signature_version="s3v4", retries={"total_max_attempts": 1})
CLIENTS = itertools.cycle([boto3.client("s3", endpoint_url=u, config=CONFIG) for u in sys.argv[1:]])
MIB = 1 << 20
BUCKET = {"Bucket": "films"}
HERE = {**BUCKET, "Key": "a film+é?.mp4"}
THERE = {**BUCKET, "Key": "copy"}
RANDOM = random.Random(1)
PARTS = [RANDOM.randbytes(size) for size in (5 * MIB, 6 * MIB + 1, 1000)]
WHOLE = b"".join(PARTS)


def s3():
    return next(CLIENTS)


def read(**arguments):
    return s3().get_object(**arguments)["Body"].read()


def begin(where, **options):
    return {**where, "UploadId": s3().create_multipart_upload(**where, **options)["UploadId"]}


def listed(number, answer):
    kept = {name: value for name, value in answer.items() if name.startswith(("ETag", "Checksum"))}
    return {"PartNumber": number, **kept}


def send(upload, bodies, **options):
    return [
        listed(number, s3().upload_part(**upload, PartNumber=number, Body=body, **options))
        for number, body in enumerate(bodies, 1)
    ]


def complete(upload, parts, **options):
    return s3().complete_multipart_upload(**upload, MultipartUpload={"Parts": parts}, **options)


def an_upload_is_one_put_and_a_retry_gets_the_same_answer():
    before = position(s3().put_object(**THERE, Body=b""))
    upload = begin(HERE, ContentType="video/mp4", Metadata={"cut": "final"})
    parts = send(upload, PARTS)
    done, again = (complete(upload, parts, IfNoneMatch="*") for _ in range(2))
    md5 = hashlib.md5(b"".join(hashlib.md5(part).digest() for part in PARTS)).hexdigest()
    assert done["ETag"] == again["ETag"] == f'"{md5}-3"'
    assert position(done) == position(again) == before + 1
    assert refusal(complete, upload=upload, parts=parts[:2]) == "NoSuchUpload"
    got = s3().get_object(**HERE, IfMatch=done["ETag"])
    assert (got["ContentType"], got["Metadata"]) == ("video/mp4", {"cut": "final"})
    assert got["Body"].read() == WHOLE


def ranges_and_parts_are_read():
    assert read(**HERE, Range=f"bytes={5 * MIB - 1}-{11 * MIB + 1}") == PARTS[0][-1:] + PARTS[1] + PARTS[2][:1]
    assert [read(**HERE, PartNumber=number) for number in (1, 2, 3)] == PARTS
    head = s3().head_object(**HERE, PartNumber=3)
    assert (head["PartsCount"], head["ContentLength"]) == (3, 1000)
    assert refusal(read, **HERE, PartNumber=4) == "InvalidPart"
    page = s3().get_object_attributes(**HERE, ObjectAttributes=["ObjectParts"], PartNumberMarker=1, MaxParts=1)
    page = page["ObjectParts"]
    assert (page["TotalPartsCount"], page["IsTruncated"], page["Parts"][0]["Size"]) == (3, True, 6 * MIB + 1)


def a_refused_completion_changes_nothing():
    upload = begin(THERE)
    one, two, three = parts = send(upload, [PARTS[0], b"short", b""])
    for wrong, code in [
        ([], "MalformedXML"),
        (parts, "EntityTooSmall"),
        ([two, one], "InvalidPartOrder"),
        ([{**one, "ETag": two["ETag"]}], "InvalidPart"),
        ([{**one, "PartNumber": 4}], "InvalidPart"),
        ([{**one, "ChecksumCRC32": two["ChecksumCRC32"]}], "InvalidPart"),
    ]:
        assert refusal(complete, upload=upload, parts=wrong) == code, code
    for condition in {"IfNoneMatch": "*"}, {"IfMatch": one["ETag"]}:
        assert refusal(complete, upload=upload, parts=[one], **condition) == "PreconditionFailed"
    assert refusal(complete, upload=upload, parts=[one], MpuObjectSize=1) == "InvalidRequest"
    assert refusal(complete, upload={**upload, **HERE}, parts=[one]) == "NoSuchUpload"
    assert refusal(s3().upload_part, **upload, PartNumber=10_001, Body=b"") == "InvalidArgument"
    assert read(**THERE) == b""
    complete(upload, [one, three], IfMatch=three["ETag"])
    assert (read(**THERE), read(**THERE, PartNumber=2)) == (PARTS[0], b"")


def checksums_cover_the_object():
    def text(digest):
        return base64.b64encode(digest).decode()

    digests = b"".join(hashlib.sha256(part).digest() for part in PARTS)
    for algorithm, kind, right in [
        ("SHA256", "COMPOSITE", text(hashlib.sha256(digests).digest()) + "-3"),
        ("CRC32", "FULL_OBJECT", text(zlib.crc32(WHOLE).to_bytes(4, "big"))),
    ]:
        name = f"Checksum{algorithm}"
        upload = begin(THERE, ChecksumAlgorithm=algorithm, ChecksumType=kind)
        parts = send(upload, PARTS, ChecksumAlgorithm=algorithm)
        assert refusal(complete, upload=upload, parts=parts, **{name: parts[0][name]}) == "BadDigest"
        assert complete(upload, parts, **{name: right})[name] == right
        got = s3().get_object(**THERE, ChecksumMode="ENABLED")
        assert (got[name], got["ChecksumType"], got["Body"].read()) == (right, kind, WHOLE)


def uploads_and_parts_are_listed_until_they_are_aborted():
    uploads = [begin({**BUCKET, "Key": key}) for key in ("a", "a", "b/1", "b/2", "c")]
    send(uploads[0], [b"1", b"22", b"333"])
    singly = {"PaginationConfig": {"PageSize": 1}}
    pages = s3().get_paginator("list_parts").paginate(**uploads[0], **singly)
    assert list(pages.search("Parts[].Size")) == [1, 2, 3]
    pages = s3().get_paginator("list_multipart_uploads").paginate(**BUCKET, Delimiter="/", **singly)
    found = pages.build_full_result()
    assert [one["UploadId"] for one in found["Uploads"]] == [uploads[at]["UploadId"] for at in (0, 1, 4)]
    assert found["CommonPrefixes"] == [{"Prefix": "b/"}]
    for upload in uploads:
        s3().abort_multipart_upload(**upload)
        assert refusal(s3().list_parts, **upload) == "NoSuchUpload"
    assert "Uploads" not in s3().list_multipart_uploads(**BUCKET)


def objects_are_copied():
    copy = {**THERE, "CopySource": HERE}
    etag = s3().copy_object(**copy)["CopyObjectResult"]["ETag"]
    assert etag == f'"{hashlib.md5(WHOLE).hexdigest()}"'
    assert (read(**THERE), s3().head_object(**THERE)["Metadata"]) == (WHOLE, {"cut": "final"})
    for condition in {"CopySourceIfMatch": etag}, {"CopySourceIfNoneMatch": "*"}, {"IfNoneMatch": "*"}:
        assert refusal(s3().copy_object, **copy, **condition) == "PreconditionFailed"
    assert refusal(s3().copy_object, **THERE, CopySource={**BUCKET, "Key": "none"}) == "NoSuchKey"
    assert refusal(s3().copy_object, **THERE, CopySource=THERE) == "InvalidRequest"
    s3().copy_object(**THERE, CopySource=THERE, MetadataDirective="REPLACE", Metadata={"new": "yes"})
    assert (read(**THERE), s3().head_object(**THERE)["Metadata"]) == (WHOLE, {"new": "yes"})

    upload = begin(THERE)
    part = {**upload, "PartNumber": 1, "CopySource": HERE}
    assert refusal(s3().upload_part_copy, **part, CopySourceRange=f"bytes=1-{len(WHOLE)}") == "InvalidRange"
    copied = s3().upload_part_copy(**part, CopySourceRange=f"bytes=7-{6 * MIB}")["CopyPartResult"]
    complete(upload, [listed(1, copied)])
    assert read(**THERE) == WHOLE[7 : 6 * MIB + 1]


def managed_transfers_work_at_their_defaults():
    body, fetched = RANDOM.randbytes(30 * MIB), io.BytesIO()
    s3().upload_fileobj(io.BytesIO(body), **HERE)
    s3().copy(HERE, **THERE)
    s3().download_fileobj(**THERE, Fileobj=fetched)
    assert fetched.getvalue() == body and s3().head_object(**THERE)["ETag"].endswith('-4"')


s3().create_bucket(**BUCKET)
an_upload_is_one_put_and_a_retry_gets_the_same_answer()
ranges_and_parts_are_read()
a_refused_completion_changes_nothing()
checksums_cover_the_object()
uploads_and_parts_are_listed_until_they_are_aborted()
objects_are_copied()
managed_transfers_work_at_their_defaults()

# Whoever runs this checks that nothing is left, though an upload is still pending.
send(begin(HERE), [b"pending"])
for where in HERE, THERE:
    s3().delete_object(**where)
s3().delete_bucket(**BUCKET)
