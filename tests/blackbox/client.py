"""An HTTP client that signs with SigV4 and makes exactly one attempt per request.

A retry hidden in a library would turn one request into two and spoil the record.
"""

import hashlib
import hmac
import http.client
import time
from typing import NamedTuple
from urllib.parse import quote

REGION = "us-east-1"


class Answer(NamedTuple):
    """`status` is None when no complete answer came; `sent` is False if no byte left."""

    status: int | None
    headers: dict
    body: bytes
    sent: bool = True
    error: str = ""


def encode_query(query):
    return "&".join(f"{quote(k, safe='')}={quote(str(v), safe='')}" for k, v in sorted(query.items()))


def authorization(access_key, secret_key, method, path, query, headers):
    """Signs every header given; their names must be in lower case."""
    stamp = headers["x-amz-date"]
    scope = [stamp[:8], REGION, "s3", "aws4_request"]
    names = sorted(headers)
    canonical = [method, path, query, *(f"{name}:{headers[name]}" for name in names), ""]
    canonical += [";".join(names), headers["x-amz-content-sha256"]]
    digest = hashlib.sha256("\n".join(canonical).encode("latin-1")).hexdigest()
    secret = ("AWS4" + secret_key).encode()
    for part in [*scope, "\n".join(["AWS4-HMAC-SHA256", stamp, "/".join(scope), digest])]:
        secret = hmac.digest(secret, part.encode(), "sha256")
    credential = "/".join([access_key, *scope])
    return f"AWS4-HMAC-SHA256 Credential={credential}, SignedHeaders={';'.join(names)}, Signature={secret.hex()}"


class Client:
    """Keeps one connection per endpoint. For use by one thread."""

    def __init__(self, access_key, secret_key, timeout_s):
        self.keys = (access_key, secret_key)
        self.timeout_s = timeout_s
        self.connections = {}

    def request(self, endpoint, method, path, query=None, headers=None, body=b"", credential=None):
        """A `credential` stands in for our own: a key's id and secret, a token alone, or nothing at all."""
        path, query = quote(path), encode_query(query or {})
        headers = self.sign(endpoint, method, path, query, headers, body, credential)
        if body:
            headers["content-length"] = str(len(body))
        connection = self.connections.pop(endpoint, None)
        connection = connection or http.client.HTTPConnection(endpoint, timeout=self.timeout_s)
        sent = False
        try:
            if connection.sock is None:
                connection.connect()
            sent = True
            connection.request(method, f"{path}?{query}" if query else path, self.pieces(body) if body else None, headers)
            response = connection.getresponse()
            answer = Answer(response.status, {k.lower(): v for k, v in response.getheaders()}, response.read())
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return Answer(None, {}, b"", sent, type(error).__name__)
        self.connections[endpoint] = connection
        return answer

    def sign(self, endpoint, method, path, query, headers, body, credential=None):
        headers = {
            **(headers or {}),
            "host": endpoint,
            "x-amz-date": time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()),
            "x-amz-content-sha256": hashlib.sha256(body).hexdigest(),
        }
        credential = self.keys if credential is None else credential
        if len(credential) == 2:
            headers["authorization"] = authorization(*credential, method, path, query, headers)
        elif credential:
            headers["authorization"] = f"Bearer {credential[0]}"
        return headers

    def pieces(self, body):
        yield body

    def close(self):
        while self.connections:
            self.connections.popitem()[1].close()
