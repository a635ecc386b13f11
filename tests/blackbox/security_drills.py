"""Drills of what a credential allows, and of what strangers can do. Most begin once the load has ended."""

import contextlib
import hashlib
import http.client
import json
import re
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from client import Client, authorization
from drill import READ_S, plan, wait_for
from recorder import LOG, read_meta

KEYS = "/shardwright/keys"
CORS = b"<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"
RULE = b"<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status><Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>"
POLICY = b'{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::one/*"}]}'
CONFIGURATIONS = {"cors": CORS, "lifecycle": RULE, "policy": POLICY}


def _order(label="drill", imported=None, **grant):
    return json.dumps({"kind": "key", "label": label, "grant": grant, **({"import": imported} if imported else {})}).encode()


def _new_key(drill, credential=None, **grant):
    made = json.loads(drill.call(drill.everyone, "POST", KEYS, body=_order(**grant), credential=credential).body)
    return made["id"], made["secret"]


def _connect(drill, server, source="127.0.0.1"):
    return contextlib.closing(http.client.HTTPConnection(drill.endpoint(server), timeout=READ_S, source_address=(source, 0)))


def _at_once(*calls):
    with ThreadPoolExecutor(len(calls)) as pool:
        return [future.result().status for future in [pool.submit(call) for call in calls]]


@plan(nodes=3, sets=2)
def read_the_log_with_a_narrow_key(drill):
    """Three buckets have names that nearly match. A key for one of them pages through the log at every server, after a change of leader."""

    def read():
        for bucket in ("one", "one-more", "bone"):
            drill.call(drill.everyone, "PUT", f"/{bucket}")
        for n in range(150):
            method, path = drill.random.choice([("POST", LOG), *((m, f"/{b}/{n % 7}") for m in ("PUT", "DELETE") for b in ("one", "one-more", "bone"))])
            drill.call(drill.everyone, method, path, body=b"value" * (method != "DELETE"))
        keys = {bucket: _new_key(drill, right="read", buckets=[bucket]) for bucket in ("one", "shardwright")}
        drill.kill_leader()
        whole = list(map(json.loads, drill.call(drill.everyone, "GET", LOG, query={"limit": 10**6}).body.splitlines()))
        for bucket, key in keys.items():
            own = [line for line in whole if line.get("bucket", "shardwright") == bucket]
            drill.felt(f"lines of {bucket}", len(own))
            for server in drill.everyone:
                seen, query = [], {"limit": 7}
                while (page := drill.call([server], "GET", LOG, query=query, credential=key)).status == 200 and page.body:
                    seen += map(json.loads, page.body.splitlines())
                    query["from"] = seen[-1]["position"] + 1
                drill.saw("logs read with a narrow key", [bucket, server], seen == own, True)
            for line in [line for line in whole if line not in own][-40:]:
                drill.saw("values of other buckets", line, drill.call(drill.everyone, "GET", f"{LOG}/{line['position']}", credential=key).status, 403)

    return read


@plan(nodes=3)
def alter_signed_requests(drill):
    """Each part of a signed PUT is changed in turn, and its date is put just within and beyond 15 minutes."""

    def send(key, age_s=0, method="PUT", suffix="?a=1", body=b"value", changes=()):
        stamp, path = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(time.time() - age_s)), f"/one/{key}"
        headers = {"host": "localhost", "x-amz-date": stamp, "x-amz-meta-a": "1", "x-amz-content-sha256": hashlib.sha256(b"value").hexdigest()}
        headers["authorization"] = authorization(drill.target.access_key, drill.target.secret_key, "PUT", path, "a=1", headers)
        with _connect(drill, drill.random.choice(drill.everyone)) as connection:
            connection.request(method, path + suffix, body, {name: text for name, text in {**headers, **dict(changes)}.items() if text})
            return connection.getresponse().status

    def alter():
        drill.call(drill.everyone, "PUT", "/one")
        for age_s in (0, 880, -880):
            drill.saw("sound signatures", age_s, send("sound", age_s), 200)
        headers = [
            ("host", "127.0.0.1"), ("x-amz-meta-a", "2"), ("x-amz-meta-a", None), ("x-amz-meta-b", "1"), ("x-amz-copy-source", "/one/sound"),
            ("x-amz-content-sha256", "UNSIGNED-PAYLOAD"), ("x-amz-date", time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(time.time() - 60))),
        ]  # fmt: skip
        alterations = [{"age_s": 920}, {"age_s": -920}, {"method": "DELETE"}, {"body": b"other"}, *({"changes": [header]} for header in headers)]
        alterations += [{"suffix": suffix} for suffix in ("x?a=1", "/?a=1", "/../altered?a=1", "", "?a=2", "?a=1&a=1", "?a=1&b=2")]
        for alteration in alterations:
            status, listing = send("altered", **alteration), drill.call(drill.everyone, "GET", "/one").body
            drill.saw("altered requests", str(alteration), [status, listing.count(b"<Key>")], [400, 1], [403, 1])

    return alter


@plan(nodes=3, sets=2)
def race_with_revocations(drill):
    """Administrative requests are held open across their key's revocation. The last two admins revoke at once, and two imports want one id."""

    def hold_open(server, method, path, query, body):
        key = _new_key(drill, right="admin")
        headers = Client(*key, READ_S).sign(drill.endpoint(server), method, path, query, {"content-length": str(len(body))}, body)
        with _connect(drill, server) as connection:
            connection.request(method, f"{path}?{query}", body[:-1], headers)
            time.sleep(0.2)
            # It sleeps through the revocation, and wakes to the end of the body.
            drill.do("pause", [server])
            drill.felt("revocations", drill.call(drill.others([server]), "DELETE", f"{KEYS}/{key[0]}").status in (204, 404))
            connection.send(body[-1:])
            drill.do("resume", [server])
            return connection.getresponse().status

    def race():
        drill.call(drill.everyone, "PUT", "/one")
        for server in (drill.await_leader(), drill.voters[0], drill.sets[1][0]):
            for name, body in CONFIGURATIONS.items():
                outcome = [hold_open(server, "PUT", "/one", f"{name}=", body), drill.call(drill.everyone, "GET", "/one", query={name: ""}).status]
                drill.saw("requests held open", [server, name], outcome, [403, 404], [503, 404])
            outcome = [hold_open(server, "POST", KEYS, "", _order("late", right="admin")), b'"late"' in drill.call(drill.everyone, "GET", KEYS).body]
            drill.saw("requests held open", [server, "key"], outcome, [403, False], [503, False])
        drill.wait_up()
        for n in range(10):
            keys = [(f"imported-{n}", f"secret-{rival}-{n}") for rival in "ab"]
            orders = [_order(imported={"id": name, "secret": secret}, right="read") for name, secret in keys]
            statuses = _at_once(*(lambda order=order: drill.call(drill.everyone, "POST", KEYS, body=order) for order in orders))
            outcome = sorted([status, drill.call(drill.everyone, "GET", "/one", credential=key).status] for status, key in zip(statuses, keys))
            drill.saw("racing imports", n, outcome, [[200, 200], [409, 403]])
        last = drill.target.access_key, drill.target.secret_key
        for n in range(20):
            admins = [last, _new_key(drill, last, right="admin")]
            statuses = _at_once(*(lambda key=key: drill.call(drill.everyone, "DELETE", f"{KEYS}/{key[0]}", credential=key) for key in admins))
            drill.saw("racing revocations of the last admins", n, sorted(statuses), [204, 409])
            last = admins[statuses.index(409)]

    return race


def _greet(port, certificate, payload):
    """Whether the peers' port ends a TLS connection with an alert."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if certificate:
        context.load_cert_chain(f"{certificate}.pem", f"{certificate}.key")
    try:
        with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 1)) as connection:
            connection.sendall(payload)
            connection.recv(1)
    except OSError as error:
        return "ALERT" in str(error)
    return False


@plan(nodes=3)
def send_garbage(drill):
    """Both ports get noise and mangled requests, the peers' port also with no certificate, another cluster's, and one of its own."""
    chance, other = drill.random, drill.cluster.directory.with_name("other")
    drill.command("cluster", "init", "--hosts", "127.0.0.1,127.0.0.1,127.0.0.1", "--dir", other)
    client, path = Client(drill.target.access_key, drill.target.secret_key, 1), f"/{read_meta(drill.directory)['bucket']}/hot/0"
    for server in drill.everyone:
        port, name = int(drill.cluster.peer_port(server)), f"tls/node-{drill.others([server])[0]}"
        for certificate, is_refused in ((None, True), (other / name, True), (drill.cluster.directory / name, False)):
            drill.saw("certificates shown to peers", str(certificate), _greet(port, certificate, b""), is_refused)
        headers = client.sign(drill.endpoint(server), "GET", path, "partNumber=1", {"if-none-match": '"a", W/"b"'}, b"")
        lines = [f"GET {path}?partNumber=1 HTTP/1.1", *map(": ".join, headers.items()), "range: bytes=1-18446744073709551615", "prefer: wait=0", "", ""]
        for n in range(1500):
            noise = chance.choice([b"", b"\x16\x03\x01", b"PROXY ", bytes(3), b"\xff" * 8]) + chance.randbytes(chance.choice([1, 8, 300, 70_000]))
            mangled = bytearray("\r\n".join(lines).encode())
            for place in chance.choices(range(len(mangled)), k=chance.randint(1, 4)):
                mangled[place : place + chance.randint(0, 3)] = chance.choice([b"", b"%", b"-", b"/", b"9" * 30, "é".encode(), chance.randbytes(1)])
            s3_port = int(drill.endpoint(server).rpartition(":")[2])
            for number, payload in ((port, noise), (s3_port, noise), (s3_port, mangled)):
                with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", number), 1) as connection:
                    connection.sendall(payload)
                    connection.settimeout(0.002)
                    connection.recv(1)
            if n % 50 == 0:
                _greet(port, drill.cluster.directory / name, noise)
        drill.saw("panics", server, "panicked" in (drill.cluster.logs / f"node-{server}.log").read_text(errors="replace"), False)


@plan(nodes=3)
def look_for_the_authors(drill):
    """Each kind of administrative change is looked for in every voter's log. A proxy and a stranger both name a client, and a page is stored."""
    access_log = drill.cluster.directory / "access.log"
    config = Path(drill.cluster.nodes[0]["config"])
    kept = re.sub(r"(?m)^trusted_proxies = .*\n", "", config.read_text())
    config.write_text(f'access_log = "{access_log}"\ntrusted_proxies = ["127.0.0.9"]\n{kept}')
    drill.do("kill", [0])
    drill.do("restart", [0])

    def look():
        author, victim = _new_key(drill, right="admin"), _new_key(drill, right="read")
        changes = [
            ("PUT", "/one", {}), ("PUT", "/one", {"query": {"acl": ""}, "headers": {"x-amz-acl": "public-read"}}),
            *(("PUT", "/one", {"query": {name: ""}, "body": body}) for name, body in CONFIGURATIONS.items()),
            *(("DELETE", "/one", {"query": {name: ""}}) for name in CONFIGURATIONS), ("PUT", "/two", {}), ("DELETE", "/two", {}),
            ("POST", KEYS, {"body": _order(right="read")}), ("DELETE", f"{KEYS}/{victim[0]}", {}), ("DELETE", LOG, {"query": {"before": 3}}),
            ("POST", KEYS, {"body": b'{"kind":"token","label":"a","grant":{"right":"read","buckets":["one"],"prefix":"a/"}}'}),
        ]  # fmt: skip
        counts = lambda: [(drill.cluster.logs / f"node-{s}.log").read_text().count(f"author={author[0]}") for s in drill.voters]
        for method, path, request in changes:
            wanted = [count + 1 for count in counts()]
            drill.felt("changes", drill.call(drill.everyone, method, path, credential=author, **request).status < 300)
            wait_for(lambda: counts() == wanted, 5)
            drill.saw("changes in the audit trail", [method, path, str(request)], counts(), wanted)
        for kind in ("text/html", "TEXT/HTML; charset=utf-8", "image/svg+xml", "application/xhtml+xml", "text/xml"):
            etag = drill.call(drill.everyone, "PUT", "/one/page", headers={"content-type": kind}, body=b"<script></script>").headers["etag"]
            for headers in ({}, {"if-none-match": etag}, {"range": "bytes=0-9"}):
                policy = drill.call(drill.everyone, "GET", "/one/page", headers=headers).headers.get("content-security-policy", "")
                drill.saw("stored pages", [kind, headers], policy.startswith("sandbox") and "allow-same-origin" not in policy, True)
        for source, believed in (("127.0.0.9", "192.0.2.1"), ("127.0.0.8", "127.0.0.8")):
            with _connect(drill, 0, source) as connection:
                connection.request("GET", f"/one/{source}", headers={"x-forwarded-for": "192.0.2.2, 192.0.2.1"})
                connection.getresponse().read()
            logged = lambda: [json.loads(line)["client"] for line in access_log.read_text().split("\n")[:-1] if f'"key":"{source}"' in line]
            drill.saw("addresses of clients", source, wait_for(logged, 5), [believed])

    return look
