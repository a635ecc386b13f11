#!/usr/bin/env python3
"""Follows a bucket's part of the log: follow.py BUCKET POSITION_FILE URL...

It prints each put and delete at least once, in order, through kills and servers' failures. It needs boto3, and finds
its key as that does.
"""

import http.client
import itertools
import json
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import boto3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest


def lines(server: str, bucket: str, first: int) -> Iterator[dict[str, Any]]:
    request = AWSRequest("GET", f"{server}/shardwright/log?bucket={bucket}&follow=true&from={first}&heartbeat=2")
    S3SigV4Auth(boto3.Session().get_credentials(), "s3", "us-east-1").add_auth(request)
    # A server that sends not even heartbeats is frozen, or cut off from the others.
    with urllib.request.urlopen(urllib.request.Request(request.url, headers=dict(request.headers)), timeout=6) as answer:
        yield from (json.loads(line) for line in answer if line.endswith(b"\n"))


def main(bucket: str, file: str, *servers: str) -> None:
    saved, new = Path(file), Path(f"{file}.new")
    done = int(saved.read_text()) if saved.exists() else 0
    for server in itertools.cycle(servers):
        try:
            for line in lines(server, bucket, done + 1):
                if line["op"] == "recover":
                    sys.exit(f"the cluster was recovered: list the bucket, and put {line['position']} in {file}")
                if "key" in line:
                    print(line["position"], line["op"], json.dumps(line["key"]), flush=True)  # Your work goes here.
                # A heartbeat's position counts too, so that a quiet bucket never falls behind a trim.
                done = line["position"]
                new.write_text(str(done))
                new.replace(saved)
        except urllib.error.HTTPError as error:
            # 410 means that lines were trimmed unread, and says where the log now begins.
            if error.code < 500:
                sys.exit(f"{error.code}: {error.read().decode()}")
        except (urllib.error.URLError, http.client.HTTPException, ConnectionResetError, TimeoutError) as error:
            print(f"{server}: {error}", file=sys.stderr)
        time.sleep(0.2)


main(*sys.argv[1:])
