"""A bucket's configuration, by boto3: set through the first endpoint, and seen at all of them."""

import datetime
import email.utils
import json
import sys
import time
import urllib.error
import urllib.request

import boto3
from botocore.config import Config

from boto3_answers import refusal

URLS = sys.argv[1:]
CONFIG = Config(signature_version="s3v4", retries={"total_max_attempts": 1})
s3, other, *_ = (boto3.client("s3", endpoint_url=url, config=CONFIG) for url in URLS)
PAGE = "https://player.example.com"


def unsigned(path, method="GET", url=URLS[1], **headers):
    headers = {name.replace("_", "-"): value for name, value in headers.items()}
    body = b"" if method == "PUT" else None
    try:
        answer = urllib.request.urlopen(urllib.request.Request(url + path, body, headers, method=method))
    except urllib.error.HTTPError as error:
        answer = error
    return answer.status, answer.headers


def eventually(holds):
    deadline = time.monotonic() + 40
    while not holds():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.05)


def everywhere(path, status):
    for url in URLS:
        eventually(lambda: unsigned(path, url=url)[0] == status)


def bucket(name, *keys, **options):
    s3.create_bucket(Bucket=name, **options)
    for key in keys:
        s3.put_object(Bucket=name, Key=key, Body=b"frames")
    return {"Bucket": name}


def cors():
    here = bucket("cors", "a", ACL="public-read")
    reading = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::cors/*"}
    s3.put_bucket_policy(**here, Policy=json.dumps({"Version": "2012-10-17", "Statement": [reading]}))
    assert refusal(other.get_bucket_cors, **here) == "NoSuchCORSConfiguration"
    rules = [
        {
            "ID": "player",
            "AllowedOrigins": ["https://*.example.com"],
            "AllowedMethods": ["GET", "PUT"],
            "AllowedHeaders": ["Range", "x-amz-*"],
            "ExposeHeaders": ["ETag"],
            "MaxAgeSeconds": 60,
        },
        {"AllowedOrigins": ["*"], "AllowedMethods": ["HEAD"]},
    ]
    s3.put_bucket_cors(**here, CORSConfiguration={"CORSRules": rules})
    assert other.get_bucket_cors(**here)["CORSRules"] == rules

    def preflight(origin, method, headers=""):
        asked = {"Access-Control-Request-Method": method, "Access-Control-Request-Headers": headers}
        return unsigned("/cors/a", "OPTIONS", Origin=origin, **asked)

    status, headers = preflight(PAGE, "PUT", "range, X-Amz-Date")
    names = ["Allow-Origin", "Allow-Methods", "Allow-Headers", "Max-Age"]
    granted = [headers[f"Access-Control-{name}"] for name in names]
    assert (status, granted) == (200, [PAGE, "GET, PUT", "range, x-amz-date", "60"])
    for asked in (PAGE, "DELETE"), (PAGE + ".evil", "GET"), (PAGE, "GET", "cookie"):
        status, headers = preflight(*asked)
        assert (status, headers["Access-Control-Allow-Origin"]) == (403, None), asked
    assert unsigned("/cors/a", "OPTIONS")[0] == 400

    for path, method, expected in ("/cors/a", "GET", 200), ("/cors/b", "GET", 404), ("/cors/a", "PUT", 403):
        status, headers = unsigned(path, method, Origin=PAGE)
        assert (status, headers["Access-Control-Allow-Origin"]) == (expected, PAGE)
        assert headers["Access-Control-Expose-Headers"] == "ETag"
    assert unsigned("/cors/a", "HEAD", Origin="null")[1]["Access-Control-Allow-Origin"] == "*"
    for _, headers in unsigned("/cors/a"), unsigned("/cors/a", Origin="null"):
        assert "Origin" in headers["Vary"] and "Access-Control-Allow-Origin" not in headers

    def refused(**fields):
        return refusal(s3.put_bucket_cors, **here, CORSConfiguration={"CORSRules": [rules[1] | fields]})

    assert refused(AllowedMethods=["PATCH"]) == refused(AllowedOrigins=["*.*"]) == "InvalidRequest"
    assert refused(AllowedOrigins=["o" * 100] * 1000) == "InvalidRequest"
    s3.delete_bucket_cors(**here)
    assert refusal(other.get_bucket_cors, **here) == "NoSuchCORSConfiguration"
    assert preflight(PAGE, "GET")[0] == 403


def policy():
    here = bucket("policy", "live/a", "secret")
    assert refusal(other.get_bucket_policy, **here) == "NoSuchBucketPolicy"
    everywhere("/policy/live/a", 403)

    def document(**fields):
        usual = {"Effect": "Allow", "Principal": "*", "Action": ["s3:GetObject"]}
        statement = usual | {"Resource": "arn:aws:s3:::policy/live/*"} | fields
        return json.dumps({"Version": "2012-10-17", "Statement": [statement]})

    s3.put_bucket_policy(**here, Policy=document())
    assert other.get_bucket_policy(**here)["Policy"] == document()
    everywhere("/policy/live/a", 200)
    status, headers = unsigned("/policy/live/b")
    assert (status, headers["Cache-Control"]) == (404, "no-store")
    assert unsigned("/policy/live/../secret")[0] == 404
    for path in "secret", "?list-type=2", "?policy", "live/a?acl", "live/a?response-content-type=text/html":
        assert unsigned(f"/policy/{path}")[0] == 403, path
    assert unsigned("/policy/live/a", "PUT")[0] == unsigned("/policy/live/a", "DELETE")[0] == 403

    for fields in [
        {"Effect": "Deny"},
        {"Action": "s3:*"},
        {"Principal": {"AWS": "arn:aws:iam::1:root"}},
        {"Condition": {"IpAddress": {"aws:SourceIp": "10.0.0.0/8"}}},
        {"Resource": "arn:aws:s3:::policy/*.ts"},
    ]:
        assert refusal(s3.put_bucket_policy, **here, Policy=document(**fields)) == "NotImplemented"
    for text in "{", "{}", document(Resource="arn:aws:s3:::cors/*"):
        assert refusal(s3.put_bucket_policy, **here, Policy=text) == "MalformedPolicy"
    s3.delete_bucket_policy(**here)
    everywhere("/policy/live/a", 403)


def acl():
    here = bucket("acl", "a")
    private = other.get_bucket_acl(**here)
    assert [grant["Permission"] for grant in private["Grants"]] == ["FULL_CONTROL"]
    s3.put_bucket_acl(**here, ACL="public-read")
    assert other.get_bucket_acl(**here)["Grants"][0]["Grantee"]["URI"].endswith("/AllUsers")
    everywhere("/acl?list-type=2&prefix=a", 200)
    for path in "/acl/a", "/acl?acl", "/acl?uploads", "/", "/shardwright/log?from=1", "/shardwright/log/2":
        assert unsigned(path)[0] == 403, path
    assert refusal(s3.put_bucket_acl, **here, ACL="public-read-write") == "NotImplemented"
    s3.put_bucket_acl(**here, AccessControlPolicy={name: private[name] for name in ("Owner", "Grants")})
    everywhere("/acl?list-type=2", 403)

    s3.put_bucket_acl(**here, ACL="public-read")
    s3.delete_object(**here, Key="a")
    s3.delete_bucket(**here)
    assert refusal(other.get_bucket_acl, **here) == "NoSuchBucket"
    assert other.get_bucket_acl(**bucket("acl", "a"))["Grants"] == private["Grants"]
    everywhere("/acl?list-type=2", 403)


def lifecycle():
    here = bucket("aging", "live/a", "dated/a", "day/a", "off/a", "kept")
    assert refusal(other.get_bucket_lifecycle_configuration, **here) == "NoSuchLifecycleConfiguration"

    def rule(name, prefix, status="Enabled", **actions):
        return {"ID": name, "Filter": {"Prefix": prefix}, "Status": status, **actions}

    past = datetime.datetime(2020, 1, 1, tzinfo=datetime.timezone.utc)
    rules = [
        rule("seconds:live", "live/", Expiration={"Days": 1}),
        rule("dated", "dated/", Expiration={"Date": past}),
        rule("a day", "day/", Expiration={"Days": 1}),
        rule("off", "off/", "Disabled", Expiration={"Date": past}),
        rule("seconds:parts", "live/", AbortIncompleteMultipartUpload={"DaysAfterInitiation": 1}),
    ]
    for key in "live/film", "film":
        s3.create_multipart_upload(**here, Key=key)
    s3.put_bucket_lifecycle_configuration(**here, LifecycleConfiguration={"Rules": rules})
    assert other.get_bucket_lifecycle_configuration(**here)["Rules"] == rules

    def keys(listed):
        return [one["Key"] for one in listed]

    eventually(lambda: keys(other.list_objects_v2(**here)["Contents"]) == ["day/a", "kept", "off/a"])
    eventually(lambda: keys(other.list_multipart_uploads(**here)["Uploads"]) == ["film"])
    head = other.head_object(**here, Key="day/a")
    midnight = head["LastModified"].replace(hour=0, minute=0, second=0) + datetime.timedelta(days=2)
    date = email.utils.format_datetime(midnight.astimezone(datetime.timezone.utc), usegmt=True)
    assert head["Expiration"] == f'expiry-date="{date}", rule-id="a%20day"'
    assert "a%20day" in s3.put_object(**here, Key="day/b")["Expiration"]
    assert "Expiration" not in other.get_object(**here, Key="off/a")

    def refused(*rules):
        configuration = {"Rules": list(rules)}
        return refusal(s3.put_bucket_lifecycle_configuration, **here, LifecycleConfiguration=configuration)

    for fields in [
        {"Filter": {"And": {"Tags": [{"Key": "k", "Value": "v"}], "ObjectSizeLessThan": 5}}},
        {"Filter": {"And": {"Prefix": "a", "ObjectSizeGreaterThan": 5}}},
        {"Transitions": [{"Days": 30, "StorageClass": "GLACIER"}]},
        {"NoncurrentVersionTransitions": [{"NoncurrentDays": 30, "StorageClass": "GLACIER"}]},
    ]:
        assert refused(rules[0] | fields) == "NotImplemented", fields
    assert refused(rules[0], rules[0]) == refused(rules[0] | {"Expiration": {"Days": 0}}) == "InvalidArgument"
    older_form = [{"ID": "bare", "Prefix": "a/", "Status": "Enabled", "Expiration": {"Days": 1}}]
    s3.put_bucket_lifecycle_configuration(**here, LifecycleConfiguration={"Rules": older_form})
    assert other.get_bucket_lifecycle_configuration(**here)["Rules"] == older_form
    s3.delete_bucket_lifecycle(**here)
    assert refusal(other.get_bucket_lifecycle_configuration, **here) == "NoSuchLifecycleConfiguration"


for check in cors, policy, acl, lifecycle:
    check()
