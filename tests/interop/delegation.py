"""Temporary keys by boto3: random policies and parents against a model of IAM, then how such keys end.

Usage: delegation.py SEED URL...
"""

import fnmatch
import itertools
import json
import random
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from datetime import datetime, timedelta, timezone
from functools import partial
from typing import Any

import boto3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.exceptions import ClientError

from boto3_answers import refusal

Key = dict[str, str]
DRAW = random.Random(int(sys.argv[1]))
URLS = sys.argv[2:]
CONFIG = Config(signature_version="s3v4", retries={"total_max_attempts": 1})
FOUNDER: Key = {}
ROLE = {"RoleArn": "arn:aws:iam::000000000000:role/any", "RoleSessionName": "test"}
RIGHTS = ["read", "put", "write", "admin"]
BUCKETS = ["plain", "kept", "other"]
NAMES = itertools.count()
admin = boto3.client("s3", endpoint_url=URLS[0], config=CONFIG)


def client(key: Key, service: str = "s3") -> Any:
    config = CONFIG if service == "s3" else Config(retries={"total_max_attempts": 1}, parameter_validation=False)
    return boto3.client(service, endpoint_url=DRAW.choice(URLS), config=config, **key)


def fetch(request: urllib.request.Request | str) -> tuple[int, bytes]:
    try:
        with urllib.request.urlopen(request) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def own(key: Key, method: str, route: str, body: object = None) -> tuple[int, bytes]:
    """A request to one of Shardwright's own routes."""
    data = None if body is None else json.dumps(body).encode()
    request = AWSRequest(method, f"{DRAW.choice(URLS)}/shardwright/{route}", data=data)
    credentials = Credentials(*key.values()) if key else boto3.Session().get_credentials()
    S3SigV4Auth(credentials, "s3", "us-east-1").add_auth(request)
    return fetch(urllib.request.Request(request.url, data, dict(request.headers), method=method))


def new_key(right: str, buckets: list[str] | None, **more: object) -> Key:
    status, text = own(FOUNDER, "POST", "keys", {"kind": "key", "grant": {"right": right, "buckets": buckets}, **more})
    assert status == 200, text
    return {"aws_access_key_id": json.loads(text)["id"], "aws_secret_access_key": json.loads(text)["secret"]}


def allow(actions: object, resources: list[str], **more: object) -> dict[str, Any]:
    return {"Effect": "Allow", "Action": actions, "Resource": [f"arn:aws:s3:::{it}" for it in resources], **more}


def assume(parent: Key, *statements: dict[str, Any], **more: object) -> Key:
    if statements:
        more["Policy"] = json.dumps({"Version": "2012-10-17", "Statement": statements})
    made = client(parent, "sts").assume_role(**ROLE, **more)["Credentials"]
    assert timedelta(0) < made["Expiration"] - datetime.now(timezone.utc) + timedelta(seconds=30) < timedelta(hours=13)
    names = ["aws_access_key_id", "aws_secret_access_key", "aws_session_token"]
    return dict(zip(names, [made["AccessKeyId"], made["SecretAccessKey"], made["SessionToken"]], strict=True))


def works(call: Callable[[], Any], status: int = 403) -> bool:
    try:
        answer = call()
    except ClientError as error:
        assert error.response["ResponseMetadata"]["HTTPStatusCode"] == status, error.response
        return False
    assert all(error["Code"] == "AccessDenied" for error in answer.get("Errors", [])), answer
    return not answer.get("Errors")


def eventually(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 40
    while not holds():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.05)


def iam_allows(statements: list[dict[str, Any]], action: str, resource: str, listed: str | None) -> bool:
    def matches(text: str, patterns: list[str]) -> bool:
        return any(fnmatch.fnmatchcase(text, pattern) for pattern in patterns)

    return not statements or any(
        matches(f"s3:{action}", it["Action"])
        and matches(f"arn:aws:s3:::{resource}", it["Resource"])
        and ("Condition" not in it or listed is not None and matches(listed, it["Condition"]["StringLike"]["s3:prefix"]))
        for it in statements
    )


def try_everything(parent: tuple[str, list[str] | None], statements: list[dict[str, Any]], bucket: str, prefix: str) -> int:
    """Compares each operation under a prefix with the model, and returns how many were allowed."""
    right, buckets = parent
    s3 = client(assume(new_key(right, buckets), *statements))

    def may(least: str, *actions: str, at: str = f"{bucket}/{prefix}x", listed: str | None = None) -> bool:
        has_right = RIGHTS.index(right) >= RIGHTS.index(least) and (buckets is None or at.split("/")[0] in buckets)
        return has_right and all(iam_allows(statements, action, at, listed) for action in actions)

    def fresh() -> dict[str, str]:
        return {"Bucket": bucket, "Key": f"{prefix}{next(NAMES)}"}

    def stored() -> dict[str, str]:
        name = fresh()
        admin.put_object(**name, Body=b"old")
        return name

    def presigned(method: str, operation: str, name: dict[str, str]) -> dict[str, Any]:
        url = s3.generate_presigned_url(operation, name)
        status, _ = fetch(urllib.request.Request(url, b"new" if method == "PUT" else None, method=method))
        assert status in (200, 403), status
        return {} if status == 200 else {"Errors": [{"Code": "AccessDenied"}]}

    def delete_many(**name: str) -> Any:
        return s3.delete_objects(Bucket=name.pop("Bucket"), Delete={"Objects": [name]})

    held, upload = stored(), fresh()
    upload["UploadId"] = admin.create_multipart_upload(**upload)["UploadId"]
    source = f"{DRAW.choice([bucket, bucket, 'other'])}/{DRAW.choice(['a/', 'b/'])}source"
    copies = may("put", "PutObject") and may("read", "GetObject", at=source)
    overwrites = may("put" if bucket == "kept" else "write", "PutObject")
    checks: list[tuple[Callable[[], Any], bool]] = [
        (partial(s3.get_object, **held), may("read", "GetObject")),
        (partial(s3.head_object, **held), may("read", "GetObject")),
        (partial(presigned, "GET", "get_object", held), may("read", "GetObject")),
        (partial(presigned, "PUT", "put_object", fresh()), may("put", "PutObject")),
        (partial(s3.get_object_attributes, **held, ObjectAttributes=["ETag"]), may("read", "GetObject", "GetObjectAttributes")),
        (partial(s3.put_object, **fresh()), may("put", "PutObject")),
        (partial(s3.put_object, **stored()), overwrites),
        (partial(s3.put_object, **fresh(), Tagging="a=b"), may("put", "PutObject", "PutObjectTagging")),
        (partial(s3.get_object_tagging, **held), may("read", "GetObjectTagging")),
        (partial(s3.put_object_tagging, **held, Tagging={"TagSet": []}), may("write", "PutObjectTagging")),
        (partial(s3.delete_object, **stored()), may("write", "DeleteObject")),
        (partial(delete_many, **stored()), may("write", "DeleteObject")),
        (partial(s3.copy_object, **fresh(), CopySource=source), copies),
        (partial(s3.create_multipart_upload, **fresh()), may("put", "PutObject")),
        (partial(s3.upload_part, **upload, PartNumber=1), may("put", "PutObject")),
        (partial(s3.upload_part_copy, **upload, PartNumber=2, CopySource=source), copies),
        (partial(s3.list_parts, **upload), may("read", "ListMultipartUploadParts")),
        (partial(s3.abort_multipart_upload, **upload), may("put", "AbortMultipartUpload")),
        (partial(s3.list_objects_v2, Bucket=bucket, Prefix=prefix), may("read", "ListBucket", at=bucket, listed=prefix)),
        (partial(s3.list_objects, Bucket=bucket), may("read", "ListBucket", at=bucket, listed="")),
        (partial(s3.list_multipart_uploads, Bucket=bucket), may("read", "ListBucketMultipartUploads", at=bucket)),
        (partial(s3.get_bucket_location, Bucket=bucket), may("read", "GetBucketLocation", at=bucket)),
        (s3.list_buckets, not statements),
        (partial(s3.list_object_versions, Bucket=bucket, Prefix=prefix), False),
        (partial(s3.delete_bucket_policy, Bucket=bucket), False),
    ]
    if bucket == "kept":
        old = {**held, "VersionId": admin.head_object(**held)["VersionId"]}
        admin.put_object(**held)
        lock = {"Mode": "GOVERNANCE", "RetainUntilDate": datetime.now(timezone.utc) + timedelta(days=1)}
        never: list[Callable[[], Any]] = [
            partial(s3.get_object, **old),
            partial(s3.delete_object, **old, BypassGovernanceRetention=True),
            partial(delete_many, **old),
            partial(s3.copy_object, **fresh(), CopySource=old),
            partial(s3.put_object_retention, **held, Retention=lock),
            partial(s3.put_object_legal_hold, **held, LegalHold={"Status": "ON"}),
            partial(s3.put_object, **fresh(), ObjectLockLegalHoldStatus="ON"),
        ]
        checks += [(call, False) for call in never]
    for call, is_allowed in checks:
        assert works(call) == is_allowed, (is_allowed, call, parent, statements)
    return sum(is_allowed for _, is_allowed in checks)


def policies_mean_what_they_do_in_iam() -> None:
    actions = ["GetObject", "PutObject", "DeleteObject", "ListBucket", "*", "Get*", "List*", "Put*", "AbortMultipartUpload"]
    allowed = 0
    for turn in range(24):
        bucket, prefix = DRAW.choice(BUCKETS[:2]), DRAW.choice(["a/", "a", ""])
        named = [f"s3:{it}" for it in DRAW.sample(actions, DRAW.randint(1, 3))]
        statements = [allow(named, [f"{bucket}/{prefix}*", bucket])]
        if DRAW.random() < 0.5:
            condition = {"StringLike": {"s3:prefix": [f"{prefix}*"]}}
            statements = [allow(named, [f"{bucket}/{prefix}*"]), allow(["s3:List*"], [bucket], Condition=condition)]
        parent = DRAW.choice(RIGHTS), DRAW.choice([None, None, [bucket], [bucket, "other"], ["other"]])
        place = DRAW.choice([bucket] * 5 + BUCKETS), DRAW.choice(["a/", "a/", "a/", "ab/", "b/"])
        allowed += try_everything(parent, statements if turn % 6 else [], *place)
    allowed += try_everything(("admin", None), [allow(["s3:*"], ["kept/a/*", "kept"])], "kept", "a/")
    assert allowed >= 20, allowed


def what_cannot_be_enforced_is_refused() -> None:
    good = allow("s3:GetObject", ["plain/a/*"])
    for statements in [
        [good, {**good, "Effect": "Deny"}],
        [{**good, "NotAction": "s3:PutObject"}],
        [{**good, "Condition": {"IpAddress": {"aws:SourceIp": "192.0.2.0/24"}}}],
        [allow("s3:GetObjectVersion", ["plain/a/*"])],
        [allow("s3:ListBucket", ["plain/a/*"])],
        [allow("s3:GetObject", ["plain/a/*", "other/a/*"])],
        [allow("s3:GetObject", ["plain/a/*", "plain/b/*"])],
        *([allow("s3:GetObject", [it])] for it in ["*", "plain/*.ts", "plain/a?/*", "plain/${aws:userid}/*", "missing/*"]),
        [good] * 30,
    ]:
        assert refusal(lambda given: assume(FOUNDER, *given), given=statements) == "MalformedPolicyDocument", statements
    assert refusal(assume, parent=FOUNDER, Policy="") == "MalformedPolicyDocument"
    assert refusal(assume, parent=FOUNDER, PolicyArns=[{"arn": "arn:aws:iam::aws:policy/ReadOnly"}]) == "NotImplemented"
    assert refusal(assume, parent=FOUNDER, DurationSeconds=43201) == "ValidationError"
    assert refusal(assume, parent=assume(FOUNDER)) == "AccessDenied"


def it_keeps_to_its_terms() -> None:
    wide, narrow = assume(FOUNDER, DurationSeconds=43200), assume(FOUNDER, allow("s3:*", ["plain/a/*"]))
    s3 = client(narrow)
    for key in ["a/../b/x", "b/x"]:
        assert not works(partial(s3.put_object, Bucket="plain", Key=key))
    answer = s3.delete_objects(Bucket="plain", Delete={"Objects": [{"Key": "a/gone"}, {"Key": "b/source"}]})
    assert [[it["Key"] for it in answer[part]] for part in ["Deleted", "Errors"]] == [["a/gone"], ["b/source"]]
    foreign = admin.create_multipart_upload(Bucket="plain", Key="b/upload")["UploadId"]
    assert refusal(s3.upload_part, Bucket="plain", Key="a/upload", UploadId=foreign, PartNumber=1) == "NoSuchUpload"
    for stolen, code in [(["aws_session_token"], "InvalidToken"), (["aws_session_token", "aws_access_key_id"], "SignatureDoesNotMatch")]:
        assert refusal(client({**narrow, **{name: wide[name] for name in stolen}}).list_buckets) == code

    put = admin.put_object(Bucket="kept", Key="a/at")["ResponseMetadata"]["HTTPHeaders"]["x-shardwright-position"]
    appended = json.loads(own(wide, "POST", "log", "value")[1])["position"]
    assert [own(wide, "GET", route)[0] for route in ["log?from=1", f"log/{appended}", f"log/{put}"]] == [200, 200, 403]
    for route in ["log?from=1", "log?from=1&bucket=plain&prefix=a/", f"log/{appended}", "history", "status", "keys"]:
        assert own(narrow, "GET", route)[0] == 403, route
    assert own(narrow, "POST", "log", "value")[0] == 403
    assert own(wide, "POST", "keys", {"kind": "key", "grant": {"right": "read"}})[0] == 403


def it_ends_with_its_time_its_parent_and_its_bucket() -> None:
    def has_ended(key: Key, bucket: str, status: int = 403) -> bool:
        calls = [partial(client(key).get_object, Bucket=bucket, Key="a/source") for _ in range(2 * len(URLS))]
        calls.append(partial(client(key).put_object, Bucket=bucket, Key="a/late"))
        return not any(works(call, status) for call in calls)

    eventually(partial(has_ended, assume(FOUNDER, DurationSeconds=1), "plain", 400))
    imported: dict[str, Any] = {"import": {"id": "PARENT", "secret": "the same secret"}}
    child = assume(new_key("write", None, **imported))
    assert not has_ended(child, "plain")
    assert own(FOUNDER, "DELETE", "keys/PARENT")[0] == 204
    new_key("write", None, **imported)
    eventually(partial(has_ended, child, "plain"))

    admin.create_bucket(Bucket="reused")
    child = assume(FOUNDER, allow("s3:*", ["reused/*"]))
    admin.delete_bucket(Bucket="reused")
    admin.create_bucket(Bucket="reused")
    admin.put_object(Bucket="reused", Key="a/source")
    assert has_ended(child, "reused")


def a_buckets_admin_manages_only_its_tokens() -> None:
    def issue(key: Key, bucket: str, **more: object) -> tuple[int, bytes]:
        return own(key, "POST", "keys", {"kind": "token", "grant": {"right": "write", "buckets": [bucket], "prefix": ""}, **more})

    tenant, bulk = new_key("admin", ["plain", "unmade"]), new_key("admin", ["other"], **{"class": "bulk"})
    mine, theirs = json.loads(issue(tenant, "plain")[1]), json.loads(issue(bulk, "other")[1])
    put = urllib.request.Request(f"{URLS[-1]}/plain/by-token", b"", {"Authorization": f"Bearer {mine['secret']}"}, method="PUT")
    assert fetch(put)[0] == 200
    refused = [issue(tenant, "other"), issue(tenant, "unmade"), issue(bulk, "other", **{"class": "live"})]
    assert [status for status, _ in [*refused, issue(new_key("write", ["plain"]), "plain")]] == [403, 404, 403, 403]
    for asked in [{"kind": "key", "grant": {"right": "read", "buckets": ["plain"]}}, {"kind": "token", "grant": {"right": "watch"}}]:
        assert own(tenant, "POST", "keys", asked)[0] == 403
    for key, wanted in [(tenant, (mine["id"], None)), (bulk, (theirs["id"], "bulk"))]:
        assert [(it["id"], it["class"]) for it in json.loads(own(key, "GET", "keys")[1])] == [wanted]
    revoked = [theirs["id"], bulk["aws_access_key_id"], mine["id"]]
    assert [own(tenant, "DELETE", f"keys/{it}")[0] for it in revoked] == [404, 403, 204]
    assert own(tenant, "POST", "keys/confirm", {"all": True})[0] == 403
    eventually(lambda: fetch(put)[0] == 403)


for name in BUCKETS:
    admin.create_bucket(Bucket=name, ObjectLockEnabledForBucket=name == "kept")
    for directory in "ab":
        admin.put_object(Bucket=name, Key=f"{directory}/source", Body=b"source")
policies_mean_what_they_do_in_iam()
what_cannot_be_enforced_is_refused()
it_keeps_to_its_terms()
it_ends_with_its_time_its_parent_and_its_bucket()
a_buckets_admin_manages_only_its_tokens()
