"""Random requests by boto3, and the bill that the servers' metrics make of them.

Usage: usage.py SEED FRONT_URL SERVER_URL...
"""

import contextlib
import random
import re
import socket
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

import boto3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.exceptions import ClientError

DRAW = random.Random(int(sys.argv[1]))
SERVERS = sys.argv[3:]
CONFIG = Config(signature_version="s3v4", retries={"total_max_attempts": 1})
CLIENTS = [boto3.client("s3", endpoint_url=url, config=CONFIG) for url in SERVERS]
expected: Counter[tuple[str, str]] = Counter()


def bill() -> Counter[tuple[str, str]]:
    found: Counter[tuple[str, str]] = Counter()
    headers = {"Authorization": f"Bearer {Path('monitor-token').read_text().strip()}"}
    for url in SERVERS:
        text = urllib.request.urlopen(urllib.request.Request(f"{url}/shardwright/metrics", headers=headers)).read().decode()
        for what, bucket, labels, count in re.findall(r'^shardwright_bucket_(\w+)_total{bucket="(bill.*?)"(.*)} (\d+)', text, re.M):
            found[bucket, " ".join([what, *re.findall('"(.*?)"', labels)])] += int(count)
    return +found


def call(bucket: str, operation: str, method: str, **arguments: Any) -> Any:
    """Makes a request, and notes what it should cost."""
    try:
        answer = getattr(DRAW.choice(CLIENTS), method)(Bucket=bucket, **arguments)
    except ClientError as error:
        answer = error.response
    about = answer["ResponseMetadata"]
    expected[bucket, f"requests {operation} {about['HTTPStatusCode'] // 100}xx"] += 1
    expected[bucket, "received_bytes"] += len(arguments.get("Body", b""))
    expected[bucket, "sent_bytes"] += 0 if operation == "head" else int(about["HTTPHeaders"].get("content-length", 0))
    if "Body" in answer:
        answer["Body"].read()
    return answer


for turn in range(150):
    bucket, key = f"bill{DRAW.randrange(min(3, turn + 1)) if turn > 2 else turn}", str(DRAW.randrange(4))
    match DRAW.randrange(8) if turn > 2 else None:
        case None:
            call(bucket, "bucket", "create_bucket", ObjectLockEnabledForBucket=turn == 1)
        case 0 | 1:
            body = DRAW.randbytes(DRAW.choice([10, 70_000, 2_000_000]))
            position = call(bucket, "put", "put_object", Key=key, Body=body)["ResponseMetadata"]["HTTPHeaders"]["x-shardwright-position"]
            request = AWSRequest("GET", f"{DRAW.choice(SERVERS)}/shardwright/log/{position}")
            S3SigV4Auth(boto3.Session().get_credentials(), "s3", "us-east-1").add_auth(request)
            assert urllib.request.urlopen(urllib.request.Request(request.url, headers=dict(request.headers))).read() == body
            expected.update({(bucket, "requests get 2xx"): 1, (bucket, "sent_bytes"): len(body)})
        case 2:
            call(bucket, "get", "get_object", Key=key, **DRAW.choice([{}, {"Range": "bytes=1-5"}, {"IfNoneMatch": "*"}]))
        case 3:
            call(bucket, "head", "head_object", Key=key)
        case 4:
            call(bucket, "list", "list_objects_v2")
        case 5:
            call(bucket, "delete", "delete_object", Key=key)
        case 6:
            with contextlib.suppress(urllib.error.HTTPError):
                urllib.request.urlopen(f"{DRAW.choice(SERVERS)}/{bucket}/{key}")
                raise AssertionError("a stranger has read a private bucket")
        case _:
            with contextlib.suppress(ClientError):
                DRAW.choice(CLIENTS).get_object(Bucket=f"bill-missing-{turn}", Key=key)

deadline = time.monotonic() + 40
while (billed := bill()) != +expected:
    assert time.monotonic() < deadline, (billed - expected, expected - billed)
    time.sleep(0.1)

# A download that is given up counts as far as the socket took it.
CLIENTS[0].put_object(Bucket="bill0", Key="film", Body=bytes(48 << 20))
url = urllib.parse.urlsplit(CLIENTS[0].generate_presigned_url("get_object", {"Bucket": "bill0", "Key": "film"}))
with socket.create_connection((url.hostname, url.port or 80)) as connection:
    connection.sendall(f"GET {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n\r\n".encode())
    assert len(connection.makefile("rb").read(1 << 20)) == 1 << 20
while (sent := (bill() - billed)["bill0", "sent_bytes"]) < 1_000_000:
    assert time.monotonic() < deadline + 40, sent
assert sent < 24 << 20, sent
