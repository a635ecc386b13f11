"""Forms that boto3 signs, sent in random pieces and by curl, with keys, versions, locks and quotas.

Usage: forms.py SEED URL...
"""

import hashlib
import http.client
import json
import random
import subprocess
import sys
import urllib.parse
from pathlib import Path
from typing import Any

import boto3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config

from boto3_answers import refusal

DRAW = random.Random(int(sys.argv[1]))
URLS = sys.argv[2:]
EDGE = b"\r\n--edge"
s3 = boto3.client("s3", endpoint_url=URLS[1], config=Config(signature_version="s3v4"))


def sign(bucket: str, key: str, fields: dict[str, str], *conditions: object, seconds: int = 600, **signer: str) -> dict[str, Any]:
    config = Config(signature_version=DRAW.choice(["s3", "s3v4"]))
    client = boto3.client("s3", endpoint_url=DRAW.choice(URLS), config=config, **signer)
    form: dict[str, Any] = client.generate_presigned_post(
        bucket, key, dict(fields), [*({name: value} for name, value in fields.items()), *conditions], seconds
    )
    return form


def post(form: dict[str, Any], file: bytes, end: bytes = EDGE + b"--\r\n", **changes: str) -> tuple[int, str, Any]:
    """Sends a form in chunks, some of which end within a delimiter."""
    head = '\r\nContent-Disposition: form-data; name="{}"{}\r\n\r\n'.format
    parts = [head(name, "").encode() + value.encode() for name, value in {**form["fields"], **changes}.items()]
    body = EDGE.join([b"", *parts, head("file", r'; filename="C:\films\a; b.mp4"').encode() + file])[2:] + end
    cuts = sorted({0, len(body), *DRAW.sample(range(len(body)), 5), *DRAW.sample(range(len(body) - 20, len(body)), 3)})
    url = urllib.parse.urlsplit(form["url"])
    connection = http.client.HTTPConnection(url.netloc)
    pieces = (body[start:stop] for start, stop in zip(cuts, cuts[1:], strict=False))
    connection.request("POST", url.path, pieces, {"Content-Type": "multipart/form-data; boundary=edge"})
    answer = connection.getresponse()
    return answer.status, answer.read().decode(), answer.headers


def refused(code: str, answer: tuple[int, str, Any]) -> None:
    assert answer[0] >= 400 and f"<Code>{code}</Code>" in answer[1], answer


def set_quota(bucket: str, most: int) -> None:
    request = AWSRequest("PUT", f"{URLS[1]}/{bucket}?quota&bytes={most}")
    S3SigV4Auth(boto3.Session().get_credentials(), "s3", "us-east-1").add_auth(request)
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(URLS[1]).netloc)
    connection.request("PUT", f"/{bucket}?quota&bytes={most}", headers=dict(request.headers))
    assert connection.getresponse().status < 300


for bucket in ["plain", "kept"]:
    s3.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=bucket == "kept")
for turn in range(40):
    bucket, key = DRAW.choice(["plain", "kept"]), f"in/{turn} é+%"
    ends = [b"", b"\r", b"\r\n", EDGE[:-1]]
    file = b"".join(DRAW.randbytes(DRAW.choice([0, 9, 300_000])) + DRAW.choice(ends) + b"." * (it < 2) for it in range(3))
    tags = "<Tagging><TagSet><Tag><Key>a</Key><Value>b c</Value></Tag></TagSet></Tagging>"
    fields = {"Content-Type": "video/mp4", "x-amz-meta-by": "form", "tagging": tags}
    form = sign(bucket, key, fields, ["content-length-range", len(file), len(file)])
    end = DRAW.choice([b"", EDGE + b'\r\nContent-Disposition: form-data; name="submit"\r\n\r\nSend']) + EDGE + b"--"
    status, text, headers = post(form, file, end)
    assert (status, headers["ETag"]) == (204, f'"{hashlib.md5(file).hexdigest()}"'), text
    stored = s3.get_object(Bucket=bucket, Key=key)
    assert (stored["Body"].read(), stored["ContentType"], stored["Metadata"]) == (file, "video/mp4", {"by": "form"})
    assert stored.get("VersionId") == headers["x-amz-version-id"] and stored["TagCount"] == 1

form = sign("plain", "no/${filename}", {}, ["content-length-range", 2, 5], ["starts-with", "$x-amz-copy-source", ""])
refused("EntityTooLarge", post(form, b"123456"))
refused("EntityTooSmall", post(form, b"1"))
second = EDGE + b'\r\nContent-Disposition: form-data; name="file"\r\n\r\n2' + EDGE + b"--"
for end in [b"", EDGE, EDGE + b"s of the file" + EDGE + b"--", second]:
    refused("MalformedPOSTRequest", post(form, b"12", end))
for changes in [{"key": "other"}, {"key": "no/../other"}, {"x-amz-meta-more": "1"}, {"bucket": "kept"}]:
    refused("AccessDenied", post(form, b"12", EDGE + b"--", **changes))
refused("AccessDenied", post({**form, "url": f"{URLS[1]}/kept"}, b"12"))
refused("AccessDenied", post({**form, "fields": {"key": "no/anonymous"}}, b"12"))
refused("AccessDenied", post(sign("plain", "no/late", {}, seconds=-60), b"12"))
refused("SignatureDoesNotMatch", post(form, b"12", policy=sign("plain", "no/other", {})["fields"]["policy"]))
refused("MaxPostPreDataLengthExceededError", post(form, b"12", EDGE + b"--", **{"x-ignore-this": "x" * 30_000}))
refused("BadDigest", post(form, b"12", EDGE + b"--", **{"x-amz-checksum-crc32": "AAAAAQ=="}))
refused("NotImplemented", post(sign("plain", "no/redirect", {"x-amz-website-redirect-location": "/a"}), b"12"))

policy = {"Statement": {"Effect": "Allow", "Action": "s3:PutObject", "Resource": "arn:aws:s3:::kept/mine/*"}}
made = boto3.client("sts", endpoint_url=URLS[1]).assume_role(RoleArn="arn:aws:iam::0:role/any", RoleSessionName="form", Policy=json.dumps(policy))
names = {"aws_access_key_id": "AccessKeyId", "aws_secret_access_key": "SecretAccessKey", "aws_session_token": "SessionToken"}
temporary = {name: made["Credentials"][field] for name, field in names.items()}
hold = {"x-amz-object-lock-legal-hold": "ON"}
assert post(sign("kept", "mine/a", {}, **temporary), b"12")[0] == 204
refused("AccessDenied", post(sign("kept", "no/a", {}, **temporary), b"12"))
refused("AccessDenied", post(sign("kept", "mine/held", hold, **temporary), b"12"))
held = post(sign("kept", "held", hold), b"12")[2]["x-amz-version-id"]
assert refusal(s3.delete_object, Bucket="kept", Key="held", VersionId=held) == "AccessDenied"
set_quota("kept", 1)
refused("QuotaExceeded", post(sign("kept", "no/room", {}), b"12"))
assert not any(s3.list_objects_v2(Bucket=bucket, Prefix="no")["KeyCount"] for bucket in ["plain", "kept"])

assert post(form, b"12", EDGE + b"--", **{"x-amz-copy-source": "kept/held"})[0] == 204
assert s3.list_objects_v2(Bucket="plain", Prefix="no")["Contents"][0]["Key"] == "no/a; b.mp4"
status, _, headers = post(sign("plain", "a b", {"success_action_redirect": "http://127.0.0.1/done?x=1#top"}), b"")
assert (status, headers["Location"]) == (303, f"http://127.0.0.1/done?x=1&bucket=plain&key=a%20b&etag=%22{hashlib.md5().hexdigest()}%22#top")

typed = {"x-amz-meta-title": " Café 🎬\t", "Content-Disposition": 'attachment; filename="${filename}"'}
form = sign("plain", "typed", {}, *(["starts-with", f"${name}", ""] for name in typed))
assert post(form, b"12", EDGE + b"--", **typed)[0] == 204
kept = s3.head_object(Bucket="plain", Key="typed")
assert kept["Metadata"]["title"].encode("latin-1").decode() == "Café 🎬", kept
assert kept["ContentDisposition"] == 'attachment; filename="a; b.mp4"', kept
refused("InvalidArgument", post(form, b"12", EDGE + b"--", **{"x-amz-meta-title": "a\r\nset-cookie: b"}))

film = DRAW.randbytes(20_000_000)
Path("film.mp4").write_bytes(film)
for url in URLS:
    form = sign("plain", "curl/${filename}", {"success_action_status": "201"})
    fields_given = [f"--form-string\0{name}={value}".split("\0") for name, value in form["fields"].items()]
    text = subprocess.check_output(["curl", "-sS", *sum(fields_given, []), "-F", "file=@film.mp4", f"{url}/plain"], text=True)
    assert f"<Location>{url}/plain/curl/film.mp4</Location>" in text, text
    assert s3.get_object(Bucket="plain", Key="curl/film.mp4")["Body"].read() == film
