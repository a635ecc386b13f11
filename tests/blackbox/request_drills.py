"""Drills of requests that must be refused whole, and of the time that a refusal may take."""

import time
from concurrent.futures import ThreadPoolExecutor

from client import Client
from drill import plan
from recorder import LOG, read_meta, succeeded

REFUSAL_S = 8 + 2
"""The default timeout, and a margin for a busy machine."""
RULE = "<LifecycleConfiguration><Rule><ID>a</ID>{}<Status>Enabled</Status><Expiration>{}</Expiration></Rule></LifecycleConfiguration>"
FILTER, DAYS = "<Filter><Prefix>tmp/</Prefix></Filter>", "<Days>9</Days>"
POLICY = '{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Principal":"*","Action":"s3:GetObject",%s}]}'
OBJECT = "<Object><Key>key</Key></Object>"

UNSUPPORTED = [
    *(("DELETE", path, name, {}) for path in ("/empty", "/full/key") for name in ("x", "website", "encryption", "replication")),
    *(("PUT", "/full/key", name, {}) for name in ("x", "encryption")),
    *(("PUT", "/new", name, {}) for name in ("x", "replication", "website", "accelerate", "logging")),
    *(("POST", "/full/key", name, {}) for name in ("restore", "select")),
    *(("PUT", "/full/key", None, {name: setting}) for name, setting in [
        ("x-amz-server-side-encryption", "AES256"), ("x-amz-storage-class", "GLACIER"),
        ("x-amz-server-side-encryption-customer-algorithm", "AES256"), ("x-amz-object-lock-next-year", "ON"),
        ("x-amz-website-redirect-location", "/b"), ("x-amz-write-offset-bytes", "3"), ("x-amz-acl", "public-read"),
    ]),
]  # fmt: skip
MALFORMED = [
    *(("PUT", "/full", "lifecycle", RULE.format(*parts)) for parts in [
        ("<Filter>tmp/</Filter>", DAYS), ("<Filter><Prefx>tmp/</Prefx></Filter>", DAYS), (FILTER * 2, DAYS), (FILTER, DAYS * 2),
        ("<Filter><Prefix>tmp/<a/></Prefix></Filter>", DAYS), ('<Filter><Prefix a="b">tmp/</Prefix></Filter>', DAYS),
        ("<Filter><Prefix>&tmp;</Prefix></Filter>", DAYS), (FILTER, "<Days>1,000</Days>"), (FILTER, "<Days>1.5</Days>"),
        (FILTER, "<Days>-1</Days>"), (FILTER, f"<Days>{2**64 + 1}</Days>"),
    ]),
    *(("POST", "/full", "delete", body) for body in [
        f"<Delete>{OBJECT}", f"<Delete>{OBJECT}<Object></Object></Delete>", f"<Delete>{OBJECT}</Delete><Delete/>", f"<Keep>{OBJECT}</Keep>",
        f"<Delete>{OBJECT}text</Delete>", f"<!DOCTYPE a><Delete>{OBJECT}</Delete>", f"<Delete>{OBJECT * 1001}</Delete>",
        *(f"<Delete><Object><Key>key{rest}</Object></Delete>" for rest in [
            "</Key><Key>b</Key>", "<a/>b</Key>", "\r</Key>", "\xff</Key>", "</Key><Size>x</Size>", '</Key><Etag>"0"</Etag>',
        ]),
    ]),
    *(("PUT", "/full", "policy", body) for body in [
        POLICY % '"Resource":"arn:aws:s3:::full/a*","Resource":"arn:aws:s3:::full/*"', POLICY % '"Resource":"arn:aws:s3:::full/*"' + "{}",
    ]),
    *(("POST", "/shardwright/keys", None, '{"kind":"key","label":"a","grant":{%s}}' % grant) for grant in [
        '"right":"read","bucket":["full"]', '"right":"read","right":"admin"', '"right":"read","buckets":"full"',
    ]),
]  # fmt: skip


def _state(drill):
    pages = [(LOG, {"limit": 10**6}), ("/shardwright/keys", {}), ("/full/key", {}), ("/full", {"lifecycle": ""}), ("/full", {"acl": ""})]
    bodies = [drill.call(drill.everyone, "GET", path, query=query).body for path, query in pages]
    return bodies, drill.call(drill.everyone, "GET", "/full", query={"policy": ""}).status


@plan(nodes=3, sets=2)
def send_what_cannot_be_honoured(drill):
    """Requests for features that do not exist, and bodies that could be half understood. None may change anything."""

    def send():
        rule = {"lifecycle": ""}, RULE.format(FILTER, DAYS).encode()
        for path, query, body in (("/empty", {}, b""), ("/full", {}, b""), ("/full/key", {}, b"old"), ("/full", *rule)):
            drill.felt(f"sound requests to {path} {list(query)}", drill.call(drill.everyone, "PUT", path, query=query, body=body).status == 200)
        before = _state(drill)
        cases = [("unsupported requests", 501, *case, "new" * (case[1] == "/full/key" and case[0] == "PUT")) for case in UNSUPPORTED]
        cases += [("malformed bodies", 400, method, path, name, {}, body) for method, path, name, body in MALFORMED]
        locks = [{"x-amz-object-lock-legal-hold": "ON"}, {"x-amz-object-lock-mode": "COMPLIANCE"}]
        cases += [("locks that cannot be placed", 400, "PUT", "/full/key", None, headers, "new") for headers in locks]
        cases += [("malformed bodies", 400, "PUT", "/full/key", name, {}, "new") for name in ("tagging", "retention", "legal-hold")]
        cases += [("malformed bodies", 400, "PUT", "/new", name, {}, "") for name in ("versioning", "object-lock")]
        for kind, status, method, path, name, headers, body in cases:
            answer = drill.call(drill.everyone, method, path, query={name: ""} if name else {}, headers=headers, body=body.encode("latin-1"))
            after = _state(drill)
            drill.saw(kind, [method, path, name, headers, body[:200]], [answer.status, after == before], [status, True])
            before = after

    return send


def _time_refusals(drill, kind, servers, questions):
    """Each question is a method, a path and a query. They are outside the record, so writes must wait until that is complete."""

    def ask(server, method, path, query):
        client, began = Client(drill.target.access_key, drill.target.secret_key, 3 * REFUSAL_S), time.monotonic()
        answer = client.request(drill.endpoint(server), method, path, query, body=bytes(300_000 * (method == "PUT" and path.count("/") > 1)))
        took_s = time.monotonic() - began
        drill.saw(kind, [server, method, path, query, round(took_s, 1), answer.error], [answer.status, took_s < REFUSAL_S], [503, True])

    with ThreadPoolExecutor(len(servers) * len(questions)) as pool:
        for asked in [pool.submit(ask, server, *question) for server in servers for question in questions]:
            asked.result()


@plan(nodes=3, sets=3, options=("--dedicated-voters",))
def pause_majorities(drill):
    """All but one server of a later set sleep, and its values are read, listed, overwritten and deleted. At the end the voters do the same."""
    bucket, (survivor, *asleep) = read_meta(drill.directory)["bucket"], drill.sets[1]
    keys = sorted(write["key"] for write in drill.store(6, 2_000_000, [survivor]))
    awake = drill.others(asleep)
    drill.do("pause", asleep)
    _time_refusals(drill, "reads of a set without a majority", awake, [("GET", f"/{bucket}/{keys[0]}", {})])
    with drill.reader("beside").open() as recorder:
        for key, endpoint in zip(keys[1:], map(drill.endpoint, [survivor, drill.voters[0], drill.sets[2][0]])):
            listed = key in (listed for listed, *_ in recorder.list(endpoint, key).get("objects", []))
            lines = [recorder.put(endpoint, key, 300_000), recorder.get(endpoint, key)]
            drill.saw("keys of a set without a majority", key, [listed, *map(succeeded, lines)], [True] * 3)
        drill.saw("deletes of such keys", keys[-1], recorder.delete(drill.endpoint(survivor), keys[-1])["status"], 204)
    drill.do("resume", asleep)

    def pause_the_voters():
        leader, path = drill.await_leader(), f"/{bucket}/{keys[0]}"
        asleep = [s for s in drill.voters if s != leader]
        questions = [
            ("GET", path, {}), ("HEAD", path, {}), ("PUT", path, {}), ("DELETE", path, {}), ("POST", path, {"uploads": ""}),
            ("GET", f"/{bucket}", {}), ("GET", "/", {}), ("PUT", "/new", {}), ("GET", LOG, {}), ("POST", LOG, {}),
            ("GET", "/shardwright/keys", {}), ("GET", "/shardwright/lost", {}),
        ]  # fmt: skip
        drill.do("pause", asleep)
        _time_refusals(drill, "requests without a majority of voters", drill.others(asleep), questions)

    return pause_the_voters
