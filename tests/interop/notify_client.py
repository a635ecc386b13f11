"""notify_client.py SHARDWRIGHT URL: sets rules as S3's users do, and receives their events."""

import json
import queue
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import unquote_plus

import boto3

program, url = sys.argv[1:]
s3 = boto3.client("s3", endpoint_url=url)
records: queue.Queue[dict[str, Any]] = queue.Queue()


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        for record in json.loads(self.rfile.read(int(self.headers["Content-Length"])))["Records"]:
            records.put(record)
        self.send_response(200)
        self.end_headers()


def aws(verb: str, *words: str) -> str:
    command = ["aws", "--endpoint-url", url, "s3api", f"{verb}-bucket-notification-configuration", "--bucket", "uploads"]
    return subprocess.check_output([*command, *words], text=True)


def stored() -> list[dict[str, Any]]:
    return list(s3.get_bucket_notification_configuration(Bucket="uploads").get("QueueConfigurations", []))


s3.create_bucket(Bucket="uploads")
assert stored() == []
bare = {"QueueArn": "arn:shardwright:sqs:::jobs", "Events": ["s3:ObjectCreated:*"]}
s3.put_bucket_notification_configuration(
    Bucket="uploads", NotificationConfiguration={"QueueConfigurations": [bare]}, SkipDestinationValidation=True
)
[given] = stored()
assert given.pop("Id") and given == bare, given

ends = [{"Name": "Prefix", "Value": "in/"}, {"Name": "Suffix", "Value": ".mp4"}]
rules = {"QueueConfigurations": [{**bare, "Id": "films & <more>", "Filter": {"Key": {"FilterRules": ends}}}]}
aws("put", "--notification-configuration", json.dumps(rules))
assert json.loads(aws("get")) == rules

server = ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
threading.Thread(target=server.serve_forever, daemon=True).start()
target = f"jobs=http://127.0.0.1:{server.server_port}/"
notify = subprocess.Popen([program, "notify", target, "--state", "uploads/state", "--endpoints", url])
try:
    keys = {"in/a b+é.mp4", "in/copy.mp4"}
    for key in ["out/1.mp4", "in/a b+é.mp4"]:
        s3.put_object(Bucket="uploads", Key=key, Body=b"film")
    s3.copy_object(Bucket="uploads", Key="in/copy.mp4", CopySource="uploads/out/1.mp4")
    seen: set[str] = set()
    while seen != keys:
        record = records.get(timeout=100)["s3"]
        seen.add(unquote_plus(record["object"]["key"]))
        assert seen <= keys and record["configurationId"] == "films & <more>", record
finally:
    notify.kill()

s3.put_bucket_notification_configuration(Bucket="uploads", NotificationConfiguration={})
assert stored() == []
